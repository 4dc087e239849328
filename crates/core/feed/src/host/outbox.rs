//! A host's deltas, kept until a majority of the servers has them.
//!
//! Relays merge resent deltas too, and one that was counted before would spoil the whole bundle. So silence is
//! no reason to resend. As in TCP's RACK, a delta is lost only if a receipt lacks it and names one that left later.

use std::{
    collections::{BTreeMap, VecDeque},
    mem,
    ops::Range,
    time::Duration,
};

use tailbound_model::{Incarnation, Mono};

use super::{Allowance, Spill, Unsent};
use crate::{Bundle, Cell, FleetTime, Ranges, Up};

/// For how many seconds a host keeps a delta that has no receipt.
pub const HOST_RETENTION: u64 = 24 * 3600;
/// The deltas of any more starts are dropped.
pub const MAX_STARTS: usize = 512;
/// Deltas are a second apart, and relays hold a resent one for up to two seconds longer than a new one. While
/// they have a limit, they hold any old one as long.
const OVERTAKEN_BY: u64 = 3;
/// The first few tries each wait twice as long as the last.
const MAX_DOUBLINGS: u32 = 2;
/// After so many tries, a delta goes alone, where no other can spoil it.
const MERGED_TRIES: u32 = 4;
/// So many old deltas go at each poll, or are resent for each new one. A backlog so clears over ten times as
/// fast as it grew.
const BURST: usize = 16;
/// A receipt that names several new deltas earns a burst for each, up to so many, or slow seals would slow a
/// backlog down. The first goes at once, and the others one a second while the next receipt is overdue.
const MAX_BURSTS: u64 = 16;
/// No floor is ordered for an older window.
const JUDGED_WITHIN: Duration = Duration::from_secs(5);

/// How a delta travels.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Way {
    /// For the first time.
    New,
    /// See [`Up::Again`].
    Again,
    /// See [`Up::Alone`].
    Alone,
}

impl Way {
    /// The message that takes `bundle` this way.
    pub fn carry(self, bundle: Bundle) -> Up {
        match self {
            Self::New => Up::Bundle(bundle),
            Self::Again => Up::Again(bundle),
            Self::Alone => Up::Alone(bundle),
        }
    }
}

#[derive(Debug)]
struct Delta {
    sequence: u64,
    /// Its bundle, which takes about half the room when it is encoded.
    encoded: Box<[u8]>,
    made: Mono,
    /// The fleet second of its making.
    date: u64,
    /// It is lost if a receipt that names this sequence of the present start, or a later one, lacks it.
    /// `None` until it has been sent.
    lost_at: Option<u64>,
    /// The newest delta when it was sent, if it has been sent once, and under no limit. Relays keep such deltas
    /// in order, so any later one that is heard shows that it is lost.
    in_order_with: Option<u64>,
    tries: u32,
    /// Whether it could be part of a service-wide breach, and so may not be put off.
    is_over_target: bool,
    /// The host's own clock, if that dated it because fleet time was not known yet.
    guessed: Option<FleetTime>,
}

impl Delta {
    fn of(bundle: &Bundle, made: Mono, lost_at: Option<u64>) -> Self {
        Self {
            sequence: bundle.contributors[0].sequence,
            encoded: tailbound_codec::encode(bundle).into(),
            made,
            date: bundle.contributors[0].made,
            lost_at,
            in_order_with: None,
            tries: 0,
            is_over_target: bundle.cells.values().any(Cell::is_over_target),
            guessed: None,
        }
    }

    fn bytes(&self) -> usize {
        size_of::<Self>() + self.encoded.len()
    }

    fn bundle(&self) -> Bundle {
        tailbound_codec::decode(&self.encoded).expect("a bundle decodes as it was encoded")
    }

    /// Dates it later by so many seconds, if it was made without fleet time.
    fn move_if_undated(&mut self, by: i64) {
        let mut bundle = self.bundle();
        if bundle.dated == 0 {
            bundle.redate(|second| second.saturating_add_signed(by));
            bundle.dated = bundle.contributors[0].made;
            *self = Self::of(&bundle, self.made, self.lost_at);
        }
    }
}

/// The deltas of an earlier start of the agent. They keep their names, so that none counts twice.
#[derive(Debug)]
struct Earlier {
    deltas: VecDeque<Delta>,
    /// Whether the latest receipt said anything of this start.
    is_answered: bool,
    /// The last second that the host's own clock dated a delta by, until fleet time has corrected those.
    guessed: Option<u64>,
}

/// One start of a host's agent, with what earlier starts have left to it. Give it a delta for every second.
#[derive(Debug)]
pub struct Outbox {
    incarnation: Incarnation,
    deltas: VecDeque<Delta>,
    earlier: BTreeMap<Incarnation, Earlier>,
    /// The newest delta until the next poll, so that a sound host decodes nothing.
    newest: Option<Bundle>,
    /// Of this start's deltas. Beyond the limit the oldest go, and coverage says so.
    bytes: usize,
    pub(super) max_bytes: usize,
    last: u64,
    /// The newest of this start's deltas that a receipt has named.
    heard: u64,
    /// So many may be resent at the next poll.
    credit: usize,
    /// The coming deltas that each renew that.
    bursts: Range<u64>,
    has_unsent: bool,
    has_guessed: bool,
    /// The last delta that had anything in it.
    last_busy: u64,
    /// Deltas that were let go of without a receipt.
    pub(super) dropped: u64,
}

impl Outbox {
    /// One that keeps up to `max_bytes` of its own.
    pub fn new(incarnation: Incarnation, max_bytes: usize) -> Self {
        Self {
            incarnation,
            deltas: VecDeque::new(),
            earlier: BTreeMap::new(),
            newest: None,
            bytes: 0,
            max_bytes,
            last: 0,
            heard: 0,
            credit: 0,
            bursts: 0..0,
            has_unsent: false,
            has_guessed: false,
            last_busy: 0,
            dropped: 0,
        }
    }

    /// The start and the sequence of each delta that it holds, and its copy for the next start.
    pub fn unconfirmed(&self) -> impl Iterator<Item = (Incarnation, u64, &[u8])> {
        let earlier = self.earlier.iter().map(|(start, it)| (*start, &it.deltas));
        let all = earlier.chain([(self.incarnation, &self.deltas)]);
        all.flat_map(|(start, deltas)| {
            deltas.iter().map(move |it| (start, it.sequence, &*it.encoded))
        })
    }

    pub(super) fn len(&self) -> usize {
        self.deltas.len()
    }

    pub(super) fn is_delivered(&self) -> bool {
        self.deltas.front().is_none_or(|oldest| oldest.sequence > self.last_busy)
    }

    pub(super) fn holds(&self, start: Incarnation) -> bool {
        self.earlier.contains_key(&start)
    }

    /// See [`super::HostFeed::spill`].
    pub(super) fn spill(&self, late_before: Mono, saved: u64) -> Option<Spill> {
        let afresh = self.deltas.front().is_none_or(|first| first.sequence > saved);
        if self.deltas.front().is_none_or(|oldest| oldest.made > late_before) {
            return (afresh && saved > 0).then(|| Spill { afresh, deltas: Vec::new(), through: 0 });
        }
        let unsaved = self.deltas.range(self.deltas.partition_point(|it| it.sequence <= saved)..);
        let deltas = Vec::from_iter(unsaved.map(|delta| Unsent(delta.encoded.clone())));
        (!deltas.is_empty()).then_some(Spill { afresh, deltas, through: self.last })
    }

    /// Takes an earlier start's deltas, up to the first that is damaged or out of turn. Give the latest start first.
    pub fn inherit<'a>(&mut self, start: Incarnation, encoded: impl Iterator<Item = &'a [u8]>) {
        let (mut deltas, mut guessed) = (VecDeque::<Delta>::new(), None);
        for bundle in encoded.map_while(|it| tailbound_codec::decode::<Bundle>(it).ok()) {
            let [one] = &bundle.contributors[..] else { break };
            if one.incarnation != start
                || deltas.back().is_some_and(|last| last.sequence >= one.sequence)
            {
                break;
            }
            guessed = if bundle.dated == 0 { Some(one.made) } else { guessed };
            deltas.push_back(Delta::of(&bundle, Mono(0), Some(self.last + OVERTAKEN_BY)));
        }
        if !deltas.is_empty() && self.earlier.len() + 1 < MAX_STARTS {
            self.earlier.insert(start, Earlier { deltas, is_answered: false, guessed });
        }
    }

    /// Names and keeps a bundle of one delta, and returns its sequence. It was dated by the `guessed` clock, if any.
    pub fn push(&mut self, now: Mono, mut bundle: Bundle, guessed: Option<FleetTime>) -> u64 {
        self.last += 1;
        if self.bursts.contains(&self.last) {
            self.credit = BURST;
        }
        for one in &mut bundle.contributors {
            (one.incarnation, one.sequence) = (self.incarnation, self.last);
        }
        if !bundle.cells.is_empty() || !bundle.contributors[0].vouches.is_empty() {
            self.last_busy = self.last;
        }
        self.bytes +=
            self.deltas.push_back_mut(Delta { guessed, ..Delta::of(&bundle, now, None) }).bytes();
        (self.newest, self.has_unsent) = (Some(bundle), true);
        self.has_guessed |= guessed.is_some();
        while let Some(oldest) = self.deltas.pop_front_if(|oldest| {
            self.bytes > self.max_bytes || now.since(oldest.made).as_secs() > HOST_RETENTION
        }) {
            (self.bytes, self.dropped) = (self.bytes - oldest.bytes(), self.dropped + 1);
        }
        self.last
    }

    /// Corrects the dates that were guessed before fleet `time` was known, and drops what earlier starts have
    /// left for too long. Call it before each poll.
    pub(super) fn handle_time(&mut self, now: Mono, time: FleetTime, own: FleetTime) {
        if mem::take(&mut self.has_guessed) {
            self.newest = None;
            for delta in &mut self.deltas {
                delta.move_if_undated(delta.guessed.map_or(0, |it| time.seconds_ahead_of(it)));
            }
            self.bytes = self.deltas.iter().map(Delta::bytes).sum();
        }
        let second = time.second(now);
        self.earlier.retain(|_, Earlier { deltas, guessed, .. }| {
            if let Some(guessed) = guessed.take() {
                // The host's clock may have been set since, but no delta was made in the future.
                let by = time.seconds_ahead_of(own).min(second as i64 - guessed as i64);
                deltas.iter_mut().for_each(|delta| delta.move_if_undated(by));
            }
            // The leader forgets which of any older ones it has counted.
            let is_expired = |it: &mut Delta| second.saturating_sub(it.date) > HOST_RETENTION;
            while deltas.pop_front_if(is_expired).is_some() {}
            !deltas.is_empty()
        });
    }

    /// Lets go of what is `done`. The two are as in [`crate::Receipt`].
    pub fn handle_receipt(&mut self, heard: (Incarnation, u64), done: &[(Incarnation, Ranges)]) {
        let of = |start| done.iter().find(|(it, _)| *it == start).map(|(_, done)| done);
        if let Some(done) = of(self.incarnation) {
            self.deltas.retain(|delta| {
                let is_done = done.contains(delta.sequence);
                self.bytes -= if is_done { delta.bytes() } else { 0 };
                !is_done
            });
        }
        let is_news = heard.0 == self.incarnation && heard.1 > self.heard;
        if is_news {
            self.bursts = self.last + 2..self.last + 1 + MAX_BURSTS.min(heard.1 - self.heard);
            (self.heard, self.credit) = (heard.1, BURST);
        }
        self.earlier.retain(|start, earlier| {
            let done = of(*start);
            earlier.deltas.retain(|delta| done.is_none_or(|done| !done.contains(delta.sequence)));
            earlier.is_answered = if is_news { done.is_some() } else { earlier.is_answered };
            !earlier.deltas.is_empty()
        });
    }

    /// The delta after `sequence`, if it was sent long enough ago to be lost.
    pub(super) fn lost_after(&self, sequence: u64) -> Option<Bundle> {
        let next = self.deltas.get(self.deltas.partition_point(|it| it.sequence <= sequence))?;
        let mut bundle = next.lost_at.filter(|at| *at <= self.last).map(|_| next.bundle())?;
        bundle.contributors[0].kept_from = self.deltas.front()?.sequence;
        Some(bundle)
    }

    /// What is due: new deltas, the newest first, and then those that are lost, the oldest first.
    ///
    /// A delta that is over a target goes whatever the `allowance`. Leaving out only those within
    /// their targets can never make a service look better than it is.
    pub fn poll(&mut self, now: Mono, allowance: &mut Allowance) -> Vec<(Way, Bundle)> {
        let (mut due, mut newest) = (Vec::new(), self.newest.take());
        if mem::take(&mut self.has_unsent) {
            for delta in self.deltas.iter_mut().rev().filter(|delta| delta.lost_at.is_none()) {
                let (newest, is_recent) = (newest.take(), now.since(delta.made) < JUDGED_WITHIN);
                let is_free = delta.is_over_target && is_recent
                    || newest.is_some() && allowance.covers_newest();
                if due.len() < BURST && (is_free || allowance.has_credit()) {
                    allowance.spend(usize::from(!is_free));
                    delta.lost_at = Some(self.last + OVERTAKEN_BY);
                    delta.in_order_with = (!allowance.has_limit()).then_some(self.last);
                    due.push((Way::New, newest.unwrap_or_else(|| delta.bundle())));
                    continue;
                }
                self.has_unsent = true;
                if !is_recent {
                    break;
                }
            }
        }
        if self.credit > 0 && allowance.has_credit() {
            let earlier = self.earlier.values_mut().filter(|it| it.is_answered);
            let all = earlier.flat_map(|it| &mut it.deltas).chain(&mut self.deltas);
            let keeps_order = !allowance.has_limit();
            let lost = all.filter(|delta| {
                delta.lost_at.is_some_and(|at| at <= self.heard)
                    || keeps_order && delta.in_order_with.is_some_and(|last| last < self.heard)
            });
            for delta in lost.take(mem::take(&mut self.credit)) {
                delta.in_order_with = None;
                delta.tries = (delta.tries + 1).min(MERGED_TRIES + 1);
                delta.lost_at =
                    Some(self.last + 1 + (OVERTAKEN_BY << (delta.tries - 1).min(MAX_DOUBLINGS)));
                due.push((
                    if delta.tries > MERGED_TRIES { Way::Alone } else { Way::Again },
                    delta.bundle(),
                ));
                allowance.spend(1);
                if !allowance.has_credit() {
                    break;
                }
            }
        }
        for one in due.iter_mut().flat_map(|(_, bundle)| &mut bundle.contributors) {
            let kept = self.earlier.get(&one.incarnation).map_or(&self.deltas, |it| &it.deltas);
            one.kept_from = kept.front().map_or(one.sequence, |oldest| oldest.sequence);
            let is_own = one.incarnation == self.incarnation;
            one.holds = Some(self.earlier.keys().copied().filter(|_| is_own).collect());
        }
        due
    }
}

#[test]
fn an_inherited_delta_is_kept_no_longer_than_the_leader_remembers_it() {
    let (start, now) = (Incarnation(1), 1_800_000_000);
    let encoded =
        [(1, now - 2 * HOST_RETENTION), (2, now - HOST_RETENTION)].map(|(sequence, made)| {
            let one = crate::Contributor {
                host: "host".parse().unwrap(),
                incarnation: start,
                sequence,
                kept_from: 1,
                made,
                closes: None,
                bad: Vec::new(),
                vouches: Vec::new(),
                holds: None,
            };
            tailbound_codec::encode(&Bundle {
                contributors: vec![one],
                dated: made,
                ..Bundle::default()
            })
        });
    let mut outbox = Outbox::new(Incarnation(2), 1 << 20);
    outbox.inherit(start, encoded.iter().map(|it| &it[..]));
    let time = FleetTime::at(Mono(0), tailbound_model::UnixMillis(1000 * now));
    outbox.handle_time(Mono(0), time, time);
    assert!(outbox.unconfirmed().map(|(_, sequence, _)| sequence).eq([2]));
}
