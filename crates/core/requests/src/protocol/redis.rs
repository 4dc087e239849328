//! Redis's protocol, in versions 2 and 3.

use super::{
    Framing, line, number,
    reader::{Lost, NONSENSE, Step},
    words,
};
use crate::{
    Names, Verdict,
    port::{Data, Sight, Talk},
};

/// Commands that are meant to wait.
const BLOCKING: [&str; 10] = [
    "BLPOP",
    "BRPOP",
    "BRPOPLPUSH",
    "BLMOVE",
    "BLMPOP",
    "BZPOPMIN",
    "BZPOPMAX",
    "BZMPOP",
    "WAIT",
    "WAITAOF",
];
/// Commands after which replies no longer match requests.
const LAST: [&str; 7] =
    ["SUBSCRIBE", "PSUBSCRIBE", "SSUBSCRIBE", "MONITOR", "SYNC", "PSYNC", "REPLCONF"];
/// The starts of errors that blame the caller, as a 404 does, or send it elsewhere.
const CALLERS_ERRORS: [&str; 13] = [
    "MOVED",
    "ASK",
    "NOSCRIPT",
    "WRONGTYPE",
    "NOAUTH",
    "WRONGPASS",
    "NOPERM",
    "NOPROTO",
    "BUSYGROUP",
    "ERR unknown",
    "ERR wrong number",
    "ERR syntax",
    "ERR value is not",
];
/// The commands by which a client that writes plain lines, as for `telnet`, is recognised.
const INLINE: [&str; 16] = [
    "PING", "ECHO", "AUTH", "HELLO", "INFO", "DEBUG", "GET", "MGET", "HGET", "SET", "HSET", "DEL",
    "INCR", "LPUSH", "RPUSH", "EVAL",
];
const MAX_NAME: usize = 32;

pub(super) fn recognises(bytes: &[u8]) -> bool {
    line(bytes).is_some_and(|(line, used)| match line {
        [b'*', count @ ..] => number(count).is_some() && bytes.get(used) == Some(&b'$'),
        _ => words(line).next().is_some_and(|word| INLINE.iter().any(|it| it.as_bytes() == word)),
    })
}

/// How many values one side's message still has to come, however they are nested.
#[derive(Debug, Default)]
struct Values(Option<u64>);

impl Values {
    fn take(&mut self, line: &[u8], used: usize) -> Step {
        let Some((kind, rest)) = line.split_first() else { return NONSENSE };
        // A length of -1 stands for no value.
        let (inner, bytes) = match (kind, number(rest)) {
            (b'$' | b'!' | b'=', length) => (0, length.map_or(0, |length| length + 2)),
            (b'*' | b'~' | b'>', count) => (count.unwrap_or(0), 0),
            (b'%', Some(pairs)) => (2 * pairs, 0),
            (b'|', Some(pairs)) => (2 * pairs + 1, 0),
            (b'+' | b'-' | b':' | b'_' | b'#' | b',' | b'(', _) => (0, 0),
            _ => return NONSENSE,
        };
        self.0 = Some((self.0.unwrap_or(1) - 1).saturating_add(inner));
        Step::Take(used as u64 + bytes)
    }

    fn has_ended(&mut self) -> bool {
        self.0.take_if(|left| *left == 0).is_some()
    }
}

#[derive(Debug, Default)]
pub(super) struct Redis {
    request: Values,
    reply: Values,
    /// The current request's command, in capitals, once it is known.
    command: Vec<u8>,
    /// Whether the current reply answers nothing.
    pushed: bool,
}

impl Redis {
    /// Takes one word of a request. Returns whether requests and replies still match.
    fn word(&mut self, word: &[u8], talk: &mut Talk<'_>) -> bool {
        if self.command.is_empty() {
            self.command.extend(word.iter().map(u8::to_ascii_uppercase));
            let ask =
                talk.open(Sight::Plain, Some(Names { name: &self.command, ..Names::default() }));
            ask.complete = false;
            if BLOCKING.iter().any(|it| it.as_bytes() == self.command) {
                ask.record.verdict = Verdict::Excluded;
            }
            return !LAST.iter().any(|it| it.as_bytes() == self.command);
        }
        if self.command.starts_with(b"XREAD") && word.eq_ignore_ascii_case(b"BLOCK") {
            talk.queue()
                .back_mut()
                .into_iter()
                .for_each(|ask| ask.record.verdict = Verdict::Excluded);
        }
        !(self.command == b"CLIENT" && word.eq_ignore_ascii_case(b"REPLY"))
    }
}

impl Framing for Redis {
    fn request(&mut self, data: Data<'_>, talk: &mut Talk<'_>) -> Step {
        if self.request.has_ended() {
            talk.more_of_last(true);
            self.command.clear();
        }
        let Some((line, used)) = line(data.seen) else { return Step::Need };
        match (line, self.request.0) {
            ([b'*', ..], None) => {}
            ([b'A'..=b'Z' | b'a'..=b'z', ..], None) => {
                if !words(line).all(|word| self.word(word, talk)) {
                    return Step::Stop(Lost::Mute);
                }
                self.request.0 = Some(0);
                return Step::Take(used as u64);
            }
            ([b'$', length @ ..], Some(_)) => {
                let length = number(length).unwrap_or(0) as usize;
                if (1..=MAX_NAME).contains(&length) {
                    let Some(word) = data.seen.get(used..used + length) else { return Step::Need };
                    if !self.word(word, talk) {
                        return Step::Stop(Lost::Mute);
                    }
                } else if self.command.is_empty() {
                    return NONSENSE;
                }
            }
            _ => return NONSENSE,
        }
        self.request.take(line, used)
    }

    fn reply(&mut self, data: Data<'_>, talk: &mut Talk<'_>) -> Step {
        if self.reply.has_ended() && !self.pushed {
            talk.finish(0);
        }
        let Some((line, used)) = line(data.seen) else { return Step::Need };
        if self.reply.0.is_none() {
            self.pushed = line.starts_with(b">");
            if let [b'-', error @ ..] = line
                && !CALLERS_ERRORS.iter().any(|start| error.starts_with(start.as_bytes()))
            {
                talk.mark_failed(0);
            }
        }
        self.reply.take(line, used)
    }
}
