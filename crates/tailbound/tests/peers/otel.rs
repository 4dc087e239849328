//! An unchanged OpenTelemetry SDK is measured exactly, over gRPC and HTTP and across hosts.

use std::{
    collections::{BTreeSet, HashMap},
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
};

use rand::{RngExt, SeedableRng, rngs::StdRng};
use tailbound_client::api::{LatencyQuery, LatencySeries, Task};
use tailbound_devcluster::{Cluster, Config};
use tailbound_transport::{clock, https};

use crate::{
    common,
    python::{self, PYTHON},
};

const TARGET_NANOS: u64 = 25_000_000;
const REPLICAS: usize = 3;
const TRANSPORTS: [&str; 2] = ["http", "grpc"];

/// A request's length in nanoseconds, and whether it failed.
type Request = (u64, bool);

/// A heavy tail, with one request exactly on the target and one just over it.
fn requests(random: &mut StdRng, count: usize, scale_nanos: f64) -> Vec<Request> {
    let mut draw = || {
        let nanos = scale_nanos / random.random_range(1e-6..1.0_f64).sqrt();
        (nanos as u64, random.random_bool(0.002))
    };
    (0..count).map(|_| draw()).chain([(TARGET_NANOS, false), (TARGET_NANOS + 1, false)]).collect()
}

fn url(task: &Task) -> String {
    format!("http://{}", task.address.as_ref().unwrap())
}

/// Gives the URL of a collector, and the number of the service's requests that it has seen.
async fn start_collector() -> (String, Arc<AtomicUsize>) {
    let port = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (url, seen) =
        (format!("http://{}", port.local_addr().unwrap()), Arc::<AtomicUsize>::default());
    let counter = seen.clone();
    let count = async move |export: axum::body::Bytes| {
        counter.fetch_add(String::from_utf8_lossy(&export).matches("GET /cart").count(), Relaxed);
    };
    let collector = axum::Router::new().route("/v1/traces", axum::routing::post(count));
    tokio::spawn(axum::serve(port, collector).into_future());
    (url, seen)
}

/// Sends what no SDK would, with a task's own endpoint and token.
async fn send_bad_exports(http: &reqwest::Client, task: &Task) {
    let env: HashMap<String, String> =
        http.get(url(task)).send().await.unwrap().json().await.unwrap();
    let traces = format!("{}/v1/traces", env["OTEL_EXPORTER_OTLP_ENDPOINT"]);
    let (header, token) = env["OTEL_EXPORTER_OTLP_HEADERS"].split_once('=').unwrap();
    for (status, token, content_type, body) in [
        (400, token, "application/x-protobuf", b"\x0a\x7fcut short".to_vec()),
        (400, token, "application/json", br#"{"resourceSpans": ["#.to_vec()),
        (413, token, "application/x-protobuf", vec![0; 65 << 20]),
        (415, token, "text/csv", b"a,b".to_vec()),
        (401, "guessed", "application/json", b"{}".to_vec()),
    ] {
        let post = http.post(&traces).header(header, token).header("content-type", content_type);
        assert_eq!(post.body(body).send().await.unwrap().status(), status, "{content_type}");
    }
}

async fn assert_measured(cluster: &Cluster, job: &str, from: f64, mut sent: Vec<Request>) {
    let window = common::eventually(&format!("all the spans of {job}"), async || {
        let query = LatencyQuery {
            from: Some(from),
            to: Some(from + 600.0),
            step: Some(600),
            source: Some(LatencySeries::Spans),
            ..Default::default()
        };
        let window = cluster.client().latency(job, query).await.ok()?.into_iter().next()?;
        (window.count >= sent.len() as u64).then_some(window)
    })
    .await;
    let count = |test: fn(&&Request) -> bool| sent.iter().filter(test).count() as u64;
    assert_eq!(window.count, sent.len() as u64);
    assert_eq!(window.errors, count(|(_, failed)| *failed));
    assert_eq!(window.targets[0].over, count(|(nanos, _)| *nanos > TARGET_NANOS));
    sent.sort();
    for (per_mille, measured) in [(500, window.p50_ms), (990, window.p99_ms), (999, window.p999_ms)]
    {
        let exact = sent[(sent.len() * per_mille).div_ceil(1000) - 1].0 as f64 / 1e6;
        let error = (measured.unwrap() / exact - 1.0).abs();
        assert!(error <= 0.011, "{job}: {measured:?} ms for {exact} ms at {per_mille}/1000");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn the_python_sdk_is_measured_exactly_and_bad_exports_count_for_nothing() {
    let service = python::install("otel_service.py");
    let (collector, forwarded) = start_collector().await;
    let agent_args = vec!["--otlp-forward".into(), collector];
    let cluster = common::start(Config { agent_args, ..common::config() }).await;
    let http = https::client(None).unwrap().build().unwrap();
    let mut random = StdRng::seed_from_u64(1);
    // Both are placed before any traffic, whose slow requests would keep newcomers off their hosts.
    for transport in TRANSPORTS {
        let script = service.path().join("otel_service.py");
        let job = format!(
            r#"
            name = "{transport}"
            command = ["{PYTHON}", {script:?}, "{transport}"]
            promise = "p99 under 25 ms at 100 requests per second"
            replicas = {REPLICAS}
            cpu = 0.25
            memory = "256MiB"
            ready = {{ http = "/" }}
            spans = {{ exclude = ["GET /health"] }}
            "#
        );
        common::submit(&cluster, &job).await;
    }
    for transport in TRANSPORTS {
        common::ready_tasks(&cluster, transport, REPLICAS).await;
    }
    for transport in TRANSPORTS {
        let tasks = common::ready_tasks(&cluster, transport, REPLICAS).await;
        assert!(tasks.iter().map(|task| &task.host).collect::<BTreeSet<_>>().len() > 1);
        send_bad_exports(&http, &tasks[0]).await;

        // The replicas differ in load and speed, so no average of their percentiles comes out right.
        let (from, mut sent) = (clock::wall().seconds().floor() - 2.0, Vec::new());
        for _round in 0..5 {
            for (task, (count, scale)) in tasks.iter().zip([(1500, 5e5), (400, 1.5e6), (60, 2e6)]) {
                let requests = requests(&mut random, count, scale);
                let answer = http.post(url(task)).json(&requests).send().await.unwrap();
                assert_eq!(answer.json::<usize>().await.unwrap(), requests.len());
                sent.extend(requests);
            }
        }
        let count = sent.len();
        assert_measured(&cluster, transport, from, sent).await;
        let all_forwarded = async || forwarded.compare_exchange(count, 0, Relaxed, Relaxed).ok();
        common::eventually("every request at the collector", all_forwarded).await;
    }
}
