//! The few attributes of a span that name its request or its server, or say how it ended.

use tailbound_requests::{is_grpc_failure, is_http_failure};

use super::RawSpan;
use crate::CHECK_AGENT;

/// gRPC's statuses by name, in the order of their numbers.
const GRPC_STATUSES: [&str; 16] = [
    "OK",
    "CANCELLED",
    "UNKNOWN",
    "INVALID_ARGUMENT",
    "DEADLINE_EXCEEDED",
    "NOT_FOUND",
    "ALREADY_EXISTS",
    "PERMISSION_DENIED",
    "RESOURCE_EXHAUSTED",
    "FAILED_PRECONDITION",
    "ABORTED",
    "OUT_OF_RANGE",
    "UNIMPLEMENTED",
    "INTERNAL",
    "UNAVAILABLE",
    "DATA_LOSS",
];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Key {
    Method,
    Path,
    Route,
    UserAgent,
    Server,
    ServerPort,
    Peer,
    PeerPort,
    Url,
    HttpStatus,
    GrpcStatus,
}

impl Key {
    pub const COUNT: usize = Self::GrpcStatus as usize + 1;

    /// By its name in today's semantic conventions, or in the older ones.
    #[inline]
    pub fn of(name: &[u8]) -> Option<Self> {
        Some(match name {
            b"http.request.method" | b"http.method" => Self::Method,
            b"url.path" | b"http.target" => Self::Path,
            b"http.route" => Self::Route,
            b"user_agent.original" | b"http.user_agent" => Self::UserAgent,
            b"server.address" | b"net.peer.name" => Self::Server,
            b"server.port" | b"net.peer.port" => Self::ServerPort,
            b"network.peer.address" | b"net.sock.peer.addr" | b"net.peer.ip" => Self::Peer,
            b"network.peer.port" | b"net.sock.peer.port" => Self::PeerPort,
            b"url.full" | b"http.url" => Self::Url,
            b"http.response.status_code" | b"http.status_code" => Self::HttpStatus,
            b"rpc.response.status_code" | b"rpc.grpc.status_code" => Self::GrpcStatus,
            _ => return None,
        })
    }

    pub fn set_text<'a>(self, span: &mut RawSpan<'a>, text: &'a [u8]) {
        match self {
            Self::Method => span.names.method = text,
            Self::Path => span.names.path = text,
            Self::Route => span.names.route = text,
            Self::UserAgent => span.is_check |= text == CHECK_AGENT.as_bytes(),
            Self::Server => span.peers[0].0 = text,
            Self::Peer => span.peers[1].0 = text,
            Self::Url => span.url = text,
            Self::HttpStatus | Self::GrpcStatus | Self::ServerPort | Self::PeerPort => {
                let named = || (0..).zip(GRPC_STATUSES).find(|(_, name)| name.as_bytes() == text);
                let number = str::from_utf8(text).ok().and_then(|text| text.parse().ok());
                self.set_number(span, number.or_else(|| Some(named()?.0)).unwrap_or(0));
            }
        }
    }

    pub fn set_number(self, span: &mut RawSpan<'_>, number: u64) {
        match self {
            Self::HttpStatus => span.bad_answer |= is_http_failure(number),
            Self::GrpcStatus => span.bad_answer |= is_grpc_failure(number),
            Self::ServerPort => span.peers[0].1 = number.try_into().unwrap_or(0),
            Self::PeerPort => span.peers[1].1 = number.try_into().unwrap_or(0),
            _ => {}
        }
    }
}
