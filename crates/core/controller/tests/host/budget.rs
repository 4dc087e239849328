//! Batch work may break one of a promise's windows in a hundred, whether or not a cause is found.

use std::time::Duration;

use rand::{RngExt, SeedableRng, rngs::SmallRng};
use tailbound_model::JobId;
use tailbound_wire::Ground;

use crate::world::{CPU, DISK, World};

/// Runs for ten minutes, in which the service stalls `per_second` times the speed of `cause`, or
/// whatever runs. Returns the bad windows.
fn with_stalls(world: &mut World, seed: u64, cause: Option<JobId>, per_second: f64) -> usize {
    let (mut random, mut speed) = (SmallRng::seed_from_u64(seed), 0.0);
    world.windows.clear();
    for _ in 0..6000 {
        let stalls = random.random_bool(0.1 * per_second * speed);
        world.delay = Duration::from_millis(if stalls { 20 } else { 0 });
        let speeds = world.run(0.1);
        speed = cause.map_or(1.0, |job| speeds[&job]);
    }
    world.bad_windows()
}

#[test]
fn a_job_whose_stalls_are_too_rare_to_trace_breaks_one_window_in_a_hundred_at_most() {
    let (mut bad, mut kept) = (0, 0.0);
    for seed in 0..6 {
        let mut world = World::new(seed, 1500.0);
        let jobs = [0; 3].map(|_| world.add(CPU, 0.0));
        bad += with_stalls(&mut world, seed, Some(jobs[seed as usize % 3]), 0.1);
        kept += jobs.iter().map(|&job| world.finish(job)).sum::<f64>() / 1200.0;
    }
    assert!(bad <= 36 && kept / 6.0 > 0.5, "{bad} bad windows of 3,600, and {kept} kept of 6");
}

#[test]
fn a_writer_that_still_breaks_windows_at_a_trickle_is_frozen() {
    for seed in 0..3 {
        let mut world = World::new(seed, 1000.0);
        world.service_use.disk = 4e6;
        world.run(3.0);
        let (writer, other) = (world.add(DISK, 0.0), world.add(CPU, 0.0));
        let mut unflushed = 0.0;
        world.windows.clear();
        for _ in 0..6000 {
            // It syncs every 20 MB, however slowly it writes them.
            unflushed += world.run(0.1)[&writer] * DISK.disk * 0.1;
            let syncs = unflushed >= 2e7;
            world.delay = Duration::from_millis(if syncs { 20 } else { 0 });
            unflushed *= f64::from(!syncs);
        }
        assert!(world.bad_windows() <= 6, "seed {seed}: {}", world.bad_windows());
        assert!(world.limits[&writer].frozen && world.finish(other) > 570.0, "seed {seed}");
    }
}

#[test]
fn stalls_of_the_services_own_are_told_from_those_and_cost_little_in_the_long_run() {
    for (seed, per_second) in [(1, 0.03), (2, 0.1), (3, 0.3)] {
        let mut world = World::new(seed, 1500.0);
        let job = world.add(CPU, 0.0);
        for round in 0..3 {
            with_stalls(&mut world, 10 * seed + round, None, per_second);
        }
        let kept = world.finish(job) / 1800.0;
        assert!(kept > 0.8, "{per_second} a second: {kept}");
    }
}

/// One job, at the moment that a fourth stall has brought a halt.
pub fn halted() -> (World, JobId) {
    let mut world = World::new(1, 1500.0);
    world.add_neighbour();
    world.neighbour = (10, 0);
    let job = world.add(CPU, 0.0);
    for _ in 0..4 {
        world.run(19.9);
        world.delay = Duration::from_millis(20);
        world.run(0.1);
        world.delay = Duration::ZERO;
    }
    world.run(1.5);
    (world, job)
}

#[test]
fn a_job_that_is_halted_with_a_lock_which_nobody_sees_soon_gets_to_let_go() {
    let (mut world, job) = halted();
    assert!(world.limits[&job].frozen);
    world.delay = Duration::from_millis(50);
    assert!(world.run(6.0)[&job] > 0.0);
}

#[test]
fn a_halt_says_why_and_names_nobody_and_ends() {
    let (mut world, job) = halted();
    world.run(1.5);
    assert_eq!(world.controller.batch()[0].restraint.map(|it| it.ground), Some(Ground::Budget));
    assert!(world.notices.iter().any(|it| it.evidence.contains("cannot afford more bad windows")));
    assert!(world.harms().is_empty() && world.evicted.is_empty());
    world.run(600.0);
    assert!(world.run(5.0)[&job] > 0.99);
}

#[test]
fn a_stream_of_harmful_newcomers_holds_no_harmless_job_for_good() {
    for seed in 0..4 {
        let (mut world, mut random) = (World::new(seed, 1500.0), SmallRng::seed_from_u64(seed));
        let residents = [0; 2].map(|_| world.add(CPU, 0.0));
        let (mut stopped, mut longest) = ([0u32; 2], 0);
        for _ in 0..90 {
            let newcomer = world.add(CPU, 0.0);
            for _ in 0..200 {
                let speeds = world.run(0.1);
                let stalls = random.random_bool(0.02 * speeds[&newcomer]);
                world.delay = Duration::from_millis(if stalls { 20 } else { 0 });
                for (ticks, job) in stopped.iter_mut().zip(residents) {
                    *ticks = if speeds[&job] > 0.0 { 0 } else { *ticks + 1 };
                    longest = longest.max(*ticks / 10);
                }
            }
            world.finish(newcomer);
        }
        let kept = residents.map(|job| world.finish(job) / 1800.0);
        assert!(
            longest <= 600 && kept.iter().all(|&it| it > 0.14),
            "{seed}: {longest} s, {kept:?}"
        );
    }
}
