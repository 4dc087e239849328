//! Brings on Raft's own snapshots, and says when one is being written.

use std::{fs, time::Duration};

use anyhow::{Context, Result};
use tailbound_devcluster::{Cluster, Role};
use tailbound_model::Secret;
use tokio::time::{sleep, timeout};

use super::admission::Admissions;
use crate::bench::Findings;

/// A secret that is set over and over lengthens the log, and leaves the ledger as large as it was.
const PADDING_BYTES: usize = 64 << 10;
const PADDING_PAUSE: Duration = Duration::from_millis(5);
const LOOK_INTERVAL: Duration = Duration::from_millis(2);
const PATIENCE: Duration = Duration::from_secs(180);

/// Covers the deletion of the entries that the snapshot has replaced.
const AFTERMATH: Duration = Duration::from_secs(1);

/// Times the admissions from the start of each of `count` snapshots until after its end.
pub(super) async fn bring_on(
    cluster: &Cluster,
    count: usize,
    admissions: &Admissions<'_>,
    findings: &Findings,
) -> Result<()> {
    for _ in 0..count {
        admissions.time_as("admit_between_snapshots");
        tokio::select! {
            Err(error) = pad_log(cluster) => return Err(error),
            begun = timeout(PATIENCE, until_writing(cluster, true)) => begun.context("no snapshot")?,
        }
        admissions.time_as("admit_during_snapshots");
        timeout(PATIENCE, until_writing(cluster, false)).await.context("an endless snapshot")?;
        sleep(AFTERMATH).await;
        findings.count("snapshots", 1);
    }
    Ok(())
}

async fn pad_log(cluster: &Cluster) -> Result<()> {
    loop {
        cluster.client().set_secret("padding", Secret::new("x".repeat(PADDING_BYTES))).await?;
        sleep(PADDING_PAUSE).await;
    }
}

/// Waits until some server has a half-written file beside its snapshot, or until none has.
async fn until_writing(cluster: &Cluster, wanted: bool) {
    let is_writing = || {
        let servers = cluster.nodes().iter().filter(|node| node.role == Role::Server);
        let folders = servers.flat_map(|node| fs::read_dir(node.data_dir.join("raft/state")));
        let mut files = folders.flatten().flatten();
        files.any(|file| file.file_name().to_string_lossy().starts_with(".staging"))
    };
    while is_writing() != wanted {
        sleep(LOOK_INTERVAL).await;
    }
}
