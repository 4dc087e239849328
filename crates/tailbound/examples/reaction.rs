//! Times the controller from the start of harm to the cut in the kernel. Needs root and a cgroup v2
//! or hybrid layout.
//!
//! ```text
//! cargo run --release --example reaction -- target/release/tailbound RATE TRIALS
//! ```
//!
//! Each trial makes every request of a service miss its target, from a moment that is unrelated to
//! ticks and exports, and watches the batch job's `cgroup.freeze`.

use std::{
    fs,
    net::SocketAddr,
    path::{Path, PathBuf},
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use clap::Parser;
use tailbound_client::api::Task;
use tailbound_devcluster::{Cluster, Config};
use tailbound_workloads::{
    load::{Client, Plan},
    service::set_delay,
};
use tokio::time::sleep;

const DELAY: Duration = Duration::from_millis(12);
const PATIENCE: Duration = Duration::from_secs(10);

#[derive(Parser)]
struct Options {
    /// The `tailbound` to measure.
    program: PathBuf,
    /// The service's requests a second.
    rate: u32,
    /// How often to harm it.
    trials: std::num::NonZeroUsize,
}

async fn run(cluster: &Cluster, name: &str, lab: &str, rest: &str) -> Result<Task> {
    let program = cluster.task_program().display();
    let job = format!("name = '{name}'\ncommand = ['{program}', 'lab', '{lab}']\n{rest}");
    cluster.client().apply(&tailbound_jobfile::from_toml(&job)?, None).await?;
    loop {
        sleep(Duration::from_secs(1)).await;
        if let Some(task) = cluster.client().job(name).await?.tasks.pop().filter(|task| task.ready)
        {
            return Ok(task);
        }
    }
}

/// The freezer of the job that a process belongs to.
fn freezer(pid: u32) -> Result<PathBuf> {
    let cgroups = fs::read_to_string(format!("/proc/{pid}/cgroup"))?;
    let task =
        cgroups.lines().find_map(|line| line.strip_prefix("0::/")).context("no v2 cgroup")?;
    let files = ["/sys/fs/cgroup", "/sys/fs/cgroup/unified"]
        .map(|root| Path::new(root).join(task).join("../cgroup.freeze"));
    files.into_iter().find(|file| file.exists()).context("the task has no cgroup of its own")
}

fn trial(service: SocketAddr, freezer: &Path) -> Result<Duration> {
    let began = Instant::now();
    set_delay(service, DELAY, None)?;
    while fs::read(freezer)?[0] == b'0' {
        ensure!(began.elapsed() < PATIENCE, "the job was not cut");
        std::thread::sleep(Duration::from_millis(1));
    }
    let reaction = began.elapsed();
    set_delay(service, Duration::ZERO, None)?;
    Ok(reaction)
}

#[tokio::main]
async fn main() -> Result<()> {
    let Options { program, rate, trials } = Options::parse();
    let config = Config { servers: 1, relays: 1, hosts: 1, ..Config::new(program) };
    let cluster = Cluster::start(config).await?;
    let promise = format!("promise = 'p99 under 10 ms at {rate} requests per second'");
    let service = run(&cluster, "shop", "service", &promise).await?;
    let service = service.address.context("the service has no address")?.parse()?;
    let _load = Client::start(Plan::steady(f64::from(rate), Vec::new()), vec![service]);
    let freezer = freezer(run(&cluster, "hog", "batch", "").await?.pid.context("no pid")?)?;

    let (mut reactions, mut was_free) = (Vec::new(), false);
    while reactions.len() < trials.get() {
        sleep(Duration::from_millis(3500 + 37 * (reactions.len() as u64 % 27))).await;
        let free = !cluster.client().hosts().await?.hosts[0].throttled;
        // A quiet service's trials are slow, and harm during the last step of one would convict the job.
        let settled = std::mem::replace(&mut was_free, free) || rate >= 1000;
        if free && settled && fs::read(&freezer)?[0] == b'0' {
            was_free = false;
            reactions.push(trial(service, &freezer)?);
        }
    }
    reactions.sort();
    let at = |percent: usize| reactions[(reactions.len() * percent).div_ceil(100) - 1].as_millis();
    println!("median {} ms, p90 {} ms, p99 {} ms, worst {} ms", at(50), at(90), at(99), at(100));
    Ok(())
}
