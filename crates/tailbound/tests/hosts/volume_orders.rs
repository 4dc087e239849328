//! A replica keeps its latest data through moves, removals and restores that know of neither.

use std::{
    fs,
    path::{Path, PathBuf},
    process::Command,
};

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

async fn back_up(cluster: &Cluster, scratch: &Scratch) -> PathBuf {
    let backup = scratch.path("backup");
    fs::write(&backup, cluster.client().snapshot().await.unwrap()).unwrap();
    backup
}

pub fn restore(cluster: &mut Cluster, backup: &Path) {
    cluster.wipe("server-1").unwrap();
    let restored = common::run_offline(
        cluster,
        "server-1",
        &["--restore", backup.to_str().unwrap(), "--keep-authority"],
    );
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
async fn a_replica_goes_back_to_a_spare_only_when_that_has_all_its_files() {
    let (cluster, scratch) = start(2).await;
    scratch.submit(&cluster, "db", WRITER, FIELDS).await;
    let first = until_starts(&cluster, "db", 1).await;
    let hosts = hosts(&cluster).await;
    let parent = parents(&cluster, &scratch, hosts).await.remove(1);
    take_along(&cluster, &first, (hosts[1], &parent)).await;
    scratch.submit(&cluster, "db", WRITER, FIELDS).await;
    until_starts(&cluster, "db", 2).await;
    stop(&cluster, "db").await;

    let (file, away) = (format!("{first}/data/starts"), format!("{first}/away"));
    fs::rename(&file, &away).unwrap();
    let copy = first.rsplit('.').next().unwrap();
    order(&cluster, &format!("volume move db --replica 0 --to {} --copy {copy}", hosts[0]));
    scratch.submit(&cluster, "db", WRITER, FIELDS).await;
    until_refused(&cluster, "are missing from").await;
    fs::rename(&away, &file).unwrap();
    assert_eq!(ready_task(&cluster, "db").await.host.unwrap().as_str(), hosts[0]);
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
    until_refused(&cluster, "data has 1 files of 0 bytes here, and has 2 files").await;
}

/// A disk snapshot keeps inodes, and so does a rename.
#[tokio::test(flavor = "multi_thread")]
async fn a_stale_copy_is_refused_though_it_has_the_originals_inodes() {
    let (cluster, scratch) = start(2).await;
    scratch.submit(&cluster, "db", WRITER, FIELDS).await;
    let first = until_starts(&cluster, "db", 1).await;
    let hosts = hosts(&cluster).await;
    let parent = parents(&cluster, &scratch, hosts).await.remove(1);
    take_along(&cluster, &first, (hosts[1], &parent)).await;
    let copy = Path::new(&parent).join(Path::new(&first).file_name().unwrap());
    fs::write(copy.join("data/extra"), "").unwrap();
    scratch.submit(&cluster, "db", WRITER, FIELDS).await;
    until_refused(&cluster, "data has 3 files").await;

    // The source has been read by now.
    fs::remove_file(format!("{first}/data/starts")).unwrap();
    // To delete it file by file could make it match for a moment.
    fs::rename(&copy, Path::new(&parent).join("away")).unwrap();
    fs::rename(&first, &copy).unwrap();
    until_refused(&cluster, "data has 1 files of 0 bytes here").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_source_is_listed_as_one_until_its_move_ends_and_a_move_says_whether_it_compares() {
    let (cluster, scratch) = start(2).await;
    scratch.submit(&cluster, "db", WRITER, FIELDS).await;
    let first = until_starts(&cluster, "db", 1).await;
    let [from, to] = hosts(&cluster).await;
    stop(&cluster, "db").await;
    let said_by_move = |flags: &str| {
        let words = format!("volume move db --replica 0 --to {to}{flags}");
        let done = cluster.command().args(words.split(' ')).output().unwrap();
        assert!(done.status.success(), "{done:?}");
        String::from_utf8([done.stdout, done.stderr].concat()).unwrap()
    };
    assert!(said_by_move("").contains("is compared with its source"));

    // No copy was made, so this is all the data there is.
    for words in ["volume list db", "volume remove db --unused", &format!("host forget {from}")] {
        order(&cluster, words);
        let listed = order(&cluster, "volume list db");
        let line = listed.lines().find(|it| it.contains(&first)).expect(&listed);
        assert!(line.contains("(source of a move)") && !line.contains("unused"), "{line}");
    }
    for flags in [" --unverified", ""] {
        assert!(said_by_move(flags).contains("Nothing is compared"));
    }
    assert!(order(&cluster, "volume list db").contains("(arriving) (unverified)"));
}

/// A stopped replica with 6,000 files. Returns its folder, its host, and the other with its volume folder.
async fn with_many_files(
    cluster: &Cluster,
    scratch: &Scratch,
) -> (String, [&'static str; 2], String) {
    scratch.submit(cluster, "db", WRITER, FIELDS).await;
    let first = until_starts(cluster, "db", 1).await;
    let hosts = hosts(cluster).await;
    (0..6000).for_each(|number| fs::write(format!("{first}/data/{number}"), "row").unwrap());
    let parent = parents(cluster, scratch, hosts).await.remove(1);
    stop(cluster, "db").await;
    (first, hosts, parent)
}

async fn until_refused(cluster: &Cluster, words: &str) -> String {
    let refused = task_where(cluster, "db", |task| {
        assert!(!task.ready, "it was started");
        task.reason.as_ref().is_some_and(|it| it.contains(words))
    });
    refused.await.reason.unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_large_copy_that_lacks_one_file_is_not_started_on() {
    let (cluster, scratch) = start(2).await;
    let (first, hosts, parent) = with_many_files(&cluster, &scratch).await;
    take_along(&cluster, &first, (hosts[1], &parent)).await;
    let copy = Path::new(&parent).join(Path::new(&first).file_name().unwrap());
    fs::remove_file(copy.join("data/77")).unwrap();
    scratch.submit(&cluster, "db", WRITER, FIELDS).await;
    until_refused(&cluster, "differs from its source").await;

    fs::write(copy.join("data/77"), "row").unwrap();
    until_starts(&cluster, "db", 2).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_copy_whose_source_has_died_needs_a_waiver_and_unused_then_leaves_that_source() {
    let (mut cluster, scratch) = start(2).await;
    let (first, hosts, parent) = with_many_files(&cluster, &scratch).await;
    cluster.kill(hosts[0]).unwrap();
    take_along(&cluster, &first, (hosts[1], &parent)).await;
    order(&cluster, "volume remove db --unused");
    scratch.submit(&cluster, "db", WRITER, FIELDS).await;
    until_refused(&cluster, "with --unverified").await;
    order(&cluster, &format!("volume move db --replica 0 --to {} --unverified", hosts[1]));
    until_starts(&cluster, "db", 2).await;
    ready_task(&cluster, "db").await;

    cluster.restart(hosts[0]).unwrap();
    settle(&cluster, hosts[0], "after").await;
    let (code, said) = tailbound(&cluster, "volume remove db --unused");
    assert!(code == 1 && said.contains("nothing is unused"), "{said}");
    assert!(Path::new(&first).join("data/77").exists());
}

#[tokio::test(flavor = "multi_thread")]
async fn unused_deletes_exactly_the_folders_that_it_lists() {
    let (cluster, scratch) = start(1).await;
    scratch.submit(&cluster, "db", WRITER, &format!("{FIELDS}\nreplicas = 3")).await;
    common::ready_tasks(&cluster, "db", 3).await;
    order(&cluster, "scale db 2 --wait");
    stop(&cluster, "db").await;
    let paths = |words| {
        let said = order(&cluster, words);
        Vec::from_iter(said.split_whitespace().filter(|it| it.contains("/db.")).map(String::from))
    };
    let all = paths("volume list db");
    assert_eq!(paths("volume remove db --unused --dry-run"), all[2..]);
    assert!(order(&cluster, "volume list db").contains("kept (unused)"));
    assert_eq!(paths("volume remove db --unused"), all[2..]);
    let is_done = async || (paths("volume list db") == all[..2]).then_some(());
    eventually("the removal", is_done).await;
    assert!(all.iter().map(|it| Path::new(it).exists()).eq([true, true, false]));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_whole_copy_is_started_on_however_large_and_though_its_source_was_compacted() {
    for deleted in [0, 3000] {
        let (cluster, scratch) = start(2).await;
        let (first, hosts, parent) = with_many_files(&cluster, &scratch).await;
        (0..deleted).for_each(|number| fs::remove_file(format!("{first}/data/{number}")).unwrap());
        if deleted > 0 {
            order(&cluster, "volume accept db --replica 0");
        }
        take_along(&cluster, &first, (hosts[1], &parent)).await;
        scratch.submit(&cluster, "db", WRITER, FIELDS).await;
        until_starts(&cluster, "db", 2).await;
        assert_eq!(ready_task(&cluster, "db").await.restarts, 0);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_copy_that_differs_from_its_source_needs_an_operators_word_whatever_its_seal_says() {
    // Each is run in the copy, with the source in `$1`.
    let faults = [
        "rm .seal data/starts",
        "rm .seal $1/.seal data/starts",
        // A faithful copy of a source that has lost a file.
        "rm data/starts $1/data/starts",
        "echo deleted since > data/stale",
        "echo 100 > data/balance && echo 250 > $1/data/balance",
        // Its source is a mount point without its disk.
        "mv $1/data $1/../away && mkdir $1/data && rm data/*",
        // As a copy that takes each file off its source leaves them, at the half.
        "rm $1/.seal && echo 1 > data/first && echo 2 > $1/data/last",
    ];
    for fault in faults {
        let (cluster, scratch) = start(2).await;
        scratch.submit(&cluster, "db", WRITER, FIELDS).await;
        let first = until_starts(&cluster, "db", 1).await;
        let hosts = hosts(&cluster).await;
        let parent = parents(&cluster, &scratch, hosts).await.remove(1);
        stop(&cluster, "db").await;
        let copy = Path::new(&parent).join(Path::new(&first).file_name().unwrap());
        let script = format!("cp -a $1 {parent} && cd {} && {fault}", copy.display());
        assert!(Command::new("sh").args(["-c", &script, "sh", &first]).status().unwrap().success());
        order(&cluster, &format!("volume move db --replica 0 --to {}", hosts[1]));
        scratch.submit(&cluster, "db", WRITER, FIELDS).await;
        until_refused(&cluster, "on its old host").await;
        order(&cluster, &format!("volume move db --replica 0 --to {} --unverified", hosts[1]));
        ready_task(&cluster, "db").await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_operators_word_does_not_cover_a_volume_that_is_missing() {
    let (cluster, scratch) = start(2).await;
    let fields = FIELDS.replace("['data']", "['data', 'cache']");
    scratch.submit(&cluster, "db", WRITER, &fields).await;
    let first = until_starts(&cluster, "db", 1).await;
    let hosts = hosts(&cluster).await;
    let parent = parents(&cluster, &scratch, hosts).await.remove(1);
    stop(&cluster, "db").await;
    // The data has left on a disk of its own, and the cache is not copied.
    let script = format!("rm -r $1/data && cp -a $1 {parent} && echo left out > $1/cache/file");
    assert!(Command::new("sh").args(["-c", &script, "sh", &first]).status().unwrap().success());
    order(&cluster, &format!("volume move db --replica 0 --to {}", hosts[1]));
    scratch.submit(&cluster, "db", WRITER, &fields).await;
    until_refused(&cluster, "cannot be verified, since on its old host").await;
    order(&cluster, &format!("volume move db --replica 0 --to {} --unverified", hosts[1]));
    until_refused(&cluster, "/data; mount their disk").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn after_a_restore_volumes_wait_for_a_host_that_joined_after_the_backup() {
    let (mut cluster, scratch) = start(2).await;
    order(&cluster, "host forget host-2");
    let backup = scratch.path("backup");
    fs::write(&backup, cluster.client().snapshot().await.unwrap()).unwrap();
    cluster.wipe("host-2").unwrap();
    let name = cluster.argv_mut("host-2").iter_mut().find(|word| *word == "host-2");
    *name.unwrap() = "late".into();
    let token = cluster.command().args(["join-token", "agent", "--name", "late"]).output().unwrap();
    fs::write(cluster.dir().join("join-tokens/host-2"), token.stdout).unwrap();
    cluster.restart("host-2").unwrap();
    let file = scratch.path("db.toml");
    let job = "name = 'db'\ncommand = ['sleep', '600']\nvolumes = ['data']\nrequire.host = 'late'";
    fs::write(&file, job).unwrap();
    let apply = format!("apply {} --wait", file.display());
    eventually("the job", async || (tailbound(&cluster, &apply).0 == 0).then_some(())).await;
    stop(&cluster, "db").await;
    let stored = cluster.node("relay-1").data_dir.join("tls/revoked");
    let is_stored =
        || String::from_utf8_lossy(&fs::read(&stored).unwrap_or_default()).contains("late");
    eventually("the relay's list", async || is_stored().then_some(())).await;

    cluster.kill("host-2").unwrap();
    restore(&mut cluster, &backup);
    let names_it = async || {
        let (code, said) = tailbound(&cluster, "volume resume");
        assert_ne!(code, 0, "{said}");
        said.contains("not back: late").then_some(())
    };
    eventually("the refusal", names_it).await;
    cluster.restart("host-2").unwrap();
    let resume = async || (tailbound(&cluster, "volume resume").0 == 0).then_some(());
    eventually("the host's report", resume).await;
    assert!(order(&cluster, "volume list db").contains("late"));
    common::tear_down_renamed(&mut cluster, "host-2", "late").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn after_a_restore_that_no_list_has_survived_tokens_and_volumes_wait_for_an_admin() {
    let (mut cluster, scratch) = start(1).await;
    let backup = scratch.path("backup");
    fs::write(&backup, cluster.client().snapshot().await.unwrap()).unwrap();
    cluster.wipe("relay-1").unwrap();
    restore(&mut cluster, &backup);
    let admin = fs::read_to_string(cluster.node("server-1").data_dir.join("admin.token")).unwrap();
    let as_admin = |cluster: &Cluster, words: &str| {
        let mut command = cluster.command();
        command.env("TAILBOUND_TOKEN", admin.trim()).args(words.split(' ')).output().unwrap()
    };
    let token = eventually("the server", async || {
        Some(as_admin(&cluster, "join-token relay --name relay-1")).filter(|it| it.status.success())
    });
    fs::write(cluster.dir().join("join-tokens/relay-1"), token.await.stdout).unwrap();
    cluster.restart("relay-1").unwrap();
    assert!(!as_admin(&cluster, "volume resume --force").status.success());
    let (code, said) = tailbound(&cluster, "hosts");
    assert!(code != 0 && said.contains("tailbound token resume"), "{said}");
    assert!(as_admin(&cluster, "token resume").status.success());
    // Only the relay is named once the host has reported through it.
    let names_it = async || {
        let refused = as_admin(&cluster, "volume resume");
        assert!(!refused.status.success());
        let said = String::from_utf8_lossy(&refused.stderr);
        (said.contains("backup: relay-1") && !said.contains("these hosts")).then_some(())
    };
    eventually("the host's report", names_it).await;
    assert_eq!(tailbound(&cluster, "volume resume").0, 1);
    order(&cluster, "volume resume --force");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_removal_in_a_backup_does_not_delete_what_was_moved_to_that_host_later() {
    let (mut cluster, scratch) = start(2).await;
    scratch.submit(&cluster, "db", WRITER, FIELDS).await;
    let first = until_starts(&cluster, "db", 1).await;
    let hosts = hosts(&cluster).await;
    let parents = parents(&cluster, &scratch, hosts).await;
    take_along(&cluster, &first, (hosts[1], &parents[1])).await;
    scratch.submit(&cluster, "db", WRITER, FIELDS).await;
    let second = until_starts(&cluster, "db", 2).await;
    ready_task(&cluster, "db").await;
    cluster.kill(hosts[0]).unwrap();
    order(&cluster, "volume remove db --unused");
    let backup = scratch.path("backup");
    fs::write(&backup, cluster.client().snapshot().await.unwrap()).unwrap();

    cluster.restart(hosts[0]).unwrap();
    eventually("the removal", async || (!Path::new(&first).exists()).then_some(())).await;
    let is_ready = async || {
        let host = cluster.client().host(hosts[0]).await.ok()?;
        let is_struck = order(&cluster, "volume list db").lines().count() == 2;
        host.measurement_age_ms.filter(|age| *age < 1500 && is_struck)
    };
    eventually("the host's report and measurements", is_ready).await;
    take_along(&cluster, &second, (hosts[0], &parents[0])).await;
    scratch.submit(&cluster, "db", WRITER, FIELDS).await;
    let third = until_starts(&cluster, "db", 3).await;
    restore(&mut cluster, &backup);
    let resume = async || (tailbound(&cluster, "volume resume").0 == 0).then_some(());
    eventually("every host's report", resume).await;
    assert_eq!(until_starts(&cluster, "db", 4).await, third);
    assert_eq!(fs::read_to_string(format!("{second}/data/starts")).unwrap().lines().count(), 2);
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

#[tokio::test(flavor = "multi_thread")]
async fn a_removal_that_reaches_its_host_only_after_a_restore_deletes_nothing() {
    let (mut cluster, scratch) = start(1).await;
    scratch.submit(&cluster, "db", WRITER, FIELDS).await;
    let folder = until_starts(&cluster, "db", 1).await;
    ready_task(&cluster, "db").await;
    stop(&cluster, "db").await;
    let backup = back_up(&cluster, &scratch).await;
    cluster.pause("host-1").unwrap();
    order(&cluster, "volume remove db");
    assert!(order(&cluster, "volume list db").contains("removing"));

    restore(&mut cluster, &backup);
    cluster.resume("host-1").unwrap();
    let resume = async || (tailbound(&cluster, "volume resume").0 == 0).then_some(());
    eventually("the host's report", resume).await;
    assert!(Path::new(&folder).join("data/starts").exists());

    order(&cluster, "volume remove db");
    eventually("the new order", async || (!Path::new(&folder).exists()).then_some(())).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_second_restore_does_not_resume_on_the_copy_that_a_replica_left_at_the_first() {
    let (mut cluster, scratch) = start(2).await;
    scratch.submit(&cluster, "db", WRITER, FIELDS).await;
    let first = until_starts(&cluster, "db", 1).await;
    let hosts = hosts(&cluster).await;
    let parents = parents(&cluster, &scratch, hosts).await;
    let backup = back_up(&cluster, &scratch).await;
    take_along(&cluster, &first, (hosts[1], &parents[1])).await;
    scratch.submit(&cluster, "db", WRITER, FIELDS).await;
    until_starts(&cluster, "db", 2).await;
    stop(&cluster, "db").await;

    cluster.kill(hosts[1]).unwrap();
    restore(&mut cluster, &backup);
    let force = async || (tailbound(&cluster, "volume resume --force").0 == 0).then_some(());
    eventually("the server", force).await;
    let starts = || fs::read_to_string(format!("{first}/data/starts")).unwrap().lines().count();
    eventually("a write to the first folder", async || (starts() >= 2).then_some(())).await;
    stop(&cluster, "db").await;

    restore(&mut cluster, &backup);
    cluster.restart(hosts[1]).unwrap();
    let asks = async || {
        let (code, said) = tailbound(&cluster, "volume resume");
        assert_ne!(code, 0, "{said}");
        said.contains("may be newer").then_some(())
    };
    eventually("the refusal to choose", asks).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_removal_of_unused_folders_cannot_name_a_copy() {
    let cluster = common::start(common::small_config(1)).await;
    let words = "volume remove db --unused --replica 0 --copy 7".split(' ');
    let said = cluster.command().args(words).output().unwrap();
    assert_eq!(said.status.code(), Some(2), "{said:?}");
    assert!(String::from_utf8_lossy(&said.stderr).contains("only one of the two"), "{said:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_dry_run_is_refused_while_a_folder_is_in_use_or_volumes_are_not_resumed() {
    let (mut cluster, scratch) = start(1).await;
    scratch.submit(&cluster, "db", WRITER, FIELDS).await;
    until_starts(&cluster, "db", 1).await;
    let assert_refused = |cluster: &Cluster, cause: &str| {
        for words in ["volume remove db --dry-run", "volume remove db"] {
            let (code, said) = tailbound(cluster, words);
            assert!(code == 1 && said.contains(cause), "{words}: {said}");
        }
    };
    assert_refused(&cluster, "replica 0 of db uses its volumes");
    stop(&cluster, "db").await;
    assert!(order(&cluster, "volume remove db --dry-run").contains("would delete 1 folder"));
    let backup = back_up(&cluster, &scratch).await;
    restore(&mut cluster, &backup);
    eventually("the token", async || (tailbound(&cluster, "volume list").0 == 0).then_some(()))
        .await;
    assert_refused(&cluster, "volume resume");
}

#[tokio::test(flavor = "multi_thread")]
async fn the_volumes_of_a_team_that_the_backup_lacks_can_be_listed_and_removed() {
    let (mut cluster, scratch) = start(1).await;
    let backup = back_up(&cluster, &scratch).await;
    order(&cluster, "team set pay");
    let file = scratch.path("db.toml");
    let job = "name = 'db'\nteam = 'pay'\ncommand = ['sleep', '600']\nclass = 'reserved'\n\
               cpu = 0.1\nvolumes = ['data']";
    fs::write(&file, job).unwrap();
    order(&cluster, &format!("apply {} --wait", file.display()));
    order(&cluster, "stop pay/db --wait");
    restore(&mut cluster, &backup);
    let resumes = async || (tailbound(&cluster, "volume resume").0 == 0).then_some(());
    eventually("every report", resumes).await;

    let listed = order(&cluster, "volume list pay/db");
    let folder = Path::new(listed.split_whitespace().last().unwrap());
    assert!(folder.exists(), "{listed}");
    for words in ["volume list other/db", "status pay/db"] {
        assert!(tailbound(&cluster, words).1.contains("there is no team"), "{words}");
    }
    order(&cluster, "volume remove pay/db");
    eventually("the removal", async || (!folder.exists()).then_some(())).await;
}
