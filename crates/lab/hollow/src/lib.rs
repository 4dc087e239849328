//! Hosts that have their own certificate and connection, but only pretend to run their tasks.

mod gathering;
mod host;
pub mod subscriptions;
mod synthetic;
mod tasks;
pub mod traffic;

use std::{net::IpAddr, path::PathBuf, process::ExitCode, sync::Arc};

use anyhow::{Result, ensure};
use rustix::process::{Resource, getrlimit};
use tailbound_hierarchy::parse_address;
use tailbound_model::HostName;
use tailbound_transport::{
    daemon,
    enrol::{NodeArgs, join_many},
};
use tokio::task::JoinSet;

use self::traffic::Catalogue;

/// A host that changes relays holds two connections for a moment.
const FILES_PER_HOST: u64 = 2;

/// The flags of `lab hollow`.
#[derive(Debug, clap::Args)]
pub struct Args {
    #[command(flatten)]
    node: NodeArgs,

    /// How many hosts, each of 32 cores and 128 GiB
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..=50_000))]
    hosts: u32,

    /// The relays, separated by commas
    #[arg(long, alias = "relay", value_name = "HOST:PORT", required_unless_present = "servers")]
    #[arg(value_delimiter = ',', value_parser = parse_address)]
    relays: Vec<String>,

    /// Be the hosts' top relay too, attached to these feed addresses. Hosts then have no connections, and their
    /// sketches are made already merged, so that one machine can load the servers as a large cell would
    #[arg(
        long,
        value_name = "HOST:PORT",
        conflicts_with = "relays",
        requires = "relay_token_file"
    )]
    #[arg(value_delimiter = ',', value_parser = parse_address)]
    servers: Vec<String>,

    /// A file with the join token for that relay
    #[arg(long, value_name = "FILE", requires = "servers")]
    relay_token_file: Option<PathBuf>,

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
        args.relays.is_empty() || u64::from(args.hosts) * FILES_PER_HOST <= files,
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
    if args.relays.is_empty() {
        let node = NodeArgs { join_token_file: args.relay_token_file, ..args.node };
        return synthetic::serve(node, args.servers, identities, catalogue).await;
    }
    for (index, identity) in identities.into_iter().enumerate() {
        let source = args.sources.get(index % args.sources.len().max(1)).copied();
        hosts.spawn(host::run(identity, (index, source), args.relays.clone(), catalogue.clone()));
    }
    // A host only ever ends by panicking.
    Ok(hosts.join_next().await.unwrap_or(Ok(()))?)
}
