//! Writes that the kernel refuses. The limit on file size covers the process, so this test has its
//! own.

#[allow(dead_code)]
#[path = "cluster/harness.rs"]
mod harness;

use harness::{Cluster, eventually};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tailbound_consensus::{Hold, ProposeError};

#[tokio::test]
async fn disks_that_stop_growing_refuse_writes_lose_nothing_and_recover() {
    let cluster = Cluster::of(3).await;
    // SAFETY: ignoring a signal installs no handler. It turns the signal into a write error.
    unsafe { libc::signal(libc::SIGXFSZ, libc::SIG_IGN) };
    let unlimited = getrlimit(Resource::Fsize);
    setrlimit(Resource::Fsize, Rlimit { current: Some(6 << 20), ..unlimited }).unwrap();

    let mut outcomes = Vec::new();
    eventually("a disk fails", async || {
        for server in cluster.running.values() {
            let text = format!("{:06}", outcomes.len()).repeat(20_000);
            outcomes.push((server.propose(&text).await.map(drop), text));
        }
        let mut holds = cluster.running.values().map(|server| server.status().hold);
        holds.any(|hold| matches!(hold, Some(Hold::Storage(_)))).then_some(())
    })
    .await;
    assert!(outcomes.iter().any(|(outcome, _)| outcome.is_ok()));

    setrlimit(Resource::Fsize, unlimited).unwrap();
    cluster.write("room again").await;
    for server in 0..3 {
        let texts = cluster.texts(server).await;
        for (outcome, text) in &outcomes {
            match outcome {
                Ok(()) => assert!(texts.contains(text)),
                Err(ProposeError::Refused(_)) => assert!(!texts.contains(text)),
                Err(ProposeError::Unknown) => {}
            }
        }
    }
}
