use tailbound_sketch::MAX_ROUTES;

use super::*;
use crate::Names;

fn get(path: &str) -> Names<'_> {
    Names { method: b"GET", path: path.as_bytes(), ..Names::default() }
}

fn name_of(request: Names<'_>) -> String {
    let names = RouteNames::default();
    names.identify(&request);
    names.take().remove(0).1
}

/// A word that differs for each number, and has no digit.
fn word(number: u64) -> String {
    number.to_string().bytes().map(|digit| char::from(digit - b'0' + b'a')).collect()
}

#[test]
fn a_name_has_no_id_no_query_and_nothing_that_ends_a_label() {
    for (path, name) in [
        ("/search?q=secret", "/search"),
        ("http://web/v2/users/7/cart;jsessionid=ab", "/v2/users/:id/cart"),
        ("/orders/f47ac10b-58cc-4372-a567-0e02b2c3d479/", "/orders/:id/"),
        ("/oauth2/ann@example.com", "/oauth2/:id"),
        ("/shop.v1beta1.CartService/Watch", "/shop.v1beta1.CartService/Watch"),
        ("/a\"\\\x1b\u{202e}é", "/a\u{fffd}\u{fffd}\u{fffd}\u{fffd}é"),
    ] {
        assert_eq!(name_of(get(path)), format!("GET {name}"));
    }
    assert_eq!(name_of(Names { route: b"/u/{name}", ..get("/u/ann") }), "GET /u/{name}");
    assert_eq!(name_of(Names { name: b"process 41", ..Names::default() }), "process :id");
}

/// Counts each tick's `requests`, which are a path and whether it failed, for so many seconds.
fn book(seconds: u64, requests: impl Fn(u64) -> Vec<(String, bool)>) -> (RouteBook, Mono) {
    let (names, mut counter) = (RouteNames::default(), RouteCounter::default());
    let (mut book, mut now) = (RouteBook::new(Mono(0)), Mono(0));
    for tick in 0..seconds * 10 {
        now = now + WINDOW / 10;
        let ended =
            Vec::from_iter(requests(tick).iter().map(|it| (names.identify(&get(&it.0)), it.1)));
        counter.learn(&names);
        ended.into_iter().for_each(|(id, failed)| counter.recorder(id, &[]).record(WINDOW, failed));
        let routes = counter.take_due(now, tick + 1 == seconds * 10);
        if !routes.0.is_empty() {
            book.add(now, &routes);
        }
    }
    (book, now)
}

#[test]
fn a_rare_failing_route_stands_out_among_endless_names_and_no_request_is_lost() {
    let (book, now) = book(100, |tick| {
        let users = (0..20).map(|n| (format!("/users/{}/cart", word(tick * 20 + n)), false));
        let scan = (format!("/{}/{}", word(tick), word(tick)), false);
        users.chain([scan]).chain((tick % 3 == 0).then(|| ("/search".into(), true))).collect()
    });
    let (Routes(routes), _) = book.read(now, Routes::KEPT);
    assert!(routes.len() <= MAX_ROUTES);
    assert_eq!(routes["GET /users/*/cart"].summary.count(), 20_000);
    assert_eq!(routes["GET /search"].summary.missed(), 334);
    assert_eq!(routes.values().map(|it| it.summary.count()).sum::<u64>(), 21_334);
}

#[test]
fn any_period_has_the_true_rate_and_old_requests_go() {
    let (book, now) =
        book(1234, |tick| vec![(if tick < 100 { "/old" } else { "/" }.into(), false)]);
    assert!(book.pages.len() <= 32);
    for seconds in [1, 10, 60, 66, 300, 900] {
        let (Routes(routes), length) = book.read(now, Duration::from_secs(seconds));
        assert!((seconds..seconds + 60).contains(&length.as_secs()));
        assert_eq!(
            Vec::from_iter(routes.iter().map(|(name, it)| (&**name, it.rate))),
            [("GET /", 10.0)]
        );
    }
    assert!(book.read(now + Routes::KEPT, WINDOW * 60).0.0.is_empty());
}

#[test]
fn a_route_that_fails_once_in_several_seconds_keeps_its_row_and_its_good_requests() {
    let (book, now) = book(200, |tick| {
        let user = (format!("/users/{}", word(tick)), tick % 100 == 7);
        let search = (tick % 20 == 0).then(|| ("/users/search".into(), tick % 40 == 0));
        let others = (0..9).map(|n| (format!("/users/x{}", word(tick * 9 + n)), false));
        others.chain([user]).chain(search).collect()
    });
    let (Routes(routes), _) = book.read(now, Routes::KEPT);
    let rows = routes.iter().map(|(name, it)| (&**name, it.summary.count(), it.summary.missed()));
    assert_eq!(
        Vec::from_iter(rows),
        [("GET /users/*", 20_000, 20), ("GET /users/search", 100, 50)]
    );
}
