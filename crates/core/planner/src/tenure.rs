//! Carries the cluster's clock through one leader's term.

use tailbound_ledger::{Draft, Ledger, Stamp, Steady};
use tailbound_model::{Mono, UnixMillis};

/// Ties the ledger's steady clock to this leader's monotonic clock.
#[derive(Clone, Copy, Debug)]
pub struct Tenure {
    steady: Steady,
    began: Mono,
}

impl Tenure {
    /// Call on becoming leader, with a ledger that holds every committed entry.
    pub fn begin(ledger: &Ledger, now: Mono) -> Self {
        Self { steady: ledger.stamp().steady, began: now }
    }

    /// Starts an entry that follows `ledger`.
    pub fn draft(self, ledger: Ledger, now: Mono, wall: UnixMillis) -> Draft {
        let steady = Steady(self.steady.0 + now.since(self.began).as_millis() as u64);
        Draft::new(ledger, Stamp { wall, steady })
    }
}
