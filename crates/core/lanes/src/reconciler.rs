//! Looks over every service for the admission lane, so that clients never wait behind the search.

use tailbound_model::JobId;
use tailbound_planner::{Planner, Tenure};

use crate::{Outlook, begin_draft};

/// Nearly all visits find nothing to do, and one to a large service takes milliseconds. The reconciler
/// makes them on a draft that it throws away, and names the jobs that needed something. The
/// admission lane then decides those again, in order with everything else that grants room.
pub struct Reconciler {
    tenure: Tenure,
    planner: Planner,
}

impl Reconciler {
    /// The same seed and inputs give the same decisions.
    pub fn begin(tenure: Tenure, seed: u64) -> Self {
        Self { tenure, planner: Planner::new(seed) }
    }

    /// Makes the next stretch of its round. A job that is not tended is named again in the next.
    pub fn search(&mut self, outlook: &impl Outlook) -> Vec<JobId> {
        let mut draft = begin_draft(self.tenure, outlook);
        self.planner.reconcile(&mut draft, &outlook.fleet(), outlook.now())
    }

    /// Whether a job that the search has just named should go ahead of those that need only routine steps.
    pub fn is_pressing(&self, job: JobId) -> bool {
        self.planner.is_pressing(job)
    }
}
