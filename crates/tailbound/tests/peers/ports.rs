//! What is counted at a task's ports, and what is said where that falls short. Needs root, Python and Redis.

use std::{
    io::{Read, Write},
    net::TcpStream,
    time::Duration,
};

use rustix::process::{Pid, Signal, kill_process};
use tailbound_client::api::{HostUsage, LatencyQuery, ReportQuery, WhyQuery};
use tailbound_devcluster::Cluster;
use tailbound_model::PromiseState;
use tailbound_transport::https;

use crate::{
    common::{self, eventually},
    python::PYTHON,
};

/// Whether any answer came.
pub fn ask(address: &str, request: &str) -> bool {
    let Ok(mut stream) = TcpStream::connect(address) else { return false };
    stream.write_all(request.as_bytes()).is_ok()
        && stream.read_to_end(&mut Vec::new()).is_ok_and(|n| n > 0)
}

/// A job's requests so far, and the failed ones, once there are `least`.
pub async fn counted(cluster: &Cluster, job: &str, least: u64) -> (u64, u64) {
    eventually(&format!("{least} requests of {job}"), async || {
        let query = LatencyQuery {
            from: Some(tailbound_transport::clock::wall().seconds() - 300.0),
            ..Default::default()
        };
        let windows = cluster.client().latency(job, query).await.ok()?;
        let totals = windows.iter().fold((0, 0), |sum, it| (sum.0 + it.count, sum.1 + it.errors));
        (totals.0 >= least).then_some(totals)
    })
    .await
}

async fn says(cluster: &Cluster, job: &str, words: &str, mut meanwhile: impl FnMut()) {
    eventually(&format!("{job} to say {words:?}"), async || {
        meanwhile();
        let shown = serde_json::to_string(&cluster.client().job(job).await.ok()?).unwrap();
        shown.contains(words).then_some(())
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_reserved_jobs_requests_and_refusals_count_and_its_health_checks_do_not() {
    let cluster = common::start(common::small_config(1)).await;
    let job = r#"name = "cache"
                 class = "reserved"
                 command = ["sh", "-c", "redis-server --port $PORT --save ''; sleep 1000"]
                 ready = { tcp = true, interval = "100ms" }"#;
    common::submit(&cluster, job).await;
    let task = common::ready_tasks(&cluster, "cache", 1).await.remove(0);
    let (address, shell) = (task.address.unwrap(), task.pid.unwrap());
    assert!((0..20).all(|_| ask(&address, "*1\r\n$4\r\nPING\r\n*1\r\n$4\r\nQUIT\r\n")));
    assert_eq!(counted(&cluster, "cache", 40).await, (40, 0));

    let redis = std::fs::read_to_string(format!("/proc/{shell}/task/{shell}/children")).unwrap();
    kill_process(Pid::from_raw(redis.trim().parse().unwrap()).unwrap(), Signal::KILL).unwrap();
    common::ready_tasks(&cluster, "cache", 0).await;
    assert!((0..7).all(|_| !ask(&address, "")));
    tokio::time::sleep(Duration::from_secs(2)).await;
    assert_eq!(counted(&cluster, "cache", 47).await, (47, 7));
}

#[tokio::test(flavor = "multi_thread")]
async fn paths_are_excluded_without_spans_and_what_cannot_work_is_reported() {
    let cluster = common::start(common::small_config(1)).await;
    let job = |name: &str, port: &str| {
        format!(
            r#"name = "{name}"
               command = ["{PYTHON}", "-m", "http.server", "--bind", "127.0.0.1", "{port}"]
               promise = "p99 under 5 s at 100 rps"
               cpu = 0.1
               spans = {{ exclude = ["GET /health", "/helth"] }}"#
        )
    };
    common::submit(&cluster, &job("files", "${PORT}")).await;
    common::submit(&cluster, &job("astray", "0")).await;
    let address = common::ready_tasks(&cluster, "files", 1).await.remove(0).address.unwrap();
    let mut sent = 0;
    let both = || {
        assert!(
            ask(&address, "GET /health HTTP/1.0\r\n\r\n")
                && ask(&address, "GET / HTTP/1.0\r\n\r\n")
        );
        sent += 1;
    };
    says(&cluster, "files", "/helth\\\" in `spans` matches no", both).await;
    assert_eq!(counted(&cluster, "files", sent).await, (sent, 0));
    says(&cluster, "astray", "is not declared", || {}).await;
    let notes = serde_json::to_string(&cluster.client().job("astray").await.unwrap()).unwrap();
    let port = notes.split("listens on port ").nth(1).unwrap().split(',').next().unwrap();
    assert!((0..5).all(|_| ask(&format!("127.0.0.1:{port}"), "GET / HTTP/1.0\r\n\r\n")));
    assert_eq!(counted(&cluster, "astray", 5).await, (5, 0));
}

/// Answers a line in a protocol of its own, after computing for as many seconds as that says.
const ORACLE: &str = "
import os, socket, time
server = socket.create_server(('127.0.0.1', int(os.environ['PORT'])))
while True:
    with server.accept()[0] as client:
        end = float(client.recv(99) or 0) + time.process_time()
        while time.process_time() < end: pass
        client.send(b'no')";

pub async fn start_oracle(cluster: &Cluster, fields: &str) -> String {
    let command = format!("command = ['{PYTHON}', '-c', \"\"\"{ORACLE}\"\"\"]");
    let job = format!("name = 'oracle'\ncpu = 0.1\nready = {{ tcp = true }}\n{command}\n{fields}");
    common::submit(cluster, &job).await;
    common::ready_tasks(cluster, "oracle", 1).await.remove(0).address.unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_promise_whose_answers_cannot_be_read_is_neither_holding_nor_kept() {
    let cluster = common::start(common::small_config(1)).await;
    let address = start_oracle(&cluster, "promise = 'p99 under 5 s at 1 rps'\nwarmup = '1s'").await;
    says(&cluster, "oracle", "answers in time, but may be failing", || {
        assert!(ask(&address, "0.000000\n"));
    })
    .await;
    let job = cluster.client().job("oracle").await.unwrap();
    assert_eq!(job.summary.promise_state, Some(PromiseState::Unmeasured));
    let report = cluster.client().report(ReportQuery::default()).await.unwrap().promises.remove(0);
    assert!(report.kept.is_none() && report.unread > 0 && report.unread == report.requests);
    let said = cluster.command().args(["wait", "oracle"]).output().unwrap();
    let said = String::from_utf8([said.stdout, said.stderr].concat()).unwrap();
    assert!(said.contains("rolled out") && said.contains("not known to be healthy"), "{said}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_batch_job_is_charged_with_what_a_reserved_task_computes_for_it() {
    let cluster = common::start(common::small_config(1)).await;
    let address = start_oracle(&cluster, "class = 'reserved'").await.replace(':', "/");
    let script =
        format!("while :; do exec 3<>/dev/tcp/{address}; echo 2.000000 >&3; read <&3; done");
    let job = format!("name = 'asker'\ncpu = 0.1\ncommand = ['bash', '-c', '{script}']");
    common::submit(&cluster, &job).await;
    let (web, target) = (https::client(None).unwrap().build().unwrap(), cluster.target());
    let usage = format!("{}/v1/hosts/host-1/usage", target.addresses[0]);
    eventually("asker to use the oracle's CPU", async || {
        let request = web.get(&usage).bearer_auth(target.token.expose());
        let text = request.send().await.ok()?.text().await.ok()?;
        let mut tasks = serde_json::from_str::<HostUsage>(&text).ok()?.tasks.into_iter();
        tasks.any(|task| task.job.as_str() == "asker" && task.cpu_used > Some(0.2)).then_some(())
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_dependency_is_learned_from_a_span_with_no_connection_to_show_it() {
    let cluster = common::start(common::small_config(1)).await;
    let address = start_oracle(&cluster, "class = 'reserved'").await;
    let port = address.rsplit(':').next().unwrap();
    let caller = format!(
        "
import json, os, time, urllib.request as web
peer = [dict(key='server.address', value=dict(stringValue='oracle.internal')),
        dict(key='server.port', value=dict(intValue={port}))]
headers = dict([os.environ['OTEL_EXPORTER_OTLP_HEADERS'].split('=', 1), ('Content-Type', 'application/json')])
while True:
    span = dict(kind=3, startTimeUnixNano=time.time_ns(), endTimeUnixNano=time.time_ns(), attributes=peer)
    body = json.dumps(dict(resourceSpans=[dict(scopeSpans=[dict(spans=[span])])])).encode()
    web.urlopen(web.Request(os.environ['OTEL_EXPORTER_OTLP_ENDPOINT'] + '/v1/traces', body, headers))
    time.sleep(0.2)"
    );
    until_it_waits_for_the_oracle(&cluster, &caller).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_dependency_is_learned_from_connections_that_last_for_one_request() {
    let cluster = common::start(common::small_config(1)).await;
    let address = start_oracle(&cluster, "class = 'reserved'").await;
    // It closes with a reset. Sockets in TIME_WAIT make a listing costly, and the agent would take few.
    let caller = format!(
        "
import socket, struct
while True:
    with socket.create_connection('{address}'.split(':')) as oracle:
        oracle.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack('ii', 1, 0))
        oracle.send(b'0.0003')
        oracle.recv(9)"
    );
    until_it_waits_for_the_oracle(&cluster, &caller).await;
}

async fn until_it_waits_for_the_oracle(cluster: &Cluster, caller: &str) {
    let command = format!("command = ['{PYTHON}', '-c', \"\"\"{caller}\"\"\"]");
    let job = format!("name = 'front'\ncpu = 0.1\npromise = 'p99 under 1 s at 1 rps'\n{command}");
    common::submit(cluster, &job).await;
    eventually("front to wait for the oracle", async || {
        let why = cluster.client().why("front", WhyQuery::default()).await.ok()?;
        format!("{why:?}").contains("it waits for oracle").then_some(())
    })
    .await;
}
