//! What a guaranteed service is promised.

use std::{fmt, time::Duration};

use serde::{Deserialize, Serialize};

/// A quantile in millionths, so that verdicts use whole numbers only: p99.9 is `Quantile(999_000)`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Quantile(pub u32);

impl Quantile {
    /// The median.
    pub const P50: Self = Self(500_000);
    /// The 99th percentile.
    pub const P99: Self = Self(990_000);
    /// The 99.9th percentile.
    pub const P999: Self = Self(999_000);

    /// The quantile as a share, such as 0.99.
    pub fn share(self) -> f64 {
        f64::from(self.0) / 1e6
    }

    /// The nearest rank, from 1, of this quantile among `count` values.
    pub fn rank(self, count: u64) -> u64 {
        (u128::from(count) * u128::from(self.0)).div_ceil(1_000_000) as u64
    }

    /// Whether this quantile of `count` requests is over a target that `late` of them missed.
    pub fn is_over(self, late: u64, count: u64) -> bool {
        late > count.saturating_sub(self.rank(count))
    }

    /// How many of `count` requests must be late to show that this quantile is really over its
    /// target. A service right at its target gets there about once in a hundred looks.
    pub fn convincing(self, count: u64) -> u64 {
        let allowed = (1.0 - self.share()) * count as f64;
        (allowed + 2.5 * allowed.sqrt() + 1.5).ceil() as u64
    }

    /// Whether one `part` of `all` requests misses a target for reasons of its own. Each is given as its
    /// misses and its count. The rest must meet the target, and be so many that they would have shown
    /// several misses, and far more than they did, had they fared as the part did.
    pub fn is_outlier(self, part: (u64, u64), all: (u64, u64)) -> bool {
        let (missed, count) = (all.0.saturating_sub(part.0), all.1.saturating_sub(part.1));
        let expected = part.0 as f64 / part.1.max(1) as f64 * count as f64;
        !self.is_over(missed, count)
            && expected >= (4.0 * missed as f64).max(5.0)
            && part.0 >= self.convincing(part.1)
    }

    /// Whether one window of `count` requests is bad.
    ///
    /// Up to p99 that is exactly [`Quantile::is_over`]. A window may hold too few requests to
    /// measure a higher quantile, where one miss in 700 would break p99.9, so there the misses must
    /// be convincing, or break p99.
    pub fn breaks_window(self, late: u64, count: u64) -> bool {
        self.min(Self::P99).is_over(late, count) || late >= self.convincing(count)
    }
}

/// One bound on the tail, such as "p99 under 25 ms".
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Target {
    /// Which quantile is bounded.
    pub quantile: Quantile,
    /// A request that takes longer than this is late.
    pub latency: Duration,
}

/// Tail bounds that hold up to a request rate.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Promise {
    /// At least one, in rising order of quantile.
    pub targets: Vec<Target>,
    /// Requests per second over the whole service.
    pub rate: u64,
}

impl Promise {
    /// The latency past which a request misses every target.
    pub fn loosest(&self) -> Duration {
        self.targets.iter().map(|target| target.latency).max().unwrap_or(Duration::MAX)
    }
}

impl fmt::Display for Quantile {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "p{}", f64::from(self.0) / 1e4)
    }
}

impl fmt::Display for Target {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} under {} ms", self.quantile, self.latency.as_nanos() as f64 / 1e6)
    }
}

impl fmt::Display for Promise {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let targets: Vec<String> = self.targets.iter().map(Target::to_string).collect();
        let mut rate = self.rate.to_string();
        for comma in (1..rate.len()).rev().skip(2).step_by(3) {
            rate.insert(comma, ',');
        }
        write!(f, "{} at {rate} requests per second", targets.join(" and "))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn p99_is_over_exactly_when_more_than_one_percent_is_late() {
        assert!(!Quantile::P99.is_over(1, 100));
        assert!(Quantile::P99.is_over(2, 100));
        assert!(Quantile::P99.is_over(1, 99));
        assert!(!Quantile::P99.is_over(0, 0));
    }

    #[test]
    fn one_miss_in_a_small_window_breaks_p99_but_not_p999() {
        assert!(Quantile::P99.breaks_window(1, 99) && !Quantile::P99.breaks_window(7, 700));
        assert!(!Quantile::P999.breaks_window(1, 700) && Quantile::P999.breaks_window(5, 700));
        assert!(Quantile::P999.breaks_window(2, 150));
    }

    #[test]
    fn a_promise_reads_as_a_sentence() {
        let targets = vec![Target { quantile: Quantile::P999, latency: Duration::from_millis(25) }];
        let text = |rate| Promise { targets: targets.clone(), rate }.to_string();
        assert_eq!(text(800), "p99.9 under 25 ms at 800 requests per second");
        assert_eq!(text(1_208_000), "p99.9 under 25 ms at 1,208,000 requests per second");
    }
}
