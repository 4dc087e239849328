//! Three replicas in one process, over TLS on loopback, with their folders in `TMPDIR`.

#[allow(dead_code)]
#[path = "../tests/cluster/harness.rs"]
mod harness;

use std::time::{Duration, Instant};

use futures::future::join_all;
use harness::{Cluster, Server};

const RUN: Duration = Duration::from_secs(5);
const FAILOVERS: usize = 40;

fn print(what: &str, mut times: Vec<Duration>) {
    times.sort();
    let [median, p99, worst] =
        [0.5, 0.99, 1.0].map(|q| times[((times.len() - 1) as f64 * q) as usize]);
    println!("{what}: {} in all, p50 {median:.2?}, p99 {p99:.2?}, worst {worst:.2?}", times.len());
}

/// Times `call` from `callers` closed loops, until `done`.
async fn repeat(callers: usize, done: impl Fn() -> bool, call: impl AsyncFn()) -> Vec<Duration> {
    let caller = async |_| {
        let mut times = Vec::new();
        while !done() {
            let began = Instant::now();
            call().await;
            times.push(began.elapsed());
        }
        times
    };
    join_all((0..callers).map(caller)).await.concat()
}

fn after(duration: Duration) -> impl Fn() -> bool {
    let end = Instant::now() + duration;
    move || Instant::now() >= end
}

async fn writes(
    server: &Server,
    writers: usize,
    bytes: usize,
    done: impl Fn() -> bool,
) -> Vec<Duration> {
    let text = "x".repeat(bytes);
    repeat(writers, done, async || assert!(server.propose(&text).await.is_ok())).await
}

async fn throughput() {
    for (writers, bytes) in [(1, 256), (2, 20_000), (256, 256)] {
        let cluster = Cluster::of(3).await;
        let [leader, follower, _] = cluster.by_role().await;
        let times = writes(&cluster.running[&leader], writers, bytes, after(RUN)).await;
        let written = times.len();
        print(&format!("{RUN:?} of {writers} writers of {bytes} B"), times);
        let follower = &cluster.running[&follower];
        let read = async || assert_eq!(follower.read().await.unwrap().state.texts.len(), written);
        print(
            &format!("{RUN:?} of {writers} readers at a follower"),
            repeat(writers, after(RUN), read).await,
        );
    }
}

async fn large_snapshot() {
    let mut cluster = Cluster::of(3).await;
    let [leader, _, emptied] = cluster.by_role().await;
    let leader = cluster.running[&leader].clone();
    let large = || leader.status().snapshot_bytes >= 250 << 20;
    print("writes of 300 kB up to a snapshot of 250 MiB", writes(&leader, 1, 300_000, large).await);
    leader.compact().await.unwrap();
    cluster.crash(emptied).await;
    cluster.wipe(emptied);
    let (began, before) = (Instant::now(), leader.status());
    cluster.start(emptied).await;
    let refilled = || cluster.running[&emptied].status().applied_index > before.applied_index;
    print(
        "writes of 256 B while an emptied server refills",
        writes(&leader, 1, 256, refilled).await,
    );
    let elections = leader.status().elections - before.elections;
    println!(
        "{} MiB refilled in {:.2?}, with {elections} elections",
        before.snapshot_bytes >> 20,
        began.elapsed()
    );
}

async fn failover() {
    let mut cluster = Cluster::of(3).await;
    let (mut failovers, mut restarts) = (Vec::new(), Vec::new());
    for round in 0..FAILOVERS {
        let leader = cluster.leader().await;
        let began = Instant::now();
        cluster.crash(leader).await;
        cluster.write(&round.to_string()).await;
        failovers.push(began.elapsed());
        let began = Instant::now();
        cluster.start(leader).await;
        assert_eq!(cluster.texts(leader).await.len(), round + 1);
        restarts.push(began.elapsed());
    }
    print("from a leader's stop to the next commit", failovers);
    print("from a restart to its first read", restarts);
}

#[tokio::main]
async fn main() {
    throughput().await;
    large_snapshot().await;
    failover().await;
}
