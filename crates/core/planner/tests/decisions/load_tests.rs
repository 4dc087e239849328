//! A version that proves itself before it takes traffic.

use tailbound_ledger::{JobState, Outcome, Rollout};
use tailbound_model::PromiseState;
use tailbound_planner::Request;

use crate::world::{IDLE, Program, World, submit};

/// Half a millisecond a request, and up to 2,000 a second.
const TESTED: Program = Program { tested: Some((0.000_5, 2000.0)), ..IDLE };

fn job(name: &str, rate: u32, more: &str) -> String {
    format!(
        "{name} {name}; promise = 'p99 under 25 ms at {rate} rps'; load_test = {{ http = '/' }}; {more}"
    )
}

fn orders(world: &World) -> usize {
    let tasks = world.ledger.hosts_after("").flat_map(|host| world.ledger.assignment(host).tasks);
    tasks.filter(|(_, task)| task.load_test.is_some()).count()
}

#[test]
fn one_replica_is_driven_and_none_is_published_until_it_has_passed() {
    let mut world = World::new(3, 4.0);
    world.accept("plain plain; promise");
    world.accept(&job("web", 1760, "replicas = 3"));
    world.run(2);
    world.run_checking(90, |world| assert_eq!((orders(world), world.ready("web").len()), (1, 0)));
    world.programs.insert("web", TESTED);
    world.run(5);
    assert_eq!((orders(&world), world.ready("web").len()), (0, 3));
    assert_eq!(world.job("web").rollout, Rollout::Complete);
    assert!(world.tasks("web").iter().all(|task| task.size.cpu.0 == 500));
    assert_eq!(world.survey().capacity(world.job("web")).unwrap().each.low, 1800.0);
}

#[test]
fn a_version_that_fails_its_test_never_gets_traffic_and_the_old_one_runs_on() {
    let mut world = World::new(1, 8.0);
    world.programs.insert("web", TESTED);
    let old = world.accept(&job("web", 1500, "")).placements[0].task;
    world.run(5);
    world.programs.insert("web", Program { tested: Some((0.001, 1000.0)), ..IDLE });
    world.accept(&job("web", 1500, "env = { NEW = '1' }"));
    world.run_checking(10, |world| {
        let ready =
            world.ledger.tasks_of(world.job("web")).filter(|(task, host)| task.is_ready(host));
        assert_eq!(Vec::from_iter(ready.map(|(task, _)| task.id)), [old]);
    });
    let reason = &world.job("web").failed_version.as_ref().unwrap().reason;
    assert!(reason.contains("a rate of 900 requests per second, or replicas = 2"), "{reason}");
    assert_eq!(world.survey().capacity(world.job("web")).unwrap().each.low, 1800.0);
}

#[test]
fn a_first_version_that_fails_gives_its_room_back_unless_it_may_add_replicas() {
    let mut world = World::new(4, 4.0);
    world.programs.extend([("fixed", TESTED), ("elastic", TESTED)]);
    world.accept(&job("fixed", 3000, ""));
    world.accept(&job("elastic", 3000, "max_replicas = 4"));
    world.run(6);
    assert_eq!((world.job("fixed").state(), world.ready("elastic").len()), (JobState::Stopped, 2));
}

#[test]
fn a_rate_beyond_the_test_is_refused_and_scaling_or_going_back_needs_no_new_test() {
    let mut world = World::new(2, 8.0);
    world.programs.insert("web", TESTED);
    world.accept(&job("web", 1000, ""));
    world.run(5);
    assert!(matches!(world.request(submit(&job("web", 2500, ""))), Outcome::Refused(_)));
    world.accept(&job("web", 1000, "env = { NEW = '1' }"));
    world.run(10);
    world.programs.clear();
    let name = || "web".parse().unwrap();
    for request in
        [Request::Rollback { job: name(), to: None }, Request::Scale { job: name(), replicas: 2 }]
    {
        world.request(request);
        world.run_checking(10, |world| assert_eq!(orders(world), 0));
        assert_eq!(world.job("web").rollout, Rollout::Complete);
    }
}

#[test]
fn adding_a_load_test_to_a_running_job_tests_it_and_a_lost_host_does_not_end_the_test() {
    let mut world = World::new(2, 8.0);
    world.accept("web web; promise = 'p99 under 25 ms at 1000 rps'");
    world.run(5);
    let host = world.accept(&job("web", 1000, "")).placements[0].host.to_string();
    world.run(2);
    assert_eq!(orders(&world), 1);
    world.silent.insert(host.clone());
    world.programs.insert("web", TESTED);
    world.run(30);
    assert!(!world.job("web").current.untested && !world.ready("web").contains(&host));
    assert_eq!(world.job("web").rollout, Rollout::Complete);
}

#[test]
fn whatever_they_declare_tested_services_fill_a_host_and_no_more() {
    const NAMES: [&str; 9] = ["s0", "s1", "s2", "s3", "s4", "s5", "s6", "s7", "s8"];
    for declared in [[0.11; 2], [1.76; 2], [0.11, 1.76]] {
        let mut world = World::new(1, 4.0);
        let admitted = (0..).zip(NAMES).take_while(|&(number, name)| {
            world.programs.insert(name, TESTED);
            let outcome =
                world.request(submit(&job(name, 900, &format!("cpu = {}", declared[number % 2]))));
            world.run(5);
            matches!(outcome, Outcome::Accepted(_)) && world.ready(name).len() == 1
        });
        assert_eq!(admitted.count(), 7, "{declared:?}");
    }
}

#[test]
fn a_test_proves_nothing_once_real_requests_turn_out_far_dearer() {
    for (requests, cost, is_proven) in
        [(500, 0.000_6, true), (150, 0.000_8, true), (500, 0.001_5, false), (150, 0.003, false)]
    {
        let mut world = World::new(1, 8.0);
        world.programs.insert("web", TESTED);
        world.accept(&job("web", 1500, ""));
        world.run(5);
        let cores = cost * f64::from(requests);
        world.programs.insert("web", Program { cores, requests, tail: 0.7, ..TESTED });
        world.run(45);
        let assessment = world.survey().assess(world.job("web"));
        assert_eq!(assessment.state == Some(PromiseState::Holding), is_proven, "{assessment:?}");
    }
}

#[test]
fn a_test_that_ran_out_of_room_still_fails_a_rate_that_one_thread_cannot_serve() {
    for (rate, is_published) in [(2000, true), (9000, false)] {
        let mut world = World::new(1, 8.0);
        world.programs.insert("web", Program { workers: Some(1), cramped: true, ..TESTED });
        world.accept(&job("web", rate, ""));
        world.run(6);
        let failure = &world.job("web").failed_version;
        assert_eq!(world.ready("web").len(), usize::from(is_published), "{failure:?}");
        assert!(failure.iter().all(|it| it.reason.contains("one thread")), "{failure:?}");
    }
}

/// Seven real services of this cost used 86% of their host in their tests, and broke together.
#[test]
fn tested_services_leave_room_for_requests_that_cost_more_on_a_full_host() {
    let mut world = World::new(1, 4.0);
    let admitted =
        ["s0", "s1", "s2", "s3", "s4", "s5", "s6", "s7"].into_iter().take_while(|name| {
            world.programs.insert(name, Program { tested: Some((0.000_612, 2000.0)), ..IDLE });
            let outcome = world.request(submit(&job(name, 800, "cpu = 0.5")));
            world.run(5);
            matches!(outcome, Outcome::Accepted(_)) && world.ready(name).len() == 1
        });
    assert_eq!(admitted.count(), 6);
}

#[test]
fn a_first_version_that_stumbles_at_its_start_is_tested_once_it_is_up() {
    let mut world = World::new(1, 4.0);
    world.crashing.insert("h1".into());
    world.accept(&job("web", 100, ""));
    world.run(10);
    assert_eq!(world.job("web").rollout, Rollout::Failed);
    world.crashing.clear();
    world.programs.insert("web", TESTED);
    world.run(10);
    assert_eq!((world.job("web").rollout, world.ready("web").len()), (Rollout::Complete, 1));
}

#[test]
fn one_replicas_test_proves_only_what_it_served_and_replicas_that_share_a_store_do_not_add_up() {
    for (calls, state) in [("", PromiseState::Holding), ("'store'", PromiseState::Probation)] {
        let mut world = World::new(2, 8.0);
        let serving =
            |requests| Program { cores: 0.000_5 * f64::from(requests), requests, ..TESTED };
        let proven = |world: &World| world.survey().capacity(world.job("web")).unwrap().proven;
        let assessed = |world: &World| world.survey().assess(world.job("web")).state.unwrap();
        world.accept("store store; class = 'reserved'");
        world.programs.insert("web", TESTED);
        world.accept(&job("web", 3000, &format!("replicas = 2; depends_on = [{calls}]")));
        world.run(5);
        world.programs.insert("web", serving(300));
        world.run(45);
        assert_eq!((proven(&world), assessed(&world)), (Some(1800.0), state));
        world.programs.insert("web", serving(1500));
        world.run(45);
        assert_eq!((proven(&world), assessed(&world)), (Some(3000.0), PromiseState::Holding));
    }
}

#[test]
fn a_test_is_told_of_the_live_promises_that_share_what_it_waits_for() {
    let limit = |store: &str, old: Program| {
        let mut world = World::new(2, 8.0);
        world.accept("store store; promise = 'p99 under 10 ms at 200 rps'");
        world.programs.insert("web", old);
        world.accept("web web; promise = 'p99 under 25 ms at 100 rps'");
        world.run(30);
        world.accept(&job("web", 100, &format!("env.V = '2'; depends_on = [{store}]")));
        world.run(3);
        let tasks = world.ledger.hosts_after("").flat_map(|it| world.ledger.assignment(it).tasks);
        let order = tasks.filter_map(|(_, task)| task.load_test.clone()).next().unwrap();
        order.shared.map(|it| (it.target.as_millis(), it.rate))
    };
    let computes = Program { cores: 0.1, requests: 100, in_spans: 1.0, ..IDLE };
    assert_eq!(limit("", computes), None);
    assert_eq!(limit("'store'", computes), Some((10, Some(200))));
    assert_eq!(limit("", Program { in_spans: 5.0, ..computes }), Some((25, None)));
}
