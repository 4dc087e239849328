//! What a task's recent records say about how far they can be trusted.

use std::time::Duration;

use tailbound_model::{Mono, Target};
use tailbound_sketch::{Bounds, Spending};
use tailbound_wire::{Caveat, Doubt};

use super::Records;
use crate::{Exchange, Limits, Outcome, Piece, Sight};

/// What kind of traffic it has, and how the two series compare, fades over about this long.
const FADE: Duration = Duration::from_secs(4);
/// Unknown requests are remembered for longer, since a few in a thousand matter.
const SLOW_FADE: Duration = Duration::from_secs(15);
/// How long a suspected breach outlasts its sign, which comes and goes near the limit.
const LINGER: Duration = Duration::from_secs(10);
/// The share of its requests that is too large to overlook, at a task with no promise.
const MANY: f64 = 0.05;
/// Fewer requests than this are strays, unless they are most of all.
const STRAYS: f64 = 1.5;
/// What is left of one exchange after some 15 s.
const FADED: f64 = 0.02;
/// Samples catch about one in this many of the requests that are just late.
const CAUGHT_ONE_IN: f64 = 5.0;
/// A shorter wait is no long poll.
const POLL: Duration = Duration::from_secs(1);

/// The port's recent exchanges.
#[derive(Debug, Default)]
struct Kinds {
    all: f64,
    /// Those whose answers cannot be read, and of them those that share a connection, and those that do
    /// or that the job's filter cannot be applied to.
    unreadable: f64,
    shared: f64,
    hidden: f64,
    /// The late ones, and those of them that waited for an acknowledgement or look like long polls.
    late: f64,
    nagle: f64,
    polls: f64,
}

/// The recent requests that missed one target, or may have.
#[derive(Debug)]
struct Misses {
    target: Target,
    missed: f64,
    unknown: f64,
    /// Where spans count: the misses that they show, and that the port or samples of its sockets do.
    by_spans: f64,
    at_port: f64,
}

/// Fading counts.
#[derive(Debug, Default)]
pub(super) struct Doubts {
    faded: Mono,
    kinds: Kinds,
    misses: Vec<Misses>,
    /// All requests, and those that are unknown for every target, by the doubt that says why.
    all: f64,
    unknown: [f64; 3],
    /// The spans that have lately counted.
    spans: f64,
    suspected: Option<Mono>,
}

const CAUSES: [Doubt; 3] = [Doubt::Unknown, Doubt::Untraced, Doubt::Surplus];

impl Doubts {
    pub fn new(targets: &[Target]) -> Self {
        let none =
            |&target| Misses { target, missed: 0.0, unknown: 0.0, by_spans: 0.0, at_port: 0.0 };
        Self { misses: targets.iter().map(none).collect(), ..Self::default() }
    }

    pub fn fade(&mut self, now: Mono) {
        let elapsed = now.since(std::mem::replace(&mut self.faded, now));
        let [left, slowly] = [FADE, SLOW_FADE].map(|fade| (-elapsed.div_duration_f64(fade)).exp());
        let Kinds { all, unreadable, shared, hidden, late, nagle, polls } = &mut self.kinds;
        let quick = [all, unreadable, shared, hidden, late, nagle, polls, &mut self.spans];
        quick.into_iter().for_each(|count| *count *= left);
        self.unknown.iter_mut().chain([&mut self.all]).for_each(|count| *count *= slowly);
        for it in &mut self.misses {
            (it.missed, it.unknown) = (it.missed * slowly, it.unknown * slowly);
            (it.by_spans, it.at_port) = (it.by_spans * left, it.at_port * left);
        }
    }

    pub fn add_exchange(&mut self, exchange: &Exchange, limits: Limits) {
        let (kinds, is_late) = (&mut self.kinds, exchange.took > limits.tightest);
        let (is_unreadable, is_shared) =
            (exchange.sight != Sight::Plain, exchange.sight == Sight::Shared);
        let is_answered = exchange.outcome == Outcome::Answered;
        kinds.all += 1.0;
        kinds.unreadable += f64::from(is_unreadable && is_answered);
        kinds.shared += f64::from(is_shared);
        kinds.hidden += f64::from(is_shared || is_unreadable && exchange.unfiltered);
        kinds.late += f64::from(is_late);
        kinds.nagle += f64::from(is_late && exchange.nagle);
        // A wait to be accepted, as at a full backlog, is none of a handler's doing.
        let held = exchange.took.min(exchange.answered.since(exchange.opened));
        let is_held = held >= POLL && !exchange.in_handshake;
        kinds.polls += f64::from(is_late && exchange.outcome != Outcome::Failed && is_held);
    }

    /// Takes a tick's records, which are `by_spans` or not.
    pub fn add_records(&mut self, records: &Records, by_spans: bool) {
        let count = |pieces: &[Piece]| pieces.iter().map(|it| it.spans.count()).sum::<u64>() as f64;
        let counted = count(&records.at_port) + count(&records.by_span);
        self.all += counted;
        self.spans += count(&records.by_span);
        for it in &mut self.misses {
            let sum = |pieces: &[Piece]| {
                let tallies = pieces.iter().filter_map(|piece| piece.spans.tally(it.target));
                tallies.fold((0.0, 0.0), |sum, it| {
                    (sum.0 + it.judged as f64, sum.1 + it.missed as f64)
                })
            };
            let [port, spans, other] =
                [&records.at_port, &records.by_span, &records.uncounted].map(|pieces| sum(pieces));
            it.missed += port.1 + spans.1;
            it.unknown += counted - port.0 - spans.0;
            it.by_spans += spans.1;
            it.at_port += if by_spans { other.1 } else { 0.0 };
        }
    }

    /// Notes requests that are unknown for every target, for this `cause`. They may be in no record.
    pub fn add_unknown(&mut self, cause: Doubt, count: u64, are_recorded: bool) {
        let place = CAUSES.iter().position(|it| *it == cause).unwrap_or(0);
        self.unknown[place] += count as f64;
        self.all += if are_recorded { 0.0 } else { count as f64 };
    }

    /// Notes connections that samples have found waiting past every target.
    pub fn add_sampled(&mut self, overdue: u64) {
        self.misses.iter_mut().for_each(|it| it.at_port += overdue as f64);
    }

    /// Whether `count` of the port's exchanges could hide a breach. All these counts fade alike, so
    /// silence changes little.
    pub fn are_many(&self, count: f64) -> bool {
        let allowance = self.misses.iter().map(Misses::allowance).reduce(f64::min);
        is_over(count, allowance.unwrap_or(MANY), self.kinds.all)
    }

    pub fn are_hidden(&self) -> bool {
        self.are_many(self.kinds.hidden)
    }

    pub fn are_shared(&self) -> bool {
        self.are_many(self.kinds.shared)
    }

    pub fn are_unreadable(&self) -> bool {
        self.are_many(self.kinds.unreadable)
    }

    /// Whether the last answer that could not be read has faded, which takes as long as a late span may.
    pub fn are_all_read(&self) -> bool {
        self.kinds.unreadable < FADED
    }

    /// Whether the port has lately shown a breach beyond the misses of the spans. It `is_sampled` if
    /// its packets are not read.
    pub fn suspects_breach(&mut self, now: Mono, is_sampled: bool) -> bool {
        let seen = self.spans / if is_sampled { CAUGHT_ONE_IN } else { 1.0 };
        let is_beyond = |it: &Misses| it.at_port - it.by_spans > STRAYS.max(it.allowance() * seen);
        let lately = self.suspected.filter(|at| now.since(*at) <= LINGER);
        self.suspected = self.misses.iter().any(is_beyond).then_some(now).or(lately);
        self.suspected.is_some()
    }

    /// The main cause, if the unknown requests would break a target were they all misses.
    pub fn of_unknown(&self) -> Option<Doubt> {
        let everywhere: f64 = self.unknown.iter().sum();
        let open = self.misses.iter().find(|it| {
            let unknown = it.unknown + everywhere;
            let leaves_open = |missed| {
                let (known, unknown) = (it.spending(missed, self.all), it.spending(unknown, 0.0));
                Bounds::of_target(known, unknown).kept().is_none()
            };
            // The controller judges the certain misses, and forgets them sooner than these counts do.
            is_over(unknown, 0.0, self.all) && (leaves_open(it.missed) || leaves_open(0.0))
        })?;
        let mut counts = self.unknown;
        counts[0] += open.unknown;
        counts.into_iter().zip(CAUSES).max_by(|a, b| a.0.total_cmp(&b.0)).map(|(_, cause)| cause)
    }

    /// What most of its late requests have in common.
    pub fn of_late(&self) -> Option<Caveat> {
        let Kinds { all, late, nagle, polls, .. } = self.kinds;
        let are_most = |count| count >= STRAYS && 2.0 * count > late;
        // In a stall or a queue, the other requests are late too.
        let are_polls = are_most(polls) && 2.0 * late < all;
        are_most(nagle).then_some(Caveat::Nagle).or(are_polls.then_some(Caveat::LongPolls))
    }
}

impl Misses {
    /// In thousandths, as the counts fade.
    fn spending(&self, missed: f64, requests: f64) -> Spending {
        let [missed, requests] = [missed, requests].map(|count| (1000.0 * count) as u64);
        Spending { quantile: self.target.quantile, missed, requests }
    }

    fn allowance(&self) -> f64 {
        1.0 - self.target.quantile.share()
    }
}

fn is_over(count: f64, share: f64, all: f64) -> bool {
    count > share * all && (count >= STRAYS || 2.0 * count > all)
}
