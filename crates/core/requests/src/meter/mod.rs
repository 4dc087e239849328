//! Counting a task's requests by one source, and checking that count against the other.
//!
//! The port counts wherever it can tell requests apart, and spans count elsewhere (`choice`). No span is
//! matched with an exchange. The series that does not count is compared by its totals alone: it may raise
//! the failures (`failures`), show that requests are unknown (`surplus`, `untraced`), raise a doubt
//! (`doubts`) and trigger the floor.

mod choice;
mod counts;
mod doubts;
mod failures;
mod held;
mod receiving;
mod record;
mod regulars;
mod surplus;
mod untraced;

use std::{collections::BTreeMap, time::Duration};

use choice::Choice;
use doubts::Doubts;
use failures::Failures;
pub use held::SpanRule;
use receiving::Receiving;
use regulars::Regulars;
use surplus::Surplus;
use tailbound_model::{Measure, Mono, Target};
use tailbound_sketch::Recorder;
use tailbound_wire::{Caveat, Doubt};
use untraced::Untraced;

use crate::{Clocks, Exchange, Intake, Limits, Outcome, Piece, Sight, Traffic};

/// How long an exchange waits for the spans of its time, so that their failures fall in its own window.
const EXCHANGE_PATIENCE: Duration = Duration::from_millis(600);
/// How long a span waits for the port to have given the exchanges of its time.
const SPAN_PATIENCE: Duration = Duration::from_secs(1);
/// How far a span's times may be off. Some SDKs read the wall clock in whole milliseconds.
const SKEW: Duration = Duration::from_micros(1500);
/// Spans may trigger the floor for this long after the port last fell short.
const DISTRUST: Duration = Duration::from_secs(15);
/// Work that passes no port is waited for, as exporters are, for this long after it was last seen.
const OTHER_WORK: Duration = Duration::from_secs(60);

const NEVER: Mono = Mono(u64::MAX);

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

/// What a span says of its request's outcome.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Status {
    /// It did not fail.
    Good,
    /// It got an HTTP or gRPC status that fails, as a port that reads replies has seen.
    BadAnswer,
    /// It failed, whatever its answer was.
    Error,
}

/// The outermost span of one request.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Span {
    /// When it ended, on the task's wall clock. It may be anything: the task chose it.
    pub end_unix_nanos: u64,
    /// How long it took.
    pub duration: Duration,
    /// Whether it failed.
    pub status: Status,
    /// Whether it counts.
    pub role: Role,
    /// What its request asked for.
    pub route: crate::RouteId,
}

impl Span {
    /// Whether it says that its request failed.
    pub fn has_failed(&self) -> bool {
        self.status != Status::Good
    }

    /// As [`Intake::record`] takes it.
    pub fn record(&self) -> (Duration, Duration, bool) {
        (Duration::from_nanos(self.end_unix_nanos), self.duration, self.has_failed())
    }
}

/// A span, with its end on the host's clock and when it came.
#[derive(Clone, Copy, Debug)]
struct Timed {
    span: Span,
    end: Mono,
    came: Mono,
}

impl Timed {
    fn start(&self) -> Mono {
        self.end - self.span.duration
    }
}

/// One second's requests that may have missed a target unseen.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Unknown {
    /// Those that are recorded as on time, and may have failed or have waited outside their spans. Also
    /// those that their clients have left.
    pub unread: u64,
    /// Those that are recorded, with bounds on both sides of a target.
    pub unsure: u64,
    /// Those that are in no record.
    pub unseen: u64,
}

/// One tick's records.
#[derive(Clone, Debug, Default)]
pub struct Records {
    /// Requests that were counted at a port.
    pub at_port: Vec<Piece>,
    /// Requests that were counted by their spans.
    pub by_span: Vec<Piece>,
    /// The other spans.
    pub other_spans: Vec<Piece>,
    /// The series that does not count, where it may show a breach that the other cannot.
    pub uncounted: Vec<Piece>,
    /// By fleet second.
    pub unknown: BTreeMap<u64, Unknown>,
    /// How many of those were left by their clients before the target.
    pub abandoned: u64,
    /// The requests again, as soon as each was known to have met or missed a target. One that is overdue
    /// is here with its age so far. At a task with no promise, those of passing clients are left out.
    pub verdicts: Vec<Piece>,
    /// Whether a span, or an answer that was read at a port, shows that a request succeeded.
    pub show_a_success: bool,
    /// Every request and span that ended before this, and has come, has been given.
    pub settled: Mono,
    /// The counted requests by route, about once a second.
    pub routes: tailbound_sketch::Routes,
}

impl Records {
    fn unknown_at(&mut self, clocks: Clocks, at: Mono) -> &mut Unknown {
        self.unknown.entry(clocks.second_of(at)).or_default()
    }
}

/// One task's count of requests.
#[derive(Debug)]
pub struct Meter {
    targets: Vec<Target>,
    limits: Limits,
    intake: Intake,
    choice: Choice,
    /// What waits for the other series to catch up.
    exchanges: Vec<Exchange>,
    spans: Vec<Timed>,
    /// How far the port and the spans have come.
    settled: Mono,
    latest_span: Mono,
    failures: Failures,
    surplus: Surplus,
    untraced: Untraced,
    receiving: Receiving,
    doubts: Doubts,
    /// Present if it has no promise.
    regulars: Option<Regulars>,
    /// Since when the port has missed no packet, if it is watched.
    whole_since: Option<Mono>,
    /// When the port was last seen to fall short, and when work last came that passes no port.
    fell_short: Option<Mono>,
    other_work: Option<Mono>,
    has_requests: bool,
    has_recorded: bool,
    /// Whether it listens on a port, whether or not that is watched.
    pub listens: bool,
    /// Must be told the names of the routes.
    pub routes: crate::RouteCounter,
}

impl Meter {
    /// For a task that was promised `targets`, which may be none.
    pub fn new(targets: &[Target], measure: Measure) -> Self {
        Self {
            targets: targets.to_vec(),
            limits: Limits::of(targets),
            intake: Intake::new(targets.to_vec()),
            choice: Choice::new(measure),
            exchanges: Vec::new(),
            spans: Vec::new(),
            settled: Mono(0),
            latest_span: Mono(0),
            failures: Failures::default(),
            surplus: Surplus::default(),
            untraced: Untraced::default(),
            receiving: Receiving::default(),
            doubts: Doubts::new(targets),
            regulars: targets.is_empty().then(Regulars::default),
            whole_since: None,
            fell_short: None,
            other_work: None,
            has_requests: false,
            has_recorded: false,
            listens: false,
            routes: Default::default(),
        }
    }

    /// Takes what has come since the last call. `traffic` is `None` if the ports are not watched.
    pub fn settle(&mut self, clocks: Clocks, traffic: Option<Traffic>, spans: &[Span]) -> Records {
        self.choose(clocks.now, traffic.as_ref(), spans);
        let unwatched = || Traffic { settled: NEVER, ..Traffic::default() };
        self.count(clocks, traffic.unwrap_or_else(unwatched), spans, clocks.now)
    }

    /// Likewise for the last time, so that nothing is held back.
    pub fn finish(&mut self, clocks: Clocks, traffic: Option<Traffic>, spans: &[Span]) -> Records {
        traffic.iter().for_each(|traffic| self.choose(clocks.now, Some(traffic), spans));
        self.count(clocks, traffic.unwrap_or_default(), spans, NEVER)
    }

    /// Notes connections that samples have found waiting past the target, where ports are not watched.
    pub fn sampled_overdue(&mut self, count: u64) {
        self.doubts.add_sampled(count);
    }

    /// Whether its spans count its requests.
    pub fn is_by_spans(&self) -> bool {
        self.choice.is_by_spans()
    }

    /// Whether every request that counts must pass the job's filter at a port.
    pub fn filters_at_port(&self, now: Mono) -> bool {
        !self.is_by_spans() && !self.has_other_work(now)
    }

    /// Whether its ports have shown that they alone count all of its requests.
    pub fn is_by_port_alone(&self, now: Mono) -> bool {
        let has_shown_it = self.has_requests || self.targets.is_empty();
        let is_by_port = self.whole_since.is_some() && self.choice.counts_port();
        is_by_port
            && has_shown_it
            && !self.has_other_work(now)
            && (self.listens || !self.choice.has_spans(now))
    }

    /// Its count cannot be vouched for before this moment, when it changed sources or its source had a gap.
    pub fn whole_since(&self) -> Mono {
        let uses_port = self.listens || self.has_requests || self.targets.is_empty();
        let gap = self.whole_since.filter(|_| uses_port && self.choice.counts_port());
        gap.unwrap_or_default().max(self.choice.switched)
    }

    /// What may be wrong with its records.
    pub fn review(&mut self, now: Mono) -> (Option<Doubt>, Vec<Caveat>) {
        let is_untraced = !self.choice.has_spans(now);
        let is_unread = is_untraced && !self.is_by_spans() && self.doubts.are_unreadable();
        let doubt = if self.choice.measure == Measure::Spans && self.choice.is_unspanned(now) {
            Some(Doubt::NoSpans)
        } else if self.doubts.suspects_breach(now, self.whole_since.is_none()) {
            Some(Doubt::Overdue)
        } else if self.is_handler_only() && !is_untraced {
            Some(Doubt::HandlerOnly)
        } else if is_unread && self.doubts.are_shared() {
            Some(Doubt::Shared)
        } else if is_unread && !self.targets.is_empty() {
            Some(Doubt::Unread)
        } else {
            let awaits_spans = self.doubts.are_many(self.untraced.overdue(now) as f64);
            self.doubts.of_unknown().or(awaits_spans.then_some(Doubt::Untraced))
        };
        let is_told = matches!(doubt, Some(Doubt::Unread | Doubt::Shared));
        let late = self.doubts.of_late().filter(|it| {
            *it != Caveat::LongPolls || !self.is_by_spans() && !self.targets.is_empty()
        });
        (
            doubt,
            (is_unread && !is_told).then_some(Caveat::Encrypted).into_iter().chain(late).collect(),
        )
    }

    fn has_other_work(&self, now: Mono) -> bool {
        self.other_work.is_some_and(|at| now.since(at) <= OTHER_WORK)
    }

    /// Whether spans stand in for a port, although its promise covers more than they do.
    fn is_handler_only(&self) -> bool {
        self.is_by_spans() && self.listens && self.choice.measure == Measure::Requests
    }

    fn choose(&mut self, now: Mono, traffic: Option<&Traffic>, spans: &[Span]) {
        self.doubts.fade(now);
        let ended = traffic.map_or(&[][..], |traffic| &traffic.exchanges);
        ended.iter().for_each(|exchange| self.doubts.add_exchange(exchange, self.limits));
        let is_asked =
            !ended.is_empty() || traffic.is_some_and(|it| !it.overdue.is_empty() || it.unknown > 0);
        self.has_requests |= is_asked;
        self.listens |= traffic.is_some_and(|traffic| traffic.listens);
        self.choice.hear(now, is_asked, spans.iter().any(|span| span.role != Role::Other));
        let whole_since = traffic.map(|traffic| traffic.whole_since);
        if std::mem::replace(&mut self.whole_since, whole_since).max(Some(Mono(0))) < whole_since {
            self.fell_short = Some(now);
        }
        let unrecorded = self.exchanges.iter().map(|exchange| exchange.answered - SKEW);
        let from = unrecorded.fold(self.settled, Mono::min);
        self.choice.follow((now, from), traffic, self.doubts.are_hidden(), self.has_recorded);
    }

    /// Makes records of all that has waited long enough `by` then.
    fn count(&mut self, clocks: Clocks, mut traffic: Traffic, spans: &[Span], by: Mono) -> Records {
        let (now, mut records) = (clocks.now, Records::default());
        self.settled = traffic.settled.min(now);
        self.receiving.follow(now, traffic.receiving_wait, self.limits.loosest);
        traffic.exchanges.iter_mut().for_each(|exchange| self.receiving.widen(exchange));
        let compared = self.count_spans(clocks, &traffic, spans, by, &mut records);
        self.count_abandoned(clocks, &traffic.exchanges, &mut records);
        if self.choice.counts_port() {
            self.compare(clocks, &traffic, &compared, by, &mut records);
            self.count_exchanges(clocks, traffic, by, &mut records);
        } else {
            let all = self.exchanges.drain(..).chain(traffic.exchanges).chain(traffic.overdue);
            let sure = Vec::from_iter(all.filter(|it| !it.unfiltered && it.outcome.is_known()));
            records.uncounted = self.tell(clocks, &sure);
        }
        self.doubts.add_records(&records, self.is_by_spans());
        self.has_recorded |= !records.at_port.is_empty() || !records.by_span.is_empty();
        records.routes = self.routes.take_due(now, by == NEVER);
        let held = self.exchanges.iter().map(|it| it.answered).chain(self.surplus.since());
        records.settled =
            held.chain(self.spans.iter().map(|it| it.end)).fold(self.settled, Mono::min);
        records
    }

    /// Whichever source counts, a request that its client has left is unknown. Its span may never end,
    /// or may end well because the handler was cancelled.
    fn count_abandoned(&mut self, clocks: Clocks, ended: &[Exchange], records: &mut Records) {
        let is_request = |it: &Exchange| it.sight != Sight::Shared && !it.unfiltered;
        let counts = |it: &&Exchange| self.choice.counts_port() || is_request(it);
        for left in ended.iter().filter(|it| it.outcome == Outcome::Left).filter(counts) {
            records.unknown_at(clocks, left.answered).unread += 1;
            records.abandoned += 1;
        }
        self.doubts.add_unknown(Doubt::Unknown, records.abandoned, false);
    }

    /// Records the spans that need not wait, and gives those that the port's count is to be compared with.
    fn count_spans(
        &mut self,
        clocks: Clocks,
        traffic: &Traffic,
        spans: &[Span],
        by: Mono,
        records: &mut Records,
    ) -> Vec<Timed> {
        let (now, waits) = (clocks.now, self.choice.counts_port());
        let timed =
            |&span: &Span| Timed { span, end: clocks.moment_of(span.end_unix_nanos), came: now };
        self.spans.extend(spans.iter().map(timed));
        let is_ahead = |it: &Timed| {
            let may_be_open = traffic.oldest_waiting.is_some_and(|at| at <= it.start() + SKEW);
            it.span.role == Role::Served
                && (it.end + SKEW > traffic.settled || may_be_open && it.span.has_failed())
        };
        let is_due = |it: &mut Timed| !waits || by.since(it.came) >= SPAN_PATIENCE || !is_ahead(it);
        let (rule, mut counted, mut others) = (self.span_rule(), Vec::new(), Vec::new());
        for timed in self.spans.extract_if(.., is_due) {
            match timed.span.role {
                Role::Other => self.other_work = Some(now),
                _ => self.latest_span = self.latest_span.max(timed.end),
            }
            match timed.span.role {
                Role::LeftOut => self.surplus.add_left_out(),
                _ if rule.counts(&timed.span, timed.end) => counted.push(timed),
                _ => others.push(timed),
            }
        }
        let all = || counted.iter().chain(&others);
        *records = rule.records_at(clocks, all().map(|it| (&it.span, it.end)));
        records.show_a_success = all().any(|it| !it.span.has_failed());
        for Timed { span, .. } in &counted {
            self.routes
                .recorder(span.route, &self.targets)
                .record(span.duration, span.has_failed());
        }
        records.verdicts.clone_from(&records.by_span);
        // Spans neither fill a gap of the port's nor say anything of the requests after it.
        let since = self.whole_since();
        others.retain(|it| it.start() >= since);
        others
    }

    /// Sets the port's totals against those of the `spans`.
    fn compare(
        &mut self,
        clocks: Clocks,
        traffic: &Traffic,
        spans: &[Timed],
        by: Mono,
        records: &mut Records,
    ) {
        let (now, limits) = (clocks.now, self.limits);
        let requests = traffic.exchanges.len() as u64 + traffic.unknown;
        self.surplus.add(now, requests, traffic.open, spans.len() as u64);
        let of_checks = self.surplus.add_checks(now, traffic.checks);
        traffic.exchanges.iter().for_each(|it| self.failures.add_exchange(now, it, limits));
        self.failures.add_checks(now, traffic.failed_checks);
        self.failures.add_belated(now, traffic.belated_failures);
        let (reads_errors, mut unread) = (self.doubts.are_all_read(), traffic.resumed);
        for timed in spans {
            self.untraced.add_span(timed);
            if timed.span.has_failed() {
                unread += u64::from(self.failures.add_span(now, timed, reads_errors));
            }
        }
        let since = self.surplus.since();
        let surplus = self.surplus.take(by);
        self.untraced.set_aside(now, of_checks + surplus);
        self.doubts.add_unknown(Doubt::Surplus, surplus, false);
        self.doubts.add_unknown(Doubt::Unknown, traffic.unknown, false);
        self.doubts.add_unknown(Doubt::Unknown, unread, true);
        for (at, unseen, unread) in [(since, surplus, 0), (Some(now), traffic.unknown, unread)] {
            if let Some(at) = at.filter(|_| unseen + unread > 0) {
                let unknown = records.unknown_at(clocks, at);
                (unknown.unseen, unknown.unread) =
                    (unknown.unseen + unseen, unknown.unread + unread);
            }
        }
        if since.is_some() {
            self.fell_short = Some(now);
        }
    }

    fn count_exchanges(
        &mut self,
        clocks: Clocks,
        traffic: Traffic,
        by: Mono,
        records: &mut Records,
    ) {
        let (now, limits) = (clocks.now, self.limits);
        let (waits, has_spans) = (self.choice.expects_spans(now), self.choice.has_spans(now));
        self.exchanges.extend(traffic.exchanges);
        let passed =
            if waits { (self.latest_span + SKEW).max(by - EXCHANGE_PATIENCE) } else { NEVER };
        let mut due = Vec::from_iter(self.exchanges.extract_if(.., |it| it.answered <= passed));
        due.iter().for_each(|exchange| self.untraced.add_exchange(exchange, has_spans));
        due.retain(|exchange| exchange.outcome.is_known());
        for exchange in &mut due {
            self.failures.charge(exchange, limits);
            self.regulars.iter_mut().for_each(|regulars| regulars.add(exchange));
            let is_answered = exchange.outcome == Outcome::Answered;
            let is_good = is_answered && exchange.took <= limits.loosest;
            records.show_a_success |=
                is_answered && exchange.sight == Sight::Plain && exchange.longest != Duration::MAX;
            let is_unread = is_good && exchange.sight != Sight::Plain && !has_spans;
            if exchange.is_unsure(&self.targets, limits) {
                exchange.longest = if is_unread { Duration::MAX } else { exchange.longest };
                records.unknown_at(clocks, exchange.answered).unsure += 1;
            } else if is_unread {
                records.unknown_at(clocks, exchange.answered).unread += 1;
            }
        }
        for (at, untraced) in self.untraced.take((now, by), self.latest_span) {
            self.doubts.add_unknown(Doubt::Untraced, untraced, true);
            records.unknown_at(clocks, at).unread += untraced;
        }
        let unpaid = self.failures.expire(by);
        self.doubts.add_unknown(Doubt::Unknown, unpaid, true);
        if unpaid > 0 {
            records.unknown_at(clocks, now).unread += unpaid;
        }
        records.at_port = self.pieces(clocks, due.iter(), Exchange::record);
        due.iter().for_each(|it| it.record(self.routes.recorder(it.route, &self.targets), limits));
        due.extend(traffic.overdue);
        due.retain(|it| !self.regulars.as_ref().is_some_and(|regulars| regulars.set_aside(it)));
        records.verdicts.extend(self.tell(clocks, &due));
        self.fell_short = (!records.unknown.is_empty()).then_some(now).or(self.fell_short);
        if self.fell_short.is_some_and(|at| now.since(at) <= DISTRUST) {
            records.uncounted.clone_from(&records.other_spans);
        }
    }

    /// The verdicts on `exchanges`, which have ended or are overdue.
    fn tell(&mut self, clocks: Clocks, exchanges: &[Exchange]) -> Vec<Piece> {
        let news = exchanges.iter().filter(|it| it.is_news(&self.targets, self.limits));
        self.pieces(clocks, Vec::from_iter(news).into_iter(), Exchange::tell)
    }

    fn pieces<'a>(
        &mut self,
        clocks: Clocks,
        exchanges: impl Iterator<Item = &'a Exchange>,
        record: fn(&Exchange, &mut Recorder, Limits),
    ) -> Vec<Piece> {
        let ended = exchanges.map(|it| (clocks.wall_of(it.answered), it));
        self.intake.record_with(clocks, ended, |recorder, it| record(it, recorder, self.limits));
        self.intake.take()
    }
}
