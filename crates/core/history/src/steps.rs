//! How many of a job's tasks are unreported in each second.

use std::ops::Range;

use serde::{Deserialize, Serialize};

/// A number for each second, kept as its changes. So a day's outage takes as little room as a second's,
/// and a hole that has been filled takes none.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Steps(Vec<(u64, i64)>);

impl Steps {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Each stretch in which the number is the same and not 0, in order.
    pub fn runs(&self) -> impl Iterator<Item = (Range<u64>, i64)> {
        let mut level = 0i64;
        self.0.windows(2).filter_map(move |pair| {
            level = level.saturating_add(pair[0].1);
            (level != 0).then_some((pair[0].0..pair[1].0, level))
        })
    }
}

impl FromIterator<(Range<u64>, i64)> for Steps {
    /// Adds up runs that come in any order.
    fn from_iter<I: IntoIterator<Item = (Range<u64>, i64)>>(runs: I) -> Self {
        let edges =
            |(run, by): (Range<u64>, i64)| [(run.start, by), (run.end, by.saturating_neg())];
        let mut changes = Vec::from_iter(runs.into_iter().flat_map(edges));
        changes.sort_unstable();
        let sum = |same: &[(u64, i64)]| {
            (same[0].0, same.iter().map(|it| it.1).fold(0, i64::saturating_add))
        };
        Self(changes.chunk_by(|a, b| a.0 == b.0).map(sum).filter(|it| it.1 != 0).collect())
    }
}

/// The runs of a [`Steps`] that are above 0.
pub(crate) struct Holes(Vec<(Range<u64>, u64)>);

impl Holes {
    pub fn of(steps: &Steps) -> Self {
        Self(steps.runs().filter_map(|(run, tasks)| Some((run, tasks.try_into().ok()?))).collect())
    }

    fn after(&self, second: u64) -> impl Iterator<Item = &(Range<u64>, u64)> {
        self.0[self.0.partition_point(|(run, _)| run.end <= second)..].iter()
    }

    /// The first seconds, from this one on, in which the same number of tasks is unreported.
    pub fn next(&self, second: u64) -> Option<Range<u64>> {
        self.after(second).next().map(|(run, _)| run.start.max(second)..run.end)
    }

    /// Its runs as far as they lie in `seconds`, each with its number of tasks.
    pub fn runs(&self, seconds: Range<u64>) -> impl Iterator<Item = (Range<u64>, u64)> {
        let clip = move |(run, tasks): &(Range<u64>, u64)| {
            (run.start.max(seconds.start)..run.end.min(seconds.end), *tasks)
        };
        self.after(seconds.start).map(clip).take_while(|(run, _)| !run.is_empty())
    }

    /// The unreported task-seconds.
    pub fn within(&self, seconds: &Range<u64>) -> u64 {
        let each = |(run, tasks): (Range<u64>, u64)| (run.end - run.start).saturating_mul(tasks);
        self.runs(seconds.clone()).map(each).fold(0, u64::saturating_add)
    }
}
