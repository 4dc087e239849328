//! Keeps the simulated fleet off the servers' CPUs, as it would be if it were real.

use std::fs;

use anyhow::{Result, ensure};
use rustix::{
    io::Errno,
    process::Pid,
    thread::{CpuSet, sched_getaffinity, sched_setaffinity},
};
use tailbound_devcluster::{Cluster, Role};

/// Gives the servers and this process the first `count` CPUs, and the relays and hosts the rest.
pub(super) fn set_apart(cluster: &Cluster, count: usize) -> Result<()> {
    let (ours, theirs) = split(|_| count, "--server-cpus")?;
    let (ours, theirs) = (set_of(&ours), set_of(&theirs));
    for node in cluster.nodes() {
        confine(node.pid, if node.role == Role::Server { &ours } else { &theirs })?;
    }
    confine(std::process::id(), &ours)
}

/// Confines this process, and so the hollow hosts, to the last `count` CPUs. Returns the words that
/// start a command on the others.
pub(super) fn keep_for_rig(count: usize) -> Result<Vec<String>> {
    let (others, ours) = split(|all| all.saturating_sub(count), "--rig-cpus")?;
    confine(std::process::id(), &set_of(&ours))?;
    let list = Vec::from_iter(others.iter().map(usize::to_string));
    Ok(vec!["taskset".into(), "-c".into(), list.join(",")])
}

/// This process's CPUs in two parts, neither of them empty.
fn split(at: impl Fn(usize) -> usize, flag: &str) -> Result<(Vec<usize>, Vec<usize>)> {
    let allowed = sched_getaffinity(None)?;
    let mut first = Vec::from_iter((0..CpuSet::MAX_CPU).filter(|&cpu| allowed.is_set(cpu)));
    let (at, most) = (at(first.len()), first.len() - 1);
    ensure!((1..=most).contains(&at), "{flag}: give 1 to {most} on this machine");
    let second = first.split_off(at);
    Ok((first, second))
}

fn set_of(cpus: &[usize]) -> CpuSet {
    let mut set = CpuSet::new();
    cpus.iter().for_each(|cpu| set.set(*cpu));
    set
}

fn confine(pid: u32, cpus: &CpuSet) -> Result<()> {
    for thread in fs::read_dir(format!("/proc/{pid}/task"))? {
        let id = Pid::from_raw(thread?.file_name().to_string_lossy().parse()?);
        match sched_setaffinity(id, cpus) {
            Ok(()) | Err(Errno::SRCH) => {}
            Err(error) => return Err(error.into()),
        }
    }
    Ok(())
}
