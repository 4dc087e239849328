//! The latency history outlives the servers' processes.

use serde_json::Value;
use tailbound_transport::clock;

use crate::{
    common, hollow_cluster,
    http::{Api, SERVICE},
};

const SERVERS: [&str; 3] = ["server-1", "server-2", "server-3"];

/// The windows from `from` up to `to`, once each of those seconds has one that is whole.
async fn whole_windows(api: &Api, from: u64, to: u64) -> Vec<Value> {
    let line = format!("GET /v1/jobs/web/latency?from={from}&to={to}");
    common::eventually(&format!("whole windows from {from} to {to}"), async || {
        let windows = api.call(&line, "").await.body["windows"].as_array()?.clone();
        let whole = windows.iter().filter(|window| window["coverage"] == 1.0);
        (whole.count() as u64 == to - from).then_some(windows)
    })
    .await
}

#[tokio::test(flavor = "multi_thread")]
async fn every_server_is_killed_at_once_and_no_request_is_lost_or_counted_twice() {
    let mut cluster = hollow_cluster(3, 1).await;
    let api = Api::of(&cluster, SERVERS[0]);
    api.until(200, "PUT /v1/jobs/web", SERVICE).await;
    common::ready_tasks(&cluster, "web", 1).await;
    let from = clock::wall().0 / 1000 + 2;
    // Long enough for the host to let go of the first, so that only the disks have them.
    let before = whole_windows(&api, from, from + 12).await;

    SERVERS.iter().for_each(|server| cluster.kill(server).unwrap());
    cluster.wipe(SERVERS[2]).unwrap();
    cluster.restart(SERVERS[2]).unwrap();
    SERVERS[..2].iter().for_each(|server| cluster.restart(server).unwrap());
    let to = clock::wall().0 / 1000 + 3;
    for server in SERVERS {
        let after = whole_windows(&Api::of(&cluster, server), from, to).await;
        assert_eq!(after[..before.len()], before, "{server}");
        // A hollow task's windows repeat every 8 s.
        assert!(after.iter().zip(&after[8..]).all(|(a, b)| a["count"] == b["count"]), "{after:?}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn seconds_without_requests_never_get_the_targets_of_a_later_version() {
    let mut cluster = hollow_cluster(1, 1).await;
    let api = Api::of(&cluster, SERVERS[0]);
    api.until(200, "PUT /v1/jobs/web", SERVICE).await;
    common::ready_tasks(&cluster, "web", 1).await;
    let began = clock::wall().0 / 1000 + 2;
    whole_windows(&api, began, began + 1).await;
    // From now on its seconds are listed, and have no requests.
    cluster.kill("hollow").unwrap();
    let from = clock::wall().0 / 1000 + 1;
    let targets = async |from: u64| {
        let line = format!("GET /v1/jobs/web/latency?from={from}&to={}", from + 1);
        let first = async || api.call(&line, "").await.body["windows"].get(0).cloned();
        let window = common::eventually("the window", first).await;
        assert_eq!(window["count"], 0);
        Vec::from_iter(
            window["targets"].as_array().unwrap().iter().map(|it| it["target_ms"].clone()),
        )
    };
    assert_eq!(targets(from).await, [25.0]);
    cluster.restart("hollow").unwrap();
    api.until(200, "PUT /v1/jobs/web", &SERVICE.replace("25ms", "90ms")).await;
    cluster.kill("hollow").unwrap();
    assert!(targets(from).await.is_empty());
    assert_eq!(targets(clock::wall().0 / 1000 + 2).await, [90.0]);
}
