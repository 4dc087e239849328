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

/// In each of these, a harmless job was suspected while a quiet service's dependency was slow.
#[test]
fn a_starved_job_is_tried_again_once_the_service_is_calm() {
    for seed in [517, 5754, 7170, 7734] {
        assert_eq!(simulate(seed..seed + 1, false).failures, []);
    }
}

/// In each of these, a finding or an experiment held a job for so long that it never finished.
#[test]
fn a_job_that_is_wrongly_held_still_finishes() {
    let blamed_twice = [32421, 44213, 57942, 69934, 84745, 85541];
    for seed in
        [2462, 3706, 3944, 5364, 7208, 24519, 33625, 36502, 44844].into_iter().chain(blamed_twice)
    {
        assert_eq!(simulate(seed..seed + 1, false).failures, []);
    }
}
