//! What each policy achieved at one slack: whether it held, its score, and the hosts that it saved.

use super::{promises::Windows, work::Work};
use crate::{record::Gathered, trial::Policy};

/// The valid runs of one policy, at one size.
pub(super) struct Entry<'a> {
    pub name: String,
    pub runs: Vec<&'a Gathered>,
    pub work: Work,
}

impl Entry<'_> {
    pub fn policy(&self) -> &Policy {
        &self.runs[0].run.part.policy
    }

    /// Whether it has a verdict there. A rival is told no target, so its runs count for every slack.
    pub fn is_for(&self, slack: f64) -> bool {
        match self.policy() {
            Policy::BatchAlone => false,
            Policy::Tailbound { .. } => self.runs[0].run.slack() == slack,
            _ => true,
        }
    }

    /// One list for all its runs.
    pub fn of_runs<T>(&self, list: fn(&Gathered) -> Vec<T>) -> Vec<T> {
        self.runs.iter().flat_map(|run| list(run)).collect()
    }

    /// The CPU seconds that one block finishes in one run.
    pub fn finished(&self) -> f64 {
        let blocks: usize = self.runs.iter().map(|it| it.run.part.blocks).sum();
        self.work.sum(|kind| kind.finished) / blocks as f64
    }
}

pub(super) struct Verdict<'a> {
    pub entry: &'a Entry<'a>,
    /// For each promised service, its windows and whether it held.
    pub promises: Vec<(Windows, bool)>,
    pub holds: bool,
}

impl<'a> Verdict<'a> {
    /// `slack` is a place among the slacks.
    pub fn new(entry: &'a Entry<'a>, alone: &[&Gathered], slack: usize) -> Self {
        let judge = |(service, _)| {
            let windows = Windows::of(&entry.runs, service, slack);
            (windows, windows.holds(&Windows::of(alone, service, slack)))
        };
        let promises = Vec::from_iter(entry.runs[0].run.scenario.promised().map(judge));
        let refused = entry.runs.iter().any(|run| run.all(|seen| &seen.refusals).next().is_some());
        Self { entry, holds: !refused && promises.iter().all(|(_, holds)| *holds), promises }
    }

    pub fn score(&self) -> Option<f64> {
        if self.holds { self.entry.work.harvest() } else { Some(0.0) }
    }
}

/// What separate pools need.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct Pools {
    /// The hosts of the services.
    pub split: usize,
    pub holds: bool,
    /// What each of the other hosts finishes.
    pub per_host: f64,
}

impl Pools {
    pub fn of(verdict: &Verdict) -> Option<Self> {
        let Policy::Pools(split) = *verdict.entry.policy() else { return None };
        let batch_hosts = verdict.entry.runs[0].run.scenario.hosts.saturating_sub(split);
        let per_host = verdict.entry.finished() / batch_hosts as f64;
        (per_host > 0.0).then_some(Self { split, holds: verdict.holds, per_host })
    }

    /// The smallest split that holds. If none does, the services need more than the largest, and
    /// one more is the least that could do.
    pub fn best(tried: impl Iterator<Item = Self> + Clone) -> Option<Self> {
        let held = tried.clone().filter(|it| it.holds).min_by_key(|it| it.split);
        held.or_else(|| {
            tried.max_by_key(|it| it.split).map(|it| Self { split: it.split + 1, ..it })
        })
    }

    /// How many more than `hosts` they need, to finish as much.
    pub fn hosts_saved(&self, finished: f64, hosts: usize) -> f64 {
        self.split as f64 + finished / self.per_host - hosts as f64
    }
}

#[test]
fn hosts_are_saved_against_the_smallest_pool_that_holds() {
    let pools = |split, holds| Pools { split, holds, per_host: 100.0 };
    let best = Pools::best([pools(4, false), pools(6, true), pools(5, true)].into_iter()).unwrap();
    assert_eq!([300.0, 550.0, 100.0].map(|work| best.hosts_saved(work, 8)), [0.0, 2.5, -2.0]);
    assert_eq!(Pools::best([pools(4, false), pools(5, false)].into_iter()), Some(pools(6, false)));
}
