use std::{collections::BTreeMap, sync::Arc};

use crate::format3::model::{HostName, Memory, Resources, TaskId};
use crate::format3::wire::Hello;
use serde::{Deserialize, Serialize};

use crate::format3::ledger::{Steady, Task};
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct HostId(pub u32);
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Standing {
    Present,
    Lost,
    Forgotten,
}
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Host {
    pub id: HostId,
    pub hello: Arc<Hello>,
    pub registered_index: u64,
    pub registered: Steady,
    pub standing: Standing,
    pub draining: bool,
    pub opened: Steady,
    pub budget: Resources,
    pub committed: Resources,
    pub best_effort: Resources,
    pub rearranged: Steady,
    pub tasks: BTreeMap<TaskId, Arc<Task>>,
    pub assignment_index: u64,
    pub report_sequence: u64,
}

impl Host {
    pub fn name(&self) -> &HostName {
        &self.hello.host
    }
    pub fn free(&self) -> Resources {
        self.budget - self.committed
    }
    pub fn spare_memory(&self) -> Memory {
        self.free().memory - self.best_effort.memory
    }
    pub fn is_open(&self) -> bool {
        self.standing == Standing::Present && !self.draining
    }
}
