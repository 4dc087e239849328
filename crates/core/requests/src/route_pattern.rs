//! Matches paths with a route such as `/users/:id`, in a time that is linear in the path.

use regex::bytes::{Regex, RegexBuilder};

/// Any text can fill a blank, where a match that is too wide does no harm.
pub(crate) const ANY_PART: &str = "[^/]+";
/// A number, a UUID, a ULID or a long hexadecimal. No word is one, so `/carts/:id` is not `/carts/checkout`.
pub(crate) const AN_ID: &str = "[0-9]+|[[:xdigit:]]{8}(-[[:xdigit:]]{4}){3}-[[:xdigit:]]{12}\
                                |[0-7][0-9A-HJKMNP-TV-Z]{25}|[[:xdigit:]]{16,}";
/// Bounds what a job file can make a proxy compile, and the work for each byte of a path.
const MAX_COMPILED_BYTES: usize = 256 << 10;

/// The paths that fill the route's blanks, if it has any. `plain` fills those that say nothing else.
pub(crate) fn compile(route: &str, plain: &str) -> Option<Regex> {
    let (mut rest, ending) = route.strip_suffix('*').map_or((route, "$"), |start| (start, ""));
    let (mut expression, mut has_blank) = (String::from("^"), false);
    // A blank begins a part, or follows another after one separator, as in `{name}.{kind}`.
    let (mut may_be_blank, mut follows_blank) = (true, false);
    while let Some(next) = rest.chars().next() {
        if let Some((blank, after)) = split_blank(rest).filter(|_| may_be_blank) {
            expression += &format!("(?:{})", filling(blank).unwrap_or(plain));
            (rest, has_blank, may_be_blank, follows_blank) = (after, true, false, true);
        } else {
            let (text, after) = rest.split_at(next.len_utf8());
            expression += &format!("(?u:{})", regex::escape(text));
            (rest, may_be_blank, follows_blank) = (after, next == '/' || follows_blank, false);
        }
    }
    has_blank.then(|| build(&(expression + ending)))?
}

fn build(expression: &str) -> Option<Regex> {
    let mut builder = RegexBuilder::new(expression);
    builder.unicode(false).dot_matches_new_line(true);
    builder.size_limit(MAX_COMPILED_BYTES).dfa_size_limit(MAX_COMPILED_BYTES).build().ok()
}

/// Splits the blank at the start of `text` from what follows it, as in `{id}:cancel` or `:name.json`.
fn split_blank(text: &str) -> Option<(&str, &str)> {
    let closed = |from: usize, open: char, close: char| {
        let mut depth = 0;
        let end = text[from..].find(|it| {
            depth += i32::from(it == open) - i32::from(it == close);
            depth == 0
        });
        end.map(|at| from + at + 1)
    };
    let part = text.split('/').next()?;
    let end = match text.as_bytes() {
        [b'{', ..] => closed(0, '{', '}'),
        [b'<', ..] => closed(0, '<', '>'),
        [b':', ..] | [b'*', _, ..] => {
            // A final `?` marks an optional blank. Any other begins a query, which no path has.
            let name = part[1..].strip_suffix('?').unwrap_or(&part[1..]);
            match name.find(['.', ':', '?', '(']).map(|at| at + 1) {
                Some(at) if text[at..].starts_with('(') => closed(at, '(', ')'),
                end => end,
            }
        }
        _ => return None,
    };
    Some(text.split_at(end.unwrap_or(part.len())))
}

/// The expression for what fills a blank, as the common routers write them.
fn filling(blank: &str) -> Option<&str> {
    let starts = |all: &[&str]| all.iter().any(|it| blank.starts_with(it));
    let ends = |all: &[&str]| all.iter().any(|it| blank.ends_with(it));
    if starts(&["<int:"]) || ends(&[":int}"]) {
        return Some("[0-9]+");
    } else if starts(&["{*", "*"]) || ends(&[":path}", "...}"]) {
        return Some(".*");
    } else if starts(&["<path:"]) || ends(&["+"]) {
        return Some(".+");
    }
    let own = match blank.strip_prefix('{') {
        Some(inner) => inner.strip_suffix('}').and_then(|it| it.split_once(':')).map(|it| it.1),
        None => blank.strip_suffix(')').and_then(|it| it.split_once('(')).map(|it| it.1),
    };
    let own = own.map(|it| it.trim().trim_start_matches('^').trim_end_matches('$'));
    // Such as `guid` or `min(1)`.
    let is_condition = |text: &str| {
        let after_name =
            text.trim_start_matches(|it: char| it.is_ascii_alphanumeric() || it == '_');
        after_name.is_empty()
            || after_name.len() < text.len() && after_name.starts_with(['(', ':', '?', '='])
    };
    own.filter(|it| !is_condition(it) && build(it).is_some())
}
