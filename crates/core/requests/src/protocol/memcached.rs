//! memcached's text protocol, with its meta commands.

use super::{
    Framing, line, number,
    reader::{Lost, NONSENSE, Step},
    words,
};
use crate::{
    Names,
    port::{Data, START, Sight, Talk},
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

/// The command that `bytes` start with, if it takes any number of keys.
fn getter(bytes: &[u8]) -> Option<&'static [u8]> {
    let is_first = |name: &&[u8]| bytes.strip_prefix(*name).is_some_and(|it| it.starts_with(b" "));
    [&b"get"[..], b"gets", b"gat", b"gats"].into_iter().find(is_first)
}

pub(super) fn recognises(bytes: &[u8]) -> bool {
    getter(bytes).is_some()
        || line(bytes).and_then(|(line, _)| value_at(words(line).next()?)).is_some()
}

#[derive(Debug, Default)]
pub(super) struct Memcached {
    /// Whether the latest request, and the latest reply, end with the bytes being passed over.
    request_ends: bool,
    reply_ends: bool,
    /// Whether the rest of a long line of keys is to come.
    in_keys: bool,
}

impl Framing for Memcached {
    fn request(&mut self, data: Data<'_>, talk: &mut Talk<'_>) -> Step {
        if std::mem::take(&mut self.request_ends) {
            talk.more_of_last(true);
        }
        if self.in_keys && !data.seen.is_empty() {
            let end = line(data.seen).map(|(_, used)| used);
            (self.in_keys, self.request_ends) = (end.is_none(), end.is_some());
            talk.more_of_last(false);
            return Step::Take(end.unwrap_or(data.seen.len()) as u64);
        }
        let Some((line, used)) = line(data.seen) else {
            let Some(name) = getter(data.seen) else { return Step::Need };
            talk.open(Sight::Plain, Some(Names { name, ..Names::default() })).complete = false;
            self.in_keys = true;
            return Step::Take(0);
        };
        talk.port.copying.is_needed |= used > START;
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
            return Step::Stop(Lost::Unmatched);
        }
        if name.starts_with(b"g") || words(line).next_back() != Some(b"noreply") {
            talk.open(Sight::Plain, Some(Names { name, ..Names::default() })).complete = false;
            self.request_ends = true;
        }
        Step::Take(used as u64 + value)
    }

    fn reply(&mut self, data: Data<'_>, talk: &mut Talk<'_>) -> Step {
        if std::mem::take(&mut self.reply_ends) {
            talk.finish_next();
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
