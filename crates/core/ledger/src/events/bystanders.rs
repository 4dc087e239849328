//! Which best-effort jobs were on a host when it cut them all, since the event names none of them.

use std::collections::BTreeSet;

use imbl::OrdMap;
use serde::{Deserialize, Serialize};
use tailbound_model::{Class, JobId};

use crate::{HostId, Ledger};

/// The most events for which that is kept. The oldest make way.
const MAX_KEPT: usize = 50_000;
/// The most jobs that one event names.
const MAX_NAMED: usize = 8;

/// Under each event's position in the log of events.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Bystanders(OrdMap<u64, Vec<JobId>>);

impl Ledger {
    fn best_effort_jobs(&self, host: HostId) -> BTreeSet<JobId> {
        let tasks = self.host(host).tasks.values().filter(|task| task.class == Class::BestEffort);
        tasks.map(|task| task.job).collect()
    }

    /// The jobs that a cut of all best-effort work on `host` holds back, to lead an event's reason.
    pub(crate) fn name_bystanders(&self, host: HostId) -> String {
        let jobs = self.best_effort_jobs(host);
        let names = jobs.iter().filter_map(|id| Some(self.mention(self.job(*id)?.name())));
        let names = Vec::from_iter(names.take(MAX_NAMED)).join(", ");
        match jobs.len() {
            0 => String::new(),
            1 => format!("best-effort job {names}: "),
            2..=MAX_NAMED => format!("best-effort jobs {names}: "),
            all => format!("best-effort jobs {names} and {} more: ", all - MAX_NAMED),
        }
    }

    /// Notes that the next event concerns all best-effort work on `host`.
    pub(crate) fn note_bystanders(&mut self, host: HostId) {
        let jobs = self.best_effort_jobs(host);
        let kept = &mut self.bystanders.0;
        kept.insert(self.events.kept().end, jobs.into_iter().collect());
        if kept.len() > MAX_KEPT {
            *kept = kept.without_min().1;
        }
    }

    /// Whether the event `sequence` concerned all best-effort work on a host where `job` had a task.
    pub fn was_bystander(&self, job: JobId, sequence: u64) -> bool {
        let position = self.event_numbers.position(sequence);
        self.bystanders.0.get(&position).is_some_and(|jobs| jobs.contains(&job))
    }
}
