//! A short fault run. It needs root, iproute2, nftables, e2fsprogs, libfaketime and Redis.

use std::process::Command;

use crate::PROGRAM;

const FAULTS: &str =
    "leader-stutter,split,power-loss-all,old-disk,relay-kill,host-clock,depot-power-loss,full-disk";

#[test]
fn the_promises_hold_through_a_seeded_run_of_faults() {
    let flags = ["--seed", "1", "--servers", "3", "--faults", FAULTS];
    let output = Command::new(PROGRAM).args(["lab", "chaos"]).args(flags).output().unwrap();
    let [report, errors] = [&output.stdout, &output.stderr].map(|it| String::from_utf8_lossy(it));
    assert!(output.status.success(), "{report}{errors}");
    assert!(report.contains("8 faults"), "{report}");
}
