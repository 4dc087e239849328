//! The time from a leader's end to the next guaranteed admission.

use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use futures::{StreamExt, stream};
use tailbound_client::Client;
use tailbound_devcluster::Cluster;
use tokio::time::{sleep, timeout};

use super::admission::{is_right, small_job};
use crate::bench::{Findings, writer::wait_for};

/// A probe is sent this often, without waiting for the ones before it.
const PROBE_INTERVAL: Duration = Duration::from_millis(10);
const PATIENCE: Duration = Duration::from_secs(60);

/// Lets a returned server take in the measurements and the load before the next fault.
const REST: Duration = Duration::from_secs(3);

/// Kills `count` leaders, then pauses as many. A paused one closes no connection, like one whose
/// machine has lost power.
pub(super) async fn trials(cluster: &mut Cluster, count: usize, findings: &Findings) -> Result<()> {
    for trial in 0..2 * count {
        sleep(REST).await;
        let servers = cluster.client().cluster().await?;
        let survivor = servers.members.iter().find(|member| member.name != servers.leader);
        let survivor = cluster.client_of(&survivor.context("no follower")?.name).single_attempt();
        let (leader, kill, began) = (&servers.leader, trial < count, Instant::now());
        if kill {
            cluster.signal(leader, rustix::process::Signal::KILL)
        } else {
            cluster.pause(leader)
        }?;
        timeout(PATIENCE, first_admission(&survivor, trial)).await.context("no admission")?;
        findings
            .time(if kill { "resumed_after_kill" } else { "resumed_after_pause" }, began.elapsed());

        if kill { cluster.restart(leader) } else { cluster.resume(leader) }?;
        let returned = cluster.client_of(leader).single_attempt();
        let caught_up = wait_for(PATIENCE, async || returned.cluster().await.ok()).await;
        caught_up.with_context(|| format!("{leader} did not come back"))?;
        for job in cluster.client().jobs().await? {
            if job.name.as_str().starts_with("probe-") {
                cluster.client().stop(job.name.as_str()).await?;
            }
        }
    }
    Ok(())
}

async fn first_admission(server: &Client, trial: usize) {
    let probe = async |number: u64| {
        let spec = small_job(format!("probe-{trial}-{number}"), 1);
        server.apply(&spec, None).await.is_ok_and(|applied| is_right(&applied, &spec))
    };
    let numbers = stream::iter(0..).then(async |number| (sleep(PROBE_INTERVAL).await, number).1);
    numbers.map(probe).buffer_unordered(1_000).any(async |admitted| admitted).await;
}
