//! Which source counts a task's requests.
//!
//! It depends on the kind of its traffic, and never on which series has more. Each moment belongs to one
//! source, so a span that comes late cannot count a request again.

use std::{ops::Range, time::Duration};

use tailbound_model::{Measure, Mono};

use crate::Traffic;

/// A task has stopped sending spans once requests have come for this long without any.
const SPAN_SILENCE: Duration = Duration::from_secs(10);
/// Its first requests are expected to have spans for this long.
const FIRST_SPAN: Duration = Duration::from_secs(1);
/// Spans go on counting for this long after the port's requests were last hidden.
const LATCH: Duration = Duration::from_secs(30);

const NEVER: Mono = Mono(u64::MAX);

#[derive(Debug)]
pub(super) struct Choice {
    pub measure: Measure,
    /// Spans count the requests that end in this stretch, and the port the others.
    pub by_spans: Range<Mono>,
    /// Whether its ports are watched, and something has listened there.
    listens: bool,
    /// Until when spans count because the port cannot tell its requests apart.
    latched: Mono,
    /// When it last changed sources, having had requests.
    pub switched: Mono,
    has_had_spans: bool,
    /// When the first request came that no span has followed.
    unspanned: Option<Mono>,
}

impl Choice {
    pub fn new(measure: Measure) -> Self {
        Self {
            measure,
            by_spans: Mono(0)..NEVER,
            listens: false,
            latched: Mono(0),
            switched: Mono(0),
            has_had_spans: false,
            unspanned: None,
        }
    }

    /// Notes whether any request, and any span, has come in this tick.
    pub fn hear(&mut self, now: Mono, request: bool, span: bool) {
        self.has_had_spans |= span;
        self.unspanned = self.unspanned.or(request.then_some(now)).filter(|_| !span);
    }

    /// Whether its requests still seem to have spans.
    pub fn has_spans(&self, now: Mono) -> bool {
        self.has_had_spans && !self.is_unspanned(now)
    }

    /// Whether requests have come for long, and no span.
    pub fn is_unspanned(&self, now: Mono) -> bool {
        self.unspanned.is_some_and(|at| now.since(at) >= SPAN_SILENCE)
    }

    pub fn expects_spans(&self, now: Mono) -> bool {
        self.has_spans(now) || self.unspanned.is_some_and(|at| now.since(at) < FIRST_SPAN)
    }

    /// Chooses for the requests that end `from` then on, of which none has been recorded. The port's
    /// requests are `hidden` if it can neither tell them apart nor filter them. It `has_recorded` some or not.
    pub fn follow(
        &mut self,
        (now, from): (Mono, Mono),
        traffic: Option<&Traffic>,
        hidden: bool,
        has_recorded: bool,
    ) {
        self.listens = traffic.is_some_and(|traffic| traffic.listens);
        self.latched = if hidden { now + LATCH } else { self.latched };
        let is_latched = now < self.latched && self.has_spans(now);
        let wants_spans = self.measure == Measure::Spans || !self.listens || is_latched;
        if wants_spans != self.is_by_spans() {
            self.by_spans = if wants_spans { from..NEVER } else { self.by_spans.start..from };
            self.switched = if has_recorded { now } else { self.switched };
        }
    }

    pub fn is_by_spans(&self) -> bool {
        self.by_spans.end == NEVER
    }

    /// What a port refuses before anything listens there has no span, and counts beside the spans.
    pub fn counts_port(&self) -> bool {
        self.measure == Measure::Requests && !(self.listens && self.is_by_spans())
    }
}
