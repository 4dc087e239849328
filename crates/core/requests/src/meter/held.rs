//! The records that a meter would give for what it still holds, were its agent to die now.

use std::{ops::Range, time::Duration};

use tailbound_model::{Mono, Target};

use super::{Meter, Records, Role, Span, Status};
use crate::{Clocks, Exchange, Intake, Outcome, Sight};

/// Says which of a task's spans count, as its meter last chose.
#[derive(Clone, Debug, PartialEq)]
pub struct SpanRule {
    targets: Vec<Target>,
    /// Served spans count if they end in this stretch.
    counts: Range<Mono>,
    /// If they stand in for a port, a good one that is no longer than this may have been late there.
    unread_within: Option<Duration>,
}

impl SpanRule {
    /// The records of `spans`, without a look at the port.
    pub fn records<'a>(&self, clocks: Clocks, spans: impl Iterator<Item = &'a Span>) -> Records {
        let timed = spans.map(|span| (span, clocks.moment_of(span.end_unix_nanos)));
        self.records_at(clocks, timed)
    }

    pub(super) fn counts(&self, span: &Span, end: Mono) -> bool {
        span.role == Role::Other || span.role == Role::Served && self.counts.contains(&end)
    }

    /// Likewise for spans with their ends on the host's clock.
    pub(super) fn records_at<'a>(
        &self,
        clocks: Clocks,
        spans: impl Iterator<Item = (&'a Span, Mono)>,
    ) -> Records {
        let mut records = Records::default();
        let spans = spans.filter(|(span, _)| span.role != Role::LeftOut);
        let (counted, others): (Vec<_>, Vec<_>) = spans.partition(|it| self.counts(it.0, it.1));
        for &(Span { role, status, duration, .. }, end) in &counted {
            let is_good = *role == Role::Served && *status == Status::Good;
            if is_good && Some(*duration) <= self.unread_within {
                records.unknown_at(clocks, end).unread += 1;
            }
        }
        let mut intake = Intake::new(self.targets.clone());
        [records.by_span, records.other_spans] = [counted, others].map(|spans| {
            intake.record(clocks, spans.iter().map(|(span, _)| span.record()));
            intake.take()
        });
        records
    }
}

impl Meter {
    /// For spans that it has not been given yet.
    pub fn span_rule(&self) -> SpanRule {
        SpanRule {
            targets: self.targets.clone(),
            counts: self.choice.by_spans.clone(),
            unread_within: self.is_handler_only().then_some(self.limits.loosest),
        }
    }

    /// The records of what waits for the other series, and of the `spans` that it has not been given yet.
    /// It counts none of them.
    pub fn held(&self, clocks: Clocks, spans: &[Span]) -> Records {
        let spans = self.spans.iter().map(|it| &it.span).chain(spans);
        let (mut records, limits) = (self.span_rule().records(clocks, spans), self.limits);
        let ended = || self.exchanges.iter().filter(|it| it.outcome.is_known());
        for exchange in ended() {
            let is_unread = exchange.sight != Sight::Plain
                && exchange.outcome == Outcome::Answered
                && exchange.took <= limits.loosest;
            if exchange.is_unsure(&self.targets, limits) {
                records.unknown_at(clocks, exchange.answered).unsure += 1;
            } else if is_unread {
                records.unknown_at(clocks, exchange.answered).unread += 1;
            }
        }
        let mut intake = Intake::new(self.targets.clone());
        let dated = ended().map(|it| (clocks.wall_of(it.answered), it));
        intake.record_with(clocks, dated, |to, it| Exchange::record(it, to, limits));
        Records { at_port: intake.take(), ..records }
    }
}
