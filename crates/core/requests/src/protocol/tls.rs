//! TLS, of which only the types and lengths of its records can be read.
//!
//! That is enough to tell a handshake, a session ticket and a goodbye from requests and replies,
//! which are then timed by turns. It also gives away HTTP/2, whose control frames have fixed sizes.

use std::collections::VecDeque;

use super::Turns;
use crate::port::{Data, Talk};

const HEADER_BYTES: usize = 5;
const CHANGE_CIPHER: u8 = 20;
const HANDSHAKE: u8 = 22;
const APPLICATION: u8 = 23;
const RECORDS: std::ops::RangeInclusive<u8> = CHANGE_CIPHER..=APPLICATION;
const CLIENT_HELLO: u8 = 1;
const CLIENT_KEY_EXCHANGE: u8 = 16;

/// What encryption adds to a record in TLS 1.3, and with the usual ciphers of 1.2.
const ADDED_13: usize = 17;
const ADDED_12: usize = 24;
/// The Finished message of TLS 1.3 with each hash, and with the 16 bytes of padding that Java adds.
const FINISHED: [usize; 3] = [53, 69, 85];
/// A client's certificate and its proof may come before its Finished.
const MAX_BEFORE_FINISHED: u8 = 2;
/// An encrypted alert in TLS 1.3, and one of Java's.
const ALERT: usize = 19;
const PADDED_ALERT: usize = 35;

/// HTTP/2's SETTINGS acknowledgement, WINDOW_UPDATE or RST_STREAM, PING, and pairs of those.
const CONTROL: [usize; 6] = [9, 13, 17, 22, 26, 30];
/// Replies that stream draw a WINDOW_UPDATE for each stream, perhaps beside a PING and the answer to one, in one record.
const WINDOW_UPDATE: usize = 13;
const MOST_FLOW_CONTROL: usize = 512;
/// A reply of more records than this is a stream. So many such records are remembered.
const PLAIN_REPLY: u8 = 2;
const MAX_STREAMED: u8 = 16;
const PINGS: [usize; 2] = [17, 30];
/// An HTTP/2 server's first words are no longer than this, and an HTTP/1 reply is.
const GREETING: usize = 60;

/// A server sends at most this many tickets at the start of a connection.
const MAX_TICKETS: u8 = 2;
const TICKET_BYTES: std::ops::Range<usize> = 60..8000;
const REMEMBERED_LENGTHS: usize = 16;

/// PostgreSQL's first reply to a login is an error if it has this many bytes. A request for a
/// password is shorter, and the welcome is longer.
const LOGIN_ERROR: std::ops::Range<usize> = 80..300;
const MAX_LOGIN_STEPS: u8 = 2;

/// The lengths of records that come first on a port's connections, and are followed by more.
///
/// A TLS 1.3 server may send session tickets after the first request has come, and they look like its
/// reply. They always have the same length, though. The head of a reply may be taken for one too,
/// which does no harm, as a reply is timed to its last record.
#[derive(Debug, Default)]
pub(crate) struct Tickets(VecDeque<usize>);

impl Tickets {
    fn note(&mut self, length: usize) {
        self.0.retain(|&other| other != length);
        self.0.push_front(length);
        self.0.truncate(REMEMBERED_LENGTHS);
    }
}

pub(super) fn starts_record(bytes: &[u8]) -> bool {
    matches!(bytes, [CHANGE_CIPHER..=APPLICATION, 3, 1..=3, ..=0x48, _, ..])
}

/// What a packet holds.
enum Item<'a> {
    /// The start of a record: its type, its length and what was copied of it.
    Record(u8, usize, &'a [u8]),
    /// So many more bytes of one.
    More(usize),
}

/// Splits a packet, of which `owed` bytes belong to a record that began earlier.
fn items<'a>(mut data: Data<'a>, owed: &mut usize) -> impl Iterator<Item = Item<'a>> {
    std::iter::from_fn(move || {
        let (item, bytes) = match *data.seen {
            _ if data.length == 0 => return None,
            [kind, _, _, high, low, ref body @ ..] if *owed == 0 && starts_record(data.seen) => {
                let length = usize::from(u16::from_be_bytes([high, low]));
                (Item::Record(kind, length, &body[..length.min(body.len())]), HEADER_BYTES + length)
            }
            _ if *owed == 0 => (Item::More(data.length), data.length),
            _ => (Item::More(data.length.min(*owed)), *owed),
        };
        (*owed, data) = (bytes.saturating_sub(data.length), data.after(bytes));
        Some(item)
    })
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum Phase {
    /// The client has said hello, and has sent so many encrypted records since.
    Hello(u8),
    /// The handshake of TLS 1.3 is over. The service has sent so many records, and the last was so long.
    Tickets(u8, usize),
    #[default]
    Open,
}

#[derive(Debug, Default)]
pub(crate) struct Tls {
    phase: Phase,
    turns: Turns,
    /// For the client and the service: what is to come of the latest record, and whether that record
    /// is part of a request or reply.
    owed: [usize; 2],
    speaking: [bool; 2],
    /// Whether the client's latest record may have been a PING.
    pinged: bool,
    /// The service's latest records, beyond those that plain replies to the client's would take.
    streamed: u8,
    seen_hello: bool,
    is_12: bool,
    /// Whether the client offered HTTP/2 and the service has not shown its choice yet.
    may_be_http2: bool,
    offered_http2: bool,
    is_http2: bool,
    /// While PostgreSQL's login goes on, how many of its steps have been answered.
    login: Option<u8>,
}

impl Tls {
    pub(super) fn with_login() -> Self {
        Self { login: Some(0), ..Self::default() }
    }

    fn answer_login(&mut self, step: u8, bytes: usize, talk: &mut Talk<'_>) {
        if step == 0 && LOGIN_ERROR.contains(&bytes) {
            talk.mark_failed(0);
        }
        talk.finish_prelude();
        self.login = (bytes < LOGIN_ERROR.end && step < MAX_LOGIN_STEPS).then_some(step + 1);
        // It sends no tickets.
        self.phase = Phase::Open;
    }

    fn plain_length(&self, length: usize) -> usize {
        length.saturating_sub(if self.is_12 { ADDED_12 } else { ADDED_13 })
    }

    fn become_http2(&mut self) {
        (self.is_http2, self.turns.shared) = (true, true);
    }

    pub(super) fn client_sent(&mut self, data: Data<'_>, talk: &mut Talk<'_>) {
        let (mut owed, mut bytes, mut last) = (self.owed[0], 0, 0);
        for item in items(data, &mut owed) {
            match item {
                Item::More(more) if self.speaking[0] => bytes += more,
                Item::More(_) if matches!(self.phase, Phase::Hello(0)) => talk.more_of_last(true),
                Item::More(_) => {}
                Item::Record(kind, length, body) => {
                    self.speaking[0] = self.client_record(kind, length, body, talk);
                    bytes += if self.speaking[0] { self.plain_length(length).max(1) } else { 0 };
                    last = length;
                }
            }
        }
        self.owed[0] = owed;
        if bytes > 0 && self.login.is_some() {
            talk.open_prelude();
        } else if bytes > 0 {
            self.turns.client_wrote(bytes, &[], talk);
            if let Some(ask) = talk.queue().back_mut() {
                ask.may_be_goodbye |= last == PADDED_ALERT && bytes < last;
            }
        }
    }

    /// Returns whether the record is part of a request.
    fn client_record(&mut self, kind: u8, length: usize, body: &[u8], talk: &mut Talk<'_>) -> bool {
        let has = |text: &[u8]| memchr::memmem::find(body, text).is_some();
        match (kind, self.phase) {
            (HANDSHAKE, _) if body.first() == Some(&CLIENT_HELLO) && length > GREETING => {
                (self.phase, self.seen_hello) = (Phase::Hello(0), true);
                self.offered_http2 = has(b"\x02h2");
                self.may_be_http2 = self.offered_http2;
                if self.may_be_http2 && !has(b"\x08http/1.1") && body.len() == length {
                    self.become_http2();
                }
                talk.open_prelude();
            }
            (HANDSHAKE, Phase::Hello(_)) => {
                (self.phase, self.is_12) = (Phase::Open, true);
                if matches!(body, [CLIENT_KEY_EXCHANGE, 0, ..]) {
                    talk.open_prelude();
                }
            }
            (APPLICATION, Phase::Hello(before)) => {
                let finished = FINISHED.contains(&length) || before == MAX_BEFORE_FINISHED;
                self.phase = if finished { Phase::Tickets(0, 0) } else { Phase::Hello(before + 1) };
            }
            (APPLICATION, _) => {
                let plain = self.plain_length(length);
                self.pinged = PINGS.contains(&plain);
                if self.offered_http2 && plain == CONTROL[0] {
                    self.become_http2();
                }
                return length != ALERT && !(self.is_http2 && self.is_control(plain));
            }
            _ => {}
        }
        false
    }

    /// Takes the length of a client's record. A call may be as long as flow control, so while the service
    /// sends nothing to control, such records soon count again.
    fn is_control(&mut self, plain: usize) -> bool {
        if CONTROL.contains(&plain) {
            return true;
        }
        let mut updates = (0..=2).filter_map(|pings| plain.checked_sub(pings * PINGS[0]));
        let fits = updates.any(|bytes| bytes.is_multiple_of(WINDOW_UPDATE));
        let is_control = fits && plain <= MOST_FLOW_CONTROL && self.streamed > PLAIN_REPLY;
        self.streamed = self.streamed.saturating_sub(if is_control { 1 } else { PLAIN_REPLY });
        is_control
    }

    pub(super) fn service_sent(&mut self, data: Data<'_>, talk: &mut Talk<'_>) {
        let (mut owed, mut bytes) = (self.owed[1], 0);
        let is_greeted = self.phase == Phase::Hello(0) && !talk.queue().is_empty();
        if is_greeted && owed == 0 && data.seen.first().is_some_and(|kind| !RECORDS.contains(kind))
        {
            // The client may have the wrong scheme, or the service may have lost its certificate.
            talk.queue().clear();
            return talk.count_unknown(1);
        }
        for item in items(data, &mut owed) {
            match item {
                Item::More(more) => bytes += if self.speaking[1] { more } else { 0 },
                Item::Record(kind, length, _) => {
                    self.speaking[1] = self.service_record(kind, length, talk);
                    bytes += if self.speaking[1] { length } else { 0 };
                }
            }
        }
        self.owed[1] = owed;
        match self.login {
            _ if bytes == 0 => {}
            Some(step) => self.answer_login(step, bytes, talk),
            None => self.turns.service_wrote(bytes, talk),
        }
    }

    /// Returns whether the record is part of a reply.
    fn service_record(&mut self, kind: u8, length: usize, talk: &mut Talk<'_>) -> bool {
        if kind == HANDSHAKE || kind == CHANGE_CIPHER {
            talk.finish_prelude();
        }
        let goodbye = talk.queue().front().is_some_and(|ask| ask.may_be_goodbye);
        let alert = length == ALERT || (length == PADDED_ALERT && goodbye);
        if kind != APPLICATION || alert || matches!(self.phase, Phase::Hello(_)) {
            return false;
        }
        if let (Phase::Tickets(sent, previous), None) = (self.phase, self.login) {
            let (asked, used) = (!talk.queue().is_empty(), talk.has_been_used());
            let sure = [(!used).then_some(previous), (!asked && !used).then_some(length)];
            let tickets = &mut talk.port.tickets;
            sure.into_iter()
                .flatten()
                .filter(|it| TICKET_BYTES.contains(it))
                .for_each(|it| tickets.note(it));
            let early = sent < MAX_TICKETS && !used;
            self.phase = if early { Phase::Tickets(sent + 1, length) } else { Phase::Open };
            if early && tickets.0.contains(&length) && !self.may_be_http2_greeting(length) {
                // An earlier ticket may have been taken for the reply, before their length was known.
                talk.queue().iter_mut().for_each(|ask| ask.replied = None);
                return false;
            }
        }
        // On a connection that is older than the agent, only the answer to a PING gives it away.
        let answers_ping = self.pinged && !self.seen_hello && self.plain_length(length) == PINGS[0];
        if self.may_be_http2_greeting(length) || answers_ping {
            self.become_http2();
        }
        self.may_be_http2 = false;
        let is_reply = !CONTROL.contains(&self.plain_length(length));
        self.streamed = MAX_STREAMED.min(self.streamed + u8::from(is_reply));
        true
    }

    fn may_be_http2_greeting(&self, length: usize) -> bool {
        self.may_be_http2 && self.plain_length(length) <= GREETING
    }
}
