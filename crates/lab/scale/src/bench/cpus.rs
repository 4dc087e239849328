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
    let (mut ours, mut theirs) = (CpuSet::new(), sched_getaffinity(None)?);
    let all: Vec<_> = (0..CpuSet::MAX_CPU).filter(|&cpu| theirs.is_set(cpu)).collect();
    let most = all.len() - 1;
    ensure!((1..=most).contains(&count), "--server-cpus: give 1 to {most} on this machine");
    for &cpu in &all[..count] {
        ours.set(cpu);
        theirs.unset(cpu);
    }
    for node in cluster.nodes() {
        confine(node.pid, if node.role == Role::Server { &ours } else { &theirs })?;
    }
    confine(std::process::id(), &ours)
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
