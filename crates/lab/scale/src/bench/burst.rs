//! `lab scale burst`.

use std::{
    num::NonZeroUsize,
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use futures::{StreamExt, stream};
use serde_json::json;
use tailbound_model::{JobKey, Millicores};

use super::{
    Findings,
    findings::round,
    fleet::FleetArgs,
    hosts::Servers,
    mix,
    services::Services,
    usage::Meter,
    writer::{Writer, wait_for},
};

const SUBMITTED_AT_ONCE: usize = 64;
const PATIENCE: Duration = Duration::from_secs(300);
/// Small enough that the whole burst fits at once.
const TASK_CPU: Millicores = Millicores(100);

/// The flags of `lab scale burst`.
#[derive(Debug, clap::Args)]
pub struct Args {
    #[command(flatten)]
    fleet: FleetArgs,
    /// Service tasks that are running beforehand [default: 15 for each host]
    #[arg(long)]
    service_tasks: Option<u32>,
    /// Batch tasks in the burst, in jobs of about 70 on average
    #[arg(long, default_value_t = 200_000)]
    tasks: u32,
    /// Teams among which the jobs are dealt [default: all are of the default team]
    #[arg(long)]
    teams: Option<NonZeroUsize>,
}

pub(super) async fn run(args: Args, findings: &Findings) -> Result<()> {
    let cluster = args.fleet.start().await?;
    let (writer, client) = (Writer::new(cluster.target(), findings)?, cluster.client());
    // Before the services, so that these are equally old at the burst however many teams there are.
    for number in 0..args.teams.map_or(0, NonZeroUsize::get) {
        client.set_team(&format!("team-{number}"), Default::default()).await?;
    }
    let service_tasks = args.service_tasks.unwrap_or(args.fleet.size.hosts as u32 * 15);
    let services = Services::start(&writer, service_tasks, &args.fleet.size, findings).await?;

    let (mut random, mut left, mut jobs) = (args.fleet.size.random(2), args.tasks, Vec::new());
    while left > 0 {
        let tasks = mix::array_size(&mut random).min(left);
        jobs.push(mix::batch(format!("batch-{}", jobs.len()), tasks, 1e6, TASK_CPU));
        left -= tasks;
    }
    if let Some(teams) = args.teams {
        for (number, job) in jobs.iter_mut().enumerate() {
            let team = format!("team-{}", number % teams);
            job.name = JobKey::new(&team.parse()?, &job.name.name().parse()?);
        }
    }
    let (mut meter, wanted) = (Meter::default(), u64::from(service_tasks + args.tasks));
    meter.read(cluster.nodes());

    let began = Instant::now();
    let submit = async |spec| drop(writer.apply("submit_batch", spec).await);
    stream::iter(&jobs).for_each_concurrent(SUBMITTED_AT_ONCE, submit).await;
    findings.figure("submitted_after_s", round(began.elapsed().as_secs_f64()));
    let confirmed =
        async || Some(client.cluster().await.ok()?.tasks).filter(|t| t.running >= wanted);
    let counts = wait_for(PATIENCE, confirmed).await.context("the burst is never all placed")?;
    let seconds = began.elapsed().as_secs_f64();
    findings.progress(json!({"nodes": meter.read(cluster.nodes())}));
    findings.figure("jobs", jobs.len());
    findings.figure("confirmed_after_s", round(seconds));
    findings.figure("placed_per_s", (f64::from(args.tasks) / seconds).round());

    let hosts = Servers::new(cluster.target())?.sample_hosts("age", findings).await;
    let held: u64 = hosts.iter().flatten().map(|host| u64::from(host.tasks)).sum();
    if (counts.running, counts.queued, counts.placed, held) != (wanted, 0, 0, wanted) {
        findings.wrong("task_count", format_args!("{wanted} wanted, {held} on hosts, {counts:?}"));
    }
    services.check_tasks(client, findings).await
}
