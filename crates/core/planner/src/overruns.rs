//! Which services are over their targets as a whole, going by their merged requests.
//!
//! A host judges a late request in the second in which it became overdue, so only this shows a backlog
//! that is still draining. None of it is logged. Every server keeps it, so that a new leader starts warm.

use std::collections::{BTreeMap, BTreeSet};

use tailbound_model::JobId;
use tailbound_sketch::{Series, Tally};
use tailbound_wire::Shield;

use crate::{Survey, shielding::Shielding};

/// A second is entered once it began this many seconds ago. By then nearly all hosts have reported it.
pub(crate) const LAG_SECONDS: u64 = 3;
/// A server that has fallen further behind than this skips seconds.
const MAX_BACKLOG_SECONDS: u64 = 5;

/// The latest seconds of all services that have a promise.
#[derive(Clone, Debug, Default)]
pub struct Overruns {
    /// How many of the latest seconds in a row were surely over a target, if any was.
    bad_for: BTreeMap<JobId, u32>,
    /// The first fleet second that has not been entered.
    next_second: u64,
    shielding: Shielding,
}

impl Overruns {
    /// The next fleet second to [`Overruns::enter`], if one is due.
    pub fn next_due(&mut self, now_second: u64) -> Option<u64> {
        let last = now_second.saturating_sub(LAG_SECONDS);
        if self.next_second.abs_diff(last) > MAX_BACKLOG_SECONDS {
            self.next_second = last;
        }
        let second = self.next_second;
        self.next_second += u64::from(second <= last);
        (second <= last).then_some(second)
    }

    /// Enters one second of each service's merged `requests`.
    pub fn enter(&mut self, survey: &Survey, requests: impl Fn(JobId) -> Series) {
        let before = std::mem::take(&mut self.bad_for);
        let promised =
            survey.ledger.tended_from(JobId(0)).filter(|job| job.spec().template.promise.is_some());
        let promised = Vec::from_iter(promised.map(|job| job.id));
        let bad = promised.iter().copied().filter(|&id| is_surely_bad(&requests(id)));
        self.bad_for.extend(bad.map(|id| (id, before.get(&id).map_or(1, |seconds| seconds + 1))));
        self.shielding.enter(survey, &self.bad_for.keys().copied().collect(), promised.len());
    }

    /// What all hosts should pace their batch writers for. Only the leader's counts.
    pub fn shield(&self) -> Option<Shield> {
        self.shielding.shield()
    }

    /// The services whose latest two seconds were surely bad, for the [`Fleet`](crate::Fleet).
    pub fn in_breach(&self) -> BTreeSet<JobId> {
        self.bad_for.iter().filter(|it| *it.1 > 1).map(|it| *it.0).collect()
    }
}

fn is_surely_bad(second: &Series) -> bool {
    let requests = second.requests();
    let is_bad = |it: &Tally| {
        it.missed >= it.target.quantile.convincing(requests.promised(it, second.unread()))
    };
    requests.tallies().iter().any(is_bad)
}
