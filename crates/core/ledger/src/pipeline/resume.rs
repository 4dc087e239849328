//! Whether an `apply` starts a run, to resume a pipeline that has failed.

use tailbound_model::{JobId, JobKey, JobSpec, RunState};

use super::{BatchRun, RunTerms};
use crate::{Job, Ledger};

impl BatchRun {
    /// Whether it was for another day, so that it neither calls for a run of the file nor stands for one.
    fn is_backfill(&self) -> bool {
        self.is_apart || self.has_own_values
    }
}

impl Job {
    /// The runs of its file, latest first.
    fn own_runs(&self) -> impl Iterator<Item = &BatchRun> {
        self.runs.iter().rev().filter(|run| !run.is_backfill())
    }
}

impl Ledger {
    /// Whether applying `spec` resumes a pipeline. Either the job's last run was skipped and the jobs
    /// before it have run again, or `spec` mends a job whose failure has had scheduled ones skipped.
    pub fn deserves_another_run(&self, job: &Job, spec: &JobSpec) -> bool {
        let is_resting = job.spec().shape.is_batch() && !job.stopped && job.is_idle();
        is_resting
            && job.own_runs().next().is_some_and(|last| match last.state {
                RunState::Skipped => self.may_catch_up(job, spec, last),
                RunState::Failed => self.mends_a_failure(job, spec, last),
                _ => false,
            })
    }

    fn may_catch_up(&self, job: &Job, spec: &JobSpec, skipped: &BatchRun) -> bool {
        let will_do = |run: &(JobKey, u32)| {
            let is_backfill = |it: &Job| it.run_numbered(run.1).is_some_and(BatchRun::is_backfill);
            self.dead_end(run).is_none()
                && self.with_job(&run.0, is_backfill) != Some(true)
                && skipped.follows.get(&run.0).is_none_or(|it| run.1 >= *it)
        };
        // What passes for a backfill may have been that very day, with a mended file.
        job.runs.iter().all(|run| run.id < skipped.id || run.state != RunState::Succeeded)
            && self.runs_to_follow(spec, &RunTerms::default()).iter().all(will_do)
    }

    fn mends_a_failure(&self, job: &Job, spec: &JobSpec, failed: &BatchRun) -> bool {
        let is_changed = *job.file().spec != *spec
            && job.good_version_of(spec).is_none_or(|it| it.version < failed.version);
        let tries = job.own_runs().take_while(|run| run.state != RunState::Succeeded);
        let first_try = tries.last().unwrap_or(failed).id;
        let was_skipped = |other: &Job| {
            other.runs.last().is_some_and(|run| {
                run.state == RunState::Skipped && run.follows.get(job.name()) >= Some(&first_try)
            })
        };
        is_changed && self.tended_from(JobId(0)).any(was_skipped)
    }
}
