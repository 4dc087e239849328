//! Runs that were asked for with values of their own, as by `run --set`. They make no version.
//!
//! A job's tasks share one queue, which goes by [`Job::current`]. So such a run's specification stands in
//! there, under the present version's number, and the job's file is set aside until a run needs it.

use std::sync::Arc;

use tailbound_model::{JobId, JobSpec, Shape};

use super::Occasion;
use crate::{
    Cause, Conflict, Declaration, Event, EventKind, Job, Ledger, Refusal, Release, Rollout,
    VersionNote,
};

/// Set in the revision of such a run. Every other revision is named after a version.
const OF_A_RUN: u32 = 1 << 31;

impl Job {
    /// Its present version as it was applied. A job that only `run --set` has made has its latest run's.
    pub fn file(&self) -> &Release {
        self.file.as_deref().unwrap_or(&self.current)
    }

    /// Whether `spec` is what its latest run was asked for with, and was never applied.
    pub fn has_only_run(&self, spec: &JobSpec) -> bool {
        self.current.is_of_a_run && self.schedule().is_none() && self.spec() == spec
    }

    /// The id of the latest run of its file, if a later one had values of its own.
    pub(super) fn run_of_file(&self) -> Option<u32> {
        let own = self.runs.iter().rfind(|run| !run.is_apart)?;
        (self.runs.last()?.is_apart && self.restarted_run().is_none()).then_some(own.id)
    }
}

impl Ledger {
    /// Whether `run --set` leaves a job's version alone.
    pub fn keeps_values_in_runs(&self) -> bool {
        self.cluster_version() >= 4
    }

    /// Whether `declaration` asks for a run with values of its own.
    pub(crate) fn has_own_values(&self, declaration: &Declaration) -> bool {
        self.keeps_values_in_runs() && declaration.terms.alongside
    }

    /// Starts such a run of a batch job that is not stopped.
    pub(crate) fn run_with_values(&mut self, id: JobId, declaration: &Declaration) {
        self.job_mut(id).unshrink();
        self.open_repeat(id);
        let job = &self.jobs[&id];
        let mut spec = JobSpec::clone(&declaration.spec);
        // When the job runs is its file's business.
        if let Shape::Batch { schedule, .. } = &mut spec.shape {
            *schedule = job.schedule().map(Into::into);
            spec.time_zone.clone_from(&job.spec().time_zone);
        }
        let same =
            [&job.current, job.file()].into_iter().find(|it| it.spec.template == spec.template);
        let run = job.runs.last().map_or(1, |last| last.id + 1);
        let release = Release {
            revision: same.map_or(OF_A_RUN | run, |it| it.revision),
            spec: Arc::new(spec),
            cpu: declaration.cpu,
            replicas: declaration.replicas,
            is_of_a_run: true,
            ..job.current.clone()
        };
        let file = Some(job.file()).filter(|it| !it.is_of_a_run).cloned().map(Box::new);
        self.set_release(id, release, file);
        self.start_run(id, Occasion::Request, &declaration.terms);
    }

    /// Refuses a run of the job's file that could not share a queue with its unfinished runs.
    pub(crate) fn check_file_alongside(&self, job: &Job) -> Result<(), Refusal> {
        match &job.file {
            Some(file) if !job.is_idle() => job.check_alongside(&file.spec),
            _ => Ok(()),
        }
    }

    /// Has the job's next run be of its file.
    pub(crate) fn put_file_back(&mut self, id: JobId) {
        if let Some(file) = self.jobs[&id].file.clone() {
            self.set_release(id, *file, None);
        }
    }

    fn set_release(&mut self, id: JobId, release: Release, file: Option<Box<Release>>) {
        let job = self.job_mut(id);
        let bytes_before = job.spec_bytes();
        if job.is_idle() && job.spec().template != release.spec.template {
            job.lengths = Default::default();
        }
        (job.current, job.file) = (release, file);
        self.keep_templates_in_use(id);
        let job = self.job_mut(id);
        job.templates.insert(job.current.revision, job.spec().template.clone());
        self.recount_spec_bytes(id, bytes_before);
    }

    /// Makes what the job's latest run was asked for with its file, and does not run it again. Returns
    /// whether that is a new version.
    pub(crate) fn adopt_run(&mut self, id: JobId, changes: &Arc<str>) -> Result<bool, Conflict> {
        let job = self.job(id).filter(|job| job.current.is_of_a_run).ok_or(Conflict::Job)?;
        let (cluster_version, stamp, index) =
            (self.cluster_version(), self.stamp, self.version.index);
        let (bytes_before, by) = (job.spec_bytes(), self.events.by.clone());
        let job = self.job_mut(id);
        job.unshrink();
        let (before, next) = (job.file.take(), job.latest_version() + 1);
        job.current.is_of_a_run = false;
        if let Some(before) = &before {
            let ran_badly = job.has_only_failed(before.version);
            job.keep_as_good(Release { ran_badly, ..*before.clone() }, cluster_version);
            (job.current.version, job.declared_index, job.declared) = (next, index, stamp.steady);
            job.add_note(VersionNote {
                version: next,
                time: stamp.wall,
                by,
                cause: Cause::Submit,
                restores: None,
                changes: changes.clone(),
                rollout: Rollout::Complete,
                failure: None,
                promoted: false,
                passed_over: next - before.version - 1,
                has_served: false,
            });
        }
        let version = job.current.version;
        if let Some(run) = Arc::make_mut(&mut job.runs).last_mut() {
            (run.version, run.is_apart) = (version, false);
        }
        if before.is_some() {
            let event = Event::new(EventKind::Submitted).job(job.name());
            self.record(event.because(&*format!("version {version}, which has been run already")));
        }
        self.recount_spec_bytes(id, bytes_before);
        self.index_job(id);
        Ok(before.is_some())
    }
}
