//! Cutting a task's requests into samples, and saying how near each came to a target.

use tailbound_model::{Mono, Quantile, Target};
use tailbound_sketch::Summary;

use crate::{Policy, evidence::missed, service::Service};

/// Fewer requests than this say nothing of a tail.
const LEAST_REQUESTS: u64 = 5;
/// A sample's level lies between these.
const LEVEL: [Quantile; 2] = [Quantile(650_000), Quantile(900_000)];

/// The requests of a few tenths of a second, or of a few seconds for a quiet service.
#[derive(Clone, Debug, Default)]
pub(crate) struct Sample {
    pub requests: Summary,
    /// When the first and the last of them ended.
    pub span: Option<(Mono, Mono)>,
    /// The two longest sampled waits, as shares of the target.
    waits: [f64; 2],
    /// The sum of all of them, and the ticks at which one could have been found.
    waited: (f64, f64),
}

/// The requests in one of a client's windows, and the misses that it allows: a second's, or enough
/// for ten misses.
fn window_of(service: &Service, target: &Target) -> (f64, f64) {
    let share = 1.0 - target.quantile.share();
    let requests = service.rate().max(10.0 / share);
    (requests, share * requests)
}

/// Likewise, for the service's rarest quantile.
pub(crate) fn window(service: &Service) -> (f64, f64) {
    service.spec.targets.last().map_or((1.0, 1.0), |target| window_of(service, target))
}

impl Sample {
    /// Adds what this tick brought of the time after `since`, up to `until`.
    pub fn add(&mut self, now: Mono, (since, until): (Mono, Mono), service: &Service) {
        for piece in service.fresh.iter().filter(|piece| piece.at > since && piece.at <= until) {
            let (first, last) = self.span.unwrap_or((piece.at, piece.at));
            self.span = Some((first.min(piece.at), last.max(piece.at)));
            self.requests.merge(&piece.spans);
        }
        if now <= since || now > until {
            return;
        }
        self.waited = (self.waited.0 + service.sampled_wait.unwrap_or(0.0), self.waited.1 + 1.0);
        if let Some(wait) = service.sampled_wait {
            self.span.get_or_insert((now, now));
            self.waits = [self.waits[0].max(wait), self.waits[1].max(self.waits[0].min(wait))];
        }
    }

    /// Whether it has this `share` of a sample's requests or time.
    pub fn is_complete(&self, policy: &Policy, share: f64) -> bool {
        let (count, (first, last)) = (self.requests.count(), self.span.unwrap_or_default());
        let full = count as f64 >= share * policy.sample_requests;
        let least = share * if full { policy.shortest_sample } else { policy.longest_sample };
        count >= LEAST_REQUESTS && last.since(first).as_secs_f64() >= least
    }

    /// The logarithm of how slow its slower requests were, as a share of the target. It moves long
    /// before any is late, and one short pause does not move it.
    pub fn level(&self, service: &Service) -> Option<f64> {
        let target = service.spec.targets.iter().map(|it| it.latency).min()?;
        let share = |it| Some(self.requests.quantile(it)?.div_duration_f64(target));
        let slow = (share(LEVEL[0])? * share(LEVEL[1])?).sqrt();
        let failed = self.requests.errors() as f64 / self.requests.count() as f64;
        Some(slow.max(self.waited.0 / self.waited.1.max(1.0)).max(failed).max(1e-6).ln())
    }

    /// About the share of its requests that were late, with those that nearly were counted in part.
    pub fn strain(&self, service: &Service) -> f64 {
        let target = service.spec.targets.first().map_or(f64::MAX, |it| it.latency.as_secs_f64());
        let buckets = self.requests.histogram().buckets();
        let near = buckets
            .map(|(it, count)| (it.upper_seconds() / target).min(1.0).powi(4) * count as f64);
        (near.sum::<f64>() + self.requests.errors() as f64) / self.requests.count().max(1) as f64
    }

    /// Whether it has had no miss for a while, though it may not be complete.
    pub fn is_clean(&self, policy: &Policy, now: Mono) -> bool {
        let lasted = self.span.map_or(0.0, |(first, _)| now.since(first).as_secs_f64());
        lasted >= policy.shortest_sample && self.waits[0] <= 1.0 && missed(&self.requests) == 0
    }

    /// How many misses are an alarm. A service that makes them seldom has a bad window as seldom.
    fn alarming(&self, policy: &Policy, service: &Service, target: &Target) -> u64 {
        let ((window, allowed), z) = (window_of(service, target), policy.sigmas);
        // The mean that is `z` standard deviations short of what a window allows.
        let affordable = ((z * z / 4.0 + allowed).sqrt() - z / 2.0).powi(2);
        let expected = affordable * self.requests.count() as f64 / window;
        (expected + z * expected.sqrt() + 1.0).ceil() as u64
    }

    pub fn is_alarm(&self, policy: &Policy, service: &Service) -> bool {
        let mut tallies = self.requests.tallies().iter();
        self.waits[1] > 1.0
            || tallies.any(|it| it.missed >= self.alarming(policy, service, &it.target))
    }

    /// The target at which it would just have been an alarm, as a share of the real one.
    pub fn tail(&self, policy: &Policy, service: &Service) -> f64 {
        let count = self.requests.count();
        let tails = service.spec.targets.iter().filter_map(|target| {
            let rank = count.checked_sub(self.alarming(policy, service, target))? + 1;
            let latency = self.requests.quantile(Quantile((rank * 1_000_000 / count) as u32))?;
            Some(latency.div_duration_f64(target.latency))
        });
        let tail = tails.fold(self.waits[1], f64::max);
        if self.is_alarm(policy, service) { tail.max(1.01) } else { tail.min(1.0) }
    }
}
