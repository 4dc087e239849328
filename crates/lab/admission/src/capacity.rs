//! Is the rate that Tailbound offers true? Compares it with what a real client gets, and with a sweep.

use std::time::Duration;

use anyhow::{Context, Result};
use serde_json::json;
use tailbound_client::{
    Client,
    api::{Capacity, CapacityQuery},
};
use tailbound_model::Quantile;
use tailbound_sketch::Summary;
use tokio::time::sleep;

use crate::{
    rig::{mean_use, one_host},
    service::{Running, Service},
};

/// Each step of the sweep has this many times the rate of the last.
const SWEEP_STEP: f64 = 1.06;
/// One thread of the client sends this many requests a second at most.
const CLIENT_RATE: f64 = 20_000.0;
/// The trial without a load test sends this share of the limit, for so many seconds.
const TRAFFIC: (f64, u64) = (0.25, 60);

/// The flags of `lab capacity`.
#[derive(Debug, clap::Args)]
pub struct Options {
    #[command(flatten)]
    service: Service,
    /// The host's CPUs.
    #[arg(long, default_value_t = 2)]
    cpus: u32,
    /// Skip the load test and the sweep, and take this as the most requests a second that hold.
    #[arg(long)]
    limit: Option<f64>,
    /// Skip the trial without a load test, in which the service has a quarter of its limit.
    #[arg(long, conflicts_with = "limit")]
    no_traffic: bool,
}

pub async fn run(options: &Options) -> Result<bool> {
    let (limit, met) = match options.limit {
        Some(limit) => (limit, true),
        None => options.with_load_test().await?,
    };
    Ok((options.no_traffic || options.with_traffic(limit).await?) && met)
}

async fn capacity(client: &Client) -> Result<Capacity> {
    Ok(client.capacity("service", CapacityQuery::default()).await?)
}

/// The client's p99 in milliseconds over `seconds` at `rate`, failures counted as endless.
async fn p99_at(running: &Running, rate: f64, seconds: u64) -> f64 {
    let threads = (rate / CLIENT_RATE).ceil();
    let share = rate / threads / f64::from(running.service.rate);
    let clients: Vec<_> =
        (0..threads as u64).map(|at| running.drive_as(share, rate as u64 + at)).collect();
    clients.iter().for_each(|client| client.end_after(Duration::from_secs(seconds)));
    sleep(Duration::from_secs(seconds)).await;
    let windows: Vec<_> = clients.into_iter().flat_map(|client| client.finish()).collect();
    let all: Summary = windows.iter().collect();
    let p99 =
        all.quantile(Quantile::P99).filter(|_| !Quantile::P99.is_over(all.errors(), all.count()));
    p99.map_or(f64::INFINITY, |p99| p99.as_micros() as f64 / 1e3)
}

impl Options {
    /// Returns the best rate that the sweep found, and whether the offer held and was 80% of it.
    async fn with_load_test(&self) -> Result<(f64, bool)> {
        let (service, cluster) =
            (Service { load_test: true, ..self.service.clone() }, one_host(self.cpus).await?);
        let started = std::time::Instant::now();
        let running =
            service.start(cluster.client(), "service", 1.0).await?.context("it was refused")?;
        let (took, capacity) = (started.elapsed().as_secs(), capacity(cluster.client()).await?);
        let (offered, target) =
            (capacity.rate.low.context("no rate is offered")?, service.target_ms as f64);
        let (mut sweep, mut best, mut misses) = (Vec::new(), 0.0, 0);
        // It ends at two misses in a row, and looks lower if the offer itself missed.
        let mut rate = offered;
        while misses < 2 || best == 0.0 && rate > offered / 2.0 {
            let (p99, cores) = tokio::join!(
                p99_at(&running, rate, service.seconds),
                mean_use(cluster.client(), "host-1", service.seconds)
            );
            // What a request cost tells the machine's drift from an error of the test.
            sweep.push((rate.round(), p99, (1e6 * cores? / rate).round()));
            (best, misses) = if p99 <= target { (rate.max(best), 0) } else { (best, misses + 1) };
            rate = if misses >= 2 && best == 0.0 {
                rate.min(offered) / SWEEP_STEP
            } else {
                rate * SWEEP_STEP
            };
            if best > 0.0 && best < offered {
                break;
            }
        }
        let log = cluster.log("host-1");
        log.lines().filter(|line| line.contains("load test")).for_each(|line| eprintln!("{line}"));
        cluster.stop()?;
        let met = sweep[0].1 <= target && offered >= 0.8 * best;
        let found = json!({
            "evidence": "load_test", "seconds": took, "rate": capacity.rate, "best": best.round(),
            "share": offered / best, "met": met, "sweep": sweep,
            "points": capacity.points,
        });
        println!("{found}");
        Ok((best, met))
    }

    /// Whether the estimate from light traffic is from 70% to 105% of `limit`.
    async fn with_traffic(&self, limit: f64) -> Result<bool> {
        let cluster = one_host(self.cpus).await?;
        let running = self
            .service
            .start(cluster.client(), "service", 1.0)
            .await?
            .context("it was refused")?;
        p99_at(&running, TRAFFIC.0 * limit, TRAFFIC.1).await;
        let capacity = capacity(cluster.client()).await?;
        cluster.stop()?;
        let share = capacity.rate.low.unwrap_or(0.0) / limit;
        let met = (0.7..=1.05).contains(&share);
        let found = json!({
            "evidence": "traffic", "rate": capacity.rate, "best": limit.round(), "share": share,
            "met": met, "limit": capacity.limit, "points": capacity.points,
        });
        println!("{found}");
        Ok(met)
    }
}
