//! Backups, and the way out of a lost quorum.

use std::{fs, io, path::Path};

use tailbound_consensus::{Hold, OldServers, Restore, Source, StorageError, restore};

use crate::harness::{Cluster, Notes, eventually, free_address, name};

pub fn restore_on(cluster: &Cluster, server: usize, source: &Source) -> Result<u64, StorageError> {
    restore_with(cluster, server, source, OldServers::Stop)
}

fn restore_with(
    cluster: &Cluster,
    server: usize,
    source: &Source,
    old_servers: OldServers,
) -> Result<u64, StorageError> {
    let order = Restore { source: source.clone(), old_servers, after_epoch: 0 };
    let restored =
        restore::<Notes>(&cluster.dir(server), &order, &cluster.config(server).me, |_| {})?;
    assert_eq!(restored.state.epoch, restored.version.epoch);
    Ok(restored.version.epoch)
}

async fn back_up(cluster: &Cluster, server: usize) -> Source {
    let backup = cluster.root.path().join("backup");
    save_backup(&cluster.running[&server], &backup).await;
    Source::Backup(backup)
}

#[tokio::test]
async fn a_later_epoch_stops_no_server_that_calls_it() {
    let mut cluster = Cluster::of(3).await;
    let source = back_up(&cluster, 0).await;
    cluster.write("later").await;
    restore_with(&cluster, 3, &source, OldServers::LeaveAlone).unwrap();
    cluster.start(3).await;
    assert!(cluster.texts(3).await.is_empty());
    for server in 0..3 {
        cluster.crash(server).await;
        cluster.join(server, 3).await;
        assert_eq!(cluster.texts(server).await, ["later"]);
    }
}

#[tokio::test]
async fn a_restore_on_a_server_that_its_backup_does_not_name_gives_way_to_the_running_ones() {
    let mut cluster = Cluster::of(1).await;
    let source = back_up(&cluster, 0).await;
    for server in 1..4 {
        cluster.join(server, 0).await;
    }
    cluster.await_voters(0..4).await;
    cluster.write("later").await;
    cluster.crash(3).await;
    cluster.wipe(3);
    let refused = restore_with(&cluster, 3, &source, OldServers::MustBeDown);
    assert!(matches!(refused, Err(StorageError::OldServerRuns(_))));

    // Now it names no running server either.
    cluster.leader().await;
    cluster.join(3, 1).await;
    cluster.texts(3).await;
    cluster.running[&1].remove(&name(0)).await.unwrap();
    cluster.crash(0).await;
    cluster.crash(3).await;
    cluster.wipe(3);
    cluster.leader().await;
    restore_with(&cluster, 3, &source, OldServers::MustBeDown).unwrap();
    cluster.start(3).await;
    let gave_way = async || {
        matches!(cluster.running[&3].status().hold, Some(Hold::OldServerRuns(_))).then_some(())
    };
    eventually("it gives way", gave_way).await;
    assert_eq!(cluster.texts(1).await, ["later"]);
    assert_eq!(cluster.texts(2).await, ["later"]);
}

#[tokio::test]
async fn a_majority_stands_aside_for_a_restore_that_has_served_in_a_voters_place_until_it_is_undone()
 {
    let mut cluster = Cluster::of(3).await;
    let source = back_up(&cluster, 0).await;
    cluster.crash(0).await;
    cluster.write("later").await;
    // It is restored, and serves, where the others cannot reach it.
    let usual = cluster.addresses.insert(0, free_address()).unwrap();
    restore_with(&cluster, 0, &source, OldServers::LeaveAlone).unwrap();
    cluster.start(0).await;
    assert!(cluster.texts(0).await.is_empty());
    cluster.crash(0).await;
    cluster.addresses.insert(0, usual);
    cluster.start(0).await;
    for old in [1, 2] {
        cluster.await_hold(old, Hold::Replaced(name(0))).await;
    }
    assert!(cluster.texts(0).await.is_empty());

    for server in 0..3 {
        cluster.crash(server).await;
    }
    cluster.wipe(0);
    for server in 0..3 {
        cluster.join(server, 1).await;
    }
    cluster.assert_everywhere(&["later"]).await;
}

#[tokio::test]
async fn no_crash_and_no_further_restore_deletes_what_a_restore_replaced() {
    let mut cluster = Cluster::of(1).await;
    let source = back_up(&cluster, 0).await;
    cluster.write("the only copy").await;
    cluster.crash(0).await;
    restore_on(&cluster, 0, &source).unwrap();
    // As a crash between the two renames leaves it.
    let dir = cluster.dir(0);
    fs::rename(dir.join("state"), dir.join(".staging")).unwrap();
    cluster.start(0).await;
    assert!(cluster.texts(0).await.is_empty());
    cluster.crash(0).await;

    restore_on(&cluster, 0, &source).unwrap();
    fs::remove_dir_all(dir.join("state")).unwrap();
    fs::rename(dir.join("replaced"), dir.join("state")).unwrap();
    cluster.start(0).await;
    cluster.assert_everywhere(&["the only copy"]).await;
}

#[tokio::test]
async fn a_restored_cluster_stops_the_old_one_for_good() {
    let mut cluster = Cluster::of(3).await;
    cluster.write("backed up").await;
    let backup = cluster.root.path().join("backup");
    save_backup(&cluster.running[&1], &backup).await;
    cluster.write("too late").await;

    let source = Source::Backup(backup);
    let first = restore_on(&cluster, 3, &source).unwrap();
    let second = restore_on(&cluster, 3, &source).unwrap();
    assert!(0 < first && first < second);
    cluster.start(3).await;
    for old in 0..3 {
        cluster.await_hold(old, Hold::Superseded).await;
    }
    cluster.crash(3).await;
    for old in 0..3 {
        cluster.crash(old).await;
    }
    cluster.start(0).await;
    cluster.await_hold(0, Hold::Superseded).await;

    cluster.crash(0).await;
    cluster.wipe(0);
    cluster.start(3).await;
    cluster.join(0, 3).await;
    cluster.await_voters([0, 3]).await;
    cluster.assert_everywhere(&["backed up"]).await;
    assert_eq!(cluster.running[&0].status().epoch, second);
}

#[tokio::test]
async fn two_emptied_servers_of_three_wait_for_the_operator() {
    let mut cluster = Cluster::of(3).await;
    cluster.write("kept").await;
    cluster.assert_everywhere(&["kept"]).await;
    for server in [1, 2] {
        cluster.crash(server).await;
        cluster.wipe(server);
    }
    cluster.join(1, 0).await;
    cluster.join(2, 0).await;
    let lost = Hold::QuorumLost(vec![name(1), name(2)]);
    assert!(lost.to_string().contains("tailbound server --recover"));
    cluster.await_hold(1, lost).await;

    assert!(matches!(restore_on(&cluster, 0, &Source::OwnData), Err(StorageError::Locked(_))));
    cluster.crash(0).await;
    restore_on(&cluster, 0, &Source::OwnData).unwrap();
    cluster.start(0).await;
    cluster.await_voters(0..3).await;
    cluster.assert_everywhere(&["kept"]).await;
}

#[tokio::test]
async fn a_bad_source_changes_nothing() {
    let mut cluster = Cluster::of(1).await;
    cluster.write("kept").await;
    let backup = cluster.root.path().join("backup");
    save_backup(&cluster.running[&0], &backup).await;
    cluster.crash(0).await;
    let bytes = fs::read(&backup).unwrap();
    fs::write(&backup, &bytes[..bytes.len() - 1]).unwrap();
    let cut_short = restore_on(&cluster, 0, &Source::Backup(backup));
    assert!(matches!(cut_short, Err(StorageError::Damaged { .. })));
    assert!(matches!(restore_on(&cluster, 1, &Source::OwnData), Err(StorageError::Empty(_))));
    cluster.start(0).await;
    cluster.assert_everywhere(&["kept"]).await;
}

async fn save_backup(server: &crate::harness::Server, path: &Path) {
    let mut backup = server.backup(path.parent().unwrap()).await.unwrap();
    io::copy(&mut backup, &mut fs::File::create(path).unwrap()).unwrap();
}
