//! The fleet-scale benchmarks, on a small cell.

use std::process::Command;

#[test]
fn a_small_cell_becomes_whole_after_each_overload_with_no_task_stopped() {
    let line = "lab scale overload --hosts 400 --relays 2 --seconds 5 --within 100";
    let output = Command::new(super::PROGRAM).args(line.split(' ')).output().unwrap();
    let [printed, logged] = [&output.stdout, &output.stderr].map(|it| String::from_utf8_lossy(it));
    assert!(output.status.success(), "{printed}\n{logged}");
    assert_eq!(printed.matches("whole_after_s").count(), 2, "{printed}");
}
