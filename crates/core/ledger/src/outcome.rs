//! What becomes of a command.

use std::fmt;

use serde::{Deserialize, Serialize};
use tailbound_model::{HostName, JobId, JobKey, Resources, TaskId, UnixMillis, Version};

/// The result of applying one command.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Outcome {
    /// Applied.
    Accepted(Receipt),
    /// Not applied, and that is the answer.
    Refused(Refusal),
    /// Not applied, because the ledger had changed since the draft. Plan the request again.
    Conflict(Conflict),
}

/// What an accepted command did.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Receipt {
    /// The log index at which it took effect.
    pub index: u64,
    /// The job that it declared, confirmed, ran or stopped.
    pub job: Option<JobId>,
    /// That job's version.
    pub version: u32,
    /// Whether the job was already as requested.
    pub unchanged: bool,
    /// One for each replica of a guaranteed or reserved job, but for those on lost hosts.
    pub placements: Vec<Placement>,
    /// Best-effort tasks that give up their memory for it.
    pub displaced: Vec<Displaced>,
    /// The id of the run that it asked for.
    #[serde(default)]
    pub run: Option<u32>,
    /// If the version has to wait for other jobs, its [`crate::Waited::index`].
    #[serde(default)]
    pub deferred: Option<u64>,
    /// When the join token that it made was issued, and when that expires.
    #[serde(default)]
    pub join_token: Option<(Version, UnixMillis)>,
    /// The waiting version that it gave up.
    #[serde(default)]
    pub withdrawn: Option<u32>,
}

/// Where one replica is.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Placement {
    /// The task.
    pub task: TaskId,
    /// Its host.
    pub host: HostName,
    /// The age of the host's measurements when it was placed.
    pub measurement_age_ms: u32,
}

/// A best-effort task that makes way.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Displaced {
    /// Its job.
    pub job: JobKey,
    /// The task.
    pub task: TaskId,
    /// Its host.
    pub host: HostName,
}

/// Why a request is not carried out.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, thiserror::Error)]
pub enum Refusal {
    /// Admission found too little room.
    #[error("{0}")]
    NoRoom(Box<NoRoom>),
    /// Measurements show that no placement could keep the promise.
    #[error("{0}")]
    Impossible(String),
    /// No such job.
    #[error("there is no job named {0}; `tailbound status` lists the jobs")]
    UnknownJob(JobKey),
    /// No such host.
    #[error("there is no host named {0}; `tailbound hosts` lists the hosts")]
    UnknownHost(HostName),
    /// The job is not at the version that the client required.
    #[error(
        "the job is at version {actual}{}, not {expected}; read it again, then repeat the change",
        if *actual == 0 { " (stopped or absent)" } else { "" }
    )]
    VersionMismatch {
        /// What the client required; 0 for no job.
        expected: u32,
        /// The present version; 0 for a job that is stopped or absent.
        actual: u32,
    },
    /// The idempotency key belongs to another request.
    #[error("this Idempotency-Key was used for a different request; use a new key")]
    KeyReused,
    /// The request makes no sense for the present state; the text gives the fix.
    #[error("{0}")]
    Invalid(String),
    /// A stated limit of the cluster was reached.
    #[error("{0}")]
    Limit(String),
    /// The sender is not the host's registered agent.
    #[error("this start of the agent was replaced or forgotten; restart the agent to rejoin")]
    Fenced,
    /// This job or replica has none.
    #[error("{0} has no volumes; `tailbound volume list` shows those there are")]
    NoVolumes(String),
    /// A replica needs the volumes that the request is about.
    #[error("{0}")]
    InUse(String),
    /// The request's token was revoked before its turn came.
    #[error("this token was revoked")]
    Revoked,
    /// No such team.
    #[error("there is no team named {0}; `tailbound team list` lists the teams")]
    UnknownTeam(String),
    /// The team's quota or its bound on queued tasks does not allow it; the text gives the numbers.
    #[error("{0}")]
    OverQuota(String),
}

impl Refusal {
    /// Whether the hosts or the team's quota cannot hold what was asked for.
    pub fn is_for_room(&self) -> bool {
        matches!(self, Self::NoRoom(_) | Self::Impossible(_) | Self::OverQuota(_))
    }
}

/// Why not every replica fits.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct NoRoom {
    /// Replicas that needed a place.
    pub wanted: u32,
    /// How many of them fit.
    pub fitting: u32,
    /// What each needs.
    pub size: Resources,
    /// The hosts that could take no more, by obstacle.
    pub exclusions: Vec<Exclusion>,
    /// What would fit, as a sentence.
    pub advice: String,
}

/// The hosts that one obstacle ruled out.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Exclusion {
    /// The obstacle.
    pub obstacle: Obstacle,
    /// How many hosts it ruled out.
    pub hosts: u32,
    /// The one that came closest.
    pub closest: HostName,
    /// That host's numbers.
    pub detail: String,
}

/// Why a host cannot take a task.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Obstacle {
    /// Too little uncommitted CPU.
    Cpu,
    /// Too little uncommitted memory.
    Memory,
    /// Its tasks use, or will use at their promised rates, more than they reserved.
    Load,
    /// A service on it has no tail slack.
    Tail,
    /// A service on it recently had a spike.
    Spike,
    /// A service on it is busy but sends no spans.
    Unmeasured,
    /// Its measurements are over 3 s old.
    Stale,
    /// A fixed port is taken.
    Port,
    /// It is being drained.
    Draining,
    /// It lacks a required label.
    Labels,
    /// It declined one of the job's replicas, or one is being moved away from it.
    Leaving,
    /// It flaps, loses packets or has turned slow.
    Sick,
}

impl fmt::Display for Obstacle {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Cpu => "short of CPU",
            Self::Memory => "short of memory",
            Self::Load => "short of measured headroom",
            Self::Tail => "without tail slack",
            Self::Spike => "with a recent latency spike",
            Self::Unmeasured => "with an unmeasured service",
            Self::Stale => "with stale measurements",
            Self::Port => "with the port taken",
            Self::Draining => "being emptied",
            Self::Labels => "without the required labels",
            Self::Sick => "in bad health",
            Self::Leaving => "that a replica is leaving",
        })
    }
}

impl fmt::Display for Exclusion {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { obstacle, hosts, closest, detail } = self;
        match hosts {
            1 => write!(f, "1 host {obstacle} ({closest}: {detail})"),
            _ => write!(f, "{hosts} hosts {obstacle} (closest is {closest}: {detail})"),
        }
    }
}

impl fmt::Display for NoRoom {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} of {} replicas fit, at {} each", self.fitting, self.wanted, self.size)?;
        for (position, exclusion) in self.exclusions.iter().enumerate() {
            write!(f, "{} {exclusion}", if position == 0 { ":" } else { ";" })?;
        }
        write!(f, ". {}", self.advice)
    }
}

/// How a drafted change no longer fits the ledger.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Conflict {
    /// The grant would pass the host's budget.
    #[error("the host's budget would be exceeded")]
    OverBudget,
    /// The grant rests on measurements that are too old.
    #[error("the host's measurements are too old")]
    StaleMeasurement,
    /// The host is lost, forgotten or unknown.
    #[error("the host is not available")]
    Host,
    /// The job is gone, stopped or at another version.
    #[error("the job has changed")]
    Job,
    /// The task has ended or changed.
    #[error("the task has changed")]
    Task,
    /// A committed job was declared without all its replicas.
    #[error("not every replica was granted")]
    Incomplete,
    /// It counted on an earlier command of its entry, which did not go as drafted.
    #[error("an earlier command did not go as drafted")]
    Premise,
    /// The growth would pass the team's quota.
    #[error("the team's quota would be exceeded")]
    OverQuota,
}

/// Why a change stopped.
#[derive(Debug)]
pub(crate) enum Rejection {
    Refused(Refusal),
    Conflict(Conflict),
}

impl From<Refusal> for Rejection {
    fn from(refusal: Refusal) -> Self {
        Self::Refused(refusal)
    }
}

impl From<Conflict> for Rejection {
    fn from(conflict: Conflict) -> Self {
        Self::Conflict(conflict)
    }
}

impl From<Rejection> for Outcome {
    fn from(rejection: Rejection) -> Self {
        match rejection {
            Rejection::Refused(refusal) => Self::Refused(refusal),
            Rejection::Conflict(conflict) => Self::Conflict(conflict),
        }
    }
}
