//! One block's open-loop clients, which judge its promises.

use std::{net::SocketAddr, sync::Arc, thread, time::Duration};

use anyhow::{Context, Result};
use parking_lot::Mutex;
use tailbound_model::{Quantile, Target};
use tailbound_sketch::Summary;
use tailbound_workloads::load::{Client, Plan, Shape};

use crate::{
    machine::Machine,
    record::{Second, Served},
    trial::{Role, WARM_SECONDS},
    vitals,
};

const FLASH: Duration = Duration::from_secs(10);
const TIMEOUT: Duration = Duration::from_secs(1);
const REFRESH: Duration = Duration::from_millis(20);

/// For each of the scenario's services, where its requests should go now.
pub(crate) type Directory = Arc<Mutex<Vec<Vec<SocketAddr>>>>;

/// Sends one day's traffic, and returns at the end of the run.
pub(crate) fn send(machine: &Machine, block: usize, directory: &Directory) -> Result<Vec<Served>> {
    let judge = || {
        vitals::use_real_time(1).context("taking real-time priority")?;
        let (run, mut plans) = (&machine.run, Vec::new());
        let day = run.end() - run.traffic_at();
        for (index, service) in run.scenario.services.iter().enumerate() {
            let spec = machine.programs.service(run, &machine.part, service, block)?;
            let (Some(traffic), Some(promise)) = (&service.traffic, &spec.template.promise) else {
                continue;
            };
            let shape = Shape {
                low: traffic.low,
                diurnal: Some(day),
                flash: traffic.flash_seconds.map(Duration::from_secs),
                flash_for: FLASH,
                skew: traffic.skew,
                ..Shape::STEADY
            };
            let seed = run.seed << 32 | (block << 16 | index) as u64;
            let targets = promise.targets.clone();
            plans.push((
                index,
                Plan {
                    shape,
                    timeout: TIMEOUT,
                    seed,
                    ..Plan::steady(promise.rate as f64, targets)
                },
            ));
        }

        machine.clock.wait_until(run.traffic_at())?;
        let start = |(service, plan): (usize, Plan)| {
            let served =
                Served { service, target: plan.targets[0], seconds: vec![], endpoints: vec![] };
            let client = Client::start(plan, directory.lock()[service].clone());
            client.end_after(day);
            (client, served)
        };
        let mut clients: Vec<_> = plans.into_iter().map(start).collect();
        while !machine.is_over() {
            for (client, served) in &mut clients {
                let addresses = directory.lock()[served.service].clone();
                let hosts = hosts(machine, &addresses);
                if served.endpoints.last().is_none_or(|(_, before)| *before != hosts) {
                    served.endpoints.push((run.now(), hosts));
                }
                client.set_endpoints(addresses);
            }
            machine.clock.check()?;
            thread::sleep(REFRESH);
        }
        let finish = |(client, served): (Client, Served)| {
            let windows = client.finish();
            let scored = windows.iter().skip(WARM_SECONDS as usize).take(run.seconds as usize);
            Served {
                seconds: scored.map(|window| second(window, served.target)).collect(),
                ..served
            }
        };
        Ok(clients.into_iter().map(finish).collect())
    };
    thread::scope(|scope| scope.spawn(judge).join().expect("it does not panic"))
}

fn hosts(machine: &Machine, addresses: &[SocketAddr]) -> Vec<usize> {
    let host = |address: &SocketAddr| match machine.part.role(address.ip()) {
        Some(Role::Host(host)) => Some(host),
        _ => None,
    };
    addresses.iter().filter_map(host).collect()
}

fn second(window: &Summary, target: Target) -> Second {
    let micros = |quantile| window.quantile(quantile).unwrap_or_default().as_micros() as u64;
    Second {
        count: window.count(),
        late: window.tally(target).map_or(0, |tally| tally.missed),
        failed: window.errors(),
        p50_us: micros(Quantile::P50),
        p99_us: micros(Quantile::P99),
    }
}
