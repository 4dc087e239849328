//! What a summary costs to build, keep and merge, and how far its quantiles are from an exact sort.

#![expect(clippy::disallowed_methods, reason = "a benchmark has to read the clock")]

use std::{
    hint::black_box,
    time::{Duration, Instant},
};

use rand::{RngExt, SeedableRng, rngs::SmallRng};
use tailbound_model::{Quantile, Target};
use tailbound_sketch::{Recorder, Summary, Tally};

const WINDOWS: usize = 4000;
const TARGET: Target = Target { quantile: Quantile::P99, latency: Duration::from_millis(25) };

/// Close to lognormal around 4 ms, with a Pareto tail on 3% of requests.
fn latency(random: &mut SmallRng) -> Duration {
    let normal = (0..12).map(|_| random.random::<f64>()).sum::<f64>() - 6.0;
    let tail = if random.random_bool(0.03) {
        random.random_range(1e-9..1f64).powf(-1.0 / 1.5)
    } else {
        1.0
    };
    Duration::from_secs_f64(0.004 * (0.5 * normal).exp() * tail)
}

fn timed<T>(count: usize, work: impl FnOnce() -> T) -> (T, f64) {
    let start = Instant::now();
    let result = black_box(work());
    (result, start.elapsed().as_nanos() as f64 / count as f64)
}

fn main() {
    println!(
        "spans  record ns  wire B  memory B  decode ns  merge ns  merge many ns  p99 %  p99.9 %"
    );
    for spans in [100, 700, 10_000] {
        let mut random = SmallRng::seed_from_u64(1);
        let mut all: Vec<_> = (0..WINDOWS * spans).map(|_| latency(&mut random)).collect();
        let summarise = |window: &[Duration]| {
            let mut recorder = Recorder::new(&[TARGET]);
            window.iter().for_each(|&duration| recorder.record(duration, false));
            recorder.summary()
        };
        let (windows, record) =
            timed(all.len(), || all.chunks(spans).map(summarise).collect::<Vec<_>>());
        let encoded: Vec<_> = windows.iter().map(|w| postcard::to_stdvec(w).unwrap()).collect();
        let decode = |bytes: &Vec<u8>| postcard::from_bytes::<Summary>(bytes).unwrap();
        let (decoded, decoding) = timed(WINDOWS, || encoded.iter().map(decode).collect::<Vec<_>>());
        let mut one_by_one = Summary::default();
        let ((), merge) = timed(WINDOWS, || decoded.iter().for_each(|w| one_by_one.merge(w)));
        let (merged, merge_many) = timed(WINDOWS, || windows.iter().collect::<Summary>());
        assert_eq!(merged, one_by_one);

        all.sort_unstable();
        let [p99, p999] = [Quantile::P99, Quantile::P999].map(|quantile| {
            let exact = all[quantile.rank(all.len() as u64) as usize - 1];
            100.0 * (merged.quantile(quantile).unwrap().div_duration_f64(exact) - 1.0)
        });
        let wire = encoded.iter().map(Vec::len).sum::<usize>() / WINDOWS;
        let packed = windows.iter().map(|w| postcard::to_stdvec(w.histogram()).unwrap().len());
        let memory = size_of::<Summary>() + size_of::<Tally>() + packed.sum::<usize>() / WINDOWS;
        println!(
            "{spans:5} {record:10.1} {wire:7} {memory:9} {decoding:10.0} {merge:9.0} {merge_many:14.0} {p99:6.2} {p999:8.2}"
        );
    }
}
