//! Judging one exchange against each target, by its least and its greatest duration.

use std::time::Duration;

use tailbound_model::Target;
use tailbound_sketch::Recorder;

use crate::{Exchange, Limits, Outcome};

impl Exchange {
    /// A client that gives up before the loosest target has not shown that it was missed.
    fn has_failed(&self, limits: Limits) -> bool {
        self.outcome == Outcome::Failed
            || self.outcome == Outcome::Unanswered && self.took > limits.loosest
    }

    pub(super) fn greatest(&self) -> Duration {
        self.longest.saturating_add(self.before)
    }

    /// Whether it took longer than `target`, unless its bounds lie on both sides of that.
    fn is_over(&self, target: Duration) -> Option<bool> {
        (self.took > target || self.greatest() <= target).then_some(self.took > target)
    }

    /// Whether it is neither good nor a miss for one of the `targets`.
    pub(super) fn is_unsure(&self, targets: &[Target], limits: Limits) -> bool {
        let mut latencies = targets.iter().map(|it| it.latency).chain([limits.loosest]);
        !self.has_failed(limits) && latencies.any(|target| self.is_over(target).is_none())
    }

    /// Its duration in a histogram: the most that its clock showed, unless that would make it look later
    /// than it is known to be.
    fn shown(&self, limits: Limits) -> Duration {
        let is_clear = self.longest <= limits.tightest
            || self.took > limits.loosest && self.longest != Duration::MAX;
        if is_clear { self.longest } else { self.took }
    }

    /// Records it for the history. A target for which it is unknown does not judge it.
    pub(super) fn record(&self, recorder: &mut Recorder, limits: Limits) {
        let failed = self.has_failed(limits);
        let is_over = |target| self.is_over(target).or(failed.then_some(false));
        recorder.record_by(self.shown(limits), failed, is_over);
    }

    /// Whether it says something that the controller was not told while it was overdue.
    pub(super) fn is_news(&self, targets: &[Target], limits: Limits) -> bool {
        let is_new_miss = |it: &Target| {
            it.latency >= self.told && (self.took > it.latency || self.has_failed(limits))
        };
        self.told.is_zero() || targets.iter().any(is_new_miss)
    }

    /// Records it for the controller, which goes by the misses that are certain.
    pub(super) fn tell(&self, recorder: &mut Recorder, limits: Limits) {
        let is_over = |target| (target >= self.told).then_some(self.took > target);
        recorder.record_by(self.shown(limits), self.has_failed(limits), is_over);
    }
}
