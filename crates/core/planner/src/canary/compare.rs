//! Whether one version's requests went worse than another's, beyond chance.

use tailbound_ledger::{Comparison, Served};
use tailbound_model::{Quantile, grouped};

/// Equal programs differ by their hosts, so a version may miss this many times as often.
const TOLERANCE: f64 = 1.5;
/// Logarithms of likelihood ratios. Chance reaches the first about once in a million looks, which
/// allows a look each second for hours. The second only puts off a promotion.
const CONVINCING: f64 = 12.0;
const SUSPICIOUS: f64 = 2.0;
/// One stall makes many requests miss together, and can spoil two seconds.
const WORSE_SECONDS: u32 = 3;
/// Failures matter from this share of the misses that the promise allows.
const NOTABLE_FAILURES: f64 = 0.1;
/// A tail is far longer at this multiple of the other, if the gap is also this share of the target.
const FAR_LONGER: (f64, f64) = (2.0, 0.25);
/// A host pools the tail over several seconds, so one stall can lengthen it for up to half of these.
const SLOWER_SECONDS: u32 = 20;
/// The fewest requests on which any verdict rests.
const LEAST_REQUESTS: f64 = 100.0;

/// How strong the case against the new version is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Case {
    None,
    Suspected,
    Shown,
}

/// With this many requests, a version that misses as often as `quantile` allows shows a miss 19 times in 20.
pub(super) fn requests_needed(quantile: Quantile) -> u64 {
    (3.0 / (1.0 - quantile.share())).max(LEAST_REQUESTS).round() as u64
}

pub(super) fn is_far_slower(new: &Served, old: &Served) -> bool {
    let tails = new.tail().zip(old.tail());
    tails.is_some_and(|(new, old)| new > old * FAR_LONGER.0 && new > old + FAR_LONGER.1)
}

/// Given how many requests were `bad` in all, how unlikely it is that so many were the new version's.
fn surprise(Comparison { new, old, .. }: &Comparison, bad: fn(&Served) -> u64) -> f64 {
    let weight = TOLERANCE * new.requests as f64;
    let (ours, theirs) = (bad(new) as f64, bad(old) as f64);
    let expected = (ours + theirs) * weight / (weight + old.requests as f64).max(1.0);
    let term =
        |seen: f64, expected: f64| if seen > 0.0 { seen * (seen / expected).ln() } else { 0.0 };
    match ours > expected {
        true => term(ours, expected) + term(theirs, ours + theirs - expected),
        false => 0.0,
    }
}

pub(super) fn case(seen: &Comparison, quantile: Quantile) -> Case {
    let Served { requests, failed, missed, .. } = seen.new;
    let allowed = (1.0 - quantile.share()) * requests as f64;
    let failing =
        (failed as f64 > NOTABLE_FAILURES * allowed).then(|| surprise(seen, |it| it.failed));
    let missing = quantile.is_over(missed, requests).then(|| surprise(seen, |it| it.missed));
    let surprise = failing.into_iter().chain(missing).fold(0.0, f64::max);
    let is_slower = 5 * seen.slower_seconds > 4 * seen.seconds;
    if surprise >= CONVINCING && seen.worse_seconds >= WORSE_SECONDS
        || is_slower && seen.slower_seconds >= SLOWER_SECONDS
    {
        Case::Shown
    } else if surprise >= SUSPICIOUS || 2 * seen.slower_seconds > seen.seconds {
        Case::Suspected
    } else {
        Case::None
    }
}

/// The figures of both versions, as a clause.
pub(super) fn describe(seen: &Comparison, old_version: u32) -> String {
    let [new, old] = [seen.new, seen.old].map(|it| {
        let percent = |count: u64| 100.0 * count as f64 / it.requests.max(1) as f64;
        format!(
            "{:.2}% of {} requests failed, {:.2}% were late and the tail was at {:.0}% of its target",
            percent(it.failed),
            grouped(it.requests),
            percent(it.missed - it.failed),
            100.0 * it.tail().unwrap_or(0.0)
        )
    });
    format!("in {} s, {new}; in version {old_version}, {old}", grouped(seen.seconds.into()))
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng, rngs::SmallRng};

    use super::*;

    /// The second in which a canary with 50 requests a second, beside three old replicas, is shown worse.
    fn convicted_at(seed: u64, new: f64, old: f64) -> Option<u32> {
        let (mut random, mut seen) = (SmallRng::seed_from_u64(seed), Comparison::default());
        (1..=600).find(|_| {
            let [new, old] = [(50, new), (150, old)].map(|(requests, share)| {
                let failed = (0..requests).filter(|_| random.random_bool(share)).count() as u64;
                Served { requests, failed, missed: failed, tails: 0.0 }
            });
            let worse_seconds = (3 * new.missed > old.missed).into();
            seen += Comparison { seconds: 1, worse_seconds, slower_seconds: 0, new, old };
            case(&seen, Quantile::P99) == Case::Shown
        })
    }

    #[test]
    fn chance_convicts_no_equal_version_and_a_worse_one_does_not_escape() {
        for seed in 0..50 {
            for share in [0.001, 0.01, 0.2] {
                assert_eq!(convicted_at(seed, share, share), None);
            }
            assert!(convicted_at(seed, 0.05, 0.001).is_some_and(|second| second < 20));
            assert!(convicted_at(seed, 0.005, 0.0005).is_some());
        }
    }
}
