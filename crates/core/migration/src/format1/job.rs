//! A job across its versions.

use std::{collections::BTreeMap, sync::Arc};

use crate::format1::model::{
    Class, JobId, JobName, JobSpec, Millicores, Resource, Resources, Shape, TaskId, Template,
    UnixMillis,
};
use imbl::OrdMap;
use serde::{Deserialize, Serialize};

use crate::format1::{HostId, Steady, Task, history::Chains, queue::Queue};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Job {
    pub id: JobId,
    pub current: Release,
    pub stable: Option<Release>,
    pub declared_index: u64,
    pub declared: Steady,
    pub rollout: Rollout,
    pub failed_version: Option<FailedVersion>,
    pub stopped: bool,
    pub blocked: Option<String>,
    pub blocked_at: Steady,
    pub moved: Option<Steady>,
    pub live: OrdMap<TaskId, HostId>,
    pub queued_since: Steady,
    pub succeeded: u64,
    pub failed: u64,
    pub scheduled: UnixMillis,
    pub harms: BTreeMap<JobId, KnownHarm>,
    pub sensitive_to: Vec<Resource>,
    pub(crate) templates: BTreeMap<u32, Arc<Template>>,
    pub(crate) queue: Queue,
    pub(crate) finished: Chains,
    pub(crate) ended: Option<Steady>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Release {
    pub version: u32,
    pub revision: u32,
    pub spec: Arc<JobSpec>,
    pub cpu: Millicores,
    pub replicas: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Rollout {
    Rolling,
    RollingBack,
    Complete,
    Failed,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct FailedVersion {
    pub version: u32,
    pub reason: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct KnownHarm {
    pub resource: Resource,
    pub kept: f32,
    pub seen: Steady,
}

impl Job {
    pub(crate) fn name(&self) -> &JobName {
        &self.current.spec.name
    }

    pub(crate) fn spec(&self) -> &JobSpec {
        &self.current.spec
    }

    pub(crate) fn class(&self) -> Class {
        self.spec().template.class
    }

    pub(crate) fn size(&self) -> Resources {
        Resources { cpu: self.current.cpu, memory: self.spec().template.memory }
    }

    pub(crate) fn is_resized(&self) -> bool {
        !self.stopped && self.current.cpu != self.spec().cpu
    }

    pub(crate) fn schedule(&self) -> Option<&str> {
        match &self.spec().shape {
            Shape::Batch { schedule, .. } => schedule.as_deref(),
            Shape::Service { .. } => None,
        }
    }

    pub(crate) fn queued(&self) -> u64 {
        self.queue.len()
    }

    pub(crate) fn is_idle(&self) -> bool {
        self.live.is_empty() && self.queued() == 0
    }

    pub(crate) fn is_current(&self, task: &Task) -> bool {
        task.revision == self.current.revision
            && task.index < self.current.replicas
            && !task.is_stopping()
            && !task.leaving
    }
}
