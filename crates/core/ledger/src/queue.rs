//! One job's tasks that wait for a host, kept as runs so that a million cost no more than one.

use imbl::OrdMap;
use serde::{Deserialize, Serialize};
use tailbound_model::TaskId;

use crate::HostId;

/// A task that waits for a host.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Queued {
    /// The id that it keeps when placed.
    pub id: TaskId,
    /// Its position in the job.
    pub index: u32,
    /// The retries used at this position.
    pub failures: u32,
    /// How often earlier tasks at this position were moved.
    pub moves: u8,
    /// The host that it is being moved to.
    pub bound_for: Option<HostId>,
    /// The id of its run, if it is a batch task.
    #[serde(default)]
    pub run: u32,
}

impl Queued {
    /// A first attempt at position `index`, yet to be given its id.
    pub(crate) fn at(index: u32) -> Self {
        Self { id: TaskId(0), index, failures: 0, moves: 0, bound_for: None, run: 0 }
    }

    fn plus(self, offset: u32) -> Self {
        Self { id: TaskId(self.id.0 + u64::from(offset)), index: self.index + offset, ..self }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Queue {
    /// The first task and the length of each run. Moved tasks sort first, then the oldest.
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

    /// Removes the task at position `index`, if it was queued by itself.
    pub(crate) fn remove_single(&mut self, index: u32) -> Option<Queued> {
        let (&key, _) =
            self.runs.iter().find(|(_, (it, count))| (it.index, *count) == (index, 1))?;
        self.len -= 1;
        self.runs.remove(&key).map(|(task, _)| task)
    }

    /// In the order of dispatch, leaving out ids up to `after` and taking `limit` of each run.
    pub(crate) fn iter(&self, after: TaskId, limit: usize) -> impl Iterator<Item = Queued> {
        self.runs.values().flat_map(move |&(first, count)| {
            let skipped = after.0.saturating_add(1).saturating_sub(first.id.0).min(count.into());
            (skipped as u32..count).take(limit).map(move |offset| first.plus(offset))
        })
    }
}
