//! A limit on one job's use of one resource, and the memory of what hurt.

use std::time::Duration;

use tailbound_model::{JobId, Mono, Resource};

use crate::pacer::Pacer;

/// A probe at a level that broke a window is repeated no sooner, so probing breaks at most one
/// window in a thousand.
pub(crate) const LONG_MEMORY: Duration = Duration::from_secs(1100);

#[derive(Clone, Debug)]
pub(crate) struct Cap {
    /// The share of `full` that is allowed: 1 is free, 0 frozen.
    pub level: f64,
    /// The job's unthrottled use of the resource.
    pub full: f64,
    /// How often it has been found guilty.
    pub strikes: u32,
    pub hurt: Option<Hurt>,
    /// When the level was last settled.
    pub settled: Mono,
    pub pacer: Pacer,
}

/// A level at which a job harmed a service, and the circumstances.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Hurt {
    pub level: f64,
    pub victim: JobId,
    /// The victim's requests a second at the time.
    pub rate: f64,
    pub at: Mono,
    /// When the level may be tried again although nothing has changed.
    pub expires: Mono,
    /// Whether the evidence is good enough to move the job on.
    pub confirmed: bool,
}

impl Cap {
    pub fn free(full: f64) -> Self {
        Self { level: 1.0, full, strikes: 0, hurt: None, settled: Mono(0), pacer: Pacer::default() }
    }

    pub fn is_free(&self) -> bool {
        self.level >= 1.0
    }

    /// The rate of use that is allowed, if it is limited.
    pub fn allowed(&self) -> Option<f64> {
        (!self.is_free()).then_some(self.level * self.full)
    }

    /// Where a suspect's return starts: low enough that even the worst culprit does little harm.
    pub fn first_level(resource: Resource) -> f64 {
        match resource {
            Resource::Cpu | Resource::Cache | Resource::Network => 1.0 / 8.0,
            Resource::Disk => 1.0 / 128.0,
        }
    }

    /// Below this, the job is frozen instead.
    pub fn least_level(resource: Resource) -> f64 {
        Self::first_level(resource) / 8.0
    }
}
