//! The simulator's own promises, and a few hundred seeds of the cluster's.

use tailbound_sim::simulate;

#[test]
fn the_five_promises_hold_and_the_cluster_converges() {
    let summary = simulate(0..300, false);
    assert_eq!(summary.failures, []);
    for exercised in [
        "conflicts caught by the ledger",
        "faults: clock steps",
        "faults: emptied disks",
        "faults: one-way partitions",
        "faults: rolled-back disks",
        "gates passed by rejoin",
        "measurement ages checked",
        "throttles checked",
        "writes accepted",
        "writes refused by admission",
        "writes refused for want of a quorum",
    ] {
        assert!(summary.tally.counts.get(exercised) >= Some(&10), "{exercised}");
    }
}

#[test]
fn a_seed_replays_exactly() {
    let first = simulate(1000..1010, false);
    assert_eq!(simulate(1000..1010, false), first);
    assert_ne!(simulate(1010..1020, false).tally.fingerprint, first.tally.fingerprint);
}
