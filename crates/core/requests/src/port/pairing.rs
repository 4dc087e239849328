//! Telling which exchanges at a port were requests that the promise covers.
//!
//! Health checks, long polls, handshakes and a websocket's messages are exchanges too, but only a
//! request has a span. So each exchange must claim a span that started during it. The timely ones
//! claim first, and a late one counts only if a span is left over. While every span has a timely
//! exchange, nothing is late, whatever else the port carries.
//!
//! A span may also lack an exchange, and a long poll would then claim it. So late requests are
//! certain only while they account for nearly all that is left over on both sides. That can
//! happen by chance, so a long wait is never certain if later requests were answered meanwhile:
//! a busy CPU, a full link or a shared queue would have held those up too.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use super::Exchange;

/// How far a span's start may be off. Some SDKs read the wall clock in whole milliseconds.
const SKEW: Duration = Duration::from_micros(1500);
/// By this long after an exchange, its span has usually been exported.
const EXPORTED: Duration = Duration::from_millis(250);
/// By this long after a span's end, a timely exchange has had its chance to claim it.
const LEFT_OVER: Duration = Duration::from_millis(300);
/// Among many requests at once, the span that is left over is a later one than the late request's own.
const DRIFT: Duration = Duration::from_secs(1);
/// Likewise for a reply that stalled, whose span started at once and is not displaced by a queue.
const STALLED_DRIFT: Duration = Duration::from_millis(50);
/// How long an exchange waits for a span, and a span for a reply that is behind a full link.
const PATIENCE: Duration = Duration::from_millis(2500);
/// Threads take turns, and a backlog drains in any order. So a request has overtaken another only
/// if it came this much later, and was answered this much sooner.
const OVERTAKING: Duration = Duration::from_millis(125);
/// One timely request is remembered in each stretch of this length.
const SAMPLE_EVERY: Duration = Duration::from_millis(10);
/// The most spans, and the most exchanges of each kind, that wait. The oldest make way.
const MAX_WAITING: usize = 1 << 15;

/// Unless this share of spans have an exchange, they are not of requests that can be told apart at
/// the port: they share connections, come from elsewhere, or are made up.
const LEAST_PAIRED: f64 = 0.8;
/// What one call leaves of the earlier counts. At ten calls a second they fade over about 5 s.
const FADE: f64 = 0.98;

/// Fading counts of the exchanges or spans that were paired, and of all of them.
#[derive(Debug, Default)]
struct Share {
    paired: f64,
    all: f64,
}

impl Share {
    /// Adds one tick's counts, and says whether enough are paired.
    fn is_enough_with(&mut self, paired: usize, all: usize) -> bool {
        self.add(paired, all);
        self.paired >= LEAST_PAIRED * self.all
    }

    fn add(&mut self, paired: usize, all: usize) {
        self.paired = self.paired * FADE + paired as f64;
        self.all = self.all * FADE + all as f64;
    }
}

/// What one tick's pairing found.
#[derive(Debug, Default)]
pub struct Paired {
    /// The exchanges that proved to be requests.
    pub requests: Vec<Exchange>,
    /// How many late ones found a span that may not have been theirs.
    pub suspects: u64,
    /// Whether the same goes for the replies that have lately stalled.
    pub stalls_in_doubt: bool,
}

/// One task's spans and exchanges that have yet to be paired.
#[derive(Debug)]
pub struct Pairing {
    /// An exchange that takes longer than this is late.
    limit: Duration,
    /// The end of each span, by its start and a serial number.
    spans: BTreeMap<(Duration, u32), Duration>,
    serial: u32,
    /// In order of their answers: those not tried yet, timely ones that found no span, and late ones.
    fresh: VecDeque<Exchange>,
    unpaired: VecDeque<Exchange>,
    late: VecDeque<Exchange>,
    /// Those that began on time and then stalled. They claim after the timely and before the late.
    stalled: VecDeque<Exchange>,
    /// Some of the latest timely requests, in order of their answers.
    served: VecDeque<Exchange>,
    /// The timely requests among all.
    punctual: Share,
    /// The exchanges since the last tick.
    added: usize,
    /// The most that could be paired, which is known at once, and what was, which takes seconds.
    possible: Share,
    achieved: Share,
    /// The late exchanges that found a span, among all that the timely ones left over.
    explained: Share,
    /// The same for the stalled ones.
    stalls_explained: Share,
    /// When spans first came. Until some could have been given up on, that share means nothing.
    first_span: Option<Duration>,
}

impl Pairing {
    /// `limit` is the loosest of the task's targets.
    pub fn new(limit: Duration) -> Self {
        Self {
            limit,
            spans: BTreeMap::new(),
            serial: 0,
            fresh: VecDeque::new(),
            unpaired: VecDeque::new(),
            late: VecDeque::new(),
            stalled: VecDeque::new(),
            served: VecDeque::new(),
            punctual: Share::default(),
            added: 0,
            possible: Share::default(),
            achieved: Share::default(),
            explained: Share::default(),
            stalls_explained: Share::default(),
            first_span: None,
        }
    }

    /// Takes an exchange that has just ended.
    pub fn add(&mut self, exchange: Exchange) {
        self.added += 1;
        let queue = if exchange.took > self.limit { &mut self.late } else { &mut self.fresh };
        push_bounded(queue, exchange);
    }

    /// Takes an exchange that was added as timely, and whose reply has since stalled.
    pub fn defer(&mut self, exchange: Exchange) {
        // Packets from several CPUs are not quite in order, so this is no binary search.
        if let Some(place) = self.fresh.iter().rposition(|fresh| *fresh == exchange) {
            self.fresh.remove(place);
            push_bounded(&mut self.stalled, exchange);
        }
    }

    /// Takes the start and end of each span that has arrived since the last call, which should be a
    /// tick ago.
    pub fn settle(&mut self, now: Duration, spans: &[(Duration, Duration)]) -> Paired {
        let possible = self.possible.is_enough_with(std::mem::take(&mut self.added), spans.len());
        for &(start, end) in spans.iter().filter(|_| possible) {
            self.serial = self.serial.wrapping_add(1);
            self.spans.insert((start, self.serial), end);
        }
        let (unclaimed, unfounded, unfounded_stalls) = self.expire(now);

        let mut requests = Vec::new();
        let earliest = spans.iter().map(|&(start, _)| start).min().unwrap_or(Duration::MAX);
        let hopeless = self.unpaired.partition_point(|old| old.answered + SKEW < earliest);
        let due = self.fresh.partition_point(|fresh| fresh.answered + EXPORTED <= now);
        for exchange in self.unpaired.split_off(hopeless).into_iter().chain(self.fresh.drain(..due))
        {
            if claim(&mut self.spans, &exchange, SKEW, Duration::MAX) {
                requests.push(exchange);
            } else {
                push_bounded(&mut self.unpaired, exchange);
            }
        }
        let stalled = claim_left_over(&mut self.spans, &mut self.stalled, STALLED_DRIFT, now);
        let left_over = stalled.len() + unclaimed + unfounded_stalls;
        let stalls_in_doubt = !self.stalls_explained.is_enough_with(stalled.len(), left_over);
        requests.extend(stalled);
        let timely = requests.len();
        self.remember(&requests);
        requests.extend(claim_left_over(&mut self.spans, &mut self.late, DRIFT, now));
        let late = requests.len() - timely;
        self.punctual.add(timely, requests.len());
        self.first_span = self.first_span.or((!spans.is_empty()).then_some(now));
        let seasoned = self.first_span.is_some_and(|at| now.abs_diff(at) > 2 * PATIENCE + DRIFT);
        let counted = if seasoned { late } else { 0 };
        let certain =
            self.explained.is_enough_with(counted, counted + unclaimed + unfounded) && seasoned;
        if !self.achieved.is_enough_with(requests.len(), requests.len() + unclaimed) {
            return Paired { stalls_in_doubt, ..Paired::default() };
        }
        let suspects = requests.extract_if(timely.., |late| !certain || self.was_overtaken(late));
        let suspects = suspects.count() as u64;
        Paired { requests, suspects, stalls_in_doubt }
    }

    fn remember(&mut self, timely: &[Exchange]) {
        for request in timely {
            if self
                .served
                .back()
                .is_none_or(|last| last.answered + SAMPLE_EVERY <= request.answered)
            {
                self.served.push_back(*request);
            }
        }
    }

    /// Whether requests that came long after `late` were answered long before it. Where most are late,
    /// the few timely ones may be health checks that took a span by chance.
    fn was_overtaken(&self, late: &Exchange) -> bool {
        let before =
            self.served.partition_point(|timely| timely.answered + OVERTAKING <= late.answered);
        let last = self.served.range(..before).next_back();
        2.0 * self.punctual.paired > self.punctual.all
            && last.is_some_and(|timely| timely.opened > late.opened + OVERTAKING)
    }

    /// Returns how many spans, late exchanges and stalled ones it gave up on. The wall clock may also
    /// have stepped back.
    fn expire(&mut self, now: Duration) -> (usize, usize, usize) {
        let held = (self.spans.len(), self.late.len(), self.stalled.len());
        for queue in [&mut self.fresh, &mut self.unpaired, &mut self.stalled, &mut self.late] {
            while queue.pop_front_if(|old| now.abs_diff(old.answered) > PATIENCE).is_some() {}
        }
        // The last ones are still wanted by a late exchange that is about to be given up on.
        while self.served.pop_front_if(|old| now.abs_diff(old.answered) > 2 * PATIENCE).is_some() {}
        while let Some((_, &end)) = self.spans.first_key_value()
            && (now.abs_diff(end) > PATIENCE || self.spans.len() > MAX_WAITING)
        {
            self.spans.pop_first();
        }
        (held.0 - self.spans.len(), held.1 - self.late.len(), held.2 - self.stalled.len())
    }
}

/// Takes the first span that started between the opening of `exchange` and `slack` after its answer,
/// if it had ended `by` then.
fn claim(
    spans: &mut BTreeMap<(Duration, u32), Duration>,
    exchange: &Exchange,
    slack: Duration,
    by: Duration,
) -> bool {
    let first = spans.range((exchange.opened.saturating_sub(SKEW), 0)..).next();
    let fits = first.filter(|((start, _), end)| *start <= exchange.answered + slack && **end <= by);
    fits.map(|(&key, _)| key).is_some_and(|key| spans.remove(&key).is_some())
}

/// Takes out those of `waiting` that find a span which no timely exchange has claimed.
fn claim_left_over(
    spans: &mut BTreeMap<(Duration, u32), Duration>,
    waiting: &mut VecDeque<Exchange>,
    drift: Duration,
    now: Duration,
) -> Vec<Exchange> {
    let mut found = Vec::new();
    waiting.retain(|exchange| {
        let claimed = exchange.answered + EXPORTED <= now
            && claim(spans, exchange, drift, now.saturating_sub(LEFT_OVER));
        found.extend(claimed.then_some(*exchange));
        !claimed
    });
    found
}

fn push_bounded(queue: &mut VecDeque<Exchange>, exchange: Exchange) {
    if queue.len() == MAX_WAITING {
        queue.pop_front();
    }
    queue.push_back(exchange);
}
