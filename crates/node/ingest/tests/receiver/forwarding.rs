//! What a collector behind `--otlp-forward` gets.

use std::{
    os::unix::fs::MetadataExt,
    path::Path,
    time::{Instant, SystemTime},
};

use axum::{
    body::Bytes,
    http::{HeaderMap, StatusCode, Uri},
};
use opentelemetry_proto::tonic::collector::trace::v1::ExportTraceServiceRequest;
use prost::Message;
use tailbound_ingest::Spool;
use tokio::{
    net::TcpListener,
    sync::{Barrier, mpsc},
};

use super::{exports::*, *};

async fn forward_to(share: &str) -> (Forward, TcpListener) {
    let port = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}/otlp", port.local_addr().unwrap()).parse().unwrap();
    let headers = HeaderMap::from_iter([("api-key".parse().unwrap(), "k1".parse().unwrap())]);
    (Forward { url, trace_share: share.parse().unwrap(), headers }, port)
}

fn log(text: &str) -> String {
    let record = format!(r#"{{"body": {{"stringValue": "{text}"}}}}"#);
    format!(r#"{{"resourceLogs": [{{"scopeLogs": [{{"logRecords": [{record}]}}]}}]}}"#)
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

#[tokio::test]
async fn a_distant_collector_is_sent_every_tasks_exports_at_once() {
    const EXPORTS: usize = 100;
    let (forward, port) = forward_to("100%").await;
    let receiver = start(Some(forward));
    let all_arrived = Arc::new(Barrier::new(EXPORTS));
    let collector = axum::Router::new().fallback(async move || _ = all_arrived.wait().await);
    tokio::spawn(axum::serve(port, collector).into_future());
    let task = Task::new(&receiver);
    for n in 0..EXPORTS {
        assert_eq!(task.status("logs", JSON, log(&n.to_string()).into()).await, 200);
    }
    eventually(|| task.registration.stats().forwarded_exports == EXPORTS as u64).await;
}

#[tokio::test]
async fn what_the_collector_has_no_time_for_is_not_acknowledged_and_the_rest_arrives() {
    let (forward, port) = forward_to("100%").await;
    let receiver = start(Some(forward));
    let (task, text) = (Task::new(&receiver), "x".repeat(1 << 20));
    let mut statuses = Vec::new();
    for _ in 0..30 {
        statuses.push(task.status("logs", JSON, log(&text).into()).await);
    }
    let accepted = statuses.iter().filter(|status| **status == 200).count();
    assert!(accepted < 30 && statuses[accepted..].iter().all(|status| *status == 429));

    let mut large = span(1);
    large.name = text;
    let answer = task.grpc().export(task.call(export([large, span(2)]))).await.unwrap();
    let partial = answer.into_inner().partial_success.unwrap();
    assert!(partial.rejected_spans == 2 && partial.error_message.contains("collector"));
    let stats = task.registration.stats();
    assert_eq!((stats.spans, stats.rejected_exports), (2, 0));

    let mut collector = collect(port);
    tokio::spawn(async move { while collector.recv().await.is_some() {} });
    eventually(|| task.registration.stats().forwarded_exports == accepted as u64).await;
}

#[tokio::test]
async fn what_was_acknowledged_is_still_delivered_after_the_port_closes() {
    let (forward, port) = forward_to("100%").await;
    let receiver = start(Some(forward));
    let task = Task::new(&receiver);
    assert_eq!(task.status("logs", JSON, log("last").into()).await, 200);
    receiver.close();
    let _collector = collect(port);
    receiver.hand_over(Duration::from_secs(60)).await;
    assert_eq!(task.registration.stats().forwarded_exports, 1);
}

#[tokio::test]
async fn a_collectors_date_to_retry_at_is_kept_and_what_it_rejects_is_not_called_forwarded() {
    let (forward, port) = forward_to("100%").await;
    let receiver = start(Some(forward));
    let arrivals = Arc::<Mutex<Vec<Instant>>>::default();
    let noted = arrivals.clone();
    let collector = axum::Router::new().fallback(async move || {
        noted.lock().push(Instant::now());
        let later = httpdate::fmt_http_date(SystemTime::now() + Duration::from_secs(4));
        let status = [StatusCode::TOO_MANY_REQUESTS, StatusCode::OK][noted.lock().len() - 1];
        (status, [("retry-after", later)], r#"{"partialSuccess": {"rejectedLogRecords": "1"}}"#)
    });
    tokio::spawn(axum::serve(port, collector).into_future());
    let task = Task::new(&receiver);
    assert_eq!(task.status("logs", JSON, log("old").into()).await, 200);
    eventually(|| task.registration.stats().unforwarded_exports == 1).await;
    let arrivals = arrivals.lock();
    assert!(arrivals[1] - arrivals[0] >= Duration::from_secs(2), "{arrivals:?}");
    assert_eq!(task.registration.stats().forwarded_exports, 0);
}

fn start_in(folder: &Path, forward: Forward, is_full: fn(&Path) -> bool) -> Receiver {
    let config = Config {
        listen: ([127, 0, 0, 1], 0).into(),
        forward: Some(forward),
        counted: Some(folder.join("counted")),
        unforwarded: Some(Spool { folder: folder.join("spool"), is_full }),
    };
    Receiver::start(config).unwrap()
}

#[tokio::test]
async fn what_was_acknowledged_is_on_the_disk_for_nobody_else_until_the_collector_has_it() {
    let (folder, (away, _never_accepted)) =
        (tempfile::tempdir().unwrap(), forward_to("100%").await);
    let files = || Vec::from_iter(folder.path().join("spool").read_dir().unwrap().flatten());
    let first = start_in(folder.path(), away, |_| false);
    let task = Task::new(&first);
    assert_eq!(task.status("logs", JSON, log(&task.token).into()).await, 200);
    let [file] = &files()[..] else { panic!("{:?}", files()) };
    assert_eq!(file.metadata().unwrap().mode() & 0o777, 0o600);
    std::fs::write(folder.path().join("spool/1.partial"), "{").unwrap();

    let (forward, port) = forward_to("100%").await;
    let (next, mut collector) = (start_in(folder.path(), forward, |_| false), collect(port));
    assert_eq!(collector.recv().await.unwrap().2, log(&"*".repeat(32)));
    assert_eq!(Task::new(&next).status("logs", JSON, log("later").into()).await, 200);
    assert_eq!(collector.recv().await.unwrap().2, log("later"));
    eventually(|| files().is_empty()).await;
}

#[tokio::test]
async fn on_a_full_disk_only_what_the_collector_has_is_acknowledged() {
    let (folder, (forward, port)) = (tempfile::tempdir().unwrap(), forward_to("100%").await);
    let receiver = start_in(folder.path(), forward, |_| true);
    let task = Task::new(&receiver);
    assert_eq!(task.status("logs", JSON, log("refused").into()).await, 429);
    let answer = task.grpc().export(task.call(export([span(1)]))).await.unwrap();
    assert_eq!(answer.into_inner().partial_success.unwrap().rejected_spans, 1);
    assert_eq!(task.spans.lock().len(), 1);

    let collector = axum::Router::new().fallback(async || ());
    tokio::spawn(axum::serve(port, collector).into_future());
    assert_eq!(task.status("logs", JSON, log("taken").into()).await, 200);
    eventually(|| task.registration.stats().forwarded_exports == 2).await;
    assert_eq!(folder.path().join("spool").read_dir().unwrap().count(), 0);
}

#[tokio::test]
async fn spans_that_an_earlier_agent_counted_and_could_not_keep_are_forwarded_when_retried() {
    let (folder, (away, _never_accepted)) =
        (tempfile::tempdir().unwrap(), forward_to("100%").await);
    let first = start_in(folder.path(), away, |_| true);
    let (task, body) = (Task::new(&first), export([span(1)]).encode_to_vec());
    task.status("traces", PROTOBUF, body.clone()).await;
    first.close();

    let (forward, port) = forward_to("100%").await;
    let (next, _collector) = (start_in(folder.path(), forward, |_| false), collect(port));
    let registration = next.register(&task.token, SpanFilter::default(), |_, _| ());
    let task = Task { url: format!("http://{}", next.address()), registration, ..task };
    assert_eq!(task.status("traces", PROTOBUF, body.clone()).await, 200);
    eventually(|| task.registration.stats().forwarded_exports == 1).await;
    assert_eq!(task.registration.stats().spans, 0);

    // Once it is safe, a repeat goes no further.
    assert_eq!(task.status("traces", PROTOBUF, body).await, 200);
    tokio::time::sleep(std::time::Duration::from_millis(500)).await;
    assert_eq!(task.registration.stats().forwarded_exports, 1);
}

#[tokio::test]
async fn a_retry_of_spans_that_could_not_be_kept_is_not_acknowledged_either() {
    let (folder, (away, _never_accepted)) =
        (tempfile::tempdir().unwrap(), forward_to("100%").await);
    let receiver = start_in(folder.path(), away, |_| true);
    let (task, spans) = (Task::new(&receiver), export([span(1)]));
    for _attempt in 0..2 {
        let answer = task.grpc().export(task.call(spans.clone())).await.unwrap();
        assert_eq!(answer.into_inner().partial_success.unwrap().rejected_spans, 1);
    }
    assert_eq!(task.spans.lock().len(), 1);
}

#[tokio::test]
async fn spans_that_could_not_be_kept_are_not_acknowledged_after_many_others() {
    let (folder, (away, _never_accepted)) =
        (tempfile::tempdir().unwrap(), forward_to("100%").await);
    let receiver = start_in(folder.path(), away, |_| true);
    let task = Task::new(&receiver);
    let (client, spans) = (task.grpc(), Vec::from_iter((0..1000).map(span)));
    let rejected = |n: usize| {
        let (mut client, call) = (client.clone(), task.call(export([spans[n].clone()])));
        async move {
            let answer = client.export(call).await.unwrap().into_inner();
            answer.partial_success.map_or(0, |it| it.rejected_spans)
        }
    };
    assert_eq!(rejected(0).await, 1);
    let others = tokio::task::JoinSet::from_iter((1..1000).map(rejected));
    assert_eq!(others.join_all().await, [1; 999]);
    assert_eq!((rejected(0).await, task.spans.lock().len()), (1, 1000));
}

#[tokio::test]
async fn a_spool_of_release_273a428_is_delivered() {
    let (folder, (forward, port)) = (tempfile::tempdir().unwrap(), forward_to("100%").await);
    let (spool, spans) = (folder.path().join("spool"), export([span(1)]).encode_to_vec());
    std::fs::create_dir(&spool).unwrap();
    std::fs::write(spool.join("5f0c2a9e11d34b07.logs-json"), log("old")).unwrap();
    std::fs::write(spool.join("a41b77c0e2d95f38.traces-protobuf"), &spans).unwrap();
    let (_receiver, mut collector) = (start_in(folder.path(), forward, |_| false), collect(port));
    let mut arrived = [collector.recv().await.unwrap(), collector.recv().await.unwrap()]
        .map(|(uri, headers, body)| (uri.to_string(), headers["content-type"].clone(), body));
    arrived.sort();
    assert_eq!(arrived[0], ("/otlp/v1/logs".into(), JSON.parse().unwrap(), log("old").into()));
    assert_eq!(arrived[1], ("/otlp/v1/traces".into(), PROTOBUF.parse().unwrap(), spans.into()));
    eventually(|| spool.read_dir().unwrap().count() == 0).await;
}
