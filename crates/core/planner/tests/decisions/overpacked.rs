//! A host that admitted too many idle services, once their traffic comes.

use tailbound_model::PromiseState;
use tailbound_planner::Request;

use crate::world::{HEALTHY, Program, SHAKY, World};

/// Gets three fifths of the CPU that its traffic needs.
const STARVED: Program = Program { cores: 0.48, requests: 60, tail: 9.0, ..HEALTHY };
const NAMES: [&str; 8] = ["s0", "s1", "s2", "s3", "s4", "s5", "s6", "s7"];

/// Eight services on four cores. Each declares half of the 0.8 cores that it needs.
fn overpacked() -> World {
    let mut world = World::new(1, 4.0);
    for name in NAMES {
        world.accept(&format!("{name} {name}; promise = 'p99 under 500 ms at 100 rps'; cpu = 0.4"));
        world.programs.insert(name, STARVED);
    }
    world
}

fn sizes(world: &World) -> Vec<u32> {
    NAMES.iter().flat_map(|name| world.tasks(name)).map(|task| task.size.cpu.0).collect()
}

#[test]
fn the_oldest_get_the_room_and_the_newest_are_broken_with_evidence_and_bar_others() {
    let mut world = overpacked();
    world.run(5);
    world.run_checking(60, |world| assert_eq!(sizes(world), [910, 910, 910, 910, 0, 0, 0, 0]));
    let job = world.job("s7");
    assert_eq!(world.survey().assess(job).state, Some(PromiseState::Broken));
    assert!(job.blocked.as_ref().unwrap().contains("may have to serve would take 0.80 cores"));
    world.refuse("late other; promise; cpu = 0.1");
}

#[test]
fn a_service_that_declared_enough_keeps_its_room_however_new() {
    // The second may need more, but only a light load says so.
    for (cores, requests) in [(0.35, 100), (0.15, 30)] {
        let mut world = overpacked();
        world.programs.insert("s7", Program { cores, requests, ..HEALTHY });
        world.run(6);
        assert_eq!(sizes(&world), [910, 910, 910, 400, 400, 0, 0, 400]);
    }
}

#[test]
fn a_size_that_the_overload_inflated_is_soon_given_back() {
    let mut world = overpacked();
    world.programs.insert("s0", Program { requests: 25, ..STARVED });
    world.run(6);
    assert_eq!(sizes(&world)[..4], [2180, 910, 910, 0]);
    world.programs.insert("s0", Program { cores: 0.8, worst: 9.0, ..HEALTHY });
    world.run(6);
    assert!(
        sizes(&world)[..4].iter().all(|size| (870..=910).contains(size)),
        "{:?}",
        sizes(&world)
    );
}

#[test]
fn a_newer_service_keeps_a_size_that_it_grew_to_or_at_which_it_holds() {
    let grown = Program { cores: 2.125, ..HEALTHY };
    for newer in [grown, Program { tail: 2.0, ..grown }, Program { cores: 3.0, ..HEALTHY }] {
        let mut world = World::new(1, 4.0);
        world.accept("older a; promise");
        world.accept("newer b; promise; cpu = 0.25");
        world.programs.insert("b", grown);
        world.run(40);
        world.programs.extend([("a", Program { cores: 1.5, ..STARVED }), ("b", newer)]);
        world.run_checking(30, |world| assert!(world.tasks("newer")[0].size.cpu.0 >= 2400));
    }
}

#[test]
fn a_host_that_misses_in_only_some_windows_is_sorted_out_too() {
    let mut world = overpacked();
    let shaky = Program { tail: 0.95, budget: SHAKY, ..STARVED };
    world.programs.extend(NAMES.map(|name| (name, shaky)));
    world.run(6);
    assert_eq!(sizes(&world), [910, 910, 910, 910, 0, 0, 0, 0]);
}

#[test]
fn nothing_is_taken_while_every_target_is_met() {
    let mut world = overpacked();
    world.programs.extend(NAMES.map(|name| (name, Program { tail: 0.5, ..STARVED })));
    world.run(30);
    assert!(sizes(&world).iter().all(|size| *size >= 400));
}

#[test]
fn room_that_comes_free_goes_to_the_oldest_that_was_set_aside() {
    let mut world = overpacked();
    world.run(10);
    world.request(Request::Stop { job: "s0".parse().unwrap() });
    world.run(3);
    assert_eq!(sizes(&world), [910, 910, 910, 910, 0, 0, 0]);
}

#[test]
fn one_that_starved_as_soon_as_it_was_set_aside_keeps_its_turn() {
    let mut world = overpacked();
    world.programs.remove("s4");
    world.run(3);
    world.programs.insert("s4", STARVED);
    world.run(2);
    world.programs.insert("s4", Program { requests: 0, cores: 0.0, ..STARVED });
    world.request(Request::Stop { job: "s0".parse().unwrap() });
    world.run(3);
    assert_eq!(sizes(&world), [910, 910, 910, 910, 0, 0, 0]);
}

#[test]
fn a_promise_that_was_shown_as_holding_keeps_its_room_however_new() {
    let mut world = overpacked();
    world.programs.clear();
    world.programs.insert("s7", Program { cores: 0.4, ..HEALTHY });
    world.run(10);
    assert_eq!(world.survey().assess(world.job("s7")).state, Some(PromiseState::Holding));
    world.programs.extend(NAMES.map(|name| (name, STARVED)));
    world.run_checking(90, |world| assert!(sizes(world)[7] >= 400));
    assert!(sizes(&world)[7] >= 860 && sizes(&world).contains(&0), "{:?}", sizes(&world));
}

#[test]
fn one_that_holds_only_on_room_that_others_reserved_is_not_shown_as_holding() {
    let mut world = overpacked();
    world.programs.clear();
    world.programs.insert("s7", Program { cores: 1.5, ..HEALTHY });
    world.run(60);
    let assessment = world.survey().assess(world.job("s7"));
    assert_eq!(assessment.state, Some(PromiseState::Probation));
    assert!(assessment.reason.contains("lacks the room"), "{assessment:?}");
}

#[test]
fn those_set_aside_move_to_a_new_host_at_their_measured_size() {
    let mut world = overpacked();
    world.run(25);
    world.register(2, 8.0, 1);
    world.run(10);
    assert_eq!(sizes(&world)[4..], [910; 4]);
    assert_eq!(world.ready("s7"), ["h2"]);
}

#[test]
fn one_that_was_set_aside_asks_for_no_more_than_its_twins_need() {
    let mut world = World::new(1, 2.0);
    for name in &NAMES[..3] {
        world.accept(&format!("{name} web; promise = 'p99 under 500 ms at 100 rps'; cpu = 0.4"));
    }
    world.programs.insert("web", Program { cores: 0.64, requests: 80, ..STARVED });
    world.run(6);
    world.programs.insert("s2", Program { requests: 10, ..STARVED });
    world.run(30);
    let blocked = world.job("s2").blocked.clone().unwrap();
    assert!(blocked.contains("so it needs 0.91 cores in place of 0 cores"), "{blocked}");
}

#[test]
fn a_promise_is_holding_beside_others_only_on_cpu_that_it_has_reserved() {
    let job = |name| format!("{name} {name}; promise = 'p99 under 500 ms at 100 rps'; cpu = 0.4");
    for idle_first in [true, false] {
        let mut world = World::new(1, 4.0);
        let is_holding = |world: &World| {
            world.survey().assess(world.job("holder")).state == Some(PromiseState::Holding)
        };
        let (before, after) = NAMES[..5].split_at(if idle_first { 5 } else { 0 });
        before.iter().for_each(|name| drop(world.accept(&job(*name))));
        world.accept(&job("holder"));
        world.programs.insert("holder", Program { cores: 1.3, ..HEALTHY });
        world.run(8);
        // Alone it holds at once, though a cold start has not set its size.
        assert_eq!(is_holding(&world), !idle_first);
        world.run(if idle_first { 30 } else { 0 });
        assert!(is_holding(&world));
        world.programs.clear();
        after.iter().for_each(|name| drop(world.accept(&job(*name))));
        world.run(2);
        world.programs.extend(NAMES.map(|name| (name, Program { cores: 0.6, ..STARVED })));
        world.run_checking(60, |world| assert!(world.tasks("holder")[0].size.cpu.0 >= 1300));
    }
}
