//! Finding replies that Nagle's algorithm held back.
//!
//! Without `TCP_NODELAY`, a second small write waits until the first is acknowledged, and a client
//! with nothing to say delays that by 40 ms or more. A stream pauses too, so a pause counts only if
//! it ended just as the acknowledgement came, and nothing of the reply followed. Bare
//! acknowledgements are not read, but the next packet out echoes the time at which one was sent.

use std::{collections::BTreeMap, time::Duration};

use super::{Exchange, Segment};

/// Half of the shortest delay to an acknowledgement.
const LEAST_PAUSE: Duration = Duration::from_millis(20);
/// The client's clock counts in milliseconds, and the network's delay varies.
const AT_ONCE: Duration = Duration::from_millis(2);
/// After more bytes than this, a reply may be waiting for the network or for a slow reader.
const SMALL: u32 = 10_000;
/// A reply is over after this long in silence, and has had time to find its span after this long.
const SILENCE: Duration = Duration::from_secs(2);
const FORGET: Duration = Duration::from_secs(3);
/// Past this many on one port, no more are noted.
const MAX_PENDING: usize = 1 << 15;

/// A request whose reply was held back after its first packet.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Stall {
    /// How long its client waited for the first packet.
    pub first: Duration,
    /// And for the last.
    pub whole: Duration,
}

/// How far a connection's latest reply has come.
#[derive(Clone, Copy, Debug, Default)]
pub(super) enum Reply {
    #[default]
    Unwatched,
    /// Its request came `at` that time, and was sent when the client's clock read `clock`.
    Due { at: Duration, clock: u32 },
    /// One packet has left.
    Begun { at: Duration, clock: u32, exchange: Exchange, sequence: u32 },
    /// A second was held back.
    Held { answered: Duration },
}

#[derive(Debug)]
struct Pending {
    stall: Stall,
    is_over: bool,
    has_span: bool,
}

/// One port's stalls that may yet prove to be streams, or to have no span.
#[derive(Debug, Default)]
pub struct Stalls {
    /// By when their exchanges were answered, which is to the nanosecond.
    pending: BTreeMap<Duration, Pending>,
    new: Vec<Exchange>,
}

impl Stalls {
    /// Follows a `reply` through its connection's next data, which may have `ended` an exchange.
    pub(super) fn follow(
        &mut self,
        reply: Reply,
        now: Duration,
        segment: &Segment,
        ended: Option<Exchange>,
    ) -> Option<Reply> {
        if !segment.outgoing {
            self.end(reply);
            return Some(Reply::Due { at: now, clock: segment.client_clock? });
        }
        match reply {
            Reply::Unwatched => None,
            Reply::Due { at, clock } => {
                Some(Reply::Begun { at, clock, exchange: ended?, sequence: segment.sequence })
            }
            Reply::Begun { at, clock, exchange, sequence } => {
                let ticks = segment.client_clock?.wrapping_sub(clock);
                let acknowledged = at + Duration::from_millis(ticks.into());
                let pause = now.saturating_sub(exchange.answered);
                let held = pause >= LEAST_PAUSE
                    && now.abs_diff(acknowledged) <= AT_ONCE
                    && segment.sequence.wrapping_sub(sequence) <= SMALL;
                (held && self.pending.len() < MAX_PENDING).then(|| self.note(exchange, pause))
            }
            Reply::Held { answered } => {
                self.pending.remove(&answered);
                None
            }
        }
    }

    fn note(&mut self, exchange: Exchange, pause: Duration) -> Reply {
        let stall = Stall { first: exchange.took, whole: exchange.took + pause };
        self.pending.insert(exchange.answered, Pending { stall, is_over: false, has_span: false });
        self.new.push(exchange);
        Reply::Held { answered: exchange.answered }
    }

    /// Notes that no more of `reply` will come.
    pub(super) fn end(&mut self, reply: Reply) {
        if let Reply::Held { answered } = reply {
            self.pending.entry(answered).and_modify(|pending| pending.is_over = true);
        }
    }

    /// The exchanges whose replies were found to pause since the last call.
    pub fn take_new(&mut self) -> Vec<Exchange> {
        std::mem::take(&mut self.new)
    }

    /// Takes the exchanges that have proved to be `requests`, and returns the stalls that are now sure.
    pub fn settle(&mut self, now: Duration, requests: &[Exchange]) -> Vec<Stall> {
        for request in requests {
            self.pending.entry(request.answered).and_modify(|pending| pending.has_span = true);
        }
        let mut sure = Vec::new();
        self.pending.retain(|&answered, pending| {
            let age = now.abs_diff(answered);
            let is_sure = pending.has_span && (pending.is_over || age > SILENCE);
            sure.extend(is_sure.then_some(pending.stall));
            !is_sure && age <= FORGET
        });
        sure
    }
}
