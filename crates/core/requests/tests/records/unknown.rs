//! What cannot be seen is counted as unknown, and what can be is not.

use crate::{
    connections::{GET, OK},
    wire::{ACK, FIN, MS, START, SYN, Wire},
};

const PING: &str = "*1\r\n$4\r\nPING\r\n";

#[test]
fn a_chunked_reply_is_followed_to_its_end_or_is_unknown() {
    let chunks = format!("5dc\r\n{}\r\n", "x".repeat(1500)).repeat(3);
    let start = format!("HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n{chunks}");
    let mut wire = Wire::busy();
    assert_eq!(wire.ask(0, GET).reply(1, &start).reply(400, "0\r\n\r\n").requests(999), "~");
    wire.ask(1000, GET).reply(1001, &start).take(1300);
    assert_eq!(wire.reply(1400, "0\r\n\r\n").requests(1999), "400");
    assert_eq!(wire.ask(2000, GET).reply(2001, &start).flag(2020, true, FIN).requests(2999), "20!");
}

#[test]
fn a_new_tasks_long_pipelines_and_first_lines_are_read_from_the_first() {
    let mut wire = Wire::excluding(&["/poll"]).opened();
    wire.obeys = true;
    wire.ask(0, format!("GET /poll?token={} HTTP/1.1\r\n\r\n", "t".repeat(3000))).reply(500, OK);
    assert_eq!(wire.requests(999), "");
    wire.ask(1000, GET.repeat(200)).reply(1001, OK.repeat(200));
    assert_eq!(wire.requests(1999), ["1"; 200].join(" "));
    // Later on, one pipeline is unknown before whole packets are copied.
    let traffic = Wire::busy().ask(0, GET.repeat(200)).reply(1, OK.repeat(200)).take(999);
    assert_eq!((traffic.exchanges.len(), traffic.unknown), (0, 200));
}

#[test]
fn a_reply_that_nothing_waits_for_had_a_request() {
    assert_eq!(Wire::old().ask(0, GET).reply(1, OK.repeat(3)).requests(9), "1 ~ ~");
}

#[test]
fn a_pipeline_that_is_met_midway_is_unknown_until_it_is_seen_to_run_empty() {
    // Each reply answers a request from before the one that was last seen.
    let mut wire = Wire::old();
    wire.ask(0, PING.repeat(2)).reply(1, "+PONG\r\n").ask(2, PING).reply(3, "+PONG\r\n".repeat(3));
    assert_eq!(wire.requests(9), "~ ~ ~ ~");
    let rounds = (1..=18)
        .map(|n| wire.ask(10 * n, PING).reply(10 * n + 1, "+PONG\r\n").requests(10 * n + 9));
    assert_eq!(String::from_iter(rounds), "~".repeat(16) + "11");
}

#[test]
fn a_call_that_may_be_the_tasks_own_is_unknown() {
    let mut wire = Wire::old();
    wire.may_be_own = true;
    assert_eq!(wire.reopen(0).ask(0, GET).take_overdue(200), 0);
    let traffic = wire.reply(300, OK).take(999);
    assert_eq!((traffic.exchanges.len(), traffic.unknown), (0, 1));
}

#[test]
fn a_pipeline_of_any_usual_length_is_counted_and_its_memory_given_back() {
    let mut wire = Wire::open();
    wire.obeys = true;
    wire.ask(0, PING.repeat(100_000)).reply(9, "+PONG\r\n".repeat(100_000));
    assert_eq!(wire.requests(99), ["9"; 100_000].join(" "));
    assert!(wire.ports.held_bytes() < 1000);
}

#[test]
fn no_clients_make_a_task_hold_more_than_its_budget() {
    let (pipeline, head) = ("PING\r\n".repeat(16_000), format!("GET /{}", "x".repeat(30_000)));
    for (bytes, skipped, clients) in [(&pipeline, 0, 60), (&head, 0, 3000), (&head, 9, 3000)] {
        let mut wire = Wire::open();
        wire.copied = usize::MAX;
        for _ in 0..clients {
            wire.reopen(0).sequences[0] = wire.sequences[0].wrapping_add(skipped);
            assert!(wire.ask(0, bytes).ports.held_bytes() <= (48 << 20) + 512 * clients);
        }
        assert!(wire.ports.held_bytes() > 16 << 20);
        wire.reopen(1).ask(1, GET).reply(3, OK);
        let traffic = wire.take(20_000);
        assert_eq!(traffic.exchanges[0].took, 2 * MS);
        if bytes == &pipeline {
            let counted = traffic.exchanges.len() as u64 + traffic.unknown;
            assert!(counted.abs_diff(60 * 16_000) < 100, "{counted}");
        }
        wire.take(700_000);
        assert_eq!(wire.ports.held_bytes(), 0);
    }
}

#[test]
fn whole_packets_lapse_for_longer_each_time_that_they_overflow_the_ring() {
    let mut wire = Wire::busy();
    wire.ask(0, GET.repeat(200));
    wire.ports.lose_packets(START);
    assert!(wire.ports.wants_whole_packets(), "its traffic was light");
    for (at, lapse) in [(0, 500), (1000, 1000), (3000, 2000)] {
        wire.reopen(at)
            .ask(at, GET)
            .reply(at, vec![0; 3 << 20])
            .ports
            .lose_packets(START + MS * at);
        let wants = [at + lapse - 1, at + lapse].map(|at| {
            wire.take(at);
            wire.ports.wants_whole_packets()
        });
        assert_eq!(wants, [false, true]);
    }
}

#[test]
fn redis_errors_are_the_callers_or_the_services_or_unknown() {
    let outcome = |error| Wire::open().ask(0, PING).reply(1, format!("-{error}\r\n")).requests(9);
    for error in [
        "ERR no such key",
        "NOGROUP No such key 'a' or consumer group 'g'",
        "ERR index out of range",
        "ERR invalid expire time in 'set' command",
        "ERR hash value is not an integer",
        "ERR unknown command 'internal'",
        "ERR Error running script (call to f_1): @user_script:1: WRONGTYPE Operation against a key",
        "BUSYKEY Target key name already exists.",
    ] {
        assert_eq!(outcome(error), "1", "{error}");
    }
    for error in [
        "ERR max number of clients reached",
        "BUSY Redis is busy",
        "LOADING wait",
        "ERR Error running script (call to f_1): @user_script:1: -OOM command not allowed",
    ] {
        assert_eq!(outcome(error), "1!", "{error}");
    }
    assert_eq!([outcome("ERR oops"), outcome("NOVEL error")], ["~", "~"]);
}

#[test]
fn redis_is_followed_through_subscriptions_and_commands_without_replies() {
    for sort in ['*', '>'] {
        let news = |word: &str, last| {
            format!("{sort}3\r\n${}\r\n{word}\r\n$1\r\nc\r\n{last}\r\n", word.len())
        };
        let mut wire = Wire::open();
        wire.ask(0, "*3\r\n$9\r\nsubscribe\r\n$1\r\nc\r\n$1\r\nd\r\n");
        wire.reply(1, news("subscribe", ":1") + &news("subscribe", ":2"));
        wire.ask(10, PING).reply(11, news("message", "$1\r\nm")).reply(13, "+PONG\r\n");
        wire.ask(20, "UNSUBSCRIBE\r\n")
            .reply(21, news("unsubscribe", ":1") + &news("unsubscribe", ":0"));
        wire.ask(30, "LRANGE l 0 2\r\n").reply(230, "*3\r\n$7\r\nmessage\r\n:1\r\n:2\r\n");
        assert_eq!(wire.requests(20_000), "3 200");
    }
    let mut wire = Wire::open();
    wire.ask(0, "PING\r\n").reply(1, "+PONG\r\n").ask(10, "CLIENT REPLY SKIP\r\nPING\r\nPING\r\n");
    wire.reply(12, "+PONG\r\n").ask(20, "CLIENT REPLY OFF\r\nPING\r\nCLIENT REPLY ON\r\n");
    assert_eq!(wire.reply(23, "+OK\r\n").requests(20_000), "1 2 3");
}

#[test]
fn an_old_connection_that_is_never_answered_has_not_failed() {
    let mut wire = Wire::old();
    (0..20).for_each(|n| _ = wire.ask(1000 * n, b"\x81\x83mask123"));
    assert_eq!(wire.requests(40_000), "");
    let mut wire = Wire::old();
    assert!(wire.ask(0, [1; 50]).take(999).overdue.is_empty());
    assert_eq!(wire.requests(20_000), "~");
}

#[test]
fn a_message_that_needs_no_answer_is_no_request_and_a_hang_is_still_seen() {
    let (query, close) = (b"\x05\0\0\0\x16DO 1", b"\x05\0\0\0\x19\x01\0\0\0");
    let mut wire = Wire::open();
    for at in [0, 1000, 2000] {
        wire.ask(at, query).reply(at + 1, [0; 11]).ask(at + 2, close);
        assert!(wire.take(at + 900).overdue.is_empty());
    }
    assert_eq!(wire.requests(30_000), "");
    assert_eq!(wire.ask(40_000, query).take(40_100).overdue.len(), 1);
    assert_eq!(wire.requests(50_000), "10000?");
}

#[test]
fn a_connection_whose_replies_are_out_of_sight_is_unknown() {
    let mut wire = Wire::old();
    wire.flag(0, false, SYN).sequences[1] += 1;
    assert_eq!(wire.ask(1, GET).ask(100, GET).flag(200, false, FIN | ACK).requests(20_000), "~ ~");
}

#[test]
fn a_truncated_request_that_is_answered_with_an_error_is_never_good() {
    let error = "HTTP/1.1 500 Oops\r\nContent-Length: 0\r\n\r\n";
    let upload = "POST / HTTP/1.1\r\nContent-Length: 100\r\n\r\nonly this";
    assert_eq!(Wire::open().ask(0, upload).reply(3, error).requests(20_000), "3!");
    let mut wire = Wire::open();
    wire.ask(0, upload).flag(1, false, FIN).reply(3, error).flag(3, true, FIN);
    assert_eq!(wire.requests(20_000), "3!");

    // Too little is copied of the request's head, or of the reply's.
    let padding = format!("X-Padding: {}\r\n\r\n", "x".repeat(3000));
    let mut wire = Wire::busy();
    assert_eq!(
        wire.ask(0, format!("GET / HTTP/1.1\r\n{padding}")).reply(3, error).requests(99),
        "~"
    );
    let mut wire = Wire::busy();
    assert_eq!(
        wire.ask(0, GET).reply(3, format!("HTTP/1.1 500 Oops\r\n{padding}")).requests(99),
        "3!"
    );
}

#[test]
fn long_or_numbered_messages_that_need_no_answer_are_no_requests_either() {
    let query = [&b"ask "[..], &[b'q'; 40]].concat();
    let long = |n: u32| [&b"tell "[..], &vec![b'x'; 60 + n as usize % 90]].concat();
    let numbered = |n: u32| [&n.to_be_bytes()[..], b"release"].concat();
    for message in [long as fn(u32) -> Vec<u8>, numbered] {
        let mut wire = Wire::open();
        for n in 0..3000 {
            let at = 300 * n;
            wire.ask(at, &query).reply(at + 1, "answer").ask(at + 2, message(n));
            let requests = wire.requests(at + 299);
            assert!(n < 3 || requests == "1", "{requests} in round {n}");
        }
        assert_eq!(wire.ask(900_000, &query).requests(911_000), "11000?");
    }
}
