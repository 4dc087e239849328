//! One request that waits, and its clock.
//!
//! The clock runs while the client waits for the service. Time is the client's only if that was seen.

use std::time::Duration;

use tailbound_model::Mono;

use super::{
    Exchange,
    flow::{AT_ONCE, Excuse, Excused, Flow, LEAST_PAUSE},
};
use crate::protocol::Call;

/// A reply whose end cannot be seen is over after this long in silence.
pub(crate) const QUIET: Duration = Duration::from_millis(250);
/// Half of the shortest delay to an acknowledgement.
const LEAST_NAGLE: Duration = Duration::from_millis(20);
/// Within this long, TCP shows a reader that has stopped, or a way that is cut, by trying again.
const PROBED: Duration = Duration::from_secs(2);

/// How the end of a reply is known.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum End {
    /// Its protocol marks it.
    #[default]
    Marked,
    /// The connection closes.
    Close,
    /// The next request comes, or nothing does.
    Silence,
}

/// Whether the client expects an answer to what it has sent.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Expects {
    No,
    /// Silence says nothing, so without an answer its outcome is unknown.
    Maybe,
    /// As `Maybe`, but a client that gives up shows that it did.
    IfItGivesUp,
    #[default]
    Yes,
}

/// A way in which the service keeps a client from sending the rest of its request.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Hold {
    /// TCP's window is shut.
    Window = 1,
    /// HTTP/2's is.
    Credit = 2,
    /// The client has asked for a word first: a `100 Continue`, or the results up to a Flush.
    Word = 4,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) enum Stage {
    #[default]
    Waiting,
    /// It has been counted as never answered.
    GivenUp,
    /// It has been counted, and only keeps its place in the queue.
    Counted,
}

/// One request, or a step of a handshake.
#[derive(Debug, Default)]
pub(crate) struct Ask {
    /// What its protocol knows it by: its stream in HTTP/2, or the sort of reply that it gets.
    pub id: u32,
    pub call: Call,
    /// Whether the client has sent all that it must before an answer.
    pub complete: bool,
    pub expects: Expects,
    /// Whether it is no request, and only delays the next.
    pub prelude: bool,
    /// Whether it may have been the client's goodbye, which needs no answer.
    pub may_be_goodbye: bool,
    /// Whether it may be worse than it seems, and so cannot be called good.
    pub may_be_bad: bool,
    /// Whether the job's filter may leave it out, so that it cannot be called bad.
    pub may_be_excluded: bool,
    /// Whether the client may have given its reply no more room in HTTP/2, though that cannot be seen.
    pub may_starve: bool,
    pub end: End,
    /// When its clock last started. What it showed before that is in its record.
    pub since: Mono,
    /// When the latest of its reply left.
    pub replied: Option<Mono>,
    pub record: Exchange,
    pub(super) stage: Stage,
    /// Whether its client closed its side within the target, and so may have left.
    pub(super) left: bool,
    /// Whether its reply may have to wait for the client: it is large, or TCP seems to hold more of it.
    pub(super) filled: bool,
    /// Whether it is seen to have no more room in HTTP/2.
    starved: bool,
    /// Whether such a reply has stopped, though the client would take more.
    stalled: bool,
    /// The pause before the latest of its reply, in microseconds, if that was put down to the service.
    own_pause: u32,
    /// Its connection's waits for the client, as of then.
    excused: Excused,
    holds: u8,
}

impl Ask {
    pub(super) fn new(since: Mono, record: Exchange) -> Self {
        Self { complete: true, since, record, ..Self::default() }
    }

    /// Whether its client can do nothing more until the service does.
    pub(super) fn waits(&self) -> bool {
        self.complete || self.holds != 0
    }

    /// Whether its clock runs.
    pub(super) fn is_due(&self) -> bool {
        let is_sending = self.may_be_over() || (self.filled && !self.stalled);
        self.waits() && self.stage != Stage::Counted && !is_sending
    }

    pub fn may_be_over(&self) -> bool {
        self.end == End::Silence && self.replied.is_some()
    }

    /// Its record, if it ended `at` that time.
    pub(super) fn ending(&self, at: Mono) -> Exchange {
        Exchange { answered: at, took: self.record.took + at.since(self.since), ..self.record }
    }

    /// More of it has come. The time since the last was the client's, unless the service held it up.
    pub fn more(&mut self, at: Mono, complete: bool) {
        if self.holds != 0 {
            self.record.took += at.since(self.since);
        }
        (self.since, self.complete) = (at, complete);
        (self.replied, self.filled) = (None, false);
    }

    /// The service begins or ceases to hold the rest of it up.
    pub fn hold(&mut self, at: Mono, hold: Hold, holds: bool) {
        let after = if holds { self.holds | hold as u8 } else { self.holds & !(hold as u8) };
        if after != self.holds && self.replied.is_none_or(|_| !self.complete) {
            if self.waits() {
                self.record.took += at.since(self.since);
            }
            self.since = at;
        }
        self.holds = after;
    }

    /// Notes `bytes` of its reply, and takes its wait for the client off its clock. Returns whether
    /// there was one.
    pub(super) fn reply(&mut self, at: Mono, bytes: usize, flow: &Flow) -> bool {
        let pause = self.replied.map_or(Duration::ZERO, |earlier| at.since(earlier));
        let excuse = match self.filled {
            _ if self.record.cut_short => Excuse::Paced,
            true => Excuse::Large,
            false => Excuse::Any,
        };
        let earlier = std::mem::replace(&mut self.excused, flow.excused);
        let clients = flow.excused.since(earlier, excuse).min(pause);
        self.record.cut_short |= !clients.is_zero();
        self.since = at.min(self.since + clients);
        let own = if self.filled { pause - clients } else { Duration::ZERO };
        self.own_pause = own.as_micros().try_into().unwrap_or(u32::MAX);
        self.record.nagle |=
            !self.filled && pause - clients >= LEAST_NAGLE && flow.was_heard_within(at, AT_ONCE);
        self.record.bytes = self.record.bytes.saturating_add(bytes as u32);
        self.filled =
            self.record.cut_short || flow.was_full || self.record.bytes as usize >= flow.room;
        (self.replied, self.stalled) = (Some(at), false);
        !clients.is_zero()
    }

    /// The client begins or ceases to leave its reply no room in HTTP/2.
    pub fn starve(&mut self, at: Mono, starves: bool) {
        if let Some(replied) =
            self.replied.filter(|_| self.starved && !starves && !self.may_be_over())
        {
            self.record.cut_short |= at.since(replied) >= LEAST_PAUSE;
            (self.since, self.replied) = (self.since + at.since(replied), Some(at));
        }
        self.starved = starves;
    }

    /// The latest of its reply has shut the client's window. TCP waits before it fills the last of one,
    /// so the pause before that was the client's too.
    pub(super) fn meet_shut_window(&mut self) {
        if self.filled {
            let pause = Duration::from_micros(std::mem::take(&mut self.own_pause).into());
            (self.since, self.record.cut_short) = (self.since + pause, true);
        }
    }

    /// Whether its reply is seen to wait for the client.
    pub(super) fn is_held_back(&self, flow: &Flow) -> bool {
        self.replied.is_some() && (self.starved || (self.filled && flow.is_blocked))
    }

    /// Judges whose fault it is that no more of a large reply has left. A client that `gives_up`
    /// shows how much it had taken.
    pub(super) fn judge_silence(&mut self, at: Mono, flow: &Flow, gives_up: bool) {
        let silence = self.replied.map_or(Duration::ZERO, |replied| at.since(replied));
        let is_plain = silence >= PROBED || (gives_up && flow.is_drained);
        self.filled |= self.starved && self.replied.is_some();
        self.stalled = is_plain && !self.may_starve && !self.is_held_back(flow);
    }

    /// Takes the time since the latest of its reply off its clock.
    pub(super) fn cut_short(&mut self, at: Mono) {
        self.since = self.since + at.since(self.replied.unwrap_or(at));
        self.record.cut_short = true;
    }
}
