//! Noticing that a full virtual machine is being stopped by its hypervisor.
//!
//! One that is held to a CPU quota runs out of it when every core is busy, idle priority or not.
//! Requests that arrive meanwhile are not even stamped until it resumes, so no latency shows it.

use std::time::Duration;

use tailbound_model::Mono;

use crate::{TICK, Unused};

/// The share of the cores that best-effort work then leaves idle, and if that is not enough.
const HEADROOM: [f64; 2] = [0.125, 0.2];
/// The kernel counts stolen time in steps of 10 ms, so a shorter stall cannot be told.
const LEAST_STALL: Duration = Duration::from_millis(10);
/// Two stalls this close together are more than a promise can afford.
const CLOSE: Duration = Duration::from_secs(20);
/// Each try without the headroom costs two windows.
const HOLD: Duration = Duration::from_secs(600);

#[derive(Debug, Default)]
pub(crate) struct Steal {
    stalled: Option<Mono>,
    until: Mono,
    headroom: f64,
}

impl Steal {
    /// Takes a tick of a host on which a task has this `target`.
    pub fn observe(&mut self, now: Mono, unused: Unused, target: Duration) {
        let stall = TICK.mul_f64((unused.stolen / unused.cores).clamp(0.0, 1.0));
        if stall < LEAST_STALL.max(target / 2) {
            return;
        }
        // A stall may lie across two ticks.
        let gap = self.stalled.replace(now).map(|before| now.since(before));
        let is_full =
            unused.idle < HEADROOM[0] * unused.cores * if now < self.until { 1.5 } else { 0.5 };
        if is_full && gap.is_some_and(|gap| (2 * TICK..CLOSE).contains(&gap)) {
            self.headroom = HEADROOM[usize::from(now < self.until)];
            self.until = now + HOLD;
        }
    }

    /// The share of the cores to leave idle.
    pub fn headroom(&self, now: Mono) -> Option<f64> {
        (now < self.until).then_some(self.headroom)
    }

    /// Whether the machine was stopped during these requests, or just before.
    pub fn explains(&self, (first, _): (Mono, Mono)) -> bool {
        self.stalled.is_some_and(|at| at + TICK >= first)
    }
}
