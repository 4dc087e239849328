//! Cutting a task's requests into samples, and saying how near each came to a target.

use tailbound_model::{Mono, Quantile, Target};
use tailbound_sketch::Summary;

use crate::{Policy, evidence::missed, service::Service};

/// Fewer requests than this say nothing of a tail.
const LEAST_REQUESTS: u64 = 5;

/// The requests of a few tenths of a second, or of a few seconds for a quiet service.
#[derive(Debug, Default)]
pub(crate) struct Sample {
    pub requests: Summary,
    /// When the first and the last of them ended.
    pub span: Option<(Mono, Mono)>,
    /// The two longest sampled waits, as shares of the target.
    waits: [f64; 2],
}

/// The requests in one of a client's windows, and the misses that it allows: a second's, or enough
/// for ten misses.
fn window_of(service: &Service, target: &Target) -> (f64, f64) {
    let share = 1.0 - target.quantile.share();
    let requests = service.rate().max(10.0 / share);
    (requests, share * requests)
}

impl Sample {
    /// Adds what this tick brought of the time after `since`.
    pub fn add(&mut self, now: Mono, since: Mono, service: &Service) {
        for piece in service.fresh.iter().filter(|piece| piece.at > since) {
            let (first, last) = self.span.unwrap_or((piece.at, piece.at));
            self.span = Some((first.min(piece.at), last.max(piece.at)));
            self.requests.merge(&piece.spans);
        }
        if let Some(wait) = service.sampled_wait.filter(|_| now > since) {
            self.span.get_or_insert((now, now));
            self.waits = [self.waits[0].max(wait), self.waits[1].max(self.waits[0].min(wait))];
        }
    }

    pub fn is_complete(&self, policy: &Policy) -> bool {
        let (count, (first, last)) = (self.requests.count(), self.span.unwrap_or_default());
        let full = count as f64 >= policy.sample_requests;
        let least = if full { policy.shortest_sample } else { policy.longest_sample };
        count >= LEAST_REQUESTS && last.since(first).as_secs_f64() >= least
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
