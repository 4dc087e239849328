//! A host and its books.

use std::{collections::BTreeMap, sync::Arc};

use serde::{Deserialize, Serialize};
use tailbound_model::{HostName, Memory, Resources, TaskId};
use tailbound_wire::{Hello, Strays};

use crate::{Steady, Task};

/// A host's position in the ledger, which stays with its name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct HostId(pub u32);

/// Whether a host is heard from.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Standing {
    /// It reports, or fell silent only a short while ago.
    Present,
    /// Silent for too long. Its commitments stay on the books, and its replicas are replaced.
    Lost,
    /// Removed by an operator.
    Forgotten,
}

/// A registered host.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Host {
    /// Its position.
    pub id: HostId,
    /// How its present agent introduced itself. The labels include `host`.
    pub hello: Arc<Hello>,
    /// The log index of that introduction.
    pub registered_index: u64,
    /// When that was.
    pub registered: Steady,
    /// Whether it is heard from.
    pub standing: Standing,
    /// Whether it is being emptied.
    pub draining: bool,
    /// When it last joined, returned from silence or was undrained.
    pub opened: Steady,
    /// The most that may be committed: its capacity, or what is committed if that is more.
    pub budget: Resources,
    /// The sum of its tasks' charges.
    pub committed: Resources,
    /// The sum of its best-effort tasks' sizes.
    pub best_effort: Resources,
    /// When a committed task last came or went.
    pub rearranged: Steady,
    /// Its tasks.
    pub tasks: BTreeMap<TaskId, Arc<Task>>,
    /// The log index at which its assignment last changed.
    pub assignment_index: u64,
    /// The last report applied.
    pub report_sequence: u64,
    /// The log index at which it was last asked to report everything again.
    #[serde(default)]
    pub roll_call: u64,
    /// What its present agent has said since then of processes outside its assignment.
    #[serde(default)]
    pub strays: Option<Strays>,
    /// What is held against it, if anything.
    #[serde(default)]
    pub health: Option<Arc<crate::Health>>,
    /// What the leaders have made of its present silence.
    #[serde(default)]
    pub missed: Option<Missed>,
    /// The batch tasks that wait here for the room of a task of their job. They count as queued.
    #[serde(default)]
    pub standby: BTreeMap<TaskId, Arc<Task>>,
    /// The log index at which its assignment last changed in more than its batch tasks.
    #[serde(default)]
    pub(crate) rewritten_index: u64,
    /// The jobs of the tasks that were given up with it, until it says that it runs no such task.
    #[serde(default)]
    pub written_off: std::collections::BTreeSet<tailbound_model::JobId>,
}

/// A host's silence, as it is handed from one leader to the next.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Missed {
    /// Since when leaders that heard other hosts have had no measurement of this one.
    pub since: Option<Steady>,
    /// Which of its replicas get a stand-in.
    pub stand_ins: StandIns,
    /// Whether the servers or the relays may be the ones that are cut off. Its replicas are then not stopped.
    pub is_doubtful: bool,
}

/// Which replicas of a silent host get a stand-in, if they may run twice.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum StandIns {
    /// Those of promises whose other replicas miss their target.
    #[default]
    IfShort,
    /// Those of every promise, since callers cannot reach the host either.
    Promises,
    /// Those of every service, since the host has had its time.
    All,
}

impl Host {
    /// One that joins `now`, with no budget yet.
    pub(crate) fn new(id: HostId, hello: Arc<Hello>, now: Steady) -> Self {
        Self {
            id,
            hello,
            registered_index: 0,
            registered: now,
            standing: Standing::Present,
            draining: false,
            opened: now,
            budget: Resources::default(),
            committed: Resources::default(),
            best_effort: Resources::default(),
            rearranged: now,
            tasks: BTreeMap::new(),
            assignment_index: 0,
            report_sequence: 0,
            roll_call: 0,
            strays: None,
            health: None,
            missed: None,
            standby: BTreeMap::new(),
            rewritten_index: 0,
            written_off: Default::default(),
        }
    }

    /// Its name.
    pub fn name(&self) -> &HostName {
        &self.hello.host
    }

    /// What can still be committed.
    pub fn free(&self) -> Resources {
        self.budget - self.committed
    }

    /// Memory that is neither committed nor given to best-effort tasks.
    pub fn spare_memory(&self) -> Memory {
        self.free().memory - self.best_effort.memory
    }

    /// Whether new tasks may be placed on it.
    pub fn is_open(&self) -> bool {
        self.standing == Standing::Present && !self.draining
    }
}
