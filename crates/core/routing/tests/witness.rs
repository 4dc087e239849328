//! When a witness warns, and whom.

use std::time::Duration;

use rand::{RngExt, SeedableRng, rngs::SmallRng};
use tailbound_model::{Mono, TaskId};
use tailbound_routing::{
    SUBSCRIPTION_LASTS,
    Testimony::{self, Answered, Overdue, Withdrawn},
    Warning::{self, Lifted, Stalled},
    Witness,
};

const TASK: TaskId = TaskId(7);

fn at(millis: u64) -> Mono {
    Mono::default() + Duration::from_millis(millis)
}

fn of_three() -> Witness<u8> {
    let mut witness = Witness::default();
    (0..3).for_each(|caller| witness.subscribe(at(0), TASK, caller));
    witness
}

fn hear(it: &mut Witness<u8>, millis: u64, attempt: (u8, u64), word: Testimony) -> Option<Warning> {
    it.hear(at(millis), TASK, attempt, word).map(|(warning, _)| warning)
}

#[test]
fn two_overdue_requests_warn_every_caller_until_one_is_answered() {
    let mut witness = of_three();
    assert_eq!(hear(&mut witness, 10, (0, 1), Overdue), None);
    assert_eq!(hear(&mut witness, 11, (0, 1), Overdue), None, "a repeated datagram");
    let (warning, told) = witness.hear(at(12), TASK, (1, 1), Overdue).unwrap();
    assert_eq!((warning, Vec::from_iter(told)), (Stalled, vec![0, 1, 2]));
    assert_eq!(hear(&mut witness, 13, (2, 1), Overdue), None);
    assert_eq!(hear(&mut witness, 50, (2, 1), Withdrawn), None);
    assert_eq!(hear(&mut witness, 90, (0, 1), Answered), Some(Lifted));
    assert_eq!(hear(&mut witness, 91, (1, 1), Answered), None);
}

#[test]
fn a_lasting_stall_is_warned_of_again_at_the_first_request_that_it_traps() {
    let mut witness = of_three();
    hear(&mut witness, 0, (0, 0), Overdue);
    for turn in 0..100 {
        assert_eq!(hear(&mut witness, turn * 265, (1, turn), Overdue), Some(Stalled), "{turn}");
    }
}

#[test]
fn only_present_subscribers_are_heard() {
    let mut witness = of_three();
    assert!((0..9).all(|attempt| hear(&mut witness, 1, (9, attempt), Overdue).is_none()));
    witness.sweep(at(0) + SUBSCRIPTION_LASTS);
    assert!((0..9).all(|attempt| hear(&mut witness, 31_000, (0, attempt), Overdue).is_none()));
}

#[test]
fn a_slow_route_is_soon_no_news_and_a_stall_beside_it_still_is() {
    let (mut witness, mut random) = (of_three(), SmallRng::seed_from_u64(3));
    // 25 requests a second are overdue for 300 ms each.
    let slow = (0..60_000).filter(|_| random.random_bool(0.025));
    let mut words =
        Vec::from_iter(slow.flat_map(|at| [(at, at, Overdue), (at + 300, at, Answered)]));
    words.retain(|(at, ..)| *at < 60_000);
    words.sort_by_key(|(at, ..)| *at);
    words
        .retain(|&(at, attempt, word)| hear(&mut witness, at, (0, attempt), word) == Some(Stalled));
    assert!(words.iter().filter(|(at, ..)| *at > 5000).count() < 3, "{words:?}");
    let trapped =
        (60_000..60_100).position(|at| hear(&mut witness, at, (1, at), Overdue).is_some());
    assert!(trapped.unwrap() < 25, "{trapped:?}");
}

#[test]
fn a_replica_that_flutters_costs_a_few_warnings_a_second() {
    let mut witness = of_three();
    let flutter = |turn: &u64| {
        let words = [(0, Overdue), (1, Overdue), (0, Answered), (1, Answered)];
        words.map(|(caller, word)| hear(&mut witness, *turn, (caller, 0), word))[1].is_some()
    };
    assert!((40..=48).contains(&(0..10_000).filter(flutter).count()));
}

#[test]
fn false_alarms_to_many_callers_grow_rare_and_a_stall_is_still_warned_of() {
    let mut witness = Witness::default();
    (0..200).for_each(|caller| witness.subscribe(at(0), TASK, caller));
    let short_queue = |turn: &u64| {
        let words = [(0, Overdue), (1, Overdue), (0, Answered), (1, Answered)];
        words.map(|(caller, word)| hear(&mut witness, *turn, (caller, 0), word))[1].is_some()
    };
    assert!((0..10_000).step_by(50).filter(short_queue).count() <= 5);
    assert!((0..4).any(|caller| hear(&mut witness, 10_000, (caller, 1), Overdue).is_some()));
}
