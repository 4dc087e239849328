//! Times the operations that leave the cluster changed: each to its answer, and to its end.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use tailbound_client::{
    Client, Error,
    api::{HostState, JobState, RolloutState},
};
use tailbound_devcluster::Cluster;

use crate::bench::{Findings, writer::wait_for};

const PATIENCE: Duration = Duration::from_secs(180);

/// The names of the leader and of its two followers.
async fn servers(cluster: &Cluster) -> Result<[String; 3]> {
    let leader = cluster.leader().await?;
    let members = cluster.client().cluster().await?.members;
    let mut names: Vec<_> = members.into_iter().map(|member| member.name).collect();
    names.sort_by_key(|name| *name != leader);
    names.try_into().ok().context("there are not three servers")
}

/// Restarts the `count` largest services at once, and rolls each back. It asks a follower, as for the
/// other routes.
pub(super) async fn time_deploys(
    cluster: &Cluster,
    count: usize,
    findings: &Findings,
) -> Result<()> {
    let [_, asked, _] = servers(cluster).await?;
    let client = &cluster.client_of(&asked);
    let deploy = async |rank| {
        let name = format!("service-{rank}");
        let rolled_out = async || {
            let rollout = client.job_head(&name, 1).await.ok()?.rollout?;
            (rollout.state == RolloutState::Complete).then_some(())
        };
        time(findings, ["restart", "restart_done"], client.restart(&name), rolled_out).await?;
        time(findings, ["rollback", "rollback_done"], client.rollback(&name, None), rolled_out)
            .await
    };
    futures::future::try_join_all((0..count).map(deploy)).await.map(drop)
}

/// Removes hosts and servers. It leaves one server, so nothing can follow it.
pub(super) async fn time_removals(cluster: &Cluster, findings: &Findings) -> Result<()> {
    let [leader, asked, other] = servers(cluster).await?;
    let client = &cluster.client_of(&asked);
    let drained =
        async || (client.host("hollow-1").await.ok()?.state == HostState::Drained).then_some(());
    time(findings, ["drain", "drain_done"], client.drain("hollow-1"), drained).await?;
    client.undrain("hollow-1").await?;
    let replaced = async || are_services_whole(client).await?.then_some(());
    time(findings, ["forget", "forget_done"], client.forget("hollow-2"), replaced).await?;

    // If this fails and matters, the second removal says so.
    drop(client.expect_servers(std::num::NonZeroU32::MIN).await);
    for (timing, name) in [("remove_follower", &other), ("remove_leader", &leader)] {
        let began = Instant::now();
        client.remove_member(name).await.context(timing)?;
        findings.time(timing, began.elapsed());
    }
    let members = client.cluster().await?.members;
    ensure!(members.len() == 1, "a removed server is still among {members:?}");
    Ok(())
}

async fn time<T>(
    findings: &Findings,
    [answered, done]: [&'static str; 2],
    request: impl Future<Output = Result<T, Error>>,
    is_done: impl AsyncFnMut() -> Option<()>,
) -> Result<()> {
    let began = Instant::now();
    request.await.context(answered)?;
    findings.time(answered, began.elapsed());
    wait_for(PATIENCE, is_done).await.with_context(|| format!("the {answered} never ends"))?;
    findings.time(done, began.elapsed());
    Ok(())
}

async fn are_services_whole(client: &Client) -> Option<bool> {
    let jobs = client.jobs().await.ok()?;
    let mut services = jobs.iter().filter(|job| job.name.as_str().starts_with("service-"));
    Some(services.all(|job| job.state == JobState::Running && job.ready >= job.wanted))
}
