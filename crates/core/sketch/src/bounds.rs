//! The least and the most requests that can have missed a promise, and the verdict that follows.
//!
//! The least is what was seen to miss. The most adds every request whose end was not seen.

use std::cmp::Ordering;

use serde::{Deserialize, Serialize};
use tailbound_model::{Quantile, Target};

use crate::{MAX_TALLIES, Summary, Tally};

/// Nothing limits the traffic of a second that nobody measured. It is taken to be at most this many times
/// the period's mean, or that of the busiest second near it, whichever is more.
const ABOVE_MEAN: f64 = 2.0;
const ABOVE_PEAK: f64 = 1.5;

/// A stretch of time in which some requests may be in no count.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Gap {
    /// How many seconds of the whole service's traffic may have gone unseen.
    pub seconds: f64,
    /// The requests of the busiest second near it.
    pub peak: u64,
}

/// Some misses among some requests, held against the error budget of one quantile.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Spending {
    /// The share of the requests that must be good.
    pub quantile: Quantile,
    /// Those that were late or failed.
    pub missed: u64,
    /// All of them.
    pub requests: u64,
}

impl From<Tally> for Spending {
    fn from(tally: Tally) -> Self {
        Self { quantile: tally.target.quantile, missed: tally.missed, requests: tally.judged }
    }
}

impl Spending {
    /// Whether they are more than the budget allows.
    pub fn is_over(self) -> bool {
        self.quantile.is_over(self.missed, self.requests)
    }

    /// The share that did not miss.
    pub fn good_share(self) -> f64 {
        1.0 - self.missed as f64 / self.requests.max(1) as f64
    }

    /// 1 if none missed, and below 0 if too many did.
    pub fn budget_left(self) -> f64 {
        let millionths = f64::from(1_000_000 - self.quantile.0.min(999_999));
        1.0 - self.missed as f64 / (millionths * self.requests.max(1) as f64 / 1e6)
    }

    fn by_harm(&self, other: &Self) -> Ordering {
        let by_budget = other.budget_left().total_cmp(&self.budget_left());
        self.is_over().cmp(&other.is_over()).then(by_budget)
    }
}

/// What one side, a service's hosts or its callers, saw of a period.
#[derive(Clone, Copy, Debug)]
pub struct Seen<'a> {
    /// The requests that it counted.
    pub requests: &'a Summary,
    /// Those that may have missed unseen, whether or not they are counted.
    pub unread: u64,
    /// Of callers: the failed `requests` that a replica answered. The others may never have arrived.
    pub failed_answers: u64,
    /// Counts among the `requests` that may be the fault of one calling host.
    pub disputed: &'a [Tally],
    /// The seconds that had requests.
    pub busy_seconds: u64,
    /// Where a task or proxy was not measured, or no request could have arrived.
    pub gaps: &'a [Gap],
}

impl Seen<'_> {
    /// The counts for each target, less the disputed ones.
    pub fn undisputed(&self) -> impl Iterator<Item = Tally> {
        let less = |all: &Tally| match self.disputed.iter().find(|it| it.target == all.target) {
            Some(disputed) => Tally {
                judged: all.judged.saturating_sub(disputed.judged),
                over: all.over.saturating_sub(disputed.over),
                missed: all.missed.saturating_sub(disputed.missed),
                ..*all
            },
            None => *all,
        };
        self.requests.tallies().iter().map(less).filter(|tally| tally.judged > 0)
    }

    /// Requests a second, while they came.
    fn rate(&self) -> f64 {
        (self.requests.count() as f64 / self.busy_seconds.max(1) as f64).max(1.0)
    }

    /// The most requests that are in no count, if they came at this mean `rate`.
    fn unseen(&self, rate: f64) -> u64 {
        let most = |gap: &Gap| gap.seconds * (ABOVE_MEAN * rate).max(ABOVE_PEAK * gap.peak as f64);
        self.gaps.iter().map(most).sum::<f64>().round() as u64
    }
}

/// The misses of one promise in one period.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Bounds {
    /// The requests that are known to have missed a target.
    pub least: u64,
    /// Those, and all that may have.
    pub most: u64,
    /// The target with the least budget left, at the hosts or for the callers, if only the least missed.
    pub at_best: Spending,
    /// The same if the most did.
    pub at_worst: Spending,
}

impl Bounds {
    /// For one target, from requests that are `known`, and others that may all have missed.
    pub fn of_target(known: Spending, unknown: Spending) -> Self {
        let missed = known.missed.saturating_add(unknown.missed);
        let requests = known.requests.saturating_add(unknown.requests).max(missed);
        let at_worst = Spending { missed, requests, ..known };
        let at_worst = std::cmp::max_by(known, at_worst, Spending::by_harm);
        Self { least: known.missed, most: missed, at_best: known, at_worst }
    }

    /// For all targets, or `None` if no request was held to one. Callers `may_count_more` than the promise
    /// is about if the job's filter may name a span, which no proxy sees.
    pub fn of(hosts: Seen, callers: Option<Seen>, may_count_more: bool) -> Option<Self> {
        let at_hosts = hosts.requests.tallies().iter().map(|it| Spending {
            requests: hosts.requests.promised(it, hosts.unread),
            ..(*it).into()
        });
        let for_callers = callers.iter().flat_map(Seen::undisputed).map(Spending::from);
        let known = Vec::from_iter(at_hosts.chain(for_callers).filter(|it| it.requests > 0));
        let at_best = known.iter().copied().max_by(Spending::by_harm)?;

        let sides = || [Some(hosts), callers].into_iter().flatten();
        let targets = sides().flat_map(|side| side.requests.tallies()).map(|it| it.target);
        let mut targets = Vec::from_iter(targets);
        targets.sort_unstable_by_key(|it| it.quantile);
        targets.dedup_by_key(|it| it.quantile);
        // Quantiles that were promised one after another have different requests.
        let is_partial = |it: &Target| {
            let tally = hosts.requests.tally_of_quantile(*it);
            hosts.requests.promised(&tally, hosts.unread) < hosts.requests.count()
        };
        let join = if targets.iter().any(is_partial) { u64::saturating_add } else { u64::max };
        let worst = |target| at_worst(target, hosts, callers, may_count_more);
        let worst = Vec::from_iter(targets.into_iter().map(worst));

        let least = sides().map(|side| side.requests.least_missed(side.disputed)).max()?;
        Some(Self {
            least,
            most: worst.iter().map(|it| it.missed).fold(0, join).max(least),
            at_best,
            at_worst: worst.into_iter().chain([at_best]).max_by(Spending::by_harm)?,
        })
    }

    /// True only if the most passes, and false if the least fails. Otherwise it is unknown.
    pub fn kept(&self) -> Option<bool> {
        match (self.at_best.is_over(), self.at_worst.is_over()) {
            (true, _) => Some(false),
            (false, true) => None,
            (false, false) => Some(true),
        }
    }
}

impl Summary {
    /// The misses of the quantile that most missed, less the `disputed` ones.
    fn least_missed(&self, disputed: &[Tally]) -> u64 {
        let less = |it: &Tally| {
            let alike = disputed.iter().filter(|own| own.target.quantile == it.target.quantile);
            let all = self.tally_of_quantile(it.target).missed;
            alike.fold(all, |left, own| left.saturating_sub(own.missed))
        };
        self.tallies().iter().map(less).max().unwrap_or(0)
    }
}

/// The most misses of the quantile of `target`. Nothing says under which of its latencies a gap fell, so
/// they share one budget.
fn at_worst(target: Target, hosts: Seen, callers: Option<Seen>, may_count_more: bool) -> Spending {
    let served = hosts.requests.tally_of_quantile(target);
    let counted = hosts.requests.promised(&served, hosts.unread);
    // A side that was away throughout has no rate of its own, and one TCP connection carries many requests.
    let rate = hosts.rate().max(callers.map_or(0.0, |it| it.rate()));
    let mut unseen = hosts.unseen(rate);
    let (mut missed, mut requests) = (served.missed, counted);
    if let Some(callers) = callers {
        let called = callers.requests.tally_of_quantile(target);
        let unjudged = callers.requests.count().saturating_sub(called.judged);
        // The hosts' misses are the callers' too, but for the requests that only the hosts judged.
        let unanswered = callers.requests.errors().saturating_sub(callers.failed_answers);
        let arrived = called.judged - unanswered.min(called.missed);
        let hosts_alone = served.judged.abs_diff(arrived).saturating_add(unjudged);
        missed = missed.max(called.missed.saturating_add(missed.min(hosts_alone)));
        let most = if may_count_more { counted.saturating_add(called.missed) } else { u64::MAX };
        requests = counted.max(called.judged.min(most));
        unseen = unseen.saturating_add(callers.unseen(rate)).saturating_add(callers.unread);
    }
    // A merge may have dropped the counts of a target.
    let are_dropped = hosts.requests.tallies().len() >= MAX_TALLIES;
    let unread = if are_dropped { hosts.requests.count() } else { hosts.unread };
    let missed = missed.saturating_add(unread).saturating_add(unseen);
    Spending {
        quantile: target.quantile,
        missed,
        requests: requests.saturating_add(unseen).max(missed),
    }
}

#[cfg(test)]
mod tests;
