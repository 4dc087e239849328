//! Connections that cannot be read.

use tailbound_requests::Sight;

use crate::{
    protocols::{Script, play, script},
    wire::{FIN, SYN, Wire},
};

fn record(kind: u8, start: &[u8], length: usize) -> Vec<u8> {
    let mut bytes = [&[kind, 3, 3][..], &(length as u16).to_be_bytes(), start].concat();
    bytes.resize(5 + length, 0xaa);
    bytes
}

pub fn data(length: usize) -> Vec<u8> {
    record(23, b"", length)
}

/// A handshake of TLS 1.3 that takes the server 1 ms.
pub fn handshake(offers: &[u8]) -> Script {
    script([
        ('>', &record(22, &[b"\x01", offers].concat(), 300)),
        ('<', &[record(22, b"\x02", 122), record(20, b"", 1), data(900)].concat()),
        ('>', &[record(20, b"", 1), data(69)].concat()),
    ])
}

fn tls12() -> Script {
    script([
        ('>', &record(22, b"\x01", 200)),
        ('<', &record(22, b"\x02", 900)),
        ('>', &[record(22, b"\x10\0", 37), record(20, b"", 1), record(22, b"\0", 40)].concat()),
        ('<', &[record(20, b"", 1), record(22, b"\0", 40)].concat()),
        ('>', &data(100)),
        ('<', &data(200)),
        ('<', &data(30)),
        ('>', &record(21, b"", 26)),
    ])
}

pub fn samples() -> Vec<Script> {
    vec![tls12(), [handshake(b"\x02h2"), script([('>', &data(80)), ('<', &data(34))])].concat()]
}

#[test]
fn a_handshake_delays_the_first_request_and_a_goodbye_is_none() {
    assert_eq!(play(&mut Wire::open(), &tls12()), "4");
}

#[test]
fn session_tickets_are_not_taken_for_the_reply() {
    let mut wire = Wire::open();
    play(&mut wire, &handshake(b""));
    wire.ask(10, data(100)).reply(11, data(250)).reply(12, data(250));
    assert_eq!(wire.take(500).overdue.len(), 1);
    assert_eq!(
        wire.reply(700, data(90)).ask(800, data(19)).flag(800, false, FIN).requests(999),
        "691"
    );

    // Java sends one, whose length is learned from a connection that got its reply.
    let mut wire = Wire::open();
    play(&mut wire, &handshake(b""));
    assert_eq!(
        wire.ask(10, data(100)).reply(11, data(1200)).reply(15, data(90)).requests(999),
        "6"
    );
    wire.sequences[0] += 1000;
    play(wire.flag(0, false, SYN).flag(0, true, SYN), &handshake(b""));
    assert_eq!(
        wire.ask(10, data(100)).reply(11, data(1200)).flag(2000, false, FIN).requests(2100),
        "1991?"
    );
}

#[test]
fn a_postgres_login_is_no_request_unless_it_is_refused() {
    let logging_in = || {
        let mut wire = Wire::open();
        play(wire.ask(0, b"\0\0\0\x08\x04\xd2\x16\x2f").reply(0, "S"), &handshake(b""));
        wire.ask(10, data(60));
        wire
    };
    assert_eq!(
        logging_in().reply(15, data(420)).ask(20, data(40)).reply(22, data(99)).requests(999),
        "8"
    );
    assert_eq!(logging_in().reply(15, data(120)).flag(15, true, FIN).requests(999), "6!");
}

#[test]
fn an_upload_is_one_request_and_a_pipeline_is_known_to_be_rough() {
    let mut wire = Wire::old();
    (0..20).for_each(|n| _ = wire.ask(10 * n, data(5000)));
    assert_eq!(wire.reply(193, data(90)).requests(999), "~", "its window may have held it up");
    let mut wire = Wire::open();
    (0..20).for_each(|n| _ = wire.ask(10 * n, data(5000)));
    assert_eq!(wire.reply(193, data(90)).requests(999), "3");
    (0..20).for_each(|n| _ = wire.ask(1000 + 10 * n, data(60)));
    let exchanges = wire.reply(1200, data(900)).take(1300).exchanges;
    assert!(exchanges.len() >= 17 && exchanges.iter().all(|it| it.sight == Sight::Shared));
}

#[test]
fn http2_is_recognised_by_what_is_offered_or_by_its_greeting() {
    for (offers, greeting, sight) in [
        (&b"\x02h2"[..], 200, Sight::Shared),
        (b"\x02h2\x08http/1.1", 44, Sight::Shared),
        (b"\x02h2\x08http/1.1", 200, Sight::Opaque),
        (b"", 44, Sight::Opaque),
    ] {
        let mut wire = Wire::open();
        play(&mut wire, &handshake(offers));
        wire.ask(10, data(100)).reply(11, data(greeting)).ask(20, data(100)).reply(22, data(99));
        assert_eq!(wire.take(999).exchanges.last().unwrap().sight, sight);
    }
}

#[test]
fn the_flow_control_of_streamed_replies_is_no_call_but_calls_of_its_size_are_not_lost() {
    let calls = |call: usize, messages: u32, updates: &[usize]| {
        let mut wire = Wire::open();
        play(&mut wire, &handshake(b"\x02h2"));
        for (at, plain) in (1..=20).map(|n| 1000 * n).zip(updates.iter().cycle()) {
            wire.ask(at, data(17 + call));
            (0..messages).for_each(|n| _ = wire.reply(at + 1 + 30 * n, data(17 + 19)));
            if *plain > 0 {
                wire.ask(at + 200, data(17 + plain)).reply(at + 201, data(17 + 17));
            }
        }
        wire.take(40_000).exchanges.len()
    };
    assert_eq!(calls(45, 5, &[39, 43, 52, 56, 95, 216]), 20);
    assert_eq!([calls(43, 1, &[0]), calls(52, 2, &[0])], [20; 2]);
}

#[test]
fn a_hello_that_is_answered_in_plain_text_is_neither_good_nor_the_services_failure() {
    let mut wire = Wire::open();
    wire.ask(0, crate::connections::GET).reply(3, b"HTTP/1.1 204 No Content\r\n\r\n");
    wire.reopen(9).ask(10, record(22, b"\x01", 300)).reply(11, b"HTTP/1.1 400 Bad Request\r\n\r\n");
    assert_eq!(wire.flag(11, true, FIN).flag(12, false, FIN).requests(999), "3 ~");
}

#[test]
fn a_reply_that_goes_on_after_a_silence_is_not_good_unless_it_waited_for_its_reader() {
    let resumed = |window| {
        let mut wire = Wire::open();
        play(&mut wire, &handshake(b""));
        wire.ask(10, data(100))
            .reply(12, data(16_000))
            .acknowledge(12, false, window)
            .take_overdue(300);
        (wire.windows[0], wire.clock) = (u16::MAX, if window == 0 { 400 } else { 12 });
        wire.reply(400, data(16_000)).reply(401, data(90)).requests(999)
    };
    assert_eq!([resumed(u16::MAX), resumed(0)], ["3 ~", "4"]);
}
