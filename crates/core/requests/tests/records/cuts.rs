//! Random talks in each protocol, cut into packets and copied in part at random places. Every request
//! that is counted has its true outcome and bounds around its true time, and any that is not is counted as unknown.

use rand::{RngExt, SeedableRng, rngs::SmallRng};
use tailbound_requests::Outcome;

use crate::{
    http2::{CALL, PREFACE, message},
    protocols::frame,
    wire::{MS, START, Wire},
};

/// A request, its reply and whether that is the service's error.
type Pair = (Vec<u8>, Vec<u8>, bool);
/// Makes the pair with this number on its connection.
type Speaker = fn(&mut SmallRng, u8) -> Pair;

fn text(random: &mut SmallRng) -> String {
    let most = [3, 40, 3000][random.random_range(0..3)];
    (0..random.random_range(1..most)).map(|_| random.random_range('a'..='z')).collect()
}

fn http1(random: &mut SmallRng, _: u8) -> Pair {
    let rest = |random: &mut SmallRng| {
        let (header, body) = (text(random), text(random));
        let chunk = format!("{:x}\r\n{body}\r\n", body.len());
        match random.random() {
            true => format!("X: {header}\r\nContent-Length: {}\r\n\r\n{body}", body.len()),
            false => {
                format!("X: {header}\r\nTransfer-Encoding: chunked\r\n\r\n{chunk}{chunk}0\r\n\r\n")
            }
        }
    };
    let status = [200, 404, 503][random.random_range(0..3)];
    let request = format!("POST /{} HTTP/1.1\r\n{}", text(random), rest(random));
    (request.into(), format!("HTTP/1.1 {status} So\r\n{}", rest(random)).into(), status == 503)
}

fn grpc(random: &mut SmallRng, number: u8) -> Pair {
    let (stream, status) = (2 * number + 1, ["0", "5", "14"][random.random_range(0..3)]);
    let data = |random: &mut SmallRng, flags| {
        let message = message(text(random).len());
        let (start, rest) = message.split_at(random.random_range(0..message.len()));
        [frame(0, 0, stream, start), frame(0, flags, stream, rest)].concat()
    };
    let preface = if number == 0 { PREFACE } else { b"" };
    let request = [preface, &frame(1, 4, stream, CALL), &data(random, 1)].concat();
    let trailers = [b"\x40\x0bgrpc-status", &[status.len() as u8][..], status.as_bytes()].concat();
    let body = if random.random() { data(random, 0) } else { Vec::new() };
    let reply = [frame(1, 4, stream, b"\x88"), body, frame(1, 5, stream, &trailers)].concat();
    (request, reply, status == "14")
}

fn redis(random: &mut SmallRng, _: u8) -> Pair {
    let [key, value] =
        [(); 2].map(|()| text(random)).map(|it| format!("${}\r\n{it}\r\n", it.len()));
    let replies =
        [format!("*2\r\n{value}{value}"), "-ERR no such key\r\n".into(), "-OOM\r\n".into()];
    let which = random.random_range(0..3);
    (format!("*2\r\n$3\r\nGET\r\n{key}").into(), replies[which].clone().into(), which == 2)
}

fn memcached(random: &mut SmallRng, _: u8) -> Pair {
    let (keys, value, fails) = (text(random), text(random), random.random_ratio(1, 3));
    let (request, reply) = match random.random() {
        true => {
            (format!("get {keys}\r\n"), format!("VALUE k 0 {}\r\n{value}\r\nEND\r\n", value.len()))
        }
        false => (format!("set k 0 0 {}\r\n{value}\r\n", value.len()), "STORED\r\n".into()),
    };
    (request.into(), if fails { "SERVER_ERROR full\r\n".into() } else { reply.into() }, fails)
}

fn memcached_binary(random: &mut SmallRng, _: u8) -> Pair {
    let status = [0, 1, 0x82][random.random_range(0..3)];
    let [request, reply] = [(0x80, 0), (0x81, status)].map(|(magic, status)| {
        let body = text(random);
        let length = (body.len() as u32).to_be_bytes();
        [&[magic, 1, 0, 0, 0, 0, 0, status][..], &length, &[0; 12], body.as_bytes()].concat()
    });
    (request, reply, status == 0x82)
}

fn postgres(random: &mut SmallRng, number: u8) -> Pair {
    let message = |kind: u8, body: &str| {
        [&[kind][..], &(body.len() as u32 + 4).to_be_bytes(), body.as_bytes()].concat()
    };
    let request = match random.random() {
        true => message(b'Q', &text(random)),
        false => [message(b'B', &text(random)), message(b'E', ""), message(b'S', "")].concat(),
    };
    let which = random.random_range(0..3);
    let last = [(b'C', "DONE"), (b'E', "SERROR\0C23505\0\0"), (b'E', "SERROR\0C57014\0\0")][which];
    let reply =
        [message(b'D', &text(random)), message(last.0, last.1), message(b'Z', "I")].concat();
    match number {
        0 => (
            [&b"\0\0\0\x09\0\x03\0\0\0"[..], &request].concat(),
            [message(b'Z', "I"), reply].concat(),
            which == 2,
        ),
        _ => (request, reply, which == 2),
    }
}

/// Sends `parts` as one stream of bytes in random packets, a millisecond apart at most. Gives the time
/// at which each part's last byte went.
fn send(
    wire: &mut Wire,
    random: &mut SmallRng,
    now: &mut u32,
    parts: &[&[u8]],
    outgoing: bool,
    cuts: bool,
) -> Vec<u32> {
    let (bytes, mut times) = (parts.concat(), Vec::new());
    while times.len() < bytes.len() {
        let most = [4, 200, 9000][random.random_range(0..3)];
        let rest = &bytes[times.len()..];
        let packet = &rest[..rest.len().min(random.random_range(1..most))];
        // A connection's first bytes are always among those that are copied.
        let is_cut =
            cuts && random.random_ratio(1, 6) && (outgoing || *now > FIRST || times.len() > 256);
        wire.copied = if is_cut { random.random_range(0..=packet.len()) } else { usize::MAX };
        if outgoing {
            wire.reply(*now, packet)
        } else {
            wire.ask(*now, packet)
        };
        times.resize(times.len() + packet.len(), *now);
        *now += u32::from(outgoing || *now > FIRST) * random.random_range(0..2);
    }
    let ends = parts.iter().scan(0, |end, part| {
        *end += part.len();
        Some(times[*end - 1])
    });
    ends.collect()
}

const FIRST: u32 = 1000;

fn check(speaker: Speaker, seed: u64) {
    let (random, cuts) = (&mut SmallRng::seed_from_u64(seed), seed.is_multiple_of(2));
    let (mut wire, mut now, mut truth) = (Wire::open(), FIRST, Vec::new());
    for _ in 0..4 {
        let numbers = truth.len() as u8..truth.len() as u8 + random.random_range(1..4);
        let pairs: Vec<_> = numbers.map(|number| speaker(random, number)).collect();
        let requests: Vec<_> = pairs.iter().map(|pair| &pair.0[..]).collect();
        let asked = send(&mut wire, random, &mut now, &requests, false, cuts);
        now += [1, 100][random.random_range(0..2)];
        let replies: Vec<_> = pairs.iter().map(|pair| &pair.1[..]).collect();
        let answered = send(&mut wire, random, &mut now, &replies, true, cuts);
        truth.extend((0..pairs.len()).map(|n| (asked[n], answered[n], pairs[n].2)));
        now += 300;
    }
    let traffic = wire.take(now + 20_000);
    for seen in traffic.exchanges {
        let fits = |&(asked, answered, fails): &(u32, u32, bool)| {
            let (failed, took) = (seen.outcome != Outcome::Answered, MS * (answered - asked));
            // A login's time is added to its first request's.
            let since = seen.answered.since(START + MS * asked);
            let starts = (seen.took..=seen.longest).contains(&since) || asked == FIRST;
            let is_exact = seen.answered == START + MS * answered && failed == fails;
            // One that was lost from sight after it had failed or become late counts as that.
            let is_missed = if failed {
                fails
            } else {
                seen.took > crate::wire::LIMIT && took > crate::wire::LIMIT
            };
            starts && (is_exact || (cuts && is_missed))
        };
        let place = truth.iter().position(fits);
        truth.remove(place.unwrap_or_else(|| panic!("seed {seed}: {seen:?} is none of {truth:?}")));
    }
    assert_eq!(
        truth.is_empty(),
        traffic.unknown == 0,
        "seed {seed}: {truth:?}, {}",
        traffic.unknown
    );
    assert!(cuts || truth.is_empty(), "seed {seed}: {truth:?} were not counted");
}

macro_rules! for_each_protocol {
    ($($speaker:ident),*) => {
        mod is_true_or_unknown_wherever_it_is_cut {
            $(
                #[test]
                fn $speaker() {
                    (0..2000).for_each(|seed| super::check(super::$speaker, seed));
                }
            )*
        }
    };
}

for_each_protocol!(http1, grpc, redis, memcached, memcached_binary, postgres);
