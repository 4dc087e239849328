//! Finds services that are over target as a whole for two windows in a row.
//!
//! Such a breach can hop between hosts, so that no host sees two bad windows of its own. Each server
//! keeps a few seconds of counts for this alone, so that a floor waits for neither the history nor a quorum.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap, HashSet},
    hash::BuildHasher,
    ops::RangeInclusive,
};

use foldhash::quality::FixedState;
use tailbound_model::{HostName, JobId};
use tailbound_sketch::Tally;

use crate::{Bundle, Cell, Contributor, FloorOrder, callee_of};

/// Orders for a window are repeated until it began this many seconds ago; that is their resend.
const ORDER_SECONDS: u64 = 5;
/// A window that lacks some hosts is judged on the rest once it began this many seconds ago.
const PATIENCE_SECONDS: u64 = 3;
/// The seconds before those that are judged say how many tasks a job has.
const KEPT_SECONDS: u64 = 10;

/// What a verdict needs of a [`Cell`].
#[derive(Debug, Default)]
struct Counts {
    tasks: u64,
    requests: u64,
    unread: u64,
    tallies: Box<[Tally]>,
}

impl Counts {
    fn add(&mut self, cell: &Cell) {
        self.tasks = self.tasks.saturating_add(cell.tasks);
        self.requests = self.requests.saturating_add(cell.series.requests().count());
        self.unread = self.unread.saturating_add(cell.series.unread());
        cell.series.requests().tallies().iter().for_each(|tally| tally.add_to(&mut self.tallies));
    }

    fn is_bad(&self) -> bool {
        self.tallies.iter().any(|tally| {
            let promised = tally.judged.saturating_add(self.unread).min(self.requests);
            tally.target.quantile.breaks_window(tally.missed, promised)
        })
    }
}

#[derive(Debug, Default)]
struct Second {
    /// The order of these two reaches no result.
    jobs: HashMap<JobId, Counts, FixedState>,
    /// A hash of the name of each delta that was made in this second, and has been counted.
    made: HashSet<u64, FixedState>,
    /// The hosts that were over a target.
    bad: BTreeMap<JobId, BTreeSet<HostName>>,
}

/// One server's watch for service-wide breaches.
#[derive(Debug, Default)]
pub struct Breaches(BTreeMap<u64, Second>);

/// A host's second may be ahead of the server's by one. Any later date is from a fast clock.
fn kept(now_second: u64) -> RangeInclusive<u64> {
    now_second.saturating_sub(KEPT_SECONDS)..=now_second.saturating_add(1)
}

impl Breaches {
    /// Counts the recent seconds of a bundle, unless any of its recent deltas has been counted.
    pub fn handle_bundle(&mut self, now_second: u64, bundle: &Bundle) {
        let kept = kept(now_second);
        let name = |one: &Contributor| {
            (one.made, FixedState::default().hash_one((&one.host, one.incarnation, one.sequence)))
        };
        let recent = || bundle.contributors.iter().filter(|one| kept.contains(&one.made));
        let mut names = Vec::from_iter(recent().map(name));
        names.sort_unstable();
        let is_counted = |(made, name): &(u64, u64)| {
            self.0.get(made).is_some_and(|second| second.made.contains(name))
        };
        if names.is_empty() || !names.is_sorted_by(|a, b| a < b) || names.iter().any(is_counted) {
            return;
        }
        for (made, name) in names {
            self.0.entry(made).or_default().made.insert(name);
        }
        for one in recent() {
            for (second, job) in one.bad.iter().filter(|(second, _)| kept.contains(second)) {
                let bad = &mut self.0.entry(*second).or_default().bad;
                bad.entry(*job).or_default().insert(one.host.clone());
            }
        }
        let cells = bundle.cells.range((*kept.start(), JobId(0))..=(*kept.end(), JobId(u64::MAX)));
        for ((second, job), cell) in cells.filter(|((_, job), _)| callee_of(*job).is_none()) {
            self.0.entry(*second).or_default().jobs.entry(*job).or_default().add(cell);
        }
    }

    /// The floors to order. Call it a few times a second.
    pub fn poll(&mut self, now_second: u64) -> BTreeSet<(HostName, FloorOrder)> {
        self.0.retain(|second, _| kept(now_second).contains(second));
        let is_bad = |second: u64, job: JobId| {
            let Some(counts) = self.0.get(&second).and_then(|it| it.jobs.get(&job)) else {
                return false;
            };
            let mut earlier = self.0.range(..second).filter_map(|(_, it)| it.jobs.get(&job));
            let is_complete = earlier.all(|earlier| earlier.tasks <= counts.tasks);
            (is_complete || second.saturating_add(PATIENCE_SECONDS) <= now_second)
                && counts.is_bad()
        };
        let (oldest, mut orders) = (now_second.saturating_sub(ORDER_SECONDS), BTreeSet::new());
        for (&window, Second { bad, .. }) in self.0.range(oldest..) {
            for (&job, hosts) in bad {
                // The hosts' window is the earlier or the later of the two.
                for second in [window, window.saturating_add(1)] {
                    if second > oldest && is_bad(second - 1, job) && is_bad(second, job) {
                        let order = FloorOrder { second, job };
                        orders.extend(hosts.iter().map(|host| (host.clone(), order)));
                    }
                }
            }
        }
        orders
    }
}
