//! The service that the packing and sizing trials use, and its judge.

use std::{net::SocketAddr, process::Stdio, time::Duration};

use anyhow::{Context, Result, ensure};
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};
use tailbound_client::Client;
use tailbound_devcluster::{Cluster, Config};
use tailbound_model::{Quantile, Target};
use tailbound_sketch::Summary;
use tailbound_workloads::load;
use tokio::{
    io::{AsyncBufReadExt, BufReader},
    process::Command,
    time::{sleep, timeout},
};

/// The windows after a step from idle to full load that are reported apart. New connections and cold
/// memory leave a backlog then, with or without a scheduler.
const SETTLING_WINDOWS: usize = 5;

/// A service with a p99 promise.
#[derive(Clone, Copy, Debug, clap::Args)]
pub struct Service {
    /// Make each request also write to the disk, and wait for it.
    #[arg(long)]
    pub fsync: bool,
    /// Microseconds of CPU per request.
    #[arg(long, default_value_t = 500)]
    pub work_us: u32,
    /// The promised requests per second.
    #[arg(long, default_value_t = 800)]
    pub rate: u32,
    /// The promised p99.
    #[arg(long, default_value_t = 25)]
    pub target_ms: u64,
    /// How long each judged run at the promised rate lasts.
    #[arg(long, default_value_t = 30)]
    pub seconds: u64,
}

/// What clients saw, in the worst of the services driven together.
#[derive(Clone, Copy, Debug, Default, serde::Serialize)]
pub struct Seen {
    pub p99_ms: f64,
    pub bad_share: f64,
    /// Bad windows among those that are not judged.
    pub bad_at_start: usize,
}

impl Service {
    /// The arguments of `tailbound` that run it.
    fn arguments(&self) -> Vec<String> {
        let kind = if self.fsync { "fsync" } else { "cpu" };
        let line = format!("lab service --kind {kind} --work {}us", self.work_us);
        line.split(' ').map(Into::into).collect()
    }

    /// Submits it, and returns its address, or nothing if it is refused.
    pub async fn start(&self, client: &Client, name: &str, cpu: f64) -> Result<Option<SocketAddr>> {
        let Self { rate, target_ms, .. } = self;
        let job = format!(
            "name = '{name}'\ncommand = ['tailbound', '{}']\ncpu = {cpu:.3}\n\
             ready = {{ http = '/ready' }}\npromise = 'p99 under {target_ms} ms at {rate} rps'",
            self.arguments().join("', '")
        );
        if !submit(client, &job).await? {
            return Ok(None);
        }
        let address = until(name, async || {
            let task = client.job(name).await.ok()?.tasks.into_iter().find(|task| task.ready)?;
            task.address?.parse().ok()
        });
        address.await.map(Some)
    }

    /// Sends `share` of the promised rate to `address`, until the result is dropped.
    pub fn drive(&self, address: SocketAddr, share: f64) -> load::Client {
        let target =
            Target { quantile: Quantile::P99, latency: Duration::from_millis(self.target_ms) };
        let plan = load::Plan::steady(f64::from(self.rate) * share, vec![target]);
        let plan = load::Plan { seed: address.port().into(), ..plan };
        // Clients get the half of the machine that no host has.
        let cpus = own_cpus();
        on_cpus(&cpus[cpus.len() / 2..], || load::Client::start(plan, vec![address]))
    }

    /// Drives every address at the promised rate at once.
    pub async fn judge(&self, addresses: &[SocketAddr]) -> Seen {
        let clients: Vec<_> = addresses.iter().map(|address| self.drive(*address, 1.0)).collect();
        sleep(Duration::from_secs(SETTLING_WINDOWS as u64 + self.seconds)).await;
        clients.into_iter().map(load::Client::finish).fold(Seen::default(), |worst, windows| {
            let (start, windows) = windows.split_at(SETTLING_WINDOWS);
            let bad_at_start = start.iter().filter(|window| window.is_breach()).count();
            let bad = windows.iter().filter(|window| window.is_breach()).count();
            let p99 = windows
                .iter()
                .collect::<Summary>()
                .quantile(Quantile::P99)
                .unwrap_or(Duration::MAX);
            Seen {
                bad_at_start: worst.bad_at_start.max(bad_at_start),
                p99_ms: worst.p99_ms.max(p99.as_secs_f64() * 1e3),
                bad_share: worst.bad_share.max(bad as f64 / windows.len() as f64),
            }
        })
    }

    /// Whether the promise held: its p99 over all requests, and in all windows but one in twenty.
    pub fn held(&self, seen: Seen) -> bool {
        seen.p99_ms <= self.target_ms as f64 && seen.bad_share <= 0.05
    }

    /// How `count` copies do as plain processes on the first `cpus` CPUs, with no scheduler.
    pub async fn bare(&self, cpus: u32, count: u32) -> Result<Seen> {
        let (folder, mut copies, mut addresses) = (tempfile::tempdir()?, Vec::new(), Vec::new());
        for number in 0..count {
            let own = folder.path().join(number.to_string());
            std::fs::create_dir(&own)?;
            let mut command = Command::new(std::env::current_exe()?);
            command.args(self.arguments()).args(["--bind", "127.0.0.1", "--port", "0"]);
            command
                .current_dir(own)
                .stdout(Stdio::piped())
                .stderr(Stdio::null())
                .kill_on_drop(true);
            let mut copy = on_cpus(&host_cpus(cpus)?, || command.spawn())?;
            let mut output = BufReader::new(copy.stdout.take().context("no output")?).lines();
            let line = output.next_line().await?.context("the service did not start")?;
            addresses.push(line.trim_start_matches("listening on ").parse()?);
            copies.push(copy);
        }
        Ok(self.judge(&addresses).await)
    }
}

/// The CPUs that this process may use.
fn own_cpus() -> Vec<usize> {
    let allowed = sched_getaffinity(None).expect("this thread's CPUs");
    (0..CpuSet::MAX_CPU).filter(|cpu| allowed.is_set(*cpu)).collect()
}

/// The first `count` of them, which must leave as many for the clients.
fn host_cpus(count: u32) -> Result<Vec<usize>> {
    let (mut cpus, count) = (own_cpus(), count as usize);
    let most = cpus.len() / 2;
    ensure!((1..=most).contains(&count), "--cpus must be from 1 to {most}, half of the CPUs here");
    cpus.truncate(count);
    Ok(cpus)
}

/// Has the threads and processes that `start` starts inherit these CPUs.
fn on_cpus<T>(cpus: &[usize], start: impl FnOnce() -> T) -> T {
    let (before, mut set) = (sched_getaffinity(None).expect("this thread's CPUs"), CpuSet::new());
    cpus.iter().for_each(|cpu| set.set(*cpu));
    sched_setaffinity(None, &set).expect("CPUs that this thread may use");
    let started = start();
    sched_setaffinity(None, &before).expect("CPUs that this thread had");
    started
}

/// A cluster whose only host has the machine's first `cpus` CPUs.
pub async fn one_host(cpus: u32) -> Result<Cluster> {
    let host_cpus = vec![Vec::from_iter(host_cpus(cpus)?.iter().map(usize::to_string)).join(",")];
    Cluster::start(Config {
        servers: 1,
        relays: 1,
        hosts: 1,
        host_cpus,
        ..Config::new(std::env::current_exe()?)
    })
    .await
}

/// Submits a job file, and says whether admission accepted it.
pub async fn submit(client: &Client, job: &str) -> Result<bool> {
    match client.apply(&tailbound_jobfile::from_toml(job)?, None).await {
        Err(error) if error.status() == Some(409) => {
            eprintln!("{error}");
            Ok(false)
        }
        other => Ok(other.map(|_| true)?),
    }
}

/// Repeats `check` until it gives something, for at most a minute.
pub async fn until<T>(what: &str, mut check: impl AsyncFnMut() -> Option<T>) -> Result<T> {
    let found = timeout(Duration::from_secs(60), async {
        loop {
            match check().await {
                Some(found) => return found,
                None => sleep(Duration::from_millis(100)).await,
            }
        }
    });
    found.await.with_context(|| format!("waiting for {what}"))
}
