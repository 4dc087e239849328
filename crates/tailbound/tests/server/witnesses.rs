//! Servers that have all restarted, and what their relays and hosts have seen.

use std::{
    fs,
    time::{Duration, Instant},
};

use tailbound_devcluster::{Cluster, Config};
use tailbound_gate::Mark;

use crate::{
    common, hollow_cluster,
    http::{Api, SERVICE},
    job_names,
    old_disks::{copy, health_when},
    revoked_before_a_restore::new_admin,
};

const SERVER: &str = "server-1";
const JOB: &str = r#"{"command": ["sleep", "600"], "class": "reserved", "cpu": 0.1}"#;
const SECRET: &str = r#"{"value": "x"}"#;

/// Stops `node`, and copies its folder.
fn keep(cluster: &mut Cluster, node: &str, name: &str) {
    cluster.kill(node).unwrap();
    copy(&cluster.node(node).data_dir, &cluster.dir().join(name).join(node));
}

/// Stops `node`, and gives it that copy.
fn put_back(cluster: &mut Cluster, node: &str, name: &str) {
    cluster.wipe(node).unwrap();
    copy(&cluster.dir().join(name).join(node), &cluster.node(node).data_dir);
}

/// Stops `server`, and leaves it a machine that remembers nothing.
pub fn power_off(cluster: &mut Cluster, server: &str) {
    let open = fs::read_dir(format!("/proc/{}/fd", cluster.node(server).pid)).unwrap();
    let mut open = open.filter_map(|it| fs::read_link(it.ok()?.path()).ok());
    let memory = open.find(|it| it.starts_with("/dev/shm")).unwrap();
    cluster.kill(server).unwrap();
    fs::remove_file(memory).unwrap();
}

/// Longer than servers give their relays before they go by their machines' memories.
async fn refuses_for_a_while(api: &Api) {
    let until = Instant::now() + Duration::from_secs(8);
    while Instant::now() < until {
        assert_eq!(api.call("PUT /v1/secrets/forked", SECRET).await.status, 503);
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
}

fn stored_mark(cluster: &Cluster) -> Option<Mark> {
    let bytes = fs::read(cluster.node("relay-1").data_dir.join("tls/witnessed")).ok()?;
    tailbound_codec::decode(&bytes).ok()
}

/// Waits until the log has an entry that witnesses can be told of.
async fn witnessed(cluster: &Cluster) -> Api {
    common::eventually("the relay to store a mark", async || stored_mark(cluster)).await;
    Api::of(cluster, SERVER)
}

#[tokio::test(flavor = "multi_thread")]
async fn servers_that_are_all_on_old_disks_serve_nothing_until_one_is_recovered() {
    for count in [1, 3] {
        let mut cluster = hollow_cluster(count, 1).await;
        let servers = Vec::from_iter((1..=count).map(|number| format!("server-{number}")));
        let api = witnessed(&cluster).await;
        servers.iter().for_each(|server| keep(&mut cluster, server, "old"));
        servers.iter().for_each(|server| cluster.restart(server).unwrap());
        let lost = api.until(200, "PUT /v1/jobs/lost", SERVICE).await["index"].as_u64().unwrap();
        let has_it = async || stored_mark(&cluster).filter(|mark| mark.index >= lost);
        common::eventually("the relay to store a later mark", has_it).await;

        cluster.kill("relay-1").unwrap();
        servers.iter().for_each(|server| power_off(&mut cluster, server));
        servers.iter().for_each(|server| put_back(&mut cluster, server, "old"));
        servers.iter().for_each(|server| cluster.restart(server).unwrap());
        health_when(&api, "hold", "must hear from relay/relay-1").await;
        refuses_for_a_while(&api).await;
        cluster.restart("relay-1").unwrap();
        health_when(&api, "hold", "disk is old").await;
        assert_eq!(api.call("PUT /v1/secrets/forked", SECRET).await.status, 503);
        assert_eq!(api.call("GET /v1/jobs/lost", "").await.status, 503);
        assert!(!cluster.command().arg("doctor").output().unwrap().status.success());

        servers.iter().for_each(|server| cluster.kill(server).unwrap());
        let recovered = common::run_offline(&cluster, SERVER, &["--recover", "--servers", "1"]);
        assert!(recovered.status.success(), "{recovered:?}");
        cluster.restart(SERVER).unwrap();
        assert_eq!(job_names(&api).await, [""; 0]);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_host_keeps_its_tasks_from_a_fork_that_has_passed_the_real_log() {
    let mut cluster = common::start(common::small_config(1)).await;
    let api = witnessed(&cluster).await;
    for node in [SERVER, "relay-1"] {
        keep(&mut cluster, node, "old");
    }
    [SERVER, "relay-1"].iter().for_each(|node| cluster.restart(node).unwrap());
    let real = api.until(200, "PUT /v1/jobs/kept", JOB).await["index"].as_u64().unwrap();
    let before = common::ready_tasks(&cluster, "kept", 1).await.remove(0);
    power_off(&mut cluster, SERVER);
    keep(&mut cluster, SERVER, "whole");
    cluster.kill("host-1").unwrap();

    // With the machine rebooted, the relay rolled back too and the host away, nothing can tell.
    [SERVER, "relay-1"].iter().for_each(|node| put_back(&mut cluster, node, "old"));
    [SERVER, "relay-1"].iter().for_each(|node| cluster.restart(node).unwrap());
    while api.until(200, "PUT /v1/secrets/filler", SECRET).await["index"].as_u64() < Some(real + 20)
    {
    }
    cluster.restart("host-1").unwrap();
    health_when(&api, "hold", "agent/host-1 has seen").await;
    assert_eq!(api.call("PUT /v1/jobs/kept", JOB).await.status, 503);

    // The relay has met the fork, so it must forget that.
    put_back(&mut cluster, SERVER, "whole");
    put_back(&mut cluster, "relay-1", "old");
    [SERVER, "relay-1"].iter().for_each(|node| cluster.restart(node).unwrap());
    api.until(200, "PUT /v1/jobs/later", JOB).await;
    common::ready_tasks(&cluster, "later", 1).await;
    assert_eq!(common::ready_tasks(&cluster, "kept", 1).await[0].pid, before.pid);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_relay_that_is_gone_or_makes_up_a_mark_does_not_stop_a_restarted_server() {
    let config = Config { servers: 1, relays: 2, hosts: 0, hollow: 2, ..common::config() };
    let mut cluster = common::start(config).await;
    let api = witnessed(&cluster).await;
    [SERVER, "relay-1", "relay-2"].iter().for_each(|node| cluster.kill(node).unwrap());
    let made_up = Mark { index: 1_000_000, ..stored_mark(&cluster).unwrap() };
    let file = cluster.node("relay-1").data_dir.join("tls/witnessed");
    fs::write(file, tailbound_codec::encode(&made_up)).unwrap();
    [SERVER, "relay-1"].iter().for_each(|node| cluster.restart(node).unwrap());
    api.until(200, "PUT /v1/secrets/with-one-relay", SECRET).await;

    cluster.kill("relay-1").unwrap();
    power_off(&mut cluster, SERVER);
    cluster.restart(SERVER).unwrap();
    for relay in ["relay-1", "relay-2"] {
        health_when(&api, "hold", &format!("tailbound revoke relay {relay}")).await;
        let body = format!(r#"{{"role": "relay", "name": "{relay}"}}"#);
        assert_eq!(api.until(200, "POST /v1/revocations", &body).await["needs_backup"], true);
    }
    api.until(200, "PUT /v1/secrets/with-none", SECRET).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn servers_that_restart_on_their_own_disks_serve_though_their_only_relay_is_dead() {
    for count in [1, 3] {
        let mut cluster = hollow_cluster(count, 1).await;
        let servers = Vec::from_iter((1..=count).map(|number| format!("server-{number}")));
        let api = witnessed(&cluster).await;
        api.until(200, "PUT /v1/jobs/web", SERVICE).await;
        cluster.kill("relay-1").unwrap();
        servers.iter().for_each(|server| cluster.kill(server).unwrap());
        servers.iter().for_each(|server| cluster.restart(server).unwrap());
        api.until(200, "PUT /v1/secrets/later", SECRET).await;
        assert_eq!(job_names(&api).await, ["web"]);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_token_that_was_revoked_gets_nothing_from_an_old_disk_on_any_route() {
    let mut cluster = hollow_cluster(1, 1).await;
    let api = witnessed(&cluster).await;
    let former = new_admin(&api, "former").await;
    keep(&mut cluster, SERVER, "old");
    cluster.restart(SERVER).unwrap();
    assert_ne!(api.until(200, "DELETE /v1/tokens/former", "").await["needs_backup"], true);
    put_back(&mut cluster, SERVER, "old");
    cluster.restart(SERVER).unwrap();
    health_when(&api, "hold", "disk is old").await;
    for role in ["server", "relay", "agent", "gateway"] {
        let wanted = format!(r#"{{"role": "{role}", "name": "new"}}"#);
        assert_eq!(former.call("POST /v1/join-tokens", &wanted).await.status, 503);
    }
    former.until(401, "GET /metrics", "").await;
    assert_eq!(api.call("GET /metrics", "").await.status, 200);
}

#[tokio::test(flavor = "multi_thread")]
async fn servers_whose_machines_remember_writes_that_no_relay_saw_do_not_serve_old_disks() {
    for count in [1, 3] {
        let mut cluster = hollow_cluster(count, 1).await;
        let servers = Vec::from_iter((1..=count).map(|number| format!("server-{number}")));
        let api = witnessed(&cluster).await;
        cluster.kill("relay-1").unwrap();
        for name in ["old", "latest"] {
            api.until(200, &format!("PUT /v1/secrets/{name}"), SECRET).await;
            for server in &servers {
                Api::of(&cluster, server).until(200, "GET /v1/secrets", "").await;
            }
            servers.iter().for_each(|server| keep(&mut cluster, server, name));
            servers.iter().for_each(|server| put_back(&mut cluster, server, "old"));
            servers.iter().for_each(|server| cluster.restart(server).unwrap());
        }
        cluster.restart("relay-1").unwrap();
        health_when(&api, "hold", "this machine").await;
        refuses_for_a_while(&api).await;

        servers.iter().for_each(|server| put_back(&mut cluster, server, "latest"));
        servers.iter().for_each(|server| cluster.restart(server).unwrap());
        api.until(200, "DELETE /v1/secrets/latest", "").await;
    }
}
