//! The service that the packing and sizing trials use, and its judge.

use std::{net::SocketAddr, time::Duration};

use anyhow::{Context, Result};
use rustix::thread::{CpuSet, sched_setaffinity};
use tailbound_client::Client;
use tailbound_devcluster::{Cluster, Config};
use tailbound_model::{Quantile, Target};
use tailbound_sketch::Summary;
use tailbound_workloads::load;
use tokio::time::{sleep, timeout};

/// The windows after a step from idle to full load that are reported apart. New connections and cold
/// memory leave a backlog then, with or without a scheduler.
const SETTLING_WINDOWS: usize = 5;

/// A CPU-bound service with a p99 promise.
#[derive(Clone, Copy, Debug, clap::Args)]
pub struct Service {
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
    /// Submits it as a guaranteed job, or as a reserved one, which bypasses measured admission.
    /// Returns its address, or nothing if it is refused.
    pub async fn start(
        &self,
        client: &Client,
        name: &str,
        cpu: f64,
        guaranteed: bool,
    ) -> Result<Option<SocketAddr>> {
        let Self { work_us, rate, target_ms, .. } = self;
        let class = if guaranteed {
            format!("promise = 'p99 under {target_ms} ms at {rate} rps'")
        } else {
            "class = 'reserved'".into()
        };
        let command = format!("['tailbound', 'lab', 'service', '--work', '{work_us}us']");
        let job = format!(
            "name = '{name}'\ncommand = {command}\ncpu = {cpu:.3}\nready = {{ http = '/ready' }}\n{class}"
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
        // The client's thread inherits this one's CPUs: the half of the machine that no host has.
        let pinned = std::thread::spawn(move || {
            let count = std::thread::available_parallelism().map_or(1, usize::from);
            let mut cpus = CpuSet::new();
            (count / 2..count).for_each(|cpu| cpus.set(cpu));
            sched_setaffinity(None, &cpus).expect("the upper half of the machine's CPUs");
            load::Client::start(plan, vec![address])
        });
        pinned.join().expect("starting a client")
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

    /// How `count` copies do on a host of `cpus` CPUs, with admission out of the way.
    pub async fn force(&self, cpus: u32, count: u32) -> Result<Seen> {
        let cluster = one_host(cpus).await?;
        let mut addresses = Vec::new();
        for number in 0..count {
            let cpu = (f64::from(cpus) * 1000.0 / f64::from(count)).floor() / 1000.0;
            let name = format!("forced-{number}");
            addresses
                .push(self.start(cluster.client(), &name, cpu, false).await?.context("refused")?);
        }
        Ok(self.judge(&addresses).await)
    }
}

/// A cluster whose only host has the machine's first `cpus` CPUs.
pub async fn one_host(cpus: u32) -> Result<Cluster> {
    let host_cpus = vec![format!("0-{}", cpus - 1)];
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
