//! The bad windows that batch work may cost a promise.

use tailbound_model::Quantile;

/// The bad windows of one service over about the last ten minutes.
///
/// Seconds are pooled until they hold enough requests to show a p99, as a client pools them.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Budget {
    /// The requests of the window that is being filled.
    requests: f64,
    /// Its misses, as the number of requests among which they would be allowed.
    missed: f64,
    /// Whether it has been counted as bad already.
    is_broken: bool,
    /// Fading counts.
    seconds: f64,
    windows: f64,
    bad: f64,
}

impl Budget {
    /// The share of a promise's windows that batch work may break.
    pub const SHARE: f64 = 0.01;
    /// The least requests in a window.
    pub const POOL: f64 = 1000.0;
    /// The seconds over which a window fades from the counts.
    pub const HORIZON: f64 = 600.0;

    /// Enters one second, even an empty one, with the misses of each target. Returns whether it broke a window.
    pub fn add_second(
        &mut self,
        requests: u64,
        misses: impl IntoIterator<Item = (Quantile, u64)>,
    ) -> bool {
        let missed = misses.into_iter().map(|(it, missed)| missed as f64 / (1.0 - it.share()));
        self.requests += requests as f64;
        self.missed += missed.fold(0.0, f64::max);
        let breaks = !self.is_broken && self.missed.round() > self.requests.max(Self::POOL);
        let kept = 1.0 - 1.0 / Self::HORIZON;
        self.seconds = self.seconds * kept + 1.0;
        self.windows = self.windows * kept + (requests as f64 / Self::POOL).min(1.0);
        self.bad = self.bad * kept + f64::from(breaks);
        self.is_broken |= breaks;
        if self.requests >= Self::POOL {
            (self.requests, self.missed, self.is_broken) = (0.0, 0.0, false);
        }
        breaks
    }

    /// The share of its windows that were bad.
    pub fn bad_share(&self) -> f64 {
        self.bad / self.windows.max(self.bad).max(1.0)
    }

    /// The share of the budget that is left: 1 if none is spent, and negative if it is overdrawn.
    /// The service breaks the share `own` of its windows without batch work, and those are free.
    pub fn left(&self, own: f64) -> f64 {
        let allowed = Self::SHARE * Self::HORIZON * self.windows / self.seconds.max(1.0);
        1.0 - (self.bad - own * self.windows).max(0.0) / allowed.max(1.0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// What is left after ten minutes at this rate, if each of the last `bad` windows had 2% of misses.
    fn left(rate: u64, bad: u64, own: f64) -> f64 {
        let (mut budget, seconds) = (Budget::default(), 1000u64.div_ceil(rate));
        for second in (0..600).rev() {
            let missed = u64::from(second < bad * seconds) * rate / 50;
            budget.add_second(rate, [(Quantile::P99, missed)]);
        }
        budget.left(own)
    }

    #[test]
    fn one_window_in_a_hundred_spends_it_unless_that_is_the_services_own() {
        assert_eq!(left(2000, 0, 0.0), 1.0);
        assert!((left(2000, 3, 0.0) - 0.5).abs() < 0.01);
        assert!(left(2000, 7, 0.0) < 0.0 && left(2000, 7, 0.02) == 1.0);
    }

    #[test]
    fn a_quiet_services_seconds_are_pooled() {
        assert!((0.1..0.2).contains(&left(200, 1, 0.0)));
        let mut budget = Budget::default();
        let broke = [10, 0, 0, 0, 0, 11, 5].map(|it| budget.add_second(200, [(Quantile::P99, it)]));
        assert_eq!(broke, [false, false, false, false, false, true, false]);
    }
}
