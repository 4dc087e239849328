//! What any server may ask a host on behalf of a client. Relays can read neither way.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tailbound_model::{Memory, Millicores, TaskId};
use tailbound_sketch::Routes;
use tailbound_wire::{ExecProgress, ExecQuery};

use crate::{LogChunk, LogQuery};

/// A question for a host's agent.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Question {
    /// Part of a task's output.
    Logs(LogQuery),
    /// A step of a command inside a task.
    Exec(Box<ExecQuery>),
    /// What these tasks use now.
    Usage(Vec<TaskId>),
    /// Their requests of so long, by route.
    Routes(Vec<TaskId>, Duration),
}

/// The answer to the [`Question`] of the same name.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "the questions describe them")]
pub enum Answer {
    Logs(LogChunk),
    Exec(ExecProgress),
    Usage(Vec<TaskUse>),
    Routes(RouteReport),
}

/// What one running task uses. A figure is absent if the kernel does not give it.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct TaskUse {
    /// The task.
    pub task: TaskId,
    /// Over [`TaskUse::SAMPLE`].
    pub cpu: Option<Millicores>,
    /// Without page cache that could be dropped.
    pub memory: Option<Memory>,
}

impl TaskUse {
    /// For how long a host watches a task before it answers. It spans whole cycles of a paced job.
    pub const SAMPLE: Duration = Duration::from_millis(300);
}

/// Some tasks' requests by route.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct RouteReport {
    /// How many tasks.
    pub tasks: u32,
    /// The longest time that any of them covers.
    pub period: Duration,
    /// The requests.
    pub routes: Routes,
}

impl RouteReport {
    /// That of one task.
    pub fn of((routes, period): (Routes, Duration)) -> Self {
        Self { tasks: 1, period, routes }
    }
}

impl std::iter::Sum for RouteReport {
    fn sum<I: Iterator<Item = Self>>(reports: I) -> Self {
        let mut all = Self::default();
        for Self { tasks, period, routes } in reports {
            (all.tasks, all.period) = (all.tasks.saturating_add(tasks), all.period.max(period));
            all.routes.merge(&routes);
        }
        all.routes.bound();
        all
    }
}

impl Question {
    /// Whether the host holds its answer until there is news, and itself limits how much it sends.
    pub fn is_held(&self) -> bool {
        matches!(self, Self::Exec(_) | Self::Usage(_))
    }
}
