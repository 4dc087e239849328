//! What the log holds.

use std::sync::Arc;

use crate::format1::model::{JobId, JobName, JobSpec, Millicores, TaskId};
use crate::format1::wire::{Hello, Report};
use serde::{Deserialize, Serialize};

use crate::format1::{
    AccessChange, Afterwards, HostId, Ledger, NoRoom, Refusal, RequestKey, Stamp,
};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Entry {
    pub stamp: Stamp,
    pub commands: Vec<Command>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Command {
    pub key: Option<RequestKey>,
    pub changes: Vec<Change>,
}

impl From<Change> for Command {
    fn from(change: Change) -> Self {
        Self { key: None, changes: vec![change] }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TaskRef {
    pub host: HostId,
    pub task: TaskId,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Change {
    Declare(Declaration),
    Confirm(JobId),
    Refuse { job: Option<JobName>, refusal: Refusal },
    StopJob(JobId),
    Run { job: JobId, scheduled: bool },
    Settle { job: JobId, version: u32, failure: Option<String> },
    Size { job: JobId, cpu: Millicores, replicas: u32, reason: String },
    Block { job: JobId, reason: Option<String> },
    Grant(Grant),
    Resize { task: TaskRef, cpu: Millicores, measurement_age_ms: u32, reason: String },
    StopTask { task: TaskRef, afterwards: Afterwards, reason: String },
    Dispatch { job: JobId, hosts: Vec<HostId> },
    Register(Hello),
    Report(Report),
    SetLost { host: HostId, lost: bool },
    SetDraining { host: HostId, draining: bool },
    Forget(HostId),
    Access(AccessChange),
    Expect(Foreseen),
    RefuseRoom { job: JobName, no_room: Box<NoRoom>, unseen: u64 },
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Foreseen {
    job: JobId,
    name: JobName,
    task: Option<(TaskRef, u32, u32)>,
}

impl Foreseen {
    pub(crate) fn job(ledger: &Ledger, job: JobId) -> Option<Self> {
        Some(Self { job, name: ledger.job(job)?.name().clone(), task: None })
    }

    pub(crate) fn task(ledger: &Ledger, reference: TaskRef) -> Option<Self> {
        let task = ledger.task(reference)?;
        let job = Self::job(ledger, task.job)?;
        Some(Self { task: Some((reference, task.index, task.revision)), ..job })
    }

    pub(crate) fn holds(&self, ledger: &Ledger) -> bool {
        let found = match self.task {
            Some((task, ..)) => Self::task(ledger, task),
            None => Self::job(ledger, self.job),
        };
        found.as_ref() == Some(self)
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Declaration {
    pub spec: Arc<JobSpec>,
    pub parent: u32,
    pub cpu: Millicores,
    pub replicas: u32,
    pub cause: Cause,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Cause {
    Submit,
    Restart,
    Rollback,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Grant {
    pub job: JobId,
    pub index: u32,
    pub host: HostId,
    pub measurement_age_ms: u32,
    pub inherits: Option<TaskId>,
    pub replaces: Option<TaskRef>,
    pub reason: Option<String>,
}
