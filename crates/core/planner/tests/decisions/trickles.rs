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
fn only_cpu_outside_the_spans_is_expected_to_shrink_under_load_and_at_most_a_quarter() {
    for (in_spans, sized) in [(0.96, 1200), (0.8, 1080), (0.1, 920), (5.0, 1140)] {
        let size = size_after(&mut started(&[0.002; 3]), Program { in_spans, ..TRICKLE }, 50);
        assert_eq!(size, sized, "{in_spans} of the CPU in spans");
    }
}

#[test]
fn the_cpu_of_a_start_up_is_not_taken_for_a_fixed_cost() {
    assert_eq!(size_after(&mut started(&[1.0, 1.0, 0.04]), TRICKLE, 60), 4000);
}

#[test]
fn a_service_that_was_never_idle_is_sized_only_if_its_cpu_follows_its_requests() {
    for (fixed, sizes) in [(0.002, 1150..=1300), (0.1, 4000..=4000)] {
        let (mut world, mut size) = (started(&[]), 0);
        for requests in [43, 57, 50].repeat(20) {
            let cores = fixed + f64::from(requests) / 1000.0;
            size = size_after(&mut world, Program { cores, requests, ..TRICKLE }, 1);
        }
        assert!(sizes.contains(&size), "{size} beside {fixed} fixed cores");
    }
}

#[test]
fn cpu_that_does_not_follow_the_requests_is_not_multiplied_by_the_promised_rate() {
    let (mut world, mut size) = (started(&[0.002; 3]), 0);
    for requests in [43, 57, 50].repeat(20) {
        let following = f64::from(requests) / 1000.0;
        let cores = following + 0.04;
        let program = Program { cores, requests, in_spans: following / cores, ..TRICKLE };
        size = size_after(&mut world, program, 1);
    }
    assert!((1200..=1300).contains(&size), "{size}");
}

#[test]
fn real_load_corrects_what_a_trickle_suggested_and_a_later_trickle_does_not_undo_that() {
    let mut world = started(&[0.002; 3]);
    assert!(size_after(&mut world, TRICKLE, 60) > 1100);
    let loaded = size_after(&mut world, Program { cores: 0.51, requests: 1000, ..HEALTHY }, 70);
    assert_eq!(loaded, 600);
    assert_eq!(size_after(&mut world, TRICKLE, 1200), loaded);
}
