//! Which best-effort jobs were on a host when it cut them all, since the event names none of them.

use std::collections::BTreeSet;

use imbl::OrdMap;
use serde::{Deserialize, Serialize};
use tailbound_model::{Class, JobId};

use crate::{HostId, Ledger};

/// The most events for which that is kept. The oldest make way.
const MAX_KEPT: usize = 50_000;

/// Under each event's position in the log of events.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Bystanders(OrdMap<u64, Vec<JobId>>);

impl Ledger {
    /// Notes that the next event concerns all best-effort work on `host`.
    pub(crate) fn note_bystanders(&mut self, host: HostId) {
        let tasks = self.host(host).tasks.values().filter(|task| task.class == Class::BestEffort);
        let jobs = BTreeSet::from_iter(tasks.map(|task| task.job));
        let kept = &mut self.added.bystanders.0;
        kept.insert(self.events.kept().end, jobs.into_iter().collect());
        if kept.len() > MAX_KEPT {
            *kept = kept.without_min().1;
        }
    }

    /// Whether the event `sequence` concerned all best-effort work on a host where `job` had a task.
    pub fn was_bystander(&self, job: JobId, sequence: u64) -> bool {
        let position = self.added.event_numbers.position(sequence);
        self.added.bystanders.0.get(&position).is_some_and(|jobs| jobs.contains(&job))
    }
}
