//! What a server has shown of the history outlives a power cut. This needs root, a loop device and mkfs.ext4.

use std::{collections::BTreeMap, fs, ops::Range, process::Command, time::Duration};

use tailbound_client::{
    Client, Error,
    api::{LatencyQuery, ReportQuery},
};
use tailbound_devcluster::{Cluster, Config};
use tailbound_transport::clock;

use crate::{
    common::{self, eventually},
    containers::{run, support::Scratch},
    power_cut::Disk,
};

const SERVER: &str = "server-1";

async fn counts(cluster: &Cluster, from: f64) -> Result<BTreeMap<u64, u64>, Error> {
    let query = LatencyQuery { from: Some(from), ..LatencyQuery::default() };
    let windows = cluster.client().latency("web", query).await?;
    Ok(windows.iter().filter(|it| it.count > 0).map(|it| (it.start, it.count)).collect())
}

/// A cluster that measures one service.
async fn measuring(servers: usize) -> Cluster {
    let config = Config { servers, relays: 1, hosts: 0, hollow: 1, ..common::config() };
    let cluster = common::start(config).await;
    let job = "name = 'web'\ncommand = ['serve']\npromise = 'p99 < 25ms at 100 rps'";
    common::submit(&cluster, job).await;
    common::ready_tasks(&cluster, "web", 1).await;
    cluster
}

fn move_to(disk: &Disk, cluster: &mut Cluster, server: &str) {
    let (folder, moved) = (cluster.node(server).data_dir.clone(), disk.root.join("server"));
    cluster.kill(server).unwrap();
    run(Command::new("mv").arg(&folder).arg(&moved));
    std::os::unix::fs::symlink(&moved, &folder).unwrap();
    rustix::fs::syncfs(fs::File::open(&moved).unwrap()).unwrap();
    cluster.restart(server).unwrap();
}

async fn with_server_on(disk: &Disk) -> Cluster {
    let mut cluster = measuring(1).await;
    move_to(disk, &mut cluster, SERVER);
    cluster
}

/// A second from which the history is whole.
async fn first_whole(cluster: &Cluster) -> u64 {
    let from = clock::wall().0 / 1000 + 2;
    until_whole(cluster.client(), from..from + 3).await;
    from
}

/// Waits until each of the `seconds` is covered, and returns their counts.
async fn until_whole(client: &Client, seconds: Range<u64>) -> Vec<u64> {
    let (from, to) = (Some(seconds.start as f64), Some(seconds.end as f64));
    let whole = async || {
        let query = LatencyQuery { from, to, step: Some(1), ..LatencyQuery::default() };
        let windows = client.latency("web", query).await.ok()?;
        let covered = windows.iter().filter(|it| it.coverage == 1.0).map(|it| it.start);
        covered.eq(seconds.clone()).then(|| Vec::from_iter(windows.iter().map(|it| it.count)))
    };
    let counts = eventually("whole seconds", whole).await;
    // A hollow task gets 93% to 100% of its promised rate.
    assert!(counts.iter().all(|count| (92..=100).contains(count)), "{counts:?}");
    counts
}

fn leave_free(disk: &Disk, bytes: u64) {
    let room = rustix::fs::statvfs(&disk.root).unwrap();
    let filler = (room.f_bavail * room.f_frsize - bytes).to_string();
    run(Command::new("fallocate").args(["-l", &filler]).arg(disk.root.join("filler")));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_server_whose_disk_is_full_shows_nothing_that_a_power_cut_takes_back() {
    let scratch = Scratch::new();
    let disk = Disk::of(&scratch, 400 << 20);
    let mut cluster = with_server_on(&disk).await;
    let from = clock::wall().seconds();
    let first = async || counts(&cluster, from).await.ok().filter(|shown| shown.len() > 2);
    let mut shown = eventually("some seconds", first).await;

    // The log still has room, and the history leaves that to it.
    leave_free(&disk, 10 << 20);
    let (full_from, mut refusal) = (clock::wall().seconds(), None);
    while refusal.is_none() && clock::wall().seconds() < full_from + 10.0 {
        match counts(&cluster, from).await {
            Ok(more) => shown = more,
            Err(error) => refusal = Some(error.to_string()),
        }
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
    let report = |provisional| ReportQuery { provisional, ..ReportQuery::default() };
    let settled = cluster.client().report(report(None)).await;
    let provisional = cluster.client().report(report(Some(true))).await;
    let past = LatencyQuery { from: Some(from), to: Some(from + 1.0), ..LatencyQuery::default() };
    let (past, status) =
        (cluster.client().latency("web", past).await, cluster.client().job("web").await);

    for node in Vec::from_iter(cluster.nodes().iter().map(|node| node.name.clone())) {
        cluster.kill(&node).unwrap();
    }
    disk.cut_power();
    let _unless_the_cut_took_it = fs::remove_file(disk.root.join("filler"));
    cluster.restart(SERVER).unwrap();
    let kept = eventually("the history", async || counts(&cluster, from).await.ok()).await;
    shown.retain(|second, count| kept.get(second) < Some(count));
    assert_eq!(shown, BTreeMap::new(), "these were shown, and have fallen");
    assert!(refusal.unwrap().contains("its disk is full or stalled"));
    assert!(matches!(settled, Err(Error::Unavailable(_))), "{settled:?}");
    assert!(provisional.unwrap().provisional.unwrap().contains("its disk is full or stalled"));
    assert!(past.is_ok() && status.is_ok(), "{past:?} {status:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn doctor_fails_for_as_long_as_the_history_has_no_room() {
    let scratch = Scratch::new();
    let disk = Disk::of(&scratch, 400 << 20);
    let cluster = with_server_on(&disk).await;
    let says_so = || {
        let findings = cluster.command().arg("doctor").output().unwrap().stdout;
        let is_it =
            |line: &str| line.starts_with("FAIL") && line.contains("cannot write the latency");
        String::from_utf8_lossy(&findings).lines().any(is_it)
    };
    leave_free(&disk, 26 << 20);
    eventually("the finding", async || says_so().then_some(())).await;
    let serves = || {
        let members = cluster.command().args(["cluster", "members"]).output().unwrap();
        members.status.success()
            && String::from_utf8_lossy(&members.stdout).contains("cannot write the latency")
    };
    eventually("a server that serves all the same", async || (serves() && says_so()).then_some(()))
        .await;
    fs::remove_file(disk.root.join("filler")).unwrap();
    eventually("the finding's end", async || (!says_so()).then_some(())).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_leader_whose_disk_is_full_hands_over_and_copies_what_it_missed_once_it_has_room() {
    let (scratches, servers) =
        ([(); 3].map(|()| Scratch::new()), ["server-1", "server-2", "server-3"]);
    let (disks, mut cluster) =
        (scratches.each_ref().map(|it| Disk::of(it, 400 << 20)), measuring(3).await);
    disks.iter().zip(servers).for_each(|(disk, server)| move_to(disk, &mut cluster, server));
    let (from, full) = (first_whole(&cluster).await, cluster.leader().await.unwrap());
    let disk = &disks[servers.iter().position(|it| *it == full).unwrap()];

    leave_free(disk, 26 << 20);
    let another = async || cluster.leader().await.ok().filter(|it| *it != full);
    let leader = eventually("another leader", another).await;
    let seconds = from..clock::wall().0 / 1000;
    let counts = until_whole(&cluster.client_of(&leader), seconds.clone()).await;

    let third = servers.iter().find(|it| **it != full && **it != leader).unwrap();
    let refusal = cluster.client_of(&leader).remove_member(third).await.unwrap_err().to_string();
    assert!(refusal.contains("too few servers have all of the latency history"), "{refusal}");

    fs::remove_file(disk.root.join("filler")).unwrap();
    assert_eq!(until_whole(&cluster.client_of(&full), seconds).await, counts);
}

#[tokio::test(flavor = "multi_thread")]
async fn every_count_outlasts_each_servers_loss_of_its_history_or_return_to_an_old_copy() {
    let mut cluster = measuring(3).await;
    let (from, scratch) = (first_whole(&cluster).await, Scratch::new());
    let lost = scratch.path("");
    for server in ["server-1", "server-2", "server-3"] {
        let folder = cluster.node(server).data_dir.join("history");
        cluster.kill(server).unwrap();
        fs::rename(&folder, lost.join(server)).unwrap();
        if server == "server-3" {
            fs::rename(lost.join("server-1"), &folder).unwrap();
        }
        cluster.restart(server).unwrap();
        until_whole(&cluster.client_of(server), from..clock::wall().0 / 1000 + 2).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restore_keeps_the_history_that_its_folder_has_from_after_the_backup() {
    let mut cluster = measuring(1).await;
    let backup = cluster.dir().join("backup");
    fs::write(&backup, cluster.client().snapshot().await.unwrap()).unwrap();
    let from = first_whole(&cluster).await;
    let before = until_whole(cluster.client(), from..from + 3).await;

    cluster.signal(SERVER, rustix::process::Signal::TERM).unwrap();
    eventually("the server's end", async || cluster.reap().pop()).await;
    let flags = ["--restore", backup.to_str().unwrap(), "--keep-authority"];
    assert!(common::run_offline(&cluster, SERVER, &flags).status.success());
    cluster.restart(SERVER).unwrap();
    assert_eq!(until_whole(cluster.client(), from..from + 3).await, before);
    let now = clock::wall().seconds();
    let later = async || counts(&cluster, now).await.ok().filter(|shown| shown.len() > 2);
    eventually("later seconds", later).await;
}
