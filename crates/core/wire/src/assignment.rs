//! A host's desired state.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use serde::{Deserialize, Serialize};
use tailbound_model::{
    Incarnation, JobId, JobName, Millicores, Resource, Secret, Target, TaskId, Template, Version,
};

/// Everything that one host should hold. A task that is not listed must not run.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Assignment {
    /// The log entry that last changed it. A host never goes back to an older one.
    pub version: Version,
    /// The agent start that it is meant for. Only the entry that registered that start, or a later
    /// one, can name it, so a starting agent's first assignment is never stale.
    pub incarnation: Incarnation,
    /// A task stays listed until its end is committed.
    #[serde(with = "crate::shared_tasks")]
    pub tasks: BTreeMap<TaskId, TaskAssignment>,
    /// The volumes that an operator wants deleted. No other is, whether or not a task has it.
    pub removals: Vec<crate::VolumeId>,
    /// The folders that were moved off the host, and that it is to count.
    pub sources: Vec<crate::VolumeId>,
}

/// One task on a host.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct TaskAssignment {
    /// The job that it belongs to.
    pub job: JobId,
    /// That job's name.
    pub job_name: JobName,
    /// Its position in the job, from 0.
    pub index: u32,
    /// The job's number of replicas or tasks.
    pub count: u32,
    /// Whether it runs to completion. Otherwise the host restarts it when it exits.
    pub batch: bool,
    /// How long a batch task may run.
    pub timeout: Option<Duration>,
    /// Its present reservation, which may change while it runs.
    pub cpu: Millicores,
    /// What it runs.
    pub template: Arc<Template>,
    /// The values of the template's secrets, by variable.
    pub secrets: BTreeMap<String, Secret>,
    /// Present while its host should load-test it.
    pub load_test: Option<Arc<crate::TestOrder>>,
    /// Where the template's volumes are.
    pub volume: Option<crate::VolumeUse>,
    /// Its user, unless that is the usual one of the job's name.
    pub user: Option<crate::UserNumber>,
    /// Whether it should be running.
    pub desired: Desired,
    /// The harm that its program is expected to do to the services of this host.
    #[serde(default)]
    pub priors: Vec<Prior>,
    /// For a reserved task: the tightest promise that waits for it.
    pub reliance: Option<Reliance>,
    /// For a guaranteed task: the promised jobs on this host that wait for its own.
    #[serde(default)]
    pub callers: Vec<JobId>,
}

/// A promise that waits for another job.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reliance {
    /// The job that has the promise.
    pub dependent: JobId,
    /// Its target.
    pub target: Target,
}

/// What other hosts, or earlier runs, have shown of a best-effort program beside one service.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Prior {
    /// The service.
    pub victim: JobId,
    /// What they contend for.
    pub resource: Resource,
    /// The use that the service was last found to bear, in cores or bytes a second.
    pub safe_rate: f32,
    /// The probability that more than that hurts it.
    pub confidence: f32,
}

/// What the servers want of a task.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Desired {
    /// Start it, and keep it running.
    Run,
    /// End it, and report once nothing of it is left. A task that never started is reported at once.
    Stop,
}
