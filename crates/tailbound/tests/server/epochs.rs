//! Which of two restores, or of two states of one cluster, the hosts obey.

use std::{
    fs,
    time::{Duration, Instant},
};

use tailbound_devcluster::{Cluster, Config};

use crate::{
    common::{self, eventually},
    http::Api,
    old_disks::{copy, health_when},
};

const SERVER: &str = "server-1";
const JOB: &str = r#"{"command": ["sleep", "600"], "class": "reserved", "cpu": 0.1}"#;
/// As a clock that is a century fast would give.
const FAR_AHEAD: &str = "5000000000000";

/// A cluster of one host, with a backup.
async fn backed_up() -> Cluster {
    let cluster = common::start(common::small_config(1)).await;
    fs::write(cluster.dir().join("backup"), cluster.client().snapshot().await.unwrap()).unwrap();
    cluster
}

fn restore_afresh(cluster: &mut Cluster, flags: &[&str]) {
    cluster.wipe(SERVER).unwrap();
    let backup = cluster.dir().join("backup");
    let flags = [&["--restore", backup.to_str().unwrap(), "--keep-authority"], flags].concat();
    assert!(common::run_offline(cluster, SERVER, &flags).status.success());
}

async fn start_and_run(cluster: &mut Cluster, job: &str) {
    cluster.restart(SERVER).unwrap();
    Api::of(cluster, SERVER).until(200, &format!("PUT /v1/jobs/{job}"), JOB).await;
    common::ready_tasks(cluster, job, 1).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_second_restore_takes_the_hosts_though_its_clock_is_behind_the_firsts() {
    let mut cluster = backed_up().await;
    restore_afresh(&mut cluster, &["--after-epoch", FAR_AHEAD]);
    start_and_run(&mut cluster, "first").await;
    let measured = async || cluster.client().host("host-1").await.ok()?.measurement_age_ms;
    eventually("the host to report under the first", measured).await;
    // A host tells an epoch's age in whole seconds, and a restore outbids none that may be younger.
    let since = Instant::now();
    let has_followed =
        async || (since.elapsed().as_millis() as u64).checked_sub(measured().await? + 2000);
    eventually("the host to have followed it for two seconds", has_followed).await;

    restore_afresh(&mut cluster, &[]);
    start_and_run(&mut cluster, "second").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restore_does_not_take_the_hosts_from_one_that_was_made_after_it() {
    let mut cluster = backed_up().await;
    let (api, data) = (Api::of(&cluster, SERVER), cluster.node(SERVER).data_dir.clone());
    restore_afresh(&mut cluster, &[]);
    copy(&data, &cluster.dir().join("abandoned"));
    restore_afresh(&mut cluster, &["--after-epoch", FAR_AHEAD]);
    start_and_run(&mut cluster, "wanted").await;

    cluster.wipe(SERVER).unwrap();
    copy(&cluster.dir().join("abandoned"), &data);
    cluster.restart(SERVER).unwrap();
    health_when(&api, "hold", "--after-epoch 5000000000001").await;
    health_when(&api, "later_epoch", "5000000000001").await;
    // It would have begun again by now.
    tokio::time::sleep(Duration::from_secs(2)).await;
    health_when(&api, "later_epoch", "5000000000001").await;
    assert_eq!(api.call("GET /v1/jobs", "").await.status, 503);
    let doctor = cluster.command().arg("doctor").output().unwrap();
    assert!(String::from_utf8_lossy(&doctor.stdout).contains("--after-epoch 5000000000001"));
}

#[tokio::test(flavor = "multi_thread")]
async fn the_end_of_a_restored_log_sorts_after_that_of_the_log_before_it() {
    let mut cluster = backed_up().await;
    let api = Api::of(&cluster, SERVER);
    let mut ends = Vec::new();
    for restarts in [3, 0] {
        restore_afresh(&mut cluster, &[]);
        start_and_run(&mut cluster, "job").await;
        for _ in 0..restarts {
            cluster.kill(SERVER).unwrap();
            cluster.restart(SERVER).unwrap();
            api.until(200, "GET /v1/jobs", "").await;
        }
        ends.push(api.get("/v1/health").await["log_end"].as_str().unwrap().to_owned());
    }
    assert!(ends[0] < ends[1], "{ends:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn the_old_servers_advice_for_undoing_a_restore_takes_back_a_host_that_has_met_it() {
    let mut cluster = common::start(Config { servers: 3, ..common::small_config(1) }).await;
    let old = Api::of(&cluster, "server-2");
    fs::write(cluster.dir().join("backup"), cluster.client().snapshot().await.unwrap()).unwrap();
    old.until(200, "PUT /v1/jobs/wanted", JOB).await;
    old.get("/v1/jobs/wanted").await;
    ["server-2", "server-3"].iter().for_each(|server| cluster.kill(server).unwrap());
    restore_afresh(&mut cluster, &["--servers", "1"]);
    start_and_run(&mut cluster, "mistaken").await;

    cluster.restart("server-2").unwrap();
    health_when(&old, "hold", "stop every server, and run `tailbound server --recover`").await;
    [SERVER, "server-2"].iter().for_each(|server| cluster.kill(server).unwrap());
    let recovered = common::run_offline(&cluster, "server-2", &["--recover", "--servers", "1"]);
    assert!(recovered.status.success(), "{recovered:?}");
    cluster.restart("server-2").unwrap();
    old.until(200, "PUT /v1/jobs/later", JOB).await;
    common::ready_tasks(&cluster, "later", 1).await;
    common::ready_tasks(&cluster, "wanted", 1).await;
}
