//! Changes to a job, and to the room that its replicas hold.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tailbound_model::{JobId, JobKey, JobSpec, Millicores, Profile, TaskId};

use super::Named;
use crate::{
    Afterwards, Conflict, HostId, Ledger, NoRoom, Receipt, Refusal, TaskRef, outcome::Rejection,
};

/// One such change.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "each variant's text explains its fields")]
pub enum JobChange {
    /// Creates a job or a new version of one. For a committed class, the same command must grant
    /// every replica that is missing.
    Declare(Declaration),
    /// Changes nothing, and answers with the job's present version and placements.
    Confirm(JobId),
    /// Records that a client's request was refused, and with `of_file`, that it was an `apply`.
    Refuse {
        job: Option<JobKey>,
        refusal: Refusal,
        #[serde(default)]
        of_file: bool,
    },
    /// Refuses `job` for want of room, and conflicts if an entry from index `unseen` on has freed
    /// room for a replica: the refusal might then be untrue at its place in the log.
    RefuseRoom {
        job: JobKey,
        no_room: Box<NoRoom>,
        unseen: u64,
        #[serde(default)]
        of_file: bool,
    },
    /// Stops all of a job's tasks and empties its queue.
    StopJob(JobId),
    /// Puts back an ended job of which only the record is left, so that other changes can name it.
    Revive(JobKey),
    /// Sets what new replicas reserve, and how many there should be.
    Size { job: JobId, cpu: Millicores, replicas: u32, reason: String },
    /// Follows a `scale` that hides the `max_replicas` of the job's file, and remembers that.
    KeepCeiling { job: JobId, max_replicas: u32 },
    /// Records, or clears, why a job cannot have the room that it needs.
    Block { job: JobId, reason: Option<String> },
    /// Records what is known of the capacity of `version`, and if `vouch`, that it supports the promise.
    Learn { job: JobId, version: u32, profile: Arc<Profile>, vouch: bool },
    /// Commits room on a host to one replica.
    Grant(Grant),
    /// Changes a running replica's reservation. Growth needs a fresh measurement.
    Resize { task: TaskRef, cpu: Millicores, measurement_age_ms: u32, reason: String },
    /// Asks a task's host to end it.
    StopTask { task: TaskRef, afterwards: Afterwards, reason: String },
    /// Changes nothing, and conflicts unless these ids stand for what the command's author foresaw.
    Expect(Foreseen),
    /// Records what decides when added replicas go.
    NoteScaling { job: JobId, scaling: crate::Scaling },
    /// Ends the canary stage of `version`. As after `Declare`, the same command must grant what is missing.
    Promote { job: JobId, version: u32, reason: String },
    /// Records that a client runs `command` in one of the job's tasks, and answers with that task.
    Exec { job: JobId, task: Option<TaskId>, command: String },
    /// Refuses `job` for its team's quota, and conflicts if an entry from index `unseen` on may have
    /// lowered what the team holds.
    RefuseQuota {
        job: JobKey,
        reason: String,
        unseen: u64,
        #[serde(default)]
        of_file: bool,
    },
    /// Keeps, holds up or drops a service's version that waits for the jobs in its `after`.
    Deferral(crate::DeferralChange),
    /// Gives a service with `every_host` one place for each host that suits it now.
    FollowHosts(JobId),
    /// Records that the replicas of `version`, which have no `ready` check, have lasted, or why not.
    NoteLives { job: JobId, version: u32, failure: Option<String> },
    /// Records that a client's `apply` of these jobs failed. With none, it could not read its files.
    NoteFailedApply(Vec<crate::Attempt>),
    /// Gives the `refusal` if this client could not read an `apply`'s files, from log index `since` on.
    UnlessApplyFailed { since: u64, refusal: String },
}

impl JobChange {
    pub(super) fn names(&self) -> Named {
        match self {
            Self::Confirm(job)
            | Self::StopJob(job)
            | Self::FollowHosts(job)
            | Self::Size { job, .. }
            | Self::NoteScaling { job, .. }
            | Self::Block { job, .. }
            | Self::Exec { job, .. }
            | Self::NoteLives { job, .. }
            | Self::Promote { job, .. }
            | Self::KeepCeiling { job, .. }
            | Self::Learn { job, .. } => (Some(*job), [None; 2]),
            Self::Grant(Grant { job, host, inherits, follows, replaces, .. }) => (
                Some(*job),
                [inherits.map(|task| TaskRef { host: *host, task }), follows.or(*replaces)],
            ),
            Self::Resize { task, .. } | Self::StopTask { task, .. } => (None, [Some(*task), None]),
            Self::Declare(_)
            | Self::Refuse { .. }
            | Self::Revive(_)
            | Self::Deferral(_)
            | Self::NoteFailedApply(_)
            | Self::UnlessApplyFailed { .. }
            | Self::RefuseRoom { .. }
            | Self::RefuseQuota { .. }
            | Self::Expect(_) => (None, [None; 2]),
        }
    }

    pub(super) fn apply(
        &self,
        ledger: &mut Ledger,
        receipt: &mut Receipt,
    ) -> Result<(), Rejection> {
        match self {
            Self::Declare(declaration) => {
                let id = ledger.declare(declaration)?;
                (receipt.job, receipt.run) = (Some(id), ledger.jobs[&id].run_of_version());
            }
            Self::Confirm(id) => {
                receipt.index = ledger.job(*id).ok_or(Conflict::Job)?.declared_index;
                (receipt.job, receipt.unchanged) = (Some(*id), true);
            }
            Self::Refuse { job, refusal, of_file } => {
                return Err(ledger.refuse(job.as_ref(), refusal.clone(), *of_file));
            }
            Self::RefuseRoom { no_room, unseen, .. } if ledger.has_freed(no_room.size, *unseen) => {
                return Err(Conflict::Premise.into());
            }
            Self::RefuseRoom { job, no_room, of_file, .. } => {
                return Err(ledger.refuse(Some(job), Refusal::NoRoom(no_room.clone()), *of_file));
            }
            Self::RefuseQuota { job, unseen, .. } if ledger.has_relieved(job.team(), *unseen) => {
                return Err(Conflict::Premise.into());
            }
            Self::RefuseQuota { job, reason, of_file, .. } => {
                return Err(ledger.refuse(Some(job), Refusal::OverQuota(reason.clone()), *of_file));
            }
            Self::StopJob(job) => {
                receipt.unchanged = !ledger.stop_job(*job)?;
                receipt.job = Some(*job);
            }
            Self::Revive(job) => ledger.revive(job.as_str())?,
            Self::Size { job, cpu, replicas, reason } => {
                ledger.size(*job, *cpu, *replicas, reason)?
            }
            Self::KeepCeiling { job, max_replicas } => {
                ledger.active_job(*job)?;
                ledger.job_mut(*job).current.ceiling = Some(*max_replicas);
            }
            Self::NoteScaling { job, scaling } => {
                ledger.active_job(*job)?;
                ledger.job_mut(*job).scaling = Some(Box::new(*scaling));
            }
            Self::Promote { job, version, reason } => {
                ledger.promote(*job, *version, reason)?;
                receipt.job = Some(*job);
            }
            Self::Block { job, reason } => ledger.block(*job, reason.as_deref())?,
            Self::Learn { job, version, profile, vouch } => {
                ledger.learn_profile(*job, *version, profile, *vouch)?;
            }
            Self::Grant(grant) => ledger.grant(grant, &mut receipt.displaced)?,
            Self::Resize { task, cpu, measurement_age_ms, reason } => {
                ledger.resize(*task, *cpu, *measurement_age_ms, reason)?;
            }
            Self::StopTask { task, afterwards, reason } => {
                ledger.task(*task).ok_or(Conflict::Task)?;
                ledger.stop_task(*task, *afterwards, Some(reason));
            }
            Self::Exec { job, task, command } => {
                receipt.placements.push(ledger.note_exec(*job, *task, command)?)
            }
            Self::Deferral(change) => change.apply(ledger, receipt)?,
            Self::FollowHosts(job) => ledger.follow_hosts(*job)?,
            Self::NoteLives { job, version, failure } => {
                ledger.note_lives(*job, *version, failure.as_deref())?
            }
            Self::NoteFailedApply(attempts) => ledger.note_failed_apply(attempts),
            Self::UnlessApplyFailed { since, refusal } => {
                ledger.check_no_failed_apply(*since, refusal)?
            }
            Self::Expect(foreseen) if foreseen.holds(ledger) => {}
            Self::Expect(_) => return Err(Conflict::Premise.into()),
        }
        Ok(())
    }
}

/// A job or task that an earlier command of the same entry creates. Ids are given out when an entry is
/// applied, so one that is committed in between may take those that the draft foresaw.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Foreseen {
    job: JobId,
    name: JobKey,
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
    /// What differs from the version before, for the job's history.
    #[serde(default)]
    pub changes: Arc<str>,
    /// Of the run that a batch job's version starts.
    #[serde(default)]
    pub terms: crate::RunTerms,
    /// Why a rollback leaves the routes as they are, for a cause that the ledger cannot see.
    #[serde(default)]
    pub unroutable: Option<String>,
    /// Whether it starts the version that waits, which a `scale` may have changed.
    #[serde(default)]
    pub has_waited: bool,
}

/// Why a job gets a new version.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Cause {
    /// A client submitted it.
    Submit,
    /// A client asked for every task to be replaced.
    Restart,
    /// It returns to a good version, keeping any tasks of that version.
    Rollback,
    /// A client set its number of replicas.
    Scale,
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
    /// The services on the host whose trouble the replica cannot make worse.
    #[serde(default)]
    pub despite: Box<[JobId]>,
    /// The good version that it runs instead, as the control in the present one's trial.
    #[serde(default)]
    pub control: Option<u32>,
}
