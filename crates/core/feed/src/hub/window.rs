//! What the latency history answers with.

use std::{collections::BTreeMap, ops::Range};

use serde::{Deserialize, Serialize};
use tailbound_model::JobId;
use tailbound_sketch::{Gap, Seen, Series, Summary, Tally, Which};

use super::{Named, Stored, Verdicts};
use crate::Attempts;

/// One job's requests over some whole seconds, merged over all its tasks.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Window {
    /// The first fleet second.
    pub start: u64,
    /// The length: the step, unless the range ends sooner or the seconds have been rolled up.
    pub seconds: u64,
    /// The requests, or the spans.
    pub sketch: Summary,
    /// How many of them were timed at the port.
    pub at_port: u64,
    /// How many count as good or not at all, and may have missed unseen.
    pub unread: u64,
    /// The share of the job's task-seconds that was measured, from 0 to 1.
    pub coverage: f64,
    /// How many task-seconds were measured.
    pub measured: f64,
    /// How its requests fared, second by second.
    pub verdicts: Verdicts,
    /// Whether a host's part of it is overdue.
    pub short: bool,
    /// The seconds that had no request, and no replica ready on a host that this server heard.
    pub unreachable_seconds: u64,
    /// Of a called job: the counts of each second's worst caller, where the other callers contradicted it.
    pub disputed: Box<[Tally]>,
    /// Of a called job: the further requests that proxies refused as a surge.
    #[serde(default)]
    pub refused: u64,
    /// Of a called job: the failed requests that a replica is known to have answered.
    #[serde(default)]
    pub failed_answers: u64,
    /// Only in an [`Account`]: where requests may be in no count.
    #[serde(default)]
    pub gaps: Vec<Gap>,
}

impl Window {
    /// What bounds its misses, if it is from an [`Account`].
    pub fn seen(&self) -> Seen<'_> {
        Seen {
            requests: &self.sketch,
            unread: self.unread,
            failed_answers: self.failed_answers,
            disputed: &self.disputed,
            busy_seconds: self.verdicts.busy_seconds,
            gaps: &self.gaps,
        }
    }

    /// The window that holds `all`. So many task-seconds are `expected` in it, and that is known for the `seen`
    /// share of its seconds.
    pub fn of(
        Range { start, end }: Range<u64>,
        (all, which): (Stored, Which),
        (expected, seen): (u64, f64),
        short: bool,
    ) -> Self {
        let (measured, Stored { cell, verdicts, unreachable, disputed, .. }) =
            (all.measured(which), all);
        let (sketch, at_port, unread) = match which {
            Which::Requests => {
                (cell.series.requests(), cell.series.at_port(), cell.series.unread())
            }
            Which::Spans => (cell.series.spans(), 0, 0),
        };
        Window {
            start,
            seconds: end - start,
            sketch: sketch.clone(),
            at_port,
            unread,
            coverage: (measured / expected.max(1) as f64).min(1.0) * seen,
            measured,
            verdicts,
            unreachable_seconds: unreachable,
            disputed,
            short,
            refused: cell.series.refused(),
            failed_answers: cell.series.failed_answers(),
            gaps: Vec::new(),
        }
    }
}

/// Every promise, and all batch work, over one period.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Account {
    /// The seconds that it covers: those asked for, as far as they are kept and settled, and widened to
    /// whole rollups.
    pub seconds: Range<u64>,
    /// Each promise that ran in them, and then the same under [`crate::called`] for those that routers called.
    pub services: Vec<(JobId, Named, Window)>,
    /// The batch attempts that ended in them.
    pub attempts: Attempts,
}

/// A few recent seconds of some jobs.
#[derive(Debug, Default)]
pub struct Excerpt(pub BTreeMap<JobId, Recent>);

/// One job's part of an [`Excerpt`].
#[derive(Clone, Debug, Default)]
pub struct Recent {
    /// Its requests and spans.
    pub series: Series,
    /// The seconds for which any of its hosts has reported.
    pub seconds: u64,
    /// The share of its task-seconds whose requests were measured.
    pub coverage: f64,
    /// Where requests may be in no count.
    pub gaps: Vec<Gap>,
}

impl Excerpt {
    /// The job's part, which has no coverage if nothing is known of it.
    pub fn of(&self, job: JobId) -> Recent {
        self.0.get(&job).cloned().unwrap_or_default()
    }
}
