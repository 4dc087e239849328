//! Harm that reaches a service from other hosts, through a disk that they share.

use std::collections::VecDeque;

use rand::{RngExt, SeedableRng, rngs::SmallRng};
use tailbound_planner::Overruns;
use tailbound_sketch::{Recorder, Series};

use crate::world::{HEALTHY, IDLE, Program, World};

const SYNCING: Program = Program { syncs: true, ..HEALTHY };
const WRITER: Program = Program { cores: 0.3, disk: 100_000_000, ..IDLE };
const HOUR: usize = 3600;

/// `web` on h1, and `work` on h2.
fn apart(web: Program, work: Program) -> World {
    let mut world = World::new(2, 8.0);
    world.programs.extend([("web", web), ("work", work)]);
    world.accept("web web; promise = 'p99 under 25 ms at 300 rps'; require.host = 'h1'");
    world.accept("work work; tasks = 1; require.host = 'h2'");
    world.run(20);
    world
}

/// The bad seconds and the shielded seconds of an hour. `is_bad` gets a second, and whether it is shielded.
fn hour(world: &World, mut is_bad: impl FnMut(usize, bool) -> bool) -> (usize, usize) {
    let targets = &world.job("web").spec().template.promise.as_ref().unwrap().targets;
    // Servers enter a second three seconds late, and hosts take another to act.
    let (mut overruns, mut unentered) = (Overruns::default(), VecDeque::from([false; 4]));
    let (mut bad, mut shielded) = (0, 0);
    for second in 0..HOUR {
        let has_shield = overruns.shield().is_some();
        unentered.push_back(is_bad(second, has_shield));
        bad += usize::from(unentered[4]);
        shielded += usize::from(has_shield);
        let mut requests = Recorder::new(targets);
        requests.record_many(targets[0].latency / 2, false, 300);
        let late = if unentered.pop_front().unwrap() { 50 } else { 0 };
        requests.record_many(targets[0].latency * 9, false, late);
        overruns.enter(&world.survey(), |_| Series::of_spans(requests.summary()));
    }
    (bad, shielded)
}

#[test]
fn a_service_that_distant_writers_harm_is_bad_in_under_a_hundredth_of_its_seconds() {
    let world = apart(SYNCING, WRITER);
    for seed in 0..10 {
        let mut random = SmallRng::seed_from_u64(seed);
        let (bad, _) = hour(&world, |_, is_shielded| !is_shielded && random.random_bool(0.9));
        assert!(bad < HOUR / 100, "seed {seed}: {bad}");
    }
}

#[test]
fn a_shield_ends_once_the_harm_has() {
    let (_, shielded) = hour(&apart(SYNCING, WRITER), |second, shielded| second < 100 && !shielded);
    assert_eq!(shielded, 15 + 300);
}

#[test]
fn a_services_own_trouble_seldom_costs_writers_anything() {
    let world = apart(SYNCING, WRITER);
    for (seed, share) in (0..).zip([0.01, 0.05, 0.2, 0.5, 1.0]) {
        let mut random = SmallRng::seed_from_u64(seed);
        let (_, shielded) = hour(&world, |_, _| random.random_bool(share));
        assert!(shielded < HOUR / 6, "{share}: {shielded}");
    }
    let (_, shielded) = hour(&world, |second, _| second % 60 < 5);
    assert!(shielded < HOUR / 10, "{shielded}");
}

#[test]
fn it_takes_a_service_that_waits_for_the_disk_and_a_writer() {
    for world in [apart(HEALTHY, WRITER), apart(SYNCING, Program { disk: 0, ..WRITER })] {
        assert_eq!(hour(&world, |_, is_shielded| !is_shielded), (HOUR, 0));
    }
}
