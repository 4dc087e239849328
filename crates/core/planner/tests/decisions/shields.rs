//! Harm that reaches a service from other hosts, through a disk that they share.

use std::collections::VecDeque;

use rand::{RngExt, SeedableRng, rngs::SmallRng};
use tailbound_planner::Overruns;
use tailbound_sketch::{Recorder, Series};

use crate::world::{HEALTHY, IDLE, Program, World};

const SYNCING: Program = Program { syncs: true, ..HEALTHY };
const WRITER: Program = Program { cores: 0.3, disk: 100_000_000, ..IDLE };
const HOUR: usize = 3600;
/// What the writer takes of the disk with no cap, in MB/s.
const FREE: u64 = WRITER.disk / 1_000_000;

/// `web` on h1, and `work` on h2.
fn apart(web: Program, work: Program) -> World {
    let mut world = World::new(2, 8.0);
    world.programs.extend([("web", web), ("work", work)]);
    world.accept("web web; promise = 'p99 under 25 ms at 300 rps'; require.host = 'h1'");
    world.accept("work work; tasks = 1; require.host = 'h2'");
    world.run(20);
    world
}

/// The bad seconds of an hour, and the writer's MB/s in each second. `is_bad` gets a second and that rate,
/// and its answer holds for every service.
fn hour(world: &World, mut is_bad: impl FnMut(usize, u64) -> bool) -> (usize, Vec<u64>) {
    let targets = &world.job("web").spec().template.promise.as_ref().unwrap().targets;
    // Servers enter a second three seconds late, and hosts take another to act.
    let (mut overruns, mut unentered) = (Overruns::default(), VecDeque::from([false; 4]));
    let (mut bad, mut rates) = (0, Vec::new());
    for second in 0..HOUR {
        let rate = overruns.shield().map_or(FREE, |it| FREE.min(it.disk_rate / 1_000_000));
        unentered.push_back(is_bad(second, rate));
        bad += usize::from(unentered[4]);
        rates.push(rate);
        let mut requests = Recorder::new(targets);
        requests.record_many(targets[0].latency / 2, false, 300);
        let late = if unentered.pop_front().unwrap() { 50 } else { 0 };
        requests.record_many(targets[0].latency * 9, false, late);
        overruns.enter(&world.survey(), |_| Series::of_spans(requests.summary()));
    }
    (bad, rates)
}

fn kept(rates: &[u64]) -> f64 {
    rates.iter().sum::<u64>() as f64 / (FREE * rates.len() as u64) as f64
}

#[test]
fn distant_writers_break_under_a_hundredth_of_the_seconds_and_keep_a_part_of_what_is_borne() {
    let world = apart(SYNCING, WRITER);
    for (seed, borne) in (0..).zip([5, 10, 20, 40, 80].repeat(4)) {
        let mut random = SmallRng::seed_from_u64(seed);
        let (bad, rates) = hour(&world, |_, rate| rate > borne && random.random_bool(0.9));
        assert!(bad < HOUR / 100, "seed {seed}: {bad}");
        assert!(kept(&rates) * FREE as f64 > borne as f64 / 3.0, "seed {seed}: {}", kept(&rates));
    }
}

#[test]
fn so_do_writers_whose_harm_comes_every_few_seconds() {
    let world = apart(SYNCING, WRITER);
    for every in 2..=4 {
        let (bad, _) = hour(&world, |second, rate| rate > 20 && second % every == 0);
        assert!(bad < HOUR / 100, "every {every} s: {bad}");
    }
}

#[test]
fn a_shield_ends_once_the_harm_has() {
    let (_, rates) = hour(&apart(SYNCING, WRITER), |second, rate| second < 100 && rate > 20);
    assert!(kept(&rates[10..100]) < 0.2);
    assert_eq!(kept(&rates[200..]), 1.0);
}

#[test]
fn harm_that_follows_a_false_alarm_is_found() {
    let is_bad = |second, rate| second < 6 || (second > 120 && rate > 20);
    let (_, rates) = hour(&apart(SYNCING, WRITER), is_bad);
    assert_eq!((kept(&rates[70..120]), rates[135]), (1.0, 4));
}

#[test]
fn a_services_own_trouble_costs_writers_little() {
    let world = apart(SYNCING, WRITER);
    for (seed, share) in (0..).zip([0.01, 0.05, 0.2, 0.5, 1.0].repeat(4)) {
        let mut random = SmallRng::seed_from_u64(seed);
        let (_, rates) = hour(&world, |_, _| random.random_bool(share));
        assert!(kept(&rates) > 0.9, "{share}: {}", kept(&rates));
    }
    for (every, lasting) in [(60, 2), (60, 5), (30, 5), (200, 5), (200, 10), (100, 30)] {
        let (_, rates) = hour(&world, |second, _| second % every < lasting);
        assert!(kept(&rates) > 0.8, "{lasting} s in {every}: {}", kept(&rates));
    }
}

#[test]
fn a_host_takes_one_writer_under_a_shield_and_fills_up_with_other_work() {
    let running = |is_shielded| {
        let mut world = World::new(2, 4.0);
        let light = Program { cores: 1.0, ..IDLE };
        world.programs.extend([("write", Program { disk: 30_000_000, ..light }), ("add", light)]);
        world.accept("first write; tasks = 1");
        world.run(20);
        world.fleet.is_shielded = is_shielded;
        world.accept("more write; tasks = 3");
        world.run(10);
        world.accept("sums add; tasks = 20");
        world.run(10);
        ["more", "sums"].map(|job| world.job(job).live.len())
    };
    let [bare, shielded] = [false, true].map(running);
    assert_eq!((bare[0], shielded[0]), (3, 1));
    assert!(shielded[1] > bare[1], "{bare:?} {shielded:?}");
}

#[test]
fn it_takes_a_service_that_waits_for_the_disk_and_a_writer() {
    for world in [apart(HEALTHY, WRITER), apart(SYNCING, Program { disk: 0, ..WRITER })] {
        assert_eq!(kept(&hour(&world, |_, rate| rate == FREE).1), 1.0);
    }
}

#[test]
fn trouble_that_services_with_no_use_for_the_disk_share_is_not_put_down_to_it() {
    let mut world = apart(SYNCING, WRITER);
    world.programs.insert("api", HEALTHY);
    world.accept("api api; promise = 'p99 under 25 ms at 300 rps'");
    world.accept("cart api; promise = 'p99 under 25 ms at 300 rps'");
    world.run(20);
    assert_eq!(kept(&hour(&world, |_, rate| rate == FREE).1), 1.0);
}
