//! Bad exports get the status that the OTLP specification gives them, and count for nothing.

use opentelemetry_proto::tonic::collector::{
    logs::v1::{ExportLogsServiceRequest, logs_service_client::LogsServiceClient},
    metrics::v1::{ExportMetricsServiceRequest, metrics_service_client::MetricsServiceClient},
};
use prost::Message;
use tailbound_ingest::MAX_EXPORT_BYTES;
use tonic::{Code, codec::CompressionEncoding::Gzip};

use super::{exports::*, *};

#[derive(Message)]
struct Status {
    #[prost(string, tag = "2")]
    message: String,
}

#[tokio::test]
async fn over_http() {
    let receiver = start(None);
    let task = Task::new(&receiver);
    let good = export((0..10).map(span)).encode_to_vec();
    let good_then_cut = [&good[..], &good[..100]].concat();
    let oversized = vec![0; MAX_EXPORT_BYTES + 1];
    let zipped = |body, name| task.post("traces", PROTOBUF, body).header("content-encoding", name);
    let cases = [
        (400, task.post("traces", PROTOBUF, good_then_cut)),
        (400, task.post("metrics", PROTOBUF, b"plain text".into())),
        (400, zipped(good.clone(), "gzip")),
        (400, zipped(gzip(&good)[..200].into(), "gzip")),
        (413, zipped(gzip(&oversized), "gzip")),
        (413, task.post("traces", PROTOBUF, oversized)),
        (415, zipped(good.clone(), "br")),
        (415, task.post("traces", "text/plain", good.clone())),
        (404, task.post("spans", PROTOBUF, good.clone())),
        (405, task.http.get(format!("{}/v1/traces", task.url)).header(TOKEN_HEADER, &task.token)),
        (401, task.http.post(format!("{}/v1/traces", task.url)).body(good.clone())),
    ];
    for (status, request) in cases {
        let answer = request.send().await.unwrap();
        assert_eq!(answer.status(), status);
        assert_eq!(answer.headers()["content-type"], PROTOBUF);
        assert_ne!(Status::decode(answer.bytes().await.unwrap()).unwrap().message, "");
    }
    for body in ["{", "[]", "{} {}", r#"{"resourceSpans": 3}"#, &"[".repeat(100_000)] {
        let answer = task.post("traces", JSON, body.into()).send().await.unwrap();
        assert_eq!(answer.status(), 400);
        let status: serde_json::Value = answer.json().await.unwrap();
        assert!(status["message"].as_str().unwrap().contains("not OTLP JSON"));
    }
    assert_eq!(task.registration.stats().rejected_exports, 15);
    assert!(task.spans.lock().is_empty());

    for signal in ["traces", "metrics", "logs"] {
        assert_eq!(task.status(signal, PROTOBUF, Vec::new()).await, 200);
        assert_eq!(task.status(signal, JSON, "{}".into()).await, 200);
    }
}

#[tokio::test]
async fn over_grpc() {
    let receiver = start(None);
    let task = Task::new(&receiver);
    let mut oversized = span(0);
    oversized.name = "x".repeat(MAX_EXPORT_BYTES);
    for mut client in [task.grpc(), task.grpc().send_compressed(Gzip)] {
        let status = client.export(task.call(export([oversized.clone()]))).await.unwrap_err();
        assert_eq!(status.code(), Code::ResourceExhausted);
        assert_eq!(status.message(), "the export is over 20 MiB; send smaller batches");
    }
    let anonymous = task.grpc().export(export([span(0)])).await;
    assert_eq!(anonymous.unwrap_err().code(), Code::Unauthenticated);

    let url = format!("{}/opentelemetry.proto.collector.trace.v1.TraceService/Export", task.url);
    let (garbled, cut, gzip_unannounced) = (b"\0\0\0\0\x01\xff", b"\0\0\0\0\x09", b"\x01\0\0\0\0");
    for body in [&garbled[..], cut, gzip_unannounced, b""] {
        let post = task.http.post(&url).header("content-type", "application/grpc").body(body);
        let answer = post.header(TOKEN_HEADER, &task.token).send().await.unwrap();
        assert_eq!(answer.headers()["grpc-status"], "3");
    }
    assert!(task.spans.lock().is_empty());

    let metrics = task.call(ExportMetricsServiceRequest::default());
    MetricsServiceClient::new(task.channel()).export(metrics).await.unwrap();
    let logs = task.call(ExportLogsServiceRequest::default());
    LogsServiceClient::new(task.channel()).export(logs).await.unwrap();
}

#[tokio::test]
async fn an_unknown_token_is_told_to_retry_only_while_the_agent_starts() {
    let config = Config {
        listen: ([127, 0, 0, 1], 0).into(),
        forward: None,
        counted: None,
        unforwarded: None,
    };
    let receiver = Receiver::start(config).unwrap();
    let ended = Task::new(&receiver);
    let post = ended.post("traces", PROTOBUF, Vec::new());
    drop(ended);
    let answer = post.try_clone().unwrap().send().await.unwrap();
    assert_eq!(answer.status(), 503);
    assert_eq!(answer.headers()["retry-after"], "1");
    receiver.all_registered();
    assert_eq!(post.send().await.unwrap().status(), 401);
}

#[tokio::test]
async fn logs_that_have_nowhere_to_go_are_rejected_with_the_cure() {
    let receiver = start(None);
    let task = Task::new(&receiver);
    let logs = br#"{"resourceLogs": [{"scopeLogs": [{"logRecords": [{}, {}]}]}]}"#;
    let answer = task.post("logs", JSON, logs.into()).send().await.unwrap();
    let partial = &answer.json::<serde_json::Value>().await.unwrap()["partialSuccess"];
    assert_eq!(partial["rejectedLogRecords"], "2");
    assert!(partial["errorMessage"].as_str().unwrap().contains("--otlp-forward"));
    assert_eq!(task.registration.stats().dropped_items, 2);
}
