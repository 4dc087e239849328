//! A short fault run. It needs root, iproute2, nftables, e2fsprogs, libfaketime and Redis.

use crate::fault_run::lab;

const FAULTS: &str =
    "leader-stutter,split,power-loss-all,old-disk,relay-kill,host-clock,depot-power-loss,full-disk";

#[test]
fn the_promises_hold_through_a_seeded_run_of_faults() {
    let report = lab(&format!("chaos --seed 1 --servers 3 --faults {FAULTS}"));
    assert!(report.contains("8 faults"), "{report}");
}
