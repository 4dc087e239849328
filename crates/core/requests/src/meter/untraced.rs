//! Counting the unreadable answers in excess of the spans. Nothing shows that they were not errors.
//!
//! A span starts before its request is answered. So by any moment, at least as many spans have started as
//! requests have been answered, unless some have none.

use std::{collections::BTreeMap, time::Duration};

use tailbound_model::Mono;

use super::Timed;
use crate::{Exchange, Outcome, Sight};

/// Times are rounded to this, in the spans' favour.
const GRAIN: u64 = 10_000_000;
/// Spans may end this long after their answers, and come this much later than others have.
const SLACK: Duration = Duration::from_secs(1);
/// No span is waited for longer than this.
const PATIENCE: Duration = Duration::from_secs(12);
/// For how long an exporter that was late is expected to be as late.
const MEMORY: Duration = Duration::from_secs(60);

#[derive(Clone, Copy, Debug, Default)]
struct Slot {
    requests: u64,
    unreadable: u64,
    spans: u64,
}

#[derive(Debug, Default)]
pub(super) struct Untraced {
    slots: BTreeMap<u64, Slot>,
    /// The moment up to which the two have been compared, and the spans that were left over.
    compared: Mono,
    spare: u64,
    /// The longest that a span has lately taken to come, and when that was.
    lag: (Duration, Mono),
}

impl Untraced {
    /// One whose task `has_spans` may turn out to have none. Any other is known to be unread.
    pub fn add_exchange(&mut self, exchange: &Exchange, has_spans: bool) {
        let slot = self.slots.entry(exchange.answered.0.div_ceil(GRAIN)).or_default();
        slot.requests += 1;
        let is_unreadable =
            exchange.sight == Sight::Opaque && exchange.outcome == Outcome::Answered;
        slot.unreadable += u64::from(is_unreadable && has_spans);
    }

    pub fn add_span(&mut self, span: &Timed) {
        let lag = span.came.since(span.end);
        if lag >= self.lag.0 || span.came.since(self.lag.1) > MEMORY {
            self.lag = (lag, span.came);
        }
        // An earlier one has been given up on, and must not stand for a later request.
        if span.end >= self.compared {
            self.slots.entry(span.start().0 / GRAIN).or_default().spans += 1;
        }
    }

    /// So many of the spans so far are of no request of the port's, and must not stand for later ones.
    pub fn set_aside(&mut self, now: Mono, spans: u64) {
        if spans > 0 {
            self.slots.entry(now.0.div_ceil(GRAIN)).or_default().requests += spans;
        }
    }

    /// Those that have turned out to have no span `by` then, now that one has come which ended at
    /// `latest`. Each number is given with when they were answered.
    pub fn take(&mut self, (now, by): (Mono, Mono), latest: Mono) -> Vec<(Mono, u64)> {
        self.compared = (latest.min(now - self.lag.0) - SLACK).max(by - PATIENCE).min(now);
        let later = self.slots.split_off(&(self.compared.0 / GRAIN));
        let due = std::mem::replace(&mut self.slots, later);
        lacking(due.iter(), &mut self.spare)
    }

    /// How many more are well past the time for their spans. The exporter may only have stalled.
    pub fn overdue(&self, now: Mono) -> u64 {
        let due = self.slots.range(..(now - self.lag.0 - 2 * SLACK).0 / GRAIN);
        lacking(due, &mut self.spare.clone()).iter().map(|(_, count)| count).sum()
    }
}

/// The unreadable answers in `slots` that neither their spans nor the `spare` ones account for.
fn lacking<'a>(
    slots: impl Iterator<Item = (&'a u64, &'a Slot)> + Clone,
    spare: &mut u64,
) -> Vec<(Mono, u64)> {
    let mut unreadable: u64 = slots.clone().map(|(_, slot)| slot.unreadable).sum();
    let lack = |(grains, slot): (&u64, &Slot)| {
        let spans = *spare + slot.spans;
        let count = slot.requests.saturating_sub(spans).min(unreadable);
        (*spare, unreadable) = (spans.saturating_sub(slot.requests), unreadable - count);
        (count > 0).then(|| (Mono((grains * GRAIN).saturating_sub(1)), count))
    };
    slots.filter_map(lack).collect()
}
