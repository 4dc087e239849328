//! A limit on one job's use of one resource, and the memory of what hurt.

use std::time::Duration;

use tailbound_model::{JobId, Mono, Resource};

use crate::pacer::Pacer;

/// A probe at a level that broke a window is repeated no sooner, so probing breaks at most one
/// window in a thousand.
pub(crate) const LONG_MEMORY: Duration = Duration::from_secs(1100);

/// Below this level, a higher cap wins too little work to be worth any risk to a window.
pub(crate) const MEAGRE: f64 = 0.1;

/// The pacer lets a capped job pass its cap by this much, so it stays out of a working knob's way.
const SLACK: f64 = 1.3;
const BURST: f64 = 0.3;
const MAX_DEBT: f64 = 30.0;
/// A cap that the job has not run into for this many seconds costs it nothing.
const DORMANT_AFTER: f64 = 10.0;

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
    /// Whether the servers are still to be told of it, once the job runs into it.
    pub unreported: bool,
    /// Seconds since the job last ran into it.
    idle: f64,
    pacer: Pacer,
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
        Self {
            level: 1.0,
            full,
            strikes: 0,
            hurt: None,
            settled: Mono(0),
            unreported: false,
            idle: 0.0,
            pacer: Pacer::default(),
        }
    }

    /// A cap for another job, which has done no harm yet, at a rate that is known to be safe.
    pub fn as_precaution(&self, resource: Resource) -> Self {
        let level = self.level.max(Self::least_level(resource));
        Self {
            level,
            hurt: self.hurt,
            unreported: true,
            idle: DORMANT_AFTER,
            ..Self::free(self.full)
        }
    }

    pub fn set_level(&mut self, level: f64) {
        (self.level, self.idle) = (level, 0.0);
    }

    /// Takes the job's use in this tick and over the last few, and returns what the tick cost it, in
    /// seconds of its allowance.
    pub fn observe(&mut self, seconds: f64, used: f64, latest: f64) -> f64 {
        self.idle = if self.is_pressed(latest, self.level) { 0.0 } else { self.idle + seconds };
        let Some(allowed) = self.allowed().filter(|&allowed| allowed > 0.0) else {
            (self.pacer, self.full) = (Pacer::default(), self.full.max(latest));
            return 0.0;
        };
        self.pacer.charge(used, allowed * SLACK, seconds, MAX_DEBT)
    }

    /// Whether a job that uses this much would use more than `level` allows.
    pub fn is_pressed(&self, used: f64, level: f64) -> bool {
        self.is_in_debt() || used >= 0.6 * self.full * level
    }

    /// Whether it has held the job back lately.
    pub fn binds(&self) -> bool {
        !self.is_free() && self.idle < DORMANT_AFTER
    }

    /// Whether the job has got past the knob, and must be frozen to make up for it.
    pub fn is_in_debt(&self) -> bool {
        self.pacer.debt() > BURST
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
