//! Learns where each host is, and fans beacons out.

use std::{
    collections::{BTreeMap, HashMap},
    mem,
    time::Duration,
};

use tailbound_model::{HostName, Incarnation, Mono};

use super::congestion::Limiter;
use crate::{Beacon, Down, LinkId, Load, ToHost, Up, attachment::BUSY_PATIENCE, load::Told};

/// A host gets a pulse at every fifth poll. Pulses are most of a relay's writes, and the gap between
/// them adds to every measurement's age.
const POLLS_PER_HOST_PULSE: u64 = 5;
/// A replica whose last beacon is older is left out of pulses.
const BEACON_LIFE: Duration = Duration::from_millis(250);
/// Hosts speak every second, so a route that is this quiet leads nowhere.
const ROUTE_LIFE: Duration = Duration::from_secs(60);
const POLLS_PER_SWEEP: u64 = 200;
/// A host's receipts wait for its next pulse, up to this many.
const MAX_WAITING: usize = 64;

/// Who is at the other end of a link, by its certificate.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Child {
    /// A host, which may speak only for itself.
    Host(HostName),
    /// A lower relay's urgent channel.
    Relay,
}

#[derive(Debug)]
struct Link {
    child: Child,
    /// The hosts behind it.
    hosts: u32,
    pulsed: Mono,
    waiting: Vec<Down>,
}

impl Link {
    fn pulse(&mut self, load: Load, beacons: Vec<Beacon>) -> Vec<Down> {
        let load = (self.child == Child::Relay || load.limit.is_some() || load.is_large())
            .then_some(Down::Load(load));
        load.into_iter().chain([Down::Pulse(beacons)]).chain(self.waiting.drain(..)).collect()
    }
}

/// A relay's view of the nodes below it. All of it is relearned within a second of a restart.
#[derive(Debug, Default)]
pub struct Router {
    links: BTreeMap<LinkId, Link>,
    routes: HashMap<HostName, (LinkId, Mono)>,
    beacons: BTreeMap<Incarnation, (Beacon, Mono)>,
    polls: u64,
    /// The sum of the links' hosts.
    carried: u64,
    limiter: Limiter,
    /// See [`Load::doublings`].
    doublings: u8,
    /// The load of its parent, if that is a relay.
    above: Told,
}

impl Router {
    /// What it tells the nodes below it.
    pub fn load(&self) -> Load {
        let limit = self.limiter.limit.into_iter().chain(self.above.load.limit).reduce(f32::min);
        Load {
            hosts: self.carried.try_into().unwrap_or(u32::MAX),
            limit,
            doublings: self.doublings,
        }
    }

    /// The present second by the slowest server's clock, while hosts are under a limit.
    pub fn catching_up(&self, now: Mono) -> Option<u64> {
        self.load().limit?;
        self.beacons(now).iter().map(|beacon| beacon.wall.0 / 1000).min()
    }

    /// Takes whether the relay had no CPU to spare in the last interval. With the sketches put off,
    /// pulses are most of what is left to save.
    pub fn handle_cpu(&mut self, is_saturated: bool) {
        self.doublings = match is_saturated && self.load().is_busy() {
            true => Load::MAX_DOUBLINGS.min(self.doublings + 1),
            false => self.doublings.saturating_sub(1),
        };
    }

    /// Takes the sketch deltas that have passed in the last [`super::LIMIT_INTERVAL`], and whether
    /// this relay or its parents have fallen behind.
    pub fn handle_interval(&mut self, deltas: usize, is_overloaded: bool) {
        self.limiter.handle_interval(deltas as f32 / self.carried.max(1) as f32, is_overloaded);
    }

    /// Some server has fallen behind. Call it after [`Router::handle_interval`].
    pub fn slow_backlog(&mut self) {
        self.limiter.slow_backlog();
    }

    /// Adds a link, and yields its first pulse if any server is in reach.
    pub fn handle_opened(&mut self, now: Mono, id: LinkId, child: Child) -> Vec<Down> {
        self.handle_closed(id);
        let is_host = child != Child::Relay;
        if is_host {
            self.carried += 1;
            self.limiter.handle_attached();
        }
        let mut link = Link { child, hosts: is_host.into(), pulsed: now, waiting: Vec::new() };
        let beacons = self.beacons(now);
        let first = if beacons.is_empty() { Vec::new() } else { link.pulse(self.load(), beacons) };
        self.links.insert(id, link);
        first
    }

    /// Removes a link.
    pub fn handle_closed(&mut self, id: LinkId) {
        self.carried -= self.links.remove(&id).map_or(0, |link| u64::from(link.hosts));
    }

    /// Whether a message that came in on a link may go up: a host may speak only for itself.
    pub fn handle_up(&mut self, now: Mono, id: LinkId, up: &Up) -> bool {
        let Some(link) = self.links.get_mut(&id) else { return false };
        if matches!(&link.child, Child::Host(name) if !up.speaks_only_for(name)) {
            return false;
        }
        match up {
            Up::Host(host, ..) => drop(self.routes.insert(host.clone(), (id, now))),
            Up::Probe(probe) => {
                self.carried += u64::from(probe.hosts);
                self.carried -= u64::from(mem::replace(&mut link.hosts, probe.hosts));
            }
            _ => {}
        }
        true
    }

    /// The same for an [`crate::Envelope`] that names `host`. Servers check the names inside it.
    pub fn handle_unopened(&mut self, now: Mono, id: LinkId, host: HostName) -> bool {
        let child = self.links.get(&id).map(|link| &link.child);
        let may = child.is_some_and(|child| !matches!(child, Child::Host(name) if *name != host));
        if may {
            self.routes.insert(host, (id, now));
        }
        may
    }

    /// Takes a message from a parent, and yields it again if it should go out at once.
    pub fn handle_down(&mut self, now: Mono, down: Down) -> Option<(LinkId, Down)> {
        match down {
            Down::Load(load) => {
                self.above.handle_load(load);
                None
            }
            Down::Probe(_) | Down::Mark(_) => None,
            Down::Pulse(beacons) => {
                self.above.handle_pulse();
                for beacon in beacons {
                    let known = self.beacons.get(&beacon.replica);
                    if known.is_none_or(|(known, _)| known.sent < beacon.sent) {
                        self.beacons.insert(beacon.replica, (beacon, now));
                    }
                }
                None
            }
            Down::Members(_) | Down::Revoked(_) | Down::Register(_) | Down::Listing(_) => None,
            Down::Host(ref host, _, ref message) => {
                let &(id, _) = self.routes.get(host)?;
                let link = self.links.get_mut(&id)?;
                let can_wait = matches!(message, ToHost::Receipt { .. })
                    && (link.child != Child::Relay && link.waiting.len() < MAX_WAITING);
                if can_wait {
                    link.waiting.push(down);
                    return None;
                }
                Some((id, down))
            }
        }
    }

    /// The latest beacon of each replica in reach.
    pub fn beacons(&self, now: Mono) -> Vec<Beacon> {
        let current = |(beacon, arrived): &(Beacon, Mono)| {
            let held = now.since(*arrived);
            (held < BEACON_LIFE).then(|| {
                let mut beacon = beacon.clone();
                beacon.timing.held_ms =
                    beacon.timing.held_ms.saturating_add(held.as_millis() as u64);
                beacon
            })
        };
        self.beacons.values().filter_map(current).collect()
    }

    /// The pulses that are due, which are all alike. Call it every [`crate::BEACON_INTERVAL`].
    ///
    /// A relay that hears no server sends none, so the nodes below it move elsewhere. If it knows the
    /// servers to be overloaded, it has those nodes stay for a while: no other relay would do better.
    pub fn poll(&mut self, now: Mono) -> Vec<(LinkId, Vec<Down>)> {
        self.polls += 1;
        if self.polls.is_multiple_of(POLLS_PER_SWEEP) {
            self.routes.retain(|_, (_, heard)| now.since(*heard) < ROUTE_LIFE);
            self.beacons.retain(|_, (_, heard)| now.since(*heard) < ROUTE_LIFE);
        }
        let beacons = self.beacons(now);
        let newest = self.beacons.values().map(|(_, arrived)| *arrived).max().unwrap_or_default();
        let (mut due, load) = (Vec::new(), self.load());
        for (id, link) in &mut self.links {
            let its_turn = link.child == Child::Relay
                || (id.0 + self.polls)
                    .is_multiple_of(POLLS_PER_HOST_PULSE * u64::from(load.stretch()));
            if its_turn && newest >= link.pulsed && !beacons.is_empty() {
                link.pulsed = now;
                due.push((*id, link.pulse(load, beacons.clone())));
            } else if its_turn && load.is_busy() && now.since(newest) < BUSY_PATIENCE {
                due.push((*id, vec![Down::Load(load)]));
            }
        }
        due
    }
}
