//! A task that has a host.

use crate::format1::model::{Class, JobId, Resources, TaskId, TaskState};
use crate::format1::wire::Phase;
use serde::{Deserialize, Serialize};

use crate::format1::{Host, HostId, Standing, Steady, TaskRef};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Task {
    pub id: TaskId,
    pub job: JobId,
    pub host: HostId,
    pub index: u32,
    pub revision: u32,
    pub class: Class,
    pub batch: bool,
    pub size: Resources,
    pub charge: Resources,
    pub intent: Intent,
    pub leaving: bool,
    pub phase: Option<Phase>,
    pub restarts: u32,
    pub failures: u32,
    pub moves: u8,
    pub assigned_index: u64,
    pub assigned: Steady,
    pub since: Steady,
    pub resized: Option<Steady>,
    pub measurement_age_ms: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Intent {
    Wait(TaskId),
    Run,
    Stop(Afterwards),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Afterwards {
    Nothing,
    Requeue(Option<HostId>),
}

impl Task {
    pub(crate) fn reference(&self) -> TaskRef {
        TaskRef { host: self.host, task: self.id }
    }

    pub(crate) fn state(&self, host: &Host) -> TaskState {
        match self.phase {
            _ if host.standing != Standing::Present => TaskState::Lost,
            Some(Phase::Running { .. }) => TaskState::Running,
            _ => TaskState::Placed,
        }
    }

    pub(crate) fn is_ready(&self, host: &Host) -> bool {
        host.standing == Standing::Present
            && self.intent == Intent::Run
            && matches!(self.phase, Some(Phase::Running { ready: true, .. }))
    }

    pub(crate) fn is_stopping(&self) -> bool {
        matches!(self.intent, Intent::Stop(_))
    }
}
