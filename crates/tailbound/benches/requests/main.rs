//! What it costs to time 100,000 requests a second, behind stacked devices and beside 400,000 idle
//! sockets, and whether each is counted. It needs root, `ip` and about eight cores.
//!
//! ```sh
//! cargo bench -p tailbound --bench requests -- [RATE [SOCKETS]]
//! ```
//!
//! It runs the same load untimed and then timed. Copying packets is work for whoever sends them, so
//! the cost is the agent's CPU and what the load uses more.

mod crowd;
mod load;
mod network;

use std::{
    fs,
    net::TcpListener,
    thread::sleep,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use tailbound_client::api::LatencyQuery;
use tailbound_devcluster::{Cluster, Config};
use tailbound_transport::clock;

const LENGTH: Duration = Duration::from_secs(10);
const PORT: u16 = 7000;

fn main() -> Result<()> {
    let arguments: Vec<String> = std::env::args().skip(1).filter(|it| it != "--bench").collect();
    if arguments.first().is_some_and(|role| role == "hold") {
        return crowd::hold(arguments[1].parse()?);
    }
    let number = |at: usize, default| arguments.get(at).map_or(Ok(default), |it| it.parse());
    let (rate, sockets) = (number(0, 100_000)?, number(1, 400_000)?);
    let outside = network::build()?;
    let _crowd = crowd::gather(sockets)?;
    let listen = || TcpListener::bind((network::HOST, PORT));
    let send = |listener: &TcpListener| load::send(&outside, listener, rate, LENGTH);

    let untimed = send(&listen()?)?;
    println!("untimed: {} requests on {:.3} cores", untimed.requests, untimed.cores);

    let runtime = tokio::runtime::Runtime::new()?;
    let cluster = runtime.block_on(start_promise())?;
    let (listener, from) = (listen()?, clock::wall().seconds().floor());
    let (load::Sent { requests: sent, cores }, agent) =
        measure(cluster.node("host-1").pid, || send(&listener))?;
    let status = fs::read_to_string(format!("/proc/{}/status", cluster.node("host-1").pid))?;
    let memory = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap_or("").trim();
    sleep(Duration::from_secs(4));
    let query = LatencyQuery {
        from: Some(from),
        to: Some(from + LENGTH.as_secs_f64() + 2.0),
        ..Default::default()
    };
    let windows = runtime.block_on(cluster.client().latency("web", query))?;
    let counted: u64 = windows.iter().map(|window| window.count).sum();
    let coverage = windows.iter().map(|window| window.coverage).fold(1.0, f64::min);
    let more = cores - untimed.cores;
    println!(
        "timed: {counted} of {sent} counted, coverage {coverage}; {more:.3} cores more in the load, \
         {agent:.3} in the agent ({memory}), {:.3} in all",
        agent + more
    );
    ensure!(counted == sent || coverage < 1.0, "requests were lost, and nothing said so");
    cluster.stop()
}

/// Starts a cluster with a promise at the port. This process stands in for the task's.
async fn start_promise() -> Result<Cluster> {
    let config =
        Config { servers: 1, relays: 1, hosts: 1, ..Config::new(env!("CARGO_BIN_EXE_tailbound")) };
    let cluster = Cluster::start(config).await?;
    let job = format!(
        "name = 'web'\ncommand = ['sleep', '1000']\nports = {{ http = {PORT} }}\n\
         promise = 'p99 under 50 ms at 100k rps'"
    );
    cluster.client().apply(&tailbound_jobfile::from_toml(&job)?, None).await?;
    for _ in 0..30 {
        let is_running =
            cluster.client().job("web").await?.tasks.iter().any(|task| task.pid.is_some());
        tokio::time::sleep(Duration::from_secs(2)).await;
        if is_running {
            return Ok(cluster);
        }
    }
    anyhow::bail!("the task did not start")
}

/// What `work` gives, and the cores that a process used meanwhile.
fn measure<T>(pid: u32, work: impl FnOnce() -> Result<T>) -> Result<(T, f64)> {
    let seconds = || -> Result<f64> {
        let stat = fs::read_to_string(format!("/proc/{pid}/stat"))?;
        let fields = stat.rsplit_once(") ").context("a name in brackets")?.1.split(' ');
        Ok(fields.skip(11).take(2).map(str::parse::<f64>).sum::<Result<f64, _>>()? / 100.0)
    };
    let (before, start, outcome) = (seconds()?, Instant::now(), work()?);
    Ok((outcome, (seconds()? - before) / start.elapsed().as_secs_f64()))
}
