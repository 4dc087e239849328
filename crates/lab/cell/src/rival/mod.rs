//! A part under a rival: what careful operators do without Tailbound.
//!
//! Services have fixed places, and batch work has the kernel's idle priority. Nothing is throttled
//! or moved. The first client's `queue` deals out tasks by their number in the run's own list, so
//! no command crosses the network.

pub(crate) mod placement;
mod queue;
mod runner;

use std::{
    net::{SocketAddr, UdpSocket},
    thread,
    time::Duration,
};

use anyhow::{Context, Result};
use queue::{Queue, Report};
pub(crate) use runner::host;

use crate::{
    machine::Machine,
    pulse::Listener,
    record::Seen,
    traffic::{self, Directory},
    trial::Role,
};

const QUEUE_PORT: u16 = 7103;
const FIRST_SERVICE_PORT: u16 = 7200;
const MAX_MESSAGE_BYTES: usize = 1 << 12;

/// Sends one block's traffic, as a proxy would that drops silent hosts by its own health checks.
pub(crate) fn client(machine: &Machine, block: usize, pulses: &Listener) -> Result<Seen> {
    let (run, places) = (&machine.run, placement::place(&machine.run)?);
    let directory = Directory::new(vec![Vec::new(); places.len()].into());
    let check_health = || {
        while !machine.is_over() {
            for (service, hosts) in places.iter().enumerate() {
                let hosts = hosts.iter().map(|host| run.hosts_of(block).start + host);
                let alive = hosts.filter(|&host| !pulses.is_silent(Role::Host(host), run.now()));
                let address = |host| SocketAddr::new(machine.part.hosts[host], port(service));
                directory.lock()[service] = alive.map(address).collect();
            }
            machine.pause()?;
        }
        anyhow::Ok(())
    };
    thread::scope(|scope| {
        scope.spawn(check_health);
        let dealer = (block == 0).then(|| scope.spawn(|| deal(machine)));
        let services = traffic::send(machine, block, &directory)?;
        dealer.map(|dealer| dealer.join().expect("it does not panic")).transpose()?;
        Ok(Seen { services, ..Seen::default() })
    })
}

fn port(service: usize) -> u16 {
    FIRST_SERVICE_PORT + service as u16
}

/// Answers each host's report with the tasks that it has been given and has not yet taken.
fn deal(machine: &Machine) -> Result<()> {
    let socket = UdpSocket::bind((machine.address, QUEUE_PORT)).context("listening for hosts")?;
    socket.set_read_timeout(Some(Duration::from_secs(1)))?;
    let (mut queue, mut buffer) = (Queue::new(&machine.run)?, [0; MAX_MESSAGE_BYTES]);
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
