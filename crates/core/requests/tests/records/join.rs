//! Each request counts once, whatever its spans are like.

use std::time::Duration;

use rand::{RngExt, SeedableRng, rngs::SmallRng};
use tailbound_model::{Mono, Quantile, Target};
use tailbound_requests::{
    Clocks, Exchange, Join, Outcome, Piece, Role, Sampler, Sight, Span, Traffic, Watch,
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
    span_fails: bool,
    /// How long a span goes on after the port has counted its request.
    tail: Duration,
    lag: Duration,
    drift: Duration,
    from_second: u32,
    /// Whether the port sees only that they came, and which sampler their job names.
    unknown: bool,
    sampler: Sampler,
    /// How long the host's threads for receiving wait in each tick.
    stall: Duration,
}

fn plain(rate: u32) -> Kind {
    let exchange = Some(Exchange { kind: 1, bytes: 500, ..Exchange::default() });
    let (wait, tail, lag, drift) = Default::default();
    Kind {
        rate,
        wait,
        exchange,
        traced: 1.0,
        role: Role::Served,
        span_fails: false,
        tail,
        lag,
        drift,
        from_second: 0,
        unknown: false,
        sampler: Sampler::None,
        stall: Duration::ZERO,
    }
}

impl Kind {
    fn seen(self, change: impl Fn(&mut Exchange)) -> Self {
        let mut exchange = self.exchange;
        exchange.iter_mut().for_each(change);
        Self { exchange, ..self }
    }

    fn by(self, sight: Sight) -> Self {
        if sight == Sight::Plain { self } else { self.seen(|it| (it.sight, it.kind) = (sight, 0)) }
    }
}

#[derive(Default)]
struct Outcomes {
    requests: Summary,
    spans: Summary,
    verdicts: Summary,
    unread: u64,
    unknown: u64,
    doubt: Option<Doubt>,
    caveats: Vec<Caveat>,
}

impl Outcomes {
    /// The requests, the late ones and the failed ones, each over a second.
    fn rates(&self) -> [f64; 3] {
        let late = self.requests.tally(TARGET).map_or(0, |tally| tally.over);
        [self.requests.count(), late, self.requests.errors()]
            .map(|it| it as f64 / f64::from(SECONDS))
    }

    #[track_caller]
    fn expect(&self, expected: [u32; 3], within: f64) {
        let close = |(found, wanted): (&f64, u32)| {
            (found - f64::from(wanted)).abs() <= within * f64::from(wanted.max(1))
        };
        assert!(
            self.rates().iter().zip(expected).all(close),
            "{:?} for {expected:?}",
            self.rates()
        );
    }
}

fn run(kinds: &[Kind]) -> Outcomes {
    let (mut random, mut exchanges, mut spans) =
        (SmallRng::seed_from_u64(1), Vec::new(), Vec::new());
    let mut unknown = Vec::new();
    for kind in kinds {
        for _ in 0..kind.rate * (SECONDS - kind.from_second) {
            let second = random.random_range(f64::from(kind.from_second)..SECONDS.into());
            let (opened, took) = (START + Duration::from_secs_f64(second), kind.wait + 2 * MS);
            let (answered, alerted) = (opened + took, took > 4 * LIMIT);
            unknown.extend(kind.unknown.then_some(answered));
            exchanges.extend(kind.exchange.map(|it| Exchange {
                opened,
                answered,
                took,
                alerted,
                ..it
            }));
            let end = answered + kind.tail + Duration::from_micros(random.random_range(0..100));
            let end_unix_nanos = (EPOCH + end.since(START) - kind.drift).as_nanos() as u64;
            let span = Span {
                end_unix_nanos,
                duration: 2 * MS + kind.tail,
                failed: kind.span_fails,
                role: kind.role,
                path: 0,
            };
            spans.extend(
                random.random_bool(kind.traced).then_some((end + kind.lag + 70 * MS, span)),
            );
        }
    }
    exchanges.sort_by_key(|exchange| exchange.answered);
    spans.sort_by_key(|&(comes, _)| comes);
    let (mut join, mut found) = (Join::new(START, START, &[TARGET]), Outcomes::default());
    join.sampler = kinds[0].sampler;
    let (mut exchanges, mut spans) = (&exchanges[..], &spans[..]);
    for tick in 1..20 * SECONDS + 50 {
        let now: Mono = START + 100 * MS * tick;
        let (settled, wall) = (now - 20 * MS, EPOCH + now.since(START));
        let ended =
            exchanges.split_off(..exchanges.partition_point(|it| it.answered <= settled)).unwrap();
        let came = spans.split_off(..spans.partition_point(|it| it.0 <= now)).unwrap();
        let overdue = ended.iter().filter(|it| it.alerted).copied().collect();
        let unknown = unknown.extract_if(.., |at| *at <= settled).count() as u64;
        let (exchanges, receiving_wait) = (ended.into(), kinds[0].stall);
        let traffic =
            Traffic { exchanges, unknown, overdue, settled, receiving_wait, ..Traffic::default() };
        let clocks = Clocks { now, wall, fleet: wall };
        let records =
            join.settle(clocks, Some(traffic), &Vec::from_iter(came.iter().map(|it| it.1)));
        let add = |to: &mut Summary, all: &[&[Piece]]| {
            all.concat().iter().for_each(|it| to.merge(&it.spans))
        };
        add(&mut found.requests, &[&records.at_port, &records.by_span]);
        add(&mut found.spans, &[&records.other_spans, &records.by_span]);
        add(&mut found.verdicts, &[&records.verdicts]);
        found.unread += records.unread.iter().map(|(_, count)| count).sum::<u64>();
        found.unknown += records.unknown.iter().map(|(_, count)| count).sum::<u64>();
        if tick % 10 == 0 && tick <= 10 * SECONDS {
            (found.doubt, found.caveats) = join.review(clocks);
        }
    }
    found
}

#[test]
fn the_port_is_the_measure_whether_spans_are_prompt_late_skewed_sampled_or_absent() {
    for (rate, sight) in
        RATES.into_iter().flat_map(|rate| [Sight::Plain, Sight::Opaque].map(|it| (rate, it)))
    {
        let base = plain(rate).by(sight);
        for kind in [
            base,
            Kind { lag: 7000 * MS, ..base },
            Kind { drift: 12_000 * MS, ..base },
            Kind { drift: 30 * MS, ..base },
            Kind { traced: 0.1, ..base },
            Kind { traced: 0.0, ..base },
        ] {
            let found = run(&[kind, Kind { rate: rate / 4, wait: 100 * MS, ..kind }]);
            found.expect([rate + rate / 4, rate / 4, 0], 0.0);
            assert_eq!(found.verdicts, found.requests);
            assert!(kind.traced < 1.0 || found.spans.count() == found.requests.count());
        }
    }
}

#[test]
fn a_failure_counts_once_whichever_of_the_two_shows_it() {
    for rate in RATES {
        let failing = Kind { span_fails: true, ..plain(rate / 4) };
        let at_port = failing.seen(|it| it.outcome = Outcome::Failed);
        for kind in [failing, at_port, Kind { traced: 0.0, ..at_port }] {
            run(&[plain(rate), kind]).expect([rate + rate / 4, 0, rate / 4], 0.02);
        }
        let (good, bad) = (plain(rate).by(Sight::Opaque), failing.by(Sight::Opaque));
        run(&[good, bad]).expect([rate + rate / 4, 0, rate / 4], 0.0);
        let late = [good, bad].map(|kind| Kind { lag: 2000 * MS, ..kind });
        run(&late).expect([rate + rate / 4, 0, rate / 4], 0.15);
    }
}

#[test]
fn an_error_that_only_a_late_span_shows_fails_a_request_or_is_unread() {
    for rate in RATES {
        let good = Kind { lag: 5000 * MS, ..plain(rate) };
        let found = run(&[good, Kind { rate: rate / 4, span_fails: true, ..good }]);
        let failed = u64::from(SECONDS * rate / 4);
        assert_eq!(found.requests.count(), 5 * failed);
        assert_eq!(found.requests.errors() + found.unread, failed);
        assert!(found.unread < failed / 3, "{rate}: {}", found.unread);
    }
}

#[test]
fn a_request_whose_client_left_in_time_does_not_count_by_a_late_span() {
    for (rate, lag) in [(20, 2000), (20, 5000), (400, 5000)] {
        let good = Kind { lag: lag * MS, ..plain(rate) };
        let excluded = tailbound_requests::Verdict::Excluded;
        let left =
            Kind { rate: rate / 10, ..good }.seen(|it| (it.verdict, it.bytes) = (excluded, 0));
        run(&[good, left]).expect([rate, 0, 0], 0.0);
    }
}

#[test]
fn under_a_sampler_a_slow_request_with_no_span_is_no_long_poll() {
    let slow = Kind { wait: 700 * MS, traced: 0.0, from_second: 2, ..plain(10) };
    let slow = slow.seen(|it| it.kind = 2);
    run(&[Kind { sampler: Sampler::Any, ..plain(100) }, slow]).expect([109, 9, 0], 0.0);
    // One that is chosen in code shows in the quick requests that have no span.
    run(&[Kind { traced: 0.6, ..plain(100) }, slow]).expect([109, 9, 0], 0.0);
}

#[test]
fn under_a_sampler_that_follows_callers_a_long_poll_is_one_that_should_have_had_a_span() {
    let quick = Kind { sampler: Sampler::Callers, ..plain(100) };
    let unsampled = Kind { wait: 700 * MS, traced: 0.0, from_second: 2, ..plain(10) };
    let unsampled = unsampled.seen(|it| it.kind = 2);
    let polls = unsampled.seen(|it| (it.kind, it.wants_span) = (3, true));
    run(&[quick, unsampled, polls]).expect([109, 9, 0], 0.02);
}

#[test]
fn a_request_is_not_good_if_its_client_and_its_host_both_show_a_wait_that_would_make_it_late() {
    for traced in [0.0, 1.0] {
        let found = |delayed, stall| {
            let prompt = Kind { stall: stall * MS, traced, ..plain(100) };
            let found = run(&[prompt, prompt.seen(|it| it.delayed = delayed)]);
            (found.requests.count(), found.unknown, found.doubt)
        };
        assert_eq!(found(70, 75), (2000, 2000, Some(Doubt::Unknown)));
        assert_eq!([found(70, 20), found(20, 75)], [(4000, 0, None); 2]);
    }
}

#[test]
fn unknown_requests_are_doubted_beyond_the_error_budget_unless_spans_show_them() {
    let unknown = |rate| Kind { exchange: None, unknown: true, traced: 0.0, ..plain(rate) };
    for (rate, doubt) in [(2, None), (30, Some(Doubt::Unknown))] {
        let found = run(&[Kind { traced: 0.0, ..plain(1000) }, unknown(rate)]);
        found.expect([1000, 0, 0], 0.0);
        assert_eq!(found.verdicts, found.requests);
        assert_eq!((found.unknown, found.doubt), (u64::from(SECONDS * rate), doubt));
    }
    let shown = run(&[Kind { traced: 1.0, ..unknown(100) }]);
    shown.expect([100, 0, 0], 0.0);
    assert!(shown.unknown < 20 && shown.doubt.is_none(), "{}", shown.unknown);
}

#[test]
fn spans_of_work_that_has_no_port_count_exactly() {
    for rate in RATES {
        let portless = Kind { exchange: None, ..plain(rate) };
        let found = run(&[portless]);
        assert_eq!((&found.requests, found.rates()[0]), (&found.spans, rate.into()));
        run(&[plain(rate), Kind { role: Role::Other, ..portless }]).expect([2 * rate, 0, 0], 0.0);
        run(&[plain(rate), portless]).expect([2 * rate, 0, 0], 0.05);
    }
}

#[test]
fn long_polls_with_no_span_and_requests_whose_spans_are_left_out_do_not_count() {
    for (rate, sight) in
        [(20, Sight::Plain), (400, Sight::Plain), (20, Sight::Opaque), (400, Sight::Opaque)]
    {
        let slow =
            Kind { wait: 700 * MS, from_second: 1, ..plain(5) }.seen(|it| it.kind = 2).by(sight);
        let polled = run(&[plain(rate).by(sight), Kind { traced: 0.0, ..slow }]);
        let left_out = run(&[plain(rate).by(sight), Kind { role: Role::LeftOut, ..slow }]);
        // With no path to go by, a tenth may swap spans with a request that ends as they do.
        let mistaken = if sight == Sight::Plain { 0.1 } else { 0.5 };
        for found in [&polled, &left_out] {
            let told = found.verdicts.tally(TARGET).unwrap().missed;
            assert!(
                found.rates()[1] <= mistaken && told <= 15,
                "{rate}, {sight:?}: {:?}, {told}",
                found.rates()
            );
        }
        assert_eq!(polled.caveats, [Caveat::LongPolls]);
        run(&[plain(rate).by(sight), slow]).expect([rate + 5, 5, 0], 0.06);
    }
}

#[test]
fn long_polls_that_a_traced_request_wakes_do_not_count_although_nothing_overtakes_them() {
    let (mut join, mut counted, mut late) = (Join::new(START, START, &[TARGET]), 0, 0);
    for tick in 1..=200 {
        let now = START + 100 * MS * tick;
        let (wall, answered) = (EPOCH + now.since(START), now - 10 * MS);
        let (mut exchanges, mut spans) = (Vec::new(), Vec::new());
        let took = |took, kind, answered: Mono| Exchange {
            opened: answered - took,
            answered,
            took,
            kind,
            ..Exchange::default()
        };
        // Each second a message is sent, which ends ten waits. There is no other traffic.
        if tick % 10 == 0 && tick <= 150 {
            exchanges.push(took(2 * MS, 1, answered));
            let (end_unix_nanos, role) = ((wall - 10 * MS).as_nanos() as u64, Role::Served);
            spans.push(Span { end_unix_nanos, duration: MS, failed: false, role, path: 0 });
            exchanges.extend([took(900 * MS, 2, answered + 8 * MS); 10]);
        }
        let traffic = Traffic { exchanges, settled: now, ..Traffic::default() };
        let records = join.settle(Clocks { now, wall, fleet: wall }, Some(traffic), &spans);
        // It has had five rounds to learn from.
        for piece in records.at_port.iter().filter(|_| tick >= 60) {
            counted += piece.spans.count();
            late += piece.spans.tally(TARGET).unwrap().over;
        }
    }
    assert_eq!((counted, late), (10, 0));
}

#[test]
fn a_backlog_whose_spans_are_held_up_with_it_is_not_taken_for_long_polls() {
    for rate in [20, 400] {
        let queued = Kind { wait: 700 * MS, lag: 2000 * MS, from_second: 2, ..plain(3 * rate) };
        let found = run(&[plain(rate), queued]);
        found.expect([rate + 27 * rate / 10, 27 * rate / 10, 0], 0.0);
        assert_eq!(found.caveats, []);
    }
}

#[test]
fn a_slow_readers_time_stays_off_the_clock_although_it_is_in_the_span() {
    for tail in [300, 2000] {
        let slow = Kind { tail: tail * MS, ..plain(10) }.seen(|it| it.cut_short = true);
        run(&[plain(100), slow]).expect([110, 0, 0], 0.0);
    }
    // Under TLS only the span shows that the service paused in its reply.
    let paused = Kind { tail: 300 * MS, ..plain(10).by(Sight::Opaque) };
    run(&[paused.seen(|it| it.cut_short = true)]).expect([10, 10, 0], 0.05);
}

#[test]
fn a_stream_that_was_answered_at_once_does_not_count_again_by_its_span_however_long_it_lasts() {
    for lasts in [100, 299, 310, 900] {
        let (mut join, mut found) = (Join::new(START, START, &[TARGET]), Summary::default());
        for second in 1..=1000 {
            let now = START + 1000 * MS * second;
            let (answered, wall) = (now - 10 * MS, EPOCH + now.since(START));
            let (opened, took) = (answered - 2 * MS, 2 * MS);
            let exchange = Exchange { opened, answered, took, kind: 1, ..Exchange::default() };
            let (end_unix_nanos, role) = ((wall - 10 * MS).as_nanos() as u64, Role::Served);
            let span = |duration| Span { end_unix_nanos, duration, failed: false, role, path: 0 };
            let stream = (second == 5 + lasts).then(|| span(1000 * MS * lasts));
            let spans = Vec::from_iter([span(took)].into_iter().chain(stream));
            let exchanges = vec![exchange; 1 + usize::from(second == 5)];
            let traffic = Traffic { exchanges, settled: now, ..Traffic::default() };
            let records = join.settle(Clocks { now, wall, fleet: wall }, Some(traffic), &spans);
            records.at_port.iter().chain(&records.by_span).for_each(|it| found.merge(&it.spans));
        }
        assert_eq!((found.count(), found.tally(TARGET).unwrap().missed), (1001, 0), "{lasts}");
    }
}

#[test]
fn shared_connections_are_timed_by_spans_or_doubted() {
    let shared = plain(400).by(Sight::Shared);
    let traced = run(&[shared, Kind { rate: 40, wait: 300 * MS, ..shared }]);
    traced.expect([440, 40, 0], 0.01);
    assert_eq!((traced.doubt, &traced.caveats[..]), (None, &[Caveat::SharedConnections][..]));
    assert_eq!(run(&[Kind { traced: 0.0, ..shared }]).doubt, Some(Doubt::Shared));
}

#[test]
fn calls_on_shared_connections_that_are_shed_before_their_spans_are_unknown() {
    for (rate, lag) in [(50, 0), (400, 0), (50, 3000)] {
        let traced =
            Kind { lag: lag * MS, ..plain(rate).by(Sight::Shared).seen(|it| it.regular = true) };
        assert_eq!(run(&[traced]).unknown, 0, "{rate}, {lag}");
    }
    for rate in [50, 400] {
        let young = plain(rate).by(Sight::Shared);
        assert_eq!(run(&[young, Kind { rate: rate / 10, traced: 0.0, ..young }]).unknown, 0);
        let traced = young.seen(|it| it.regular = true);
        let found = run(&[traced, Kind { rate: rate / 10, traced: 0.0, ..traced }]);
        assert_eq!(found.doubt, Some(Doubt::Unknown));
        assert!((rate..=2 * rate).contains(&(found.unknown as u32)), "{}", found.unknown);
    }
}

#[test]
fn shed_calls_are_unknown_although_the_others_overlap_on_their_connection() {
    let unknown = |is_shedding: bool, may_be_piece| {
        let (mut join, mut unknown) = (Join::new(START, START, &[TARGET]), 0);
        for now in (1..=200).map(|tick| START + 100 * MS * tick) {
            // Five calls come 20 ms apart, before the service next writes.
            let call = |n: u32| {
                let (opened, answered) = (now - 90 * MS + 20 * MS * n, now - MS);
                let (took, sight) = (answered.since(opened).min(LIMIT), Sight::Shared);
                let usual = Exchange { regular: true, may_be_piece, ..Exchange::default() };
                Exchange { opened, answered, took, sight, ..usual }
            };
            let wall = EPOCH + now.since(START);
            let (end_unix_nanos, role) = (wall.as_nanos() as u64, Role::Served);
            let span = Span { end_unix_nanos, duration: 2 * MS, failed: false, role, path: 0 };
            let exchanges = (0..5).map(call).collect();
            let traffic = Traffic { exchanges, settled: now, ..Traffic::default() };
            let spans = &[span; 5][usize::from(is_shedding)..];
            let records = join.settle(Clocks { now, wall, fleet: wall }, Some(traffic), spans);
            unknown += records.unknown.iter().map(|(_, count)| count).sum::<u64>();
        }
        unknown
    };
    assert_eq!(unknown(false, false), 0);
    assert!((150..=200).contains(&unknown(true, false)), "{}", unknown(true, false));
    // Five pieces of uploads may be four calls.
    assert_eq!(unknown(true, true), 0);
}

#[test]
fn errors_that_may_hide_in_encrypted_replies_are_doubted() {
    let (traced, untraced) =
        (plain(100).by(Sight::Opaque), Kind { traced: 0.0, ..plain(100).by(Sight::Opaque) });
    assert_eq!(run(&[traced, Kind { rate: 1, ..untraced }]).doubt, None);
    assert_eq!(run(&[traced, untraced]).doubt, Some(Doubt::Untraced));
    let shedding = run(&[Kind { rate: 1000, ..traced }, Kind { rate: 25, ..untraced }]);
    assert!(shedding.doubt == Some(Doubt::Untraced) && shedding.unread > 0);
    let varied: Vec<_> =
        (0..100).map(|n| Kind { rate: 1, ..untraced }.seen(|it| it.bytes += n)).collect();
    let healthy = run(&varied);
    assert_eq!((healthy.doubt, healthy.unread), (Some(Doubt::Unread), healthy.requests.count()));
    let error_pages = Kind { rate: 10, from_second: 10, ..untraced }.seen(|it| it.bytes = 180);
    assert_eq!(run(&[&varied[..], &[error_pages]].concat()).doubt, Some(Doubt::RepliesChanged));
}

#[test]
fn answers_that_nothing_explains_are_doubted_at_any_rate_and_share_that_could_hide_a_breach() {
    let encrypted = |rate| plain(rate).by(Sight::Opaque);
    let untraced = |kind| Kind { traced: 0.0, ..kind };
    for rate in [1, 20, 8000] {
        assert_eq!(run(&[untraced(encrypted(rate))]).doubt, Some(Doubt::Unread), "{rate}");
        for kind in [encrypted(rate), untraced(plain(rate))] {
            let found = run(&[kind]);
            assert_eq!((found.doubt, found.unread), (None, 0), "{rate}");
        }
        assert_eq!(run(&[Kind { lag: 2000 * MS, ..encrypted(rate) }]).doubt, None, "{rate}");
    }
    let beside = |rate| run(&[untraced(plain(1000)), untraced(encrypted(rate))]).doubt;
    assert_eq!([beside(30), beside(2)], [Some(Doubt::Unread), None]);
}

/// A request comes each 10 ms for 10 s, and the port sees those for which `seen` holds. The agent does
/// nothing from `stops` to 4 s, and the exporter until 7 s. Gives the count of each second.
fn through_an_absence(stops: Mono, seen: impl Fn(Mono) -> bool) -> Vec<u64> {
    let (back, exporting) = (START + 4000 * MS, START + 7000 * MS);
    let mut join = Join::new(START, START, &[TARGET]);
    let (mut exchanges, mut spans, mut counts) = (Vec::new(), Vec::new(), vec![0; 10]);
    for tick in 0..130 {
        let now: Mono = START + 100 * MS * (tick + 1);
        for end in (0..10).map(|n| now - 95 * MS + 10 * MS * n).filter(|_| tick < 100) {
            let end_unix_nanos = (EPOCH + end.since(START)).as_nanos() as u64;
            let (opened, took) = (end - 2 * MS, 2 * MS);
            spans.push(Span {
                end_unix_nanos,
                duration: took,
                failed: false,
                role: Role::Served,
                path: 0,
            });
            let exchange = plain(1).exchange.filter(|_| seen(end));
            exchanges.extend(exchange.map(|it| Exchange { opened, answered: end, took, ..it }));
        }
        if (stops..=back).contains(&now) {
            continue;
        }
        let whole_since = if now > back { back + 50 * MS } else { Mono(0) };
        let exchanges = std::mem::take(&mut exchanges);
        let traffic = Traffic { exchanges, settled: now, whole_since, ..Traffic::default() };
        let wall = EPOCH + now.since(START);
        let held = (stops..exporting).contains(&now);
        let came = if held { Vec::new() } else { std::mem::take(&mut spans) };
        let records = join.settle(Clocks { now, wall, fleet: wall }, Some(traffic), &came);
        for piece in records.at_port.iter().chain(&records.by_span) {
            counts[(piece.second - EPOCH.as_secs()) as usize] += piece.spans.count();
        }
    }
    counts
}

#[test]
fn each_request_counts_once_in_its_own_second_although_its_exporter_outwaits_the_agent() {
    let after = |at: Mono, millis| at >= START + millis * MS;
    let adopted = through_an_absence(START, |at| after(at, 4000));
    // The ring of a paused agent holds a second's packets.
    let paused = through_an_absence(START + 1000 * MS, |at| !after(at, 2200) || after(at, 4000));
    assert_eq!((adopted, paused), (vec![100; 10], vec![100; 10]));
}

/// A request ends each 10 ms for 10 s, and its exporter is `lag` behind. Each agent runs from and to
/// these milliseconds, and is then stopped or killed. Gives the count that is sent for each second.
fn through_agents(agents: &[(u32, u32)], lag: u32, killed: bool) -> Vec<u64> {
    with_spans_that_outlast(0, 1000, agents, lag, killed)
}

/// The same for so many `requests`, whose spans end `tail` milliseconds after their replies.
fn with_spans_that_outlast(
    tail: u32,
    requests: u32,
    agents: &[(u32, u32)],
    lag: u32,
    killed: bool,
) -> Vec<u64> {
    let (at, ends) = (|millis: u32| START + millis * MS, || (0..requests).map(|n| 10 * n + 3));
    let (mut counts, mut left, mut exported) = (vec![0; 10], None::<Watch>, 0);
    for &(from, to) in agents {
        let (mut join, mut records) = (Join::new(at(from), START, &[TARGET]), Vec::new());
        left.take().into_iter().for_each(|watch| join.inherit(watch));
        for now in (from + 100..=to).step_by(100) {
            let exchange = |end| {
                let (opened, answered, took) = (at(end - 2), at(end), 2 * MS);
                Exchange { opened, answered, took, kind: 1, ..Exchange::default() }
            };
            let span = |end: u32| Span {
                end_unix_nanos: (EPOCH + (end + tail) * MS).as_nanos() as u64,
                duration: (2 + tail) * MS,
                failed: false,
                role: Role::Served,
                path: 0,
            };
            let exchanges =
                ends().filter(|end| (now - 100..now).contains(end)).map(exchange).collect();
            let whole_since = if from == 0 { Mono(0) } else { at(from + 50) };
            let traffic =
                Some(Traffic { exchanges, settled: at(now), whole_since, ..Traffic::default() });
            let due = std::mem::replace(&mut exported, now.saturating_sub(lag))..exported;
            let spans = Vec::from_iter(ends().filter(|end| due.contains(&(end + tail))).map(span));
            let clocks = Clocks { now: at(now), wall: EPOCH + now * MS, fleet: EPOCH + now * MS };
            let (some, watch) = match now == to && !killed {
                true => join.hand_over(clocks, traffic, &spans),
                false => (join.settle(clocks, traffic, &spans), join.watch(at(now / 1000 * 1000))),
            };
            records.extend([some.at_port, some.by_span].concat());
            left = watch;
        }
        for Piece { second, spans, .. } in records {
            let second = (second - EPOCH.as_secs()) as usize;
            counts[second] +=
                if killed && second >= to as usize / 1000 { 0 } else { spans.count() };
        }
    }
    counts
}

#[test]
fn what_one_agent_counted_at_the_port_the_next_does_not_count_by_its_span() {
    let agents = [(0, 4500), (4800, 5400), (6000, 15_000)];
    for lag in [100, 700, 3000] {
        assert_eq!(through_agents(&agents, lag, false), [100; 10], "{lag}");
        let crashed = through_agents(&agents, lag, true);
        assert!(crashed.iter().all(|count| *count <= 100), "{lag}: {crashed:?}");
        assert_eq!((&crashed[..3], &crashed[6..]), (&[100; 3][..], &[100; 4][..]), "{lag}");
    }
}

#[test]
fn a_request_whose_span_outlasts_its_reply_counts_once_at_either_end_of_an_absence() {
    let agents = [(0, 4500), (6000, 15_000)];
    for (requests, lag) in [500, 900].into_iter().flat_map(|it| [(it, 100), (it, 700), (it, 3000)])
    {
        let counts = with_spans_that_outlast(100, requests, &agents, lag, false);
        assert_eq!(counts.iter().sum::<u64>(), u64::from(requests), "{lag}: {counts:?}");
    }
}

#[test]
fn timely_replies_count_at_a_path_that_has_long_polls_and_no_spans() {
    let polls = Kind { wait: 700 * MS, traced: 0.0, from_second: 2, ..plain(2) };
    let polls = polls.seen(|it| it.kind = 2);
    let timely = Kind { wait: Duration::ZERO, rate: 10, from_second: 10, ..polls };
    let failing = |kind: Kind| kind.seen(|it| it.outcome = Outcome::Failed);
    run(&[plain(100), polls, timely, failing(timely)]).expect([110, 0, 5], 0.02);

    // A poll that ends early or with an error is still a poll.
    let [brief, ended] = [100, 700].map(|wait| Kind { wait: wait * MS, ..timely });
    run(&[plain(100), polls, brief, failing(ended)]).expect([100, 0, 0], 0.02);
    // What the filter leaves out stays out, though some of its spans are missing.
    let named = Kind { role: Role::LeftOut, traced: 0.9, from_second: 0, ..timely };
    run(&[plain(100), polls, named, failing(Kind { traced: 0.0, ..timely })])
        .expect([100, 0, 0], 0.1);
}
