//! Servers that start on an old disk, on a copy of a disk, or at other addresses.

use std::{fs, path::Path, process::Command};

use serde_json::Value;
use tailbound_devcluster::Cluster;

use crate::{
    common::{self, hold_a_port},
    hollow_cluster,
    http::{Api, SERVICE},
    job_names,
    membership::wait_for_voters,
    rehearsal::Spare,
    witnesses::power_off,
};

const SERVERS: [&str; 3] = ["server-1", "server-2", "server-3"];

pub fn copy(from: &Path, to: &Path) {
    fs::create_dir_all(to.parent().unwrap()).unwrap();
    assert!(Command::new("cp").arg("-aT").args([from, to]).status().unwrap().success());
}

pub fn set_flag(cluster: &mut Cluster, server: &str, flag: &str, value: String) {
    let argv = cluster.argv_mut(server);
    let position = argv.iter().position(|word| word == flag).unwrap();
    argv[position + 1] = value;
}

pub async fn health_when(api: &Api, field: &str, text: &str) -> Value {
    common::eventually(&format!("{text:?} in {field}"), async || {
        let health = api.call("GET /v1/health", "").await.body;
        health[field].to_string().contains(text).then_some(health)
    })
    .await
}

/// Three stopped servers that hold the job `kept`, with the founder's log as it was before it had company.
async fn rolled_back_founder() -> Cluster {
    let mut cluster = hollow_cluster(3, 1).await;
    let (founder, log) = (Api::of(&cluster, SERVERS[0]), cluster.node(SERVERS[0]).data_dir.clone());
    // The harness has let the others join by now, so the founder is left alone by a recovery.
    SERVERS.iter().for_each(|server| cluster.kill(server).unwrap());
    assert!(
        common::run_offline(&cluster, SERVERS[0], &["--recover", "--servers", "1"])
            .status
            .success()
    );
    copy(&log, &cluster.dir().join("old"));
    SERVERS[1..].iter().for_each(|server| cluster.wipe(server).unwrap());
    SERVERS.iter().for_each(|server| cluster.restart(server).unwrap());
    wait_for_voters(&founder, 3).await;
    founder.until(200, "PUT /v1/jobs/kept", SERVICE).await;
    for server in SERVERS {
        assert_eq!(job_names(&Api::of(&cluster, server)).await, ["kept"]);
    }
    SERVERS.iter().for_each(|server| power_off(&mut cluster, server));
    cluster.wipe(SERVERS[0]).unwrap();
    copy(&cluster.dir().join("old"), &log);
    cluster
}

#[tokio::test(flavor = "multi_thread")]
async fn what_a_server_acknowledged_alone_on_an_old_disk_is_kept_aside_and_reported() {
    let mut cluster = rolled_back_founder().await;
    let founder = Api::of(&cluster, SERVERS[0]);
    // With its only witness away, nothing tells it that its disk is old.
    cluster.kill("relay-1").unwrap();
    cluster.restart(SERVERS[0]).unwrap();
    let admin = fs::read_to_string(cluster.node(SERVERS[0]).data_dir.join("admin.token")).unwrap();
    founder.token(admin.trim()).until(200, "POST /v1/cluster/resume-tokens", "").await;
    founder.until(200, "PUT /v1/secrets/alone", r#"{"value": "x"}"#).await;

    SERVERS[1..].iter().for_each(|server| cluster.restart(server).unwrap());
    health_when(&founder, "forks", "forked").await;
    cluster.restart("relay-1").unwrap();
    let health = health_when(&founder, "forks", "forked").await;
    for server in SERVERS {
        assert_eq!(job_names(&Api::of(&cluster, server)).await, ["kept"]);
    }
    let fork = health["forks"][0].as_str().unwrap();
    let names_it = async || {
        let report = cluster.command().arg("doctor").output().unwrap().stdout;
        String::from_utf8_lossy(&report).contains(fork).then_some(())
    };
    common::eventually("the doctor to name the folder", names_it).await;

    let mut reader = Spare::new(&cluster, "reader");
    assert!(reader.run(&["--restore", fork, "--rehearse"]).status.success());
    let secrets = reader.start(&cluster).until(200, "GET /v1/secrets", "").await;
    assert_eq!(secrets["secrets"][0]["name"], "alone");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_founder_waits_for_the_servers_that_its_settings_name() {
    let mut cluster = hollow_cluster(1, 1).await;
    let (founder, other) = (Api::of(&cluster, SERVERS[0]), hold_a_port());
    let other = format!("http://{}", other.local_addr().unwrap());
    cluster.kill(SERVERS[0]).unwrap();
    set_flag(&mut cluster, SERVERS[0], "--join", other.clone());
    cluster.restart(SERVERS[0]).unwrap();
    health_when(&founder, "hold", &other).await;
    assert_eq!(founder.call("PUT /v1/jobs/alone", SERVICE).await.status, 503);

    // Its own address, however it is spelt, names no other server.
    let own = cluster.node(SERVERS[0]).api.clone().unwrap().replace("127.0.0.1", "localhost");
    cluster.kill(SERVERS[0]).unwrap();
    set_flag(&mut cluster, SERVERS[0], "--join", own);
    cluster.restart(SERVERS[0]).unwrap();
    founder.until(200, "PUT /v1/jobs/alone", SERVICE).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_copy_of_the_only_server_takes_no_part_even_after_the_original_has_stopped() {
    for original_answers in [true, false] {
        let mut cluster = hollow_cluster(1, 1).await;
        let mut twin = Spare::new(&cluster, "twin").named(SERVERS[0]);
        cluster.pause(SERVERS[0]).unwrap();
        copy(&cluster.node(SERVERS[0]).data_dir, &twin.dir);
        if !original_answers {
            health_when(&twin.start(&cluster), "leader", SERVERS[0]).await;
        }
        cluster.resume(SERVERS[0]).unwrap();
        Api::of(&cluster, SERVERS[0]).until(200, "PUT /v1/jobs/later", SERVICE).await;
        let api = if original_answers { twin.start(&cluster) } else { twin.api(&cluster) };
        health_when(&api, "hold", "is a copy").await;

        cluster.kill(SERVERS[0]).unwrap();
        health_when(&twin.start(&cluster), "hold", "is a copy").await;
        assert_eq!(api.call("PUT /v1/jobs/split", SERVICE).await.status, 503);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn servers_that_all_return_at_new_peer_addresses_find_each_other() {
    let mut cluster = hollow_cluster(3, 1).await;
    let api = Api::of(&cluster, SERVERS[0]);
    api.expect(200, "PUT /v1/jobs/kept", SERVICE).await;
    SERVERS.iter().for_each(|server| cluster.kill(server).unwrap());
    let ports = SERVERS.map(|_| hold_a_port());
    for (server, port) in SERVERS.iter().zip(&ports) {
        set_flag(&mut cluster, server, "--peer", port.local_addr().unwrap().to_string());
        cluster.restart(server).unwrap();
    }
    assert_eq!(job_names(&api).await, ["kept"]);
}
