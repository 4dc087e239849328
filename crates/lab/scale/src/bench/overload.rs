//! `lab scale overload`: a full cell must come back by itself from an event that swamps it.

use std::{
    cell::RefCell,
    fs,
    ops::Range,
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use futures::future::join_all;
use rustix::process::{Pid, Signal, kill_process};
use serde_json::json;
use tailbound_devcluster::{Cluster, Node, Role};
use tailbound_model::MAX_MEASUREMENT_AGE;
use tailbound_transport::clock;
use tokio::{sync::oneshot, time::sleep};

use super::{
    Findings,
    faults::OUTAGE,
    findings::round,
    fleet::FleetArgs,
    hosts::Servers,
    mix,
    services::{Services, admit_all},
    soak::{check_batch, churn},
    usage::Meter,
    writer::{Writer, wait_for},
};

/// A starved node runs for a tenth of each such period, as it would under a cgroup's quota.
const QUOTA_PERIOD: Duration = Duration::from_millis(100);
/// Steady load before the event, so that the first windows of the services are over.
const CALM: Duration = Duration::from_secs(5);
const PROGRESS_INTERVAL: Duration = Duration::from_secs(5);

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
enum Event {
    /// Every relay is down, and then all hosts connect at once
    Reconnect,
    /// Servers and relays get a tenth of their CPU time
    Starve,
    /// A follower is down for 10 s
    Outage,
    /// The leader is down for 10 s
    Failover,
    /// A follower is down for 10 s and loses its latency history, all of which is then checked
    Wipe,
}

/// The flags of `lab scale overload`.
#[derive(Debug, clap::Args)]
pub struct Args {
    /// What happens, in this order. Each begins once the cell is whole again
    #[arg(value_enum, default_values = ["reconnect", "starve"])]
    events: Vec<Event>,
    #[command(flatten)]
    fleet: FleetArgs,
    /// Service tasks [default: 15 for each host]
    #[arg(long)]
    service_tasks: Option<u32>,
    /// Batch tasks submitted a second, from before each event until after it [default: one for every two hosts]
    #[arg(long)]
    batch_rate: Option<f64>,
    /// How long `reconnect` and `starve` last
    #[arg(long, default_value_t = 60)]
    seconds: u64,
    /// The seconds from an event's end in which the cell must be whole
    #[arg(long, default_value_t = 60)]
    within: u64,
}

pub(super) async fn run(args: Args, findings: &Findings) -> Result<()> {
    let fleet = &args.fleet;
    let mut cluster = fleet.start().await?;
    let (writer, servers) =
        (Writer::new(cluster.target(), findings)?, Servers::new(cluster.target())?);
    let tasks = args.service_tasks.unwrap_or(fleet.size.hosts as u32 * 15);
    let services = Services::start(&writer, tasks, &fleet.size, findings).await?;
    let rate = args.batch_rate.unwrap_or(fleet.size.hosts as f64 / 2.0);
    let cell = Cell { writer: &writer, servers: &servers, services: &services, findings };

    let began = clock::wall().0 / 1000;
    for (turn, &event) in (0..).zip(&args.events) {
        let length = match event {
            Event::Reconnect | Event::Starve => Duration::from_secs(args.seconds),
            Event::Outage | Event::Failover | Event::Wipe => OUTAGE,
        };
        let random = fleet.size.random(3 + turn);
        let load = churn(&writer, rate, CALM + length + CALM, random, findings);
        let trial = async {
            cell.watch(cluster.nodes(), "age", sleep(CALM)).await;
            let (dials, from) = (connections_opened()?, clock::wall().0 / 1000);
            match event {
                Event::Reconnect => without_relays(&mut cluster, length).await?,
                Event::Starve => {
                    let nodes = cluster.nodes();
                    cell.watch(nodes, "age_starved", starve(nodes, length)).await?;
                }
                Event::Outage | Event::Failover | Event::Wipe => {
                    without_server(&mut cluster, event).await?
                }
            }
            let seconds =
                (if event == Event::Wipe { began } else { from })..clock::wall().0 / 1000 + 1;
            let mut line = json!({"seconds_checked": seconds.end - seconds.start});
            let recovery = cell.recover(seconds, turn, &mut line);
            let recovery = tokio::time::timeout(Duration::from_secs(args.within), recovery);
            let outcome = cell.watch(cluster.nodes(), "age_recovering", recovery).await;
            line["event"] = format!("{event:?}").into();
            line["connections_opened"] = (connections_opened()? - dials).into();
            println!("{line}");
            outcome.with_context(|| format!("the cell is not whole after {} s", args.within))?
        };
        tokio::try_join!(trial, async {
            load.await;
            Ok(())
        })?;
    }

    check_batch(cluster.client(), findings).await;
    services.check_none_stopped(cluster.client(), findings).await?;
    for (node, status) in cluster.reap() {
        findings.wrong("node_died", format_args!("{}: {status}", node.name));
    }
    Ok(())
}

struct Cell<'a> {
    writer: &'a Writer<'a>,
    servers: &'a Servers,
    services: &'a Services,
    findings: &'a Findings,
}

impl Cell<'_> {
    /// Returns once every host is fresh, a new service has been admitted, and every server has
    /// the `seconds` exact. Notes in `line` when each came about.
    async fn recover(
        &self,
        seconds: Range<u64>,
        turn: u64,
        line: &mut serde_json::Value,
    ) -> Result<()> {
        let (began, line) = (Instant::now(), RefCell::new(line));
        let note =
            |what: &str| line.borrow_mut()[what] = round(began.elapsed().as_secs_f64()).into();
        let admitted = async {
            wait_for(Duration::MAX, async || self.all_fresh().await).await;
            note("fresh_after_s");
            let probe = mix::hollow_service(usize::MAX - turn as usize, 1, &mut rand::rng());
            admit_all(self.writer, &[probe], self.findings).await.map(|_| note("admitted_after_s"))
        };
        let exact = async {
            let at = async |server| {
                let exact = async || self.services.all_exact(server, &seconds, self.findings).await;
                wait_for(Duration::MAX, exact).await;
            };
            join_all(self.servers.0.iter().map(at)).await;
            note("exact_after_s");
            Ok(())
        };
        tokio::try_join!(admitted, exact)?;
        // Catching up must not have cost the present.
        wait_for(Duration::MAX, async || self.all_fresh().await).await;
        note("whole_after_s");
        Ok(())
    }

    async fn all_fresh(&self) -> Option<()> {
        let hosts = self.servers.sample_hosts("age_recovering", self.findings).await?;
        let limit = MAX_MEASUREMENT_AGE.as_millis() as u64;
        hosts
            .iter()
            .all(|host| host.measurement_age_ms.is_some_and(|age| age <= limit))
            .then_some(())
    }

    /// Prints ages and the nodes' use of CPU until `work` is done.
    async fn watch<T>(
        &self,
        nodes: &[Node],
        ages: &'static str,
        work: impl Future<Output = T>,
    ) -> T {
        let mut meter = Meter::default();
        meter.read(nodes);
        let report = async {
            loop {
                sleep(PROGRESS_INTERVAL.mul_f64(rand::random_range(0.7..0.9))).await;
                self.servers.sample_hosts(ages, self.findings).await;
                self.findings.progress(json!({"nodes": meter.read(nodes)}));
            }
        };
        tokio::select! {
            result = work => result,
            never = report => never,
        }
    }
}

async fn without_relays(cluster: &mut Cluster, length: Duration) -> Result<()> {
    let relays = cluster.nodes().iter().filter(|node| node.role == Role::Relay);
    let relays = Vec::from_iter(relays.map(|node| node.name.clone()));
    relays.iter().try_for_each(|name| cluster.kill(name))?;
    sleep(length).await;
    relays.iter().try_for_each(|name| cluster.restart(name))
}

async fn without_server(cluster: &mut Cluster, event: Event) -> Result<()> {
    let leader = cluster.leader().await?;
    let mut servers = cluster.nodes().iter().filter(|node| node.role == Role::Server);
    let victim = servers.find(|node| (node.name == leader) == (event == Event::Failover));
    let victim = victim.context("no server leads")?.clone();
    cluster.kill(&victim.name)?;
    sleep(OUTAGE).await;
    if event == Event::Wipe {
        fs::remove_dir_all(victim.data_dir.join("history"))?;
    }
    cluster.restart(&victim.name)
}

/// Stops and continues the servers and relays, from a thread that the benchmark's load cannot delay.
async fn starve(nodes: &[Node], length: Duration) -> Result<()> {
    let starved = nodes.iter().filter(|node| matches!(node.role, Role::Server | Role::Relay));
    let pids = Vec::from_iter(starved.filter_map(|node| Pid::from_raw(node.pid as i32)));
    let (began, (wanted, _until_dropped)) = (Instant::now(), oneshot::channel::<()>());
    let throttle = move || {
        while began.elapsed() < length && !wanted.is_closed() {
            for (signal, tenths) in [(Signal::STOP, 9), (Signal::CONT, 1)] {
                pids.iter().try_for_each(|pid| kill_process(*pid, signal))?;
                std::thread::sleep(QUOTA_PERIOD * tenths / 10);
            }
        }
        Ok(())
    };
    tokio::task::spawn_blocking(throttle).await?
}

/// The TCP connections that have been attempted in this network namespace.
fn connections_opened() -> Result<u64> {
    let table = fs::read_to_string("/proc/net/snmp")?;
    let mut rows = table.lines().filter(|row| row.starts_with("Tcp:")).map(|row| row.split(' '));
    let mut columns = rows.next().into_iter().flatten().zip(rows.next().into_iter().flatten());
    let (_, count) = columns.find(|(name, _)| *name == "ActiveOpens").context("no TCP counters")?;
    Ok(count.parse()?)
}
