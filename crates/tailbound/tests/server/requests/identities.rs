//! A token's text, a node's name and an event's number each stand for one thing only.

use std::fs;

use serde_json::json;
use tailbound_devcluster::Cluster;
use tailbound_transport::{Identity, Role, connect, enrol::join_many};

use crate::{
    common::{self, run_offline},
    hollow_cluster,
    http::{Api, SERVICE},
};

const CI: &str = r#"{"name": "ci", "role": "deployer", "ttl_seconds": 600}"#;

/// Takes a backup, and returns its path.
async fn back_up(cluster: &Cluster) -> String {
    let path = cluster.dir().join("backup");
    fs::write(&path, cluster.client().snapshot().await.unwrap()).unwrap();
    path.display().to_string()
}

fn restore(cluster: &mut Cluster, backup: &str) {
    cluster.kill("server-1").unwrap();
    let restored = run_offline(cluster, "server-1", &["--restore", backup]);
    assert!(restored.status.success(), "{restored:?}");
    cluster.restart("server-1").unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_repeat_gets_the_first_token_and_expiry_even_after_its_revocation() {
    let cluster = hollow_cluster(1, 1).await;
    let api = Api::of(&cluster, "server-1");
    let keyed = api.header("idempotency-key", "make-ci");
    let first = keyed.expect(200, "POST /v1/tokens", CI).await;
    api.expect(200, "DELETE /v1/tokens/ci", "").await;
    let second = api.expect(200, "POST /v1/tokens", CI).await;
    assert_eq!(keyed.expect(200, "POST /v1/tokens", CI).await, first);
    api.token(first["token"].as_str().unwrap()).expect(401, "GET /v1/jobs", "").await;
    api.token(second["token"].as_str().unwrap()).get("/v1/jobs").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_repeat_on_any_server_gets_the_first_join_token() {
    const REQUEST: &str = "POST /v1/join-tokens";
    let cluster = hollow_cluster(3, 1).await;
    let wanted = r#"{"role": "agent", "name": "new", "labels": {"zone": "a"}}"#;
    let is_raised =
        async || cluster.client().cluster().await.ok().filter(|it| it.cluster_version >= 3);
    common::eventually("the cluster's version", is_raised).await;
    let keyed = |server, key| Api::of(&cluster, server).header("idempotency-key", key);
    let first = keyed("server-1", "k").until(200, REQUEST, wanted).await;
    // A token that was made afresh would be later than this write.
    Api::of(&cluster, "server-1").until(200, "PUT /v1/jobs/web", SERVICE).await;
    for server in ["server-1", "server-2", "server-3"] {
        assert_eq!(keyed(server, "k").until(200, REQUEST, wanted).await, first);
    }
    keyed("server-2", "k").until(422, REQUEST, r#"{"role": "relay"}"#).await;
    assert_ne!(keyed("server-2", "other").until(200, REQUEST, wanted).await, first);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_repeat_gets_the_first_refusal_to_revoke_a_host() {
    let cluster = hollow_cluster(1, 1).await;
    let api = Api::of(&cluster, "server-1");
    let (keyed, host) =
        (api.header("idempotency-key", "k"), r#"{"role": "agent", "name": "hollow-1"}"#);
    let first = keyed.expect(409, "POST /v1/revocations", host).await;
    api.expect(200, "POST /v1/hosts/hollow-1/forget", "").await;
    assert_eq!(keyed.expect(409, "POST /v1/revocations", host).await, first);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_key_that_the_cluster_has_forgotten_makes_another_token() {
    let mut cluster = hollow_cluster(1, 1).await;
    let keyed = Api::of(&cluster, "server-1").header("idempotency-key", "make-ci");
    let backup = back_up(&cluster).await;
    let first = keyed.expect(200, "POST /v1/tokens", CI).await;
    restore(&mut cluster, &backup);
    keyed.until(200, "POST /v1/tokens", CI).await;
    keyed.token(first["token"].as_str().unwrap()).expect(401, "GET /v1/jobs", "").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cursor_gets_410_if_a_restore_undid_its_event() {
    let mut cluster = hollow_cluster(1, 1).await;
    let api = Api::of(&cluster, "server-1");
    let cursor = async || api.get("/v1/events?last=1").await["cursor"].as_u64().unwrap();
    let kept = cursor().await;
    let backup = back_up(&cluster).await;
    api.until(200, "PUT /v1/jobs/undone", SERVICE).await;
    let undone = cursor().await;
    restore(&mut cluster, &backup);
    for job in ["a", "b", "c"] {
        api.until(200, &format!("PUT /v1/jobs/{job}"), SERVICE).await;
    }
    let error = api.expect(410, &format!("GET /v1/events?after={undone}"), "").await;
    assert_eq!(error["error"]["code"], "cursor_expired");

    let (mut after, mut submitted) = (kept, Vec::new());
    while submitted.len() < 3 {
        let page = api.get(&format!("/v1/events?after={after}&limit=1")).await;
        let event = &page["events"][0];
        assert!(event["sequence"].as_u64().unwrap() > after, "{page}");
        submitted.extend((event["kind"] == "submitted").then(|| event["job"].clone()));
        after = page["cursor"].as_u64().unwrap();
    }
    assert_eq!(submitted, ["a", "b", "c"]);
}

async fn join_token(api: &Api, wanted: serde_json::Value) -> String {
    let issued = api.expect(200, "POST /v1/join-tokens", &wanted.to_string()).await;
    issued["token"].as_str().unwrap().into()
}

/// Enrols a new key as the agent `name`.
async fn join(cluster: &Cluster, token: &str, name: &str) -> anyhow::Result<Identity> {
    let urls = [cluster.node("server-1").api.as_ref().unwrap().parse()?];
    Ok(join_many(&urls, &token.parse()?, &[name.parse()?]).await?.remove(0))
}

#[tokio::test(flavor = "multi_thread")]
async fn a_name_has_one_key_at_a_time_and_a_token_for_it_may_be_used_again() {
    let cluster = common::start(common::small_config(1)).await;
    let api = Api::of(&cluster, "server-1");
    let job = r#"{"command": ["sleep", "600"], "class": "reserved", "cpu": 0.1}"#;
    api.until(200, "PUT /v1/jobs/web", job).await;
    let pid = common::ready_tasks(&cluster, "web", 1).await[0].pid.unwrap();
    let relay = cluster.node("relay-1").argv.iter().skip_while(|word| *word != "--listen").nth(1);
    let call = async |caller| connect(relay.unwrap(), caller, &[Role::Relay]).await.map(drop);

    let token = join_token(&api, json!({"role": "agent", "name": "host-*"})).await;
    let second = join(&cluster, &token, "host-1").await.unwrap();
    let is_gone = async || fs::metadata(format!("/proc/{pid}")).is_err().then_some(());
    common::eventually("the first machine to stop its task", is_gone).await;
    call(&second).await.unwrap();

    let third = join(&cluster, &token, "host-1").await.unwrap();
    let is_refused =
        async || call(&second).await.err().filter(|it| it.to_string().contains("revoked"));
    common::eventually("the second key to be void", is_refused).await;
    call(&third).await.unwrap();

    api.expect(200, "POST /v1/hosts/host-1/forget", "").await;
    let refusal = join(&cluster, &token, "host-1").await.unwrap_err();
    assert!(refusal.to_string().contains("was revoked"), "{refusal}");
}

#[tokio::test(flavor = "multi_thread")]
async fn an_open_join_token_cannot_take_the_name_of_a_relay() {
    let cluster = hollow_cluster(1, 1).await;
    let token = join_token(&Api::of(&cluster, "server-1"), json!({"role": "relay"})).await;
    let mut impostor = tokio::process::Command::new(common::PROGRAM);
    impostor
        .args(["relay", "--name", "relay-1", "--listen", "127.0.0.1:0", "--join"])
        .arg(cluster.node("server-1").api.as_ref().unwrap())
        .arg("--server")
        .args(cluster.node("server-1").argv.iter().skip_while(|word| *word != "--feed").nth(1))
        .arg("--data-dir")
        .arg(cluster.dir().join("impostor"))
        .env("TAILBOUND_JOIN_TOKEN", token)
        .stderr(fs::File::create(cluster.dir().join("impostor.log")).unwrap());
    let _running = impostor.kill_on_drop(true).spawn().unwrap();
    let log = common::eventually("its answer", async || {
        fs::read_to_string(cluster.dir().join("impostor.log"))
            .ok()
            .filter(|it| it.contains("enrolled"))
    });
    let log = log.await;
    assert!(log.contains("relay/relay-1 is already enrolled"), "{log}");
}
