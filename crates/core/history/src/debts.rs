//! The tasks that a host has not reported.
//!
//! For a second that a host has reported whole, its word on its tasks stands. For any other, the ledger's
//! does. Each host's debt is its own, so nothing that another host reports can pay it.

use std::{collections::HashMap, ops::Range};

use foldhash::fast::FixedState;
use serde::{Deserialize, Serialize};
use tailbound_model::JobId;

use crate::block::{Builder, Row};

/// A debt that is forgotten can no longer be paid, so its seconds stay uncovered.
const MAX_DEBTS: usize = 128;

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

/// Seconds, in order, each with the job of every task that is owed in them, in order.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Debts(Vec<(Range<u64>, Vec<JobId>)>);

impl Debts {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The job of each task that is owed in `second`.
    pub fn at(&self, second: u64) -> &[JobId] {
        let debt = self.0.get(self.0.partition_point(|(seconds, _)| seconds.end <= second));
        debt.filter(|(seconds, _)| seconds.start <= second).map_or(&[], |(_, jobs)| jobs)
    }

    /// The host has not reported `seconds`. What it owes of them already is not charged again.
    pub fn charge(&mut self, seconds: Range<u64>, lives: &[Life], charges: &mut Charges) {
        let known = lives.iter().map(|life| &life.seconds).chain(self.0.iter().map(|it| &it.0));
        let edges = known.flat_map(|it| [it.start, it.end]).filter(|edge| seconds.contains(edge));
        let mut edges = Vec::from_iter(edges.chain([seconds.start, seconds.end]));
        edges.sort_unstable();
        edges.dedup();
        for piece in edges.windows(2).map(|pair| pair[0]..pair[1]) {
            let alive = lives.iter().filter(|life| life.seconds.contains(&piece.start));
            let (mut more, owed) = (Vec::from_iter(alive.map(|it| it.job)), self.at(piece.start));
            for job in owed {
                more.iter().position(|it| it == job).map(|at| more.swap_remove(at));
            }
            if !more.is_empty() {
                charges.add(&more, &piece, 1);
                more.extend(owed);
                more.sort_unstable();
                self.set(piece, more);
            }
        }
    }

    /// The host has now reported `second` whole.
    pub fn pay(&mut self, second: u64, charges: &mut Charges) {
        let (owed, seconds) = (self.at(second), second..second.saturating_add(1));
        if !owed.is_empty() {
            charges.add(owed, &seconds, -1);
            self.set(seconds, Vec::new());
        }
    }

    /// `seconds` lie within one debt, or touch none.
    fn set(&mut self, seconds: Range<u64>, jobs: Vec<JobId>) {
        let mut at = self.0.partition_point(|(owed, _)| owed.end <= seconds.start);
        if self.0.get(at).is_some_and(|(owed, _)| owed.start <= seconds.start) {
            let (old, owed) = self.0.remove(at);
            let before =
                (old.start < seconds.start).then(|| (old.start..seconds.start, owed.clone()));
            let after = (seconds.end < old.end).then_some((seconds.end..old.end, owed));
            let place = at;
            at += usize::from(before.is_some());
            self.0.splice(place..place, before.into_iter().chain(after));
        }
        if !jobs.is_empty() {
            self.0.insert(at, (seconds, jobs));
        }
        self.0.dedup_by(|next, last| {
            let joins = last.0.end == next.0.start && last.1 == next.1;
            last.0.end = if joins { next.0.end } else { last.0.end };
            joins
        });
        self.0.drain(..self.0.len().saturating_sub(MAX_DEBTS));
    }

    pub fn forget_before(&mut self, second: u64) {
        self.0.retain(|(seconds, _)| seconds.end > second);
    }
}
