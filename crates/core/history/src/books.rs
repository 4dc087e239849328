//! What the leader must know to count each delta once, and to miss each task that is not reported.
//!
//! They keep all that a host may still send, however much that is. What is stored of a host changes only by an
//! [`Entry`], which goes into the next of the [`Pages`].

use std::{
    collections::{BTreeSet, HashMap, HashSet},
    mem,
    ops::Range,
};

use bytes::Bytes;
use foldhash::fast::FixedState;
use serde::{Deserialize, Serialize};
use tailbound_feed::{Contributor, Vouch};
use tailbound_model::{HostName, Incarnation};

use crate::{
    Counted, File, Files, Life, MEMORY, Ranges, Receipt, Unreadable,
    calls::Calls,
    debts::{Charges, Debts},
    doubts::Doubts,
    pages::{self, Entry, Pages},
    sealer::{SETTLE_SECONDS, STRIDE_SECONDS},
    start::{Start, needs},
    waiting::{Group, share},
};

/// Beyond so many, the oldest start that the host no longer holds is forgotten.
const MAX_STARTS: usize = 4 * tailbound_feed::MAX_STARTS;
/// [`Start::heard`] may be out of date by this much, which [`MEMORY`] allows for.
const HEARD_WITHIN_SECONDS: u64 = 256;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Host {
    /// The one that was heard last comes last.
    pub starts: Vec<Start>,
    pub debts: Debts,
    calls: Calls,
    #[serde(default)]
    pub doubts: Doubts,
    /// The history's age and the fleet second at its last [`Entry::Swept`].
    swept: (u64, u64),
    /// What the pages call it, or 0 until one has it.
    #[serde(skip)]
    pub number: u64,
    /// The deltas that have come since the last seal, whether or not they were counted.
    #[serde(skip)]
    heard: Vec<(Incarnation, u64)>,
    /// The latest [`Contributor::holds`].
    #[serde(skip)]
    holds: Option<Vec<Incarnation>>,
}

impl Host {
    /// Yields the vouches that now hold.
    pub fn apply(&mut self, entry: Entry) -> Vec<Group> {
        match (entry, self.starts.last_mut()) {
            (Entry::Counted(sequence, closes), Some(start)) => {
                closes.into_iter().for_each(|second| self.calls.reach(second));
                return start.count(sequence, closes);
            }
            (Entry::Waits(needs, second, shares), Some(start)) => {
                start.waiting.insert(needs, second, shares);
            }
            (Entry::GivenUp(sequence), Some(start)) => start.give_up_before(sequence),
            (Entry::Counted(..) | Entry::Waits(..) | Entry::GivenUp(_), None) => {}
            (Entry::Heard(incarnation, age), _) => {
                let at = self.starts.iter().rposition(|it| it.incarnation == incarnation);
                let start = at.map_or_else(|| Start::new(incarnation), |at| self.starts.remove(at));
                self.starts.push(Start { heard: age, ..start });
            }
            (Entry::Forgotten(start), _) => self.starts.retain(|it| it.incarnation != start),
            (Entry::Calls(calls), _) => self.calls = calls,
            (Entry::Owes(seconds, jobs), _) => self.debts.owe(seconds, jobs),
            (Entry::Doubted(second, jobs), _) => self.doubts.charge(second, jobs, &self.debts),
            (Entry::Paid(second), _) => {
                self.debts.pay(second);
                self.doubts.lift(second);
            }
            (Entry::Swept(before, now), _) => {
                self.starts.iter_mut().for_each(|start| start.closed.forget_before(before));
                self.debts.forget_before(before);
                self.doubts.keep_owed(&self.debts);
                self.swept = now;
            }
        }
        Vec::new()
    }

    /// Call it once the host has been read from a file.
    pub fn share_lists(&mut self) {
        self.debts.share_lists();
        self.doubts.share_lists(&self.debts);
    }

    pub fn is_empty(&self) -> bool {
        self.starts.is_empty() && self.debts.is_empty()
    }

    fn enter(&mut self, pages: &mut Pages, entry: Entry) -> Vec<Group> {
        pages.note(self.number, &entry);
        self.apply(entry)
    }

    fn last(&self) -> &Start {
        self.starts.last().expect("the host has been heard")
    }

    /// Makes the start of `one` the last.
    fn hear(&mut self, pages: &mut Pages, one: &Contributor, age: u64) {
        match (&mut self.holds, &one.holds) {
            (Some(all), Some(more)) => all.extend(more),
            (all, more) => all.clone_from(more),
        }
        self.heard.push((one.incarnation, one.sequence));
        let last = self.starts.last().filter(|it| it.incarnation == one.incarnation);
        if last.is_none_or(|it| age.saturating_sub(it.heard) >= HEARD_WITHIN_SECONDS) {
            self.enter(pages, Entry::Heard(one.incarnation, age));
        }
        if self.starts.len() > MAX_STARTS {
            let held = self.holds.iter().flatten().take(MAX_STARTS - 1);
            let mut starts = self.starts.iter().map(|it| it.incarnation);
            if let Some(start) = starts.find(|start| held.clone().all(|it| it != start)) {
                self.enter(pages, Entry::Forgotten(start));
            }
        }
    }

    fn give_up_before(&mut self, pages: &mut Pages, sequence: u64) {
        if !self.last().is_done_before(sequence) {
            self.enter(pages, Entry::GivenUp(sequence));
        }
    }

    fn count(
        &mut self,
        pages: &mut Pages,
        (mut one, age): (Contributor, u64),
        charges: &mut Charges,
        holds: &mut impl FnMut(&Vouch),
    ) {
        let last = self.starts.last().filter(|it| it.incarnation == one.incarnation);
        let is_newest = last.is_some_and(|it| {
            it.counted.iter().next_back().is_none_or(|it| it.end <= one.sequence)
        });
        if one.closes.as_ref().is_some_and(|closed| self.calls.handle_closed(closed, is_newest)) {
            self.enter(pages, Entry::Calls(self.calls.clone()));
        }
        self.hear(pages, &one, age);
        let closes = one.closes.as_ref().map(|(second, _)| *second);
        let released = self.enter(pages, Entry::Counted(one.sequence, closes));
        released.iter().flat_map(Group::vouches).for_each(|vouch| holds(&vouch));
        self.give_up_before(pages, one.kept_from.min(one.sequence));
        one.vouches.sort_by_key(|vouch| vouch.second);
        for vouches in one.vouches.chunk_by(|a, b| a.second == b.second) {
            let (second, start) = (vouches[0].second, self.last());
            let needs = needs(&one, second);
            if start.counted.covers(needs.clone()) {
                vouches.iter().for_each(&mut *holds);
            } else if start.may_count(&needs) {
                let shares = start.waiting.shortened(&needs, vouches.iter().map(share).collect());
                self.enter(pages, Entry::Waits(needs, second, shares));
            }
        }
        let Some((second, roster)) = one.closes else { return };
        self.doubts.handle_closed(second, roster);
        for second in [second.saturating_sub(1), second, second.saturating_add(1)] {
            let seconds = second..second.saturating_add(1);
            if self.last().has_whole(&seconds) {
                self.doubts.handle_whole(second, charges);
                if !self.debts.at(second).is_empty() {
                    charges.add(self.debts.at(second), &seconds, -1);
                    self.enter(pages, Entry::Paid(second));
                }
            }
        }
    }

    /// Whether it has reported all of the `stretches` whole, and closed the `newest` seconds.
    fn is_on_time(&self, (stretches, newest): (&[Range<u64>], &Range<u64>)) -> bool {
        let starts = || self.starts.iter().rev();
        stretches.iter().all(|seconds| starts().any(|it| it.has_whole(seconds)))
            && starts().any(|it| it.closed.covers(newest.start.saturating_sub(1)..newest.end))
    }

    /// Charges it with its `lives` in those of the `seconds` that it has not reported whole.
    fn settle(
        &mut self,
        pages: &mut Pages,
        (seconds, lives): (&Range<u64>, &[Life]),
        charges: &mut Charges,
    ) {
        let mut whole = Ranges::default();
        for closed in self.starts.iter().flat_map(|it| it.closed.within(seconds.clone())) {
            whole.insert(closed.start + 1..closed.end - 1);
        }
        for gap in whole.gaps(seconds.clone()) {
            for (piece, jobs) in self.debts.charge(gap, lives, charges) {
                let jobs = self.debts.shortened(piece.start, jobs);
                self.enter(pages, Entry::Owes(piece, jobs));
            }
        }
    }

    /// Notes its `lives` in those of the `newest` seconds that it has yet to report. The very last
    /// stands on the host's word, since its next delta is not due.
    fn note_awaited(&self, (newest, lives): (&Range<u64>, &[Life]), awaited: &mut Charges) {
        let mut lacked = Ranges::default();
        for second in newest.clone() {
            let needed = second.saturating_sub(1)..newest.end.min(second + 2);
            if !self.starts.iter().rev().any(|it| it.closed.covers(needed.clone())) {
                lacked.insert(second..second + 1);
                self.doubts.note_awaited(second, lives, awaited);
            }
        }
        for (run, life) in
            lacked.iter().flat_map(|run| lives.iter().map(move |it| (run.clone(), it)))
        {
            let seconds = run.start.max(life.seconds.start)..run.end.min(life.seconds.end);
            if !seconds.is_empty() {
                awaited.add(&[life.job], &seconds, 1);
            }
        }
    }

    /// One for each start that was heard since the last call.
    fn take_receipts(&mut self, name: &HostName, receipts: &mut Vec<Receipt>) {
        let holds = self.holds.take();
        self.heard.sort_unstable();
        for same in self.heard.chunk_by(|a, b| a.0 == b.0) {
            let heard = same[same.len() - 1];
            let mut done = vec![(heard.0, Ranges::default())];
            done.extend(holds.iter().flatten().map(|start| (*start, Ranges::default())));
            done.sort_unstable_by_key(|(start, _)| *start);
            done.dedup_by_key(|(start, _)| *start);
            for (asked, done) in &mut done {
                if let Some(start) = self.starts.iter().rfind(|it| it.incarnation == *asked) {
                    *done =
                        start.done(self.heard.iter().filter(|it| it.0 == *asked).map(|it| it.1));
                }
            }
            let is_for_each_server = holds.is_none();
            receipts.push(Receipt { host: name.clone(), heard, done, is_for_each_server });
        }
        self.heard.clear();
    }

    /// Forgets what the host can no longer send. Both the clock and the history's age must say so, since the
    /// clock may be wrong.
    fn forget_expired(&mut self, pages: &mut Pages, (age, now_second): (u64, u64)) {
        while let Some(start) =
            self.starts.first().filter(|it| age.saturating_sub(it.heard) > MEMORY)
        {
            self.enter(pages, Entry::Forgotten(start.incarnation));
        }
        if age.saturating_sub(self.swept.0) > MEMORY {
            let before = self.swept.1.min(now_second.saturating_sub(MEMORY));
            self.enter(pages, Entry::Swept(before, (age, now_second)));
        }
    }
}

/// Its encoding is the one file that the books are before cluster version 4.
#[derive(Debug, Default, Serialize)]
pub(crate) struct Books {
    /// Its order reaches no count.
    hosts: HashMap<HostName, Host, FixedState>,
    /// Those of the hosts that the ledger does not list.
    #[serde(skip)]
    gateways: BTreeSet<HostName>,
    #[serde(skip)]
    pub pages: Pages,
    /// Room for one host's.
    #[serde(skip)]
    lives: Vec<Life>,
}

impl Books {
    /// Reads their files, which are given the oldest first.
    pub fn load(files: &impl Files, all: impl Iterator<Item = File>) -> Result<Self, Unreadable> {
        let (hosts, pages) = pages::read(files, all)?;
        let gateways = hosts.keys().filter(|name| name.is_gateway()).cloned().collect();
        Ok(Self { hosts, gateways, pages, lives: Vec::new() })
    }

    /// Their file for the seal with this `number`, and that of the oldest earlier seal whose file it needs, or 0.
    pub fn write(&mut self, number: u64, cluster_version: u32) -> (Bytes, u64) {
        if cluster_version < pages::SINCE_VERSION {
            self.pages.begin_again();
            return (tailbound_codec::encode(self).into(), 0);
        }
        self.pages.write(number, &mut self.hosts)
    }

    fn add(&mut self, name: &HostName) -> (&mut Host, &mut Pages) {
        self.gateways.extend(name.is_gateway().then(|| name.clone()));
        self.pages.handle_new(name);
        (self.hosts.entry(name.clone()).or_default(), &mut self.pages)
    }

    /// Takes what an old history has counted of one start.
    pub fn adopt(&mut self, old: Counted) {
        let mut start = Start { floor: old.floor, ..Start::new(old.sender.0) };
        old.sequences.into_iter().for_each(|sequences| start.counted.insert(sequences));
        old.closed.iter().for_each(|&second| start.closed.insert(second..second + 1));
        let (host, pages) = self.add(&old.sender.1);
        pages.begin_again();
        host.starts.push(start);
        if let Some(last) = old.closed.into_iter().max() {
            host.calls.handle_closed(&(last, old.jobs), true);
        }
    }

    /// Goes on from another leader, which had settled the seconds before `until`.
    pub fn resume(&mut self, until: u64) {
        for Host { starts, doubts, .. } in self.hosts.values_mut() {
            for closed in starts.iter().flat_map(|it| it.closed.within(until..u64::MAX)) {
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
        deltas: Vec<Contributor>,
        charges: &mut Charges,
        mut holds: impl FnMut(&Vouch),
    ) -> bool {
        let mut named = HashSet::with_capacity_and_hasher(deltas.len(), FixedState::default());
        let is_new = deltas.iter().all(|one| {
            let mut starts = self.hosts.get(&one.host).into_iter().flat_map(|host| &host.starts);
            let start = starts.rfind(|it| it.incarnation == one.incarnation);
            named.insert((&one.host, one.incarnation, one.sequence))
                && !forgotten.contains(&one.made)
                && start.is_none_or(|it| !it.is_done(one.sequence))
        });
        for one in deltas {
            let (host, pages) = match self.hosts.get_mut(&one.host) {
                Some(host) => (host, &mut self.pages),
                None => self.add(&one.host),
            };
            if is_new {
                host.count(pages, (one, age), charges, &mut holds);
                continue;
            }
            host.hear(pages, &one, age);
            let floor = match forgotten.contains(&one.made) {
                true => one.sequence.saturating_add(1),
                false => one.kept_from.min(one.sequence),
            };
            host.give_up_before(pages, floor);
        }
        is_new
    }

    /// The ledger does not list these.
    pub fn gateways(&self) -> &BTreeSet<HostName> {
        &self.gateways
    }

    /// Charges a host with the lives of its tasks and calls in those of the `stretches` of seconds that it has not
    /// reported whole, and notes them as `awaited` in the `newest`. The `tasks` are read only if it is late.
    pub fn settle(
        &mut self,
        (stretches, newest): (&[Range<u64>], &Range<u64>),
        (name, tasks): (&HostName, impl IntoIterator<Item = Life>),
        (charges, awaited): (&mut Charges, &mut Charges),
    ) {
        let known = self.hosts.get_mut(name);
        if known.as_ref().is_some_and(|host| host.is_on_time((stretches, newest))) {
            return;
        }
        let mut lives = mem::take(&mut self.lives);
        lives.extend(tasks);
        let listed = lives.len();
        for call in known.iter().flat_map(|host| host.calls.lives()) {
            if lives[..listed].iter().all(|it| it.job != call.job) {
                lives.push(call);
            }
        }
        if !lives.is_empty() {
            lives.sort_unstable_by_key(|life| life.job);
            let (host, pages) = match known {
                Some(host) => (host, &mut self.pages),
                None => self.add(name),
            };
            stretches.iter().for_each(|seconds| host.settle(pages, (seconds, &lives), charges));
            host.note_awaited((newest, &lives), awaited);
            lives.clear();
        }
        self.lives = lives;
    }

    /// Ends a seal, once every host is settled: charges the doubts, forgets what no host can send any more, and
    /// yields receipts for the hosts that were heard since the last call.
    pub fn close(&mut self, age: u64, now_second: u64, charges: &mut Charges) -> Vec<Receipt> {
        let unsettled = now_second.saturating_sub(SETTLE_SECONDS)..=now_second + STRIDE_SECONDS;
        let (mut receipts, pages) = (Vec::new(), &mut self.pages);
        self.hosts.retain(|name, host| {
            host.take_receipts(name, &mut receipts);
            for (second, jobs) in host.doubts.settle(&host.debts, *unsettled.start(), charges) {
                host.enter(pages, Entry::Doubted(second, jobs));
            }
            if host.calls.forget_settled(&unsettled) {
                host.enter(pages, Entry::Calls(host.calls.clone()));
            }
            host.forget_expired(pages, (age, now_second));
            if host.is_empty() {
                self.gateways.remove(name);
                pages.handle_gone(host.number);
            }
            !host.is_empty()
        });
        receipts
    }
}

#[cfg(test)]
mod tests;
