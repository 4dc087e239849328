//! The demo's jobs, sized for this machine.
//!
//! The service syncs a write for each request. CPU priority protects it from the computing job at
//! no cost, but not from the disk writer, which only feedback can hold back.

use std::{
    io,
    net::SocketAddr,
    os::unix::fs::FileExt,
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use serde_json::{Value, json};
use tailbound_isolation::{CpuSet, Tap};
use tailbound_model::{JobSpec, Promise, Quantile, Target};

use crate::terminal::words::{counted, grouped};

pub const HOST: &str = "host-1";
pub const SERVICE: &str = "checkout";
pub const TARGET: Target = Target { quantile: Quantile::P99, latency: Duration::from_millis(25) };

const FULL_RATE: u64 = 8_000;
const HOST_CPUS: usize = 4;
/// Leaves room for the client and the cluster, which a small machine runs on the same CPUs.
const RATE_PER_CPU: u64 = 2_000;
/// The share of the disk's synced writes that the service may need.
const DISK_SHARE: f64 = 0.6;
const DISK_TRIAL: Duration = Duration::from_millis(400);
const DISK_TRIAL_WRITERS: u64 = 16;

pub struct BatchJob {
    pub name: &'static str,
    pub description: &'static str,
    kind: &'static str,
    threads: usize,
    arrival_percent: u64,
}

pub const BATCH_JOBS: [BatchJob; 2] = [
    BatchJob {
        name: "render",
        description: "computes on every idle CPU",
        kind: "cpu",
        threads: HOST_CPUS,
        arrival_percent: 12,
    },
    BatchJob {
        name: "backup",
        description: "writes flat out to the disk that checkout needs",
        kind: "disk",
        threads: 16,
        arrival_percent: 30,
    },
];

impl BatchJob {
    /// The second in which it is submitted, in a demo of `seconds`.
    pub fn arrival(&self, seconds: u64) -> u64 {
        seconds * self.arrival_percent / 100
    }
}

pub struct Cast {
    pub host_cpus: CpuSet,
    pub rate: u64,
    pub lower_rate_reason: Option<String>,
    all_cpus: CpuSet,
}

impl Cast {
    pub fn for_this_machine() -> Result<Self> {
        let all_cpus = CpuSet::allowed()?;
        // A container's CPU quota can be far below its number of CPUs.
        let usable = thread::available_parallelism()?.get().min(HOST_CPUS);
        let syncs = synced_writes_per_second().context("timing the disk in /var/tmp")?;
        let limits = [
            (usable as u64 * RATE_PER_CPU, format!("this machine has {}", counted(usable, "CPU"))),
            (
                round_down(syncs as f64 * DISK_SHARE),
                format!("the disk syncs {} writes a second", grouped(syncs)),
            ),
        ];
        let limit = limits.into_iter().filter(|(rate, _)| *rate < FULL_RATE).min();
        let (rate, lower_rate_reason) =
            limit.map_or((FULL_RATE, None), |(rate, why)| (rate, Some(why)));
        Ok(Self { host_cpus: all_cpus.last(usable), rate, lower_rate_reason, all_cpus })
    }

    pub fn promise(&self) -> Promise {
        Promise { targets: vec![TARGET], rate: self.rate }
    }

    pub fn service(&self) -> Result<JobSpec> {
        job(&json!({
            "name": SERVICE,
            "command": ["tailbound", "lab", "service", "--bind=127.0.0.1", "--kind=fsync", "--work=20us"],
            "promise": self.promise().to_string(),
            // Without root, the agent cannot time requests at the port.
            "measure": if Tap::open(Tap::SMALL).is_ok() { "requests" } else { "spans" },
            "cpu": self.host_cpus.count() as f64 / 2.0,
            "ready": {"http": "/ready"},
            "require": {"host": HOST},
        }))
    }

    pub fn batch(&self, batch: &BatchJob, meter: SocketAddr) -> Result<JobSpec> {
        let BatchJob { name, kind, threads, .. } = batch;
        job(&json!({
            "name": name,
            "command": [
                "tailbound", "lab", "batch", "--kind", kind, "--threads", threads,
                "--name", name, "--report", meter,
            ],
            "tasks": 1,
            "require": {"host": HOST},
            "cpu": 0.1,
            "memory": "256MiB",
        }))
    }

    /// Keeps the client's own delays out of its measurements, if there are CPUs to spare.
    pub fn leave_the_host_cpus(&self) -> Result<()> {
        let spare = self.all_cpus.count() - self.host_cpus.count();
        if spare >= 2 {
            let mut mask = rustix::thread::CpuSet::new();
            self.all_cpus.iter().take(spare).for_each(|cpu| mask.set(cpu));
            rustix::thread::sched_setaffinity(None, &mask)?;
        }
        Ok(())
    }
}

pub fn job(fields: &Value) -> Result<JobSpec> {
    Ok(tailbound_jobfile::parse(fields.to_string())?)
}

/// To one significant digit.
fn round_down(rate: f64) -> u64 {
    let rate = (rate as u64).max(1);
    let step = 10u64.pow(rate.ilog10());
    rate / step * step
}

fn synced_writes_per_second() -> io::Result<u64> {
    let file = tempfile::tempfile_in("/var/tmp")?;
    let block = [1; 4096];
    let started = Instant::now();
    let write = |writer: u64| {
        let mut writes = 0;
        while started.elapsed() < DISK_TRIAL {
            file.write_all_at(&block, writer * block.len() as u64)?;
            file.sync_data()?;
            writes += 1;
        }
        io::Result::Ok(writes)
    };
    let writes: u64 = thread::scope(|scope| {
        let writers: Vec<_> =
            (0..DISK_TRIAL_WRITERS).map(|n| scope.spawn(move || write(n))).collect();
        writers
            .into_iter()
            .map(|writer| writer.join().expect("it does not panic"))
            .sum::<io::Result<_>>()
    })?;
    Ok((writes as f64 / started.elapsed().as_secs_f64()) as u64)
}
