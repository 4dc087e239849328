//! The change from one of a host's assignments to a later one.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tailbound_model::{TaskId, Version};
use tailbound_wire::{Amendment, Assignment, Removal, TaskAssignment, VolumeId};

/// It names its predecessor, so it can be applied to nothing else.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct AssignmentDiff {
    pub(crate) base: Version,
    pub(crate) version: Version,
    #[serde(with = "tailbound_wire::shared_tasks")]
    changed: BTreeMap<TaskId, TaskAssignment>,
    removed: Vec<TaskId>,
    /// All of them: they are few, and soon done.
    removals: Vec<Removal>,
    sources: Vec<VolumeId>,
    #[serde(default)]
    roll_call: u64,
    #[serde(default)]
    freeze_batch: bool,
}

impl AssignmentDiff {
    pub(crate) fn between(old: &Assignment, new: &Assignment) -> Self {
        let changed = new.tasks.iter().filter(|&(id, task)| old.tasks.get(id) != Some(task));
        let tasks = Amendment {
            base: old.version,
            version: new.version,
            changed: changed.map(|(id, task)| (*id, task.clone())).collect(),
            removed: old.tasks.keys().filter(|id| !new.tasks.contains_key(id)).copied().collect(),
        };
        Self::of(tasks, new)
    }

    /// The change that made `new`, given that of its tasks.
    pub(crate) fn of(
        Amendment { base, version, changed, removed }: Amendment,
        new: &Assignment,
    ) -> Self {
        let (roll_call, freeze_batch) = (new.roll_call, new.freeze_batch);
        let (removals, sources) = (new.removals.clone(), new.sources.clone());
        Self { base, version, changed, removed, removals, sources, roll_call, freeze_batch }
    }

    /// The later assignment, if `held` is the earlier one.
    pub(crate) fn apply(self, held: &Assignment) -> Option<Assignment> {
        (held.version == self.base).then(|| {
            let Self {
                base,
                version,
                changed,
                removed,
                roll_call,
                freeze_batch,
                removals,
                sources,
            } = self;
            let mut next =
                Assignment { roll_call, freeze_batch, removals, sources, ..held.clone() };
            next.amend(Amendment { base, version, changed, removed });
            next
        })
    }
}
