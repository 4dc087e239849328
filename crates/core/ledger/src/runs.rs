//! What is remembered of a best-effort job once its counters or its tasks have gone.

use serde::{Deserialize, Serialize};
use tailbound_model::{JobId, JobSpec};

use crate::{Job, Ledger, Steady};

/// Enough for a client that looks every few seconds, or has been away for a while.
const KEPT: usize = 16;

/// A spell in which a batch job had work. Runs that overlap are one spell.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct PastRun {
    /// The log index at which the spell before it was closed, or 0.
    pub from: u64,
    /// The log index at which the next began.
    pub until: u64,
    /// Its tasks that succeeded.
    pub succeeded: u64,
    /// Those that failed with no retry left.
    pub failed: u64,
}

impl Job {
    /// Whether a submission of `spec` finds the job there. Only `run` repeats a batch job that was stopped.
    pub fn is_kept_by(&self, spec: &JobSpec) -> bool {
        let is_same = self.spec() == spec || *self.file().spec == *spec;
        !self.stopped || is_same && spec.shape.is_batch() && self.schedule().is_none()
    }
}

impl Ledger {
    /// The latest spells of the job's present version before the one that its counters are of, oldest first.
    pub fn past_runs<'a>(&self, job: &'a Job) -> &'a [PastRun] {
        &job.past_runs
    }

    /// Since when the job has had tasks queued and none on a host, if that is so.
    pub fn starved_since(&self, job: &Job) -> Option<Steady> {
        (job.queued() > 0 && job.live.is_empty()).then_some(job.queued_since.max(job.emptied))
    }

    /// The job's last task has left its host.
    pub(crate) fn note_emptied(&mut self, id: JobId) {
        if self.jobs[&id].queued() > 0 {
            self.job_mut(id).emptied = self.stamp.steady;
        }
    }

    /// Keeps the outcome of an idle job, and clears its counters for the next run.
    pub(crate) fn close_run(&mut self, id: JobId) {
        let (job, until) = (&self.jobs[&id], self.version.index);
        // A new version's run may begin only once the last one's tasks have gone.
        if job.succeeded + job.failed == 0 {
            self.job_mut(id).run = Default::default();
            return;
        }
        let job = self.job_mut(id);
        let mut past = job.past_runs.to_vec();
        let from = past.last().map_or(0, |last| last.until);
        past.push(PastRun { from, until, succeeded: job.succeeded, failed: job.failed });
        job.past_runs = past[past.len().saturating_sub(KEPT)..].into();
        (job.succeeded, job.failed, job.run) = Default::default();
    }
}
