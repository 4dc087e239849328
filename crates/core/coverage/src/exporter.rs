//! Telling when a task's exporter has sent all the spans of a second, so that the host can vouch for it.
//!
//! An SDK sends its spans in order. So once later ones have come, a second is whole unless the SDK
//! dropped some, which it does when its queue is full or when it gives up on an export.

use std::{collections::BTreeMap, time::Duration};

use tailbound_model::JobId;

use crate::{Basis, Sender};

/// A task that is not known to be late is waited for this many seconds at most.
const MAX_WAIT_SECONDS: u64 = 3;
/// An exporter that was late is expected to be as late for this many seconds, and its late spans are
/// waited for as long.
const MEMORY: u64 = 60;

/// How a task's spans are arriving, from best to worst.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Flow {
    /// On time, as far as it seems to have any requests.
    Timely,
    /// Late, or held up by a brief pause of the agent.
    Late,
    /// Not at all, although it is busy.
    Silent,
    /// Its exporter may have given up on some.
    Broken,
}

/// A closed second that is not vouched for yet, with the worst that was seen while it waited.
#[derive(Debug)]
pub(crate) struct Pending {
    pub second: u64,
    pub job: JobId,
    pub share: f32,
    /// Whether its requests rest on its spans.
    pub by_spans: bool,
    /// Whether silence shows nothing until it has sent one.
    pub needs_span: bool,
    flow: Flow,
}

/// What has been seen of one task's exports.
#[derive(Debug, Default)]
pub(crate) struct Exporter {
    /// The latest second of any span, and whether it is the first or follows another with spans.
    newest: Option<(u64, bool)>,
    /// How many closes its spans have lately missed, and the last close that they missed so.
    lag: (u64, u64),
    /// The longest that a span has waited since none was in doubt, in whole seconds.
    delay: u64,
    /// The spans of each recent second that had any.
    counts: BTreeMap<u64, u64>,
    pending: Vec<Pending>,
}

impl Exporter {
    /// Notes `count` spans of `second` that have waited for `delay`. `closed` is the latest close.
    pub fn hear(&mut self, second: u64, count: u64, delay: Duration, closed: u64) {
        if self.newest.is_none_or(|(newest, _)| second > newest) {
            let steady = self.newest.is_none_or(|(newest, _)| second == newest + 1);
            self.newest = Some((second, steady));
        }
        let lag = (closed + 1).saturating_sub(second);
        if lag >= self.lag.0 || closed > self.lag.1 + MEMORY {
            self.lag = (lag, closed);
        }
        self.delay = self.delay.max(delay.as_secs() + 1);
        *self.counts.entry(second).or_default() += count;
    }

    /// Closes `second`, and returns the seconds that can now be vouched for.
    pub fn close(&mut self, second: u64, sender: Sender) -> Vec<Pending> {
        let Sender { job, share, flow, queue, .. } = sender;
        self.counts.retain(|at, _| at.abs_diff(second) <= MEMORY + 1);
        let mut pending = std::mem::take(&mut self.pending);
        // Later seconds are from before a step back of fleet time.
        pending.retain(|one| one.second < second && second <= one.second + MEMORY);
        let needs_span = sender.basis == Basis::SpansIfAny;
        let by_spans = needs_span || sender.basis == Basis::Spans;
        pending.push(Pending { second, job, share, flow, by_spans, needs_span });
        for one in &mut pending {
            (one.share, one.flow) = (one.share.min(share), one.flow.max(flow));
        }
        let busiest = self.counts.values().max().copied().unwrap_or(0);
        if busiest.saturating_mul(self.delay + 1) >= queue {
            pending.retain(|one| one.flow == Flow::Timely);
        }
        pending.retain(|one| one.flow != Flow::Broken);
        let is_whole = |one: &mut Pending| match one.flow {
            Flow::Timely => self.has_sent(one.second, second),
            // Later spans shared the queue with it, so they too must have shown how full that was.
            _ => second >= one.second + self.lag.0 && self.has_passed(one, self.delay),
        };
        let whole = pending.extract_if(.., is_whole).collect();
        if flow == Flow::Timely && pending.iter().all(|one| one.flow == Flow::Timely) {
            self.delay = 0;
        }
        self.pending = pending;
        whole
    }

    /// Whether it has never sent a span.
    pub fn is_mute(&self) -> bool {
        self.newest.is_none()
    }

    /// If it has never sent a span, leaves it to the ports to vouch for the requests, and says so.
    pub fn give_way(&mut self) -> bool {
        let is_mute = self.is_mute();
        self.pending.iter_mut().for_each(|one| one.by_spans &= !is_mute);
        is_mute
    }

    /// The seconds that can be vouched for when the task has ended, and so has sent all that it
    /// will.
    pub fn end(&mut self) -> Vec<Pending> {
        self.lose_backlog();
        std::mem::take(&mut self.pending)
    }

    /// Its process has ended. One that was behind may have been killed with its last spans.
    pub fn lose_backlog(&mut self) {
        let mut pending = std::mem::take(&mut self.pending);
        pending.retain(|one| one.flow == Flow::Timely || self.has_passed(one, 0));
        self.pending = pending;
    }

    /// Whether no more spans of `second` are to be expected when `closing` closes. A steady stream
    /// that stops is taken for a stalled exporter until it has been silent for long enough.
    fn has_sent(&self, second: u64, closing: u64) -> bool {
        let moved_on = self.newest.is_some_and(|(newest, steady)| {
            newest > second || !steady || closing >= newest + MAX_WAIT_SECONDS
        });
        closing >= second + MAX_WAIT_SECONDS || moved_on && closing >= second + self.lag.0
    }

    /// Whether spans have come from over `margin` seconds after a second that is in doubt. If the
    /// task was busy and silent, a gap in or beside that second is taken for spans that it dropped.
    fn has_passed(&self, one: &Pending, margin: u64) -> bool {
        let around = one.second.saturating_sub(1)..=one.second + 1;
        self.newest.is_some_and(|(newest, _)| newest > one.second + margin)
            && (one.flow != Flow::Silent || self.counts.range(around).count() == 3)
    }
}
