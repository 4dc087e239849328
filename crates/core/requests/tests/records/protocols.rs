//! Each protocol that is read, however its bytes are cut into packets.

use tailbound_requests::Sight;

use crate::{
    connections::{GET, OK},
    wire::{FIN, Wire},
};

/// Whether the service speaks, and what is said. Step `n` comes at `n` milliseconds.
pub type Script = Vec<(bool, Vec<u8>)>;

pub fn script<const N: usize>(steps: [(char, &[u8]); N]) -> Script {
    steps.map(|(side, bytes)| (side == '<', bytes.into())).into()
}

pub fn play(wire: &mut Wire, script: &Script) -> String {
    for (at, (outgoing, bytes)) in (0..).zip(script) {
        if *outgoing {
            wire.reply(at, bytes)
        } else {
            wire.ask(at, bytes)
        };
        // The first packet must show the protocol.
        wire.packet = wire.packet.min(wire.copied);
    }
    wire.requests(5000)
}

fn check(script: &Script, expected: &str) {
    for packet in [1, 2, 7, 2000] {
        let mut wire = Wire::open();
        wire.ask(0, &script[0].1).packet = packet;
        for (at, (outgoing, bytes)) in (0..).zip(script).skip(1) {
            if *outgoing {
                wire.reply(at, bytes)
            } else {
                wire.ask(at, bytes)
            };
        }
        assert_eq!(wire.requests(5000), expected, "in packets of {packet}");
    }
}

pub fn samples() -> Vec<Script> {
    vec![http1(), grpc(), redis(), memcached(), memcached_binary(), postgres()]
}

fn http1() -> Script {
    script([
        ('>', b"GET /a HTTP/1.1\r\n\r\nHEAD /b HTTP/1.1\r\n\r\n"),
        ('<', b"HTTP/1.1 429 Slow down\r\nContent-Length: 0\r\n\r\n"),
        ('<', b"HTTP/1.1 404 No\r\nContent-Length: 50\r\n\r\n"),
        ('>', b"POST /c HTTP/1.1\r\nExpect: 100-continue\r\nTransfer-Encoding: chunked\r\n\r\n"),
        ('<', b"HTTP/1.1 100 Continue\r\n\r\n"),
        ('>', b"5\r\nhello\r\n0\r\n\r\n"),
        ('<', b"HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n"),
        ('<', b"2\r\nok\r\n"),
        ('<', b"0\r\nChecksum: 1\r\n\r\n"),
        ('>', b"GET /socket HTTP/1.1\r\nUpgrade: websocket\r\n\r\n"),
        ('<', b"HTTP/1.1 101 Switching\r\n\r\n"),
        ('>', b"a message that needs no answer"),
    ])
}

#[test]
fn http1_is_timed_from_the_last_byte_in_to_the_last_byte_out() {
    check(&http1(), "1! 2 4 1");
    let mut wire = Wire::excluding(&["GET /a"]).opened();
    assert_eq!(play(&mut wire, &http1()), "2 4 1");
    let until_close = "HTTP/1.0 503 No\r\n\r\n";
    assert_eq!(Wire::old().ask(0, GET).reply(1, until_close).flag(9, true, FIN).requests(20), "9!");
}

#[test]
fn event_streams_and_slow_readers_are_not_the_hosts_delay() {
    let events = "HTTP/1.1 200 OK\r\nContent-Type: text/event-stream\r\n\r\n";
    assert_eq!(Wire::open().ask(0, GET).reply(2, events).reply(900, "data").requests(20_000), "2");
    let download = |window, acknowledged| {
        let mut wire = Wire::open();
        wire.ask(0, GET).reply(2, "HTTP/1.1 200 OK\r\nContent-Length: 90000\r\n\r\n");
        wire.reply(3, [0; 50_000]).acknowledge(3, false, window);
        assert!(wire.take(500).overdue.is_empty());
        (wire.windows[0], wire.clock) = (u16::MAX, acknowledged);
        wire.reply(900, [0; 40_000]).ask(901, GET).reply(905, OK).requests(999)
    };
    // The rest waited for the client to make room, for the service to write it, or for either.
    assert_eq!([download(0, 899), download(999, 3), download(999, 899)], ["3 4", "900 4", "4 ~"]);
}

#[test]
fn heads_that_are_longer_than_what_is_copied_ask_for_whole_packets() {
    let cookie = format!("Cookie: {}\r\n\r\n", "x".repeat(3000));
    let request = format!("GET / HTTP/1.1\r\n{cookie}");
    let failure = format!("HTTP/1.1 500 No\r\nContent-Length: 0\r\n{cookie}");
    let mut wire = Wire::busy();
    assert_eq!(wire.ask(0, GET).reply(4, &failure).ask(20, GET).reply(22, OK).requests(99), "4! 2");
    let mut wire = Wire::busy();
    assert_eq!(wire.ask(0, &request).reply(4, OK).requests(9), "~");
    assert_eq!(wire.ask(20, &request).reply(24, &failure).requests(99), "4!");
}

#[test]
fn a_proxys_header_is_passed_over() {
    let failure = "HTTP/1.1 500 No\r\nContent-Length: 0\r\n\r\n";
    for header in [&b"PROXY UNKNOWN\r\n"[..], b"\r\n\r\n\0\r\nQUIT\n\x20\0\0\x02ab"] {
        assert_eq!(Wire::open().ask(0, header).ask(1, GET).reply(3, failure).requests(9), "2!");
    }
}

#[test]
fn a_websocket_that_is_older_than_the_agent_carries_no_requests() {
    let mut wire = Wire::open();
    wire.ask(0, GET).reply(1, OK).ports.lose_packets(crate::wire::START);
    assert_eq!(wire.ask(5, b"\x81\x90maskno answer is due").requests(20_000), "1");
}

pub fn frame(kind: u8, flags: u8, stream: u8, body: &[u8]) -> Vec<u8> {
    let [high, low] = (body.len() as u16).to_be_bytes();
    [&[0, high, low, kind, flags, 0, 0, 0, stream], body].concat()
}

fn grpc() -> Script {
    let call = |stream, headers: &[u8]| {
        [frame(1, 4, stream, headers), frame(0, 1, stream, &[0; 5])].concat()
    };
    let message = |stream| [frame(1, 4, stream, b"\x88"), frame(0, 0, stream, &[0; 5])].concat();
    script([
        ('>', &[&b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"[..], &call(1, b"\x83\x44\x04/a/b")].concat()),
        ('>', &[call(3, b"\x83\xbe"), call(5, b"\x83\xbe"), call(7, b"\x83\xbe")].concat()),
        ('>', &frame(6, 0, 0, &[0; 8])),
        // `grpc-status: 14`, compressed, and then by its index.
        ('<', &frame(1, 5, 3, b"\x88\x40\x88\x9a\xca\xc8\xb2\x12\x34\xda\x8f\x0214")),
        ('<', &[message(1), frame(1, 5, 1, b"\x7e\x010")].concat()),
        ('<', &frame(1, 5, 5, b"\x88\xbf")),
        ('<', &message(7)),
        ('<', &frame(0, 0, 7, &[0; 5])),
        ('>', &call(9, b"\x83\xbe")),
        ('<', &frame(3, 0, 9, &[0, 0, 0, 7])),
    ])
}

#[test]
fn grpc_calls_are_told_apart_and_a_stream_is_answered_by_its_first_message() {
    check(&grpc(), "2! 4 4! 1! 5");
    assert_eq!(play(&mut Wire::excluding(&["a/b"]), &grpc()), "");
    // The agent started after the first call, whose headers the later ones refer to.
    assert_eq!(play(&mut Wire::old(), &grpc().split_off(1)), "2! 4! 1! 5");
}

fn redis() -> Script {
    script([
        ('>', b"*2\r\n$3\r\nGET\r\n$1\r\na\r\n*3\r\n$3\r\nset\r\n$1\r\na\r\n$2\r\n\r\n\r\n"),
        ('<', b"$-1\r\n"),
        ('<', b">2\r\n$10\r\ninvalidate\r\n*1\r\n$1\r\na\r\n"),
        ('<', b"-OOM no room\r\n"),
        ('>', b"*3\r\n$5\r\nBLPOP\r\n$1\r\nq\r\n$1\r\n0\r\n*2\r\n$7\r\nHGETALL\r\n$1\r\nh\r\n"),
        ('<', b"-WRONGTYPE no\r\n%1\r\n$1\r\nk\r\n"),
        ('<', b"*2\r\n:1\r\n$0\r\n\r\n"),
        ('>', b"*2\r\n$9\r\nSUBSCRIBE\r\n$1\r\nc\r\n"),
        ('>', b"*1\r\n$4\r\nPING\r\n"),
    ])
}

#[test]
fn redis_commands_are_matched_in_order_and_those_that_block_are_left_out() {
    check(&redis(), "1 3! 2");
}

#[test]
fn a_pipeline_that_outgrows_what_is_copied_asks_for_whole_packets() {
    let mut wire = Wire::busy();
    wire.ask(0, "*1\r\n$4\r\nPING\r\n".repeat(200)).reply(1, "+PONG\r\n".repeat(200));
    assert!(wire.ports.wants_whole_packets() && wire.take(900).overdue.is_empty());

    wire.ask(1000, "*1\r\n$4\r\nPING\r\n".repeat(200)).reply(1001, "+PONG\r\n".repeat(200));
    assert_eq!(wire.take(1100).exchanges.len(), 200);
}

fn memcached() -> Script {
    script([
        ('>', b"set a 0 0 3 noreply\r\nEND\r\nget a b\r\n"),
        ('<', b"VALUE a 0 3\r\nEND\r\n"),
        ('<', b"END\r\n"),
        ('>', b"ms a 2\r\nhi\r\nmg a v\r\n"),
        ('<', b"SERVER_ERROR out of memory\r\nVA 2\r\nhi\r\n"),
        ('>', b"quit\r\n"),
    ])
}

#[test]
fn memcached_expects_no_answer_to_noreply_or_quit() {
    check(&memcached(), "2 1! 1");
}

fn memcached_binary() -> Script {
    let message = |magic, command, status, key: &[u8]| {
        let length = key.len() as u8;
        [&[magic, command, 0, length, 0, 0, 0, status, 0, 0, 0, length][..], &[0; 12], key].concat()
    };
    script([
        ('>', &[message(0x80, 0x0d, 0, b"quiet"), message(0x80, 0x0a, 0, b"")].concat()),
        ('<', &message(0x81, 0x0d, 0, b"quiet")),
        ('<', &message(0x81, 0x0a, 0, b"")),
        ('>', &[message(0x80, 1, 0, b"set"), message(0x80, 0, 0, b"missing")].concat()),
        ('<', &[message(0x81, 1, 0x82, b""), message(0x81, 0, 1, b"")].concat()),
    ])
}

#[test]
fn the_less_usual_ways_to_speak_a_protocol_show_their_errors_too() {
    check(&memcached_binary(), "2 1! 1");
    check(
        &script([('>', b"PING\r\nset a 1\r\n"), ('<', b"+PONG\r\n"), ('<', b"-OOM\r\n")]),
        "1 2!",
    );
    let failure = b"HTTP/1.1 507 Full\r\nContent-Length: 0\r\n\r\n";
    check(&script([('>', b"PROPFIND / HTTP/1.1\r\n\r\n"), ('<', failure)]), "1!");
}

#[test]
fn an_answer_that_makes_no_sense_in_the_guessed_protocol_has_not_been_read() {
    let exchanges = Wire::open().ask(0, "get a\r\n").reply(1, "-OOM\r\n").take(999).exchanges;
    assert!(exchanges.iter().map(|exchange| exchange.sight).eq([Sight::Opaque]));
}

#[test]
fn a_status_on_an_http2_connection_that_is_older_than_the_agent_is_read_unless_it_was_indexed() {
    let sight = |headers: &[u8]| {
        let mut wire = Wire::old();
        wire.ask(0, frame(1, 5, 1, b"\x82\x84")).reply(1, frame(1, 5, 1, headers));
        wire.take(999).exchanges[0].sight
    };
    assert_eq!([sight(b"\x88\xbe"), sight(b"\xbf\xbe")], [Sight::Plain, Sight::Opaque]);
}

fn postgres() -> Script {
    let message = |kind: u8, body: &[u8]| [&[kind, 0, 0, 0, body.len() as u8 + 4], body].concat();
    let (ready, sync) = (message(b'Z', b"I"), message(b'S', b""));
    let error = |code: &str| {
        [message(b'E', format!("SERROR\0C{code}\0\0").as_bytes()), ready.clone()].concat()
    };
    script([
        ('>', b"\0\0\0\x08\x04\xd2\x16\x2f"),
        ('<', b"N"),
        ('>', b"\0\0\0\x09\0\x03\0\0\0"),
        ('<', &[message(b'R', &[0; 4]), ready.clone()].concat()),
        ('>', &message(b'Q', b"select 1\0")),
        ('<', &[message(b'D', b"Z"), ready.clone()].concat()),
        ('>', &[message(b'P', b"\0"), sync.clone()].concat()),
        ('<', &ready),
        ('>', &[message(b'B', b""), message(b'E', b""), sync].concat()),
        ('<', &error("57014")),
        ('>', &message(b'Q', b"insert\0")),
        ('<', &error("23505")),
        ('>', &message(b'X', b"")),
    ])
}

#[test]
fn a_postgres_query_includes_the_login_or_the_preparation_that_it_waited_for() {
    check(&postgres(), "3 2! 1");
    assert_eq!(play(&mut Wire::old(), &postgres().split_off(4)), "1 2! 1");
}

/// A connection to PostgreSQL's process 7 with a query that came at 1000 ms.
fn querying() -> Wire {
    let mut wire = Wire::open();
    wire.ask(0, b"\0\0\0\x09\0\x03\0\0\0").reply(0, b"K\0\0\0\x0c\0\0\0\x07wordZ\0\0\0\x05I");
    wire.ask(1000, b"Q\0\0\0\x05\0");
    wire
}

fn postgres_error(code: &str) -> String {
    format!("E\0\0\0\x13SERROR\0C{code}\0\0Z\0\0\0\x05I")
}

#[test]
fn postgres_errors_are_the_callers_or_the_services_or_unknown() {
    let outcome = |code| querying().reply(1001, postgres_error(code)).requests(1999);
    assert_eq!(["P0001", "0A000", "21000", "26000", "55006"].map(outcome), ["1"; 5]);
    assert_eq!(["53100", "55P03", "57014", "XX000"].map(outcome), ["1!"; 4]);
    assert_eq!(["AB123", "54000", "55000"].map(outcome), ["~"; 3]);
}

#[test]
fn a_cancel_is_not_guessed_to_be_of_a_connection_whose_login_was_not_seen() {
    let timed_out = |is_any_cancelled| {
        let mut wire = Wire::old();
        wire.ask(1000, b"Q\0\0\0\x05\0");
        let (port, sequences) = (wire.client_port, wire.sequences);
        if is_any_cancelled {
            wire.reopen(1020).ask(1020, b"\0\0\0\x10\x04\xd2\x16\x2e\0\0\0\x08word");
        }
        (wire.client_port, wire.sequences) = (port, sequences);
        wire.reply(1022, postgres_error("57014")).requests(1999)
    };
    assert_eq!([timed_out(true), timed_out(false)], ["~", "22!"]);
}

#[test]
fn a_query_that_its_caller_cancels_in_time_counts_for_nothing() {
    let cancelled = |at, process: u8| {
        let mut wire = querying();
        let (port, sequences) = (wire.client_port, wire.sequences);
        let cancel = [&b"\0\0\0\x10\x04\xd2\x16\x2e\0\0\0"[..], &[process], b"word"].concat();
        wire.reopen(at).ask(at, cancel);
        (wire.client_port, wire.sequences) = (port, sequences);
        wire.reply(at + 2, postgres_error("57014")).requests(1999)
    };
    assert_eq!([cancelled(1020, 7), cancelled(1200, 7), cancelled(1020, 8)], ["", "202?", "22!"]);
}
