//! `lab scale load`: the full load and its checks, for a cell of hollow hosts on several machines.
//! Whoever runs it makes the faults, and reads their effects from the progress lines.

use std::{
    cell::Cell,
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use futures::future::join_all;
use serde_json::json;
use tailbound_client::{ADDRESS_VARIABLE, Client, Target};
use tailbound_transport::clock;
use tokio::time::sleep;

use super::{
    Findings,
    api::Admissions,
    endpoints,
    fleet::Size,
    hosts::Servers,
    services::Services,
    soak::{check_batch, churn, leave_records, sample_windows, storms},
    writer::{Writer, wait_for},
};

const PROGRESS_INTERVAL: Duration = Duration::from_secs(5);
/// Windows are checked once they are this many seconds old, in runs of at most a minute.
const WINDOW_AGE: u64 = 5;
const LONGEST_RUN: u64 = 60;
const PATIENCE: Duration = Duration::from_secs(60);

/// The flags of `lab scale load`.
#[derive(Debug, clap::Args)]
pub struct Args {
    #[command(flatten)]
    size: Size,
    /// Batch tasks submitted a second [default: one for every two hosts]
    #[arg(long)]
    batch_rate: Option<f64>,
    /// Admissions a second. Each job is also stopped again
    #[arg(long, default_value_t = 500.0)]
    rate: f64,
    /// How long the load lasts, once the services run
    #[arg(long, default_value_t = 300)]
    seconds: u64,
    /// Jobs that are submitted and stopped beforehand, which fill a new cell's records, keys and events
    #[arg(long, value_name = "JOBS")]
    ended_jobs: Option<u64>,
    /// Redeploy 3% of the services every 90 s, as the soak does
    #[arg(long)]
    deploys: bool,
}

fn second() -> u64 {
    clock::wall().0 / 1000
}

pub(super) async fn run(args: Args, findings: &Findings) -> Result<()> {
    let target = Target::from_env()?.with_context(|| format!("set {ADDRESS_VARIABLE}"))?;
    let (size, length) = (&args.size, Duration::from_secs(args.seconds));
    let (writer, servers) = (Writer::new(&target, findings)?, Servers::new(&target)?);
    let admissions = Admissions::new(&target, 200, size.random(2), findings)?;
    if let Some(jobs) = args.ended_jobs {
        leave_records(&writer, jobs, findings).await?;
    }
    endpoints::start(&writer, findings).await?;
    let services = Services::start(&writer, size.hosts as u32 * 15, size, findings).await?;
    admissions.connect().await?;

    let exact_until = Cell::new(second() + WINDOW_AGE);
    let load = async {
        let rate = args.batch_rate.unwrap_or(size.hosts as f64 / 2.0);
        let deploying = if args.deploys { length } else { Duration::ZERO };
        let (asked, (), (), ()) = tokio::join!(
            endpoints::change(&writer, length),
            churn(&writer, rate, length, size.random(3), findings),
            admissions.send("admit", args.rate, length),
            storms(&services, &writer, deploying, size.random(4), findings),
        );
        findings.progress(json!({"endpoints_asked_at": asked}));
        let end = second();
        if wait_for(PATIENCE, async || (exact_until.get() >= end).then_some(())).await.is_none() {
            findings.wrong("windows_short_at_the_end", exact_until.get());
        }
    };
    tokio::select! {
        () = load => {}
        () = audit(&services, &servers, &exact_until, findings) => {}
        () = sample_windows(&services, &servers, findings) => {}
        () = report(writer.client(), &servers, &exact_until, findings) => {}
    }
    check_batch(writer.client(), findings).await;
    if args.deploys {
        services.check_tasks(writer.client(), findings).await
    } else {
        services.check_none_stopped(writer.client(), findings).await
    }
}

/// Moves `exact_until` on past each second that every server has exact.
async fn audit(
    services: &Services,
    servers: &Servers,
    exact_until: &Cell<u64>,
    findings: &Findings,
) {
    loop {
        sleep(PROGRESS_INTERVAL / 2).await;
        let seconds =
            exact_until.get()..(second() - WINDOW_AGE).min(exact_until.get() + LONGEST_RUN);
        let each = servers.0.iter().map(|server| services.all_exact(server, &seconds, findings));
        if !seconds.is_empty() && join_all(each).await.iter().all(Option::is_some) {
            exact_until.set(seconds.end);
        }
    }
}

/// Samples ages at random moments, since they rise and fall with the second.
async fn report(client: &Client, servers: &Servers, exact_until: &Cell<u64>, findings: &Findings) {
    loop {
        let began = Instant::now();
        while began.elapsed() < PROGRESS_INTERVAL {
            sleep(Duration::from_millis(rand::random_range(500..1500))).await;
            servers.sample_hosts("age", findings).await;
        }
        let state = client.cluster().await.ok();
        let (leader, tasks) = state.map(|state| (state.leader, state.tasks)).unzip();
        let inexact = second().saturating_sub(exact_until.get());
        findings.progress(json!({
            "second": second(),
            "inexact_s": inexact,
            "leader": leader,
            "tasks": tasks,
            "windows_exact": findings.counted("windows_exact"),
            "windows_short": findings.counted("windows_short_and_marked"),
        }));
    }
}
