//! Everything that is measured of one committed task.

use std::time::Duration;

use tailbound_controller::{ServiceReading, Waits};
use tailbound_isolation::{RunQueueCounter, TaskGroup};
use tailbound_model::{Mono, SpanKind, Target};
use tailbound_requests::{
    Clocks, Gaps, Limits, Meter, Records, Span, Traffic, reply_wait, run_queue_wait,
};
use tailbound_wire::{Caveat, Doubt};

use crate::{
    Watched,
    listing::Poller,
    meters::UseMeter,
    network::{Network, Port, PortSample},
    spans::Spans,
};

/// A task that uses this many cores, or sends this many bytes a second, is serving someone.
const BUSY: (f64, f64) = (0.05, 2e4);
/// A task that has answered nothing for this long, with requests overdue, is stuck.
const STUCK: Duration = Duration::from_secs(2);
/// The most ports that are timed although they are not declared.
const MAX_UNDECLARED: usize = 8;
/// A first span has had time to come once traffic has been seen at so many reviews.
const BLIND_REVIEWS: u8 = 3;

pub(crate) struct Service {
    /// None if it has no promise.
    pub targets: Vec<Target>,
    /// Its declared ports, unless its requests are of a kind that has none.
    declared: Vec<u16>,
    /// The ports that a task with a promise listens on in place of those.
    undeclared: Vec<u16>,
    /// Whether it has ever been seen to listen on one.
    pub has_listened: bool,
    /// Whether its queues must be sampled, since its ports do not time most of its requests.
    pub is_sampled: bool,
    pub queues: Port,
    pub meter: UseMeter,
    pub run_queue: RunQueueCounter,
    pub requests: Meter,
    /// Its use of CPU and of the link, over about a second.
    used: (f64, f64),
    /// As its latest records gave it.
    pub settled: Mono,
    gaps: Gaps,
    stuck: Option<(Mono, Mono)>,
    /// Whether samples have lately found data at its ports.
    pub is_active: bool,
    /// At how many reviews they have, with no packets to read and no spans.
    blind_reviews: u8,
}

impl Service {
    /// `earlier` is the same task's, from before its process started again.
    pub fn new(now: Mono, watched: &Watched, earlier: Option<Self>) -> Self {
        let template = &watched.template;
        let targets: Vec<_> =
            template.promise.iter().flat_map(|promise| promise.targets.clone()).collect();
        let serves = template.spans.kinds.contains(&SpanKind::Server);
        let declared = if serves { watched.ports.clone() } else { Vec::new() };
        match earlier.filter(|earlier| earlier.targets == targets) {
            Some(earlier) => Self { declared, meter: UseMeter::default(), ..earlier },
            None => Self {
                requests: Meter::new(&targets, template.measure),
                targets,
                declared,
                undeclared: Vec::new(),
                has_listened: false,
                is_sampled: true,
                queues: Port::default(),
                meter: UseMeter::default(),
                run_queue: RunQueueCounter::default(),
                used: (0.0, 0.0),
                settled: now,
                gaps: Gaps::default(),
                stuck: None,
                is_active: false,
                blind_reviews: 0,
            },
        }
    }

    /// When a request has missed some target, and when all.
    pub fn limits(&self) -> Limits {
        Limits::of(&self.targets)
    }

    /// The ports at which its requests are timed.
    pub fn ports(&self) -> Vec<u16> {
        [&self.declared[..], &self.undeclared].concat()
    }

    /// Whether it has a promise for requests at its declared ports, and has never been seen to open one.
    pub fn is_closed(&self) -> bool {
        let has_opened = self.has_listened && self.undeclared.is_empty();
        !has_opened && !self.declared.is_empty() && !self.targets.is_empty()
    }

    /// Takes the ports that it alone listens on, and says whether that changes those that are timed.
    /// Spans alone would leave out the queue in front of a port that nobody declared.
    pub fn listens_on(&mut self, mut ports: Vec<u16>) -> bool {
        let is_declared = self.has_listened && self.undeclared.is_empty();
        if is_declared || ports.is_empty() || self.declared.is_empty() || self.targets.is_empty() {
            return false;
        }
        self.has_listened = true;
        let stray = !ports.iter().any(|port| self.declared.contains(port));
        ports.truncate(if stray { MAX_UNDECLARED } else { 0 });
        std::mem::replace(&mut self.undeclared, ports) != self.undeclared
    }

    pub fn is_busy(&self) -> bool {
        self.used.0 >= BUSY.0 || self.used.1 >= BUSY.1
    }

    /// Makes its records of this tick.
    pub fn settle(&mut self, clocks: Clocks, traffic: Option<Traffic>, spans: &Spans) -> Records {
        self.gaps.follow(clocks.now, traffic.as_ref());
        if traffic.as_ref().is_some_and(|traffic| traffic.stuck) {
            let first = self.stuck.filter(|(_, last)| clocks.now.since(*last) < STUCK);
            self.stuck = Some((first.map_or(clocks.now, |(first, _)| first), clocks.now));
        }
        self.requests.listens |= self.has_listened;
        let records = self.count(spans, |meter, spans| meter.settle(clocks, traffic, spans));
        self.settled = records.settled;
        records
    }

    /// Makes records of all that waits.
    pub fn flush(&mut self, clocks: Clocks, traffic: Option<Traffic>, spans: &Spans) -> Records {
        self.count(spans, |meter, spans| meter.finish(clocks, traffic, spans))
    }

    fn count(
        &mut self,
        spans: &Spans,
        how: impl FnOnce(&mut Meter, &[Span]) -> Records,
    ) -> Records {
        let taken = spans.take();
        self.requests.routes.learn(&spans.patterns().routes);
        let records = how(&mut self.requests, &taken);
        spans.task.note(&records.routes);
        records
    }

    /// Its use and its queues. `sent` is what its watched ports have sent.
    pub fn read(
        &mut self,
        group: &TaskGroup,
        (network, listing, link_wait): (&mut Network, Option<&Poller>, Duration),
        sent: Option<u64>,
        elapsed: Duration,
    ) -> ServiceReading {
        let limit = sent.is_none().then(|| self.limits().loosest);
        let sampled = sent.is_none() || self.requests.is_by_spans();
        self.is_sampled = sampled;
        let sample = match sampled || !link_wait.is_zero() {
            true => self.queues.sample(network, &self.ports(), listing, limit),
            false => PortSample::default(),
        };
        self.requests.sampled_overdue(sample.overdue);
        self.is_active = sample.active;
        let ready = self.run_queue.take();
        let waits = Waits {
            socket: sample.wait,
            run_queue: run_queue_wait(ready.waited, ready.waits),
            link: reply_wait(link_wait, sample.reply),
        };
        let used = self.meter.take(group.cpu_time(), sent.unwrap_or(sample.sent), elapsed);
        let blend = |old: f64, new: f64| old + (new - old) * elapsed.as_secs_f64().min(1.0);
        self.used = (blend(self.used.0, used.cpu), blend(self.used.1, used.network));
        ServiceReading { used, waits, sampled, ..ServiceReading::default() }
    }

    /// What may be wrong with its records, once a second. It `is_blind` with neither packets nor spans.
    pub fn review(&mut self, clocks: Clocks, is_blind: bool) -> (Option<Doubt>, Vec<Caveat>) {
        let (doubt, mut caveats) = self.requests.review(clocks.now);
        caveats.extend(self.undeclared.first().copied().map(Caveat::Undeclared));
        self.blind_reviews =
            if is_blind { self.blind_reviews.saturating_add(self.is_active.into()) } else { 0 };
        let doubt = (self.blind_reviews >= BLIND_REVIEWS).then_some(Doubt::NoPackets).or(doubt);
        let lost =
            self.has_listened && !self.requests.is_by_spans() && self.gaps.are_recent(clocks.now);
        let stuck = self.stuck.is_some_and(|(first, last)| {
            last.since(first) >= STUCK && clocks.now.since(last) < STUCK
        });
        let own = stuck.then_some(Doubt::Unanswered).or(lost.then_some(Doubt::LostPackets));
        (own.or(doubt), caveats)
    }
}
