//! `lab scale soak`.

use std::{
    cell::{Cell, RefCell},
    collections::BTreeMap,
    time::Duration,
};

use anyhow::{Result, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use rand::{Rng, RngExt, seq::IndexedRandom};
use serde_json::json;
use tailbound_client::{Client, api::TaskCounts};
use tailbound_devcluster::{Cluster, Node, Role};
use tailbound_model::{Memory, Millicores};
use tailbound_transport::https;
use tokio::time::{Instant, sleep, sleep_until};

use super::{
    Findings, endpoints,
    faults::{self, Fault},
    findings::round,
    fleet::FleetArgs,
    growth::{self, Growth},
    hosts::Servers,
    mix,
    services::Services,
    usage::Meter,
    writer::{Writer, wait_for},
};

const STORM_INTERVAL: Duration = Duration::from_secs(90);
/// One batch job in this many never ends by itself, and is stopped after a few seconds.
const STOPPED_ONE_IN: u32 = 50;
/// Submissions in flight at once, beyond which the load falls behind its schedule.
const MAX_IN_FLIGHT: usize = 4096;
/// Windows are checked once they are this many seconds old.
const WINDOW_AGE: u64 = 5;
/// Out of step with the rollups, which come each minute.
const GROWTH_INTERVAL: Duration = Duration::from_secs(7);
const DRAIN_PATIENCE: Duration = Duration::from_secs(180);
/// The servers keep this many job records, and twice as many keys. The churn would take hours to fill them.
const MOST_RECORDS: u64 = 250_000;
const ENDED_AT_ONCE: usize = 256;

/// The flags of `lab scale soak`.
#[derive(Debug, clap::Args)]
pub struct Args {
    #[command(flatten)]
    fleet: FleetArgs,
    /// Service tasks [default: 15 for each host]
    #[arg(long)]
    service_tasks: Option<u32>,
    /// Batch tasks submitted a second [default: one for every two hosts]
    #[arg(long)]
    batch_rate: Option<f64>,
    /// How long the churn lasts
    #[arg(long, default_value_t = 3600)]
    seconds: u64,
    /// Seconds between progress lines
    #[arg(long, default_value_t = 30, value_parser = clap::value_parser!(u64).range(1..))]
    every: u64,
    /// The servers' --history-size, which the default load fills in about 20 minutes
    #[arg(long, value_name = "SIZE", default_value = "256MiB",
          value_parser = tailbound_jobfile::parse_memory)]
    history_size: Memory,
    /// Jobs that are submitted and stopped beforehand, which fill the servers' records, keys and events
    /// [default: 250000 if the run is long enough to judge growth, else 0]
    #[arg(long, value_name = "JOBS")]
    ended_jobs: Option<u64>,
    /// Leave out the deaths of relays and leaders
    #[arg(long)]
    no_faults: bool,
}

pub(super) async fn run(args: Args, findings: &Findings) -> Result<()> {
    let (fleet, length) = (&args.fleet, Duration::from_secs(args.seconds));
    let cluster = fleet.start_with(&[format!("--history-size={}", args.history_size)]).await?;
    let (writer, servers) =
        (Writer::new(cluster.target(), findings)?, Servers::new(cluster.target())?);
    let (client, cluster, fault) =
        (cluster.client().clone(), RefCell::new(cluster), Cell::new(None));
    let usual = if length >= growth::SHORTEST_JUDGED { MOST_RECORDS } else { 0 };
    leave_records(&writer, args.ended_jobs.unwrap_or(usual), findings).await?;
    let tasks = args.service_tasks.unwrap_or(fleet.size.hosts as u32 * 15);
    endpoints::start(&writer, findings).await?;
    let services = Services::start(&writer, tasks, &fleet.size, findings).await?;

    let (began, rate) = (Instant::now(), args.batch_rate.unwrap_or(fleet.size.hosts as f64 / 2.0));
    let storms = storms(&services, &writer, length, fleet.size.random(2), findings);
    let faults = async {
        let spares_relays = fleet.synthetic_relays.is_some();
        if args.no_faults {
            Ok(())
        } else {
            faults::inject(&cluster, (length, spares_relays), &fault).await
        }
    };
    let churn = async {
        churn(&writer, rate, length, fleet.size.random(3), findings).await;
        sleep_until(began + length).await;
        let exits = client.cluster().await?.tasks.succeeded;
        findings.figure("exits_per_s", round(exits as f64 / began.elapsed().as_secs_f64()));
        anyhow::Ok(())
    };
    let (mut growth, mut asked) = (Growth::default(), BTreeMap::new());
    let changes = async { asked = endpoints::change(&writer, length).await };
    tokio::select! {
        (churned, (), (), faulted) = async { tokio::join!(churn, storms, changes, faults) } => churned.and(faulted)?,
        () = report(&cluster, &client, Duration::from_secs(args.every), findings) => {}
        failed = watch_growth(&cluster, &client, &mut growth) => failed?,
        () = watch_ages(&servers, &fault, findings) => {}
        () = sample_windows(&services, &servers, findings) => {}
    }

    growth.judge(args.history_size, findings);
    check_batch(&client, findings).await;
    services.check_tasks(&client, findings).await?;
    for server in servers.0.iter().cycle().take(60) {
        if services.check_latency(server, WINDOW_AGE, findings).await != Some(0) {
            findings.wrong("windows_short_at_the_end", server.server());
        }
    }
    if fleet.size.calls > 0 && tasks > 0 {
        endpoints::judge(&cluster.borrow(), &asked, findings);
    }
    for (node, status) in cluster.borrow_mut().reap() {
        findings.wrong("node_died", format_args!("{}: {status}", node.name));
    }
    Ok(())
}

/// Redeploys some of the services at intervals, for `length`.
pub(super) async fn storms(
    services: &Services,
    writer: &Writer<'_>,
    length: Duration,
    mut random: impl Rng,
    findings: &Findings,
) {
    let began = Instant::now();
    let times = (0..).map(|n| STORM_INTERVAL * n + STORM_INTERVAL / 4);
    for at in times.take_while(|at| *at < length) {
        sleep_until(began + at).await;
        services.storm(writer, &mut random, findings).await;
    }
}

/// Keeps checking the recent windows of any service at any server.
pub(super) async fn sample_windows(services: &Services, servers: &Servers, findings: &Findings) {
    loop {
        sleep(Duration::from_millis(250)).await;
        if let Some(server) = servers.0.choose(&mut rand::rng()) {
            services.check_latency(server, WINDOW_AGE, findings).await;
        }
    }
}

/// Brings the servers to the state of an old cluster, in which each new record and key pushes out another.
pub(super) async fn leave_records(
    writer: &Writer<'_>,
    jobs: u64,
    findings: &Findings,
) -> Result<()> {
    let began = Instant::now();
    let end = async |number| {
        let (client, spec) = (writer.client(), mix::never_run(format!("ended-{number}")));
        client.apply(&spec, None).await?;
        client.stop(spec.name.as_str()).await.map(drop)
    };
    stream::iter(0..jobs).map(Ok).try_for_each_concurrent(ENDED_AT_ONCE, end).await?;
    let (state, seconds) = (writer.client().cluster().await?, round(began.elapsed().as_secs_f64()));
    let records = [state.job_records, state.job_record_bytes];
    findings.progress(json!({"ended_jobs_after_s": seconds, "job_records": records}));
    ensure!(state.job_records == jobs.min(MOST_RECORDS), "{} records are kept", state.job_records);
    Ok(())
}

/// Submits batch jobs on a schedule that does not wait for answers.
pub(super) async fn churn(
    writer: &Writer<'_>,
    rate: f64,
    length: Duration,
    mut random: impl Rng,
    findings: &Findings,
) {
    let (began, mut submitted, series) = (Instant::now(), 0.0, findings.counted("writes"));
    let jobs = (0u64..).map_while(|number| {
        let due = Duration::try_from_secs_f64(submitted / rate).ok().filter(|due| *due < length)?;
        let (tasks, stopped) =
            (mix::array_size(&mut random), random.random_ratio(1, STOPPED_ONE_IN));
        let seconds = if stopped { 1e6 } else { 20f64.powf(random.random()) };
        let cpu = Millicores(250 << random.random_range(0..3));
        submitted += if stopped { 0.0 } else { f64::from(tasks) };
        Some((
            began + due,
            mix::batch(format!("batch-{series}-{number}"), tasks, seconds, cpu),
            stopped,
        ))
    });
    let on_time = stream::iter(jobs).then(async |(due, spec, stopped)| {
        sleep_until(due).await;
        (spec, stopped)
    });
    let submit = async |(spec, stopped)| match writer.apply("submit_batch", &spec).await {
        Some(_) if stopped => {
            sleep(Duration::from_secs(3)).await;
            writer.stop(&spec).await;
        }
        Some(_) => findings.count("batch_tasks", spec.shape.count().into()),
        None => {}
    };
    on_time.for_each_concurrent(MAX_IN_FLIGHT, submit).await;
}

/// Every acknowledged batch task must succeed, and be counted once.
pub(super) async fn check_batch(client: &Client, findings: &Findings) {
    let (wanted, mut counts) = (findings.counted("batch_tasks"), TaskCounts::default());
    let done = async || {
        counts = client.cluster().await.ok()?.tasks;
        (counts.succeeded >= wanted && counts.queued == 0).then_some(())
    };
    wait_for(DRAIN_PATIENCE, done).await;
    if (counts.succeeded, counts.failed, counts.queued) != (wanted, 0, 0) {
        findings.wrong("batch_count", format_args!("{wanted} submitted, {counts:?}"));
    }
}

/// Samples at random moments, since ages rise and fall with the second, and more often in a fault.
async fn watch_ages(servers: &Servers, fault: &Cell<Option<Fault>>, findings: &Findings) {
    let mut calm_until = Instant::now();
    loop {
        sleep(Duration::from_millis(rand::random_range(50..450))).await;
        if fault.get().is_some() || Instant::now() >= calm_until {
            servers.sample_hosts(Fault::ages(fault.get()), findings).await;
            calm_until = Instant::now() + Duration::from_millis(rand::random_range(1000..3000));
        }
    }
}

async fn watch_growth(
    cluster: &RefCell<Cluster>,
    client: &Client,
    growth: &mut Growth,
) -> Result<()> {
    let (began, mut meter) = (Instant::now(), Meter::default());
    let http = https::client(None)?.timeout(Duration::from_secs(1)).build()?;
    loop {
        sleep(GROWTH_INTERVAL).await;
        if let Ok(state) = client.cluster().await {
            // The hollow hosts are the load, and one process stands for thousands of machines.
            let mut nodes = cluster.borrow().nodes().to_vec();
            nodes.retain(|node| matches!(node.role, Role::Server | Role::Relay));
            let mut carried = BTreeMap::new();
            for relay in nodes.iter().filter(|node| node.role == Role::Relay) {
                carried.extend(hosts_of(relay, &http).await.map(|it| (relay.name.clone(), it)));
            }
            growth.record(began.elapsed(), (&state.leader, &carried), meter.read(&nodes));
        }
    }
}

/// The hosts that a relay carries, unless it is down.
async fn hosts_of(relay: &Node, http: &reqwest::Client) -> Option<u64> {
    let metrics = http.get(relay.metrics.as_ref()?).send().await.ok()?.text().await.ok()?;
    metrics.lines().find_map(|line| line.strip_prefix("tailbound_relay_hosts ")?.parse().ok())
}

async fn report(cluster: &RefCell<Cluster>, client: &Client, every: Duration, findings: &Findings) {
    let (began, mut meter, mut before) = (Instant::now(), Meter::default(), (Instant::now(), 0));
    meter.read(cluster.borrow().nodes());
    for line in 1.. {
        sleep_until(began + every * line).await;
        let Ok(state) = client.cluster().await else { continue };
        let exits = (state.tasks.succeeded - before.1) as f64 / before.0.elapsed().as_secs_f64();
        before = (Instant::now(), state.tasks.succeeded);
        findings.progress(json!({
            "at": began.elapsed().as_secs(),
            "exits_per_s": exits.round(),
            "job_records": [state.job_records, state.job_record_bytes],
            "leader": state.leader,
            "nodes": meter.read(cluster.borrow().nodes()),
            "tasks": state.tasks,
        }));
    }
}
