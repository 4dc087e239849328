//! Making one record of each request, from the exchanges at a task's ports and from its spans.
//!
//! Every exchange is a request, unless the job's filter leaves it out or it is a long poll. Its span,
//! if it has one, names it and may say that it failed (`pairing`). A span is a request by itself only
//! where the port has shown fewer requests than the spans do (`credit`). So nothing counts twice,
//! however late the spans come, whatever their clock says, and whether or not they are sampled.

mod credit;
mod debts;
mod gaps;
mod leavers;
mod pairing;
mod polls;
mod regulars;
mod rounds;
mod signs;
mod sizes;
mod stall;
mod unknown;

use std::time::Duration;

use credit::{Credit, LONGEST_SPAN};
use debts::Debts;
pub use gaps::Watch;
use gaps::{Gaps, quiet_end};
use leavers::Leavers;
use pairing::{Held, Pairing, Timed};
use polls::Polls;
use regulars::Regulars;
use rounds::Rounds;
use signs::Signs;
use stall::Stall;
use tailbound_model::{Mono, Target};
use tailbound_wire::{Caveat, Doubt};
use unknown::Unknown;

use crate::{Clocks, Exchange, Intake, Outcome, Piece, Sight, Traffic, Verdict};

/// How long an exchange waits for its span, which an SDK exports within 100 ms.
const EXCHANGE_PATIENCE: Duration = Duration::from_millis(600);
/// How long a span waits for a reply that has not left, as behind a full link.
const SPAN_PATIENCE: Duration = Duration::from_secs(1);
/// A span that ends this long after an opaque reply seemed to was still sending it.
const STILL_SENDING: Duration = Duration::from_millis(250);

/// What a span is to the promise.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    /// A request that was served, perhaps at a port.
    Served,
    /// A request of a kind that has no port, such as a message from a queue.
    Other,
    /// Served, but left out by the job's filter, or the agent's own health check.
    LeftOut,
}

/// Which of a task's requests may go without a span.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Sampler {
    /// Every request that is traced has one.
    #[default]
    None,
    /// Those whose callers ask for that.
    Callers,
    /// There is no telling.
    Any,
}

/// The outermost span of one request.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Span {
    /// When it ended, on the task's wall clock. It may be anything: the task chose it.
    pub end_unix_nanos: u64,
    /// How long it took.
    pub duration: Duration,
    /// Whether it says that the request failed.
    pub failed: bool,
    /// Whether it counts.
    pub role: Role,
    /// [`crate::Names::path_hash`].
    pub path: u32,
}

impl Span {
    /// As [`Intake::record`] takes it.
    pub fn record(&self) -> (Duration, Duration, bool) {
        (Duration::from_nanos(self.end_unix_nanos), self.duration, self.failed)
    }
}

/// One tick's records.
#[derive(Clone, Debug, Default)]
pub struct Records {
    /// Requests that were timed at a port.
    pub at_port: Vec<Piece>,
    /// How many of those, by second, were on time and may have been errors that could not be seen.
    pub unread: Vec<(u64, u64)>,
    /// How many more requests there were, by second, of which neither a port nor a span showed whether
    /// they were good, late or failed. They are in no piece.
    pub unknown: Vec<(u64, u64)>,
    /// Spans that are requests by themselves.
    pub by_span: Vec<Piece>,
    /// The other spans, whose requests were timed at a port.
    pub other_spans: Vec<Piece>,
    /// The requests again, as soon as each was known to be good, late or failed. One that is overdue
    /// is here with its age so far, and not when it ends. At a task with no promise, those of
    /// passing clients are left out.
    pub verdicts: Vec<Piece>,
    /// Every request and span that ended before this, and has come, has been given.
    pub settled: Mono,
}

/// A record: when it ended, how long it took and whether it failed.
type Record = (Mono, Duration, bool);

#[derive(Debug, Default)]
struct Found {
    at_port: Vec<Record>,
    /// Those that were on time, and whose answers could not be read.
    unread: Vec<Record>,
    unknown: u64,
    /// How many that were recorded as good earlier have turned out not to be.
    unpaid: u64,
    /// How many more are unknown, and no span can show what became of them.
    untraced: u64,
    /// Those that get no verdict now: they were told of as overdue, or are set aside.
    alerted: Vec<Record>,
    /// Those that are told of as overdue.
    overdue: Vec<Record>,
    by_span: Vec<Span>,
    /// How many of those stand in for packets that nobody saw.
    in_gaps: usize,
    other_spans: Vec<Span>,
}

/// One task's exchanges and spans that are not records yet.
#[derive(Debug)]
pub struct Join {
    /// Which spans may be kept back, so that a missing one shows nothing.
    pub sampler: Sampler,
    /// The tightest and the loosest of its targets.
    tightest: Duration,
    loosest: Duration,
    intake: Intake,
    pairing: Pairing,
    /// Spans whose exchanges may not have ended yet.
    spans: Vec<Timed>,
    credit: Credit,
    debts: Debts,
    unknown: Unknown,
    rounds: Rounds,
    /// Those that count for nothing, as their clients left in time.
    leavers: Leavers,
    polls: Polls,
    /// Present if it has no promise.
    regulars: Option<Regulars>,
    signs: Signs,
    gaps: Gaps,
    stall: Stall,
    found: Found,
}

impl Join {
    /// What a task with no targets is taken to allow, to tell a client that gave up from one that left.
    pub const UNPROMISED: Duration = Duration::from_secs(1);

    /// For a task that was promised `targets`, which may be none. One that is adopted `started` earlier.
    pub fn new(now: Mono, started: Mono, targets: &[Target]) -> Self {
        let latencies = || targets.iter().map(|target| target.latency);
        Self {
            tightest: latencies().min().unwrap_or(Self::UNPROMISED),
            loosest: latencies().max().unwrap_or(Self::UNPROMISED),
            intake: Intake::new(targets.to_vec()),
            pairing: Pairing::default(),
            spans: Vec::new(),
            credit: Credit::default(),
            debts: Debts::default(),
            unknown: Unknown::default(),
            rounds: Rounds::default(),
            leavers: Leavers::default(),
            sampler: Sampler::None,
            stall: Stall::default(),
            polls: Polls::default(),
            regulars: targets.is_empty().then(Regulars::default),
            signs: Signs::new(now, targets),
            gaps: Gaps::new(started),
            found: Found::default(),
        }
    }

    /// Takes what has come since the last call. `traffic` is `None` if the ports are not watched.
    pub fn settle(&mut self, clocks: Clocks, traffic: Option<Traffic>, spans: &[Span]) -> Records {
        let now = clocks.now;
        let unwatched = || Traffic { settled: Mono(u64::MAX), ..Traffic::default() };
        let traffic = traffic.unwrap_or_else(unwatched);
        self.gaps.follow(&traffic);
        self.signs.begin(clocks, &traffic, spans);
        if self.signs.has_spans(now) && self.sampler == Sampler::None {
            let served = spans.iter().filter(|span| span.role != Role::Other);
            let served = served.map(|span| Timed::new(clocks, *span).end);
            self.found.untraced += self.rounds.untraced(now, &traffic.exchanges, served);
        }
        self.take_exchanges(now, &traffic);
        self.take_spans(clocks, &traffic, spans);
        let waits = self.signs.spans_pair(now);
        while let Some(held) = self.pairing.next_due(now - EXCHANGE_PATIENCE, waits) {
            if !self.release_alone(now, held) {
                self.pairing.uncredit_last();
            }
        }
        self.signs.count_unpaired(self.pairing.expire(now - EXCHANGE_PATIENCE), self.loosest);
        self.credit.expire(now);
        self.found.unpaid += self.debts.expire(now);

        let held = self.spans.iter().map(|span| span.end).chain(self.pairing.oldest_unreleased());
        let settled = held.fold(traffic.settled.min(now), Mono::min);
        self.records(clocks, settled, self.signs.has_spans(now))
    }

    /// Takes what the last agent counted at the ports. The exporter may still hold those requests' spans.
    pub fn inherit(&mut self, watch: Watch) {
        self.gaps.inherit(watch);
    }

    /// What the next agent must know, if the records `until` then are sent and no later ones.
    pub fn watch(&self, until: Mono) -> Option<Watch> {
        let counts_at_port = self.signs.has_requests && !self.signs.is_by_spans();
        let until = if counts_at_port { until } else { Mono(0) }.max(self.gaps.inherited);
        let has_exporter = self.signs.has_had_spans() || self.gaps.inherited > Mono(0);
        (until > Mono(0) && has_exporter).then(|| self.gaps.watch(until))
    }

    /// As [`Self::finish`], for an agent that stops while the task goes on. It has taken no span for
    /// the last moments of `traffic`, and the next one will count the requests after those by theirs.
    pub fn hand_over(
        &mut self,
        clocks: Clocks,
        mut traffic: Option<Traffic>,
        spans: &[Span],
    ) -> (Records, Option<Watch>) {
        traffic.iter().for_each(|traffic| self.gaps.follow(traffic));
        let mut watch = self.watch(traffic.as_ref().map_or(Mono(0), quiet_end));
        let cut = watch.as_mut().filter(|it| it.until > self.gaps.inherited);
        if let Some((traffic, watch)) = traffic.as_mut().zip(cut) {
            let later = traffic.exchanges.extract_if(.., |it| it.answered >= watch.until);
            let open = later.map(|exchange| exchange.opened).chain(traffic.oldest_waiting);
            let cleared = open.fold(watch.until, Mono::min);
            // Work that passes no port is not known to have been counted.
            if !self.signs.needs_spans(clocks.now) {
                watch.cleared = cleared;
            }
        }
        (self.finish(clocks, traffic, spans), watch)
    }

    /// Makes records of all that is held, as no more will come.
    pub fn finish(&mut self, clocks: Clocks, traffic: Option<Traffic>, spans: &[Span]) -> Records {
        let last = |it| Traffic { settled: Mono(u64::MAX), oldest_waiting: None, ..it };
        let traffic = last(traffic.unwrap_or_default());
        self.take_exchanges(clocks.now, &traffic);
        self.take_spans(clocks, &traffic, spans);
        while let Some(held) = self.pairing.next_due(Mono(u64::MAX), false) {
            self.release_alone(clocks.now, held);
        }
        self.found.unpaid += self.debts.expire(Mono(u64::MAX));
        self.records(clocks, clocks.now, false)
    }

    /// Notes connections that samples have found waiting past the target, where ports are not watched.
    pub fn sampled_overdue(&mut self, count: u64) {
        self.signs.sampled_overdue += count as f64;
    }

    /// Whether some of its recent requests were known only by their spans.
    pub fn needs_spans(&self, now: Mono) -> bool {
        self.signs.needs_spans(now)
    }

    /// Whether its requests are mostly timed by their spans, which may leave out a queue.
    pub fn is_by_spans(&self) -> bool {
        self.signs.is_by_spans()
    }

    /// Whether any request has come to its ports.
    pub fn has_requests(&self) -> bool {
        self.signs.has_requests
    }

    /// What may be wrong with its records. It takes some work, and is meant for once a second.
    pub fn review(&mut self, clocks: Clocks) -> (Option<Doubt>, Vec<Caveat>) {
        let doubt = self.signs.doubt(clocks, self.tightest);
        let mut caveats = self.signs.caveats(clocks.now, doubt);
        caveats.extend(self.polls.were_seen(clocks.now).then_some(Caveat::LongPolls));
        (doubt, caveats)
    }

    fn take_exchanges(&mut self, now: Mono, traffic: &Traffic) {
        self.found.unknown += traffic.unknown;
        self.stall.follow(now, traffic.receiving_wait);
        for overdue in &traffic.overdue {
            if self.polls.is_news(now, overdue, traffic.stuck) && !self.sets_aside(overdue) {
                self.found.overdue.push((overdue.answered, overdue.took, false));
            }
        }
        let (has_spans, may_pair) = (self.signs.has_spans(now), self.signs.may_pair(now));
        for &exchange in &traffic.exchanges {
            let is_rough = exchange.sight == Sight::Shared && !self.is_bad(&exchange);
            if is_rough && has_spans {
                continue;
            }
            let is_aside = self.signs.is_by_spans() && !self.is_bad(&exchange);
            let credited =
                exchange.verdict == Verdict::Counts && !(exchange.counted || is_rough || is_aside);
            if credited {
                self.credit.add(now, self.is_bad(&exchange));
            }
            let left_out = exchange.verdict == Verdict::Excluded
                || (may_pair
                    && exchange.verdict == Verdict::Counts
                    && self.polls.is_muted(&exchange));
            let held = Held::new(exchange, credited, left_out);
            if may_pair {
                self.pairing.add(held);
            } else {
                self.release_alone(now, held);
            }
        }
    }

    fn take_spans(&mut self, clocks: Clocks, traffic: &Traffic, spans: &[Span]) {
        let now = clocks.now;
        let mut waiting = std::mem::take(&mut self.spans);
        let seen_until = clocks.wall.saturating_sub(now.since(traffic.settled)).as_nanos() as u64;
        let (is_idle, is_watched) = (!self.signs.has_traffic, traffic.settled < Mono(u64::MAX));
        let is_portless =
            |span: &Span| is_idle && (!is_watched || span.end_unix_nanos < seen_until);
        let horizon = clocks.wall.saturating_sub(now.since(self.gaps.horizon())).as_nanos() as u64;
        for span in spans {
            let start = span.end_unix_nanos.saturating_sub(span.duration.as_nanos() as u64);
            let early = (start < horizon).then(|| Timed::new(clocks, *span));
            match span.role {
                Role::Served if early.is_some_and(|it| self.gaps.was_counted(&it)) => {
                    self.found.other_spans.push(*span);
                }
                Role::Other => self.found.by_span.push(*span),
                Role::LeftOut if is_portless(span) => {}
                Role::Served if is_portless(span) => {
                    self.found.in_gaps +=
                        usize::from(early.is_some_and(|it| self.gaps.contain(it.end)));
                    self.found.by_span.push(*span);
                }
                _ => waiting.push(Timed::new(clocks, *span)),
            }
        }
        waiting.retain(|timed| {
            let patient = now.since(timed.came) < SPAN_PATIENCE;
            if patient && !timed.has_been_passed(traffic.settled) {
                return true;
            }
            if let Some(held) = self.pairing.claim(timed) {
                self.release_with(now, held, timed);
            } else if timed.span.role == Role::Served && self.leavers.claim(timed) {
                self.found.other_spans.push(timed.span);
            } else if patient && traffic.oldest_waiting.is_some_and(|at| timed.may_follow(at)) {
                return true;
            } else if timed.span.role == Role::Served && self.gaps.hide(timed) {
                // It must not use up the credit of a later request, whose own span would then count too.
                self.found.by_span.push(timed.span);
                self.found.in_gaps += 1;
            } else if timed.span.role == Role::Served {
                self.release_span(now, timed.span);
            }
            false
        });
        self.spans = waiting;
    }

    fn is_bad(&self, exchange: &Exchange) -> bool {
        exchange.took > self.tightest || exchange.outcome != Outcome::Answered
    }

    /// An exchange and its span.
    fn release_with(&mut self, now: Mono, held: Held, timed: &Timed) {
        let (mut exchange, span) = (held.exchange, timed.span);
        if held.credited {
            self.credit.withdraw(self.is_bad(&exchange));
        }
        let counts = span.role == Role::Served;
        self.signs.count_paired(now);
        self.polls.learn(now, &exchange, counts, self.loosest);
        let takes_its_place = !held.released && !exchange.counted && self.signs.is_by_spans();
        match counts {
            false => return,
            true if takes_its_place && !self.is_bad(&exchange) => {
                return self.found.by_span.push(span);
            }
            true => self.found.other_spans.push(span),
        }
        if exchange.verdict == Verdict::Excluded || exchange.counted {
            return;
        }
        let was_bad = self.is_bad(&exchange);
        let unfinished = match exchange.sight {
            Sight::Plain => false,
            Sight::Opaque => timed.end.since(exchange.answered) >= STILL_SENDING,
            Sight::Shared => true,
        };
        // A span holds a slow reader's time, so it is heeded only where a reply's end cannot be seen.
        if unfinished || (exchange.cut_short && exchange.sight != Sight::Plain) {
            exchange.took = (exchange.took + timed.end.since(exchange.answered)).max(span.duration);
        }
        if span.failed && exchange.outcome == Outcome::Answered {
            exchange.outcome = Outcome::Failed;
        }
        if !held.released || exchange.verdict == Verdict::Unlisted {
            self.record(&exchange, false);
        } else if self.is_bad(&exchange) && !was_bad {
            self.debts.add(now, exchange.took, span.failed);
        }
    }

    /// An exchange that has found no span, or will not wait for one. Returns whether it counts.
    fn release_alone(&mut self, now: Mono, held: Held) -> bool {
        let mut exchange = held.exchange;
        let bad = self.is_bad(&exchange);
        if exchange.sight == Sight::Shared && !bad {
            if self.signs.has_spans(now) {
                return false;
            }
            self.credit.add(now, false);
        }
        if exchange.verdict == Verdict::Excluded {
            self.leavers.add(now, exchange);
        }
        let is_owed_a_span = match self.sampler {
            Sampler::None => true,
            Sampler::Callers => exchange.wants_span,
            Sampler::Any => false,
        };
        let pairs = is_owed_a_span && self.signs.spans_pair_surely(now);
        let is_no_poll = exchange.took <= self.tightest && self.polls.is_unfiltered(&exchange);
        let counts = exchange.verdict != Verdict::Excluded
            && (is_no_poll || self.polls.is_request(now, &exchange, self.loosest, pairs))
            && !exchange.counted
            // Beside spans of other work, it is side traffic. A span may have made way for it, though.
            && (bad || held.credited || !self.signs.is_by_spans());
        if !counts {
            if held.credited {
                self.credit.withdraw(bad);
            }
            let failed = exchange.outcome != Outcome::Answered && !exchange.counted;
            self.found.untraced += u64::from(failed && self.polls.is_muted_by_guess(&exchange));
            return false;
        }
        if !bad {
            self.debts.charge(&mut exchange);
        }
        self.signs.count_alone(&exchange);
        let unread = exchange.sight != Sight::Plain && self.signs.lacks_spans(now);
        self.record(&exchange, unread && !self.is_bad(&exchange));
        true
    }

    /// A span that has found no exchange.
    fn release_span(&mut self, now: Mono, span: Span) {
        // The port has counted it long ago: as a stream by its head, or as never answered.
        if span.duration > LONGEST_SPAN && self.signs.has_requests && !self.signs.is_by_spans() {
            return self.found.other_spans.push(span);
        }
        let bad = span.duration > self.tightest || span.failed;
        self.signs.count_orphan();
        match self.credit.spend(bad) {
            None => self.found.by_span.push(span),
            Some(was_bad) => {
                if bad && !was_bad {
                    self.debts.add(now, span.duration, span.failed);
                }
                self.found.other_spans.push(span);
            }
        }
    }

    fn record(&mut self, exchange: &Exchange, is_unread: bool) {
        if !self.is_bad(exchange)
            && exchange.took + self.stall.may_have_added(exchange) > self.tightest
        {
            self.found.untraced += 1;
            return;
        }
        self.signs.count_record(exchange, exchange.took > self.tightest);
        let record = (exchange.answered, exchange.took, exchange.outcome != Outcome::Answered);
        let told = exchange.alerted && self.polls.was_news(exchange);
        self.regulars.iter_mut().for_each(|regulars| regulars.add(exchange));
        match (told || self.sets_aside(exchange), is_unread) {
            (true, _) => self.found.alerted.push(record),
            (_, true) => self.found.unread.push(record),
            _ => self.found.at_port.push(record),
        }
    }

    fn sets_aside(&self, exchange: &Exchange) -> bool {
        self.regulars.as_ref().is_some_and(|regulars| regulars.set_aside(exchange))
    }

    /// The requests that stay unknown, by second. It `waits` for their spans.
    fn take_unknown(&mut self, Clocks { now, fleet, .. }: Clocks, waits: bool) -> Vec<(u64, u64)> {
        let Found { unknown, untraced, by_span, in_gaps, .. } = &mut self.found;
        let served = by_span.iter().filter(|span| span.role == Role::Served).count();
        self.unknown.add(now, std::mem::take(unknown), (served - *in_gaps) as u64);
        let untraced = Some((now, std::mem::take(untraced))).filter(|(_, count)| *count > 0);
        let dated = |(at, count)| {
            self.signs.count_unknown(count);
            (fleet.saturating_sub(now.since(at)).as_secs(), count)
        };
        self.unknown.take(now, waits).into_iter().chain(untraced).map(dated).collect()
    }

    fn records(&mut self, clocks: Clocks, settled: Mono, waits: bool) -> Records {
        let unknown = self.take_unknown(clocks, waits);
        let settled = self.unknown.oldest().map_or(settled, |oldest| oldest.min(settled));
        let Self { intake, found, .. } = self;
        let late = found.by_span.iter().filter(|span| span.duration > self.tightest).count();
        let in_gaps = std::mem::take(&mut found.in_gaps);
        self.signs.count_by_span(clocks.now, (found.by_span.len() - in_gaps, in_gaps), late);
        let on_wall = |(end, took, failed): Record| {
            (clocks.wall.saturating_sub(clocks.now.since(end)), took, failed)
        };
        let Found { at_port, unread, alerted, overdue, .. } = found;
        let [mut at_port, unread, alerted, overdue] =
            [at_port, unread, alerted, overdue].map(|records| {
                intake.record(clocks, records.drain(..).map(on_wall));
                intake.take()
            });
        let unpaid = std::mem::take(&mut found.unpaid);
        let counts = unread.iter().map(|piece| (piece.second, piece.spans.count()));
        let counts =
            counts.chain((unpaid > 0).then_some((clocks.fleet.as_secs(), unpaid))).collect();
        at_port.extend(unread);
        let [by_span, other_spans] = [&mut found.by_span, &mut found.other_spans].map(|spans| {
            intake.record(clocks, std::mem::take(spans).iter().map(Span::record));
            intake.take()
        });
        let verdicts = [&at_port[..], &by_span, &overdue].concat();
        at_port.extend(alerted);
        Records { at_port, unread: counts, unknown, by_span, other_spans, verdicts, settled }
    }
}
