//! `lab scale spans`.

mod audit;
mod fresh;
mod instances;
mod local;
mod recovery;
mod truth;
mod watch;

use std::{
    cell::RefCell,
    collections::{BTreeMap, BTreeSet},
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use anyhow::{Context, Result};
use serde_json::json;
use tailbound_client::{ADDRESS_VARIABLE, Client, Target};
use tailbound_devcluster::Cluster;
use tailbound_model::{HostName, JobSpec, Memory, Millicores, TaskId};
use tailbound_transport::clock;
use tokio::time::sleep;

use self::{audit::Audit, instances::Instances, truth::Kind, watch::Outage};
use super::{
    Findings,
    hosts::Servers,
    mix,
    services::admit_all,
    usage::Meter,
    writer::{Writer, wait_for},
};

/// What a span source needs.
const SMALL: (Millicores, Memory) = (Millicores(10), Memory::mib(32));
/// Services take turns at these shares of the mean rate and these usual durations, in milliseconds.
const KINDS: [(f64, u64); 3] = [(1.0, 2), (0.4, 5), (1.6, 1)];
/// A target this many times the usual duration is missed by about 1 span in 100,000.
const TARGET_FACTOR: u32 = 100;
/// Windows are audited in runs of this many seconds.
const AUDIT_SECONDS: u64 = 20;
/// The last windows are read at this age at most, so that the fleet need not run on for a whole lag.
const LAST_LAG: u64 = 10;
/// The hosts that have this label must be cut off during the run, and no others may be given up.
const CUT_OFF_LABEL: &str = "cut-off";
const PATIENCE: Duration = Duration::from_secs(60);
const REPORT_INTERVAL: Duration = Duration::from_secs(10);

/// The flags of `lab scale spans`.
#[derive(Debug, clap::Args)]
pub struct Args {
    /// Start a cluster with this many real hosts on this machine, and report what its nodes use.
    /// Without it, the cluster in TAILBOUND_ADDR is used, and the jobs are left running there
    #[arg(long, value_name = "HOSTS")]
    local: Option<usize>,
    /// A third of the way in, kill the local cluster's leader and a relay and cut off a tenth of its
    /// hosts, for this long. With another cluster, give the label cut-off to the hosts that you will
    /// cut off, and say here for how long, or recovery is timed from when they are heard again
    #[arg(long, value_name = "SECONDS")]
    faults: Option<u64>,
    /// Tasks that send spans, in services of very uneven size
    #[arg(long, default_value_t = 15, value_parser = clap::value_parser!(u32).range(1..))]
    tasks: u32,
    /// Spans a second over all tasks
    #[arg(long, default_value_t = 10_000)]
    rate: u64,
    /// How many seconds are audited
    #[arg(long, default_value_t = 60)]
    seconds: u64,
    /// A window must be complete when it is this many seconds old. Allow for any outage
    #[arg(long, default_value_t = 5)]
    lag: u64,
    /// Also admit a job every second, and breach a promise every 20 to time the throttle
    #[arg(long)]
    probe: bool,
    /// Also run this many tasks that send spans as fast as they can, and are not audited
    #[arg(long, value_name = "TASKS")]
    flood: Option<u32>,
    /// Spread each service over this host label. Agents that share a machine should all have its name
    /// in one, since each takes the whole machine for its own
    #[arg(long, value_name = "LABEL")]
    spread: Option<String>,
    /// Where this program is on the hosts [default: where it is here]
    #[arg(long, value_name = "FILE")]
    program: Option<PathBuf>,
}

struct Service {
    spec: JobSpec,
    kind: Kind,
    placed: BTreeMap<TaskId, HostName>,
}

fn spans_command(program: &Path, kind: Kind) -> Vec<String> {
    let flags = format!("lab spans --rate {} --typical {}ms", kind.rate, kind.typical.as_millis());
    [program.display().to_string()].into_iter().chain(flags.split(' ').map(String::from)).collect()
}

/// It stays in warm-up, since a host takes no new service beside one whose spans are late.
fn flood(program: &Path, tasks: u32) -> JobSpec {
    let kind = Kind {
        rate: 10_000_000,
        typical: Duration::from_millis(1),
        target: Duration::from_secs(1),
    };
    let command = spans_command(program, kind);
    let mut spec =
        mix::service("flood".into(), (tasks, kind.rate.into()), SMALL, kind.target, command);
    Arc::make_mut(&mut spec.template).warmup = Duration::from_secs(3600);
    spec
}

async fn start_services(
    args: &Args,
    program: &Path,
    writer: &Writer<'_>,
    findings: &Findings,
) -> Result<Vec<Service>> {
    let sizes: Vec<_> =
        mix::service_sizes(args.tasks).into_iter().zip(KINDS.into_iter().cycle()).collect();
    let shares: f64 = sizes.iter().map(|(size, (share, _))| f64::from(*size) * share).sum();
    let (mut specs, mut kinds) = (Vec::new(), Vec::new());
    for (rank, (size, (share, millis))) in sizes.into_iter().enumerate() {
        let (rate, typical) = (
            (args.rate as f64 * share / shares).ceil().max(1.0) as u32,
            Duration::from_millis(millis),
        );
        let kind = Kind { rate, typical, target: typical * TARGET_FACTOR };
        let command = spans_command(program, kind);
        specs.push(mix::service(
            format!("spans-{rank}"),
            (size, rate.into()),
            SMALL,
            kind.target,
            command,
        ));
        kinds.push(kind);
    }
    for spec in &mut specs {
        spec.spread.clone_from(&args.spread);
        // A source drops nothing however late it is, and its host knows that only from this.
        let env = &mut Arc::make_mut(&mut spec.template).env;
        env.insert("OTEL_BSP_MAX_QUEUE_SIZE".into(), u32::MAX.to_string());
    }
    let placed = admit_all(writer, &specs, findings).await?;
    let service = |((spec, kind), placed)| Service { spec, kind, placed };
    Ok(specs.into_iter().zip(kinds).zip(placed).map(service).collect())
}

async fn report(cluster: Option<&RefCell<Cluster>>, first: u64, findings: &Findings) {
    let mut meter = Meter::default();
    loop {
        let nodes = cluster.map(|cluster| meter.read(cluster.borrow().nodes()));
        let (at, exact) =
            ((clock::wall().0 / 1000).saturating_sub(first), findings.counted("windows_exact"));
        findings.progress(json!({"at": at, "nodes": nodes, "windows_exact": exact}));
        sleep(REPORT_INTERVAL).await;
    }
}

async fn hosts_to_cut_off(client: &Client) -> Result<BTreeSet<HostName>> {
    let hosts = client.hosts().await?.hosts.into_iter();
    Ok(hosts.filter(|host| host.labels.contains_key(CUT_OFF_LABEL)).map(|host| host.name).collect())
}

pub(super) async fn run(args: Args, findings: &Findings) -> Result<()> {
    let program = args.program.clone().map_or_else(std::env::current_exe, Ok)?;
    let (cluster, target) = match args.local {
        Some(hosts) => {
            let cluster = local::start(&program, hosts, args.faults.is_some()).await?;
            let target = cluster.target().clone();
            (Some(RefCell::new(cluster)), target)
        }
        None => (
            None,
            Target::from_env()?
                .with_context(|| format!("set {ADDRESS_VARIABLE}, or give --local"))?,
        ),
    };
    let (writer, servers) = (Writer::new(&target, findings)?, Servers::new(&target)?);
    let client = Client::new(target)?;
    let cut_off = hosts_to_cut_off(&client).await?;
    let mut instances = Instances::new(&client, cut_off.clone()).await?;
    let services = start_services(&args, &program, &writer, findings).await?;
    if let Some(tasks) = args.flood {
        writer
            .apply("admit_service", &flood(&program, tasks))
            .await
            .context("the flood is refused")?;
    }
    let all_sending = async || {
        instances.follow(&client, &services, findings).await.ok()?;
        instances.all_sending()
    };
    let first = wait_for(PATIENCE, all_sending).await.context("some tasks never send")?;
    println!("{}", json!({"audits_from": first}));

    let (outage, acknowledged) = (RefCell::new(Outage::default()), RefCell::new(Vec::new()));
    let (mut audit, recovery) = (Audit::default(), RefCell::default());
    let readings = RefCell::default();
    let audits = async {
        let end = first + args.seconds;
        for from in (first..end).step_by(AUDIT_SECONDS as usize) {
            let seconds = from..end.min(from + AUDIT_SECONDS);
            let due = (seconds.end + args.lag).min(end + LAST_LAG);
            sleep(Duration::from_millis((due * 1000).saturating_sub(clock::wall().0))).await;
            let followed = async || instances.follow(&client, &services, findings).await.ok();
            wait_for(PATIENCE, followed).await.context("the events cannot be read")?;
            audit.check(&servers, (&services, &instances), seconds, findings).await?;
        }
        anyhow::Ok(())
    };
    let faults = async {
        if let Some((cluster, seconds)) = cluster.as_ref().zip(args.faults) {
            let delay = Duration::from_secs(args.seconds / 3);
            local::inject(cluster, delay, Duration::from_secs(seconds)).await?;
        }
        std::future::pending::<Result<()>>().await
    };
    tokio::select! {
        audited = audits => audited?,
        failed = faults => failed?,
        () = report(cluster.as_ref(), first, findings) => {}
        () = watch::hosts(&servers, (&client, &services), &outage, findings) => {}
        () = recovery::watch((&servers, &services), (&outage, args.faults), &recovery) => {}
        () = fresh::watch(&servers, &services, &readings) => {}
        () = watch::admissions(&writer, &acknowledged), if args.probe => {}
        () = watch::throttles(&writer, &program, &outage, findings), if args.probe => {}
    }
    if !cut_off.is_empty() {
        recovery.into_inner().conclude((services.len(), servers.0.len()), &mut audit, findings);
    }
    audit.conclude(findings);
    outage.into_inner().conclude(cut_off.len(), findings);

    instances.follow(&client, &services, findings).await?;
    readings.into_inner().conclude((&services, &instances), &audit, findings);
    instances.check_history(findings);
    instances.check_places(&client, findings).await?;
    let listed = client.jobs().await?;
    for spec in acknowledged.into_inner() {
        if !listed.iter().any(|job| job.name == spec.name && job.wanted == 1) {
            findings.wrong("acknowledged_job_lost", &spec.name);
        }
    }
    Ok(())
}
