//! Timing guaranteed tasks' requests from the packets at their ports.

use std::{
    collections::BTreeMap,
    thread::{self, JoinHandle},
    time::Duration,
};

use tailbound_controller::PortReading;
use tailbound_isolation::{Result, Tap};
use tailbound_model::{Mono, Promise};
use tailbound_requests::{Clocks, Exchanges, Intake, Paired, Pairing, Segment, Workers};
use tailbound_transport::clock;

use crate::spans::Spans;

const REVIEW_EVERY: Duration = Duration::from_secs(1);
/// Requests may be sharing connections if one in this many comes before the last has been answered.
const SHARED_ONE_IN: usize = 10;
/// The exchanges of one second that may have no span.
const HEALTH_CHECKS: usize = 2;
/// After packets were lost, the sockets are sampled as well for this long.
const DISTRUST: Duration = Duration::from_secs(5);

struct Port {
    exchanges: Exchanges,
    pairing: Pairing,
    timed: Intake,
    workers: Workers,
    /// When it was last reviewed, and the spans and exchanges since.
    reviewed: Mono,
    spans: usize,
    answers: usize,
}

impl Port {
    /// Does what is needed only once a second. Returns [`PortReading::likely_tail`].
    fn review(&mut self, now: Mono, wall: Duration) -> Option<Duration> {
        if now.since(self.reviewed) < REVIEW_EVERY {
            return None;
        }
        self.reviewed = now;
        self.exchanges.sweep(wall);
        let (spans, answers) = (std::mem::take(&mut self.spans), std::mem::take(&mut self.answers));
        // A request in two packets overlaps too, but each has an exchange of its own.
        let one_each = spans.abs_diff(answers) <= HEALTH_CHECKS + spans / SHARED_ONE_IN;
        let shared = self.exchanges.take_overlaps() > spans / SHARED_ONE_IN && !one_each;
        shared.then(|| self.workers.likely_tail(wall))?
    }
}

/// Every packet on the machine passes a tap's filter, so there is one only while a task listens.
/// Opening and closing it wait for every CPU, which the control thread must not do.
#[derive(Default)]
enum Source {
    #[default]
    Closed,
    Opening(JoinHandle<Result<Tap>>),
    Open(Tap),
    Refused,
}

impl Source {
    fn refused(error: impl std::fmt::Display) -> Self {
        tracing::warn!(%error, "time outside spans is sampled, and not timed for each request");
        Self::Refused
    }

    /// Its next state, on the way to watching `ports`.
    fn towards(self, ports: &[u16]) -> Self {
        let aside = thread::Builder::new().name("tap".into());
        match self {
            Self::Closed if !ports.is_empty() => {
                aside.spawn(Tap::open).map_or_else(Self::refused, Self::Opening)
            }
            Self::Opening(opening) if opening.is_finished() => match opening.join() {
                Ok(opened) => {
                    opened.map_or_else(Self::refused, |tap| Self::Open(tap).towards(ports))
                }
                Err(panic) => std::panic::resume_unwind(panic),
            },
            Self::Open(tap) if ports.is_empty() => {
                let _else_closed_here = aside.spawn(move || drop(tap));
                Self::Closed
            }
            Self::Open(tap) => tap.watch(ports).map_or_else(Self::refused, |()| Self::Open(tap)),
            unchanged => unchanged,
        }
    }
}

#[derive(Default)]
pub(crate) struct Timing {
    source: Source,
    ports: BTreeMap<u16, Port>,
    lost_packets: Option<Mono>,
}

impl Timing {
    /// Starts timing a port that its task listens on, if that is allowed.
    pub fn watch(&mut self, port: u16, promise: &Promise) {
        if self.ports.contains_key(&port) {
            return;
        }
        let watched = Port {
            exchanges: Exchanges::default(),
            pairing: Pairing::new(promise.loosest()),
            timed: Intake::new(promise.targets.clone()),
            workers: Workers::default(),
            reviewed: Mono(0),
            spans: 0,
            answers: 0,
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
        self.source = std::mem::take(&mut self.source).towards(&ports);
    }

    /// Whether every request at the port is seen.
    pub fn covers(&self, now: Mono, port: u16) -> bool {
        matches!(self.source, Source::Open(_))
            && self.ports.get(&port).is_some_and(|port| !port.exchanges.is_full())
            && self.lost_packets.is_none_or(|at| now.since(at) > DISTRUST)
    }

    /// Follows the packets since the last tick.
    pub fn read_packets(&mut self, now: Mono) {
        if matches!(self.source, Source::Opening(_)) {
            self.set_filter();
        }
        let Source::Open(tap) = &mut self.source else { return };
        let complete = tap.drain(|packet| {
            if let Some(segment) = Segment::parse(packet.headers, packet.outgoing)
                && let Some(port) = self.ports.get_mut(&segment.port)
                && let Some(exchange) = port.exchanges.follow(packet.at, &segment)
            {
                port.pairing.add(exchange);
                port.answers += 1;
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
        let (Source::Open(_), Some(port)) = (&self.source, self.ports.get_mut(&port)) else {
            return PortReading::default();
        };
        let (now, wall) = clock::now_and_wall_nanos();
        let wall = Duration::from_nanos(wall);
        let spans = spans.take_times();
        port.workers.add(&spans);
        port.spans += spans.len();
        port.exchanges.stalls.take_new().into_iter().for_each(|it| port.pairing.defer(it));
        let Paired { requests, suspects, stalls_in_doubt } = port.pairing.settle(wall, &spans);
        let stalls = port.exchanges.stalls.settle(wall, &requests);
        let requests = requests.iter().map(|request| (request.answered, request.took, false));
        port.timed.record(Clocks { now, wall, fleet: wall }, requests);
        let stuck_for = wall.saturating_sub(port.exchanges.stuck_since().unwrap_or(wall));
        PortReading {
            timed: port.timed.take(),
            suspects,
            stalls,
            stalls_in_doubt,
            stuck_for,
            likely_tail: port.review(now, wall),
            ..PortReading::default()
        }
    }
}
