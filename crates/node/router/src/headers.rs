//! What a proxy changes in the heads that it passes on (RFC 9110, section 7.6.1).

use http::{
    HeaderMap, HeaderName, HeaderValue, Method, Uri, Version,
    header::{CONNECTION, CONTENT_LENGTH, EXPECT, HOST, TE, TRANSFER_ENCODING, UPGRADE},
    request::Parts,
    uri::{Authority, Scheme},
};
use percent_encoding::percent_decode_str;

const NO_HOST: &str = "the request has no valid Host header";

pub(crate) fn words(headers: &HeaderMap, name: HeaderName) -> impl Iterator<Item = &str> {
    let values = headers.get_all(name).into_iter().filter_map(|value| value.to_str().ok());
    values.flat_map(|value| value.split(',')).map(str::trim)
}

pub(crate) fn takes_trailers(headers: &HeaderMap) -> bool {
    words(headers, TE).any(|word| word.eq_ignore_ascii_case("trailers"))
}

/// Removes the fields that belong to one connection. hyper frames each body by the two that stay.
pub(crate) fn strip_hop_by_hop(headers: &mut HeaderMap) {
    if headers.contains_key(CONNECTION) {
        let named = words(headers, CONNECTION).filter_map(|word| word.parse::<HeaderName>().ok());
        let named = named.filter(|name| ![CONTENT_LENGTH, TRANSFER_ENCODING, HOST].contains(name));
        for name in named.chain([CONNECTION]).collect::<Vec<_>>() {
            headers.remove(name);
        }
    }
    for name in ["keep-alive", "proxy-connection", "upgrade", "te"] {
        headers.remove(HeaderName::from_static(name));
    }
}

/// Makes one of a length that is given several times (RFC 9110, section 8.6), which HTTP/2 peers refuse.
pub(crate) fn merge_lengths(headers: &mut HeaderMap) {
    let values = headers.get_all(CONTENT_LENGTH).into_iter().map(HeaderValue::as_bytes);
    let mut lengths =
        values.flat_map(|it| it.split(|byte| *byte == b',')).map(<[u8]>::trim_ascii).peekable();
    if let Some(first) = lengths.next()
        && lengths.peek().is_some()
        && lengths.all(|length| length == first)
        && let Ok(length) = HeaderValue::from_bytes(first)
    {
        headers.insert(CONTENT_LENGTH, length);
    }
}

/// The protocol that an HTTP/1.1 caller wants to switch to. An offer of `h2c` is ignored, as a server
/// may, since it would tie all of the caller's later requests to one replica.
pub(crate) fn wanted_upgrade(head: &Parts) -> Option<HeaderValue> {
    let wanted = head.headers.get(UPGRADE).filter(|_| head.version == Version::HTTP_11)?;
    let is_asked = words(&head.headers, CONNECTION).any(|it| it.eq_ignore_ascii_case("upgrade"));
    let is_h2c = words(&head.headers, UPGRADE).any(|it| it.eq_ignore_ascii_case("h2c"));
    (is_asked && !is_h2c).then(|| wanted.clone())
}

pub(crate) fn asks_for_websocket(headers: &HeaderMap) -> bool {
    words(headers, UPGRADE).any(|it| it.eq_ignore_ascii_case("websocket"))
}

/// Whether a server might resolve `.` or `..` in it, and so serve another path than the one that a
/// pattern matched.
pub(crate) fn has_dot_segments(path: &str) -> bool {
    if !path.contains(['.', '%']) {
        return false;
    }
    let decoded = Vec::from_iter(percent_decode_str(path));
    let mut segments = decoded.split(|byte| b"/\\;".contains(byte));
    segments.any(|segment| matches!(segment, b"." | b".."))
}

/// Turns a caller's head into the one that a replica gets in `version`, or says why it is refused.
pub(crate) fn rewrite(
    head: &mut Parts,
    version: Version,
    upgrade: Option<HeaderValue>,
) -> Result<(), &'static str> {
    if head.method == Method::CONNECT {
        return Err("CONNECT is not supported");
    }
    let headers = &mut head.headers;
    if headers.get_all(HOST).iter().count() > 1 {
        return Err("the request has several Host headers");
    }
    // A host in the target overrides the field (RFC 9112, section 3.2.2; RFC 9113, section 8.3.1).
    if let Some(authority) = head.uri.authority() {
        if authority.as_str().contains('@') {
            return Err("the request's URL has a user name");
        }
        if version == Version::HTTP_2 {
            headers.remove(HOST);
        } else {
            headers.insert(HOST, authority.as_str().try_into().map_err(|_| NO_HOST)?);
            let (path, query) = (head.uri.path(), head.uri.query());
            let target = query.map_or(path.into(), |query| format!("{path}?{query}"));
            head.uri = target.parse().map_err(|_| "the request names no path")?;
        }
    }
    let takes_trailers = takes_trailers(headers);
    strip_hop_by_hop(headers);
    merge_lengths(headers);
    // The router has told the caller to continue by the time that it reads the body.
    headers.remove(EXPECT);
    if takes_trailers {
        headers.insert(TE, HeaderValue::from_static("trailers"));
    }
    if version == Version::HTTP_2 {
        headers.remove(TRANSFER_ENCODING);
        if head.uri.authority().is_none() {
            let host = headers.remove(HOST).and_then(|it| Authority::try_from(it.as_bytes()).ok());
            let mut uri = std::mem::take(&mut head.uri).into_parts();
            (uri.scheme, uri.authority) = (Some(Scheme::HTTP), host);
            head.uri = Uri::from_parts(uri).map_err(|_| NO_HOST)?;
        }
    } else if let Some(protocol) = upgrade {
        headers.insert(UPGRADE, protocol);
        headers.insert(CONNECTION, HeaderValue::from_static("upgrade"));
    } else if takes_trailers {
        headers.insert(CONNECTION, HeaderValue::from_static("te"));
    }
    // Only HTTP/1.0 lets a request go without it.
    if version == Version::HTTP_11 && !headers.contains_key(HOST) {
        headers.insert(HOST, HeaderValue::from_static("localhost"));
    }
    head.version = version;
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn dot_segments_are_found_however_they_are_written() {
        for path in ["/a/../b", "/a/%2e%2E/b", "/a/..%2fb", "/a/..;x/b", "/a/.", "/a\\..\\b"] {
            assert!(has_dot_segments(path), "{path}");
        }
        for path in ["/a.b/c..d", "/.well-known/x", "/a%20b", "/shop.Cart/Get"] {
            assert!(!has_dot_segments(path), "{path}");
        }
    }
}
