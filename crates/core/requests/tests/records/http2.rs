//! HTTP/2's upgrades, streams, windows and tables.

use crate::{
    connections::GET,
    protocols::frame,
    wire::{FIN, MS, START, Wire},
};

pub const PREFACE: &[u8] = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n";
/// `POST /a/b` of gRPC's type, and the same by the entries that this makes.
pub const CALL: &[u8] = b"\x83\x44\x04/a/b\x5f\x10application/grpc";
const CALL_AGAIN: &[u8] = b"\x83\xbf\xbe";

pub fn message(length: usize) -> Vec<u8> {
    [&[0][..], &(length as u32).to_be_bytes(), &vec![7; length]].concat()
}

fn call(stream: u8, headers: &[u8], flags: u8) -> Vec<u8> {
    [frame(1, 4, stream, headers), frame(0, flags, stream, &message(3))].concat()
}

fn called(flags: u8) -> Wire {
    let mut wire = Wire::open();
    wire.obeys = true;
    wire.ask(0, [PREFACE, &call(1, CALL, flags)].concat());
    wire
}

#[test]
fn a_request_that_upgrades_is_answered_on_the_first_stream() {
    let mut wire = Wire::open();
    let switch = b"HTTP/1.1 101 Switching\r\nUpgrade: h2c\r\n\r\n";
    wire.ask(0, GET).reply(1, [&switch[..], &frame(4, 0, 0, b"")].concat()).ask(2, PREFACE);
    wire.reply(300, frame(1, 5, 1, b"\x8e")).ask(400, frame(1, 5, 3, b"\x82\x84"));
    assert_eq!(wire.reply(402, frame(1, 5, 3, b"\x88")).requests(999), "300! 2");
}

#[test]
fn a_streams_first_message_answers_it_however_many_frames_it_takes() {
    for split in [2, 16_384] {
        let (mut wire, first) = (called(1), message(20_000));
        wire.reply(1, [frame(1, 4, 1, b"\x88"), frame(0, 0, 1, &first[..split])].concat());
        wire.reply(3, frame(0, 0, 1, &first[split..])).reply(1000, frame(0, 0, 1, &message(1)));
        assert_eq!(wire.requests(2000), "3");
    }
}

#[test]
fn a_call_that_is_left_open_fails_if_its_client_gives_up_on_it() {
    let cancel = frame(3, 0, 1, &[0, 0, 0, 8]);
    assert_eq!(called(0).ask(1000, &cancel).requests(2000), "1000?");
    assert_eq!(called(0).ask(20, &cancel).requests(2000), "");
    // Its client may only be slow to send the rest.
    let mut wire = called(0);
    assert!(wire.take(500).overdue.is_empty());
    wire.ask(1000, frame(0, 1, 1, &message(3))).reply(1002, frame(1, 5, 1, b"\x88"));
    assert_eq!(wire.requests(2000), "2");
}

#[test]
fn a_client_that_streams_and_then_cancels_may_not_have_waited() {
    let streamed = || {
        let mut wire = called(0);
        wire.ask(10, frame(0, 0, 1, &message(3)));
        wire
    };
    let (cancel, end) = (frame(3, 0, 1, &[0, 0, 0, 8]), frame(0, 1, 1, b""));
    assert_eq!(streamed().ask(1000, &cancel).requests(2000), "~");
    assert_eq!(streamed().ask(20, end).ask(1020, &cancel).requests(2000), "1000?");
    assert_eq!(streamed().flag(12, true, crate::wire::RST).requests(2000), "2!");
}

#[test]
fn a_wait_for_room_is_the_time_of_the_side_that_gives_it() {
    let room = [frame(8, 0, 0, &[0, 1, 0, 0]), frame(8, 0, 1, &[0, 1, 0, 0])].concat();
    let window = frame(0, 0, 1, &[9; 13_107]).repeat(5);
    let asked = |flags| {
        let mut wire = Wire::open();
        wire.obeys = true;
        wire.ask(0, [PREFACE, &frame(1, flags, 1, b"\x83\x84")].concat());
        wire
    };
    let mut wire = asked(4);
    wire.ask(1, &window).reply(301, &room).ask(500, frame(0, 1, 1, b"x"));
    assert_eq!(wire.reply(502, frame(1, 5, 1, b"\x88")).requests(999), "302");
    let mut wire = asked(5);
    assert!(wire.reply(2, frame(1, 4, 1, b"\x88")).reply(2, &window).take(400).overdue.is_empty());
    assert_eq!(wire.ask(450, &room).reply(470, frame(0, 1, 1, b"x")).requests(999), "22");
}

#[test]
fn a_status_or_a_path_that_was_indexed_before_the_watch_is_not_guessed() {
    let answered = |wire: &mut Wire, stream, at, trailers: &[u8]| {
        wire.ask(at, call(stream, CALL_AGAIN, 1)).reply(at + 1, frame(1, 4, stream, b"\x88"));
        let reply = [frame(0, 0, stream, &message(1)), frame(1, 5, stream, trailers)];
        wire.reply(at + 1, reply.concat()).requests(at + 2)
    };
    let mut wire = Wire::old();
    wire.ask(0, call(1, CALL_AGAIN, 1)).reply(1, frame(1, 5, 1, b"\x88\xbf"));
    assert_eq!(wire.requests(2), "~");
    let usual = [3, 5, 7, 9, 11].map(|stream| answered(&mut wire, stream, stream.into(), b"\xbe"));
    assert_eq!(usual, ["~"; 5]);
    assert_eq!(answered(&mut wire, 13, 20, b"\xbf"), "~");

    let mut wire = Wire::excluding(&["a/b"]);
    assert!(wire.ask(0, call(1, CALL_AGAIN, 1)).take(400).overdue.is_empty());
    assert_eq!(wire.reply(500, frame(1, 5, 1, b"\x88")).requests(999), "~");
}

#[test]
fn tables_outlast_idleness_and_a_loss_of_other_connections_packets() {
    let mut wire = called(1);
    assert_eq!(wire.reply(1, frame(1, 5, 1, b"\x88\x40\x0bgrpc-status\x0214")).requests(9), "1!");
    let again = |wire: &mut Wire, stream, at| {
        wire.take(at);
        wire.ask(at, call(stream, CALL_AGAIN, 1)).reply(at + 1, frame(1, 5, stream, b"\x88\xbe"));
        wire.requests(at + 2)
    };
    assert_eq!(again(&mut wire, 3, 3_600_000), "1!");
    wire.ports.lose_packets(START + MS * 3_600_010);
    assert_eq!(again(&mut wire, 5, 3_600_020), "1!");
    wire.ports.lose_packets(START + MS * 3_600_030);
    wire.sequences[0] += 100;
    assert_eq!(again(&mut wire, 7, 3_600_040), "~");
}

#[test]
fn the_last_agents_tables_are_used_unless_an_entry_was_added_in_between() {
    const HEAD: &[u8] = b"\x88\x5f\x10application/grpc";
    let mut first = called(1);
    first.reply(1, [frame(1, 4, 1, HEAD), frame(1, 5, 1, b"\x40\x0bgrpc-status\x0214")].concat());
    let next = |stream, request: &[u8], took, reply: &[u8]| {
        let mut wire = Wire::excluding(&["c/d"]);
        wire.ports.inherit(first.ports.legacy());
        wire.ask(0, call(stream, request, 1)).reply(took, frame(1, 5, stream, reply)).requests(999)
    };
    assert_eq!(next(9, CALL_AGAIN, 1, b"\x88\xbf\xbe"), "1!");
    assert_eq!(next(9, CALL_AGAIN, 400, b"\x88"), "400");
    // Another status, and another path, have moved the rest. Or it is a later connection.
    assert_eq!(next(9, CALL_AGAIN, 1, b"\x88\xc0\xbe"), "~");
    assert_eq!(next(9, b"\x83\xbe\xbf", 400, b"\x88"), "~");
    assert_eq!(next(1, CALL_AGAIN, 400, b"\x88"), "~");

    // An agent that has seen only a ping passes them on.
    let [mut second, mut third] = [(); 2].map(|()| Wire::old());
    second.ports.inherit(first.ports.legacy());
    second.ask(0, frame(6, 0, 0, &[0; 8]));
    third.ports.inherit(second.ports.legacy());
    third.ask(0, call(9, CALL_AGAIN, 1)).reply(1, frame(1, 5, 9, b"\x88\xbf\xbe"));
    assert_eq!(third.requests(999), "1!");
}

#[test]
fn an_error_after_a_streams_first_message_fails_it_however_many_came_between() {
    let ended = |more: usize, at, status: &[u8]| {
        let mut wire = called(1);
        wire.reply(1, [frame(1, 4, 1, b"\x88"), frame(0, 0, 1, &message(9))].concat());
        (0..more).for_each(|_| _ = wire.reply(2, frame(0, 0, 1, &message(9))));
        assert_eq!(wire.take_overdue(at), 0);
        let trailers = [b"\x00\x0bgrpc-status\x01", status].concat();
        wire.reply(at, frame(1, 5, 1, &trailers)).requests(999)
    };
    for more in [1, 50] {
        assert_eq!([ended(more, 3, b"2"), ended(more, 200, b"8")], ["1!"; 2]);
        assert_eq!(
            [ended(more, 200, b"0"), ended(more, 400, b"0"), ended(more, 400, b"2")],
            ["1", "1", "1 !"]
        );
    }
}

#[test]
fn a_call_that_ends_at_its_callers_deadline_is_one_that_its_caller_left() {
    let ended = |timeout: &str, at, ending: &[u8]| {
        let length = [timeout.len() as u8];
        let headers = [CALL, b"\x40\x0cgrpc-timeout", &length, timeout.as_bytes()].concat();
        Wire::open()
            .ask(0, [PREFACE, &call(1, &headers, 1)].concat())
            .reply(at, ending)
            .requests(999)
    };
    let status = |code: &[u8]| frame(1, 5, 1, &[b"\x88\x00\x0bgrpc-status\x01", code].concat());
    for ending in [frame(3, 0, 1, &[0, 0, 0, 8]), status(b"4")] {
        for timeout in ["30m", "30000u", "31000000n"] {
            assert_eq!(ended(timeout, 30, &ending), "", "{timeout}");
        }
        // The service has run out of time of its own, or has used up the target.
        for timeout in ["45m", "1S", "99999999H", "", "30"] {
            assert_eq!(ended(timeout, 30, &ending), "30!", "{timeout}");
        }
        assert_eq!([ended("80m", 80, &ending), ended("54m", 48, &ending)], ["80!", "48!"]);
    }
    assert_eq!(ended("30m", 30, &status(b"2")), "30!");
}

#[test]
fn a_timeout_within_the_target_is_unknown_if_its_callers_deadline_cannot_be_read() {
    let ended = |at, ending: &[u8]| {
        Wire::old().ask(0, call(1, CALL_AGAIN, 1)).reply(at, ending).requests(999)
    };
    let status = |code: &[u8]| frame(1, 5, 1, &[b"\x88\x00\x0bgrpc-status\x01", code].concat());
    for ending in [frame(3, 0, 1, &[0, 0, 0, 8]), status(b"4")] {
        assert_eq!([ended(30, &ending), ended(80, &ending)], ["~", "80!"]);
    }
    assert_eq!([ended(30, &frame(3, 0, 1, &[0, 0, 0, 2])), ended(30, &status(b"2"))], ["30!"; 2]);
}

#[test]
fn a_reset_after_a_streams_first_message_fails_it_unless_a_status_came_first() {
    let begun = |messages| {
        let mut wire = called(1);
        wire.reply(
            1,
            [frame(1, 4, 1, b"\x88"), frame(0, 0, 1, &message(9)).repeat(messages)].concat(),
        );
        wire
    };
    // A proxy cancels a stream by closing its connection, and nobody hears the error that follows.
    let unavailable = frame(1, 5, 1, b"\x00\x0bgrpc-status\x0214");
    assert_eq!(
        begun(1).flag(19, false, FIN).reply(20, unavailable).flag(20, true, FIN).requests(999),
        "1"
    );
    assert_eq!(begun(1).flag(20, true, FIN).requests(999), "1!");
    // gRPC's clients take any reset before the status for an error, even NO_ERROR.
    for (messages, code) in [(1, 2), (2, 2), (2, 0), (2, 8)] {
        let reset = frame(3, 0, 1, &[0, 0, 0, code]);
        assert_eq!(begun(messages).reply(20, &reset).requests(999), "1!");
        let mut wire = begun(messages);
        assert_eq!([wire.requests(900), wire.reply(30_000, &reset).requests(30_001)], ["1", "!"]);
        let status = frame(1, 5, 1, b"\x00\x0bgrpc-status\x010");
        assert_eq!(begun(messages).reply(1, status).reply(20, &reset).requests(999), "1");
        // A client may leave once it has what it wanted, and its service may reset in return.
        assert_eq!(begun(messages).ask(19, &reset).reply(20, &reset).requests(999), "1");
    }
}

#[test]
fn a_stream_that_is_silent_for_an_hour_is_still_followed() {
    let mut wire = called(1);
    wire.reply(1, [frame(1, 4, 1, b"\x88"), frame(0, 0, 1, &message(9))].concat());
    assert_eq!([wire.requests(999), wire.requests(3_600_000)], ["1", ""]);
    assert_eq!(wire.reply(3_600_001, frame(3, 0, 1, &[0, 0, 0, 2])).requests(3_600_002), "!");
}

#[test]
fn a_stream_that_a_retiring_connection_declines_counts_for_nothing() {
    let goaway = |last, code| frame(7, 0, 0, &[0, 0, 0, last, 0, 0, 0, code]);
    let ended = |at, word: &[u8]| {
        let mut wire = called(1);
        wire.ask(0, call(3, CALL_AGAIN, 1)).reply(at, word).ask(at, call(5, CALL_AGAIN, 1));
        wire.reply(at + 1, frame(1, 5, 1, b"\x88")).flag(at + 2, true, FIN).requests(999)
    };
    assert_eq!(ended(1, &goaway(1, 0)), "2");
    // Those that it has taken are owed an answer, and an error is no retirement.
    assert_eq!(ended(1, &goaway(3, 0)), "2 3!");
    assert_eq!(ended(1, &goaway(1, 2)), "2 3! 2!");
    assert_eq!(called(1).reply(1, goaway(0, 0)).flag(1, true, FIN).requests(999), "1!");
    // One that was kept past its target is late wherever it goes next.
    assert_eq!(ended(300, &goaway(1, 0)), "300! 301");
}

#[test]
fn a_refused_stream_fails_unless_it_was_over_the_limit_that_the_service_has_set() {
    let refused = |limit| {
        let mut wire = called(1);
        wire.ask(0, call(3, CALL_AGAIN, 1)).reply(1, frame(4, 0, 0, &[0, 3, 0, 0, 0, limit]));
        wire.reply(1, frame(3, 0, 3, &[0, 0, 0, 7])).reply(2, frame(1, 5, 1, b"\x88")).requests(99)
    };
    assert_eq!([refused(1), refused(2), refused(0)], ["2", "1! 2", "1! 2"]);
}
