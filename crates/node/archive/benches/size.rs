//! The size and cost of a large fleet's history: `cargo bench -p tailbound-archive -- SERVICES MINUTES`.

#[path = "../tests/kept/rig.rs"]
mod rig;

use std::{
    os::unix::fs::MetadataExt,
    time::{Duration, Instant},
};

use rand::{RngExt, SeedableRng, rngs::SmallRng};
use rig::{EPOCH, Rig, TARGET};
use tailbound_feed::{Shelf, Slice, Tier};
use tailbound_sketch::{Recorder, Series};

/// 20,000 requests, spread over five octaves. Two hosts of 1,000 services make 40 million a second.
fn busy_second(seed: u64) -> Series {
    let (mut random, mut recorder) = (SmallRng::seed_from_u64(seed), Recorder::new(&[TARGET]));
    for _ in 0..20_000 {
        let octaves = 2.5 * (random.random::<f32>() + random.random::<f32>());
        recorder.record(Duration::from_micros(400).mul_f32(octaves.exp2()), false);
    }
    Series::of_spans(recorder.summary())
}

fn timed<T>(what: &str, work: impl FnOnce() -> T) -> T {
    let began = Instant::now();
    let done = work();
    println!("{what}: {:.1?}", began.elapsed());
    done
}

fn main() {
    let mut numbers = std::env::args().filter_map(|word| word.parse().ok());
    let (services, minutes) = (numbers.next().unwrap_or(900), numbers.next().unwrap_or(70));
    let (mut rig, variants) =
        (Rig::new(services, u64::MAX), Vec::from_iter((0..16).map(busy_second)));
    rig.serve = Box::new(move |second, job| variants[((second + job) % 16) as usize].clone());
    rig.writes = false;
    let mut writes = Vec::new();
    for _ in 0..minutes * 12 {
        rig.run(5);
        let began = Instant::now();
        rig.write();
        writes.push(began.elapsed());
    }
    writes.sort();
    println!(
        "a checkpoint: median {:.1?}, longest {:.1?}",
        writes[writes.len() / 2],
        writes[writes.len() - 1]
    );
    let file = rig.file().metadata().expect("it was written");
    let (slices, blocks, length) =
        (rig.archive.bytes() >> 20, (file.blocks() * 512) >> 20, file.len() >> 20);
    println!("slices {slices} MiB, blocks in use {blocks} MiB, file length {length} MiB");
    let summed = {
        let view = rig.archive.view();
        let all = |tier| {
            view.starts(tier, 0..u64::MAX)
                .into_iter()
                .filter_map(|start| view.slice(tier, start))
                .collect::<Vec<_>>()
        };
        let each = |slice: &Slice| {
            slice.pages().map(|(_, page)| page.len() as u64).sum::<u64>() / services
        };
        let (minutes, second) =
            (all(Tier::Minute), view.slice(Tier::Second, rig.now - 20).expect("it is sound"));
        let minute = each(&minutes[0]);
        let hour = timed("adding up an hour", || Slice::sum(minutes.into_iter().take(60)));
        println!(
            "bytes a service: second {}, minute {minute}, hour {}",
            each(&second),
            each(&hour)
        );
        hour
    };
    timed("a start", || rig.restart());
    let hour = rig.now.saturating_sub(3600).max(EPOCH)..rig.now;
    let windows =
        timed("one service's hour, by seconds", || rig.windows(services / 2, hour.clone(), 1));
    assert_eq!(windows.len() as u64, hour.end - hour.start);
    timed("a report on all services", || rig.account(0..u64::MAX));
    for back in 1..=30 * 24 {
        let start = Tier::Hour.start(EPOCH) - back * 3600;
        rig.archive.adopt(&[(Tier::Hour, start, summed.clone())]).expect("there is room");
    }
    let all = timed("the same for 30 days more", || rig.account(0..u64::MAX));
    let (one, seconds) = (&all.services[all.services.len() / 2], 0..u64::MAX);
    let alone = timed("that report on one service", || rig.account_of(seconds, Some(&one.1.name)));
    assert!(alone.services == [one.clone()] && one.2.seconds > 30 * 24 * 3600);
}
