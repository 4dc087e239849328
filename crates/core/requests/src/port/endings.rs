//! How requests end that get no whole reply: their client leaves, their connection closes, or time passes.

use std::time::Duration;

use tailbound_model::Mono;

use super::{
    Exchange, Outcome, Sight, Talk,
    ask::{Ask, End, Expects, QUIET, Stage},
    asks::PACED,
    flow::LEAST_PAUSE,
    half_closers::Closed,
};
use crate::Verdict;

/// A request that has waited this long, and twice its target, has failed.
pub(super) const GIVE_UP: Duration = Duration::from_secs(10);
/// A service may turn away a client that has sent nothing of its request for this long.
const DAWDLING: Duration = Duration::from_secs(1);

/// What ended a connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Closer {
    Client,
    Service,
    ServiceReset,
}

impl Talk<'_> {
    fn expects(&self, ask: &Ask) -> Expects {
        match ask.expects {
            _ if self.asks.may_be_one_sided => Expects::Maybe,
            _ if ask.left && self.port.half_closers.lead(self.asks.closed) <= Some(0) => {
                ask.expects.min(Expects::Maybe)
            }
            expects => expects,
        }
    }

    /// Whether a client surely waits for the service to get on with `ask`.
    pub(super) fn is_awaited(&self, ask: &Ask) -> bool {
        ask.is_due() && self.expects(ask) == Expects::Yes
    }

    /// Whether a client that gives up on the request at `place` has been let down.
    fn is_let_down(&mut self, place: usize) -> bool {
        self.asks.queue[place].judge_silence(self.at, &self.asks.flow, true);
        let ask = &self.asks.queue[place];
        let is_late = ask.ending(self.at).took > self.port.tightest;
        is_late && ask.is_due() && self.expects(ask) >= Expects::IfItGivesUp
    }

    /// Counts the request at `place` as it stood at the latest packet of its reply.
    fn cut_short(&mut self, place: usize) {
        self.asks.queue[place].cut_short(self.at, &self.asks.flow);
        self.count(place, self.at);
    }

    /// The client no longer waits for the request at `place`. Within the target, that is its own affair.
    pub fn abandon(&mut self, place: usize) {
        if place >= self.asks.queue.len() {
            return;
        }
        let is_let_down = self.is_let_down(place);
        let ask = &mut self.asks.queue[place];
        let may_be_late = ask.waits() && ask.longest(self.at) > self.port.tightest;
        if ask.may_be_over() {
            return self.finish(place);
        }
        if is_let_down {
            ask.record.outcome = Outcome::Unanswered;
        } else if ask.expects == Expects::No {
            return self.pass_over(place);
        } else if !ask.left && (ask.record.cut_short || ask.is_held_back(&self.asks.flow)) {
            self.cut_short(place);
        } else if !ask.left && may_be_late {
            return self.lose(place);
        } else {
            (ask.record.verdict, ask.left) = (Verdict::Excluded, false);
        }
        self.finish(place);
    }

    /// The service has ended the next request with an error, as its client asked it to `at` that time.
    pub fn cancel_next(&mut self, at: Mono) {
        match self.asks.queue.front_mut() {
            Some(ask) if !ask.waits() || ask.ending(at).took <= self.port.tightest => {
                ask.record.verdict = Verdict::Excluded;
            }
            _ => self.mark_failed(0),
        }
    }

    /// The client has gone on without an answer to what is at `place`, which may have needed none.
    pub fn pass_over(&mut self, place: usize) {
        let ask = &self.asks.queue[place];
        if ask.expects != Expects::No && ask.ending(self.at).took > self.port.limit {
            self.lose(place);
        } else {
            self.asks.queue.remove(place);
        }
    }

    /// The client has sent its last byte. It may still wait for a reply, unless that is overdue.
    pub(super) fn client_finished(&mut self) {
        if self.asks.queue.back().is_some_and(|ask| self.at.since(ask.since) >= LEAST_PAUSE) {
            self.asks.closed = Closed::Later;
        }
        for place in 0..self.asks.queue.len() {
            let is_let_down = self.is_let_down(place);
            let ask = &mut self.asks.queue[place];
            if is_let_down {
                ask.record.outcome = Outcome::Unanswered;
                self.count(place, self.at);
            } else {
                let is_in_time = !ask.waits() || ask.ending(self.at).took <= self.port.tightest;
                ask.left = is_in_time && !ask.may_be_over() && !ask.record.cut_short;
            }
        }
    }

    /// Counts the replies that followed the client's close, unless its reset shows that it `had_left`.
    /// Where clients close their side and wait, one that has left a late reply may have tired of that.
    pub(super) fn settle_unclaimed(&mut self, had_left: bool) {
        for exchange in self.asks.unclaimed.drain(..) {
            let is_late = exchange.took > self.port.tightest;
            match (had_left, is_late, self.port.half_closers.lead(self.asks.closed)) {
                (false, ..) | (true, true, Some(1..)) => self.port.emit(exchange),
                (true, true, Some(_)) => self.port.lose(&exchange),
                _ => self.port.emit(Exchange { verdict: Verdict::Excluded, ..exchange }),
            }
            if exchange.verdict != Verdict::Excluded {
                self.port.half_closers.note(self.asks.closed, had_left, is_late);
            }
        }
    }

    /// Ends every request, as the connection has ended. Its client may have `finished` before that.
    pub(super) fn close(&mut self, closer: Closer, finished: bool) {
        while let Some(ask) = self.asks.queue.front() {
            let is_goodbye = ask.may_be_goodbye && ask.ending(self.at).took <= self.port.limit;
            let was_sending = !ask.prelude && self.at.since(ask.since) < DAWDLING;
            if is_goodbye {
                self.asks.queue.pop_front();
            } else if ask.may_be_over() || (ask.end == End::Close && closer == Closer::Service) {
                self.finish(0);
            } else if closer == Closer::Client
                || (finished && ask.replied.is_none())
                || ask.expects == Expects::No
                || ask.is_held_back(&self.asks.flow)
            {
                self.abandon(0);
            } else if ask.expects != Expects::Maybe && (ask.waits() || was_sending) {
                self.fail(0);
            } else {
                self.lose(0);
            }
        }
    }

    /// Ends the replies that only silence would end, as nobody will wait for that.
    pub(super) fn finish_replies(&mut self) {
        for place in (0..self.asks.queue.len()).rev() {
            let ask = &self.asks.queue[place];
            if ask.may_be_over() {
                self.finish(place);
            } else if ask.record.cut_short {
                self.cut_short(place);
            }
        }
        self.settle_unclaimed(false);
    }

    /// Ends the requests that have waited long enough, and tells of those that are overdue.
    pub(super) fn review(&mut self) {
        if let Some(first) = self.asks.unclaimed.first().map(|exchange| exchange.answered) {
            if self.at.since(first) >= QUIET {
                self.settle_unclaimed(false);
            } else {
                self.port.traffic.settled = self.port.traffic.settled.min(first);
            }
        }
        for place in (0..self.asks.queue.len()).rev() {
            self.review_one(place);
        }
    }

    fn review_one(&mut self, place: usize) {
        let (now, limit) = (self.at, self.port.limit);
        let patience = GIVE_UP.max(2 * limit);
        let expects = self.expects(&self.asks.queue[place]);
        let ask = &mut self.asks.queue[place];
        ask.judge_silence(now, &self.asks.flow, false);
        let (is_old, ending) = (now.since(ask.since) >= patience, ask.ending(now));
        if let Some(replied) = ask.replied.filter(|_| ask.may_be_over()) {
            // A stream would never fall silent.
            if now.since(replied) >= QUIET || is_old {
                self.finish(place);
            } else if ask.stage != Stage::Counted {
                self.port.traffic.settled = self.port.traffic.settled.min(replied);
            }
            return;
        }
        if is_old && expects == Expects::No {
            return self.pass_over(place);
        }
        if ask.stage == Stage::Counted || expects == Expects::No {
            return;
        }
        if ask.stage == Stage::Waiting && !ask.prelude && ask.record.sight != Sight::Shared {
            let oldest = self.port.traffic.oldest_waiting.get_or_insert(ending.opened);
            *oldest = ending.opened.min(*oldest);
        }
        let is_paced = ask.is_held_back(&self.asks.flow) && now.since(ending.opened) >= PACED;
        if is_paced || (is_old && ask.filled && !ask.is_due()) {
            ask.may_be_bad |= ask.may_starve;
            return self.cut_short(place);
        }
        if !ask.is_due() || ask.longest(now) <= limit {
            return;
        }
        if expects != Expects::Yes || ask.may_be_excluded || ending.took <= limit {
            if is_old && std::mem::replace(&mut ask.stage, Stage::Counted) == Stage::Waiting {
                self.port.traffic.unknown +=
                    u64::from(!ask.prelude && ending.verdict != Verdict::Excluded);
            }
            return;
        }
        ask.record.alerted = true;
        self.port.alert(ending);
        if ask.stage == Stage::Waiting && is_old {
            // A reply that still flows is only late.
            if ask.replied.is_some_and(|replied| now.since(replied) < patience / 2) {
                self.count(place, now);
            } else {
                ask.stage = Stage::GivenUp;
                self.port.emit(Exchange { outcome: Outcome::Unanswered, ..ask.ending(now) });
            }
        }
    }
}
