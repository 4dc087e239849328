//! memcached's binary protocol. Quiet commands are timed by the ordinary one that follows them.

use super::{
    Framing,
    reader::{NONSENSE, Step},
};
use crate::port::{Data, Sight, Talk};

const HEADER_BYTES: usize = 24;
const REQUEST: u8 = 0x80;
const REPLY: u8 = 0x81;
const STATS: u8 = 0x10;
const LAST_COMMAND: u8 = 0x24;

struct Header {
    command: u8,
    has_key: bool,
    status: u16,
    length: u64,
}

impl Header {
    fn parse(bytes: &[u8], magic: u8) -> Result<Self, Step> {
        let header: &[u8; HEADER_BYTES] = bytes.first_chunk().ok_or(Step::Need)?;
        let word = |at: usize| u16::from_be_bytes([header[at], header[at + 1]]);
        let body = u64::from(word(8)) << 16 | u64::from(word(10));
        let is_sound = header[0] == magic
            && header[1] <= LAST_COMMAND
            && header[5] == 0
            && u64::from(word(2)) + u64::from(header[4]) <= body;
        let length = HEADER_BYTES as u64 + body;
        let parsed = Self { command: header[1], has_key: word(2) > 0, status: word(6), length };
        is_sound.then_some(parsed).ok_or(NONSENSE)
    }

    fn is_quiet(&self) -> bool {
        matches!(self.command, 0x09 | 0x0d | 0x11..=0x1a | 0x1e | 0x24)
    }

    /// As the text protocol's `SERVER_ERROR`: too large, out of memory, busy and the like.
    fn is_failure(&self) -> bool {
        matches!(self.status, 0x03 | 0x82..)
    }
}

pub(super) fn recognises(bytes: &[u8]) -> bool {
    Header::parse(bytes, REQUEST).is_ok_and(|header| header.status == 0)
}

#[derive(Debug, Default)]
pub(super) struct MemcachedBinary {
    /// Whether the latest request, and the latest reply, end with the bytes being passed over.
    request_ends: bool,
    reply_ends: bool,
}

impl Framing for MemcachedBinary {
    fn request(&mut self, data: Data<'_>, talk: &mut Talk<'_>) -> Step {
        if std::mem::take(&mut self.request_ends) {
            talk.more_of_last(true);
        }
        let read = |header: Header| {
            if !header.is_quiet() {
                talk.open(Sight::Plain, None).complete = false;
                self.request_ends = true;
            }
            Step::Take(header.length)
        };
        Header::parse(data.seen, REQUEST).map(read).unwrap_or_else(|step| step)
    }

    fn reply(&mut self, data: Data<'_>, talk: &mut Talk<'_>) -> Step {
        if std::mem::take(&mut self.reply_ends) {
            talk.finish_next();
        }
        let read = |header: Header| {
            if header.is_failure() {
                talk.mark_failed(0);
            }
            self.reply_ends = !(header.is_quiet() || header.command == STATS && header.has_key);
            Step::Take(header.length)
        };
        Header::parse(data.seen, REPLY).map(read).unwrap_or_else(|step| step)
    }
}
