//! Guessing at a queue inside the process, from how many spans run at once.
//!
//! Where requests share a connection, as in HTTP/2, packets do not say which reply is whose. But a
//! queue forms only in front of a fixed number of workers, and that number shows as a ceiling on
//! the spans in progress.

use std::{collections::VecDeque, time::Duration};

/// The stretch that is judged ends this long ago, so that its spans have arrived, and is this long.
const SETTLED: Duration = Duration::from_millis(500);
const STRETCH: Duration = Duration::from_secs(4);
/// The latest so many spans are kept, which shortens the stretch of a busy task.
const MAX_SPANS: usize = 4096;
const LEAST_SPANS: usize = 20;
/// Spans may seem to be above the ceiling for this share of the time, as their clocks are coarse.
const ABOVE: f64 = 0.04;
/// Requests that arrive at random, and never wait, are at their most for less of the time than this.
const FULL: f64 = 0.4;
/// The share of requests that the estimate leaves out.
const TAIL: f64 = 0.01;

/// The start and end of one task's latest spans.
#[derive(Debug, Default)]
pub(crate) struct Workers(VecDeque<(Duration, Duration)>);

impl Workers {
    /// Takes spans that have just arrived.
    pub fn add(&mut self, spans: impl Iterator<Item = (Duration, Duration)>) {
        self.0.extend(spans);
        self.0.drain(..self.0.len().saturating_sub(MAX_SPANS));
    }

    /// If every worker is often busy, about how long that makes a slow request take.
    pub fn likely_tail(&self, now: Duration) -> Option<Duration> {
        let ends = || self.0.iter().map(|&(_, end)| end);
        let from = ends().min()?.max(now.saturating_sub(SETTLED + STRETCH));
        // A busy task's spans may all be newer than what has settled.
        let to = now.saturating_sub(SETTLED).max(from + ends().max()?.saturating_sub(from) / 2);
        let spans = self.0.iter().filter(|&&(start, end)| start < to && end > from);
        let mut steps: Vec<_> =
            spans.flat_map(|&(start, end)| [(start.max(from), 1), (end.min(to), -1)]).collect();
        let count = steps.len() / 2;
        if count < LEAST_SPANS || to <= from {
            return None;
        }
        steps.sort_unstable();

        // The share of the time with each number of spans in progress.
        let (mut shares, mut running) = (vec![0.0; count + 1], 0isize);
        for pair in steps.windows(2) {
            running += pair[0].1;
            shares[running.max(0) as usize] += (pair[1].0 - pair[0].0).div_duration_f64(to - from);
        }
        let busy: f64 = (0..).zip(&shares).map(|(level, share)| f64::from(level) * share).sum();
        let mut full = 0.0;
        let workers = (1..=count).rev().find(|&level| {
            full += shares[level];
            full > ABOVE
        })?;
        let span = (to - from).mul_f64(busy / count as f64);
        // Erlang's waiting time, halved as for handlers that always take equally long.
        let waits = (full / TAIL).ln() / (workers as f64 - busy).max(1e-3) / 2.0;
        (full >= FULL).then(|| span.mul_f64(1.0 + waits))
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng, rngs::SmallRng};

    use super::*;

    const MS: Duration = Duration::from_millis(1);
    const START: Duration = Duration::from_secs(1_800_000_000);

    /// In how many of 20 s a pool of `size` workers that take 20 ms seems to be over a target of 70 ms.
    fn saturated_seconds(size: usize, rate: u32) -> usize {
        let mut random = SmallRng::seed_from_u64(1);
        let mut arrivals: Vec<_> =
            (0..30 * rate).map(|_| START + (30_000 * MS).mul_f64(random.random())).collect();
        arrivals.sort();
        let mut spans: Vec<(Duration, Duration)> = Vec::new();
        for (n, &arrival) in arrivals.iter().enumerate() {
            let start = arrival.max(n.checked_sub(size).map_or(START, |before| spans[before].1));
            spans.push((start, start + 20 * MS));
        }
        let mut workers = Workers::default();
        let over = (1..=25).map(|second| {
            let now = START + 1000 * MS * second;
            workers.add(spans.drain(..spans.partition_point(|&(_, end)| end + 100 * MS <= now)));
            workers.likely_tail(now).is_some_and(|tail| tail > 70 * MS)
        });
        over.skip(5).filter(|&over| over).count()
    }

    #[test]
    fn a_full_pool_of_workers_shows_in_its_spans_and_a_busy_one_does_not() {
        for (size, rate) in [(1, 40), (2, 85), (32, 1700), (200, 11_000)] {
            assert_eq!(saturated_seconds(size, rate), 20, "{size}, {rate}");
        }
        for (size, rate) in [(1, 10), (2, 35), (32, 1400), (999, 30), (999, 11_000)] {
            assert_eq!(saturated_seconds(size, rate), 0, "{size}, {rate}");
        }
    }
}
