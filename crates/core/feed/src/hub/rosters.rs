//! Which tasks should have reported, so that silence lowers coverage.
//!
//! A host that has not closed a second is taken to have run what it ran when it last closed one.

use std::{collections::BTreeMap, mem};

use serde::{Deserialize, Serialize};
use tailbound_model::{HostName, Incarnation, JobId};

use crate::host::outbox::RETENTION;

/// As long as windows are kept, since a host's return corrects the coverage of its whole absence.
const MEMORY_SECONDS: u64 = 24 * 3600;

/// What a host's latest word shows about earlier seconds, with the job of each task that it ran then.
#[derive(Debug)]
pub(super) enum Lapse {
    /// It was written off after this second, but went on running.
    Away(u64, Vec<JobId>),
    /// This was the last second that its previous agent closed. Spans that came late for it would
    /// have gone up with the next.
    Restarted(u64, Vec<JobId>),
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
struct Roster {
    /// The start of its agent that closed `latest`.
    incarnation: Option<Incarnation>,
    /// The last second in which its tasks were expected, once it has been silent for too long.
    written_off: Option<u64>,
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
    pub fn handle_closed(
        &mut self,
        (host, incarnation): (&HostName, Incarnation),
        second: u64,
        jobs: Vec<JobId>,
    ) -> Option<Lapse> {
        let roster = self.hosts.entry(host.clone()).or_default();
        let shifted = |bits: u64, by: u64| bits.unbounded_shl(by.min(64) as u32);
        if let Some(back) = roster.latest.checked_sub(second) {
            roster.closed |= shifted(1, back);
            return None;
        }
        let restarted = roster.incarnation.replace(incarnation) != Some(incarnation);
        let written_off = roster.written_off.take();
        let lapse = match restarted {
            true => Some(Lapse::Restarted(roster.latest, roster.jobs.clone())),
            false => written_off.map(|second| Lapse::Away(second, roster.jobs.clone())),
        };
        let idle = if roster.jobs.is_empty() { u64::MAX } else { 1 };
        roster.closed = shifted(roster.closed, second - roster.latest) | idle;
        roster.latest = second;
        if written_off.is_some() {
            roster.jobs.clear();
        }
        if roster.jobs != jobs {
            jobs.iter().for_each(|job| *self.tasks.entry(*job).or_default() += 1);
            Self::release(&mut self.tasks, &mem::replace(&mut roster.jobs, jobs));
        }
        lapse
    }

    fn release(tasks: &mut BTreeMap<JobId, u64>, jobs: &[JobId]) {
        for job in jobs {
            match tasks.get_mut(job) {
                Some(count) if *count > 1 => *count -= 1,
                _ => drop(tasks.remove(job)),
            }
        }
    }

    pub fn knows(&self, host: &HostName) -> bool {
        self.hosts.contains_key(host)
    }

    /// How many tasks the job has, by each host's latest word.
    pub fn tasks(&self, job: JobId) -> u64 {
        self.tasks.get(&job).copied().unwrap_or(0)
    }

    /// For each job, the tasks on hosts that have not closed `second`.
    pub fn absent(&self, second: u64) -> BTreeMap<JobId, u64> {
        let mut absent = BTreeMap::new();
        let expected = self.hosts.values().filter(|roster| roster.written_off.is_none());
        expected
            .filter(|roster| !roster.has_closed(second))
            .flat_map(|roster| &roster.jobs)
            .for_each(|job| *absent.entry(*job).or_default() += 1);
        absent
    }

    pub fn forget(&mut self, host: &HostName) {
        if let Some(roster) = self.hosts.remove(host).filter(|one| one.written_off.is_none()) {
            Self::release(&mut self.tasks, &roster.jobs);
        }
    }

    /// A silent host counts against coverage for as long as it could still deliver every window.
    pub fn sweep(&mut self, settled: u64) {
        self.hosts.retain(|_, roster| {
            let silence = settled.saturating_sub(roster.latest);
            if silence > RETENTION.as_secs() && roster.written_off.is_none() {
                roster.written_off = Some(settled);
                Self::release(&mut self.tasks, &roster.jobs);
            }
            silence <= MEMORY_SECONDS
        });
    }
}
