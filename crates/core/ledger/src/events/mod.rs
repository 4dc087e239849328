//! The record of decisions, in log order.

mod bystanders;
mod log;
mod numbering;
mod topics;

pub(crate) use bystanders::Bystanders;
pub(crate) use numbering::Numbering;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tailbound_model::{DEFAULT_TEAM, HostName, JobKey, Resources, TaskId, UnixMillis};

pub(crate) use self::log::EventLog;
pub use self::{log::KEPT_EVENTS, topics::Topic};

/// Reasons quote users' programs and hosts, so their size needs a bound here.
const MAX_REASON_BYTES: usize = 2000;

/// Something that happened.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Event<Job = JobKey, Host = HostName, Text = Arc<str>> {
    /// Counts events from 1, without gaps.
    pub sequence: u64,
    /// The log entry that caused it.
    pub index: u64,
    /// The leader's wall clock.
    pub time: UnixMillis,
    /// What happened.
    pub kind: EventKind,
    /// To which job.
    pub job: Option<Job>,
    /// To which task.
    pub task: Option<TaskId>,
    /// On which host.
    pub host: Option<Host>,
    /// See [`EventKind`].
    pub amount: Option<Resources>,
    /// Why, with the measurements behind it.
    pub reason: Option<Text>,
    /// The name of the API token whose request caused it, after its team as in a job's key.
    pub by: Option<Text>,
    /// The team that it concerns, if it names no job.
    pub team: Option<Text>,
}

/// An [`Event`] that borrows its text, so that many can be looked through cheaply.
pub type EventRef<'a> = Event<&'a str, &'a str, &'a str>;

impl<'a> EventRef<'a> {
    /// The team to which it belongs, or `None` if it is about what all teams share.
    pub fn owner(&self) -> Option<&'a str> {
        let of_job = self.job.map(JobKey::team_of);
        of_job.or(self.team).or((self.kind == EventKind::Access).then_some(DEFAULT_TEAM))
    }
}

macro_rules! kinds {
    ($($(#[$doc:meta])* $variant:ident = $name:literal,)*) => {
        /// The kinds of [`Event`]. The first four replay every host's budget and commitments.
        #[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
        pub enum EventKind {
            $($(#[$doc])* $variant,)*
        }

        impl EventKind {
            /// The name in the API.
            pub fn name(self) -> &'static str {
                match self {
                    $(Self::$variant => $name,)*
                }
            }
        }
    };
}

kinds! {
    /// The host's budget is now `amount`.
    Budget = "budget",
    /// The task now holds `amount` of its host's budget.
    Reserved = "reserved",
    /// The task now holds `amount` in place of what it held.
    Resized = "resized",
    /// The task no longer holds `amount`.
    Released = "released",
    /// A job has a new version.
    Submitted = "submitted",
    /// Admission refused a job or a new version.
    Refused = "refused",
    /// A version's tasks are all ready.
    RolledOut = "rolled_out",
    /// A version's rollout failed.
    RolloutFailed = "rollout_failed",
    /// A job's reservation per replica, or its number of replicas, was learned.
    Sized = "sized",
    /// A job cannot have the room that it needs.
    Blocked = "blocked",
    /// A batch job began another run.
    RunStarted = "run_started",
    /// A job was stopped.
    JobStopped = "job_stopped",
    /// A replica is being stopped.
    Stopping = "stopping",
    /// A best-effort task is removed from its host, and queued again.
    Evicted = "evicted",
    /// A task exited, or could not start.
    TaskFailed = "task_failed",
    /// A host would not start a task on its own measurements.
    Declined = "declined",
    /// A running task fails its `ready` check, or has reached a limit.
    Unhealthy = "unhealthy",
    /// A host cut this best-effort job, or all of them if none is named.
    Throttled = "throttled",
    /// A host lifted a cut.
    Restored = "restored",
    /// A host found that best-effort work is not the cause of a breach.
    NotBatch = "not_batch",
    /// A host showed that a best-effort job hurts a service.
    Harm = "harm",
    /// A task's spans were rejected, or look sampled.
    BadSpans = "bad_spans",
    /// An agent started.
    HostJoined = "host_joined",
    /// A host has been silent for too long.
    HostLost = "host_lost",
    /// A lost host reports again.
    HostReturned = "host_returned",
    /// A drain began.
    HostDraining = "host_draining",
    /// A drain was ended.
    HostUndrained = "host_undrained",
    /// An operator removed a host.
    HostForgotten = "host_forgotten",
    /// A host cut best-effort work for this service's sake.
    Protected = "protected",
    /// A replica's volumes were created, found, abandoned, moved or removed.
    Volume = "volume",
    /// The shaping of a host's link was undone, or cannot be changed.
    Shaping = "shaping",
    /// A host has load-tested a replica.
    LoadTested = "load_tested",
    /// A team, a token, a secret or a node's admission changed.
    Access = "access",
    /// Every server has been upgraded, and the cluster has a new version.
    Upgraded = "upgraded",
    /// A host flaps, loses packets or has turned slow.
    HostSick = "host_sick",
    /// A sick host has shown no symptom for a while, and may be tried again.
    HostProbation = "host_probation",
    /// Nothing is held against a host any more.
    HostWell = "host_well",
    /// A canary was promoted, and the rest of its rollout began.
    Promoted = "promoted",
    /// A run will never start, since one that it waited for did not succeed.
    RunSkipped = "run_skipped",
    /// A client ran the command in `reason` inside the task.
    Exec = "exec",
    /// A router or gateway that carries the job's requests is not heard.
    ProxySilent = "proxy_silent",
    /// It is heard again, or is no longer expected.
    ProxyCleared = "proxy_cleared",
    /// A caller's trouble went on without the job's new version.
    Acquitted = "acquitted",
}

impl Event {
    pub(crate) fn new(kind: EventKind) -> Self {
        Self {
            sequence: 0,
            index: 0,
            time: UnixMillis(0),
            kind,
            job: None,
            task: None,
            host: None,
            amount: None,
            reason: None,
            by: None,
            team: None,
        }
    }

    fn borrowed(&self) -> EventRef<'_> {
        let Self { sequence, index, time, kind, task, amount, .. } = *self;
        let job = self.job.as_ref().map(JobKey::as_str);
        let host = self.host.as_ref().map(HostName::as_str);
        Event {
            sequence,
            index,
            time,
            kind,
            job,
            task,
            host,
            amount,
            reason: self.reason.as_deref(),
            by: self.by.as_deref(),
            team: self.team.as_deref(),
        }
    }

    pub(crate) fn job(self, job: &JobKey) -> Self {
        Self { job: Some(job.clone()), ..self }
    }

    pub(crate) fn host(self, host: &HostName) -> Self {
        Self { host: Some(host.clone()), ..self }
    }

    pub(crate) fn amount(self, amount: Resources) -> Self {
        Self { amount: Some(amount), ..self }
    }

    pub(crate) fn because<'a>(self, reason: impl Into<Option<&'a str>>) -> Self {
        Self { reason: reason.into().map(|text| bounded(text).into()), ..self }
    }
}

pub(crate) fn bounded(text: &str) -> &str {
    &text[..text.floor_char_boundary(MAX_REASON_BYTES)]
}
