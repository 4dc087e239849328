//! A cluster of three servers, three relays and six hosts in three zones, and the watch on its services.

use std::{
    fs,
    path::{Path, PathBuf},
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use tailbound_chaos::{Bystanders, Network, Report};
use tailbound_client::{Client, api::EventQuery};
use tailbound_devcluster::{Cluster, Config, NodeOptions};
use tailbound_sketch::Summary;
use tokio::time::sleep;

use crate::{events::Event, service::Service};

pub const HOSTS: usize = 6;
const ZONES: usize = 3;
/// A promise holds again once it has had no bad second for this long, which is more than a flap lasts.
const STEADY: Duration = Duration::from_secs(16);
const POLL: Duration = Duration::from_millis(250);

/// What an event cost. A time is absent if it is over the limit.
#[derive(Clone, Copy)]
pub struct Recovery {
    /// Until the end of the last bad second.
    pub holds: Option<Duration>,
    /// Until the endpoints were as they should be, and stayed so.
    pub right: Option<Duration>,
    pub failed: u64,
    pub late: u64,
}

/// How long traffic runs before an event, and at most after it.
pub struct Times {
    pub warm_up: Duration,
    pub limit: Duration,
}

pub struct Stage {
    pub cluster: Cluster,
    pub network: Network,
    pub leader: String,
    services: Vec<Service>,
    /// This program, where tasks may run it, so that every build serves the same one.
    workload: PathBuf,
    times: Times,
    bystanders: Option<Bystanders>,
}

fn names(kind: &str, count: usize) -> Vec<String> {
    (1..=count).map(|number| format!("{kind}-{number}")).collect()
}

/// The hosts that share a zone with `host`.
pub fn zone_of(host: &str) -> Vec<String> {
    let hosts = names("host", HOSTS);
    let first = hosts.iter().position(|it| it == host).unwrap_or(0) % ZONES;
    hosts.into_iter().skip(first).step_by(ZONES).collect()
}

impl Stage {
    pub async fn start(
        scratch: &Path,
        event: Event,
        program: PathBuf,
        times: Times,
    ) -> Result<Self> {
        let nodes = [names("host", HOSTS), names("server", ZONES), names("relay", ZONES)].concat();
        let (network, workload) = (Network::build(&nodes)?, scratch.join("workload"));
        network.give_clients_one_address()?;
        fs::copy(std::env::current_exe()?, &workload)?;
        // Hosts name their cgroups after their folders, so two clusters must not share one.
        let dir = Some(scratch.join(format!("{event}-{}", std::process::id())));
        let agent_args = vec!["--memory=1GiB".into()];
        let mut config = Config {
            dir,
            servers: ZONES,
            relays: ZONES,
            hosts: HOSTS,
            agent_args,
            ..Config::new(program)
        };
        for (place, node) in nodes.iter().enumerate() {
            let prefix = vec!["nsenter".into(), format!("--net={}", Network::namespace(node))];
            let args =
                Vec::from_iter((place < HOSTS).then(|| format!("--label=site={}", place % ZONES)));
            let ip = Some(network.address(node).into());
            config
                .nodes
                .insert(node.clone(), NodeOptions { prefix, args, ip, ..NodeOptions::default() });
        }
        let cluster = Cluster::start(config).await?;
        let leader = cluster.leader().await?;
        Ok(Self {
            cluster,
            network,
            leader,
            services: Vec::new(),
            workload,
            times,
            bystanders: None,
        })
    }

    /// Has the fault run's clients work beside the event, and write their `history`.
    pub async fn record(&mut self, event: Event, history: &Path, seed: u64) -> Result<()> {
        let bystanders =
            Bystanders::start(self.cluster.target(), &self.network, history, seed).await?;
        bystanders.note_fault(event.to_string());
        self.bystanders = Some(bystanders);
        Ok(())
    }

    /// Mends the network and checks the history, if one was recorded.
    pub async fn judge(&mut self, recovery: Recovery) -> Result<Option<Report>> {
        self.cut_off(&[])?;
        self.network.cut(&[])?;
        let Some(bystanders) = self.bystanders.take() else { return Ok(None) };
        if recovery.holds.is_none() {
            bystanders.note_stuck("the promises to hold again");
        }
        if recovery.right.is_none() {
            bystanders.note_stuck("the replicas to be right");
        }
        bystanders.finish().await.map(Some)
    }

    /// Drops all packets of these nodes, and of no others.
    pub fn cut_off(&self, nodes: &[String]) -> Result<()> {
        let cut = || self.network.lose(nodes, 100);
        self.bystanders.as_ref().map_or_else(cut, |it| it.note_cut(nodes, cut))
    }

    /// Notes that these hosts are about to be slow or to lose packets.
    pub fn impair(&self, hosts: &[String]) {
        self.bystanders.iter().for_each(|it| it.note_impaired(hosts));
    }

    /// Starts a service whose requests wait 40 ms for something else, with these `flags` and job `fields`.
    pub async fn deploy(
        &mut self,
        name: &str,
        replicas: usize,
        flags: &str,
        fields: &str,
    ) -> Result<Service> {
        let spec = tailbound_jobfile::from_toml(&format!(
            "name = '{name}'\ncommand = [{:?}, 'lab', 'service', '--delay=40ms', {flags}]\nreplicas = {replicas}\n\
             cpu = 0.05\nready = {{ http = '/ready' }}\n{fields}",
            self.workload
        ))?;
        self.cluster.client().apply(&spec, None).await?;
        let api = self.follower()?;
        let service = Service::follow(
            api,
            name,
            spec.template.promise.iter().flat_map(|it| it.targets.clone()).collect(),
        );
        self.until(name, || service.hosts().len() == replicas).await?;
        self.bystanders.iter().for_each(|it| it.note_service(name, replicas));
        self.services.push(service.clone());
        Ok(service)
    }

    /// Starts tasks that call a service through their hosts' routers. Their requests are not counted here.
    pub async fn call_from_every_host(&self, name: &str) -> Result<()> {
        let spec = tailbound_jobfile::from_toml(&format!(
            "name = 'callers'\nclass = 'reserved'\nreplicas = {HOSTS}\ncpu = 0.05\nmemory = '96MiB'\n\
             calls = ['{name}']\n\
             command = [{:?}, 'lab', 'load', '--rate=30', '--seconds=86400', '--to=${{ADDRESS_{}}}']",
            self.workload,
            name.to_uppercase()
        ))?;
        Ok(self.cluster.client().apply(&spec, None).await.map(drop)?)
    }

    pub async fn until(&self, what: &str, is_done: impl Fn() -> bool) -> Result<()> {
        let patience = tailbound_patience::Patience::new(what, self.times.limit);
        while !is_done() {
            ensure!(!patience.is_spent(), "waiting for {what}");
            sleep(POLL).await;
        }
        Ok(())
    }

    /// Logs what the scheduler decided, for whoever looks into a figure.
    pub async fn log_decisions(&self, event: Event) -> Result<()> {
        let query = EventQuery { limit: Some(1000), ..EventQuery::default() };
        for it in self.follower()?.events(query).await?.events {
            tracing::debug!(
                "{event}: {:.1} {}: {}",
                it.time,
                it.kind,
                it.reason.unwrap_or_default()
            );
        }
        Ok(())
    }

    /// A server that no event strikes.
    fn follower(&self) -> Result<Client> {
        let follower = names("server", ZONES).into_iter().find(|it| *it != self.leader);
        Ok(self.cluster.client_of(&follower.context("there is no follower")?))
    }

    fn windows_since(&self, moment: Instant) -> Vec<(Duration, Summary)> {
        self.services.iter().flat_map(|it| it.windows_since(moment)).collect()
    }

    /// Lets the traffic run, and checks that it is served well with nothing wrong. Only figures need
    /// that: to a fault run, a stall of the machine is one more fault.
    pub async fn warm_up(&self) -> Result<()> {
        let began = Instant::now();
        sleep(self.times.warm_up).await;
        let all: Summary = self.windows_since(began).iter().map(|it| &it.1).collect();
        ensure!(
            !all.is_empty() && (self.bystanders.is_some() || !all.is_breach()),
            "{} requests were bad before the event",
            all.missed()
        );
        Ok(())
    }

    /// Watches from now until the services have recovered. `is_right` is told the time, and may act on it.
    pub async fn watch(
        &self,
        mut is_right: impl FnMut(Duration) -> Result<bool>,
    ) -> Result<Recovery> {
        let (began, mut right) = (Instant::now(), None);
        loop {
            let now = began.elapsed();
            right = is_right(now)?.then(|| right.unwrap_or(now));
            let windows = self.windows_since(began);
            let bad = windows
                .iter()
                .filter(|it| it.1.is_breach())
                .map(|it| it.0)
                .max()
                .unwrap_or_default();
            let holds = (now >= bad + STEADY).then_some(bad);
            let is_over =
                |at: Option<Duration>| at.map_or(now >= self.times.limit, |at| now >= at + STEADY);
            if bad >= self.times.limit || holds.is_some() && is_over(right) {
                let all: Summary = windows.iter().map(|it| &it.1).collect();
                return Ok(Recovery {
                    holds,
                    right,
                    failed: all.errors(),
                    late: all.missed() - all.errors(),
                });
            }
            sleep(POLL).await;
        }
    }
}
