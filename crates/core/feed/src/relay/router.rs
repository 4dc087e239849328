//! Learns where each host is, and fans beacons out.

use std::{
    collections::{BTreeMap, HashMap},
    mem,
    time::Duration,
};

use tailbound_model::{HostName, Incarnation, Mono, UnixMillis};

use crate::{Beacon, Down, LinkId, ToHost, Up};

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
    pulsed: Mono,
    waiting: Vec<Down>,
}

/// A relay's view of the nodes below it. All of it is relearned within a second of a restart.
#[derive(Debug, Default)]
pub struct Router {
    links: BTreeMap<LinkId, Link>,
    routes: HashMap<HostName, (LinkId, Mono)>,
    beacons: BTreeMap<Incarnation, (Beacon, Mono)>,
    polls: u64,
}

impl Router {
    /// How many hosts have been heard from lately.
    pub fn hosts(&self) -> usize {
        self.routes.len()
    }

    /// Adds a link, and yields its first pulse if any server is in reach.
    pub fn handle_opened(&mut self, now: Mono, id: LinkId, child: Child) -> Option<Down> {
        self.links.insert(id, Link { child, pulsed: now, waiting: Vec::new() });
        let beacons = self.beacons(now);
        (!beacons.is_empty()).then_some(Down::Pulse(beacons))
    }

    /// Removes a link.
    pub fn handle_closed(&mut self, id: LinkId) {
        self.links.remove(&id);
    }

    /// Whether a message that came in on a link may go up: a host may speak only for itself.
    pub fn handle_up(&mut self, now: Mono, id: LinkId, up: &Up) -> bool {
        let Some(link) = self.links.get(&id) else { return false };
        if matches!(&link.child, Child::Host(name) if !up.speaks_only_for(name)) {
            return false;
        }
        if let Up::Host(host, ..) = up {
            self.routes.insert(host.clone(), (id, now));
        }
        true
    }

    /// Takes a message from a parent, and yields it again if it should go out at once.
    pub fn handle_down(&mut self, now: Mono, down: Down) -> Option<(LinkId, Down)> {
        match down {
            Down::Pulse(beacons) => {
                for beacon in beacons {
                    let known = self.beacons.get(&beacon.replica);
                    if known.is_none_or(|(known, _)| known.sent < beacon.sent) {
                        self.beacons.insert(beacon.replica, (beacon, now));
                    }
                }
                None
            }
            Down::Members(_) | Down::Revoked(_) | Down::Register(_) => None,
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
            let wall = UnixMillis(beacon.wall.0.saturating_add(held.as_millis() as u64));
            (held < BEACON_LIFE).then(|| Beacon { wall, ..beacon.clone() })
        };
        self.beacons.values().filter_map(current).collect()
    }

    /// The pulses that are due. Call it every [`crate::BEACON_INTERVAL`].
    ///
    /// A relay that hears no server sends none, so the nodes below it move elsewhere.
    pub fn poll(&mut self, now: Mono) -> Vec<(LinkId, Vec<Down>)> {
        self.polls += 1;
        if self.polls.is_multiple_of(POLLS_PER_SWEEP) {
            self.routes.retain(|_, (_, heard)| now.since(*heard) < ROUTE_LIFE);
            self.beacons.retain(|_, (_, heard)| now.since(*heard) < ROUTE_LIFE);
        }
        let beacons = self.beacons(now);
        let newest = self.beacons.values().map(|(_, arrived)| *arrived).max().unwrap_or_default();
        let mut due = Vec::new();
        for (id, link) in &mut self.links {
            let its_turn = link.child == Child::Relay
                || (id.0 + self.polls).is_multiple_of(POLLS_PER_HOST_PULSE);
            if its_turn && newest >= link.pulsed && !beacons.is_empty() {
                link.pulsed = now;
                let mut frame = mem::take(&mut link.waiting);
                frame.insert(0, Down::Pulse(beacons.clone()));
                due.push((*id, frame));
            }
        }
        due
    }
}
