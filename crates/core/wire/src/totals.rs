//! Running totals of one replica's requests.

use serde::{Deserialize, Serialize};
use tailbound_model::Quantile;

/// Requests counted since some moment. A reader that misses a digest loses nothing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Totals {
    /// All of them.
    pub requests: u64,
    /// Those that failed.
    pub failed: u64,
    /// Those that failed or were late. A miss of a more lenient target than the strictest counts for less.
    pub missed: u64,
    /// The seconds with a failure, or with more misses than the promise allows.
    pub bad_seconds: u32,
    /// The requests since the last of those.
    pub clean: u64,
    /// The seconds in which they came.
    pub clean_seconds: u32,
    /// The latest seconds with requests in which most missed, in a row.
    pub failing_seconds: u32,
}

impl Totals {
    /// One second's requests, under a promise whose strictest target is for `quantile`.
    pub fn of_second(requests: u64, failed: u64, missed: u64, quantile: Quantile) -> Self {
        let missed = missed.max(failed).min(requests);
        let is_bad = failed > 0 || quantile.is_over(missed, requests);
        let clean = if is_bad { 0 } else { requests };
        Self {
            requests,
            failed: failed.min(requests),
            missed,
            bad_seconds: is_bad.into(),
            clean,
            clean_seconds: (clean > 0).into(),
            failing_seconds: (is_bad && 2 * missed > requests).into(),
        }
    }

    /// These, followed by `later`.
    #[must_use]
    pub fn then(self, later: Self) -> Self {
        let run = if later.bad_seconds == 0 { self } else { Self::default() };
        let is_unbroken = later.clean == 0 && later.failing_seconds == later.bad_seconds;
        let failing = if is_unbroken { self.failing_seconds } else { 0 };
        Self {
            requests: self.requests.saturating_add(later.requests),
            failed: self.failed.saturating_add(later.failed),
            missed: self.missed.saturating_add(later.missed),
            bad_seconds: self.bad_seconds.saturating_add(later.bad_seconds),
            clean: run.clean.saturating_add(later.clean),
            clean_seconds: run.clean_seconds.saturating_add(later.clean_seconds),
            failing_seconds: failing.saturating_add(later.failing_seconds),
        }
    }

    /// What has come since these totals stood at `earlier`. That is all of them, if the count began again.
    #[must_use]
    pub fn since(self, earlier: Self) -> Self {
        let difference = || {
            let requests = self.requests.checked_sub(earlier.requests)?;
            let bad_seconds = self.bad_seconds.checked_sub(earlier.bad_seconds)?;
            let run = if bad_seconds == 0 { earlier } else { Self::default() };
            Some(Self {
                requests,
                failed: self.failed.checked_sub(earlier.failed)?.min(requests),
                missed: self.missed.checked_sub(earlier.missed)?.min(requests),
                bad_seconds,
                clean: self.clean.checked_sub(run.clean)?,
                clean_seconds: self.clean_seconds.checked_sub(run.clean_seconds)?,
                failing_seconds: self.failing_seconds.min(bad_seconds),
            })
        };
        difference().unwrap_or(self)
    }

    /// These, and another replica's of the same time. One stall of both is still one bad second.
    #[must_use]
    pub fn beside(self, other: Self) -> Self {
        // The run of the one that last went wrong says whether they have recovered.
        let latest = [self, other].into_iter().min_by_key(|it| (it.bad_seconds == 0, it.clean));
        let Self { clean, clean_seconds, failing_seconds, .. } = latest.unwrap_or_default();
        let bad_seconds = self.bad_seconds.max(other.bad_seconds);
        Self { bad_seconds, clean, clean_seconds, failing_seconds, ..self.then(other) }
    }

    /// The share that missed, or 0 of no requests.
    pub fn missed_share(&self) -> f64 {
        self.missed as f64 / self.requests.max(1) as f64
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_reader_gets_the_same_totals_however_seldom_it_looks() {
        let failed = [0, 9, 9, 0, 0, 1, 9, 9, 0, 0, 0, 9];
        let seconds = failed.map(|failed| Totals::of_second(10, failed, 0, Quantile::P99));
        for gap in 1..=6 {
            let [mut host, mut read, mut sum] = [Totals::default(); 3];
            for seconds in seconds.chunks(gap) {
                host = seconds.iter().copied().fold(host, Totals::then);
                sum = sum.then(host.since(std::mem::replace(&mut read, host)));
                // A reader cannot tell whether good seconds came between two runs of failing ones.
                assert_eq!(sum.failing_seconds > 0, host.failing_seconds > 0, "{gap}");
                assert_eq!(Totals { failing_seconds: host.failing_seconds, ..sum }, host, "{gap}");
            }
            assert_eq!((sum.requests, sum.failed, sum.bad_seconds), (120, 46, 6));
            assert_eq!(seconds[1].since(host), seconds[1]);
        }
    }
}
