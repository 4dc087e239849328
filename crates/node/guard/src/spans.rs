//! One task's spans, from the receiver's thread to the control thread.

use std::{sync::Arc, time::Duration};

use parking_lot::Mutex;
use tailbound_hierarchy::Uplink;
use tailbound_ingest::{Receiver, Registration, Span, Stats};
use tailbound_model::SpanFilter;
use tailbound_requests::{Intake, Piece};
use tailbound_transport::clock;

use crate::Watched;

/// Spans recorded under one hold of an intake's lock, which bounds the control thread's wait for it.
const CHUNK: usize = 1024;
/// The most spans of one tick whose times are kept, for pairing with the packets of their requests.
const MAX_TIMES: usize = 8192;

/// The start and end of spans, on the wall clock. `None` while nobody wants them.
type Times = Option<Vec<(Duration, Duration)>>;

pub(crate) struct Spans {
    registration: Registration,
    intake: Arc<Mutex<Intake>>,
    times: Arc<Mutex<Times>>,
    /// The receiver's figures at the last review.
    reviewed: Stats,
    queue: u64,
}

/// How a task's exports have gone since the last review.
pub(crate) struct Review {
    /// The share of its requests that were seen.
    pub coverage: f32,
    /// Whether any export or span was turned away.
    pub rejected: bool,
    /// How many requests' spans its SDK holds before it drops any.
    pub queue: u64,
    /// What was wrong, for users.
    pub complaint: Option<String>,
}

impl Spans {
    /// A task with no promise is registered too, so that its exports succeed and are forwarded.
    pub fn register(receiver: &Receiver, task: &Watched, uplink: Uplink) -> Self {
        let (targets, filter) = match &task.template.promise {
            Some(promise) => (promise.targets.clone(), task.template.spans.clone()),
            None => (Vec::new(), SpanFilter { kinds: Vec::new(), ..SpanFilter::default() }),
        };
        let intake = Arc::new(Mutex::new(Intake::new(targets)));
        let times = Arc::new(Mutex::new(Times::None));
        let (sink, time_sink) = (intake.clone(), times.clone());
        let registration = receiver.register(&task.token, filter, move |spans: &[Span]| {
            let (now, wall) = clock::now_and_wall_nanos();
            let wall = Duration::from_nanos(wall);
            let fleet = Duration::from_millis(uplink.clock().millis(now).0);
            for chunk in spans.chunks(CHUNK) {
                let spans = chunk
                    .iter()
                    .map(|s| (Duration::from_nanos(s.end_unix_nanos), s.duration, s.failed));
                sink.lock().record(tailbound_requests::Clocks { now, wall, fleet }, spans);
            }
            if let Some(times) = &mut *time_sink.lock() {
                times.extend(spans.iter().take(MAX_TIMES - times.len()).map(|span| {
                    let end = Duration::from_nanos(span.end_unix_nanos);
                    (end.saturating_sub(span.duration), end)
                }));
            }
        });
        registration.expect_sampling(&task.template.env);
        let queue = tailbound_ingest::queue_size(&task.template.env);
        Self { registration, intake, times, reviewed: Stats::default(), queue }
    }

    pub fn take(&self) -> Vec<Piece> {
        self.intake.lock().take()
    }

    /// The start and end of each span since the last call. None are kept before the first.
    pub fn take_times(&self) -> Vec<(Duration, Duration)> {
        self.times.lock().replace(Vec::new()).unwrap_or_default()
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
            now.last_rejection.map(|reason| format!("spans were rejected: {reason}"))
        } else {
            (hidden > 0).then(|| {
                format!("its sampler sent {seen} spans and kept back about {hidden}; sample every request")
            })
        };
        let coverage = if hidden == 0 { 1.0 } else { seen as f32 / (seen + hidden) as f32 };
        Review { coverage, rejected, queue, complaint }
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
