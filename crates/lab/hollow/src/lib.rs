//! Hosts that have their own certificate and connection, but only pretend to run their tasks.

mod tasks;
pub mod traffic;

use std::{collections::BTreeMap, process::ExitCode, sync::Arc, time::Duration};

use anyhow::{Result, ensure};
use rustix::process::{Resource, getrlimit};
use tailbound_hierarchy::{LogChunk, Uplink, parse_address};
use tailbound_model::{HostName, Incarnation, Memory, Millicores, Resources};
use tailbound_transport::{
    Identity, clock, daemon,
    enrol::{NodeArgs, join_many},
};
use tailbound_wire::Hello;
use tokio::{task::JoinSet, time::sleep};

use self::{tasks::Tasks, traffic::Catalogue};

const CAPACITY: Resources = Resources { cpu: Millicores(32_000), memory: Memory::mib(128 << 10) };
/// A real host waits about this long for a window's last spans before it closes the window.
const CLOSE_AFTER_MILLIS: std::ops::Range<u64> = 300..400;
/// Hosts start at 2,000 a second, so that one machine's cores keep up with the handshakes.
const STARTS_PER_PAUSE: (usize, Duration) = (20, Duration::from_millis(10));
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
        hosts.spawn(host(identity, zone, args.relays.clone(), catalogue.clone()));
        if (index + 1).is_multiple_of(STARTS_PER_PAUSE.0) {
            sleep(STARTS_PER_PAUSE.1).await;
        }
    }
    // A host only ever ends by panicking.
    Ok(hosts.join_next().await.unwrap_or(Ok(()))?)
}

async fn host(identity: Identity, zone: &str, relays: Vec<String>, catalogue: Arc<Catalogue>) {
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
    };
    let (uplink, mut log_requests) = Uplink::start(identity, relays, hello);
    uplink.skip_silent_servers();
    let mut assignments = uplink.assignments();
    let mut tasks = Tasks::new(host, incarnation, CAPACITY, catalogue);
    let close_after = Duration::from_millis(rand::random_range(CLOSE_AFTER_MILLIS));
    let mut second = uplink.clock().second(clock::now());
    loop {
        let (now, time) = (clock::now(), uplink.clock());
        // Fleet time may step, by minutes, when the first beacon arrives.
        let present = time.second(now);
        second = if second.abs_diff(present) > 60 { present } else { second };
        let window = time.start_of(second)..time.start_of(second + 1);
        tasks.finish_due(now).into_iter().for_each(|status| uplink.status(status));
        tasks.attempts.drain(..).for_each(|(succeeded, cpu)| uplink.attempt(succeeded, cpu));
        if now >= window.end + close_after {
            let (digest, sketches) = tasks.measure(second, window.start);
            uplink.digest(digest, window.end);
            uplink.sketches(Some(second), sketches);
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
                let changes = assignment.map(|new| tasks.assign(clock::now(), &new));
                changes.into_iter().flatten().for_each(|status| uplink.status(status));
            }
            Some(request) = log_requests.recv() => {
                let empty = LogChunk { from: 0, bytes: Vec::new(), end: 0 };
                drop(request.reply.send(Ok(empty)));
            }
        }
    }
}
