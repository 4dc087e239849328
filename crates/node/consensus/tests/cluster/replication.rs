//! Writes, reads and failover.

use futures::future::join_all;
use tailbound_consensus::{Config, ProposeError, Refusal, StartError, StorageError};
use tailbound_transport::{Role, connect};

use crate::harness::{Cluster, SLOW, Server, eventually, free_address};

#[tokio::test]
async fn a_cluster_of_one_survives_a_restart_with_the_same_arguments() {
    let mut cluster = Cluster::of(1).await;
    cluster.write("snapshotted").await;
    cluster.running[&0].compact().await.unwrap();
    cluster.write("logged").await;
    cluster.crash(0).await;
    let again = Server::start(Config { init: true, ..cluster.config(0) }).await.unwrap();
    cluster.running.insert(0, again);
    cluster.assert_everywhere(&["snapshotted", "logged"]).await;
}

#[tokio::test]
async fn every_replica_reads_a_write_as_soon_as_it_is_acknowledged() {
    let cluster = Cluster::of(3).await;
    for count in 1..=200 {
        cluster.write(&count.to_string()).await;
        assert_eq!(cluster.texts(count % 3).await.len(), count);
    }
}

#[tokio::test]
async fn a_leader_and_one_follower_are_no_quorum_of_five() {
    let mut cluster = Cluster::of(5).await;
    cluster.write("committed in this term").await;
    let [_leader, follower, others @ ..] = cluster.by_role::<5>().await;
    assert_eq!(cluster.running[&follower].confirm_quorum().await, Ok(()));
    for server in others {
        cluster.crash(server).await;
    }
    assert_eq!(cluster.running[&follower].confirm_quorum().await, Err(Refusal::NoQuorum));
}

#[tokio::test]
async fn concurrent_writes_small_and_large_each_get_their_own_output() {
    let cluster = Cluster::of(3).await;
    let leader = &cluster.running[&cluster.leader().await];
    let text = |n: usize| format!("{n:04}").repeat(if n.is_multiple_of(100) { 100_000 } else { 1 });
    let outcomes = join_all((0..2000).map(async |n| leader.propose(&text(n)).await)).await;
    assert!(outcomes.iter().any(Result::is_ok));
    for server in 0..3 {
        let texts = cluster.texts(server).await;
        for (n, outcome) in outcomes.iter().enumerate() {
            match outcome {
                Ok(committed) => assert!(texts[committed.output - 1] == text(n)),
                Err(ProposeError::Refused(_)) => assert!(!texts.contains(&text(n))),
                Err(ProposeError::Unknown) => {}
            }
        }
    }
}

#[tokio::test]
async fn acknowledged_writes_outlive_each_leader_in_turn() {
    let mut cluster = Cluster::of(3).await;
    let texts = ["a", "b", "c", "d"];
    for (count, text) in texts.iter().enumerate() {
        cluster.write(text).await;
        let leader = cluster.leader().await;
        cluster.crash(leader).await;
        cluster.assert_everywhere(&texts[..=count]).await;
        cluster.start(leader).await;
        cluster.assert_everywhere(&texts[..=count]).await;
    }
}

#[tokio::test]
async fn a_minority_refuses_and_what_it_refused_never_appears() {
    let mut cluster = Cluster::of(3).await;
    let [leader, second, third] = cluster.by_role().await;
    let refused = Err(ProposeError::Refused(Refusal::NotLeader));
    assert_eq!(cluster.running[&second].propose(&"x".into()).await.map(drop), refused);
    cluster.crash(second).await;
    cluster.crash(third).await;
    assert_eq!(cluster.running[&leader].read().await.unwrap_err(), Refusal::NoQuorum);
    assert_eq!(cluster.running[&leader].propose(&"y".into()).await.map(drop), refused);
    cluster.start(second).await;
    cluster.start(third).await;
    cluster.write("z").await;
    cluster.assert_everywhere(&["z"]).await;
}

#[tokio::test]
async fn a_follower_that_missed_the_purged_log_gets_a_snapshot_in_pieces() {
    let mut cluster = Cluster::of(3).await;
    let [_, _, away] = cluster.by_role().await;
    cluster.crash(away).await;
    let large = "x".repeat(3 << 20);
    cluster.write(&large).await;
    for server in cluster.running.values() {
        server.read().await.unwrap();
        server.compact().await.unwrap();
    }
    cluster.write("after").await;
    cluster.start(away).await;
    assert!(cluster.texts(away).await == [large.as_str(), "after"]);
    assert!(cluster.running[&away].status().snapshot_bytes > 3 << 20);
}

#[tokio::test]
async fn a_growing_log_is_snapshotted_unasked() {
    let cluster = Cluster::of(1).await;
    for writes in 1..=11 {
        cluster.write(&char::from(b'a' + writes).to_string().repeat(4 << 20)).await;
        // Slow applying can bring a snapshot forward, so only the part that none covers is certain.
        let written = u64::from(writes) * (4 << 20);
        let covered = || cluster.running[&0].status().snapshot_bytes;
        let is_short = async || (written < covered() + (40 << 20)).then_some(());
        eventually("a snapshot leaves less than 40 MiB of the log", is_short).await;
    }
}

#[tokio::test]
async fn a_short_log_that_is_slow_to_apply_is_snapshotted_unasked() {
    let cluster = Cluster::of(1).await;
    let marker = "x".repeat(1 << 20);
    for text in [&marker, SLOW, SLOW, SLOW] {
        cluster.write(text).await;
    }
    let snapshotted =
        async || (cluster.running[&0].status().snapshot_bytes >= 1 << 20).then_some(());
    eventually("there is a snapshot", snapshotted).await;
}

#[tokio::test]
async fn only_servers_may_connect() {
    let cluster = Cluster::of(1).await;
    for (role, allowed) in [(Role::Agent, false), (Role::Relay, false), (Role::Server, true)] {
        let caller = cluster.authority.identity(role, "caller");
        let connection = connect(cluster.addresses[&0], &caller, &[Role::Server]).await;
        assert_eq!(connection.is_ok(), allowed, "{role:?}");
    }
}

#[tokio::test]
async fn a_folder_serves_one_process_and_one_name() {
    let mut cluster = Cluster::of(1).await;
    let twin = Server::start(Config { listen: free_address(), ..cluster.config(0) }).await;
    assert!(matches!(twin, Err(StartError::Storage(StorageError::Locked(_)))));
    cluster.crash(0).await;
    let other = Server::start(Config { dir: cluster.dir(0), ..cluster.config(1) }).await;
    assert!(matches!(other, Err(StartError::Storage(StorageError::WrongOwner { .. }))));
}
