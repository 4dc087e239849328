//! Compares the router with HAProxy and nginx, in front of real services.
//!
//! Every caller has a proxy process of its own, as a host would. Each replica has a CPU, an address
//! and a router. No agent or server runs: the endpoints are written into the routers' folders.

mod cases;
mod cost;
mod load;
mod process;
mod proxy;
mod rig;
mod service;

use std::{process::Command, time::Duration};

use anyhow::{Context, Result};
use clap::{Parser, ValueEnum};
use rustix::thread::{UnshareFlags, unshare_unsafe};

use crate::{proxy::Proxy, rig::Machine, service::Service};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[derive(Clone, Copy, Debug, PartialEq, ValueEnum)]
enum Case {
    /// Replicas, or their whole hosts, stop for 50 to 200 ms
    Stalls,
    /// A host is cut off at peak traffic
    Cut,
    /// Traffic passes the service's capacity in bursts
    Overload,
    /// Traffic is several times the promised rate, which is 0.4 of the capacity
    Surge,
    /// The p99 of a service that is half busy
    Queues,
    /// Requests a second for one core, added latency, idle memory, and the restart after a crash
    Cost,
}

/// Compare the router with HAProxy and nginx. It needs root, 3 CPUs, haproxy, nginx, nftables, Node.js,
/// Go and Debian's golang-google-grpc-dev.
#[derive(Debug, Parser)]
struct Options {
    #[arg(value_delimiter = ',', default_value = "stalls,cut,overload,surge,queues,cost")]
    cases: Vec<Case>,
    /// `haproxy`, `haproxy:OPEN:MS` (a limit for each replica, and a queue), `nginx`, or the path of a `tailbound` program
    #[arg(long, value_delimiter = ',', default_value = "haproxy,target/release/tailbound")]
    proxies: Vec<Proxy>,
    #[arg(long, value_delimiter = ',', default_value = "node,go,grpc")]
    services: Vec<Service>,
    #[arg(long, value_delimiter = ',', default_value = "1,16,200",
        value_parser = clap::value_parser!(u16).range(1..=1000))]
    callers: Vec<u16>,
    /// Whether requests may be sent twice
    #[arg(long, value_delimiter = ',', default_value = "true,false")]
    idempotent: Vec<bool>,
    /// How many times the promised rate a surge has
    #[arg(long, value_delimiter = ',', default_value = "2,4,10")]
    times: Vec<u8>,
    /// Multiplies the work of each request
    #[arg(long, default_value_t = 1)]
    work: usize,
    /// Multiplies the target of 25 ms. With more work too, few CPUs can carry many callers
    #[arg(long, default_value_t = 1)]
    slack: u32,
    /// The length of one run
    #[arg(long, default_value_t = 10, value_parser = clap::value_parser!(u64).range(4..))]
    seconds: u64,
    /// How often the proxies take turns
    #[arg(long, default_value_t = 3)]
    rounds: u64,
    /// Picks the keys, the arrivals and the stalls, which are the same for every proxy in a round
    #[arg(long, default_value_t = 1)]
    seed: u64,
}

impl Options {
    fn length(&self) -> Duration {
        Duration::from_secs(self.seconds)
    }
}

fn main() -> Result<()> {
    let options = Options::parse();
    // SAFETY: only the network is left, and no table of descriptors.
    unsafe { unshare_unsafe(UnshareFlags::NEWNET) }.context("cannot make a network namespace")?;
    process::run(Command::new("ip").args(["link", "set", "lo", "up"]))?;
    tailbound_transport::daemon::raise_file_limit()?;
    load::SCALE.get_or_init(|| (options.work, options.slack));
    let machine = Machine::prepare()?;
    process::pin(&machine.clients)?;
    tokio::runtime::Runtime::new()?.block_on(async {
        for case in &options.cases {
            match case {
                Case::Stalls => cases::stalls(&machine, &options).await,
                Case::Cut => cases::cut(&machine, &options).await,
                Case::Overload => cases::overload(&machine, &options).await,
                Case::Surge => cases::surge(&machine, &options).await,
                Case::Queues => cases::queues(&machine, &options).await,
                Case::Cost => cost::compare(&machine, &options).await,
            }?;
        }
        Ok(())
    })
}
