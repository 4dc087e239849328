//! Answers, with the statuses that the OTLP specification gives them.

use std::{array, convert::Infallible};

use bytes::{BufMut, Bytes};
use futures::stream;
use http::{HeaderMap, HeaderValue, Response, StatusCode, header};
use http_body_util::{Either, Full, StreamBody};
use hyper::body::Frame;
use percent_encoding::{AsciiSet, CONTROLS, utf8_percent_encode};
use prost::Message;
use serde_json::json;

use crate::{
    MAX_EXPORT_BYTES, TOKEN_HEADER,
    decode::Malformed,
    request::{Encoding, Signal, Transport},
};

/// What gRPC escapes in `grpc-message`, besides everything outside ASCII.
const GRPC_ESCAPES: &AsciiSet = &CONTROLS.add(b'%');

pub(crate) const NOT_FORWARDED: &str =
    "the spans were measured, but may not reach this host's collector";

pub(crate) const REVERSED: &str =
    "spans that end before they start, or have no start, are rejected";

pub(crate) const NO_COLLECTOR: &str = "this host's agent keeps no logs or metrics; start it with --otlp-forward, or \
    set OTEL_EXPORTER_OTLP_ENDPOINT in the job's env";

type GrpcBody = StreamBody<stream::Iter<array::IntoIter<Result<Frame<Bytes>, Infallible>, 2>>>;
pub(crate) type Reply = Response<Either<Full<Bytes>, GrpcBody>>;

/// Why nothing in an export was counted.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub(crate) enum Rejection {
    #[error("no such OTLP path; over HTTP use /v1/traces, /v1/metrics or /v1/logs")]
    UnknownPath,
    #[error("OTLP exports use POST")]
    NotPost,
    #[error(
        "the content type must be application/x-protobuf, application/json or application/grpc"
    )]
    UnknownContentType,
    #[error("the only compression that is supported is gzip")]
    UnknownCompression,
    #[error("{TOKEN_HEADER} is missing or wrong; send the headers in OTEL_EXPORTER_OTLP_HEADERS")]
    UnknownToken,
    #[error("the agent is starting")]
    Starting,
    #[error("the export is over {} MiB; send smaller batches", MAX_EXPORT_BYTES >> 20)]
    TooLarge,
    #[error("too many of this task's exports are waiting; send fewer at once")]
    Busy,
    #[error("this host's collector is not keeping up")]
    CollectorBehind,
    #[error("the export did not arrive whole in time")]
    Interrupted,
    #[error("{0}")]
    Malformed(String),
}

impl From<Malformed> for Rejection {
    fn from(Malformed(reason): Malformed) -> Self {
        Self::Malformed(reason)
    }
}

/// gRPC's status codes.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Code {
    InvalidArgument = 3,
    ResourceExhausted = 8,
    Unimplemented = 12,
    Unavailable = 14,
    Unauthenticated = 16,
}

impl Rejection {
    /// Clients retry `Unavailable`, 429 and 503, and none of the others.
    fn statuses(&self) -> (StatusCode, Code) {
        match self {
            Self::UnknownPath => (StatusCode::NOT_FOUND, Code::Unimplemented),
            Self::NotPost => (StatusCode::METHOD_NOT_ALLOWED, Code::Unimplemented),
            Self::UnknownContentType | Self::UnknownCompression => {
                (StatusCode::UNSUPPORTED_MEDIA_TYPE, Code::Unimplemented)
            }
            Self::UnknownToken => (StatusCode::UNAUTHORIZED, Code::Unauthenticated),
            Self::Starting | Self::Interrupted => {
                (StatusCode::SERVICE_UNAVAILABLE, Code::Unavailable)
            }
            Self::TooLarge => (StatusCode::PAYLOAD_TOO_LARGE, Code::ResourceExhausted),
            Self::Busy | Self::CollectorBehind => {
                (StatusCode::TOO_MANY_REQUESTS, Code::Unavailable)
            }
            Self::Malformed(_) => (StatusCode::BAD_REQUEST, Code::InvalidArgument),
        }
    }
}

/// `google.rpc.Status`.
#[derive(Message)]
struct Status {
    #[prost(int32, tag = "1")]
    code: i32,
    #[prost(string, tag = "2")]
    message: String,
}

/// The `Export*ServiceResponse` of every signal.
#[derive(Message)]
pub(crate) struct ExportResponse {
    #[prost(message, optional, tag = "1")]
    pub partial_success: Option<PartialSuccess>,
}

#[derive(Message)]
pub(crate) struct PartialSuccess {
    #[prost(uint64, tag = "1")]
    pub rejected: u64,
    #[prost(string, tag = "2")]
    error_message: String,
}

/// How many items of an accepted export were rejected, and why.
pub(crate) type Rejected = (u64, &'static str);

/// The answer to an export that was accepted, except for some items.
pub(crate) fn accepted(
    transport: Transport,
    signal: Signal,
    (rejected, reason): Rejected,
) -> Reply {
    let key = match signal {
        Signal::Traces => "rejectedSpans",
        Signal::Metrics => "rejectedDataPoints",
        Signal::Logs => "rejectedLogRecords",
    };
    let partial = || PartialSuccess { rejected, error_message: reason.into() };
    let response = ExportResponse { partial_success: (rejected > 0).then(partial) };
    match transport {
        Transport::Http(Encoding::Protobuf) => http(Encoding::Protobuf, response.encode_to_vec()),
        Transport::Http(Encoding::Json) if rejected == 0 => http(Encoding::Json, "{}"),
        Transport::Http(Encoding::Json) => {
            let partial = json!({key: rejected.to_string(), "errorMessage": reason});
            http(Encoding::Json, json!({"partialSuccess": partial}).to_string())
        }
        Transport::Grpc => {
            let mut message = vec![0];
            message.put_u32(response.encoded_len() as u32);
            message.extend(response.encode_to_vec());
            let mut trailers = HeaderMap::new();
            trailers.insert("grpc-status", HeaderValue::from_static("0"));
            let frames = [Ok(Frame::data(message.into())), Ok(Frame::trailers(trailers))];
            grpc(Either::Right(StreamBody::new(stream::iter(frames))))
        }
    }
}

/// The answer to an export that was not accepted.
pub(crate) fn rejected(transport: Transport, rejection: &Rejection) -> Reply {
    let ((status, code), message) = (rejection.statuses(), rejection.to_string());
    let Transport::Http(encoding) = transport else {
        let mut reply = grpc(Either::Left(Full::default()));
        let message = utf8_percent_encode(&message, GRPC_ESCAPES).to_string();
        let headers = reply.headers_mut();
        headers.insert("grpc-status", (code as u16).into());
        headers.insert("grpc-message", message.try_into().expect("the message is escaped"));
        return reply;
    };
    let body = match encoding {
        Encoding::Protobuf => Status { code: code as i32, message }.encode_to_vec(),
        Encoding::Json => json!({"code": code as i32, "message": message}).to_string().into(),
    };
    let mut reply = http(encoding, body);
    *reply.status_mut() = status;
    if code == Code::Unavailable {
        reply.headers_mut().insert(header::RETRY_AFTER, 1.into());
    } else if *rejection == Rejection::NotPost {
        reply.headers_mut().insert(header::ALLOW, HeaderValue::from_static("POST"));
    }
    reply
}

fn http(encoding: Encoding, body: impl Into<Bytes>) -> Reply {
    let mut reply = Response::new(Either::Left(Full::new(body.into())));
    let content_type = HeaderValue::from_static(encoding.content_type());
    reply.headers_mut().insert(header::CONTENT_TYPE, content_type);
    reply
}

fn grpc(body: Either<Full<Bytes>, GrpcBody>) -> Reply {
    let mut reply = Response::new(body);
    let headers = reply.headers_mut();
    headers.insert(header::CONTENT_TYPE, HeaderValue::from_static("application/grpc"));
    headers.insert("grpc-accept-encoding", HeaderValue::from_static("gzip"));
    reply
}
