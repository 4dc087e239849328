//! The processes that a run starts.

use std::{
    collections::HashSet,
    fs, io,
    os::unix::{fs::FileExt, process::CommandExt},
    process::{Child, Command},
    time::Duration,
};

use anyhow::{Context, Result, bail, ensure};
use rustix::{
    process::{Pid, Signal, kill_process_group, set_parent_process_death_signal},
    thread::{CpuSet, sched_setaffinity},
};

pub fn run(command: &mut Command) -> Result<()> {
    let status = command.status().with_context(|| format!("cannot run {command:?}"))?;
    ensure!(status.success(), "{command:?} failed");
    Ok(())
}

pub fn pin(cpus: &[usize]) -> io::Result<()> {
    let mut mask = CpuSet::new();
    cpus.iter().for_each(|cpu| mask.set(*cpu));
    Ok(sched_setaffinity(None, &mask)?)
}

/// A process that leads a group. The group is killed with it.
pub struct Group(pub Child);

impl Group {
    pub fn start(command: &mut Command, cpu: usize) -> Result<Self> {
        let prepare = move || {
            set_parent_process_death_signal(Some(Signal::KILL))?;
            pin(&[cpu])
        };
        // SAFETY: the closure makes two system calls, and allocates nothing.
        let child = unsafe { command.pre_exec(prepare) }.spawn();
        child.map(Self).with_context(|| format!("cannot start {command:?}"))
    }

    pub fn signal(&self, signal: Signal) {
        let _may_have_gone = kill_process_group(Pid::from_child(&self.0), signal);
    }

    pub fn children(&self) -> Result<Vec<i32>> {
        let listed = fs::read_to_string(format!("/proc/{0}/task/{0}/children", self.0.id()))?;
        Ok(listed.split_whitespace().map(str::parse).collect::<Result<_, _>>()?)
    }

    /// The sum over the group of a field of proc_pid_stat(5).
    fn stat(&self, field: usize) -> Result<u64> {
        let of = |pid| {
            let stat = fs::read_to_string(format!("/proc/{pid}/stat"))?;
            let value = stat.rsplit_once(") ").and_then(|it| it.1.split(' ').nth(field - 3));
            Ok(value.context("a short stat file")?.parse::<u64>()?)
        };
        self.children()?.into_iter().chain([self.0.id() as i32]).map(of).sum()
    }

    pub fn cpu_time(&self) -> Result<Duration> {
        let ticks = self.stat(14)? + self.stat(15)?;
        Ok(Duration::from_secs(ticks) / rustix::param::clock_ticks_per_second() as u32)
    }

    /// A page that several of its processes share counts once.
    pub fn resident_bytes(&self) -> Result<u64> {
        const PRESENT: u64 = 1 << 63;
        const FRAME: u64 = (1 << 55) - 1;
        let (page, mut frames) = (rustix::param::page_size() as u64, HashSet::new());
        for pid in self.children()?.into_iter().chain([self.0.id() as i32]) {
            let table = fs::File::open(format!("/proc/{pid}/pagemap"))?;
            let maps = fs::read_to_string(format!("/proc/{pid}/maps"))?;
            for line in maps.lines().filter(|line| !line.ends_with("[vsyscall]")) {
                let mut bounds = line.split(['-', ' ']).map(|it| u64::from_str_radix(it, 16));
                let (Some(Ok(start)), Some(Ok(end))) = (bounds.next(), bounds.next()) else {
                    bail!("cannot read the mapping {line}");
                };
                let mut entries = vec![0; ((end - start) / page * 8) as usize];
                table.read_exact_at(&mut entries, start / page * 8)?;
                let entries = entries.as_chunks().0.iter().map(|it| u64::from_ne_bytes(*it));
                frames.extend(entries.filter(|it| it & PRESENT != 0).map(|it| it & FRAME));
            }
        }
        Ok(frames.len() as u64 * page)
    }
}

impl Drop for Group {
    fn drop(&mut self) {
        self.signal(Signal::KILL);
        let _reaped = self.0.kill().and_then(|()| self.0.wait());
    }
}
