//! A wait reports no success that a restore or a silence has made untrue.

use std::{
    fs,
    io::{BufRead, BufReader},
    path::PathBuf,
    process::Stdio,
};

use tailbound_devcluster::Cluster;

use crate::{
    common::eventually,
    support::*,
    volume_orders::restore,
    volumes::{order, start, tailbound},
};

async fn back_up(cluster: &Cluster, scratch: &Scratch) -> PathBuf {
    let backup = scratch.path("backup");
    fs::write(&backup, cluster.client().snapshot().await.unwrap()).unwrap();
    backup
}

#[tokio::test(flavor = "multi_thread")]
async fn a_version_that_a_restore_undid_is_not_called_rolled_out() {
    let (mut cluster, scratch) = start(1).await;
    let file = scratch.path("web.toml");
    let job = "name = 'web'\ncommand = ['sleep', '600']\nclass = 'reserved'\ncpu = 0.1";
    fs::write(&file, job).unwrap();
    order(&cluster, &format!("apply {}", file.display()));
    ready_task(&cluster, "web").await;
    let backup = back_up(&cluster, &scratch).await;

    fs::write(&file, format!("{job}\nready = {{ http = '/never' }}")).unwrap();
    let mut apply = cluster.command();
    apply.arg("apply").arg(&file).args(["--wait", "--timeout", "2m"]);
    let mut apply = apply.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(apply.stdout.take().unwrap()).lines();
    assert!(lines.next().unwrap().unwrap().contains("Accepted web version 2"));
    restore(&mut cluster, &backup);
    let output = apply.wait_with_output().unwrap();
    assert_eq!(output.status.code(), Some(3), "{output:?}");
    assert!(String::from_utf8_lossy(&output.stderr).contains("was restored"), "{output:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_host_is_not_drained_while_it_stops_a_task_that_the_backup_lacks() {
    let (mut cluster, scratch) = start(1).await;
    let backup = back_up(&cluster, &scratch).await;
    let script = "trap '' TERM; echo up > $S/up; until [ -e $S/saved ]; do sleep 0.1; done";
    scratch.submit(&cluster, "late", script, "class = 'reserved'\nstop_timeout = '5m'").await;
    let pid = ready_task(&cluster, "late").await.pid.unwrap();
    eventually("its trap", async || scratch.path("up").exists().then_some(())).await;

    restore(&mut cluster, &backup);
    let resume = async || (tailbound(&cluster, "volume resume").0 == 0).then_some(());
    eventually("the host's report", resume).await;
    order(&cluster, "host drain host-1");
    let shown = order(&cluster, "host show host-1");
    assert!(
        is_alive(pid) && shown.contains("draining") && shown.contains("still stopping"),
        "{shown}"
    );
    scratch.touch("saved");
    order(&cluster, "host drain host-1 --wait --timeout 1m");
    until_dead(pid).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn nor_while_it_stops_one_that_was_given_up_in_its_silence() {
    let (cluster, scratch) = start(3).await;
    let script = "trap '' TERM; echo up > $S/up; until [ -e $S/saved ]; do sleep 0.1; done";
    scratch.submit(&cluster, "slow", script, "tasks = 1\nstop_timeout = '5m'").await;
    let task = ready_task(&cluster, "slow").await;
    let (pid, host) = (task.pid.unwrap(), task.host.unwrap().to_string());
    eventually("its trap", async || scratch.path("up").exists().then_some(())).await;

    cluster.pause(&host).unwrap();
    let has_none = async || (cluster.client().host(&host).await.ok()?.tasks == 0).then_some(());
    eventually("its task to be given up", has_none).await;
    order(&cluster, &format!("host drain {host}"));
    cluster.resume(&host).unwrap();
    let told = async || {
        let shown = order(&cluster, &format!("host show {host}"));
        (shown.contains("draining") && shown.contains("still stopping")).then_some(())
    };
    eventually("the host to tell of it", told).await;
    assert!(is_alive(pid));
    scratch.touch("saved");
    order(&cluster, &format!("host drain {host} --wait --timeout 1m"));
    until_dead(pid).await;
}
