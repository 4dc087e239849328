//! Which tasks should have reported, so that silence lowers coverage.
//!
//! A host that has not closed a second is taken to have run what it ran when it last closed one.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tailbound_model::{HostName, JobId};

use crate::host::outbox::RETENTION;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
struct Roster {
    /// The latest second that the host closed.
    latest: u64,
    /// Bit `n` is set if it closed the second `n` before that, or had nothing to report then.
    closed: u64,
    jobs: Vec<JobId>,
}

impl Roster {
    fn has_closed(&self, second: u64) -> bool {
        let Some(back) = self.latest.checked_sub(second) else { return false };
        back >= u64::BITS.into() || self.closed >> back & 1 == 1
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Rosters {
    hosts: BTreeMap<HostName, Roster>,
    /// Each job's tasks over all rosters.
    tasks: BTreeMap<JobId, u64>,
}

impl Rosters {
    pub fn handle_closed(&mut self, host: &HostName, second: u64, jobs: Vec<JobId>) {
        let roster = self.hosts.entry(host.clone()).or_default();
        let shifted = |bits: u64, by: u64| bits.unbounded_shl(by.min(64) as u32);
        if let Some(back) = roster.latest.checked_sub(second) {
            roster.closed |= shifted(1, back);
            return;
        }
        let idle = if roster.jobs.is_empty() { u64::MAX } else { 1 };
        roster.closed = shifted(roster.closed, second - roster.latest) | idle;
        roster.latest = second;
        if roster.jobs != jobs {
            jobs.iter().for_each(|job| *self.tasks.entry(*job).or_default() += 1);
            Self::release(&mut self.tasks, &std::mem::replace(&mut roster.jobs, jobs));
        }
    }

    fn release(tasks: &mut BTreeMap<JobId, u64>, jobs: &[JobId]) {
        for job in jobs {
            match tasks.get_mut(job) {
                Some(count) if *count > 1 => *count -= 1,
                _ => drop(tasks.remove(job)),
            }
        }
    }

    /// How many tasks the job has, by each host's latest word.
    pub fn tasks(&self, job: JobId) -> u64 {
        self.tasks.get(&job).copied().unwrap_or(0)
    }

    /// For each job, the tasks on hosts that have not closed `second`.
    pub fn absent(&self, second: u64) -> BTreeMap<JobId, u64> {
        let mut absent = BTreeMap::new();
        let silent = self.hosts.values().filter(|roster| !roster.has_closed(second));
        silent
            .flat_map(|roster| &roster.jobs)
            .for_each(|job| *absent.entry(*job).or_default() += 1);
        absent
    }

    pub fn forget(&mut self, host: &HostName) {
        if let Some(roster) = self.hosts.remove(host) {
            Self::release(&mut self.tasks, &roster.jobs);
        }
    }

    /// A silent host counts against coverage for as long as it could still deliver every window.
    pub fn sweep(&mut self, settled: u64) {
        let gone = |_: &HostName, roster: &mut Roster| {
            settled.saturating_sub(roster.latest) > RETENTION.as_secs()
        };
        for (_, roster) in self.hosts.extract_if(.., gone) {
            Self::release(&mut self.tasks, &roster.jobs);
        }
    }
}
