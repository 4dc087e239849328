//! The node that takes traffic from outside to the jobs that `expose` routes.
//!
//! ```text
//!  server --routes and certificates--> gateway <--endpoints-- relay
//!                        client -----> front -----> replica
//! ```
//!
//! It keeps both in its folder, so it serves, and can restart, while the rest of the cluster is away.

mod counts;
mod holder;
mod sockets;
mod source;

use std::{
    collections::BTreeSet,
    fmt::Write,
    net::{IpAddr, SocketAddr},
    pin::pin,
    process::ExitCode,
    sync::Arc,
    time::Duration,
};

use anyhow::{Context, Result};
use tailbound_hierarchy::{Uplink, parse_address};
use tailbound_router::{
    Addresses, Folder, Threads,
    front::{Front, IpNet, Routes, Settings},
};
use tailbound_transport::{Role, daemon, enrol::NodeArgs, vital};
use tailbound_wire::RouteTable;
use tokio::{sync::watch, time::sleep};

use crate::{counts::Counts, sockets::Inherited, source::Source};

/// How soon a write that failed is tried again.
const RETRY: Duration = Duration::from_secs(1);

/// The gateway's command line.
#[derive(Debug, clap::Args)]
pub struct Args {
    #[command(flatten)]
    node: NodeArgs,

    /// The relays that tell it where jobs run, separated by commas
    #[arg(long, alias = "relay", value_name = "HOST:PORT", env = "TAILBOUND_RELAYS")]
    #[arg(value_delimiter = ',', required = true, value_parser = parse_address)]
    relays: Vec<String>,

    /// Where it takes plain HTTP
    #[arg(long, value_name = "IP:PORT", env = "TAILBOUND_HTTP", default_value = "0.0.0.0:80")]
    http: SocketAddr,

    /// Where it takes HTTPS
    #[arg(long, value_name = "IP:PORT", env = "TAILBOUND_HTTPS", default_value = "0.0.0.0:443")]
    https: SocketAddr,

    /// Load balancers whose X-Forwarded-For and X-Forwarded-Proto it believes, such as 10.0.0.0/24
    #[arg(long, value_name = "NETWORKS", env = "TAILBOUND_TRUSTED_PROXIES")]
    #[arg(value_delimiter = ',', value_parser = parse_network)]
    trusted_proxies: Vec<IpNet>,

    /// The most connections, and the most requests in progress. Idle connections make way for new ones
    #[arg(long, value_name = "N", env = "TAILBOUND_MAX_CONNECTIONS", default_value = "10000")]
    #[arg(value_parser = clap::value_parser!(u32).range(1..))]
    max_connections: u32,

    /// Serve /metrics here, over plain HTTP
    #[arg(long, alias = "metrics", value_name = "IP:PORT", env = "TAILBOUND_METRICS_LISTEN")]
    metrics_listen: Option<SocketAddr>,
}

fn parse_network(text: &str) -> Result<IpNet, &'static str> {
    let network = text.trim().parse().or_else(|_| text.trim().parse::<IpAddr>().map(IpNet::from));
    network.map_err(|_| "expected an IP address, or a network such as 10.0.0.0/24")
}

/// Runs a gateway until it gets SIGINT or SIGTERM.
pub fn run(args: Args) -> Result<ExitCode> {
    if holder::is_this_process() {
        holder::hold()?;
        return Ok(ExitCode::SUCCESS);
    }
    // SAFETY: a process runs one gateway.
    let mut sockets = unsafe { Inherited::take() }.context("cannot take systemd's sockets")?;
    daemon::raise_file_limit()?;
    daemon::runtime("gateway")?.block_on(async {
        let mut stop = pin!(daemon::stop_signal()?);
        let mut listen = |name, address| {
            let listener = sockets.listen(name, address);
            listener.with_context(|| format!("cannot listen on {address} (--{name})"))
        };
        let (http, https) = (listen("http", args.http)?, listen("https", args.https)?);
        let (front, counts) = tokio::select! {
            front = start(args, https.local_addr()?.port()) => front?,
            () = &mut stop => return Ok(ExitCode::SUCCESS),
        };
        tracing::info!(
            "the gateway takes HTTP on {} and HTTPS on {}",
            http.local_addr()?,
            https.local_addr()?
        );
        // A gateway that is told to stop is not coming back, so its clients should go elsewhere at once.
        let stop = async {
            stop.await;
            counts.handle_closed();
            drop(sockets);
        };
        front.serve(http, https, Threads::start(usize::MAX)?, stop).await?;
        counts.finish().await;
        Ok(ExitCode::SUCCESS)
    })
}

/// Returns once it has routes, so that it never says of a route that it does not exist for want of them.
async fn start(args: Args, https_port: u16) -> Result<(Arc<Front>, Counts)> {
    anyhow::ensure!(!args.node.join.is_empty(), "give --join URL; a gateway gets its routes there");
    let node = args.node.enrol(Role::Gateway).await?;
    let folder = Folder::open(&node.dir.path().join("router"))?;
    // Each caller needs a connection to a replica too, and may need a second.
    let max_connections = (args.max_connections as usize).min(daemon::file_limit() / 3);
    let trusted_proxies = args.trusted_proxies;
    let front =
        Front::new(folder.clone(), Settings { max_connections, trusted_proxies, https_port })?;
    let mut writer = Writer {
        addresses: Addresses::load(&folder)?,
        folder,
        uplink: Uplink::start_for_gateway(node.identity.clone(), args.relays)?,
        front: front.clone(),
    };
    let data = node.dir.path().to_owned();
    let mut source = Source::new(node, args.node.join)?;
    let first = source.next().await;
    writer.apply(&first);
    let counts = Counts::start(&data, writer.folder.clone(), writer.uplink.clone())?;
    let (latest, tables) = watch::channel(first);
    tokio::spawn(vital::task(async move { while latest.send(source.next().await).is_ok() {} }));
    tokio::spawn(vital::task(writer.follow(tables)));
    if let Some(address) = args.metrics_listen {
        let front = front.clone();
        daemon::serve_metrics(address, move || metrics(&front)).await?;
    }
    Ok((front, counts))
}

/// Hands the proxy its routes and their endpoints.
struct Writer {
    folder: Folder,
    addresses: Addresses,
    uplink: Uplink,
    front: Arc<Front>,
}

impl Writer {
    fn apply(&mut self, table: &RouteTable) {
        self.front.set_routes(Routes::new(table, |job| {
            self.addresses.of(&self.folder, &job.clone().into())
        }));
        let exposed = BTreeSet::from_iter(table.routes.iter().map(|(_, job)| job));
        self.addresses.retain(&self.folder, |to| exposed.contains(&to.job));
        self.uplink.want(exposed.into_iter());
    }

    async fn follow(mut self, mut tables: watch::Receiver<RouteTable>) {
        let (mut callees, mut is_failing) = (self.uplink.callees(), false);
        loop {
            let latest = callees.borrow_and_update().clone();
            let failure = self.addresses.describe(&self.folder, &latest).err();
            if let Some(error) = failure.as_ref().filter(|_| !is_failing) {
                tracing::warn!("cannot store the endpoints for the next start: {error}");
            }
            is_failing = failure.is_some();
            tokio::select! {
                Ok(()) = tables.changed() => self.apply(&tables.borrow_and_update()),
                _ = callees.changed() => {}
                () = sleep(RETRY), if is_failing => {}
            }
        }
    }
}

/// Host names need no escaping.
fn metrics(front: &Front) -> String {
    const ANSWERS: &str = "tailbound_gateway_answers_total";
    const EXPIRY: &str = "tailbound_gateway_certificate_expiry_seconds";
    let mut page = format!("# HELP {ANSWERS} Answers, by status.\n# TYPE {ANSWERS} counter\n");
    for (class, count) in (1..).zip(front.answers()) {
        let _cannot_fail = writeln!(page, "{ANSWERS}{{status=\"{class}xx\"}} {count}");
    }
    page += &format!("# HELP {EXPIRY} When a host's certificate ends.\n# TYPE {EXPIRY} gauge\n");
    for (host, at) in front.expiries() {
        let _cannot_fail = writeln!(page, "{EXPIRY}{{host=\"{host}\"}} {}", at.0 / 1000);
    }
    page
}
