//! Checks the head of a request from outside, and says in it who sent the request.

use std::net::{IpAddr, SocketAddr};

use http::{
    HeaderMap, HeaderName, HeaderValue, StatusCode, Uri, Version,
    header::{CONNECTION, CONTENT_LENGTH, COOKIE, FORWARDED, HOST, TRANSFER_ENCODING},
    request::Parts,
    uri::Authority,
};
use ipnet::IpNet;
use tailbound_routing::ClientKey;

use crate::headers::{has_dot_segments, words};

/// For a request's line and fields together.
pub(super) const MAX_HEAD_BYTES: usize = 64 << 10;

const FOR: HeaderName = HeaderName::from_static("x-forwarded-for");
const FOR_HOST: HeaderName = HeaderName::from_static("x-forwarded-host");
const PROTO: HeaderName = HeaderName::from_static("x-forwarded-proto");

pub(super) type Refusal = (StatusCode, &'static str);

/// Returns the one host that the request is for, and leaves that in `Host` alone.
pub(super) fn check(head: &mut Parts, as_sent: &[u8]) -> Result<Authority, Refusal> {
    let bad = |why| Err((StatusCode::BAD_REQUEST, why));
    let Some(target) = head.uri.path_and_query().filter(|it| it.path().starts_with('/')).cloned()
    else {
        return bad("the request names no path");
    };
    let fields = head.headers.iter().map(|(name, value)| name.as_str().len() + value.len());
    if target.as_str().len() + fields.sum::<usize>() > MAX_HEAD_BYTES {
        return Err((
            StatusCode::REQUEST_HEADER_FIELDS_TOO_LARGE,
            "the request's head is over 64 KiB",
        ));
    }
    if has_dot_segments(target.path()) {
        return bad("the path has a `.` or `..` segment");
    }
    let mut codings = head.headers.get_all(TRANSFER_ENCODING).iter();
    if let Some(first) = codings.next()
        && (!first.as_bytes().eq_ignore_ascii_case(b"chunked")
            || codings.next().is_some()
            || has_length(as_sent))
    {
        return bad("a body takes either Content-Length or `Transfer-Encoding: chunked`");
    }
    let mut fields =
        head.headers.get_all(HOST).iter().map(|it| Authority::try_from(it.as_bytes()).ok());
    let host = match (head.uri.authority(), fields.next(), fields.next()) {
        (None, field, None) => field.flatten(),
        (Some(named), None, _) => Some(named.clone()),
        (Some(named), Some(Some(field)), None) if *named == field => Some(field),
        _ => return bad("the request names two hosts"),
    };
    let is_plain = |host: &Authority| {
        let port = host.as_str().strip_prefix(host.host()).filter(|it| !it.contains('@'));
        port.is_some_and(|it| matches!(it, "" | ":") || host.port().is_some())
    };
    let Some(host) = host.filter(is_plain) else { return bad("the request names no valid host") };
    head.headers.insert(HOST, text(host.as_str()));
    head.uri = Uri::from(target);
    Ok(host)
}

fn has_length(head: &[u8]) -> bool {
    const NAME: &[u8] = b"content-length:";
    let lines = head.trim_ascii_start().split(|byte| *byte == b'\n');
    let mut fields = lines.take_while(|line| !line.trim_ascii().is_empty());
    fields.any(|line| line.get(..NAME.len()).is_some_and(|it| it.eq_ignore_ascii_case(NAME)))
}

/// A host's name as routes spell it.
pub(super) fn host_name(host: &str) -> String {
    host.strip_suffix('.').unwrap_or(host).to_ascii_lowercase()
}

fn text(value: &str) -> HeaderValue {
    HeaderValue::try_from(value).expect("addresses and host names are ASCII")
}

/// Some servers read `_` as `-`.
fn is_forwarding(name: &str) -> bool {
    let begins = |start: &str| {
        let spelt = name.bytes().map(|it| if it == b'_' { b'-' } else { it.to_ascii_lowercase() });
        spelt.take(start.len()).eq(start.bytes())
    };
    ["forwarded", "x-forwarded", "x-real-ip"].into_iter().any(begins)
}

/// The value of one name in an element of `Forwarded`.
fn parameter<'a>(element: &'a str, wanted: &str) -> Option<&'a str> {
    let mut pairs = element.split(';').filter_map(|pair| pair.split_once('='));
    let (_, value) = pairs.find(|(name, _)| name.trim().eq_ignore_ascii_case(wanted))?;
    Some(value.trim().trim_matches('"'))
}

/// Who is at the other end of a connection.
pub(super) struct Client {
    pub address: IpAddr,
    /// Whether it is a proxy whose word on its own client counts.
    pub is_trusted: bool,
    /// The name that it gave in a TLS handshake.
    pub server_name: Option<String>,
}

impl Client {
    /// Whose share the request draws on: the last address in its way here that is no `trusted` proxy's.
    pub fn key(&self, headers: &HeaderMap, trusted: &[IpNet]) -> ClientKey {
        if !self.is_trusted {
            return self.address.into();
        }
        let mut hops = Vec::from_iter(words(headers, FOR));
        if hops.is_empty() {
            hops.extend(
                words(headers, FORWARDED).map(|it| parameter(it, "for").unwrap_or_default()),
            );
        }
        let address = |hop: &str| {
            let bare = hop.trim_matches(['[', ']']).parse::<IpAddr>().ok();
            Some(bare.or_else(|| Some(hop.parse::<SocketAddr>().ok()?.ip()))?.to_canonical())
        };
        let mut nearest_first = hops.into_iter().rev().map_while(address);
        let stranger = nearest_first.find(|it| !trusted.iter().any(|net| net.contains(it)));
        stranger.unwrap_or(self.address).into()
    }

    /// Whether the request left its first sender over TLS.
    pub fn is_secure(&self, headers: &HeaderMap) -> bool {
        let forwarded = || parameter(words(headers, FORWARDED).last()?, "proto");
        match self.is_trusted.then(|| words(headers, PROTO).last().or_else(forwarded)).flatten() {
            Some(scheme) => ["https", "wss"].iter().any(|it| scheme.eq_ignore_ascii_case(it)),
            None => self.server_name.is_some(),
        }
    }

    pub fn sign(&self, headers: &mut HeaderMap, host: &Authority) {
        let scheme = if self.is_secure(headers) { "https" } else { "http" };
        if !self.is_trusted {
            let claimed = headers.keys().filter(|name| is_forwarding(name.as_str()));
            for name in claimed.cloned().collect::<Vec<_>>() {
                headers.remove(name);
            }
        }
        // A field that it names there would be taken out again.
        if words(headers, CONNECTION).any(is_forwarding) {
            let others = Vec::from_iter(words(headers, CONNECTION).filter(|it| !is_forwarding(it)));
            headers.insert(CONNECTION, text(&others.join(", ")));
        }
        let address = self.address.to_string();
        let (open, close) = if self.address.is_ipv6() { ("\"[", "]\"") } else { ("", "") };
        headers.append(
            FORWARDED,
            text(&format!("for={open}{address}{close};host=\"{host}\";proto={scheme}")),
        );
        headers.append(FOR, text(&address));
        headers.entry(FOR_HOST).or_insert_with(|| text(host.as_str()));
        headers.insert(PROTO, HeaderValue::from_static(scheme));
        join(headers, FORWARDED, ", ");
        join(headers, FOR, ", ");
    }
}

fn join(headers: &mut HeaderMap, name: HeaderName, separator: &str) {
    if headers.get_all(&name).iter().nth(1).is_some() {
        let parts = Vec::from_iter(headers.get_all(&name).iter().map(HeaderValue::as_bytes));
        let joined = parts.join(separator.as_bytes()).try_into().expect("each part is a value");
        headers.insert(name, joined);
    }
}

/// Makes an HTTP/2 request one for an HTTP/1.1 server (RFC 9113, section 8.2.3).
pub(super) fn downgrade(head: &mut Parts, has_body: bool) {
    head.extensions.insert(std::mem::replace(&mut head.version, Version::HTTP_11));
    join(&mut head.headers, COOKIE, "; ");
    if has_body && !head.headers.contains_key(CONTENT_LENGTH) {
        head.headers.insert(TRANSFER_ENCODING, HeaderValue::from_static("chunked"));
    }
}
