//! Promises as their callers' routers see them.

use std::{ops::Range, time::Duration};

use rustix::process::{Pid, Signal, kill_process};
use tailbound_client::api::{
    LatencyQuery, LatencySeries, PromiseReport, ReportQuery, WatchQuery, WhyQuery, Window,
};
use tailbound_devcluster::{Cluster, Config};
use tailbound_model::PromiseState;
use tailbound_transport::clock;
use tailbound_workloads::service::set_delay;

use crate::{
    calls::{Traffic, address_of, http, processes, until_served},
    common::{self, eventually},
    support::work_folder,
};

fn web(more: &str) -> String {
    let command = "command = ['$TAILBOUND', 'lab', 'service']";
    let promise = "promise = 'p99 under 400 ms at 2000 rps'";
    let rest =
        "cpu = 0.1\nwarmup = '0s'\nready = { http = '/ready' }\nidempotent = ['GET /key/:id']";
    format!("name = 'web'\n{command}\n{promise}\n{rest}\n{more}{}", common::measure())
}

fn second() -> u64 {
    clock::wall().0 / 1000
}

/// Waits until all of `seconds` is covered.
async fn covered(
    cluster: &Cluster,
    source: LatencySeries,
    seconds: impl Fn() -> Range<u64>,
) -> Window {
    eventually("a covered window", async || {
        let Range { start, end } = seconds();
        let (from, to, step) = (Some(start as f64), Some(end as f64), Some(end - start));
        let query = LatencyQuery { from, to, step, source: Some(source), ..Default::default() };
        let mut windows = cluster.client().latency("web", query).await.ok()?;
        windows.pop().filter(|window| window.coverage == 1.0)
    })
    .await
}

/// Starts a caller, and returns its URL in a second that has had no request and can be covered.
async fn call_web(cluster: &Cluster) -> (String, u64) {
    ready_to_count(cluster, address_of(cluster, "web").await + "/key/7").await
}

async fn ready_to_count(cluster: &Cluster, url: String) -> (String, u64) {
    until_served(&url).await;
    let served = second();
    covered(cluster, LatencySeries::Callers, || {
        served.max(second() - 1)..served.max(second() - 1) + 1
    })
    .await;
    (url, second())
}

async fn stop(cluster: &Cluster, node: &str) {
    cluster.signal(node, Signal::TERM).unwrap();
    crate::support::until_dead(cluster.node(node).pid).await;
}

async fn report(cluster: &Cluster, seconds: Range<u64>) -> Option<PromiseReport> {
    let (from, to) = (Some(seconds.start as f64), Some(seconds.end as f64));
    let report =
        cluster.client().report(ReportQuery { from, to, ..Default::default() }).await.ok()?;
    let [only] = report.promises.try_into().ok().filter(|_| report.to >= seconds.end)?;
    Some(only)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_hedged_request_counts_once_for_its_callers_and_once_at_the_hosts() {
    let cluster = common::start(common::small_config(2)).await;
    common::submit(&cluster, &web("replicas = 2")).await;
    let replicas = common::ready_tasks(&cluster, "web", 2).await;
    let (url, from) = call_web(&cluster).await;
    let slow = replicas[0].address.as_ref().unwrap().parse().unwrap();
    set_delay(slow, Duration::from_millis(600), None).unwrap();
    let client = http();
    let one = async |_| assert_eq!(client.get(&url).send().await.unwrap().status(), 200);
    futures::future::join_all((0..40).map(one)).await;
    let to = second() + 2;

    let called = covered(&cluster, LatencySeries::Callers, || from..to).await;
    assert_eq!((called.count, called.errors), (40, 0), "{called:?}");
    let spans = covered(&cluster, LatencySeries::Spans, || from..to).await;
    assert!(spans.count > 40, "none was hedged: {spans:?}");
    if common::measure().is_empty() {
        // A copy that was cancelled only after its target had passed is a miss.
        let served = covered(&cluster, LatencySeries::Requests, || from..to).await;
        assert!(served.errors <= called.missed && served.unread == 0, "{served:?}");
        // The request that set the delay counts too.
        assert!((41..=41 + called.missed).contains(&served.count), "{served:?}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_service_that_its_callers_cannot_reach_is_not_called_good() {
    let cluster = common::start(common::small_config(2)).await;
    common::submit(&cluster, &web("require = { host = 'host-2' }")).await;
    let work = work_folder(&common::ready_tasks(&cluster, "web", 1).await[0]);
    let (url, from) = call_web(&cluster).await;
    // A POST takes no connection that has been idle for this long, so each needs a new one.
    tokio::time::sleep(Duration::from_secs(3)).await;
    // No router can open a connection to a host whose own router does not answer.
    let folder = work.ancestors().nth(2).unwrap().to_str().unwrap();
    let router = Pid::from_raw(processes(folder, "agent-router-worker")[0] as i32).unwrap();
    kill_process(router, Signal::STOP).unwrap();
    let client = http();
    let one = async |_| client.post(&url).send().await.unwrap().status();
    let statuses = futures::future::join_all((0..20).map(one)).await;
    kill_process(router, Signal::CONT).unwrap();
    let refused = statuses.iter().filter(|status| **status == 503).count() as u64;
    assert_eq!(refused, 20, "{statuses:?}");
    let to = second() + 1;

    eventually("the callers' word", async || {
        let why = cluster.client().why("web", WhyQuery::default()).await.ok()?;
        let has_figures = why.findings.iter().any(|it| it.message.starts_with("its callers: "));
        (has_figures && why.summary.contains("of its callers' requests failed")).then_some(())
    })
    .await;
    let state = cluster.client().job("web").await.unwrap().summary.promise_state;
    assert_eq!(state, Some(PromiseState::AtRisk));
    let report = eventually("a report", async || report(&cluster, from..to).await).await;
    let callers = report.callers.as_ref().unwrap();
    assert_eq!((report.kept, report.failed), (Some(false), 0), "{report:?}");
    assert_eq!((callers.requests, callers.failed), (20, refused));
    let words = report.misses_in_words().unwrap();
    assert!(
        words.contains("Its routers and gateways saw") && words.contains("its hosts 0."),
        "{words}"
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn a_host_whose_agent_is_away_keeps_its_endpoint_while_callers_reach_it() {
    let mut cluster = common::start(common::small_config(3)).await;
    common::submit(&cluster, &web("replicas = 3")).await;
    common::ready_tasks(&cluster, "web", 3).await;
    let mut traffic = Traffic::start(&call_web(&cluster).await.0);
    traffic.goes_on().await;
    cluster.kill("host-3").unwrap();
    eventually("a long silence", async || {
        let listed = cluster.client().endpoints("web", WatchQuery::default()).await.ok()?;
        assert_eq!(listed.endpoints.len(), 3);
        cluster.client().host("host-3").await.ok()?.measurement_age_ms.filter(|age| *age > 7000)
    })
    .await;
    traffic.finish().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_service_whose_callers_are_answered_is_not_reported_unreachable() {
    let mut cluster = common::start(common::small_config(2)).await;
    common::submit(&cluster, &web("require = { host = 'host-2' }")).await;
    let (url, from) = call_web(&cluster).await;
    let traffic = Traffic::start(&url);
    eventually("the first rollout", async || {
        let job = cluster.client().job("web").await.ok()?;
        (job.rollout?.state == tailbound_client::api::RolloutState::Complete).then_some(())
    })
    .await;
    cluster.kill("host-2").unwrap();
    let to = second() + 7;
    let report = eventually("a report", async || report(&cluster, from..to).await).await;
    assert_eq!((report.kept, report.unreachable_seconds), (None, 0), "{report:?}");
    assert!(report.coverage < 1.0 && report.misses.unwrap().least == 0, "{report:?}");
    traffic.finish().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_gateways_requests_count_as_callers() {
    let cluster = common::start(Config { gateways: 1, ..common::small_config(1) }).await;
    common::submit(&cluster, &web("expose = { host = '127.0.0.1' }")).await;
    let site = format!("http://{}/key/7", cluster.node("gateway-1").http.unwrap());
    let (url, from) = ready_to_count(&cluster, site).await;
    for _ in 0..10 {
        assert_eq!(http().get(&url).send().await.unwrap().status(), 200);
    }
    let to = second() + 2;
    assert_eq!(covered(&cluster, LatencySeries::Callers, || from..to).await.count, 10);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_dead_gateway_is_shown_and_its_clients_misses_lie_between_the_bounds() {
    let mut cluster = common::start(Config { gateways: 1, ..common::small_config(1) }).await;
    common::submit(&cluster, &web("expose = { host = '127.0.0.1' }")).await;
    let site = format!("http://{}/key/7", cluster.node("gateway-1").http.unwrap());
    let (url, from) = ready_to_count(&cluster, site).await;
    for _ in 0..10 {
        assert_eq!(http().get(&url).send().await.unwrap().status(), 200);
    }
    let to = second() + 1;
    covered(&cluster, LatencySeries::Callers, || from..to).await;

    cluster.kill("gateway-1").unwrap();
    let failed = 3;
    for _ in 0..failed {
        http().get(&url).send().await.unwrap_err();
    }
    let is_told = async |cluster: &Cluster, kind: &str, is_silent: bool| {
        let job = cluster.client().job("web").await.ok()?;
        let is_named = job.promise_reason?.starts_with("the gateway gateway-1 is silent");
        let is_at_risk = job.summary.promise_state == Some(PromiseState::AtRisk);
        let events = cluster.command().arg("events").output().unwrap().stdout;
        ((is_named && is_at_risk) == is_silent && String::from_utf8_lossy(&events).contains(kind))
            .then_some(())
    };
    eventually("its silence", async || is_told(&cluster, "proxy_silent", true).await).await;
    let to = second();
    let report = eventually("a report", async || report(&cluster, from..to).await).await;
    let misses = report.misses.unwrap();
    assert!(report.kept.is_none() && (misses.least..=misses.most).contains(&failed), "{report:?}");

    cluster.restart("gateway-1").unwrap();
    eventually("its return", async || is_told(&cluster, "proxy_cleared", false).await).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_gateway_counts_the_last_requests_of_a_route_that_goes() {
    let cluster = common::start(Config { gateways: 1, ..common::small_config(1) }).await;
    common::submit(&cluster, &web("expose = { host = '127.0.0.1' }")).await;
    let site = format!("http://{}/key/7", cluster.node("gateway-1").http.unwrap());
    let (url, from) = ready_to_count(&cluster, site).await;
    let ask = async {
        let (client, mut answered) = (http(), 0);
        while client.get(&url).send().await.unwrap().status() == 200 {
            answered += 1;
        }
        answered
    };
    let (answered, _) = tokio::join!(ask, async { common::submit(&cluster, &web("")).await });
    let to = second() + 2;
    let report = eventually("a report", async || report(&cluster, from..to).await).await;
    assert_eq!(report.callers.map_or(0, |it| it.requests - it.failed), answered);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_gateway_that_stops_keeps_its_counts_for_its_next_start() {
    let mut cluster = common::start(Config { gateways: 1, ..common::small_config(1) }).await;
    common::submit(&cluster, &web("expose = { host = '127.0.0.1' }")).await;
    let site = format!("http://{}/key/7", cluster.node("gateway-1").http.unwrap());
    let (url, from) = ready_to_count(&cluster, site).await;
    cluster.kill("relay-1").unwrap();
    for _ in 0..10 {
        assert_eq!(http().get(&url).send().await.unwrap().status(), 200);
    }
    stop(&cluster, "gateway-1").await;
    let to = second() + 1;
    ["relay-1", "gateway-1"].into_iter().for_each(|node| cluster.restart(node).unwrap());
    eventually("its counts", async || {
        report(&cluster, from..to).await?.callers.filter(|it| it.requests == 10)
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_promise_is_kept_while_a_gateway_that_has_no_clients_stops_and_returns() {
    let mut cluster = common::start(Config { gateways: 2, ..common::small_config(1) }).await;
    common::submit(&cluster, &web("expose = { host = '127.0.0.1' }")).await;
    let site = format!("http://{}/key/7", cluster.node("gateway-1").http.unwrap());
    let (url, from) = ready_to_count(&cluster, site).await;
    let mut traffic = Traffic::start(&url);
    traffic.goes_on().await;
    stop(&cluster, "gateway-2").await;
    let to = second() + 3;
    covered(&cluster, LatencySeries::Callers, || from..to).await;
    cluster.restart("gateway-2").unwrap();
    let to = second() + 4;
    eventually("a promise that was kept", async || {
        report(&cluster, from..to).await?.kept.filter(|it| *it)
    })
    .await;
    traffic.finish().await;
}
