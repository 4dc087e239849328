//! The change from one of a host's assignments to a later one.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tailbound_model::{TaskId, Version};
use tailbound_wire::{Assignment, TaskAssignment, VolumeId};

/// It names its predecessor, so it can be applied to nothing else.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct AssignmentDiff {
    pub(crate) base: Version,
    pub(crate) version: Version,
    #[serde(with = "tailbound_wire::shared_tasks")]
    changed: BTreeMap<TaskId, TaskAssignment>,
    removed: Vec<TaskId>,
    /// All of them: they are few, and soon done.
    removals: Vec<VolumeId>,
    sources: Vec<VolumeId>,
}

impl AssignmentDiff {
    pub(crate) fn between(old: &Assignment, new: &Assignment) -> Self {
        let changed = new.tasks.iter().filter(|&(id, task)| old.tasks.get(id) != Some(task));
        Self {
            base: old.version,
            version: new.version,
            changed: changed.map(|(id, task)| (*id, task.clone())).collect(),
            removed: old.tasks.keys().filter(|id| !new.tasks.contains_key(id)).copied().collect(),
            removals: new.removals.clone(),
            sources: new.sources.clone(),
        }
    }

    /// The later assignment, if `held` is the earlier one.
    pub(crate) fn apply(self, held: &Assignment) -> Option<Assignment> {
        (held.version == self.base).then(|| {
            let Self { version, removals, sources, .. } = self;
            let mut next = Assignment { version, removals, sources, ..held.clone() };
            self.removed.iter().for_each(|id| drop(next.tasks.remove(id)));
            next.tasks.extend(self.changed);
            next
        })
    }
}
