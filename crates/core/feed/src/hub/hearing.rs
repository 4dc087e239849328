//! Which hosts a replica has stopped hearing, and whether the fault is theirs.

use std::{collections::HashMap, time::Duration};

use serde::{Deserialize, Serialize};
use tailbound_model::{HostName, Incarnation, Mono};
use tailbound_wire::{Absence, Absences};

use crate::{HOST_PATIENCE, LinkId, backoff::LONGEST_PAUSE};

/// A working host is heard at least this often.
const USUAL_GAP: Duration = Duration::from_millis(1200);
/// A host whose relay hangs is heard through another within this.
pub const SILENT_AFTER: Duration = Duration::from_millis(2200);
const _: () = assert!(USUAL_GAP.as_millis() + HOST_PATIENCE.as_millis() < SILENT_AFTER.as_millis());
/// A relay that was heard this long after a host did not fail with it.
const OUTLIVED: Duration = Duration::from_millis(1700);
/// The time that relays have to attach to a replica that has started.
const ATTACHING: Duration = Duration::from_secs(5);
/// Longer than the leader takes to note that a lost host is back.
const RETURNING: Duration = Duration::from_secs(5);
/// A host or relay is forgotten after this much silence.
const MEMORY: Duration = Duration::from_secs(600);

/// What one replica tells another of a host.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Hearsay {
    /// How long ago it was last heard.
    pub silence: Duration,
    /// Whether the silence is known to be the host's own.
    pub is_own: bool,
    /// The start of its agent, if that is heard now.
    pub start: Option<Incarnation>,
}

#[derive(Debug)]
struct Host {
    /// When it was last heard, and through which relay. Without one, since when it is expected.
    heard: Mono,
    link: Option<LinkId>,
    /// When a peer last heard it, and when the peers last answered about it.
    hearsay: Option<Mono>,
    asked: Mono,
    /// The start of its agent that the peer heard.
    told_start: Option<Incarnation>,
    /// It was lost before this replica heard of it, so that only a peer can say that it may be serving.
    was_lost: bool,
    can_move: bool,
    /// Its own relay, if that is a lower one.
    via: Option<LinkId>,
    /// Its absence, and when that was last found to go on.
    absence: Option<(Absence, Mono)>,
    /// If it fell silent with half of the fleet: how many of those are still silent, and when they last
    /// were that many or one came back.
    shared: Option<(usize, Mono)>,
}

impl Host {
    fn new(heard: Mono, link: Option<LinkId>) -> Self {
        Self {
            heard,
            link,
            hearsay: None,
            asked: Mono(0),
            told_start: None,
            was_lost: false,
            can_move: false,
            via: None,
            absence: None,
            shared: None,
        }
    }

    /// When any replica is known to have heard it last, or else since when it is expected.
    fn alive(&self) -> Mono {
        self.link.map(|_| self.heard).max(self.hearsay).unwrap_or(self.heard)
    }

    /// Notes how many hosts that fell silent with it still are, and says whether its silence stands out.
    /// Hosts come back from a shared silence one at a time, as their dials fall due. So the last of them
    /// stand out only when no other has come back for as long as a host may wait between dials.
    fn stands_out(&mut self, now: Mono, fellows: usize, few: usize) -> bool {
        if fellows > few || self.shared.is_some_and(|(before, _)| fellows < before) {
            self.shared = Some((fellows, now));
        }
        self.shared.is_none_or(|(_, at)| now.since(at) > LONGEST_PAUSE)
    }

    fn is_own_absence(&self) -> bool {
        matches!(self.absence, Some((Absence::Own, _)))
    }
}

#[derive(Debug)]
struct Link {
    /// Since when it has been heard without a gap, and until when.
    since: Mono,
    heard: Mono,
    /// When one of its hosts last turned up through another relay.
    left: Mono,
    /// When this replica sent the latest beacon that has come back through it.
    echo: Option<Mono>,
}

/// When each host and each relay was last heard.
#[derive(Debug, Default)]
pub struct Hearing {
    hosts: HashMap<HostName, Host>,
    links: HashMap<LinkId, Link>,
}

impl Hearing {
    /// Notes a host that the ledger has, so that it is missed even if it is never heard.
    pub fn expect(&mut self, now: Mono, name: &HostName) {
        if !self.hosts.contains_key(name) {
            self.hosts.insert(name.clone(), Host::new(now, None));
        }
    }

    /// Notes a host that the ledger calls lost, so that the peers are asked about it.
    pub fn expect_lost(&mut self, now: Mono, name: &HostName) {
        self.hosts.entry(name.clone()).or_insert(Host { was_lost: true, ..Host::new(now, None) });
    }

    /// Notes a message that a relay sends several times a second, with the last beacon that it had from here.
    pub fn handle_relay(&mut self, now: Mono, id: LinkId, echo: Option<Mono>) {
        let link =
            self.links.entry(id).or_insert(Link { since: now, heard: now, left: Mono(0), echo });
        link.echo = link.echo.max(echo);
        // It is dated as its hosts' messages are, or it would seem to outlive them on a slow link.
        let now = link.date(now);
        if now.since(std::mem::replace(&mut link.heard, now)) > HOST_PATIENCE {
            link.since = now;
        }
    }

    /// Notes any message of a host. An agent that restarts sends one long before its first digest.
    pub fn handle_host(&mut self, now: Mono, id: LinkId, name: &HostName) {
        let sent = self.links.get(&id).map_or(now, |link| link.date(now));
        let Some(host) = self.hosts.get_mut(name) else {
            self.hosts.insert(name.clone(), Host::new(sent, Some(id)));
            return;
        };
        if host.link.is_some() && sent < host.heard {
            return;
        }
        let id = host.via.unwrap_or(id);
        let before = host.link.replace(id).filter(|before| *before != id);
        if let Some(link) = before.and_then(|before| self.links.get_mut(&before)) {
            link.left = now;
        }
        host.heard = sent;
        if now.since(sent) < USUAL_GAP {
            host.absence = host.absence.map(|(_, at)| (Absence::Over, at));
        }
    }

    /// Notes whether the host would turn to another relay if its own failed, and which lower relay it has.
    pub fn handle_route(
        &mut self,
        now: Mono,
        name: &HostName,
        can_move: bool,
        via: Option<LinkId>,
    ) {
        let host = self.hosts.entry(name.clone()).or_insert_with(|| Host::new(now, None));
        (host.can_move, host.via) = (can_move, via);
    }

    /// The hosts to ask the peers about, since this replica may be the only one that misses them.
    pub fn overdue(&self, now: Mono) -> Vec<HostName> {
        let overdue = self
            .hosts
            .iter()
            .filter(|(_, host)| host.link.is_none() || now.since(host.heard) >= USUAL_GAP);
        overdue.map(|(name, _)| name.clone()).collect()
    }

    /// The hosts that no replica is known to have heard as lately as is usual.
    pub fn late(&self, now: Mono) -> Vec<HostName> {
        let late = self.hosts.iter().filter(|(_, host)| now.since(host.alive()) >= USUAL_GAP);
        late.map(|(name, _)| name.clone()).collect()
    }

    /// For a peer: when this replica itself last heard the host, or if it never has, what it was told.
    pub(super) fn hearsay(&self, now: Mono, name: &HostName) -> Option<Hearsay> {
        let host = self.hosts.get(name)?;
        let heard = host.link.map(|_| host.heard).or(host.hearsay)?;
        Some(Hearsay { silence: now.since(heard), is_own: host.is_own_absence(), start: None })
    }

    /// Whether the host is silent by its own fault.
    pub(super) fn is_own_absence(&self, name: &HostName) -> bool {
        self.hosts.get(name).is_some_and(Host::is_own_absence)
    }

    /// The start of the host's agent that a peer hears now, if any.
    pub(super) fn told_start(&self, now: Mono, name: &HostName) -> Option<Incarnation> {
        let host = self.hosts.get(name)?;
        host.told_start.filter(|_| host.hearsay.is_some_and(|at| now.since(at) < SILENT_AFTER))
    }

    /// Takes a peer's answer to a question that was sent at `asked`.
    pub fn handle_hearsay(&mut self, asked: Mono, name: &HostName, told: Hearsay) {
        let Some(host) = self.hosts.get_mut(name) else { return };
        if host.link.is_none() && host.hearsay.is_none() {
            // Its verdict so far was a guess.
            host.absence = None;
        }
        if host.hearsay <= Some(asked - told.silence) {
            (host.hearsay, host.told_start) = (Some(asked - told.silence), told.start);
        }
        if told.silence < USUAL_GAP {
            host.absence = host.absence.map(|(_, at)| (Absence::Over, at));
        } else if told.is_own && asked.since(host.alive()) >= SILENT_AFTER {
            // The peer saw the host fall silent, which this replica may have missed.
            host.absence = Some((Absence::Own, asked));
        }
    }

    /// Most replicas, this one included, have answered a question that was sent at `asked`.
    pub fn handle_consulted(&mut self, asked: Mono, names: &[HostName]) {
        for name in names {
            self.hosts.get_mut(name).into_iter().for_each(|host| host.asked = asked);
        }
    }

    /// Whether this replica has heard no host for some time, though a peer hears one.
    pub fn is_deaf(&self, now: Mono) -> bool {
        let is_heard_elsewhere =
            |host: &Host| host.hearsay.is_some_and(|at| now.since(at) < SILENT_AFTER);
        self.hosts.values().all(|host| now.since(host.heard) >= ATTACHING)
            && self.hosts.values().any(is_heard_elsewhere)
    }

    /// The hosts that are absent now. It looks at every host.
    pub fn poll(&mut self, now: Mono) -> Absences {
        self.links.retain(|_, link| now.since(link.heard) < MEMORY);
        let (mut overdue, mut absences) = (Vec::new(), Vec::new());
        self.hosts.retain(|_, host| {
            overdue.extend((now.since(host.alive()) >= USUAL_GAP).then_some(host.alive()));
            now.since(host.alive()) < MEMORY
        });
        overdue.sort_unstable();
        // A replica that still hears most hosts is not the one that is cut off.
        let few = (self.hosts.len().saturating_sub(1) / 2).max(1);
        let silent_with = |heard: Mono| {
            let until = |end: Mono| overdue.partition_point(|it| *it <= end);
            until(heard + USUAL_GAP) - until(heard - USUAL_GAP)
        };
        let is_listening = self.links.values().any(|link| link.heard >= link.since + ATTACHING);
        for (name, host) in &mut self.hosts {
            if host.was_lost && host.link.is_none() && host.hearsay.is_none() {
                continue;
            }
            let alive = host.alive();
            host.shared.take_if(|_| now.since(alive) < SILENT_AFTER);
            if now.since(alive) >= SILENT_AFTER {
                let link = host.link.and_then(|id| self.links.get(&id));
                // It knows another relay, one works, and no peer hears the host either.
                let could_have_moved = host.can_move
                    && host.asked >= alive + USUAL_GAP
                    && self.links.values().any(|other| other.has_outlived(alive));
                let had_a_way = could_have_moved
                    || link.map_or(
                        is_listening && (host.link.is_some() || host.hearsay.is_none()),
                        |link| link.was_open_after(alive),
                    );
                let stands_out = host.stands_out(now, silent_with(alive), few);
                let own = host.is_own_absence() || had_a_way && stands_out;
                host.absence = Some((if own { Absence::Own } else { Absence::Unclear }, now));
            } else if now.since(host.heard) >= SILENT_AFTER {
                // A leader that is as deaf may give it up, and its endpoints are then still of use.
                host.absence = Some((Absence::Over, now));
            }
            host.absence.take_if(|(_, at)| now.since(*at) > RETURNING);
            absences.extend(host.absence.map(|(absence, _)| (name.clone(), absence)));
        }
        Absences::from_iter(absences)
    }
}

impl Link {
    /// The latest at which what arrives now was sent. What has lain in a socket, while this replica was
    /// paused or cut off, is no news.
    fn date(&self, now: Mono) -> Mono {
        self.echo.map_or(now, |echo| now.min(echo + USUAL_GAP))
    }

    /// Whether the relay went on working, or else its other hosts found another.
    fn was_open_after(&self, moment: Mono) -> bool {
        self.has_outlived(moment) || self.left > moment
    }

    fn has_outlived(&self, moment: Mono) -> bool {
        self.heard >= self.since.max(moment) + OUTLIVED
    }
}

#[cfg(test)]
mod tests;
