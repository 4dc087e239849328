//! Requests that end otherwise than with an answer, and packets that come otherwise than once and in order.

use rand::{RngExt, SeedableRng, rngs::SmallRng};
use tailbound_model::{Measure, Quantile, Target};
use tailbound_requests::{CHECK_HOP_LIMIT, Meter, Outcome, Segment};
use tailbound_wire::Caveat;

use crate::wire::{ACK, FIN, LIMIT, MS, RST, START, SYN, Wire};

pub const GET: &str = "GET / HTTP/1.1\r\n\r\n";
pub const OK: &str = "HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\nok";

#[test]
fn a_wait_to_be_accepted_counts_with_the_request_that_follows() {
    let knocking = || {
        let mut wire = Wire::old();
        wire.flag(0, false, SYN).flag(1000, false, SYN).flag(1000, true, SYN);
        wire
    };
    assert_eq!(knocking().ask(1020, GET).reply(1022, OK).requests(1100), "1002");
    assert_eq!(knocking().ask(5000, GET).reply(5002, OK).requests(5100), "2");
    assert_eq!(Wire::old().flag(0, false, SYN).requests(10_000), "10000?");
    let mut wire = Wire::old();
    wire.flag(0, false, SYN).sequences[0] -= 1000;
    assert_eq!(wire.flag(3000, false, SYN).flag(3000, true, SYN).requests(3100), "3000?");
}

#[test]
fn refusals_count_once_the_task_has_listened_unless_they_are_of_its_health_check() {
    let refused = |wire: &mut Wire, hop_limit| {
        wire.sequences[0] -= 1000;
        wire.hop_limit = hop_limit;
        wire.flag(100, false, SYN).flag(100, true, RST).requests(200)
    };
    assert_eq!(refused(&mut Wire::old(), 64), "");
    assert_eq!(refused(&mut Wire::open(), 64), "0!");
    assert_eq!(refused(&mut Wire::open(), CHECK_HOP_LIMIT), "");
    assert_eq!(Wire::open().flag(1, true, FIN).ask(2, GET).flag(2, true, RST).requests(9), "0!");
}

#[test]
fn a_request_that_is_dropped_fails_and_one_that_crosses_an_idle_close_is_unknown() {
    assert_eq!(Wire::open().ask(1, GET).flag(4, true, RST).requests(9), "3!");
    assert_eq!(Wire::open().ask(1, GET).reply(2, &OK[..39]).flag(4, true, FIN).requests(9), "3!");
    for (flag, counted) in [(FIN, "1 ~"), (RST, "1 0!")] {
        let mut wire = Wire::open();
        wire.ask(1, GET).reply(2, OK).flag(90, true, flag);
        assert_eq!(wire.ask(91, GET).requests(900), counted);
    }
    assert_eq!(Wire::open().flag(1, true, FIN).ask(2, GET).requests(900), "0!");
    let mut wire = Wire::open();
    wire.ask(1, "get a\r\n").reply(2, "END\r\n").flag(90, true, FIN);
    assert_eq!(wire.ask(91, "quit\r\n").requests(900), "1");
}

#[test]
fn a_client_that_leaves_counts_only_after_the_target() {
    assert_eq!(Wire::open().ask(0, GET).flag(80, false, FIN).reply(500, OK).requests(900), "80?");
    assert_eq!(Wire::open().ask(0, GET).flag(20, false, RST).requests(900), "");
    assert_eq!(Wire::open().ask(0, GET).flag(0, false, FIN).reply(70, OK).requests(900), "70");
}

#[test]
fn a_request_that_its_client_left_is_told_of_once_whatever_the_service_does_next() {
    let left = |flag| {
        let mut wire = Wire::open();
        wire.ask(0, GET).flag(20, false, flag);
        wire
    };
    let told = |wire: &mut Wire, at| {
        let traffic = wire.take(at);
        let left = traffic.exchanges.iter().filter(|it| it.outcome == Outcome::Left).count();
        [left as u64, traffic.still_unsure, traffic.unknown]
    };
    assert_eq!(told(&mut left(RST), 900), [1, 0, 0]);
    assert_eq!(told(left(FIN).flag(21, true, FIN), 900), [1, 0, 0]);
    for answered in [30, 300] {
        let mut wire = left(FIN);
        wire.reply(answered, OK).flag(answered, false, RST);
        assert_eq!(told(&mut wire, 900), [1, 0, 0]);
    }
    let mut hung = left(FIN);
    let ticks = [30, 900, 10_100, 10_200].map(|at| told(&mut hung, at));
    assert_eq!(ticks, [[0, 1, 0], [0, 1, 0], [1, 0, 0], [0, 0, 0]]);
    // The client has read the status, and the service closes in turn.
    let mut wire = Wire::open();
    wire.ask(0, GET).reply(5, &OK[..OK.len() - 2]).flag(6, false, FIN).flag(7, true, FIN);
    assert_eq!(told(&mut wire, 900), [1, 0, 0]);
    // A probe that only connects has asked nothing.
    assert_eq!(told(Wire::open().flag(1, false, FIN).flag(2, false, RST), 900), [0, 0, 0]);
}

#[test]
fn a_wait_at_a_full_backlog_is_not_taken_for_a_long_poll() {
    let caveats = |slow: fn(&mut Wire, u32)| {
        let mut wire = Wire::open();
        (0..50).for_each(|at| _ = wire.ask(at, GET).reply(at, OK));
        for at in [100, 2000, 4000] {
            wire.client_port += 1;
            slow(wire.flag(at, false, SYN), at);
        }
        let target = Target { quantile: Quantile::P99, latency: LIMIT };
        let (mut meter, now) = (Meter::new(&[target], Measure::Requests), START + 15_000 * MS);
        meter.settle(crate::meter::clocks(now), Some(wire.take(15_000)), &[]);
        meter.review(now).1
    };
    let polls = caveats(|it, at| _ = it.flag(at, true, SYN).ask(at, GET).reply(at + 1100, OK));
    assert_eq!(polls, [Caveat::LongPolls]);
    assert_eq!(caveats(|_never_accepted, _| {}), []);
    let accepted_late = |wire: &mut Wire, at| {
        let at = at + 1100;
        wire.flag(at, false, SYN).flag(at, true, SYN).ask(at, GET).reply(at + 1, OK);
    };
    assert_eq!(caveats(accepted_late), []);
}

#[test]
fn a_client_that_leaves_once_it_has_the_status_has_had_its_answer() {
    let told = |status: &str| {
        let mut wire = Wire::open();
        wire.ask(0, GET).reply(2, OK[..38].replace("200", status));
        wire
    };
    let closes = |status, rest| {
        told(status).flag(3, false, FIN).reply(rest, "ok").flag(rest, false, RST).requests(900)
    };
    assert_eq!([closes("200", 4), closes("500", 4), closes("200", 400)], ["4", "4!", "~"]);
    assert_eq!(["200", "500"].map(|it| told(it).flag(3, false, RST).requests(900)), ["", "2!"]);
}

#[test]
fn an_overdue_request_is_told_of_at_once_and_counted_once() {
    let mut wire = Wire::open();
    wire.ask(0, GET);
    assert!(wire.take(40).overdue.is_empty());
    let told =
        (1..=20).map(|tick| wire.take(100 * tick)).filter(|it| it.stuck && it.overdue.len() == 1);
    assert_eq!(told.count(), 5);
    assert_eq!(wire.requests(10_000), "10000?");
    assert_eq!(wire.reply(30_000, OK).ask(30_001, GET).reply(30_003, OK).requests(30_100), "2");
}

#[test]
fn packets_that_overtake_a_lost_one_wait_for_it() {
    let mut wire = Wire::open();
    let first = wire.sequences[0];
    wire.sequences[0] += 5;
    wire.ask(0, &GET[5..]).sequences[0] = first;
    assert_eq!(wire.ask(200, &GET[..5]).reply(203, OK).requests(300), "3");
}

#[test]
fn a_reply_that_waits_for_an_acknowledgement_is_marked() {
    let paused = |acknowledged| {
        let mut wire = Wire::open();
        wire.ask(10, GET).reply(11, &OK[..38]).clock = acknowledged;
        wire.reply(52, &OK[38..]).take(99).exchanges[0].nagle
    };
    assert_eq!([paused(52), paused(11)], [true, false]);
}

#[test]
fn damaged_traffic_of_any_protocol_is_survived_and_leaves_nothing_waiting() {
    let mut random = SmallRng::seed_from_u64(1);
    let samples = [crate::protocols::samples(), crate::tls::samples()].concat();
    for _ in 0..30_000 {
        let (mut wire, script) = (Wire::open(), &samples[random.random_range(..samples.len())]);
        (wire.packet, wire.copied) = (random.random_range(5..200), random.random_range(0..400));
        for (at, (outgoing, bytes)) in (0..).zip(script.iter().cycle().take(2 * script.len())) {
            let mut bytes = bytes.clone();
            for _ in 0..random.random_range(0..3) {
                let place = random.random_range(..bytes.len());
                bytes[place] = random.random();
            }
            if *outgoing {
                wire.reply(at, bytes)
            } else {
                wire.ask(at, bytes)
            };
        }
        wire.flag(100, true, RST).take(100);
        let after = wire.take(20_000);
        assert!(after.exchanges.is_empty() && after.overdue.is_empty());
    }
    for _ in 0..300_000 {
        let bytes: Vec<u8> = (0..random.random_range(1..90)).map(|_| random.random()).collect();
        assert!(Segment::parse(&bytes, bytes.len(), true).is_none() || bytes.len() >= 20);
    }
}

#[test]
fn a_connection_that_this_machine_opens_from_a_watched_port_carries_no_requests() {
    let mut wire = Wire::old();
    wire.flag(0, true, SYN).flag(0, false, SYN | ACK).sequences[0] += 1;
    assert_eq!(wire.reply(1, GET).ask(2, OK).flag(3, true, FIN).requests(20_000), "");
    wire.sequences[0] += 1000;
    wire.flag(21_000, false, SYN).flag(21_000, true, SYN);
    assert_eq!(wire.ask(21_001, GET).reply(21_003, OK).requests(22_000), "2");
}

#[test]
fn a_task_that_is_published_and_never_listens_has_refused_its_clients() {
    let mut wire = Wire::old();
    let refuse = |wire: &mut Wire, at| {
        wire.client_port += 1;
        wire.flag(at, false, SYN).flag(at, true, RST).requests(at + 9)
    };
    assert_eq!(refuse(&mut wire, 0), "");
    wire.ports.publish(crate::wire::START);
    assert_eq!([refuse(&mut wire, 1000), refuse(&mut wire, 61_000)], ["~", "0!"]);
}

#[test]
fn a_pipeline_that_never_runs_empty_is_not_timed_too_short_after_a_gap() {
    // Each reply takes 20 ms, and the client sends a request for each.
    let go_on = |wire: &mut Wire, turns: std::ops::Range<u32>| {
        let end = 20 * turns.end;
        turns.for_each(|turn| _ = wire.ask(20 * turn, GET).reply(20 * turn + 20, OK));
        wire.requests(end)
    };
    for (ahead, before, after) in [(0, "20", "20"), (3, "80", "~")] {
        for is_restart in [true, false] {
            let mut wire = Wire::open();
            (0..ahead).for_each(|_| _ = wire.ask(0, GET));
            assert!(go_on(&mut wire, 0..40).ends_with(before));
            let legacy = wire.ports.legacy();
            wire.ports.lose_packets(crate::wire::START);
            if is_restart {
                wire.ports = Wire::old().ports;
                wire.ports.inherit(legacy);
            }
            assert_eq!(go_on(&mut wire, 40..80), [after; 40].join(" "));
            (0..ahead).for_each(|_| _ = wire.reply(1601, OK));
            wire.requests(1602);
            assert_eq!(go_on(&mut wire, 90..92), "20 20");
        }
    }
}

#[test]
fn a_refused_check_is_no_request() {
    let mut wire = Wire::old();
    wire.ports.publish(crate::wire::START);
    wire.hop_limit = tailbound_requests::CHECK_HOP_LIMIT;
    let traffic = wire.flag(61_000, false, SYN).flag(61_000, true, RST).take(61_009);
    assert_eq!((traffic.exchanges.len(), traffic.unknown), (0, 0));
}

#[test]
fn an_answered_check_is_counted_apart_from_the_requests() {
    let mut wire = Wire::old();
    wire.hop_limit = CHECK_HOP_LIMIT;
    wire.reopen(0).ask(1, GET).reply(2, OK);
    wire.reopen(10).ask(11, GET).reply(12, "HTTP/1.1 503 No\r\nContent-Length: 0\r\n\r\n");
    let traffic = wire.take(99);
    assert_eq!((traffic.exchanges.len(), traffic.checks, traffic.failed_checks), (0, 2, 1));
}
