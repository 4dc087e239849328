//! Seconds that a client recorded of real programs, alone and beside batch work at idle priority.

use std::sync::LazyLock;

use rand::{RngExt, rngs::SmallRng};

/// Quantiles of each second, as a client of real programs saw them, to within 5%. Their unit does not matter.
const TRACE: &str = include_str!("../recorded.csv");
/// The quantiles in its columns, after one that stands for the fastest request.
const QUANTILES: [f64; 6] = [0.0, 0.5, 0.9, 0.97, 0.99, 1.0];

/// One second's latency at each of the `QUANTILES`.
pub(crate) type Second = [f64; 6];

#[derive(Debug)]
pub(crate) struct Recording {
    pub rate: f64,
    pub alone: Vec<Second>,
    shared: Vec<Second>,
}

pub(crate) fn all() -> &'static [Recording] {
    static ALL: LazyLock<Vec<Recording>> = LazyLock::new(|| {
        let rows: Vec<Vec<&str>> =
            TRACE.lines().skip(1).map(|it| it.split(',').collect()).collect();
        let number = |text: &str| text.parse::<f64>().expect("a number");
        let recording = |rows: &[Vec<&str>]| {
            let seconds = |policy| {
                let second = |row: &Vec<&str>| {
                    let [p50, p90, p97, p99, max] = [3, 4, 5, 6, 7].map(|at| number(row[at]));
                    [p50 / 2.0, p50, p90, p97, p99, max]
                };
                rows.iter().filter(|row| row[2] == policy).map(second).collect()
            };
            Recording {
                rate: number(rows[0][1]),
                alone: seconds("alone"),
                shared: seconds("static"),
            }
        };
        rows.chunk_by(|a, b| a[0] == b[0]).map(recording).collect()
    });
    &ALL
}

impl Recording {
    /// The seconds that its unit is taken for.
    const UNIT: f64 = 0.005;

    /// The latency of a request at `time`, when batch work runs at `speed`. Slow requests come
    /// together, as they do in a real second.
    pub fn draw(&self, time: f64, speed: f64, random: &mut SmallRng) -> f64 {
        let pick = |all: &[Second]| all[time as usize % all.len()];
        let (alone, shared) = (pick(&self.alone), pick(&self.shared));
        let (rank, clustered) = (random.random::<f64>(), (time * 1.37).fract());
        let rank = if clustered > QUANTILES[3] { clustered } else { rank * QUANTILES[3] };
        let upper = QUANTILES.partition_point(|&it| it <= rank);
        let between = (rank - QUANTILES[upper - 1]) / (QUANTILES[upper] - QUANTILES[upper - 1]);
        let at = |of: [f64; 6]| of[upper - 1] + (of[upper] - of[upper - 1]) * between;
        Self::UNIT * (at(alone) + (at(shared) - at(alone)) * speed)
    }
}
