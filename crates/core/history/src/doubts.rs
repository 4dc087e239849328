//! The tasks that a host has reported in a second that is not whole, as an agent's first and last are not.
//!
//! Such a task is in the second's cell and in its holes. A query expects it once, and takes it as unmeasured.

use std::{ops::Range, sync::Arc};

use serde::{Deserialize, Serialize};
use tailbound_model::JobId;

use crate::debts::{Charges, Debts, Life};

/// Only a few seconds are unsettled, but each step back of time leaves one more.
const MAX_ROSTERS: usize = 32;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Doubts {
    /// Owed seconds, in order, each with the job of every task that is in doubt. A second that two agents closed
    /// is there twice.
    charged: Vec<(u64, Arc<[JobId]>)>,
    /// The closed seconds that are neither whole nor owed yet, each with its tasks. Every host's newest is one, so
    /// they are not written. A new leader has `None`, and doubts all that the ledger lists.
    #[serde(skip)]
    rosters: Vec<(u64, Option<Vec<JobId>>)>,
}

/// Those of the `owed` tasks, which are in order, that are on the `roster`.
fn reported(owed: impl Iterator<Item = JobId>, roster: Option<Vec<JobId>>) -> Vec<JobId> {
    let Some(mut roster) = roster else { return owed.collect() };
    roster.sort_unstable();
    let mut owed = owed.peekable();
    roster.retain(|job| {
        while owed.next_if(|it| it < job).is_some() {}
        owed.next_if_eq(job).is_some()
    });
    roster
}

impl Doubts {
    /// An agent has closed `second`, which is not whole yet.
    pub fn handle_closed(&mut self, second: u64, roster: Vec<JobId>) {
        self.rosters.extend((!roster.is_empty()).then_some((second, Some(roster))));
    }

    /// The same, but an earlier leader heard it.
    pub fn handle_closed_earlier(&mut self, second: u64) {
        if self.places(second).is_empty() {
            self.rosters.push((second, None));
        }
    }

    fn places(&self, second: u64) -> Range<usize> {
        let first = self.charged.partition_point(|it| it.0 < second);
        first..self.charged.partition_point(|it| it.0 <= second)
    }

    /// The host has now reported `second` whole. If it was owed, [`Doubts::lift`] must follow.
    pub fn handle_whole(&mut self, second: u64, charges: &mut Charges) {
        self.rosters.retain(|(closed, _)| *closed != second);
        self.charged[self.places(second)].iter().for_each(|it| charges.doubt(&it.1, second, -1));
    }

    pub fn lift(&mut self, second: u64) {
        self.charged.drain(self.places(second));
    }

    /// Notes what is in doubt of the `lives`, which are in the order of their jobs, in a second that is not settled.
    pub fn note_awaited(&self, second: u64, lives: &[Life], awaited: &mut Charges) {
        for (_, roster) in self.rosters.iter().filter(|(closed, _)| *closed == second) {
            let alive = lives.iter().filter(|life| life.seconds.contains(&second));
            awaited.doubt(&reported(alive.map(|life| life.job), roster.clone()), second, 1);
        }
    }

    /// Doubts what is both reported and owed, and yields that for [`Doubts::charge`]. The `debts` have every second
    /// before `settled`.
    pub fn settle(
        &mut self,
        debts: &Debts,
        settled: u64,
        charges: &mut Charges,
    ) -> Vec<(u64, Vec<JobId>)> {
        let is_due =
            |(second, _): &mut (u64, _)| *second < settled || !debts.at(*second).is_empty();
        let mut due = Vec::new();
        for (second, roster) in self.rosters.extract_if(.., is_due) {
            let owed = debts.at(second);
            let jobs = reported(owed.iter().copied(), roster);
            if !jobs.is_empty() {
                charges.doubt(&jobs, second, 1);
                due.push((second, if jobs == owed { Vec::new() } else { jobs }));
            }
        }
        self.rosters.drain(..self.rosters.len().saturating_sub(MAX_ROSTERS));
        due
    }

    /// No `jobs` stand for all that are owed in that second.
    pub fn charge(&mut self, second: u64, jobs: Vec<JobId>, debts: &Debts) {
        let owed = debts.list_at(second).filter(|_| jobs.is_empty()).cloned();
        let jobs = owed.unwrap_or_else(|| jobs.into());
        self.charged.insert(self.places(second).end, (second, jobs));
    }

    pub fn keep_owed(&mut self, debts: &Debts) {
        self.charged.retain(|(second, _)| !debts.at(*second).is_empty());
    }

    pub fn sort(&mut self) {
        self.charged.sort_by_key(|(second, _)| *second);
    }

    /// Empties each list that has all that is owed in its second, for storing.
    pub fn shorten(&mut self, debts: &Debts) {
        for (_, jobs) in self.charged.iter_mut().filter(|it| *it.1 == *debts.at(it.0)) {
            *jobs = Arc::default();
        }
    }

    /// Undoes that, and shares the lists that were stored twice.
    pub fn share_lists(&mut self, debts: &Debts) {
        for (second, jobs) in &mut self.charged {
            if let Some(owed) = debts.list_at(*second).filter(|it| jobs.is_empty() || *it == jobs) {
                *jobs = owed.clone();
            }
        }
    }
}
