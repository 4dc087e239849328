//! `lab load`.

use std::{net::SocketAddr, thread, time::Duration};

use serde_json::json;
use tailbound_model::{Quantile, Target};
use tailbound_sketch::Summary;

use super::{Client, Plan, Shape};
use crate::flags;

/// The flags of `lab load`.
#[derive(Debug, clap::Args)]
pub struct Options {
    /// The replicas' addresses, comma-separated.
    #[arg(long, value_delimiter = ',', required = true)]
    to: Vec<SocketAddr>,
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
    let Options { shape, timeout, seed, .. } = options;
    let targets = vec![Target { quantile: Quantile::P99, latency: options.target }];
    let plan = Plan { rate: options.rate.into(), shape, targets, timeout, seed };
    let client = Client::start(plan, options.to);
    client.end_after(Duration::from_secs(options.seconds.into()));

    let mut printed = 0;
    while printed < options.seconds as usize {
        thread::sleep(Duration::from_millis(100));
        for window in client.windows_from(printed) {
            print(&json!(printed), &window);
            printed += 1;
        }
    }
    print(&json!("all"), &client.finish().iter().collect());
    Ok(())
}

fn print(second: &serde_json::Value, window: &Summary) {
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
    println!("{line}");
}
