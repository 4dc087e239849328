//! Simulated time: the queue of events, the links between nodes, and each node's clocks.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    time::Duration,
};

use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus};
use tailbound_feed::{Down, FleetTime, Hearsay, Up};
use tailbound_model::{HostName, Mono, UnixMillis};

use crate::{clients::Attempt, faults::Repair, oracle::Oracle, server::raft::Envelope};

/// True time, since the simulation began. No node can read it.
pub type Time = Duration;

/// The true Unix time at which the simulation begins.
pub const START_SECOND: u64 = 1_800_000_000;

pub const fn millis(count: u64) -> Duration {
    Duration::from_millis(count)
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Node {
    Server(usize),
    Relay(usize),
    Host(usize),
}

#[derive(Clone)]
pub enum Packet {
    Raft(Envelope),
    /// A host connects to a relay.
    Attach,
    Up(Up),
    Down(Down),
    /// A server asks a peer after the hosts that it misses, at that time of its own.
    Missed(Mono, Vec<HostName>),
    Heard(Mono, Vec<(HostName, Hearsay)>),
}

pub enum Event {
    Tick(Node),
    Packet {
        from: Node,
        to: Node,
        packet: Packet,
    },
    Request {
        server: usize,
        attempt: Attempt,
    },
    /// The work on a host goes on, whatever its agent is doing.
    Work(usize),
    Clients,
    Fault,
    Repair(Repair),
}

/// What every node acts through.
pub struct Io {
    pub now: Time,
    pub random: Xoshiro256PlusPlus,
    pub oracle: Oracle,
    /// The latency history that the servers have agreed on.
    pub history: tailbound_history::Ideal,
    /// Links that lose everything, in one direction.
    pub cuts: BTreeSet<(Node, Node)>,
    /// Nodes whose packets may be lost, repeated or held up, with the chance of each.
    pub flaky: BTreeMap<Node, f64>,
    /// Nodes whose packets all take this much longer.
    pub slow: BTreeMap<Node, Duration>,
    queue: BTreeMap<(Time, u64), Event>,
    scheduled: u64,
    trace: bool,
}

impl Io {
    pub fn new(seed: u64, trace: bool) -> Self {
        Self {
            now: Time::ZERO,
            random: Xoshiro256PlusPlus::seed_from_u64(seed),
            oracle: Oracle::default(),
            history: Default::default(),
            cuts: BTreeSet::new(),
            flaky: BTreeMap::new(),
            slow: BTreeMap::new(),
            queue: BTreeMap::new(),
            scheduled: 0,
            trace,
        }
    }

    pub fn trace(&self, line: impl FnOnce() -> String) {
        if self.trace {
            println!("{:8.3} {}", self.now.as_secs_f64(), line());
        }
    }

    pub fn between(&mut self, milliseconds: Range<u64>) -> Duration {
        Duration::from_micros(
            self.random.random_range(milliseconds.start * 1000..milliseconds.end * 1000),
        )
    }

    pub fn after(&mut self, delay: Duration, event: Event) {
        self.scheduled += 1;
        self.queue.insert((self.now + delay, self.scheduled), event);
    }

    /// Advances time to the next event.
    pub fn next_event(&mut self) -> Event {
        let ((at, _), event) = self.queue.pop_first().expect("ticks never run out");
        self.now = at;
        event
    }

    pub fn send(&mut self, from: Node, to: Node, packet: Packet) {
        if self.cuts.contains(&(from, to)) {
            return;
        }
        let mut delay = self.between(0..3);
        delay += [from, to].iter().filter_map(|node| self.slow.get(node)).sum::<Duration>();
        if let Some(&chance) = self.flaky.get(&from).or(self.flaky.get(&to)) {
            if self.random.random_bool(chance) {
                return;
            }
            if self.random.random_bool(chance) {
                let late = self.between(0..6000);
                self.after(late, Event::Packet { from, to, packet: packet.clone() });
            }
            if self.random.random_bool(chance) {
                delay += self.between(0..6000);
            }
        }
        self.after(delay, Event::Packet { from, to, packet });
    }
}

/// One machine's clocks.
#[derive(Clone, Copy)]
pub struct Clock {
    /// Its monotonic clock when the simulation began.
    pub booted: Mono,
    /// How far ahead its wall clock is.
    pub skew_ms: i64,
}

impl Clock {
    pub fn new(io: &mut Io) -> Self {
        Self { booted: Mono(0) + io.between(60_000..600_000), skew_ms: 0 }
    }

    pub fn mono(self, now: Time) -> Mono {
        self.booted + now
    }

    pub fn true_time(self, mono: Mono) -> Time {
        mono.since(self.booted)
    }

    pub fn wall(self, now: Time) -> UnixMillis {
        UnixMillis(
            (START_SECOND * 1000 + now.as_millis() as u64).saturating_add_signed(self.skew_ms),
        )
    }

    pub fn own_time(self, now: Time) -> FleetTime {
        FleetTime::at(self.mono(now), self.wall(now))
    }
}
