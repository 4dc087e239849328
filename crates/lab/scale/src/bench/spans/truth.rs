//! What the span sources sent, worked out with no sketch.

use std::{cmp::Reverse, collections::BinaryHeap, time::Duration};

use tailbound_model::Quantile;
use tailbound_workloads::spans::Source;

/// Services of one kind differ only in their number of replicas. A task's index is its seed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Kind {
    pub rate: u32,
    pub typical: Duration,
    /// The p99 target.
    pub target: Duration,
}

/// One second of one service.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Truth {
    pub count: u64,
    pub errors: u64,
    pub over: u64,
    pub p999: Duration,
}

/// The sources of one service in one second: one for each seed below `run`, and the `others`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Senders {
    pub run: u64,
    pub others: Vec<u64>,
}

impl Senders {
    /// `seeds` is in order.
    pub fn of(seeds: &[u64]) -> Self {
        let mut senders = Self { run: 0, others: Vec::new() };
        for &seed in seeds {
            if seed == senders.run { senders.run += 1 } else { senders.others.push(seed) }
        }
        senders
    }

    fn count(&self) -> usize {
        self.run as usize + self.others.len()
    }
}

/// The totals of some sources, with enough of their slowest requests to find the p99.9.
#[derive(Clone, Default)]
struct Tally {
    truth: Truth,
    slowest: BinaryHeap<Reverse<Duration>>,
}

impl Kind {
    /// One second of several services. The seeds that they share are gone through once.
    pub fn truths(self, second: u64, services: &[Senders]) -> Vec<Truth> {
        let most = services.iter().map(Senders::count).max().unwrap_or(0);
        let kept = most * self.rate as usize / 1000 + 1;
        let add = |Tally { truth, slowest }: &mut Tally, seed| {
            let source = Source { seed, rate: self.rate, typical: self.typical };
            for (duration, failed) in source.requests(second) {
                truth.count += 1;
                truth.errors += u64::from(failed);
                truth.over += u64::from(duration > self.target);
                if slowest.len() < kept {
                    slowest.push(Reverse(duration));
                } else if let Some(mut least) =
                    slowest.peek_mut().filter(|least| least.0 < duration)
                {
                    least.0 = duration;
                }
            }
        };
        let mut truths = vec![Truth::default(); services.len()];
        let mut by_run: Vec<_> = services.iter().zip(&mut truths).collect();
        by_run.sort_by_key(|(senders, _)| senders.run);
        let (mut shared, mut done) = (Tally::default(), 0);
        for (senders, truth) in by_run.into_iter().filter(|(senders, _)| senders.count() > 0) {
            (done..senders.run).for_each(|seed| add(&mut shared, seed));
            done = senders.run;
            let mut own = shared.clone();
            senders.others.iter().for_each(|&seed| add(&mut own, seed));
            let slower = (own.truth.count - Quantile::P999.rank(own.truth.count)) as usize;
            let p999 = own.slowest.into_vec().select_nth_unstable(slower).1.0;
            *truth = Truth { p999, ..own.truth };
        }
        truths
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_one_pass_agrees_with_a_full_sort() {
        let (typical, target) = (Duration::from_millis(2), Duration::from_millis(9));
        let kind = Kind { rate: 700, typical, target };
        let services = [Vec::from_iter(0..40), vec![0], vec![0, 1, 1, 2], vec![0, 2, 3, 3]];
        let senders = services.each_ref().map(|seeds| Senders::of(seeds));
        for (seeds, truth) in services.iter().zip(kind.truths(5, &senders)) {
            let sources = seeds.iter().map(|&seed| Source { seed, rate: 700, typical });
            let mut all: Vec<_> =
                sources.flat_map(|one| one.requests(5)).map(|one| one.0).collect();
            all.sort();
            assert_eq!(truth.count as usize, all.len());
            assert_eq!(truth.p999, all[(all.len() * 999).div_ceil(1000) - 1]);
            assert_eq!(truth.over as usize, all.len() - all.partition_point(|one| *one <= target));
        }
    }
}
