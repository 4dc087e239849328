//! Everything that a stored history holds, for the one that takes its place.

use std::{collections::BTreeMap, ops::Range};

use tailbound_feed::{Ranges, Stored, Tier};
use tailbound_history::Exported;
use tailbound_model::JobId;

use crate::{Archive, Error, expected::Expected, header::Gap, tables::Tables};

const STARTS_PER_PIECE: usize = 4096;

struct Export<'a, V> {
    tables: &'a Tables,
    /// For each job whose tasks are known apart from its cells, with the end of its last cell.
    expected: BTreeMap<JobId, (Expected, u64)>,
    /// The seconds of the slices that are damaged.
    lost: Ranges,
    visit: V,
}

/// `None` in place of damage, which costs only that part.
fn if_sound<T>(read: Result<T, Error>) -> Result<Option<T>, Error> {
    match read {
        Err(error @ Error::Damaged(_)) => {
            tracing::warn!("the earlier release's latency history has a hole: {error}");
            Ok(None)
        }
        read => read.map(Some),
    }
}

impl<V: FnMut(Exported) -> Result<(), Error>> Export<'_, V> {
    fn slice(&mut self, tier: Tier, start: u64) -> Result<(), Error> {
        let (seconds, cells) = (tier.seconds(start), if_sound(self.tables.cells(tier, start))?);
        if cells.is_none() {
            self.lost.insert(seconds.clone());
        }
        if let Some(finer) = tier.finer()
            && let Some(starts) = if_sound(self.tables.starts(finer, seconds.clone()))?
            && cells.as_ref().map_or(Ok(true), |cells| self.adds_up(finer, &starts, cells))?
        {
            return starts.into_iter().try_for_each(|at| self.slice(finer, at));
        }
        let (mut cells, mut holes) = (cells.unwrap_or_default(), Vec::new());
        for (job, stored) in &mut cells {
            let Some((expected, reached)) = self.expected.get_mut(job) else { continue };
            let levels = expected.levels(std::mem::replace(reached, seconds.end)..start);
            holes.extend(levels.map(|(seconds, tasks)| (*job, seconds, tasks)));
            stored.expect(|ended| expected.in_cell(&seconds, ended));
        }
        (self.visit)(Exported::Holes(holes))?;
        if cells.is_empty() { Ok(()) } else { (self.visit)(Exported::Slice(tier, start, cells)) }
    }

    fn adds_up(
        &self,
        finer: Tier,
        starts: &[u64],
        whole: &[(JobId, Stored)],
    ) -> Result<bool, Error> {
        let mut sums = BTreeMap::<JobId, (u64, u64)>::new();
        for start in starts {
            for (job, stored) in if_sound(self.tables.cells(finer, *start))?.unwrap_or_default() {
                let (weight, expected) = sums.entry(job).or_default();
                *weight = weight.saturating_add(stored.weight());
                *expected = expected.saturating_add(stored.expected());
            }
        }
        Ok(sums.into_iter().eq(whole.iter().map(|(job, it)| (*job, (it.weight(), it.expected())))))
    }
}

impl Archive {
    /// Gives `visit` all that it holds. By the ledger, each job's present tasks have run since they `started`.
    pub fn export(
        &self,
        started: &BTreeMap<JobId, Vec<u64>>,
        visit: impl FnMut(Exported) -> Result<(), Error>,
    ) -> Result<(), Error> {
        let (books, until) = (&self.header.books, self.header.books.settled.saturating_add(1));
        let jobs = books.gaps.iter().flat_map(|gap| gap.tasks.keys()).chain(started.keys());
        let expect = |job: &JobId| {
            let run = |gap: &Gap| (gap.seconds.clone(), gap.tasks.get(job).copied().unwrap_or(0));
            let started = started.get(job).map_or(&[][..], Vec::as_slice);
            (*job, (Expected::new(books.gaps.iter().map(run), started), 0))
        };
        let (expected, lost) = (jobs.map(expect).collect(), Ranges::default());
        let mut export = Export { tables: &self.tables, expected, lost, visit };
        self.coarsest(&mut export.lost)?
            .into_iter()
            .try_for_each(|(start, tier)| export.slice(tier, start))?;

        let Export { expected, lost, mut visit, .. } = export;
        for (job, (expected, reached)) in expected {
            let holes =
                expected.levels(reached..until).map(|(seconds, tasks)| (job, seconds, tasks));
            visit(Exported::Holes(holes.collect()))?;
        }
        let mut counted = books.counted().peekable();
        while counted.peek().is_some() {
            visit(Exported::Counted(counted.by_ref().take(STARTS_PER_PIECE).collect()))?;
        }
        let mut known = Ranges::default();
        lost.gaps(self.header.blind_until..until).for_each(|seconds| known.insert(seconds));
        visit(Exported::End { names: books.names.clone(), known, until })
    }

    /// The slices that together have every cell once, oldest first.
    fn coarsest(&self, lost: &mut Ranges) -> Result<Vec<(u64, Tier)>, Error> {
        let (header, mut taken, mut all) = (&self.header, Ranges::default(), Vec::new());
        let mut take = |tier: Tier, start: u64| {
            let seconds = tier.seconds(start);
            if taken.gaps(seconds.clone()).eq([seconds.clone()]) {
                taken.insert(seconds);
                all.push((start, tier));
            }
        };
        for start in &header.starts {
            take(if *start < header.rolled_until { Tier::Minute } else { Tier::Second }, *start);
        }
        // Those that lie ahead of the present are from before a step back of time.
        for tier in [Tier::Hour, Tier::Minute] {
            let starts = if_sound(self.tables.starts(tier, 0..u64::MAX))?;
            if starts.is_none() {
                lost.insert(0..header.live_from);
            }
            let is_whole =
                |it: &Range<u64>| it.end <= header.live_from || it.start >= header.rolled_until;
            let starts =
                starts.into_iter().flatten().filter(|start| is_whole(&tier.seconds(*start)));
            starts.for_each(|start| take(tier, start));
        }
        all.sort_unstable();
        Ok(all)
    }
}
