//! How far a whole service's tail is below its target, and how much batch work fits into that gap.
//!
//! Bad windows are too rare to steer by: once there are enough to count, the promise is broken. So the
//! ration follows the level and the scatter of all windows, and the budget sets only the margin.

use tailbound_model::Promise;
use tailbound_sketch::Summary;

use super::evidence::{MAX_TAIL, MIN_TAIL};

/// Seconds are pooled until they hold this many requests.
const POOL: u64 = 100;
/// The windows over which the level is averaged, and the scatter. Fewer than the first say nothing.
const LEVEL_WINDOWS: f32 = 8.0;
const SCATTER_WINDOWS: f32 = 40.0;
/// A service that fills no window in this many seconds is idle, and starts afresh.
const IDLE_SECONDS: u32 = 30;
/// The gap to keep below the target, in scatters, with the whole budget left and with none. On real
/// services, wider gaps cost most of the batch work and saved no windows (journal/placing-by-budget.md).
const MARGIN: f32 = 2.2;
const MARGIN_WHEN_SPENT: f32 = 2.8;
/// While it has budget left, batch work may raise even a tail that has no slack by this share.
const NEGLIGIBLE: f32 = 0.05;

#[derive(Clone, Debug, Default)]
pub(super) struct Slack {
    pool: Summary,
    pooled_seconds: u32,
    windows: f32,
    /// The logarithm of the tail over its target: in the latest window, and its running mean.
    latest: f32,
    level: f32,
    /// Its mean change from one window to the next, which a trend hardly raises.
    scatter: f32,
    /// The mean pressure of the windows behind `level`.
    pressure: f32,
}

impl Slack {
    pub(super) fn add(&mut self, second: &Summary, promise: &Promise, pressure: f32) {
        self.pooled_seconds += 1;
        if self.pooled_seconds > IDLE_SECONDS {
            *self = Self::default();
        }
        self.pool.merge(second);
        if self.pool.count() < POOL {
            return;
        }
        let window = std::mem::take(&mut self.pool);
        let tails = promise.targets.iter().filter_map(|target| {
            Some(window.quantile(target.quantile)?.div_duration_f32(target.latency))
        });
        let tail = tails.fold(MIN_TAIL, f32::max).min(MAX_TAIL).ln();
        if self.windows > 0.0 {
            let change = (tail - self.latest).abs();
            self.scatter += (change - self.scatter) / self.windows.min(SCATTER_WINDOWS);
        }
        (self.latest, self.pooled_seconds, self.windows) = (tail, 0, self.windows + 1.0);
        self.level += (tail - self.level) / self.windows.min(LEVEL_WINDOWS);
        self.pressure += (pressure - self.pressure) / self.windows.min(LEVEL_WINDOWS);
    }

    /// The pressure at which the tail would just keep its margin, given the service's `slowdown` and the
    /// share of its budget that is `left`.
    pub(super) fn ration(&self, slowdown: f32, left: f32) -> f32 {
        if self.windows < LEVEL_WINDOWS {
            return f32::INFINITY;
        }
        let left = left.clamp(0.0, 1.0);
        let margin = MARGIN * left + MARGIN_WHEN_SPENT * (1.0 - left);
        let spare = -self.level - margin * self.scatter;
        (self.pressure + spare / slowdown).max(NEGLIGIBLE * left / slowdown)
    }
}
