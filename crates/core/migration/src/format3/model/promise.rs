use std::{fmt, time::Duration};

use serde::{Deserialize, Serialize};
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Quantile(pub u32);

impl Quantile {
    pub const P50: Self = Self(500_000);
    pub const P99: Self = Self(990_000);
    pub const P999: Self = Self(999_000);
    pub fn share(self) -> f64 {
        f64::from(self.0) / 1e6
    }
    pub fn rank(self, count: u64) -> u64 {
        (u128::from(count) * u128::from(self.0)).div_ceil(1_000_000) as u64
    }
    pub fn is_over(self, late: u64, count: u64) -> bool {
        late > count.saturating_sub(self.rank(count))
    }
    pub fn convincing(self, count: u64) -> u64 {
        let allowed = (1.0 - self.share()) * count as f64;
        (allowed + 2.5 * allowed.sqrt() + 1.5).ceil() as u64
    }
    pub fn breaks_window(self, late: u64, count: u64) -> bool {
        self.min(Self::P99).is_over(late, count) || late >= self.convincing(count)
    }
}
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Target {
    pub quantile: Quantile,
    pub latency: Duration,
}
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Promise {
    pub targets: Vec<Target>,
    pub rate: u64,
}

impl Promise {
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
