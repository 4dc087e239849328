//! A set of numbers that mostly follow each other.

use std::ops::Range;

use serde::{Deserialize, Serialize};

/// A set of sequences or seconds. Its ranges are in order, and neither touch nor are empty.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ranges(Vec<(u64, u64)>);

impl Ranges {
    /// Its ranges, in order.
    pub fn iter(&self) -> impl DoubleEndedIterator<Item = Range<u64>> + ExactSizeIterator {
        self.0.iter().map(|&(start, end)| start..end)
    }

    /// Those of its ranges that share a number with `range`, whole and in order.
    pub fn within(&self, range: Range<u64>) -> impl Iterator<Item = Range<u64>> {
        let later = self.0[self.0.partition_point(|&(_, end)| end <= range.start)..].iter();
        later.take_while(move |it| it.0 < range.end).map(|&(start, end)| start..end)
    }

    /// Whether it has the number.
    pub fn contains(&self, number: u64) -> bool {
        self.covers(number..number.saturating_add(1))
    }

    /// Whether it has all of a `range` that is not empty.
    pub fn covers(&self, range: Range<u64>) -> bool {
        let at = self.0.partition_point(|&(_, end)| end <= range.start);
        self.0.get(at).is_some_and(|&(start, end)| start <= range.start && range.end <= end)
    }

    /// Adds the numbers of `range`.
    pub fn insert(&mut self, Range { mut start, mut end }: Range<u64>) {
        if start >= end {
            return;
        }
        let first = self.0.partition_point(|it| it.1 < start);
        let last = self.0.partition_point(|it| it.0 <= end);
        if first == last {
            return self.0.insert(first, (start, end));
        }
        (start, end) = (start.min(self.0[first].0), end.max(self.0[last - 1].1));
        self.0[first] = (start, end);
        self.0.drain(first + 1..last);
    }

    /// Takes a number out, and says whether it had it.
    pub fn remove(&mut self, number: u64) -> bool {
        let has = self.contains(number);
        if has {
            let at = self.0.partition_point(|&(_, end)| end <= number);
            let rest = [(self.0[at].0, number), (number + 1, self.0[at].1)];
            self.0.splice(at..=at, rest.into_iter().filter(|(start, end)| start < end));
        }
        has
    }

    /// The parts of `range` that it lacks, in order.
    pub fn gaps(&self, range: Range<u64>) -> impl Iterator<Item = Range<u64>> {
        let mut reached = range.start;
        let edges = self.within(range.clone()).chain(std::iter::once(range.end..range.end));
        edges.filter_map(move |next| {
            let gap = reached..next.start.min(range.end);
            reached = reached.max(next.end);
            (!gap.is_empty()).then_some(gap)
        })
    }

    /// Forgets the ranges that end before `number`.
    pub fn forget_before(&mut self, number: u64) {
        self.0.drain(..self.0.partition_point(|&(_, end)| end < number));
    }

    /// Forgets its lowest ranges, to keep the `most`.
    pub fn shrink_to(&mut self, most: usize) {
        self.0.drain(..self.0.len().saturating_sub(most));
    }

    /// Fills its narrowest gaps, to keep the `most` ranges.
    pub fn widen_to(&mut self, most: usize) {
        while self.0.len() > most
            && let Some(pair) = self.0.windows(2).min_by_key(|pair| pair[1].0 - pair[0].1)
        {
            self.insert(pair[0].1..pair[1].0);
        }
    }
}

/// How many numbers two ranges share.
pub fn overlap(a: &Range<u64>, b: &Range<u64>) -> u64 {
    a.end.min(b.end).saturating_sub(a.start.max(b.start))
}

#[test]
fn it_agrees_with_a_plain_set() {
    use rand::{RngExt, SeedableRng, rngs::SmallRng};

    for seed in 0..300 {
        let mut random = SmallRng::seed_from_u64(seed);
        let (mut ranges, mut plain) = (Ranges::default(), std::collections::BTreeSet::new());
        for _ in 0..12 {
            let [added, asked] = [4, 30].map(|longest| {
                let start = random.random_range(0..40);
                start..start + random.random_range(0..longest)
            });
            ranges.insert(added.clone());
            plain.extend(added);
            assert_eq!(ranges.remove(asked.start + 1), plain.remove(&(asked.start + 1)));
            assert!(ranges.iter().flatten().eq(plain.iter().copied()));
            assert!(ranges.0.is_sorted_by(|a, b| a.1 < b.0));
            let lacked = Vec::from_iter(asked.clone().filter(|it| !plain.contains(it)));
            assert_eq!(Vec::from_iter(ranges.gaps(asked.clone()).flatten()), lacked);
            assert!(asked.is_empty() || ranges.covers(asked) == lacked.is_empty());
        }
    }
}
