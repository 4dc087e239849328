//! What the receiver keeps for each task.

use std::{
    collections::HashMap,
    mem,
    sync::{Arc, OnceLock},
    time::Duration,
};

use parking_lot::Mutex;
use tailbound_model::{JobId, Mono, SpanFilter};
use tailbound_transport::clock;

use crate::{
    Span,
    batch::{Batch, Filter},
    budget::Held,
    callees::Callees,
    connections::Roster,
    counted::Counted,
    nesting::Awaited,
    reply::REVERSED,
};

/// At least this many of a task's latest batches are recognised if they come again: over 10
/// minutes of one exporter's, and 20 s of 32 workers'. It fills a table of 4,096 slots.
const REMEMBERED_BATCHES: usize = 3584;

/// A task's exports get at most one part in this many of the receiver's thread.
const CPU_PARTS: u32 = 4;

/// How far a task may run ahead of its share, so that a backlog is taken without pauses.
const CPU_BURST: Duration = Duration::from_millis(400);

/// Room for a service with a process on each of 256 cores, which exports all three signals.
const MAX_CONNECTIONS: usize = 768;

/// What has come from one task since it was registered.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Stats {
    /// Trace exports that were counted.
    pub exports: u64,
    /// Spans that count.
    pub spans: u64,
    /// Spans that the filter left out.
    pub ignored_spans: u64,
    /// Spans that were rejected for ending before they start, or for having no start.
    pub reversed_spans: u64,
    /// An estimate of the requests that the task's sampler kept back, from the thresholds in the
    /// spans that it sent, or else from its job's variables.
    pub unsampled_spans: u64,
    /// Trace exports that had been counted before.
    pub duplicate_exports: u64,
    /// Exports that were turned away whole.
    pub rejected_exports: u64,
    /// Why an export or a span was last rejected.
    pub last_rejection: Option<String>,
    /// Metrics and log records that were rejected, since there is no collector to pass them on to.
    pub dropped_items: u64,
    /// Exports that the user's collector has accepted.
    pub forwarded_exports: u64,
    /// Exports that found no room in the queue to that collector, or that it refused in whole or part.
    pub unforwarded_exports: u64,
}

pub(crate) type Sink = Box<dyn Fn(&[Span], u64) + Send + Sync>;

pub(crate) struct Task {
    pub token: String,
    pub filter: Filter,
    pub stats: Arc<Mutex<Stats>>,
    pub callees: Mutex<Callees>,
    pub connections: Mutex<Roster>,
    /// Its job, and whether that is committed.
    pub owner: OnceLock<(JobId, bool)>,
    pub waiting_bytes: Held,
    pub forwarding_bytes: Held,
    /// Whether its exports wait until its sink is ready for them.
    pub is_held: tokio::sync::watch::Sender<bool>,
    sink: Sink,
    history: Mutex<History>,
    /// When the CPU time that the task has used will have been earned. Its exports queue here.
    paid_up: tokio::sync::Mutex<Mono>,
}

#[derive(Default)]
struct History {
    /// The batches that were counted, and whether each has reached the disk or the collector.
    newer: HashMap<u64, bool>,
    older: HashMap<u64, bool>,
    awaited: Awaited,
    /// The part of a span that `Stats::unsampled_spans` is still owed.
    unsampled: f64,
    /// How many more requests a span stands for, unless its batch says so itself.
    unsampled_per_span: f64,
}

impl History {
    fn is_new(&mut self, fingerprint: u64) -> bool {
        if self.newer.len() == REMEMBERED_BATCHES {
            self.older = mem::take(&mut self.newer);
        }
        self.secured(fingerprint).is_none() && self.newer.insert(fingerprint, false).is_none()
    }

    fn secured(&mut self, fingerprint: u64) -> Option<&mut bool> {
        self.newer.get_mut(&fingerprint).or_else(|| self.older.get_mut(&fingerprint))
    }
}

impl Task {
    pub fn new(token: &str, filter: SpanFilter, sink: Sink) -> Self {
        Self {
            token: token.into(),
            filter: filter.into(),
            stats: Arc::default(),
            callees: Mutex::default(),
            connections: Mutex::new(Roster::new(MAX_CONNECTIONS)),
            owner: OnceLock::new(),
            waiting_bytes: Held::default(),
            forwarding_bytes: Held::default(),
            is_held: Default::default(),
            sink,
            history: Mutex::default(),
            paid_up: tokio::sync::Mutex::default(),
        }
    }

    pub fn job(&self) -> Option<JobId> {
        self.owner.get().map(|(job, _)| *job)
    }

    pub fn is_best_effort(&self) -> bool {
        self.owner.get().is_some_and(|(_, is_committed)| !is_committed)
    }

    pub fn expect_sampling(&self, share: f64) {
        self.history.lock().unsampled_per_span = 1.0 / share - 1.0;
    }

    /// Runs `work` when it is this task's turn. However many connections a task opens, it has one
    /// export at a time among the runnable ones, and it waits once it is over its share of CPU.
    pub async fn in_turn<T>(&self, work: impl FnOnce() -> T) -> T {
        if *self.is_held.borrow() {
            _ = self.is_held.subscribe().wait_for(|is_held| !is_held).await;
        }
        let mut paid_up = self.paid_up.lock().await;
        let early = paid_up.since(clock::now() + CPU_BURST);
        if !early.is_zero() {
            tokio::time::sleep(early).await;
        }
        // CPU time, so that a task is not charged for a pause of the agent.
        let (started, cpu_before) = (clock::now(), clock::thread_cpu());
        let outcome = work();
        *paid_up = started.max(*paid_up) + (clock::thread_cpu() - cpu_before) * CPU_PARTS;
        outcome
    }

    /// Whether a batch is known to have reached the disk or the collector.
    pub fn is_secured(&self, fingerprint: u64) -> bool {
        self.history.lock().secured(fingerprint).is_some_and(|secured| *secured)
    }

    pub fn note_secured(&self, fingerprint: u64) {
        if let Some(secured) = self.history.lock().secured(fingerprint) {
            *secured = true;
        }
    }

    /// Hands `batch` to the sink and says so, unless the same `fingerprint` came before.
    pub fn count(&self, fingerprint: u64, batch: &mut Batch, counted: &Counted) -> bool {
        let (mut history, mut stats) = (self.history.lock(), self.stats.lock());
        let empty = batch.requests.is_empty() && batch.ignored + batch.reversed == 0;
        if !empty && (!history.is_new(fingerprint) || counted.by_earlier_agent(fingerprint)) {
            stats.duplicate_exports += 1;
            return false;
        }
        batch.drop_nested(&mut history.awaited);
        stats.exports += 1;
        stats.spans += batch.counted;
        stats.ignored_spans += batch.ignored;
        stats.reversed_spans += batch.reversed;
        if batch.reversed > 0 {
            stats.last_rejection = Some(REVERSED.into());
        }
        let expected = history.unsampled_per_span * batch.counted as f64;
        let unsampled =
            history.unsampled + if batch.unsampled > 0.0 { batch.unsampled } else { expected };
        stats.unsampled_spans = stats.unsampled_spans.saturating_add(unsampled as u64);
        history.unsampled = unsampled.fract();
        // The sink's owner may read the stats while it holds the lock that the sink needs.
        drop((history, stats));
        self.callees.lock().merge(&batch.callees);
        if !batch.requests.is_empty() {
            (self.sink)(&batch.requests, fingerprint);
            counted.add(fingerprint);
        }
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn recent_batches_are_remembered_in_bounded_memory() {
        let (mut history, remembered) = (History::default(), REMEMBERED_BATCHES as u64);
        for batch in 0..5 * remembered {
            assert!(history.is_new(batch));
            assert!(!history.is_new(batch.saturating_sub(remembered - 1)));
        }
        assert!(history.newer.len() + history.older.len() <= 2 * REMEMBERED_BATCHES);
    }
}
