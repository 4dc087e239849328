//! The services that the packing and sizing trials run.

use std::{
    net::{Ipv4Addr, SocketAddr, TcpListener, TcpStream},
    path::Path,
    process::Stdio,
    time::Duration,
};

use anyhow::{Context, Result};
use rustix::process::{Pid, Signal, kill_process_group};
use serde_json::json;
use tailbound_client::{Client, api::RolloutState};
use tailbound_model::{Quantile, Target};
use tailbound_workloads::load;
use tokio::{process, time::sleep};

use crate::rig::{host_cpus, mean_use, on_cpus, one_host, own_cpus, submit, until};

/// A service has its promised rate for this many seconds before its use is read, and again while it is.
const METERED_SECONDS: u64 = 8;

/// A service with a p99 promise.
#[derive(Clone, Debug, clap::Args)]
pub struct Service {
    /// Make each request also write to the disk, and wait for it.
    #[arg(long)]
    pub fsync: bool,
    /// Microseconds of CPU per request.
    #[arg(long, default_value_t = 500)]
    pub work_us: u32,
    /// Run this in place of the lab's service. It answers `GET /ready` and `GET /key/N` on `${PORT}`.
    #[arg(long, conflicts_with_all = ["fsync", "work_us"])]
    pub command: Option<String>,
    /// The promised requests per second.
    #[arg(long, default_value_t = 800)]
    pub rate: u32,
    /// The promised p99.
    #[arg(long, default_value_t = 25)]
    pub target_ms: u64,
    /// How long each judged run at the promised rate lasts.
    #[arg(long, default_value_t = 30)]
    pub seconds: u64,
    /// Give it a `load_test`.
    #[arg(long)]
    pub load_test: bool,
    /// Services that differ in this are different programs to the scheduler.
    #[arg(skip)]
    pub variant: usize,
    /// They share the promised rate.
    #[arg(skip = 1u32)]
    pub replicas: u32,
}

/// A service that listens.
#[derive(Clone, Debug)]
pub struct Running {
    pub service: Service,
    address: SocketAddr,
}

/// A service outside any cluster. Dropping it kills all its processes.
pub struct Bare(process::Child);

impl Service {
    fn command(&self) -> Vec<String> {
        let words = |line: &str| Vec::from_iter(line.split_whitespace().map(String::from));
        if let Some(command) = &self.command {
            return words(command);
        }
        let kind = if self.fsync { "fsync" } else { "cpu" };
        let line = format!("tailbound lab service --bind 127.0.0.1 --kind {kind}");
        words(&format!("{line} --work {}us", self.work_us))
    }

    /// `share` of its promised rate, at the times that `seed` chooses.
    pub fn plan(&self, share: f64, seed: u64) -> load::Plan {
        let latency = Duration::from_millis(self.target_ms);
        let targets = vec![Target { quantile: Quantile::P99, latency }];
        load::Plan { seed, ..load::Plan::steady(f64::from(self.rate) * share, targets) }
    }

    /// Submits it, and waits until it is ready. Returns nothing if it is refused, or fails its load test.
    pub async fn start(&self, client: &Client, name: &str, cpu: f64) -> Result<Option<Running>> {
        let Self { rate, target_ms, variant, replicas, .. } = self;
        let job = format!(
            "name = '{name}'\ncommand = {}\ncpu = {cpu:.3}\nreplicas = {replicas}\n\
             env = {{ VARIANT = '{variant}' }}\n\
             ready = {{ http = '/ready' }}\nspans = {{ exclude = ['GET /ready'] }}\n\
             promise = 'p99 under {target_ms} ms at {rate} rps'",
            json!(self.command())
        );
        let job = job + if self.load_test { "\nload_test = { http = '/key/1' }" } else { "" };
        if !submit(client, &job).await? {
            return Ok(None);
        }
        let address = until(name, async || {
            let job = client.job(name).await.ok()?;
            if let Some(failed) = job.rollout.filter(|it| it.state == RolloutState::Failed) {
                eprintln!("{name} failed: {}", failed.reason.unwrap_or_default());
                return Some(None);
            }
            Some(job.tasks.into_iter().find(|task| task.ready)?.address?.parse().ok())
        });
        Ok(address.await?.map(|address| Running { service: self.clone(), address }))
    }

    /// Starts it in `folder` as a plain process on the first `cpus` CPUs, with no scheduler.
    pub async fn start_bare(&self, cpus: u32, folder: &Path) -> Result<(Running, Bare)> {
        let address = TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?.local_addr()?;
        let (words, port) = (self.command(), address.port().to_string());
        let mut command = process::Command::new(match words.first().context("no command")? {
            program if program == "tailbound" => std::env::current_exe()?,
            program => program.into(),
        });
        command.args(words[1..].iter().map(|word| word.replace("${PORT}", &port)));
        command.env("PORT", port).env("OTEL_SDK_DISABLED", "true").current_dir(folder);
        command.process_group(0).stdout(Stdio::null()).stderr(Stdio::null());
        let process = Bare(on_cpus(&host_cpus(cpus)?, || command.spawn())?);
        until("a plain process to listen", async || TcpStream::connect(address).ok()).await?;
        Ok((Running { service: self.clone(), address }, process))
    }

    /// The cores that it uses at its promised rate, alone on a host, as its owner would read them.
    pub async fn meter(&self, cpus: u32) -> Result<f64> {
        let cluster = one_host(cpus).await?;
        let running = self.start(cluster.client(), "alone", cpus.into()).await?;
        let traffic = running.context("a service was refused on an empty host")?.drive(1.0);
        sleep(Duration::from_secs(METERED_SECONDS)).await;
        let cores = mean_use(cluster.client(), "host-1", METERED_SECONDS).await?;
        drop(traffic);
        cluster.stop()?;
        Ok(cores)
    }
}

impl Running {
    /// Sends `share` of the promised rate, until the result is dropped.
    pub fn drive(&self, share: f64) -> load::Client {
        self.drive_as(share, self.address.port().into())
    }

    /// The same at the times that `seed` chooses.
    pub fn drive_as(&self, share: f64, seed: u64) -> load::Client {
        let plan = self.service.plan(share, seed);
        // Clients get the half of the machine that no host has.
        let cpus = own_cpus();
        on_cpus(&cpus[cpus.len() / 2..], || load::Client::start(plan, vec![self.address]))
    }
}

impl Drop for Bare {
    fn drop(&mut self) {
        if let Some(group) = self.0.id().and_then(|pid| Pid::from_raw(pid as i32)) {
            // It fails only if nothing of the group is left.
            let _ = kill_process_group(group, Signal::KILL);
        }
    }
}
