//! A promise gets the replicas and the CPU that it needs, and keeps them.

use tailbound_model::PromiseState;
use tailbound_wire::ErrorBudget;

use crate::world::{BREACHED, HEALTHY, Program, SHAKY, World};

/// One worker that waits 20 ms for each request.
const WAITING: Program = Program { cores: 0.04, requests: 40, in_spans: 20.0, ..HEALTHY };
const SWAMPED: Program = Program { requests: 50, in_spans: 2000.0, tail: 9.0, ..WAITING };

fn web(rate: u32, fields: &str) -> String {
    format!("web web; promise = 'p99 under 400 ms at {rate} rps'; {fields}")
}

fn blocked(world: &World) -> &str {
    world.job("web").blocked.as_deref().unwrap_or_default()
}

#[test]
fn an_edit_keeps_the_replicas_that_were_added() {
    for (rate, fields, replicas) in [
        (130, "max_replicas = 8", 4),
        (130, "max_replicas = 6; cpu = 0.3", 4),
        (130, "max_replicas = 6; cpu = 0.3; env = { A = 'b' }", 4),
        (130, "max_replicas = 6; replicas = 2", 4),
        (129, "max_replicas = 6", 4),
        (30, "max_replicas = 6", 1),
        (130, "max_replicas = 3", 3),
    ] {
        let mut world = World::new(1, 16.0);
        world.programs.insert("web", WAITING);
        world.accept(&web(130, "max_replicas = 6"));
        world.run(20);
        world.programs.insert("web", SWAMPED);
        for _ in 0..100 {
            world.run((world.job("web").current.replicas < 4).into());
        }
        world.programs.insert("web", Program { requests: 33, ..WAITING });
        world.run(60);
        assert_eq!(world.ready("web").len(), 4);
        world.accept(&web(rate, fields));
        assert_eq!(world.job("web").current.replicas, replicas, "{rate}; {fields}");
    }
}

#[test]
fn a_service_that_is_swamped_from_its_start_gets_a_replica_or_is_shown_as_blocked() {
    let failing_at_once = Program { failed: 40, in_spans: 1.0, ..WAITING };
    for (program, most, replicas, reason) in [
        (SWAMPED, 4, 2, ""),
        (Program { failed: 50, ..SWAMPED }, 4, 2, ""),
        (SWAMPED, 1, 1, "raise `max_replicas`"),
        (failing_at_once, 4, 1, ""),
    ] {
        let mut world = World::new(1, 8.0);
        world.programs.insert("web", program);
        world.accept(&web(70, &format!("max_replicas = {most}")));
        world.run(35);
        assert_eq!(world.job("web").current.replicas, replicas);
        assert!(blocked(&world).contains(reason), "{}", blocked(&world));
    }
}

#[test]
fn cheap_requests_by_night_take_no_cpu_from_the_day_and_the_morning_adds_none() {
    let light = |cores| Program { cores, requests: 10, ..HEALTHY };
    for morning in [0, 40] {
        let mut world = World::new(1, 8.0);
        world.programs.insert("web", light(0.11));
        world.accept(&web(60, "cpu = 0.75"));
        world.run(morning);
        world.programs.insert("web", Program { cores: 0.66, requests: 60, ..HEALTHY });
        world.run(60);
        for cores in [0.002, 0.11, 0.002, 0.11] {
            world.programs.insert("web", light(cores));
            world.run_checking(200, |world| assert_eq!(world.tasks("web")[0].size.cpu.0, 750));
        }
    }
}

#[test]
fn a_deploy_at_nightfall_takes_no_cpu_from_the_day() {
    // Health checks, real requests, and health checks after a day on which it was not quite warm.
    for (rate, cost, warming) in [(3.0, 0.0005, 0.0), (3.0, 0.013, 0.0), (20.0, 0.0005, 0.02)] {
        let mut world = World::new(1, 8.0);
        let serve = |world: &mut World, requests: u32, cost: f64, seconds| {
            let cores = cost * f64::from(requests);
            world.programs.insert("web", Program { cores, requests, ..HEALTHY });
            world.run(seconds);
        };
        world.accept(&web(60, "cpu = 0.75"));
        for left in (1..=35).rev() {
            serve(&mut world, 10, 0.011 * (1.0 + warming * f64::from(left)), 1);
        }
        serve(&mut world, 60, 0.011, 45);
        world.accept(&web(60, "cpu = 0.75; env = { A = 'b' }"));
        serve(&mut world, 0, 0.0, 12);
        for second in 0..200 {
            let uneven = rate * (1.0 + 0.4 * f64::from(second * second).sin());
            serve(&mut world, uneven as u32, cost, 1);
        }
        let size = world.tasks("web")[0].size.cpu;
        assert!(size.0 >= 750, "{size} after {rate} a second at {cost}");
    }
}

#[test]
fn a_promise_that_lacks_its_cpu_beside_a_neighbour_is_not_holding() {
    let mut world = World::new(1, 2.0);
    world.programs.insert("web", Program { cores: 0.22, ..HEALTHY });
    world.accept("web web; promise; cpu = 0.25");
    world.run(60);
    world.accept("other x; class = 'reserved'; cpu = 1.3");
    assert_eq!(world.survey().assess(world.job("web")).state, Some(PromiseState::Holding));
    world.programs.insert("web", Program { cores: 0.95, ..HEALTHY });
    world.run(60);
    let found = world.survey().assess(world.job("web"));
    assert_eq!(found.state, Some(PromiseState::AtRisk), "{found:?}");
}

#[test]
fn a_slow_replica_with_more_traffic_than_its_peers_moves_or_says_why_not() {
    for (before, moves) in [(200, true), (50, false)] {
        let mut world = World::new(3, 8.0);
        let usual = Program { cores: 0.05, requests: 50, ..HEALTHY };
        world.programs.insert("web", usual);
        world.on_host.insert("h1".into(), Program { requests: before, ..usual });
        world.accept(&web(1000, "replicas = 3"));
        world.run(40);
        world.on_host.insert("h1".into(), Program { requests: 200, tail: 3.0, ..usual });
        world.run(30);
        assert_eq!(!world.ready("web").contains(&"h1".into()), moves);
        assert!(moves || blocked(&world).contains("far more traffic"), "{}", blocked(&world));
    }
}

#[test]
fn capacity_counts_on_no_lost_host_and_none_that_the_job_rules_out() {
    let mut world = World::new(3, 8.0);
    world.programs.insert("web", WAITING);
    world.accept(&web(60, "replicas = 3"));
    world.run(40);
    world.silent.insert("h3".into());
    world.run(40);
    assert_eq!(world.ready("web").len(), 3);
    assert_eq!(world.survey().capacity(world.job("web")).unwrap().serving, 1);

    let mut world = World::new(10, 8.0);
    for host in ["h5", "h7", "h9"] {
        world.request(tailbound_planner::Request::Drain { host: host.parse().unwrap() });
    }
    world.programs.insert("web", WAITING);
    world.accept(&web(60, "replicas = 2; require.zone = 'a'"));
    world.run(40);
    let (survey, job) = (world.survey(), world.job("web"));
    let capacity = survey.capacity(job).unwrap();
    assert_eq!(survey.replicas_needed(job, &capacity, 3.6 * capacity.each.low)[1], Some(8));
}

#[test]
fn a_replica_that_keeps_stalling_is_shown_as_blocked() {
    let mut world = World::new(3, 8.0);
    world.programs.insert("web", WAITING);
    world.accept(&web(100, "replicas = 3"));
    world.run(40);
    for good_for in [0, 1, 2].repeat(15) {
        let budget = ErrorBudget { bad_for: (good_for == 0).into(), good_for, ..BREACHED };
        world.on_host.insert("h1".into(), Program { budget, ..WAITING });
        world.run(1);
    }
    assert!(blocked(&world).contains("stalls now and then"), "{}", blocked(&world));
}

/// A service in its second version, which has grown from one replica to two.
fn grown(cores: f64) -> World {
    grown_with(cores, 70)
}

fn grown_with(cores: f64, rate: u32) -> World {
    let mut world = World::new(1, cores);
    world.programs.insert("web", WAITING);
    for fields in ["max_replicas = 3; spread = 'zone'", "max_replicas = 4"] {
        world.accept(&web(rate, &format!("cpu = 0.25; {fields}")));
        world.run(20);
    }
    // The second is slow to start, so the first is swamped for long enough to show its limit.
    world.programs.insert("web", Program { heard: false, ..SWAMPED });
    world.run(10);
    world.programs.insert("web", WAITING);
    world.run(30);
    assert_eq!(world.ready("web").len(), 2);
    world
}

#[test]
fn a_rollback_keeps_the_replicas_that_were_added() {
    let mut world = grown(8.0);
    world.request(tailbound_planner::Request::Rollback { job: "web".parse().unwrap(), to: None });
    let current = &world.job("web").current;
    assert_eq!((current.version, current.replicas), (3, 2));
}

#[test]
fn a_scale_to_the_files_count_takes_away_the_replicas_that_were_added() {
    for counts in [&[1][..], &[3, 1]] {
        let mut world = grown_with(8.0, 20);
        for &replicas in counts {
            let outcome = world.request(scale(replicas));
            world.run(40);
            assert_eq!(world.tasks("web").len(), replicas as usize, "{outcome:?}");
        }
    }
}

#[test]
fn a_scale_to_a_count_that_is_known_to_be_too_few_is_refused() {
    let outcome = grown(8.0).request(scale(1));
    let tailbound_ledger::Outcome::Refused(refusal) = outcome else { panic!("{outcome:?}") };
    assert!(refusal.to_string().contains("replicas = 2"), "{refusal}");
}

fn scale(replicas: u32) -> tailbound_planner::Request {
    tailbound_planner::Request::Scale { job: "web".parse().unwrap(), replicas }
}

#[test]
fn added_replicas_that_do_not_fit_bar_no_new_program_with_a_new_size() {
    let mut world = grown(3.0);
    let refusal = world.refuse(&web(70, "cpu = 1.8; max_replicas = 4"));
    assert!(refusal.advice.contains("`max_replicas`"), "{refusal}");
    world.accept(&web(70, "cpu = 1.8; max_replicas = 4; env = { A = 'b' }"));
    assert_eq!(world.job("web").current.replicas, 1);
}

#[test]
fn a_lost_host_fails_no_load_test_of_a_promise_that_was_accepted() {
    for is_drained in [false, true] {
        let mut world = World::new(4, 8.0);
        let program = Program { requests: 20, cores: 0.02, tested: Some((0.001, 45.0)), ..HEALTHY };
        world.programs.insert("web", program);
        let file = web(110, "replicas = 4; load_test = { http = '/' }");
        world.accept(&file);
        world.run(30);
        match is_drained {
            true => {
                _ = world.request(tailbound_planner::Request::Drain { host: "h3".parse().unwrap() })
            }
            false => _ = world.silent.insert("h3".into()),
        }
        world.run(40);
        world.accept(&format!("{file}; env = {{ A = 'b' }}"));
        world.run(60);
        let job = world.job("web");
        assert_eq!((job.current.version, &job.failed_version), (2, &None));
        assert_eq!(job.rollout, tailbound_ledger::Rollout::Complete);
    }
}

#[test]
fn hosts_that_a_job_cannot_use_pass_no_slow_version() {
    for obstacle in ["label", "size", "forgotten"] {
        let mut world = World::new(2, 8.0);
        let program = |most| Program { requests: 10, tested: Some((0.001, most)), ..WAITING };
        let require = if obstacle == "label" { "; require = { zone = 'a' }" } else { "" };
        world.register(3, 8.0, 1);
        let spare = if obstacle == "label" { vec![4, 6, 8] } else { vec![4, 5, 6] };
        for &number in &spare {
            world.register(number, if obstacle == "size" { 0.1 } else { 8.0 }, 1);
        }
        for number in spare.iter().filter(|_| obstacle == "forgotten") {
            world.silent.insert(format!("h{number}"));
            world.run(40);
            let host = format!("h{number}").parse().unwrap();
            world.request(tailbound_planner::Request::Forget { host });
        }
        world.programs.insert("fast", program(60.0));
        let file = web(
            100,
            &format!("replicas = 6; max_replicas = 6; load_test = {{ http = '/' }}{require}"),
        );
        world.accept(&file.replace("web web", "web fast"));
        world.run(60);
        // Five would do, and a lost host leaves three or four.
        world.programs.insert("slow", program(24.0));
        world.accept(&file.replace("web web", "web slow"));
        world.run(60);
        let failed = &world.job("web").failed_version;
        assert!(format!("{failed:?}").contains("out of reach"), "{obstacle}: {failed:?}");
    }
}

#[test]
fn a_replica_that_has_begun_to_stall_moves_in_the_end_and_one_that_always_did_stays() {
    for (calm, period, moves) in [(40, 3, true), (40, 10, true), (0, 3, false)] {
        let mut world = World::new(3, 8.0);
        world.programs.insert("web", WAITING);
        world.accept(&web(100, "replicas = 3"));
        world.run(calm);
        for good_for in (0..period).cycle().take(90) {
            let usual = if good_for < 5 { BREACHED } else { SHAKY };
            let budget = ErrorBudget { bad_for: (good_for == 0).into(), good_for, ..usual };
            world.on_host.insert("h1".into(), Program { budget, ..WAITING });
            world.run(1);
        }
        assert_eq!(!world.ready("web").contains(&"h1".into()), moves);
    }
}

#[test]
fn a_promise_that_got_only_some_of_its_replicas_stays_blocked_when_its_traffic_falls() {
    for (most, is_blocked) in [(2, true), (8, false)] {
        let mut world = World::new(1, 16.0);
        world.programs.insert("web", WAITING);
        world.accept(&web(130, &format!("max_replicas = {most}")));
        world.run(20);
        world.programs.insert("web", SWAMPED);
        world.run(50);
        world.programs.insert("web", Program { requests: 10, cores: 0.01, ..WAITING });
        world.run(100);
        assert_eq!(
            blocked(&world).contains("raise `max_replicas`"),
            is_blocked,
            "{}",
            blocked(&world)
        );
    }
}
