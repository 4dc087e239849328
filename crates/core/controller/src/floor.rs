//! When the floor is in force.

use std::time::Duration;

use tailbound_model::{Mono, WINDOW};

/// The share of its unthrottled use that a job keeps: far enough under half that any one second,
/// with its whole number of runs, is at most half.
pub(crate) const SHARE: f64 = 0.44;

/// Covers two whole seconds, however they are aligned.
const MIN_HOLD: Duration = Duration::from_secs(3);

/// A host that has been blind holds the floor until it has seen this many good windows in a row.
const GOOD_WINDOWS: u32 = 2;

#[derive(Debug, Default)]
pub(crate) struct Floor {
    until: Mono,
    good_windows_owed: u32,
}

impl Floor {
    pub fn trigger(&mut self, now: Mono) {
        self.until = self.until.max(now + MIN_HOLD);
    }

    /// Holds it after a restart or a pause, in which a breach may have gone unseen.
    pub fn hold_until_good(&mut self) {
        self.good_windows_owed = GOOD_WINDOWS;
    }

    pub fn awaits_good_windows(&self) -> bool {
        self.good_windows_owed > 0
    }

    /// Takes the verdict on a whole window, over all guaranteed tasks.
    pub fn close_window(&mut self, now: Mono, bad: bool) {
        if bad && self.is_on(now) {
            self.until = self.until.max(now + WINDOW + WINDOW / 4);
        }
        if self.awaits_good_windows() {
            self.good_windows_owed = if bad { GOOD_WINDOWS } else { self.good_windows_owed - 1 };
        }
    }

    pub fn is_on(&self, now: Mono) -> bool {
        now < self.until || self.awaits_good_windows()
    }
}
