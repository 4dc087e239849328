//! Every fault once. It needs root, iproute2, nftables, e2fsprogs, libfaketime and Redis.

use std::{process::Command, thread};

use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

const PROGRAM: &str = env!("CARGO_BIN_EXE_tailbound-lab");
/// The faults are dealt into this many runs, which go side by side as far as there are CPUs.
const RUNS: usize = 4;
const CPUS_OF_A_RUN: usize = 8;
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

/// The report of a run that failed.
fn run(faults: &[String], number: usize) -> Option<String> {
    let hand = Vec::from_iter(faults.iter().skip(number).step_by(RUNS).map(String::as_str));
    let flags =
        ["--seed", &(number + 2).to_string(), "--servers", "3", "--faults", &hand.join(",")];
    let output = Command::new(PROGRAM).args(["lab", "chaos"]).args(flags).output().unwrap();
    let [report, errors] = [&output.stdout, &output.stderr].map(|it| String::from_utf8_lossy(it));
    let passed = output.status.success() && report.contains(&format!("{} faults", hand.len()));
    (!passed).then(|| format!("lab chaos {}\n{report}{errors}", flags.join(" ")))
}

#[test]
fn the_promises_hold_through_every_fault() {
    let (faults, allowed) = (faults(), sched_getaffinity(None).unwrap());
    let cpus = Vec::from_iter((0..CpuSet::MAX_CPU).filter(|cpu| allowed.is_set(*cpu)));
    let lanes = (cpus.len() / CPUS_OF_A_RUN).clamp(1, RUNS);
    let lane = |lane: usize| {
        let mut own = CpuSet::new();
        cpus.chunks(cpus.len() / lanes).nth(lane).unwrap().iter().for_each(|cpu| own.set(*cpu));
        sched_setaffinity(None, &own).unwrap();
        Vec::from_iter((lane..RUNS).step_by(lanes).filter_map(|number| run(&faults, number)))
    };
    let failures: Vec<_> = thread::scope(|scope| {
        let running = Vec::from_iter((0..lanes).map(|it| scope.spawn(move || lane(it))));
        running.into_iter().flat_map(|it| it.join().unwrap()).collect()
    });
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}
