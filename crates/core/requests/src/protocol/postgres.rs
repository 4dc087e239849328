//! PostgreSQL's protocol. A request is a simple query, or the messages up to a Sync that execute one.

use std::collections::VecDeque;

use tailbound_model::Mono;

use super::{
    Blame, Framing,
    postgres_errors::{CANCELLED, blame},
    reader::{Lost, NONSENSE, Step},
};
use crate::port::{Data, Hold, Sight, Talk};

/// The first half of the code of a connection's first message: version 3, or a special request.
const STARTUP: [u8; 2] = [0, 3];
const SPECIAL: [u8; 2] = [4, 210];
/// The second half in a request to cancel a query, which is not answered.
const CANCEL: [u8; 2] = [22, 46];

/// So many of a task's latest requests to cancel are kept for the errors that they cause.
const MAX_CANCELS: usize = 64;
/// An error's code is among its first fields.
const ERROR_START: usize = 48;

/// The length and code of a connection's first message, which has no type.
fn opening(bytes: &[u8]) -> Option<(usize, [u8; 2], [u8; 2])> {
    let &[0, 0, a, b, c, d, e, f] = bytes.first_chunk()? else { return None };
    let length = usize::from(u16::from_be_bytes([a, b]));
    (length >= 8 && [STARTUP, SPECIAL].contains(&[c, d])).then_some((length, [c, d], [e, f]))
}

/// The type of the next message, and its whole length.
fn message(bytes: &[u8]) -> Result<(u8, usize), Step> {
    let &[kind, ref length @ ..] = bytes.first_chunk::<5>().ok_or(Step::Need)?;
    match u32::from_be_bytes(*length) {
        length @ 4..0x4000_0000 if kind.is_ascii_alphanumeric() => Ok((kind, length as usize + 1)),
        _ => Err(NONSENSE),
    }
}

pub(super) fn recognises(data: Data<'_>) -> bool {
    let sync = data.seen.ends_with(b"S\0\0\0\x04");
    opening(data.seen).is_some_and(|(length, ..)| length <= data.length)
        || matches!(message(data.seen), Ok((b'Q', length)) if length == data.length)
        || matches!(message(data.seen), Ok((b'P' | b'B', _)) if sync)
}

/// The number by which the service knows a connection.
type Process = [u8; 4];

/// The requests to cancel a query, which come on connections of their own.
#[derive(Debug, Default)]
pub(crate) struct Cancels(VecDeque<(Process, Mono)>);

impl Cancels {
    fn add(&mut self, process: Process, at: Mono) {
        self.0.truncate(MAX_CANCELS - 1);
        self.0.push_front((process, at));
    }

    /// When the query of `process` that came at `opened` was cancelled.
    fn take(&mut self, process: Process, opened: Mono) -> Option<Mono> {
        let fits = |&(named, at): &(Process, Mono)| at >= opened && named == process;
        self.0.remove(self.0.iter().rposition(fits)?).map(|(_, at)| at)
    }

    fn has_any_since(&self, opened: Mono) -> bool {
        self.0.front().is_some_and(|(_, at)| *at >= opened)
    }
}

#[derive(Debug, Default)]
pub(super) struct Postgres {
    process: Option<Process>,
    /// Whether the next reply is one byte, which says whether TLS follows.
    negotiating: bool,
    /// Whether messages have come since the last Sync.
    in_batch: bool,
    /// How many of those the service has yet to answer.
    unanswered: u32,
    /// Whether an error has made the service pass over the rest of them.
    aborted: bool,
    copying: bool,
    /// Whether the latest request ends with the bytes being passed over.
    request_ends: bool,
}

impl Framing for Postgres {
    fn request(&mut self, data: Data<'_>, talk: &mut Talk<'_>) -> Step {
        if std::mem::take(&mut self.request_ends) {
            talk.more_of_last(true);
        }
        match opening(data.seen) {
            Some((_, SPECIAL, CANCEL)) => {
                let Some(&process) = data.seen[8..].first_chunk() else { return Step::Need };
                talk.port.cancels.add(process, talk.at);
                return Step::Stop(Lost::Mute);
            }
            Some((length, code, _)) => {
                self.negotiating = code == SPECIAL;
                talk.open_prelude();
                return Step::Take(length as u64);
            }
            None if data.seen.len() < 8 && data.seen.starts_with(&[0]) => return Step::Need,
            None => {}
        }
        let (kind, length) = match message(data.seen) {
            Ok(message) => message,
            Err(step) => return step,
        };
        let starts = matches!(kind, b'Q' | b'F' | b'P' | b'B' | b'D' | b'E' | b'C' | b'S');
        // A Sync that follows a COPY's data takes the place of the one that came before it.
        if starts && !(kind == b'S' && self.copying) && !std::mem::replace(&mut self.in_batch, true)
        {
            let ask = talk.open(Sight::Plain, None);
            (ask.complete, ask.prelude) = (false, true);
            (self.unanswered, self.aborted) = (0, false);
        }
        if matches!(kind, b'Q' | b'F' | b'E') {
            talk.queue().back_mut().into_iter().for_each(|ask| ask.prelude = false);
        }
        match kind {
            b'Q' | b'F' | b'S' => (self.in_batch, self.request_ends) = (false, true),
            // The end of a COPY's data.
            b'c' => self.request_ends = true,
            // Its client gives it up, which the service answers as a cancel.
            b'f' => {
                talk.port.cancels.add(self.process.unwrap_or_default(), talk.at);
                self.request_ends = true;
            }
            b'p' => talk.open_prelude(),
            b'd' if self.copying => talk.more_of_last(false),
            b'P' | b'B' | b'D' | b'E' | b'C' => {
                self.unanswered = self.unanswered.saturating_add(1);
                talk.more_of_last(false);
            }
            // A Flush asks for the answers so far.
            b'H' if self.in_batch && self.unanswered > 0 && !self.aborted && !self.copying => {
                talk.hold_last(Hold::Word, true);
            }
            _ => {}
        }
        Step::Take(length as u64)
    }

    fn reply(&mut self, data: Data<'_>, talk: &mut Talk<'_>) -> Step {
        if let Some(&first) = data.seen.first()
            && std::mem::take(&mut self.negotiating)
            && first != b'E'
        {
            talk.finish_prelude();
            return if first == b'N' { Step::Take(1) } else { Step::Stop(Lost::Encrypted) };
        }
        let (kind, length) = match message(data.seen) {
            Ok(message) => message,
            Err(step) => return step,
        };
        let Some(start) = data.seen.get(5..length.min(if kind == b'E' { ERROR_START } else { 9 }))
        else {
            return Step::Need;
        };
        if self.in_batch && talk.queue().len() == 1 {
            let answers = matches!(kind, b'1' | b'2' | b'3' | b'T' | b'n' | b'C' | b'I' | b's');
            self.unanswered = self.unanswered.saturating_sub(answers.into());
            self.aborted |= kind == b'E';
            if self.unanswered == 0 || self.aborted {
                talk.hold_last(Hold::Word, false);
            }
        }
        match kind {
            b'Z' => {
                talk.finish_next();
                self.copying = false;
            }
            // It asks for a password, unless it says that the login is done or nearly so.
            b'R' if !matches!(start, [0, 0, 0, 0 | 12]) => talk.finish_prelude(),
            b'E' => {
                let code =
                    start.split(|&byte| byte == 0).find_map(|field| field.strip_prefix(b"C"));
                let blame = code.and_then(blame);
                let Some(ask) = talk.queue().front() else { return Step::Take(length as u64) };
                if ask.prelude && blame == Some(Blame::Caller) && start.starts_with(b"SFATAL") {
                    return Step::Stop(Lost::Mute);
                }
                let opened = Some(ask.record.opened).filter(|_| code == Some(CANCELLED));
                let (cancels, process) = (&mut talk.port.cancels, self.process);
                // A timeout has the same code, and a cancel names a process by a word of its login.
                let is_open =
                    process.is_none() && opened.is_some_and(|it| cancels.has_any_since(it));
                match opened.and_then(|opened| cancels.take(process.unwrap_or_default(), opened)) {
                    Some(at) => talk.cancel_next(at),
                    None if is_open => talk.mark_error(None),
                    None => talk.mark_error(blame),
                }
            }
            b'K' => self.process = start.try_into().ok(),
            // A COPY waits for the client's data, and replication never ends.
            b'G' => {
                // The wait for this word was the service's.
                let at = talk.at;
                if let Some(ask) = talk.queue().front_mut() {
                    ask.hold(at, Hold::Word, true);
                    ask.more(at, false);
                    ask.hold(at, Hold::Word, false);
                }
                self.copying = true;
            }
            b'W' => {
                talk.finish(0);
                return Step::Stop(Lost::Mute);
            }
            _ => {}
        }
        Step::Take(length as u64)
    }
}
