//! The lab's programs, as tasks of a real cluster.

mod common;

use std::{
    ops::Range,
    process::Command,
    time::{Duration, SystemTime},
};

use tailbound_client::api::{LatencyQuery, Window};
use tailbound_devcluster::Cluster;
use tailbound_model::{Quantile, Target};
use tailbound_sketch::Summary;
use tailbound_workloads::{
    Meter,
    load::{Client, Plan},
    spans,
};

const TARGET: Target = Target { quantile: Quantile::P99, latency: Duration::from_millis(25) };

fn unix_second() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs()
}

/// The job's windows of these Unix seconds, once they hold `count` requests.
async fn measured(cluster: &Cluster, job: &str, seconds: Range<u64>, count: u64) -> Vec<Window> {
    common::eventually(&format!("exactly {count} measured requests"), async || {
        let (from, to) = (Some(seconds.start as f64), Some(seconds.end as f64));
        let query = LatencyQuery { from, to, step: Some(1), ..Default::default() };
        let windows = cluster.client().latency(job, query).await.ok()?;
        (windows.iter().map(|window| window.count).sum::<u64>() == count).then_some(windows)
    })
    .await
}

#[tokio::test(flavor = "multi_thread")]
async fn the_service_exports_one_span_for_each_request_of_the_client() {
    let (cluster, from) = (common::start(common::small_config(1)).await, unix_second());
    let job = r#"
        name = "shop"
        command = ["$TAILBOUND", "lab", "service", "--kind", "reply", "--fail-share", "0.2"]
        promise = "p99 < 25ms at 200 rps"
        ready = { http = "/ready" }
    "#;
    common::submit(&cluster, job).await;
    let address = common::ready_tasks(&cluster, "shop", 1).await.remove(0).address.unwrap();

    let plan = Plan { timeout: Duration::from_secs(60), ..Plan::steady(200.0, vec![TARGET]) };
    let client = Client::start(plan, vec![address.parse().unwrap()]);
    common::eventually("two seconds of load", async || client.windows().get(1).cloned()).await;
    let sent: Summary = client.finish().iter().collect();

    let windows = measured(&cluster, "shop", from..unix_second() + 2, sent.count()).await;
    assert!((1..sent.count() / 2).contains(&sent.errors()));
    assert_eq!(windows.iter().map(|window| window.errors).sum::<u64>(), sent.errors());
}

#[tokio::test(flavor = "multi_thread")]
async fn the_span_source_sends_exactly_what_is_expected_of_it() {
    let (cluster, from) = (common::start(common::small_config(1)).await, unix_second() + 3);
    let job = format!(
        r#"
        name = "source"
        command = ["$TAILBOUND", "lab", "spans", "--rate", "5000", "--from", "{from}"]
        promise = "p99 < 25ms at 5000 rps"
        "#
    );
    common::submit(&cluster, &job).await;

    let source = spans::Source { seed: 0, rate: 5000, typical: Duration::from_millis(2) };
    let expected = spans::expected(source, from..from + 3, &[TARGET]);
    let windows = measured(&cluster, "source", from..from + 3, expected.count()).await;
    let over = windows.iter().flat_map(|window| &window.targets).map(|target| target.over);
    assert_eq!(over.sum::<u64>(), expected.tallies()[0].over);
}

#[tokio::test]
async fn the_meter_adds_up_the_work_that_processes_print() {
    let (meter, dir) =
        (Meter::bind(([127, 0, 0, 1], 0).into()).unwrap(), tempfile::tempdir().unwrap());
    let printed = ["cpu", "stream,buffered"].map(|kind| {
        let mut job = Command::new(common::PROGRAM);
        job.args([
            "lab",
            "batch",
            "--seconds",
            "2",
            "--phase",
            "300ms",
            "--kind",
            kind,
            "--report",
        ]);
        let output = job.arg(meter.address().to_string()).current_dir(&dir).output().unwrap();
        let text = String::from_utf8(output.stdout).unwrap();
        text.split_whitespace().last().unwrap().parse::<u64>().unwrap()
    });
    assert!(printed.iter().all(|&work| work > 0));
    assert_eq!(dir.path().read_dir().unwrap().count(), 0);
    common::eventually("the last reports", async || {
        (meter.total("batch") == printed.iter().sum::<u64>()).then_some(())
    })
    .await;
}
