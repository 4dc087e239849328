//! Timing a connection that cannot be read, by whose turn it is to speak.

use std::time::Duration;

use crate::port::{End, Sight, Talk};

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
    suspicion: u8,
}

impl Turns {
    pub(super) fn client_wrote(&mut self, bytes: usize, talk: &mut Talk<'_>) {
        while talk.queue().front().is_some_and(|ask| ask.may_be_over()) {
            talk.finish(0);
        }
        let uploading = std::mem::replace(&mut self.uploading, bytes >= LARGE);
        let now = talk.at;
        if let Some(last) = talk.queue().back_mut().filter(|ask| !ask.prelude) {
            if !uploading && !self.shared {
                self.writes = self.writes.saturating_add(1);
                if self.writes > 2 || now.since(last.since) > TOGETHER {
                    self.suspicion = self.suspicion.saturating_add(WEIGHT);
                }
                self.shared = self.suspicion > (OUT_OF_TURN - 1) * WEIGHT;
            }
            if uploading || !self.shared {
                last.may_be_goodbye = false;
                return talk.more_of_last(true);
            }
        } else {
            (self.writes, self.suspicion) = (1, self.suspicion.saturating_sub(1));
        }
        let ask = talk.open(if self.shared { Sight::Shared } else { Sight::Opaque }, None);
        (ask.end, ask.may_be_goodbye) = (End::Silence, bytes <= GOODBYE);
    }

    pub(super) fn service_wrote(&mut self, bytes: usize, talk: &mut Talk<'_>) {
        // Which of several it answers cannot be told, so all have taken at least this long.
        while talk.queue().len() > usize::from(!self.shared) {
            if self.shared {
                talk.queue()[0].record.sight = Sight::Shared;
            }
            talk.finish(0);
        }
        if let Some(ask) = talk.queue().front_mut() {
            ask.may_be_goodbye = false;
        }
        talk.reply(0, bytes);
    }
}

pub(super) fn finish_all(talk: &mut Talk<'_>) {
    (0..talk.queue().len()).for_each(|_| talk.finish(0));
}
