//! One job's tasks that wait for a host, kept as runs so that a million cost no more than one.

use crate::format1::model::TaskId;
use imbl::OrdMap;
use serde::{Deserialize, Serialize};

use crate::format1::HostId;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Queued {
    pub id: TaskId,
    pub index: u32,
    pub failures: u32,
    pub moves: u8,
    pub bound_for: Option<HostId>,
}

impl Queued {
    pub(crate) fn at(index: u32) -> Self {
        Self { id: TaskId(0), index, failures: 0, moves: 0, bound_for: None }
    }

    fn plus(self, offset: u32) -> Self {
        Self { id: TaskId(self.id.0 + u64::from(offset)), index: self.index + offset, ..self }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Queue {
    runs: OrdMap<(bool, TaskId), (Queued, u32)>,
    len: u64,
}

impl Queue {
    pub(crate) fn len(&self) -> u64 {
        self.len
    }

    pub(crate) fn push(&mut self, first: Queued, count: u32) {
        if count > 0 {
            self.runs.insert((first.bound_for.is_none(), first.id), (first, count));
            self.len += u64::from(count);
        }
    }

    pub(crate) fn pop(&mut self) -> Option<Queued> {
        let &(key, (first, count)) = &self.runs.get_min().cloned()?;
        self.runs.remove(&key);
        self.len -= u64::from(count);
        self.push(first.plus(1), count - 1);
        if self.len == 0 {
            // An emptied map keeps its root node, which is larger than the rest of a job.
            self.runs.clear();
        }
        Some(first)
    }
}
