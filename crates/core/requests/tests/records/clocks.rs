//! Whose time a wait is: the service's, or the client's.

use crate::{
    connections::{GET, OK},
    http2::PREFACE,
    protocols::frame,
    wire::{ACK, FIN, RST, Wire},
};

const FAILURE: &str = "HTTP/1.1 500 No\r\nContent-Length: 0\r\n\r\n";

/// An upload of which half has come, and has left the service's window at `window`.
fn uploading(window: u16) -> Wire {
    let mut wire = Wire::open();
    wire.ask(0, "POST / HTTP/1.1\r\nContent-Length: 100000\r\n\r\n").acknowledge(0, true, u16::MAX);
    wire.ask(1, [0; 50_000]).acknowledge(1, true, window);
    wire
}

#[test]
fn an_upload_counts_the_time_for_which_the_service_left_it_no_room() {
    let took = |window| {
        let mut wire = uploading(window);
        let is_overdue = !wire.take(200).overdue.is_empty();
        wire.acknowledge(301, true, u16::MAX).ask(500, [0; 50_000]).reply(502, OK);
        (is_overdue, wire.requests(600))
    };
    assert_eq!(took(0), (true, "302".into()));
    assert_eq!(took(700), (true, "302".into()));
    assert_eq!(took(u16::MAX), (false, "2".into()));
}

#[test]
fn an_upload_that_the_service_never_takes_fails() {
    assert_eq!(uploading(0).requests(10_001), "10000?");
    assert_eq!(uploading(0).flag(2001, false, RST).requests(3000), "2000?");
    assert_eq!(uploading(0).flag(2001, true, RST).requests(3000), "2000!");
    assert_eq!(uploading(u16::MAX).flag(2001, false, RST).requests(3000), "");
    // It may have crashed, or have tired of a slow client.
    assert_eq!(uploading(u16::MAX).flag(2001, true, RST).requests(3000), "~");
}

#[test]
fn a_slow_upload_with_a_long_head_is_not_overdue() {
    let mut wire = Wire::open();
    wire.obeys = true;
    let cookie = "c".repeat(3000);
    wire.ask(0, format!("POST / HTTP/1.1\r\nCookie: {cookie}\r\nContent-Length: 2\r\n\r\n"));
    assert!(wire.take(300).overdue.is_empty());
    assert_eq!(wire.ask(400, "hi").reply(401, OK).requests(500), "1");
}

#[test]
fn the_wait_for_a_100_continue_counts() {
    let asking = || {
        let mut wire = Wire::open();
        wire.ask(0, "PUT / HTTP/1.1\r\nExpect: 100-continue\r\nContent-Length: 2\r\n\r\n");
        wire
    };
    let word = "HTTP/1.1 100 Continue\r\n\r\n";
    assert_eq!(asking().reply(300, word).ask(700, "hi").reply(702, OK).requests(999), "302");
    // The client tires of waiting, and sends its body anyway.
    assert_eq!(asking().ask(500, "hi").reply(600, word).reply(602, OK).requests(999), "602");
}

#[test]
fn the_wait_for_what_postgres_is_asked_to_flush_counts() {
    let flushed = || {
        let mut wire = Wire::open();
        wire.ask(0, b"\0\0\0\x09\0\x03\0\0\0").reply(0, b"Z\0\0\0\x05I");
        wire.ask(1000, b"B\0\0\0\x04E\0\0\0\x04H\0\0\0\x04").reply(1001, b"2\0\0\0\x04");
        wire
    };
    assert_eq!(flushed().take(1100).overdue.len(), 1);
    let mut wire = flushed();
    wire.reply(1300, b"C\0\0\0\x04").ask(1900, b"S\0\0\0\x04").reply(1902, b"Z\0\0\0\x05I");
    assert_eq!(wire.requests(2000), "302");
}

/// A reply of which more than half has left.
fn downloading(has_timestamps: bool) -> Wire {
    let mut wire = Wire::open();
    wire.has_timestamps = has_timestamps;
    wire.ask(0, GET).reply(2, "HTTP/1.1 200 OK\r\nContent-Length: 90000\r\n\r\n");
    wire.reply(3, [0; 50_000]);
    wire
}

#[test]
fn a_large_reply_that_hangs_fails_unless_its_client_stopped_reading() {
    assert_eq!(downloading(true).flag(400, false, FIN | ACK).requests(999), "400?");
    assert_eq!(downloading(true).flag(3000, false, RST).requests(3999), "3000?");
    assert_eq!(downloading(true).requests(10_003), "10003?");
    assert_eq!(downloading(true).take(2500).overdue.len(), 1);
    // A reset is also what a client sends that has not read all.
    assert_eq!(downloading(true).flag(400, false, RST).requests(999), "~");
    assert_eq!(downloading(true).acknowledge(4, false, 0).flag(400, false, RST).requests(999), "3");
    assert_eq!(downloading(true).acknowledge(4, false, 0).requests(20_000), "3");
}

#[test]
fn the_wait_before_the_last_of_a_window_is_filled_is_the_readers() {
    let mut wire = downloading(true);
    assert_eq!(wire.reply(210, [0; 500]).acknowledge(210, false, 0).requests(20_000), "3");
}

#[test]
fn a_services_long_pause_counts_even_after_its_client_has_been_slow() {
    let slow = |until| {
        let mut wire = downloading(true);
        wire.acknowledge(3, false, 0).take_overdue(until - 1);
        (wire.windows[0], wire.clock) = (u16::MAX, until);
        wire.reply(until, [0; 20_000]);
        wire
    };
    assert_eq!(slow(30).reply(430, [0; 20_000]).requests(999), "403");
    assert_eq!(slow(2000).requests(20_000), "18003?");
}

#[test]
fn large_pieces_that_follow_delayed_acknowledgements_are_not_good() {
    let mut wire = Wire::open();
    wire.ask(0, GET)
        .reply(1, "HTTP/1.1 200 OK\r\nContent-Length: 192000\r\n\r\n")
        .reply(1, [0; 48_000]);
    for at in (1..10).map(|piece| 1 + 41 * piece) {
        wire.clock = at - 1;
        wire.reply(at, [0; 16_000]);
    }
    assert_eq!(wire.requests(999), "~");
}

#[test]
fn pauses_that_end_near_a_delayed_acknowledgement_are_the_services() {
    for pause in [41, 50] {
        let mut wire = downloading(true);
        wire.reply(4, [0; 38_800]);
        for piece in 1..=12 {
            wire.clock = if piece == 1 { 4 } else { 4 + pause * (piece - 1) + 40 };
            wire.reply(4 + pause * piece, [0; 100]);
        }
        assert_eq!(wire.requests(999), (4 + 12 * pause).to_string());
    }
}

#[test]
fn a_reply_is_not_overdue_while_its_first_packets_are_on_their_way() {
    let mut wire = Wire::open();
    wire.ask(0, GET)
        .reply(1, "HTTP/1.1 200 OK\r\nContent-Length: 20000\r\n\r\n")
        .reply(1, [0; 14_480]);
    assert!(wire.take(200).overdue.is_empty());
    wire.clock = 301;
    assert_eq!(wire.reply(301, [0; 5520]).requests(999), "1");
}

#[test]
fn a_long_or_narrow_way_is_not_the_services_time() {
    let http1 = [&b"HTTP/1.1 200 OK\r\nContent-Length: 300000\r\n\r\n"[..], &[0; 300_000]].concat();
    let http2 =
        [frame(1, 4, 1, b"\x88"), frame(0, 0, 1, &[9; 16_384]).repeat(18), frame(0, 1, 1, b"x")];
    let room = [frame(4, 0, 0, &[0, 4, 1, 0, 0, 0]), frame(8, 0, 0, &[1, 0, 0, 0])].concat();
    let asking = [PREFACE, &room, &frame(1, 5, 1, b"\x82\x84")].concat();
    for (request, reply) in [(GET.as_bytes(), &http1), (&asking, &http2.concat())] {
        // Ten full packets for each round trip, or two every 2 ms.
        for (packets, gap, most) in [(10, 40, 0), (2, 2, 25)] {
            let mut wire = Wire::open();
            (wire.packet, wire.copied) = (1448, 1448);
            wire.ask(0, request);
            for (at, burst) in (0..).step_by(gap).zip(reply.chunks(packets * 1448)) {
                wire.clock = at;
                wire.reply(at, burst);
            }
            let took: u32 = wire.requests(9999).parse().unwrap();
            assert!(took <= most, "{took} ms with gaps of {gap}");
        }
    }
}

#[test]
fn a_reply_that_its_service_writes_slowly_is_not_put_down_to_the_way() {
    let reply = [&b"HTTP/1.1 200 OK\r\nContent-Length: 300000\r\n\r\n"[..], &[0; 300_000]].concat();
    let (mut wire, mut rest) = (Wire::open(), &reply[..]);
    (wire.packet, wire.copied) = (1448, 1448);
    wire.ask(0, GET);
    // Nagle's algorithm lets one packet that is not full go in each round trip, here of 20 ms.
    for at in (0..400).step_by(2) {
        let written = rest.len().min(if at % 20 == 0 { 3000 } else { 2 * 1448 });
        wire.clock = at;
        wire.reply(at, rest.split_off(..written).unwrap());
    }
    assert_eq!(wire.requests(9999), "~");
}

#[test]
fn without_timestamps_a_pause_may_be_the_clients_only_if_its_acknowledgement_ends_it() {
    let took =
        |at| downloading(false).acknowledge(at, false, 999).reply(400, [0; 40_000]).requests(999);
    assert_eq!([took(4), took(400)], ["400", "~"]);
}

#[test]
fn a_reply_to_a_client_that_closed_in_time_counts_only_if_it_is_taken() {
    let closed = || {
        let mut wire = Wire::open();
        wire.ask(0, GET).flag(10, false, FIN);
        wire
    };
    let mut wire = closed();
    assert_eq!(wire.reply(11, FAILURE).flag(11, true, FIN).requests(20), "");
    assert_eq!(wire.flag(90, false, RST).requests(999), "");
    assert_eq!(closed().reply(11, FAILURE).flag(11, true, FIN).requests(999), "11!");
    let mut wire = closed();
    assert!(wire.take(200).overdue.is_empty());
    assert_eq!(wire.reply(300, OK).flag(300, false, RST).requests(999), "");
    let never_answered = closed().take(20_000).exchanges;
    assert!(matches!(never_answered[..], [it] if it.outcome == tailbound_requests::Outcome::Left));
}

#[test]
fn a_stall_is_seen_where_clients_close_their_side_and_wait() {
    let mut wire = Wire::open();
    assert_eq!(wire.ask(0, GET).flag(0, false, FIN).reply(2, OK).requests(999), "2");
    wire.reopen(1000).ask(1000, GET).flag(1000, false, FIN);
    assert_eq!(wire.take(1200).overdue.len(), 1);
    assert_eq!(wire.reply(8000, OK).flag(8000, false, RST).requests(9999), "7000");
}

#[test]
fn one_client_that_closed_its_side_and_waited_does_not_speak_for_those_that_leave() {
    let leavers = |after| {
        let mut wire = Wire::open();
        assert_eq!(wire.ask(0, GET).flag(0, false, FIN).reply(2, OK).requests(999), "2");
        Vec::from_iter((1000..40_000).step_by(1000).map(|at| {
            assert_eq!(wire.reopen(at).ask(at, GET).reply(at, OK).requests(at), "0");
            wire.reopen(at).ask(at, GET).flag(at + after, false, FIN);
            wire.reply(at + 300, OK).flag(at + 300, false, RST).requests(at + 999)
        }))
    };
    assert_eq!(leavers(20).concat(), "");
    // These look like it, and may have waited.
    assert_eq!(leavers(0).concat(), format!("300{}", "~".repeat(38)));
}

#[test]
fn a_stall_is_not_dropped_before_any_client_that_closes_its_side_has_been_answered() {
    let mut wire = Wire::open();
    wire.ask(0, GET).flag(0, false, FIN).reply(800, OK).flag(800, false, RST);
    assert_eq!(wire.requests(999), "~");
}

#[test]
fn clients_that_are_known_to_wait_are_not_forgotten_when_only_their_route_stalls() {
    let mut wire = Wire::open();
    for at in (0..20_000).step_by(1000) {
        wire.reopen(at).ask(at, GET).flag(at, false, FIN);
        assert_eq!(wire.reply(at + 2, OK).requests(at + 999), "2");
    }
    let stalled = (20_000..80_000).step_by(1000).map(|at| {
        assert_eq!(wire.reopen(at).ask(at, GET).reply(at, OK).requests(at), "0");
        wire.reopen(at).ask(at, GET).flag(at, false, FIN);
        wire.reply(at + 300, OK).flag(at + 300, false, RST).requests(at + 999)
    });
    assert_eq!(String::from_iter(stalled), "300".repeat(16) + &"~".repeat(44));
}

#[test]
fn a_long_stall_is_seen_to_its_end_where_clients_close_their_side_and_wait() {
    let mut wire = Wire::open();
    assert_eq!(wire.ask(0, GET).flag(0, false, FIN).reply(2, OK).requests(999), "2");
    for at in (1000..40_000).step_by(1000) {
        wire.reopen(at).ask(at, GET).flag(at, false, FIN);
        assert_eq!(wire.reply(at + 800, OK).flag(at + 800, false, RST).requests(at + 999), "800");
    }
}
