//! How long a changing set of threads waits for a CPU.

use std::{
    collections::BTreeMap,
    fs::{self, File},
    os::unix::fs::FileExt,
    time::Duration,
};

use crate::{CpuSet, process::threads};

/// The most threads of one task whose run-queue delay is read. A sample is enough for a mean.
const MAX_THREADS: usize = 12;

/// Open `/proc` files with the two counters last read from each. Keeping them open makes a reading
/// one system call, and a reused pid cannot be mistaken for its former owner.
#[derive(Debug, Default)]
struct Followed(BTreeMap<u32, (File, Option<[u64; 2]>)>);

impl Followed {
    fn follow(&mut self, ids: &[u32], path: impl Fn(u32) -> String) {
        self.0.retain(|id, _| ids.contains(id));
        for &id in ids {
            if !self.0.contains_key(&id)
                && let Ok(file) = File::open(path(id))
            {
                self.0.insert(id, (file, None));
            }
        }
    }

    /// How much each file's counters grew. A file's first reading only sets its start.
    fn growth(&mut self, parse: impl Fn(&str) -> Option<[u64; 2]>) -> Vec<(u32, [u64; 2])> {
        let mut buffer = [0; 256];
        let mut grown = Vec::with_capacity(self.0.len());
        self.0.retain(|&id, (file, last)| {
            let Ok(length) = file.read_at(&mut buffer, 0) else { return false };
            let Some(now) = str::from_utf8(&buffer[..length]).ok().and_then(&parse) else {
                return false;
            };
            if let Some(before) = last.replace(now) {
                grown.push((id, [0, 1].map(|n| now[n].saturating_sub(before[n]))));
            }
            true
        });
        grown
    }
}

fn schedstat(thread: u32) -> String {
    format!("/proc/{thread}/task/{thread}/schedstat")
}

/// The nanoseconds that a thread has waited, and how often.
fn waits(schedstat: &str) -> Option<[u64; 2]> {
    let mut numbers = schedstat.split_whitespace().skip(1).map(|number| number.parse().ok());
    Some([numbers.next()??, numbers.next()??])
}

/// The kernel's threads that take packets in when that is not done at once.
#[derive(Debug, Default)]
pub struct Receivers(Followed);

impl Receivers {
    /// Finds them, unless this is a container that cannot see them. It reads a file for each kernel thread.
    pub fn list() -> Vec<u32> {
        let cpus = CpuSet::allowed().ok();
        let receives = |thread: &u32| {
            let name = fs::read_to_string(format!("/proc/{thread}/comm")).unwrap_or_default();
            is_receiver(name.trim_end(), cpus.as_ref())
        };
        let all = fs::read_to_string("/proc/2/task/2/children").unwrap_or_default();
        all.split_whitespace().filter_map(|id| id.parse().ok()).filter(receives).collect()
    }

    /// Follows these and no others.
    pub fn follow(&mut self, threads: &[u32]) {
        self.0.follow(threads, schedstat);
    }

    /// The most that any one has waited for a CPU since the last call.
    pub fn take_longest_wait(&mut self) -> Duration {
        let waited = self.0.growth(waits).into_iter().map(|(_, [waited, _])| waited);
        Duration::from_nanos(waited.max().unwrap_or(0))
    }
}

/// An agent that is confined to some `cpus` shares its machine, and the other CPUs serve other hosts.
fn is_receiver(name: &str, cpus: Option<&CpuSet>) -> bool {
    let is_ours = |cpu: &str| cpus.is_none_or(|cpus| cpus.iter().any(|it| cpu.parse() == Ok(it)));
    match name.split_once('/') {
        Some(("ksoftirqd", cpu)) => is_ours(cpu),
        // A thread's name is cut at 15 bytes, which can hide its CPU.
        Some((kind, _)) => ["napi", "backlog_napi"].contains(&kind),
        None => false,
    }
}

/// How long threads that were ready to run waited for a CPU.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct RunQueue {
    /// The total wait.
    pub waited: Duration,
    /// How many waits that covers.
    pub waits: u64,
}

/// Samples the run-queue delay of one task's threads.
#[derive(Debug, Default)]
pub struct RunQueueCounter {
    threads: Followed,
    /// The followed threads that have run since the last `follow`.
    active: Vec<u32>,
    /// Rotates the sample through the threads that are not followed.
    cursor: usize,
}

impl RunQueueCounter {
    /// Keeps most of the threads that have been running, and tries others in place of the rest.
    pub fn follow(&mut self, pids: &[u32]) {
        let mut chosen = std::mem::take(&mut self.active);
        let all = pids.iter().flat_map(|&pid| threads(pid));
        let mut others: Vec<u32> = all.filter(|thread| !chosen.contains(thread)).collect();
        chosen.truncate(MAX_THREADS - others.len().min(MAX_THREADS / 4));
        let (room, start) = (MAX_THREADS - chosen.len(), self.cursor % others.len().max(1));
        others.rotate_left(start);
        chosen.extend(others.into_iter().take(room));
        self.cursor = start + room;
        self.threads.follow(&chosen, schedstat);
    }

    /// The waits since the last call.
    pub fn take(&mut self) -> RunQueue {
        let mut total = RunQueue::default();
        for (thread, [waited, waits]) in self.threads.growth(waits) {
            total.waited += Duration::from_nanos(waited);
            total.waits += waits;
            if waits > 0 && !self.active.contains(&thread) {
                self.active.push(thread);
            }
        }
        total
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_wait_on_another_hosts_cpu_is_not_this_hosts() {
        let cpus = "1,12".parse().unwrap();
        let names = ["ksoftirqd/12", "ksoftirqd/2", "napi/eth0-7", "kworker/1:0"];
        assert_eq!(names.map(|name| is_receiver(name, Some(&cpus))), [true, false, true, false]);
    }
}
