//! Every span counts once, for the task that sent it.

use std::{
    io::Write,
    sync::atomic::{AtomicU64, Ordering::Relaxed},
};

use prost::Message;
use serde_json::json;
use tailbound_ingest::{Role, Status};
use tonic::codec::CompressionEncoding::Gzip;

use super::{exports::*, *};

#[tokio::test]
async fn every_transport_delivers_every_span_once_even_when_retried() {
    let receiver = start(None);
    let (task, bystander) = (Task::new(&receiver), Task::new(&receiver));
    let batches: Vec<_> = (0..6).map(|n| export((n * 600..(n + 1) * 600).map(span))).collect();
    let json = |n: usize| serde_json::to_vec(&batches[n]).unwrap();
    for _attempt in 0..2 {
        for post in [
            task.post("traces", PROTOBUF, batches[0].encode_to_vec()),
            task.post("traces", PROTOBUF, gzip(&batches[1].encode_to_vec()))
                .header("content-encoding", "gzip"),
            task.post("traces", "application/JSON; charset=utf-8", json(2)),
            task.post("traces", JSON, gzip(&json(3))).header("content-encoding", "gzip"),
        ] {
            assert_eq!(post.send().await.unwrap().status(), 200);
        }
        for (mut client, n) in [(task.grpc(), 4), (task.grpc().send_compressed(Gzip), 5)] {
            let answer = client.export(task.call(batches[n].clone())).await.unwrap();
            assert_eq!(answer.into_inner().partial_success, None);
        }
    }
    let route = task.spans.lock()[0].route;
    let expected = (1..=3600).map(|n| Span {
        route,
        role: Role::Served,
        end_unix_nanos: START + n * 1000,
        duration: Duration::from_micros(n),
        status: if n % 50 == 0 { Status::Error } else { Status::Good },
    });
    assert!(task.spans.lock().iter().copied().eq(expected));
    let stats = task.registration.stats();
    assert_eq!((stats.exports, stats.duplicate_exports, stats.spans), (6, 6, 3600));
    assert!(bystander.spans.lock().is_empty());
}

#[tokio::test]
async fn reversed_spans_are_rejected_through_partial_success() {
    let receiver = start(None);
    let task = Task::new(&receiver);
    let mut spans = [0, 1, 2, 3].map(span);
    spans[0].end_time_unix_nano = START - 1;
    spans[1].start_time_unix_nano = 0;
    spans[2].kind = 3;
    spans[3].trace_state = "ot=th:c".into();
    let export = export(spans);

    let answer = task.grpc().export(task.call(export.clone())).await.unwrap().into_inner();
    assert_eq!(answer.partial_success.as_ref().unwrap().rejected_spans, 2);
    let stats = task.registration.stats();
    assert_eq!((stats.spans, stats.ignored_spans, stats.reversed_spans), (1, 1, 2));
    assert_eq!(stats.unsampled_spans, 3);

    let retry = task.post("traces", PROTOBUF, export.encode_to_vec()).send().await.unwrap();
    assert_eq!(retry.bytes().await.unwrap(), answer.encode_to_vec());
    let json =
        task.post("traces", JSON, serde_json::to_vec(&export).unwrap()).send().await.unwrap();
    assert_eq!(json.headers()["content-type"], JSON);
    let json: serde_json::Value = json.json().await.unwrap();
    assert_eq!(json["partialSuccess"]["rejectedSpans"], "2");
}

#[tokio::test]
async fn a_sampler_named_in_the_jobs_variables_is_allowed_for() {
    let receiver = start(None);
    let span = json!({"kind": 2, "startTimeUnixNano": 1, "endTimeUnixNano": 2});
    let body = json!({"resourceSpans": [{"scopeSpans": [{"spans": [span, span]}]}]});
    for (sampler, ratio, unsampled) in [
        ("traceidratio", "0.25", 6),
        ("parentbased_traceidratio", "0.5", 2),
        ("traceidratio", "1", 0),
        ("always_on", "0.25", 0),
    ] {
        let task = Task::new(&receiver);
        let env = [("OTEL_TRACES_SAMPLER", sampler), ("OTEL_TRACES_SAMPLER_ARG", ratio)];
        task.registration.expect_sampling(&env.map(|(k, v)| (k.into(), v.into())).into());
        assert_eq!(task.status("traces", JSON, body.to_string().into()).await, 200);
        assert_eq!(task.registration.stats().unsampled_spans, unsampled, "{sampler} {ratio}");
    }
}

#[tokio::test]
async fn json_is_read_however_it_was_written() {
    let receiver = start(None);
    let task = Task::new(&receiver);
    let body = json!({"future": [1], "resourceSpans": [{"scopeSpans": null}, {"scope_spans": [{"spans": [
        {"kind": 2, "startTimeUnixNano": "1000", "endTimeUnixNano": 3000, "attributes": null},
        {"kind": "SPAN_KIND_SERVER", "start_time_unix_nano": 1e3, "end_time_unix_nano": "3000",
         "name": "a \"quoted\" name", "status": {"code": "STATUS_CODE_ERROR"}},
    ]}]}]});
    assert_eq!(task.status("traces", JSON, body.to_string().into()).await, 200);
    let named = task.spans.lock()[1].route;
    let span = |status, route| Span {
        route,
        end_unix_nanos: 3000,
        duration: Duration::from_micros(2),
        status,
        role: Role::Served,
    };
    assert_eq!(
        *task.spans.lock(),
        [span(Status::Good, Default::default()), span(Status::Error, named)]
    );
}

/// Progress is counted in exports, not in time, so a busy machine changes nothing.
#[tokio::test]
async fn a_flood_on_many_connections_takes_turns_with_a_quiet_task() {
    let receiver = start(None);
    let (flooder, quiet) = (Task::new(&receiver), Task::new(&receiver));
    let heavy = format!(r#"{{"padding": [{}0]}}"#, "0,".repeat(4 << 20));
    let heavy = gzip(heavy.as_bytes());
    let answered = AtomicU64::new(0);
    let flood = futures::future::join_all((0..200).map(|_| async {
        loop {
            let post = flooder.post("traces", JSON, heavy.clone());
            post.header("content-encoding", "gzip").send().await.unwrap();
            answered.fetch_add(1, Relaxed);
        }
    }));
    let victim = async {
        eventually(|| answered.load(Relaxed) >= 10).await;
        let before = answered.load(Relaxed);
        for n in 0..10 {
            assert_eq!(
                quiet.status("traces", PROTOBUF, export([span(n)]).encode_to_vec()).await,
                200
            );
        }
        answered.load(Relaxed) - before
    };
    let overtaken = tokio::select! { overtaken = victim => overtaken, _ = flood => unreachable!() };
    // First come, first served would let about 200 of the flood's exports ahead of each of the 10.
    assert!(overtaken < 100, "{overtaken} heavy exports went ahead");
    assert_eq!(quiet.spans.lock().len(), 10);
}

/// As when an exporter times out on a paused agent, and the export waits in the kernel.
#[tokio::test]
async fn an_export_counts_even_if_its_sender_has_hung_up() {
    let receiver = start(None);
    let task = Task::new(&receiver);
    for n in 0..50 {
        let body = export([span(n)]).encode_to_vec();
        let head = format!(
            "POST /v1/traces HTTP/1.1\r\ncontent-type: {PROTOBUF}\r\ncontent-length: {}\r\n\
             {TOKEN_HEADER}: {}\r\n\r\n",
            body.len(),
            task.token
        );
        let mut socket = std::net::TcpStream::connect(receiver.address()).unwrap();
        socket.write_all(&[head.as_bytes(), &body].concat()).unwrap();
    }
    eventually(|| task.spans.lock().len() == 50).await;
}
