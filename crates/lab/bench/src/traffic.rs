//! One block's open-loop clients, which judge its promises.

use std::{cmp::Reverse, fs, net::SocketAddr, sync::Arc, thread, time::Duration};

use anyhow::{Context, Result};
use parking_lot::Mutex;
use tailbound_model::{Quantile, Target};
use tailbound_sketch::Summary;
use tailbound_workloads::load::{Client, Plan, Shape};

use crate::{
    machine::Machine,
    record::{Second, Served},
    score::mean,
    vitals,
};

/// The ending of the file in which the first client names the host that must be lost now.
pub(crate) const DOOMED: &str = "doomed";
const FIRST_CALLER_PORT: u16 = 7500;
const TIMEOUT: Duration = Duration::from_secs(1);
const REFRESH: Duration = Duration::from_millis(20);

/// For each of the scenario's services, its ready replicas.
pub(crate) type Directory = Arc<Mutex<Vec<Vec<SocketAddr>>>>;

/// Where a client machine's gateways or proxies listen.
pub(crate) fn callers(machine: &Machine) -> impl Iterator<Item = SocketAddr> {
    (0..machine.run.callers()).map(|number| (machine.address, FIRST_CALLER_PORT + number).into())
}

/// Sends one day's traffic, and returns at the end of the run.
pub(crate) fn send(machine: &Machine, block: usize, directory: &Directory) -> Result<Vec<Served>> {
    let judge = || judge(machine, block, directory);
    thread::scope(|scope| scope.spawn(judge).join().expect("it does not panic"))
}

fn judge(machine: &Machine, block: usize, directory: &Directory) -> Result<Vec<Served>> {
    vitals::confine(machine.cpus.iter().take(1))?;
    vitals::schedule(libc::SCHED_FIFO, 1).context("taking real-time priority")?;
    let (run, callers) = (&machine.run, Vec::from_iter(callers(machine)));
    let endpoints = |service: usize| match callers[..] {
        [] => directory.lock()[service].clone(),
        _ => callers.clone(),
    };

    machine.clock.wait_until(run.traffic_at())?;
    let mut clients = Vec::new();
    for (service, plan) in plans(machine, block) {
        let (targets, client) = (plan.targets.clone(), Client::start(plan, endpoints(service)));
        client.end_after(run.end() - run.traffic_at());
        clients.push((service, targets, client, Vec::new()));
    }
    let mut loss = run.loss().filter(|_| block == 0);
    while !machine.is_over() {
        for (service, _, client, replicas) in &mut clients {
            client.set_endpoints(endpoints(*service));
            replicas.extend((run.now() >= 0.0).then(|| directory.lock()[*service].len() as f64));
        }
        if loss.take_if(|at| run.now() >= *at).is_some() {
            let host = doomed(machine, &directory.lock())?;
            fs::write(machine.file(DOOMED), host.to_string())?;
        }
        machine.clock.check()?;
        thread::sleep(REFRESH);
    }

    let finish = |(service, targets, client, replicas): (usize, Vec<Target>, Client, Vec<f64>)| {
        let lags = client.lags().into_iter().chain(std::iter::repeat(Duration::ZERO));
        let windows =
            client.finish().into_iter().zip(lags).skip(run.scenario.warm_seconds as usize);
        let (mut all, mut seconds) = (Summary::default(), Vec::new());
        for (window, lag) in windows.take(run.setting.seconds as usize) {
            all.merge(&window);
            seconds.push(second(&window, lag, &targets));
        }
        let [p50_us, p99_us] = [Quantile::P50, Quantile::P99].map(|it| micros(&all, it));
        Served { service, seconds, p50_us, p99_us, replicas: mean(replicas.into_iter()) }
    };
    Ok(clients.into_iter().map(finish).collect())
}

fn plans(machine: &Machine, block: usize) -> impl Iterator<Item = (usize, Plan)> {
    let run = &machine.run;
    run.scenario.services.iter().enumerate().filter_map(move |(index, service)| {
        let traffic = service.traffic.as_ref()?;
        let flash = traffic.flash_seconds.map(Duration::from_secs);
        let shape = Shape {
            low: traffic.low,
            diurnal: Some(run.end() - run.traffic_at()),
            flash,
            flash_for: flash.unwrap_or_default() / 6,
            ..Shape::STEADY
        };
        let plan = Plan {
            rate: traffic.rate as f64,
            shape,
            targets: run.setting.slacks.iter().map(|&slack| run.target(index, slack)).collect(),
            timeout: TIMEOUT,
            seed: run.seed << 32 | (block << 16 | index) as u64,
            host: service.host_name(block),
        };
        Some((index, plan))
    })
}

/// The host with the most replicas, among those without which every service still has one.
fn doomed(machine: &Machine, services: &[Vec<SocketAddr>]) -> Result<usize> {
    let hosts = machine.part.hosts.iter().enumerate();
    let spare = hosts.filter(|(_, ip)| {
        services.iter().all(|all| all.is_empty() || all.iter().any(|it| it.ip() != **ip))
    });
    let replicas = |ip| services.iter().flatten().filter(|it| it.ip() == ip).count();
    let fullest = spare.min_by_key(|(_, ip)| Reverse(replicas(**ip)));
    Ok(fullest.context("no host can be lost, since each has a service's only replica")?.0)
}

fn micros(window: &Summary, quantile: Quantile) -> u64 {
    window.quantile(quantile).unwrap_or_default().as_micros() as u64
}

fn second(window: &Summary, lag: Duration, targets: &[Target]) -> Second {
    let late = |&target| window.tally(target).map_or(window.count(), |tally| tally.missed);
    Second {
        count: window.count(),
        late: targets.iter().map(late).collect(),
        failed: window.errors(),
        p50_us: micros(window, Quantile::P50),
        p99_us: micros(window, Quantile::P99),
        lag_us: lag.as_micros() as u64,
    }
}
