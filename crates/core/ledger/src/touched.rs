//! What differs between two states of one ledger. They share whatever has not changed, so addresses tell.

use std::{collections::BTreeSet, ptr, sync::Arc};

use tailbound_model::JobId;

use crate::{Host, Job, Ledger};

impl Ledger {
    /// A job by name. Two ledgers give the same allocation only if it has not changed between them.
    pub fn shared_job(&self, name: &str) -> Option<&Arc<Job>> {
        self.jobs.get(self.job_ids.get(name)?)
    }

    /// The services of which a replica that was in `earlier` may have changed, or that replica's host.
    pub fn replicas_touched_since(&self, earlier: &Ledger) -> BTreeSet<JobId> {
        let mut leaves = self.hosts.leaves();
        let changed = earlier
            .hosts
            .leaves()
            .filter(|old| !leaves.next().is_some_and(|new| ptr::eq(*old, new)));
        let mut touched = BTreeSet::new();
        for old in changed.flatten() {
            let new = self.hosts.get(old.id.0 as usize);
            if new.is_some_and(|new| Arc::ptr_eq(old, new)) {
                continue;
            }
            let is_same = |new: &&Arc<Host>| {
                new.standing == old.standing && Arc::ptr_eq(&new.hello, &old.hello)
            };
            let now = |id| new.filter(is_same)?.tasks.get(id);
            let tasks = old
                .tasks
                .iter()
                .filter(|(id, it)| !it.batch && !now(*id).is_some_and(|now| Arc::ptr_eq(it, now)));
            touched.extend(tasks.map(|(_, task)| task.job));
        }
        touched
    }
}
