//! A task that has a host.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tailbound_model::{Class, JobId, Resources, TaskId, TaskState, UnixMillis};
use tailbound_wire::{Phase, TestResult};

use crate::{Host, HostId, Standing, Steady, TaskRef};

/// A task from its placement until its end is committed.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Task {
    /// The task.
    pub id: TaskId,
    /// Its job.
    pub job: JobId,
    /// Its host.
    pub host: HostId,
    /// Its position in the job.
    pub index: u32,
    /// Which of the job's templates it runs.
    pub revision: u32,
    /// That template's class.
    pub class: Class,
    /// Whether it runs to completion.
    pub batch: bool,
    /// What it runs with.
    pub size: Resources,
    /// What it holds of the host's budget: nothing for best-effort work, and only the excess over
    /// its predecessor while it waits.
    pub charge: Resources,
    /// What the servers want of it.
    pub intent: Intent,
    /// Whether a replacement was granted so that it can leave its host. Of a standby, whether it is recalled.
    pub leaving: bool,
    /// The task that was granted to follow it. That one may have been ended since.
    pub successor: Option<TaskRef>,
    /// The serial of the folder on its host that holds its volumes.
    pub volume: Option<u64>,
    /// What its host last reported, if anything.
    pub phase: Option<Phase>,
    /// How often its host has restarted it.
    pub restarts: u32,
    /// The retries used by earlier tasks at this position.
    pub failures: u32,
    /// How often those tasks were moved to a better host.
    pub moves: u8,
    /// The log index at which its host was told to run it.
    pub assigned_index: u64,
    /// When that was.
    pub assigned: Steady,
    /// When its phase last changed.
    pub since: Steady,
    /// When its host reported that phase, by the wall clock, which unlike the cluster's own runs on while there is no leader.
    pub since_wall: Option<UnixMillis>,
    /// When it was last resized, if ever.
    pub resized: Option<Steady>,
    /// The age of the host's measurements at the grant.
    pub measurement_age_ms: u32,
    /// Present until its version has passed its load test. It gets no traffic meanwhile.
    pub trial: Option<Trial>,
    /// The services whose breaches its grant allowed for.
    #[serde(default)]
    pub despite: Box<[JobId]>,
    /// Its latest launch, and the microseconds of CPU time for which its team has been charged.
    #[serde(default)]
    pub cpu_counted: (u32, u64),
    /// The id of its run, if it is a batch task.
    #[serde(default)]
    pub run: u32,
}

/// A replica's part in its version's load test.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Trial {
    /// It waits to be chosen, or for the test of another.
    Waiting,
    /// Its host was told to test it, at this time.
    Driven(Steady),
    /// Its host has found this.
    Done(Arc<TestResult>),
}

/// What the servers want of a task.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Intent {
    /// Start when this task of the same job has ended. The host is not told until then.
    Wait(TaskId),
    /// Run.
    Run,
    /// End.
    Stop(Afterwards),
}

/// What follows the end of a stopped task.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Afterwards {
    /// Nothing.
    Nothing,
    /// Best-effort work is queued again, for the given host if there is one.
    Requeue(Option<HostId>),
}

impl Task {
    /// Names this task in a change.
    pub fn reference(&self) -> TaskRef {
        TaskRef { host: self.host, task: self.id }
    }

    /// Its state, given its host.
    pub fn state(&self, host: &Host) -> TaskState {
        match self.phase {
            _ if host.standing != Standing::Present => TaskState::Lost,
            Some(Phase::Running { .. }) => TaskState::Running,
            _ => TaskState::Placed,
        }
    }

    /// Whether it may get traffic. This ends at the commit of a stop, before the host acts.
    pub fn is_ready(&self, host: &Host) -> bool {
        host.standing == Standing::Present && self.was_ready()
    }

    /// Whether it may get traffic by what its host last said, however long ago that was.
    pub fn was_ready(&self) -> bool {
        self.trial.is_none() && self.has_passed_checks()
    }

    /// Whether it could get traffic, load test aside.
    pub fn passes_checks(&self, host: &Host) -> bool {
        host.standing == Standing::Present && self.has_passed_checks()
    }

    fn has_passed_checks(&self) -> bool {
        self.intent == Intent::Run && matches!(self.phase, Some(Phase::Running { ready: true, .. }))
    }

    /// Whether it has been asked to end.
    pub fn is_stopping(&self) -> bool {
        matches!(self.intent, Intent::Stop(_))
    }

    /// What keeps it from running, or from running well, if its host has said.
    pub fn trouble(&self) -> Option<&str> {
        match &self.phase {
            Some(Phase::Backoff { reason } | Phase::Declined { reason }) => Some(reason),
            Some(Phase::Starting) => Some("its process has gone, and its host is starting another"),
            Some(Phase::Running { trouble, .. }) => trouble.as_deref().or(match self.trial {
                Some(Trial::Driven(_) | Trial::Done(_)) => Some("it is in its load test"),
                Some(Trial::Waiting) => Some("it waits for its version's load test"),
                None => None,
            }),
            _ => None,
        }
    }
}
