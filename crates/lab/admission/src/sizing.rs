//! Does a wrong first guess of CPU end up right?

use std::{slice, time::Duration};

use anyhow::{Context, Result};
use serde_json::json;
use tokio::time::sleep;

use crate::{
    judge::{Seen, judge, judge_bare},
    rig::{fill_host, hog, one_host, submit},
    service::Service,
};

/// The time given to learn the size: the 45 windows that a shrink needs, and some.
const LEARNING: Duration = Duration::from_secs(60);

/// The flags of `lab sizing`.
#[derive(Debug, clap::Args)]
pub struct Options {
    #[command(flatten)]
    service: Service,
    /// The host's CPUs.
    #[arg(long, default_value_t = 4)]
    cpus: u32,
    /// The `cpu` that the service declares.
    #[arg(long)]
    declare: f64,
    /// Let the committed neighbour run a thread on every CPU, far beyond what it reserved.
    #[arg(long)]
    greedy: bool,
}

pub async fn run(&Options { ref service, cpus, declare, greedy }: &Options) -> Result<bool> {
    let mut smallest = 1;
    while smallest < cpus && !judge_bare(smallest, slice::from_ref(service)).await?.held {
        smallest += 1;
    }

    let cluster = one_host(cpus).await?;
    let client = cluster.client();
    let running = service.start(client, "service", declare).await?.context("refused")?;
    submit(client, &format!("name = 'batch'\n{}", hog(cpus))).await?;
    let traffic = running.drive(1.0);
    sleep(LEARNING).await;
    let reserved = client.job("service").await?.tasks[0].cpu;
    let filled = fill_host(client, "host-1", f64::from(cpus) - reserved, greedy).await.is_ok();
    drop(traffic);

    let seen = Seen::worst(&judge(&[running]).await);
    cluster.stop()?;
    let met = filled && seen.held && reserved <= 1.5 * f64::from(smallest);
    println!(
        "{}",
        json!({"declared": declare, "reserved": reserved, "smallest_cpu_set": smallest, "host_filled": filled,
               "seen": seen, "met": met})
    );
    Ok(met)
}
