//! Timing a connection that cannot be read, by whose turn it is to speak.

use std::time::Duration;

use tailbound_model::Mono;

use super::one_way::Message;
use crate::port::{End, Expects, Sight, Talk};

/// A write of this many bytes is probably part of an upload, and more of it may follow.
const LARGE: usize = 1000;
/// A request's head and body, if they are written separately, come this close together.
const TOGETHER: Duration = Duration::from_millis(5);
/// A client shares its connection if it speaks out of turn this many times more than it waits.
const OUT_OF_TURN: u8 = 3;
/// One request in this many that speaks out of turn is enough to get there.
const WEIGHT: u8 = 32;
/// A request of no more than this may be a goodbye, such as `quit`.
const GOODBYE: usize = 6;

#[derive(Debug, Default)]
pub(crate) struct Turns {
    /// Whether several requests are in flight at once.
    pub(super) shared: bool,
    /// The small writes of the latest request.
    writes: u8,
    uploading: bool,
    /// Whether the service's latest write was a reply, which has not been seen to go on after its end.
    has_replied: bool,
    suspicion: u8,
    /// Whether either side has spoken.
    pub(super) has_begun: bool,
    /// Whether its start was not seen, nor any answer since, so that it may carry no requests.
    is_unproven: bool,
    /// The client's latest write since the service's, and when it came.
    latest: Option<(Message, Mono)>,
    /// The write before that, if the client went on without an answer to it.
    passed_over: Option<Message>,
}

impl Turns {
    pub(super) fn new(is_old: bool) -> Self {
        Self { is_unproven: is_old, ..Self::default() }
    }

    /// Takes a write of so many `bytes`, with its `start` if that is not encrypted.
    pub(super) fn client_wrote(&mut self, bytes: usize, start: &[u8], talk: &mut Talk<'_>) {
        (self.has_begun, self.has_replied) = (true, false);
        while talk.queue().front().is_some_and(|ask| ask.may_be_over()) {
            talk.finish(0);
        }
        let uploading = std::mem::replace(&mut self.uploading, bytes >= LARGE);
        let (now, message) = (talk.at, Message::of(bytes, start));
        let before = self.latest.replace((message, now)).filter(|_| !uploading && !self.shared);
        self.passed_over = before
            .filter(|&(message, at)| {
                now.since(at) > if message.is_small() { TOGETHER } else { talk.port.limit }
            })
            .map(|(message, _)| message);
        let expects = match talk.port.one_way.expects(message) {
            expects if self.is_unproven => expects.min(Expects::Maybe),
            expects => expects,
        };
        let is_apart = before.is_some_and(|(_, at)| now.since(at) > TOGETHER);
        if is_apart && talk.queue().back().is_some_and(|ask| ask.expects != Expects::Yes) {
            let last = talk.queue().len() - 1;
            talk.pass_over(last);
        }
        if let Some(last) = talk.queue().back_mut().filter(|ask| !ask.prelude) {
            if !uploading && !self.shared {
                self.writes = self.writes.saturating_add(1);
                if self.writes > 2 || now.since(last.since) > TOGETHER {
                    self.suspicion = self.suspicion.saturating_add(WEIGHT);
                }
                self.shared = self.suspicion > (OUT_OF_TURN - 1) * WEIGHT;
            }
            if uploading || !self.shared {
                (last.may_be_goodbye, last.expects) = (false, last.expects.max(expects));
                return talk.more_of_last(true);
            }
        } else {
            (self.writes, self.suspicion) = (1, self.suspicion.saturating_sub(1));
        }
        let ask = talk.open(if self.shared { Sight::Shared } else { Sight::Opaque }, None);
        (ask.end, ask.expects, ask.may_be_goodbye) = (End::Silence, expects, bytes <= GOODBYE);
    }

    pub(super) fn service_wrote(&mut self, bytes: usize, talk: &mut Talk<'_>) {
        self.has_begun = true;
        if let Some((message, at)) = self.latest.take() {
            self.is_unproven = false;
            talk.port.one_way.note_answered(message);
            // A service that was only slow would not have answered the next so soon.
            if let Some(message) =
                self.passed_over.take().filter(|_| talk.at.since(at) <= talk.port.limit)
            {
                talk.port.one_way.note_passed_over(message);
            }
        }
        // Which of several it answers cannot be told, so all have taken at least this long.
        while talk.queue().len() > usize::from(!self.shared) {
            if self.shared {
                talk.queue()[0].record.sight = Sight::Shared;
            }
            talk.finish(0);
        }
        let has_replied = std::mem::replace(&mut self.has_replied, !talk.queue().is_empty());
        match talk.queue().front_mut() {
            Some(ask) => (ask.may_be_goodbye, ask.expects) = (false, Expects::Yes),
            None if has_replied && !self.shared => talk.resume_reply(),
            None => {}
        }
        talk.reply(0, bytes);
    }
}

pub(super) fn finish_all(talk: &mut Talk<'_>) {
    (0..talk.queue().len()).for_each(|_| talk.finish(0));
}
