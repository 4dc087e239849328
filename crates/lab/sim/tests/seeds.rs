//! The simulator's own promises, and a few hundred seeds of the cluster's.

use tailbound_sim::{Scenario, simulate};

#[test]
fn the_five_promises_hold_and_the_cluster_converges() {
    let summary = simulate(Scenario::Promises, 0..300, false);
    assert_eq!(summary.failures, []);
    for exercised in [
        "conflicts caught by the ledger",
        "faults: clock steps",
        "faults: emptied disks",
        "faults: one-way partitions",
        "faults: rolled-back disks",
        "gates passed by rejoin",
        "lists without a silent host's endpoints",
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
fn a_replica_runs_once_and_on_its_latest_data_through_moves_and_restores() {
    let summary = simulate(Scenario::Volumes, 0..300, false);
    assert_eq!(summary.failures, []);
    for exercised in
        ["folders deleted", "launches refused", "moves", "restores", "unverified moves"]
    {
        let count = summary.tally.counts.get(&*format!("volumes: {exercised}"));
        assert!(count >= Some(&10), "{exercised}");
    }
}

#[test]
fn services_are_back_in_time_after_a_large_failure_and_no_serving_replica_is_replaced() {
    let summary = simulate(Scenario::Recovery, 0..50, false);
    assert_eq!(summary.failures, []);
    let kinds = |of| summary.tally.counts.keys().filter(|it| it.starts_with(of)).count();
    assert_eq!([kinds("recovery: "), kinds("endpoints: ")], [4, 3]);
}

#[test]
fn scarce_room_goes_to_the_shortest_promise_and_piled_replicas_spread_again() {
    let summary = simulate(Scenario::Scarcity, 0..24, false);
    assert_eq!(summary.failures, []);
    for exercised in ["reserved rivals", "guaranteed rivals", "piles"] {
        let count = summary.tally.counts.get(&*format!("scarcity: {exercised}"));
        assert!(count >= Some(&5), "{exercised}");
    }
}

#[test]
fn a_seed_replays_exactly() {
    let first = simulate(Scenario::Promises, 1000..1010, false);
    assert_eq!(simulate(Scenario::Promises, 1000..1010, false), first);
    assert_ne!(
        simulate(Scenario::Promises, 1010..1020, false).tally.fingerprint,
        first.tally.fingerprint
    );
}

/// In each of these, a harmless job was suspected while a quiet service's dependency was slow.
#[test]
fn a_starved_job_is_tried_again_once_the_service_is_calm() {
    for seed in [517, 5754, 7170, 7734] {
        assert_eq!(simulate(Scenario::Promises, seed..seed + 1, false).failures, []);
    }
}

/// In each of these, a finding or an experiment held a job for so long that it never finished.
#[test]
fn a_job_that_is_wrongly_held_still_finishes() {
    let blamed_twice = [32421, 44213, 57942, 69934, 84745, 85541];
    for seed in
        [2462, 3706, 3944, 5364, 7208, 24519, 33625, 36502, 44844].into_iter().chain(blamed_twice)
    {
        assert_eq!(simulate(Scenario::Promises, seed..seed + 1, false).failures, []);
    }
}

#[test]
fn promises_recover_from_a_surge_and_a_sick_host_and_added_replicas_go() {
    let summary = simulate(Scenario::Traffic, 0..48, false);
    assert_eq!(summary.failures, []);
    for exercised in [
        "surges",
        "slow hosts",
        "flapping hosts",
        "lossy hosts",
        "slow canaries",
        "good canaries",
        "changes of leader",
    ] {
        let count = summary.tally.counts.get(&*format!("traffic: {exercised}"));
        assert!(count >= Some(&5), "{exercised}");
    }
}

#[test]
fn tasks_that_wait_on_their_hosts_all_finish_once_and_keep_to_max_running() {
    let summary = simulate(Scenario::Arrays, 0..100, false);
    assert_eq!(summary.failures, []);
    assert!(summary.tally.counts.get("launches held") >= Some(&1000), "{:?}", summary.tally.counts);
}
