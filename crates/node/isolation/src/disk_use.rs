//! What a changing set of processes reads from and writes to disk.

use std::{
    collections::{BTreeMap, btree_map::Entry},
    fs::File,
    os::{fd::AsRawFd, unix::fs::FileExt},
    time::Duration,
};

use rustix::{
    process::{Resource, getrlimit},
    time::{ClockId, clock_gettime},
};

use crate::{
    error::field,
    process::{Stat, from_ticks},
};

/// Bytes that processes read from and write to disk. Buffered writes count when they are made, so
/// they show before writeback hurts anyone, and on cgroup v1 too.
#[derive(Debug)]
pub struct DiskCounter {
    /// Since boot. A process that is older has totals that are history, not growth.
    since: Duration,
    processes: BTreeMap<u32, Process>,
    /// What has been counted of children that were reaped during the last reading. The kernel adds
    /// their totals to their parents', which may have been read just before.
    inherited: u64,
}

#[derive(Debug)]
struct Process {
    /// An open file makes a reading one system call, and cannot be mistaken for that of a reused pid.
    io: Option<File>,
    parent: u32,
    counted: u64,
}

impl Default for DiskCounter {
    fn default() -> Self {
        let now = Duration::try_from(clock_gettime(ClockId::Boottime)).unwrap_or_default();
        // The kernel rounds a process's start down to a tick.
        let since = now.saturating_sub(from_ticks(1));
        Self { since, processes: BTreeMap::new(), inherited: 0 }
    }
}

impl DiskCounter {
    /// Counts these processes too, each until it has been reaped.
    pub fn follow(&mut self, pids: &[u32]) {
        // However many processes there are, three quarters of the descriptors stay for other uses.
        let spare = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX) / 4;
        for &pid in pids {
            if let Entry::Vacant(place) = self.processes.entry(pid)
                && let (Some(stat), Ok(io)) = (Stat::of(pid), open(pid))
            {
                let counted = if stat.started < self.since { total(&io).unwrap_or(0) } else { 0 };
                let io = Some(io).filter(|io| (io.as_raw_fd() as u64) < spare);
                place.insert(Process { io, parent: stat.parent, counted });
            }
        }
    }

    /// The bytes since the last call.
    pub fn take(&mut self) -> u64 {
        let (mut grown, mut reaped) = (0, Vec::new());
        for (&pid, process) in &mut self.processes {
            match process.io.as_ref().map_or_else(|| total(&open(pid).ok()?), total) {
                Some(now) => {
                    grown += now.saturating_sub(std::mem::replace(&mut process.counted, now))
                }
                None => reaped.push(pid),
            }
        }
        let children = reaped.iter().map(|pid| &self.processes[pid]);
        let heirs = children.filter(|child| self.processes.contains_key(&child.parent));
        let inherited: u64 = heirs.map(|child| child.counted).sum();
        reaped.iter().for_each(|pid| drop(self.processes.remove(pid)));
        let grown = grown.saturating_sub(self.inherited);
        self.inherited = inherited.saturating_sub(grown);
        grown.saturating_sub(inherited)
    }
}

/// The bytes that one process writes.
#[derive(Debug)]
pub struct WriteCounter {
    io: Option<File>,
    counted: u64,
}

impl WriteCounter {
    /// Counts from the process's start.
    pub fn of(pid: u32) -> Self {
        Self { io: open(pid).ok(), counted: 0 }
    }

    /// The bytes since the last call, unless the process has gone.
    pub fn take(&mut self) -> Option<u64> {
        let [_, written] = read_and_written(self.io.as_ref()?)?;
        Some(written.saturating_sub(std::mem::replace(&mut self.counted, written)))
    }
}

fn open(pid: u32) -> std::io::Result<File> {
    File::open(format!("/proc/{pid}/io"))
}

fn total(io: &File) -> Option<u64> {
    read_and_written(io).map(|[read, written]| read + written)
}

fn read_and_written(io: &File) -> Option<[u64; 2]> {
    let mut buffer = [0; 256];
    let length = io.read_at(&mut buffer, 0).ok()?;
    let text = str::from_utf8(&buffer[..length]).ok()?;
    Some([field(text, "read_bytes:")?, field(text, "write_bytes:")?])
}

#[cfg(test)]
mod tests {
    use std::{
        io::{BufRead, BufReader, Write},
        process::{Command, Stdio},
    };

    use super::*;

    #[test]
    fn each_of_many_children_counts_once_although_its_parent_inherits_its_totals() {
        const CHILDREN: usize = 50;
        // Each child writes, says who it is, and waits for a line before it ends.
        let script = format!(
            "exec 3<&0; echo $$; read go; for n in $(seq {CHILDREN}); do
                 sh -c 'head -c 1048576 /dev/zero >$$; echo $$; read go' <&3 & done
             wait; echo reaped; read go"
        );
        let folder = tempfile::tempdir_in("/var/tmp").unwrap();
        let mut counter = DiskCounter::default();
        let mut shell = Command::new("sh");
        shell.args(["-c", &script]).current_dir(&folder);
        let mut shell = shell.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
        let mut input = shell.stdin.take().unwrap();
        let mut lines = BufReader::new(shell.stdout.take().unwrap()).lines().map(Result::unwrap);
        counter.follow(&[lines.next().unwrap().parse().unwrap()]);
        writeln!(input).unwrap();
        let children: Vec<u32> =
            lines.by_ref().take(CHILDREN).flat_map(|pid| pid.parse()).collect();
        counter.follow(&children);
        let written = counter.take() >> 20;
        input.write_all(&[b'\n'; CHILDREN]).unwrap();
        assert_eq!(lines.next().unwrap(), "reaped");
        let again = (counter.take() + counter.take()) >> 20;
        drop(input);
        shell.wait().unwrap();
        assert!((50..60).contains(&written) && again < 5, "{written} MiB, and then {again}");
    }
}
