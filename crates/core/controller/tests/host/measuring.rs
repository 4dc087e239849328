//! What a digest says about a task whose spans do not tell the whole story.

use std::time::Duration;

use tailbound_controller::{Controller, Flow, GRACE, TICK, Use};
use tailbound_model::WINDOW;
use tailbound_wire::{Tail, Throttle};

use crate::world::{SERVICE, World};

#[test]
fn requests_that_wait_outside_the_handler_are_a_breach() {
    for rate in [0.0, 1000.0] {
        let mut world = World::new(1, rate);
        world.waits.socket = Duration::from_millis(40);
        world.run(2.5);
        assert_eq!(world.controller.throttle(), Throttle::Floor);
        assert!(matches!(world.tail(), Tail::Measured { recent, .. } if recent >= 4.0));
    }
}

#[test]
fn silence_is_unmeasured_when_busy_and_idle_otherwise() {
    let mut world = World::new(1, 0.0);
    assert_eq!(world.tail(), Tail::Unmeasured);
    world.service_use = Use::default();
    world.run(5.0);
    assert_eq!(world.tail(), Tail::Idle);
    (world.rate, world.export_every) = (100.0, 50);
    world.run(10.0);
    assert_eq!(world.tail(), Tail::Unmeasured);
}

#[test]
fn a_spike_is_remembered_for_longer_than_ten_minutes() {
    let mut world = World::new(1, 500.0);
    world.run(15.0);
    world.delay = Duration::from_millis(30);
    world.run(1.2);
    world.delay = Duration::ZERO;
    world.run(700.0);
    assert!(
        matches!(world.tail(), Tail::Measured { recent, worst } if recent < 0.5 && worst > 3.0)
    );
    world.run(300.0);
    assert!(matches!(world.tail(), Tail::Measured { worst, .. } if worst < 0.5));
}

#[test]
fn an_adopted_task_is_not_covered_until_its_exporter_has_caught_up() {
    let mut world = World::new(1, 100.0);
    (world.service_use, world.export_every) = (Use::default(), u64::MAX);
    world.controller = Controller::new(world.now + Duration::from_millis(1), true);
    world.add_service(Duration::ZERO);
    world.run(2.0);
    assert_eq!(world.controller.flow(SERVICE.0), Flow::Broken);
    world.export_every = 1;
    world.run(0.5);
    assert_eq!(world.controller.flow(SERVICE.0), Flow::Broken);
    world.run(1.0);
    assert_eq!(world.controller.flow(SERVICE.0), Flow::Timely);
}

#[test]
fn only_a_brief_pause_of_the_agent_is_trusted_to_have_lost_no_spans() {
    for (seconds, flow) in [(2, Flow::Late), (6, Flow::Broken)] {
        let mut world = World::new(1, 100.0);
        world.run(5.0);
        world.now = world.now + Duration::from_secs(seconds);
        world.run(0.5);
        assert_eq!(world.controller.flow(SERVICE.0), flow);
        world.run(10.0);
        assert_eq!(world.controller.flow(SERVICE.0), Flow::Timely);
    }
}

#[test]
fn the_second_in_which_the_agent_wakes_is_still_in_doubt_when_it_closes() {
    for woken_after in (10..1000).step_by(30).map(Duration::from_millis) {
        let mut world = World::new(1, 500.0);
        let second = world.now + 2 * WINDOW;
        world.now = second + woken_after - TICK;
        while world.now < second + WINDOW + GRACE {
            world.run(0.1);
        }
        assert_eq!(world.controller.flow(SERVICE.0), Flow::Late, "{woken_after:?}");
    }
}

/// In how many of the next 100 s its misses are reported as recurring, and as surely over target.
fn recurring_seconds(world: &mut World) -> (usize, usize) {
    let seconds = (0..100).filter_map(|_| {
        world.run(1.0);
        world.controller.residents()[0].recurring
    });
    let seconds: Vec<_> = seconds.collect();
    (seconds.len(), seconds.iter().filter(|misses| misses.sure).count())
}

#[test]
fn misses_are_pooled_until_they_show_whether_a_target_is_met() {
    for (seed, rate) in [(1, 40.0), (2, 40.0), (3, 200.0), (4, 4000.0)] {
        let at = |late_share| {
            let mut world = World::new(seed, rate);
            world.late_share = late_share;
            world.run(60.0);
            recurring_seconds(&mut world)
        };
        assert_eq!(at(0.002), (0, 0), "{rate}");
        assert!(at(0.014).0 >= 97, "{rate}: {:?}", at(0.014));
        assert!(at(0.036).1 >= 97, "{rate}: {:?}", at(0.036));
    }
}

#[test]
fn one_incident_is_no_habit() {
    let mut world = World::new(1, 40.0);
    world.late_share = 0.002;
    world.run(60.0);
    world.delay = Duration::from_millis(30);
    world.run(10.0);
    world.delay = Duration::ZERO;
    assert_eq!(recurring_seconds(&mut world), (0, 0));
}

#[test]
fn a_queue_that_keeps_forming_for_a_moment_is_a_habit() {
    let mut world = World::new(1, 40.0);
    for _ in 0..15 {
        world.run(3.8);
        world.waits.socket = Duration::from_millis(40);
        world.run(0.2);
        world.waits.socket = Duration::ZERO;
    }
    let resident = &world.controller.residents()[0];
    assert!(resident.bad_windows == 0 && resident.recurring.is_some_and(|misses| misses.sure));
    world.run(20.0);
    assert_eq!(world.controller.residents()[0].recurring, None);
}

#[test]
fn silence_is_no_recovery() {
    let mut world = World::new(1, 500.0);
    world.delay = Duration::from_millis(30);
    world.run(8.0);
    (world.rate, world.service_use) = (0.0, Use::default());
    for _ in 0..30 {
        world.run(1.0);
        assert!(!matches!(world.tail(), Tail::Measured { recent, .. } if recent < 1.0));
    }
    assert_eq!(world.tail(), Tail::Idle);
}
