//! What really happened, and what any answer of the history must agree with.

use std::{collections::BTreeMap, ops::Range};

use tailbound_feed::{Window, WindowQuery};
use tailbound_history::{Files, Manifest};
use tailbound_model::JobId;

/// Every task serves this many requests in every second.
pub const PER_TASK: u64 = 10;

/// The requests of one job in some seconds.
#[derive(Clone, Copy, Debug, Default)]
pub struct Requests {
    pub served: u64,
    /// Those that an agent put in a delta.
    pub made: u64,
    /// Those whose host has had a receipt.
    pub confirmed: u64,
    /// Those that a host let go of without one.
    pub dropped: u64,
    /// The task-seconds that no agent can ever report whole.
    pub doubtful: u64,
}

#[derive(Default)]
pub struct Truth(pub BTreeMap<(JobId, u64), Requests>);

impl Truth {
    pub fn at(&mut self, job: JobId, second: u64) -> &mut Requests {
        self.0.entry((job, second)).or_default()
    }

    fn sum(&self, job: JobId, seconds: Range<u64>) -> Requests {
        let each = self.0.range((job, seconds.start)..(job, seconds.end.max(seconds.start)));
        each.fold(Requests::default(), |sum, (_, one)| Requests {
            served: sum.served + one.served,
            made: sum.made + one.made,
            confirmed: sum.confirmed + one.confirmed,
            dropped: sum.dropped + one.dropped,
            doubtful: sum.doubtful + one.doubtful,
        })
    }

    /// Checks the answer of the latest manifest. Once `is_calm`, all that any host still had must have arrived.
    pub fn check(
        &self,
        query: &WindowQuery,
        (manifest, files): (&Manifest, &impl Files),
        is_calm: bool,
    ) -> Result<Vec<Window>, String> {
        let windows = manifest.windows((query, 0), files).map_err(|error| error.to_string())?;
        let mut reached = query.from;
        for window in &windows {
            self.check_unlisted(query.job, reached..window.start, manifest)?;
            reached = window.start + window.seconds;
            let (truth, count) =
                (self.sum(query.job, window.start..reached), window.sketch.count());
            let is_whole = truth.made == truth.served && truth.dropped + truth.doubtful == 0;
            let broken = match () {
                () if count > truth.made => "more requests than were made",
                () if count < truth.confirmed => "fewer requests than were confirmed",
                () if window.coverage == 1.0 && count != truth.served => {
                    "a hole at a coverage of 1"
                }
                () if window.seconds == 1
                    && window.coverage * truth.served as f64 > count as f64 + 1e-9 =>
                {
                    "too high a coverage"
                }
                () if is_calm && count < truth.made - truth.dropped => "not caught up",
                () if is_calm && is_whole && truth.served > 0 && window.coverage < 1.0 => {
                    "all has arrived, and coverage does not say so"
                }
                () => continue,
            };
            let (start, seconds, coverage) = (window.start, window.seconds, window.coverage);
            return Err(format!(
                "{broken}: {query:?} has {count} at {coverage} in {seconds} s from {start}, of {truth:?}"
            ));
        }
        self.check_unlisted(query.job, reached..query.to, manifest)?;
        Ok(windows)
    }

    fn check_unlisted(
        &self,
        job: JobId,
        seconds: Range<u64>,
        manifest: &Manifest,
    ) -> Result<(), String> {
        let settled = seconds.start..seconds.end.min(manifest.settled_until());
        match (self.sum(job, seconds.clone()).confirmed, self.sum(job, settled).served) {
            (0, 0) => Ok(()),
            (0, _) => {
                Err(format!("{job:?} ran in {seconds:?}, and no window shows it as uncovered"))
            }
            _ => Err(format!("{job:?} has no window for the requests confirmed in {seconds:?}")),
        }
    }
}
