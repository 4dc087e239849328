//! Capping a job's use of the disk or link before it has done any harm.
//!
//! Such a cap costs the job nothing until it turns to the resource, and then one trial. Harm that is
//! approached from below shows as lost slack, where harm at full speed breaks a window first.

use std::{collections::BTreeMap, time::Duration};

use tailbound_model::{Mono, Resource};

use crate::{
    cap::{Basis, Cap},
    job::Job,
};

/// How long one culprit's use of the disk or link makes the host wary of every other job's.
const WARINESS: Duration = Duration::from_secs(3600);
/// A job that has passed a trial is not tried again for another job's harm within this long.
const ACQUITTAL: Duration = Duration::from_secs(300);
/// The bytes a second that a job is assumed to want, while no job has shown what the disk can do.
const FAST_DISK: f64 = 2e9;

#[derive(Debug, Default)]
pub(super) struct Precautions {
    /// When a job last did harm through the disk or link, and its unthrottled use of it.
    wary_of: BTreeMap<Resource, (Mono, f64)>,
    /// Set while a service waits for the disk: the share of [`FAST_DISK`] that has proved harmless.
    harmless_disk: Option<f64>,
}

impl Precautions {
    /// Has every job's use of `resource` start low from now on.
    pub fn grow_wary(&mut self, now: Mono, resource: Resource, full: f64) {
        self.wary_of.insert(resource, (now, full));
    }

    /// Notes that a job has used this share of [`FAST_DISK`] and done no harm.
    pub fn note_harmless(&mut self, level: f64) {
        self.harmless_disk.iter_mut().for_each(|harmless| *harmless = harmless.max(level));
    }

    /// Forgets what has expired, and all of it when the last service has left.
    pub fn update(&mut self, now: Mono, any_service: bool, any_waits_for_disk: bool) {
        self.wary_of.retain(|_, (at, _)| now.since(*at) < WARINESS && any_service);
        if any_waits_for_disk {
            self.harmless_disk.get_or_insert(Cap::first_level(Resource::Disk));
        } else if !any_service {
            self.harmless_disk = None;
        }
    }

    /// A job that already uses a resource freely, and was not frozen for it, is left alone.
    pub fn apply(&self, job: &mut Job) {
        for (&resource, &(learned, full)) in &self.wary_of {
            let covered = |cap: &Cap| {
                let acquitted = cap.is_free()
                    && cap.settled > Mono(0)
                    && learned.since(cap.settled) < ACQUITTAL;
                acquitted || (cap.basis != Basis::Assumed && (!cap.is_free() || cap.untested))
            };
            let cap = job.caps.get(&resource);
            let held_back = cap.is_some_and(Cap::is_pressed);
            if !cap.is_some_and(covered) && (held_back || !job.used.is_notable(resource)) {
                job.caps.insert(resource, Cap::precaution(resource, full, Basis::Borrowed));
            }
        }
        let Some(harmless) = self.harmless_disk else { return };
        if harmless < 1.0 && !job.used.is_notable(Resource::Disk) {
            let assumed = || Cap::precaution(Resource::Disk, FAST_DISK, Basis::Assumed);
            job.caps.entry(Resource::Disk).or_insert_with(assumed);
        }
        let assumed = job.caps.get_mut(&Resource::Disk).filter(|cap| cap.basis == Basis::Assumed);
        assumed.into_iter().for_each(|cap| cap.raise_to(harmless));
    }
}
