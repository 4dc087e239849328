//! The protobuf form of a batch of server spans.
//!
//! Every span has the same layout, with what varies in front, which protobuf allows since fields may
//! come in any order. So a batch is made by overwriting a few bytes of each span in the last one.

use std::time::Duration;

use prost::encoding::{WireType, bytes, encode_key, encode_varint, encoded_len_varint, int32};
use rand::{RngExt, rngs::SmallRng};

const KIND_SERVER: i32 = 2;
const STATUS_UNSET: u8 = 0;
const STATUS_ERROR: u8 = 2;
/// 200 and 500 as varints, which have the same length.
const HTTP_OK: [u8; 2] = [0xc8, 0x01];
const HTTP_ERROR: [u8; 2] = [0xf4, 0x03];

/// What HTTP server instrumentation usually attaches, besides the status code.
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
    /// One span, and where its trace id, span id, start, end, status and HTTP status go.
    blank: Vec<u8>,
    places: [usize; 6],
    ids: SmallRng,
    /// The request up to its spans.
    prefix: Vec<u8>,
    /// As many as the largest batch had, of which the request has the first `length` bytes.
    spans: Vec<u8>,
    length: usize,
}

impl Encoder {
    pub(crate) fn new(service: &str) -> Self {
        let fixed64 = |tag| {
            let mut out = Vec::new();
            prost::encoding::fixed64::encode(tag, &0, &mut out);
            (out, 8)
        };
        let mut status = Vec::new();
        int32::encode(3, &STATUS_UNSET.into(), &mut status);
        let (trace_id, span_id) = ((field(1, &[0; 16]), 16), (field(2, &[0; 8]), 8));
        let mut span = Vec::new();
        let mut number = Vec::new();
        int32::encode(3, &200, &mut number);
        let answer = [field(1, b"http.response.status_code"), field(2, &number)].concat();
        let (status, answer) = ((field(15, &status), 1), (field(9, &answer), HTTP_OK.len()));
        let places = [trace_id, span_id, fixed64(7), fixed64(8), status, answer].map(
            |(field, value_bytes)| {
                span.extend(field);
                span.len() - value_bytes
            },
        );
        span.extend(field(5, b"GET /key/{key}"));
        int32::encode(6, &KIND_SERVER, &mut span);
        ATTRIBUTES.iter().for_each(|(key, value)| span.extend(attribute(9, key, value)));
        let blank = field(2, &span);
        Self {
            resource: field(1, &attribute(1, "service.name", service)),
            places: places.map(|place| place + blank.len() - span.len()),
            blank,
            ids: rand::make_rng(),
            prefix: Vec::new(),
            spans: Vec::new(),
            length: 0,
        }
    }

    pub(crate) fn encode(&mut self, spans: &[Span]) {
        self.length = spans.len() * self.blank.len();
        while self.spans.len() < self.length {
            self.spans.extend(&self.blank);
        }
        let [trace_id, span_id, start, end, status, answer] = self.places;
        for (span, out) in spans.iter().zip(self.spans.chunks_exact_mut(self.blank.len())) {
            let mut put = |at: usize, value: u64| {
                out[at..at + 8].copy_from_slice(&value.to_le_bytes());
            };
            for at in [trace_id, trace_id + 8, span_id] {
                put(at, self.ids.random());
            }
            put(start, span.end.saturating_sub(span.duration).as_nanos() as u64);
            put(end, span.end.as_nanos() as u64);
            out[status] = if span.failed { STATUS_ERROR } else { STATUS_UNSET };
            out[answer..answer + 2].copy_from_slice(if span.failed {
                &HTTP_ERROR
            } else {
                &HTTP_OK
            });
        }
        self.prefix.clear();
        let framed = 1 + encoded_len_varint(self.length as u64) + self.length;
        begin_field(1, self.resource.len() + framed, &mut self.prefix);
        self.prefix.extend(&self.resource);
        begin_field(2, self.length, &mut self.prefix);
    }

    /// The batch that was encoded last, in two parts.
    pub(crate) fn request(&self) -> [&[u8]; 2] {
        [&self.prefix, &self.spans[..self.length]]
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
        common::v1::any_value::Value,
        trace::v1::{span::SpanKind, status::StatusCode},
    };
    use prost::Message;

    use super::*;

    #[test]
    fn the_official_decoder_reads_a_batch() {
        let end = Duration::from_secs(1_800_000_000);
        let spans =
            [false, true].map(|failed| Span { end, duration: Duration::from_millis(7), failed });
        let mut encoder = Encoder::new("shop");
        encoder.encode(&[spans[1]; 3]);
        encoder.encode(&spans);
        let request = ExportTraceServiceRequest::decode(&*encoder.request().concat()).unwrap();

        let resource = &request.resource_spans[0];
        assert_eq!(resource.resource.as_ref().unwrap().attributes[0].key, "service.name");
        let [good, bad] = &resource.scope_spans[0].spans[..] else { panic!("not two spans") };
        assert_eq!(good.end_time_unix_nano - good.start_time_unix_nano, 7_000_000);
        assert_eq!((good.kind(), &good.status), (SpanKind::Server, &Some(Default::default())));
        assert_eq!((good.trace_id.len(), good.attributes.len()), (16, ATTRIBUTES.len() + 1));
        let answers = [good, bad].map(|span| span.attributes[0].value.clone().unwrap().value);
        assert_eq!(answers, [200, 500].map(|status| Some(Value::IntValue(status))));
        assert_eq!(bad.status.as_ref().unwrap().code(), StatusCode::Error);
        assert_ne!(good.span_id, bad.span_id);
    }
}
