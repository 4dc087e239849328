//! A limit on one job's use of one resource, and the memory of what hurt.

use std::time::Duration;

use tailbound_model::{JobId, Mono, Resource};

use crate::{Use, pacer::Pacer};

/// A probe at a level that broke a window is repeated no sooner, so probing breaks at most one
/// window in a thousand.
pub(crate) const LONG_MEMORY: Duration = Duration::from_secs(1100);

/// Below this level, a higher cap wins too little work to be worth any risk to a window.
pub(crate) const MEAGRE: f64 = 0.1;

/// The lowest rates that the kernel's knobs hold a job to. Writes that queue behind a disk cap can
/// hold file system locks, so that one is never a trickle.
const LEAST_RATE: Use = Use { cpu: 0.01, disk: 2e6, network: 1e4 };
/// A job that uses this share of what it is allowed would probably use more.
const PRESSING: f64 = 0.6;
/// A cap that the job has not run into for this many seconds costs it nothing.
const DORMANT_AFTER: f64 = 10.0;

/// The pacer lets a capped job pass its cap by this much, so it stays out of a working knob's way.
const SLACK: f64 = 1.3;
const BURST: f64 = 0.3;
const MAX_DEBT: f64 = 30.0;
/// A job that nothing is held against owes at most this many seconds.
const MAX_INNOCENT_DEBT: f64 = 0.8;

/// Where a cap's figure for the job's unthrottled use comes from.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Basis {
    /// The job was seen to use that much.
    Own,
    /// It is another job's, or a guess, and the resource has done harm on this host.
    Borrowed,
    /// It is a guess, and nothing has shown yet that the resource matters.
    Assumed,
}

#[derive(Clone, Debug)]
pub(crate) struct Cap {
    pub resource: Resource,
    /// The job's unthrottled use of the resource.
    pub full: f64,
    pub basis: Basis,
    /// How often it has been found guilty.
    pub strikes: u32,
    pub hurt: Option<Hurt>,
    /// When a trial or a verdict last settled the level.
    pub settled: Mono,
    /// Whether no trial has found out yet if the job can have more.
    pub untested: bool,
    /// Whether the job has got past the knob since the level was set.
    pub overdrawn: bool,
    /// The share of `full` that is allowed: 1 is free, 0 frozen.
    level: f64,
    /// The job's use since the level was set, and the seconds that this covers.
    spent: (f64, f64),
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
    /// Whether it is only that the job, which is always busy, was so at two alarms.
    pub circumstantial: bool,
    /// The victim's alarms since, for which the job was too slow to be blamed.
    pub alibis: u32,
}

impl Cap {
    pub fn free(resource: Resource, full: f64) -> Self {
        Self {
            resource,
            full,
            basis: Basis::Own,
            strikes: 0,
            hurt: None,
            settled: Mono(0),
            untested: false,
            overdrawn: false,
            level: 1.0,
            spent: (0.0, 0.0),
            idle: 0.0,
            pacer: Pacer::default(),
        }
    }

    /// A cap on a job that has done no harm yet.
    pub fn precaution(resource: Resource, full: f64, basis: Basis) -> Self {
        let level = Self::first_level(resource);
        Self { level, basis, untested: true, idle: DORMANT_AFTER, ..Self::free(resource, full) }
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

    /// Whether it limits bytes, which harm alike whoever moves them, and which can get past the
    /// knobs. What a core does to a cache depends on the job.
    pub fn is_on_bytes(&self) -> bool {
        matches!(self.resource, Resource::Disk | Resource::Network)
    }

    pub fn level(&self) -> f64 {
        self.level
    }

    pub fn set_level(&mut self, level: f64) {
        (self.level, self.spent, self.idle, self.overdrawn) = (level, (0.0, 0.0), 0.0, false);
    }

    /// Allows at least `level`, without waking a dormant cap.
    pub fn raise_to(&mut self, level: f64) {
        self.level = self.level.max(level);
    }

    /// Allows at most `level`, likewise.
    pub fn lower_to(&mut self, level: f64) {
        self.level = self.level.min(level);
    }

    /// Lifts it and forgets its history.
    pub fn lift(&mut self) {
        *self = Self::free(self.resource, self.full);
    }

    pub fn is_free(&self) -> bool {
        self.level >= 1.0
    }

    /// The rate of use that is allowed, if it is limited.
    pub fn allowed(&self) -> Option<f64> {
        (!self.is_free()).then(|| (self.level * self.full).max(LEAST_RATE.of(self.resource)))
    }

    /// Takes the job's use in this tick and over the last few, and returns what the tick cost it, in
    /// seconds of its allowance.
    pub fn observe(&mut self, seconds: f64, used: Use, latest: Use) -> f64 {
        let (used, latest) = (used.of(self.resource), latest.of(self.resource));
        self.spent = (self.spent.0 + used * seconds, self.spent.1 + seconds);
        self.overdrawn |= self.is_in_debt();
        let pressed = self.is_in_debt() || latest >= PRESSING * self.full * self.level;
        self.idle = if pressed { 0.0 } else { self.idle + seconds };
        let Some(allowed) = self.allowed() else {
            (self.pacer, self.full) = (Pacer::default(), self.full.max(latest));
            return 0.0;
        };
        let max_debt = if self.basis == Basis::Assumed { MAX_INNOCENT_DEBT } else { MAX_DEBT };
        self.pacer.charge(used, allowed * SLACK, seconds, max_debt)
    }

    /// Whether the job, since the level was set, has on average used what `level` would allow.
    pub fn has_used(&self, level: f64) -> bool {
        self.spent.0 >= PRESSING * self.full * level * self.spent.1
    }

    /// Whether it holds the job back just now.
    pub fn is_pressed(&self) -> bool {
        !self.is_free() && self.idle < 0.5
    }

    /// Whether it has held the job back lately.
    pub fn binds(&self) -> bool {
        !self.is_free() && self.idle < DORMANT_AFTER
    }

    /// Whether the job has got past the knob, and must be frozen to make up for it.
    pub fn is_in_debt(&self) -> bool {
        self.pacer.debt() > BURST
    }
}
