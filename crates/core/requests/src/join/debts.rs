//! What spans have shown too late to correct their own exchanges. It is charged to the next ones.

use std::{collections::VecDeque, time::Duration};

use tailbound_model::Mono;

use crate::{Exchange, Outcome, Sight};

const MAX_DEBTS: usize = 4096;
const PATIENCE: Duration = Duration::from_secs(5);

/// Since when each has been owed, and how long its span took.
#[derive(Debug, Default)]
pub(super) struct Debts {
    failed: VecDeque<(Mono, Duration)>,
    late: VecDeque<(Mono, Duration)>,
}

impl Debts {
    pub fn add(&mut self, now: Mono, took: Duration, failed: bool) {
        if failed { &mut self.failed } else { &mut self.late }.push_back((now, took));
    }

    /// Charges one to an exchange that seemed good. A port that reads a reply has its true time, but
    /// an error may be in the span alone.
    pub fn charge(&mut self, exchange: &mut Exchange) {
        let is_unsure = exchange.sight != Sight::Plain;
        let failed = self.failed.pop_front().inspect(|_| exchange.outcome = Outcome::Failed);
        if is_unsure && let Some((_, took)) = failed.or_else(|| self.late.pop_front()) {
            exchange.took = exchange.took.max(took);
        }
    }

    /// Gives up on those that have found no exchange `by` then, and counts the failures among them.
    pub fn expire(&mut self, by: Mono) -> u64 {
        let [failed, _] = [&mut self.failed, &mut self.late].map(|debts| {
            let old = debts.partition_point(|(since, _)| *since < by - PATIENCE);
            debts.drain(..old.max(debts.len().saturating_sub(MAX_DEBTS))).count()
        });
        failed as u64
    }
}
