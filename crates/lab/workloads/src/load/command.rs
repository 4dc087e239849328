//! `lab load`.

use std::{
    io::{self, Write},
    net::{SocketAddr, ToSocketAddrs},
    sync::mpsc,
    time::Duration,
};

use anyhow::{Context, ensure};
use serde_json::json;
use tailbound_client::api::{Endpoint, WatchQuery};
use tailbound_devcluster::{Manifest, registry};
use tailbound_model::{Quantile, Target};
use tailbound_sketch::Summary;

use super::{Client, Plan, Shape, follow};
use crate::flags;

/// The flags of `lab load`.
#[derive(Debug, clap::Args)]
pub struct Options {
    /// The replicas' addresses, comma-separated.
    #[arg(long, value_delimiter = ',', required_unless_present = "job")]
    to: Vec<SocketAddr>,
    /// Send to this job's ready replicas instead, following them as they change.
    #[arg(long, conflicts_with = "to")]
    job: Option<String>,
    /// The host name in each request, by which a gateway finds the route.
    #[arg(long, default_value = "service")]
    host: String,
    /// Requests a second at the peak.
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..=200_000))]
    rate: u32,
    /// How long to send.
    #[arg(long, default_value_t = 10)]
    seconds: u32,
    /// A request that takes longer than this is late.
    #[arg(long, default_value = "25ms", value_parser = flags::duration)]
    target: Duration,
    /// A request with no answer after this long has failed.
    #[arg(long, default_value = "1s", value_parser = flags::period)]
    timeout: Duration,
    /// Chooses the times, keys and replicas.
    #[arg(long, default_value_t = 0)]
    seed: u64,
    #[command(flatten)]
    shape: Shape,
}

/// Prints a line for each second, and then one for them all.
pub(crate) fn run(options: Options) -> anyhow::Result<()> {
    crate::set_huge_pages(false)?;
    let Options { shape, timeout, seed, .. } = options;
    let targets = vec![Target { quantile: Quantile::P99, latency: options.target }];
    let plan = Plan {
        rate: options.rate.into(),
        shape,
        targets,
        timeout,
        seed,
        host: options.host.clone(),
    };
    let runtime =
        tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build()?;
    let (changes, changed) = mpsc::channel();
    let endpoints = match options.job {
        Some(job) => {
            let cluster = tailbound_client::Client::new(find_cluster()?)?;
            let ready = runtime.block_on(cluster.endpoints(&job, WatchQuery::default()))?.endpoints;
            ensure!(!ready.is_empty(), "{job} has no ready replica yet");
            let changes = changes.clone();
            runtime.spawn(follow(cluster, job, move |ready| drop(changes.send(addresses(ready)))));
            addresses(&ready)
        }
        None => options.to,
    };
    let client = Client::start(plan, endpoints);
    client.end_after(Duration::from_secs(options.seconds.into()));

    let mut printed = 0;
    while printed < options.seconds as usize {
        if let Ok(endpoints) = changed.recv_timeout(Duration::from_millis(100)) {
            client.set_endpoints(endpoints);
        }
        for window in client.windows_from(printed) {
            print(&json!(printed), &window)?;
            printed += 1;
        }
    }
    print(&json!("all"), &client.finish().iter().collect())?;
    Ok(())
}

fn find_cluster() -> anyhow::Result<tailbound_client::Target> {
    if let Some(named) = tailbound_client::Target::from_env()? {
        return Ok(named);
    }
    let dev = registry::running().into_iter().next();
    Manifest::read(&dev.context("set TAILBOUND_ADDR and TAILBOUND_TOKEN, or run `tailbound dev`")?)?
        .target()
}

fn addresses(endpoints: &[Endpoint]) -> Vec<SocketAddr> {
    endpoints
        .iter()
        .filter_map(|endpoint| endpoint.address.to_socket_addrs().ok()?.next())
        .collect()
}

fn print(second: &serde_json::Value, window: &Summary) -> io::Result<()> {
    let millis = |time: Option<Duration>| time.map(|time| time.as_micros() as f64 / 1e3);
    let line = json!({
        "second": second,
        "count": window.count(),
        "errors": window.errors(),
        "late": window.tallies().first().map(|tally| tally.missed),
        "p50_ms": millis(window.quantile(Quantile::P50)),
        "p90_ms": millis(window.quantile(Quantile(900_000))),
        "p99_ms": millis(window.quantile(Quantile::P99)),
        "p999_ms": millis(window.quantile(Quantile::P999)),
        "max_ms": millis(window.max()),
    });
    writeln!(io::stdout(), "{line}")
}
