//! Which hosts a replica has stopped hearing, and whether the fault is theirs.

use std::{collections::HashMap, time::Duration};

use serde::{Deserialize, Serialize};
use tailbound_model::{HostName, Mono};
use tailbound_wire::{Absence, Absences};

use crate::{HOST_PATIENCE, LinkId};

/// A working host is heard at least this often.
const USUAL_GAP: Duration = Duration::from_millis(1200);
/// A host whose relay hangs is heard through another within this.
const SILENT_AFTER: Duration = Duration::from_millis(2200);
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
}

#[derive(Debug)]
struct Host {
    /// When it was last heard, and through which relay. Without one, since when it is expected.
    heard: Mono,
    link: Option<LinkId>,
    /// When a peer last heard it, and when the peers last answered about it.
    hearsay: Option<Mono>,
    asked: Mono,
    can_move: bool,
    /// Its own relay, if that is a lower one.
    via: Option<LinkId>,
    /// Its absence, and when that was last found to go on.
    absence: Option<(Absence, Mono)>,
}

impl Host {
    fn new(heard: Mono, link: Option<LinkId>) -> Self {
        Self {
            heard,
            link,
            hearsay: None,
            asked: Mono(0),
            can_move: false,
            via: None,
            absence: None,
        }
    }

    /// When any replica is known to have heard it last, or else since when it is expected.
    fn alive(&self) -> Mono {
        self.link.map(|_| self.heard).max(self.hearsay).unwrap_or(self.heard)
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

    /// Notes a message that a relay sends several times a second, with the last beacon that it had from here.
    pub fn handle_relay(&mut self, now: Mono, id: LinkId, echo: Option<Mono>) {
        let link =
            self.links.entry(id).or_insert(Link { since: now, heard: now, left: Mono(0), echo });
        link.echo = link.echo.max(echo);
        if now.since(std::mem::replace(&mut link.heard, now)) > HOST_PATIENCE {
            link.since = now;
        }
    }

    /// Notes any message of a host. An agent that restarts sends one long before its first digest.
    pub fn handle_host(&mut self, now: Mono, id: LinkId, name: &HostName) {
        // What has lain in a socket, while this replica was paused or cut off, is no news.
        let echo = self.links.get(&id).and_then(|link| link.echo);
        let sent = echo.map_or(now, |echo| now.min(echo + USUAL_GAP));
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
        self.expect(now, name);
        self.hosts
            .get_mut(name)
            .into_iter()
            .for_each(|host| (host.can_move, host.via) = (can_move, via));
    }

    /// The hosts to ask the peers about, since this replica may be the only one that misses them.
    pub fn overdue(&self, now: Mono) -> Vec<HostName> {
        let overdue = self
            .hosts
            .iter()
            .filter(|(_, host)| host.link.is_none() || now.since(host.heard) >= USUAL_GAP);
        overdue.map(|(name, _)| name.clone()).collect()
    }

    /// For a peer: when this replica itself last heard the host, or if it never has, what it was told.
    pub fn hearsay(&self, now: Mono, name: &HostName) -> Option<Hearsay> {
        let host = self.hosts.get(name)?;
        let heard = host.link.map(|_| host.heard).or(host.hearsay)?;
        Some(Hearsay { silence: now.since(heard), is_own: host.is_own_absence() })
    }

    /// Takes a peer's answer to a question that was sent at `asked`.
    pub fn handle_hearsay(&mut self, asked: Mono, name: &HostName, told: Hearsay) {
        let Some(host) = self.hosts.get_mut(name) else { return };
        if host.link.is_none() && host.hearsay.is_none() {
            // Its verdict so far was a guess.
            host.absence = None;
        }
        host.hearsay = host.hearsay.max(Some(asked - told.silence));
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
        let (mut overdue, mut absences) = (Vec::new(), Absences::new());
        let mut served = HashMap::<_, Vec<Mono>>::new();
        self.hosts.retain(|_, host| {
            overdue.extend((now.since(host.alive()) >= USUAL_GAP).then_some(host.alive()));
            served.entry(host.link).or_default().push(host.alive());
            now.since(host.alive()) < MEMORY
        });
        overdue.sort_unstable();
        let few = (self.hosts.len() / 4).max(1);
        let is_one_of_few = |heard: Mono| {
            let until = |end: Mono| overdue.partition_point(|it| *it <= end);
            until(heard + USUAL_GAP) - until(heard - USUAL_GAP) <= few
        };
        let is_listening = self.links.values().any(|link| link.heard >= link.since + ATTACHING);
        for (name, host) in &mut self.hosts {
            let alive = host.alive();
            if now.since(alive) >= SILENT_AFTER {
                let link = host.link.and_then(|id| self.links.get(&id));
                // It has no neighbours to show that another relay was open, but no peer hears it either.
                let could_have_moved = host.can_move
                    && served[&host.link]
                        .iter()
                        .filter(|it| **it + USUAL_GAP >= alive)
                        .nth(1)
                        .is_none()
                    && host.asked >= alive + USUAL_GAP
                    && self.links.values().any(|other| other.has_outlived(alive));
                let had_a_way = could_have_moved
                    || link.map_or(
                        is_listening && (host.link.is_some() || host.hearsay.is_none()),
                        |link| link.was_open_after(alive),
                    );
                let own = host.is_own_absence() || had_a_way && is_one_of_few(alive);
                host.absence = Some((if own { Absence::Own } else { Absence::Unclear }, now));
            } else if now.since(host.heard) >= SILENT_AFTER {
                // A leader that is as deaf may give it up, and its endpoints are then still of use.
                host.absence = Some((Absence::Over, now));
            }
            host.absence.take_if(|(_, at)| now.since(*at) > RETURNING);
            absences.extend(host.absence.map(|(absence, _)| (name.clone(), absence)));
        }
        absences
    }
}

impl Link {
    /// Whether the relay went on working, or else its other hosts found another.
    fn was_open_after(&self, moment: Mono) -> bool {
        self.has_outlived(moment) || self.left > moment
    }

    fn has_outlived(&self, moment: Mono) -> bool {
        self.heard >= self.since.max(moment) + OUTLIVED
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Hosts 0 to 11, each heard once a second through the relay that `route` gives it, if any.
    struct Rig(Hearing, u64);

    impl Rig {
        fn new() -> Self {
            let mut rig = Self(Hearing::default(), 1000);
            assert_eq!(rig.run(60, 0..6, |host| Some(host / 2)), []);
            rig
        }

        /// Runs for `tenths` of a second, and gives every verdict that was reached meanwhile.
        fn run(
            &mut self,
            tenths: u64,
            relays: std::ops::Range<u64>,
            route: impl Fn(u64) -> Option<u64>,
        ) -> Vec<(u64, Absence)> {
            let mut seen = Vec::new();
            for _ in 0..tenths {
                self.1 += 1;
                let now = Mono(self.1 * 100_000_000);
                relays.clone().for_each(|id| self.0.handle_relay(now, LinkId(id), Some(now)));
                for host in (0..12).filter(|host| host % 10 == self.1 % 10) {
                    let name = format!("h{host}").parse().unwrap();
                    self.0.expect(now, &name);
                    route(host)
                        .into_iter()
                        .for_each(|id| self.0.handle_host(now, LinkId(id), &name));
                }
                for (name, absence) in self.0.poll(now) {
                    let verdict = (name.as_str()[1..].parse().unwrap(), absence);
                    seen.extend((!seen.contains(&verdict)).then_some(verdict));
                }
            }
            seen
        }
    }

    fn own(verdicts: Vec<(u64, Absence)>) -> Vec<u64> {
        verdicts.into_iter().filter(|it| it.1 == Absence::Own).map(|it| it.0).collect()
    }

    #[test]
    fn a_dead_host_is_missed_in_time_even_if_its_relay_dies_with_it() {
        let dead = |relay| move |host: u64| (host != 0).then_some((host / 2).max(relay));
        assert_eq!(Rig::new().run(23, 0..6, dead(0)), [(0, Absence::Own)]);
        assert_eq!(Rig::new().run(23, 1..6, dead(1)), [(0, Absence::Own)]);
    }

    /// Runs for 3 s in which host 0 and relay 0, which it has to itself, are not heard here.
    fn verdicts_on_a_lone_host(can_move: bool, peer_hears_it: bool) -> Vec<Absence> {
        let (mut rig, name) = (Rig::new(), "h0".parse().unwrap());
        rig.run(30, 0..6, |host| Some(host.min(5)));
        rig.0.handle_route(Mono(0), &name, can_move, None);
        let mut verdicts = Vec::new();
        for _ in 0..30 {
            let now = Mono(rig.1 * 100_000_000);
            let asked = rig.0.overdue(now);
            if peer_hears_it && asked.contains(&name) {
                rig.0.handle_hearsay(
                    now,
                    &name,
                    Hearsay { silence: Duration::from_millis(500), is_own: false },
                );
            }
            rig.0.handle_consulted(now, &asked);
            let seen = rig.run(1, 1..6, |host| (host > 0).then_some(host.min(5)));
            verdicts.extend(seen.into_iter().map(|(_, absence)| absence));
        }
        verdicts.dedup();
        verdicts
    }

    #[test]
    fn a_host_alone_behind_a_dead_relay_is_blamed_if_it_had_another() {
        assert_eq!(verdicts_on_a_lone_host(true, false), [Absence::Own]);
        assert_eq!(verdicts_on_a_lone_host(false, false), [Absence::Unclear]);
    }

    #[test]
    fn a_neighbour_that_died_earlier_does_not_hide_a_dead_host() {
        let (mut rig, name) = (Rig::new(), "h0".parse().unwrap());
        rig.0.handle_route(Mono(0), &name, true, None);
        rig.run(100, 0..6, |host| (host != 1).then_some(host / 2));
        let dead = |host| (host > 1).then_some(host / 2);
        rig.run(20, 1..6, dead);
        rig.0.handle_consulted(Mono(rig.1 * 100_000_000), &[name]);
        assert!(own(rig.run(10, 1..6, dead)).contains(&0));
    }

    #[test]
    fn a_host_is_not_blamed_for_its_lower_relay_though_the_top_one_lives() {
        for (relays, verdict) in [(0..7, Absence::Own), (0..6, Absence::Unclear)] {
            let mut rig = Rig::new();
            rig.0.handle_route(Mono(0), &"h0".parse().unwrap(), false, Some(LinkId(6)));
            rig.run(60, 0..7, |host| Some(host / 2));
            assert_eq!(rig.run(100, relays, |host| (host > 0).then_some(host / 2)), [(0, verdict)]);
        }
    }

    #[test]
    fn a_host_that_a_peer_hears_is_not_blamed_or_doubted() {
        assert_eq!(verdicts_on_a_lone_host(true, true), [Absence::Over]);
    }

    #[test]
    fn no_host_is_blamed_for_its_only_relay_or_for_a_lower_one_that_serves_many() {
        let cut_off = Rig::new().run(300, 1..6, |host| (host >= 2).then_some(host / 2));
        assert_eq!(cut_off, [(1, Absence::Unclear), (0, Absence::Unclear)]);
        assert_eq!(
            own(Rig::new().run(300, 0..6, |host| (host % 3 > 0).then_some(host / 2))),
            [0; 0]
        );
    }

    #[test]
    fn a_replica_that_was_deaf_or_has_just_started_blames_nobody_until_it_hears_others() {
        let mut rig = Rig::new();
        assert_eq!(own(rig.run(100, 0..0, |_| None)), [0; 0]);
        assert_eq!(own(rig.run(100, 0..6, |host| Some(host / 2))), [0; 0]);
        assert_eq!(rig.run(1, 0..6, |host| Some(host / 2)), []);

        let (mut rig, route) = (Rig(Hearing::default(), 1000), |host| (host != 3).then_some(0));
        assert_eq!(rig.run(45, 0..1, route), [(3, Absence::Unclear)]);
        assert_eq!(own(rig.run(10, 0..1, route)), [3]);
    }

    #[test]
    fn what_waited_for_a_paused_replica_revives_no_host() {
        let (mut rig, name) = (Rig::new(), "h0".parse().unwrap());
        let (paused, resumed) = (Mono(rig.1 * 100_000_000), Mono((rig.1 + 100) * 100_000_000));
        rig.0.handle_relay(resumed, LinkId(0), Some(paused));
        rig.0.handle_host(resumed, LinkId(0), &name);
        assert!(rig.0.hearsay(resumed, &name).unwrap().silence > Duration::from_secs(8));
        assert_ne!(rig.0.poll(resumed)[&name], Absence::Over);
    }

    #[test]
    fn a_replica_that_has_just_started_takes_its_peers_word_on_dead_hosts() {
        let (mut peer, mut fresh) = (Rig::new(), Hearing::default());
        for dead in 1..=4 {
            peer.run(40, 0..6, |host| (host % 3 > 0 || host / 3 >= dead).then_some(host / 2));
        }
        let now = Mono(peer.1 * 100_000_000);
        (0..12).for_each(|host| fresh.expect(now, &format!("h{host}").parse().unwrap()));
        for name in fresh.overdue(now) {
            fresh.handle_hearsay(now, &name, peer.0.hearsay(now, &name).unwrap());
        }
        let absences = fresh.poll(now);
        assert_eq!(absences.values().filter(|it| **it == Absence::Own).count(), 4);
        assert_eq!(absences, peer.0.poll(now));
    }

    #[test]
    fn a_replica_that_has_just_started_blames_no_host_that_its_peers_do_not() {
        let (name, route) = ("h3".parse().unwrap(), |host| (host != 3).then_some(0));
        for tenths_before_the_answer in [10, 70] {
            let mut rig = Rig(Hearing::default(), 1000);
            rig.run(tenths_before_the_answer, 0..1, route);
            let (now, silence) = (Mono(rig.1 * 100_000_000), Duration::from_secs(9));
            rig.0.handle_hearsay(now, &name, Hearsay { silence, is_own: false });
            assert_eq!(rig.run(100, 0..1, route), [(3, Absence::Unclear)]);
        }
    }

    #[test]
    fn a_replica_is_deaf_only_if_it_hears_no_host_and_a_peer_hears_some() {
        for (heard_here, silence, is_deaf) in [(0, 1, true), (1, 1, false), (0, 9, false)] {
            let mut rig = Rig::new();
            rig.run(90, 0..heard_here, |host| (host < heard_here).then_some(0));
            let (now, silence) = (Mono(rig.1 * 100_000_000), Duration::from_secs(silence));
            rig.0.handle_hearsay(now, &"h5".parse().unwrap(), Hearsay { silence, is_own: false });
            assert_eq!(rig.0.is_deaf(now), is_deaf);
        }
    }
}
