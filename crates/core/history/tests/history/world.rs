//! Simulated time, a network that loses, repeats and reorders, relays, and an ideal Raft log.

use std::{collections::BTreeMap, ops::Range, rc::Rc, time::Duration};

use bytes::Bytes;
use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus, seq::IteratorRandom};
use tailbound_feed::{Bundle, Merger, Receipt, Way, WindowQuery};
use tailbound_history::{Change, Manifest};
use tailbound_model::{HostName, JobId, Mono};

use crate::{
    disk::Disk,
    host::{Host, Overload},
    server::{self, Message, Server},
    truth::Truth,
};

pub const JOBS: [JobId; 3] = [JobId(1), JobId(2), JobId(3)];
pub const RELAYS: usize = 2;
const HOSTS: usize = 5;
/// Two minutes before a full hour.
const EPOCH: u64 = 1_800_000_000 - 120;
const TICK: Duration = Duration::from_millis(100);
const STORMY_SECONDS: u64 = 400;
/// Long enough for a host to hold back many hundreds of separate seconds.
const OVERLOAD_SECONDS: u64 = 1500;
/// After the last fault has ended, all must be whole within this.
const HEALING_SECONDS: u64 = 120;
/// What the latest minutes and the drafts take, with each file in a block of its own.
const RECENT_BYTES: u64 = 3 << 20;

/// What some run must come across, besides every kind of fault.
pub const EVENTS: [&str; 7] = [
    "a resend",
    "a resend alone",
    "a refused bundle",
    "a superseded sealer",
    "a stale change",
    "a rollup",
    "a drop",
];

/// A fault of the program, which the checks must find.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Plant {
    ConfirmsBeforeSync,
    OneDiskSuffices,
    EarlyReceipts,
    DeletesUndecided,
    ForgetsEndedLives,
    RenamesResends,
}

#[derive(Clone)]
pub enum Packet {
    ToRelay(usize, Way, Bundle),
    ToServer(usize, Bytes),
    ToHost(Receipt),
    Peer(usize, usize, Rc<Message>),
    Propose(u64, Change),
    /// From one start of one server.
    Fence(usize, u64),
}

pub struct Io {
    pub now: Mono,
    pub tick: u64,
    pub random: Xoshiro256PlusPlus,
    pub plant: Option<Plant>,
    /// From then on the cluster's version is 4.
    pub upgraded_at: Mono,
    /// The chance that a packet is lost, and again that it is repeated or held up for seconds.
    pub trouble: f64,
    /// Servers on different sides cannot reach each other.
    pub sides: Vec<bool>,
    pub seen: BTreeMap<&'static str, u64>,
    packets: BTreeMap<(Mono, u64), Packet>,
    sent: u64,
}

impl Io {
    pub fn second(&self) -> u64 {
        EPOCH + self.now.since(Mono(0)).as_secs()
    }

    pub fn millis(&mut self, range: Range<u64>) -> Duration {
        Duration::from_millis(self.random.random_range(range))
    }

    pub fn note(&mut self, what: &'static str) {
        *self.seen.entry(what).or_default() += 1;
    }

    pub fn reaches(&self, a: usize, b: usize) -> bool {
        self.sides[a] == self.sides[b]
    }

    pub fn send(&mut self, packet: Packet) {
        let copies = [0, 2].into_iter().find(|_| self.random.random_bool(self.trouble));
        for _ in 0..copies.unwrap_or(1) {
            let longest = if self.random.random_bool(self.trouble) { 8000 } else { 100 };
            let due = self.now + self.millis(0..longest);
            self.sent += 1;
            self.packets.insert((due, self.sent), packet.clone());
        }
    }

    pub fn send_peer(&mut self, from: usize, to: usize, message: Message) {
        if self.reaches(from, to) {
            self.send(Packet::Peer(from, to, Rc::new(message)));
        }
    }
}

/// It commits what reaches it in its term, while the leader of that term has a majority.
pub struct Raft {
    pub voters: Vec<HostName>,
    pub term: u64,
    pub leader: Option<usize>,
    pub log: Vec<Change>,
    /// The manifest after the whole log.
    head: Manifest,
}

#[derive(Default)]
pub struct Relay {
    mergers: BTreeMap<Way, Merger>,
    pub paused_until: Mono,
    /// A server that it cannot reach, and until when.
    pub cut: (usize, Mono),
}

pub struct World {
    pub io: Io,
    pub raft: Raft,
    pub hosts: Vec<Host>,
    pub relays: [Relay; RELAYS],
    pub servers: Vec<Server>,
    pub truth: Truth,
    /// Each server's disk as it once was.
    pub old_disks: Vec<Disk>,
    pub split_until: Mono,
    max_bytes: u64,
    stormy_seconds: u64,
}

impl World {
    pub fn new(seed: u64, plant: Option<Plant>) -> Self {
        let mut random = Xoshiro256PlusPlus::seed_from_u64(seed);
        let servers = [3, 3, 5, 1][seed as usize % 4];
        let max_bytes = [1 << 20, 1 << 30][random.random_range(0..2)];
        let outbox_bytes = [8 << 10, 1 << 20, 1 << 20][random.random_range(0..3)];
        let trouble = [0.0, 0.01, 0.05][random.random_range(0..3)];
        let (now, sides, (seen, packets)) = (Mono(0), vec![false; servers], Default::default());
        let (voters, (log, head)) = ((0..servers).map(server::name).collect(), Default::default());
        let upgraded_at = now + Duration::from_secs([0, 0, 300][seed as usize % 3]);
        Self {
            io: Io {
                now,
                tick: 0,
                random,
                plant,
                upgraded_at,
                trouble,
                sides,
                seen,
                packets,
                sent: 0,
            },
            raft: Raft { voters, term: 0, leader: None, log, head },
            hosts: (0..HOSTS).map(|index| Host::new(index, outbox_bytes)).collect(),
            relays: Default::default(),
            servers: (0..servers).map(Server::new).collect(),
            truth: Truth::default(),
            old_disks: vec![Disk::default(); servers],
            split_until: Mono(0),
            max_bytes,
            stormy_seconds: STORMY_SECONDS,
        }
    }

    /// The same faults go on for much longer. Meanwhile relays let hosts send little but their bad seconds.
    pub fn overloaded(seed: u64) -> Self {
        let mut world = Self { stormy_seconds: OVERLOAD_SECONDS, ..Self::new(seed, None) };
        let until = Mono(0) + Duration::from_secs(OVERLOAD_SECONDS);
        let kinds =
            [(0.0, 2, true), (0.0, 4, true), (0.3, 3, true), (0.1, 2, false), (0.7, 1, false)];
        for (host, (limit, good_every, spares_agent)) in world.hosts.iter_mut().zip(kinds) {
            host.overload = Some(Overload { until, limit, good_every, spares_agent });
        }
        world
    }

    pub fn run(&mut self) -> Result<(), String> {
        let mut calm_from = Mono(0);
        while self.io.second() < EPOCH + self.stormy_seconds {
            if self.io.random.random_bool(0.02) {
                calm_from = calm_from.max(self.inflict());
            }
            self.step()?;
        }
        self.io.trouble = 0.0;
        let overloads = self.hosts.iter().flat_map(|host| host.overload);
        let calm_from = overloads.map(|it| it.until).fold(calm_from, Mono::max);
        while self.io.now < calm_from + Duration::from_secs(HEALING_SECONDS) {
            self.step()?;
        }
        self.check_healed()
    }

    fn step(&mut self) -> Result<(), String> {
        (self.io.now, self.io.tick) = (self.io.now + TICK, self.io.tick + 1);
        if self.io.now >= self.split_until {
            self.io.sides.fill(false);
        }
        while let Some(due) = self.io.packets.first_entry().filter(|it| it.key().0 <= self.io.now) {
            let packet = due.remove();
            self.deliver(packet);
        }
        if self.io.tick % 10 == 3 {
            let second = self.io.second() - 1;
            self.hosts
                .iter_mut()
                .for_each(|host| host.close(&mut self.io, second, &mut self.truth));
        }
        (0..RELAYS).for_each(|relay| self.step_relay(relay));
        self.elect();
        for server in &mut self.servers {
            if self.io.now >= server.down_until {
                server.tick(&mut self.io, &self.raft, (&self.hosts, self.max_bytes));
            }
        }
        if self.io.tick.is_multiple_of(20) { self.check() } else { Ok(()) }
    }

    fn has_majority(&self, index: usize) -> bool {
        let is_up = |it: &usize| self.io.now >= self.servers[*it].down_until;
        let heard = (0..self.servers.len()).filter(is_up).filter(|it| self.io.reaches(index, *it));
        is_up(&index) && 2 * heard.count() > self.servers.len()
    }

    fn elect(&mut self) {
        let leads =
            |it: &usize| self.servers[*it].leads_in(self.raft.term) && self.has_majority(*it);
        self.raft.leader = self.raft.leader.filter(leads);
        let able = Vec::from_iter((0..self.servers.len()).filter(|it| self.has_majority(*it)));
        if self.raft.leader.is_none()
            && self.io.random.random_bool(0.1)
            && let Some(next) = able.into_iter().choose(&mut self.io.random)
        {
            (self.raft.term, self.raft.leader) = (self.raft.term + 1, Some(next));
            self.servers[next].lead(&self.raft);
        }
    }

    fn commit(&mut self, change: Change) {
        if self.raft.head.apply(&change).is_err() {
            self.io.note("a stale change");
        }
        self.raft.log.push(change);
    }

    fn deliver(&mut self, packet: Packet) {
        let is_up = |server: &&mut Server| self.io.now >= server.down_until;
        match packet {
            Packet::ToRelay(relay, Way::Alone, bundle) => self.send_up(relay, &bundle),
            Packet::ToRelay(relay, way, bundle) => {
                assert!(self.relays[relay].mergers.entry(way).or_default().push(bundle).is_none());
            }
            Packet::ToServer(index, bundle) => {
                let server = self.servers.get_mut(index).filter(is_up);
                server.into_iter().for_each(|it| it.handle_bundle(&self.io, bundle.clone()));
            }
            Packet::Peer(from, to, message) => {
                if let Some(server) = self.servers.get_mut(to).filter(is_up) {
                    server.handle_peer(&mut self.io, from, &message);
                }
            }
            Packet::ToHost(receipt) => {
                let host = self.hosts.iter_mut().find(|host| host.name == receipt.host).unwrap();
                host.handle_receipt(&mut self.io, &receipt, &mut self.truth);
            }
            // What a dead leader had sent may still be committed, until the next term begins.
            Packet::Propose(term, change) if term == self.raft.term => self.commit(change),
            Packet::Fence(index, start) if self.raft.leader.is_some() => {
                if (self.servers[index].start, self.servers[index].fenced) == (start, None) {
                    self.commit(Change::fence());
                    self.servers[index].fenced = Some(self.raft.log.len());
                }
            }
            Packet::Propose(..) | Packet::Fence(..) => {}
        }
    }

    fn step_relay(&mut self, index: usize) {
        for (way, ticks) in [(Way::New, 2), (Way::Again, 10)] {
            let relay = &mut self.relays[index];
            if self.io.now >= relay.paused_until
                && self.io.tick.is_multiple_of(ticks)
                && let Some(bundle) = relay.mergers.get_mut(&way).and_then(Merger::take)
            {
                self.send_up(index, &bundle);
            }
        }
    }

    fn send_up(&mut self, relay: usize, bundle: &Bundle) {
        let (encoded, (cut, until)) =
            (Bytes::from(tailbound_codec::encode(bundle)), self.relays[relay].cut);
        for server in 0..self.servers.len() {
            if server != cut || self.io.now >= until {
                self.io.send(Packet::ToServer(server, encoded.clone()));
            }
        }
    }

    /// The sound copies of the committed files that would outlast a power cut.
    pub fn durable(&self) -> Result<Disk, String> {
        let copy = |file| {
            let mut copies = self.servers.iter().filter_map(|it| Some((it, it.disk.0.get(&file)?)));
            let sound = copies.find(|(server, content)| !server.is_hurt || file.is(content));
            sound.map(|(_, content)| (file, content.clone())).ok_or(format!("no disk has {file}"))
        };
        self.raft.head.files().map(copy).collect::<Result<_, _>>().map(Disk)
    }

    fn check(&mut self) -> Result<(), String> {
        let files = self.durable()?;
        let (now, random) = (self.io.second(), &mut self.io.random);
        let from = now - [15, random.random_range(0..=now - EPOCH)][random.random_range(0..2)];
        let (step, job) =
            ([1, 1, 7, 60, 3600][random.random_range(0..5)], JOBS[random.random_range(0..3)]);
        let from = from - from % step;
        let query = WindowQuery::requests(job, from..from + 30.max(2 * step), step);
        self.truth.check(&query, (&self.raft.head, &files), false)?;
        let fullest = self.servers.iter().map(|server| server.disk.room()).max().unwrap_or(0);
        match fullest > self.max_bytes + RECENT_BYTES {
            true => Err(format!("a disk holds {fullest} bytes")),
            false => Ok(()),
        }
    }

    /// Every server answers alike, from its own disk.
    fn check_healed(&mut self) -> Result<(), String> {
        let (head, end) = (self.raft.head.clone(), self.io.second() / 60 * 60 - 60);
        // Hosts fall silent and no leader drafts, so that the last files are copied.
        self.raft.term += 1;
        for _ in 0..30 {
            (self.io.now, self.io.tick) = (self.io.now + TICK, self.io.tick + 1);
            std::mem::take(&mut self.io.packets).into_values().for_each(|it| self.deliver(it));
            for server in &mut self.servers {
                server.tick(&mut self.io, &self.raft, (&self.hosts, self.max_bytes));
            }
        }
        for (job, step) in JOBS.into_iter().flat_map(|job| [1, 60, 3600].map(|step| (job, step))) {
            let query = WindowQuery::requests(job, EPOCH - EPOCH % 3600..end, step);
            let answers =
                self.servers.iter().map(|it| self.truth.check(&query, (&head, &it.disk), true));
            let answers = answers.collect::<Result<Vec<_>, _>>()?;
            assert!(!answers[0].is_empty() && answers.iter().all(|it| *it == answers[0]));
        }
        Ok(())
    }
}
