//! Whether one task's spans are arriving, and in time.

use std::time::Duration;

use tailbound_model::{Mono, WINDOW};

use crate::Flow;

/// Spans older than this on arrival, or none for this long, leave a busy task unmeasured.
const MAX_SPAN_AGE: Duration = Duration::from_millis(2500);
/// An exporter waits about as long as its agent has been away before it tries again, within these bounds.
/// The upper is gRPC's, with its jitter.
const LEAST_BACKOFF: Duration = Duration::from_secs(10);
const MOST_BACKOFF: Duration = Duration::from_secs(144);
/// By this long after any moment of a window, that window has been closed.
const CLOSED: Duration = WINDOW.saturating_add(Duration::from_millis(350));

#[derive(Debug, Default)]
pub(crate) struct Arrivals {
    pub started: Mono,
    /// Whether it seems to be serving someone.
    pub busy: bool,
    /// Whether any of its answers has been seen to succeed.
    pub has_succeeded: bool,
    /// When spans first came after the agent last started or woke.
    pub heard_again: Option<Mono>,
    last_timely: Option<Mono>,
    last_tardy: Option<Mono>,
}

impl Arrivals {
    /// Notes spans that `ended` then.
    pub fn hear(&mut self, now: Mono, ended: Mono) {
        self.heard_again.get_or_insert(now);
        let timely = now.since(ended) <= MAX_SPAN_AGE;
        *(if timely { &mut self.last_timely } else { &mut self.last_tardy }) = Some(now);
    }

    pub fn has_spans(&self) -> bool {
        self.last_timely.or(self.last_tardy).is_some()
    }

    pub fn flow(&self, now: Mono) -> Flow {
        let silent = now.since(self.last_timely.unwrap_or(self.started)) > MAX_SPAN_AGE;
        let since_tardy = self.last_tardy.map_or(Duration::MAX, |at| now.since(at));
        if silent && self.busy && since_tardy > MAX_SPAN_AGE {
            Flow::Silent
        } else if since_tardy <= 2 * MAX_SPAN_AGE {
            Flow::Late
        } else {
            Flow::Timely
        }
    }

    /// Whether its exporters can be trusted to be sending again, after the agent has `returned` from a
    /// brief pause or from an `absence`. Each of a task's processes backs off by itself from an absent
    /// agent, so one that is heard says nothing of the others.
    pub fn has_caught_up(&self, now: Mono, returned: Mono, absence: Option<Duration>) -> bool {
        let sent = match absence {
            Some(absence) => returned + absence.clamp(LEAST_BACKOFF, MOST_BACKOFF) + CLOSED,
            None => self.heard_again.map_or(returned + LEAST_BACKOFF, |at| at + CLOSED),
        };
        self.started >= returned || now >= sent
    }
}
