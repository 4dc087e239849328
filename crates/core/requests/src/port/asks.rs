//! The requests that wait on one connection, whatever its protocol, and how each is counted.

use std::{collections::VecDeque, time::Duration};

use tailbound_model::Mono;

use super::{
    Exchange, Outcome, Shared, Sight,
    ask::{Ask, Expects, Hold, Stage},
    flow::Flow,
    half_closers::Closed,
    order::Order,
};
use crate::{
    Names,
    protocol::{Blame, Channel},
};

/// A handshake delayed the request that follows it within this long, which allows for a round trip.
const PROMPT: Duration = Duration::from_millis(250);
/// A connection is regular once it has had this many answers within this time each.
const REGULAR: (u8, Duration) = (16, Duration::from_millis(25));

#[derive(Debug, Default)]
pub(crate) struct Asks {
    pub(super) queue: VecDeque<Ask>,
    /// Those that were answered after their client closed its side. If it has left, it sends a reset.
    pub(super) unclaimed: Vec<Exchange>,
    /// Whether they are a router's copies.
    pub(super) has_copies: bool,
    pub(super) closed: Closed,
    /// The handshake's last step: when it ended, and what all the steps took.
    prelude: Option<Exchange>,
    /// How many have been opened.
    opened: usize,
    /// Whether the service has answered any request.
    used: bool,
    /// How many it has answered quickly.
    quick: u8,
    pub(super) client_port: u16,
    /// Whether it is the agent's health check.
    pub(super) is_check: bool,
    /// Whether its client is on this machine, and whether it may be the task itself.
    pub(super) is_local: bool,
    pub(super) may_be_own: bool,
    /// Whether the service's packets may be out of the tap's sight.
    pub(super) may_be_one_sided: bool,
    pub(super) flow: Flow,
    pub(super) order: Order,
    /// What the last agent knew of this connection.
    pub(super) inherited: Option<Box<Channel>>,
}

impl Asks {
    pub(super) fn is_empty(&self) -> bool {
        self.queue.is_empty() && self.unclaimed.is_empty()
    }

    /// Whether the service is working on a request, as far as can be seen.
    pub(super) fn is_served(&self) -> bool {
        self.queue.iter().any(|ask| ask.is_due() && !ask.prelude && ask.expects == Expects::Yes)
    }

    /// The memory that they take.
    pub(super) fn weight(&self) -> usize {
        self.queue.capacity() * size_of::<Ask>() + self.unclaimed.capacity() * size_of::<Exchange>()
    }

    /// Gives back the memory that a burst has left.
    pub(super) fn shrink(&mut self) {
        if self.queue.capacity() > 4 * self.queue.len().max(1) {
            self.queue.shrink_to_fit();
        }
        self.unclaimed.shrink_to_fit();
    }
}

/// A connection's requests at the moment of one packet.
pub(crate) struct Talk<'a> {
    pub(super) asks: &'a mut Asks,
    pub port: &'a mut Shared,
    pub at: Mono,
}

impl Talk<'_> {
    pub fn queue(&mut self) -> &mut VecDeque<Ask> {
        &mut self.asks.queue
    }

    /// Whether the service has answered any request on this connection.
    pub fn has_been_used(&self) -> bool {
        self.asks.used
    }

    /// Gives what the last agent knew of this connection, once.
    pub fn take_inherited(&mut self) -> Option<Box<Channel>> {
        self.asks.inherited.take()
    }

    /// How many requests and steps of handshakes this connection has had.
    pub fn opened(&self) -> usize {
        self.asks.opened
    }

    /// Starts a request. It is whole, unless the caller says otherwise.
    pub fn open(&mut self, sight: Sight, names: Option<Names<'_>>) -> &mut Ask {
        let prelude = self.asks.prelude.take().filter(|it| self.at.since(it.answered) <= PROMPT);
        let patterns = &self.port.patterns;
        let is_excluded =
            self.asks.is_check || names.is_some_and(|it| !patterns.counts_at_port(&it));
        let is_unnamed = sight != Sight::Plain || patterns.of_spans_alone().next().is_some();
        let route = names.filter(|_| !is_excluded).map(|it| patterns.routes.identify(&it));
        let record = Exchange {
            route: route.unwrap_or_default(),
            opened: self.at,
            took: prelude.map_or(Duration::ZERO, |it| it.took),
            told: prelude.map_or(Duration::ZERO, |it| it.told),
            regular: self.asks.quick >= REGULAR.0,
            is_local: self.asks.is_local,
            unfiltered: is_unnamed && !patterns.is_empty(),
            sight,
            ..Exchange::default()
        };
        self.asks.opened += 1;
        if self.asks.queue.capacity() == 0 {
            // Most connections never have two.
            self.asks.queue.reserve_exact(1);
        }
        let ask = self.asks.queue.push_back_mut(Ask::new(self.at, record, &self.asks.flow));
        ask.is_excluded = is_excluded;
        ask
    }

    /// What was taken for requests was only the start of one, which keeps its handshake's time.
    pub fn take_back(&mut self) {
        let first = self.asks.queue.front().map(|ask| ask.record);
        self.asks.prelude = first.map(|record| Exchange { answered: self.at, ..record });
        self.asks.queue.clear();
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

    /// Whether the value of a router's mark, such as [`crate::HEDGE_HEADER`], was written for this connection.
    pub fn is_marked(&self, mark: Option<u64>) -> bool {
        mark == Some(self.asks.client_port.into())
    }

    /// More of the request at `place` has come.
    pub fn more(&mut self, place: usize, complete: bool) {
        if let Some(ask) = self.asks.queue.get_mut(place) {
            ask.catch_up(self.at, &self.asks.flow);
            ask.more(self.at, complete);
        }
    }

    /// Likewise for the latest request.
    pub fn more_of_last(&mut self, complete: bool) {
        self.more(self.asks.queue.len().wrapping_sub(1), complete);
    }

    /// The service begins or ceases to hold up the rest of the latest request.
    pub fn hold_last(&mut self, hold: Hold, holds: bool) {
        if let Some(ask) = self.asks.queue.back_mut() {
            ask.hold(self.at, hold, holds);
        }
    }

    /// Notes `bytes` of the reply to the request at `place`.
    pub fn reply(&mut self, place: usize, bytes: usize) {
        if let Some(ask) = self.asks.queue.get_mut(place).filter(|it| !it.is_streaming) {
            ask.reply(self.at, bytes, &self.asks.flow);
        }
    }

    /// Counts the request at `place` as answered `at` that time, and leaves it in the queue.
    pub fn count(&mut self, place: usize, at: Mono) {
        let Some(ask) = self.asks.queue.get_mut(place) else { return };
        ask.catch_up(at, &self.asks.flow);
        let (mut ending, stage) =
            (ask.ending(at), std::mem::replace(&mut ask.stage, Stage::Counted));
        let is_answered = ending.outcome == Outcome::Answered;
        if ask.prelude && is_answered {
            self.asks.prelude = (stage == Stage::Waiting).then_some(ending);
            return;
        }
        if stage >= Stage::Streaming {
            let has_failed = stage == Stage::Streaming && ending.outcome == Outcome::Failed;
            self.port.traffic.belated_failures += u64::from(has_failed);
            return;
        }
        if ending.outcome != Outcome::Unanswered {
            (self.asks.used, self.port.last_answer) = (true, at.max(self.port.last_answer));
        }
        self.asks.quick = self.asks.quick.saturating_add((ending.took <= REGULAR.1).into());
        if self.asks.is_check && !ask.prelude {
            self.port.traffic.checks += 1;
            self.port.traffic.failed_checks += u64::from(!is_answered);
        }
        if ask.is_excluded || stage == Stage::GivenUp {
            return;
        }
        if self.asks.may_be_own {
            return self.count_unknown(1);
        }
        let is_good = is_answered && ending.took <= self.port.tightest;
        let is_spare = ask.is_hedge && !is_good && ending.outcome != Outcome::Failed;
        if is_spare || ask.is_first_copy && ending.outcome == Outcome::Left {
            ending.outcome = Outcome::Withdrawn;
        } else if ask.may_be_excluded && !is_good && ending.outcome != Outcome::Left {
            (ending.took, ending.longest) = (Duration::ZERO, Duration::MAX);
            ending.outcome = Outcome::Answered;
        } else if is_answered && ending.took <= self.port.limit && !ask.may_be_excluded {
            ask.stage = Stage::Streaming;
        }
        if ask.left && !(ask.had_begun && is_good) {
            self.asks.has_copies |= ask.is_hedge || ask.is_first_copy;
            self.asks.unclaimed.push(ending);
        } else {
            self.port.half_closers.are_others_served |= is_good;
            self.port.emit(ending);
        }
    }

    /// The reply to the request at `place` is whole.
    pub fn finish(&mut self, place: usize) {
        let Some(ask) = self.asks.queue.get(place) else { return };
        self.count(place, ask.replied.filter(|_| ask.may_be_over()).unwrap_or(self.at));
        self.asks.queue.remove(place);
    }

    /// The next reply in order is whole. If nothing waits for it, its request was not seen.
    pub fn finish_next(&mut self) {
        let is_sure = self.asks.order.follow(self.asks.queue.len());
        match self.asks.queue.front_mut() {
            Some(ask) => ask.may_be_bad |= !is_sure,
            None => self.count_unknown(1),
        }
        self.finish(0);
    }

    /// Marks the reply to the request at `place` as an error.
    pub fn mark_failed(&mut self, place: usize) {
        if let Some(ask) = self.asks.queue.get_mut(place) {
            ask.record.outcome = Outcome::Failed;
        }
    }

    /// Takes the next reply as an error, which is known to be one side's fault or not.
    pub fn mark_error(&mut self, blame: Option<Blame>) {
        match (blame, self.asks.queue.front_mut()) {
            (Some(Blame::Service), _) => self.mark_failed(0),
            (None, Some(ask)) => ask.may_be_bad = true,
            _ => {}
        }
    }

    /// The service has refused or dropped the request at `place`.
    pub fn fail(&mut self, place: usize) {
        self.mark_failed(place);
        self.finish(place);
    }

    /// Counts requests that could not be read.
    pub fn count_unknown(&mut self, requests: usize) {
        self.port.traffic.unknown += if self.asks.is_check { 0 } else { requests as u64 };
    }

    /// A reply that was taken to be over goes on.
    pub fn resume_reply(&mut self) {
        self.port.traffic.resumed += u64::from(!self.asks.is_check);
    }

    /// What has become of the request at `place` cannot be seen.
    pub(super) fn lose(&mut self, place: usize) {
        let Some(ask) = self.asks.queue.remove(place) else { return };
        self.count_unknown(ask.is_uncounted().into());
    }

    /// Nothing more will be seen of the requests that wait. Those that have been seen to fail or to be
    /// late count as that, and the others as unknown.
    pub fn lose_all(&mut self) {
        while let Some(ask) = self.asks.queue.front_mut() {
            ask.catch_up(self.at, &self.asks.flow);
            ask.may_be_bad = true;
            let ask = &self.asks.queue[0];
            let is_late = self.is_awaited(ask) && ask.ending(self.at).took > self.port.tightest;
            if is_late || ask.record.outcome == Outcome::Failed {
                self.finish(0);
            } else {
                self.lose(0);
            }
        }
    }
}
