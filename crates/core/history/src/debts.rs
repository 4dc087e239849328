//! The tasks that a host has not reported.
//!
//! For a second that a host has reported whole, its word on its tasks stands. For any other, the ledger's
//! does. Each host's debt is its own, so nothing that another host reports can pay it.

use std::{collections::HashMap, ops::Range, sync::Arc};

use foldhash::fast::FixedState;
use serde::{Deserialize, Serialize};
use tailbound_model::JobId;

use crate::block::{Builder, Row};

/// The fleet seconds in which, by the ledger, one measured task may have served requests.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Life {
    /// Its job.
    pub job: JobId,
    /// They end at `u64::MAX` until the task is released.
    pub seconds: Range<u64>,
}

type Changes = HashMap<(JobId, Range<u64>), i64, FixedState>;

/// By job and seconds, what has changed since the last seal.
#[derive(Clone, Debug, Default)]
pub(crate) struct Charges {
    /// How many more tasks are unreported.
    pub holes: Changes,
    /// How many more of those are in a cell too. See [`crate::doubts`].
    pub doubts: Changes,
}

impl Charges {
    pub fn len(&self) -> usize {
        self.holes.len() + self.doubts.len()
    }

    /// A block of the changes, with the seconds that it spans.
    pub fn into_block(self) -> Option<(Range<u64>, Builder)> {
        let both = [(self.holes, false), (self.doubts, true)].into_iter();
        let runs = both.flat_map(|(all, is_doubt)| {
            all.into_iter().map(move |((job, seconds), tasks)| (job, is_doubt, seconds, tasks))
        });
        let mut runs = Vec::from_iter(runs.filter(|(.., tasks)| *tasks != 0));
        runs.sort_unstable_by_key(|(job, ..)| *job);
        let seconds = runs.iter().map(|(_, _, seconds, _)| seconds.clone());
        let span = seconds.reduce(|a, b| a.start.min(b.start)..a.end.max(b.end))?;
        let mut block = Builder::default();
        for row in runs.chunk_by(|a, b| a.0 == b.0) {
            let [holes, doubts] = [false, true].map(|is_doubt| {
                row.iter().filter(|it| it.1 == is_doubt).map(|it| (it.2.clone(), it.3)).collect()
            });
            block.push(row[0].0, &Row { holes, doubts, ..Row::default() });
        }
        Some((span, block))
    }

    pub fn add(&mut self, jobs: &[JobId], seconds: &Range<u64>, tasks: i64) {
        jobs.iter()
            .for_each(|job| *self.holes.entry((*job, seconds.clone())).or_default() += tasks);
    }

    pub fn doubt(&mut self, jobs: &[JobId], second: u64, tasks: i64) {
        let seconds = second..second.saturating_add(1);
        jobs.iter()
            .for_each(|job| *self.doubts.entry((*job, seconds.clone())).or_default() += tasks);
    }
}

/// Seconds, in order, each with the job of every task that is owed in them, in order. Neighbours share a list that is equal.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Debts(Vec<(Range<u64>, Arc<[JobId]>)>);

impl Debts {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The place of the first debt that has `second` or a later one.
    fn first_after(&self, second: u64) -> usize {
        self.0.partition_point(|(seconds, _)| seconds.end <= second)
    }

    /// The job of each task that is owed in `second`.
    pub fn at(&self, second: u64) -> &[JobId] {
        self.list_at(second).map_or(&[], |jobs| jobs)
    }

    /// The same, to be shared.
    pub fn list_at(&self, second: u64) -> Option<&Arc<[JobId]>> {
        let debt = self.0.get(self.first_after(second));
        debt.filter(|(seconds, _)| seconds.start <= second).map(|(_, jobs)| jobs)
    }

    /// The host has not reported `seconds`, in which it had these `lives`, in the order of their jobs. What it owes
    /// of them already is not charged again. Yields the debts that change, for [`Debts::owe`].
    pub fn charge(
        &self,
        seconds: Range<u64>,
        lives: &[Life],
        charges: &mut Charges,
    ) -> Vec<(Range<u64>, Vec<JobId>)> {
        let later = self.0[self.first_after(seconds.start)..].iter().map(|it| &it.0);
        let near = later.take_while(|owed| owed.start < seconds.end);
        let edges = lives.iter().map(|life| &life.seconds).chain(near);
        let edges = edges.flat_map(|it| [it.start, it.end]).filter(|edge| seconds.contains(edge));
        let mut edges = Vec::from_iter(edges.chain([seconds.start, seconds.end]));
        edges.sort_unstable();
        edges.dedup();
        let changed = |piece: Range<u64>| {
            let (mut more, owed) = (Vec::with_capacity(lives.len()), self.at(piece.start));
            let alive = lives.iter().filter(|life| life.seconds.contains(&piece.start));
            more.extend(alive.map(|it| it.job));
            for job in owed {
                more.iter().position(|it| it == job).map(|at| more.swap_remove(at));
            }
            more.first()?;
            charges.add(&more, &piece, 1);
            more.extend(owed);
            more.sort_unstable();
            Some((piece, more))
        };
        edges.windows(2).map(|pair| pair[0]..pair[1]).filter_map(changed).collect()
    }

    /// No jobs, if they are those of the last debt that begins before `second`.
    pub fn shortened(&self, second: u64, jobs: Vec<JobId>) -> Vec<JobId> {
        let before = self.0[..self.0.partition_point(|it| it.0.start < second)].last();
        if before.is_some_and(|it| *it.1 == jobs) { Vec::new() } else { jobs }
    }

    /// Takes `jobs` as [`Debts::shortened`] gives them. `seconds` lie within one debt, or touch none.
    pub fn owe(&mut self, seconds: Range<u64>, jobs: Vec<JobId>) {
        let mut next = self.cut(&seconds);
        match self.0[..next].last_mut().filter(|_| jobs.is_empty()) {
            Some((before, _)) if before.end == seconds.start => before.end = seconds.end,
            before => {
                let jobs = before.map_or_else(|| jobs.into(), |it| it.1.clone());
                self.0.insert(next, (seconds, jobs));
                next += 1;
            }
        }
        if let [this, after, ..] = &self.0[next - 1..]
            && (this.0.end, &this.1) == (after.0.start, &after.1)
        {
            self.0[next - 1].0.end = self.0.remove(next).0.end;
        }
    }

    /// The host has now reported `second` whole.
    pub fn pay(&mut self, second: u64) {
        self.cut(&(second..second.saturating_add(1)));
    }

    /// Takes out `seconds`, which lie within one debt or touch none, and returns the place of the next debt.
    fn cut(&mut self, seconds: &Range<u64>) -> usize {
        let at = self.first_after(seconds.start);
        let Some((owed, jobs)) = self.0.get_mut(at).filter(|it| it.0.start <= seconds.start) else {
            return at;
        };
        let (before, after) = (owed.start..seconds.start, seconds.end..owed.end);
        let next = at + usize::from(!before.is_empty());
        match (before.is_empty(), after.is_empty()) {
            (true, true) => drop(self.0.remove(at)),
            (true, false) => *owed = after,
            (false, true) => *owed = before,
            (false, false) => {
                *owed = before;
                let after = (after, jobs.clone());
                self.0.insert(next, after);
            }
        }
        next
    }

    pub fn forget_before(&mut self, second: u64) {
        self.0.drain(..self.first_after(second));
    }

    /// Empties each list that is the same as the one before, for storing.
    pub fn shorten(&mut self) {
        for at in (1..self.0.len()).rev() {
            if self.0[at].1 == self.0[at - 1].1 {
                self.0[at].1 = Arc::default();
            }
        }
    }

    /// Undoes that, and shares the lists that were stored twice.
    pub fn share_lists(&mut self) {
        for at in 1..self.0.len() {
            if self.0[at].1.is_empty() || self.0[at].1 == self.0[at - 1].1 {
                self.0[at].1 = self.0[at - 1].1.clone();
            }
        }
    }
}
