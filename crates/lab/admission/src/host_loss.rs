//! Does a service of three replicas hold on full hosts when one of them is lost?

use std::{net::SocketAddr, time::Duration};

use anyhow::{Context, Result, ensure};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::json;
use tailbound_client::{Client, api::Endpoint};
use tailbound_devcluster::Cluster;
use tailbound_workloads::load;
use tokio::time::sleep;

use crate::{
    judge::{SETTLING_WINDOWS, Seen},
    rig::{fill_host, hosts, mean_use, on_cpus, own_cpus},
    service::Service,
};

const HOSTS: u32 = 3;
/// The time given to learn the size, which a cold start does not set.
const LEARNING: Duration = Duration::from_secs(60);

/// The flags of `lab host-loss`.
#[derive(Debug, clap::Args)]
pub struct Options {
    #[command(flatten)]
    service: Service,
    /// Each host's CPUs.
    #[arg(long, default_value_t = 2)]
    cpus: u32,
    /// The `cpu` that the service declares.
    #[arg(long, default_value_t = 0.25)]
    declare: f64,
}

pub async fn run(&Options { ref service, cpus, declare }: &Options) -> Result<bool> {
    let client_cpus: Vec<_> = own_cpus().into_iter().skip((HOSTS * cpus) as usize).collect();
    ensure!(!client_cpus.is_empty(), "{HOSTS} hosts of {cpus} CPUs leave none for the client");
    let mut cluster = hosts(HOSTS, cpus).await?;
    let client = cluster.client().clone();
    let service = Service { replicas: HOSTS, ..service.clone() };
    service.start(&client, "service", declare).await?.context("it was refused")?;

    let traffic = on_cpus(&client_cpus, || load::Client::start(service.plan(1.0, 1), Vec::new()));
    let follow = load::follow(client.clone(), "service".into(), |ready| {
        traffic.set_endpoints(ready.iter().filter_map(address).collect());
    });
    let trial = async {
        sleep(LEARNING).await;
        let used = mean_use(&client, "host-1", 5).await?;
        let reserved = reservations(&client).await?;
        let mut filled = Vec::new();
        for task in client.job("service").await?.tasks {
            let host = task.host.context("a replica has no host")?;
            filled
                .push(fill_host(&client, host.as_str(), f64::from(cpus) - task.cpu, false).await?);
        }
        let judged = async || {
            let (first, seconds) = (traffic.windows().len(), service.seconds as usize);
            while traffic.windows_from(first).len() < SETTLING_WINDOWS + seconds {
                sleep(Duration::from_millis(200)).await;
            }
            Seen::of(&service, &traffic.windows_from(first))
        };
        let before = judged().await;
        lose(&mut cluster, "host-1").await?;
        let after = judged().await;
        let job = client.job("service").await?;
        let met = before.held && after.held;
        let found = json!({
            "reserved": reserved, "used": used, "filled": filled,
            "before": before, "after": after, "met": met,
            "reserved_after": reservations(&client).await?, "ready_after": job.summary.ready,
            "shown": job.summary.promise_state, "reason": job.promise_reason,
        });
        println!("{found}");
        anyhow::Ok(met)
    };
    let met = tokio::select! {
        met = trial => met?,
        () = follow => unreachable!("it follows for ever"),
    };
    drop(traffic);
    cluster.stop()?;
    Ok(met)
}

fn address(endpoint: &Endpoint) -> Option<SocketAddr> {
    endpoint.address.parse().ok()
}

async fn reservations(client: &Client) -> Result<Vec<f64>> {
    let tasks = client.job("service").await?.tasks;
    Ok(tasks.iter().filter(|task| task.ready).map(|task| task.cpu).collect())
}

/// Kills the host's agent, and then its replica, so that nobody tells the servers.
async fn lose(cluster: &mut Cluster, host: &str) -> Result<()> {
    let tasks = cluster.client().job("service").await?.tasks;
    let task = tasks.iter().find(|task| task.host.as_ref().is_some_and(|it| it.as_str() == host));
    let pid = task.and_then(|task| Pid::from_raw(task.pid? as i32));
    let pid = pid.with_context(|| format!("no replica runs on {host}"))?;
    cluster.kill(host)?;
    Ok(kill_process(pid, Signal::KILL)?)
}
