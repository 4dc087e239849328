//! Which of a port's exchanges count as late requests, and what the controller makes of them.

use std::time::Duration;

use rand::{RngExt, SeedableRng, rngs::SmallRng};
use tailbound_controller::TICK;
use tailbound_requests::{Exchange, Pairing, Workers};
use tailbound_wire::{Doubt, Tail, Throttle};

use crate::world::{CPU, TARGET, World};

const MS: Duration = Duration::from_millis(1);
const START: Duration = Duration::from_secs(1_800_000_000);
const LENGTH: Duration = Duration::from_secs(30);

/// A port's traffic, and the start and end of its task's spans.
struct Traffic {
    exchanges: Vec<Exchange>,
    spans: Vec<(Duration, Duration)>,
    random: SmallRng,
}

impl Traffic {
    fn new() -> Self {
        Self { exchanges: Vec::new(), spans: Vec::new(), random: SmallRng::seed_from_u64(1) }
    }

    /// Adds exchanges that wait, and are then handled in 2 ms, in a span or not.
    fn with(mut self, rate: f64, wait: Duration, traced: bool) -> Self {
        for _ in 0..(rate * LENGTH.as_secs_f64()) as usize {
            let (opened, took) = (START + LENGTH.mul_f64(self.random.random()), wait + 2 * MS);
            self.exchanges.push(Exchange { opened, answered: opened + took, took });
            // As Node.js rounds it.
            let start = Duration::from_millis((opened + wait).as_millis() as u64);
            self.spans.extend(traced.then_some((start, start + 2 * MS)));
        }
        self
    }

    /// Adds spans that have no exchange.
    fn with_orphans(self, rate: f64) -> Self {
        let exchanges = self.exchanges.len();
        let mut traffic = self.with(rate, Duration::ZERO, true);
        traffic.exchanges.truncate(exchanges);
        traffic
    }

    /// The late requests and the suspects in a second, from the tick `from` on. Spans are exported
    /// once in `export_every` ticks.
    fn late_rates(mut self, from: u32, export_every: u32) -> (f64, f64) {
        self.exchanges.sort_by_key(|exchange| exchange.answered);
        self.spans.sort_by_key(|&(_, end)| end);
        let (mut pairing, mut late, mut suspects) = (Pairing::new(TARGET.latency), 0, 0);
        for tick in 0..300 {
            let now = START + TICK * tick;
            let ended = self.exchanges.partition_point(|exchange| exchange.answered <= now);
            self.exchanges.drain(..ended).for_each(|exchange| pairing.add(exchange));
            let exported = now - TICK * (tick % export_every + 1);
            let arrived = self.spans.partition_point(|&(_, end)| end <= exported);
            let paired = pairing.settle(now, self.spans.drain(..arrived).as_slice());
            if tick >= from {
                late += paired.requests.iter().filter(|it| it.took > TARGET.latency).count();
                suspects += paired.suspects;
            }
        }
        let seconds = (LENGTH - TICK * from).as_secs_f64();
        (late as f64 / seconds, suspects as f64 / seconds)
    }
}

/// Timely requests among health checks.
fn healthy(rate: f64) -> Traffic {
    let requests = Traffic::new().with(rate, Duration::ZERO, true).with(rate / 10.0, 5 * MS, true);
    requests.with(1.0, Duration::ZERO, false)
}

fn with_long_polls(rate: f64) -> Traffic {
    healthy(rate).with(rate / 5.0, 700 * MS, false)
}

#[test]
fn exchanges_without_spans_are_never_late_requests() {
    for rate in [10.0, 200.0, 8000.0] {
        for export_every in [1, 10] {
            assert_eq!(with_long_polls(rate).late_rates(0, export_every), (0.0, 0.0), "{rate}");
        }
    }
}

#[test]
fn requests_that_wait_before_their_spans_are_found() {
    for rate in [40.0, 200.0, 8000.0] {
        for export_every in [1, 10] {
            let late = rate * 0.04;
            let (sure, _) = healthy(rate).with(late, 30 * MS, true).late_rates(70, export_every);
            let polled = with_long_polls(rate).with(late, 30 * MS, true);
            let (_, suspects) = polled.late_rates(70, export_every);
            for found in [sure / late, suspects / late] {
                assert!((0.85..1.15).contains(&found), "{rate}, {export_every}: {found}");
            }
        }
    }
}

#[test]
fn a_long_poll_that_claims_a_stray_span_is_only_a_suspect() {
    for (rate, stray) in [(200.0, 0.02), (200.0, 0.1), (8000.0, 0.05), (200.0, 0.4)] {
        let (sure, _) = with_long_polls(rate).with_orphans(rate * stray).late_rates(0, 1);
        assert_eq!(sure, 0.0, "{rate}, {stray}");
    }
}

#[test]
fn long_polls_are_only_suspects_even_beside_just_as_many_stray_spans() {
    for (rate, stray) in [(40.0, 0.2), (200.0, 0.17), (200.0, 0.2), (200.0, 0.23), (8000.0, 0.2)] {
        let (sure, suspects) = with_long_polls(rate).with_orphans(rate * stray).late_rates(0, 1);
        assert!(sure == 0.0 && suspects > 0.0, "{rate}, {stray}: {sure}, {suspects}");
    }
}

#[test]
fn long_waits_that_hold_up_every_request_are_sure() {
    let overloaded = Traffic::new().with(200.0, 700 * MS, true).with(5.0, Duration::ZERO, false);
    let (sure, _) = overloaded.late_rates(70, 1);
    assert!(sure > 0.9 * 200.0, "{sure}");

    // The task stands still for 0.7 s in every five.
    let mut frozen = Traffic::new().with(200.0, Duration::ZERO, true);
    for (exchange, span) in frozen.exchanges.iter_mut().zip(&mut frozen.spans) {
        let phase = MS * ((exchange.opened - START).as_millis() % 5000) as u32;
        let wait = (700 * MS).saturating_sub(phase);
        (exchange.answered, exchange.took) = (exchange.answered + wait, exchange.took + wait);
        *span = (span.0 + wait, span.1 + wait);
    }
    let (sure, suspects) = frozen.late_rates(100, 1);
    assert!(sure > 0.85 * 200.0 * 0.14 && suspects == 0.0, "{sure}, {suspects}");
}

#[test]
fn spans_that_are_made_up_or_of_other_work_are_left_to_speak_for_themselves() {
    let made_up = Traffic::new().with_orphans(500.0).with(10.0, 50 * MS, false);
    assert_eq!(made_up.late_rates(0, 1), (0.0, 0.0));
    let consumer = Traffic::new().with_orphans(10.0).with(10.0, Duration::ZERO, false);
    let (sure, suspects) = consumer.with(1.0, 200 * MS, false).late_rates(0, 1);
    assert!(sure == 0.0 && suspects < 0.15, "{sure}, {suspects}");
}

/// In how many of 20 s a pool of `size` workers that take 20 ms seems to be over a target of 70 ms.
fn saturated_seconds(size: usize, rate: f64) -> usize {
    let mut arrivals = Traffic::new().with(rate, Duration::ZERO, false).exchanges;
    arrivals.sort_by_key(|arrival| arrival.opened);
    let mut spans: Vec<(Duration, Duration)> = Vec::new();
    for (n, arrival) in arrivals.iter().enumerate() {
        let start = arrival.opened.max(n.checked_sub(size).map_or(START, |before| spans[before].1));
        spans.push((start, start + 20 * MS));
    }
    let mut workers = Workers::default();
    let over = (1..=25).map(|second| {
        let now = START + 1000 * MS * second;
        let arrived = spans.partition_point(|&(_, end)| end + TICK <= now);
        workers.add(spans.drain(..arrived).as_slice());
        workers.likely_tail(now).is_some_and(|tail| tail > 70 * MS)
    });
    over.skip(5).filter(|&over| over).count()
}

#[test]
fn a_full_pool_of_workers_shows_in_its_spans_and_a_busy_one_does_not() {
    for (size, rate) in [(1, 40.0), (2, 85.0), (32, 1700.0), (200, 11_000.0)] {
        assert_eq!(saturated_seconds(size, rate), 20, "{size}, {rate}");
    }
    for (size, rate) in [(1, 10.0), (2, 35.0), (32, 1400.0), (999, 30.0), (999, 11_000.0)] {
        assert_eq!(saturated_seconds(size, rate), 0, "{size}, {rate}");
    }
}

#[test]
fn a_few_requests_that_are_late_at_the_port_show_and_throttle_nobody() {
    for (seed, rate) in [(1, 40.0), (2, 400.0)] {
        let mut world = World::new(seed, rate);
        let job = world.add(CPU, 0.0);
        world.queued_share = Some(0.002);
        assert!(world.run(60.0)[&job] > 0.99);
        assert_eq!(world.controller.residents()[0].recurring, None);
        world.queued_share = Some(0.02);
        world.run(60.0);
        assert!(world.controller.residents()[0].recurring.is_some());
    }
}

#[test]
fn sure_and_suspected_requests_are_pooled_together() {
    let doubt = |queued_share| {
        let mut world = World::new(1, 200.0);
        world.queued_share = Some(queued_share);
        for _ in 0..30 {
            world.port.suspects = 1;
            world.run(0.1);
            world.port.suspects = 0;
            world.run(0.9);
        }
        world.controller.residents()[0].doubt
    };
    assert_eq!((doubt(0.0), doubt(0.006)), (None, Some(Doubt::Overdue)));
}

#[test]
fn a_plain_breach_at_the_port_sets_off_the_floor() {
    let mut world = World::new(1, 200.0);
    world.queued_share = Some(0.2);
    world.run(3.0);
    assert_eq!(world.controller.throttle(), Throttle::Floor);
    world.run(3.0);
    assert!(matches!(world.tail(), Tail::Measured { recent, .. } if recent > 1.9));
}

#[test]
fn what_cannot_be_timed_is_a_doubt_and_throttles_nobody() {
    let mut world = World::new(1, 200.0);
    let job = world.add(CPU, 0.0);
    let doubt_after = |world: &mut World, seconds| {
        assert!(world.run(seconds)[&job] > 0.99);
        world.controller.residents()[0].doubt
    };
    world.port.untimed = true;
    assert_eq!(doubt_after(&mut world, 10.0), None);
    world.port.overdue = 1;
    assert_eq!(doubt_after(&mut world, 3.0), Some(Doubt::Overdue));
    (world.port.overdue, world.median, world.delay) = (0, 0.01, 8 * MS + MS / 2);
    assert_eq!(doubt_after(&mut world, 20.0), Some(Doubt::TooClose));
    (world.port.untimed, world.port.stuck_for) = (false, 3000 * MS);
    assert_eq!(doubt_after(&mut world, 7.0), None);
    world.port.likely_tail = Some(TARGET.latency * 2);
    assert_eq!(doubt_after(&mut world, 2.0), Some(Doubt::Saturated));
    world.rate = 0.0;
    assert_eq!(doubt_after(&mut world, 4.0), Some(Doubt::Unanswered));
}
