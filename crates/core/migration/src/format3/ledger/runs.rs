use crate::format3::model::JobId;
use imbl::OrdMap;
use serde::{Deserialize, Serialize};

use crate::format3::ledger::{Ledger, Steady};
const KEPT: usize = 16;
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct PastRun {
    pub from: u64,
    pub until: u64,
    pub succeeded: u64,
    pub failed: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Runs {
    pub past: OrdMap<JobId, Vec<PastRun>>,
    emptied: OrdMap<JobId, Steady>,
}

impl Runs {
    pub(crate) fn forget(&mut self, job: JobId) {
        self.past.remove(&job);
        self.emptied.remove(&job);
    }
}

impl Ledger {
    pub(crate) fn note_emptied(&mut self, id: JobId) {
        if self.jobs[&id].queued() > 0 {
            self.added.runs.emptied.insert(id, self.stamp.steady);
        }
    }
    pub(crate) fn close_run(&mut self, id: JobId) {
        let (job, until) = (&self.jobs[&id], self.version.index);
        // A new version's run may begin only once the last one's tasks have gone.
        if job.succeeded + job.failed == 0 {
            self.job_mut(id).run = Default::default();
            return;
        }
        let past = self.added.runs.past.entry(id).or_default();
        let from = past.last().map_or(0, |last| last.until);
        past.push(PastRun { from, until, succeeded: job.succeeded, failed: job.failed });
        past.drain(..past.len().saturating_sub(KEPT));
        let job = self.job_mut(id);
        (job.succeeded, job.failed, job.run) = Default::default();
    }
}
