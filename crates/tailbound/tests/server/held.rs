//! What waits, after a restore or a recovery, until the cluster knows what it missed.

use tailbound_devcluster::{Cluster, Config};

use crate::{
    common::{self, eventually, run_offline},
    hollow_cluster,
    http::Api,
    old_disks::copy,
    revocation::{JOB, enrol_with},
    revoked_before_a_restore::{back_up, new_admin, restore, restorer, until_stored},
};

const SERVER: &str = "server-1";

/// Waits until `node` has logged `text` after the first `skipped` bytes.
async fn logged(cluster: &Cluster, node: &str, skipped: usize, text: &str) {
    eventually(text, async || cluster.log(node)[skipped..].contains(text).then_some(())).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_forgotten_host_gets_no_order_and_no_certificate_while_a_relay_is_unheard() {
    let mut cluster = common::start(Config { relays: 2, ..common::small_config(1) }).await;
    let api = Api::of(&cluster, SERVER);
    api.until(200, "PUT /v1/jobs/web", JOB).await;
    common::ready_tasks(&cluster, "web", 1).await;
    back_up(&cluster).await;
    ["host-1", "relay-1"].iter().for_each(|node| cluster.kill(node).unwrap());
    api.expect(200, "POST /v1/hosts/host-1/forget", "").await;
    until_stored(&cluster, "relay-2", "agent/host-1").await;
    cluster.kill("relay-2").unwrap();
    cluster.wipe(SERVER).unwrap();
    restore(&mut cluster);
    ["host-1", "relay-1"].iter().for_each(|node| cluster.restart(node).unwrap());
    let admin = restorer(&cluster, &api);
    eventually("the first relay's list", async || {
        let events = admin.until(200, "GET /v1/events", "").await.to_string();
        events.contains("relay-1 has said").then_some(())
    })
    .await;
    admin.expect(409, "PUT /v1/jobs/other", JOB).await;
    assert!(admin.get("/v1/hosts/host-1").await["measurement_age_ms"].is_null());

    cluster.wipe("host-1").unwrap();
    let skipped = cluster.log("host-1").len();
    cluster.restart("host-1").unwrap();
    logged(&cluster, "host-1", skipped, "have not said what happened").await;
    cluster.restart("relay-2").unwrap();
    logged(&cluster, "host-1", skipped, "and with it the join tokens").await;
    // Nor does the search for volumes wait for it.
    api.until(200, "POST /v1/cluster/resume-volumes", "{}").await;
    api.expect(404, "GET /v1/hosts/host-1", "").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_token_with_no_name_enrols_no_host_until_every_host_is_said_to_be_back() {
    let mut cluster = common::start(common::small_config(1)).await;
    let api = Api::of(&cluster, SERVER);
    cluster.kill("host-1").unwrap();
    api.expect(200, "POST /v1/hosts/host-1/forget", "").await;
    back_up(&cluster).await;
    cluster.kill(SERVER).unwrap();
    restore(&mut cluster);
    let skipped = cluster.log("host-1").len();
    enrol_with(&mut cluster, &api, "host-1", serde_json::json!({"role": "agent"})).await;
    logged(&cluster, "host-1", skipped, "may have this name").await;
    api.expect(200, "POST /v1/cluster/resume-volumes", "{}").await;
    api.until(200, "PUT /v1/jobs/web", JOB).await;
    common::ready_tasks(&cluster, "web", 1).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_recovery_lets_no_token_work_that_a_lost_write_may_have_revoked() {
    let mut cluster = hollow_cluster(1, 1).await;
    let (api, data) = (Api::of(&cluster, SERVER), cluster.node(SERVER).data_dir.clone());
    let leaked = new_admin(&api, "leaked").await;
    cluster.kill(SERVER).unwrap();
    copy(&data, &cluster.dir().join("old"));
    cluster.restart(SERVER).unwrap();
    api.until(200, "DELETE /v1/tokens/leaked", "").await;
    api.expect(200, "POST /v1/revocations", r#"{"role": "relay", "name": "last"}"#).await;
    until_stored(&cluster, "relay-1", "relay/last").await;
    cluster.kill("relay-1").unwrap();
    cluster.wipe(SERVER).unwrap();
    copy(&cluster.dir().join("old"), &data);
    assert!(run_offline(&cluster, SERVER, &["--recover"]).status.success());
    cluster.restart(SERVER).unwrap();
    restorer(&cluster, &api).until(200, "GET /v1/jobs", "").await;
    leaked.expect(401, "GET /v1/jobs", "").await;
    cluster.restart("relay-1").unwrap();
    api.until(200, "GET /v1/jobs", "").await;
    leaked.expect(401, "GET /v1/jobs", "").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_revocation_that_no_relay_has_stored_is_in_force_and_fails_its_command() {
    let mut cluster = hollow_cluster(1, 1).await;
    let leaked = new_admin(&Api::of(&cluster, SERVER), "leaked").await;
    cluster.kill("relay-1").unwrap();
    let revoked = cluster.command().args(["token", "revoke", "leaked"]).output().unwrap();
    let said = String::from_utf8_lossy(&revoked.stderr);
    assert!(revoked.status.code() == Some(4) && said.contains("snapshot save"), "{said}");
    leaked.expect(401, "GET /v1/jobs", "").await;
}
