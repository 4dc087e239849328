//! The one test of whether new replicas do worse than old ones. It is a pure function of counts.

use tailbound_ledger::Lives;
use tailbound_model::Quantile;
use tailbound_wire::Totals;

/// Equal programs differ by their hosts, so a version may miss this many times as often.
const TOLERANCE: f64 = 1.5;
/// Logarithms of likelihood ratios. Chance reaches the first about once in a million looks, which
/// allows a look each second for hours. The second allows a single look, and the third only delays.
const CONVINCING: f64 = 12.0;
const LIKELY: f64 = 6.0;
const SUSPICIOUS: f64 = 2.0;
/// One stall makes many requests miss together, and the floor takes seconds to end a breach.
const WORSE_SECONDS: u32 = 5;
/// A replica that has been through an outage may need this long to reconnect, and a control does not.
pub(crate) const CONTEST_SECONDS: u32 = 10;
/// A good run must last for so many seconds with requests to show a recovery.
const RECOVERY_SECONDS: u32 = 4;
/// Failures matter from this share of the misses that the promise allows.
const NOTABLE_FAILURES: f64 = 0.1;
/// An old version that was never seen to miss is taken to miss less than this share, however few its requests.
const UNSEEN_MISSES: f64 = 0.25;
/// A replica's first few requests may be slow because they are the first.
pub(crate) const COLD_REQUESTS: u64 = 20;
/// The fewest requests that prove anything.
pub(crate) const LEAST_REQUESTS: u64 = 100;
/// Requests from before a comparison count as at most this many times those needed for a proof.
const PAST_WEIGHT: u64 = 10;

/// What the counts say of new replicas. All between the first and the last are unproved.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Case {
    /// They miss less than twice what the promise allows, or than twice what the old ones missed.
    Proved,
    /// Too few requests, with nothing against them.
    Open,
    /// Behind, which may be chance. An old replica stays for now.
    Suspected,
    /// Worse, if this is the last look.
    Likely,
    /// Worse, beyond chance.
    Worse,
}

/// With this many requests, a version that misses as often as `quantile` allows shows a miss 19 times in 20.
pub(crate) fn requests_needed(quantile: Quantile) -> u64 {
    ((3.0 / (1.0 - quantile.share())).round() as u64).max(LEAST_REQUESTS)
}

/// How much likelier `bad` out of `all` is at its own share than at `share`.
fn divergence(bad: f64, all: f64, share: f64) -> f64 {
    let term =
        |seen: f64, expected: f64| if seen > 0.0 { seen * (seen / expected).ln() } else { 0.0 };
    term(bad, all * share) + term(all - bad, all * (1.0 - share))
}

/// The evidence that more than `share` of all are bad.
fn excess((bad, all): (u64, u64), share: f64) -> f64 {
    let (bad, all) = (bad as f64, all as f64);
    if bad > all * share { divergence(bad, all, share) } else { 0.0 }
}

/// Given how many were bad on both sides, the evidence that too many of them were the new side's.
fn surprise(new: (u64, u64), old: (u64, u64)) -> f64 {
    let weight = TOLERANCE * new.1 as f64;
    excess((new.0, new.0.saturating_add(old.0)), weight / (weight + old.1 as f64).max(1.0))
}

/// Twice `share`, or halfway to 1 if that is less.
fn doubled(share: f64) -> f64 {
    (2.0 * share).min(share.midpoint(1.0))
}

/// The evidence that the new side has more bad requests than `allowed`, and more than the old side.
fn weight(new: (u64, u64), old: (u64, u64), allowed: f64) -> f64 {
    let is_old_sound = old.0 as f64 <= allowed * old.1 as f64;
    let unseen = (doubled(allowed) + LIKELY / old.1 as f64).min(UNSEEN_MISSES);
    let alone = if is_old_sound { excess(new, unseen.max(doubled(allowed))) } else { 0.0 };
    // Any excess over the promise is reason enough to wait, if the old side had none like it.
    let over = excess(new, allowed);
    let over = if over > 0.0 { over.max(SUSPICIOUS) } else { 0.0 };
    over.min(surprise(new, old)).max(alone)
}

/// Whether its latest good run is too long to be luck, at the rate at which it missed before.
pub(crate) fn has_recovered(it: &Totals) -> bool {
    let share = it.missed as f64 / it.requests.saturating_sub(it.clean).max(1) as f64;
    it.clean_seconds >= RECOVERY_SECONDS && it.clean as f64 * share >= CONVINCING
}

/// What new replicas are compared with, given the old ones' requests `beside` them and in the `past`.
/// A good past does not hide an outage that both share, and an outage that is over excuses nothing.
pub(crate) fn baseline(past: Totals, beside: Totals, quantile: Quantile) -> Totals {
    let past = match has_recovered(&past) {
        true => Totals { requests: past.clean, ..Totals::default() },
        false => past,
    };
    let scale = ((PAST_WEIGHT * requests_needed(quantile)) as f64 / past.requests as f64).min(1.0);
    let [requests, failed, missed] =
        [past.requests, past.failed, past.missed].map(|it| (it as f64 * scale).round() as u64);
    let past = Totals { requests, failed, missed, ..Totals::default() };
    let is_outage = beside.bad_seconds > 0 && beside.missed_share() > past.missed_share();
    let all = if is_outage { beside } else { past.then(beside) };
    // Its misses are counted, whatever run has followed them.
    Totals { clean: 0, clean_seconds: 0, ..all }
}

/// Judges the `new` requests by the `old` ones, under a promise whose strictest target is for `quantile`.
pub(crate) fn judge(new: &Totals, old: &Totals, quantile: Quantile) -> Case {
    let allowed = 1.0 - quantile.share();
    let weigh = |bad: fn(&Totals) -> u64, allowed| {
        weight((bad(new), new.requests), (bad(old), old.requests), allowed)
    };
    let failing = weigh(|it| it.failed, NOTABLE_FAILURES * allowed);
    let missing = weigh(|it| it.missed, allowed);
    let is_mending = 2 * new.clean >= new.requests;
    let is_one_stall = new.bad_seconds < 2 && 2 * new.missed <= new.requests;
    let has_only_failed =
        new.failed > 0 && new.failed == new.requests && 2 * old.failed <= old.requests;
    let sure = if new.requests < COLD_REQUESTS { failing } else { failing.max(missing) };
    match failing.max(missing) {
        _ if has_recovered(new) => proof(new, old, quantile),
        SUSPICIOUS.. if is_mending || is_one_stall => Case::Suspected,
        _ if sure >= CONVINCING && new.bad_seconds >= WORSE_SECONDS => Case::Worse,
        LIKELY.. => Case::Likely,
        _ if has_only_failed => Case::Likely,
        SUSPICIOUS.. => Case::Suspected,
        _ => proof(new, old, quantile),
    }
}

/// Whether one side breaks the promise and does worse than the `other`, in the same seconds. Only the
/// other's own requests can show that it does not share the trouble, so it must have had enough.
pub(crate) fn is_clearly_worse(it: &Totals, other: &Totals, quantile: Quantile) -> bool {
    let differs = |bad: fn(&Totals) -> u64| {
        surprise((bad(it), it.requests), (bad(other), other.requests)) >= LIKELY
    };
    it.bad_seconds >= CONTEST_SECONDS
        && judge(it, other, quantile) >= Case::Likely
        && (differs(|it| it.failed) || differs(|it| it.missed))
}

fn proof(new: &Totals, old: &Totals, quantile: Quantile) -> Case {
    // To do as badly as replicas that mostly fail shows nothing, nor does a share of a few requests.
    let is_telling = old.missed_share() < 0.5 && old.requests >= LEAST_REQUESTS;
    let excused = if is_telling { old.missed_share() } else { 0.0 };
    let too_many = doubled((1.0 - quantile.share()).max(excused));
    let good = new.requests.saturating_sub(new.missed);
    match new.requests >= requests_needed(quantile)
        && new.failing_seconds == 0
        && excess((good, new.requests), 1.0 - too_many) >= LIKELY
    {
        true => Case::Proved,
        false => Case::Open,
    }
}

/// Whether replicas that keep crashing do so more often than the old ones did.
pub(crate) fn crashes_more(new: Lives, old: Lives) -> bool {
    old.crashes == 0 || surprise((new.crashes, new.seconds), (old.crashes, old.seconds)) >= LIKELY
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng, rngs::SmallRng};

    use super::*;

    /// The case after each of 600 seconds in which each side has `rate` requests, and fails that share.
    fn cases(seed: u64, rate: u64, shares: [f64; 2], quantile: Quantile) -> Vec<Case> {
        let (mut random, mut seen) = (SmallRng::seed_from_u64(seed), [Totals::default(); 2]);
        let second = |_| {
            for (seen, (share, rate)) in
                seen.iter_mut().zip(shares.into_iter().zip([rate, 3 * rate]))
            {
                let failed = (0..rate).filter(|_| random.random_bool(share)).count() as u64;
                *seen = seen.then(Totals::of_second(rate, failed, 0, quantile));
            }
            judge(&seen[0], &seen[1], quantile)
        };
        (0..600).map(second).collect()
    }

    #[test]
    fn chance_convicts_no_equal_version_and_a_worse_one_does_not_escape() {
        let convicted_at = |seed, shares| {
            cases(seed, 50, shares, Quantile::P99).iter().position(|it| *it == Case::Worse)
        };
        for seed in 0..50 {
            for share in [0.001, 0.01, 0.2] {
                assert_eq!(convicted_at(seed, [share; 2]), None);
            }
            assert!(convicted_at(seed, [0.05, 0.001]).is_some_and(|second| second < 20));
            assert!(convicted_at(seed, [0.005, 0.0005]).is_some());
        }
    }

    #[test]
    fn at_any_rate_no_bad_version_is_proved_and_no_equal_one_is_worse() {
        for (seed, rate) in (0..20).flat_map(|seed| [1, 3, 30].map(|rate| (seed, rate))) {
            for quantile in [Quantile::P50, Quantile::P99] {
                for share in [0.0, 0.003, 0.05, 0.4, 1.0] {
                    let cases = cases(seed, rate, [share; 2], quantile);
                    assert!(!cases.contains(&Case::Worse), "{seed}, {rate}, {share}");
                    assert!(share > 0.0 || cases[599] == Case::Proved);
                }
            }
            for share in [0.04, 0.2, 1.0] {
                let cases = cases(seed, rate, [share, 0.0], Quantile::P99);
                assert!(!cases.contains(&Case::Proved), "{seed}, {rate}, {share}");
                assert!(cases.contains(&Case::Worse), "{seed}, {rate}, {share}");
            }
        }
    }
}
