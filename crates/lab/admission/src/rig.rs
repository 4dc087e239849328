//! The cluster of a trial, and the CPUs that its host and its clients get.

use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};
use tailbound_client::Client;
use tailbound_devcluster::{Cluster, Config};
use tokio::time::{sleep, timeout};

/// The CPUs that this process may use.
pub fn own_cpus() -> Vec<usize> {
    let allowed = sched_getaffinity(None).expect("this thread's CPUs");
    (0..CpuSet::MAX_CPU).filter(|cpu| allowed.is_set(*cpu)).collect()
}

/// The first `count` of them, which must leave as many for the clients.
pub fn host_cpus(count: u32) -> Result<Vec<usize>> {
    let (mut cpus, count) = (own_cpus(), count as usize);
    let most = cpus.len() / 2;
    ensure!((1..=most).contains(&count), "--cpus must be from 1 to {most}, half of the CPUs here");
    cpus.truncate(count);
    Ok(cpus)
}

/// Has the threads and processes that `start` starts inherit these CPUs.
pub fn on_cpus<T>(cpus: &[usize], start: impl FnOnce() -> T) -> T {
    let (before, mut set) = (sched_getaffinity(None).expect("this thread's CPUs"), CpuSet::new());
    cpus.iter().for_each(|cpu| set.set(*cpu));
    sched_setaffinity(None, &set).expect("CPUs that this thread may use");
    let started = start();
    sched_setaffinity(None, &before).expect("CPUs that this thread had");
    started
}

/// A cluster whose only host has the machine's first `cpus` CPUs.
pub async fn one_host(cpus: u32) -> Result<Cluster> {
    host_cpus(cpus)?;
    hosts(1, cpus).await
}

/// A cluster whose `count` hosts have the machine's first CPUs, `cpus` each.
pub async fn hosts(count: u32, cpus: u32) -> Result<Cluster> {
    let names = Vec::from_iter(own_cpus().iter().map(usize::to_string));
    let host_cpus = names.chunks(cpus as usize).take(count as usize).map(|it| it.join(","));
    Cluster::start(Config {
        servers: 1,
        relays: 1,
        hosts: count as usize,
        host_cpus: host_cpus.collect(),
        ..Config::new(std::env::current_exe()?)
    })
    .await
}

/// The command of a job whose `threads` never idle.
pub fn hog(threads: u32) -> String {
    format!("command = ['tailbound', 'lab', 'batch', '--kind', 'cpu', '--threads', '{threads}']")
}

/// Gives as much of the `rest` of a host's cores as is admitted to committed work, and returns how much.
/// It has a busy thread for each core of that `rest`, or if `greedy` for every CPU.
pub async fn fill_host(client: &Client, host: &str, rest: f64, greedy: bool) -> Result<f64> {
    let threads = if greedy { client.host(host).await?.budget.cpu } else { rest };
    for cpu in (0..).map(|step| rest - 0.02 * f64::from(step)).take_while(|cpu| *cpu > 0.0) {
        let job = format!(
            "name = 'rest-of-{host}'\nclass = 'reserved'\ncpu = {cpu:.3}\nrequire = {{ host = '{host}' }}\n{}",
            hog((threads.round() as u32).max(1))
        );
        if submit(client, &job).await? {
            return Ok(cpu);
        }
    }
    bail!("the rest of {host} could not be filled")
}

/// The cores that the host's committed tasks use over the next `seconds`.
pub async fn mean_use(client: &Client, host: &str, seconds: u64) -> Result<f64> {
    let mut cores = 0.0;
    for _ in 0..seconds {
        sleep(Duration::from_secs(1)).await;
        cores += client.host(host).await?.usage.context("the host is not measured")?.committed_cpu;
    }
    Ok(cores / seconds as f64)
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

/// Repeats `check` until it gives something, for at most three minutes.
pub async fn until<T>(what: &str, mut check: impl AsyncFnMut() -> Option<T>) -> Result<T> {
    let found = timeout(Duration::from_secs(180), async {
        loop {
            match check().await {
                Some(found) => return found,
                None => sleep(Duration::from_millis(100)).await,
            }
        }
    });
    found.await.with_context(|| format!("waiting for {what}"))
}
