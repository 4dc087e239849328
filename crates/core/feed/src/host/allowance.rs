//! How many sketch deltas a host may send under its relay's limit.

use tailbound_model::Mono;

/// A token bucket that may go into debt. The default has no limit.
#[derive(Debug, Default)]
pub struct Allowance {
    limit: Option<f32>,
    credit: f32,
    at: Mono,
}

impl Allowance {
    /// Takes [`crate::Load::limit`] before each use.
    pub fn refill(&mut self, now: Mono, limit: Option<f32>) {
        // The present second comes first, and only the rest of the limit is for the backlog.
        let rate = limit.map(|limit| if limit >= 1.0 { limit - 1.0 } else { limit.max(0.0) });
        let elapsed = now.since(self.at).as_secs_f32();
        let credit = rate.map_or(0.0, |rate| (self.credit + rate * elapsed).min(1.0 + rate / 2.0));
        *self = Self { limit, credit, at: now };
    }

    /// Whether each new delta may go at once, and uncounted.
    pub fn covers_newest(&self) -> bool {
        self.limit.is_none_or(|limit| limit >= 1.0)
    }

    pub(super) fn has_limit(&self) -> bool {
        self.limit.is_some()
    }

    pub(super) fn has_credit(&self) -> bool {
        self.limit.is_none() || self.credit >= 1.0
    }

    pub(super) fn spend(&mut self, deltas: usize) {
        self.credit -= deltas as f32;
    }
}
