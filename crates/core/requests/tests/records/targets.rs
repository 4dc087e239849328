//! A second, looser target hides nothing that the first would show.

use tailbound_requests::Limits;

use crate::{
    connections::{GET, OK},
    wire::{FIN, LIMIT, MS, RST, Wire},
};

fn asked() -> Wire {
    let mut wire = Wire::open();
    let limits = Limits { tightest: LIMIT, loosest: 10_000 * MS };
    wire.promise(limits);
    wire.ask(0, GET);
    wire
}

#[test]
fn a_client_that_leaves_between_two_targets_was_let_down() {
    for flag in [FIN, RST] {
        assert_eq!(asked().flag(1000, false, flag).requests(2000), "1000?");
    }
    assert_eq!(asked().flag(20, false, RST).requests(2000), "");
    assert_eq!(asked().flag(0, false, FIN).reply(1000, OK).requests(2000), "1000");
}

#[test]
fn a_stall_is_told_of_before_the_looser_target() {
    let mut wire = asked();
    for at in (100..3000).step_by(100) {
        wire.reopen(at).ask(at, GET);
    }
    assert!(!wire.take(3000).overdue.is_empty());
}

#[test]
fn a_quiet_services_one_request_between_two_targets_is_no_stall() {
    let mut wire = asked();
    assert!((1..=60).all(|tick| !wire.take(100 * tick).stuck));
}

#[test]
fn a_request_between_two_targets_is_no_stall_while_others_are_answered() {
    let mut wire = asked();
    for at in (100..3000).step_by(100) {
        assert!(
            wire.reopen(at).ask(at, GET).reply(at + 1, OK).take(at + 2).overdue.len()
                == usize::from(at == 100)
        );
    }
}

#[test]
fn a_tiny_unreadable_message_whose_client_leaves_between_two_targets_is_unknown() {
    let left = |at| {
        let mut wire = Wire::open();
        wire.promise(Limits { tightest: LIMIT, loosest: 10_000 * MS });
        wire.ask(0, [1; 4]).flag(at, false, RST).requests(2000)
    };
    assert_eq!([left(20), left(1000)], ["", "~"]);
}
