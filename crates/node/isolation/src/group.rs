//! The handles on one task and on one best-effort job.

use std::{path::PathBuf, time::Duration};

pub(crate) use rustix::process::Signal;
use serde::{Deserialize, Serialize};
use tailbound_model::{JobId, Memory, Millicores, Resources, TaskId};

use crate::{
    Error, Isolation, Joiner, Result,
    backend::{Node, batch_job},
    error::{try_all, unless_gone},
};

/// Short, so that a capped job runs in many brief bursts, during which no queue can build up.
pub(crate) const SMOOTH_PERIOD: Duration = Duration::from_millis(10);
/// Spans several runs of a paced job, and fits twice into any second that the floor is judged by.
const BACKSTOP_PERIOD: Duration = Duration::from_millis(500);

/// Names one task's group.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct TaskKey {
    /// The task.
    pub task: TaskId,
    /// Its job.
    pub job: JobId,
    /// Guaranteed or reserved, as opposed to best-effort.
    pub committed: bool,
}

/// All the processes of one task.
#[derive(Clone, Debug)]
pub struct TaskGroup {
    pub(crate) host: Isolation,
    pub(crate) key: TaskKey,
}

impl TaskGroup {
    /// Which task this is.
    pub fn key(&self) -> TaskKey {
        self.key
    }

    /// Whether its job has a group, which keeps its limits for as long as it exists.
    pub fn job_exists(&self) -> bool {
        self.host.backend.exists(Node::Job { committed: self.key.committed, job: self.key.job })
    }

    /// Creates the group if need be, with a CPU weight and a memory limit to match `size`.
    pub fn create(&self, size: Resources) -> Result<()> {
        let committed = self.key.committed;
        if self.host.backend.restore(Node::Class { committed })? && !committed {
            self.host.egress.iter().try_for_each(|egress| egress.attach_again())?;
        }
        self.host.backend.create(self.key, size)?;
        if committed {
            return Ok(());
        }
        self.host.egress.iter().try_for_each(|egress| egress.add(self.key.job))?;
        self.host.shaper.iter().try_for_each(|shaper| shaper.add(self.key.job))
    }

    /// Changes a committed task's CPU weight to match a new reservation. One that is to come `last`
    /// among committed work is marked too: with a low weight alone it would keep whole CPUs while
    /// others queue on the rest.
    pub fn resize(&self, cpu: Millicores, last: bool) -> Result<()> {
        self.host.backend.resize(self.key, cpu, last)
    }

    /// Takes over a task that another process created, and whose `main` process is running.
    pub fn adopt(&self, main: u32) -> Result<()> {
        self.host.backend.adopt(self.key, main)
    }

    /// Prepares for one process to join.
    pub fn joiner(&self) -> Result<Joiner> {
        self.host.backend.joiner(self.key)
    }

    /// Its live processes; none if the group does not exist.
    pub fn pids(&self) -> Result<Vec<u32>> {
        unless_gone(self.host.backend.pids(self.key))
    }

    /// Like [`TaskGroup::pids`], but cheap and up to a second old. Use it for measuring only.
    pub fn recent_pids(&self) -> Vec<u32> {
        self.host.backend.recent_pids(self.key).unwrap_or_default()
    }

    /// Whether nothing of the task is left.
    pub fn is_empty(&self) -> Result<bool> {
        Ok(self.pids()?.is_empty())
    }

    /// Sends a signal to each of its processes.
    pub fn signal(&self, signal: Signal) -> Result<()> {
        signal_all(&self.pids()?, signal)
    }

    /// Kills its processes, frozen or not. Repeat it until the group is empty.
    pub fn kill(&self) -> Result<()> {
        unless_gone(self.host.backend.kill(self.key))
    }

    /// How many of its processes the kernel has killed for want of memory.
    pub fn oom_kills(&self) -> u64 {
        self.host.backend.oom_kills(self.key)
    }

    /// Whether it has needed more than its own limit. If not, any kill was for the host's lack.
    /// On cgroup v1 that may be unknown, if the kill came before [`TaskGroup::adopt`].
    pub fn ran_out_of_own_memory(&self) -> Option<bool> {
        self.host.backend.ran_out_of_own_memory(self.key)
    }

    /// Limits its processes and threads together.
    pub fn limit_processes(&self, limit: u32) -> Result<()> {
        self.host.backend.limit_processes(self.key, limit)
    }

    /// How often that limit has kept it from starting one.
    pub fn refused_forks(&self) -> u64 {
        self.host.backend.refused_forks(self.key)
    }

    /// The CPU time that it has used.
    pub fn cpu_time(&self) -> Result<Duration> {
        self.host.backend.cpu_time(Node::Task(self.key))
    }

    /// The memory that it holds, without page cache that could be dropped.
    pub fn memory_used(&self) -> Result<Memory> {
        self.host.backend.memory_used(self.key)
    }

    /// Its folder in the cgroup v2 tree, if there is one.
    pub fn unified_dir(&self) -> Option<PathBuf> {
        self.host.backend.unified_dir(Node::Task(self.key))
    }

    /// Removes the empty group, and its job's group if this was the last task there. Do not run it
    /// at the same time as [`TaskGroup::create`] for the same job.
    pub fn remove(&self) -> Result<()> {
        let TaskKey { committed, job, .. } = self.key;
        let backend = &self.host.backend;
        backend.remove(Node::Task(self.key))?;
        if !backend.try_tasks(Node::Job { committed, job })?.is_empty() {
            return Ok(());
        }
        if !committed {
            self.host.shaper.iter().try_for_each(|shaper| shaper.forget(job))?;
            self.host.egress.iter().for_each(|egress| egress.forget(job));
            self.host.topology.lock().release(job);
        }
        backend.remove(Node::Job { committed, job })
    }
}

/// All of one best-effort job's tasks on a host, those that start later included.
///
/// This is the only handle with knobs, and it cannot name committed work.
#[derive(Clone, Debug)]
pub struct JobGroup {
    pub(crate) host: Isolation,
    pub(crate) job: JobId,
}

impl JobGroup {
    /// Which job this is.
    pub fn job(&self) -> JobId {
        self.job
    }

    /// Sets its CPU weight among the best-effort jobs. A new group has that of one core.
    pub fn set_weight(&self, cpu: Millicores) -> Result<()> {
        unless_gone(self.host.backend.weigh_batch_job(self.job, cpu))
    }

    /// Whether it has a group on this host.
    pub fn exists(&self) -> bool {
        self.host.backend.exists(batch_job(self.job))
    }

    /// The CPU time that the job has used since it came to this host.
    pub fn cpu_time(&self) -> Result<Duration> {
        self.host.backend.cpu_time(batch_job(self.job))
    }

    /// The bytes that the job has sent, where the kernel can count them.
    pub fn sent(&self) -> Option<u64> {
        self.host.egress.as_ref()?.sent(self.job)
    }

    /// Freezes or thaws it.
    pub fn set_frozen(&self, frozen: bool) -> Result<()> {
        self.host.backend.set_frozen(Some(self.job), frozen)
    }

    /// Stops or continues these of its tasks with signals, which unlike a freeze wait for no lock. A
    /// process that is being born may be missed.
    pub fn set_stopped(
        &self,
        tasks: impl IntoIterator<Item = TaskId>,
        stopped: bool,
    ) -> Result<()> {
        if !self.host.backend.may_signal() {
            return Ok(());
        }
        let signal = if stopped { Signal::STOP } else { Signal::CONT };
        let keys = tasks.into_iter().map(|task| TaskKey { task, job: self.job, committed: false });
        try_all(keys.map(|key| signal_all(&self.host.backend.recent_pids(key)?, signal)))
    }

    /// Confines it to so many CPUs, on whole cores and apart from other confined jobs, or lets it use all.
    pub fn set_cores(&self, cores: Option<usize>) -> Result<()> {
        let cpus = match cores.filter(|&count| count < self.host.cpus().count()) {
            Some(count) => self.host.topology.lock().confine(self.job, count),
            None => {
                self.host.topology.lock().release(self.job);
                self.host.cpus().clone()
            }
        };
        self.host.backend.set_cpus(batch_job(self.job), &cpus)
    }

    /// Caps its CPU time.
    pub fn set_cpu_quota(&self, quota: Option<Millicores>) -> Result<()> {
        self.host.backend.set_cpu_quota(Some(self.job), quota, SMOOTH_PERIOD)
    }

    /// Like [`JobGroup::set_cpu_quota`], which undoes it, but the job may use its time in bursts.
    pub fn set_cpu_backstop(&self, quota: Millicores) -> Result<()> {
        self.host.backend.set_cpu_quota(Some(self.job), Some(quota), BACKSTOP_PERIOD)
    }

    /// Caps its reads, and its writes, on each disk. On cgroup v1, buffered writes escape.
    pub fn set_disk_rate(&self, bytes_per_second: Option<u64>) -> Result<()> {
        self.host.backend.set_disk_rate(self.job, bytes_per_second)
    }

    /// The `SO_PRIORITY` with which another process can send in the job's class, if the link is shaped.
    pub fn network_priority(&self) -> Option<u32> {
        self.host.shaper.as_ref()?.priority(self.job)
    }

    /// Caps what it sends on the shaped interface. This runs `tc`, and so may take long.
    pub fn set_network_rate(&self, bytes_per_second: Option<u64>) -> Result<()> {
        let shaper = self.host.shaper.as_ref();
        shaper.map_or(Ok(()), |shaper| shaper.set_rate(self.job, bytes_per_second))
    }
}

pub(crate) fn signal_all(pids: &[u32], signal: Signal) -> Result<()> {
    let pids = pids.iter().filter_map(|&pid| rustix::process::Pid::from_raw(pid as i32));
    try_all(pids.map(|pid| {
        let sent = rustix::process::kill_process(pid, signal);
        sent.map_err(|cause| Error::new(format!("signal process {pid}"), cause))
    }))
}
