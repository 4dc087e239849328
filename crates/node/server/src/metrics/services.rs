//! Metrics of each promise: its state, its merged latency, and its good and total requests.

use std::{collections::BTreeMap, fmt, time::Duration};

use prometheus_client::{
    encoding::{NativeHistogram, NativeHistogramBuckets, NoLabelSet},
    metrics::MetricType,
};
use tailbound_api::{Fleet, PromiseStatus};
use tailbound_hierarchy::{ALL_BATCH, Attempts, Cell, called};
use tailbound_ledger::{Job, Ledger};
use tailbound_model::{Class, JobId, Target};
use tailbound_planner::NO_REQUESTS;
use tailbound_sketch::{Bucket, SCALE, Series, Summary, Tally};

use super::writer::{Labels, Writer, by};
use crate::{fleet::WORST_FIRST, views};

/// For scrapers without native histograms: 2^-10 s (about 1 ms) to 16 s. Powers of two are edges
/// of the sketch's own buckets, so these counts are exact too.
const CLASSIC_EXPONENTS: std::ops::RangeInclusive<i32> = -10..=4;

/// A service, and its requests since this server started.
struct Service<'a> {
    labels: Labels,
    targets: &'a [Target],
    requests: Summary,
    at_port: u64,
    unread: u64,
}

impl<'a> Service<'a> {
    fn new(job: &'a Job, series: &Series) -> Self {
        Self {
            labels: by("service", job.name()),
            targets: job.spec().template.promise.as_ref().map_or(&[], |promise| &promise.targets),
            requests: series.requests().clone(),
            at_port: series.at_port(),
            unread: series.unread(),
        }
    }
}

pub fn write(
    out: &mut Writer,
    fleet: &Fleet,
    ledger: &Ledger,
    totals: Vec<(JobId, Cell)>,
) -> fmt::Result {
    standings(out, &fleet.promises)?;
    replicas(out, &fleet.promises, ledger)?;
    let restarts = views::services(ledger).map(|job| {
        (
            by("service", job.name()),
            ledger.tasks_of(job).map(|(task, _)| u64::from(task.restarts)).sum::<u64>() as f64,
        )
    });
    out.gauges(
        "service_restarts",
        "How often its present replicas have been restarted.",
        restarts,
    )?;
    let mut totals: BTreeMap<_, _> = totals.into_iter().collect();
    batch(out, totals.remove(&ALL_BATCH).unwrap_or_default().attempts)?;
    let services = views::services(ledger).filter_map(|job| {
        let series = totals.remove(&job.id).unwrap_or_default().series;
        (job.spec().template.promise.is_some() || !series.is_empty())
            .then(|| Service::new(job, &series))
    });
    let services: Vec<_> = services.collect();
    objectives(out, &services)?;
    let errors = services.iter().map(|service| (service.labels.clone(), service.requests.errors()));
    out.counters(
        "service_errors",
        "Requests that got an error, or were refused, reset or never answered.",
        errors,
    )?;
    out.counters(
        "service_unread_requests",
        "Requests that count as good although their answers could not be read, or that are unknown.",
        services.iter().map(|service| (service.labels.clone(), service.unread)),
    )?;
    let sources = services.iter().flat_map(|Service { labels, requests, at_port, .. }| {
        let counts = [("port", *at_port), ("spans", requests.count() - at_port)];
        counts.map(|(source, count)| ([labels.clone(), by("source", source)].concat(), count))
    });
    out.counters("service_requests", "Requests, by what timed them.", sources)?;
    let help = "Requests from arrival to answer, over all replicas.";
    latencies(out, ("service_latency_seconds", help), &services)?;
    let as_called = views::services(ledger)
        .filter_map(|job| Some(Service::new(job, &totals.get(&called(job.id))?.series)));
    callers(out, &Vec::from_iter(as_called))
}

/// Of the services that routers call, whatever their class.
fn callers(out: &mut Writer, services: &[Service]) -> fmt::Result {
    let errors = services.iter().map(|service| (service.labels.clone(), service.requests.errors()));
    out.counters("caller_errors", "Requests that failed, as routers saw them.", errors)?;
    let total = tallies(services).map(|(labels, tally)| (labels, tally.judged));
    out.counters("caller_requests", "Requests that routers judged against the target.", total)?;
    let good = tallies(services).map(|(labels, tally)| (labels, tally.judged - tally.missed));
    out.counters("caller_good_requests", "Those that were on time and did not fail.", good)?;
    let help = "Requests from their caller's router to the start of their answer.";
    latencies(out, ("caller_latency_seconds", help), services)
}

fn batch(out: &mut Writer, attempts: Attempts) -> fmt::Result {
    let micros = [("finished", attempts.finished_cpu_us), ("lost", attempts.lost_cpu_us)];
    let seconds = micros.map(|(outcome, micros)| (by("outcome", outcome), micros / 1_000_000));
    out.counters(
        "batch_cpu_seconds",
        "CPU time of the attempts at batch tasks that have ended.",
        seconds,
    )
}

fn standings(out: &mut Writer, promises: &[PromiseStatus]) -> fmt::Result {
    let states = promises.iter().flat_map(|promise| {
        WORST_FIRST.map(|state| {
            let labels = [by("service", &promise.job), by("state", state)].concat();
            (labels, f64::from(promise.state == state))
        })
    });
    out.gauges("promise_state", "1 for the state that the promise is in.", states)?;
    let notes =
        promises.iter().flat_map(|promise| promise.notes.iter().map(move |note| (promise, note)));
    let notes = notes.map(|(promise, note)| {
        let kind = if note.doubt { "doubt" } else { "caveat" };
        let labels = [
            by("service", &promise.job),
            by("kind", kind),
            by("cause", &note.cause),
            by("cure", &note.cure),
        ];
        (labels.concat(), 1.0)
    });
    out.gauges("promise_note", "1 for each thing that cannot be known of its requests.", notes)?;
    let coverage = promises
        .iter()
        .filter_map(|it| Some((by("service", &it.job), it.measured.as_ref()?.coverage)));
    out.gauges(
        "promise_coverage_ratio",
        "The share of its last ten seconds that was measured.",
        coverage,
    )?;
    let misses = promises.iter().filter_map(|it| Some((&it.job, it.measured.as_ref()?.misses?)));
    let misses = misses.flat_map(|(job, misses)| {
        [("least", misses.least), ("most", misses.most)]
            .map(|(bound, count)| ([by("service", job), by("bound", bound)].concat(), count as f64))
    });
    out.gauges("promise_misses", "Bounds on the misses of its last ten seconds.", misses)?;
    let each = |value: fn(&PromiseStatus) -> f64| {
        promises.iter().map(move |promise| (by("service", &promise.job), value(promise)))
    };
    out.gauges(
        "promise_rate",
        "The promised requests per second.",
        each(|it| it.promised_rate as f64),
    )?;
    out.gauges(
        "promise_idle",
        "1 while no requests arrive.",
        each(|it| it.reason.starts_with(NO_REQUESTS).into()),
    )
}

/// Of guaranteed and reserved services.
fn replicas(out: &mut Writer, promises: &[PromiseStatus], ledger: &Ledger) -> fmt::Result {
    let promised = promises.iter().map(|it| (&it.job, it.ready, it.wanted));
    let reserved =
        views::services(ledger).filter(|job| job.class() == Class::Reserved).map(|job| {
            let ready = ledger.tasks_of(job).filter(|(task, host)| task.is_ready(host)).count();
            (job.name(), ready as u32, job.current.replicas)
        });
    let all = Vec::from_iter(promised.chain(reserved));
    let ready = all.iter().map(|(job, ready, _)| (by("service", job), f64::from(*ready)));
    out.gauges("service_replicas_ready", "Replicas that may get traffic.", ready)?;
    let wanted = all.iter().map(|(job, _, wanted)| (by("service", job), f64::from(*wanted)));
    out.gauges("service_replicas_wanted", "Replicas wanted.", wanted)
}

fn tallies(services: &[Service]) -> impl Iterator<Item = (Labels, Tally)> + Clone {
    services.iter().flat_map(|service| {
        service.targets.iter().map(|&target| {
            let labels = [service.labels.clone(), by("target", target.quantile)].concat();
            (labels, service.requests.tally_of_quantile(target))
        })
    })
}

fn objectives(out: &mut Writer, services: &[Service]) -> fmt::Result {
    let tallies = tallies(services);
    let gauge = |value: fn(Target) -> f64| {
        tallies.clone().map(move |(labels, it)| (labels, value(it.target)))
    };
    let help = "The share of requests that must be good.";
    out.gauges("promise_objective_ratio", help, gauge(|target| target.quantile.share()))?;
    let help = "The longest that a good request takes.";
    out.gauges("promise_target_seconds", help, gauge(|target| target.latency.as_secs_f64()))?;
    let total = tallies.clone().map(|(labels, tally)| (labels, tally.judged));
    out.counters("promise_requests", "Requests judged against the target.", total)?;
    let late = tallies.clone().map(|(labels, tally)| (labels, tally.over));
    out.counters(
        "promise_late_requests",
        "Requests that took longer than the target, failed or not.",
        late,
    )?;
    let good = tallies.map(|(labels, tally)| (labels, tally.judged - tally.missed));
    out.counters("promise_good_requests", "Requests that were on time and not seen to fail.", good)
}

fn latencies(out: &mut Writer, (name, help): (&str, &str), services: &[Service]) -> fmt::Result {
    let series = services.iter().map(|service| (service.labels.clone(), &service.requests));
    out.family((name, help, MetricType::Histogram), series, |mut out, requests| {
        let sparse = Sparse::of(requests);
        let native = NativeHistogram {
            schema: SCALE,
            zero_threshold: Duration::from_nanos(1).as_secs_f64() / 2.0,
            zero_count: sparse.zeros,
            negative: NativeHistogramBuckets { spans: &[], deltas: &[] },
            positive: NativeHistogramBuckets { spans: &sparse.spans, deltas: &sparse.deltas },
            created: None,
        };
        let (sum, count) = (requests.sum().as_secs_f64(), requests.count());
        out.encode_histogram_with_native::<NoLabelSet>(sum, count, &classic(requests), None, native)
    })
}

/// Each classic bucket's upper edge and its own count; the encoder accumulates them.
fn classic(requests: &Summary) -> Vec<(f64, u64)> {
    let edges = CLASSIC_EXPONENTS.map(|exponent| 2f64.powi(exponent)).chain([f64::INFINITY]);
    let mut classic: Vec<_> = edges.map(|edge| (edge, 0)).collect();
    for (bucket, count) in requests.histogram().buckets() {
        let position = classic.partition_point(|(edge, _)| *edge < bucket.upper_seconds());
        classic[position].1 += count;
    }
    classic
}

/// Buckets as a native histogram lays them out: runs of neighbours, and each count as a change.
#[derive(Debug, Default, PartialEq)]
struct Sparse {
    zeros: u64,
    /// The gap since the previous run, and the length.
    spans: Vec<(i32, u32)>,
    deltas: Vec<i64>,
}

impl Sparse {
    fn of(requests: &Summary) -> Self {
        let (mut sparse, mut next_index, mut previous) = (Self::default(), 0, 0);
        for (bucket, count) in requests.histogram().buckets() {
            if bucket == Bucket::UNDERFLOW {
                sparse.zeros = count;
                continue;
            }
            let gap = bucket.native_index() - next_index;
            match sparse.spans.last_mut() {
                Some((_, length)) if gap == 0 => *length += 1,
                _ => sparse.spans.push((gap, 1)),
            }
            sparse.deltas.push(count as i64 - previous);
            (next_index, previous) = (bucket.native_index() + 1, count as i64);
        }
        sparse
    }
}

#[cfg(test)]
mod tests {
    use tailbound_sketch::Recorder;

    use super::*;

    #[test]
    fn both_layouts_put_a_duration_under_its_upper_edge() {
        let mut recorder = Recorder::new(&[]);
        for (millis, count) in [(0, 4), (500, 3), (510, 1), (1000, 2), (60_000_000_000, 1)] {
            recorder.record_many(Duration::from_millis(millis), false, count);
        }
        let requests = recorder.summary();
        let sparse = Sparse::of(&requests);
        assert_eq!((sparse.zeros, &sparse.spans[..2]), (4, &[(-32, 2), (30, 1)][..]));
        assert_eq!(sparse.deltas, [3, -2, 1, -1]);
        let filled: Vec<_> =
            classic(&requests).into_iter().filter(|(_, count)| *count > 0).collect();
        assert_eq!(filled, [(1.0 / 1024.0, 4), (0.5, 3), (1.0, 3), (f64::INFINITY, 1)]);
    }
}
