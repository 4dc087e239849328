//! The protobuf form of a batch of server spans.
//!
//! What all spans have in common is encoded once and copied, which protobuf allows since fields
//! may come in any order.

use std::time::Duration;

use prost::encoding::{
    WireType, bytes, encode_key, encode_varint, encoded_len_varint, fixed64, int32,
};
use rand::{RngExt, rngs::SmallRng};

const KIND_SERVER: i32 = 2;
const STATUS_ERROR: i32 = 2;

/// What HTTP server instrumentation usually attaches.
const ATTRIBUTES: [(&str, &str); 8] = [
    ("http.request.method", "GET"),
    ("http.route", "/key/{key}"),
    ("url.path", "/key/1"),
    ("url.scheme", "http"),
    ("server.address", "service.example"),
    ("client.address", "192.0.2.1"),
    ("network.protocol.version", "1.1"),
    ("user_agent.original", "tailbound-lab"),
];

/// One request.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Span {
    /// When it ended, since 1970.
    pub(crate) end: Duration,
    pub(crate) duration: Duration,
    pub(crate) failed: bool,
}

/// Encodes `ExportTraceServiceRequest`s.
pub(crate) struct Encoder {
    resource: Vec<u8>,
    common: Vec<u8>,
    failure: Vec<u8>,
    ids: SmallRng,
    scope_spans: Vec<u8>,
    request: Vec<u8>,
}

impl Encoder {
    pub(crate) fn new(service: &str) -> Self {
        let mut common = field(5, b"GET /key/{key}");
        int32::encode(6, &KIND_SERVER, &mut common);
        ATTRIBUTES.iter().for_each(|(key, value)| common.extend(attribute(9, key, value)));
        let mut status = Vec::new();
        int32::encode(3, &STATUS_ERROR, &mut status);
        Self {
            resource: field(1, &attribute(1, "service.name", service)),
            common,
            failure: field(15, &status),
            ids: rand::make_rng(),
            scope_spans: Vec::new(),
            request: Vec::new(),
        }
    }

    pub(crate) fn encode(&mut self, spans: &[Span]) -> &[u8] {
        self.scope_spans.clear();
        let mut one = Vec::new();
        for span in spans {
            one.clear();
            begin_field(1, 16, &mut one);
            one.extend(self.ids.random::<u128>().to_le_bytes());
            begin_field(2, 8, &mut one);
            one.extend(self.ids.random::<u64>().to_le_bytes());
            one.extend(&self.common);
            let start = span.end.saturating_sub(span.duration);
            fixed64::encode(7, &(start.as_nanos() as u64), &mut one);
            fixed64::encode(8, &(span.end.as_nanos() as u64), &mut one);
            if span.failed {
                one.extend(&self.failure);
            }
            begin_field(2, one.len(), &mut self.scope_spans);
            self.scope_spans.extend(&one);
        }
        self.request.clear();
        let length = self.scope_spans.len();
        let framed = 1 + encoded_len_varint(length as u64) + length;
        begin_field(1, self.resource.len() + framed, &mut self.request);
        self.request.extend(&self.resource);
        begin_field(2, length, &mut self.request);
        self.request.extend(&self.scope_spans);
        &self.request
    }
}

fn begin_field(tag: u32, length: usize, out: &mut Vec<u8>) {
    encode_key(tag, WireType::LengthDelimited, out);
    encode_varint(length as u64, out);
}

fn field(tag: u32, content: &[u8]) -> Vec<u8> {
    let mut out = Vec::new();
    bytes::encode(tag, &content.to_vec(), &mut out);
    out
}

fn attribute(tag: u32, key: &str, value: &str) -> Vec<u8> {
    field(tag, &[field(1, key.as_bytes()), field(2, &field(1, value.as_bytes()))].concat())
}

#[cfg(test)]
mod tests {
    use opentelemetry_proto::tonic::{
        collector::trace::v1::ExportTraceServiceRequest,
        trace::v1::{span::SpanKind, status::StatusCode},
    };
    use prost::Message;

    use super::*;

    #[test]
    fn the_official_decoder_reads_a_batch() {
        let end = Duration::from_secs(1_800_000_000);
        let spans =
            [false, true].map(|failed| Span { end, duration: Duration::from_millis(7), failed });
        let request =
            ExportTraceServiceRequest::decode(Encoder::new("shop").encode(&spans)).unwrap();

        let resource = &request.resource_spans[0];
        assert_eq!(resource.resource.as_ref().unwrap().attributes[0].key, "service.name");
        let [good, bad] = &resource.scope_spans[0].spans[..] else { panic!("not two spans") };
        assert_eq!(good.end_time_unix_nano - good.start_time_unix_nano, 7_000_000);
        assert_eq!((good.kind(), &good.status), (SpanKind::Server, &None));
        assert_eq!((good.trace_id.len(), good.attributes.len()), (16, ATTRIBUTES.len()));
        assert_eq!(bad.status.as_ref().unwrap().code(), StatusCode::Error);
        assert_ne!(good.span_id, bad.span_id);
    }
}
