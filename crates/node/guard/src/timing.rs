//! Timing guaranteed tasks' requests from the packets at their ports.

use std::{collections::BTreeMap, time::Duration};

use tailbound_controller::{Clocks, Exchanges, Intake, Pairing, PortReading, Segment, Workers};
use tailbound_isolation::Tap;
use tailbound_model::{Mono, Promise};
use tailbound_transport::clock;

use crate::spans::Spans;

const REVIEW_EVERY: Duration = Duration::from_secs(1);
/// Requests may be sharing connections if one in this many comes before the last has been answered.
const SHARED_ONE_IN: usize = 10;
/// After packets were lost, the sockets are sampled as well for this long.
const DISTRUST: Duration = Duration::from_secs(5);

struct Port {
    exchanges: Exchanges,
    pairing: Pairing,
    timed: Intake,
    workers: Workers,
    /// When it was last reviewed, and the spans since.
    reviewed: Mono,
    spans: usize,
}

impl Port {
    /// Does what is needed only once a second. Returns [`PortReading::likely_tail`].
    fn review(&mut self, now: Mono, wall: Duration) -> Option<Duration> {
        if now.since(self.reviewed) < REVIEW_EVERY {
            return None;
        }
        self.reviewed = now;
        self.exchanges.sweep(wall);
        let shared =
            self.exchanges.take_overlaps() * SHARED_ONE_IN > std::mem::take(&mut self.spans);
        shared.then(|| self.workers.likely_tail(wall))?
    }
}

/// Every packet on the machine passes a tap's filter, so none is opened until a task listens.
#[derive(Default)]
pub(crate) struct Timing {
    tap: Option<Tap>,
    refused: bool,
    ports: BTreeMap<u16, Port>,
    lost_packets: Option<Mono>,
}

impl Timing {
    /// Starts timing a port that its task listens on, if that is allowed.
    pub fn watch(&mut self, port: u16, promise: &Promise) {
        if self.refused || self.ports.contains_key(&port) {
            return;
        }
        let watched = Port {
            exchanges: Exchanges::default(),
            pairing: Pairing::new(promise.loosest()),
            timed: Intake::new(promise.targets.clone()),
            workers: Workers::default(),
            reviewed: Mono(0),
            spans: 0,
        };
        self.ports.insert(port, watched);
        self.set_filter();
    }

    pub fn forget(&mut self, port: u16) {
        if self.ports.remove(&port).is_some() {
            self.set_filter();
        }
    }

    fn set_filter(&mut self) {
        let ports: Vec<u16> = self.ports.keys().copied().collect();
        let tap = self.tap.take().map_or_else(Tap::open, Ok);
        match tap.and_then(|tap| tap.watch(&ports).map(|()| tap)) {
            Ok(tap) => self.tap = Some(tap),
            Err(error) => {
                tracing::warn!(%error, "time outside spans is sampled, and not timed for each request");
                self.refused = true;
                self.ports.clear();
            }
        }
    }

    /// Whether every request at the port is seen.
    pub fn covers(&self, now: Mono, port: u16) -> bool {
        self.ports.contains_key(&port)
            && self.lost_packets.is_none_or(|at| now.since(at) > DISTRUST)
    }

    /// Follows the packets since the last tick.
    pub fn read_packets(&mut self, now: Mono) {
        let Some(tap) = &mut self.tap else { return };
        let complete = tap.drain(|packet| {
            if let Some(segment) = Segment::parse(packet.headers, packet.outgoing)
                && let Some(port) = self.ports.get_mut(&segment.port)
                && let Some(exchange) = port.exchanges.follow(packet.at, &segment)
            {
                port.pairing.add(exchange);
            }
        });
        if !complete {
            // A request whose reply was lost would seem to be still waiting.
            self.ports.values_mut().for_each(|port| port.exchanges = Exchanges::default());
            self.lost_packets = Some(now);
        }
    }

    /// Pairs the port's exchanges with its task's new `spans`.
    pub fn settle(&mut self, port: u16, spans: &Spans) -> PortReading {
        let Some(port) = self.ports.get_mut(&port) else { return PortReading::default() };
        let (now, wall) = clock::now_and_wall_nanos();
        let wall = Duration::from_nanos(wall);
        let spans = spans.take_times();
        port.workers.add(&spans);
        port.spans += spans.len();
        let requests = port.pairing.settle(wall, &spans).into_iter();
        let requests = requests.map(|request| (request.answered, request.took, false));
        port.timed.record(Clocks { now, wall, fleet: wall }, requests);
        let stuck_for = wall.saturating_sub(port.exchanges.stuck_since().unwrap_or(wall));
        PortReading {
            timed: port.timed.take(),
            stuck_for,
            likely_tail: port.review(now, wall),
            ..PortReading::default()
        }
    }
}
