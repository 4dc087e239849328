//! Whom a task's spans say that it calls.

use crate::decode::RawSpan;

/// No more are kept at a time. One that is crowded out is called again.
const MAX_CALLEES: usize = 32;
/// The longest name that DNS allows.
const MAX_NAME_BYTES: usize = 253;

/// Names or addresses, each with a port.
#[derive(Debug, Default)]
pub(crate) struct Callees(pub Vec<(String, u16)>);

impl Callees {
    /// Takes a span of a call.
    pub fn note(&mut self, span: &RawSpan<'_>) {
        let [server, (peer, peer_port)] = span.peers;
        self.add(if server.1 == 0 { in_url(span.url).unwrap_or(server) } else { server });
        self.add((peer, if peer_port == 0 { server.1 } else { peer_port }));
    }

    pub fn merge(&mut self, other: &Self) {
        other.0.iter().for_each(|(name, port)| self.add((name.as_bytes(), *port)));
    }

    fn add(&mut self, (name, port): (&[u8], u16)) {
        if port != 0
            && (1..=MAX_NAME_BYTES).contains(&name.len())
            && self.0.len() < MAX_CALLEES
            && !self.0.iter().any(|known| known.1 == port && known.0.as_bytes() == name)
        {
            self.0.extend(str::from_utf8(name).ok().map(|name| (name.into(), port)));
        }
    }
}

/// It borrows, as a span of every call may come through here.
fn in_url(url: &[u8]) -> Option<(&[u8], u16)> {
    let (scheme, rest) = str::from_utf8(url).ok()?.split_once("://")?;
    let authority = rest.split(['/', '?', '#']).next()?.rsplit('@').next()?;
    let (host, port) = match authority.rsplit_once(':').filter(|_| !authority.ends_with(']')) {
        Some((host, port)) => (host, port.parse().ok()?),
        None => (authority, if scheme == "https" { 443 } else { 80 }),
    };
    Some((host.trim_matches(['[', ']']).as_bytes(), port))
}

#[test]
fn a_callee_is_found_by_its_attributes_or_its_url_and_kept_once() {
    let mut callees = Callees::default();
    for (server, peer, url) in [
        (("db", 5432), ("10.0.0.7", 0), ""),
        (("db", 5432), ("", 0), "http://other/"),
        (("api", 0), ("", 0), "https://user:secret@api/a:b?c"),
        (("", 0), ("", 0), "http://[::1]:81"),
        (("/run/db.sock", 0), ("", 0), "no url"),
    ] {
        let peers = [server, peer].map(|(name, port): (&str, u16)| (name.as_bytes(), port));
        callees.note(&RawSpan { peers, url: url.as_bytes(), ..RawSpan::default() });
    }
    let found: Vec<_> = callees.0.iter().map(|(name, port)| (name.as_str(), *port)).collect();
    assert_eq!(found, [("db", 5432), ("10.0.0.7", 5432), ("api", 443), ("::1", 81)]);
}
