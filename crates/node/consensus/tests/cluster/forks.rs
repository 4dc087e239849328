//! A server whose disk is from when it was alone, whether or not that is still the truth.

use tailbound_consensus::{Config, Hold, Seeds, forks_kept_in};
use tokio::sync::watch;

use crate::harness::{Cluster, Server, eventually, free_address, name};

/// Three servers that hold "kept" and have all stopped, with the founder's disk put back to before
/// the others joined.
async fn rolled_back_founder() -> Cluster {
    let mut cluster = Cluster::of(1).await;
    cluster.crash(0).await;
    cluster.remember(0);
    cluster.start(0).await;
    cluster.join(1, 0).await;
    cluster.join(2, 0).await;
    cluster.await_voters(0..3).await;
    cluster.write("kept").await;
    cluster.assert_everywhere(&["kept"]).await;
    for server in 0..3 {
        cluster.crash(server).await;
    }
    cluster.roll_back(0);
    cluster
}

#[tokio::test]
async fn a_founder_that_led_alone_gives_way_at_first_contact() {
    let mut cluster = rolled_back_founder().await;
    // A restart leaves it no memory of having led, and a longer log than the others'.
    for round in 0..2 {
        cluster.start(0).await;
        for write in 0..20 {
            cluster.write(&format!("alone {round} {write}")).await;
        }
        cluster.crash(0).await;
    }
    cluster.start(0).await;
    cluster.leader().await;
    cluster.start(1).await;
    cluster.start(2).await;
    cluster.start_again(0).await;
    cluster.assert_everywhere(&["kept"]).await;
    assert_eq!(forks_kept_in(&cluster.dir(0)).unwrap(), [cluster.dir(0).join("forked")]);
}

#[tokio::test]
async fn a_founder_that_is_told_of_other_servers_does_not_lead_without_them() {
    let mut cluster = rolled_back_founder().await;
    let unanswered = vec!["https://other".to_owned()];
    let seeds = watch::channel(Seeds { addresses: Vec::new(), unanswered: unanswered.clone() }).1;
    cluster.running.insert(0, Server::start(Config { seeds, ..cluster.config(0) }).await.unwrap());
    cluster.await_hold(0, Hold::NotAlone(unanswered)).await;
}

#[tokio::test]
async fn a_fork_that_has_taken_a_joiner_stops_and_mixes_nothing() {
    let mut cluster = rolled_back_founder().await;
    cluster.start(0).await;
    cluster.join(3, 0).await;
    cluster.await_voters([0, 3]).await;
    cluster.write("forked").await;
    cluster.start(1).await;
    cluster.await_hold(0, Hold::Forked(name(1))).await;

    for server in [3, 0] {
        cluster.crash(server).await;
    }
    cluster.wipe(0);
    cluster.start(2).await;
    cluster.join(0, 1).await;
    cluster.assert_everywhere(&["kept"]).await;
}

#[tokio::test]
async fn a_server_that_is_truly_alone_is_not_unseated_by_one_that_it_removed() {
    let mut cluster = Cluster::of(3).await;
    cluster.write("kept").await;
    cluster.assert_everywhere(&["kept"]).await;
    cluster.crash(2).await;
    for leaving in [2, 1] {
        cluster.leader().await;
        cluster.running[&0].remove(&name(leaving)).await.unwrap();
    }
    cluster.crash(1).await;
    cluster.write("alone").await;
    cluster.crash(0).await;
    cluster.join(0, 1).await;
    cluster.leader().await;

    cluster.start(2).await;
    cluster.await_hold(2, Hold::WaitingFor(vec![name(0), name(1)])).await;
    assert_eq!(cluster.texts(0).await, ["kept", "alone"]);
}

#[tokio::test]
async fn a_join_goes_on_after_the_only_server_has_restarted() {
    let mut cluster = Cluster::of(1).await;
    cluster.write("kept").await;
    let mut walled_in = Config { seeds: cluster.seeds([0]), ..cluster.config(1) };
    walled_in.me.peer_address = free_address().to_string();
    cluster.running.insert(1, Server::start(walled_in).await.unwrap());
    let passed = async || cluster.running[&1].status().hold.is_none().then_some(());
    eventually("it passes the gate", passed).await;
    // It asks for its seat twenty times a second.
    tokio::time::sleep(std::time::Duration::from_secs(1)).await;
    assert_eq!(cluster.running[&0].members().len(), 1, "it cannot be reached, so is no member");
    cluster.crash(1).await;
    cluster.crash(0).await;

    cluster.start(0).await;
    cluster.assert_everywhere(&["kept"]).await;
    cluster.join(1, 0).await;
    cluster.start_again(1).await;
    cluster.await_voters(0..2).await;
    cluster.assert_everywhere(&["kept"]).await;
}
