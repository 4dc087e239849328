//! A part under a rival: what careful operators do without Tailbound.
//!
//! Services have fixed places behind HAProxy, and batch work has the kernel's idle priority. Nothing is throttled
//! or moved. The first client's `queue` deals out tasks by their number in the run's own list, so
//! no command crosses the network.

mod haproxy;
mod placement;
mod queue;
mod runner;

use std::{
    net::{SocketAddr, UdpSocket},
    thread,
    time::Duration,
};

use anyhow::{Context, Result};
use haproxy::Haproxy;
use queue::{Queue, Report};
pub(crate) use runner::host;

use crate::{
    machine::Machine,
    record::Seen,
    scenario::MOST_REPLICAS,
    traffic::{self, Directory},
    trial::{Policy, Role},
};

const QUEUE_PORT: u16 = 7103;
const FIRST_SERVICE_PORT: usize = 10_000;
const MAX_MESSAGE_BYTES: usize = 1 << 12;

/// Sends one block's traffic, through proxies on this machine.
pub(crate) fn client(machine: &Machine, block: usize) -> Result<Seen> {
    if machine.run.part.policy == Policy::BatchAlone {
        return (block == 0).then(|| deal(machine)).transpose().map(|_| Seen::default());
    }
    let directory = Directory::new(replicas(machine, block).into());
    let promised = Vec::from_iter(machine.run.scenario.promised().map(|(index, _)| index));
    let threads = if machine.run.callers() == 1 { machine.cpus.count().max(2) - 1 } else { 1 };
    let start = |address| Haproxy::start(machine, block, &[(address, &promised)], threads);
    let mut proxies = traffic::callers(machine).map(start).collect::<Result<Vec<_>>>()?;
    thread::scope(|scope| {
        let dealer = (block == 0).then(|| scope.spawn(|| deal(machine)));
        let services = traffic::send(machine, block, &directory)?;
        proxies.iter_mut().try_for_each(Haproxy::check)?;
        dealer.map(|dealer| dealer.join().expect("it does not panic")).transpose()?;
        Ok(Seen { services, ..Seen::default() })
    })
}

/// For each service of a block, its replicas' addresses.
fn replicas(machine: &Machine, block: usize) -> Vec<Vec<SocketAddr>> {
    let hosts = &machine.part.hosts[machine.run.hosts_of(block)];
    let addresses = |(service, places): (usize, Vec<usize>)| {
        let ports = (FIRST_SERVICE_PORT + service * MOST_REPLICAS) as u16..;
        places.into_iter().zip(ports).map(|(host, port)| (hosts[host], port).into()).collect()
    };
    placement::place(&machine.run).into_iter().enumerate().map(addresses).collect()
}

/// Answers each host's report with the tasks that it has been given and has not yet taken.
fn deal(machine: &Machine) -> Result<()> {
    let socket = UdpSocket::bind((machine.address, QUEUE_PORT)).context("listening for hosts")?;
    socket.set_read_timeout(Some(Duration::from_secs(1)))?;
    let (mut queue, mut buffer) = (Queue::new(&machine.run), [0; MAX_MESSAGE_BYTES]);
    while !machine.is_over() {
        machine.clock.check()?;
        if let Ok((length, sender)) = socket.recv_from(&mut buffer)
            && let Some(Role::Host(host)) = machine.part.role(sender.ip())
            && let Ok(report) = postcard::from_bytes::<Report>(&buffer[..length])
        {
            let taken = report.taken;
            let given = queue.hear(host, report, machine.run.now());
            if !given.is_empty() {
                // The host reports again if this is lost.
                let _ = socket.send_to(&postcard::to_stdvec(&(taken, given))?, sender);
            }
        }
    }
    Ok(())
}
