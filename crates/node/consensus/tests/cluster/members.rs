//! Adding, moving, removing and replacing servers.

use tailbound_consensus::{Config, Hold, ProposeError, Refusal, Seat};

use crate::harness::{Cluster, Server, eventually, free_address, name};

fn reason(outcome: Result<(), ProposeError>) -> String {
    match outcome {
        Err(ProposeError::Refused(Refusal::Invalid(reason))) => reason,
        other => panic!("expected a refusal, not {other:?}"),
    }
}

#[tokio::test]
async fn a_dead_server_is_replaced_by_a_new_one_and_stays_out() {
    let mut cluster = Cluster::of(3).await;
    cluster.write("kept").await;
    cluster.crash(0).await;
    cluster.leader().await;
    cluster.running[&1].remove(&name(0)).await.unwrap();
    cluster.join(3, 2).await;
    cluster.await_voters(1..4).await;
    cluster.assert_everywhere(&["kept"]).await;

    cluster.start(0).await;
    cluster.await_hold(0, Hold::Removed).await;
    cluster.await_voters(1..4).await;

    cluster.crash(0).await;
    cluster.wipe(0);
    cluster.join(0, 3).await;
    cluster.await_voters(0..4).await;
}

#[tokio::test]
async fn a_server_that_loads_a_snapshot_knows_whose_removal_may_be_unfinished() {
    let mut cluster = Cluster::of(2).await;
    cluster.running[&0].remove(&name(1)).await.unwrap();
    cluster.crash(1).await;
    cluster.write("later").await;
    cluster.running[&0].compact().await.unwrap();
    cluster.crash(0).await;
    cluster.start(0).await;
    cluster.leader().await;
    let departed = cluster.running[&0].departed().into_iter().map(|(member, _)| member.name);
    assert_eq!(Vec::from_iter(departed), [name(1)]);
}

#[tokio::test]
async fn a_running_cluster_shrinks_to_one_from_the_leader_down() {
    let mut cluster = Cluster::of(3).await;
    let [leader, second, last] = cluster.by_role().await;
    for leaving in [leader, second] {
        cluster.running[&last].remove(&name(leaving)).await.unwrap();
        cluster.await_hold(leaving, Hold::Removed).await;
        assert_eq!(cluster.running[&leaving].read().await.unwrap_err(), Hold::Removed.into());
        cluster.crash(leaving).await;
        cluster.write(&name(leaving)).await;
    }
    assert!(reason(cluster.running[&last].remove(&name(last)).await).contains("only server"));
    cluster.crash(last).await;
    cluster.start(last).await;
    cluster.assert_everywhere(&[&name(leader), &name(second)]).await;
}

#[tokio::test]
async fn a_removal_that_would_cost_the_quorum_is_refused() {
    let mut cluster = Cluster::of(3).await;
    assert!(reason(cluster.running[&0].remove("nobody").await).contains("nobody"));
    cluster.crash(2).await;
    cluster.leader().await;
    assert!(reason(cluster.running[&0].remove(&name(1)).await).contains("no majority"));
    cluster.write("still working").await;
}

#[tokio::test]
async fn a_server_returns_empty_at_a_new_address() {
    let mut cluster = Cluster::of(3).await;
    cluster.write("kept").await;
    cluster.crash(1).await;
    cluster.wipe(1);
    let moved = free_address();
    cluster.addresses.insert(1, moved);
    cluster.join(1, 2).await;
    cluster.assert_everywhere(&["kept"]).await;
    let listed = async || {
        (cluster.running[&0].members()[1].member.peer_address == moved.to_string()).then_some(())
    };
    eventually("the new address is in the log", listed).await;
}

#[tokio::test]
async fn a_server_whose_folder_is_closed_still_says_how_far_its_log_goes() {
    let cluster = Cluster::of(1).await;
    cluster.write("kept").await;
    let server = &cluster.running[&0];
    let written = server.status().applied_index;
    server.shutdown().await;
    assert_eq!(server.status().last.map(|last| last.index), Some(written));
}

#[tokio::test]
async fn a_leader_that_shuts_down_names_its_successor() {
    let mut cluster = Cluster::of(3).await;
    let [leader, _, _] = cluster.by_role().await;
    let stopped = cluster.running.remove(&leader).unwrap();
    stopped.shutdown().await;
    assert_eq!(stopped.read().await.unwrap_err(), Hold::Stopped.into());
    cluster.write("next").await;
    cluster.start(leader).await;
    cluster.assert_everywhere(&["next"]).await;
}

#[tokio::test]
async fn a_server_that_is_removed_as_soon_as_it_has_joined_stays_out() {
    let cluster = Cluster::of(2).await;
    let [leader, follower] = cluster.by_role().await;
    cluster.running[&leader].remove(&name(follower)).await.unwrap();
    cluster.await_hold(follower, Hold::Removed).await;
    cluster.await_voters([leader]).await;
}

/// Starts `newcomer`, and returns as soon as `leader` lists it, which is before it votes.
async fn list_as_learner(cluster: &mut Cluster, newcomer: usize, leader: usize) {
    cluster.join(newcomer, leader).await;
    let is_newcomer = |seat: &Seat| seat.member.name == name(newcomer);
    let listed = async || cluster.running[&leader].members().into_iter().find(is_newcomer);
    eventually("the newcomer is listed", listed).await;
}

#[tokio::test]
async fn a_learner_that_is_removed_stays_out() {
    let mut cluster = Cluster::of(1).await;
    list_as_learner(&mut cluster, 1, 0).await;
    cluster.running[&0].remove(&name(1)).await.unwrap();
    cluster.await_hold(1, Hold::Removed).await;
    cluster.await_voters([0]).await;
}

#[tokio::test]
async fn a_learners_removal_outlasts_its_leader_and_the_log() {
    let mut cluster = Cluster::of(3).await;
    let [leader, second, third] = cluster.by_role().await;
    list_as_learner(&mut cluster, 3, leader).await;
    cluster.crash(3).await;
    cluster.running[&leader].remove(&name(3)).await.unwrap();
    cluster.await_voters(0..3).await;
    for server in [second, third] {
        cluster.running[&server].compact().await.unwrap();
        cluster.crash(server).await;
        cluster.start(server).await;
        cluster.await_voters(0..3).await;
    }
    cluster.crash(leader).await;

    cluster.join(3, second).await;
    cluster.await_hold(3, Hold::Removed).await;
    cluster.await_voters(0..3).await;

    cluster.crash(3).await;
    cluster.wipe(3);
    cluster.join(3, second).await;
    cluster.await_voters(0..4).await;
}

#[tokio::test]
async fn a_learners_removal_outlasts_a_restart_of_the_only_voter() {
    let mut cluster = Cluster::of(1).await;
    list_as_learner(&mut cluster, 1, 0).await;
    cluster.running[&0].remove(&name(1)).await.unwrap();
    cluster.crash(1).await;
    cluster.crash(0).await;
    cluster.start(0).await;
    cluster.write("alone").await;

    cluster.join(1, 0).await;
    // If it was made a voter before the removal, it does not start again, and waits for its old cluster.
    let is_told = |hold: &Hold| matches!(hold, Hold::Outdated | Hold::WaitingFor(_));
    let held = async || cluster.running[&1].status().hold.filter(is_told);
    if eventually("it has met the voter", held).await == Hold::Outdated {
        cluster.start_again(1).await;
        cluster.await_hold(1, Hold::Removed).await;
    }
    cluster.await_voters([0]).await;
}

#[tokio::test]
async fn a_learner_that_was_dropped_for_its_silence_may_come_back() {
    let mut cluster = Cluster::of(2).await;
    let leader = cluster.leader().await;
    list_as_learner(&mut cluster, 2, leader).await;
    cluster.crash(2).await;
    let all_vote =
        async || cluster.running[&leader].members().iter().all(|it| it.voter).then_some(());
    eventually("the learner is dropped", all_vote).await;
    cluster.join(2, leader).await;
    cluster.await_voters(0..3).await;
}

#[tokio::test]
async fn a_server_that_has_applied_but_is_not_listed_yet_can_be_kept_out() {
    let mut cluster = Cluster::of(1).await;
    let mut walled_in = Config { seeds: cluster.seeds([0]), ..cluster.config(1) };
    walled_in.me.peer_address = free_address().to_string();
    cluster.running.insert(1, Server::start(walled_in).await.unwrap());
    let passed = async || cluster.running[&1].status().hold.is_none().then_some(());
    eventually("it passes the gate", passed).await;
    cluster.crash(1).await;
    cluster.running[&0].keep_out(&name(1)).await.unwrap();
    cluster.join(1, 0).await;
    cluster.await_hold(1, Hold::Removed).await;

    cluster.join(2, 0).await;
    cluster.await_voters([0, 2]).await;
    cluster.running[&cluster.leader().await].keep_out(&name(2)).await.unwrap();
    cluster.await_voters([0]).await;
}

/// For moments that are too short for a timer.
fn spin_until(what: &str, holds: impl Fn() -> bool) {
    let began = std::time::Instant::now();
    while !holds() {
        assert!(began.elapsed().as_secs() < 60, "gave up waiting until {what}");
    }
}

#[tokio::test]
async fn a_server_that_is_stopped_while_it_leaves_releases_its_log() {
    let mut cluster = Cluster::of(1).await;
    for leaving in 1..8 {
        cluster.join(leaving, 0).await;
        cluster.await_voters([0, leaving]).await;
        let server = cluster.running.remove(&leaving).unwrap();
        let stopper = tokio::task::spawn_blocking(move || {
            spin_until("it leaves", || server.status().hold.is_some());
            futures::executor::block_on(server.shutdown());
            server
        });
        cluster.running[&0].remove(&name(leaving)).await.unwrap();
        let _stopped = stopper.await.unwrap();
        Server::start(cluster.config(leaving)).await.unwrap().shutdown().await;
    }
}
