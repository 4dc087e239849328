//! What cgroups and process controls both provide.

use std::{
    fmt::Debug,
    path::{Path, PathBuf},
    time::Duration,
};

use tailbound_model::{JobId, Memory, Millicores, Resources, TaskId};

use crate::{CpuSet, Joiner, Knobs, Result, TaskKey, error::try_numbered};

/// A node of the group tree.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Node {
    /// All committed work, or all best-effort work.
    Class {
        committed: bool,
    },
    Job {
        committed: bool,
        job: JobId,
    },
    Task(TaskKey),
}

impl Node {
    pub const BATCH: Self = Self::Class { committed: false };
    pub const COMMITTED: Self = Self::Class { committed: true };

    pub fn parent(self) -> Option<Self> {
        match self {
            Self::Class { .. } => None,
            Self::Job { committed, .. } => Some(Self::Class { committed }),
            Self::Task(TaskKey { committed, job, .. }) => Some(Self::Job { committed, job }),
        }
    }

    /// The node's folder beneath `base`, for the host with this key.
    pub fn path(self, base: &Path, key: &str) -> PathBuf {
        let name = match self {
            Self::Class { committed: true } => format!("tailbound-{key}-committed"),
            Self::Class { committed: false } => format!("tailbound-{key}-batch"),
            Self::Job { job, .. } => format!("job-{job}"),
            Self::Task(task) => format!("task-{}", task.task),
        };
        self.parent().map_or_else(|| base.to_owned(), |parent| parent.path(base, key)).join(name)
    }

    /// The tasks at or beneath the node.
    pub fn tasks(self, base: &Path, key: &str) -> Result<Vec<TaskKey>> {
        let path = self.path(base, key);
        Ok(match self {
            Self::Class { committed } => {
                let jobs = try_numbered(path, "job-")?.into_iter().map(JobId);
                let each = jobs.map(|job| Self::Job { committed, job }.tasks(base, key));
                each.collect::<Result<Vec<_>>>()?.concat()
            }
            Self::Job { committed, job } => (try_numbered(path, "task-")?.into_iter())
                .map(|task| TaskKey { task: TaskId(task), job, committed })
                .collect(),
            Self::Task(task) => vec![task],
        })
    }

    /// Whether the task is at or beneath the node.
    pub fn holds(self, task: TaskKey) -> bool {
        std::iter::successors(Some(Self::Task(task)), |it| it.parent()).any(|it| it == self)
    }
}

/// One way of grouping and limiting processes. Every call may be repeated.
///
/// The knobs that only some back ends have do nothing by default; [`Backend::knobs`] tells which
/// work. They take a best-effort job, so that no call can cap committed work.
pub(crate) trait Backend: Debug + Send + Sync {
    fn name(&self) -> &'static str;
    fn knobs(&self) -> Knobs;
    fn missing_controls(&self) -> Vec<String>;
    fn try_tasks(&self, node: Node) -> Result<Vec<TaskKey>>;
    fn exists(&self, node: Node) -> bool;
    fn create(&self, task: TaskKey, size: Resources) -> Result<()>;
    fn joiner(&self, task: TaskKey) -> Result<Joiner>;

    /// None if they cannot be listed, so nothing may be concluded from a task's absence.
    fn tasks(&self, node: Node) -> Vec<TaskKey> {
        self.try_tasks(node).unwrap_or_default()
    }

    /// Takes over a running task that this process did not create.
    fn adopt(&self, task: TaskKey, main: u32) -> Result<()>;

    /// Makes a class again if it has gone, and says whether it had. systemd removes the empty cgroups
    /// of a unit that stops.
    fn restore(&self, _class: Node) -> Result<bool> {
        Ok(false)
    }

    /// The `cpu.idle` file of the best-effort class, if there is one.
    fn idle_switch(&self) -> Option<std::path::PathBuf> {
        None
    }
    fn pids(&self, task: TaskKey) -> Result<Vec<u32>>;
    fn batch_job_of(&self, pid: u32) -> Option<JobId>;
    fn kill(&self, task: TaskKey) -> Result<()>;
    /// Removes the node and everything beneath it, which must hold no processes.
    fn remove(&self, node: Node) -> Result<()>;
    fn cpu_time(&self, node: Node) -> Result<Duration>;
    fn close_counters(&self) {}
    fn memory_used(&self, task: TaskKey) -> Result<Memory>;
    /// Freezes or thaws one best-effort job, or all of them.
    fn set_frozen(&self, job: Option<JobId>, frozen: bool) -> Result<()>;
    fn set_cpus(&self, job: Node, cpus: &CpuSet) -> Result<()>;

    /// Whether a stop signal may stand in for a freeze.
    fn may_signal(&self) -> bool {
        true
    }

    /// Like `pids`, but may be a second old if that is cheaper.
    fn recent_pids(&self, task: TaskKey) -> Result<Vec<u32>> {
        self.pids(task)
    }

    /// Removes what is left once both classes have been removed.
    fn close(&self) -> Result<()> {
        Ok(())
    }

    fn resize(&self, _task: TaskKey, _cpu: Millicores, _last: bool) -> Result<()> {
        Ok(())
    }

    fn weigh_batch_job(&self, _job: JobId, _cpu: Millicores) -> Result<()> {
        Ok(())
    }

    fn memory_limit(&self) -> Option<Memory> {
        None
    }

    fn cpu_limit(&self) -> Option<Millicores> {
        None
    }

    fn oom_kills(&self, _task: TaskKey) -> u64 {
        0
    }

    fn ran_out_of_own_memory(&self, _task: TaskKey) -> Option<bool> {
        Some(false)
    }

    fn left_in_memory(&self) -> Memory {
        Memory(0)
    }

    fn limit_processes(&self, _task: TaskKey, _limit: u32) -> Result<()> {
        Ok(())
    }

    fn refused_forks(&self, _task: TaskKey) -> u64 {
        0
    }

    fn use_lowest_weight(&self) -> Result<()> {
        Ok(())
    }

    fn set_cpu_quota(
        &self,
        _job: Option<JobId>,
        _quota: Option<Millicores>,
        _period: Duration,
    ) -> Result<()> {
        Ok(())
    }

    fn set_disk_rate(&self, _job: JobId, _bytes_per_second: Option<u64>) -> Result<()> {
        Ok(())
    }

    /// The node's folder in the cgroup v2 tree.
    fn unified_dir(&self, _node: Node) -> Option<PathBuf> {
        None
    }
}

/// The node of one best-effort job.
pub(crate) fn batch_job(job: JobId) -> Node {
    Node::Job { committed: false, job }
}
