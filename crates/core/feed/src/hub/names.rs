//! The names of the jobs in the history, which outlives the ledger's memory of a stopped job.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tailbound_model::{JobId, JobKey, Promise};

use super::Tier;
use crate::callee_of;

/// Beyond this, names go once their windows are past being kept. A quiet cluster keeps those longer.
const MANY_NAMES: usize = 20_000;
/// Beyond this, the jobs that stopped longest ago lose their names, and so their place in reports.
const MAX_NAMES: usize = 200_000;

/// A service that the history has, or had, windows of.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Named {
    /// Its name.
    pub name: JobKey,
    /// Its latest promise.
    pub promise: Promise,
    /// Earlier windows under its number are another job's, from before a backup was restored.
    pub from: u64,
    /// The start of the last hour in which it was seen.
    seen: u64,
}

impl Named {
    /// It has not run from this second on.
    pub fn until(&self) -> u64 {
        Tier::Hour.seconds(self.seen).end
    }
}

/// Every service that the history has windows of.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Names(pub BTreeMap<JobId, Named>);

impl Names {
    /// The job whose requests a cell's number stands for, as its hosts or its callers saw them.
    pub fn of_cell(&self, number: JobId) -> Option<&Named> {
        self.0.get(&callee_of(number).unwrap_or(number))
    }

    /// Whether [`Names::note`] would change anything.
    pub fn is_news(&self, now_second: u64, (job, name, promise): Service) -> bool {
        self.0.get(&job).is_none_or(|known| {
            (&known.name, &known.promise, known.seen)
                != (name, promise, Tier::Hour.start(now_second))
        })
    }

    /// The service runs in this second.
    pub fn note(&mut self, now_second: u64, (job, name, promise): Service) {
        let known = self.0.get(&job);
        let from =
            known.map_or(0, |known| if known.name == *name { known.from } else { now_second });
        let seen = Tier::Hour.start(now_second);
        self.0.insert(job, Named { name: name.clone(), promise: promise.clone(), from, seen });
    }

    /// Drops no name that was seen in the hour of `lived` or the one before.
    pub fn sweep(&mut self, lived: u64) {
        for (most, age) in [(MANY_NAMES, Tier::Hour.kept()), (MAX_NAMES, 0)] {
            let Some(excess) = self.0.len().checked_sub(most) else { return };
            let is_old = |seen: u64| seen + 2 * Tier::Hour.length() + age < lived;
            let all = self.0.iter().map(|(job, named)| (named.seen, *job));
            let mut old: Vec<_> = all.filter(|(seen, _)| is_old(*seen)).collect();
            old.sort_unstable();
            old.iter().take(excess).for_each(|(_, job)| drop(self.0.remove(job)));
        }
    }
}

/// A job that has a promise.
pub type Service<'a> = (JobId, &'a JobKey, &'a Promise);

#[test]
fn names_last_as_long_as_their_windows_however_many_there_are() {
    let (mut names, now) = (Names::default(), 1_800_000_000);
    let (name, promise) = ("web".parse().unwrap(), Promise { targets: Vec::new(), rate: 1 });
    (0..21_000).for_each(|job| names.note(now, (JobId(job), &name, &promise)));
    let left = [0, 30, 40].map(|days| {
        names.sweep(now + days * 24 * 3600);
        names.0.len()
    });
    assert_eq!(left, [21_000, 21_000, MANY_NAMES]);
}
