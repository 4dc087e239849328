//! The decoders against the full ones of the `opentelemetry-proto` crate, on sound and damaged input.

use opentelemetry_proto::tonic::{
    collector::trace::v1::ExportTraceServiceRequest as Export,
    common::v1::{AnyValue, KeyValue, any_value::Value},
    resource::v1::Resource,
    trace::v1::{ResourceSpans, ScopeSpans, Span, Status, span::Event},
};
use proptest::{collection::vec, option, prelude::*, sample::Index};
use prost::Message;
use tailbound_model::SpanFilter;

use super::*;
use crate::{TraceShare, batch::Batch};

type Fields = (Vec<u8>, Vec<u8>, i32, u64, u64, bool);

fn scanned(encoding: Encoding, body: &[u8]) -> Result<Vec<Fields>, Malformed> {
    let (mut found, mut batch) = (Vec::new(), Batch::default());
    spans(encoding, body, |span| {
        batch.add(&SpanFilter::default().into(), span);
        let RawSpan { names, trace_state, kind, start_unix_nanos, end_unix_nanos, failed, .. } =
            span;
        found.push((
            names.name.into(),
            trace_state.into(),
            kind,
            start_unix_nanos,
            end_unix_nanos,
            failed,
        ));
    })?;
    Ok(found)
}

fn expected(export: Export) -> Vec<Fields> {
    let scopes = export.resource_spans.into_iter().flat_map(|resource| resource.scope_spans);
    let fields = |span: Span| {
        let failed = span.status.is_some_and(|status| status.code == 2);
        let (start, end) = (span.start_time_unix_nano, span.end_time_unix_nano);
        (span.name.into(), span.trace_state.into(), span.kind, start, end, failed)
    };
    scopes.flat_map(|scope| scope.spans).map(fields).collect()
}

#[test]
fn the_span_of_a_health_check_is_no_request_in_either_encoding() {
    let header = crate::check_traceparent();
    let check = hex::decode(header.split('-').nth(2).unwrap()).unwrap();
    let spans = [check, vec![7; 8], Vec::new()].map(|parent_span_id| Span {
        parent_span_id,
        kind: 2,
        start_time_unix_nano: 5,
        end_time_unix_nano: 6,
        ..Default::default()
    });
    let scope_spans = vec![ScopeSpans { spans: spans.into(), ..Default::default() }];
    let export =
        Export { resource_spans: vec![ResourceSpans { scope_spans, ..Default::default() }] };
    let json = serde_json::to_vec(&export).unwrap();
    for (encoding, body) in [(Encoding::Protobuf, export.encode_to_vec()), (Encoding::Json, json)] {
        let mut batch = Batch::default();
        super::spans(encoding, &body, |span| batch.add(&SpanFilter::default().into(), span))
            .unwrap();
        assert_eq!((batch.counted, batch.ignored), (2, 1));
    }
}

#[test]
fn attributes_name_a_request_and_say_that_it_failed_in_either_encoding() {
    let text = |text: &str| Value::StringValue(text.into());
    let spans = [
        ("url.path", text("/events")),
        ("user_agent.original", text(crate::CHECK_AGENT)),
        ("http.response.status_code", Value::IntValue(429)),
        ("http.status_code", text("404")),
        ("rpc.grpc.status_code", Value::IntValue(8)),
        ("rpc.response.status_code", text("UNAVAILABLE")),
        ("http.response.status_code", Value::DoubleValue(0.5)),
    ];
    let spans = spans.map(|(key, value)| {
        let value = Some(AnyValue { value: Some(value) });
        let attributes = vec![KeyValue { key: key.into(), value, ..Default::default() }];
        Span {
            attributes,
            kind: 2,
            start_time_unix_nano: 5,
            end_time_unix_nano: 6,
            ..Default::default()
        }
    });
    let scope_spans = vec![ScopeSpans { spans: spans.into(), ..Default::default() }];
    let export =
        Export { resource_spans: vec![ResourceSpans { scope_spans, ..Default::default() }] };
    let json = serde_json::to_vec(&export).unwrap();
    let filter = SpanFilter { exclude: vec!["/events".into()], ..SpanFilter::default() }.into();
    for (encoding, body) in [(Encoding::Protobuf, export.encode_to_vec()), (Encoding::Json, json)] {
        let mut batch = Batch::default();
        super::spans(encoding, &body, |span| batch.add(&filter, span)).unwrap();
        let counted = batch.requests.iter().filter(|span| span.role == crate::Role::Served);
        assert!(counted.map(|span| span.has_failed()).eq([true, false, true, true, false]));
    }
}

fn any_attributes() -> impl Strategy<Value = Vec<KeyValue>> {
    let value = prop_oneof![
        ".{0,60}".prop_map(Value::StringValue),
        any::<i64>().prop_map(Value::IntValue),
        (-1e9..1e9).prop_map(Value::DoubleValue),
    ];
    let attribute = ("[a-z.]{0,8}", value).prop_map(|(key, value)| KeyValue {
        key,
        value: Some(AnyValue { value: Some(value) }),
        ..Default::default()
    });
    vec(attribute, 0..3)
}

prop_compose! {
    fn any_span()(
        trace_id: [u8; 16],
        name in ".{0,12}",
        trace_state in "(ot=th:[-+0-9a-fé]{0,16})?",
        kind in 0..7,
        times: [Option<u64>; 2],
        flags: u32,
        code in option::of(0..4),
        attributes in any_attributes(),
    ) -> Span {
        Span {
            trace_id: trace_id.into(),
            events: vec![Event { name: "retry".into(), time_unix_nano: 7, ..Default::default() }],
            start_time_unix_nano: times[0].unwrap_or(0),
            end_time_unix_nano: times[1].unwrap_or(0),
            status: code.map(|code| Status { code, message: "why".into() }),
            name, trace_state, kind, flags, attributes,
            ..Default::default()
        }
    }
}

fn any_export() -> impl Strategy<Value = Export> {
    let scope = vec(any_span(), 0..4).prop_map(|spans| ScopeSpans { spans, ..Default::default() });
    let resource = (any_attributes(), vec(scope, 0..3)).prop_map(|(attributes, scope_spans)| {
        let resource = Some(Resource { attributes, ..Default::default() });
        ResourceSpans { resource, scope_spans, ..Default::default() }
    });
    vec(resource, 0..3).prop_map(|resource_spans| Export { resource_spans })
}

/// Each edit replaces a few bytes with a few others.
fn any_damage() -> impl Strategy<Value = Vec<(Index, usize, Vec<u8>)>> {
    let overwrite = (any::<Index>(), Just(1), vec(any::<u8>(), 1));
    let resize = (any::<Index>(), 0..12usize, vec(any::<u8>(), 0..12));
    vec(prop_oneof![4 => overwrite, 1 => resize], 1..4)
}

fn damaged(mut body: Vec<u8>, edits: Vec<(Index, usize, Vec<u8>)>) -> Vec<u8> {
    for (at, removed, inserted) in edits {
        let start = at.index(body.len() + 1);
        body.splice(start..body.len().min(start + removed), inserted);
    }
    body
}

/// Whatever the receiver accepts, it must be able to cut down to an export that is still sound.
fn check_forwarding(encoding: Encoding, body: Vec<u8>, all: &[Fields]) {
    let half: TraceShare = "50%".parse().unwrap();
    if let Ok(kept) = half.of(encoding, body.into()) {
        assert!(scanned(encoding, &kept).unwrap().iter().all(|span| all.contains(span)));
    }
}

proptest! {
    #[test]
    fn both_encodings_agree_with_the_full_decoder(export in any_export()) {
        let json = serde_json::to_vec(&export).unwrap();
        let from_protobuf = scanned(Encoding::Protobuf, &export.encode_to_vec());
        prop_assert_eq!(&from_protobuf, &scanned(Encoding::Json, &json));
        prop_assert_eq!(from_protobuf, Ok(expected(export)));
    }

    #[test]
    fn damaged_protobuf_is_read_as_the_full_decoder_reads_it(
        export in any_export(),
        edits in any_damage(),
    ) {
        let body = damaged(export.encode_to_vec(), edits);
        let ours = scanned(Encoding::Protobuf, &body);
        match (&ours, Export::decode(&*body)) {
            (Ok(ours), Ok(full)) => prop_assert_eq!(ours, &expected(full)),
            // prost skips proto2's groups, which no OTLP message has.
            (Err(Malformed(why)), Ok(_)) => prop_assert!(why.contains("proto3 does not use"), "{why}"),
            // Damage in a field that we skip goes unnoticed.
            (_, Err(_)) => {}
        }
        if let Ok(all) = ours {
            check_forwarding(Encoding::Protobuf, body, &all);
        }
    }

    #[test]
    fn damaged_json_is_read_as_the_full_decoder_reads_it(
        export in any_export(),
        edits in any_damage(),
    ) {
        let body = damaged(serde_json::to_vec(&export).unwrap(), edits);
        if let Ok(ours) = scanned(Encoding::Json, &body) {
            if let Ok(full) = serde_json::from_slice(&body) {
                prop_assert_eq!(&ours, &expected(full));
            }
            check_forwarding(Encoding::Json, body, &ours);
        }
    }
}
