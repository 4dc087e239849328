//! Learning which waits are not late requests: long polls that have no span, and requests whose spans
//! the job's filter leaves out by a name that the port cannot see.

use std::{
    collections::{HashMap, HashSet, VecDeque},
    time::Duration,
};

use tailbound_model::Mono;

use crate::{Exchange, Outcome, Verdict};

/// Threads take turns, and a backlog drains in any order. So a request has overtaken another only
/// if it came this much later, and was answered this much sooner.
const OVERTAKING: Duration = Duration::from_millis(125);
/// A shorter wait is no long poll.
const LONG: Duration = OVERTAKING.saturating_mul(2);
/// One timely request is remembered in each stretch of this length, and so many of them.
const SAMPLE_EVERY: Duration = Duration::from_millis(25);
const SAMPLES: usize = 128;
/// How long it is remembered that there were such waits.
const MEMORY: Duration = Duration::from_secs(120);

/// Past this many kinds of request, the ones that count are forgotten.
const MAX_KINDS: usize = 4096;
/// This many in a row turn the verdict on a kind.
const SURE: i8 = 8;

#[derive(Debug, Default)]
pub(super) struct Polls {
    /// For each kind of request, how many more of the latest had a span that counts than did not.
    kinds: HashMap<u32, i8>,
    /// Those of them that have had a span which the filter leaves out.
    filtered: HashSet<u32>,
    /// Whether `include` has named the span of a request whose path resembles none of its patterns.
    includes_by_name: bool,
    /// When some timely requests came and were answered.
    served: VecDeque<(Mono, Mono)>,
    last_poll: Option<Mono>,
    /// When a late exchange of no known kind last proved to be no request.
    last_nameless: Option<Mono>,
    /// When an overdue one was last kept from the controller for that.
    last_withheld: Mono,
}

impl Polls {
    pub fn were_seen(&self, now: Mono) -> bool {
        self.last_poll.is_some_and(|at| now.since(at) <= MEMORY)
    }

    fn score(&self, exchange: &Exchange) -> i8 {
        // Each name in a path makes a new kind, which is like the others of its route.
        let known = self.kinds.get(&exchange.kind).or_else(|| self.kinds.get(&exchange.route));
        known.copied().unwrap_or(0)
    }

    /// Whether requests of its kind have been found not to count.
    pub fn is_muted(&self, exchange: &Exchange) -> bool {
        let least = i8::from(exchange.verdict == Verdict::Unlisted);
        exchange.kind != 0 && self.score(exchange) < least
    }

    /// Whether it is muted only by what its path resembles, or fails to. Its span may say otherwise.
    pub fn is_muted_by_guess(&self, exchange: &Exchange) -> bool {
        exchange.verdict != Verdict::Excluded
            && (exchange.route != 0 || self.includes_by_name)
            && !self.kinds.contains_key(&exchange.kind)
            && self.is_muted(exchange)
    }

    /// Whether nothing but long waits can have muted its kind. Those say nothing of a timely reply.
    pub fn is_unfiltered(&self, exchange: &Exchange) -> bool {
        exchange.verdict == Verdict::Counts
            && exchange.route == 0
            && !self.filtered.contains(&exchange.kind)
    }

    fn vote(&mut self, now: Mono, exchange: &Exchange, counts: bool, is_late: bool) {
        if exchange.kind == 0 {
            self.last_nameless = (is_late && !counts).then_some(now).or(self.last_nameless);
            return;
        }
        if self.kinds.len() >= MAX_KINDS {
            let mut kept = 0..MAX_KINDS / 2;
            self.kinds.retain(|_, score| *score < 0 && kept.next().is_some());
            self.filtered.retain(|kind| self.kinds.contains_key(kind));
        }
        for kind in [exchange.kind, exchange.route].into_iter().filter(|&kind| kind != 0) {
            let score = self.kinds.entry(kind).or_default();
            *score = (*score + if counts { 1 } else { -1 }).clamp(-SURE, SURE);
        }
    }

    /// Takes an exchange that had a span, which `counts` or is left out.
    pub fn learn(&mut self, now: Mono, exchange: &Exchange, counts: bool, limit: Duration) {
        // The agent's own checks may ask for the same path as real requests do.
        if exchange.verdict != Verdict::Excluded {
            self.vote(now, exchange, counts, exchange.took > limit);
            self.filtered.extend((!counts && exchange.kind != 0).then_some(exchange.kind));
        }
        self.includes_by_name |=
            counts && exchange.verdict == Verdict::Unlisted && exchange.route == 0;
        let due = self.served.back().is_none_or(|last| last.1 + SAMPLE_EVERY <= exchange.answered);
        if due && exchange.took <= limit {
            self.served.push_back((exchange.opened, exchange.answered));
            self.served.drain(..self.served.len().saturating_sub(SAMPLES));
        }
    }

    /// Whether an exchange with no span is a request. If spans `pair` well, it should have had one.
    pub fn is_request(
        &mut self,
        now: Mono,
        exchange: &Exchange,
        limit: Duration,
        pair: bool,
    ) -> bool {
        let is_long = exchange.outcome == Outcome::Answered && exchange.took > limit.max(LONG);
        // What holds requests up can hold their spans up too, so that none has come shows little.
        let is_traced = exchange.kind != 0 && self.score(exchange) == SURE;
        if is_long && pair && !is_traced && (exchange.kind != 0 || self.was_overtaken(exchange)) {
            self.vote(now, exchange, false, true);
            if exchange.kind == 0 || self.is_muted(exchange) {
                self.last_poll = Some(now);
                return false;
            }
        }
        !self.is_muted(exchange)
    }

    /// A busy CPU, a full link or a shared queue would have held later requests up too.
    fn was_overtaken(&self, late: &Exchange) -> bool {
        let overtook = |&(opened, answered): &(Mono, Mono)| {
            opened > late.opened + OVERTAKING && answered + OVERTAKING <= late.answered
        };
        self.served.iter().any(overtook)
    }

    /// Whether to tell the controller of an `overdue` exchange, before its span can say what it is.
    pub fn is_news(&mut self, now: Mono, overdue: &Exchange, stuck: bool) -> bool {
        let has_polls = self.last_nameless.is_some_and(|at| now.since(at) <= MEMORY);
        if overdue.kind == 0 && has_polls && !stuck {
            self.last_withheld = now;
            return false;
        }
        !self.is_muted(overdue)
    }

    /// Whether the controller was told of an exchange while it was overdue.
    pub fn was_news(&self, exchange: &Exchange) -> bool {
        exchange.kind != 0 || self.last_withheld < exchange.opened
    }
}
