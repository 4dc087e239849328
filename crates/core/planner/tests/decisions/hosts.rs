//! Silent, returning, drained and forgotten hosts.

use tailbound_ledger::{AccessChange, Outcome, Refusal, Rollout, Standing};
use tailbound_model::{Millicores, PromiseState};
use tailbound_planner::Request;

use crate::world::{HEALTHY, Program, World};

fn lost(world: &World) -> usize {
    world.ledger.hosts_after("").filter(|host| host.standing == Standing::Lost).count()
}

#[test]
fn a_silent_host_is_replaced_late_stays_on_the_books_and_is_trimmed_on_return() {
    let mut world = World::new(2, 4.0);
    let host = world.accept("web web; promise").placements[0].host.to_string();
    world.run(2);
    world.silent.insert(host.clone());
    world.run(15);
    assert_eq!(world.tasks("web").len(), 1);
    world.run(4);
    assert!(world.ready("web").len() == 1 && world.ready("web")[0] != host);
    assert_eq!(world.host(&host).committed.cpu, Millicores(1000));
    world.silent.clear();
    world.run(4);
    assert_eq!((world.tasks("web").len(), world.host(&host).committed.cpu), (1, Millicores(0)));
}

#[test]
fn mass_silence_is_acted_on_slowly_and_total_silence_not_at_all() {
    for (silent, expected) in [(4, 4), (10, 2), (20, 0)] {
        let mut world = World::new(20, 4.0);
        world.silent.extend((1..=silent).map(|number| format!("h{number}")));
        world.run(30);
        assert_eq!(lost(&world), expected, "{silent} silent");
    }
}

#[test]
fn hosts_get_time_to_report_after_the_relays_return() {
    let mut world = World::new(8, 4.0);
    world.silent.extend((1..=8).map(|number| format!("h{number}")));
    world.run(60);
    world.silent = ["h1".into()].into();
    world.run_checking(12, |world| assert_eq!(lost(world), 0));
    world.silent.clear();
    world.run_checking(10, |world| assert_eq!(lost(world), 0));
}

#[test]
fn a_new_leader_does_not_give_up_a_host_for_what_it_alone_missed_as_a_follower() {
    let mut world = World::new(8, 4.0);
    world.run(20);
    world.silent.insert("h1".into());
    world.follow_and_take_over(22);
    world.run_checking(12, |world| assert_eq!(lost(world), 0));
    world.run(5);
    assert_eq!(lost(&world), 1);
}

#[test]
fn a_drain_replaces_first_and_names_what_blocks_it() {
    let mut world = World::new(2, 4.0);
    world.accept("pinned p; promise; require = { host = 'h1' }");
    world.accept("web web; promise; replicas = 2");
    world.run(2);
    let blockers = world.survey().drain_blockers(world.host("h1"));
    assert_eq!(blockers.iter().map(|(job, _)| job.as_str()).collect::<Vec<_>>(), ["pinned"]);
    world.request(Request::Drain { host: "h1".parse().unwrap() });
    world.run_checking(8, |world| assert!(world.ready("web").len() >= 2));
    assert_eq!(
        (world.ready("web"), world.ready("pinned")),
        (vec!["h2".into(); 2], vec!["h1".into()])
    );
    assert!(world.job("pinned").blocked.is_some());
}

#[test]
fn a_forgotten_host_is_emptied_and_fenced_until_it_enrols_again() {
    let mut world = World::new(2, 4.0);
    world.accept("web web; promise; replicas = 2");
    let id = world.host("h1").id;
    world.request(Request::Forget { host: "h1".parse().unwrap() });
    world.run(2);
    assert!(world.ledger.assignment(world.ledger.host(id)).tasks.is_empty());
    assert_eq!(world.ready("web"), ["h2", "h2"]);
    for start in [1, 2] {
        assert!(matches!(world.register(1, 4.0, start), Outcome::Refused(Refusal::Invalid(_))));
    }
    world.request(Request::Access(AccessChange::Enrol {
        node: "agent/h1".into(),
        key: "new".into(),
    }));
    assert_eq!(world.register(1, 4.0, 1), Outcome::Refused(Refusal::Fenced));
    assert!(matches!(world.register(1, 4.0, 2), Outcome::Accepted(_)));
}

#[test]
fn a_promise_is_at_risk_while_one_of_its_replicas_keeps_crashing() {
    let mut world = World::new(2, 4.0);
    world.programs.insert("web", Program { requests: 50, ..HEALTHY });
    world.accept("web web; promise; replicas = 2");
    world.run(10);
    let state = |world: &World| world.survey().assess(world.job("web")).state.unwrap();
    assert_eq!(state(&world), PromiseState::Holding);
    world.crashing.insert("h1".into());
    world.run(2);
    assert_eq!(state(&world), PromiseState::AtRisk);
}

#[test]
fn promises_are_judged_alike_job_by_job_and_host_by_host() {
    let mut world = World::new(5, 8.0);
    world.accept("web web; promise; replicas = 7");
    world.accept("api api; promise; replicas = 4");
    world.run(10);
    world.programs.insert("api", Program { tail: 3.0, ..HEALTHY });
    world.crashing.insert("h2".into());
    world.silent.insert("h4".into());
    for _ in 0..20 {
        world.run(1);
        let (survey, hosts) = (world.survey(), Vec::from_iter(world.ledger.hosts_after("")));
        let censuses: Vec<_> = hosts.rchunks(2).map(|hosts| survey.census(hosts)).collect();
        for job in ["web", "api"].map(|name| world.job(name)) {
            assert_eq!(survey.assess_from(&censuses, job), survey.assess(job));
        }
    }
}

#[test]
fn replicas_that_a_drain_or_a_silence_crowded_spread_again_when_the_host_is_back() {
    let h1 = || "h1".parse().unwrap();
    for drained in [true, false] {
        let mut world = World::new(2, 8.0);
        world.accept("web web; promise; replicas = 4");
        world.run(3);
        if drained {
            world.request(Request::Drain { host: h1() });
        } else {
            world.silent.insert("h1".into());
        }
        world.run(25);
        world.request(Request::Undrain { host: h1() });
        world.silent.clear();
        world.run(25);
        assert_eq!(world.ready("web"), ["h2"; 4]);
        world.run_checking(35, |world| assert!(world.ready("web").len() >= 4));
        assert_eq!(world.ready("web"), ["h1", "h1", "h2", "h2"]);
        let tasks = world.tasks("web");
        world.run(60);
        assert_eq!(world.tasks("web"), tasks);
    }
}

#[test]
fn a_zone_gets_its_share_back_and_replicas_that_never_had_to_leave_are_left_alone() {
    let mut world = World::new(3, 4.0);
    let h2 = || "h2".parse().unwrap();
    world.accept("zoned web; promise; replicas = 2; spread = 'zone'");
    world.request(Request::Drain { host: h2() });
    world.run(8);
    world.accept("settled web; promise; replicas = 3");
    world.run(3);
    let settled = world.tasks("settled");
    assert_eq!(world.ready("zoned"), ["h1", "h3"]);
    world.request(Request::Undrain { host: h2() });
    world.run(60);
    assert!(world.ready("zoned").len() == 2 && world.ready("zoned").contains(&"h2".into()));
    assert_eq!(world.tasks("settled"), settled);
}

#[test]
fn the_reason_why_a_job_is_blocked_follows_the_obstacle() {
    let mut world = World::new(2, 4.0);
    world.accept("cache c; class = 'reserved'; cpu = 4; require = { host = 'h2' }");
    world.accept("web web; promise");
    world.request(Request::Drain { host: "h1".parse().unwrap() });
    world.run(2);
    let reason = |world: &World| world.job("web").blocked.clone().unwrap();
    assert!(reason(&world).contains("short of CPU"), "{}", reason(&world));
    world.silent.insert("h2".into());
    world.run(12);
    assert!(reason(&world).contains("the limit is 3 s"), "{}", reason(&world));
}

#[test]
fn a_blocked_agent_keeps_its_tasks_and_gets_no_more_until_it_works_again() {
    let mut world = World::new(2, 4.0);
    world.accept("old old; class = 'reserved'; require = { host = 'h1' }");
    world.blocked.insert("h1".into());
    world.run(1);
    world.accept("web web; promise; replicas = 2");
    world.accept("crunch crunch; tasks = 4; cpu = 0.25");
    world.run(10);
    assert_eq!((world.host("h1").tasks.len(), world.host("h2").tasks.len()), (1, 6));
    assert_eq!(world.job("old").rollout, Rollout::Rolling);
    let pinned = "pinned p; promise; require = { host = 'h1' }";
    world.refuse(pinned);
    world.blocked.clear();
    world.run(1);
    world.accept(pinned);
    assert_eq!(world.job("old").rollout, Rollout::Complete);
}
