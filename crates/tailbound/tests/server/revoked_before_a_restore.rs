//! Credentials that were revoked after a backup was taken, and the folders of servers that were left behind.

use std::fs;

use serde_json::json;
use tailbound_devcluster::{Cluster, Config};
use tailbound_transport::Role;

use crate::{
    common::{self, copy_identity, eventually, run_offline},
    hollow_cluster,
    http::Api,
    revocation::{JOB, enrol_again, enrol_with, until_refused},
};

/// Makes an admin token, and gives a client that has it.
pub async fn new_admin(api: &Api, name: &str) -> Api {
    let wanted = format!(r#"{{"name": "{name}", "role": "admin"}}"#);
    api.token(api.until(200, "POST /v1/tokens", &wanted).await["token"].as_str().unwrap())
}

fn rescuer(cluster: &Cluster, api: &Api, server: &str) -> Api {
    let token = run_offline(cluster, server, &["--rescue-token"]).stdout;
    api.token(String::from_utf8(token).unwrap().trim())
}

pub async fn back_up(cluster: &Cluster) {
    fs::write(cluster.dir().join("backup"), cluster.client().snapshot().await.unwrap()).unwrap();
}

/// Returns what it printed.
pub fn restore(cluster: &mut Cluster) -> String {
    let backup = cluster.dir().join("backup").display().to_string();
    let restored = run_offline(cluster, "server-1", &["--restore", &backup, "--keep-authority"]);
    assert!(restored.status.success(), "{restored:?}");
    cluster.restart("server-1").unwrap();
    String::from_utf8(restored.stdout).unwrap()
}

/// Waits until `node` has stored the revocation of `revoked`.
pub async fn until_stored(cluster: &Cluster, node: &str, revoked: &str) {
    let file = cluster.node(node).data_dir.join("tls/revoked");
    let has_it = |bytes: Vec<u8>| String::from_utf8_lossy(&bytes).contains(revoked).then_some(());
    eventually("the revocation to be stored", async || has_it(fs::read(&file).ok()?)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restarted_relay_tells_a_restored_cluster_what_was_revoked() {
    let mut cluster = common::start(Config { relays: 2, ..common::small_config(1) }).await;
    let api = Api::of(&cluster, "server-1");
    let (leaked, kept) = (new_admin(&api, "leaked").await, new_admin(&api, "kept").await);
    let host = copy_identity(&cluster, "host-1", Role::Agent);
    let relay = copy_identity(&cluster, "relay-2", Role::Relay);
    back_up(&cluster).await;
    api.expect(200, "DELETE /v1/tokens/leaked", "").await;
    api.expect(200, "POST /v1/revocations", r#"{"role": "relay", "name": "relay-2"}"#).await;
    api.expect(200, "POST /v1/hosts/host-1/forget", "").await;
    until_stored(&cluster, "relay-1", "agent/host-1").await;

    ["relay-1", "relay-2", "host-1"].iter().for_each(|node| cluster.kill(node).unwrap());
    cluster.wipe("server-1").unwrap();
    let said = restore(&mut cluster);
    assert!(said.contains("kept, leaked") && said.contains("relay-1, relay-2"), "{said}");
    cluster.restart("relay-1").unwrap();
    leaked.until(401, "GET /v1/jobs", "").await;
    until_refused(&cluster, &relay, "server-1", "--feed").await;
    until_refused(&cluster, &host, "server-1", "--feed").await;
    until_refused(&cluster, &host, "relay-1", "--listen").await;

    // The list does not say whether relay-2 was retired, or only changed its key.
    kept.expect(401, "GET /v1/jobs", "").await;
    let admin = fs::read_to_string(cluster.node("server-1").data_dir.join("admin.token")).unwrap();
    let retired = r#"{"role": "relay", "name": "relay-2"}"#;
    api.token(admin.trim()).until(200, "POST /v1/revocations", retired).await;
    kept.until(200, "GET /v1/jobs", "").await;
    leaked.expect(401, "GET /v1/jobs", "").await;

    enrol_again(&mut cluster, &api, Role::Agent, "host-1").await;
    let job = r#"{"command": ["sleep", "600"], "class": "reserved", "cpu": 0.1}"#;
    api.until(200, "PUT /v1/jobs/web", job).await;
    common::ready_tasks(&cluster, "web", 1).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn no_token_of_a_backup_works_until_the_last_relay_has_said_what_was_revoked() {
    let mut cluster = common::start(Config { relays: 2, ..common::small_config(1) }).await;
    let api = Api::of(&cluster, "server-1");
    let leaked = new_admin(&api, "leaked").await;
    back_up(&cluster).await;
    // Its list lacks the revocation.
    cluster.kill("relay-1").unwrap();
    api.expect(200, "DELETE /v1/tokens/leaked", "").await;
    api.expect(200, "POST /v1/revocations", r#"{"role": "relay", "name": "last"}"#).await;
    until_stored(&cluster, "relay-2", "relay/last").await;
    cluster.kill("relay-2").unwrap();
    cluster.wipe("server-1").unwrap();

    let backup = cluster.dir().join("backup").display().to_string();
    let undecided = run_offline(&cluster, "server-1", &["--restore", &backup]);
    let said = String::from_utf8_lossy(&undecided.stderr);
    assert!(!undecided.status.success() && said.contains("--keep-authority"), "{said}");
    restore(&mut cluster);
    cluster.restart("relay-1").unwrap();
    let admin = fs::read_to_string(cluster.node("server-1").data_dir.join("admin.token")).unwrap();
    let admin = api.token(admin.trim());
    eventually("the first relay's list", async || {
        assert_ne!(leaked.call("GET /v1/jobs", "").await.status, 200);
        admin
            .until(200, "GET /v1/events", "")
            .await
            .to_string()
            .contains("relay-1 has said")
            .then_some(())
    })
    .await;
    leaked.expect(401, "GET /v1/jobs", "").await;
    api.expect(401, "GET /v1/jobs", "").await;
    let token = fs::read_to_string(cluster.node("server-1").data_dir.join("admin.token")).unwrap();
    for (line, code) in [("status", 0), ("doctor", 1)] {
        let mut command = cluster.command();
        command.env(tailbound_client::TOKEN_VARIABLE, token.trim());
        let ran = common::cli::run(command, line, "").exits(code).says("backup: relay-2. ");
        ran.says("get no orders").says("`tailbound token resume`");
    }

    cluster.restart("relay-2").unwrap();
    api.until(200, "GET /v1/jobs", "").await;
    assert!(api.until(200, "GET /v1/cluster", "").await["hold"].is_null());
    leaked.expect(401, "GET /v1/jobs", "").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restore_keeps_what_its_folder_knows_even_if_no_admin_token_is_left() {
    let mut cluster = hollow_cluster(1, 1).await;
    let api = Api::of(&cluster, "server-1");
    back_up(&cluster).await;
    let next = new_admin(&api, "next").await;
    next.expect(200, "DELETE /v1/tokens/admin", "").await;
    next.expect(200, "POST /v1/revocations", r#"{"role": "relay", "name": "last"}"#).await;
    until_stored(&cluster, "server-1", "relay/last").await;

    ["relay-1", "server-1"].iter().for_each(|node| cluster.kill(node).unwrap());
    let said = restore(&mut cluster);
    assert!(said.contains("the token admin was revoked after the backup"), "{said}");
    let rescuer = rescuer(&cluster, &api, "server-1");
    rescuer.until(200, "GET /v1/jobs", "").await;
    api.expect(401, "GET /v1/jobs", "").await;
    new_admin(&rescuer, "again").await.get("/v1/jobs").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_removed_servers_folder_makes_no_rescue_token_and_a_members_does() {
    let mut cluster = hollow_cluster(3, 1).await;
    let api = Api::of(&cluster, "server-1");
    // A server that runs would erase its folder.
    rescuer(&cluster, &api, "server-3").expect(200, "GET /v1/tokens", "").await;
    cluster.kill("server-3").unwrap();
    api.until(200, "DELETE /v1/cluster/members/server-3", "").await;
    let works = async || {
        let answer = rescuer(&cluster, &api, "server-2").call("GET /v1/tokens", "").await;
        (answer.status == 200).then_some(())
    };
    eventually("a member's token to work", works).await;
    rescuer(&cluster, &api, "server-3").expect(401, "GET /v1/tokens", "").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_server_that_hears_no_peer_learns_a_revocation_from_a_relay() {
    let mut cluster = common::start(Config { hosts: 0, hollow: 1, ..common::config() }).await;
    let (api, relay) =
        (Api::of(&cluster, "server-1"), copy_identity(&cluster, "relay-2", Role::Relay));
    cluster.kill("server-3").unwrap();
    api.until(200, "POST /v1/revocations", r#"{"role": "relay", "name": "relay-2"}"#).await;
    until_stored(&cluster, "relay-1", "relay/relay-2").await;
    ["server-1", "server-2"].iter().for_each(|server| cluster.kill(server).unwrap());
    cluster.restart("server-3").unwrap();
    until_refused(&cluster, &relay, "server-3", "--feed").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn taking_a_name_voids_a_holder_that_enrolled_after_the_backup() {
    let mut cluster = common::start(common::small_config(1)).await;
    let api = Api::of(&cluster, "server-1");
    back_up(&cluster).await;
    cluster.wipe("host-1").unwrap();
    *cluster.argv_mut("host-1").iter_mut().find(|word| *word == "host-1").unwrap() = "late".into();
    let enrol = async |cluster: &mut Cluster| {
        cluster.wipe("host-1").unwrap();
        let issued =
            api.until(200, "POST /v1/join-tokens", r#"{"role": "agent", "name": "late"}"#).await;
        fs::write(cluster.dir().join("join-tokens/host-1"), issued["token"].as_str().unwrap())
            .unwrap();
        cluster.restart("host-1").unwrap();
        api.until(200, "GET /v1/hosts/late", "").await;
    };
    enrol(&mut cluster).await;
    let first = copy_identity(&cluster, "host-1", Role::Agent);

    ["host-1", "server-1"].iter().for_each(|node| cluster.kill(node).unwrap());
    restore(&mut cluster);
    enrol(&mut cluster).await;
    until_refused(&cluster, &first, "relay-1", "--listen").await;
    common::tear_down_renamed(&mut cluster, "host-1", "late").await;
}

/// A client with the token that the restore made.
pub fn restorer(cluster: &Cluster, api: &Api) -> Api {
    api.token(
        fs::read_to_string(cluster.node("server-1").data_dir.join("admin.token")).unwrap().trim(),
    )
}

/// Enrols host-1 afresh, and waits until the cluster has that agent.
async fn replace_host(cluster: &mut Cluster, api: &Api, labels: serde_json::Value) {
    let joins = async || api.get("/v1/events").await.to_string().matches("host_joined").count();
    cluster.kill("host-1").unwrap();
    let before = joins().await;
    enrol_with(
        cluster,
        api,
        "host-1",
        json!({"role": "agent", "name": "host-1", "labels": labels}),
    )
    .await;
    eventually("the new agent", async || (joins().await > before).then_some(())).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restore_keeps_the_labels_of_a_host_with_a_new_key_but_not_of_a_forgotten_one() {
    const PAY: &str = r#"{"command": ["sleep", "600"], "class": "reserved", "cpu": 0.1,
        "secrets": {"KEY": "key"}, "require": {"tier": "pay"}}"#;
    let mut cluster = common::start(common::small_config(1)).await;
    let api = Api::of(&cluster, "server-1");
    api.expect(200, "PUT /v1/secrets/key", r#"{"value": "1"}"#).await;
    replace_host(&mut cluster, &api, json!({"tier": "pay", "secrets": "without-root"})).await;
    back_up(&cluster).await;
    let more = json!({"tier": "pay", "secrets": "without-root", "rack": "7"});
    replace_host(&mut cluster, &api, more).await;
    replace_host(&mut cluster, &api, json!({})).await;
    api.expect(200, "POST /v1/revocations", r#"{"role": "relay", "name": "last"}"#).await;
    until_stored(&cluster, "server-1", "relay/last").await;
    cluster.kill("server-1").unwrap();
    restore(&mut cluster);
    api.until(200, "PUT /v1/jobs/pay", PAY).await;
    common::ready_tasks(&cluster, "pay", 1).await;

    back_up(&cluster).await;
    api.expect(200, "POST /v1/hosts/host-1/forget", "").await;
    ["host-1", "server-1"].iter().for_each(|node| cluster.kill(node).unwrap());
    restore(&mut cluster);
    api.until(200, "GET /v1/jobs", "").await;
    replace_host(&mut cluster, &api, json!({})).await;
    assert_eq!(api.get("/v1/hosts/host-1").await["labels"].get("tier"), None);
    eventually("the backup's task to leave the new host", async || {
        api.get("/v1/hosts/host-1/usage").await["tasks"].as_array()?.is_empty().then_some(())
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_relay_that_enrolled_after_the_backup_keeps_its_name_even_while_it_is_down() {
    let mut cluster =
        common::start(Config { relays: 2, hollow: 1, ..common::small_config(0) }).await;
    let api = Api::of(&cluster, "server-1");
    let retire = async || {
        api.until(200, "POST /v1/revocations", r#"{"role": "relay", "name": "relay-2"}"#).await
    };
    let is_let_in = async |cluster: &mut Cluster| {
        cluster.kill("relay-2").unwrap();
        let before = cluster.log("relay-2").len();
        enrol_with(cluster, &api, "relay-2", json!({"role": "relay"})).await;
        eventually("an answer", async || {
            let log = cluster.log("relay-2").split_off(before);
            let enrolled = log.contains("enrolled as");
            (enrolled || log.contains("already has relay relay-2")).then_some(enrolled)
        })
        .await
    };
    retire().await;
    back_up(&cluster).await;
    assert!(is_let_in(&mut cluster).await);
    api.expect(200, "POST /v1/revocations", r#"{"role": "relay", "name": "last"}"#).await;
    until_stored(&cluster, "relay-1", "relay/last").await;
    ["relay-2", "server-1"].iter().for_each(|node| cluster.wipe(node).unwrap());
    restore(&mut cluster);
    api.until(200, "GET /v1/jobs", "").await;
    assert!(!is_let_in(&mut cluster).await);
    retire().await;
    assert!(is_let_in(&mut cluster).await);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_revocation_outlasts_the_loss_of_the_servers_just_after_its_answer() {
    let mut cluster = hollow_cluster(1, 1).await;
    let api = Api::of(&cluster, "server-1");
    let (_, last) = (new_admin(&api, "first").await, new_admin(&api, "last").await);
    back_up(&cluster).await;
    api.expect(200, "DELETE /v1/tokens/first", "").await;
    api.expect(200, "DELETE /v1/tokens/last", "").await;
    cluster.kill_child("server-1").unwrap();
    cluster.restart_child("relay-1").unwrap();
    cluster.wipe("server-1").unwrap();
    restore(&mut cluster);
    api.until(200, "GET /v1/jobs", "").await;
    last.expect(401, "GET /v1/jobs", "").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_host_whose_revocation_comes_back_late_ends_its_tasks() {
    let mut cluster = common::start(Config { relays: 2, ..common::small_config(1) }).await;
    let api = Api::of(&cluster, "server-1");
    back_up(&cluster).await;
    ["host-1", "relay-1"].iter().for_each(|node| cluster.kill(node).unwrap());
    api.expect(200, "POST /v1/hosts/host-1/forget", "").await;
    until_stored(&cluster, "relay-2", "agent/host-1").await;
    cluster.kill("relay-2").unwrap();
    cluster.wipe("server-1").unwrap();
    restore(&mut cluster);
    ["host-1", "relay-1"].iter().for_each(|node| cluster.restart(node).unwrap());
    let admin = restorer(&cluster, &api);
    admin.until(200, "POST /v1/cluster/resume-tokens", "").await;
    admin.until(200, "PUT /v1/jobs/web", JOB).await;
    let pid = eventually("its process", async || {
        admin.get("/v1/jobs/web").await["tasks"][0]["pid"].as_u64()
    })
    .await;

    cluster.restart("relay-2").unwrap();
    eventually("its end", async || fs::metadata(format!("/proc/{pid}")).err()).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_team_that_the_backup_lacks_stays_out_of_the_default_teams_reports() {
    let mut cluster = hollow_cluster(1, 1).await;
    let api = Api::of(&cluster, "server-1");
    let reader = api.token(&crate::teams::issue(&api, "reader", "reader", "default").await);
    back_up(&cluster).await;
    let other = api.token(&crate::teams::issue(&api, "other", "deployer", "pay").await);
    other.until(200, "PUT /v1/jobs/merger", crate::http::SERVICE).await;
    let tells =
        async |api: &Api| api.until(200, "GET /v1/report", "").await.to_string().contains("merger");
    eventually("its report", async || tells(&api).await.then_some(())).await;
    cluster.kill("server-1").unwrap();
    restore(&mut cluster);
    assert!(tells(&api).await && !tells(&reader).await);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restore_voids_a_join_token_only_for_a_host_that_was_forgotten() {
    let mut cluster = common::start(common::small_config(1)).await;
    let api = Api::of(&cluster, "server-1");
    let is_raised = async || api.get("/v1/cluster").await["cluster_version"].as_u64() >= Some(2);
    eventually("cluster version 2", async || is_raised().await.then_some(())).await;
    let issue = async || {
        let wanted = r#"{"role": "agent", "name": "host*"}"#;
        api.until(200, "POST /v1/join-tokens", wanted).await["token"].as_str().unwrap().to_owned()
    };
    let is_let_in = async |cluster: &mut Cluster, token: &str| {
        cluster.wipe("host-1").unwrap();
        let before = cluster.log("host-1").len();
        fs::write(cluster.dir().join("join-tokens/host-1"), token).unwrap();
        cluster.restart("host-1").unwrap();
        eventually("an answer", async || {
            let log = cluster.log("host-1").split_off(before);
            let enrolled = log.contains("enrolled as");
            (enrolled || log.contains("and with it the join tokens")).then_some(enrolled)
        })
        .await
    };
    let restore_after = async |cluster: &mut Cluster, last: &str| {
        let revocation = json!({"role": "relay", "name": last}).to_string();
        api.expect(200, "POST /v1/revocations", &revocation).await;
        until_stored(cluster, "server-1", &format!("relay/{last}")).await;
        cluster.kill("server-1").unwrap();
        restore(cluster);
        api.until(200, "GET /v1/jobs", "").await;
    };
    let lasting = issue().await;
    back_up(&cluster).await;
    assert!(is_let_in(&mut cluster, &lasting).await);
    restore_after(&mut cluster, "first").await;
    assert!(is_let_in(&mut cluster, &lasting).await);

    // A later change of key does not hide the order.
    api.expect(200, "POST /v1/hosts/host-1/forget", "").await;
    let newer = issue().await;
    for _ in 0..2 {
        assert!(is_let_in(&mut cluster, &newer).await);
    }
    restore_after(&mut cluster, "second").await;
    assert!(!is_let_in(&mut cluster, &lasting).await);
    assert!(is_let_in(&mut cluster, &newer).await);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_rehearsal_takes_tokens_that_were_suspended_when_its_backup_was_saved() {
    let mut cluster = common::start(common::small_config(1)).await;
    let api = Api::of(&cluster, "server-1");
    back_up(&cluster).await;
    ["relay-1", "server-1"].iter().for_each(|node| cluster.kill(node).unwrap());
    restore(&mut cluster);
    api.until(401, "GET /v1/jobs", "").await;
    let admin = fs::read_to_string(cluster.node("server-1").data_dir.join("admin.token")).unwrap();
    let second = cluster.dir().join("second").display().to_string();
    let mut save = cluster.command();
    save.env(tailbound_client::TOKEN_VARIABLE, admin.trim()).args(["snapshot", "save", &second]);
    assert!(save.status().unwrap().success());

    let mut rehearsal = crate::rehearsal::Spare::new(&cluster, "rehearsal");
    assert!(rehearsal.run(&["--restore", &second, "--rehearse"]).status.success());
    rehearsal.start(&cluster).until(200, "GET /v1/jobs", "").await;
    api.expect(401, "GET /v1/jobs", "").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_recovery_that_loses_a_change_of_admin_token_leaves_one_that_works() {
    let mut cluster = hollow_cluster(3, 1).await;
    let (api, survivor) = (Api::of(&cluster, "server-1"), Api::of(&cluster, "server-3"));
    survivor.until(200, "GET /v1/tokens", "").await;
    api.until(200, "POST /v1/revocations", r#"{"role": "relay", "name": "first"}"#).await;
    until_stored(&cluster, "server-3", "relay/first").await;
    cluster.kill("server-3").unwrap();
    let next = new_admin(&api, "next").await;
    next.until(200, "DELETE /v1/tokens/admin", "").await;
    next.until(200, "POST /v1/revocations", r#"{"role": "relay", "name": "last"}"#).await;
    until_stored(&cluster, "relay-1", "relay/last").await;
    ["server-1", "server-2"].iter().for_each(|server| cluster.kill(server).unwrap());

    let recovered = run_offline(&cluster, "server-3", &["--recover", "--servers", "1"]);
    assert!(recovered.status.success(), "{recovered:?}");
    cluster.restart("server-3").unwrap();
    let admin = fs::read_to_string(cluster.node("server-3").data_dir.join("admin.token")).unwrap();
    survivor.until(401, "GET /v1/tokens", "").await;
    new_admin(&survivor.token(admin.trim()), "again").await.get("/v1/tokens").await;
}
