//! One task's spans, from the receiver's thread to the control thread.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use parking_lot::Mutex;
use tailbound_coverage::open_windows;
use tailbound_hierarchy::FleetTime;
use tailbound_ingest::{Receiver, Registration, Stats};
use tailbound_model::SpanFilter;
use tailbound_requests::{Clocks, Meter, Patterns, Records, Span, SpanRule};
use tailbound_transport::clock;

use crate::{Watched, stash::Stash};

/// The most spans that wait for a tick, which bounds the control thread's work. It is more than the
/// largest export holds, and seconds of what the receiver takes from one task.
const MAX_WAITING: usize = 1 << 20;

/// This moment, on the three clocks.
pub(crate) fn clocks(fleet: FleetTime) -> Clocks {
    let (now, wall) = clock::now_and_wall_nanos();
    Clocks {
        now,
        wall: Duration::from_nanos(wall),
        fleet: Duration::from_millis(fleet.millis(now).0),
    }
}

#[derive(Default)]
struct Inbox {
    waiting: Vec<Span>,
    /// Whether any have found no room since the last review.
    has_overflowed: bool,
    /// How they count, and by what time, as of the last tick. `None` if the task is not measured.
    rule: Option<Arc<(SpanRule, FleetTime)>>,
}

pub(crate) struct Spans {
    registration: Registration,
    pub task: Arc<crate::Registered>,
    inbox: Arc<Mutex<Inbox>>,
    /// The receiver's figures at the last review.
    reviewed: Stats,
    queue: u64,
}

/// How a task's exports have gone since the last review.
pub(crate) struct Review {
    /// Whether it has ever sent a span that counts.
    pub has_spans: bool,
    /// The share of its requests that were seen.
    pub coverage: f32,
    /// Whether any export or span was turned away.
    pub rejected: bool,
    /// How many requests' spans its SDK holds before it drops any.
    pub queue: u64,
    /// Whether it has exported logs or metrics that had nowhere to go.
    pub dropped_telemetry: bool,
    /// What was wrong, for users.
    pub complaint: Option<String>,
}

impl Spans {
    /// A task with no promise is registered too, so that its exports succeed and are forwarded.
    pub fn register(
        (receiver, stash): (&Receiver, Stash),
        task: &Watched,
        env: &BTreeMap<String, String>,
        entry: Arc<crate::Registered>,
    ) -> Self {
        let filter = match &task.template.promise {
            Some(_) => task.template.spans.clone(),
            None => SpanFilter { kinds: Vec::new(), ..SpanFilter::default() },
        };
        let inbox = Arc::<Mutex<Inbox>>::default();
        let (theirs, job) = (inbox.clone(), task.key.job);
        let sink = move |spans: &[Span], export| {
            let (rule, room) = {
                let inbox = theirs.lock();
                (inbox.rule.clone(), spans.len().min(MAX_WAITING - inbox.waiting.len()))
            };
            let hand_on = || {
                let mut inbox = theirs.lock();
                inbox.waiting.extend(&spans[..room]);
                inbox.has_overflowed |= room < spans.len();
            };
            let Some((rule, fleet)) = rule.as_deref().filter(|_| room > 0) else {
                return hand_on();
            };
            let records = rule.records(clocks(*fleet), spans[..room].iter());
            stash.add_spans(export, open_windows(job, &records), hand_on);
        };
        // Spans that count cannot be stashed, and so acknowledged, before the first tick has given a rule.
        let registration = receiver.register_held(&task.token, filter, sink);
        task.template.promise.is_none().then(|| registration.release());
        registration.expect_sampling(env);
        registration.belongs_to(task.key.job, task.key.committed);
        let queue = tailbound_ingest::queue_size(env);
        Self { registration, task: entry, inbox, reviewed: Stats::default(), queue }
    }

    /// The spans since the last call.
    pub fn take(&self) -> Vec<Span> {
        std::mem::take(&mut self.inbox.lock().waiting)
    }

    /// The records of all that waits, here or in the task's `meter`. Later spans are stashed by its rule.
    pub fn held(&self, fleet: FleetTime, meter: Option<&Meter>) -> Option<Records> {
        let mut inbox = self.inbox.lock();
        inbox.rule = meter.map(|meter| Arc::new((meter.span_rule(), fleet)));
        self.registration.release();
        Some(meter?.held(clocks(fleet), &inbox.waiting))
    }

    pub fn take_callees(&self) -> Vec<(String, u16)> {
        self.registration.take_callees()
    }

    pub fn patterns(&self) -> &Arc<Patterns> {
        self.registration.patterns()
    }

    /// Also adds the exports since the last review to `totals`.
    pub fn review(&mut self, totals: &mut crate::Stats) -> Review {
        let now = self.registration.stats();
        let before = std::mem::replace(&mut self.reviewed, now.clone());
        let (seen, hidden) =
            (now.spans - before.spans, now.unsampled_spans - before.unsampled_spans);
        totals.duplicate_exports += now.duplicate_exports - before.duplicate_exports;
        totals.rejected_exports += now.rejected_exports - before.rejected_exports;
        totals.forwarded_exports += now.forwarded_exports - before.forwarded_exports;
        totals.unforwarded_exports += now.unforwarded_exports - before.unforwarded_exports;
        let rejections = |stats: &Stats| stats.rejected_exports + stats.reversed_spans;
        let rejected = rejections(&now) > rejections(&before);
        let queue = requests_held(self.queue, &now);
        let complaint = if rejected {
            now.last_rejection.as_ref().map(|reason| format!("spans were rejected: {reason}"))
        } else {
            (hidden > 0).then(|| {
                format!("its sampler sent {seen} spans and kept back about {hidden}; sample every request")
            })
        };
        let coverage = if hidden == 0 { 1.0 } else { seen as f32 / (seen + hidden) as f32 };
        Review {
            has_spans: now.spans > 0,
            coverage,
            rejected: std::mem::take(&mut self.inbox.lock().has_overflowed) || rejected,
            queue,
            dropped_telemetry: now.dropped_items > 0,
            complaint,
        }
    }
}

/// A request's other spans, such as those of its queries, wait in the same `queue`.
fn requests_held(queue: u64, stats: &Stats) -> u64 {
    let others = stats.ignored_spans as f64 / stats.spans.max(1) as f64;
    (queue as f64 / (1.0 + others)) as u64
}

#[test]
fn spans_that_are_not_requests_take_their_part_of_the_queue() {
    let held = |spans, ignored_spans| {
        requests_held(1000, &Stats { spans, ignored_spans, ..Stats::default() })
    };
    assert_eq!([held(0, 0), held(50, 0), held(50, 450)], [1000, 1000, 100]);
}
