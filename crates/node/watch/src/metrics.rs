//! A report in Prometheus's text format.

use std::sync::atomic::AtomicU64;

use prometheus_client::{
    encoding::text::encode,
    metrics::{counter::Counter, family::Family, gauge::Gauge},
    registry::Registry,
};

use crate::{Batch, Report, Route, Tail, Verdict};

type Labels = Vec<(&'static str, String)>;
type Series = Vec<(Labels, f64)>;

fn one(value: f64) -> Series {
    vec![(Labels::new(), value)]
}

fn labelled<'a, T: 'a>(
    label: &'static str,
    items: impl IntoIterator<Item = &'a T>,
    figure: impl Fn(&T) -> Option<(String, f64)>,
) -> Series {
    let figures = items.into_iter().filter_map(figure);
    figures.map(|(name, value)| (vec![(label, name)], value)).collect()
}

/// The text of `/metrics`.
pub fn render_metrics(report: &Report) -> String {
    let Report { recent, total, .. } = report;
    let tails = |of: fn(&Tail) -> Option<f64>| {
        labelled("quantile", &recent.tails, |it| Some((it.quantile.to_string(), of(it)? / 1e3)))
    };
    let routes = |of: fn(&Route) -> f64| {
        labelled("route", &report.routes, |it| Some((it.route.clone(), of(it))))
    };
    let jobs = |of: fn(&Batch) -> f64| {
        labelled("cgroup", &report.batch, |it| Some((it.cgroup.clone(), of(it))))
    };
    let verdicts =
        [(Verdict::Kept, "kept"), (Verdict::Missed, "missed"), (Verdict::Unknown, "unknown")];
    let verdict =
        labelled("verdict", &verdicts, |it| Some((it.1.into(), f64::from(it.0 == recent.verdict))));
    let mut registry = Registry::with_prefix("tailbound_watch");
    // One that waits may yet turn out not to count, and a counter must never fall.
    let ended = |count: u64| one((count - total.waiting) as f64);
    for (name, help, series) in [
        ("requests", "Requests that have ended", ended(total.requests)),
        ("missed_requests", "Those that were late or failed", ended(total.missed)),
        ("failed_requests", "Those that failed", one(total.failed as f64)),
        ("unknown_requests", "Requests that may have missed unseen", one(total.unknown as f64)),
        (
            "unmeasured_seconds",
            "Seconds in which packets were lost",
            one(total.unmeasured_seconds as f64),
        ),
        ("batch_cpu_seconds", "CPU time that batch work has used", jobs(|it| it.cpu_seconds)),
        (
            "batch_throttled_seconds",
            "Time for which it was held back, or would have been",
            jobs(|it| it.throttled_seconds),
        ),
    ] {
        let family = Family::<Labels, Counter<f64>>::default();
        series.iter().for_each(|(labels, value)| _ = family.get_or_create(labels).inc_by(*value));
        registry.register(name, help, family);
    }
    for (name, help, series) in [
        ("verdict", "1 for the verdict on the last five seconds", verdict),
        ("latency_seconds", "The tail over the last five seconds", tails(|it| it.latency_ms)),
        ("target_seconds", "The promised tail", tails(|it| Some(it.target_ms))),
        ("overdue_requests", "Requests that wait, and are late already", one(total.waiting as f64)),
        ("room_cores", "Cores that batch work could use", one(recent.room_cores)),
        (
            "route_p99_seconds",
            "A route's 99th percentile over the last minute",
            routes(|it| it.p99_ms / 1e3),
        ),
        (
            "route_missed_ratio",
            "The share of its requests that missed",
            routes(|it| it.missed as f64 / it.requests as f64),
        ),
        (
            "batch_throttled",
            "1 while batch work is held back, or would be",
            jobs(|it| f64::from(it.throttled)),
        ),
        ("batch_enforced", "1 if it is really limited", jobs(|it| f64::from(it.enforced))),
    ] {
        let family = Family::<Labels, Gauge<f64, AtomicU64>>::default();
        series.iter().for_each(|(labels, value)| _ = family.get_or_create(labels).set(*value));
        registry.register(name, help, family);
    }
    let mut text = String::new();
    encode(&mut text, &registry).expect("writing to a string cannot fail");
    text
}
