//! A router's second copy of a request.

use tailbound_requests::Outcome;

use crate::{
    http2::PREFACE,
    protocols::frame,
    wire::{FIN, RST, Wire},
};

#[test]
fn a_hedge_counts_if_it_is_in_time_or_fails_and_is_never_a_second_miss() {
    for (field, expected) in [
        ("", ["5", "5!", "300", "300?"]),
        ("tailbound-hedge: 1000\r\n", ["5", "5!", "", ""]),
        // This one was written for another connection, and has been passed on.
        ("tailbound-hedge: 1001\r\n", ["5", "5!", "300", "300?"]),
    ] {
        let asked = || {
            let mut wire = Wire::open();
            wire.ask(0, format!("GET / HTTP/1.1\r\n{field}\r\n"));
            wire
        };
        let answered = |at, status| {
            asked()
                .reply(at, format!("HTTP/1.1 {status} X\r\nContent-Length: 0\r\n\r\n"))
                .requests(999)
        };
        let cancelled = asked().flag(300, false, FIN).requests(999);
        assert_eq!([answered(5, 200), answered(5, 500), answered(300, 200), cancelled], expected);
        assert_eq!(asked().take_overdue(200), usize::from(!expected[2].is_empty()));
    }
}

#[test]
fn a_cancelled_hedge_is_no_miss_in_http2() {
    let mut wire = Wire::open();
    wire.ask(0, [PREFACE, &frame(1, 5, 1, b"\x82\x84\x40\x0ftailbound-hedge\x041000")].concat());
    wire.ask(0, [frame(1, 5, 3, b"\x82\x84\xbe"), frame(1, 5, 5, b"\x82\x84")].concat());
    wire.ask(300, [1, 3, 5].map(|stream| frame(3, 0, stream, &[0, 0, 0, 8])).concat());
    assert_eq!(wire.requests(999), "300?");
}

#[test]
fn a_mark_that_was_passed_on_hides_no_miss_in_http2() {
    let mut wire = Wire::open();
    wire.ask(0, [PREFACE, &frame(1, 5, 1, b"\x82\x84\x40\x0ftailbound-hedge\x011")].concat());
    wire.ask(300, frame(3, 0, 1, &[0, 0, 0, 8]));
    assert_eq!(wire.requests(999), "300?");
}

/// However a request ends, it is good, missed or unknown, once. A router's copy may be left to that router.
#[test]
fn every_request_that_begins_ends_in_one_count() {
    const OK: &str = "HTTP/1.1 200 OK\r\nContent-Length: 0\r\n\r\n";
    const ERROR: &str = "HTTP/1.1 500 X\r\nContent-Length: 0\r\n\r\n";
    let marks = ["", "tailbound-first-copy: 1000\r\n", "tailbound-first-copy: 1001\r\n"];
    let leavings = [None, Some((20, FIN)), Some((20, RST)), Some((200, FIN)), Some((200, RST))];
    let replies = [None, Some((10, OK)), Some((30, OK)), Some((30, ERROR)), Some((300, OK))];
    for (mark, leaving, reply) in marks
        .into_iter()
        .flat_map(|a| leavings.into_iter().flat_map(move |b| replies.map(|c| (a, b, c))))
    {
        let mut wire = Wire::open();
        wire.ask(0, format!("GET / HTTP/1.1\r\n{mark}\r\n"));
        let left_first = leaving.filter(|(at, _)| reply.is_none_or(|it| *at < it.0));
        left_first.into_iter().for_each(|(at, flag)| _ = wire.flag(at, false, flag));
        if let Some((at, text)) = reply.filter(|_| left_first.is_none_or(|it| it.1 == FIN)) {
            wire.reply(at, text);
            left_first.into_iter().for_each(|_| _ = wire.flag(at, false, RST));
        }
        let all = [900, 11_000, 30_000].map(|at| wire.take(at));
        let outcomes = Vec::from_iter(all.iter().flat_map(|it| &it.exchanges).map(|it| it.outcome));
        let unknown = all.iter().map(|it| it.unknown).sum::<u64>() as usize;
        let counted = outcomes.iter().filter(|it| **it != Outcome::Withdrawn).count() + unknown;
        let is_the_routers = mark.contains("1000") && left_first.is_some_and(|it| it.0 == 20);
        assert_eq!(
            counted,
            usize::from(!is_the_routers),
            "{mark} {leaving:?} {reply:?}: {outcomes:?}"
        );
        assert!(left_first.is_none() || !outcomes.contains(&Outcome::Answered));
    }
}

#[test]
fn a_first_copy_that_its_router_cancels_in_time_is_left_to_that_router_in_http2() {
    let mut wire = Wire::open();
    wire.ask(
        0,
        [PREFACE, &frame(1, 5, 1, b"\x82\x84\x40\x14tailbound-first-copy\x041000")].concat(),
    );
    wire.ask(0, frame(1, 5, 3, b"\x82\x84"));
    wire.ask(20, [1, 3].map(|stream| frame(3, 0, stream, &[0, 0, 0, 8])).concat());
    let outcomes = Vec::from_iter(wire.take(999).exchanges.iter().map(|it| it.outcome));
    assert_eq!(outcomes, [Outcome::Withdrawn, Outcome::Left]);
}
