//! The order in which jobs start.

use std::{
    collections::{BTreeMap, btree_map::Entry},
    fmt,
    ops::Deref,
};

use serde::{Deserialize, Serialize};

use crate::{JobKey, JobSpec, state::named};

named! {
    /// How far one run of a batch job has come.
    RunState {
        /// The jobs in its `after` have yet to succeed.
        Waiting = "waiting",
        /// Its tasks are queued or running.
        Running = "running",
        /// Every task succeeded.
        Succeeded = "succeeded",
        /// Every task has ended, and some failed.
        Failed = "failed",
        /// Its job was stopped or replaced first.
        Stopped = "stopped",
        /// It never started, since a run before it did not succeed.
        Skipped = "skipped",
    }
}

impl JobSpec {
    /// The jobs in its `after`.
    pub fn predecessors(&self) -> impl Iterator<Item = JobKey> {
        self.after.iter().map(|name| JobKey::new(&self.name.team_name(), name))
    }

    /// Describes how `after` leads from this job back to itself through the `others`, if it does.
    pub fn cycle<S: Deref<Target = Self>>(
        &self,
        others: impl Fn(&JobKey) -> Option<S>,
    ) -> Option<String> {
        let (mut followers, mut unvisited) = (BTreeMap::<JobKey, JobKey>::new(), vec![None::<S>]);
        while let Some(other) = unvisited.pop() {
            let job = other.as_deref().unwrap_or(self);
            for earlier in job.predecessors() {
                if earlier == self.name {
                    let chain = std::iter::successors(Some(&job.name), |it| followers.get(*it));
                    let mut names = Vec::from_iter(chain.map(JobKey::name));
                    names.reverse();
                    let (names, first) = (names.join(" after "), self.name.name());
                    return Some(format!("{names} after {first} is a cycle, so none could start"));
                }
                if let Entry::Vacant(unseen) = followers.entry(earlier) {
                    unvisited.extend(others(unseen.key()).map(Some));
                    unseen.insert(job.name.clone());
                }
            }
        }
        None
    }
}
