//! Work totals over UDP, which reaches an observer from any user, folder or host.
//!
//! A datagram is `PROCESS TOTAL NAME`. Totals only grow, so a lost one costs nothing.

use std::{
    collections::BTreeMap,
    io,
    net::{Ipv4Addr, SocketAddr, UdpSocket},
    sync::{Arc, Weak},
    thread,
    time::Duration,
};

use parking_lot::Mutex;

/// Processes past this many are ignored.
const MAX_PROCESSES: usize = 100_000;

/// The name and total of each process heard from.
type Totals = Mutex<BTreeMap<u64, (String, u64)>>;

pub(super) struct Reporter {
    socket: UdpSocket,
    to: SocketAddr,
    process: u64,
    name: String,
}

impl Reporter {
    pub(super) fn new(to: SocketAddr, name: &str) -> io::Result<Self> {
        let socket = UdpSocket::bind((Ipv4Addr::UNSPECIFIED, 0))?;
        socket.set_nonblocking(true)?;
        Ok(Self { socket, to, process: rand::random(), name: name.to_owned() })
    }

    pub(super) fn send(&self, total: u64) {
        let report = format!("{} {total} {}", self.process, self.name);
        // The next report makes up for one that could not be sent.
        let _ = self.socket.send_to(report.as_bytes(), self.to);
    }
}

/// Collects what batch jobs started with `--report` have done.
#[derive(Clone, Debug)]
pub struct Meter {
    address: SocketAddr,
    totals: Arc<Totals>,
}

impl Meter {
    /// Listens on an IPv4 address, whose port may be 0, until the last clone is dropped.
    pub fn bind(address: SocketAddr) -> io::Result<Self> {
        let socket = UdpSocket::bind(address)?;
        socket.set_read_timeout(Some(Duration::from_secs(1)))?;
        let meter = Self { address: socket.local_addr()?, totals: Arc::default() };
        let totals = Arc::downgrade(&meter.totals);
        thread::spawn(move || collect(&socket, &totals));
        Ok(meter)
    }

    /// The value for `--report`.
    pub fn address(&self) -> SocketAddr {
        self.address
    }

    /// All the work reported under `name`, by every task and across moves and restarts.
    pub fn total(&self, name: &str) -> u64 {
        self.totals.lock().values().filter(|(job, _)| job == name).map(|(_, total)| total).sum()
    }
}

fn collect(socket: &UdpSocket, totals: &Weak<Totals>) {
    let mut datagram = [0; 256];
    while let Some(totals) = totals.upgrade() {
        let report = socket.recv(&mut datagram).ok().and_then(|length| parse(&datagram[..length]));
        let mut totals = totals.lock();
        if let Some((process, total, name)) = report.filter(|_| totals.len() < MAX_PROCESSES) {
            let (_, known) = totals.entry(process).or_insert_with(|| (name.to_owned(), 0));
            *known = total.max(*known);
        }
    }
}

fn parse(datagram: &[u8]) -> Option<(u64, u64, &str)> {
    let mut fields = str::from_utf8(datagram).ok()?.splitn(3, ' ');
    Some((fields.next()?.parse().ok()?, fields.next()?.parse().ok()?, fields.next()?))
}
