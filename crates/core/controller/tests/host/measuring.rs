//! What a digest says about a task whose spans do not tell the whole story.

use std::time::Duration;

use tailbound_controller::{Controller, Use};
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
    assert!(!world.controller.is_measured(SERVICE.0));
    world.export_every = 1;
    world.run(0.5);
    assert!(!world.controller.is_measured(SERVICE.0));
    world.run(1.0);
    assert!(world.controller.is_measured(SERVICE.0));
}
