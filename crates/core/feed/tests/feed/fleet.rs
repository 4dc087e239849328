//! A small fleet in simulated time.

use std::{collections::BTreeMap, time::Duration};

use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus};
use tailbound_feed::*;
use tailbound_history::{Ideal, Inbox, Life, Sealer, Totals};
use tailbound_model::*;
use tailbound_sketch::{Recorder, Series, Summary};
use tailbound_wire::{Digest, Hello};

use crate::damage::damage;

pub const JOB: JobId = JobId(1);
pub const TARGET: Target = Target { quantile: Quantile::P99, latency: Duration::from_millis(25) };
/// Fleet time when a simulation begins; a whole minute.
pub const EPOCH: u64 = 1_800_000_000;
pub const RELAYS: usize = 2;

pub fn name(text: String) -> HostName {
    text.parse().unwrap()
}

fn server(index: usize) -> HostName {
    name(format!("server-{index}"))
}

/// `count` requests, of which `late` miss [`TARGET`].
pub fn requests(count: u64, late: u64) -> Summary {
    let mut recorder = Recorder::new(&[TARGET]);
    recorder.record_many(Duration::from_millis(2), false, count - late);
    recorder.record_many(Duration::from_millis(80), false, late);
    recorder.summary()
}

pub fn digest(hello: &Hello) -> Digest {
    Digest::idle(hello.host.clone(), hello.incarnation, Version::default())
}

pub struct Host {
    pub hello: Hello,
    pub feed: HostFeed,
    pub relay: usize,
    pub reachable: bool,
    pub skew_millis: i64,
    /// How late it reads what it is sent.
    pub lag: Duration,
    pub events: Vec<HostEvent>,
}

impl Host {
    pub fn wall(&self, now: Mono) -> UnixMillis {
        UnixMillis(wall(now, 0).0.saturating_add_signed(self.skew_millis))
    }
}

pub struct Replica {
    pub id: Incarnation,
    pub tracker: Tracker,
    inbox: Inbox,
    /// While it keeps the history, with the number of the inbox's next bundle.
    sealer: Option<(Sealer, u64)>,
    breaches: Breaches,
    pub reachable: bool,
    pub skew_seconds: i64,
    pub events: Vec<TrackerEvent>,
    /// While it drops all sketches, how many of those were resent ones.
    pub swamped: Option<usize>,
    /// How many resent deltas have come.
    pub resent: usize,
}

#[derive(Clone)]
enum Packet {
    FromHost(usize, usize, Up),
    ToReplica(usize, usize, Up),
    ToRelay(usize, Down),
    ToHost(usize, Down),
}

pub struct Fleet {
    pub now: Mono,
    pub hosts: Vec<Host>,
    pub replicas: Vec<Replica>,
    /// The chance that a message is lost, and again that it is repeated or held up for seconds.
    pub trouble: f64,
    /// The longest that a message is held up.
    pub longest_delay: Duration,
    /// The chance that one number in a message is wrong.
    pub damage: f64,
    pub random: Xoshiro256PlusPlus,
    /// Pairs of a relay and a replica that cannot reach each other.
    pub cuts: Vec<(usize, usize)>,
    /// For each host, the seconds in which it runs a task of [`JOB`] according to the ledger.
    pub lives: Vec<std::ops::Range<u64>>,
    /// The first replica in reach seals it.
    pub history: Ideal,
    pub totals: Totals,
    /// Whether the relays find that the servers have fallen behind.
    pub is_overloaded: bool,
    /// How many whole assignments replicas have sent.
    pub assignments_sent: usize,
    relays: Vec<(Router, Merger, tailbound_feed::Backlog)>,
    in_flight: BTreeMap<(Mono, u64), Packet>,
    packets: u64,
}

pub fn wall(now: Mono, skew_seconds: i64) -> UnixMillis {
    UnixMillis(EPOCH.saturating_add_signed(skew_seconds) * 1000 + now.0 / 1_000_000)
}

impl Fleet {
    /// Three replicas, of which the first leads.
    pub fn new(seed: u64, hosts: usize) -> Self {
        let mut fleet = Self {
            now: Mono(0),
            hosts: Vec::new(),
            replicas: Vec::new(),
            trouble: 0.0,
            longest_delay: Duration::from_secs(4),
            damage: 0.0,
            random: Xoshiro256PlusPlus::seed_from_u64(seed),
            cuts: Vec::new(),
            lives: vec![EPOCH + 1..u64::MAX; hosts],
            history: Ideal::default(),
            totals: Totals::default(),
            is_overloaded: false,
            assignments_sent: 0,
            relays: (0..RELAYS).map(|_| Default::default()).collect(),
            in_flight: BTreeMap::new(),
            packets: 0,
        };
        fleet.replicas = (0..3).map(|_| fleet.new_replica()).collect();
        fleet.hosts = (0..hosts).map(|index| fleet.new_host(index)).collect();
        fleet.replicas[0].tracker.set_leading(fleet.now, true);
        (0..RELAYS).for_each(|relay| fleet.restart_relay(relay));
        fleet
    }

    pub fn new_replica(&mut self) -> Replica {
        let id = Incarnation(self.random.random());
        let (tracker, inbox) = (Tracker::new(id), Inbox::new(64 << 20));
        let events = Vec::new();
        Replica {
            id,
            tracker,
            inbox,
            breaches: Breaches::default(),
            reachable: true,
            skew_seconds: 0,
            events,
            swamped: None,
            resent: 0,
            sealer: None,
        }
    }

    pub fn new_host(&mut self, index: usize) -> Host {
        let hello = Hello {
            host: name(format!("host-{index}")),
            incarnation: Incarnation(self.random.random()),
            address: String::new(),
            capacity: Resources::default(),
            labels: BTreeMap::new(),
            threads_per_core: None,
            missing_controls: Vec::new(),
            virtio: false,
            version: tailbound_model::cluster_version::LATEST,
            router_port: 0,
            may_be_copy: false,
            alive: Some(Default::default()),
        };
        let feed = HostFeed::new(hello.clone(), FleetTime::at(self.now, wall(self.now, 0)));
        let relay = index % RELAYS;
        let (lag, events) = (Duration::ZERO, Vec::new());
        Host { hello, feed, relay, reachable: true, skew_millis: 0, lag, events }
    }

    /// The relay loses all that it held, and its hosts move to the other.
    pub fn restart_relay(&mut self, relay: usize) {
        self.relays[relay] = Default::default();
        for (index, host) in self.hosts.iter_mut().enumerate() {
            if host.relay == relay && self.now > Mono(0) {
                host.relay = (relay + 1) % RELAYS;
                host.feed.handle_attached();
            }
            let child = Child::Host(host.hello.host.clone());
            self.relays[host.relay].0.handle_opened(self.now, LinkId(index as u64), child);
        }
    }

    pub fn second(&self) -> u64 {
        wall(self.now, 0).0 / 1000
    }

    /// Has a host close the second before this one, with one task of [`JOB`].
    pub fn close(&mut self, host: usize, sketch: Summary) {
        let second = self.second() - 1;
        let window = JobWindow::of_spans(JOB, second, sketch);
        self.hosts[host].feed.push_sketches(self.now, Some(second), vec![window]);
    }

    pub fn run(&mut self, millis: u64) {
        for _ in 0..millis / 50 {
            self.now = self.now + BEACON_INTERVAL;
            while let Some(next) = self.in_flight.first_entry().filter(|e| e.key().0 <= self.now) {
                let packet = next.remove();
                self.deliver(packet);
            }
            if self.now.0 / 1_000_000 % 1000 == 600 {
                self.seal();
            }
            (0..self.replicas.len()).for_each(|index| self.step_replica(index));
            (0..RELAYS).for_each(|index| self.step_relay(index));
            for index in 0..self.hosts.len() {
                for up in self.hosts[index].feed.poll(self.now) {
                    if self.hosts[index].reachable {
                        self.send(Packet::FromHost(index, self.hosts[index].relay, up));
                    }
                }
            }
        }
    }

    fn send(&mut self, mut packet: Packet) {
        if self.damage > 0.0 && self.random.random_bool(self.damage) {
            match &mut packet {
                Packet::FromHost(.., up) | Packet::ToReplica(.., up) => {
                    damage(up, &mut self.random)
                }
                Packet::ToRelay(_, down) | Packet::ToHost(_, down) => {
                    damage(down, &mut self.random)
                }
            }
        }
        self.assignments_sent += usize::from(matches!(
            packet,
            Packet::ToRelay(_, Down::Host(.., ToHost::Assignment(_)))
        ));
        let lag = match packet {
            Packet::ToHost(host, _) => self.hosts[host].lag,
            _ => Duration::ZERO,
        };
        let copies = [0, 2].into_iter().find(|_| self.random.random_bool(self.trouble));
        for _ in 0..copies.unwrap_or(1) {
            let held = self.random.random_bool(self.trouble);
            let delays = 0..self.longest_delay.as_millis() as u64;
            let delay =
                Duration::from_millis(if held { self.random.random_range(delays) } else { 0 });
            self.packets += 1;
            self.in_flight.insert((self.now + lag + delay, self.packets), packet.clone());
        }
    }

    fn send_up(&mut self, relay: usize, up: &Up) {
        for index in 0..self.replicas.len() {
            let is_for_it = up.addressee().is_none_or(|id| id == self.replicas[index].id);
            if is_for_it && !self.cuts.contains(&(relay, index)) {
                self.send(Packet::ToReplica(relay, index, up.clone()));
            }
        }
    }

    fn deliver(&mut self, packet: Packet) {
        let (now, second) = (self.now, self.second());
        match packet {
            Packet::FromHost(host, relay, up) => {
                let (router, merger, backlog) = &mut self.relays[relay];
                match (router.handle_up(now, LinkId(host as u64), &up), up) {
                    (false, _) => {}
                    (true, Up::Bundle(bundle)) => {
                        assert_eq!(backlog.push(now, bundle).and_then(|it| merger.push(it)), None)
                    }
                    (true, Up::Again(bundle)) => assert_eq!(backlog.push_again(now, bundle), None),
                    (true, up) => self.send_up(relay, &up),
                }
            }
            Packet::ToReplica(relay, index, up) if self.replicas[index].reachable => {
                let replica = &mut self.replicas[index];
                replica.resent += usize::from(matches!(up, Up::Again(_) | Up::Alone(_)));
                match up {
                    Up::Host(host, start, message) => {
                        let link = LinkId(relay as u64);
                        replica.events.extend(replica.tracker.handle_host(
                            now,
                            link,
                            (host, start),
                            message,
                        ));
                    }
                    Up::Wants(_) | Up::MoreWants(_) => {}
                    Up::Bundle(_) if replica.swamped.is_some() => {}
                    Up::Again(_) | Up::Alone(_) if replica.swamped.is_some() => {
                        replica.swamped = replica.swamped.map(|resent| resent + 1);
                    }
                    Up::Bundle(bundle)
                    | Up::Resent(_, bundle)
                    | Up::Again(bundle)
                    | Up::Alone(bundle) => {
                        replica.breaches.handle_bundle(second, &bundle);
                        replica.inbox.push(now, tailbound_codec::encode(&bundle).into());
                    }
                    Up::Register(_)
                    | Up::Summary(_)
                    | Up::Alive(_)
                    | Up::Probe(_)
                    | Up::Mark(_) => {}
                    Up::Beacons(_) | Up::Answer { .. } | Up::Calls(..) => {}
                }
            }
            Packet::ToRelay(relay, down) => {
                if let Some((link, down)) = self.relays[relay].0.handle_down(now, down) {
                    self.send(Packet::ToHost(link.0 as usize, down));
                }
            }
            Packet::ToHost(index, down) if self.hosts[index].reachable => {
                let host = &mut self.hosts[index];
                let own = FleetTime::at(now, host.wall(now));
                host.events.extend(host.feed.handle_down(now, own, down));
            }
            Packet::ToReplica(..) | Packet::ToHost(..) => {}
        }
    }

    fn seal(&mut self) {
        let Some(leader) = self.replicas.iter_mut().find(|it| it.reachable) else { return };
        let (now, second) = (self.now, wall(self.now, leader.skew_seconds).0 / 1000);
        let (sealer, next) = leader.sealer.get_or_insert_with(|| (self.history.sealer(now), 0));
        while let Some((bundle, after)) = leader.inbox.next(now, *next) {
            tailbound_codec::decode(&bundle)
                .into_iter()
                .for_each(|it| _ = sealer.handle_bundle(now, it));
            *next = after;
        }
        let (job, promise) = ("web".parse().unwrap(), Promise { targets: Vec::new(), rate: 1 });
        sealer.handle_services(second, [(JOB, &job, &promise)].into_iter());
        let lives = self.hosts.iter().zip(&self.lives);
        let lives = lives.map(|(host, seconds)| {
            (&host.hello.host, [Life { job: JOB, seconds: seconds.clone() }])
        });
        let receipts = self.history.seal(sealer, (now, second), lives);
        leader.sealer.take_if(|_| receipts.is_none());
        for receipt in receipts.into_iter().flatten() {
            let (host, start) = (receipt.host.clone(), receipt.heard.0);
            receipt
                .into_messages(&[])
                .into_iter()
                .for_each(|it| _ = leader.tracker.send(&host, Some(start), it));
        }
        self.totals.follow(&self.history.manifest, &self.history).unwrap();
    }

    pub fn latency(&self, job: JobId, seconds: std::ops::Range<u64>, step: u64) -> Vec<Window> {
        let query =
            WindowQuery { started: vec![EPOCH], ..WindowQuery::requests(job, seconds, step) };
        self.history.manifest.windows((&query, self.second()), &self.history).unwrap()
    }

    fn step_replica(&mut self, index: usize) {
        let (now, second) = (self.now, self.second());
        let replica = &mut self.replicas[index];
        for (host, order) in replica.breaches.poll(second) {
            replica.tracker.send(&host, None, ToHost::Floor(order));
        }
        let pulse = Down::Pulse(vec![Beacon {
            name: server(index),
            replica: replica.id,
            sent: now,
            wall: wall(now, replica.skew_seconds),
            timing: Default::default(),
            leading: replica.tracker.is_leading(),
            servers: 3,
            progress: Progress::default(),
            shield: None,
        }]);
        let pulses = (0..RELAYS).map(|relay| (LinkId(relay as u64), pulse.clone()));
        for (link, down) in replica.tracker.poll().into_iter().chain(pulses) {
            if self.replicas[index].reachable && !self.cuts.contains(&(link.0 as usize, index)) {
                self.send(Packet::ToRelay(link.0 as usize, down));
            }
        }
    }

    fn step_relay(&mut self, index: usize) {
        let (router, merger, backlog) = &mut self.relays[index];
        if self.now.0.is_multiple_of(LIMIT_INTERVAL.as_nanos() as u64) {
            router.handle_interval(0, self.is_overloaded);
        }
        let (pulses, beacons) = (router.poll(self.now), router.beacons(self.now));
        let old = backlog.poll(self.now, router.load(), router.catching_up(self.now));
        let old = old.into_iter().filter_map(|(way, mut it)| Some(way.carry(it.take()?)));
        for up in merger.take().map(Up::Bundle).into_iter().chain(old).chain([Up::Beacons(beacons)])
        {
            self.send_up(index, &up);
        }
        for (link, frame) in pulses {
            if self.hosts[link.0 as usize].relay == index {
                frame.into_iter().for_each(|down| self.send(Packet::ToHost(link.0 as usize, down)));
            }
        }
    }
}

/// The first delta of a host, with `count` requests that it has not vouched for.
pub fn delta(host: &str, job: JobId, count: u64) -> Bundle {
    let one = Contributor {
        host: name(host.into()),
        incarnation: Incarnation(1),
        sequence: 1,
        kept_from: 1,
        made: EPOCH,
        closes: Some((EPOCH, vec![job])),
        bad: Vec::new(),
        vouches: Vec::new(),
        holds: None,
    };
    let cell = Cell { series: Series::of_spans(requests(count, 0)), tasks: 1, ..Cell::default() };
    Bundle {
        contributors: vec![one],
        cells: [((EPOCH, job), cell)].into(),
        dated: EPOCH,
        ..Bundle::default()
    }
}
