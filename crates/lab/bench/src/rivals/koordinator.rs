//! Koordinator's best-effort CPU suppression, with its quota actuator. Its default, a CPU set,
//! never goes below two CPUs, which would do little on a small host.

use tailbound_model::Millicores;

use super::{Controller, Limit, Second};

const MIN_CORES: f64 = 0.02;
/// As shares of the host's CPUs.
const MAX_RISE: f64 = 0.1;
const DEAD_BAND: f64 = 0.01;

pub(super) struct Suppress {
    threshold: f64,
    cores: Option<f64>,
}

impl Suppress {
    pub fn new(threshold: f64) -> Self {
        Self { threshold, cores: None }
    }
}

impl Controller for Suppress {
    fn step(&mut self, second: &Second) -> Limit {
        let allowed = (self.threshold * second.cpus - second.busy_cores).max(MIN_CORES);
        let cores = match self.cores {
            Some(now) if allowed > MIN_CORES && (allowed - now).abs() < DEAD_BAND * second.cpus => {
                now
            }
            Some(now) => allowed.min(now + MAX_RISE * second.cpus),
            None => allowed,
        };
        self.cores = Some(cores);
        Limit { quota: Some(Millicores::from_cores(cores)), ..Limit::NONE }
    }
}

#[cfg(test)]
mod tests {
    use super::{super::tests::second, *};

    #[test]
    fn the_quota_falls_at_once_and_rises_in_steps() {
        let mut suppress = Suppress::new(0.65);
        let quotas = [1.0, 1.02, 3.0, 1.0]
            .map(|busy_cores| suppress.step(&Second { busy_cores, ..second(1) }).quota.unwrap().0);
        assert_eq!(quotas, [1600, 1600, 20, 420]);
    }
}
