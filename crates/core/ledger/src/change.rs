//! What the log holds.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tailbound_model::{JobId, JobName, JobSpec, Millicores, Profile, TaskId};
use tailbound_wire::{Hello, Report};

use crate::{
    AccessChange, Afterwards, HostId, Ledger, Lesson, NoRoom, Refusal, RequestKey, Stamp,
    VolumeOrder,
};

/// One log entry. Its commands succeed or fail one by one, but after a conflict only
/// those that rest on no plan are applied. An empty entry only advances the clock.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Entry {
    /// When it was drafted.
    pub stamp: Stamp,
    /// Applied in order.
    pub commands: Vec<Command>,
}

/// Changes that are applied all together or not at all.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Command {
    /// Makes a repeat return the first outcome.
    pub key: Option<RequestKey>,
    /// The name of the API token that asked for it.
    pub by: Option<Arc<str>>,
    /// Applied in order.
    pub changes: Vec<Change>,
}

impl From<Change> for Command {
    fn from(change: Change) -> Self {
        Self { key: None, by: None, changes: vec![change] }
    }
}

/// Names a live task.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TaskRef {
    /// Where it is.
    pub host: HostId,
    /// Which it is.
    pub task: TaskId,
}

/// One step of a [`Command`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "each variant's text explains its fields")]
pub enum Change {
    /// Creates a job or a new version of one. For a committed class, the same command must grant
    /// every replica that is missing.
    Declare(Declaration),
    /// Changes nothing, and answers with the job's present version and placements.
    Confirm(JobId),
    /// Records that a client's request was refused.
    Refuse { job: Option<JobName>, refusal: Refusal },
    /// Stops all of a job's tasks and empties its queue.
    StopJob(JobId),
    /// Queues another run of a batch job.
    Run { job: JobId, scheduled: bool },
    /// Ends the rollout of `version`, with the reason if it failed.
    Settle { job: JobId, version: u32, failure: Option<String> },
    /// Sets what new replicas reserve, and how many there should be.
    Size { job: JobId, cpu: Millicores, replicas: u32, reason: String },
    /// Records, or clears, why a job cannot have the room that it needs.
    Block { job: JobId, reason: Option<String> },
    /// Commits room on a host to one replica.
    Grant(Grant),
    /// Changes a running replica's reservation. Growth needs a fresh measurement.
    Resize { task: TaskRef, cpu: Millicores, measurement_age_ms: u32, reason: String },
    /// Asks a task's host to end it.
    StopTask { task: TaskRef, afterwards: Afterwards, reason: String },
    /// Places the job's next queued tasks, one on each listed host that still has the memory.
    Dispatch { job: JobId, hosts: Vec<HostId> },
    /// Records what was learned of a program or a service.
    Teach(Box<Lesson>),
    /// Adds a host, or a new start of its agent.
    Register(Hello),
    /// Records what a host reported.
    Report(Report),
    /// Marks a host as silent for too long, or as back.
    SetLost { host: HostId, lost: bool },
    /// Starts or ends the emptying of a host.
    SetDraining { host: HostId, draining: bool },
    /// Frees everything on a host, and fences its agent.
    Forget(HostId),
    /// Puts back an ended job of which only the record is left, so that other changes can name it.
    Revive(JobName),
    /// Removes, abandons or moves volumes of the job with this name, which may be long gone.
    Volumes(JobName, VolumeOrder),
    /// Changes tokens, secrets or the certificate authority.
    Access(AccessChange),
    /// Changes nothing, and conflicts unless these ids stand for what the command's author foresaw.
    Expect(Foreseen),
    /// Refuses `job` for want of room, and conflicts if an entry from index `unseen` on has freed
    /// room for a replica: the refusal might then be untrue at its place in the log.
    RefuseRoom { job: JobName, no_room: Box<NoRoom>, unseen: u64 },
    /// Records what is known of the capacity of `version`, and if `vouch`, that it supports the promise.
    Learn { job: JobId, version: u32, profile: Arc<Profile>, vouch: bool },
    /// Has a replica's host load-test it.
    Drive(TaskRef),
    /// Lets the replicas of `version`, which waited for its load test, have traffic.
    Publish { job: JobId, version: u32 },
    /// Ends the search for volumes that follows a restore. Without `force`, it must be complete.
    ResumeVolumes { force: bool },
    /// Records that a replica has passed the checks of a replacement.
    Trust(TaskRef),
    /// Records how the replicas that the job's rollout replaces are doing.
    SetBar { job: JobId, bar: crate::Bar },
    /// Follows a `scale` that hides the `max_replicas` of the job's file, and remembers that.
    KeepCeiling { job: JobId, max_replicas: u32 },
    /// Lets drains end without a replica in this place.
    Forgo { job: JobId, index: u32 },
    /// Frees the room that the job's replicas keep for a rollback, before its rollout ends.
    FreeKeptRoom(JobId),
    /// Comes with the stop of an old best-effort replica, and keeps its room for the one that is queued.
    MakeWay { job: JobId, host: HostId },
}

impl Change {
    /// The job and the tasks that it names by id.
    pub(crate) fn names(&self) -> (Option<JobId>, [Option<TaskRef>; 2]) {
        match self {
            Self::Confirm(job) | Self::StopJob(job) => (Some(*job), [None; 2]),
            Self::Run { job, .. }
            | Self::Settle { job, .. }
            | Self::Size { job, .. }
            | Self::Block { job, .. }
            | Self::SetBar { job, .. }
            | Self::KeepCeiling { job, .. }
            | Self::Forgo { job, .. }
            | Self::MakeWay { job, .. }
            | Self::FreeKeptRoom(job)
            | Self::Learn { job, .. }
            | Self::Publish { job, .. }
            | Self::Dispatch { job, .. } => (Some(*job), [None; 2]),
            Self::Grant(Grant { job, host, inherits, follows, replaces, .. }) => (
                Some(*job),
                [inherits.map(|task| TaskRef { host: *host, task }), follows.or(*replaces)],
            ),
            Self::Resize { task, .. } | Self::StopTask { task, .. } => (None, [Some(*task), None]),
            Self::Drive(task) | Self::Trust(task) => (None, [Some(*task), None]),
            Self::Declare(_)
            | Self::Refuse { .. }
            | Self::Teach(_)
            | Self::Register(_)
            | Self::Report(_)
            | Self::SetLost { .. }
            | Self::SetDraining { .. }
            | Self::Forget(_)
            | Self::Revive(_)
            | Self::Volumes(..)
            | Self::ResumeVolumes { .. }
            | Self::Access(_)
            | Self::RefuseRoom { .. }
            | Self::Expect(_) => (None, [None; 2]),
        }
    }
}

/// A job or task that an earlier command of the same entry creates. Ids are given out when an entry is
/// applied, so one that is committed in between may take those that the draft foresaw.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Foreseen {
    job: JobId,
    name: JobName,
    /// With its index and revision.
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

/// A new version of a job.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Declaration {
    /// What the job should be.
    pub spec: Arc<JobSpec>,
    /// The version that this one follows, or 0 for a new job.
    pub parent: u32,
    /// What each new replica reserves, which may have been learned from an earlier version.
    pub cpu: Millicores,
    /// How many replicas or tasks there should be.
    pub replicas: u32,
    /// What is known of its program, from an earlier version or another job.
    pub profile: Option<Arc<Profile>>,
    /// Why there is a new version.
    pub cause: Cause,
}

/// Why a job gets a new version.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Cause {
    /// A client submitted or scaled it.
    Submit,
    /// A client asked for every task to be replaced.
    Restart,
    /// It returns to its last good version, keeping any tasks of that version.
    Rollback,
}

/// Room on a host for one replica of a job's present version.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Grant {
    /// The job.
    pub job: JobId,
    /// Which replica.
    pub index: u32,
    /// Where.
    pub host: HostId,
    /// An upper bound on the age of the host's measurements at the decision.
    pub measurement_age_ms: u32,
    /// An outgoing replica on the same host. The new one takes over its room once it has ended.
    pub inherits: Option<TaskId>,
    /// In place of that: a replica on any host. The new one has room of its own, but starts only
    /// once that one has ended.
    pub follows: Option<TaskRef>,
    /// A replica that leaves once the new one is ready.
    pub replaces: Option<TaskRef>,
    /// Why, unless it is part of a client's request.
    pub reason: Option<String>,
}
