//! A replica's runs of bad windows. They are in the log so that every server, and one that has just
//! restarted, knows a calm between two breaches from their end.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tailbound_model::WINDOW;

use crate::{Conflict, Ledger, Steady, TaskRef};

/// The calm that shows a first bout to be over.
const FIRST_CALM: Duration = Duration::from_secs(20);
/// Bouts that are further apart have nothing to do with each other.
const MEMORY: Duration = Duration::from_secs(300);

/// The calm after a bout proves nothing until it has outlasted the calm before it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Bouts {
    /// Whether one is going on.
    pub is_on: bool,
    /// When the first window after the latest had been measured.
    ended: Option<Steady>,
    /// How long a calm shows that they are over.
    needed: Duration,
}

impl Bouts {
    /// Whether it is too soon to say that they are over.
    pub fn may_return(&self, now: Steady) -> bool {
        self.is_on || self.calm(now).is_some_and(|calm| calm < self.needed)
    }

    fn calm(&self, now: Steady) -> Option<Duration> {
        Some(now.since(self.ended?) + WINDOW)
    }
}

impl Ledger {
    pub(crate) fn note_bout(&mut self, task: TaskRef, is_on: bool) -> Result<(), Conflict> {
        self.task(task).ok_or(Conflict::Task)?;
        let now = self.stamp.steady;
        let bouts = &mut self.track_mut(task.task).bouts;
        match (std::mem::replace(&mut bouts.is_on, is_on), is_on) {
            (false, true) => {
                let calm = bouts.calm(now).filter(|it| *it <= MEMORY);
                bouts.needed = calm.map_or(FIRST_CALM, |calm| bouts.needed.max(calm * 3 / 2));
            }
            (true, false) => bouts.ended = Some(now),
            (false, false) | (true, true) => {}
        }
        Ok(())
    }
}
