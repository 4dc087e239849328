//! What light traffic says about the CPU that a promised rate takes.

use crate::world::{HEALTHY, IDLE, Program, World};

/// A twentieth of the promised rate, at 1 ms a request beside 2 millicores of fixed cost.
const TRICKLE: Program = Program { cores: 0.052, requests: 50, ..HEALTHY };

/// A service that declares 4 cores for 1,000 requests a second, and has used `before` with none.
fn started(before: &[f64]) -> World {
    let mut world = World::new(1, 8.0);
    world.accept("web web; promise = 'p99 under 25 ms at 1000 rps'; cpu = 4");
    for &cores in before {
        size_after(&mut world, Program { cores, ..IDLE }, 1);
    }
    world
}

fn size_after(world: &mut World, program: Program, seconds: u32) -> u32 {
    world.programs.insert("web", program);
    world.run(seconds);
    world.tasks("web")[0].size.cpu.0
}

#[test]
fn a_trickle_sizes_for_requests_that_get_no_cheaper() {
    assert_eq!(size_after(&mut started(&[0.002; 3]), TRICKLE, 50), 1140);
}

#[test]
fn the_cpu_of_a_start_up_is_not_taken_for_a_fixed_cost() {
    assert_eq!(size_after(&mut started(&[1.0, 1.0, 0.04]), TRICKLE, 60), 1180);
}

#[test]
fn a_fixed_cost_is_not_multiplied_by_the_promised_rate() {
    let busy_anyway = Program { cores: 0.55, in_spans: 0.05 / 0.55, ..TRICKLE };
    assert_eq!(size_after(&mut started(&[]), busy_anyway, 60), 4000);
    let timers = Program { cores: 0.09, ..TRICKLE };
    assert_eq!(size_after(&mut started(&[0.04; 3]), timers, 60), 1180);
}

#[test]
fn real_load_corrects_what_a_trickle_suggested_and_a_later_trickle_does_not_undo_that() {
    let mut world = started(&[0.002; 3]);
    assert!(size_after(&mut world, TRICKLE, 60) > 1100);
    let loaded = size_after(&mut world, Program { cores: 0.528, requests: 1000, ..HEALTHY }, 70);
    assert_eq!(loaded, 600);
    assert_eq!(size_after(&mut world, TRICKLE, 1200), loaded);
}
