//! What is usual for a service, as one router sees it.

use std::time::Duration;

use tailbound_model::Mono;

/// Few enough for a quiet caller to follow a change, and enough for a ninth decile.
const KEPT: usize = 64;
/// So many of the latest answers show whether queues have formed.
const LATEST: usize = 5;

/// The ninth decile of the latest answers' latency. One stall traps too few requests to move it.
#[derive(Clone, Debug, Default)]
pub(crate) struct RecentLatency {
    samples: Vec<Duration>,
    seen: usize,
    p90: Option<Duration>,
    /// Falls with `p90`, and rises by a hundredth each time that is worked out.
    calm_p90: Duration,
}

impl RecentLatency {
    pub fn record(&mut self, latency: Duration) {
        match self.samples.get_mut(self.seen % KEPT) {
            Some(oldest) => *oldest = latency,
            None => self.samples.push(latency),
        }
        self.seen += 1;
        if self.seen < KEPT || self.seen.is_multiple_of(KEPT / 8) {
            let mut sorted = [Duration::ZERO; KEPT];
            let sorted = &mut sorted[..self.samples.len()];
            sorted.copy_from_slice(&self.samples);
            let p90 = *sorted.select_nth_unstable((self.samples.len() - 1) * 9 / 10).1;
            let most = if self.seen > KEPT { self.calm_p90.mul_f64(1.01) } else { p90 };
            self.calm_p90 = p90.min(most);
            // Or a quiet caller would be slow to hedge for many seconds after one bad one.
            self.p90 = self.latest(KEPT / 4).max().min(Some(p90));
        }
    }

    fn latest(&self, count: usize) -> impl Iterator<Item = Duration> {
        (self.seen.saturating_sub(count)..self.seen).map(|it| self.samples[it % KEPT])
    }

    /// Whether most of the latest answers took longer than `least`, and than in calm times.
    pub fn is_queueing(&self, least: Duration) -> bool {
        self.latest(LATEST).filter(|took| *took > least.max(self.calm_p90)).count() > LATEST / 2
    }

    pub fn p90(&self) -> Option<Duration> {
        self.p90
    }
}

/// Requests a second: the larger count of this second and the last, so that a surge shows at once.
#[derive(Clone, Debug, Default)]
pub(crate) struct RecentRate {
    second: u64,
    current: u64,
    last: u64,
}

impl RecentRate {
    pub fn record(&mut self, now: Mono) {
        let second = now.0 / 1_000_000_000;
        if second > self.second {
            let last = if second == self.second + 1 { self.current } else { 0 };
            *self = Self { second, current: 0, last };
        }
        self.current += 1;
    }

    pub fn per_second(&self) -> u64 {
        self.current.max(self.last)
    }
}

/// Events a second, over about the last second.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct FadingRate(f64, Mono);

impl FadingRate {
    pub fn add(&mut self, now: Mono, count: f64) {
        *self = Self(self.per_second(now) + count, now);
    }

    pub fn per_second(self, now: Mono) -> f64 {
        self.0 * (-now.since(self.1).as_secs_f64()).exp()
    }
}
