//! Parsers for command-line values, and the wall clock that they refer to.

use std::time::{Duration, SystemTime};

pub(crate) use humantime::parse_duration as duration;

/// A duration that is divided by, and so cannot be zero.
pub(crate) fn period(text: &str) -> Result<Duration, String> {
    match duration(text).map_err(|error| error.to_string())? {
        Duration::ZERO => Err("must be longer than zero".to_owned()),
        period => Ok(period),
    }
}

/// A number from 0 to 1.
pub(crate) fn share(text: &str) -> Result<f64, String> {
    let share = text.parse().ok().filter(|share| (0.0..=1.0).contains(share));
    share.ok_or_else(|| "must be a number from 0 to 1".to_owned())
}

/// The time since 1970.
pub(crate) fn unix_now() -> Duration {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()
}

/// Whether `elapsed` falls in the last `lasting` of a period of `every`.
pub(crate) fn in_burst(elapsed: Duration, every: Duration, lasting: Duration) -> bool {
    elapsed.as_nanos() % every.as_nanos() + lasting.as_nanos() >= every.as_nanos()
}
