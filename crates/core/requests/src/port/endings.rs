//! How requests end that get no whole reply: their client leaves, their connection closes, or time passes.

use std::time::Duration;

use tailbound_model::Mono;

use super::{
    Exchange, Outcome, Talk,
    ask::{Ask, End, Expects, QUIET, Stage},
    flow::LEAST_PAUSE,
    half_closers::Closed,
};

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
    /// The service, before the request came, as at the end of a keep-alive. Many clients send it again unseen.
    Idle,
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

    /// The client no longer waits for the request at `place`. Within the target, that is no miss yet.
    pub fn abandon(&mut self, place: usize) {
        if place >= self.asks.queue.len() {
            return;
        }
        let is_let_down = self.is_let_down(place);
        let ask = &mut self.asks.queue[place];
        let may_be_late = ask.waits() && ask.longest(self.at) > self.port.tightest;
        if ask.may_be_over() || ask.stage >= Stage::Streaming {
            return self.finish(place);
        }
        if is_let_down {
            ask.record.outcome = Outcome::Unanswered;
        } else if ask.expects == Expects::No {
            return self.pass_over(place);
        } else if !ask.left && ask.record.outcome == Outcome::Failed {
            // It has been told of an error, and need not read the rest.
            self.cut_short(place);
        } else if !ask.left && (ask.cut_short || ask.is_held_back(&self.asks.flow)) {
            self.cut_short(place);
        } else if !ask.left && may_be_late {
            return self.lose(place);
        } else {
            (ask.record.outcome, ask.left) = (Outcome::Left, false);
        }
        self.finish(place);
    }

    /// The service will not process the request at `place`, as a matter of routine, and its client sends
    /// it again. It counts then, unless it has already missed its target.
    pub fn decline(&mut self, place: usize) {
        if place < self.asks.queue.len() && self.is_let_down(place) {
            self.fail(place);
        } else {
            self.asks.queue.remove(place);
        }
    }

    /// The service has ended the next request with an error, as its client asked it to `at` that time.
    pub fn cancel_next(&mut self, at: Mono) {
        if let Some(ask) = self.asks.queue.front_mut() {
            let is_in_time = !ask.waits() || ask.ending(at).took <= self.port.tightest;
            ask.record.outcome = if is_in_time { Outcome::Left } else { Outcome::Unanswered };
        }
    }

    /// The client has gone on without an answer to what is at `place`, which may have needed none.
    pub fn pass_over(&mut self, place: usize) {
        let ask = &self.asks.queue[place];
        if ask.expects != Expects::No && ask.ending(self.at).took > self.port.tightest {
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
            } else if ask.is_interleaved && ask.may_be_over() {
                // A stream's client has left it, so no error that follows is seen by anyone.
                let replied = ask.replied.unwrap_or(self.at);
                self.count(place, replied);
                self.asks.queue[place].stage = Stage::Counted;
            } else {
                let is_in_time = !ask.waits() || ask.ending(self.at).took <= self.port.tightest;
                let has_failed = ask.record.outcome == Outcome::Failed;
                ask.left = is_in_time && !ask.may_be_over() && !ask.cut_short && !has_failed;
                ask.had_begun = ask.replied.is_some();
            }
        }
    }

    /// Counts the replies that followed the client's close, unless its reset shows that it `had_left`.
    /// Where clients close their side and wait, one that has left a late reply may have tired of that.
    pub(super) fn settle_unclaimed(&mut self, had_left: bool) {
        for exchange in self.asks.unclaimed.drain(..) {
            let is_late = exchange.took > self.port.tightest;
            // One that closed with its request may be the first of the clients that do so and wait.
            let is_open = matches!(self.asks.closed, Closed::WithRequest);
            match (had_left, is_late, self.port.half_closers.lead(self.asks.closed)) {
                (false, ..) | (true, true, Some(1..)) => self.port.emit(exchange),
                (true, true, lead) if lead.is_some() || is_open => self.port.traffic.unknown += 1,
                _ if self.asks.has_copies => {
                    self.port.emit(Exchange { outcome: Outcome::Withdrawn, ..exchange });
                }
                // Even a timely 200 may only be what a handler leaves behind when it is cancelled.
                _ => self.port.emit(Exchange { outcome: Outcome::Left, ..exchange }),
            }
            self.port.half_closers.note(self.asks.closed, had_left, is_late);
        }
    }

    /// Ends every request, as the connection has ended. Its client may have `finished` before that.
    pub(super) fn close(&mut self, closer: Closer, finished: bool) {
        while let Some(ask) = self.asks.queue.front() {
            let is_goodbye = ask.may_be_goodbye && ask.ending(self.at).took <= self.port.limit;
            let was_sending = !ask.prelude && self.at.since(ask.since) < DAWDLING;
            if is_goodbye && ask.ending(self.at).took > self.port.tightest {
                self.lose(0);
            } else if is_goodbye {
                self.asks.queue.pop_front();
            } else if closer == Closer::Idle && ask.expects != Expects::No {
                self.lose(0);
            } else if ask.is_interleaved && ask.may_be_over() && closer != Closer::Client {
                // A stream that has no status has failed.
                self.fail(0);
            } else if ask.may_be_over() || (ask.end == End::Close && closer == Closer::Service) {
                self.finish(0);
            } else if closer == Closer::Client
                || (finished && (ask.replied.is_none() || ask.left))
                || ask.expects == Expects::No
                || ask.is_held_back(&self.asks.flow)
            {
                self.abandon(0);
            } else if ask.stage >= Stage::Streaming && !ask.is_interleaved {
                // An event stream may end at any time.
                self.finish(0);
            } else if (ask.expects != Expects::Maybe || ask.is_interleaved)
                && (ask.waits() || was_sending)
            {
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
            } else if ask.cut_short {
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
        let open = self.asks.queue.iter().filter(|ask| ask.is_uncounted());
        self.port.traffic.open += (open.count() + self.asks.unclaimed.len()) as u64;
        let is_overdue = |ask: &&Ask| ask.stage == Stage::Waiting && !ask.record.told.is_zero();
        self.port.traffic.still_overdue += self.asks.queue.iter().filter(is_overdue).count() as u64;
    }

    fn review_one(&mut self, place: usize) {
        let (now, limit) = (self.at, self.port.limit);
        let patience = GIVE_UP.max(2 * limit);
        let expects = self.expects(&self.asks.queue[place]);
        let ask = &mut self.asks.queue[place];
        ask.judge_silence(now, &self.asks.flow, false);
        let (is_old, ending) = (now.since(ask.since) >= patience, ask.ending(now));
        if let Some(replied) = ask.replied.filter(|_| ask.may_be_over()) {
            let is_quiet = now.since(replied) >= QUIET;
            // A stream would never fall silent, and a reply that waits for its reader is not over.
            let is_over = is_old || is_quiet && (ask.is_interleaved || !self.asks.flow.is_blocked);
            match ask.stage {
                Stage::Waiting if is_over && ask.is_interleaved => self.count(place, replied),
                _ if is_over && !ask.is_interleaved => self.finish(place),
                Stage::Waiting if !is_quiet => {
                    self.port.traffic.settled = self.port.traffic.settled.min(replied);
                }
                _ => {}
            }
            return;
        }
        if is_old && expects == Expects::No {
            return self.pass_over(place);
        }
        if ask.stage >= Stage::Streaming || expects == Expects::No {
            return;
        }
        if ask.is_uncounted() {
            let oldest = self.port.traffic.oldest_waiting.get_or_insert(ending.opened);
            *oldest = ending.opened.min(*oldest);
        }
        if is_old && ask.filled && !ask.is_due() {
            ask.may_be_bad |= ask.may_starve;
            return self.cut_short(place);
        }
        if !ask.is_due() || ask.is_excluded {
            return;
        }
        let is_sure = expects == Expects::Yes
            && !ask.may_be_excluded
            && !ask.is_hedge
            && !self.asks.may_be_own;
        let is_first = ending.told.is_zero() && ending.took > self.port.tightest;
        if is_sure && (is_first || ending.took > limit) {
            ask.record.told = ending.took;
            self.port.alert(ending);
        }
        if ask.stage != Stage::Waiting {
            return;
        }
        if !is_old {
            let may_miss = ask.left || !ask.prelude && ending.took > self.port.tightest;
            self.port.traffic.still_unsure += u64::from(may_miss && ask.record.told.is_zero());
        } else if !is_sure || ending.took <= limit {
            let is_left = ask.left && (ask.is_uncounted() || ask.prelude);
            self.port.traffic.unknown += u64::from(ask.is_uncounted() && !is_left);
            ask.stage = Stage::Counted;
            if is_left {
                let is_copy = ask.is_hedge || ask.is_first_copy;
                let outcome = if is_copy { Outcome::Withdrawn } else { Outcome::Left };
                self.port.emit(Exchange { outcome, ..ending });
            }
        } else if ask.replied.is_some_and(|replied| now.since(replied) < patience / 2) {
            // A reply that still flows is only late.
            self.count(place, now);
        } else {
            ask.stage = Stage::GivenUp;
            let (outcome, longest) = (Outcome::Unanswered, Duration::MAX);
            self.port.emit(Exchange { outcome, longest, ..ask.ending(now) });
        }
    }
}
