//! Finding the exchange that a span belongs to.
//!
//! A span starts during its exchange and ends close to its answer. Among many requests at once, two
//! may swap spans, which matters only if they differ. So like is preferred to like.

use std::{collections::VecDeque, time::Duration};

use tailbound_model::Mono;

use super::{Role, Span};
use crate::{Clocks, Exchange, Outcome, Sight};

/// How far a span's times may be off. Some SDKs read the wall clock in whole milliseconds.
const SKEW: Duration = Duration::from_micros(1500);
/// The exchanges around a span's end that are tried.
const NEIGHBOURS: usize = 48;
/// And the most on each side that are passed over for having been claimed.
const MAX_PASSED: usize = 256;
/// An exchange that is unlike the span counts as this much further from it.
const UNLIKE: Duration = Duration::from_millis(20);

/// A span, with its times on the host's clock.
#[derive(Clone, Copy, Debug)]
pub(super) struct Timed {
    pub span: Span,
    pub start: Mono,
    pub end: Mono,
    pub came: Mono,
}

impl Timed {
    pub fn new(Clocks { now, wall, .. }: Clocks, span: Span) -> Self {
        let end = Duration::from_nanos(span.end_unix_nanos);
        let end = now + end.saturating_sub(wall) - wall.saturating_sub(end);
        Self { span, start: end - span.duration, end, came: now }
    }

    /// Whether the port has given what ended with it, if it is `settled` up to then.
    pub fn has_been_passed(&self, settled: Mono) -> bool {
        self.end + SKEW <= settled
    }

    /// Whether it may be of a request that was `opened` then.
    pub fn may_follow(&self, opened: Mono) -> bool {
        opened <= self.start + SKEW
    }

    fn distance(&self, Held { exchange, left_out, .. }: &Held) -> Option<Duration> {
        let fits = self.may_follow(exchange.opened) && self.start <= exchange.answered + SKEW;
        let hides_outcome = exchange.sight != Sight::Plain && exchange.outcome == Outcome::Answered;
        let unlike = [
            self.span.path != exchange.path && self.span.path != 0 && exchange.path != 0,
            self.span.failed != (exchange.outcome == Outcome::Failed) && !hides_outcome,
            (self.span.role == Role::LeftOut) != *left_out,
        ];
        let apart = self.end.since(exchange.answered).max(exchange.answered.since(self.end));
        fits.then(|| apart + UNLIKE * unlike.into_iter().map(u32::from).sum::<u32>())
    }
}

#[derive(Clone, Copy, Debug)]
pub(super) struct Held {
    pub exchange: Exchange,
    /// Whether it has added to the task's credit.
    pub credited: bool,
    /// Whether it has been made a record without waiting for its span.
    pub released: bool,
    /// Whether it is expected not to count.
    left_out: bool,
    claimed: bool,
}

impl Held {
    pub fn new(exchange: Exchange, credited: bool, left_out: bool) -> Self {
        Self { exchange, credited, left_out, released: false, claimed: false }
    }
}

/// The latest exchanges, in order of their answers.
#[derive(Debug, Default)]
pub(super) struct Pairing {
    held: VecDeque<Held>,
    is_sorted: bool,
    /// All before this place have been claimed or released.
    next: usize,
}

impl Pairing {
    pub fn add(&mut self, held: Held) {
        self.is_sorted &=
            self.held.back().is_none_or(|last| last.exchange.answered <= held.exchange.answered);
        self.held.push_back(held);
    }

    fn sort(&mut self) {
        if !std::mem::replace(&mut self.is_sorted, true) {
            self.held.make_contiguous().sort_by_key(|held| held.exchange.answered);
            self.next = 0;
        }
    }

    /// Takes the exchange that fits `span` best, if any does.
    pub fn claim(&mut self, span: &Timed) -> Option<Held> {
        self.sort();
        let middle = self.held.partition_point(|held| held.exchange.answered < span.end);
        let apart = |place: usize| span.end.0.abs_diff(self.held[place].exchange.answered.0);
        let mut before = (0..middle).rev().take(MAX_PASSED).peekable();
        let mut after = (middle..self.held.len()).take(MAX_PASSED).peekable();
        let (mut best, mut tried) = (None::<(Duration, usize)>, 0);
        // Nearest first, so that the first good fit ends the search.
        while let Some(place) = before
            .next_if(|&it| after.peek().is_none_or(|&other| apart(it) <= apart(other)))
            .or_else(|| after.next())
            && tried < NEIGHBOURS
            && best.is_none_or(|(least, _)| Duration::from_nanos(apart(place)) < least)
        {
            if !self.held[place].claimed {
                let found = span.distance(&self.held[place]).map(|distance| (distance, place));
                (best, tried) = (best.into_iter().chain(found).min(), tried + 1);
            }
        }
        let held = &mut self.held[best?.1];
        held.claimed = true;
        Some(*held)
    }

    /// Releases the next exchange that has no span, if it was answered `by` then or none `waits`.
    pub fn next_due(&mut self, by: Mono, waits: bool) -> Option<Held> {
        self.sort();
        while self.held.get(self.next)?.claimed || self.held[self.next].released {
            self.next += 1;
        }
        let held = &mut self.held[self.next];
        held.released = !waits || held.exchange.answered <= by;
        held.released.then_some(*held)
    }

    /// The exchange that was just released has had its credit withdrawn.
    pub fn uncredit_last(&mut self) {
        if let Some(held) = self.held.get_mut(self.next).filter(|held| held.released) {
            held.credited = false;
        }
    }

    pub fn oldest_unreleased(&self) -> Option<Mono> {
        self.held.get(self.next).map(|held| held.exchange.answered)
    }

    /// Forgets those that were answered `by` then, and gives the ones that no span claimed.
    pub fn expire(&mut self, by: Mono) -> impl Iterator<Item = Exchange> {
        let old = self.held.partition_point(|held| held.exchange.answered <= by).min(self.next);
        self.next -= old;
        self.held.drain(..old).filter(|held| !held.claimed).map(|held| held.exchange)
    }
}
