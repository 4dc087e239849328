//! Everything that a stored history holds, for the agreed history that takes its place.

use std::{collections::BTreeMap, ops::Range};

use tailbound_model::JobId;

use super::{Reading, Shelf, Walk};
use crate::{Names, Stored, Tier, hub::expected::Expected};

/// A piece of a stored history.
#[derive(Debug)]
pub enum Exported {
    /// Every job's cell, at the finest length at which the slices still add up. They come oldest first.
    Slice(Tier, u64, Vec<(JobId, Stored)>),
    /// So many of a job's tasks ran in seconds of which no cell is kept.
    Hole(JobId, Range<u64>, u64),
}

struct Export<'a, S, V> {
    shelf: &'a S,
    /// For each job whose tasks are known apart from its cells, with the end of its last cell.
    expected: BTreeMap<JobId, (Expected, u64)>,
    visit: V,
}

impl<S: Shelf, E, V: FnMut(Exported) -> Result<(), E>> Export<'_, S, V> {
    fn slice(&mut self, tier: Tier, start: u64, mut cells: Vec<(JobId, Stored)>) -> Result<(), E> {
        let seconds = tier.seconds(start);
        if let Some(finer) = tier.finer().filter(|finer| self.adds_up(*finer, &seconds, &cells)) {
            let starts = self.shelf.starts(finer, seconds).into_iter();
            return starts
                .into_iter()
                .try_for_each(|at| self.slice(finer, at, self.shelf.cells(finer, at, None)));
        }
        for (job, stored) in &mut cells {
            let Some((expected, reached)) = self.expected.get_mut(job) else { continue };
            let mut holes = expected.levels(std::mem::replace(reached, seconds.end)..start);
            holes.try_for_each(|(seconds, tasks)| {
                (self.visit)(Exported::Hole(*job, seconds, tasks))
            })?;
            let tasks = expected.in_cell(&seconds, stored.ended());
            if tasks > stored.expected() {
                (stored.presumed, stored.excused) = (tasks - stored.cell.tasks, 0);
            }
        }
        (self.visit)(Exported::Slice(tier, start, cells))
    }

    fn adds_up(&self, finer: Tier, seconds: &Range<u64>, whole: &[(JobId, Stored)]) -> bool {
        let mut sums = BTreeMap::<JobId, (u64, u64)>::new();
        for start in self.shelf.starts(finer, seconds.clone()) {
            for (job, stored) in self.shelf.cells(finer, start, None) {
                let (weight, expected) = sums.entry(job).or_default();
                *weight = weight.saturating_add(stored.weight());
                *expected = expected.saturating_add(stored.expected());
            }
        }
        sums.into_iter().eq(whole.iter().map(|(job, it)| (*job, (it.weight(), it.expected()))))
    }
}

impl Reading {
    /// Gives `visit` all that a reading of every second holds. `started` is as in [`Reading::account`].
    pub fn export<E>(
        &self,
        started: &BTreeMap<JobId, Vec<u64>>,
        shelf: &impl Shelf,
        visit: impl FnMut(Exported) -> Result<(), E>,
    ) -> Result<(), E> {
        let jobs = self.gaps.iter().flat_map(|gap| gap.tasks.keys()).chain(started.keys());
        let expect = |job: &JobId| {
            (*job, (self.expected(*job, started.get(job).map_or(&[], Vec::as_slice)), 0))
        };
        let mut export = Export { shelf, expected: jobs.map(expect).collect(), visit };
        let walk = Walk { shelf, range: 0..u64::MAX, step: 1, job: None };
        walk.coarsest(self)
            .try_for_each(|(tier, start, cells)| export.slice(tier, start, cells))?;
        for (job, (expected, reached)) in export.expected {
            let mut holes = expected.levels(reached..self.settled + 1);
            holes.try_for_each(|(seconds, tasks)| {
                (export.visit)(Exported::Hole(job, seconds, tasks))
            })?;
        }
        Ok(())
    }

    /// The services' names, and the seconds whose unreported tasks are all known.
    pub fn extent(&self) -> (&Names, Range<u64>) {
        (&self.names, self.blind_until..self.settled + 1)
    }
}
