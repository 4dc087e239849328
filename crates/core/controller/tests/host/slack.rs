//! Harm that leaves a service's tail close to its target, where it breaks windows without an alarm.

use crate::world::{CPU, World};

const SEEDS: u64 = 3;

/// Ten minutes beside a job that slows the service by `harm`, and a harmless one. Returns the mean
/// number of bad windows, and the share of its work that each job kept.
fn beside_two_jobs(prepare: impl Fn(u64) -> World, harm: f64) -> (f64, f64, f64) {
    let (mut bad, mut guilty_kept, mut harmless_kept) = (0.0, 0.0, 0.0);
    for seed in 1..=SEEDS {
        let mut world = prepare(seed);
        assert_eq!(world.bad_windows_in(20.0), 0);
        let (guilty, harmless) = (world.add(CPU, harm), world.add(CPU, 0.0));
        bad += world.bad_windows_in(600.0) as f64;
        guilty_kept += world.finish(guilty) / 600.0;
        harmless_kept += world.finish(harmless) / 600.0;
    }
    (bad / SEEDS as f64, guilty_kept / SEEDS as f64, harmless_kept / SEEDS as f64)
}

/// Its one worker is 70% busy, so its work uses a tenth of the target and its queue most of the rest.
fn with_a_queue(seed: u64) -> World {
    let mut world = World::new(seed, 2200.0);
    (world.median, world.one_worker) = (0.27, true);
    world
}

#[test]
fn a_service_that_queues_keeps_its_slack() {
    for harm in [0.35, 0.5] {
        let (bad, guilty, harmless) = beside_two_jobs(with_a_queue, harm);
        assert!(bad <= 6.0 && guilty > 0.2 && harmless > 0.9, "{harm}: {bad} {guilty} {harmless}");
    }
}

#[test]
fn harm_that_a_queue_can_bear_is_left_alone() {
    let (bad, guilty, harmless) = beside_two_jobs(with_a_queue, 0.1);
    assert!(bad <= 1.0 && guilty > 0.98 && harmless > 0.98, "{bad} {guilty} {harmless}");
}

#[test]
fn a_service_near_its_target_by_itself_keeps_some_slack() {
    let near_its_target = |seed| {
        let mut world = World::new(seed, 1500.0);
        world.median = 2.6;
        world
    };
    let (bad, _, harmless) = beside_two_jobs(near_its_target, 0.5);
    assert!(bad <= 18.0 && harmless > 0.9, "{bad} {harmless}");
}

#[test]
fn near_misses_of_a_services_own_hold_no_job_for_good() {
    for seed in 1..=SEEDS {
        let mut world = World::new(seed, 1000.0);
        world.run(20.0);
        let job = world.add(CPU, 3.0);
        assert!(world.run(1500.0)[&job] < 0.5);
        (world.late_share, world.job(job).harm) = (0.004, 0.0);
        world.run(3000.0);
        let speed = world.run(600.0)[&job];
        assert!(speed > 0.95, "seed {seed}: {speed}");
    }
}

#[test]
fn a_tail_that_only_comes_near_its_target_costs_no_work() {
    for seed in 1..=SEEDS {
        let mut world = World::new(seed, 300.0);
        world.median = 0.2;
        let job = world.add(CPU, 0.0);
        world.run(20.0);
        for (millis, seconds) in [(7, 0.2), (0, 6.0)].repeat(20) {
            world.delay = std::time::Duration::from_millis(millis);
            assert!(world.run(seconds)[&job] > 0.999, "seed {seed}");
        }
        assert!(world.windows.values().all(|(_, late)| *late == 0));
    }
}
