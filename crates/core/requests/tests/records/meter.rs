//! One source counts each request, whatever the other series is like.

use std::time::Duration;

use rand::{RngExt, SeedableRng, rngs::SmallRng};
use tailbound_model::{Measure, Mono, Quantile, Target};
use tailbound_requests::{
    Clocks, Exchange, Meter, Outcome, Piece, Records, Role, Sight, Span, Status, Traffic,
};
use tailbound_sketch::Summary;
use tailbound_wire::{Caveat, Doubt};

use crate::wire::{LIMIT, MS, START};

const TARGET: Target = Target { quantile: Quantile::P99, latency: LIMIT };
const SECONDS: u32 = 20;
const EPOCH: Duration = Duration::from_secs(1_800_000_000);
const RATES: [u32; 3] = [20, 400, 8000];

/// Requests of one kind, which wait and are then handled in 2 ms.
#[derive(Clone, Copy)]
struct Kind {
    rate: u32,
    wait: Duration,
    /// How the port sees them, if it does.
    exchange: Option<Exchange>,
    /// The share that have spans, what those are, and how late they come and how far behind their clock is.
    traced: f64,
    role: Role,
    status: Status,
    /// How long a span goes on after the port has counted its request.
    tail: Duration,
    lag: Duration,
    drift: Duration,
    /// Whether the port sees only that they came.
    unknown: bool,
}

fn plain(rate: u32) -> Kind {
    let (wait, tail, lag, drift, unknown) = Default::default();
    let (exchange, role, status) = (Some(Exchange::default()), Role::Served, Status::Good);
    Kind { rate, wait, exchange, traced: 1.0, role, status, tail, lag, drift, unknown }
}

impl Kind {
    fn seen(self, change: impl Fn(&mut Exchange)) -> Self {
        let mut exchange = self.exchange;
        exchange.iter_mut().for_each(change);
        Self { exchange, ..self }
    }

    fn by(self, sight: Sight) -> Self {
        self.seen(|it| it.sight = sight)
    }

    fn untraced(self) -> Self {
        Self { traced: 0.0, ..self }
    }
}

#[derive(Clone, Copy, Default)]
struct Task {
    measure: Measure,
    /// Whether its agent may not read packets, and whether nothing listens on its ports.
    is_untapped: bool,
    is_portless: bool,
    /// How long the host's threads for receiving wait in each tick.
    stall: Duration,
    /// The milliseconds between which its agent is away. Its exporter keeps the spans.
    absence: (u32, u32),
}

/// The sums of a task's records.
#[derive(Default)]
pub struct Totals {
    pub requests: Summary,
    pub verdicts: Summary,
    pub unread: u64,
    pub unsure: u64,
    pub unseen: u64,
    pub abandoned: u64,
    spans: Summary,
    uncounted: Summary,
    doubt: Option<Doubt>,
    caveats: Vec<Caveat>,
}

pub fn clocks(now: Mono) -> Clocks {
    let wall = EPOCH + now.since(START);
    Clocks { now, wall, fleet: wall }
}

pub fn span(end: Mono, duration: Duration, status: Status) -> Span {
    Span {
        route: Default::default(),
        end_unix_nanos: clocks(end).wall.as_nanos() as u64,
        duration,
        status,
        role: Role::Served,
    }
}

impl Totals {
    pub fn add(&mut self, records: &Records) {
        let add = |to: &mut Summary, all: &[&[Piece]]| {
            all.concat().iter().for_each(|it| to.merge(&it.spans))
        };
        add(&mut self.requests, &[&records.at_port, &records.by_span]);
        add(&mut self.spans, &[&records.other_spans, &records.by_span]);
        add(&mut self.verdicts, &[&records.verdicts]);
        add(&mut self.uncounted, &[&records.uncounted]);
        self.abandoned += records.abandoned;
        for unknown in records.unknown.values() {
            self.unread += unknown.unread;
            self.unsure += unknown.unsure;
            self.unseen += unknown.unseen;
        }
    }

    fn unknown(&self) -> u64 {
        self.unread + self.unsure + self.unseen
    }

    fn missed(&self) -> u64 {
        self.requests.missed()
    }

    /// The requests, the late ones and the failed ones, each over a second.
    #[track_caller]
    fn expect(&self, expected: [u32; 3], within: f64) {
        let late = self.requests.tally(TARGET).map_or(0, |tally| tally.over);
        let rates = [self.requests.count(), late, self.requests.errors()]
            .map(|it| it as f64 / f64::from(SECONDS));
        let close = |(found, wanted): (&f64, u32)| {
            (found - f64::from(wanted)).abs() <= within * f64::from(wanted)
        };
        assert!(rates.iter().zip(expected).all(close), "{rates:?} for {expected:?}");
    }
}

fn run(kinds: &[Kind]) -> Totals {
    run_at(Task::default(), kinds)
}

fn run_at(task: Task, kinds: &[Kind]) -> Totals {
    let (mut random, mut exchanges, mut spans, mut unknown) =
        (SmallRng::seed_from_u64(1), Vec::new(), Vec::new(), Vec::new());
    let away = START + MS * task.absence.0..START + MS * task.absence.1;
    for kind in kinds {
        for _ in 0..kind.rate * SECONDS {
            let opened = START + Duration::from_secs_f64(random.random_range(0.0..SECONDS.into()));
            let took = kind.wait + 2 * MS;
            let answered = opened + took;
            unknown.extend(kind.unknown.then_some(answered));
            let timed = |it: Exchange| {
                let is_open = it.sight == Sight::Shared || it.outcome == Outcome::Unanswered;
                let longest = if is_open { Duration::MAX } else { took };
                Exchange { opened, answered, took, longest, ..it }
            };
            let is_seen = !away.contains(&opened) && !away.contains(&answered);
            exchanges.extend(kind.exchange.filter(|_| is_seen).map(timed));
            let end = answered + kind.tail + Duration::from_micros(random.random_range(0..100));
            let mut span = span(end, 2 * MS + kind.tail, kind.status);
            span.end_unix_nanos -= kind.drift.as_nanos() as u64;
            let export = (end + kind.lag + 70 * MS, Span { role: kind.role, ..span });
            spans.extend(random.random_bool(kind.traced).then_some(export));
        }
    }
    exchanges.sort_by_key(|exchange| exchange.answered);
    spans.sort_by_key(|&(comes, _)| comes);
    let (mut meter, mut found) = (Meter::new(&[TARGET], task.measure), Totals::default());
    let (mut exchanges, mut spans, mut whole_since) = (&exchanges[..], &spans[..], Mono(0));
    for tick in 1..20 * SECONDS + 50 {
        let now: Mono = START + 100 * MS * tick;
        let settled = now - 20 * MS;
        if away.contains(&(now - 100 * MS)) {
            (meter, whole_since) = (Meter::new(&[TARGET], task.measure), now);
            continue;
        }
        let ended =
            exchanges.split_off(..exchanges.partition_point(|it| it.answered <= settled)).unwrap();
        let came = spans.split_off(..spans.partition_point(|it| it.0 <= now)).unwrap();
        let traffic = Traffic {
            exchanges: ended.into(),
            unknown: unknown.extract_if(.., |at| *at <= settled).count() as u64,
            settled,
            receiving_wait: task.stall,
            listens: !task.is_portless,
            whole_since,
            ..Traffic::default()
        };
        meter.listens = !task.is_portless;
        let (traffic, came) = ((!task.is_untapped).then_some(traffic), came.iter().map(|it| it.1));
        found.add(&meter.settle(clocks(now), traffic, &Vec::from_iter(came)));
        if tick % 10 == 0 && tick <= 10 * SECONDS {
            (found.doubt, found.caveats) = meter.review(now);
        }
    }
    found
}

#[test]
fn the_port_counts_whether_spans_are_prompt_late_skewed_long_sampled_or_absent() {
    for (rate, sight) in
        RATES.into_iter().flat_map(|rate| [Sight::Plain, Sight::Opaque].map(|it| (rate, it)))
    {
        let base = plain(rate).by(sight);
        for kind in [
            base,
            Kind { lag: 7000 * MS, ..base },
            Kind { drift: 12_000 * MS, ..base },
            Kind { drift: 30 * MS, ..base },
            // The span of a slow reader's download, or of a stream.
            Kind { tail: 2000 * MS, ..base },
            Kind { traced: 0.1, ..base },
            base.untraced(),
        ] {
            let found = run(&[kind, Kind { rate: rate / 4, wait: 100 * MS, ..kind }]);
            found.expect([rate + rate / 4, rate / 4, 0], 0.0);
            assert_eq!(found.verdicts, found.requests);
            assert!(kind.traced < 1.0 || found.spans.count() == found.requests.count());
            assert!(sight == Sight::Opaque || found.unknown() == 0 && found.uncounted.is_empty());
        }
    }
}

#[test]
fn a_slow_request_is_late_and_a_prompt_error_has_failed_whether_or_not_a_span_comes() {
    let slow = Kind { wait: 1200 * MS, ..plain(10) };
    let failing = plain(5).untraced().seen(|it| it.outcome = Outcome::Failed);
    for slow in [slow, slow.untraced(), Kind { lag: 3000 * MS, ..slow }] {
        let found = run(&[plain(100), slow, failing]);
        found.expect([115, 10, 5], 0.0);
        assert_eq!(found.caveats, [Caveat::LongPolls]);
    }
    assert_eq!(run(&[slow]).caveats, []);
}

#[test]
fn a_failure_counts_once_whichever_of_the_two_shows_it() {
    for rate in RATES {
        let failing = |status| Kind { status, ..plain(rate / 4) };
        let at_port = failing(Status::BadAnswer).seen(|it| it.outcome = Outcome::Failed);
        for kind in [failing(Status::Error), at_port, at_port.untraced()] {
            let found = run(&[plain(rate), kind]);
            found.expect([rate + rate / 4, 0, rate / 4], 0.01);
            assert!(found.unknown() <= 1, "{rate}: {}", found.unknown());
        }
        let [good, bad] = [plain(rate), failing(Status::BadAnswer)].map(|it| it.by(Sight::Opaque));
        run(&[good, bad]).expect([rate + rate / 4, 0, rate / 4], 0.01);
    }
}

#[test]
fn an_error_that_only_a_late_span_shows_fails_a_request_or_is_unread() {
    for rate in RATES {
        let good = Kind { lag: 5000 * MS, ..plain(rate) };
        let found = run(&[good, Kind { rate: rate / 4, status: Status::Error, ..good }]);
        let failed = u64::from(SECONDS * rate / 4);
        assert_eq!(found.requests.count(), 5 * failed);
        assert_eq!(found.requests.errors() + found.unread, failed);
        assert!(found.unread < failed / 3, "{rate}: {}", found.unread);
    }
}

#[test]
fn misses_lie_between_the_larger_of_the_two_series_and_their_sum() {
    let [good, bad] = [1000, 7].map(|rate| plain(rate).by(Sight::Opaque));
    let (late, failing) = (Kind { wait: 100 * MS, ..bad }, Kind { status: Status::Error, ..bad });
    for kinds in [&[good, late, failing][..], &[good, Kind { status: Status::Error, ..late }]] {
        let (found, truth) = (run(kinds), 140 * (kinds.len() as u64 - 1));
        assert!((found.missed()..=found.missed() + found.unread).contains(&truth));
        assert_eq!(found.doubt, Some(Doubt::Unknown));
    }
}

#[test]
fn a_request_whose_client_left_in_time_is_unknown_and_does_not_count_by_its_span() {
    for (rate, lag) in [(20, 0), (20, 5000), (400, 5000)] {
        let good = Kind { lag: lag * MS, ..plain(rate) };
        let left = Kind { rate: rate / 10, status: Status::BadAnswer, ..good };
        let withdrawn = run(&[good, left.seen(|it| it.outcome = Outcome::Withdrawn)]);
        withdrawn.expect([rate, 0, 0], 0.0);
        assert_eq!(withdrawn.unknown(), 0);
        let found = run(&[good, left.seen(|it| it.outcome = Outcome::Left)]);
        found.expect([rate, 0, 0], 0.0);
        assert_eq!(found.doubt, Some(Doubt::Unknown));
        assert_eq!([found.unknown(), found.unread], [u64::from(rate) / 10 * 20; 2]);
        // Its span says that it was good.
        let left = Kind { status: Status::Good, ..left }.seen(|it| it.outcome = Outcome::Left);
        let found = run_at(Task { measure: Measure::Spans, ..Task::default() }, &[good, left]);
        assert_eq!(
            (found.unknown(), found.doubt),
            (u64::from(rate) / 10 * 20, Some(Doubt::Unknown))
        );
    }
}

#[test]
fn a_request_from_another_machine_is_not_good_if_the_hosts_wait_to_receive_could_make_it_late() {
    let found = |stall, is_local| {
        let task = Task { stall: stall * MS, ..Task::default() };
        let found = run_at(task, &[plain(100).seen(|it| it.is_local = is_local)]);
        assert_eq!(found.requests.max(), Some(2 * MS));
        (found.requests.tally(TARGET).unwrap().judged, found.unsure, found.doubt)
    };
    assert_eq!(found(75, false), (0, 2000, Some(Doubt::Unknown)));
    assert_eq!([found(20, false), found(75, true)], [(2000, 0, None); 2]);
}

#[test]
fn unknown_requests_are_doubted_once_they_could_use_up_the_error_budget() {
    let unknown = |rate| Kind { exchange: None, unknown: true, ..plain(rate) };
    for (rate, late, doubt) in
        [(4, 0, None), (30, 0, Some(Doubt::Unknown)), (4, 8, Some(Doubt::Unknown))]
    {
        let found = run(&[plain(1000), unknown(rate), Kind { wait: 100 * MS, ..plain(late) }]);
        found.expect([1000 + late, late, 0], 0.0);
        assert_eq!((found.unseen, found.doubt), (u64::from(SECONDS * rate), doubt));
    }
}

#[test]
fn spans_of_work_that_has_no_port_count_exactly() {
    for rate in RATES {
        let portless = Kind { exchange: None, ..plain(rate) };
        let found = run_at(Task { is_portless: true, ..Task::default() }, &[portless]);
        found.expect([rate, 0, 0], 0.0);
        assert_eq!((&found.requests, found.doubt, found.unknown()), (&found.spans, None, 0));
        run(&[plain(rate), Kind { role: Role::Other, ..portless }]).expect([2 * rate, 0, 0], 0.0);
    }
}

#[test]
fn spans_of_requests_that_the_port_does_not_count_are_unknown_and_can_trigger_the_floor() {
    // They come by a way that is not watched, or the job's filter names only their spans.
    let unseen = Kind { exchange: None, status: Status::Error, ..plain(50) };
    for rate in [0, 20] {
        let found = run(&[plain(rate), unseen]);
        assert_eq!(found.requests.count(), u64::from(SECONDS * rate));
        assert_eq!((found.unseen, found.doubt), (1000, Some(Doubt::Surplus)));
        assert!(found.uncounted.is_breach());
    }
}

#[test]
fn spans_count_where_the_port_is_blind_and_vouch_only_for_a_promise_of_the_handlers_time() {
    let filtered = plain(400).by(Sight::Opaque).seen(|it| it.unfiltered = true);
    for (is_untapped, kind) in
        [(true, plain(400)), (false, plain(400).by(Sight::Shared)), (false, filtered)]
    {
        let task = Task { is_untapped, ..Task::default() };
        let found = run_at(task, &[kind, Kind { rate: 40, status: Status::Error, ..kind }]);
        found.expect([440, 0, 40], 0.005);
        assert_eq!(found.doubt, Some(Doubt::HandlerOnly));
        assert!(found.unknown() + found.missed() >= found.requests.count());
        // Calls that are shed before their spans, and the messages of a stream, are no part of that.
        let found = run_at(Task { measure: Measure::Spans, ..task }, &[kind, kind.untraced()]);
        found.expect([400, 0, 0], 0.0);
        assert_eq!((found.doubt, found.unknown()), (None, 0));
    }
    let declared = Task { measure: Measure::Spans, ..Task::default() };
    assert_eq!(run_at(declared, &[plain(400).untraced()]).doubt, Some(Doubt::NoSpans));
    assert_eq!(run(&[plain(400).by(Sight::Shared).untraced()]).doubt, Some(Doubt::Shared));
}

#[test]
fn where_spans_count_a_queue_at_the_port_raises_a_doubt_and_can_trigger_the_floor() {
    let (task, shared) =
        (Task { measure: Measure::Spans, ..Task::default() }, plain(400).by(Sight::Shared));
    let queued = Kind { rate: 40, wait: 300 * MS, ..shared };
    let found = run_at(task, &[shared, queued]);
    found.expect([440, 0, 0], 0.0);
    assert!(found.doubt == Some(Doubt::Overdue) && found.uncounted.is_breach());
    // The filter may leave these out, as it does long polls.
    let polls = Kind { role: Role::LeftOut, ..queued };
    let found = run_at(task, &[shared, polls].map(|kind| kind.seen(|it| it.unfiltered = true)));
    found.expect([400, 0, 0], 0.0);
    assert!(found.doubt.is_none() && found.uncounted.is_empty());
}

#[test]
fn answers_that_nothing_explains_are_doubted_at_any_rate_and_share_that_could_hide_a_breach() {
    let encrypted = |rate| plain(rate).by(Sight::Opaque);
    for rate in [1, 20, 8000] {
        let found = run(&[encrypted(rate).untraced()]);
        assert_eq!((found.doubt, found.unread), (Some(Doubt::Unread), found.requests.count()));
        let outlasting = Kind { tail: 100 * MS, ..encrypted(rate) };
        for kind in [encrypted(rate), outlasting, plain(rate).untraced()] {
            let found = run(&[kind]);
            assert_eq!((found.doubt, found.unread), (None, 0), "{rate}");
        }
        assert_eq!(run(&[Kind { lag: 2000 * MS, ..encrypted(rate) }]).doubt, None, "{rate}");
    }
    let beside = |rate| run(&[plain(1000).untraced(), encrypted(rate).untraced()]).doubt;
    assert_eq!([beside(30), beside(2)], [Some(Doubt::Unread), None]);
    let shedding = |rate| run(&[encrypted(1000), encrypted(rate).untraced()]);
    assert_eq!([shedding(15).doubt, shedding(2).doubt], [Some(Doubt::Untraced), None]);
    assert!((290..=300).contains(&shedding(15).unread), "{}", shedding(15).unread);
}

#[test]
fn spans_neither_fill_an_agents_absence_nor_count_again_after_it() {
    let task = Task { absence: (4000, 9000), ..Task::default() };
    let at_port = run_at(task, &[plain(100).untraced()]).requests.count();
    assert!((1400..1600).contains(&at_port), "{at_port}");
    for (tail, lag) in [(0, 0), (100, 0), (100, 700), (1800, 3000)] {
        let found = run_at(task, &[Kind { tail: tail * MS, lag: lag * MS, ..plain(100) }]);
        // An agent that is killed may still have held its last moments' requests.
        assert!((at_port - 80..=at_port).contains(&found.requests.count()), "{tail}, {lag}");
        assert_eq!(found.unknown(), 0, "{tail}, {lag}");
    }
}
