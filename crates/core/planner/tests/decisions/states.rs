//! What a promise's state and its reason tell, when several things are wrong at once.

use tailbound_ledger::{Change, HostChange};
use tailbound_model::PromiseState;
use tailbound_planner::Assessment;
use tailbound_wire::{Doubt, ErrorBudget, Phase, Report, TaskStatus};

use crate::world::{BREACHED, HEALTHY, Program, World};

const SLOW: Program = Program { tail: 3.0, ..HEALTHY };

/// How a service that was promised 100 requests a second is doing after each of `phases` in turn.
fn after(phases: &[(Program, u32)]) -> Assessment {
    let mut world = World::new(1, 4.0);
    world.accept("web web; promise");
    for &(program, seconds) in [(HEALTHY, 12)].iter().chain(phases) {
        world.programs.insert("web", program);
        world.run(seconds);
    }
    world.survey().assess(world.job("web"))
}

fn tells_both(assessment: &Assessment) -> bool {
    let told = |fact| assessment.reason.contains(fact);
    assessment.over_target && told("300 requests a second arrive") && told("stay over target")
}

#[test]
fn a_breach_that_came_with_too_much_traffic_is_over_rate_and_says_both() {
    let crowded = after(&[(Program { requests: 300, ..SLOW }, 10)]);
    assert!(crowded.state == Some(PromiseState::OverRate) && tells_both(&crowded), "{crowded:?}");
    let coping = after(&[(Program { requests: 300, ..HEALTHY }, 10)]);
    assert_eq!((coping.state, coping.over_target), (Some(PromiseState::OverRate), false));
}

#[test]
fn answers_that_cannot_be_read_may_break_a_promise_but_never_hold_or_excuse_it() {
    let unread = Program { doubt: Some(Doubt::Unread), ..HEALTHY };
    for (program, state) in [
        (unread, PromiseState::Unmeasured),
        (Program { requests: 300, ..unread }, PromiseState::Unmeasured),
        (Program { tail: 0.95, ..unread }, PromiseState::AtRisk),
        (Program { tail: 3.0, ..unread }, PromiseState::Broken),
        (Program { tail: 3.0, requests: 300, ..unread }, PromiseState::Broken),
    ] {
        let found = after(&[(program, 10)]);
        assert!(found.state == Some(state) && found.reason.contains("end TLS"), "{found:?}");
    }
}

#[test]
fn a_service_that_broke_within_its_rate_stays_broken_through_a_backlog_or_retries() {
    for seconds in [1, 60] {
        let broken = after(&[(SLOW, 10), (Program { requests: 300, ..SLOW }, seconds)]);
        assert!(broken.state == Some(PromiseState::Broken) && tells_both(&broken), "{broken:?}");
    }
}

#[test]
fn a_breach_that_has_ended_is_not_held_against_the_next() {
    let later = after(&[(SLOW, 10), (HEALTHY, 10), (Program { requests: 300, ..SLOW }, 10)]);
    assert_eq!(later.state, Some(PromiseState::OverRate));
}

#[test]
fn the_quiet_before_a_crowd_is_not_taken_for_the_rate_of_its_breach() {
    let crowd = Program { requests: 300, ..HEALTHY };
    let budget = ErrorBudget { bad_for: 0, good_for: 60, ..BREACHED };
    let idle = Program { requests: 0, ..HEALTHY };
    let late = after(&[(idle, 10), (crowd, 2), (Program { budget, ..crowd }, 10)]);
    assert!(late.state == Some(PromiseState::OverRate) && tells_both(&late), "{late:?}");
}

#[test]
fn an_overload_that_leaves_less_than_the_promised_rate_served_in_time_is_broken() {
    for (failed, late) in [(290, 0), (0, 290), (120, 120)] {
        let crowd = after(&[(Program { requests: 300, failed, late, ..SLOW }, 10)]);
        assert_eq!(crowd.state, Some(PromiseState::Broken));
        assert!(crowd.reason.contains("are answered in time"), "{crowd:?}");
    }
    let shedding = after(&[(Program { requests: 300, failed: 190, ..HEALTHY }, 10)]);
    assert_eq!(shedding.state, Some(PromiseState::OverRate));
}

#[test]
fn failures_are_called_failures() {
    let failing = after(&[(Program { failed: 30, ..HEALTHY }, 30)]);
    assert_eq!(failing.state, Some(PromiseState::Broken));
    let said = |word| failing.reason.contains(word);
    assert!(said("failed 30.00%") && !said("late ") && !said("tail"), "{failing:?}");
}

#[test]
fn one_unheard_replica_among_many_keeps_a_promise_from_holding() {
    let mut world = World::new(12, 4.0);
    world.programs.insert("web", HEALTHY);
    world.accept("web web; promise = 'p99 under 25 ms at 1200 rps'; replicas = 12");
    let state = |world: &World| world.survey().assess(world.job("web")).state;
    world.run(12);
    assert_eq!(state(&world), Some(PromiseState::Holding));
    world.silent.insert("h7".into());
    world.run(4);
    world.run_checking(8, |world| assert_eq!(state(world), Some(PromiseState::AtRisk)));
    world.silent.clear();
    world.run(1);
    assert_eq!(state(&world), Some(PromiseState::Holding));
}

#[test]
fn a_lost_replica_that_may_still_be_published_keeps_a_promise_from_holding_until_it_is_replaced() {
    let mut world = World::new(4, 4.0);
    world.programs.insert("web", HEALTHY);
    world.accept("web web; promise = 'p99 under 25 ms at 300 rps'; replicas = 3");
    world.run(12);
    world.silent.insert(world.ready("web").remove(0));
    world.run(4);
    let mut states = Vec::new();
    world.run_checking(40, |world| {
        let Assessment { state, ready, reason, .. } = world.survey().assess(world.job("web"));
        assert_eq!(reason.contains("which is lost"), ready == 2, "{reason}");
        states.push((ready, state == Some(PromiseState::Holding)));
    });
    assert!(states.contains(&(2, false)) && states.ends_with(&[(3, true)]), "{states:?}");
    assert!(!states.contains(&(2, true)), "{states:?}");
}

#[test]
fn between_breaches_that_keep_coming_it_is_at_risk_until_the_calm_has_outlasted_them() {
    let state = |spells: &[&[(Program, u32)]]| after(&spells.concat()).state.unwrap();
    let (settled, breach) = ([(HEALTHY, 10)], [(SLOW, 4)]);
    assert_eq!(state(&[&settled, &breach, &[(HEALTHY, 16)]]), PromiseState::AtRisk);
    assert_eq!(state(&[&settled, &breach, &[(HEALTHY, 25)]]), PromiseState::Holding);
    let twice = [&settled[..], &breach, &[(HEALTHY, 100)], &breach].concat();
    assert_eq!(state(&[&twice, &[(HEALTHY, 110)]]), PromiseState::AtRisk);
    assert_eq!(state(&[&twice, &[(HEALTHY, 160)]]), PromiseState::Holding);
}

#[test]
fn a_server_that_has_just_started_knows_of_earlier_breaches() {
    let mut world = World::new(1, 4.0);
    world.accept("web web; promise");
    for (program, seconds) in [(HEALTHY, 10), (SLOW, 4), (HEALTHY, 40), (SLOW, 4), (HEALTHY, 25)] {
        world.programs.insert("web", program);
        world.run(seconds);
    }
    world.fleet = Default::default();
    let state = |world: &World| world.survey().assess(world.job("web")).state.unwrap();
    world.run(1);
    world.run_checking(25, |world| assert_eq!(state(world), PromiseState::AtRisk));
    world.run(20);
    assert_eq!(state(&world), PromiseState::Holding);
}

#[test]
fn too_many_unknown_requests_leave_it_unmeasured() {
    let unknown = Program { doubt: Some(Doubt::Unknown), ..HEALTHY };
    let found = after(&[(unknown, 10)]);
    assert_eq!(found.state, Some(PromiseState::Unmeasured));
    assert!(!found.reason.contains("in time"), "{found:?}");
}

#[test]
fn a_server_that_has_just_started_knows_nothing_and_then_the_true_state() {
    let mut world = World::new(1, 4.0);
    world.programs.insert("web", HEALTHY);
    world.accept("web web; promise");
    world.run(30);
    let state = |world: &World| world.survey().assess(world.job("web")).state.unwrap();
    assert_eq!(state(&world), PromiseState::Holding);
    world.fleet = Default::default();
    assert_eq!(state(&world), PromiseState::Unmeasured);
    world.run(1);
    world.run_checking(8, |world| assert_eq!(state(world), PromiseState::Holding));
}

#[test]
fn a_host_that_a_replica_is_leaving_is_not_said_to_be_drained() {
    let mut world = World::new(1, 4.0);
    world.programs.insert("web", HEALTHY);
    world.accept("web web; promise");
    world.run(30);
    let (host, phase) = (world.host("h1"), Phase::Declined { reason: "it is too hot".into() });
    world.commit(Change::Host(HostChange::Report(Report {
        host: host.name().clone(),
        incarnation: host.hello.incarnation,
        sequence: host.report_sequence + 1,
        tasks: vec![TaskStatus { task: world.tasks("web")[0].id, phase, restarts: 0 }],
        notices: Vec::new(),
        strays: None,
        cpu_times: Vec::new(),
        seals: Vec::new(),
    })));
    world.silent.insert("h1".into());
    world.run(7);
    let blocked = world.job("web").blocked.clone().unwrap_or_default();
    assert!(blocked.contains("1 host that a replica is leaving"), "{blocked}");
}

#[test]
fn a_change_that_replaces_no_replica_gives_a_dead_service_no_probation() {
    let mut world = crate::turns::serving(1, "promise");
    world.run(60);
    world.accept("web v1; promise; cpu = 2");
    world.run(1);
    world.crashing.insert("h1".into());
    world.run(1);
    assert_eq!(world.survey().assess(world.job("web")).state, Some(PromiseState::Broken));
}

#[test]
fn a_backlog_that_is_still_draining_is_not_holding() {
    let mut world = World::new(3, 8.0);
    world.programs.insert("web", HEALTHY);
    world.accept("web web; promise = 'p99 under 25 ms at 300 rps'; replicas = 3");
    world.run(60);
    let targets = world.job("web").spec().template.promise.clone().unwrap().targets;
    let mut overruns = tailbound_planner::Overruns::default();
    let states = [0, 50, 50, 50, 0, 4, 4].map(|late| {
        let mut second = tailbound_sketch::Recorder::new(&targets);
        second.record_many(targets[0].latency / 2, false, 300);
        second.record_many(targets[0].latency * 100, false, late);
        overruns.enter(&world.survey(), |_| tailbound_sketch::Series::of_spans(second.summary()));
        world.fleet.in_breach = overruns.in_breach().into();
        world.survey().assess(world.job("web")).state == Some(PromiseState::Holding)
    });
    assert_eq!(states, [true, true, false, false, true, true, true]);
}
