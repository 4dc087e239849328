//! Does admission mean something? Fills a host with quiet services, then drives them all.

use std::time::Duration;

use anyhow::Result;
use serde_json::json;
use tokio::time::sleep;

use crate::service::{Service, one_host};

/// The flags of `lab packing`.
#[derive(Debug, clap::Args)]
pub struct Options {
    #[command(flatten)]
    service: Service,
    /// The host's CPUs.
    #[arg(long, default_value_t = 4)]
    cpus: u32,
    /// The `cpu` that each service declares.
    #[arg(long)]
    declare: f64,
    /// The share of its promised rate that a service gets while others are being submitted.
    #[arg(long, default_value_t = 0.0)]
    trickle: f64,
    /// Seconds between submissions.
    #[arg(long, default_value_t = 0)]
    pause: u64,
    /// Seconds after a refusal before the one retry.
    #[arg(long, default_value_t = 0)]
    retry_after: u64,
}

pub async fn run(options: &Options) -> Result<bool> {
    let Options { service, cpus, declare, trickle, .. } = *options;
    let cluster = one_host(cpus).await?;
    let (mut addresses, mut trickles, mut refused) = (Vec::new(), Vec::new(), false);
    loop {
        let name = format!("service-{}", addresses.len());
        match service.start(cluster.client(), &name, declare, true).await? {
            Some(address) => {
                // The traffic of a new service does not start the moment that it is ready.
                sleep(Duration::from_secs(options.pause.min(3))).await;
                trickles.extend((trickle > 0.0).then(|| service.drive(address, trickle)));
                addresses.push(address);
                refused = false;
                sleep(Duration::from_secs(options.pause.saturating_sub(3))).await;
            }
            None if std::mem::replace(&mut refused, true) => break,
            None => sleep(Duration::from_secs(options.retry_after)).await,
        }
    }
    drop(trickles);
    let (admitted, seen) = (addresses.len() as u32, service.judge(&addresses).await);
    let held = service.held(seen);
    println!("{}", json!({"admitted": admitted, "seen": seen, "held": held}));
    cluster.stop()?;

    let mut best = if held { admitted } else { cpus - 1 };
    loop {
        let seen = service.force(cpus, best + 1).await?;
        println!("{}", json!({"forced": best + 1, "seen": seen}));
        if !service.held(seen) {
            break;
        }
        best += 1;
    }
    let met = held && 5 * admitted >= 4 * best;
    println!("{}", json!({"admitted": admitted, "best": best, "met": met}));
    Ok(met)
}
