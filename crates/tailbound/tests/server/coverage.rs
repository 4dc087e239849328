//! Latency windows say when they lack a host.

use tailbound_transport::clock;

use crate::{common, http::Api};

#[tokio::test(flavor = "multi_thread")]
async fn a_host_that_a_restarted_server_has_given_up_unheard_still_counts_against_coverage() {
    let mut cluster = common::start(common::small_config(2)).await;
    let api = Api::of(&cluster, "server-1");
    let job = r#"{"command": ["sleep", "600"], "promise": "p99 < 25ms at 10 rps", "cpu": 0.1,
                  "require": {"host": "host-2"}}"#;
    api.until(200, "PUT /v1/jobs/web", job).await;
    common::eventually("the task to run", async || {
        (api.get("/v1/jobs/web").await["tasks"][0]["state"] == "running").then_some(())
    })
    .await;
    cluster.pause("host-2").unwrap();
    cluster.kill("server-1").unwrap();
    cluster.restart("server-1").unwrap();
    api.until(200, "GET /v1/jobs/web", "").await;
    common::eventually("the host to be given up", async || {
        let job = api.get("/v1/jobs/web").await;
        job["tasks"].as_array()?.iter().any(|task| task["state"] == "lost").then_some(())
    })
    .await;

    let start = clock::wall().0 / 1000 + 2;
    let path = format!("/v1/jobs/web/latency?from={start}&to={}", start + 1);
    let coverage = async || api.get(&path).await["windows"][0]["coverage"].as_f64();
    assert_eq!(common::eventually("a window", coverage).await, 0.0);
}
