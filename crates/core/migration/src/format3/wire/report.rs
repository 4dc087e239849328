use std::collections::BTreeMap;

use crate::format3::model::{HostName, Incarnation, JobId, Resource, Resources, TaskId};
use serde::{Deserialize, Serialize};
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Hello {
    pub host: HostName,
    pub incarnation: Incarnation,
    pub address: String,
    pub capacity: Resources,
    pub threads_per_core: Option<f32>,
    pub labels: BTreeMap<String, String>,
    pub missing_controls: Vec<String>,
    #[serde(default)]
    pub virtio: bool,
}
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Report {
    pub host: HostName,
    pub incarnation: Incarnation,
    pub sequence: u64,
    pub tasks: Vec<TaskStatus>,
    pub notices: Vec<(u64, Notice)>,
}
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct TaskStatus {
    pub task: TaskId,
    pub phase: Phase,
    pub restarts: u32,
}
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Phase {
    Running {
        pid: Option<u32>,
        port: u16,
        ports: BTreeMap<String, u16>,
        ready: bool,
        trouble: Option<String>,
    },
    Backoff {
        reason: String,
    },
    Declined {
        reason: String,
    },
    Ended(Ending),
}
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Ending {
    Succeeded,
    Failed(String),
    Stopped,
    Evicted(String),
}
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Notice {
    pub kind: NoticeKind,
    pub job: Option<JobId>,
    pub evidence: String,
}
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum NoticeKind {
    Throttled(Option<JobId>),
    Restored,
    NotBatch,
    Harm(Harm),
    BadSpans,
    Volumes(Box<crate::format3::wire::Inventory>),
    Shaping,
    LoadTested(Box<crate::format3::wire::TestResult>),
    Holdings(Box<crate::format3::wire::Holdings>),
    Counted(Box<(crate::format3::wire::VolumeId, crate::format3::wire::Count)>),
}
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Harm {
    pub culprit: JobId,
    pub victim: JobId,
    pub resource: Resource,
    pub kept: f32,
}
