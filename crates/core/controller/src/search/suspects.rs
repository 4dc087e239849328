//! Guessing who harms a service, and through what, from what each of them uses.

use std::time::Duration;

use tailbound_model::{JobId, Mono, Resource};

use crate::{
    cap::{Basis, Cap},
    job::Job,
    service::{Service, View},
};

/// A job that moves this many bytes a second can fill a disk's queue.
pub(super) const DISK_HEAVY: f64 = 2e7;
/// A job's first seconds are all a surge, and are remembered as none.
const NEWCOMER: Duration = Duration::from_secs(15);

/// Why a job is suspected, in rising order of weight.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Clue {
    /// It was running.
    Present,
    /// It has just arrived.
    New,
    /// It has been found guilty before.
    Record,
    /// It makes heavy use of the disk or link that the service waits for.
    Shared,
    /// Its use jumped just before the harm.
    Surge,
    /// It has been found guilty before, and has just got past its cap.
    Burst,
}

#[derive(Clone, Copy, Debug)]
pub(super) struct Suspect {
    pub job: JobId,
    pub resource: Resource,
    pub clue: Clue,
    /// Its level before it was frozen, which a trial returns it to.
    pub goal: f64,
}

impl Suspect {
    /// Judges by the job's use just now, so call it before freezing the job.
    pub fn new(now: Mono, id: JobId, job: &mut Job, victim: &Service, view: &View) -> Self {
        let waits = view.waits;
        let dominates = |wait: Duration| {
            wait * 2 >= waits.total()
                && wait.as_secs_f64() > view.mean
                && view.missed * 4 <= view.requests
        };
        let (resource, shared) = if dominates(waits.link) {
            (Resource::Network, job.peak.is_notable(Resource::Network))
        } else if victim.is_disk_bound() && job.peak.is_notable(Resource::Disk) {
            let known = |cap: &Cap| cap.basis != Basis::Assumed || cap.binds();
            let capped = job.caps.get(&Resource::Disk).is_some_and(known);
            (Resource::Disk, job.peak.disk >= DISK_HEAVY || capped)
        } else if job.peak.disk >= DISK_HEAVY && job.peak.cpu < 0.5 {
            (Resource::Disk, false)
        } else if dominates(waits.run_queue) {
            (Resource::Cpu, false)
        } else {
            (Resource::Cache, false)
        };
        // Both CPU resources use the same knobs, so a job has a cap on one of them at most.
        let capped =
            [Resource::Cpu, Resource::Cache].into_iter().find(|r| job.caps.contains_key(r));
        let by_cpu = matches!(resource, Resource::Cpu | Resource::Cache);
        let resource = capped.filter(|_| by_cpu).unwrap_or(resource);
        let (new, surging) = (now.since(job.changed) < NEWCOMER, job.is_surging(resource));
        let burst = resource == Resource::Disk && job.has_burst();
        let cap = job.cap(resource);
        let clues = [
            (burst, Clue::Burst),
            (surging && !new, Clue::Surge),
            (shared, Clue::Shared),
            (cap.strikes > 0, Clue::Record),
            (new, Clue::New),
        ];
        let clue = clues.into_iter().find(|(holds, _)| *holds).map_or(Clue::Present, |(_, c)| c);
        Self { job: id, resource, clue, goal: cap.level() }
    }

    /// Whether it is suspected of what any running job can do.
    pub fn is_by_cpu(&self) -> bool {
        matches!(self.resource, Resource::Cpu | Resource::Cache)
    }

    /// Whether the measurements point at it, beyond its being there.
    pub fn stands_out(&self) -> bool {
        self.clue >= Clue::Shared
    }
}
