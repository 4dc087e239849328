//! Summaries against an exact sort, and against damaged bytes.

use std::time::Duration;

use proptest::{collection::vec, prelude::*, sample::Index};
use tailbound_model::{Quantile, Target};
use tailbound_sketch::{MAX_TALLIES, Recorder, Summary};

type Request = (Duration, bool);

fn p99(millis: u64) -> Target {
    Target { quantile: Quantile::P99, latency: Duration::from_millis(millis) }
}

fn summarise(targets: &[Target], requests: &[Request]) -> Summary {
    let mut recorder = Recorder::new(targets);
    requests.iter().for_each(|&(duration, failed)| recorder.record(duration, failed));
    recorder.take()
}

/// Durations from 4 µs to 19 hours, spread evenly over the doublings.
fn requests() -> impl Strategy<Value = Vec<Request>> {
    let duration = (12.0..46.0f64).prop_map(|bits| Duration::from_nanos(bits.exp2() as u64));
    vec((duration, prop::bool::weighted(0.1)), 0..400)
}

proptest! {
    #[test]
    fn merged_windows_agree_with_an_exact_sort(windows in vec(requests(), 1..6), q in 0..=1_000_000u32) {
        let parts: Vec<Summary> = windows.iter().map(|w| summarise(&[p99(25)], w)).collect();
        let mut merged = Summary::default();
        parts.iter().rev().for_each(|part| merged.merge(part));
        let mut all = windows.concat();
        prop_assert_eq!(&merged, &summarise(&[p99(25)], &all));
        prop_assert_eq!(&merged, &parts.iter().collect::<Summary>());

        let count = |test: fn(&Request) -> bool| all.iter().filter(|r| test(r)).count() as u64;
        let tally = merged.tally(p99(25)).unwrap();
        prop_assert_eq!(tally.over, count(|r| r.0 > p99(25).latency));
        prop_assert_eq!(tally.missed, count(|r| r.0 > p99(25).latency || r.1));
        prop_assert_eq!(merged.errors(), count(|r| r.1));
        prop_assert_eq!(merged.sum(), all.iter().map(|r| r.0).sum::<Duration>());

        all.sort();
        prop_assert_eq!(merged.max(), all.last().map(|r| r.0));
        let rank = Quantile(q).rank(merged.count()).max(1);
        match (merged.quantile(Quantile(q)), all.get(rank as usize - 1)) {
            (Some(ours), Some(exact)) => prop_assert!((ours.div_duration_f64(exact.0) - 1.0).abs() <= 0.011),
            (ours, exact) => prop_assert!(ours.is_none() && exact.is_none()),
        }
    }

    #[test]
    fn damaged_bytes_are_rejected_or_still_make_sense(
        requests in requests(),
        damage in vec((any::<Index>(), any::<u8>()), 1..4),
    ) {
        let summary = summarise(&[p99(25), p99(80)], &requests);
        let mut bytes = postcard::to_stdvec(&summary).unwrap();
        prop_assert_eq!(&postcard::from_bytes::<Summary>(&bytes).unwrap(), &summary);
        prop_assert!(postcard::from_bytes::<Summary>(&bytes[..damage[0].0.index(bytes.len())]).is_err());

        for (at, byte) in damage {
            *at.get_mut(&mut bytes) = byte;
        }
        if let Ok(mut decoded) = postcard::from_bytes::<Summary>(&bytes) {
            decoded.merge(&summary);
            prop_assert_eq!(decoded.count(), decoded.histogram().count());
            prop_assert!(decoded.quantile(Quantile::P99) <= decoded.max());
            let again = postcard::to_stdvec(&decoded).unwrap();
            prop_assert_eq!(postcard::from_bytes::<Summary>(&again).unwrap(), decoded);
        }
    }
}

#[test]
fn requests_are_judged_only_by_the_promise_they_ran_under() {
    let requests = [(Duration::from_millis(40), false); 100];
    let mut merged = summarise(&[p99(50)], &requests);
    merged.merge(&summarise(&[p99(25)], &[(Duration::from_millis(25), false); 10]));

    let counts: Vec<_> = merged.tallies().iter().map(|t| (t.target, t.judged, t.over)).collect();
    assert_eq!(counts, [(p99(25), 10, 0), (p99(50), 100, 0)]);
    assert!(!merged.is_breach());
}

#[test]
fn quick_failures_breach_without_being_over() {
    let summary = summarise(&[p99(25)], &[(Duration::ZERO, true)]);
    assert!(summary.is_breach());
    assert_eq!(summary.tallies()[0].over, 0);
}

#[test]
fn extreme_durations_and_counts_survive_a_round_trip() {
    let mut recorder = Recorder::new(&(0..MAX_TALLIES as u64 + 68).map(p99).collect::<Vec<_>>());
    recorder.record(Duration::ZERO, false);
    recorder.record_many(Duration::MAX, true, u64::MAX);
    let summary = recorder.take();

    assert_eq!(summary.tallies().len(), MAX_TALLIES);
    assert_eq!(summary.quantile(Quantile::P50), summary.max());
    assert_eq!(postcard::from_bytes(&postcard::to_stdvec(&summary).unwrap()), Ok(summary));
    assert!(recorder.summary().is_empty());
}

#[test]
fn the_latest_of_many_targets_is_still_judged() {
    let mut all = Summary::default();
    (1..100).for_each(|ms| all.merge(&summarise(&[p99(ms)], &[(Duration::ZERO, false)])));
    all.merge(&summarise(&[p99(100)], &[(Duration::from_secs(1), false)]));
    assert!(all.is_breach());
}

#[test]
fn a_quantile_counts_each_request_once_as_its_target_changes_and_changes_back() {
    let mut all = Summary::default();
    for (before, ms) in (0..).zip([25, 50, 25]) {
        assert_eq!(all.tally_of_quantile(p99(ms)).judged, before);
        all.merge(&summarise(&[p99(ms)], &[(Duration::from_millis(30), false)]));
    }
    assert_eq!(all.tally_of_quantile(p99(25)).over, 2);
}

#[test]
fn each_request_is_missed_by_the_promise_of_its_own_time() {
    let requests = [10, 30, 70].map(|millis| (Duration::from_millis(millis), millis == 10));
    let p999 = Target { quantile: Quantile::P999, ..p99(60) };
    let missed = |promises: &[&[Target]]| {
        let parts = Vec::from_iter(promises.iter().map(|targets| summarise(targets, &requests)));
        parts.iter().collect::<Summary>().missed()
    };
    assert_eq!(missed(&[&[]]), 1);
    assert_eq!(missed(&[&[p99(20), p999]]), 3);
    assert_eq!(missed(&[&[p99(20)], &[p99(60)]]), 5);
    assert_eq!(missed(&[&[p99(20)], &[p999]]), 5);
    assert_eq!(missed(&[&[p99(20), p999], &[p99(25), p999]]), 6);
}

#[test]
fn misses_add_up_when_a_promise_with_several_targets_changes_its_quantiles() {
    let requests = [10, 30, 70].map(|millis| (Duration::from_millis(millis), false));
    let at = |quantile, millis| Target { quantile: Quantile(quantile), ..p99(millis) };
    let promises = [[p99(20), at(999_000, 60)], [at(900_000, 20), at(950_000, 60)]];
    let parts = promises.map(|targets| summarise(&targets, &requests));
    assert_eq!(Summary::from_iter(&parts).missed(), 4);
}
