//! Telling harm from chance.

use tailbound_model::{Quantile, Target};
use tailbound_sketch::Summary;

/// How many of `count` requests must be late to show that `quantile` is really over its target.
///
/// A service right at its target passes this about once in a hundred looks, and one with half the
/// allowed share of late requests practically never.
pub(crate) fn convincing(quantile: Quantile, count: u64) -> u64 {
    let allowed = (1.0 - quantile.share()) * count as f64;
    (allowed + 2.5 * allowed.sqrt() + 1.5).ceil() as u64
}

/// Whether the spans of one window break a target.
///
/// Up to p99 the counts decide exactly. A window may hold too few requests to measure a higher
/// quantile, where one miss in 700 would break p99.9, so there the misses must also be convincing
/// or break p99.
pub(crate) fn is_breach(spans: &Summary) -> bool {
    spans.tallies().iter().any(|tally| {
        let (quantile, missed, count) = (tally.target.quantile, tally.missed, tally.judged);
        quantile.min(Quantile::P99).is_over(missed, count) || missed >= convincing(quantile, count)
    })
}

/// The tail of `spans` as a share of the tightest target. It is above 1 exactly for a breach.
pub(crate) fn tail(spans: &Summary, targets: &[Target]) -> f64 {
    let measurable = Quantile(1_000_000u64.saturating_sub(3_000_000 / spans.count().max(1)) as u32);
    let quantile = |target: &Target| target.quantile.min(measurable.max(Quantile::P99));
    let tail = worst(targets, |target| share(spans, quantile(target), target));
    if is_breach(spans) { tail.max(1.01) } else { tail.min(1.0) }
}

/// A lower bound on the tail: what is left after discounting the slow requests that could be chance.
pub(crate) fn sure_tail(spans: &Summary, targets: &[Target]) -> f64 {
    worst(targets, |target| {
        let (count, needed) = (spans.count(), convincing(target.quantile, spans.count()));
        let rank = (count + 1).checked_sub(needed).filter(|&rank| rank > 0)?;
        let tail = share(spans, Quantile((rank * 1_000_000 / count) as u32), target)?;
        let failing = spans.tally(*target).is_some_and(|tally| tally.missed >= needed);
        Some(if failing { tail.max(1.01) } else { tail })
    })
}

fn share(spans: &Summary, quantile: Quantile, target: &Target) -> Option<f64> {
    Some(spans.quantile(quantile)?.div_duration_f64(target.latency))
}

fn worst(targets: &[Target], tail: impl Fn(&Target) -> Option<f64>) -> f64 {
    targets.iter().filter_map(tail).fold(0.0, f64::max)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_miss_in_a_small_window_breaks_p99_but_not_p999() {
        let breaks = |quantile, missed, count: u64| {
            let latency = std::time::Duration::from_millis(10);
            let mut spans = tailbound_sketch::Recorder::new(&[Target { quantile, latency }]);
            spans.record_many(latency, true, missed);
            spans.record_many(latency, false, count - missed);
            is_breach(&spans.summary())
        };
        assert!(breaks(Quantile::P99, 1, 99) && !breaks(Quantile::P99, 7, 700));
        assert!(!breaks(Quantile::P999, 1, 700) && breaks(Quantile::P999, 5, 700));
        assert!(breaks(Quantile::P999, 2, 150));
    }

    #[test]
    fn one_slow_request_is_never_convincing_and_a_busy_service_alarms_within_its_budget() {
        assert_eq!(convincing(Quantile::P99, 1), 2);
        // A third of a window at 8,000 requests a second, of which 80 may be late.
        assert!(convincing(Quantile::P99, 2_400) < 40);
    }
}
