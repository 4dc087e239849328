//! Nodes that were shut out, and what their old certificates are still good for.

use std::{fs, io, time::Duration};

use serde_json::json;
use tailbound_devcluster::{Cluster, Config};
use tailbound_transport::{Identity, Role, connect};

use crate::{
    common::{self, copy_identity, run_offline},
    hollow_cluster,
    http::Api,
    ranked_servers,
};

pub const JOB: &str = r#"{"command": ["sleep", "600"], "class": "reserved", "cpu": 0.1}"#;

/// Calls the port that `node` was given with `flag`.
async fn call(cluster: &Cluster, caller: &Identity, node: &str, flag: &str) -> io::Result<()> {
    let address = cluster.node(node).argv.iter().skip_while(|word| *word != flag).nth(1).unwrap();
    connect(address, caller, &[Role::Server, Role::Relay]).await.map(drop)
}

pub async fn until_refused(cluster: &Cluster, caller: &Identity, node: &str, flag: &str) {
    common::eventually(&format!("{node} to refuse {}", caller.peer()), async || {
        call(cluster, caller, node, flag)
            .await
            .err()
            .filter(|it| it.to_string().contains("revoked"))
    })
    .await;
}

/// Starts a node afresh, with a new join token for its name.
pub async fn enrol_again(cluster: &mut Cluster, api: &Api, role: Role, name: &str) {
    enrol_with(cluster, api, name, json!({"role": role, "name": name})).await;
}

/// The same with any join token.
pub async fn enrol_with(cluster: &mut Cluster, api: &Api, name: &str, wanted: serde_json::Value) {
    cluster.wipe(name).unwrap();
    let issued = api.until(200, "POST /v1/join-tokens", &wanted.to_string()).await;
    let file = cluster.dir().join("join-tokens").join(name);
    fs::write(file, issued["token"].as_str().unwrap()).unwrap();
    cluster.restart(name).unwrap();
}

async fn logged(cluster: &Cluster, node: &str, text: &str) {
    common::eventually(text, async || cluster.log(node).contains(text).then_some(())).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_forgotten_hosts_certificate_stays_void_when_its_name_returns() {
    let mut cluster = common::start(common::small_config(1)).await;
    let (api, old) =
        (Api::of(&cluster, "server-1"), copy_identity(&cluster, "host-1", Role::Agent));
    call(&cluster, &old, "relay-1", "--listen").await.unwrap();
    api.expect(200, "POST /v1/hosts/host-1/forget", "").await;
    logged(&cluster, "host-1", "remove tls/ from its data folder").await;

    enrol_again(&mut cluster, &api, Role::Agent, "host-1").await;
    cluster.kill("relay-1").unwrap();
    cluster.restart("relay-1").unwrap();
    api.until(200, "PUT /v1/jobs/web", JOB).await;
    common::ready_tasks(&cluster, "web", 1).await;
    let refusal = call(&cluster, &old, "relay-1", "--listen").await.unwrap_err();
    assert!(refusal.to_string().contains("revoked"), "{refusal}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_revoked_relay_is_cut_off_until_it_enrols_with_a_new_token() {
    let mut cluster = common::start(Config { relays: 2, ..common::small_config(1) }).await;
    let (api, old) =
        (Api::of(&cluster, "server-1"), copy_identity(&cluster, "relay-1", Role::Relay));
    call(&cluster, &old, "server-1", "--feed").await.unwrap();
    let revoked = cluster.command().args(["revoke", "relay", "relay-1"]).output().unwrap();
    assert!(revoked.status.success(), "{revoked:?}");
    logged(&cluster, "relay-1", "relay relay-1 was revoked").await;
    until_refused(&cluster, &old, "relay-2", "--listen").await;
    api.until(200, "PUT /v1/jobs/web", JOB).await;
    common::ready_tasks(&cluster, "web", 1).await;

    cluster.kill("relay-2").unwrap();
    cluster.wipe("relay-1").unwrap();
    cluster.restart("relay-1").unwrap();
    logged(&cluster, "relay-1", "the join tokens made until then").await;
    enrol_again(&mut cluster, &api, Role::Relay, "relay-1").await;
    api.until(200, "PUT /v1/jobs/later", JOB).await;
    common::ready_tasks(&cluster, "later", 1).await;
    until_refused(&cluster, &old, "server-1", "--feed").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_removed_leader_is_refused_on_every_port() {
    let cluster = hollow_cluster(3, 1).await;
    let servers = ranked_servers(&cluster).await;
    let (api, old) =
        (Api::of(&cluster, &servers[1]), copy_identity(&cluster, &servers[0], Role::Server));
    let member = json!({"role": "server", "name": servers[0]}).to_string();
    assert_eq!(api.expect(409, "POST /v1/revocations", &member).await["error"]["code"], "in_use");

    api.until(200, &format!("DELETE /v1/cluster/members/{}", servers[0]), "").await;
    for (server, flag) in servers[1..].iter().flat_map(|it| [(it, "--peer"), (it, "--feed")]) {
        until_refused(&cluster, &old, server, flag).await;
    }
    logged(&cluster, &servers[0], "was removed from the cluster").await;
    assert_eq!(Api::of(&cluster, &servers[0]).call("GET /v1/jobs", "").await.status, 503);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_new_authority_voids_every_certificate_and_keeps_the_jobs() {
    let mut cluster = common::start(common::small_config(1)).await;
    let (api, old) =
        (Api::of(&cluster, "server-1"), copy_identity(&cluster, "server-1", Role::Server));
    api.until(200, "PUT /v1/jobs/web", JOB).await;
    let before = common::ready_tasks(&cluster, "web", 1).await.remove(0);
    let mut rescue = cluster.command();
    rescue.args(["server", "--rescue-token", "--data-dir"]).arg(&cluster.node("server-1").data_dir);
    let old_admin = api.token(String::from_utf8(rescue.output().unwrap().stdout).unwrap().trim());
    old_admin.get("/v1/jobs").await;

    cluster.kill("server-1").unwrap();
    let recovered = run_offline(&cluster, "server-1", &["--recover", "--new-authority"]);
    assert!(recovered.status.success(), "{recovered:?}");
    fs::remove_file(cluster.dir().join("join-tokens/server-1")).unwrap();
    cluster.restart("server-1").unwrap();
    api.until(401, "GET /v1/jobs", "").await;
    let admin = fs::read_to_string(cluster.node("server-1").data_dir.join("admin.token")).unwrap();
    let api = api.token(admin.trim());
    enrol_again(&mut cluster, &api, Role::Relay, "relay-1").await;
    enrol_again(&mut cluster, &api, Role::Agent, "host-1").await;
    common::eventually("the job to run again", async || {
        let job = api.get("/v1/jobs/web").await;
        let ready = job["tasks"].as_array()?.iter().filter(|task| task["ready"] == true);
        matches!(Vec::from_iter(ready)[..], [task] if task["pid"] != json!(before.pid))
            .then_some(())
    })
    .await;
    call(&cluster, &old, "server-1", "--peer").await.unwrap_err();
    old_admin.expect(401, "GET /v1/jobs", "").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_waiting_removal_ends_with_its_token_but_not_with_its_client() {
    let cluster = hollow_cluster(5, 1).await;
    let servers = ranked_servers(&cluster).await;
    let (api, old) =
        (Api::of(&cluster, &servers[0]), copy_identity(&cluster, &servers[1], Role::Server));
    let leaked = crate::revoked_before_a_restore::new_admin(&api, "leaked").await;
    let (removal, moment) =
        (format!("DELETE /v1/cluster/members/{}", servers[1]), Duration::from_millis(400));
    let is_member =
        async || api.get("/v1/cluster").await["members"].to_string().contains(&servers[1]);
    // A removal waits for two servers that lack a write.
    let hold_up = async || {
        servers[3..].iter().for_each(|server| cluster.pause(server).unwrap());
        api.until(200, "PUT /v1/secrets/any", r#"{"value": "1"}"#).await;
    };
    let let_go = || servers[3..].iter().for_each(|server| cluster.resume(server).unwrap());

    hold_up().await;
    let (answer, ()) = tokio::join!(leaked.call(&removal, ""), async {
        tokio::time::sleep(moment).await;
        api.header("Idempotency-Key", "once").until(200, "DELETE /v1/tokens/leaked", "").await;
        let_go();
    });
    assert!(answer.status != 200 && is_member().await, "{answer:?}");

    common::eventually("a removal whose client has left", async || {
        if !is_member().await {
            return Some(());
        }
        servers[3..].iter().for_each(|server| cluster.pause(server).unwrap());
        drop(tokio::time::timeout(moment, api.call(&removal, "")).await);
        let_go();
        // This one waits its turn behind it.
        api.call("DELETE /v1/cluster/members/nobody", "").await;
        None
    })
    .await;
    until_refused(&cluster, &old, &servers[0], "--peer").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_server_is_revoked_even_if_the_leader_dies_during_its_removal() {
    let mut cluster = hollow_cluster(5, 1).await;
    let servers = ranked_servers(&cluster).await;
    let (leader, other) = (Api::of(&cluster, &servers[0]), Api::of(&cluster, &servers[2]));
    let old = copy_identity(&cluster, &servers[1], Role::Server);
    cluster.kill(&servers[1]).unwrap();
    let removal = format!("DELETE /v1/cluster/members/{}", servers[1]);
    let logged = async || leader.get("/v1/health").await["last_index"].as_u64().unwrap();
    // The removal, and both steps of the change of members.
    let changed = logged().await + 3;
    let has_left = async { while logged().await < changed {} };
    let remove = async |api: &Api| {
        let is_over = async || matches!(api.call(&removal, "").await.status, 200 | 404);
        common::eventually("the removal", async || is_over().await.then_some(())).await;
    };
    tokio::select! {
        () = has_left => {}
        () = remove(&leader) => {}
    }
    cluster.kill(&servers[0]).unwrap();
    // The change may have been lost with the leader.
    remove(&other).await;
    until_refused(&cluster, &old, &servers[2], "--peer").await;
    assert_eq!(other.get("/v1/cluster").await["unerased"], json!([servers[1]]));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_revocation_that_no_remaining_relay_has_stored_asks_for_a_backup() {
    let cluster = common::start(Config { relays: 2, ..common::small_config(1) }).await;
    for (node, code) in [("relay relay-1", 0), ("relay relay-2", 4), ("gateway front", 4)] {
        let revoked = cluster.command().arg("revoke").args(node.split(' ')).output().unwrap();
        assert_eq!(revoked.status.code(), Some(code), "{node}: {revoked:?}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_long_poll_tells_nothing_from_after_its_token_was_revoked() {
    let cluster = hollow_cluster(1, 1).await;
    let api = Api::of(&cluster, "server-1");
    let former = crate::revoked_before_a_restore::new_admin(&api, "former").await;
    let cursor = api.get("/v1/events?last=1").await["cursor"].clone();
    let line = format!("GET /v1/events?job=web&after={cursor}&wait=30");
    let change = async {
        // The poll must be waiting by then, or it is refused at its start.
        tokio::time::sleep(Duration::from_secs(1)).await;
        api.expect(200, "DELETE /v1/tokens/former", "").await;
        api.expect(200, "PUT /v1/jobs/web", JOB).await;
    };
    let (revoked, kept, ()) = tokio::join!(former.call(&line, ""), api.call(&line, ""), change);
    assert_eq!((revoked.status, kept.status), (401, 200), "{}", revoked.body);
}
