//! memcached's text protocol, with its meta commands.

use super::{
    Framing, line, number,
    reader::{Lost, NONSENSE, Step},
    words,
};
use crate::{
    Names,
    port::{Data, Sight, Talk},
};

/// For a command, which of its words gives the length of the value that follows, if any.
fn value_at(command: &[u8]) -> Option<Option<usize>> {
    match command {
        b"set" | b"add" | b"replace" | b"append" | b"prepend" | b"cas" => Some(Some(4)),
        b"ms" => Some(Some(2)),
        b"get" | b"gets" | b"gat" | b"gats" | b"delete" | b"incr" | b"decr" | b"touch" | b"mg"
        | b"md" | b"ma" | b"mn" | b"me" | b"version" | b"stats" | b"flush_all" | b"quit" => {
            Some(None)
        }
        _ => None,
    }
}

pub(super) fn recognises(bytes: &[u8]) -> bool {
    line(bytes).and_then(|(line, _)| value_at(words(line).next()?)).is_some()
}

#[derive(Debug, Default)]
pub(super) struct Memcached {
    /// Whether the latest request, and the latest reply, end with the bytes being passed over.
    request_ends: bool,
    reply_ends: bool,
}

impl Framing for Memcached {
    fn request(&mut self, data: Data<'_>, talk: &mut Talk<'_>) -> Step {
        if std::mem::take(&mut self.request_ends) {
            talk.more_of_last(true);
        }
        let Some((line, used)) = line(data.seen) else { return Step::Need };
        let name = words(line).next().unwrap_or_default();
        let value = match value_at(name).map(|at| at.map(|at| words(line).nth(at).and_then(number)))
        {
            Some(Some(Some(length))) => length + 2,
            Some(None) => 0,
            _ => return NONSENSE,
        };
        if name == b"quit" {
            return Step::Take(used as u64);
        }
        // A quiet meta command may or may not be answered.
        if name.len() == 2 && words(line).skip(2).any(|flag| flag == b"q") {
            return Step::Stop(Lost::Nonsense);
        }
        if name.starts_with(b"g") || words(line).next_back() != Some(b"noreply") {
            talk.open(Sight::Plain, Some(Names { name, ..Names::default() })).complete = false;
            self.request_ends = true;
        }
        Step::Take(used as u64 + value)
    }

    fn reply(&mut self, data: Data<'_>, talk: &mut Talk<'_>) -> Step {
        if std::mem::take(&mut self.reply_ends) {
            talk.finish(0);
        }
        let Some((line, used)) = line(data.seen) else { return Step::Need };
        let value = |at| words(line).nth(at).and_then(number).map(|length| length + 2);
        let (ends, value) = match words(line).next().unwrap_or_default() {
            b"VALUE" => (false, value(3)),
            b"STAT" | b"ITEM" => (false, Some(0)),
            b"VA" => (true, value(1)),
            b"SERVER_ERROR" => {
                talk.mark_failed(0);
                (true, Some(0))
            }
            [b'A'..=b'Z' | b'0'..=b'9', ..] => (true, Some(0)),
            _ => return NONSENSE,
        };
        self.reply_ends = ends;
        value.map_or(NONSENSE, |value| Step::Take(used as u64 + value))
    }
}
