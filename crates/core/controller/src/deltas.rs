//! Merging a host's spans per job and window, for the trip up the hierarchy.

use std::collections::BTreeMap;

use tailbound_model::JobId;
use tailbound_sketch::Summary;

use crate::Piece;

/// Spans of one job and window that have not been sent before.
#[derive(Clone, Debug, PartialEq)]
pub struct Delta {
    /// The job.
    pub job: JobId,
    /// The fleet-wide number of the window.
    pub second: u64,
    /// The spans.
    pub spans: Summary,
    /// The job's tasks on this host; 0 for spans that came after their window was sent.
    pub tasks: u32,
    /// The sum over those tasks of the share of each that was measured.
    pub measured: f32,
}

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
    pub fn take_all(&mut self) -> Vec<Delta> {
        self.close(u64::MAX - 1, std::iter::empty())
    }

    /// Takes the window `second` and any late spans of earlier ones. `tasks` has the job and the
    /// measured share of each task that ran in it.
    pub fn close(&mut self, second: u64, tasks: impl Iterator<Item = (JobId, f32)>) -> Vec<Delta> {
        let mut coverage = BTreeMap::<(u64, JobId), (u32, f32)>::new();
        for (job, share) in tasks {
            self.unsent.entry((second, job)).or_default();
            let (tasks, measured) = coverage.entry((second, job)).or_default();
            *tasks += 1;
            *measured += share;
        }
        let later = self.unsent.split_off(&(second + 1, JobId(0)));
        let due = std::mem::replace(&mut self.unsent, later).into_iter();
        due.map(|(key @ (second, job), spans)| {
            let (tasks, measured) = coverage.get(&key).copied().unwrap_or_default();
            Delta { job, second, spans, tasks, measured }
        })
        .collect()
    }
}
