//! One machine, set up as a host with a client outside it.
//!
//! ```text
//! host CPUs, this network namespace            the last CPU, a namespace of its own
//! services, batch jobs, the agent  --400 Mbit/s-->  load clients, the sink
//! ```

mod clock;
mod link;

use std::{
    net::{SocketAddr, TcpListener},
    path::PathBuf,
    thread,
};

use anyhow::{Context, Result, ensure};
pub use clock::Clock;
pub(crate) use link::Link;
use tailbound_isolation::CpuSet;
use tailbound_workloads::{Meter, batch, set_huge_pages};

use crate::scenario::Wiring;

/// The link's addresses are the rig's own, so a fixed port is free there, and equal on all hosts.
const PORT: u16 = 7000;
/// Services listen on every address, so each lane has ports of its own for them.
const LANE_PORTS: u16 = 64;

pub(crate) struct Rig {
    /// Which of the scenario's hosts this is, from 0.
    pub host: usize,
    pub cpus: CpuSet,
    lane: u8,
    pub link: Link,
    pub meter: Meter,
    pub clock: Clock,
    /// Where tasks get their working folders.
    pub scratch: PathBuf,
    pub program: PathBuf,
    pub programs: tempfile::TempDir,
}

impl Rig {
    /// Keeps the last of `cpus` for this process, and gives the host the others.
    pub fn new(host: usize, cpus: &CpuSet, lane: u8, scratch: PathBuf) -> Result<Self> {
        ensure!(cpus.count() >= 2, "the benchmark needs two CPUs, one of them for its client");
        let host_cpus: Vec<_> = cpus.iter().take(cpus.count() - 1).map(|c| c.to_string()).collect();
        rustix::thread::sched_setaffinity(None, &mask(&cpus.last(1))).context("choosing a CPU")?;
        // For the clients' sake. The tasks and the agent turn them on again.
        set_huge_pages(false)?;

        let link = Link::new(lane)?;
        link.outside(|| -> Result<()> {
            let listener = TcpListener::bind((link.client_ip, PORT))?;
            thread::spawn(move || batch::discard(&listener));
            Ok(())
        })??;
        Ok(Self {
            host,
            lane,
            cpus: host_cpus.join(",").parse().map_err(anyhow::Error::msg)?,
            meter: Meter::bind((link.host_ip, PORT).into())?,
            link,
            clock: Clock::new()?,
            programs: crate::programs::unpack(&scratch)?,
            scratch,
            program: std::env::current_exe()?,
        })
    }

    /// Where the replica with this number on the host listens, unless Tailbound chooses.
    pub fn service_address(&self, replica: usize) -> SocketAddr {
        (self.link.host_ip, PORT + 1 + u16::from(self.lane) * LANE_PORTS + replica as u16).into()
    }

    pub fn wiring(&self) -> Wiring<'_> {
        let sink = SocketAddr::from((self.link.client_ip, PORT));
        Wiring { program: &self.program, meter: self.meter.address(), sink }
    }
}

pub(crate) fn mask(cpus: &CpuSet) -> rustix::thread::CpuSet {
    let mut mask = rustix::thread::CpuSet::new();
    cpus.iter().for_each(|cpu| mask.set(cpu));
    mask
}
