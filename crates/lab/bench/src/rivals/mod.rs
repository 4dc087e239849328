//! Re-implementations of other systems' host controllers, as pure decisions.
//!
//! All but Kubernetes get `cpu.idle` and a low-priority network class. Those that act on latency
//! are shown the client's own windows, which is a better signal than any real host has.

mod floor;
mod heracles;
mod koordinator;
pub(crate) mod placement;

use tailbound_model::Millicores;
use tailbound_sketch::Summary;

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Rival {
    /// CPU weights alone.
    Kubernetes,
    /// Static priority alone.
    Static,
    /// After two bad windows, batch work runs `share` of the time, until `hold` good seconds pass.
    Floor { share: f64, hold: f64 },
    /// Batch work gets the CPU that keeps the host at `threshold`.
    Koordinator { threshold: f64 },
    /// Batch work grows while there is `slack`, and a breach stops it for `cooldown` seconds.
    Heracles { cooldown: f64, slack: f64 },
    /// Each batch job gets the same few `cores`, a CPU `quota` and `disk_mib` a second.
    Caps { cores: usize, quota: f64, disk_mib: f64 },
}

/// The last second on one host.
#[derive(Clone, Debug, Default)]
pub(crate) struct Second {
    /// For each service, the windows that have ended since the last call.
    pub windows: Vec<Vec<Summary>>,
    pub cpus: f64,
    pub service_cores: f64,
    /// Used by everything but batch work, the kernel included.
    pub busy_cores: f64,
}

/// What all of a host's batch work is held to.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct Limit {
    /// The share of the time that it is not frozen.
    pub running: f64,
    pub quota: Option<Millicores>,
}

impl Limit {
    pub const NONE: Self = Self { running: 1.0, quota: None };
}

/// Called once a second, from before the batch jobs arrive.
pub(crate) trait Controller {
    fn step(&mut self, second: &Second) -> Limit;
}

impl Rival {
    /// `None` for a rival without feedback.
    pub fn controller(self) -> Option<Box<dyn Controller>> {
        match self {
            Self::Kubernetes | Self::Static | Self::Caps { .. } => None,
            Self::Floor { share, hold } => Some(Box::new(floor::Floor::new(share, hold as u32))),
            Self::Koordinator { threshold } => {
                Some(Box::new(koordinator::Suppress::new(threshold)))
            }
            Self::Heracles { cooldown, slack } => {
                Some(Box::new(heracles::Heracles::new(cooldown as u32, slack)))
            }
        }
    }
}

#[cfg(test)]
pub(crate) mod tests {
    use std::time::Duration;

    use tailbound_model::{Quantile, Target};
    use tailbound_sketch::Recorder;

    use super::*;

    /// `count` requests of `millis` each, against a p99 of 10 ms.
    pub fn window(count: u64, millis: u64) -> Summary {
        let target = Target { quantile: Quantile::P99, latency: Duration::from_millis(10) };
        let mut recorder = Recorder::new(&[target]);
        recorder.record_many(Duration::from_millis(millis), false, count);
        recorder.summary()
    }

    pub fn second(millis: u64) -> Second {
        Second {
            windows: vec![vec![window(100, millis)]],
            cpus: 4.0,
            service_cores: 1.0,
            busy_cores: 1.0,
        }
    }
}
