//! Backups, and the way out of a lost quorum.

use std::fs;

use tailbound_consensus::{Hold, OldServers, Source, StorageError, restore};

use crate::harness::{Cluster, Notes, name};

fn restore_on(cluster: &Cluster, server: usize, source: &Source) -> Result<u64, StorageError> {
    let restored = restore::<Notes>(
        &cluster.dir(server),
        source,
        &cluster.config(server).me,
        OldServers::Stop,
        |_| {},
    )?;
    assert_eq!(restored.state.epoch, restored.version.epoch);
    Ok(restored.version.epoch)
}

#[tokio::test]
async fn a_restored_cluster_stops_the_old_one_for_good() {
    let mut cluster = Cluster::of(3).await;
    cluster.write("backed up").await;
    let backup = cluster.root.path().join("backup");
    cluster.running[&1].backup(&backup).await.unwrap();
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
    cluster.running[&0].backup(&backup).await.unwrap();
    cluster.crash(0).await;
    let bytes = fs::read(&backup).unwrap();
    fs::write(&backup, &bytes[..bytes.len() - 1]).unwrap();
    let cut_short = restore_on(&cluster, 0, &Source::Backup(backup));
    assert!(matches!(cut_short, Err(StorageError::Damaged { .. })));
    assert!(matches!(restore_on(&cluster, 1, &Source::OwnData), Err(StorageError::Empty(_))));
    cluster.start(0).await;
    cluster.assert_everywhere(&["kept"]).await;
}
