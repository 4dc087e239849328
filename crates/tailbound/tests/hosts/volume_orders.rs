//! A replica keeps its latest data through moves, removals and restores that know of neither.

use std::{fs, path::Path, process::Command};

use tailbound_client::api::Task;
use tailbound_devcluster::Cluster;

use crate::{
    common::{self, eventually},
    support::*,
    volumes::{FIELDS, WRITER, order, start, stop, tailbound, until_starts},
};

/// The host that `db` runs on, and the other.
async fn hosts(cluster: &Cluster) -> [&'static str; 2] {
    let home = ready_task(cluster, "db").await.host.unwrap();
    if home.as_str() == "host-1" { ["host-1", "host-2"] } else { ["host-2", "host-1"] }
}

/// Gives each host a volume of another job, and returns the folders in which they keep them.
async fn parents(cluster: &Cluster, scratch: &Scratch, hosts: [&str; 2]) -> Vec<String> {
    let mut parents = Vec::new();
    for host in hosts {
        let fields = format!("{FIELDS}\nrequire = {{ host = '{host}' }}");
        scratch.submit(cluster, host, WRITER, &fields).await;
        let folder = until_starts(cluster, host, 1).await;
        parents.push(Path::new(&folder).parent().unwrap().display().to_string());
    }
    parents
}

/// The manual's steps, but for the last.
async fn take_along(cluster: &Cluster, folder: &str, (host, parent): (&str, &str)) {
    stop(cluster, "db").await;
    assert!(Command::new("cp").args(["-a", folder, parent]).status().unwrap().success());
    order(cluster, &format!("volume move db --replica 0 --to {host}"));
}

fn restore(cluster: &mut Cluster, backup: &Path) {
    cluster.wipe("server-1").unwrap();
    let restored =
        common::run_offline(cluster, "server-1", &["--restore", backup.to_str().unwrap()]);
    assert!(restored.status.success(), "{restored:?}");
    cluster.restart("server-1").unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_replica_that_is_moved_away_and_back_has_only_its_latest_files() {
    let (cluster, scratch) = start(2).await;
    scratch.submit(&cluster, "db", WRITER, FIELDS).await;
    let first = until_starts(&cluster, "db", 1).await;
    let hosts = hosts(&cluster).await;
    let parents = parents(&cluster, &scratch, hosts).await;
    fs::write(format!("{first}/data/deleted"), "").unwrap();

    take_along(&cluster, &first, (hosts[1], &parents[1])).await;
    scratch.submit(&cluster, "db", WRITER, FIELDS).await;
    let second = until_starts(&cluster, "db", 2).await;
    fs::remove_file(format!("{second}/data/deleted")).unwrap();

    take_along(&cluster, &second, (hosts[0], &parents[0])).await;
    order(&cluster, "volume remove db --unused");
    scratch.submit(&cluster, "db", WRITER, FIELDS).await;
    let third = until_starts(&cluster, "db", 3).await;
    assert!(!Path::new(&third).join("data/deleted").exists());
    let is_tidy = || order(&cluster, "volume list db").lines().count() == 2;
    eventually("the spares to go", async || is_tidy().then_some(())).await;
    assert!(!Path::new(&first).exists() && !Path::new(&second).exists());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_replica_does_not_start_on_a_copy_that_broke_off() {
    let (cluster, scratch) = start(2).await;
    scratch.submit(&cluster, "db", WRITER, FIELDS).await;
    let first = until_starts(&cluster, "db", 1).await;
    let hosts = hosts(&cluster).await;
    let parents = parents(&cluster, &scratch, hosts).await;
    take_along(&cluster, &first, (hosts[1], &parents[1])).await;
    let copy = Path::new(&parents[1]).join(Path::new(&first).file_name().unwrap());
    fs::remove_file(copy.join("data/starts")).unwrap();
    scratch.submit(&cluster, "db", WRITER, FIELDS).await;
    task_where(&cluster, "db", |task| {
        assert!(!task.ready, "it was started");
        task.reason.as_ref().is_some_and(|it| it.contains("are missing"))
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn after_a_restore_a_moved_replica_waits_for_its_host_and_starts_on_its_latest_data() {
    let (mut cluster, scratch) = start(2).await;
    scratch.submit(&cluster, "db", WRITER, FIELDS).await;
    let first = until_starts(&cluster, "db", 1).await;
    let hosts = hosts(&cluster).await;
    let parents = parents(&cluster, &scratch, hosts).await;
    let backup = scratch.path("backup");
    fs::write(&backup, cluster.client().snapshot().await.unwrap()).unwrap();
    take_along(&cluster, &first, (hosts[1], &parents[1])).await;
    scratch.submit(&cluster, "db", WRITER, FIELDS).await;
    let second = until_starts(&cluster, "db", 2).await;
    stop(&cluster, "db").await;

    cluster.kill(hosts[1]).unwrap();
    restore(&mut cluster, &backup);
    let is_held = |task: &Task| task.reason.as_ref().is_some_and(|it| it.contains("volume resume"));
    task_where(&cluster, "db", is_held).await;
    let (code, said) = tailbound(&cluster, "volume resume");
    assert!(code == 1 && said.contains(hosts[1]), "{said}");

    cluster.restart(hosts[1]).unwrap();
    let resume = async || (tailbound(&cluster, "volume resume").0 == 0).then_some(());
    eventually("every host's report", resume).await;
    assert_eq!(until_starts(&cluster, "db", 3).await, second);
    assert_eq!(fs::read_to_string(format!("{first}/data/starts")).unwrap().lines().count(), 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn after_a_restore_a_job_has_not_stopped_while_a_process_that_the_backup_lacks_lives() {
    let (mut cluster, scratch) = start(1).await;
    let script = "echo >> $DIR/starts; trap 'while [ -e $S/slow ]; do sleep 0.1; done; exit' TERM; \
        while :; do sleep 0.1; done";
    scratch.submit(&cluster, "db", script, &format!("{FIELDS}\nstop_timeout = '10m'")).await;
    until_starts(&cluster, "db", 1).await;
    let backup = scratch.path("backup");
    fs::write(&backup, cluster.client().snapshot().await.unwrap()).unwrap();
    order(&cluster, "restart db --wait");
    until_starts(&cluster, "db", 2).await;
    let process = ready_task(&cluster, "db").await.pid.unwrap();
    scratch.touch("slow");

    restore(&mut cluster, &backup);
    let resume = async || (tailbound(&cluster, "volume resume").0 == 0).then_some(());
    eventually("the host's report", resume).await;
    let (code, said) = tailbound(&cluster, "stop db --wait --timeout 3s");
    assert!(code == 3 && is_alive(process), "{said}");
    let (code, said) = tailbound(&cluster, "volume abandon db --replica 0");
    assert!(code == 1 && said.contains("from before the restore"), "{said}");

    fs::remove_file(scratch.path("slow")).unwrap();
    stop(&cluster, "db").await;
    let remove = async || (tailbound(&cluster, "volume remove db").0 == 0).then_some(());
    eventually("the removal", remove).await;
}
