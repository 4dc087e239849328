//! Hosts that have their own certificate and connection, but only pretend to run their tasks.

pub mod subscriptions;
mod tasks;
pub mod traffic;

use std::{collections::BTreeMap, net::IpAddr, process::ExitCode, sync::Arc, time::Duration};

use anyhow::{Result, ensure};
use rustix::process::{Resource, getrlimit};
use tailbound_hierarchy::{Answer, LogChunk, Question, Uplink, parse_address};
use tailbound_model::{HostName, Incarnation, Memory, Millicores, Resources};
use tailbound_transport::{
    Identity, clock, daemon,
    enrol::{NodeArgs, join_many},
};
use tailbound_wire::{CpuTime, Hello, TaskStatus};
use tokio::{task::JoinSet, time::sleep};

use self::{subscriptions::Subscriptions, tasks::Tasks, traffic::Catalogue};

const CAPACITY: Resources = Resources { cpu: Millicores(32_000), memory: Memory::mib(128 << 10) };
/// A real host waits about this long for a window's last spans before it closes the window.
const CLOSE_AFTER_MILLIS: std::ops::Range<u64> = 300..400;
/// A host that changes relays holds two connections for a moment.
const FILES_PER_HOST: u64 = 2;
/// Hosts are labelled with these zones in turn.
const ZONES: [&str; 3] = ["a", "b", "c"];

/// The flags of `lab hollow`.
#[derive(Debug, clap::Args)]
pub struct Args {
    #[command(flatten)]
    node: NodeArgs,

    /// How many hosts, each of 32 cores and 128 GiB
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..=50_000))]
    hosts: u32,

    /// The relays, separated by commas
    #[arg(long, alias = "relay", value_name = "HOST:PORT", required = true)]
    #[arg(value_delimiter = ',', value_parser = parse_address)]
    relays: Vec<String>,

    /// This machine's addresses to connect from, separated by commas. Hosts take them in turn
    #[arg(long, value_name = "IP", value_delimiter = ',')]
    sources: Vec<IpAddr>,

    /// Hosts are named PREFIX-1, PREFIX-2 and so on; the join token must allow "PREFIX-*"
    #[arg(long, default_value = "hollow")]
    prefix: HostName,

    /// The first host's number, for a fleet that is spread over several processes
    #[arg(long, default_value_t = 1)]
    first: u32,
}

/// Plays the hosts until it is stopped.
#[tokio::main]
pub async fn run(args: Args) -> Result<ExitCode> {
    tailbound_transport::daemon::raise_file_limit()?;
    let stop = daemon::stop_signal()?;
    tokio::select! {
        result = serve(args) => result?,
        () = stop => {}
    }
    Ok(ExitCode::SUCCESS)
}

async fn serve(args: Args) -> Result<()> {
    ensure!(!args.node.join.is_empty(), "hollow hosts enrol at every start, so they need --join");
    let files = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
    ensure!(
        u64::from(args.hosts) * FILES_PER_HOST <= files,
        "the limit of {files} open files allows {} hosts in one process; raise it, or start several with --first",
        files / FILES_PER_HOST
    );
    let names = (args.first..)
        .take(args.hosts as usize)
        .map(|number| format!("{}-{number}", args.prefix).parse());
    let names: Vec<HostName> = names.collect::<Result<_, _>>()?;
    let identities = join_many(&args.node.join, &args.node.token()?, &names).await?;
    tracing::info!("{} hollow hosts have enrolled", identities.len());

    let (catalogue, mut hosts) = (Arc::new(Catalogue::default()), JoinSet::new());
    for (index, identity) in identities.into_iter().enumerate() {
        let zone = ZONES[index % ZONES.len()];
        let source = args.sources.get(index % args.sources.len().max(1)).copied();
        hosts.spawn(host(identity, (zone, source), args.relays.clone(), catalogue.clone()));
    }
    // A host only ever ends by panicking.
    Ok(hosts.join_next().await.unwrap_or(Ok(()))?)
}

async fn host(
    identity: Identity,
    (zone, source): (&str, Option<IpAddr>),
    relays: Vec<String>,
    catalogue: Arc<Catalogue>,
) {
    let (host, incarnation) = (identity.name().clone(), Incarnation(rand::random()));
    let hello = Hello {
        host: host.clone(),
        incarnation,
        address: "127.0.0.1".into(),
        capacity: CAPACITY,
        labels: BTreeMap::from([("zone".into(), zone.into())]),
        threads_per_core: None,
        missing_controls: Vec::new(),
        virtio: false,
        version: tailbound_model::cluster_version::LATEST,
        router_port: 0,
        may_be_copy: false,
        alive: Some(BTreeMap::new()),
    };
    let subscriptions = Arc::new(Subscriptions::new(source, catalogue.clone()));
    let (uplink, mut log_requests) =
        Uplink::simulate(identity, relays, hello, Some(subscriptions.clone()));
    let mut assignments = uplink.assignments();
    let mut tasks = Tasks::new(host, incarnation, CAPACITY, catalogue);
    let close_after = Duration::from_millis(rand::random_range(CLOSE_AFTER_MILLIS));
    let metered_at = rand::random_range(0..CpuTime::INTERVAL.as_secs());
    let mut second = uplink.clock().second(clock::now());
    loop {
        let (now, time) = (clock::now(), uplink.clock());
        // Fleet time may step, by minutes, when the first beacon arrives.
        let present = time.second(now);
        second = if second.abs_diff(present) > 60 { present } else { second };
        let window = time.start_of(second)..time.start_of(second + 1);
        report(&uplink, tasks.finish_due(now), &mut tasks);
        if now >= window.end + close_after {
            let (digest, sketches) = tasks.measure(second, window.start);
            uplink.calls(0, Some(subscriptions.report(second, window.clone())));
            uplink.digest(digest, window.end);
            uplink.sketches(Some(second), sketches);
            if second % CpuTime::INTERVAL.as_secs() == metered_at {
                tasks.cpu_times(now).for_each(|(task, used)| uplink.cpu_time(task, (1, used)));
            }
            second += 1;
            continue;
        }
        let wake = tasks.next_end().into_iter().fold(window.end + close_after, Ord::min);
        tokio::select! {
                    () = sleep(wake.since(now)) => {}
                    Ok(()) = assignments.changed() => {
                        let assignment = assignments.borrow_and_update().clone();
                        assignment.iter().flat_map(|new| Tasks::test(new)).for_each(|it| uplink.notice(it));
                        assignment.iter().flat_map(|new| tasks.holdings(new)).for_each(|it| uplink.notice(it));
                        assignment.iter().flat_map(|new| tasks.strays(new)).for_each(|it| uplink.strays(it));
                        assignment.iter().for_each(|new| subscriptions.want(Tasks::callees(new)));
                        let changes = assignment.map(|new| tasks.assign(clock::now(), &new));
                        report(&uplink, changes.unwrap_or_default(), &mut tasks);
                    }
                    Some(request) = log_requests.recv() => {
                        let empty = LogChunk { from: 0, bytes: Vec::new(), end: 0, log: None, is_missing: false };
                        drop(request.reply.send(match request.question { Question::Usage(ids) => Ok(Answer::Usage(tasks.usage(&ids))),
        Question::Routes(ids, _) => Ok(Answer::Routes(tasks.routes(&ids))),
        Question::Logs(_) => Ok(Answer::Logs(empty)), Question::Exec(_) => Err("a hollow host runs no commands".into()), }));
                    }
                }
    }
}

/// Sends the statuses, after the CPU times of the tasks that have ended.
fn report(uplink: &Uplink, statuses: Vec<TaskStatus>, tasks: &mut Tasks) {
    for (task, succeeded, cpu) in tasks.attempts.drain(..) {
        uplink.attempt(succeeded, cpu);
        uplink.cpu_time(task, (1, cpu));
    }
    statuses.into_iter().for_each(|status| uplink.status(status));
}
