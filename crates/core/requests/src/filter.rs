//! Which requests a job's `spans` filter leaves out, by a span's name or by what was asked for.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use regex::bytes::Regex;
use tailbound_model::SpanFilter;

use crate::{
    protocol::METHODS,
    route_pattern::{self, AN_ID, ANY_PART},
};

/// What a request is known by. Any part may be empty.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Names<'a> {
    /// A span's name, or a store's command.
    pub name: &'a [u8],
    /// Its HTTP method.
    pub method: &'a [u8],
    /// Its path, with or without a query.
    pub path: &'a [u8],
    /// The template of that path, such as `/users/:id`.
    pub route: &'a [u8],
}

impl Names<'_> {
    pub(crate) fn bare_path(&self) -> &[u8] {
        let path = self.path.split(|&byte| byte == b'?').next().unwrap_or_default();
        // A client may name the host too, as it does to a proxy.
        let absolute = path.strip_prefix(b"http://").or(path.strip_prefix(b"https://"));
        absolute.map_or(path, |rest| memchr::memchr(b'/', rest).map_or(b"/", |at| &rest[at..]))
    }
}

pub(crate) fn hash(start: u32, bytes: &[u8]) -> u32 {
    bytes.iter().fold(start, |hash, &byte| (hash ^ u32::from(byte)).wrapping_mul(0x0100_0193))
}

/// What a filter makes of a request.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Verdict {
    /// It counts.
    #[default]
    Counts,
    /// `exclude` names it.
    Excluded,
    /// `include` does not name it.
    Unlisted,
}

#[derive(Debug, Default)]
struct Pattern {
    text: String,
    /// Its method, if it names one, and its paths, if it is a route with blanks.
    route: Option<(Option<String>, Regex)>,
    has_matched: AtomicBool,
    has_matched_at_port: AtomicBool,
}

impl Pattern {
    fn new(text: &str, plain: &str) -> Self {
        let named = text.split_once(' ').filter(|(method, _)| !method.contains(['/', '{']));
        let (method, path) = named.map_or((None, text), |(method, path)| (Some(method), path));
        let route =
            route_pattern::compile(path, plain).map(|paths| (method.map(Into::into), paths));
        Self { text: text.into(), route, ..Self::default() }
    }

    fn matches(&self, names: &Names<'_>, at_port: bool) -> bool {
        let pattern = self.text.as_bytes();
        let after_method = pattern.strip_prefix(names.method).and_then(|it| it.strip_prefix(b" "));
        let fits_path = |path: &[u8]| {
            // A gRPC span's name is its path without the first slash.
            fits(pattern, path)
                || after_method.is_some_and(|pattern| fits(pattern, path))
                || path
                    .strip_prefix(b"/")
                    .is_some_and(|name| pattern.contains(&b'/') && fits(pattern, name))
        };
        let matches = fits(pattern, names.name)
            || fits_path(names.bare_path())
            || fits_path(names.route)
            || names.route.is_empty() && self.is_route_of(names);
        // In this order, a match at the port is never taken for a span's alone.
        for flag in
            at_port.then_some(&self.has_matched_at_port).into_iter().chain([&self.has_matched])
        {
            if matches && !flag.load(Relaxed) {
                flag.store(true, Relaxed);
            }
        }
        matches
    }

    /// Whether it could be the name of the span of a request with this method, whatever the path.
    fn may_name_span(&self, method: &str) -> bool {
        let (first, rest) = self.text.split_once(' ').unwrap_or((&self.text, ""));
        let first = first.trim_end_matches('*');
        if METHODS.contains(&first.as_bytes()) {
            return first == method && !rest.starts_with(['/', '*']);
        }
        let is_grpc_service = |it: &str| {
            !it.contains(' ') && (it.contains('.') || it.starts_with(char::is_uppercase))
        };
        !self.text.split_once('/').is_some_and(|(it, _)| it.is_empty() || is_grpc_service(it))
    }

    /// Whether it is a route, such as `GET /users/:id`, whose blanks this request's path fills.
    fn is_route_of(&self, names: &Names<'_>) -> bool {
        self.route.as_ref().is_some_and(|(method, paths)| {
            method.as_ref().is_none_or(|it| it.as_bytes() == names.method)
                && paths.is_match(names.bare_path())
        })
    }
}

fn fits(pattern: &[u8], text: &[u8]) -> bool {
    pattern.strip_suffix(b"*").map_or(text == pattern, |start| text.starts_with(start))
}

/// One task's `include` and `exclude`, which remember whether they have matched anything.
#[derive(Debug, Default)]
pub struct Patterns {
    include: Vec<Pattern>,
    exclude: Vec<Pattern>,
    /// The routes of the requests that count.
    pub routes: crate::RouteNames,
}

impl Patterns {
    /// Those of `filter`.
    pub fn new(filter: &SpanFilter) -> Self {
        let all =
            |texts: &[String], plain| texts.iter().map(|it| Pattern::new(it, plain)).collect();
        // Another route that passes for an excluded one has its failures hidden.
        let (include, exclude) = (all(&filter.include, ANY_PART), all(&filter.exclude, AN_ID));
        Self { include, exclude, ..Self::default() }
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.include.is_empty() && self.exclude.is_empty()
    }

    /// Exclusion wins.
    pub fn verdict(&self, names: &Names<'_>) -> Verdict {
        self.judge(names, false)
    }

    /// For a request whose span cannot be seen. `None` if that span's name could change the verdict.
    pub fn verdict_without_span(&self, method: &str, path: &str) -> Option<Verdict> {
        let may_name = |all: &[Pattern]| all.iter().any(|it| it.may_name_span(method));
        let names = Names { method: method.as_bytes(), path: path.as_bytes(), ..Names::default() };
        match self.verdict(&names) {
            Verdict::Counts if may_name(&self.exclude) => None,
            Verdict::Unlisted if may_name(&self.include) => None,
            verdict => Some(verdict),
        }
    }

    /// Whether some request may have no verdict without its span.
    pub fn may_name_spans(&self) -> bool {
        let mut methods = METHODS.iter().flat_map(|it| str::from_utf8(it));
        methods.any(|method| {
            self.include.iter().chain(&self.exclude).any(|it| it.may_name_span(method))
        })
    }

    /// Whether a request that was read at a port counts.
    pub(crate) fn counts_at_port(&self, names: &Names<'_>) -> bool {
        self.judge(names, true) == Verdict::Counts
    }

    fn judge(&self, names: &Names<'_>, at_port: bool) -> Verdict {
        // Every pattern is tried, so that none is reported for matching nothing.
        let any = |all: &[Pattern]| all.iter().filter(|it| it.matches(names, at_port)).count() > 0;
        match (any(&self.exclude), any(&self.include) || self.include.is_empty()) {
            (true, _) => Verdict::Excluded,
            (false, true) => Verdict::Counts,
            (false, false) => Verdict::Unlisted,
        }
    }

    /// The patterns that have matched spans, and no request at a port.
    pub fn of_spans_alone(&self) -> impl Iterator<Item = &str> {
        let is_alone =
            |it: &&Pattern| it.has_matched.load(Relaxed) && !it.has_matched_at_port.load(Relaxed);
        self.include.iter().chain(&self.exclude).filter(is_alone).map(|it| it.text.as_str())
    }

    /// The patterns that have matched nothing yet.
    pub fn unmatched(&self) -> impl Iterator<Item = &str> {
        let all = self.include.iter().chain(&self.exclude);
        all.filter(|it| !it.has_matched.load(Relaxed)).map(|it| it.text.as_str())
    }
}

/// Whether an HTTP status means that the service failed, or shed the request.
pub fn is_http_failure(status: u64) -> bool {
    status >= 500 || status == 429
}

/// Likewise for a gRPC status. The other errors blame the caller, as a 404 does.
pub fn is_grpc_failure(status: u64) -> bool {
    // UNKNOWN, DEADLINE_EXCEEDED, RESOURCE_EXHAUSTED, UNIMPLEMENTED, INTERNAL, UNAVAILABLE, DATA_LOSS.
    matches!(status, 2 | 4 | 8 | 12..=15)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn patterns(include: &[&str], exclude: &[&str]) -> Patterns {
        let [include, exclude] =
            [include, exclude].map(|all| all.iter().map(|&it| it.into()).collect());
        Patterns::new(&SpanFilter { include, exclude, ..SpanFilter::default() })
    }

    fn get(path: &str) -> Names<'_> {
        Names { name: b"GET", method: b"GET", path: path.as_bytes(), ..Names::default() }
    }

    #[test]
    fn a_pattern_matches_a_name_or_a_path_with_or_without_its_method() {
        let filter = patterns(&[], &["GET /events", "/admin/*", "POST /pay", "shop.Cart/Watch"]);
        let paths = ["/events?from=1", "/events/2", "/admin/", "/pay", "/shop.Cart/Watch", ""];
        let excluded = paths.map(|path| filter.verdict(&get(path)) == Verdict::Excluded);
        assert_eq!(excluded, [true, false, true, false, true, false]);
        assert!(filter.unmatched().eq(["POST /pay"]));
        let routed = Names { route: b"/users/:id", ..get("/users/7") };
        assert_eq!(patterns(&["GET /users/:id"], &[]).verdict(&routed), Verdict::Counts);
        assert_eq!(patterns(&["pay"], &[]).verdict(&get("/pay")), Verdict::Unlisted);
    }

    #[test]
    fn without_its_span_a_request_has_no_verdict_that_a_name_could_change() {
        let verdicts = |it| {
            [patterns(&[it], &[]), patterns(&[], &[it])]
                .map(|it| it.verdict_without_span("GET", "/a"))
        };
        for name in ["page", "PAGE", "GET", "GET page", "HTTP GET /a", "render/page", "pa*"] {
            assert_eq!(verdicts(name), [None; 2], "{name}");
        }
        for other in ["/b", "GET /b/*", "OPTIONS", "OPTIONS *", "shop.Cart/Watch", "Cart/*"] {
            assert_eq!(verdicts(other), [Verdict::Unlisted, Verdict::Counts].map(Some), "{other}");
        }
        let both = patterns(&["page", "/a"], &["/poll"]);
        let verdicts = ["/a", "/poll"].map(|it| both.verdict_without_span("GET", it));
        assert_eq!(verdicts, [Verdict::Counts, Verdict::Excluded].map(Some));
    }

    #[test]
    fn a_path_may_follow_its_host() {
        assert_eq!(patterns(&[], &["/poll"]).verdict(&get("http://web/poll")), Verdict::Excluded);
    }

    #[test]
    fn a_route_matches_the_paths_that_fill_its_blanks() {
        let fits = |route, path| patterns(&[route], &[]).counts_at_port(&get(path));
        for route in ["GET /users/<name>", "/users/:id", "/users/{id}", "/:kind/an*"] {
            let paths = ["/users/ann?a", "/users", "/users/", "/carts/bob"];
            assert_eq!(paths.map(|it| fits(route, it)), [true, false, false, false], "{route}");
        }
        assert!(!fits("/users/:id", "/users/b/c") && !fits("POST /:a/b/c", "/users/b/c"));
        assert!(fits("/jobs/<int:id>", "/jobs/12") && !fits("/jobs/<int:id>", "/jobs/v2"));
        for blank in ["<path:name>", "{name:path}", "{*name}", "{name...}", "*name", ":name+"] {
            let filter = patterns(&[&format!("GET /files/{blank}")], &[]);
            assert!(filter.counts_at_port(&get("/files/c/d/e")), "{blank}");
        }
    }

    #[test]
    fn a_plain_blank_that_excludes_takes_ids_and_never_a_word() {
        let excludes = |route: &str, part: &str| {
            patterns(&[], &[route]).verdict_without_span("POST", &format!("/carts/{part}?a=1"))
                == Some(Verdict::Excluded)
        };
        let ids = [
            "7",
            "123e4567-E89b-12d3-a456-426614174000",
            "01ARZ3NDEKTSV4RRFFQ69G5FAV",
            "507f1f77bcf86cd799439011",
        ];
        let words = [
            "checkout",
            "add",
            "decade",
            "2fa",
            "3d-secure-authenticate",
            "v2",
            "sha256",
            "@me",
            "check%6Fut",
            "7:pay",
            "7;pay",
            "7.pay",
            "7/pay",
            "..",
            "",
        ];
        for blank in [":id", ":cart", "{id}", "<id>", "<string:id>", "{id:str}", "{id:guid}"] {
            let route = format!("POST /carts/{blank}");
            ids.iter().for_each(|id| assert!(excludes(&route, id), "{blank} {id}"));
            words.iter().for_each(|word| assert!(!excludes(&route, word), "{blank} {word}"));
        }
        assert!(
            excludes("/carts/:id/items", "7/items") && !excludes("/carts/:id/items", "all/items")
        );
        assert!(excludes("/carts/{name:[^/]+}/items", "ann/items"));
    }

    #[test]
    fn a_blank_whose_regular_expression_takes_anything_takes_several_parts() {
        let fits =
            |blank, path| patterns(&[&format!("/files/{blank}")], &[]).counts_at_port(&get(path));
        for blank in ["{name:.*}", "{name:.+}", "{name: .*}", ":name(.*)", "{name:.+}.txt"] {
            assert!(fits(blank, "/files/a/b.txt") && fits(blank, "/files/b.txt"), "{blank}");
            assert!(!fits(blank, "/other/a/b.txt"), "{blank}");
        }
        for blank in ["{id:[0-9]+}", "{name:[^/]*}", "{name:.*}.png", "{name:.*}/edit"] {
            assert!(!fits(blank, "/files/1/2"), "{blank}");
        }
    }

    #[test]
    fn a_blank_takes_what_its_own_expression_does_and_a_wide_one_takes_a_final_slash() {
        let fits = |route: &str, path| patterns(&[route], &[]).counts_at_port(&get(path));
        for blank in ["<path:a>", "{a:path}", "{*a}", "{a...}", "*a", ":a+", "{a:.+}", ":a(.*)"] {
            assert!(fits(&format!("GET /files/{blank}"), "/files/a/b/"), "{blank}");
        }
        for (blank, filled, other) in [
            (":name(.+).txt", "/a/b.txt", "/a/b.png"),
            (r"{name:.*\.png}", "/a/b.png", "/b.txt"),
            ("{name:[^/]+}", "/a", "/a/b"),
            (r"{year:\d{4}}", "/2026", "/search"),
            ("{kind:a|b}/c", "/b/c", "/a"),
            ("{id:guid}", "/7-a", "/7/a"),
            ("{id:int:min(1)}", "/7", "/7/a"),
            ("{id:(?!new).+}", "/7", "/7/a"),
            ("{id}/é", "/7/é", "/7/e"),
        ] {
            let route = format!("/{blank}");
            assert!(fits(&route, filled) && !fits(&route, other), "{blank}");
        }
    }

    /// To try each end of each blank would take years.
    #[test]
    fn a_long_path_is_matched_in_one_pass() {
        let (filter, dots) = (patterns(&["/{a}.{b}.{c}.{d}.gz"], &[]), ".".repeat(60_000));
        assert!(!filter.counts_at_port(&get(&format!("/{dots}"))));
        assert!(filter.counts_at_port(&get(&format!("/{dots}gz"))));
    }

    #[test]
    fn text_after_a_blank_must_match_too() {
        let fits = |route: &str, path| patterns(&[route], &[]).counts_at_port(&get(path));
        for blank in ["{id}", "<id>", "<int:id>", ":id"] {
            let (verb, file) = (format!("/orders/{blank}:quote"), format!("/orders/{blank}.json"));
            assert!(fits(&verb, "/orders/7:quote") && fits(&file, "/orders/7.json"), "{blank}");
            for other in ["/orders/7:pay", "/orders/7", "/orders/:quote", "/orders/.json"] {
                assert!(!fits(&verb, other) && !fits(&file, other), "{blank} {other}");
            }
        }
        assert!(
            !fits("/orders/:id?dry_run=true", "/orders/7") && fits("/orders/:id?", "/orders/7")
        );
        assert!(fits("/files/{name}.{kind}", "/files/a.txt"));
        assert!(fits("/files/:name.:kind", "/files/a.txt"));
        assert!(!fits("/files/{name}.{kind}", "/files/purge"));
    }

    #[test]
    fn a_pattern_that_names_only_spans_is_known_as_that() {
        let filter = patterns(&[], &["report", "/poll"]);
        filter.verdict(&Names { name: b"report", ..get("/poll") });
        filter.counts_at_port(&get("/poll"));
        assert!(filter.of_spans_alone().eq(["report"]));
    }
}
