//! What the span sources sent, worked out with no sketch.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet, BinaryHeap},
    time::Duration,
};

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

impl Kind {
    /// One second, for each of several sizes of service, in one pass over the largest.
    pub fn truths(self, second: u64, sizes: &BTreeSet<u32>) -> BTreeMap<u32, Truth> {
        let largest = sizes.last().copied().unwrap_or(0);
        let kept = largest as usize * self.rate as usize / 1000 + 1;
        let (mut slowest, mut truth, mut truths) =
            (BinaryHeap::new(), Truth::default(), BTreeMap::new());
        for index in 0..largest {
            let source = Source { seed: index.into(), rate: self.rate, typical: self.typical };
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
            if sizes.contains(&(index + 1)) {
                let slower = (truth.count - Quantile::P999.rank(truth.count)) as usize;
                let p999 = slowest.clone().into_vec().select_nth_unstable(slower).1.0;
                truths.insert(index + 1, Truth { p999, ..truth });
            }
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
        for (size, truth) in kind.truths(5, &BTreeSet::from([1, 3, 40])) {
            let sources = (0..size.into()).map(|seed| Source { seed, rate: 700, typical });
            let mut all: Vec<_> =
                sources.flat_map(|one| one.requests(5)).map(|one| one.0).collect();
            all.sort();
            assert_eq!(truth.p999, all[(all.len() * 999).div_ceil(1000) - 1]);
            assert_eq!(truth.over as usize, all.len() - all.partition_point(|one| *one <= target));
        }
    }
}
