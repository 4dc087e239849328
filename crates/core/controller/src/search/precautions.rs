//! Capping a job's use of a resource before it has done any harm.
//!
//! Such a cap costs the job nothing until it turns to the resource, and then one trial. Harm that is
//! approached from below shows as lost slack, where harm at full speed breaks a window first.

use std::{collections::BTreeMap, time::Duration};

use tailbound_model::{JobId, Mono, Resource};

use crate::{
    cap::{Basis, Cap},
    job::Job,
};

/// How long one culprit's use of the disk or link makes the host wary of every other job's.
const WARINESS: Duration = Duration::from_secs(3600);
/// What a core does to a cache depends on the job, so the host grows wary of every newcomer's CPU
/// use only while this many jobs have lately done such harm.
const CPU_CULPRITS: usize = 3;
const CPU_WARINESS: Duration = Duration::from_secs(900);
/// A job that has passed a trial is not tried again for another job's harm within this long.
const ACQUITTAL: Duration = Duration::from_secs(300);
/// The bytes a second that a job is assumed to want, while no job has shown what the disk can do.
const FAST_DISK: f64 = 2e9;

#[derive(Debug)]
struct CpuCulprit {
    job: JobId,
    at: Mono,
    /// The cores that it used unthrottled, and those that it was held to.
    full: f64,
    safe: f64,
}

#[derive(Debug, Default)]
pub(super) struct Precautions {
    /// When a job last did harm through the disk or link, and its unthrottled use of it.
    wary_of: BTreeMap<Resource, (Mono, f64)>,
    /// The latest jobs to do harm through the CPU or caches.
    cpu_culprits: Vec<CpuCulprit>,
    /// Set while a service waits for the disk: the share of [`FAST_DISK`] that has proved harmless.
    harmless_disk: Option<f64>,
}

impl Precautions {
    /// Has every job's use of `resource` start low from now on.
    pub fn grow_wary(&mut self, now: Mono, resource: Resource, full: f64) {
        self.wary_of.insert(resource, (now, full));
    }

    /// Notes that `job` has been given `cap` for harm through the CPU or caches.
    pub fn note_cpu_culprit(&mut self, at: Mono, job: JobId, cap: &Cap) {
        let culprit = CpuCulprit { job, at, full: cap.full, safe: cap.full * cap.level() };
        self.cpu_culprits.retain(|other| other.job != job);
        self.cpu_culprits.insert(0, culprit);
        self.cpu_culprits.truncate(CPU_CULPRITS);
    }

    /// Has a job that is about to start rise by trial, if harmful ones keep coming.
    pub fn meet(&self, job: &mut Job) {
        let known = [Resource::Cpu, Resource::Cache].iter().any(|r| job.caps.contains_key(r));
        if self.cpu_culprits.len() < CPU_CULPRITS || known {
            return;
        }
        let culprits = || self.cpu_culprits.iter();
        let full = culprits().map(|culprit| culprit.full).fold(0.0, f64::max);
        let safe = culprits().map(|culprit| culprit.safe / full).fold(0.0, f64::max);
        let mut cap = Cap::precaution(Resource::Cache, full, Basis::Borrowed);
        cap.lower_to((safe / 2.0).max(Cap::least_level(Resource::Cache)));
        job.caps.insert(Resource::Cache, cap);
    }

    /// Notes that a job has used this share of [`FAST_DISK`] and done no harm.
    pub fn note_harmless(&mut self, level: f64) {
        self.harmless_disk.iter_mut().for_each(|harmless| *harmless = harmless.max(level));
    }

    /// Forgets what has expired, and all of it when the last service has left.
    pub fn update(&mut self, now: Mono, any_service: bool, any_waits_for_disk: bool) {
        self.wary_of.retain(|_, (at, _)| now.since(*at) < WARINESS && any_service);
        self.cpu_culprits.retain(|culprit| now.since(culprit.at) < CPU_WARINESS && any_service);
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
