//! Spans around a restart of their agent, and on their way to a collector.

use std::time::Duration;

use axum::http::StatusCode;
use rustix::process::Signal;
use serde_json::{Value, json};
use tailbound_client::api::{LatencyQuery, LatencySeries, Window};
use tailbound_devcluster::{Cluster, Config};
use tailbound_transport::clock;
use tailbound_workloads::load::{Client, Plan};

use crate::{
    common::{self, eventually, small_config},
    support::{Scratch, ready_task, work_folder},
};

const HOST: &str = "host-1";

/// A service whose spans the test exports for it.
struct Service {
    cluster: Cluster,
    endpoint: String,
    header: String,
    from: f64,
}

impl Service {
    async fn start() -> Self {
        Self::start_in(small_config(1)).await
    }

    async fn forwarding_to(collector: axum::Router) -> Self {
        let port = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let agent_args = vec![format!("--otlp-forward=http://{}", port.local_addr().unwrap())];
        tokio::spawn(axum::serve(port, collector).into_future());
        Self::start_in(Config { agent_args, ..small_config(1) }).await
    }

    async fn start_in(config: Config) -> Self {
        Self::running(config, "sleep 1000", "").await
    }

    async fn running(config: Config, program: &str, fields: &str) -> Self {
        let (cluster, scratch) = (common::start(config).await, Scratch::new());
        let script = format!(
            "printenv OTEL_EXPORTER_OTLP_ENDPOINT OTEL_EXPORTER_OTLP_HEADERS > $S/env; exec {program}"
        );
        let fields = format!("promise = 'p99 < 1s at 10 rps'\n{fields}");
        scratch.submit(&cluster, "web", &script, &fields).await;
        let read = async || <[String; 2]>::try_from(scratch.lines("env")).ok();
        let [endpoint, header] = eventually("the task's variables", read).await;
        Self { cluster, endpoint, header, from: clock::wall().seconds().floor() }
    }

    /// Retries until the export is accepted, as an SDK does, and gives the answer.
    async fn export(&self, body: &Value) -> String {
        let http = tailbound_transport::https::client(None).unwrap().build().unwrap();
        let (name, token) = self.header.split_once('=').unwrap();
        eventually("the export to be accepted", async || {
            let post = http.post(format!("{}/v1/traces", self.endpoint)).header(name, token);
            let post = post.header("content-type", "application/json").body(body.to_string());
            post.send().await.ok()?.error_for_status().ok()?.text().await.ok()
        })
        .await
    }

    async fn until_a_loss_is_told(&self) {
        for command in ["status", "why"] {
            eventually("a word on it", async || {
                let said = self.cluster.command().args([command, "web"]).output().unwrap().stdout;
                String::from_utf8_lossy(&said).contains("--otlp-forward").then_some(())
            })
            .await;
        }
    }

    async fn stop_agent(&mut self, signal: Signal) {
        self.cluster.signal(HOST, signal).unwrap();
        while self.cluster.reap().is_empty() {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    }

    /// The windows so far, once they hold at least `count` spans.
    async fn windows_with(&self, count: u64) -> Vec<Window> {
        eventually("the spans to be counted", async || {
            let query = LatencyQuery { from: Some(self.from), ..Default::default() };
            let windows = self.cluster.client().latency("web", query).await.ok()?;
            (total(&windows) >= count).then_some(windows)
        })
        .await
    }
}

fn total(windows: &[Window]) -> u64 {
    windows.iter().map(|window| window.count).sum()
}

/// An export of `count` requests that end now.
fn batch(count: usize) -> Value {
    let end = clock::wall_nanos();
    let span = json!({"kind": 2, "startTimeUnixNano": end - 1000, "endTimeUnixNano": end});
    json!({"resourceSpans": [{"scopeSpans": [{"spans": vec![span; count]}]}]})
}

#[tokio::test(flavor = "multi_thread")]
async fn an_export_that_is_retried_after_a_crash_counts_once() {
    let mut service = Service::start().await;
    let first = batch(1);
    service.export(&first).await;
    service.windows_with(1).await;
    service.cluster.restart(HOST).unwrap();

    service.export(&first).await;
    service.export(&batch(10)).await;
    assert_eq!(total(&service.windows_with(11).await), 11);
}

#[tokio::test(flavor = "multi_thread")]
async fn agents_that_are_killed_just_after_their_answers_lose_no_span_and_count_none_twice() {
    let mut service = Service::start().await;
    for (round, pause) in [0, 150, 0, 600, 1300].into_iter().enumerate() {
        let export = batch(1 << round);
        service.export(&export).await;
        tokio::time::sleep(Duration::from_millis(pause)).await;
        service.stop_agent(Signal::KILL).await;
        service.cluster.restart(HOST).unwrap();
        service.export(&export).await;
    }
    service.export(&batch(100)).await;
    assert_eq!(total(&service.windows_with(131).await), 131);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_agent_that_is_stopped_sends_up_every_span_that_it_has_accepted() {
    let mut service = Service::start().await;
    service.export(&batch(1)).await;
    service.windows_with(1).await;
    service.export(&batch(10)).await;
    service.stop_agent(Signal::TERM).await;
    assert_eq!(total(&service.windows_with(11).await), 11);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_request_that_a_stopping_agent_counted_is_not_counted_again_by_its_span() {
    let mut cluster = common::start(small_config(1)).await;
    let job = "name = 'web'\ncommand = ['$TAILBOUND', 'lab', 'service']\ncpu = 0.1\n\
               promise = 'p99 < 5s at 100 rps'\nready = { http = '/ready' }\n\
               env = { OTEL_BSP_SCHEDULE_DELAY = '2000' }";
    common::submit(&cluster, job).await;
    let address = ready_task(&cluster, "web").await.address.unwrap().parse().unwrap();
    let query = LatencyQuery { from: Some(clock::wall().seconds().floor()), ..Default::default() };
    let load = Client::start(Plan::steady(100.0, Vec::new()), vec![address]);
    for pause in [4700, 5600] {
        tokio::time::sleep(Duration::from_millis(pause)).await;
        cluster.signal(HOST, Signal::TERM).unwrap();
        while cluster.reap().is_empty() {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
        cluster.restart(HOST).unwrap();
    }
    let sent: u64 = load.finish().iter().map(|window| window.count()).sum();
    let [spans, requests] = eventually("every span", async || {
        let spans = LatencyQuery { source: Some(LatencySeries::Spans), ..query.clone() };
        let spans = cluster.client().latency("web", spans).await.ok()?;
        let requests = cluster.client().latency("web", query.clone()).await.ok()?;
        (total(&spans) >= sent).then_some([spans, requests])
    })
    .await;
    // A request may be answered just before a second ends, and its span end just after.
    for (spans, requests) in spans.iter().zip(&requests) {
        let least = if requests.coverage == 1.0 { spans.count.saturating_sub(2) } else { 0 };
        assert!((least..=spans.count + 2).contains(&requests.count), "{spans:?}, {requests:?}");
    }
    let covered = requests.iter().filter(|window| window.coverage == 1.0 && window.count > 0);
    // Where spans count, nothing is covered until their exporters have surely tried again.
    let least = if common::measure().is_empty() { 4 } else { 1 };
    assert!(total(&requests) <= sent && covered.count() >= least, "{requests:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn spans_stand_in_for_a_port_only_if_the_job_says_so_and_status_suggests_that() {
    for measure in ["requests", "spans"] {
        let program = "env -u OTEL_EXPORTER_OTLP_ENDPOINT $TAILBOUND lab service";
        let fields = format!("ready = {{ http = '/ready' }}\nmeasure = '{measure}'");
        let service = Service::running(small_config(1), program, &fields).await;
        ready_task(&service.cluster, "web").await;
        let wanted = if measure == "spans" { "timed by spans" } else { "`measure = \"spans\"`" };
        let said = eventually(wanted, async || {
            service.export(&batch(1)).await;
            tokio::time::sleep(Duration::from_millis(50)).await;
            let said = service.cluster.command().args(["status", "web"]).output().unwrap().stdout;
            let said = String::from_utf8(said).unwrap();
            let is_settled = measure == "requests" || said.contains("holding");
            (said.contains(wanted) && is_settled).then_some(said)
        })
        .await;
        assert_eq!(said.contains("in doubt"), measure == "requests", "{said}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn status_and_why_say_that_the_collector_refuses_a_tasks_exports() {
    let collector = axum::Router::new().fallback(StatusCode::FORBIDDEN);
    let service = Service::forwarding_to(collector).await;
    service.export(&batch(1)).await;
    service.until_a_loss_is_told().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_refusal_is_told_although_the_task_and_the_agent_that_took_the_export_have_gone() {
    let (answer, answered) = tokio::sync::watch::channel(StatusCode::SERVICE_UNAVAILABLE);
    let collector = axum::Router::new().fallback(async move || *answered.borrow());
    let (mut service, export) = (Service::forwarding_to(collector).await, batch(1));
    let is_kept = async || (!service.export(&export).await.contains("rejected")).then_some(());
    eventually("an acknowledgement", is_kept).await;
    service.cluster.client().stop("web").await.unwrap();
    crate::support::task_in(&service.cluster, "web", tailbound_model::TaskState::Stopped).await;
    service.stop_agent(Signal::TERM).await;
    answer.send_replace(StatusCode::FORBIDDEN);
    service.cluster.restart(HOST).unwrap();
    service.until_a_loss_is_told().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_export_outlives_a_restart_of_its_agent_while_the_collector_is_away() {
    export_outlives(Signal::TERM).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_export_outlives_a_shutdown_of_its_host_while_the_collector_is_away() {
    export_outlives(Signal::USR1).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_export_outlives_a_crash_of_its_agent_while_the_collector_is_away() {
    export_outlives(Signal::KILL).await;
}

async fn export_outlives(signal: Signal) {
    let (is_back, back) = tokio::sync::watch::channel(false);
    let (taken, mut arrivals) = tokio::sync::mpsc::unbounded_channel();
    let collector = axum::Router::new().fallback(async move |body: String| {
        if !*back.borrow() {
            return StatusCode::SERVICE_UNAVAILABLE;
        }
        taken.send(body).unwrap();
        StatusCode::OK
    });
    let (mut service, export) = (Service::forwarding_to(collector).await, batch(1));
    // Spans that a slow disk has yet to take are reported as rejected, and need not outlive the agent.
    let is_acknowledged =
        async || (!service.export(&export).await.contains("rejected")).then_some(());
    eventually("an acknowledgement", is_acknowledged).await;
    service.stop_agent(signal).await;
    is_back.send_replace(true);
    service.cluster.restart(HOST).unwrap();
    let arrived = tokio::time::timeout(Duration::from_secs(30), arrivals.recv()).await;
    assert_eq!(arrived, Ok(Some(export.to_string())));
}

/// The next agent doubts spans for as long as this file is old.
#[tokio::test(flavor = "multi_thread")]
async fn an_agent_notes_its_presence_between_saves_of_what_it_learned() {
    let (cluster, scratch) = crate::volumes::start(1).await;
    scratch.submit(&cluster, "idle", "sleep 600", "class = 'reserved'").await;
    let path = work_folder(&ready_task(&cluster, "idle").await).join("../../private/learned");
    eventually("a newer time on the same file", async || {
        // A save replaces the file, and leaves this one as it was.
        let file = std::fs::File::open(&path).ok()?;
        let written = || file.metadata().unwrap().modified().unwrap();
        let before = written();
        tokio::time::sleep(Duration::from_millis(500)).await;
        (written() > before).then_some(())
    })
    .await;
}
