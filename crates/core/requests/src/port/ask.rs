//! One request that waits, and its clock.
//!
//! The clock runs while the client waits for the service. Time is the client's only if that was seen.
//! Time that may be either's is kept apart as doubt, and lies between its least and its greatest duration.

use std::time::Duration;

use tailbound_model::Mono;

use super::{
    Exchange, Outcome, Sight,
    flow::{AT_ONCE, Excused, Flow, LEAST_PAUSE, PROBED},
};
use crate::protocol::Call;

/// A reply whose end cannot be seen is over after this long in silence.
pub(crate) const QUIET: Duration = Duration::from_millis(250);
/// Half of the shortest delay to an acknowledgement.
const LEAST_NAGLE: Duration = Duration::from_millis(20);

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

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Stage {
    #[default]
    Waiting,
    /// It has been counted as never answered.
    GivenUp,
    /// It has been counted as answered in time, and may yet fail.
    Streaming,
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
    /// Whether it counts for nothing: the job's filter leaves it out, or it is meant to wait.
    pub is_excluded: bool,
    /// Whether it is a router's hedge. If it is late, so is its original, which counts as the miss.
    pub is_hedge: bool,
    /// Whether it is the original of a request that its router may hedge.
    pub is_first_copy: bool,
    /// Whether it may have been the client's goodbye, which needs no answer.
    pub may_be_goodbye: bool,
    /// Whether it may be worse than it seems, and so cannot be called good.
    pub may_be_bad: bool,
    /// Whether the job's filter may leave it out, so that it cannot be called bad.
    pub may_be_excluded: bool,
    /// Whether the client may have given its reply no more room in HTTP/2, though that cannot be seen.
    pub may_starve: bool,
    /// Whether its reply may pass others. If it waits behind them, it may not have been ready.
    pub is_interleaved: bool,
    /// Whether it is a stream that has been answered, and waits only to show an error.
    pub is_streaming: bool,
    pub end: End,
    /// When its clock last started. What it showed before that is in its record.
    pub since: Mono,
    /// When the latest of its reply left.
    pub replied: Option<Mono>,
    /// The size of its reply so far.
    pub bytes: u32,
    pub record: Exchange,
    /// Whether its reply has been seen to wait for its client.
    pub(super) cut_short: bool,
    pub(super) stage: Stage,
    /// Whether its client closed its side within the target, and so may have left.
    pub(super) left: bool,
    /// Whether its reply had begun by then. A client may want no more than the status.
    pub(super) had_begun: bool,
    /// Whether its reply may have to wait for the client: it is large, or TCP seems to hold more of it.
    pub(super) filled: bool,
    /// Since when it is seen to have no more room in HTTP/2.
    starved: Option<Mono>,
    /// Whether it has waited behind other replies, while those waited for the client.
    was_behind: bool,
    /// Whether such a reply has stopped, though the client would take more.
    stalled: bool,
    /// The pause before the latest of its reply, in microseconds: what was put down to the service, and doubted.
    last_pause: [u32; 2],
    /// The time off its clock that may have been the service's, in microseconds.
    unsure: u32,
    /// Likewise for a wait that has yet to be judged, and is still on its clock.
    pending: u32,
    /// Its connection's waits for the client, as of when they were last taken off its clock.
    excused: Excused,
    holds: u8,
}

impl Ask {
    pub(super) fn new(since: Mono, record: Exchange, flow: &Flow) -> Self {
        Self { complete: true, since, record, excused: flow.excused, ..Self::default() }
    }

    /// Whether its client can do nothing more until the service does.
    pub(super) fn waits(&self) -> bool {
        self.complete || self.holds != 0
    }

    /// Whether its clock runs.
    pub(super) fn is_due(&self) -> bool {
        let is_sending = self.may_be_over() || (self.filled && !self.stalled);
        self.waits() && self.stage <= Stage::GivenUp && !is_sending
    }

    /// Whether it is a request that has yet to be counted.
    pub(super) fn is_uncounted(&self) -> bool {
        self.stage == Stage::Waiting && !self.prelude && !self.is_excluded
    }

    pub fn may_be_over(&self) -> bool {
        self.end == End::Silence && self.replied.is_some()
    }

    /// Its record, if it ended `at` that time.
    pub(super) fn ending(&self, at: Mono) -> Exchange {
        let took = self.record.took + at.since(self.since + from_micros(self.pending));
        let Exchange { outcome, sight, .. } = self.record;
        let is_open = self.may_be_bad || outcome == Outcome::Unanswered || sight == Sight::Shared;
        let longest = if is_open { Duration::MAX } else { self.longest(at) };
        Exchange { answered: at, took, longest, in_handshake: self.prelude, ..self.record }
    }

    /// The most that the service may have taken, if it ended `at` that time.
    pub(super) fn longest(&self, at: Mono) -> Duration {
        self.record.took + at.since(self.since) + from_micros(self.unsure)
    }

    /// Takes a wait that ended `at` that time off its clock, though it may have been the service's.
    fn doubt(&mut self, at: Mono, wait: Duration) {
        let wait = wait.min(at.since(self.since));
        self.since = self.since + wait;
        self.unsure = self.unsure.saturating_add(micros(wait));
    }

    /// Whether other replies have had the connection since the latest of its own, in the packet that
    /// was `sent` then.
    fn is_behind(&self, sent: Mono) -> bool {
        self.replied.is_none_or(|replied| self.is_interleaved && replied < sent)
    }

    /// Whether its own reply has used up its room in HTTP/2.
    fn has_starved_itself(&self) -> bool {
        self.starved.is_some() && self.replied >= self.starved
    }

    /// How long it has waited for the client behind other replies, at least and at most. One that
    /// could have passed them was not ready while TCP had nothing to send.
    fn backlog(&self, flow: &Flow) -> [Duration; 2] {
        let idle = if self.is_interleaved { flow.idle_ended } else { Mono(0) };
        let from = self.since.max(idle).max(self.replied.unwrap_or(idle));
        flow.excused.backlog_since(self.excused).map(|it| it.min(flow.backlog_ended.since(from)))
    }

    /// Brings its clock up to `at`, if it is behind other replies. Where they leave in order, it could
    /// not have left sooner however prompt the service was.
    pub(super) fn catch_up(&mut self, at: Mono, flow: &Flow) {
        self.pending = 0;
        if !self.is_behind(flow.sent) || self.may_be_over() {
            return;
        }
        let [least, mut pending] = self.backlog(flow);
        if !self.is_interleaved {
            self.was_behind |= least >= LEAST_PAUSE;
            (self.since, self.excused) = (self.since + least, flow.excused);
            self.doubt(at, std::mem::take(&mut pending).saturating_sub(least));
        }
        if flow.may_have_backlog(at) {
            pending += at.since(flow.sent);
        }
        let starved = self.starved.map_or(Duration::ZERO, |starved| at.since(starved));
        self.pending = micros(pending.max(starved).min(at.since(self.since)));
    }

    /// More of it has come. The time since the last was the client's, unless the service held it up.
    pub fn more(&mut self, at: Mono, complete: bool) {
        if self.holds != 0 {
            self.record.took += at.since(self.since);
        }
        (self.since, self.complete) = (at, complete);
        (self.replied, self.filled, self.pending) = (None, false, 0);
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

    /// Notes `bytes` of its reply, and takes its wait for the client off its clock.
    pub(super) fn reply(&mut self, at: Mono, bytes: usize, flow: &Flow) {
        let is_behind = self.is_behind(flow.sent_before);
        if is_behind && self.is_interleaved {
            self.doubt(at, self.backlog(flow)[1]);
        } else if is_behind {
            self.catch_up(at, flow);
        }
        self.pending = 0;
        self.cut_short |= self.was_behind;
        let pause = self.replied.filter(|_| !is_behind).map_or(Duration::ZERO, |it| at.since(it));
        let earlier = std::mem::replace(&mut self.excused, flow.excused);
        let [clients, most] = flow.excused.since(earlier).map(|wait| wait.min(pause));
        self.since = at.min(self.since + clients);
        if self.filled {
            self.doubt(at, most - clients);
        }
        self.cut_short |= !clients.is_zero();
        let (own, doubted) = (micros(pause - most), micros(most - clients));
        self.last_pause = if self.filled { [own, doubted] } else { [0; 2] };
        self.record.nagle |=
            !self.filled && pause - clients >= LEAST_NAGLE && flow.was_heard_within(at, AT_ONCE);
        self.bytes = self.bytes.saturating_add(bytes as u32);
        self.filled = self.cut_short || flow.was_full || self.bytes as usize >= flow.room;
        (self.replied, self.stalled) = (Some(at), false);
    }

    /// The client begins or ceases to leave its reply no room in HTTP/2.
    pub fn starve(&mut self, at: Mono, starves: bool) {
        if let Some(starved) = self.starved.filter(|_| !starves && !self.may_be_over()) {
            match self.replied.filter(|_| self.has_starved_itself()) {
                Some(replied) => {
                    self.cut_short |= at.since(replied) >= LEAST_PAUSE;
                    (self.since, self.replied) = (self.since + at.since(replied), Some(at));
                }
                None => self.doubt(at, at.since(starved)),
            }
        }
        self.starved = self.starved.or(Some(at)).filter(|_| starves);
    }

    /// The latest of its reply has shut the client's window. TCP waits before it fills the last of one,
    /// so the pause before that was the client's too, or may have been if more than that was sent.
    pub(super) fn meet_shut_window(&mut self, flow: &Flow) {
        if self.filled && !self.is_behind(flow.sent) {
            let [own, doubted] = std::mem::take(&mut self.last_pause);
            let pause = from_micros(own);
            self.unsure = match flow.was_sliver() {
                true => self.unsure.saturating_sub(doubted),
                false => self.unsure.saturating_add(own),
            };
            (self.since, self.cut_short) = (self.since + pause, true);
        }
    }

    /// Whether its reply is seen to wait for the client.
    pub(super) fn is_held_back(&self, flow: &Flow) -> bool {
        self.has_starved_itself() || (!self.is_behind(flow.sent) && self.filled && flow.is_blocked)
    }

    /// Judges whose fault it is that no more of a large reply has left. A client that `gives_up`
    /// shows how much it had taken.
    pub(super) fn judge_silence(&mut self, at: Mono, flow: &Flow, gives_up: bool) {
        self.catch_up(at, flow);
        let silence = self.replied.map_or(Duration::ZERO, |replied| at.since(replied));
        let is_plain = silence >= PROBED || (gives_up && flow.is_drained);
        self.filled |= self.has_starved_itself();
        self.stalled = is_plain && !self.may_starve && !self.is_held_back(flow);
    }

    /// Takes the time since the latest of its reply off its clock.
    pub(super) fn cut_short(&mut self, at: Mono, flow: &Flow) {
        let silence = at.since(self.replied.unwrap_or(at));
        if self.is_behind(flow.sent) && !self.has_starved_itself() {
            self.doubt(at, silence);
        } else {
            self.since = self.since + silence;
        }
        (self.cut_short, self.replied) = (true, self.replied.and(Some(at)));
    }
}

fn micros(time: Duration) -> u32 {
    time.as_micros().try_into().unwrap_or(u32::MAX)
}

fn from_micros(micros: u32) -> Duration {
    Duration::from_micros(micros.into())
}
