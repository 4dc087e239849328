use std::time::Duration;

use proptest::{collection::vec, prelude::*};

use super::*;
use crate::Recorder;

const TARGET: Target = Target { quantile: Quantile::P99, latency: Duration::from_millis(200) };
const MONTH: u64 = 30 * 24 * 3600;

fn requests(good: u64, late: u64, failed: u64) -> Summary {
    let mut recorder = Recorder::new(&[TARGET]);
    recorder.record_many(TARGET.latency / 2, false, good);
    recorder.record_many(TARGET.latency * 2, false, late);
    recorder.record_many(TARGET.latency / 2, true, failed);
    recorder.summary()
}

/// One task, which was not measured for a `gap` of its `seconds`.
fn seen(requests: &Summary, seconds: u64, gap: u64) -> Seen<'_> {
    let gaps = vec![Gap { seconds: gap as f64, peak: 0 }].leak();
    let busy_seconds = seconds - gap;
    Seen { requests, unread: 0, failed_answers: 0, disputed: &[], busy_seconds, gaps }
}

fn kept(hosts: Seen, callers: Option<Seen>) -> Option<bool> {
    Bounds::of(hosts, callers, false)?.kept()
}

#[test]
fn a_promise_is_kept_up_to_its_budget_and_missed_beyond() {
    let verdict = |late| kept(seen(&requests(1000 - late, late, 0), 10, 0), None);
    assert_eq!([0, 10, 11].map(verdict), [Some(true), Some(true), Some(false)]);
    assert_eq!(Bounds::of(seen(&requests(0, 0, 0), 10, 0), None, false), None);
}

#[test]
fn a_gap_of_seconds_leaves_a_minute_unknown_and_a_month_kept() {
    for (seconds, verdict) in [(60, None), (MONTH, Some(true))] {
        let all = requests(100 * (seconds - 7), 0, 0);
        let (whole, gap) = (seen(&all, seconds - 7, 0), seen(&all, seconds, 7));
        assert_eq!(kept(gap, None), verdict);
        assert_eq!(kept(whole, Some(gap)), verdict);
    }
    assert_eq!(kept(seen(&requests(500, 100, 0), 60, 7), None), Some(false));
}

#[test]
fn a_side_that_was_away_throughout_may_have_had_as_many_requests_as_the_other() {
    let (all, none) = (requests(60_000, 0, 0), requests(0, 0, 0));
    let (whole, away) = (seen(&all, 60, 0), seen(&none, 60, 60));
    assert_eq!([kept(whole, Some(away)), kept(away, Some(whole))], [None; 2]);
    assert_eq!(kept(whole, Some(seen(&none, 60, 0))), Some(true));
}

#[test]
fn a_gap_has_twice_the_mean_traffic_or_half_as_much_again_as_the_busiest_second_near_it() {
    let all = requests(100 * 3597, 0, 0);
    let most = |peak| {
        let gaps = &[Gap { seconds: 3.0, peak }];
        Bounds::of(Seen { gaps, ..seen(&all, 3600, 3) }, None, false).unwrap().most
    };
    assert_eq!([0, 130, 900].map(most), [600, 600, 4050]);
}

#[test]
fn a_target_that_held_briefly_is_not_charged_with_the_months_gaps() {
    let mut all = requests(100 * MONTH, 0, 0);
    let mut earlier = Recorder::new(&[Target { latency: TARGET.latency * 2, ..TARGET }]);
    earlier.record_many(Duration::ZERO, false, 1000);
    all.merge(&earlier.summary());
    assert_eq!(kept(seen(&all, MONTH, 7), None), Some(true));
}

#[test]
fn the_misses_of_quantiles_that_followed_each_other_are_all_within_the_most() {
    let mut all = requests(90, 10, 0);
    let mut later = Recorder::new(&[Target { quantile: Quantile::P50, ..TARGET }]);
    later.record_many(TARGET.latency * 2, false, 7);
    all.merge(&later.summary());
    assert_eq!(Bounds::of(seen(&all, 10, 0), None, false).unwrap().most, 17);
}

#[test]
fn misses_that_only_one_side_saw_add_up_and_those_that_both_saw_do_not() {
    let verdict = |hosts, callers| kept(seen(&hosts, 10, 0), Some(seen(&callers, 10, 0)));
    assert_eq!(verdict(requests(992, 8, 0), requests(992, 8, 0)), Some(true));
    assert_eq!(verdict(requests(984, 8, 0), requests(892, 0, 8)), None);
    assert_eq!(verdict(requests(9000, 0, 0), requests(80, 0, 20)), Some(false));
}

#[test]
fn a_failure_that_a_replica_answered_counts_once_and_any_other_may_be_a_second_one() {
    let both = requests(992, 0, 8);
    let bounds = [8, 5, 0].map(|failed_answers| {
        let callers = Seen { failed_answers, ..seen(&both, 10, 0) };
        let bounds = Bounds::of(seen(&both, 10, 0), Some(callers), false).unwrap();
        (bounds.most, bounds.kept())
    });
    assert_eq!(bounds, [(8, Some(true)), (11, None), (16, None)]);
}

#[test]
fn a_disputed_caller_neither_breaks_a_promise_nor_lets_it_be_kept() {
    let (served, called, own) = (requests(900, 0, 0), requests(900, 0, 100), requests(0, 0, 100));
    let callers = Seen { disputed: own.tallies(), ..seen(&called, 10, 0) };
    let bounds = Bounds::of(seen(&served, 10, 0), Some(callers), false).unwrap();
    assert_eq!((bounds.least, bounds.most, bounds.kept()), (0, 100, None));
}

#[test]
fn calls_that_a_filter_may_leave_out_do_not_make_up_for_hung_ones() {
    let verdict = |counted, hung, names_spans| {
        let (served, called) = (requests(counted, 0, 0), requests(5000 - hung, 0, hung));
        Bounds::of(seen(&served, 20, 0), Some(seen(&called, 20, 0)), names_spans)?.kept()
    };
    assert_eq!([66, 0, 4966].map(|it| verdict(it, 34, true)), [None, None, Some(true)]);
    assert_eq!([50, 51].map(|it| verdict(5000 - it, it, true)), [Some(true), Some(false)]);
    assert_eq!(verdict(99, 1, true), Some(true));
    assert_eq!(verdict(66, 34, false), Some(true), "the job only samples its spans");
}

/// What befalls one second's requests.
#[derive(Clone, Copy, Debug)]
enum Fault {
    None,
    /// They reach the service, and nobody counts them there.
    DeadAgent,
    /// Those that would have passed the proxy fail, and nobody counts them.
    DeadProxy,
    /// The proxy fails its requests, and counts them.
    FullProxy,
}

proptest! {
    #[test]
    fn the_clients_own_misses_lie_between_the_bounds(
        (direct, routed) in (0..50u64, 1..50u64),
        seconds in vec(
            (prop::sample::select(&[
                Fault::None, Fault::None, Fault::DeadAgent, Fault::DeadProxy, Fault::FullProxy,
            ][..]), 0..3u64, 0..3u64),
            0..40,
        ),
    ) {
        // Traffic is steady, and more than half of the period passes without a fault.
        let calm = std::iter::repeat_n((Fault::None, 0, 0), seconds.len() + 1);
        let seconds = Vec::from_iter(seconds.into_iter().chain(calm));
        let (mut served, mut called) = (Summary::default(), Summary::default());
        let (mut truth, mut gaps, mut failed_answers) = (0, [0; 2], 0);
        for &(fault, late, failed) in &seconds {
            let fare = |count: u64| (count * late / 4, count * failed / 4);
            let answers = |count: u64| {
                let (late, failed) = fare(count);
                requests(count - late - failed, late, failed)
            };
            let passed = if matches!(fault, Fault::None | Fault::DeadAgent) { routed } else { 0 };
            truth += answers(direct).missed() + answers(passed).missed() + routed - passed;
            match fault {
                Fault::DeadAgent => gaps[0] += 1,
                _ => [direct, passed].into_iter().for_each(|it| served.merge(&answers(it))),
            }
            match fault {
                Fault::DeadProxy => gaps[1] += 1,
                Fault::FullProxy => called.merge(&requests(0, 0, routed)),
                _ => {
                    called.merge(&answers(routed));
                    failed_answers += answers(routed).errors();
                }
            }
        }
        let length = seconds.len() as u64;
        let (hosts, callers) = (seen(&served, length, gaps[0]), seen(&called, length, gaps[1]));
        let bounds = Bounds::of(hosts, Some(Seen { failed_answers, ..callers }), false).unwrap();
        prop_assert!((bounds.least..=bounds.most).contains(&truth), "{truth}: {bounds:?}");
        let is_kept = !Quantile::P99.is_over(truth, length * (direct + routed));
        prop_assert!(is_kept || bounds.kept() != Some(true), "{truth}: {bounds:?}");
    }
}
