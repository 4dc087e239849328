//! Counts the CPU time of a policy's own processes: Tailbound's nodes and their helpers, or HAProxy.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs, mem, process,
};

/// The name under which the benchmark's own process is counted.
pub(crate) const BENCHMARK: &str = "benchmark";
const TICKS_A_SECOND: f64 = 100.0;

#[derive(Default)]
pub(super) struct Own {
    strangers: BTreeSet<u32>,
    /// Each process's CPU seconds at the last look.
    used: BTreeMap<u32, f64>,
}

impl Own {
    /// The CPU seconds that each has used since the last call, with its name.
    pub fn since_last(&mut self) -> Vec<(String, f64)> {
        let (strangers, before) = (mem::take(&mut self.strangers), mem::take(&mut self.used));
        let entries = fs::read_dir("/proc").into_iter().flatten().flatten();
        let mut found = Vec::new();
        for pid in entries.filter_map(|it| it.file_name().to_str()?.parse().ok()) {
            let name = (!strangers.contains(&pid)).then(|| name(pid)).flatten();
            if let Some((name, used)) = name.and_then(|name| Some((name, cpu(pid)?))) {
                found.push((name, used - before.get(&pid).unwrap_or(&0.0)));
                self.used.insert(pid, used);
            } else {
                self.strangers.insert(pid);
            }
        }
        found
    }
}

/// Machines that share a kernel differ in their network namespace.
fn name(pid: u32) -> Option<String> {
    if pid == process::id() {
        return Some(BENCHMARK.into());
    }
    let network = |pid| fs::read_link(format!("/proc/{pid}/ns/net")).ok();
    let read = |file| fs::read_to_string(format!("/proc/{pid}/{file}")).ok();
    if network(pid)? != network(process::id())? || read("cgroup")?.contains("/task-") {
        return None;
    }
    let line = read("cmdline")?;
    let mut words = line.split('\0');
    match (words.next()?, words.next()?) {
        ("haproxy", _) => Some("haproxy".into()),
        ("tailbound" | "tailbound-holder", verb) => Some(verb.into()),
        _ => None,
    }
}

fn cpu(pid: u32) -> Option<f64> {
    let stat = fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
    let user_and_system = stat.rsplit_once(") ")?.1.split(' ').skip(11).take(2);
    Some(user_and_system.flat_map(str::parse::<f64>).sum::<f64>() / TICKS_A_SECOND)
}
