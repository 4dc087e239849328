//! Merging a host's spans per job and window, for the trip up the hierarchy.

use std::collections::BTreeMap;

use tailbound_feed::JobWindow;
use tailbound_model::JobId;
use tailbound_sketch::Summary;

use crate::Piece;

/// Holds spans until their window closes, so that each is sent exactly once.
#[derive(Debug, Default)]
pub struct Deltas {
    unsent: BTreeMap<(u64, JobId), Summary>,
}

impl Deltas {
    /// Adds spans of `job`.
    pub fn add(&mut self, job: JobId, piece: &Piece) {
        self.unsent.entry((piece.second, job)).or_default().merge(&piece.spans);
    }

    /// Takes every span, and closes no window.
    pub fn take_all(&mut self) -> Vec<JobWindow> {
        self.close(u64::MAX - 1, std::iter::empty())
    }

    /// Takes the window `second` and any late spans of earlier ones. `tasks` has the job and the
    /// measured share of each task that ran in it.
    pub fn close(
        &mut self,
        second: u64,
        tasks: impl Iterator<Item = (JobId, f32)>,
    ) -> Vec<JobWindow> {
        let mut coverage = BTreeMap::<(u64, JobId), (u32, f32)>::new();
        for (job, share) in tasks {
            self.unsent.entry((second, job)).or_default();
            let (tasks, measured) = coverage.entry((second, job)).or_default();
            *tasks += 1;
            *measured += share;
        }
        let later = self.unsent.split_off(&(second + 1, JobId(0)));
        let due = std::mem::replace(&mut self.unsent, later).into_iter();
        due.map(|(key @ (second, job), sketch)| {
            let (tasks, measured) = coverage.get(&key).copied().unwrap_or_default();
            JobWindow { job, second, sketch, tasks, measured }
        })
        .collect()
    }
}
