//! What a filter makes of requests whose spans have not come, by those that have.

use std::time::Duration;

use tailbound_model::{Quantile, SpanFilter, Target};
use tailbound_requests::{Clocks, Join, Patterns, Role, Sampler, Span};

use crate::{
    connections::OK,
    wire::{LIMIT, MS, RST, START, Wire},
};

/// Each of `traced` is answered, with a span of this role. Then `last` hangs until its client gives up.
/// Gives how many failed, how many the controller was told had missed, and how many are unknown.
fn after(filter: SpanFilter, traced: &[(&str, Role)], last: &str) -> (u64, u64, u64) {
    let (mut wire, target) = (Wire::open(), Target { quantile: Quantile::P99, latency: LIMIT });
    wire.ports.renew(crate::wire::only(LIMIT), Patterns::new(&filter).into(), Sampler::None);
    let (mut join, mut found) = (Join::new(START, START, &[target]), (0, 0, 0));
    let wall = |at: u32| Duration::from_secs(1_800_000_000) + MS * at;
    let get = |path| format!("GET {path} HTTP/1.1\r\n\r\n");
    for step in 0..traced.len() + 30 {
        let (at, mut spans) = (100 * step as u32, Vec::new());
        if let Some(&(path, role)) = traced.get(step) {
            wire.ask(at, get(path)).reply(at + 2, OK);
            let end_unix_nanos = wall(at + 2).as_nanos() as u64;
            spans.push(Span { end_unix_nanos, duration: MS, failed: false, role, path: 0 });
        } else if step == traced.len() {
            wire.ask(at, get(last));
        } else if step == traced.len() + 10 {
            wire.flag(at, false, RST);
        }
        let clocks =
            Clocks { now: START + MS * (at + 90), wall: wall(at + 90), fleet: wall(at + 90) };
        let records = join.settle(clocks, Some(wire.take(at + 90)), &spans);
        found.0 += records.at_port.iter().map(|it| it.spans.errors()).sum::<u64>();
        found.2 += records.unknown.iter().map(|it| it.1).sum::<u64>();
        found.1 += records
            .verdicts
            .iter()
            .filter_map(|it| it.spans.tally(target))
            .map(|it| it.missed)
            .sum::<u64>();
    }
    found
}

fn including(pattern: &str) -> SpanFilter {
    SpanFilter { include: vec![pattern.into()], ..SpanFilter::default() }
}

#[test]
fn a_hung_request_of_an_included_route_fails_whatever_its_name() {
    let traced =
        [("/users/ann", Role::Served), ("/users/me", Role::LeftOut), ("/users/bob", Role::Served)];
    let failed = |last| after(including("GET /users/<name>"), &traced, last).0;
    assert_eq!(["/users/eve", "/users/me", "/carts/eve"].map(failed), [1, 0, 0]);
}

#[test]
fn an_included_path_is_not_voted_out_by_one_that_differs_in_a_digit() {
    let traced = [("/api/v1/orders", Role::LeftOut); 3];
    assert_eq!(after(including("/api/v2/*"), &traced, "/api/v2/orders").0, 1);
}

#[test]
fn a_wait_of_an_excluded_route_is_no_news_whatever_its_name() {
    let filter = SpanFilter { exclude: vec!["GET /users/<name>".into()], ..SpanFilter::default() };
    let traced =
        [("/users/ann", Role::LeftOut), ("/users/me", Role::Served), ("/users/bob", Role::LeftOut)];
    assert_eq!(after(filter.clone(), &traced, "/users/eve"), (0, 0, 1));
    assert!(matches!(after(filter, &traced, "/users/me"), (1, 1.., 0)));
}

#[test]
fn a_hung_request_that_only_resembles_an_excluded_route_is_not_dropped() {
    let hung = |route: &str, last| {
        let filter = SpanFilter { exclude: vec![route.into()], ..SpanFilter::default() };
        let (failed, _, unknown) = after(filter, &[("/jobs/1", Role::LeftOut); 3], last);
        (failed, unknown)
    };
    assert_eq!(hung("GET /jobs/<int:id>", "/jobs/search"), (1, 0));
    assert_eq!(hung("GET /jobs/<id>", "/jobs/search"), (0, 1));
    assert_eq!(hung("GET /jobs/<id>", "/jobs/2"), (0, 0));
}

#[test]
fn a_hung_request_of_an_included_route_that_has_had_no_span_is_unknown() {
    assert_eq!(after(including("GET /users/<name>"), &[], "/users/eve"), (0, 0, 1));
}

#[test]
fn a_hung_request_of_a_new_kind_is_unknown_if_included_spans_resemble_no_path() {
    let traced = [("/users/ann", Role::Served), ("/events", Role::LeftOut)];
    for name in ["show-user", "GET users/<name>"] {
        let hung = |last| after(including(name), &traced, last);
        assert_eq!(["/users/eve", "/events"].map(hung), [(0, 0, 1), (0, 0, 0)], "{name}");
    }
    for path in ["/users/*", "GET /users/<name>"] {
        assert_eq!(after(including(path), &traced, "/untraced"), (0, 0, 0), "{path}");
    }
}

#[test]
fn a_blank_for_a_path_takes_several_parts() {
    for blank in ["<path:name>", "{name:path}", "{*name}", "{name...}", "*name", ":name+"] {
        let filter = including(&format!("GET /files/{blank}"));
        assert_eq!(after(filter, &[("/files/a/b", Role::Served)], "/files/c/d/e").0, 1, "{blank}");
    }
}
