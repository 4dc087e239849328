//! Whether a replica, or a whole service, still answers one router.

use std::{mem, time::Duration};

use tailbound_model::{Mono, Target};
use tailbound_wire::{CallCounts, Reach};

/// One connection may be closed just as a request is written to it.
const RESETS: u32 = 2;
/// An attempt that loses to a hedge is cancelled, so one or two say little.
const CANCELLATIONS: u32 = 3;

/// How an attempt went unanswered.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum NoAnswer {
    /// It was refused, or has waited past the limit.
    Certain,
    Reset,
    Cancelled,
}

/// What has gone wrong since the last answer.
#[derive(Debug, Default)]
struct Strikes {
    is_certain: bool,
    resets: u32,
    /// With when the first of them was sent.
    cancellations: Option<(u32, Mono)>,
}

#[derive(Debug, Default)]
pub(crate) struct Contact {
    last_answer: Mono,
    strikes: Strikes,
    /// Since the last report.
    counts: CallCounts,
    has_answered: bool,
    has_missed: bool,
    was_reported_failing: bool,
}

impl Contact {
    pub fn handle_answer(&mut self, now: Mono) {
        (self.last_answer, self.has_answered, self.strikes) = (now, true, Strikes::default());
    }

    /// An attempt that a later answer has overtaken says nothing. `limit` is the longest normal silence.
    pub fn handle_no_answer(&mut self, now: Mono, sent: Mono, how: NoAnswer, limit: Duration) {
        if sent < self.last_answer && now.since(self.last_answer) < limit {
            return;
        }
        let strikes = &mut self.strikes;
        strikes.is_certain |= match how {
            NoAnswer::Certain => true,
            NoAnswer::Reset => {
                strikes.resets = strikes.resets.saturating_add(1);
                strikes.resets >= RESETS
            }
            NoAnswer::Cancelled => {
                let (count, first) = strikes.cancellations.get_or_insert((0, sent));
                *count = count.saturating_add(1);
                *count >= CANCELLATIONS && now.since(*first) >= limit
            }
        };
        self.has_missed = true;
    }

    pub fn count(&mut self, took: Duration, failed: bool, targets: &[Target]) {
        let CallCounts { requests, failed: failures, late, .. } = &mut self.counts;
        *requests += 1;
        *failures += u64::from(failed);
        for (index, _) in targets.iter().enumerate().filter(|(_, it)| !failed && took > it.latency)
        {
            late.resize(late.len().max(index + 1), 0);
            late[index] += 1;
        }
    }

    pub fn count_overtaken(&mut self) {
        self.counts.overtaken += 1;
    }

    pub fn count_unknown(&mut self) {
        self.counts.unknown += 1;
    }

    pub fn count_refused(&mut self) {
        self.counts.refused += 1;
    }

    /// Whether it has begun to fail since the last report.
    pub fn is_urgent(&self) -> bool {
        self.strikes.is_certain && self.has_missed && !self.was_reported_failing
    }

    /// What there is to say since the last call.
    pub fn take(&mut self, targets: &[Target]) -> Option<(Reach, CallCounts)> {
        let (has_answered, has_missed) =
            (mem::take(&mut self.has_answered), mem::take(&mut self.has_missed));
        let is_late = |(late, target): (&u64, &Target)| {
            target.quantile.breaks_window(*late, self.counts.requests)
        };
        let reach = match has_answered {
            _ if self.strikes.is_certain && has_missed => Reach::Failing,
            true if self.counts.late.iter().zip(targets).any(is_late) => Reach::Late,
            true => Reach::Reached,
            // A quiet caller may have all of a second's requests refused, while others are answered.
            false if self.counts.refused > 0 && !self.strikes.is_certain => Reach::Reached,
            false => return None,
        };
        self.was_reported_failing = reach == Reach::Failing;
        Some((reach, mem::take(&mut self.counts)))
    }
}
