//! Random faults under constant writing, against the real openraft.

use std::{cell::RefCell, collections::BTreeSet, time::Duration};

use futures::future::join_all;
use rand::{random_bool, random_range};
use tailbound_consensus::ProposeError;
use tokio::time::{sleep, timeout};

use crate::harness::{Cluster, name};

const ROUNDS: usize = 12;
const WRITERS: usize = 4;

#[derive(Default)]
struct Told {
    committed: BTreeSet<String>,
    refused: BTreeSet<String>,
}

/// Writes to every server, and breaks off while writes are still in flight.
async fn write_for_a_moment(cluster: &Cluster, round: usize, told: &RefCell<Told>) {
    let writers =
        cluster.running.iter().flat_map(|server| (0..WRITERS).map(move |writer| (server, writer)));
    let writers = writers.map(async |((index, server), writer)| {
        for count in 0.. {
            let text = format!("{round}/{index}/{writer}/{count}");
            match server.propose(&text).await {
                Ok(_) => {
                    told.borrow_mut().committed.insert(text);
                }
                Err(ProposeError::Unknown) => {}
                Err(ProposeError::Refused(_)) => {
                    told.borrow_mut().refused.insert(text);
                    sleep(Duration::from_millis(10)).await;
                }
            }
        }
    });
    let _ = timeout(Duration::from_millis(random_range(20..200)), join_all(writers)).await;
}

async fn storm(size: usize) {
    let mut cluster = Cluster::of(size).await;
    let told = RefCell::default();
    for server in 0..size {
        cluster.crash(server).await;
        cluster.remember(server);
        cluster.start(server).await;
        cluster.texts(server).await;
    }
    for round in 0..ROUNDS {
        write_for_a_moment(&cluster, round * 3, &told).await;
        if random_bool(0.4) {
            cluster.running[&random_range(0..size)].compact().await.unwrap();
        }
        // A minority lose data, and any others may crash with them.
        let losers: BTreeSet<_> = (0..size / 2).map(|_| random_range(0..size)).collect();
        let down: Vec<_> =
            (0..size).filter(|server| losers.contains(server) || random_bool(0.2)).collect();
        for &server in &down {
            cluster.crash(server).await;
        }
        write_for_a_moment(&cluster, round * 3 + 1, &told).await;
        for &server in &down {
            match random_range(0..3) {
                0 if losers.contains(&server) => cluster.wipe(server),
                1 if losers.contains(&server) => cluster.roll_back(server),
                _ => cluster.remember(server),
            }
            cluster.start(server).await;
        }
        write_for_a_moment(&cluster, round * 3 + 2, &told).await;
        for server in 0..size {
            let texts: BTreeSet<_> = cluster.texts(server).await.into_iter().collect();
            let Told { committed, refused } = &*told.borrow();
            assert!(committed.is_subset(&texts), "{} lost a write in round {round}", name(server));
            assert!(refused.is_disjoint(&texts), "{} has a refused write", name(server));
        }
    }
    assert!(!told.borrow().committed.is_empty());
}

#[tokio::test]
async fn three_servers_keep_their_word() {
    storm(3).await;
}

#[tokio::test]
async fn five_servers_keep_their_word() {
    storm(5).await;
}
