//! Which requests a job's `spans` filter leaves out, by a span's name or by what was asked for.

use std::{
    borrow::Cow,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
};

use percent_encoding::percent_decode;
use tailbound_model::SpanFilter;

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
    fn bare_path(&self) -> &[u8] {
        let path = self.path.split(|&byte| byte == b'?').next().unwrap_or_default();
        // A client may name the host too, as it does to a proxy.
        let absolute = path.strip_prefix(b"http://").or(path.strip_prefix(b"https://"));
        absolute.map_or(path, |rest| memchr::memchr(b'/', rest).map_or(b"/", |at| &rest[at..]))
    }

    /// A hash of its path, or 0 if it has none. A request and its span have the same, although some
    /// SDKs undo its escapes.
    pub fn path_hash(&self) -> u32 {
        hash(0, &Cow::from(percent_decode(self.bare_path())))
    }

    /// A hash that is the same for requests that differ only in the identifiers in their paths.
    pub(crate) fn kind_hash(&self) -> u32 {
        let parts = self.bare_path().split(|&byte| byte == b'/');
        let fixed = parts.filter(|part| !part.iter().any(u8::is_ascii_digit));
        fixed.chain([self.name, self.method]).fold(0, hash)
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
    /// `include` does not name it, though it may name its span.
    Unlisted,
}

#[derive(Debug)]
struct Pattern {
    text: String,
    has_matched: AtomicBool,
}

impl Pattern {
    fn matches(&self, names: &Names<'_>) -> bool {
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
        let matches =
            fits(pattern, names.name) || fits_path(names.bare_path()) || fits_path(names.route);
        if matches && !self.has_matched.load(Relaxed) {
            self.has_matched.store(true, Relaxed);
        }
        matches
    }

    /// Whether it is a route, such as `GET /users/:id`, that this request's span may have.
    fn may_be_route_of(&self, names: &Names<'_>) -> bool {
        let pattern = self.text.as_bytes();
        let after_method = pattern.strip_prefix(names.method).and_then(|it| it.strip_prefix(b" "));
        let mut parts = names.bare_path().split(|&byte| byte == b'/');
        let mut wanted = after_method.unwrap_or(pattern).split(|&byte| byte == b'/');
        if !wanted.clone().any(is_blank) {
            return false;
        }
        let mut spare = parts.clone().count().saturating_sub(wanted.clone().count());
        let mut next = |it| parts.nth(if is_wide(it) { std::mem::take(&mut spare) } else { 0 });
        wanted.all(|it| next(it).is_some_and(|part| fills(it, part)))
            && (pattern.ends_with(b"*") || parts.next().is_none())
    }
}

/// Whether a part of a route stands for whatever a request has there.
fn is_blank(part: &[u8]) -> bool {
    matches!(part, [b':' | b'<' | b'{', ..] | [b'*', _, ..])
}

/// Whether it stands for several parts, as the common routers write that.
fn is_wide(part: &[u8]) -> bool {
    let starts = ["<path:", "{*", "*"].iter().any(|it| part.starts_with(it.as_bytes()));
    let ends = [":path}", "...}", "+"].iter().any(|it| part.ends_with(it.as_bytes()));
    is_blank(part) && (starts || ends)
}

fn fills(wanted: &[u8], part: &[u8]) -> bool {
    if wanted.starts_with(b"<int:") || wanted.ends_with(b":int}") {
        return part.iter().any(u8::is_ascii_digit);
    }
    is_blank(wanted) || fits(wanted, part)
}

fn fits(pattern: &[u8], text: &[u8]) -> bool {
    pattern.strip_suffix(b"*").map_or(text == pattern, |start| text.starts_with(start))
}

/// One task's `include` and `exclude`, which remember whether they have matched anything.
#[derive(Debug, Default)]
pub struct Patterns {
    include: Vec<Pattern>,
    exclude: Vec<Pattern>,
}

impl Patterns {
    /// Those of `filter`.
    pub fn new(filter: &SpanFilter) -> Self {
        let pattern = |text: &String| Pattern { text: text.clone(), has_matched: false.into() };
        let [include, exclude] =
            [&filter.include, &filter.exclude].map(|all| all.iter().map(pattern).collect());
        Self { include, exclude }
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.include.is_empty() && self.exclude.is_empty()
    }

    /// Exclusion wins.
    pub fn verdict(&self, names: &Names<'_>) -> Verdict {
        // Every pattern is tried, so that none is reported for matching nothing.
        let any = |all: &[Pattern]| all.iter().filter(|it| it.matches(names)).count() > 0;
        match (any(&self.exclude), any(&self.include) || self.include.is_empty()) {
            (true, _) => Verdict::Excluded,
            (false, true) => Verdict::Counts,
            (false, false) => Verdict::Unlisted,
        }
    }

    /// A hash of the first route among them that a request's span may have, or 0.
    pub(crate) fn route_hash(&self, names: &Names<'_>) -> u32 {
        let route = self.exclude.iter().chain(&self.include).find(|it| it.may_be_route_of(names));
        route.map_or(0, |route| hash(hash(1, route.text.as_bytes()), names.method))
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
    fn requests_that_differ_in_an_identifier_are_of_one_kind() {
        let [one, two, other] = ["/users/1/feed", "/users/22/feed?x", "/users/1/cart"].map(get);
        assert!(one.kind_hash() == two.kind_hash() && one.kind_hash() != other.kind_hash());
        assert_ne!(one.path_hash(), two.path_hash());
    }

    #[test]
    fn a_path_is_the_same_with_escapes_or_after_its_host() {
        for path in ["/ann%20lee", "http://web:80/ann%20lee?a"] {
            assert_eq!(get(path).path_hash(), get("/ann lee").path_hash());
        }
        assert_eq!(patterns(&[], &["/poll"]).verdict(&get("http://web/poll")), Verdict::Excluded);
    }

    #[test]
    fn a_request_may_have_a_route_whose_blanks_it_fills() {
        for route in ["GET /users/<name>", "/users/:id", "/users/{id}", "/:kind/an*"] {
            let filter = patterns(&["/users/*"], &[route]);
            let fits =
                ["/users/ann?a", "/users", "/carts/bob"].map(|it| filter.route_hash(&get(it)) != 0);
            assert_eq!(fits, [true, false, false], "{route}");
        }
        assert_eq!(
            patterns(&["/users/:id", "POST /:a/b/c"], &[]).route_hash(&get("/users/b/c")),
            0
        );
    }
}
