//! What a proxy costs, in front of replicas that do no work.

use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use rustix::process::{Pid, Signal, kill_process};
use tokio::time::timeout;

use crate::{
    Options,
    load::{Caller, FREE, closed_loop},
    proxy::Proxy,
    rig::{Machine, Rig},
    service::Service,
};

const OPEN_REQUESTS: usize = 64;

/// The p99 of requests that are sent one at a time, in microseconds.
async fn p99(caller: &Caller, length: Duration) -> Result<f64> {
    let latencies = closed_loop(std::slice::from_ref(caller), 1, |_| &FREE, length).await?;
    Ok(latencies[latencies.len() * 99 / 100].as_secs_f64() * 1e6)
}

pub async fn compare(machine: &Machine, options: &Options) -> Result<()> {
    println!("Cost: requests for a second of CPU, the share of a CPU used, added p99, idle memory");
    let length = options.length() / 2;
    for &service in options.services.iter().filter(|it| **it != Service::Node) {
        for _ in 0..options.rounds {
            let rig = Rig::direct(machine, service).await?;
            let direct = p99(&rig.callers()[0], length / 2).await?;
            drop(rig);
            for proxy in &options.proxies {
                let rig = Rig::behind(machine, proxy, (service, 1, true), None).await?;
                let (callers, group) = (rig.callers(), &rig.proxies[0].group);
                let added = p99(&callers[0], length / 2).await? - direct;
                let (idle, before) = (group.resident_bytes()? >> 20, group.cpu_time()?);
                let answered = closed_loop(&callers, OPEN_REQUESTS, |_| &FREE, length).await?.len();
                let used = (group.cpu_time()? - before).as_secs_f64();
                let (rate, busy) = (answered as f64 / used, used / length.as_secs_f64());
                print!("{service:?} {proxy:<10} {rate:.0}/s {busy:.2} {added:+.0} us {idle} MiB");
                match proxy {
                    Proxy::Tailbound(_) => println!(", restarts in {:.0?}", restart(&rig).await?),
                    _ => println!(),
                }
            }
        }
    }
    Ok(())
}

/// From the death of the router's worker to the next answer on a new connection.
async fn restart(rig: &Rig) -> Result<Duration> {
    let group = &rig.proxies[0].group;
    let (old, killed) = (group.children()?, Instant::now());
    for worker in old.iter().filter_map(|pid| Pid::from_raw(*pid)) {
        kill_process(worker, Signal::KILL)?;
    }
    let answered = timeout(Duration::from_secs(10), async {
        while group.children()? == old || rig.callers()[0].call(&FREE).await.is_err() {
            tokio::task::yield_now().await;
        }
        Ok(killed.elapsed())
    });
    answered.await.context("the router did not come back")?
}
