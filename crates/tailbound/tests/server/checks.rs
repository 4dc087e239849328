//! What the operator's checks say between the steps of an upgrade, a replacement or a recovery.

use serde_json::Value;
use tailbound_client::ADDRESS_VARIABLE;
use tailbound_devcluster::Cluster;

use crate::{common, hollow_cluster, http::Api, ranked_servers};

/// Whether `cluster members` succeeds, and the doctor's failures of servers, when both know only `via`.
fn check(cluster: &Cluster, via: &str) -> (bool, Vec<String>) {
    let run = |words: &[&str]| {
        let address = cluster.node(via).api.as_ref().unwrap();
        cluster.command().env(ADDRESS_VARIABLE, address).args(words).output().unwrap()
    };
    let report: Value = serde_json::from_slice(&run(&["doctor", "--json"]).stdout).unwrap();
    let checks = report["checks"].as_array().unwrap().iter();
    let failed = checks.filter(|it| it["subject"] == "server" && it["verdict"] == "failure");
    let failed = failed.map(|it| it["message"].as_str().unwrap().to_owned()).collect();
    (run(&["cluster", "members"]).status.success(), failed)
}

async fn await_all_up(cluster: &Cluster, via: &str) {
    let all_up = async || (check(cluster, via) == (true, Vec::new())).then_some(());
    common::eventually("both checks to pass", all_up).await;
}

async fn await_fault(cluster: &Cluster, via: &str, server: &str, fault: &str) {
    common::eventually(&format!("both checks to say: {fault}"), async || {
        let (all_up, failures) = check(cluster, via);
        let named = failures.iter().any(|it| it.starts_with(server) && it.contains(fault));
        (named && !all_up).then_some(())
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_server_that_is_dead_or_held_fails_the_checks_on_any_server() {
    let mut cluster = hollow_cluster(3, 1).await;
    let servers = ranked_servers(&cluster).await;
    let (via, out) = (&servers[0], &servers[2]);
    await_all_up(&cluster, via).await;
    cluster.kill(out).unwrap();
    await_fault(&cluster, via, out, "does not answer").await;

    // With no log, nobody to ask and a port that nobody calls, it answers but takes no part.
    let (usual, port) = (cluster.node(out).argv.clone(), common::hold_a_port());
    std::fs::remove_dir_all(cluster.node(out).data_dir.join("raft")).unwrap();
    let own = cluster.node(out).api.clone().unwrap();
    crate::old_disks::set_flag(&mut cluster, out, "--join", own);
    crate::old_disks::set_flag(&mut cluster, out, "--peer", port.local_addr().unwrap().to_string());
    cluster.restart(out).unwrap();
    await_fault(&cluster, via, out, "held: ").await;

    cluster.kill(out).unwrap();
    cluster.argv_mut(out).clone_from_slice(&usual);
    cluster.restart(out).unwrap();
    await_all_up(&cluster, via).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_end_of_a_log_sorts_after_that_of_an_earlier_leader() {
    let mut cluster = hollow_cluster(3, 1).await;
    let servers = ranked_servers(&cluster).await;
    let end_of = async |api: &Api| {
        let health = api.until(200, "GET /v1/health", "").await;
        let (leader, index) = health["log_end"].as_str().unwrap().rsplit_once('-').unwrap();
        assert_eq!(index.parse().ok(), health["last_index"].as_u64());
        leader.to_owned()
    };
    let deposed = end_of(&Api::of(&cluster, &servers[0])).await;
    cluster.kill(&servers[0]).unwrap();
    let survivor = Api::of(&cluster, &servers[1]);
    survivor.until(200, "PUT /v1/secrets/later", r#"{"value": "x"}"#).await;
    survivor.get("/v1/secrets").await;
    assert!(end_of(&survivor).await > deposed);
}
