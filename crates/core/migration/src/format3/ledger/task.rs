use std::sync::Arc;

use crate::format3::model::{Class, JobId, Resources, TaskId, TaskState, UnixMillis};
use crate::format3::wire::{Phase, TestResult};
use serde::{Deserialize, Serialize};

use crate::format3::ledger::{Host, HostId, Standing, Steady, TaskRef};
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
    pub successor: Option<TaskRef>,
    pub volume: Option<u64>,
    pub phase: Option<Phase>,
    pub restarts: u32,
    pub failures: u32,
    pub moves: u8,
    pub assigned_index: u64,
    pub assigned: Steady,
    pub since: Steady,
    pub since_wall: Option<UnixMillis>,
    pub resized: Option<Steady>,
    pub measurement_age_ms: u32,
    pub trial: Option<Trial>,
}
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Trial {
    Waiting,
    Driven(Steady),
    Done(Arc<TestResult>),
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
    pub fn reference(&self) -> TaskRef {
        TaskRef { host: self.host, task: self.id }
    }
    pub fn state(&self, host: &Host) -> TaskState {
        match self.phase {
            _ if host.standing != Standing::Present => TaskState::Lost,
            Some(Phase::Running { .. }) => TaskState::Running,
            _ => TaskState::Placed,
        }
    }
    pub fn is_ready(&self, host: &Host) -> bool {
        host.standing == Standing::Present && self.was_ready()
    }
    pub fn was_ready(&self) -> bool {
        self.trial.is_none() && self.has_passed_checks()
    }

    fn has_passed_checks(&self) -> bool {
        self.intent == Intent::Run && matches!(self.phase, Some(Phase::Running { ready: true, .. }))
    }
    pub fn is_stopping(&self) -> bool {
        matches!(self.intent, Intent::Stop(_))
    }
    pub fn trouble(&self) -> Option<&str> {
        match &self.phase {
            Some(Phase::Backoff { reason } | Phase::Declined { reason }) => Some(reason),
            Some(Phase::Running { trouble, .. }) => trouble.as_deref().or(match self.trial {
                Some(Trial::Driven(_) | Trial::Done(_)) => Some("it is in its load test"),
                Some(Trial::Waiting) => Some("it waits for its version's load test"),
                None => None,
            }),
            _ => None,
        }
    }
}
