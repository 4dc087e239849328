//! How many tasks a job must have had in seconds whose cells cannot say, so that a hole lowers coverage.

use std::{collections::BTreeMap, ops::Range};

use tailbound_feed::overlap;

/// Lower bounds on one job's tasks.
#[derive(Debug, Default)]
pub(super) struct Expected {
    /// From gaps.
    runs: Vec<(Range<u64>, u64)>,
    /// By the ledger: each second from which more tasks have run, and how many more.
    started: BTreeMap<u64, u64>,
}

impl Expected {
    pub fn new(runs: impl Iterator<Item = (Range<u64>, u64)>, started: &[u64]) -> Self {
        let runs = runs.filter(|(_, tasks)| *tasks > 0).collect();
        let mut expected = Self { runs, started: BTreeMap::new() };
        started.iter().for_each(|second| *expected.started.entry(*second).or_default() += 1);
        expected
    }

    /// The task-seconds of a stretch of which nothing is kept.
    pub fn in_hole(&self, seconds: &Range<u64>) -> u64 {
        let runs =
            self.runs.iter().map(|(run, tasks)| overlap(run, seconds).saturating_mul(*tasks));
        runs.fold(0, u64::saturating_add).max(self.by_ledger(seconds))
    }

    /// Such a stretch, in parts that each have the same number of tasks, if that is not 0.
    pub fn levels(&self, seconds: Range<u64>) -> impl Iterator<Item = (Range<u64>, u64)> {
        let edges = self.runs.iter().flat_map(|(run, _)| [run.start, run.end]);
        let inner = edges.chain(self.started.keys().copied()).filter(|edge| seconds.contains(edge));
        let mut edges =
            Vec::from_iter(inner.chain([seconds.start, seconds.end.max(seconds.start)]));
        edges.sort_unstable();
        edges.dedup();
        let parts = (1..edges.len()).map(move |at| edges[at - 1]..edges[at]);
        parts
            .map(|part| (part.clone(), self.in_hole(&(part.start..part.start + 1))))
            .filter(|it| it.1 > 0)
    }

    /// The task-seconds of one cell. A rollup does not say which of its seconds its tasks ran in, so a
    /// run that touches it speaks for all of them, less those that hosts say had `ended`.
    pub fn in_cell(&self, seconds: &Range<u64>, ended: u64) -> u64 {
        let touching = self.runs.iter().filter(|(run, _)| overlap(run, seconds) > 0);
        let tasks = touching.map(|(_, tasks)| *tasks).max().unwrap_or(0);
        tasks
            .saturating_mul(seconds.end - seconds.start)
            .saturating_sub(ended)
            .max(self.by_ledger(seconds))
    }

    fn by_ledger(&self, seconds: &Range<u64>) -> u64 {
        let each = |(from, tasks): (&u64, &u64)| {
            overlap(&(*from..u64::MAX), seconds).saturating_mul(*tasks)
        };
        self.started.range(..seconds.end).map(each).fold(0, u64::saturating_add)
    }
}
