//! A host's desired state.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use serde::{Deserialize, Serialize};
use tailbound_model::{
    Incarnation, JobId, JobKey, Millicores, Resource, Secret, Target, TaskId, Template, Version,
};

/// Everything that one host should hold. A task that is not listed must not run.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Assignment {
    /// The log entry that last changed it. A host never goes back to an older one.
    pub version: Version,
    /// The agent start that it is meant for. Only the entry that registered that start, or a later
    /// one, can name it, so a starting agent's first assignment is never stale.
    pub incarnation: Incarnation,
    /// Changes when the servers no longer trust what the host has told them. It then reports every
    /// task again, and its strays.
    #[serde(default)]
    pub roll_call: u64,
    /// A task stays listed until its end is committed.
    #[serde(with = "crate::shared_tasks")]
    pub tasks: BTreeMap<TaskId, TaskAssignment>,
    /// The volumes that an operator wants deleted. No other is, whether or not a task has it.
    pub removals: Vec<crate::Removal>,
    /// The folders that were moved off the host, and that it is to count.
    pub sources: Vec<crate::ReadOrder>,
    /// Whether to freeze all best-effort work for a few seconds, to see whether the host is slow without it.
    #[serde(default)]
    pub freeze_batch: bool,
    /// For an agent that has lost its own note of that. Only its first assignment need be up to date.
    #[serde(default)]
    pub volume_disk: Option<Box<crate::VolumeDisk>>,
    /// What the host's router checks other routers' words with. It lasts as long as the host's certificate.
    #[serde(default)]
    pub router_key: Option<crate::RouterKey>,
}

/// A change to an assignment's tasks alone.
#[derive(Clone, Debug, PartialEq)]
pub struct Amendment {
    /// The assignment that it applies to.
    pub base: Version,
    /// The one that it makes.
    pub version: Version,
    /// The tasks that are new or different.
    pub changed: BTreeMap<TaskId, TaskAssignment>,
    /// Those that have gone.
    pub removed: Vec<TaskId>,
}

impl Assignment {
    /// Applies an amendment whose base is this assignment.
    pub fn amend(&mut self, amendment: Amendment) {
        self.version = amendment.version;
        amendment.removed.iter().for_each(|id| drop(self.tasks.remove(id)));
        self.tasks.extend(amendment.changed);
    }
}

/// One task on a host.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct TaskAssignment {
    /// The job that it belongs to.
    pub job: JobId,
    /// That job's name.
    pub job_name: JobKey,
    /// Its position in the job, from 0.
    pub index: u32,
    /// The job's number of replicas or tasks. For a replica with volumes that is to stop, this includes
    /// those beyond that number which still serve.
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
    /// For a guaranteed task: the jobs whose breaches do not hold back its start, since they wait for
    /// its own or it cannot make them worse.
    #[serde(default)]
    pub despite: Vec<JobId>,
    /// The values of the template's secret files, by path. A host never stores them.
    #[serde(default)]
    pub secret_files: BTreeMap<String, Secret>,
    /// The run of its job that a batch task belongs to, from 1.
    #[serde(default)]
    pub run: u32,
    /// For a best-effort task: the CPU that it counts against its team's share.
    #[serde(default)]
    pub share: Millicores,
    /// Whether a host that no longer has it must not start it, since after a restore it may run elsewhere.
    #[serde(default)]
    pub may_have_moved: bool,
    /// Whether it must not be launched again, since it must not run twice and its successor has been started.
    #[serde(default)]
    pub is_replaced: bool,
    /// For a best-effort task: the revision of its job that it belongs to.
    #[serde(default)]
    pub revision: u32,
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
    /// Start it once a task of its job has ended here, in that one's room.
    Standby,
    /// A standby that is to stop, unless it has been given its room already.
    Recalled,
}
