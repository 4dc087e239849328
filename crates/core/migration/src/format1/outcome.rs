//! What becomes of a command.

use std::fmt;

use crate::format1::model::{HostName, JobId, JobName, Resources, TaskId};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Outcome {
    Accepted(Receipt),
    Refused(Refusal),
    Conflict(Conflict),
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Receipt {
    pub index: u64,
    pub job: Option<JobId>,
    pub version: u32,
    pub unchanged: bool,
    pub placements: Vec<Placement>,
    pub displaced: Vec<Displaced>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Placement {
    pub task: TaskId,
    pub host: HostName,
    pub measurement_age_ms: u32,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Displaced {
    pub job: JobName,
    pub task: TaskId,
    pub host: HostName,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, thiserror::Error)]
pub enum Refusal {
    #[error("{0}")]
    NoRoom(Box<NoRoom>),
    #[error("{0}")]
    Impossible(String),
    #[error("there is no job named {0}; `tailbound status` lists the jobs")]
    UnknownJob(JobName),
    #[error("there is no host named {0}; `tailbound hosts` lists the hosts")]
    UnknownHost(HostName),
    #[error(
        "the job is at version {actual}, not {expected}; read it again, then repeat the change"
    )]
    VersionMismatch { expected: u32, actual: u32 },
    #[error("this Idempotency-Key was used for a different request; use a new key")]
    KeyReused,
    #[error("{0}")]
    Invalid(String),
    #[error("{0}")]
    Limit(String),
    #[error("this start of the agent was replaced or forgotten; restart the agent to rejoin")]
    Fenced,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct NoRoom {
    pub wanted: u32,
    pub fitting: u32,
    pub size: Resources,
    pub exclusions: Vec<Exclusion>,
    pub advice: String,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Exclusion {
    pub obstacle: Obstacle,
    pub hosts: u32,
    pub closest: HostName,
    pub detail: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Obstacle {
    Cpu,
    Memory,
    Load,
    Tail,
    Spike,
    Unmeasured,
    Stale,
    Port,
    Draining,
    Labels,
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

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Conflict {
    #[error("the host's budget would be exceeded")]
    OverBudget,
    #[error("the host's measurements are too old")]
    StaleMeasurement,
    #[error("the host is not available")]
    Host,
    #[error("the job has changed")]
    Job,
    #[error("the task has changed")]
    Task,
    #[error("not every replica was granted")]
    Incomplete,
    #[error("an earlier command did not go as drafted")]
    Premise,
}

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
