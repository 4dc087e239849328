//! Taking a verdict back when the service goes on suffering without the job.

use std::time::Duration;

use tailbound_model::{Resource, TaskId};
use tailbound_wire::NoticeKind;

use super::{Host, Search, suspects::DISK_HEAVY};
use crate::{cap::Cap, job::Job, notices::Topic};

/// Verdicts this recent fall when the same service turns out to suffer with everything frozen.
const PARDON: Duration = Duration::from_secs(30);
/// Alarms while a job is all but frozen that overturn a verdict on good evidence.
const ALIBIS: u32 = 3;
/// How long thin evidence from a service is ignored once it has proved wrong.
const NOISY: Duration = Duration::from_secs(300);
/// An alibi for a disk user must come after its last writes have been flushed, and soon enough to
/// show that alarms are about as frequent as they were with it.
const DISK_ALIBI: std::ops::Range<Duration> = Duration::from_secs(8)..Duration::from_secs(120);

impl Search {
    /// The victim is in trouble again, which speaks for the jobs that are already cut deeply.
    pub(super) fn accept_alibis(&mut self, host: &mut Host, victim: TaskId) {
        self.accept_disk_alibis(host, victim);
        let job = host.services[&victim].spec.job;
        for cap in host.jobs.values_mut().flat_map(|job| job.caps.values_mut()) {
            let (level, first) = (cap.level(), Cap::first_level(cap.resource));
            let judged = cap.strikes > 0 && !cap.is_on_bytes();
            let Some(hurt) = cap.hurt.as_mut().filter(|hurt| judged && hurt.victim == job) else {
                continue;
            };
            hurt.alibis += u32::from(level <= if hurt.confirmed { first / 4.0 } else { first });
            if hurt.alibis >= if hurt.confirmed { ALIBIS } else { 1 } {
                cap.lift();
                self.lessons(victim).noisy_until = host.now + NOISY;
            }
        }
    }

    /// If the disk was quiet, the jobs that were blamed for it may rise again, by trial.
    fn accept_disk_alibis(&mut self, host: &mut Host, victim: TaskId) {
        let (now, service) = (host.now, &host.services[&victim]);
        let first = Cap::first_level(Resource::Disk);
        let quiet = |job: &Job| {
            !job.has_burst() && (job.used.disk < DISK_HEAVY || job.level() <= 2.0 * first)
        };
        if !host.jobs.values().filter(|job| job.is_present()).all(quiet) {
            return;
        }
        let mut cleared = Vec::new();
        for (&id, job) in host.jobs.iter_mut().filter(|(_, job)| job.is_present()) {
            let Some(cap) = job.caps.get_mut(&Resource::Disk) else { continue };
            // One that has stopped writing by itself may be between two spikes.
            let (strikes, held_back) = (cap.strikes, cap.binds() || cap.level() == 0.0);
            let Some(hurt) = cap.hurt.as_mut().filter(|hurt| hurt.victim == service.spec.job)
            else {
                continue;
            };
            hurt.alibis += u32::from(held_back && DISK_ALIBI.contains(&now.since(hurt.at)));
            // A second trial that has gone the same way stands.
            if (hurt.circumstantial && hurt.alibis >= 1) || (strikes == 1 && hurt.alibis >= 2) {
                cap.set_level(first);
                (cap.hurt, cap.untested, cap.settled) = (None, true, now);
                job.implicated.remove(&Resource::Disk);
                cleared.push(id);
            }
        }
        for id in cleared {
            self.lessons(victim).note_own_trouble(now);
            let name = &service.spec.name;
            let text =
                format!("may rise again, since {name} has the same trouble while it is held");
            host.post(Topic::Restored, NoticeKind::Restored, id, text);
        }
    }

    /// Lifts the caps that were set lately for the sake of `victim`, which suffers without batch work.
    pub(super) fn pardon(&mut self, host: &mut Host, victim: TaskId) {
        let (now, job) = (host.now, host.services[&victim].spec.job);
        for cap in host.jobs.values_mut().flat_map(|job| job.caps.values_mut()) {
            if cap.hurt.is_some_and(|hurt| hurt.victim == job && now.since(hurt.at) < PARDON) {
                cap.lift();
            }
        }
    }
}
