//! Following the connections at one task's ports, to find each request and its answer.
//!
//! A request runs from its last byte in to its reply's last byte out, plus what the service took to
//! accept its connection. `stream` puts packets in order, `crate::protocol` finds the requests in
//! them, and `asks` keeps those that wait. Each gets a least and a greatest duration, or is unknown.

mod ask;
mod asks;
mod connection;
mod copying;
mod endings;
mod flow;
mod half_closers;
mod legacy;
mod order;
mod segment;
mod stream;

use std::{
    collections::{BTreeSet, HashMap},
    net::{IpAddr, SocketAddr},
    sync::Arc,
    time::Duration,
};

pub(crate) use ask::{Ask, End, Expects, Hold};
pub(crate) use asks::Talk;
use connection::Connection;
use copying::Copying;
pub(crate) use copying::START;
pub(crate) use flow::LEAST_PAUSE;
use half_closers::HalfClosers;
pub use legacy::Legacy;
pub use segment::{CHECK_HOP_LIMIT, Segment};
pub(crate) use stream::Data;
use tailbound_model::{Mono, Target, WINDOW};

use crate::{
    Patterns,
    protocol::{Cancels, Channel, OneWay, Tickets},
};

/// Past this many at one task's ports, new connections are not followed.
const MAX_CONNECTIONS: usize = 1 << 17;
/// The most exchanges that wait to be taken, which is seconds of a busy task's.
const MAX_EXCHANGES: usize = 1 << 19;
/// The most that are told of as overdue at once.
const MAX_OVERDUE: usize = 1 << 16;
const SWEEP_EVERY: Duration = Duration::from_secs(1);
/// While a task answers nothing and gets nothing new, so many of its overdue requests are told of
/// again, this often. Its clients may be waiting for their connections, and windows must still be bad.
const STUCK: Duration = Duration::from_millis(400);
const REMINDERS: usize = 4;
const _: () = assert!(2 * STUCK.as_nanos() < WINDOW.as_nanos());

/// How a request ended.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Outcome {
    /// With a reply that was not seen to be an error.
    #[default]
    Answered,
    /// With an error, a refusal or a reset.
    Failed,
    /// Its client gave up after the target, or Tailbound did.
    Unanswered,
    /// Its client left within the target, and no answer was seen in time. So it is unknown.
    Left,
    /// It is a router's copy, which that router has cancelled or has no use for. The router counts its request.
    Withdrawn,
}

impl Outcome {
    /// Whether its request can be judged by it.
    pub(crate) fn is_known(self) -> bool {
        !matches!(self, Self::Left | Self::Withdrawn)
    }
}

/// How much of an exchange could be seen.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Sight {
    /// Its start, end and outcome.
    #[default]
    Plain,
    /// Only its start and end.
    Opaque,
    /// It shared an opaque connection, so it may be no request or several, and may have taken longer.
    Shared,
}

/// A request and its answer, as its port saw them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Exchange {
    /// When its first byte came in. A handler may start from then on.
    pub opened: Mono,
    /// When it ended.
    pub answered: Mono,
    /// The least time for which this host kept its client waiting.
    pub took: Duration,
    /// The greatest. It is [`Duration::MAX`] if it may not have had a good answer at all.
    pub longest: Duration,
    /// The most that this host may have held it up before its clock started.
    pub before: Duration,
    /// How it ended.
    pub outcome: Outcome,
    /// How much was seen.
    pub sight: Sight,
    /// Whether the job's filter may leave it out by a name that the port cannot see.
    pub unfiltered: bool,
    /// Whether its client is on this machine.
    pub is_local: bool,
    /// Whether its reply paused for the client's acknowledgement.
    pub nagle: bool,
    /// Whether its connection had been answered quickly many times before, as a pool's is.
    pub regular: bool,
    /// Whether it ended in its connection's handshake, before the service could have had it.
    pub in_handshake: bool,
    /// Its age when it was last told of as overdue, or zero.
    pub told: Duration,
    /// What it asked for.
    pub route: crate::RouteId,
}

/// What has happened at a task's ports since it was last asked.
#[derive(Clone, Debug, Default)]
pub struct Traffic {
    /// The requests that have ended, nearly in order.
    pub exchanges: Vec<Exchange>,
    /// How many more there were, of which it could not be seen whether they were good, late or failed.
    pub unknown: u64,
    /// How many that were given as good have since failed, as a stream can.
    pub belated_failures: u64,
    /// How many unreadable replies went on after they were taken to be over, and so may have been late.
    pub resumed: u64,
    /// How many of the agent's own checks have ended.
    pub checks: u64,
    /// How many of those got no good answer.
    pub failed_checks: u64,
    /// Those newly found waiting past the tightest or the loosest target, with their ages so far.
    pub overdue: Vec<Exchange>,
    /// Whether requests wait past every target and none is being answered.
    pub stuck: bool,
    /// The bytes of replies.
    pub sent: u64,
    /// Every request that ended before this has been given.
    pub settled: Mono,
    /// When the oldest request that still waits came in.
    pub oldest_waiting: Option<Mono>,
    /// How many requests have come and not been given.
    pub open: u64,
    /// How many have been told of as overdue and still wait, if only to be accepted.
    pub still_overdue: u64,
    /// How many others wait, though their clients may have left or a target has passed.
    pub still_unsure: u64,
    /// How many connections waited for an answer at that moment.
    pub served: usize,
    /// The client's and the service's end of those that come from this machine.
    pub served_locally: Vec<(SocketAddr, SocketAddr)>,
    /// The longest that any of the kernel's threads for receiving has waited for a CPU meanwhile.
    pub receiving_wait: Duration,
    /// Whether anything has listened on the ports.
    pub listens: bool,
    /// No request has been missed since this.
    pub whole_since: Mono,
    /// The last moment at which the agent had yet to begin reading packets.
    pub untapped: Mono,
}

/// The least and the most that a task's targets allow a request.
#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// Past this it has missed a target.
    pub tightest: Duration,
    /// Past this it has missed them all.
    pub loosest: Duration,
}

impl Limits {
    /// What a task with no targets is taken to allow, to tell a client that gave up from one that left.
    const UNPROMISED: Duration = Duration::from_secs(1);

    /// Those of a task with these `targets`, which may be none.
    pub fn of(targets: &[Target]) -> Self {
        let latencies = || targets.iter().map(|target| target.latency);
        Self {
            tightest: latencies().min().unwrap_or(Self::UNPROMISED),
            loosest: latencies().max().unwrap_or(Self::UNPROMISED),
        }
    }
}

/// What all of a task's connections write to and learn from.
#[derive(Debug)]
pub(crate) struct Shared {
    /// A request that takes longer than this has missed every target.
    pub limit: Duration,
    /// One that takes longer than this has missed some target, so its client may give up on it.
    pub tightest: Duration,
    patterns: Arc<Patterns>,
    traffic: Traffic,
    last_answer: Mono,
    last_alert: Mono,
    /// Overdue requests that could be told of again.
    reminders: Vec<Exchange>,
    has_listened: bool,
    /// When clients were first told of it.
    published: Option<Mono>,
    /// Whether only the client's side of some connection has been seen.
    has_one_sided: bool,
    half_closers: HalfClosers,
    /// The unit of the service's windows in the latest handshake.
    scale: Option<u8>,
    /// The memory that its connections hold.
    weight: usize,
    pub copying: Copying,
    pub cancels: Cancels,
    pub one_way: OneWay,
    pub tickets: Tickets,
}

impl Shared {
    fn emit(&mut self, exchange: Exchange) {
        if self.traffic.exchanges.len() < MAX_EXCHANGES {
            self.traffic.exchanges.push(exchange);
        } else {
            self.traffic.unknown += 1;
        }
    }

    /// Whether the job's filter names any request.
    pub fn has_filter(&self) -> bool {
        !self.patterns.is_empty()
    }

    fn alert(&mut self, overdue: Exchange) {
        let (list, most, told) = match overdue.told > self.limit {
            false => (&mut self.traffic.overdue, MAX_OVERDUE, overdue.told),
            true => (&mut self.reminders, REMINDERS, Duration::ZERO),
        };
        if list.len() < most {
            list.push(Exchange { told, longest: Duration::MAX, ..overdue });
        }
    }
}

/// The client's end and the service's port.
type Key = (SocketAddr, u16);
/// With the service's address too, since a client may call two addresses of a host from one port.
type Ends = (Key, IpAddr);

/// The connections at one task's ports.
#[derive(Debug)]
pub struct Ports {
    connections: HashMap<Ends, Connection>,
    /// The service's addresses among them.
    addresses: BTreeSet<IpAddr>,
    /// Those that may have requests.
    busy: Vec<Ends>,
    /// The ports at which a protocol has been recognised.
    readable: Vec<u16>,
    /// What the last agent knew of connections that have not spoken since.
    inherited: HashMap<Key, Channel>,
    /// Those that always had several requests in flight before a gap, and have not spoken since.
    deep: BTreeSet<Key>,
    shared: Shared,
    swept: Mono,
}

impl Ports {
    /// For a task whose targets have these `limits`.
    pub fn new(limits: Limits, patterns: Arc<Patterns>) -> Self {
        let shared = Shared {
            limit: limits.loosest,
            tightest: limits.tightest,
            patterns,
            traffic: Traffic::default(),
            last_answer: Mono(0),
            last_alert: Mono(0),
            reminders: Vec::new(),
            has_listened: false,
            published: None,
            has_one_sided: false,
            half_closers: HalfClosers::default(),
            scale: None,
            weight: 0,
            copying: Copying::default(),
            cancels: Cancels::default(),
            one_way: OneWay::default(),
            tickets: Tickets::default(),
        };
        Self {
            connections: HashMap::new(),
            addresses: BTreeSet::new(),
            busy: Vec::new(),
            readable: Vec::new(),
            inherited: HashMap::new(),
            deep: BTreeSet::new(),
            shared,
            swept: Mono(0),
        }
    }

    /// Takes a changed promise or filter.
    pub fn renew(&mut self, limits: Limits, patterns: Arc<Patterns>) {
        (self.shared.tightest, self.shared.limit) = (limits.tightest, limits.loosest);
        self.shared.patterns = patterns;
    }

    /// Notes that clients are being sent to the task, whether or not it listens.
    pub fn publish(&mut self, now: Mono) {
        self.shared.published.get_or_insert(now);
    }

    /// Takes the next packet at any of the ports.
    pub fn follow(&mut self, at: Mono, segment: &Segment<'_>) {
        let key = (segment.client, segment.service.port());
        let mut ends = (key, segment.service.ip());
        // Address translation gives a reply the address that its client called.
        if segment.outgoing
            && !self.addresses.iter().eq([&ends.1])
            && !self.connections.contains_key(&ends)
        {
            ends = self.at_any_address(key).unwrap_or(ends);
        }
        self.shared.copying.count(segment.data.seen.len());
        let starts = !segment.outgoing && (segment.opens || segment.data.length > 0);
        let connection = if starts && self.connections.len() < MAX_CONNECTIONS {
            self.connections.entry(ends).or_insert_with(|| {
                self.addresses.insert(ends.1);
                let mut connection = Connection::new(segment, &self.shared);
                self.inherited.remove(&key).into_iter().for_each(|it| connection.inherit(it));
                (self.deep.remove(&key) && !segment.opens).then(|| connection.was_deep());
                connection
            })
        } else if let Some(connection) = self.connections.get_mut(&ends) {
            connection
        } else {
            if starts {
                self.shared.traffic.whole_since = at;
            }
            return;
        };
        let is_readable = self.readable.contains(&key.1);
        connection.follow(at, segment, is_readable, &mut self.shared);
        if !is_readable && connection.is_read() {
            self.readable.push(key.1);
        }
        if connection.has_requests() && !std::mem::replace(&mut connection.listed, true) {
            self.busy.push(ends);
        }
    }

    /// An open connection goes before a closed one.
    fn at_any_address(&self, key: Key) -> Option<Ends> {
        let all =
            self.addresses.iter().filter_map(|&it| self.connections.get_key_value(&(key, it)));
        all.min_by_key(|(_, connection)| connection.is_closed()).map(|(ends, _)| *ends)
    }

    /// Some packets up to `at` were not seen. A request whose reply was lost would seem to be waiting,
    /// so all are forgotten.
    pub fn lose_packets(&mut self, at: Mono) {
        self.deep = self.deep_keys().collect();
        self.connections.retain(|_, connection| connection.survives_loss(&mut self.shared));
        self.shared.weight = self.connections.values().map(|connection| connection.weight).sum();
        self.shared.copying.overflowed(at);
        self.busy.clear();
        self.shared.traffic.whole_since = at.max(self.shared.traffic.whole_since);
    }

    /// Whether a connection is not followed, although it `received` data when no packet was being lost.
    pub fn has_missed(&self, client: SocketAddr, port: u16, received: Mono) -> bool {
        received > self.shared.traffic.whole_since
            && !self.is_crowded()
            && self.at_any_address((client, port)).is_none()
    }

    /// Whether idle connections soon make way.
    fn is_crowded(&self) -> bool {
        self.connections.len() > MAX_CONNECTIONS / 4 * 3
    }

    /// So many requests came by a way that was not watched.
    pub fn miss(&mut self, requests: u64) {
        self.shared.traffic.unknown += requests;
    }

    /// Whether its packets should be copied whole, and not just their starts.
    pub fn wants_whole_packets(&self) -> bool {
        self.shared.copying.is_whole()
    }

    /// The bytes that it holds for requests that have not ended.
    pub fn held_bytes(&self) -> usize {
        self.shared.weight
    }

    /// Takes what has happened for the last time, with the replies that may be over.
    pub fn take_last(&mut self, now: Mono) -> Traffic {
        self.connections.values_mut().for_each(|it| it.finish_replies(now, &mut self.shared));
        self.take(now)
    }

    /// Takes what has happened, given that every packet up to `now` has been followed.
    pub fn take(&mut self, now: Mono) -> Traffic {
        let (crowded, shared) = (self.is_crowded(), &mut self.shared);
        shared.traffic.settled = now;
        shared.copying.tick(now);
        let silent = now.since(shared.last_answer) >= STUCK.max(shared.limit);
        self.busy.retain(|ends @ ((client, _), _)| {
            self.connections.get_mut(ends).is_some_and(|connection| {
                connection.review(now, *client, shared);
                connection.listed = connection.has_requests();
                connection.listed
            })
        });
        let reminders = std::mem::take(&mut shared.reminders);
        let (limit, overdue) = (shared.limit, &mut shared.traffic.overdue);
        let misses_all = |overdue: &[Exchange]| overdue.iter().any(|it| it.took > limit);
        if silent && !misses_all(overdue) && now.since(shared.last_alert) >= STUCK {
            overdue.extend(reminders);
        }
        if misses_all(overdue) {
            shared.last_alert = now;
            shared.traffic.stuck = silent && overdue.iter().any(|it| !it.unfiltered);
        }
        if now.since(self.swept) >= SWEEP_EVERY {
            let over =
                self.connections.extract_if(|_, connection| connection.is_over(now, crowded));
            shared.weight -= over.map(|(_, connection)| connection.weight).sum::<usize>();
            self.addresses.clear();
            self.addresses.extend(self.connections.keys().map(|(_, address)| address));
            self.swept = now;
        }
        let next = Traffic { whole_since: shared.traffic.whole_since, ..Traffic::default() };
        let traffic = std::mem::replace(&mut shared.traffic, next);
        Traffic { listens: shared.has_listened, ..traffic }
    }
}
