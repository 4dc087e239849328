//! Redis's protocol, in versions 2 and 3.

use super::{
    Blame, Framing, line, number,
    reader::{Lost, NONSENSE, Step},
    redis_errors::blame,
    words,
};
use crate::{
    Names,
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
const LAST: [&str; 4] = ["MONITOR", "SYNC", "PSYNC", "REPLCONF"];
/// The `id` of a command that is confirmed once for each of its channels.
const SUBSCRIPTION: u32 = 1;
/// The longest first word of what a subscriber is sent: `punsubscribe`.
const MAX_NEWS: u64 = 12;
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

/// What a message from the service is.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum Reply {
    #[default]
    Answer,
    /// It answers nothing.
    Pushed,
    /// It confirms a change to the subscriptions of one sort, and ends with how many are left. In
    /// version 2 it looks like an answer.
    Confirmation { is_sharded: bool, is_version_2: bool },
}

/// Whether commands are answered, as `CLIENT REPLY` has set it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum Replies {
    #[default]
    On,
    Off,
    /// Not so many of the next.
    Skip(u8),
}

#[derive(Debug, Default)]
pub(super) struct Redis {
    request: Values,
    reply: Values,
    /// The current request's command, in capitals, once it is known.
    command: Vec<u8>,
    sets_replies: bool,
    replies: Replies,
    current: Reply,
    /// Whether it has plain and sharded subscriptions whose messages look like answers.
    subscribed: [bool; 2],
}

fn is_subscription(command: &[u8]) -> bool {
    let start = command.len().saturating_sub("subscribe".len());
    command[start..].eq_ignore_ascii_case(b"subscribe")
}

/// The first word of the array whose elements `bytes` start with, if it is a short one.
fn first_word(bytes: &[u8]) -> Result<&[u8], Step> {
    let (line, used) = line(bytes).ok_or(Step::Need)?;
    match line.strip_prefix(b"$").and_then(number) {
        Some(length @ ..=MAX_NEWS) => bytes.get(used..used + length as usize).ok_or(Step::Need),
        _ => Ok(b""),
    }
}

impl Redis {
    /// Takes one word of a request. Returns whether requests and replies still match.
    fn word(&mut self, word: &[u8], talk: &mut Talk<'_>) -> bool {
        let is = |other: &str| word.eq_ignore_ascii_case(other.as_bytes());
        if self.command.is_empty() {
            self.command.extend(word.iter().take(MAX_NAME).map(u8::to_ascii_uppercase));
            let ask =
                talk.open(Sight::Plain, Some(Names { name: &self.command, ..Names::default() }));
            ask.complete = false;
            ask.id = if is_subscription(word) { SUBSCRIPTION } else { 0 };
            let is_last = LAST.into_iter().any(is);
            if is_last || ask.id == SUBSCRIPTION || BLOCKING.into_iter().any(is) {
                ask.is_excluded = true;
            }
            if is("RESET") {
                self.replies = Replies::On;
            }
            return !is_last;
        }
        if self.command.starts_with(b"XREAD") && is("BLOCK") {
            talk.queue().back_mut().into_iter().for_each(|ask| ask.is_excluded = true);
        }
        if std::mem::replace(&mut self.sets_replies, self.command == b"CLIENT" && is("REPLY")) {
            self.replies = match self.replies {
                _ if is("ON") => Replies::On,
                _ if is("OFF") => Replies::Off,
                Replies::On | Replies::Skip(_) if is("SKIP") => Replies::Skip(2),
                same => same,
            };
        }
        true
    }

    fn end_request(&mut self, talk: &mut Talk<'_>) {
        if self.replies == Replies::On {
            talk.more_of_last(true);
        } else if !self.command.is_empty() {
            talk.queue().pop_back();
        }
        self.replies = match self.replies {
            Replies::Skip(..=1) => Replies::On,
            Replies::Skip(commands) => Replies::Skip(commands - 1),
            same => same,
        };
        self.command.clear();
        self.sets_replies = false;
    }

    /// What the message is that starts with `line`, and goes on with `rest`.
    fn begin_reply(
        &mut self,
        line: &[u8],
        rest: &[u8],
        talk: &mut Talk<'_>,
    ) -> Result<Reply, Step> {
        let is_version_2 = !line.starts_with(b">");
        let may_be_news = match line {
            b"*3" | b"*4" => {
                self.subscribed.contains(&true)
                    || talk.queue().front().is_none_or(|ask| ask.id == SUBSCRIPTION)
            }
            _ => !is_version_2 && line != b">0",
        };
        let word = if may_be_news { first_word(rest)? } else { b"" };
        if is_subscription(word) {
            let is_sharded = matches!(word, b"ssubscribe" | b"sunsubscribe");
            return Ok(Reply::Confirmation { is_sharded, is_version_2 });
        }
        if !is_version_2 || matches!(word, b"message" | b"pmessage" | b"smessage") {
            self.subscribed[usize::from(word == b"smessage")] |= is_version_2;
            return Ok(Reply::Pushed);
        }
        talk.mark_error(match line {
            [b'-', error @ ..] => blame(error),
            [b'!', ..] => None,
            _ => Some(Blame::Caller),
        });
        if line == b"+RESET" {
            self.subscribed = [false; 2];
        }
        Ok(Reply::Answer)
    }
}

impl Framing for Redis {
    fn request(&mut self, data: Data<'_>, talk: &mut Talk<'_>) -> Step {
        if self.request.has_ended() {
            self.end_request(talk);
        }
        let Some((line, used)) = line(data.seen) else { return Step::Need };
        match (line, self.request.0) {
            ([], None) => return Step::Take(used as u64),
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
        if self.reply.has_ended() {
            let confirms = talk.queue().front().is_some_and(|ask| ask.id == SUBSCRIPTION);
            match self.current {
                Reply::Answer => talk.finish_next(),
                Reply::Confirmation { .. } if confirms => talk.finish(0),
                _ => {}
            }
        }
        let Some((line, used)) = line(data.seen) else { return Step::Need };
        match (self.reply.0, self.current, line) {
            (None, ..) => match self.begin_reply(line, &data.seen[used..], talk) {
                Ok(reply) => self.current = reply,
                Err(step) => return step,
            },
            (_, Reply::Confirmation { is_sharded, is_version_2 }, [b':', left @ ..]) => {
                self.subscribed[usize::from(is_sharded)] = is_version_2 && left != b"0";
            }
            _ => {}
        }
        self.reply.take(line, used)
    }
}
