//! What a task's recent exchanges and spans say about how far its records can be trusted.

use std::time::Duration;

use tailbound_model::{Mono, Target};
use tailbound_wire::{Caveat, Doubt};

use super::{Role, Span, sizes::Sizes};
use crate::{Clocks, Exchange, Outcome, Sight, Traffic, Verdict, workers::Workers};

/// Counts fade over about this long.
const FADE: Duration = Duration::from_secs(4);
/// Those of unknown requests last longer, since a few in a thousand matter.
const SLOW_FADE: Duration = Duration::from_secs(15);
/// A task has stopped sending spans once requests have come for this long without any.
const SPAN_SILENCE: Duration = Duration::from_secs(10);
/// How long it is remembered that requests were known only by their spans, which may come late.
const SPAN_MEMORY: Duration = Duration::from_secs(60);
/// How long a doubt outlasts its sign, which comes and goes near the limit.
const LINGER: Duration = Duration::from_secs(10);
/// A task's first exchanges wait for their spans, as if this many had been paired.
const PRESUMED_PAIRS: f64 = 4.0;
/// With this many times as many requests in spans as at the port, the port carries only side traffic.
const DOMINANCE: f64 = 4.0;
/// A share of the requests that is too large to overlook.
const MANY: f64 = 0.05;
/// The health checks of a balancer or two, over the time that counts take to fade.
const HEALTH_CHECKS: f64 = 10.0;
/// The weight of each review in the lasting counts, and the requests by which those may be off.
const LASTING: f64 = 1.0 / 30.0;
const STRAYS: f64 = 2.0;
/// Samples catch about one in this many of the requests that are just late.
const CAUGHT_ONE_IN: f64 = 5.0;

/// Fading counts.
#[derive(Debug, Default)]
pub(super) struct Signs {
    /// Records from the port and from spans, and the late ones among each.
    at_port: f64,
    by_span: f64,
    late: f64,
    late_spans: f64,
    nagle: f64,
    /// Exchanges that found a span, and timely ones that did not.
    paired: f64,
    unpaired: f64,
    /// Served spans, and those that found no exchange.
    spans: f64,
    orphans: f64,
    /// All exchanges, the answered ones that could not be read, and those that shared a connection too.
    exchanges: f64,
    opaque: f64,
    shared: f64,
    pub sampled_overdue: f64,
    /// The requests that stayed unknown, and the others.
    unknown: f64,
    known: f64,

    /// The exchanges that could not be read and had no span, and all, as means over many reviews.
    lasting: (f64, f64),
    /// The share of its requests that may miss, if it has a promise.
    allowance: Option<f64>,
    /// Whether anything has come to its ports, and whether any request has.
    pub has_traffic: bool,
    pub has_requests: bool,
    faded: Mono,
    last_paired: Option<Mono>,
    last_span: Option<Mono>,
    last_by_span: Option<Mono>,
    /// When the first exchange came that no span has followed.
    unspanned_since: Option<Mono>,
    lingering: Option<(Mono, Doubt)>,
    workers: Workers,
    sizes: Sizes,
}

impl Signs {
    pub fn new(now: Mono, targets: &[Target]) -> Self {
        let allowance = targets.iter().map(|it| 1.0 - it.quantile.share()).reduce(f64::min);
        Self { faded: now, allowance, ..Self::default() }
    }

    pub fn begin(&mut self, Clocks { now, .. }: Clocks, traffic: &Traffic, spans: &[Span]) {
        let elapsed = now.since(std::mem::replace(&mut self.faded, now));
        let [left, slowly] = [FADE, SLOW_FADE].map(|fade| (-elapsed.div_duration_f64(fade)).exp());
        (self.unknown, self.known) = (self.unknown * slowly, self.known * slowly);
        let Self { at_port, by_span, late, late_spans, nagle, paired, unpaired, .. } = self;
        let records = [at_port, by_span, late, late_spans, nagle, paired, unpaired];
        let Self { spans: served, orphans, exchanges, opaque, shared, sampled_overdue, .. } = self;
        let others = [served, orphans, exchanges, opaque, shared, sampled_overdue];
        records.into_iter().chain(others).for_each(|count| *count *= left);

        for exchange in traffic.exchanges.iter().filter(|it| it.verdict != Verdict::Excluded) {
            self.has_requests = true;
            self.unspanned_since.get_or_insert(now);
            self.exchanges += 1.0;
            self.shared += f64::from(exchange.sight == Sight::Shared);
            self.opaque +=
                f64::from(exchange.sight == Sight::Opaque && exchange.outcome == Outcome::Answered);
        }
        self.has_requests |= !traffic.overdue.is_empty() || traffic.unknown > 0;
        self.has_traffic |= traffic.oldest_waiting.is_some() || !traffic.exchanges.is_empty();
        if !spans.is_empty() {
            (self.last_span, self.unspanned_since) = (Some(now), None);
        }
        if self.has_traffic {
            self.spans += spans.iter().filter(|span| span.role != Role::Other).count() as f64;
        }
        if self.shared >= 1.0 {
            self.workers.add(spans.iter().filter(|span| span.role == Role::Served).map(|span| {
                let end = Duration::from_nanos(span.end_unix_nanos);
                (end.saturating_sub(span.duration), end)
            }));
        }
    }

    pub fn has_had_spans(&self) -> bool {
        self.last_span.is_some()
    }

    /// Whether its requests still seem to have spans.
    pub fn has_spans(&self, now: Mono) -> bool {
        self.last_span.is_some()
            && self.unspanned_since.is_none_or(|at| now.since(at) < SPAN_SILENCE)
    }

    /// Whether an exchange may find a span at all.
    pub fn may_pair(&self, now: Mono) -> bool {
        self.has_spans(now) || self.spans_pair(now)
    }

    /// Whether most exchanges find their spans soon, so that it is worth waiting for them.
    pub fn spans_pair(&self, now: Mono) -> bool {
        let is_new = self.unspanned_since.is_none_or(|at| now.since(at) < FADE / 4);
        let presumed = self.has_spans(now) || is_new;
        presumed && self.paired + PRESUMED_PAIRS >= self.unpaired
    }

    /// Whether they do so well that an exchange with no span has evidently never had one.
    pub fn spans_pair_surely(&self, now: Mono) -> bool {
        self.last_paired.is_some_and(|at| now.since(at) < FADE / 2)
            && self.unpaired <= self.paired.min(HEALTH_CHECKS + MANY * self.paired)
            && self.orphans <= MANY * self.spans
    }

    pub fn needs_spans(&self, now: Mono) -> bool {
        self.last_by_span.is_some_and(|at| now.since(at) <= SPAN_MEMORY)
    }

    pub fn is_by_spans(&self) -> bool {
        self.by_span > DOMINANCE * (self.paired + self.unpaired).max(self.at_port)
    }

    pub fn count_paired(&mut self, now: Mono) {
        (self.paired, self.last_paired) = (self.paired + 1.0, Some(now));
    }

    pub fn count_unpaired(&mut self, exchanges: impl Iterator<Item = Exchange>, limit: Duration) {
        let is_plain =
            |it: &Exchange| it.verdict != Verdict::Excluded && it.outcome == Outcome::Answered;
        // Long polls say nothing of how well requests are traced, unless none are.
        let traced = self.paired >= 1.0;
        self.unpaired +=
            exchanges.filter(|it| is_plain(it) && !(traced && it.took > limit)).count() as f64;
    }

    pub fn count_unknown(&mut self, count: u64) {
        self.unknown += count as f64;
    }

    pub fn count_orphan(&mut self) {
        self.orphans += 1.0;
    }

    pub fn count_alone(&mut self, exchange: &Exchange) {
        if exchange.sight == Sight::Opaque && exchange.outcome == Outcome::Answered {
            self.sizes.add(exchange.bytes);
        }
    }

    pub fn count_record(&mut self, exchange: &Exchange, is_late: bool) {
        (self.at_port, self.known) = (self.at_port + 1.0, self.known + 1.0);
        self.late += f64::from(is_late);
        self.nagle += f64::from(is_late && exchange.nagle);
    }

    /// A backlog from `in_gaps` says nothing of whether the ports see its requests now.
    pub fn count_by_span(&mut self, now: Mono, (count, in_gaps): (usize, usize), late: usize) {
        self.by_span += count as f64;
        self.known += (count + in_gaps) as f64;
        self.late_spans += late as f64;
        // A stray span now and then is not worth waiting for an exporter.
        if in_gaps > 0 || (count > 0 && self.by_span > MANY * MANY * self.at_port) {
            self.last_by_span = Some(now);
        }
    }

    /// Whether `count` is more than chance, and many among the requests.
    fn is_many(&self, count: f64) -> bool {
        count >= 2.0 && count > MANY * (self.at_port + self.by_span)
    }

    /// Whether an exchange that has found no span is unlikely to have one that is only late.
    pub fn lacks_spans(&self, now: Mono) -> bool {
        !self.has_spans(now) || matches!(self.lingering, Some((_, Doubt::Untraced)))
    }

    /// Whether it sends no spans, and enough of its answers cannot be read to hide a breach. All these
    /// counts fade alike, so silence changes nothing.
    fn is_unread(&self, now: Mono) -> bool {
        let unread = self.opaque + self.shared;
        let is_no_stray = unread >= STRAYS || 2.0 * unread > self.exchanges;
        !self.has_spans(now)
            && is_no_stray
            && unread > (2.0 * self.spans).max(self.allowance.unwrap_or(MANY) * self.exchanges)
    }

    /// Whether many of the answers that cannot be read have no span, or for long enough to hide a breach.
    fn review_untraced(&mut self, has_spans: bool) -> bool {
        // Spans come a little after their exchanges, and may come in bursts.
        let (unpaired, behind) = (self.unpaired - self.orphans, self.exchanges - self.spans);
        let untraced = if has_spans { self.opaque.min(unpaired) } else { 0.0 };
        let (lacking, all) = &mut self.lasting;
        *lacking += LASTING * (untraced - *lacking);
        *all += LASTING * (self.exchanges - *all);
        let lasts = lacking.min(untraced) > STRAYS + self.allowance.unwrap_or(MANY) * *all;
        lasts || (behind > HEALTH_CHECKS && self.is_many(untraced - HEALTH_CHECKS))
    }

    pub fn doubt(&mut self, Clocks { now, wall, .. }: Clocks, target: Duration) -> Option<Doubt> {
        let (replies_changed, has_spans) = (self.sizes.review(), self.has_spans(now));
        let unexplained = (self.sampled_overdue - self.late_spans).max(0.0);
        let untraced = self.review_untraced(has_spans);
        let doubt = if self.is_many(self.shared) && !has_spans {
            Some(Doubt::Shared)
        } else if self.is_many(self.shared) {
            self.workers.likely_tail(wall).filter(|&tail| tail > target).map(|_| Doubt::Saturated)
        } else if has_spans {
            untraced.then_some(Doubt::Untraced)
        } else {
            replies_changed.then_some(Doubt::RepliesChanged)
        };
        let overdue = unexplained >= 1.5 && unexplained * CAUGHT_ONE_IN >= self.by_span / 100.0;
        let doubt = doubt.or(overdue.then_some(Doubt::Overdue));
        let stands = |&(at, doubt): &(Mono, Doubt)| now.since(at) <= LINGER && !doubt.is_blind();
        self.lingering = doubt.map(|doubt| (now, doubt)).or(self.lingering.filter(stands));
        let unread = self.allowance.is_some() && self.is_unread(now);
        let all = self.unknown + self.known;
        let unknown = self.allowance.is_some_and(|it| self.unknown > (it * all).max(1.0));
        (self.lingering.map(|(_, doubt)| doubt))
            .or(unread.then_some(Doubt::Unread))
            .or(unknown.then_some(Doubt::Unknown))
    }

    pub fn caveats(&self, now: Mono, doubt: Option<Doubt>) -> Vec<Caveat> {
        let has_spans = self.has_spans(now);
        let is_told = matches!(doubt, Some(Doubt::Unread | Doubt::Shared));
        let all = [
            (self.is_unread(now) && !is_told, Caveat::Encrypted),
            (self.is_many(self.shared) && has_spans, Caveat::SharedConnections),
            (self.nagle >= 2.0 && 2.0 * self.nagle > self.late, Caveat::Nagle),
        ];
        all.into_iter().filter_map(|(holds, caveat)| holds.then_some(caveat)).collect()
    }
}
