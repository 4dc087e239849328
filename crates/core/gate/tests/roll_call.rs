//! The rules that take more restarts to matter than the model can afford.

use std::collections::BTreeMap;

use tailbound_gate::{Answer, Ballot, Gate, Position, Roster, Verdict};

fn at(index: u64) -> Option<Position> {
    (index > 0).then_some(Position { ballot: Ballot { term: 1, candidate: 0 }, index })
}

/// Three members' incarnations and log lengths.
fn round(answers: [(u64, u64); 3]) -> BTreeMap<u64, Answer> {
    let roster = Roster { voters: vec![[0, 1, 2].into()], members: [0, 1, 2].into() };
    let answer = |(incarnation, index)| Answer {
        incarnation,
        vote: Ballot::default(),
        last: at(index),
        roster: roster.clone(),
    };
    (0..).zip(answers.map(answer)).collect()
}

fn pass(gate: &mut Gate, answers: [(u64, u64); 3]) {
    assert_eq!(gate.handle_roll_call(&round(answers)), Verdict::AskAgain);
    assert!(matches!(gate.handle_roll_call(&round(answers)), Verdict::Passed(_)));
}

#[test]
fn a_restart_between_two_rounds_calls_for_another() {
    let mut gate = Gate::default();
    assert_eq!(gate.handle_roll_call(&round([(1, 5), (1, 5), (1, 5)])), Verdict::AskAgain);
    pass(&mut gate, [(1, 5), (2, 5), (1, 5)]);
}

#[test]
fn a_floor_that_nobody_holds_any_more_is_lowered() {
    let mut gate = Gate::default();
    pass(&mut gate, [(1, 5), (1, 5), (1, 9)]);
    assert!(!gate.supports(at(5)));
    pass(&mut gate, [(1, 5), (1, 5), (2, 5)]);
    assert!(gate.supports(at(5)));
}

#[test]
fn an_empty_majority_keeps_the_gate_closed() {
    let mut gate = Gate::default();
    for _ in 0..2 {
        let verdict = gate.handle_roll_call(&round([(1, 0), (1, 5), (1, 0)]));
        assert_eq!(verdict, Verdict::QuorumLost([0, 2].into()));
    }
    assert_eq!(gate.handle_roll_call(&round([(1, 0); 3])), Verdict::NoCluster);
    assert!(!gate.is_open());
}

#[test]
fn positions_sort_as_text_by_term_then_leader_then_index() {
    let at = |term, candidate, index| Position { ballot: Ballot { term, candidate }, index };
    let rising =
        [at(2, 9, 741), at(2, 10, 740), at(2, u64::MAX, 99), at(2, u64::MAX, 100), at(10, 1, 3)];
    assert!(rising.is_sorted() && rising.map(Position::sortable).is_sorted());
}
