//! A disk that fails under a proposal. The limit on file size covers the process, so this test has
//! its own.

#[allow(dead_code)]
#[path = "cluster/harness.rs"]
mod harness;

use std::time::Duration;

use harness::Cluster;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tailbound_consensus::{ProposeError, Refusal};
use tokio::time::timeout;

#[tokio::test]
async fn a_storage_failure_ends_the_wait_and_the_term() {
    let cluster = Cluster::of(1).await;
    let server = &cluster.running[&cluster.leader().await];
    let term = server.leader().borrow().as_ref().unwrap().term;
    // SAFETY: ignoring a signal installs no handler. It turns the signal into a write error.
    unsafe { libc::signal(libc::SIGXFSZ, libc::SIG_IGN) };
    let unlimited = getrlimit(Resource::Fsize);
    setrlimit(Resource::Fsize, Rlimit { current: Some(6 << 20), ..unlimited }).unwrap();
    let too_large = "x".repeat(7 << 20);
    let outcome = timeout(Duration::from_secs(60), server.propose_in(term, &too_large)).await;
    setrlimit(Resource::Fsize, unlimited).unwrap();
    assert_eq!(outcome.unwrap().map(drop), Err(ProposeError::Unknown));

    cluster.write("room again").await;
    let stale = server.propose_in(term, &"stale".into()).await.map(drop);
    assert_eq!(stale, Err(Refusal::NotLeader.into()));
}
