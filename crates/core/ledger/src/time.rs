//! The cluster's own clock.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tailbound_model::UnixMillis;

/// Milliseconds during which the cluster has had a leader.
///
/// Each leader continues from the last entry with its monotonic clock. The count therefore never
/// runs ahead of real time, and no wall clock can cut a retention or a grace period short.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Steady(pub u64);

impl Steady {
    /// The time since `earlier`, or zero if that is in the future.
    pub fn since(self, earlier: Steady) -> Duration {
        Duration::from_millis(self.0.saturating_sub(earlier.0))
    }
}

/// When the leader drafted an entry.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stamp {
    /// For labels and cron schedules.
    pub wall: UnixMillis,
    /// For every duration.
    pub steady: Steady,
}
