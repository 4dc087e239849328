//! The whole run on one machine: its cluster, and its faults.

use std::{
    cell::RefCell,
    path::Path,
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use serde_json::json;
use tailbound_devcluster::{Cluster, Config, NodeOptions};
use tailbound_transport::clock;
use tokio::time::sleep;

use super::{CUT_OFF_LABEL, PATIENCE};
use crate::bench::writer::wait_for;

/// The hosts pretend to be on this many machines, one of which is cut off.
const MACHINES: usize = 10;
/// That machine's hosts know only the last relay, and the others only the rest.
const RELAYS: usize = 3;

pub(super) async fn start(program: &Path, hosts: usize, faults: bool) -> Result<Cluster> {
    if !faults {
        return Cluster::start(Config { hosts, ..Config::new(program) }).await;
    }
    let is_cut_off = |number: usize| number % MACHINES == 1;
    let labels = |number: usize| {
        let mut args = vec![format!("--label=machine={}", number % MACHINES)];
        args.extend(is_cut_off(number).then(|| format!("--label={CUT_OFF_LABEL}=yes")));
        (format!("host-{number}"), NodeOptions { args, ..NodeOptions::default() })
    };
    let nodes = (1..=hosts).map(labels).collect();
    let config = Config { hosts, nodes, relays: RELAYS, top_relays: 2, ..Config::new(program) };
    let mut cluster = Cluster::start(config).await?;
    for number in 1..=hosts {
        let host = format!("host-{number}");
        let mut flag = cluster.argv_mut(&host).iter_mut().skip_while(|word| *word != "--relays");
        let relays = flag.nth(1).context("an agent has no relays")?;
        let (others, last) = relays.rsplit_once(',').context("an agent has one relay")?;
        *relays = if is_cut_off(number) { last } else { others }.to_owned();
        cluster.restart(&host)?;
    }
    let (restarted, leader) = (Instant::now(), cluster.client_of(&cluster.leader().await?));
    let all_back = async || {
        let (limit, hosts) = (restarted.elapsed().as_millis(), leader.hosts().await.ok()?.hosts);
        let is_back = |age: u64| u128::from(age) < limit;
        hosts.iter().all(|host| host.measurement_age_ms.is_some_and(is_back)).then_some(())
    };
    wait_for(PATIENCE, all_back).await.context("some hosts never report")?;
    Ok(cluster)
}

/// Waits for `delay`. Then kills the leader and a relay and cuts off a machine, for `outage`.
pub(super) async fn inject(
    cluster: &RefCell<Cluster>,
    delay: Duration,
    outage: Duration,
) -> Result<()> {
    sleep(delay).await;
    let client = cluster.borrow().client().clone();
    let (killed, paused) =
        ([client.cluster().await?.leader, "relay-1".into()], format!("relay-{RELAYS}"));
    println!("{}", json!({"faults_at": clock::wall().seconds(), "killed": killed}));
    cluster.borrow().pause(&paused)?;
    killed.iter().try_for_each(|node| cluster.borrow_mut().kill(node))?;
    sleep(outage).await;
    println!("{}", json!({"healed_at": clock::wall().seconds()}));
    killed.iter().try_for_each(|node| cluster.borrow_mut().restart(node))?;
    cluster.borrow().resume(&paused)
}
