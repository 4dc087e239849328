//! One run's replicas and callers, and the CPUs that they get.

use std::{net::SocketAddr, time::Duration};

use anyhow::{Context, Result, ensure};
use rand::seq::SliceRandom;
use rustix::thread::{CpuSet, sched_getaffinity};
use tailbound_model::{JobId, Protocol, Quantile, Target, TaskId};
use tailbound_wire::{Callee, Endpoint};
use tempfile::TempDir;
use tokio::{
    net::TcpStream,
    time::{sleep, timeout},
};

use crate::{
    load::{Caller, target},
    process::Group,
    proxy::{Proxy, Running},
    service::{self, Service},
};

const MAX_REPLICAS: usize = 8;
const REPLICA_PORT: u16 = 8000;
const FIRST_HOST_PORT: u16 = 9000;
const FIRST_CALLER_PORT: u16 = 10_000;

pub struct Machine {
    programs: TempDir,
    replicas: Vec<usize>,
    proxies: Vec<usize>,
    pub clients: Vec<usize>,
}

impl Machine {
    pub fn prepare() -> Result<Self> {
        let allowed = sched_getaffinity(None)?;
        let mut replicas = Vec::from_iter((0..CpuSet::MAX_CPU).filter(|cpu| allowed.is_set(*cpu)));
        ensure!(replicas.len() >= 3, "it needs 3 CPUs");
        let mut clients = replicas.split_off((replicas.len() * 2 / 3).min(MAX_REPLICAS));
        let proxies = match clients.len() {
            1 => clients.clone(),
            count => clients.split_off((count / 2).min(4)),
        };
        let programs = tempfile::tempdir()?;
        service::install(programs.path())?;
        Ok(Self { programs, replicas, proxies, clients })
    }
}

pub struct Host {
    pub address: SocketAddr,
    pub replica: Group,
    pub router: Option<Running>,
}

pub struct Rig {
    pub hosts: Vec<Host>,
    pub proxies: Vec<Running>,
    pub callee: Callee,
    service: Service,
    folder: TempDir,
}

impl Rig {
    /// Starts the replicas alone.
    pub async fn direct(machine: &Machine, service: Service) -> Result<Self> {
        let protocol = if service == Service::Grpc { Protocol::Grpc } else { Protocol::Http };
        let (job, targets) =
            (Some(JobId(1)), vec![Target { quantile: Quantile::P99, latency: target() }]);
        let mut callee =
            Callee { protocol, target: Some(target()), job, targets, ..Callee::default() };
        let mut hosts = Vec::new();
        for (number, cpu) in (1u8..).zip(&machine.replicas) {
            let address = SocketAddr::from(([127, 0, 1, number], REPLICA_PORT));
            let replica = service.start(machine.programs.path(), address, *cpu)?;
            hosts.push(Host { address, replica, router: None });
            callee.endpoints.push(Endpoint {
                task: TaskId(number.into()),
                host: format!("host-{number}").parse()?,
                address: address.ip().to_string(),
                port: REPLICA_PORT,
                router_port: FIRST_HOST_PORT + u16::from(number),
            });
        }
        listening(hosts.iter().map(|host| host.address)).await?;
        Ok(Self { hosts, proxies: Vec::new(), callee, service, folder: tempfile::tempdir()? })
    }

    pub async fn behind(
        machine: &Machine,
        proxy: &Proxy,
        (service, callers, idempotent): (Service, u16, bool),
        rate: Option<u64>,
    ) -> Result<Self> {
        let mut rig = Self::direct(machine, service).await?;
        (rig.callee.rate, rig.callee.sheds) = (rate, true);
        rig.callee.idempotent.extend(idempotent.then(|| "/*".into()));
        let folder = |port: u16| rig.folder.path().join(port.to_string());
        let residents = rig.callee.endpoints.iter().zip(&machine.replicas);
        for (host, (resident, cpu)) in rig.hosts.iter_mut().zip(residents) {
            let port = resident.router_port;
            let start = || proxy.start(&folder(port), (port, *cpu), &rig.callee, Some(resident));
            host.router = matches!(proxy, Proxy::Tailbound(_)).then(start).transpose()?;
        }
        let ports = FIRST_CALLER_PORT..FIRST_CALLER_PORT + callers;
        for (port, cpu) in ports.zip(machine.proxies.iter().cycle()) {
            let mut callee = rig.callee.clone();
            if !matches!(proxy, Proxy::Tailbound(_)) {
                // Or they would all take the idle replicas in the same order.
                callee.endpoints.shuffle(&mut rand::rng());
            }
            rig.proxies.push(proxy.start(&folder(port), (port, *cpu), &callee, None)?);
        }
        let routers = rig.hosts.iter().filter_map(|host| host.router.as_ref());
        listening(routers.chain(&rig.proxies).map(|proxy| proxy.address)).await?;
        Ok(rig)
    }

    /// One for each proxy, or for each replica if there is no proxy.
    pub fn callers(&self) -> Vec<Caller> {
        let direct = self.hosts.iter().map(|it| it.address).filter(|_| self.proxies.is_empty());
        let addresses = self.proxies.iter().map(|proxy| proxy.address).chain(direct);
        addresses.map(|address| Caller::new(address, self.service)).collect()
    }

    /// How many requests the replicas have taken.
    pub fn finish(mut self) -> Result<u64> {
        self.hosts.iter_mut().map(|host| service::finish(&mut host.replica)).sum()
    }
}

async fn listening(addresses: impl Iterator<Item = SocketAddr>) -> Result<()> {
    for address in addresses {
        let connected = timeout(Duration::from_secs(20), async {
            while TcpStream::connect(address).await.is_err() {
                sleep(Duration::from_millis(10)).await;
            }
        });
        connected.await.with_context(|| format!("nothing listens at {address}"))?;
    }
    Ok(())
}
