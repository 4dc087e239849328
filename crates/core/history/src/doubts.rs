//! The tasks that a host has reported in a second that is not whole, as an agent's first and last are not.
//!
//! Such a task is in the second's cell and in its holes. A query expects it once, and takes it as unmeasured.

use serde::{Deserialize, Serialize};
use tailbound_model::JobId;

use crate::debts::{Charges, Debts};

/// A doubt that is forgotten can no longer be lifted.
const MAX_DOUBTS: usize = 256;
/// Only a few seconds are unsettled, but each step back of time leaves one more.
const MAX_ROSTERS: usize = 32;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Doubts {
    /// Seconds, each with the job of every task that is in doubt. A second that two agents closed is there twice.
    charged: Vec<(u64, Vec<JobId>)>,
    /// The closed seconds that are neither whole nor owed yet, each with its tasks. Every host's newest is one, so
    /// they are not written. A new leader has `None`, and doubts all that the ledger lists.
    #[serde(skip)]
    rosters: Vec<(u64, Option<Vec<JobId>>)>,
}

/// Those of the `owed` tasks that are on the `roster`.
fn reported(owed: &[JobId], roster: Option<&[JobId]>) -> Vec<JobId> {
    let mut left = Vec::from(roster.unwrap_or(owed));
    let take = |job: &JobId| left.iter().position(|it| it == job).map(|at| left.swap_remove(at));
    owed.iter().filter_map(take).collect()
}

impl Doubts {
    /// An agent has closed `second`, which is not whole yet.
    pub fn handle_closed(&mut self, second: u64, roster: &[JobId]) {
        self.rosters.extend((!roster.is_empty()).then(|| (second, Some(roster.into()))));
    }

    /// The same, but an earlier leader heard it.
    pub fn handle_closed_earlier(&mut self, second: u64) {
        if self.charged.iter().all(|(charged, _)| *charged != second) {
            self.rosters.push((second, None));
        }
    }

    /// The host has now reported `second` whole.
    pub fn lift(&mut self, second: u64, charges: &mut Charges) {
        self.rosters.retain(|(closed, _)| *closed != second);
        for (_, jobs) in self.charged.extract_if(.., |(charged, _)| *charged == second) {
            charges.doubt(&jobs, second, -1);
        }
    }

    /// Notes what is in doubt of the tasks that are `alive` in a second that is not settled.
    pub fn note_awaited(&self, second: u64, alive: &[JobId], awaited: &mut Charges) {
        for (_, roster) in self.rosters.iter().filter(|(closed, _)| *closed == second) {
            awaited.doubt(&reported(alive, roster.as_deref()), second, 1);
        }
    }

    /// Doubts what is both reported and owed. The `debts` have every second before `settled`.
    pub fn settle(&mut self, debts: &Debts, settled: u64, charges: &mut Charges) {
        let is_due =
            |(second, _): &mut (u64, _)| *second < settled || !debts.at(*second).is_empty();
        for (second, roster) in self.rosters.extract_if(.., is_due) {
            let jobs = reported(debts.at(second), roster.as_deref());
            charges.doubt(&jobs, second, 1);
            self.charged.push((second, jobs));
        }
        self.charged.retain(|(second, jobs)| !jobs.is_empty() && !debts.at(*second).is_empty());
        self.charged.drain(..self.charged.len().saturating_sub(MAX_DOUBTS));
        self.rosters.drain(..self.rosters.len().saturating_sub(MAX_ROSTERS));
    }
}
