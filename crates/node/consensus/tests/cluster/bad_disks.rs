//! The restart gate, against emptied, rolled-back and damaged folders.

use std::fs;

use tailbound_consensus::{Config, Hold, Refusal, Source, StartError, StorageError};
use tailbound_transport::{Listener, Role};

use crate::{
    harness::{Cluster, SLOW, Server, eventually, name},
    restores::restore_on,
};

/// Two servers commit a write, one of them loses it, and the other is away. Stock Raft would let
/// the two that lack it elect a leader.
async fn a_write_is_kept_when_one_of_its_two_copies_is_lost(lose: impl Fn(&Cluster, usize)) {
    let mut cluster = Cluster::of(3).await;
    cluster.write("early").await;
    cluster.assert_everywhere(&["early"]).await;
    cluster.crash(1).await;
    cluster.remember(1);
    cluster.start(1).await;
    cluster.assert_everywhere(&["early"]).await;

    cluster.crash(2).await;
    cluster.write("precious").await;
    cluster.crash(0).await;
    cluster.crash(1).await;
    lose(&cluster, 1);
    cluster.start(1).await;
    cluster.start(2).await;
    let waiting = Hold::WaitingFor(vec![name(0)]);
    cluster.await_hold(1, waiting.clone()).await;
    cluster.await_hold(2, waiting.clone()).await;
    assert_eq!(cluster.running[&1].read().await.unwrap_err(), Refusal::Held(waiting));

    cluster.start(0).await;
    cluster.assert_everywhere(&["early", "precious"]).await;
}

#[tokio::test]
async fn an_emptied_folder_loses_no_write() {
    a_write_is_kept_when_one_of_its_two_copies_is_lost(Cluster::wipe).await;
}

#[tokio::test]
async fn a_rolled_back_folder_loses_no_write() {
    a_write_is_kept_when_one_of_its_two_copies_is_lost(Cluster::roll_back).await;
}

#[tokio::test]
async fn a_truncated_log_loses_no_write() {
    a_write_is_kept_when_one_of_its_two_copies_is_lost(|cluster, server| {
        let log = fs::File::options().write(true).open(cluster.dir(server).join("state/log.redb"));
        log.unwrap().set_len(6000).unwrap();
    })
    .await;
}

fn flip_a_bit(cluster: &Cluster, server: usize, file: &str) {
    let path = cluster.dir(server).join("state").join(file);
    let mut bytes = fs::read(&path).unwrap();
    bytes[20] ^= 4;
    fs::write(path, bytes).unwrap();
}

#[tokio::test]
async fn a_damaged_folder_is_quarantined_and_refilled() {
    let mut cluster = Cluster::of(3).await;
    cluster.write("kept").await;
    for (server, file) in ["snapshot", "record"].into_iter().enumerate() {
        cluster.crash(server).await;
        flip_a_bit(&cluster, server, file);
        cluster.start(server).await;
        cluster.assert_everywhere(&["kept"]).await;
        assert!(cluster.dir(server).join("damaged").join(file).exists());
    }
}

#[tokio::test]
async fn a_snapshot_that_rots_under_a_running_leader_is_rewritten() {
    let mut cluster = Cluster::of(1).await;
    cluster.write("kept").await;
    cluster.running[&0].compact().await.unwrap();
    flip_a_bit(&cluster, 0, "snapshot");
    cluster.join(1, 0).await;
    cluster.assert_everywhere(&["kept"]).await;
}

#[tokio::test]
async fn damage_to_the_only_copy_stops_the_start() {
    for file in ["snapshot", "record"] {
        let mut cluster = Cluster::of(1).await;
        cluster.write("kept").await;
        cluster.crash(0).await;
        flip_a_bit(&cluster, 0, file);
        let started = Server::start(cluster.config(0)).await;
        assert!(matches!(started, Err(StartError::Storage(StorageError::OnlyCopyDamaged(_)))));
        if file == "record" {
            restore_on(&cluster, 0, &Source::OwnData).unwrap();
            cluster.start(0).await;
            cluster.assert_everywhere(&["kept"]).await;
        }
    }
}

#[tokio::test]
async fn a_rejoin_waits_out_a_slow_commit_and_adds_one_entry() {
    let mut cluster = Cluster::of(5).await;
    cluster.crash(3).await;
    cluster.crash(4).await;
    cluster.write("settled").await;
    let leader = cluster.running[&cluster.leader().await].clone();
    let (before, slow) = (leader.status(), [(); 4].map(|()| SLOW.to_owned()));
    let writes = futures::future::join_all(slow.iter().map(|text| leader.propose(text)));
    let rejoin = async {
        cluster.start(4).await;
        let passed = async || cluster.running[&4].status().hold.is_none().then_some(());
        eventually("it passes the gate", passed).await;
    };
    tokio::join!(writes, rejoin);
    let after = leader.status();
    let added = after.last.unwrap().index - before.last.unwrap().index;
    // On a busy machine an election adds its own entry, and the new leader is asked too.
    assert!(added <= 4 + 1 + 2 * (after.term - before.term), "{added} entries were added");
}

#[tokio::test]
async fn a_member_that_refuses_to_talk_is_not_taken_for_gone() {
    let mut cluster = Cluster::of(2).await;
    cluster.crash(0).await;
    cluster.crash(1).await;
    // It refuses in the greeting, as one of another wire format does.
    let Config { listen, identity, .. } = cluster.config(1);
    let mut listener = Listener::bind(listen, &identity, &[Role::Relay]).unwrap();
    tokio::spawn(async move { listener.accept().await });
    cluster.start(0).await;
    let hold =
        async || cluster.running[&0].status().hold.filter(|it| matches!(it, Hold::Rebuffed(_)));
    let message = eventually("it says why", hold).await.to_string();
    assert!(message.contains("server-1 refused") && !message.contains("--recover"), "{message}");
}

#[tokio::test]
async fn all_servers_restart_together_with_the_founder_emptied() {
    let mut cluster = Cluster::of(3).await;
    cluster.write("kept").await;
    for server in 0..3 {
        cluster.crash(server).await;
    }
    cluster.wipe(0);
    cluster.start(0).await;
    cluster.await_hold(0, Hold::NoCluster).await;
    cluster.start(1).await;
    cluster.start(2).await;
    cluster.assert_everywhere(&["kept"]).await;
}

#[tokio::test]
async fn a_founder_rolled_back_to_when_it_was_alone_does_not_lead_alone() {
    let mut cluster = Cluster::of(1).await;
    cluster.crash(0).await;
    cluster.remember(0);
    cluster.start(0).await;
    cluster.join(1, 0).await;
    cluster.join(2, 0).await;
    cluster.await_voters(0..3).await;
    cluster.crash(0).await;
    cluster.write("later").await;
    cluster.roll_back(0);
    cluster.join(0, 1).await;
    cluster.start_again(0).await;
    cluster.assert_everywhere(&["later"]).await;
}

#[tokio::test]
async fn one_of_five_rejoins_empty_while_another_is_down() {
    let mut cluster = Cluster::of(5).await;
    cluster.write("kept").await;
    cluster.crash(3).await;
    cluster.crash(4).await;
    cluster.wipe(4);
    cluster.start(4).await;
    cluster.assert_everywhere(&["kept"]).await;
    // The three that are left need its vote.
    cluster.crash(0).await;
    cluster.write("more").await;
    cluster.assert_everywhere(&["kept", "more"]).await;
}
