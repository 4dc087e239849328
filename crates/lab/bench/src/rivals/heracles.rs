//! Heracles with a 1 s top loop in place of its 15 s. Virtual machines have no cache partitions or
//! bandwidth counters, so only its core controller is left, and a "core" is a sixteenth of the host.

use tailbound_model::Millicores;
use tailbound_sketch::Summary;

use super::{Controller, Limit, Second};

const UNITS: u32 = 16;
const STOP_LOAD: f64 = 0.85;
const RESUME_LOAD: f64 = 0.80;
const GROW_EVERY_SECONDS: u32 = 2;
/// What is left when the slack falls under half of that needed for growth.
const CUT_TO_UNITS: u32 = 2;

pub(super) struct Heracles {
    cooldown: u32,
    growth_slack: f64,
    /// Zero while batch work is disabled.
    units: u32,
    cooling_for: u32,
    seconds: u32,
}

impl Heracles {
    pub fn new(cooldown: u32, growth_slack: f64) -> Self {
        Self { cooldown, growth_slack, units: 1, cooling_for: 0, seconds: 0 }
    }
}

impl Controller for Heracles {
    fn step(&mut self, second: &Second) -> Limit {
        let slack = second.windows.iter().flatten().map(slack).fold(1.0, f64::min);
        let load = second.service_cores / second.cpus;
        self.seconds += 1;
        self.cooling_for = self.cooling_for.saturating_sub(1);
        if slack < 0.0 {
            self.cooling_for = self.cooldown;
        }
        if slack < 0.0 || self.cooling_for > 0 || load > STOP_LOAD {
            self.units = 0;
        } else if self.units == 0 {
            self.units = u32::from(load < RESUME_LOAD);
        } else if slack < self.growth_slack / 2.0 {
            self.units = self.units.min(CUT_TO_UNITS);
        } else if slack > self.growth_slack && self.seconds.is_multiple_of(GROW_EVERY_SECONDS) {
            self.units = UNITS.min(self.units + 1);
        }
        let cores = second.cpus * f64::from(self.units.max(1)) / f64::from(UNITS);
        Limit { running: f64::from(self.units.min(1)), quota: Some(Millicores::from_cores(cores)) }
    }
}

/// The share of its tightest target that a window left unused.
fn slack(window: &Summary) -> f64 {
    let slacks = window.tallies().iter().filter_map(|tally| {
        Some(1.0 - window.quantile(tally.target.quantile)?.div_duration_f64(tally.target.latency))
    });
    slacks.fold(1.0, f64::min)
}

#[cfg(test)]
mod tests {
    use super::{super::tests::second, *};

    #[test]
    fn batch_work_grows_on_slack_and_starts_over_after_a_breach() {
        let mut heracles = Heracles::new(2, 0.3);
        let millicores = [1, 1, 1, 1, 8, 8, 9, 20, 1, 1].map(|millis| {
            let limit = heracles.step(&second(millis));
            limit.quota.unwrap().0 * limit.running as u32
        });
        assert_eq!(millicores, [250, 500, 500, 750, 750, 750, 500, 0, 0, 250]);
    }
}
