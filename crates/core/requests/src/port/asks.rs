//! The requests that wait on one connection, whatever its protocol, and how each of them ends.

use std::{collections::VecDeque, time::Duration};

use tailbound_model::Mono;

use super::{Exchange, Outcome, Shared, Sight};
use crate::{Names, Verdict};

/// A reply whose end cannot be seen is over after this long in silence.
pub(super) const QUIET: Duration = Duration::from_millis(250);
/// A request that has waited this long, and twice its target, has failed.
pub(super) const GIVE_UP: Duration = Duration::from_secs(10);
/// After this many bytes, a reply may have to wait for a slow reader or a long way. Its clock stops at
/// the first pause this long that ends with the client's acknowledgement.
pub(super) const ROOM: usize = 32 << 10;
const LEAST_PAUSE: Duration = Duration::from_millis(5);
/// A handshake delayed the request that follows it within this long, which allows for a round trip.
const PROMPT: Duration = Duration::from_millis(250);
/// Past this many on one connection, the oldest is counted as unknown.
const MAX_ASKS: usize = 16_384;
/// A connection is regular once it has had this many answers within this time each.
const REGULAR: (u8, Duration) = (16, Duration::from_millis(25));

/// Half of the shortest delay to an acknowledgement.
const LEAST_NAGLE: Duration = Duration::from_millis(20);
/// The client's clock counts in milliseconds, and the network's delay varies.
const AT_ONCE: Duration = Duration::from_millis(2);

/// How the end of a reply is known.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum End {
    /// Its protocol marks it.
    #[default]
    Marked,
    /// The connection closes.
    Close,
    /// The next request comes, or nothing does.
    Silence,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum Stage {
    #[default]
    Waiting,
    /// It has been counted as never answered.
    GivenUp,
    /// It has been counted, and only keeps its place in the queue.
    Counted,
}

/// One request, or a step of a handshake.
#[derive(Debug, Default)]
pub(crate) struct Ask {
    /// Its stream, in HTTP/2.
    pub id: u32,
    /// Whether the client has sent all that it must before an answer.
    pub complete: bool,
    /// Whether it is no request, and only delays the next.
    pub prelude: bool,
    /// Whether it may have been the client's goodbye, which needs no answer.
    pub may_be_goodbye: bool,
    pub end: End,
    /// When the latest of it arrived.
    pub since: Mono,
    /// When the latest of its reply left.
    pub replied: Option<Mono>,
    pub record: Exchange,
    /// The client's clock when it was sent.
    clock: Option<u32>,
    /// Whether its reply has filled the client's room.
    filled: bool,
    stage: Stage,
}

impl Ask {
    /// Whether its client waits for the service.
    fn is_due(&self) -> bool {
        self.complete && self.stage != Stage::Counted && !self.may_be_over() && !self.filled
    }

    pub fn may_be_over(&self) -> bool {
        self.end == End::Silence && self.replied.is_some()
    }

    /// Its record, if it ended `at` that time. What a handshake took is in there from the start.
    fn ending(&self, at: Mono) -> Exchange {
        Exchange { answered: at, took: self.record.took + at.since(self.since), ..self.record }
    }
}

#[derive(Debug, Default)]
pub(crate) struct Asks {
    queue: VecDeque<Ask>,
    /// The handshake's last step: when it ended, and what all the steps took.
    prelude: Option<Exchange>,
    /// Whether the service has answered any request.
    used: bool,
    /// How many it has answered quickly.
    quick: u8,
    /// Whether it is the agent's health check.
    pub(super) is_check: bool,
    /// As [`ROOM`], or less if the client has a small buffer.
    pub(super) room: usize,
}

impl Asks {
    pub(super) fn is_empty(&self) -> bool {
        self.queue.is_empty()
    }

    /// Whether the service is working on a request, as far as can be seen.
    pub(super) fn is_served(&self) -> bool {
        self.queue.iter().any(|ask| ask.is_due() && !ask.prelude)
    }
}

/// A connection's requests at the moment of one packet.
pub(crate) struct Talk<'a> {
    pub(super) asks: &'a mut Asks,
    pub port: &'a mut Shared,
    pub at: Mono,
    /// The client's clock, as this packet gives or echoes it.
    pub(super) clock: Option<u32>,
}

impl Talk<'_> {
    pub fn queue(&mut self) -> &mut VecDeque<Ask> {
        &mut self.asks.queue
    }

    /// Whether the service has answered any request on this connection.
    pub fn has_been_used(&self) -> bool {
        self.asks.used
    }

    /// Starts a request. It is whole, unless the caller says otherwise.
    pub fn open(&mut self, sight: Sight, names: Option<Names<'_>>) -> &mut Ask {
        if self.asks.queue.len() >= MAX_ASKS {
            self.lose(0);
        }
        let prelude = self.asks.prelude.take().filter(|it| self.at.since(it.answered) <= PROMPT);
        let verdict = match names {
            _ if self.asks.is_check => Verdict::Excluded,
            Some(names) => self.port.patterns.verdict(&names),
            None => Verdict::Counts,
        };
        let record = Exchange {
            opened: self.at,
            took: prelude.map_or(Duration::ZERO, |it| it.took),
            alerted: prelude.is_some_and(|it| it.alerted),
            kind: names.map_or(0, |names| names.kind_hash()),
            path: names.map_or(0, |names| names.path_hash()),
            regular: self.asks.quick >= REGULAR.0,
            sight,
            verdict,
            ..Exchange::default()
        };
        let (since, clock) = (self.at, self.clock);
        self.asks.queue.push_back_mut(Ask {
            complete: true,
            since,
            clock,
            record,
            ..Ask::default()
        })
    }

    /// Starts a step of a handshake.
    pub fn open_prelude(&mut self) {
        self.open(Sight::Plain, None).prelude = true;
    }

    /// Ends the step of a handshake that waits, if one does.
    pub fn finish_prelude(&mut self) {
        if self.asks.queue.front().is_some_and(|ask| ask.prelude) {
            self.finish(0);
        }
    }

    /// More of the request at `place` has come, so its clock starts again.
    pub fn more(&mut self, place: usize, complete: bool) {
        if let Some(ask) = self.asks.queue.get_mut(place) {
            (ask.since, ask.clock, ask.complete) = (self.at, self.clock, complete);
        }
    }

    /// Likewise for the latest request.
    pub fn more_of_last(&mut self, complete: bool) {
        self.more(self.asks.queue.len().wrapping_sub(1), complete);
    }

    /// Notes `bytes` of the reply to the request at `place`.
    pub fn reply(&mut self, place: usize, bytes: usize) {
        let Some(ask) = self.asks.queue.get_mut(place) else { return };
        if let Some(pause) = ask.replied.map(|earlier| self.at.since(earlier)) {
            // Bare acknowledgements are not read, but a packet echoes the time at which one was sent.
            let acknowledged = (self.clock.zip(ask.clock)).map(|(echo, clock)| {
                ask.since + Duration::from_millis(echo.wrapping_sub(clock).into())
            });
            let within = |slack| acknowledged.map(|at| self.at.since(at) <= slack);
            ask.record.nagle |=
                !ask.filled && pause >= LEAST_NAGLE && within(AT_ONCE) == Some(true);
            if ask.filled && pause >= LEAST_PAUSE && within(AT_ONCE.max(pause / 4)) != Some(false) {
                self.cut_short(place);
            }
        }
        let ask = &mut self.asks.queue[place];
        (ask.replied, ask.record.bytes) =
            (Some(self.at), ask.record.bytes.saturating_add(bytes as u32));
        ask.filled = ask.record.bytes as usize >= self.asks.room;
    }

    /// Counts the request at `place` as it stood at the latest packet of its reply.
    fn cut_short(&mut self, place: usize) {
        let ask = &mut self.asks.queue[place];
        ask.since = ask.since + self.at.since(ask.replied.unwrap_or(self.at));
        ask.record.cut_short = true;
        self.count(place, self.at);
    }

    /// Counts the request at `place` as answered `at` that time, and leaves it in the queue.
    pub fn count(&mut self, place: usize, at: Mono) {
        let Some(ask) = self.asks.queue.get_mut(place) else { return };
        let (ending, stage) = (ask.ending(at), std::mem::replace(&mut ask.stage, Stage::Counted));
        let failed = ending.outcome != Outcome::Answered;
        if ask.prelude && !failed {
            self.asks.prelude = (stage == Stage::Waiting).then_some(ending);
        } else if stage != Stage::Counted {
            if ending.outcome != Outcome::Unanswered {
                (self.asks.used, self.port.last_answer) = (true, at.max(self.port.last_answer));
            }
            self.asks.quick = self.asks.quick.saturating_add((ending.took <= REGULAR.1).into());
            self.port.emit(Exchange { counted: stage == Stage::GivenUp, ..ending });
        }
    }

    /// The reply to the request at `place` is whole.
    pub fn finish(&mut self, place: usize) {
        let Some(ask) = self.asks.queue.get(place) else { return };
        self.count(place, ask.replied.filter(|_| ask.may_be_over()).unwrap_or(self.at));
        self.asks.queue.remove(place);
    }

    /// Marks the reply to the request at `place` as an error.
    pub fn mark_failed(&mut self, place: usize) {
        if let Some(ask) = self.asks.queue.get_mut(place) {
            ask.record.outcome = Outcome::Failed;
        }
    }

    /// The service has refused or dropped the request at `place`.
    pub fn fail(&mut self, place: usize) {
        self.mark_failed(place);
        self.finish(place);
    }

    /// What becomes of the request at `place` cannot be seen.
    pub fn lose(&mut self, place: usize) {
        let Some(ask) = self.asks.queue.remove(place) else { return };
        let counts = ask.stage == Stage::Waiting && ask.record.verdict != Verdict::Excluded;
        self.port.traffic.unknown += u64::from(counts && !ask.prelude);
    }

    /// The client no longer waits for the request at `place`. Within the target, that is its own affair.
    pub fn abandon(&mut self, place: usize) {
        let Some(ask) = self.asks.queue.get_mut(place) else { return };
        if ask.is_due() && ask.ending(self.at).took > self.port.limit {
            ask.record.outcome = Outcome::Unanswered;
        } else if ask.filled {
            self.cut_short(place);
        } else if !ask.may_be_over() {
            ask.record.verdict = Verdict::Excluded;
        }
        self.finish(place);
    }

    /// The client has sent its last byte. It may still wait for a reply, unless that is overdue.
    pub(super) fn client_finished(&mut self) {
        for place in 0..self.asks.queue.len() {
            let ask = &mut self.asks.queue[place];
            if ask.is_due() && ask.ending(self.at).took > self.port.limit {
                ask.record.outcome = Outcome::Unanswered;
                self.count(place, self.at);
            }
        }
    }

    /// Ends every request, as the connection has ended, `by_service` or by its client.
    pub(super) fn close(&mut self, by_service: bool) {
        while let Some(ask) = self.asks.queue.front() {
            if ask.may_be_goodbye && ask.ending(self.at).took <= self.port.limit {
                self.asks.queue.pop_front();
            } else if ask.may_be_over() || (ask.end == End::Close && ask.record.bytes > 0) {
                self.finish(0);
            } else if by_service && ask.complete {
                self.fail(0);
            } else {
                self.abandon(0);
            }
        }
    }

    /// Ends the replies that only silence would end, as nobody will wait for that.
    pub(super) fn finish_replies(&mut self) {
        while let Some(place) = self.asks.queue.iter().position(Ask::may_be_over) {
            self.finish(place);
        }
    }

    /// Ends the requests that have waited long enough, and tells of those that are overdue.
    pub(super) fn review(&mut self) {
        let (now, limit) = (self.at, self.port.limit);
        for place in (0..self.asks.queue.len()).rev() {
            let ask = &mut self.asks.queue[place];
            let (waited, ending) = (now.since(ask.since), ask.ending(now));
            if let Some(replied) = ask.replied.filter(|_| ask.may_be_over()) {
                // A stream would never fall silent.
                if now.since(replied) >= QUIET || waited >= GIVE_UP.max(2 * limit) {
                    self.finish(place);
                } else if ask.stage != Stage::Counted {
                    self.port.traffic.settled = self.port.traffic.settled.min(replied);
                }
                continue;
            }
            if ask.stage == Stage::Waiting && !ask.prelude && ask.record.sight != Sight::Shared {
                let oldest = self.port.traffic.oldest_waiting.get_or_insert(ending.opened);
                *oldest = ending.opened.min(*oldest);
            }
            if ask.filled && waited >= GIVE_UP.max(2 * limit) {
                self.cut_short(place);
                continue;
            }
            if !ask.is_due() || ending.took <= limit {
                continue;
            }
            ask.record.alerted = true;
            self.port.alert(ending);
            if ask.stage == Stage::Waiting && waited >= GIVE_UP.max(2 * limit) {
                if ask.replied.is_some() {
                    self.count(place, now);
                } else {
                    ask.stage = Stage::GivenUp;
                    self.port.emit(Exchange { outcome: Outcome::Unanswered, ..ask.ending(now) });
                }
            }
        }
    }
}
