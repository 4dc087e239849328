//! Replicas with volumes, through operators' orders, lost disks and restores.

use std::{fs, path::Path, process::Command};

use serde_json::Value;
use tailbound_client::api::{JobState, Task};
use tailbound_devcluster::{Cluster, Config};

use crate::{
    common::{self, eventually, small_config},
    support::*,
};

/// Notes each start in its volume, and any second copy in `$S/twice`. It is slow to stop.
pub const WRITER: &str = "exec 9>>${VOLUME_DATA}/lock; flock -n 9 || echo twice >> $S/twice; \
    echo $(id -u) >> $DIR/starts; trap 'sleep 0.5; exit' TERM; while :; do sleep 0.1; done";
pub const FIELDS: &str = "volumes = ['data']\nenv = { DIR = '${VOLUME_DATA}' }";

pub async fn start(hosts: usize) -> (Cluster, Scratch) {
    let agent_args = vec!["--drain-delay=0s".into()];
    (common::start(Config { agent_args, ..small_config(hosts) }).await, Scratch::new())
}

/// Runs `tailbound` with these words, and returns its exit code and all that it said.
pub fn tailbound(cluster: &Cluster, words: &str) -> (i32, String) {
    let output = cluster.command().args(words.split(' ')).output().unwrap();
    let said = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
    (output.status.code().unwrap(), said)
}

#[track_caller]
pub fn order(cluster: &Cluster, words: &str) -> String {
    let (code, said) = tailbound(cluster, words);
    assert_eq!(code, 0, "{words}: {said}");
    said
}

/// Waits until the job's present folder has seen `count` starts, and returns its path.
pub async fn until_starts(cluster: &Cluster, job: &str, count: usize) -> String {
    eventually(&format!("start {count} of {job}"), async || {
        let list: Value =
            serde_json::from_str(&order(cluster, &format!("volume list {job} --json"))).ok()?;
        let used = list["volumes"].as_array()?.iter().find(|it| it["state"] == "in_use")?;
        let path = used["path"].as_str()?;
        let starts = fs::read_to_string(format!("{path}/data/starts")).ok()?;
        assert!(starts.lines().all(|user| Some(user) == starts.lines().next()), "{starts}");
        (starts.lines().count() == count).then(|| path.to_owned())
    })
    .await
}

pub async fn stop(cluster: &Cluster, job: &str) {
    cluster.client().stop(job).await.unwrap();
    let state = async || cluster.client().job(job).await.unwrap().summary.state;
    eventually("the stop", async || (state().await == JobState::Stopped).then_some(())).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn volumes_follow_a_copy_are_never_made_anew_unasked_and_go_only_when_removed() {
    let (cluster, scratch) = start(2).await;
    scratch.submit(&cluster, "db", WRITER, FIELDS).await;
    let first = until_starts(&cluster, "db", 1).await;
    let home = ready_task(&cluster, "db").await.host.unwrap();
    let other = if home.as_str() == "host-1" { "host-2" } else { "host-1" };
    let (code, said) = tailbound(&cluster, "volume remove db");
    assert!(code == 1 && said.contains("tailbound stop db"), "{said}");
    assert!(tailbound(&cluster, "volume remove bd").1.contains("bd has no volumes"));

    stop(&cluster, "db").await;
    order(&cluster, &format!("volume move db --replica 0 --to {other}"));
    scratch.submit(&cluster, "db", WRITER, FIELDS).await;
    let is_missing =
        |task: &Task| task.reason.as_ref().is_some_and(|it| it.contains("are missing"));
    let reason = task_where(&cluster, "db", is_missing).await.reason.unwrap();
    let second = Path::new(reason.split_once("from ").unwrap().1.split_once(';').unwrap().0);
    fs::create_dir_all(second.parent().unwrap()).unwrap();
    assert!(
        Command::new("cp")
            .arg("-a")
            .arg(&first)
            .arg(second.with_extension("part"))
            .status()
            .unwrap()
            .success()
    );
    fs::rename(second.with_extension("part"), second).unwrap();
    let renamed = until_starts(&cluster, "db", 2).await;
    assert_eq!(Path::new(&renamed).parent(), second.parent());

    order(&cluster, "volume abandon db --replica 0");
    let third = until_starts(&cluster, "db", 1).await;
    assert_eq!(order(&cluster, "volume list").matches("spare").count(), 2);
    order(&cluster, "volume remove db --unused");
    eventually("the spares to go", async || {
        [Path::new(&first), second, Path::new(&renamed)].iter().all(|it| !it.exists()).then_some(())
    })
    .await;

    order(&cluster, "stop db --wait");
    order(&cluster, "volume remove db");
    let is_empty = || order(&cluster, "volume list").starts_with("No volumes");
    eventually("the last to go", async || is_empty().then_some(())).await;
    assert!(!Path::new(&third).exists());
    assert!(scratch.lines("twice").is_empty());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restore_runs_no_replica_twice_leaves_none_dead_and_finds_later_volumes() {
    let (mut cluster, scratch) = start(1).await;
    scratch.submit(&cluster, "db", WRITER, FIELDS).await;
    scratch.submit(&cluster, "crashed", "exec sleep 999", "class = 'reserved'").await;
    until_starts(&cluster, "db", 1).await;
    ready_task(&cluster, "db").await;
    let crashed = ready_task(&cluster, "crashed").await;
    let backup = scratch.path("backup");
    fs::write(&backup, cluster.client().snapshot().await.unwrap()).unwrap();

    order(&cluster, "restart db");
    until_starts(&cluster, "db", 2).await;
    scratch.submit(&cluster, "later", WRITER, FIELDS).await;
    let later = until_starts(&cluster, "later", 1).await;
    kill(crashed.pid.unwrap()).await;
    let restarted = task_where(&cluster, "crashed", |task| task.ready && task.restarts == 1).await;

    cluster.wipe("server-1").unwrap();
    let restored = common::run_offline(
        &cluster,
        "server-1",
        &["--restore", backup.to_str().unwrap(), "--keep-authority"],
    );
    assert!(restored.status.success(), "{restored:?}");
    cluster.restart("server-1").unwrap();
    task_where(&cluster, "crashed", |task| task.pid == restarted.pid).await;
    until_starts(&cluster, "db", 3).await;
    let measured = async || cluster.client().host("host-1").await.ok()?.measurement_age_ms;
    eventually("the host's measurements", measured).await;
    scratch.submit(&cluster, "later", WRITER, FIELDS).await;
    assert_eq!(until_starts(&cluster, "later", 2).await, later);
    assert!(scratch.lines("twice").is_empty());
}
