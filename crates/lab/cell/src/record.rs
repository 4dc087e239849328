//! What one machine saw of one run. Times are in seconds from the start of scoring.

use serde::{Deserialize, Serialize};
use tailbound_model::Target;

use crate::trial::{Role, Run};

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Record {
    pub run: Run,
    pub role: Role,
    pub cpus: usize,
    pub vitals: Vec<Vital>,
    pub stalls: Vec<Stall>,
    pub seen: Seen,
}

/// What only some roles see.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Seen {
    /// For each kind of batch work.
    pub references: Vec<Reference>,
    pub attempts: Vec<Attempt>,
    pub services: Vec<Served>,
    pub silences: Vec<Silence>,
    pub refusals: Vec<String>,
    /// Tailbound's decisions about batch jobs and hosts.
    pub events: Vec<Event>,
}

/// One scored second of a machine, in hundredths of a core.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Vital {
    pub busy: u64,
    pub stolen: u64,
}

/// A time for which a thread of real-time priority could not run.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Stall {
    pub at: f64,
    pub cpu: usize,
    pub ms: u64,
}

/// A unit of work on a host with no services, and one copy of it on each CPU.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Reference {
    pub seconds: f64,
    pub cpu_seconds: f64,
    pub result: String,
}

/// One start of a batch task.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Attempt {
    pub job: String,
    pub index: usize,
    pub start: f64,
    /// When its latest unit was done.
    pub last: f64,
    pub units: u32,
    /// What its units gave, each once.
    pub results: Vec<String>,
}

/// One service of one block, as its client saw it.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Served {
    pub service: usize,
    pub target: Target,
    pub seconds: Vec<Second>,
    /// The hosts of its endpoints, after each change.
    pub endpoints: Vec<(f64, Vec<usize>)>,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Second {
    pub count: u64,
    /// Slow or failed.
    pub late: u64,
    pub failed: u64,
    pub p50_us: u64,
    pub p99_us: u64,
}

/// A time in which a client heard nothing from a machine.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Silence {
    pub of: Role,
    pub from: f64,
    pub until: f64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Event {
    pub at: f64,
    pub kind: String,
    pub job: String,
    pub host: String,
    pub reason: String,
}
