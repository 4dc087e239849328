//! A server whose wall clock is wrong, with no relay to tell it the time. It needs libfaketime.

use std::{env::consts::ARCH, fs};

use rustix::process::Signal;
use tailbound_devcluster::Cluster;
use tailbound_transport::clock;

use crate::{common::eventually, hollow_cluster, http::Api, ranked_servers};

fn restart_with_clock(cluster: &mut Cluster, server: &str, offset: &str) {
    let library = format!("/usr/lib/{ARCH}-linux-gnu/faketime/libfaketimeMT.so.1");
    assert!(fs::exists(&library).unwrap(), "install libfaketime");
    let script = cluster.dir().join(format!("clock{offset}"));
    cluster.kill(server).unwrap();
    let (program, mut words) =
        (crate::common::PROGRAM, ["/bin/sh".into(), script.display().to_string()]);
    let settings =
        "FAKETIME_DONT_FAKE_MONOTONIC=1 FAKETIME_FORCE_MONOTONIC_FIX=0 FAKETIME_DISABLE_SHM=1";
    let text =
        format!("LD_PRELOAD={library} FAKETIME={offset} {settings} exec '{program}' server \"$@\"");
    fs::write(&script, text).unwrap();
    cluster.argv_mut(server)[..2].swap_with_slice(&mut words);
    cluster.restart(server).unwrap();
    cluster.argv_mut(server)[..2].swap_with_slice(&mut words);
    // Any restart writes down the real command line, by which the janitor finds the server.
    let hollow = cluster.nodes().iter().find(|it| it.name.starts_with("hollow")).unwrap();
    cluster.restart(&hollow.name.clone()).unwrap();
}

/// Waits until every server answers, and gives their names, the leader's first.
async fn serving(cluster: &Cluster) -> Vec<String> {
    for server in ["server-1", "server-2", "server-3"] {
        Api::of(cluster, server).until(200, "GET /v1/jobs", "").await;
    }
    ranked_servers(cluster).await
}

/// A leader that is asked to stop hands over to the server with the longest log, so the third misses a write.
async fn hand_lead_to(cluster: &mut Cluster, heir: &str) {
    let servers = serving(cluster).await;
    let (leader, third) = (&servers[0], servers.iter().rfind(|it| *it != heir).unwrap());
    if leader != heir {
        cluster.pause(third).unwrap();
        Api::of(cluster, leader).until(200, "PUT /v1/secrets/missed", r#"{"value": "1"}"#).await;
        cluster.signal(leader, Signal::TERM).unwrap();
        let has_ended = async || cluster.reap().into_iter().find(|(it, _)| it.name == *leader);
        eventually("the leader to stop", has_ended).await;
        cluster.resume(third).unwrap();
        Api::of(cluster, heir).until(200, "GET /v1/jobs", "").await;
        cluster.restart(leader).unwrap();
    }
    assert_eq!(serving(cluster).await[0], heir);
}

#[tokio::test(flavor = "multi_thread")]
async fn the_only_server_goes_by_its_relays_clock_when_its_own_has_leapt() {
    let mut cluster = hollow_cluster(1, 1).await;
    let api = Api::of(&cluster, "server-1");
    let mut tokens = Vec::new();
    for (name, ttl) in [("brief", 1), ("good", 900)] {
        let wanted = format!(r#"{{"name": "{name}", "role": "admin", "ttl_seconds": {ttl}}}"#);
        let issued =
            api.header("Idempotency-Key", name).until(200, "POST /v1/tokens", &wanted).await;
        tokens.push(api.token(issued["token"].as_str().unwrap()));
    }
    tokens[0].until(401, "GET /v1/jobs", "").await;
    for offset in ["+1h", "-1h"] {
        restart_with_clock(&mut cluster, "server-1", offset);
        tokens[1].until(200, "GET /v1/jobs", "").await;
        tokens[0].until(401, "GET /v1/jobs", "").await;
    }

    // A relay that comes after the server's first wait for clocks is heard all the same.
    cluster.kill("relay-1").unwrap();
    restart_with_clock(&mut cluster, "server-1", "-1h");
    tokens[1].until(503, "GET /v1/jobs", "").await;
    tokio::time::sleep(std::time::Duration::from_secs(4)).await;
    cluster.restart("relay-1").unwrap();
    let answer =
        async || Some(tokens[0].call("GET /v1/jobs", "").await.status).filter(|it| *it != 503);
    assert_eq!(eventually("an answer", answer).await, 401);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restarted_server_whose_clock_is_behind_takes_no_expired_token() {
    let mut cluster = hollow_cluster(3, 1).await;
    let api = Api::of(&cluster, "server-2");
    let wanted = r#"{"name": "brief", "role": "admin", "ttl_seconds": 1}"#;
    let issued = api.header("Idempotency-Key", "once").until(200, "POST /v1/tokens", wanted).await;
    let brief = api.token(issued["token"].as_str().unwrap());
    brief.until(401, "GET /v1/jobs", "").await;
    cluster.kill("relay-1").unwrap();
    restart_with_clock(&mut cluster, "server-2", "-1h");
    api.until(200, "GET /v1/jobs", "").await;
    brief.expect(401, "GET /v1/jobs", "").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restarted_leader_whose_clock_is_ahead_stamps_entries_with_the_others_time() {
    let mut cluster = hollow_cluster(3, 1).await;
    let api = Api::of(&cluster, "server-2");
    api.until(200, "PUT /v1/jobs/web", r#"{"command": ["x"], "class": "reserved", "cpu": 1}"#)
        .await;
    let wanted = r#"{"name": "good", "role": "admin", "ttl_seconds": 900}"#;
    let issued = api.header("Idempotency-Key", "once").until(200, "POST /v1/tokens", wanted).await;
    let good = issued["token"].as_str().unwrap();
    cluster.kill("relay-1").unwrap();
    restart_with_clock(&mut cluster, "server-2", "+1h");
    let status = eventually("an answer", async || {
        Some(api.token(good).call("GET /v1/jobs", "").await.status)
            .filter(|it| (200..500).contains(it))
    });
    assert_eq!(status.await, 200);
    hand_lead_to(&mut cluster, "server-2").await;
    api.until(200, "PUT /v1/secrets/any", r#"{"value": "1"}"#).await;
    let usage = api.get("/v1/usage").await;
    assert!(usage["teams"][0]["committed_core_hours"].as_f64().unwrap() < 0.5, "{usage}");
    for event in api.get("/v1/events").await["events"].as_array().unwrap() {
        assert!(event["time"].as_f64().unwrap() < clock::wall().seconds() + 60.0, "{event}");
    }
}
