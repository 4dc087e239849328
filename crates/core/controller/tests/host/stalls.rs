//! Which pauses in a reply count against a promise, from the packets' headers on.

use std::time::Duration;

use rand::{RngExt, SeedableRng, rngs::SmallRng};
use tailbound_controller::TICK;
use tailbound_requests::{Exchanges, Pairing, Segment, Stall};
use tailbound_wire::Throttle;

use crate::world::{CPU, TARGET, World};

const MS: Duration = Duration::from_millis(1);
const START: Duration = Duration::from_secs(1_800_000_000);
const SECONDS: u32 = 10;

/// For each packet of a reply: when it leaves and when the latest acknowledgement came, in
/// milliseconds after the request, and its bytes.
type Reply = &'static [(u32, u32, u32)];

const WHOLE: Reply = &[(1, 0, 300)];
const NAGLE: Reply = &[(1, 0, 150), (42, 42, 150)];

#[derive(Default)]
struct Traffic {
    packets: Vec<(Duration, Segment)>,
    spans: Vec<(Duration, Duration)>,
    clients: u32,
}

fn segment(client: u32, outgoing: bool, sequence: u32, clock: u32) -> Segment {
    let mut headers = [0; 52];
    let mut put = |at: usize, bytes: &[u8]| headers[at..at + bytes.len()].copy_from_slice(bytes);
    put(0, &[0x45, 0, 0, 200]);
    put(if outgoing { 16 } else { 12 }, &client.to_be_bytes());
    put(24, &sequence.to_be_bytes());
    put(32, &[0x80, 0x18]);
    put(40, &[1, 1, 8, 10]);
    put(if outgoing { 48 } else { 44 }, &clock.to_be_bytes());
    Segment::parse(&headers, outgoing).unwrap()
}

impl Traffic {
    /// Adds requests that each have a connection to themselves, and a span of 1 ms or none.
    fn with(mut self, rate: u32, reply: Reply, traced: bool) -> Self {
        let mut random = SmallRng::seed_from_u64(self.clients.into());
        for _ in 0..rate * SECONDS {
            self.clients += 1;
            let asked = START + (1000 * MS * SECONDS).mul_f64(random.random());
            let (clock, mut sequence): (u32, u32) = random.random();
            self.packets.push((asked, segment(self.clients, false, 0, clock)));
            for &(leaves, acknowledged, bytes) in reply {
                let packet =
                    segment(self.clients, true, sequence, clock.wrapping_add(acknowledged));
                self.packets.push((asked + leaves * MS, packet));
                sequence = sequence.wrapping_add(bytes);
            }
            self.spans.extend(traced.then_some((asked, asked + MS)));
        }
        self
    }

    /// Adds spans of work that does not come through the port.
    fn with_consumer(mut self, rate: u32) -> Self {
        let starts = (0..rate * SECONDS).map(|count| START + 1000 * MS * count / rate);
        self.spans.extend(starts.map(|start| (start, start + MS)));
        self
    }

    /// The stalls in a second.
    fn stall_rate(self) -> f64 {
        self.follow().0
    }

    /// Also says whether they were in doubt in the last second of traffic. No request may be found
    /// late otherwise, as that would throttle.
    fn follow(mut self) -> (f64, bool) {
        self.packets.sort_by_key(|&(at, _)| at);
        self.spans.sort_by_key(|&(_, end)| end);
        let (mut exchanges, mut pairing) = (Exchanges::default(), Pairing::new(TARGET.latency));
        let (mut stalls, mut in_doubt) = (Vec::new(), false);
        for now in (0..10 * (SECONDS + 5)).map(|tick| START + TICK * tick) {
            let seen = self.packets.partition_point(|&(at, _)| at <= now);
            let ended = self.packets.drain(..seen).filter_map(|(at, it)| exchanges.follow(at, &it));
            ended.for_each(|exchange| pairing.add(exchange));
            exchanges.stalls.take_new().into_iter().for_each(|exchange| pairing.defer(exchange));
            let arrived = self.spans.partition_point(|&(_, end)| end + TICK <= now);
            let paired = pairing.settle(now, self.spans.drain(..arrived).as_slice());
            assert!(paired.requests.iter().all(|request| request.took <= TARGET.latency));
            stalls.extend(exchanges.stalls.settle(now, &paired.requests));
            in_doubt |= paired.stalls_in_doubt && (now - START).as_secs() + 1 == u64::from(SECONDS);
            exchanges.sweep(now);
        }
        assert!(stalls.iter().all(|stall| *stall == Stall { first: MS, whole: 42 * MS }));
        (stalls.len() as f64 / f64::from(SECONDS), in_doubt)
    }
}

#[test]
fn a_body_that_waits_for_the_acknowledgement_of_its_headers_is_found() {
    for (whole, stalled, polls) in [(0, 40, 0), (0, 200, 20), (200, 6, 40), (3000, 90, 0)] {
        let traffic = Traffic::default().with(whole, WHOLE, true).with(stalled, NAGLE, true);
        let (rate, in_doubt) = traffic.with(polls, &[(700, 0, 300)], false).follow();
        let found = rate / f64::from(stalled);
        assert!((0.85..=1.0).contains(&found) && !in_doubt, "{whole}, {stalled}, {polls}: {found}");
    }
}

#[test]
fn streams_downloads_and_polls_that_pause_are_not_stalls() {
    let replies: [Reply; 5] = [
        // Events at the service's pace, and a long poll that sends its headers at once.
        &[(1, 0, 150), (42, 1, 50), (83, 42, 50)],
        &[(1, 0, 150), (42, 1, 50)],
        &[(1, 0, 150), (700, 42, 50)],
        // A stream whose first event was held back, and a download that waits for its reader.
        &[(1, 0, 150), (42, 42, 50), (1000, 82, 50)],
        &[(1, 0, 32_000), (42, 42, 32_000)],
    ];
    for reply in replies {
        assert_eq!(Traffic::default().with(50, reply, true).stall_rate(), 0.0, "{reply:?}");
    }
}

#[test]
fn stalls_without_spans_are_not_requests() {
    for rate in [0, 40, 2000] {
        let messages = Traffic::default().with(rate, WHOLE, true).with(50, NAGLE, false);
        assert_eq!(messages.stall_rate(), 0.0, "{rate}");
    }
}

#[test]
fn stalls_that_find_the_spans_of_other_work_are_in_doubt() {
    for (whole, stalled, consumed) in [(200, 20, 30), (200, 20, 3), (40, 2, 5), (2000, 50, 100)] {
        let traffic = Traffic::default().with(whole, WHOLE, true).with(stalled, NAGLE, false);
        let (rate, in_doubt) = traffic.with_consumer(consumed).follow();
        assert!(rate > 0.0 && in_doubt, "{whole}, {stalled}, {consumed}: {rate}");
    }
}

#[test]
fn stalls_in_doubt_put_the_promise_at_risk_and_do_not_break_it() {
    let mut world = World::new(1, 40.0);
    world.port.stalls = vec![Stall { first: MS, whole: 42 * MS }; 4];
    for in_doubt in [true, false] {
        world.port.stalls_in_doubt = in_doubt;
        world.run(20.0);
        assert_eq!(world.controller.residents()[0].recurring.map(|it| it.sure), Some(!in_doubt));
    }
}

#[test]
fn stalls_past_the_target_break_the_promise_and_throttle_nobody() {
    let mut world = World::new(1, 40.0);
    let job = world.add(CPU, 0.0);
    let mut habit_after = |seconds, each_tick, whole| {
        world.port.stalls = vec![Stall { first: MS, whole }; each_tick];
        assert!(world.run(seconds)[&job] > 0.99);
        assert_eq!(world.controller.throttle(), Throttle::None);
        world.controller.residents()[0].recurring.map(|habit| (habit.stalled, habit.sure))
    };
    assert_eq!(habit_after(70.0, 4, TARGET.latency), None);
    assert_eq!(habit_after(3.0, 4, 42 * MS), Some((true, false)));
    assert_eq!(habit_after(4.0, 4, 42 * MS), Some((true, true)));
    assert_eq!(habit_after(60.0, 1, 42 * MS), Some((true, true)));
    assert_eq!(habit_after(8.0, 0, 42 * MS), None);
}

#[test]
fn a_few_stalls_are_pooled() {
    let mut world = World::new(1, 100.0);
    for _ in 0..40 {
        world.port.stalls = vec![Stall { first: MS, whole: 42 * MS }; 2];
        world.run(0.1);
        world.port.stalls.clear();
        world.run(0.9);
    }
    assert!(world.controller.residents()[0].recurring.is_some_and(|it| it.stalled && it.sure));
}
