//! What a digest says about a task whose spans do not tell the whole story.

use std::time::Duration;

use tailbound_controller::Use;
use tailbound_wire::{BudgetState, Tail, Throttle};

use crate::world::World;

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

/// In how many of the next 100 s its budget is at least at risk, and breached.
fn recurring_seconds(world: &mut World) -> (usize, usize) {
    let seconds = (0..100).map(|_| {
        world.run(1.0);
        world.controller.residents()[0].budget.state
    });
    let seconds: Vec<_> = seconds.collect();
    let at_least = |state| seconds.iter().filter(|it| **it >= state).count();
    (at_least(BudgetState::AtRisk), at_least(BudgetState::Breached))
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
        // Two stray misses in five seconds are two bad windows of a quiet service.
        assert!(matches!(at(0.002), (..=20, 0)), "{rate}: {:?}", at(0.002));
        assert!(rate < 100.0 || at(0.002) == (0, 0), "{rate}");
        assert!(at(0.014).0 >= 97, "{rate}: {:?}", at(0.014));
        assert!(at(0.036).1 >= 97, "{rate}: {:?}", at(0.036));
    }
}

#[test]
fn stray_misses_are_never_pooled_into_a_habit() {
    for (seed, rate) in [(1, 40.0), (2, 40.0), (3, 200.0), (4, 4000.0)] {
        let mut world = World::new(seed, rate);
        world.late_share = 0.002;
        world.run(60.0);
        for _ in 0..100 {
            world.run(1.0);
            // A habit is told over 10 s or more.
            assert!(world.controller.residents()[0].budget.seconds < 10, "{rate}");
        }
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
    world.late_share = 0.0;
    world.run(5.0);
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
    assert!(resident.budget.bad_share == 0.0 && resident.budget.state == BudgetState::Breached);
    world.run(20.0);
    assert_eq!(world.controller.residents()[0].budget.state, BudgetState::Within);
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

#[test]
fn a_spike_outlasts_a_launch_and_an_agent_but_not_its_quarter_of_an_hour() {
    for new_agent in [false, true] {
        let mut world = World::new(1, 500.0);
        world.run(15.0);
        world.delay = Duration::from_millis(30);
        world.run(1.2);
        world.delay = Duration::ZERO;
        world.run(30.0);
        if new_agent {
            let spikes = world.controller.spikes();
            world.controller = tailbound_controller::Controller::new(world.now, true);
            world.controller.recall_spikes(spikes);
        }
        world.run(5.0);
        world.add_service(Duration::ZERO);
        world.run(700.0);
        assert!(matches!(world.tail(), Tail::Measured { worst, .. } if worst > 3.0));
        world.run(200.0);
        assert!(matches!(world.tail(), Tail::Measured { worst, .. } if worst < 0.5));
    }
}

#[test]
fn a_breach_of_any_age_is_an_objection_to_new_work() {
    let mut world = World::new(1, 500.0);
    world.delay = Duration::from_millis(30);
    world.run(20.0);
    assert!(world.controller.health().at(world.now, &|_| true).is_err());
    assert_eq!(world.controller.health().at(world.now, &|_| false), Ok(()));
}
