//! Raising the port's failures to those that spans show, by number alone.
//!
//! A span's failure may be a miss that the port has counted. So the misses lie between the larger of the
//! two series' and their sum. The larger is recorded, and the rest of the sum is unread. A request that the
//! service has ended was in its handler by then. One whose client left may reach its handler at any time.

use std::time::Duration;

use tailbound_model::Mono;

use super::{Status, Timed, counts::Counts};
use crate::{Exchange, Limits, Outcome};

/// How long after the port has counted a miss its span may come, as that of a hung request does.
const MEMORY: Duration = Duration::from_secs(300);
/// A span starts before its request is answered, by a clock that may be this far ahead.
const AHEAD: Duration = Duration::from_millis(500);
/// How long a failure waits for a request that it can be recorded with.
const PATIENCE: Duration = Duration::from_secs(5);

/// How an answered request has fared.
#[derive(Clone, Copy)]
enum Pace {
    /// It missed every target.
    Late,
    /// It missed some, or may have.
    Between,
    Good,
}

impl Pace {
    fn of(exchange: &Exchange, limits: Limits) -> Self {
        if exchange.took > limits.loosest {
            Self::Late
        } else if exchange.greatest() > limits.tightest {
            Self::Between
        } else {
            Self::Good
        }
    }
}

#[derive(Debug, Default)]
pub(super) struct Failures {
    /// The port's requests that no span's failure has been set against: those that the service failed,
    /// those that ended with no answer, and those of each pace but the good.
    failed: Counts,
    unanswered: Counts,
    late: [Counts; 2],
    /// Failures that the port has not counted, by the pace of the request that each is taken to be.
    owed: [Counts; 3],
}

impl Failures {
    pub fn add_exchange(&mut self, now: Mono, exchange: &Exchange, limits: Limits) {
        if exchange.outcome == Outcome::Failed {
            self.failed.add(now, 1);
        } else if exchange.outcome != Outcome::Answered {
            self.unanswered.add(now, 1);
        } else if let Some(late) = self.late.get_mut(Pace::of(exchange, limits) as usize) {
            late.add(now, 1);
        }
    }

    /// So many of the agent's own checks have failed, whose spans may look like requests'.
    pub fn add_checks(&mut self, now: Mono, count: u64) {
        self.unanswered.add(now, count);
    }

    /// The port has seen so many requests fail after it had counted them as good.
    pub fn add_belated(&mut self, now: Mono, count: u64) {
        self.failed.add(now, count);
        self.owed[Pace::Good as usize].add(now, count);
    }

    /// Takes a failed span of a task whose port `reads_errors` or not. Returns whether it may be one
    /// more miss than is recorded.
    pub fn add_span(&mut self, now: Mono, timed: &Timed, reads_errors: bool) -> bool {
        let was_read = reads_errors && timed.span.status == Status::BadAnswer;
        if self.failed.take_one_since(timed.start() - AHEAD)
            || self.unanswered.take_one()
            || was_read && self.failed.take_one()
        {
            return !was_read;
        }
        let pace = self.late.iter_mut().position(|it| it.take_one_since(timed.start() - AHEAD));
        self.owed[pace.unwrap_or(Pace::Good as usize)].add(now, 1);
        pace.is_some()
    }

    /// Records a failure that is owed with an exchange that is like its own.
    pub fn charge(&mut self, exchange: &mut Exchange, limits: Limits) {
        let may_be_good = exchange.took <= limits.tightest;
        if exchange.outcome == Outcome::Answered
            && (self.owed[Pace::of(exchange, limits) as usize].take_one()
                || may_be_good && self.owed[Pace::Good as usize].take_one())
        {
            exchange.outcome = Outcome::Failed;
        }
    }

    /// Gives up on the failures that have found no request `by` then, and counts those that are not
    /// unread already.
    pub fn expire(&mut self, by: Mono) -> u64 {
        let misses = self.late.iter_mut().chain([&mut self.failed, &mut self.unanswered]);
        misses.for_each(|it| _ = it.expire(by - MEMORY));
        self.owed.each_mut().map(|it| it.expire(by - PATIENCE))[Pace::Good as usize]
    }
}
