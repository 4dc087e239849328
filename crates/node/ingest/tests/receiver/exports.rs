//! Exports as an instrumented web service writes them, built with the official message types.

use opentelemetry_proto::tonic::{
    collector::trace::v1::ExportTraceServiceRequest,
    common::v1::{AnyValue, InstrumentationScope, KeyValue, any_value::Value},
    resource::v1::Resource,
    trace::v1::{ResourceSpans, ScopeSpans, Span, Status},
};

pub const START: u64 = 1_800_000_000_000_000_000;

pub fn attribute(key: &str, value: Value) -> KeyValue {
    KeyValue { key: key.into(), value: Some(AnyValue { value: Some(value) }), ..Default::default() }
}

/// A server span with ten attributes that lasts `serial + 1` microseconds. Every 50th fails.
pub fn span(serial: u64) -> Span {
    let text = |key, text: &str| attribute(key, Value::StringValue(text.into()));
    let number = |key, number: u16| attribute(key, Value::IntValue(number.into()));
    Span {
        trace_id: rand::random::<[u8; 16]>().into(),
        span_id: rand::random::<[u8; 8]>().into(),
        parent_span_id: rand::random::<[u8; 8]>().into(),
        name: "GET /carts/{id}".into(),
        kind: 2,
        start_time_unix_nano: START,
        end_time_unix_nano: START + (serial + 1) * 1000,
        attributes: vec![
            text("http.request.method", "GET"),
            text("http.route", "/carts/{id}"),
            text("url.path", &format!("/carts/{}", rand::random::<u32>())),
            text("url.scheme", "http"),
            text("server.address", "checkout.example"),
            text("client.address", &format!("10.0.3.{}", rand::random::<u8>())),
            text("user_agent.original", "storefront/2.14.1 (linux; amd64)"),
            text("network.protocol.version", "1.1"),
            number("client.port", rand::random()),
            number("http.response.status_code", 200),
        ],
        status: Some(Status { code: if serial % 50 == 49 { 2 } else { 0 }, ..Default::default() }),
        flags: 0x301,
        ..Default::default()
    }
}

pub fn export(spans: impl IntoIterator<Item = Span>) -> ExportTraceServiceRequest {
    let scope = InstrumentationScope { name: "web".into(), ..Default::default() };
    let spans = spans.into_iter().collect();
    let attributes = vec![attribute("service.name", Value::StringValue("checkout".into()))];
    ExportTraceServiceRequest {
        resource_spans: vec![ResourceSpans {
            resource: Some(Resource { attributes, ..Default::default() }),
            scope_spans: vec![ScopeSpans { scope: Some(scope), spans, ..Default::default() }],
            ..Default::default()
        }],
    }
}

pub fn gzip(bytes: &[u8]) -> Vec<u8> {
    let mut encoder = flate2::write::GzEncoder::new(Vec::new(), flate2::Compression::fast());
    std::io::Write::write_all(&mut encoder, bytes).unwrap();
    encoder.finish().unwrap()
}
