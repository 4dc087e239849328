//! Guaranteed work needs measurements at most three seconds old.

use crate::{common, http::Api};

#[tokio::test(flavor = "multi_thread")]
async fn a_paused_host_gets_no_guaranteed_work_until_it_reports_again() {
    let cluster = common::start(common::small_config(2)).await;
    let api = Api::of(&cluster, "server-1");
    let job = r#"{"command": ["sleep", "600"], "promise": "p99 < 25ms at 10 rps", "cpu": 0.1,
                  "require": {"host": "host-2"}}"#;

    cluster.pause("host-2").unwrap();
    common::eventually("stale measurements", async || {
        (api.get("/v1/hosts/host-2").await["measurement_age_ms"].as_u64()? > 3_000).then_some(())
    })
    .await;
    let refusal = api.expect(409, "PUT /v1/jobs/web", job).await;
    let reasons = refusal["error"]["reasons"].as_array().unwrap();
    assert!(
        reasons.iter().any(|it| it["code"] == "stale" && it["closest"] == "host-2"),
        "{refusal}"
    );
    api.expect(404, "GET /v1/jobs/web", "").await;
    assert_eq!(api.get("/v1/hosts/host-2").await["committed"]["cpu"], 0.0);

    cluster.resume("host-2").unwrap();
    let placement = &api.until(200, "PUT /v1/jobs/web", job).await["placements"][0];
    assert_eq!(placement["host"], "host-2");
    assert!(placement["measurement_age_ms"].as_u64().unwrap() <= 3_000, "{placement}");
    common::ready_tasks(&cluster, "web", 1).await;
}
