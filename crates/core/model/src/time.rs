//! Points in time. The cores take these as arguments and never read a clock.

use std::{
    ops::{Add, Sub},
    time::Duration,
};

use serde::{Deserialize, Serialize};

/// The length of one measurement window.
pub const WINDOW: Duration = Duration::from_secs(1);

/// The oldest host measurement that a guaranteed placement may rest on.
pub const MAX_MEASUREMENT_AGE: Duration = Duration::from_secs(3);

/// Nanoseconds on one machine's `CLOCK_BOOTTIME`, which never steps and runs through a suspend.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Mono(pub u64);

impl Mono {
    /// The time since `earlier`, or zero if that is in the future.
    pub fn since(self, earlier: Mono) -> Duration {
        Duration::from_nanos(self.0.saturating_sub(earlier.0))
    }
}

fn nanos(duration: Duration) -> u64 {
    u64::try_from(duration.as_nanos()).unwrap_or(u64::MAX)
}

impl Add<Duration> for Mono {
    type Output = Mono;

    fn add(self, duration: Duration) -> Mono {
        Mono(self.0.saturating_add(nanos(duration)))
    }
}

impl Sub<Duration> for Mono {
    type Output = Mono;

    fn sub(self, duration: Duration) -> Mono {
        Mono(self.0.saturating_sub(nanos(duration)))
    }
}

/// Wall-clock milliseconds since 1970. For labels and calendars only: wall clocks step and disagree.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct UnixMillis(pub u64);

impl UnixMillis {
    /// Unix seconds, as the API gives times.
    pub fn seconds(self) -> f64 {
        self.0 as f64 / 1000.0
    }
}
