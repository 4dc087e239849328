//! A proposal lasts as long as its term does: no shorter, and no longer.

#[allow(dead_code)]
#[path = "cluster/harness.rs"]
mod harness;

use std::{collections::BTreeSet, sync::Mutex, thread, time::Duration};

use harness::{Cluster, eventually};
use serde::{Deserialize, Serialize};
use tailbound_consensus::{Config, Consensus, ProposeError, Refusal, StateMachine};
use tokio::{
    sync::watch,
    task::{JoinHandle, block_in_place},
    time::{sleep, timeout},
};

/// The commands that some replica has begun to apply.
static STUCK: Mutex<BTreeSet<String>> = Mutex::new(BTreeSet::new());
static RELEASED: Mutex<BTreeSet<String>> = Mutex::new(BTreeSet::new());

/// Applies a command only once the test has released it.
#[derive(Clone, Default, Serialize, Deserialize)]
struct Slow;

impl StateMachine for Slow {
    type Command = String;
    type Output = ();

    fn apply(&mut self, _: u64, command: &String) {
        STUCK.lock().unwrap().insert(command.clone());
        block_in_place(|| {
            while !RELEASED.lock().unwrap().contains(command) {
                thread::sleep(Duration::from_millis(5));
            }
        });
    }

    fn begin_epoch(&mut self, _: u64) {}
}

type Server = Consensus<Slow>;

fn release(command: &str) {
    RELEASED.lock().unwrap().insert(command.into());
}

async fn start(cluster: &Cluster, size: usize) -> Vec<Server> {
    let mut servers = Vec::new();
    for server in 0..size {
        let seeds = cluster.seeds((server > 0).then_some(0));
        let config = Config { init: server == 0, seeds, ..cluster.config(server) };
        servers.push(Server::start(config).await.unwrap());
    }
    let voters = || servers[0].members().iter().filter(|seat| seat.voter).count();
    eventually("all have a vote", async || (voters() == size).then_some(())).await;
    servers
}

fn leading_term(server: &Server) -> Option<u64> {
    server.leader().borrow().as_ref().filter(|leader| leader.is_me).map(|leader| leader.term)
}

/// A leader and its term, with a proposal that is in its log and has no outcome yet.
async fn stuck(
    servers: &[Server],
    command: &'static str,
) -> (Server, u64, JoinHandle<Result<(), ProposeError>>) {
    eventually("a proposal is under way", async || {
        let (leader, term) = servers.iter().find_map(|it| Some((it.clone(), leading_term(it)?)))?;
        let proposer = leader.clone();
        let proposal =
            tokio::spawn(async move { proposer.propose_in(term, &command.into()).await.map(drop) });
        while !proposal.is_finished() {
            if STUCK.lock().unwrap().contains(command) {
                return Some((leader, term, proposal));
            }
            sleep(Duration::from_millis(5)).await;
        }
        None
    })
    .await
}

#[tokio::test]
async fn a_slow_commit_is_waited_for_however_long_it_takes() {
    let cluster = Cluster::unstarted();
    let servers = start(&cluster, 1).await;
    let (_, _, mut proposal) = stuck(&servers, "slow").await;
    tokio::time::pause();
    let early = timeout(Duration::from_secs(3600), &mut proposal).await;
    tokio::time::resume();
    release("slow");
    assert!(early.is_err(), "{early:?}");
    assert_eq!(proposal.await.unwrap(), Ok(()));
}

#[tokio::test]
async fn a_shutdown_ends_the_wait() {
    let cluster = Cluster::unstarted();
    let servers = start(&cluster, 1).await;
    let (leader, _, proposal) = stuck(&servers, "shutdown").await;
    let stopping = tokio::spawn(async move { leader.shutdown().await });
    let outcome = timeout(Duration::from_secs(60), proposal).await;
    release("shutdown");
    assert_eq!(outcome.unwrap().unwrap(), Err(ProposeError::Unknown));
    stopping.await.unwrap();
}

#[tokio::test]
async fn a_hand_over_ends_the_wait_and_its_term_takes_no_more_commands() {
    let cluster = Cluster::unstarted();
    let servers = start(&cluster, 2).await;
    let (leader, term, proposal) = stuck(&servers, "hand-over").await;
    eventually("the wait ends", async || {
        leader.hand_over().await;
        proposal.is_finished().then_some(())
    })
    .await;
    release("hand-over");
    assert_eq!(proposal.await.unwrap(), Err(ProposeError::Unknown));

    eventually("it leads again", async || {
        for other in servers.iter().filter(|_| leading_term(&leader).is_none()) {
            other.hand_over().await;
        }
        leading_term(&leader)
    })
    .await;
    release("stale");
    let stale = leader.propose_in(term, &"stale".into()).await.map(drop);
    assert_eq!(stale, Err(Refusal::NotLeader.into()));
}

#[tokio::test]
async fn a_leader_that_is_cut_off_waits_until_it_hears_from_the_others_again() {
    let mut cluster = Cluster::of(3).await;
    // It may lose its followers between two commands, and then refuses the next.
    let (followers, writer, written) = eventually("a command is caught", async || {
        let [leader, second, third] = cluster.by_role().await;
        let leader = cluster.running[&leader].clone();
        let term = leader.leader().borrow().as_ref()?.term;
        let (stop, written) = watch::channel(0);
        let mut writer = tokio::spawn(async move {
            while !stop.is_closed() {
                leader.propose_in(term, &"text".into()).await?;
                stop.send_modify(|count| *count += 1);
            }
            Ok::<_, ProposeError>(())
        });
        cluster.crash(second).await;
        cluster.crash(third).await;
        sleep(Duration::from_secs(1)).await;
        tokio::time::pause();
        let early = timeout(Duration::from_secs(3600), &mut writer).await;
        tokio::time::resume();
        if early.is_err() {
            return Some(([second, third], writer, written));
        }
        cluster.start(second).await;
        cluster.start(third).await;
        None
    })
    .await;
    let acknowledged = *written.borrow();
    drop(written);
    for follower in followers {
        cluster.start(follower).await;
    }
    let outcome = timeout(Duration::from_secs(60), writer).await.unwrap().unwrap();
    let stored = cluster.texts(followers[0]).await.len();
    assert!(stored >= acknowledged + usize::from(outcome.is_ok()), "{outcome:?}");
}
