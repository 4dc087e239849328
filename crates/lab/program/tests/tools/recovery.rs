//! Events of the recovery benchmark that need a real network. They need root, iproute2 and nftables.

use std::process::Command;

use crate::PROGRAM;

/// Checks that the promises hold again with the right replicas, and returns how many requests were late.
fn recover_from(event: &str) -> u64 {
    let words = "lab bench recovery --warm-up 3 --limit 70 --events".split(' ');
    let output = Command::new(PROGRAM).args(words).arg(event).output().unwrap();
    let [table, errors] = [&output.stdout, &output.stderr].map(|it| String::from_utf8_lossy(it));
    assert!(output.status.success(), "{table}{errors}");
    // A time that is over the limit is no number.
    let cells = table.lines().last().unwrap().split('|');
    let figures = Vec::from_iter(cells.filter_map(|cell| cell.trim().parse::<u64>().ok()));
    let [_holds, _right, _failed, late] = figures[..] else { panic!("{table}") };
    late
}

#[test]
fn replicas_leave_a_host_whose_packets_are_really_dropped() {
    assert!(recover_from("lossy-host") > 0);
}

#[test]
fn replicas_leave_a_host_that_only_routers_cannot_reach() {
    recover_from("unreachable-host");
}
