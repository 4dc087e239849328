//! When a scheduled job last succeeded and last failed, for alerts. Its list of runs is too short to say.

use serde::{Deserialize, Serialize};
use tailbound_model::{JobId, RunState, UnixMillis};

use crate::{Job, Ledger};

/// When a scheduled job's runs last ended, in whatever version.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct LastRuns {
    /// With every task a success.
    pub succeeded: Option<UnixMillis>,
    /// With a task that failed, or skipped.
    pub failed: Option<UnixMillis>,
}

impl Job {
    /// When its runs last ended, if it had a schedule then.
    pub fn last_runs(&self) -> LastRuns {
        self.last_runs.as_deref().copied().unwrap_or_default()
    }
}

impl Ledger {
    /// Notes the end of a run. A backfill is for another day, and says nothing of the schedule's work.
    pub(super) fn note_end_of_run(&mut self, id: JobId, run: u32) {
        let (job, now) = (&self.jobs[&id], Some(self.stamp.wall));
        let counts = job.schedule().is_some() && self.cluster_version() >= 3;
        let run =
            job.run_numbered(run).filter(|run| counts && !run.has_own_values && !run.is_apart);
        let last = match run.map(|run| run.state) {
            Some(RunState::Succeeded) => LastRuns { succeeded: now, ..job.last_runs() },
            Some(RunState::Failed | RunState::Skipped) => {
                LastRuns { failed: now, ..job.last_runs() }
            }
            _ => return,
        };
        self.job_mut(id).last_runs = Some(Box::new(last));
    }
}
