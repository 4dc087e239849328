//! Finding requests and replies in a connection's bytes.
//!
//! A protocol is recognised by any of its requests, so a connection that is older than the agent is
//! followed too. One that is not recognised, or no longer makes sense, is timed by `turns`.

mod hpack;
mod http1;
mod http2;
mod memcached;
mod memcached_binary;
mod postgres;
mod reader;
mod redis;
mod tls;
mod turns;

use reader::{Lost, Reader, Step};
pub(crate) use tls::Tickets;
use turns::Turns;

use crate::port::{Data, End, Sight, Talk};

/// After so many wrong guesses, a connection's protocol is not guessed again.
const MAX_GUESSES: u8 = 8;

/// A protocol whose messages can be told apart. Each method takes the unread bytes of one side.
trait Framing: std::fmt::Debug + Send {
    fn request(&mut self, data: Data<'_>, talk: &mut Talk<'_>) -> Step;
    fn reply(&mut self, data: Data<'_>, talk: &mut Talk<'_>) -> Step;

    /// Whether replies come in the order of their requests.
    fn is_ordered(&self) -> bool {
        true
    }
}

#[derive(Debug)]
pub(crate) struct Framed {
    framing: Box<dyn Framing>,
    /// Of the client's bytes, and of the service's.
    readers: [Reader; 2],
    guesses: u8,
}

#[derive(Debug)]
pub(crate) enum Protocol {
    Unknown {
        turns: Turns,
        guesses: u8,
    },
    Framed(Framed),
    Tls(Box<tls::Tls>),
    /// It carries no more requests: a websocket, a subscription or replication.
    Mute,
}

impl Default for Protocol {
    fn default() -> Self {
        Self::Unknown { turns: Turns::default(), guesses: 0 }
    }
}

impl Protocol {
    pub fn is_read(&self) -> bool {
        matches!(self, Self::Framed(_))
    }

    /// Whether neither `data` nor anything before it has been recognised.
    pub fn is_strange(&self, data: Data<'_>) -> bool {
        matches!(self, Self::Unknown { guesses: 0, .. }) && Self::guess(data, 0).is_none()
    }

    pub fn client_sent(&mut self, mut data: Data<'_>, talk: &mut Talk<'_>) {
        if matches!(self, Self::Unknown { guesses: 0, .. }) {
            data = data.after(proxy_header(data.seen).unwrap_or(0));
        }
        if data.length == 0 {
            return;
        }
        if let Self::Unknown { guesses: guesses @ ..MAX_GUESSES, .. } = *self
            && talk.queue().iter().all(|ask| ask.may_be_over())
            && let Some(guessed) = Self::guess(data, guesses)
        {
            turns::finish_all(talk);
            *self = guessed;
        }
        match self {
            Self::Unknown { turns, .. } => turns.client_wrote(data.length, talk),
            Self::Framed(Framed { framing, readers, .. }) => {
                let read = readers[0].read(data, |data| framing.request(data, talk));
                if self.is_lost(read, talk) {
                    self.client_sent_unread(data, talk);
                }
            }
            Self::Tls(tls) => tls.client_sent(data, talk),
            Self::Mute => {}
        }
    }

    fn client_sent_unread(&mut self, data: Data<'_>, talk: &mut Talk<'_>) {
        if let Self::Unknown { turns, .. } = self
            && talk.queue().is_empty()
        {
            turns.client_wrote(data.length, talk);
        }
    }

    pub fn service_sent(&mut self, data: Data<'_>, talk: &mut Talk<'_>) {
        match self {
            Self::Unknown { turns, .. } => turns.service_wrote(data.length, talk),
            Self::Framed(Framed { framing, readers, .. }) => {
                if framing.is_ordered() {
                    talk.reply(0, data.length);
                }
                let read = readers[1].read(data, |data| framing.reply(data, talk));
                if self.is_lost(read, talk) {
                    self.service_sent(data, talk);
                }
            }
            Self::Tls(tls) => tls.service_sent(data, talk),
            Self::Mute => {}
        }
    }

    fn guess(data: Data<'_>, guesses: u8) -> Option<Self> {
        let framing: Box<dyn Framing> = match data.seen {
            bytes if tls::starts_record(bytes) => return Some(Self::Tls(Box::default())),
            bytes if http2::recognises(bytes) => Box::<http2::Http2>::default(),
            bytes if http1::recognises(bytes) => Box::<http1::Http1>::default(),
            bytes if redis::recognises(bytes) => Box::<redis::Redis>::default(),
            bytes if memcached::recognises(bytes) => Box::<memcached::Memcached>::default(),
            bytes if memcached_binary::recognises(bytes) => {
                Box::<memcached_binary::MemcachedBinary>::default()
            }
            _ if postgres::recognises(data) => Box::<postgres::Postgres>::default(),
            _ => return None,
        };
        Some(Self::Framed(Framed { framing, readers: Default::default(), guesses: guesses + 1 }))
    }

    /// Moves on if a read has ended the framing. Returns whether it ended for lack of sense.
    fn is_lost(&mut self, read: Result<(), Lost>, talk: &mut Talk<'_>) -> bool {
        match read {
            Ok(()) => return false,
            Err(Lost::Mute) => {
                (0..talk.queue().len()).for_each(|_| talk.abandon(0));
                *self = Self::Mute;
                return false;
            }
            Err(Lost::Encrypted) => {
                *self = Self::Tls(Box::new(tls::Tls::with_login()));
                return false;
            }
            Err(Lost::Uncopied) => {
                talk.port.wants_whole_packets = true;
                // That was no fault of the guess.
                if let Self::Framed(framed) = self {
                    framed.guesses -= 1;
                }
            }
            Err(Lost::Nonsense) => {}
        }
        self.lose_track(talk);
        true
    }

    /// Some bytes were not read, so what waits is answered by whatever the service sends next.
    pub fn lose_track(&mut self, talk: &mut Talk<'_>) {
        if let Self::Framed(Framed { guesses, .. }) = *self {
            for ask in talk.queue() {
                (ask.end, ask.replied, ask.complete) = (End::Silence, None, true);
                ask.record.sight = Sight::Opaque;
            }
            *self = Self::Unknown { turns: Turns::default(), guesses };
        }
    }
}

/// The length of the header by which a proxy names its client, in either version of that protocol.
fn proxy_header(bytes: &[u8]) -> Option<usize> {
    match bytes.strip_prefix(b"\r\n\r\n\0\r\nQUIT\n") {
        Some(&[_, _, high, low, ..]) => Some(16 + usize::from(u16::from_be_bytes([high, low]))),
        _ if bytes.starts_with(b"PROXY ") => line(bytes).map(|(_, length)| length),
        _ => None,
    }
}

/// The first line of `bytes` and its length with its ending, once it is whole.
fn line(bytes: &[u8]) -> Option<(&[u8], usize)> {
    let end = memchr::memchr(b'\n', bytes)?;
    Some((bytes[..end].strip_suffix(b"\r").unwrap_or(&bytes[..end]), end + 1))
}

fn words(line: &[u8]) -> impl DoubleEndedIterator<Item = &[u8]> {
    line.split(|&byte| byte == b' ').filter(|word| !word.is_empty())
}

/// A decimal number that is small enough to add to.
fn number(digits: &[u8]) -> Option<u64> {
    str::from_utf8(digits.trim_ascii()).ok()?.parse().ok().filter(|&number| number < 1 << 48)
}
