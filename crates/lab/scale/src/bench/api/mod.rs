//! `lab scale api`: what clients wait for, on a fleet that is full of services.

mod admission;
mod failover;
mod forecasts;
mod operations;
mod routes;
mod snapshots;

use std::{future::pending, time::Duration};

use anyhow::Result;
use futures::FutureExt;
use serde_json::json;
use tokio::time::sleep;

pub(super) use self::admission::Admissions;
use super::{
    Findings, fleet::FleetArgs, services::Services, soak::churn, usage::Meter, writer::Writer,
};

/// Admissions a second when nothing else happens, as in the comparison with kube-scheduler.
const LIGHT_RATE: f64 = 20.0;

/// Lets the services' own rollouts and probation end before anything is timed.
const SETTLING: Duration = Duration::from_secs(8);

/// The flags of `lab scale api`.
#[derive(Debug, clap::Args)]
pub struct Args {
    #[command(flatten)]
    fleet: FleetArgs,
    /// Service tasks that run throughout [default: 15 for each host]
    #[arg(long)]
    service_tasks: Option<u32>,
    /// How long the light phase lasts, and then the busy one
    #[arg(long, default_value_t = 30)]
    seconds: u64,
    /// Admissions a second in the busy phase. Each job is also stopped again
    #[arg(long, default_value_t = 500.0)]
    rate: f64,
    /// Clients that send them, each with its own connections
    #[arg(long, default_value_t = 1000, value_parser = clap::value_parser!(u32).range(1..))]
    clients: u32,
    /// Batch tasks a second from the busy phase on [default: one for every two hosts]
    #[arg(long)]
    batch_rate: Option<f64>,
    /// How many of Raft's snapshots to bring on, under the busy phase's load
    #[arg(long, default_value_t = 3)]
    snapshots: usize,
    /// How often each route and command is timed
    #[arg(long, default_value_t = 10)]
    samples: usize,
    /// How many leaders to kill, and as many to pause, under the busy phase's load
    #[arg(long, default_value_t = 0)]
    failovers: usize,
    /// End by timing a restart and a rollback under that load, a drain, and the removal of a host and two servers
    #[arg(long)]
    operations: bool,
    /// How many of the largest services those restart at once
    #[arg(long, default_value_t = 1, requires = "operations")]
    deploys: usize,
    /// Only time forecasts, and admissions at `--rate` beside them and alone
    #[arg(long)]
    forecasts: bool,
}

pub(super) async fn run(args: Args, findings: &Findings) -> Result<()> {
    let (fleet, length) = (&args.fleet, Duration::from_secs(args.seconds));
    let mut cluster = fleet.start().await?;
    let writer = Writer::new(cluster.target(), findings)?;
    let tasks = args.service_tasks.unwrap_or(fleet.size.hosts as u32 * 15);
    let services = Services::start(&writer, tasks, &fleet.size, findings).await?;
    let admissions =
        Admissions::new(cluster.target(), args.clients, fleet.size.random(2), findings)?;
    let (client, mut meter) = (cluster.client().clone(), Meter::default());
    sleep(SETTLING).await;
    if args.forecasts {
        admissions.connect().await?;
        return forecasts::trials(&cluster, (&admissions, args.rate), length, findings).await;
    }

    admissions.send("admit_unconnected", LIGHT_RATE, length / 2).await;
    admissions.connect().await?;
    meter.read(cluster.nodes());
    admissions.send("admit_light", LIGHT_RATE, length).await;
    findings.progress(json!({"phase": "light", "nodes": meter.read(cluster.nodes())}));

    let batch_rate = args.batch_rate.unwrap_or(fleet.size.hosts as f64 / 2.0);
    let phases = async {
        let busy = admissions.send("admit_busy", args.rate, length);
        tokio::join!(routes::scrape_leader(&cluster, length), busy).0?;
        findings.progress(json!({"phase": "busy", "nodes": meter.read(cluster.nodes())}));
        tokio::select! {
            result = snapshots::bring_on(&cluster, args.snapshots, &admissions, findings) => result?,
            () = admissions.send("admit_between_snapshots", args.rate, Duration::MAX) => {}
        }
        routes::time_all(&cluster, args.samples, findings).await?;
        tokio::select! {
            result = failover::trials(&mut cluster, args.failovers, findings) => result?,
            () = admissions.send("admit_failing_over", args.rate, Duration::MAX) => {}
        }
        services.check_tasks(&client, findings).await?;
        if !args.operations {
            return Ok(());
        }
        tokio::select! {
            result = operations::time_deploys(&cluster, args.deploys, findings) => result?,
            () = admissions.send("admit_during_deploys", args.rate, Duration::MAX) => {}
        }
        operations::time_removals(&cluster, findings).await
    };
    // With a rate of zero the churn ends at once.
    let churn = churn(&writer, batch_rate, Duration::MAX, fleet.size.random(3), findings);
    tokio::select! {
        result = phases => result,
        never = churn.then(|()| pending()) => never,
    }
}
