//! What the leader must know to count each delta once, and to miss each task that is not reported.
//!
//! Every seal writes the books whole, so a new leader reads one file and replays nothing.

use std::{
    collections::{HashMap, HashSet},
    ops::Range,
};

use foldhash::fast::FixedState;
use serde::{Deserialize, Serialize};
use tailbound_feed::{Contributor, Vouch};
use tailbound_model::{HostName, Incarnation};

use crate::{
    Counted, Life, MEMORY, Ranges, Receipt,
    calls::Calls,
    debts::{Charges, Debts},
    doubts::Doubts,
    sealer::{SETTLE_SECONDS, STRIDE_SECONDS},
};

/// A host resends only for its last few starts, so none of those is forgotten.
const MAX_STARTS: usize = 4 * tailbound_feed::MAX_STARTS;
/// Beyond so many gaps in one start's deltas, the oldest is given up.
const MAX_GAPS: usize = 256;
/// Beyond so many, the oldest are dropped and their seconds stay uncovered.
const MAX_WAITING_VOUCHES: usize = 1024;

/// One start of a host's agent.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Start {
    incarnation: Incarnation,
    /// No earlier delta will be counted any more.
    floor: u64,
    counted: Ranges,
    /// The seconds that those deltas closed.
    closed: Ranges,
    /// The history's age when it was last heard.
    heard: u64,
    /// Each with the deltas that may hold its second's requests, some of which are still to come.
    waiting: Vec<(Range<u64>, Vouch)>,
}

impl Start {
    fn is_done(&self, sequence: u64) -> bool {
        sequence < self.floor || self.counted.contains(sequence)
    }

    /// The ends of a stretch are not whole. The next delta brings a second's late requests, and a task
    /// that a new agent never saw may have served into its first.
    fn has_whole(&self, seconds: &Range<u64>) -> bool {
        self.closed.covers(seconds.start.saturating_sub(1)..seconds.end.saturating_add(1))
    }

    fn count(&mut self, one: &Contributor, holds: &mut impl FnMut(&Vouch)) {
        let next = one.sequence.saturating_add(1);
        self.counted.insert(one.sequence..next);
        self.waiting.retain(|(needs, vouch)| {
            let is_due = self.counted.covers(needs.clone());
            is_due.then(|| holds(vouch)).is_none()
        });
        // A host makes at most one delta for each second that it closes.
        let closed = one.closes.as_ref().map_or(one.made, |(second, _)| *second);
        for vouch in &one.vouches {
            let first = one.sequence.saturating_sub(closed.saturating_sub(vouch.second)).max(1);
            match self.counted.covers(first..next) {
                true => holds(vouch),
                false => self.waiting.push((first..next, vouch.clone())),
            }
        }
    }

    fn give_up_before(&mut self, sequence: u64) {
        let crowded = self.counted.iter().nth_back(MAX_GAPS).map_or(0, |it| it.start);
        self.floor = self.floor.max(sequence).max(crowded);
        self.counted.forget_before(self.floor);
        self.closed.shrink_to(MAX_GAPS + 1);
        self.waiting.retain(|(needs, _)| {
            self.counted.gaps(needs.clone()).next().is_some_and(|gap| gap.start >= self.floor)
        });
        self.waiting.drain(..self.waiting.len().saturating_sub(MAX_WAITING_VOUCHES));
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
struct Host {
    /// The one that was heard last comes last.
    starts: Vec<Start>,
    debts: Debts,
    calls: Calls,
    #[serde(default)]
    doubts: Doubts,
    /// What its next receipts will say was [`Receipt::heard`].
    #[serde(skip)]
    heard: Vec<(Incarnation, u64)>,
    /// The latest [`Contributor::holds`].
    #[serde(skip)]
    holds: Option<Vec<Incarnation>>,
}

impl Host {
    fn hear(&mut self, one: &Contributor, age: u64) -> &mut Start {
        let incarnation = one.incarnation;
        match (&mut self.holds, &one.holds) {
            (Some(all), Some(more)) => all.extend(more),
            (all, more) => all.clone_from(more),
        }
        match self.heard.iter_mut().find(|(start, _)| *start == incarnation) {
            Some((_, sequence)) => *sequence = one.sequence.max(*sequence),
            None => self.heard.push((incarnation, one.sequence)),
        }
        let start = match self.starts.iter().rposition(|it| it.incarnation == incarnation) {
            Some(at) => self.starts.remove(at),
            None => {
                let (counted, closed, waiting) = Default::default();
                Start { incarnation, floor: 0, counted, closed, heard: 0, waiting }
            }
        };
        self.starts.drain(..self.starts.len().saturating_sub(MAX_STARTS - 1));
        self.starts.push_mut(Start { heard: age, ..start })
    }
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Books {
    /// Its order reaches no count.
    hosts: HashMap<HostName, Host, FixedState>,
}

impl Books {
    /// Takes what an old history has counted of one start.
    pub fn adopt(&mut self, old: Counted) {
        let ((incarnation, host), (counted, closed, waiting)) = (old.sender, Default::default());
        let mut start = Start { incarnation, floor: old.floor, counted, closed, heard: 0, waiting };
        old.sequences.into_iter().for_each(|sequences| start.counted.insert(sequences));
        old.closed.iter().for_each(|&second| start.closed.insert(second..second + 1));
        let host = self.hosts.entry(host).or_default();
        host.starts.push(start);
        if let Some(last) = old.closed.into_iter().max() {
            host.calls.handle_closed(&(last, old.jobs), true);
        }
    }

    /// Goes on from another leader, which had settled the seconds before `until`.
    pub fn resume(&mut self, until: u64) {
        for Host { starts, doubts, .. } in self.hosts.values_mut() {
            for closed in starts.iter().flat_map(|it| it.closed.iter()) {
                let last = (closed.end - 1 > closed.start).then_some(closed.end - 1);
                let ends = last.into_iter().chain([closed.start]).filter(|it| *it >= until);
                ends.for_each(|second| doubts.handle_closed_earlier(second));
            }
        }
    }

    /// Counts all of a bundle's deltas or none, since a merged sketch cannot be taken apart, and says which.
    /// Deltas that were made in the `forgotten` seconds may have been counted by books that are lost.
    pub fn admit(
        &mut self,
        (age, forgotten): (u64, &Range<u64>),
        deltas: &[Contributor],
        charges: &mut Charges,
        mut holds: impl FnMut(&Vouch),
    ) -> bool {
        let mut named = HashSet::with_capacity_and_hasher(deltas.len(), FixedState::default());
        let is_new = deltas.iter().all(|one| {
            let mut starts = self.hosts.get(&one.host).into_iter().flat_map(|host| &host.starts);
            named.insert((&one.host, one.incarnation, one.sequence))
                && !forgotten.contains(&one.made)
                && !starts.any(|it| it.incarnation == one.incarnation && it.is_done(one.sequence))
        });
        for one in deltas {
            let host = match self.hosts.get_mut(&one.host) {
                Some(host) => host,
                None => self.hosts.entry(one.host.clone()).or_default(),
            };
            if let Some(closed) = one.closes.as_ref().filter(|_| is_new) {
                let last = host.starts.last().filter(|it| it.incarnation == one.incarnation);
                let is_newest =
                    last.is_some_and(|it| it.counted.iter().all(|it| it.end <= one.sequence));
                host.calls.handle_closed(closed, is_newest);
            }
            let start = host.hear(one, age);
            let mut whole = [None; 3];
            if is_new {
                start.count(one, &mut holds);
            }
            if let Some((second, _)) = one.closes.as_ref().filter(|_| is_new) {
                start.closed.insert(*second..second.saturating_add(1));
                let near = [second.saturating_sub(1), *second, second.saturating_add(1)];
                whole = near.map(|it| start.has_whole(&(it..it.saturating_add(1))).then_some(it));
            }
            start.give_up_before(match forgotten.contains(&one.made) {
                true => one.sequence.saturating_add(1),
                false => one.kept_from.min(one.sequence),
            });
            if let Some((second, roster)) = one.closes.as_ref().filter(|_| is_new) {
                host.doubts.handle_closed(*second, roster);
            }
            for second in whole.into_iter().flatten() {
                host.debts.pay(second, charges);
                host.doubts.lift(second, charges);
            }
        }
        is_new
    }

    /// The lives of the host's tasks and calls, unless it has reported all of the `stretches` whole, and closed the `newest` seconds.
    pub fn if_late(
        &self,
        (stretches, newest): (&[Range<u64>], &Range<u64>),
        name: &HostName,
        lives: impl IntoIterator<Item = Life>,
    ) -> Vec<Life> {
        let starts = self.starts(name);
        if stretches.iter().all(|seconds| starts.iter().any(|it| it.has_whole(seconds)))
            && starts.iter().any(|it| it.closed.covers(newest.start.saturating_sub(1)..newest.end))
        {
            return Vec::new();
        }
        let mut lives = Vec::from_iter(lives);
        let calls = self.hosts.get(name).into_iter().flat_map(|host| host.calls.lives());
        let unlisted =
            Vec::from_iter(calls.filter(|call| lives.iter().all(|it| it.job != call.job)));
        lives.extend(unlisted);
        lives
    }

    fn starts(&self, name: &HostName) -> &[Start] {
        self.hosts.get(name).map_or(&[], |host| &host.starts)
    }

    /// Notes the host's `lives` in those of the `newest` seconds that it has yet to report. The very last
    /// stands on the host's word, since its next delta is not due.
    pub fn note_awaited(
        &self,
        newest: &Range<u64>,
        (name, lives): (&HostName, &[Life]),
        awaited: &mut Charges,
    ) {
        for second in newest.clone() {
            let needed = second.saturating_sub(1)..newest.end.min(second + 2);
            if !self.starts(name).iter().any(|it| it.closed.covers(needed.clone())) {
                let alive = lives.iter().filter(|life| life.seconds.contains(&second));
                let alive = Vec::from_iter(alive.map(|life| life.job));
                awaited.add(&alive, &(second..second + 1), 1);
                if let Some(host) = self.hosts.get(name) {
                    host.doubts.note_awaited(second, &alive, awaited);
                }
            }
        }
    }

    /// The ledger does not list these.
    pub fn gateways(&self) -> impl Iterator<Item = &HostName> {
        self.hosts.keys().filter(|name| name.is_gateway())
    }

    /// Charges the host with its `lives` in those of the `stretches` of seconds that it has not reported whole.
    pub fn settle(
        &mut self,
        stretches: &[Range<u64>],
        (name, lives): (&HostName, &[Life]),
        charges: &mut Charges,
    ) {
        let starts = self.starts(name);
        let mut whole = Ranges::default();
        for closed in starts.iter().flat_map(|it| it.closed.iter()) {
            whole.insert(closed.start + 1..closed.end - 1);
        }
        let debts = &mut self.hosts.entry(name.clone()).or_default().debts;
        let gaps = stretches.iter().flat_map(|seconds| whole.gaps(seconds.clone()));
        gaps.for_each(|gap| debts.charge(gap, lives, charges));
    }

    /// Ends a seal, once every host is settled: charges the doubts, forgets what no host can send any more, and
    /// yields receipts for the hosts that were heard since the last call.
    pub fn close(&mut self, age: u64, now_second: u64, charges: &mut Charges) -> Vec<Receipt> {
        let unsettled = now_second.saturating_sub(SETTLE_SECONDS)..=now_second + STRIDE_SECONDS;
        let mut receipts = Vec::new();
        self.hosts.retain(|name, host| {
            let holds = host.holds.take();
            for heard in host.heard.drain(..) {
                let mut asked = Vec::from_iter(holds.iter().flatten().copied().chain([heard.0]));
                asked.sort_unstable();
                asked.dedup();
                let done = |asked| {
                    let start = host.starts.iter().rfind(|start| start.incarnation == asked);
                    let mut done = start.map(|it| it.counted.clone()).unwrap_or_default();
                    done.insert(0..start.map_or(0, |it| it.floor));
                    (asked, done)
                };
                let (done, is_for_each_server) =
                    (asked.into_iter().map(done).collect(), holds.is_none());
                receipts.push(Receipt { host: name.clone(), heard, done, is_for_each_server });
            }
            host.doubts.settle(&host.debts, *unsettled.start(), charges);
            host.calls.forget_settled(&unsettled);
            host.starts.retain(|start| age.saturating_sub(start.heard) <= MEMORY);
            host.debts.forget_before(now_second.saturating_sub(MEMORY));
            !host.starts.is_empty() || !host.debts.is_empty()
        });
        receipts
    }
}
