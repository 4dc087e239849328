//! Every fault once. It needs root, iproute2, nftables, e2fsprogs, libfaketime and Redis.

mod fault_run;

use std::{
    process::Command,
    sync::{Mutex, PoisonError},
};

const PROGRAM: &str = env!("CARGO_BIN_EXE_tailbound-lab");
/// The faults are dealt into this many runs, with a test for each.
const RUNS: usize = 4;
/// It starves the whole machine on purpose, so `tests/known-bugs` runs it.
const LEFT_OUT: &str = "host-busy";

fn faults() -> Vec<String> {
    let help = Command::new(PROGRAM).args(["lab", "chaos", "--help"]).output().unwrap().stdout;
    let help = String::from_utf8(help).unwrap();
    let names =
        help.lines().filter_map(|line| Some(line.trim().strip_prefix("- ")?.split_once(':')?.0));
    let names = Vec::from_iter(names.map(String::from));
    assert!(names.iter().any(|name| name == LEFT_OUT), "{help}");
    names.into_iter().filter(|name| name != LEFT_OUT).collect()
}

/// Runs `lab` with these words, and gives its report if it passes.
fn lab(words: &str) -> String {
    // A run uses all of this process's CPUs. `scripts/test` gives each test a process and CPUs of its own.
    static CPUS: Mutex<()> = Mutex::new(());
    let _held = CPUS.lock().unwrap_or_else(PoisonError::into_inner);
    fault_run::lab(words)
}

fn run(number: usize) {
    let faults = faults();
    let hand = Vec::from_iter(faults.iter().skip(number).step_by(RUNS).map(String::as_str));
    let report =
        lab(&format!("chaos --seed {} --servers 3 --faults {}", number + 2, hand.join(",")));
    assert!(report.contains(&format!("{} faults", hand.len())), "{report}");
}

#[test]
fn the_promises_hold_through_the_first_quarter_of_the_faults() {
    run(0);
}

#[test]
fn the_promises_hold_through_the_second_quarter_of_the_faults() {
    run(1);
}

#[test]
fn the_promises_hold_through_the_third_quarter_of_the_faults() {
    run(2);
}

#[test]
fn the_promises_hold_through_the_last_quarter_of_the_faults() {
    run(3);
}

#[test]
fn the_promises_hold_through_surges_sick_hosts_and_a_lost_zone() {
    let events =
        "lossy-host,returning-zone,flapping-host,slow-host,surge,neighbours,lost-zone,dead-host";
    let report =
        lab(&format!("bench recovery --check --warm-up 20 --parallel 4 --events {events}"));
    assert_eq!(report.matches("ok     replicas").count(), 8, "{report}");
}
