//! Holding a job to a rate by freezing it, for whatever no kernel knob can limit.

/// A token bucket with no burst. The job runs while it owes nothing.
///
/// Charging measured use, rather than setting a duty cycle, also slows a job that catches up when
/// thawed or whose socket buffers keep draining while it is frozen.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Pacer {
    /// Seconds of the allowed rate that have been used ahead of time.
    debt: f64,
}

impl Pacer {
    /// A pacer that starts with the job frozen.
    pub const OWING: Self = Self { debt: 0.05 };

    /// Charges `seconds` of use at the rate `used`. Debt past `max_debt` seconds is forgiven, so
    /// that a rate that was set too low cannot freeze the job for good.
    pub fn charge(&mut self, used: f64, allowed: f64, seconds: f64, max_debt: f64) {
        self.debt = (self.debt + (used / allowed - 1.0) * seconds).clamp(-seconds, max_debt);
    }

    pub fn debt(self) -> f64 {
        self.debt
    }
}
