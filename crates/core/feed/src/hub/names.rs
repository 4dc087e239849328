//! The names of the jobs in the history, which outlives the ledger's memory of a stopped job.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tailbound_model::{JobId, JobName, Promise};

use super::slice::Tier;

/// Beyond this, the jobs that stopped longest ago lose their names, and so their place in reports.
const MAX_NAMES: usize = 20_000;
/// A quiet cluster keeps its hours for longer than five weeks.
const KEPT_SECONDS: u64 = 400 * 24 * 3600;

/// A service that the history has, or had, windows of.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Named {
    /// Its name.
    pub name: JobName,
    /// Its latest promise.
    pub promise: Promise,
    /// Earlier windows under its number are another job's, from before a backup was restored.
    pub from: u64,
    /// The start of the last hour in which it was seen.
    seen: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Names(pub BTreeMap<JobId, Named>);

impl Names {
    /// Whether [`Names::note`] would change anything.
    pub fn is_news(&self, now_second: u64, (job, name, promise): Service) -> bool {
        self.0.get(&job).is_none_or(|known| {
            (&known.name, &known.promise, known.seen)
                != (name, promise, Tier::Hour.start(now_second))
        })
    }

    pub fn note(&mut self, now_second: u64, (job, name, promise): Service) {
        let known = self.0.get(&job);
        let from =
            known.map_or(0, |known| if known.name == *name { known.from } else { now_second });
        let seen = Tier::Hour.start(now_second);
        self.0.insert(job, Named { name: name.clone(), promise: promise.clone(), from, seen });
    }

    pub fn sweep(&mut self, now_second: u64) {
        self.0.retain(|_, named| now_second.saturating_sub(named.seen) <= KEPT_SECONDS);
        if let Some(excess) = self.0.len().checked_sub(MAX_NAMES) {
            let mut by_age: Vec<_> = self.0.iter().map(|(job, named)| (named.seen, *job)).collect();
            by_age.sort_unstable();
            by_age[..excess].iter().for_each(|(_, job)| drop(self.0.remove(job)));
        }
    }
}

/// A job that has a promise.
pub type Service<'a> = (JobId, &'a JobName, &'a Promise);
