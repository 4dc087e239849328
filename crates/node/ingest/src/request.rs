//! Telling from a request's head what it carries and how.

use http::{Method, header, request::Parts};

use crate::reply::Rejection;

/// The kind of telemetry in an export.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Signal {
    Traces,
    Metrics,
    Logs,
}

impl Signal {
    pub const ALL: [Signal; 3] = [Signal::Traces, Signal::Metrics, Signal::Logs];

    pub fn http_path(self) -> &'static str {
        match self {
            Signal::Traces => "/v1/traces",
            Signal::Metrics => "/v1/metrics",
            Signal::Logs => "/v1/logs",
        }
    }

    fn grpc_path(self) -> &'static str {
        match self {
            Signal::Traces => "/opentelemetry.proto.collector.trace.v1.TraceService/Export",
            Signal::Metrics => "/opentelemetry.proto.collector.metrics.v1.MetricsService/Export",
            Signal::Logs => "/opentelemetry.proto.collector.logs.v1.LogsService/Export",
        }
    }
}

/// How a message is written.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Encoding {
    Protobuf,
    Json,
}

impl Encoding {
    pub fn content_type(self) -> &'static str {
        match self {
            Encoding::Protobuf => "application/x-protobuf",
            Encoding::Json => "application/json",
        }
    }
}

/// How an export travels, which is also how it is answered.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Transport {
    Grpc,
    Http(Encoding),
}

impl Transport {
    /// The transport that a request's content type names, if any.
    pub fn of(head: &Parts) -> Option<Self> {
        let content_type = head.headers.get(header::CONTENT_TYPE)?.to_str().ok()?;
        let media_type = content_type.split(';').next()?.trim();
        let known = [
            ("application/x-protobuf", Transport::Http(Encoding::Protobuf)),
            ("application/grpc", Transport::Grpc),
            ("application/json", Transport::Http(Encoding::Json)),
            ("application/grpc+proto", Transport::Grpc),
            ("application/protobuf", Transport::Http(Encoding::Protobuf)),
        ];
        known.into_iter().find(|(name, _)| media_type.eq_ignore_ascii_case(name)).map(|(_, it)| it)
    }

    pub fn encoding(self) -> Encoding {
        match self {
            Transport::Grpc => Encoding::Protobuf,
            Transport::Http(encoding) => encoding,
        }
    }
}

/// Everything that is known about an export before its body is read.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Envelope {
    pub signal: Signal,
    pub transport: Transport,
    /// Whether the head names gzip. Over gRPC, each message still says whether it uses it.
    pub gzip: bool,
}

impl Envelope {
    pub fn of(head: &Parts) -> Result<Self, Rejection> {
        let transport = Transport::of(head);
        let grpc = transport == Some(Transport::Grpc);
        let path = if grpc { Signal::grpc_path } else { Signal::http_path };
        let signal = Signal::ALL.into_iter().find(|signal| path(*signal) == head.uri.path());
        let signal = signal.ok_or(Rejection::UnknownPath)?;
        if head.method != Method::POST {
            return Err(Rejection::NotPost);
        }
        let transport = transport.ok_or(Rejection::UnknownContentType)?;
        let compression = head.headers.get(if grpc { "grpc-encoding" } else { "content-encoding" });
        let compression = compression.map_or(&[][..], |value| value.as_bytes());
        let is = |name: &str| compression.eq_ignore_ascii_case(name.as_bytes());
        if !(is("") || is("identity") || is("none") || is("gzip")) {
            return Err(Rejection::UnknownCompression);
        }
        Ok(Self { signal, transport, gzip: is("gzip") })
    }
}
