//! Logs when a replica begins and ends a run of bad windows.

use tailbound_ledger::{Change, RolloutChange, Transaction};
use tailbound_wire::Tail;

use super::roster::Roster;
use crate::Survey;

/// The floor ends a breach that batch work causes before it has lasted for this many windows.
const LEAST_WINDOWS: u8 = 4;

impl Roster<'_> {
    pub(super) fn record_bouts(&self, survey: &Survey, transaction: &mut Transaction) {
        for replica in self.filled().chain(self.outgoing().map(|(it, _)| it)) {
            let Some((resident, _)) = replica.measured else { continue };
            let is_on = resident.budget.bad_for >= LEAST_WINDOWS;
            let is_telling = !resident.warming && resident.tail != Tail::Unmeasured;
            if is_telling && is_on != survey.ledger.track(replica.task).bouts.is_on {
                let task = replica.task.reference();
                // An earlier step may have ended the task.
                let _ = transaction.push(Change::Rollout(RolloutChange::Bout { task, is_on }));
            }
        }
    }
}
