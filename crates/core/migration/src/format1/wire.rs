//! What hosts reported, and what they were told.

use std::{collections::BTreeMap, sync::Arc};

use serde::{Deserialize, Serialize};

use crate::format1::model::{
    HostName, Incarnation, JobId, JobName, Millicores, Resource, Resources, Secret, TaskId,
    Template,
};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Hello {
    pub host: HostName,
    pub incarnation: Incarnation,
    pub address: String,
    pub capacity: Resources,
    pub labels: BTreeMap<String, String>,
    pub missing_controls: Vec<String>,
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
    Running { pid: Option<u32>, port: u16, ports: BTreeMap<String, u16>, ready: bool },
    Backoff { reason: String },
    Declined { reason: String },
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
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Harm {
    pub culprit: JobId,
    pub victim: JobId,
    pub resource: Resource,
    pub kept: f32,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct TaskAssignment {
    pub job: JobId,
    pub job_name: JobName,
    pub index: u32,
    pub count: u32,
    pub batch: bool,
    pub cpu: Millicores,
    pub template: Arc<Template>,
    pub secrets: BTreeMap<String, Secret>,
    pub desired: Desired,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Desired {
    Run,
    Stop,
}
