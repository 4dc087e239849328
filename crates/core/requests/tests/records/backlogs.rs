//! Whose time a wait is when replies share a connection, or come in a steady stream.

use crate::{
    connections::GET,
    http2::PREFACE,
    protocols::frame,
    wire::{MS, Wire},
};

const FULL: usize = 1448;

fn get(stream: u8) -> Vec<u8> {
    frame(1, 5, stream, b"\x82\x84")
}

/// So many `bytes` of a reply in HTTP/2, which `ends` with them or not.
fn data(stream: u8, bytes: usize, ends: bool) -> Vec<u8> {
    frame(0, ends.into(), stream, &vec![9; bytes])
}

/// A connection in HTTP/2 whose client leaves the service plenty of room, or only the first 64 KiB.
fn http2(is_roomy: bool) -> Wire {
    let room = [frame(4, 0, 0, &[0, 4, 1, 0, 0, 0]), frame(8, 0, 0, &[1, 0, 0, 0])].concat();
    let mut wire = Wire::open();
    wire.copied = usize::MAX;
    wire.ask(0, [PREFACE, if is_roomy { &room } else { b"" }].concat());
    wire
}

/// Sends ten full packets for each round trip of 60 ms. Gives how many requests were found overdue.
fn send_far(wire: &mut Wire, bytes: &[u8]) -> usize {
    let flights = (1..).step_by(60).zip(bytes.chunks(10 * FULL));
    let overdue = flights.map(|(at, flight)| {
        wire.clock = at;
        let is_last = flight.len() < 10 * FULL;
        wire.reply(at, flight).take_overdue(at + if is_last { 0 } else { 59 })
    });
    overdue.sum()
}

#[test]
fn a_streams_pause_is_not_forgiven_for_the_gaps_between_other_replies() {
    let mut wire = http2(true);
    wire.ask(0, get(1)).reply(1, data(1, 16_000, false).repeat(3));
    for (stream, at) in (3..).step_by(2).zip((10..400).step_by(10)) {
        wire.ask(at, get(stream)).reply(at, data(stream, 12_000, true));
    }
    assert_eq!(wire.reply(400, data(1, 7, true)).requests(999), "0 ".repeat(39) + "400");
}

#[test]
fn a_streams_pause_is_not_forgiven_when_others_use_up_the_room() {
    let mut wire = http2(false);
    wire.ask(0, get(1)).reply(1, data(1, 535, false));
    wire.ask(390, get(3)).reply(390, data(3, 13_000, false).repeat(5));
    wire.ask(391, frame(8, 0, 0, &[0, 1, 0, 0]));
    assert_eq!(wire.reply(400, data(1, 7, true)).requests(400), "400");
}

/// A reply in 300 pieces of 64 KiB, so many milliseconds apart, to a client nearby.
fn steady(gap: u32, target: u32) -> String {
    let mut wire = Wire::open();
    wire.promise(crate::wire::only(MS * target));
    wire.ask(0, GET).reply(0, format!("HTTP/1.1 200 OK\r\nContent-Length: {}\r\n\r\n", 300 << 16));
    wire.packet = 45 * FULL;
    for at in (1..=300).map(|piece| piece * gap) {
        // Now and then, the rest of a piece is a little behind its full packets.
        wire.reply(at, [0; 45 * FULL]).clock = at;
        wire.reply(at + u32::from(at % 40 == 0), [0; (1 << 16) - 45 * FULL]);
    }
    wire.requests(9999)
}

#[test]
fn a_steady_stream_is_the_services_time_or_is_unknown() {
    let took = |target| steady(4, target).parse::<u32>().unwrap();
    assert!(took(50) > 450, "{}", took(50));
    assert!(took(1000) > 1000, "{}", took(1000));
    assert_eq!(steady(1, 50), "~");
}

#[test]
fn a_pipelines_wait_behind_its_own_replies_is_the_ways() {
    let value = format!("$2000\r\n{}\r\n", "x".repeat(2000));
    let mut wire = Wire::open();
    wire.copied = usize::MAX;
    wire.ask(0, "GET k\r\n".repeat(41));
    assert_eq!(send_far(&mut wire, value.repeat(40).as_bytes()), 0);
    // The last command is slow, and that counts from when the way was clear.
    assert_eq!(wire.take_overdue(400), 1);
    assert_eq!(wire.reply(601, &value).requests(999), "1 ".repeat(40) + "301");
}

#[test]
fn a_reply_that_ends_with_a_full_packet_does_not_excuse_the_next() {
    let value = format!("$1439\r\n{}\r\n", "x".repeat(1439));
    let mut wire = Wire::open();
    wire.ask(0, "GET k\r\n").reply(1, &value).ask(9000, "GET k\r\n");
    assert_eq!(wire.take_overdue(9100), 1);
    assert_eq!(wire.reply(9300, &value).requests(9999), "1 300");
}

#[test]
fn a_stream_behind_others_may_not_have_been_ready_and_is_unknown() {
    let streams = || (1..12).step_by(2);
    let mut wire = http2(true);
    wire.ask(0, streams().flat_map(get).collect::<Vec<_>>());
    let replies: Vec<_> = streams().flat_map(|stream| data(stream, 10_000, true)).collect();
    assert_eq!(send_far(&mut wire, &replies), 0);
    assert_eq!(wire.requests(999), "1 1 ~ ~ ~ ~");

    let mut wire = http2(false);
    wire.ask(0, [get(1), get(3)].concat()).reply(1, data(1, 13_107, false).repeat(5));
    assert_eq!(wire.reply(1, data(1, 0, true)).take_overdue(200), 0);
    wire.ask(300, frame(8, 0, 0, &[0, 1, 0, 0])).reply(301, data(3, 10, true));
    assert_eq!(wire.requests(999), "1 ~");
}

#[test]
fn full_packets_that_are_spaced_before_any_acknowledgement_may_be_paced_by_tcp() {
    let paced = |requests: usize| {
        let (mut wire, bytes) = (Wire::open(), 200_000 / requests);
        wire.copied = usize::MAX;
        wire.ask(0, "GET k\r\n".repeat(requests));
        let replies = format!("${bytes}\r\n{}\r\n", "x".repeat(bytes)).repeat(requests);
        for (at, packets) in (20..).step_by(2).zip(replies.as_bytes().chunks(2 * FULL)) {
            wire.reply(at, packets);
        }
        wire.requests(999)
    };
    assert_eq!([paced(1), paced(2)], ["~", "~ ~"]);
}

#[test]
fn a_pause_that_ends_amid_a_long_bursts_acknowledgements_is_unknown() {
    let mut wire = Wire::open();
    wire.ask(0, GET).reply(0, "HTTP/1.1 200 OK\r\nContent-Length: 50001\r\n\r\n");
    (0..10).for_each(|piece| _ = wire.reply(3 * piece, [0; 5000]));
    wire.clock = 320;
    assert_eq!(wire.reply(320, "x").requests(999), "~");
}
