//! Checks every interleaving of a small cluster, and that each weaker rule fails the same check.

mod raft;

use raft::{Budget, Cluster, NO_COMMIT_IS_LOST, Rule, rosters};
use stateright::{Checker, Model};

const ONE_OF_EACH: Budget = Budget { elections: 1, writes: 1, restarts: 1, rejoins: 1 };

fn cluster(from: u64, to: u64, budget: Budget) -> Cluster {
    Cluster { rule: Rule::Gate, budget, rosters: rosters(from, to), slow_roll_calls: false }
}

fn assert_safe(cluster: Cluster) {
    cluster.checker().threads(4).spawn_dfs().join().assert_properties();
}

fn assert_loses_a_commit(rule: Rule, size: u64) {
    let cluster = Cluster { rule, ..cluster(size, size, ONE_OF_EACH) };
    cluster.checker().threads(4).spawn_bfs().join().assert_any_discovery(NO_COMMIT_IS_LOST);
}

#[test]
fn three_replicas_with_two_restarts() {
    assert_safe(cluster(3, 3, Budget { restarts: 2, ..ONE_OF_EACH }));
}

#[test]
fn three_replicas_that_all_restart() {
    assert_safe(cluster(3, 3, Budget { restarts: 3, rejoins: 0, ..ONE_OF_EACH }));
}

#[test]
fn three_replicas_with_slow_roll_calls() {
    assert_safe(Cluster { slow_roll_calls: true, ..cluster(3, 3, ONE_OF_EACH) });
}

#[test]
fn five_replicas() {
    assert_safe(cluster(5, 5, ONE_OF_EACH));
}

#[test]
fn a_fourth_replica_joins() {
    assert_safe(cluster(3, 4, Budget { writes: 0, rejoins: 0, ..ONE_OF_EACH }));
}

#[test]
fn the_leader_of_four_leaves() {
    assert_safe(cluster(4, 3, Budget { rejoins: 0, ..ONE_OF_EACH }));
}

#[test]
fn without_the_gate_commits_are_lost() {
    assert_loses_a_commit(Rule::NoGate, 3);
    assert_loses_a_commit(Rule::NoGate, 5);
}

#[test]
fn a_roll_call_of_a_majority_is_not_enough() {
    assert_loses_a_commit(Rule::MajorityRollCall, 5);
}

#[test]
fn a_rejoin_by_heartbeat_is_not_enough() {
    assert_loses_a_commit(Rule::HeartbeatRejoin, 5);
}
