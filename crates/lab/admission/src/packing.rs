//! Does admission mean something? Fills a host with quiet services, then drives them all.

use std::{collections::BTreeMap, net::SocketAddr, time::Duration};

use anyhow::Result;
use serde::Serialize;
use serde_json::json;
use tailbound_client::Client;
use tokio::time::sleep;

use crate::service::{Seen, Service, one_host};

/// The share of its promised rate that a trickle has.
const TRICKLE: f64 = 0.05;
/// The traffic of a new service does not start the moment that it is ready.
const QUIET_START: Duration = Duration::from_secs(3);

/// The flags of `lab packing`.
#[derive(Debug, clap::Args)]
pub struct Options {
    #[command(flatten)]
    service: Service,
    /// The host's CPUs.
    #[arg(long, default_value_t = 4)]
    cpus: u32,
    /// The `cpu` that each service declares. Each of several, comma-separated, gets its own run.
    #[arg(long, required = true, value_delimiter = ',')]
    declare: Vec<f64>,
    /// The traffic before the services are driven. Each of several gets its own runs.
    #[arg(long, value_enum, value_delimiter = ',', default_value = "none")]
    traffic: Vec<Traffic>,
    /// Seconds for which the first service has that traffic, before the second is submitted.
    #[arg(long, default_value_t = 50)]
    lead: u64,
}

/// What there is to measure while the services are submitted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, clap::ValueEnum)]
#[serde(rename_all = "snake_case")]
enum Traffic {
    /// Nothing.
    None,
    /// Each service gets a twentieth of its promised rate.
    Trickle,
    /// The first service gets its promised rate for a while, and the others nothing.
    Pilot,
}

/// What came of one way of submitting.
#[derive(Debug, Serialize)]
struct Run {
    declared: f64,
    traffic: Traffic,
    admitted: u32,
    /// What the last service reserved before it was driven.
    reserved: f64,
    seen: Seen,
    held: bool,
    /// How many promises the cluster showed in each state, at the end of the drive.
    shown: BTreeMap<String, u32>,
}

pub async fn run(options: &Options) -> Result<bool> {
    let mut runs = Vec::new();
    for &traffic in &options.traffic {
        for &declared in &options.declare {
            let run = options.admit_and_drive(declared, traffic).await?;
            eprintln!("{}", json!(run));
            runs.push(run);
        }
    }
    let held = runs.iter().filter(|run| run.held).map(|run| run.admitted);
    let best = options.best_packing(held.max().unwrap_or(0)).await?;
    let met = |run: &Run| run.held && 5 * run.admitted >= 4 * best;
    runs.iter().for_each(|run| println!("{}", json!({"run": run, "best": best, "met": met(run)})));
    Ok(runs.iter().all(met))
}

impl Options {
    async fn admit_and_drive(&self, declared: f64, traffic: Traffic) -> Result<Run> {
        let cluster = one_host(self.cpus).await?;
        let addresses = self.fill(cluster.client(), declared, traffic).await?;
        let last = cluster.client().job(&name(addresses.len().saturating_sub(1))).await?;
        let seen = self.service.judge(&addresses).await;
        let mut shown = BTreeMap::new();
        for number in 0..addresses.len() {
            let state = cluster.client().job(&name(number)).await?.summary.promise_state;
            *shown.entry(state.map(|state| state.to_string()).unwrap_or_default()).or_default() +=
                1;
        }
        cluster.stop()?;
        let (admitted, reserved) = (addresses.len() as u32, last.tasks[0].cpu);
        Ok(Run {
            declared,
            traffic,
            admitted,
            reserved,
            seen,
            held: self.service.held(seen),
            shown,
        })
    }

    /// Submits services until one is refused, and returns the addresses of the others.
    async fn fill(&self, client: &Client, cpu: f64, traffic: Traffic) -> Result<Vec<SocketAddr>> {
        let (mut addresses, mut trickles) = (Vec::new(), Vec::new());
        while let Some(address) = self.service.start(client, &name(addresses.len()), cpu).await? {
            let lead = Duration::from_secs(if addresses.is_empty() { self.lead } else { 0 });
            addresses.push(address);
            match traffic {
                Traffic::Trickle => {
                    sleep(QUIET_START).await;
                    trickles.push(self.service.drive(address, TRICKLE));
                    sleep(lead).await;
                }
                Traffic::Pilot if !lead.is_zero() => {
                    let _traffic = self.service.drive(address, 1.0);
                    sleep(lead).await;
                }
                Traffic::None | Traffic::Pilot => {}
            }
        }
        Ok(addresses)
    }

    /// The most copies that hold with no scheduler at all, given that `known` do.
    async fn best_packing(&self, known: u32) -> Result<u32> {
        let mut best = known;
        loop {
            let seen = self.service.bare(self.cpus, best + 1).await?;
            println!("{}", json!({"bare": best + 1, "seen": seen}));
            if !self.service.held(seen) {
                return Ok(best);
            }
            best += 1;
        }
    }
}

fn name(number: usize) -> String {
    format!("service-{number}")
}
