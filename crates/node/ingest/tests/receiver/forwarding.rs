//! What a collector behind `--otlp-forward` gets.

use axum::{
    body::Bytes,
    http::{HeaderMap, StatusCode, Uri},
};
use opentelemetry_proto::tonic::collector::trace::v1::ExportTraceServiceRequest;
use prost::Message;
use tokio::{net::TcpListener, sync::mpsc};

use super::{exports::*, *};

async fn forward_to(share: &str) -> (Forward, TcpListener) {
    let port = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}/otlp", port.local_addr().unwrap()).parse().unwrap();
    let headers = HeaderMap::from_iter([("api-key".parse().unwrap(), "k1".parse().unwrap())]);
    (Forward { url, trace_share: share.parse().unwrap(), headers }, port)
}

/// Serves a collector that is unavailable for its first request, and yields the later ones.
fn collect(port: TcpListener) -> mpsc::Receiver<(Uri, HeaderMap, Bytes)> {
    let (requests, received) = mpsc::channel(16);
    let started = Arc::new(Mutex::new(false));
    let collector = axum::Router::new().fallback(async move |uri, headers, body| {
        if !std::mem::replace(&mut *started.lock(), true) {
            return StatusCode::SERVICE_UNAVAILABLE;
        }
        requests.send((uri, headers, body)).await.unwrap();
        StatusCode::OK
    });
    tokio::spawn(axum::serve(port, collector).into_future());
    received
}

#[tokio::test]
async fn the_collector_gets_logs_and_a_share_of_whole_traces_but_no_token() {
    let (forward, port) = forward_to("25%").await;
    let (receiver, mut collector) = (start(Some(forward)), collect(port));
    let task = Task::new(&receiver);

    let log = |text: &str| {
        let record = format!(r#"{{"body": {{"stringValue": "{text}"}}}}"#);
        format!(r#"{{"resourceLogs": [{{"scopeLogs": [{{"logRecords": [{record}]}}]}}]}}"#)
    };
    assert_eq!(task.status("logs", JSON, log(&task.token).into()).await, 200);
    let (uri, headers, body) = collector.recv().await.unwrap();
    assert_eq!((uri.path(), body), ("/otlp/v1/logs", log(&"*".repeat(32)).into()));
    assert_eq!(headers["api-key"], "k1");
    assert!(!format!("{headers:?}").contains(&task.token));

    let spans: Vec<_> = (0..400).map(span).collect();
    let quarter = export(spans.iter().filter(|span| span.trace_id[9] >= 0xc0).cloned());
    for _attempt in 0..2 {
        task.grpc().export(task.call(export(spans.clone()))).await.unwrap();
    }
    let (uri, _, body) = collector.recv().await.unwrap();
    assert_eq!(uri.path(), "/otlp/v1/traces");
    assert!(ExportTraceServiceRequest::decode(body).unwrap() == quarter);

    assert_eq!(task.status("traces", JSON, serde_json::to_vec(&export(spans)).unwrap()).await, 200);
    let (_, headers, body) = collector.recv().await.unwrap();
    assert_eq!(headers["content-type"], JSON);
    assert!(serde_json::from_slice::<ExportTraceServiceRequest>(&body).unwrap() == quarter);
    assert_eq!(task.spans.lock().len(), 800);
    eventually(|| task.registration.stats().forwarded_exports == 3).await;
}

#[tokio::test]
async fn a_collector_that_never_answers_costs_no_measurement() {
    let (forward, _never_accepted) = forward_to("100%").await;
    let receiver = start(Some(forward));
    let task = Task::new(&receiver);
    for n in 0..40 {
        let mut large = span(n);
        large.name = "x".repeat(1 << 20);
        assert_eq!(task.status("traces", PROTOBUF, export([large]).encode_to_vec()).await, 200);
    }
    let stats = task.registration.stats();
    assert_eq!((stats.spans, stats.forwarded_exports), (40, 0));
    assert!(stats.unforwarded_exports >= 20, "{stats:?}");
}
