//! When requests are due, for which key, and to which replica.

use std::{f64::consts::TAU, time::Duration};

use rand::{RngExt, SeedableRng, rngs::SmallRng};
use tailbound_model::Target;

use crate::flags;

const KEYS: f64 = 1e6;

/// How traffic varies. The rate never goes above the peak.
#[derive(Clone, Copy, Debug, clap::Args)]
pub struct Shape {
    /// The share of the peak rate that is sent at the quietest time.
    #[arg(long, default_value_t = 1.0, value_parser = flags::share)]
    pub low: f64,
    /// Swing from `--low` to the peak and back over this time.
    #[arg(long, value_parser = flags::period)]
    pub diurnal: Option<Duration>,
    /// Jump to the peak at the end of each such period.
    #[arg(long, value_parser = flags::period)]
    pub flash: Option<Duration>,
    /// How long a flash crowd stays.
    #[arg(long, default_value = "10s", value_parser = flags::duration)]
    pub flash_for: Duration,
    /// The exponent of the keys' Zipf distribution; 0 is even.
    #[arg(long, default_value_t = 1.0, value_parser = flags::share)]
    pub zipf: f64,
    /// The same for the replicas.
    #[arg(long, default_value_t = 0.0, value_parser = flags::share)]
    pub skew: f64,
}

impl Shape {
    /// The peak rate all the time, with Zipf keys and even replicas.
    pub const STEADY: Self = Self {
        low: 1.0,
        diurnal: None,
        flash: None,
        flash_for: Duration::ZERO,
        zipf: 1.0,
        skew: 0.0,
    };

    /// The share of the peak rate that is due.
    fn level(&self, elapsed: Duration) -> f64 {
        if self.flash.is_some_and(|every| flags::in_burst(elapsed, every, self.flash_for)) {
            return 1.0;
        }
        let daylight = |day| (1.0 - (TAU * elapsed.div_duration_f64(day)).cos()) / 2.0;
        self.low + (1.0 - self.low) * self.diurnal.map_or(0.0, daylight)
    }
}

/// The traffic that a client sends.
#[derive(Clone, Debug)]
pub struct Plan {
    /// Requests a second at the peak, arriving at random (Poisson).
    pub rate: f64,
    /// How the traffic varies.
    pub shape: Shape,
    /// What requests are judged against.
    pub targets: Vec<Target>,
    /// A request with no answer after this long has failed.
    pub timeout: Duration,
    /// Chooses the times, keys and replicas.
    pub seed: u64,
    /// What requests give as their `Host`.
    pub host: String,
}

impl Plan {
    /// `rate` requests a second, all the time.
    pub fn steady(rate: f64, targets: Vec<Target>) -> Self {
        Self {
            rate,
            shape: Shape::STEADY,
            targets,
            timeout: Duration::from_secs(1),
            seed: 0,
            host: "service".into(),
        }
    }
}

#[derive(Clone, Copy, Debug)]
pub(super) struct Request {
    /// When it should be sent, from the client's start. Its latency runs from here.
    pub(super) due: Duration,
    pub(super) key: u64,
    /// From 0 to 1; picks among whatever replicas there are when it is sent.
    pub(super) draw: f64,
}

/// The requests of a plan. Those at the peak rate that the shape leaves out are skipped.
pub(super) struct Arrivals {
    rate: f64,
    shape: Shape,
    random: SmallRng,
    /// When the next request may be due.
    pub(super) next: Duration,
}

impl Arrivals {
    pub(super) fn new(plan: &Plan) -> Self {
        let random = SmallRng::seed_from_u64(plan.seed);
        let mut arrivals =
            Self { rate: plan.rate, shape: plan.shape, random, next: Duration::ZERO };
        arrivals.advance();
        arrivals
    }

    /// The next request that is due by `now`.
    pub(super) fn pop(&mut self, now: Duration) -> Option<Request> {
        while self.next <= now {
            let due = self.next;
            self.advance();
            if self.random.random::<f64>() < self.shape.level(due) {
                let key = zipf(self.random.random(), self.shape.zipf);
                return Some(Request { due, key, draw: self.random.random() });
            }
        }
        None
    }

    /// Which of `count` replicas gets `request`.
    pub(super) fn replica(&self, request: Request, count: usize) -> Option<usize> {
        let weights = (1..=count).map(|rank| (rank as f64).powf(-self.shape.skew));
        let mut left = request.draw * weights.clone().sum::<f64>();
        let chosen = weights.take(count.checked_sub(1)?).position(|weight| {
            left -= weight;
            left < 0.0
        });
        chosen.or(Some(count - 1))
    }

    fn advance(&mut self) {
        let gap = -(1.0 - self.random.random::<f64>()).ln() / self.rate;
        self.next =
            self.next.saturating_add(Duration::try_from_secs_f64(gap).unwrap_or(Duration::MAX));
    }
}

/// Inverts the continuous form of the Zipf distribution.
fn zipf(draw: f64, exponent: f64) -> u64 {
    let rest = (1.0 - exponent).max(1e-6);
    (1.0 + draw * (KEYS.powf(rest) - 1.0)).powf(1.0 / rest) as u64
}

#[cfg(test)]
mod tests {
    use std::iter;

    use super::*;

    fn share(requests: &[Request], test: impl Fn(&Request) -> bool) -> f64 {
        requests.iter().filter(|request| test(request)).count() as f64 / requests.len() as f64
    }

    #[test]
    fn rate_keys_and_replicas_are_as_uneven_as_asked() {
        let [flash, flash_for] = [100, 20].map(Duration::from_secs);
        let shape = Shape { low: 0.25, flash: Some(flash), flash_for, skew: 1.0, ..Shape::STEADY };
        let mut arrivals = Arrivals::new(&Plan { shape, ..Plan::steady(1000.0, Vec::new()) });
        let requests: Vec<_> = iter::from_fn(|| arrivals.pop(flash)).collect();

        assert!(requests.len().abs_diff(40_000) < 800);
        assert!((share(&requests, |r| r.due.as_secs() >= 80) - 0.5).abs() < 0.01);
        assert!((share(&requests, |r| r.key < 1000) - 0.5).abs() < 0.01);
        assert!(
            (share(&requests, |&r| arrivals.replica(r, 2) == Some(0)) - 2.0 / 3.0).abs() < 0.01
        );
        assert_eq!(arrivals.replica(requests[0], 0), None);
    }
}
