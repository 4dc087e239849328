//! Sampling the queues that spans miss, and what each job sends.
//!
//! A task that is timed at its ports needs no samples, unless its replies wait for a link. For the rest,
//! a listing of the sockets comes about once a second, and sooner only when connections wait to be
//! accepted or packets for a link. In between, a few sockets of each task are looked up by name.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    net::SocketAddr,
    time::Duration,
};

use tailbound_isolation::{Qdiscs, Socket, SocketId, Sockets};
use tailbound_requests::{AcceptQueue, CLOSE_WAIT, LinkQueue};

use crate::listing::Poller;

/// The sockets of one task or job that are looked up at each tick.
const FOLLOWED: usize = 6;
/// A connection that has had data within this long is in use.
const ACTIVE: Duration = Duration::from_secs(1);
/// Data that has lain unread for this long on an accepted connection is not a request in a queue.
const ABANDONED: Duration = Duration::from_secs(10);
/// Once a request has waited this share of its limit, connections are listed more often for a while.
const WARY_WAIT: f64 = 0.5;
const WARY_TICKS: u8 = 100;

pub(crate) struct Network {
    sockets: Option<Sockets>,
    qdiscs: Option<Qdiscs>,
    links: BTreeMap<u32, LinkQueue>,
}

impl Network {
    pub fn open() -> Self {
        let warn =
            |error: &_| tracing::warn!(%error, "requests that queue in the kernel go unseen");
        Self {
            sockets: Sockets::open().inspect_err(warn).ok(),
            qdiscs: Qdiscs::open().inspect_err(warn).ok(),
            links: BTreeMap::new(),
        }
    }

    /// How long a packet of committed work waits for the slowest link.
    pub fn link_wait(&mut self, elapsed: Duration) -> Duration {
        let queues = self.qdiscs.as_mut().and_then(|qdiscs| qdiscs.read().ok()).unwrap_or_default();
        self.links.retain(|link, _| queues.iter().any(|queue| queue.interface == *link));
        let waits = queues.iter().map(|queue| {
            self.links.entry(queue.interface).or_default().wait(elapsed, queue.backlog, queue.sent)
        });
        waits.max().unwrap_or_default()
    }

    /// Forgets the links, whose totals mean nothing after a pause in reading them.
    pub fn forget_links(&mut self) {
        self.links.clear();
    }

    /// Those of `ports` on which something listens, or all if that cannot be found out.
    pub fn listening(&mut self, ports: Vec<u16>) -> Vec<u16> {
        let listeners = self.sockets.as_mut().and_then(|it| it.listeners(&ports).ok());
        listeners.map_or(ports, |all| all.iter().map(|it| it.port).collect())
    }

    /// The user who has opened a connection on this machine.
    pub fn owner(&mut self, near: SocketAddr, far: SocketAddr) -> Option<u32> {
        self.sockets.as_mut()?.owner(near, far).ok()?
    }

    fn look_up(&mut self, ids: impl Iterator<Item = SocketId>) -> Vec<Socket> {
        let Some(sockets) = &mut self.sockets else { return Vec::new() };
        ids.filter_map(|id| sockets.get(id).ok().flatten()).collect()
    }
}

/// Counts what a set of connections sends, and keeps the busiest of them in view.
#[derive(Default)]
pub(crate) struct Connections {
    /// What each had sent when it was last seen.
    sent: BTreeMap<SocketId, u64>,
    followed: Vec<SocketId>,
    /// Whether a listing has been seen, before which totals are history rather than growth.
    primed: bool,
}

impl Connections {
    /// The bytes sent since the last call, and the sockets that were seen.
    fn sample(&mut self, network: &mut Network, all: Option<Vec<Socket>>) -> (u64, Vec<Socket>) {
        let listed = all.is_some();
        let mut seen = all.unwrap_or_else(|| network.look_up(self.followed.iter().copied()));
        let growth = |socket: &Socket| {
            let before = self.sent.get(&socket.id).copied();
            socket.sent.saturating_sub(before.unwrap_or(if self.primed { 0 } else { socket.sent }))
        };
        let sent = seen.iter().map(growth).sum();
        if listed {
            seen.sort_by_cached_key(|socket| Reverse((socket.unread > 0, growth(socket))));
            self.primed = true;
        }
        // A listing is a little older than the last look at the followed sockets.
        let most =
            |socket: &Socket| socket.sent.max(self.sent.get(&socket.id).copied().unwrap_or(0));
        let totals: Vec<_> = seen.iter().map(|socket| (socket.id, most(socket))).collect();
        if listed {
            self.sent.clear();
        }
        self.sent.extend(totals);
        self.followed = seen.iter().take(FOLLOWED).map(|socket| socket.id).collect();
        (sent, seen)
    }

    /// The bytes sent since the last call by a job, of which a listing may have found `all` sockets.
    pub fn sent_by(&mut self, network: &mut Network, all: Option<Vec<Socket>>) -> u64 {
        self.sample(network, all).0
    }
}

/// The queues at one committed task's ports.
#[derive(Default)]
pub(crate) struct Port {
    connections: Connections,
    listeners: Vec<SocketId>,
    unaccepted: u32,
    accept: AcceptQueue,
    /// Whether the last listing found replies still leaving, which the few followed sockets may miss.
    sending: bool,
    /// The overdue requests that have been counted: each one's connection, and what it had sent.
    overdue: BTreeSet<(SocketId, u64)>,
    wary_ticks: u8,
}

/// What a [`Port`] shows at one tick.
#[derive(Default)]
pub(crate) struct PortSample {
    pub sent: u64,
    /// The age of the oldest unread request.
    pub wait: Duration,
    /// If replies are still leaving the machine, the age of the oldest one's request.
    pub reply: Option<Duration>,
    /// Whether any connection has had data in the last second.
    pub active: bool,
    /// Requests that were newly found to have waited past the limit, or nearly, for a reply, read or not.
    pub overdue: u64,
}

impl Port {
    /// Whether connections wait to be accepted, so that a listing should time them.
    pub fn has_accept_queue(&mut self, network: &mut Network) -> bool {
        let listeners = network.look_up(self.listeners.iter().copied());
        self.unaccepted = listeners.iter().map(|listener| listener.unread).sum();
        self.unaccepted > 0
    }

    /// Whether a request was lately slow, so that a listing should look for overdue ones.
    pub fn is_wary(&self) -> bool {
        self.wary_ticks > 0
    }

    /// Overdue requests are looked for only if there is a `limit`.
    pub fn sample(
        &mut self,
        network: &mut Network,
        ports: &[u16],
        listing: Option<&Poller>,
        limit: Option<Duration>,
    ) -> PortSample {
        let at_port = |sockets: &[Socket]| -> Vec<Socket> {
            sockets.iter().filter(|socket| ports.contains(&socket.port)).copied().collect()
        };
        let listing =
            listing.and_then(|listing| Some((&listing.listeners, listing.connections.as_ref()?)));
        let (sent, seen) = self.connections.sample(network, listing.map(|(_, all)| at_port(all)));
        let oldest = |counts: fn(&Socket) -> bool| {
            let waiting = seen.iter().filter(|socket| socket.unread > 0 && counts(socket));
            waiting.map(|socket| socket.since_received).max().unwrap_or_default()
        };
        let unread = oldest(|socket| socket.since_received < ABANDONED)
            .saturating_sub(Sockets::resolution());
        let reply = seen.iter().filter(|socket| socket.sending).map(|s| s.since_received).max();

        let mut head = Duration::ZERO;
        if let Some((listeners, _)) = listing {
            let listeners = at_port(listeners);
            let places: u32 = listeners.iter().map(|listener| listener.unread).sum();
            self.listeners = listeners.iter().take(FOLLOWED).map(|listener| listener.id).collect();
            self.sending = reply.is_some();
            let age = oldest(|socket| socket.inode == 0);
            self.accept.time(age, places, Sockets::resolution());
            head = age.saturating_sub(Sockets::resolution());
        }
        let reply = reply.or(self.sending.then_some(Duration::ZERO));
        let unaccepted = self.accept.wait(self.unaccepted).max(head);
        PortSample {
            sent,
            wait: unread.max(unaccepted),
            reply: reply.map(|age| age.saturating_sub(Sockets::resolution() / 2)),
            active: seen.iter().any(|socket| socket.since_received < ACTIVE),
            overdue: self.count_overdue(&seen, listing.is_some(), limit),
        }
    }

    fn count_overdue(&mut self, seen: &[Socket], listed: bool, limit: Option<Duration>) -> u64 {
        let Some(limit) = limit else {
            self.wary_ticks = 0;
            return 0;
        };
        let waited = |share| {
            let ages = limit.mul_f64(share) + Sockets::resolution() / 2..limit + ABANDONED;
            seen.iter().filter(move |s| s.unanswered && ages.contains(&s.since_received))
        };
        let slow = waited(WARY_WAIT).next().is_some();
        self.wary_ticks = if slow { WARY_TICKS } else { self.wary_ticks.saturating_sub(1) };
        let overdue = waited(CLOSE_WAIT);
        let overdue: BTreeSet<_> = overdue.map(|socket| (socket.id, socket.sent)).collect();
        let new = overdue.difference(&self.overdue).count() as u64;
        if listed {
            self.overdue.clear();
        }
        self.overdue.extend(overdue);
        new
    }
}
