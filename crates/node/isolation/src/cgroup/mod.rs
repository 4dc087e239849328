//! The cgroup back end. Each controller is used through v2 where it is offered there, and through
//! v1 otherwise, so pure and hybrid layouts take the same code.

mod edits;
mod lent;
mod memory;
mod mounts;
mod named;
mod pids;
mod setup;
#[cfg(test)]
mod tests;
mod undo;
mod usage;

use std::{
    collections::{BTreeMap, BTreeSet},
    fs,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    time::Duration,
};

pub use lent::Lent;
pub(crate) use mounts::{Base, in_v1, on_disks};
pub use named::NamedCgroup;
use parking_lot::Mutex;
pub(crate) use setup::bases_at;
use tailbound_model::{JobId, Memory, Millicores, Resources};
pub use undo::Undo;

use crate::{
    CpuSet, Error, Joiner, Knobs, Result, TaskKey,
    backend::{Backend, Node, batch_job},
    error::{ensure, field, read, try_all, unless_gone, write},
    group::{Signal, signal_all},
};

/// The kernel accepts no smaller quota. A cap that would need one gets a longer period.
const MIN_QUOTA_US: u64 = 1_000;
/// The kernel accepts no longer period.
const MAX_PERIOD_US: u64 = 1_000_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Controller {
    /// Listing, freezing and killing.
    Members,
    /// Counting CPU time.
    Usage,
    Cpu,
    Cpuset,
    Memory,
    Disk,
    Pids,
}

impl Controller {
    const ALL: [Self; 7] =
        [Self::Members, Self::Usage, Self::Cpu, Self::Cpuset, Self::Memory, Self::Disk, Self::Pids];

    fn v1_name(self) -> &'static str {
        match self {
            Self::Members => "freezer",
            Self::Usage => "cpuacct",
            Self::Cpu => "cpu",
            Self::Cpuset => "cpuset",
            Self::Memory => "memory",
            Self::Disk => "blkio",
            Self::Pids => "pids",
        }
    }

    /// `None` for what every v2 cgroup has.
    fn v2_name(self) -> Option<&'static str> {
        match self {
            Self::Members | Self::Usage => None,
            Self::Disk => Some("io"),
            _ => Some(self.v1_name()),
        }
    }
}

#[derive(Debug)]
pub(crate) struct Cgroups {
    key: String,
    cpus: CpuSet,
    bases: BTreeMap<Controller, mounts::Base>,
    has_idle: bool,
    /// The weights of the tasks that are marked idle, which the kernel does not keep.
    marked: Mutex<BTreeMap<TaskKey, Millicores>>,
    usage: usage::Usage,
    alarms: memory::Alarms,
}

impl Cgroups {
    /// The folder that holds a node's settings for one controller, and whether it is v2.
    fn dir(&self, controller: Controller, node: Node) -> Option<(PathBuf, bool)> {
        let base = self.bases.get(&controller)?;
        // A v1 disk cap does not reach child groups, and a v1 cpuset cannot shrink beneath them.
        let stops_at_job = !base.v2 && matches!(controller, Controller::Cpuset | Controller::Disk);
        let node =
            if stops_at_job && matches!(node, Node::Task(_)) { node.parent()? } else { node };
        Some((base.path(node, &self.key), base.v2))
    }

    fn file(&self, controller: Controller, node: Node, v1: &str, v2: &str) -> Option<PathBuf> {
        self.dir(controller, node).map(|(dir, is_v2)| dir.join(if is_v2 { v2 } else { v1 }))
    }

    /// The node's folder in each hierarchy.
    fn dirs(&self, node: Node) -> BTreeSet<PathBuf> {
        self.bases.keys().filter_map(|&c| self.dir(c, node)).map(|(dir, _)| dir).collect()
    }

    fn members(&self, node: Node) -> PathBuf {
        self.bases[&Controller::Members].path(node, &self.key)
    }

    /// Gives the node as much weight as `cores` ordinary processes.
    fn set_weight(&self, node: Node, cores: f64) -> Result<()> {
        let base = &self.bases[&Controller::Cpu];
        let dir = base.path(node, &self.key);
        if base.v2 {
            ensure(dir.join("cpu.weight"), ((cores * 100.0) as u64).clamp(1, 10_000))
        } else {
            ensure(dir.join("cpu.shares"), ((cores * 1024.0) as u64).clamp(2, 262_144))
        }
    }

    /// Marks a group idle, or not. An idle one takes no weight.
    fn set_idle(&self, node: Node, idle: bool) -> Result<()> {
        let file = self.file(Controller::Cpu, node, "cpu.idle", "cpu.idle");
        file.filter(|_| self.has_idle).map_or(Ok(()), |file| write(file, u8::from(idle)))
    }

    /// Makes a committed job weigh what its tasks, which may differ in size, do together.
    fn weigh_job(&self, job: Node) -> Result<()> {
        let base = &self.bases[&Controller::Cpu];
        let (file, per_core) = if base.v2 { ("cpu.weight", 100.0) } else { ("cpu.shares", 1024.0) };
        let cores = |task| {
            let marked = self.marked.lock().get(&task).map(|cpu| cpu.cores());
            marked.or_else(|| {
                let text = read(base.path(Node::Task(task), &self.key).join(file)).ok()?;
                Some(text.trim().parse::<f64>().ok()? / per_core)
            })
        };
        // An earlier release marked jobs.
        self.set_idle(job, false)?;
        self.set_weight(job, self.tasks(job).into_iter().filter_map(cores).sum())
    }

    /// Whether best-effort work yields to everything on the machine. `cpu.idle` counts only among
    /// siblings, so that depends on its topmost cgroup.
    fn yields_to_all(&self) -> bool {
        let class = self.bases[&Controller::Cpu].path(Node::BATCH, &self.key);
        let cgroups = class.ancestors().take_while(|dir| dir.join("cgroup.procs").exists());
        let top = Vec::from_iter(cgroups).into_iter().rev().nth(1);
        top.is_some_and(|top| read(top.join("cpu.idle")).is_ok_and(|idle| idle.trim() == "1"))
    }

    fn limit_memory(&self, node: Node, limit: Memory) -> Result<()> {
        match self.dir(Controller::Memory, node) {
            Some((dir, true)) => {
                write(dir.join("memory.max"), limit.0)?;
                unless_gone(write(dir.join("memory.swap.max"), 0))
            }
            Some((dir, false)) => {
                write(dir.join("memory.limit_in_bytes"), limit.0)?;
                unless_gone(write(dir.join("memory.swappiness"), 0))
            }
            None => Ok(()),
        }
    }
}

impl Backend for Cgroups {
    fn name(&self) -> &'static str {
        if self.bases[&Controller::Cpu].v2 { "cgroup v2" } else { "cgroup v1" }
    }

    fn knobs(&self) -> Knobs {
        let has = |c, v1, v2| self.file(c, Node::BATCH, v1, v2).is_some_and(|file| file.exists());
        Knobs {
            cpu_quota: has(Controller::Cpu, "cpu.cfs_quota_us", "cpu.max"),
            disk_rate: has(Controller::Disk, "blkio.throttle.write_bps_device", "io.max"),
            network_rate: false,
        }
    }

    fn missing_controls(&self) -> Vec<String> {
        let gaps = [
            (!self.has_idle, "cpu.idle (needs Linux 5.15)"),
            (
                self.has_idle && !self.yields_to_all(),
                "CPU priority for programs outside the agent's cgroup (see --batch-cgroup)",
            ),
            (!self.knobs().cpu_quota, "CPU quotas"),
            (!self.bases.contains_key(&Controller::Cpuset), "CPU sets"),
            (!self.bases.contains_key(&Controller::Memory), "memory limits"),
            (!self.bases.contains_key(&Controller::Pids), "process limits"),
            (!self.knobs().disk_rate, "disk caps"),
        ];
        gaps.into_iter().filter(|(missing, _)| *missing).map(|(_, name)| name.into()).collect()
    }

    fn adopt(&self, task: TaskKey, _main: u32) -> Result<()> {
        self.set_alarms(task);
        // They have missed such a kill.
        if self.oom_kills(task) > 0 {
            self.alarms.forget(Node::Task(task));
        }
        Ok(())
    }

    fn try_tasks(&self, node: Node) -> Result<Vec<TaskKey>> {
        node.tasks(self.bases[&Controller::Members].above(node), &self.key)
    }

    fn exists(&self, node: Node) -> bool {
        self.members(node).exists()
    }

    fn restore(&self, class: Node) -> Result<bool> {
        if self.dirs(class).iter().all(|dir| dir.exists()) {
            return Ok(false);
        }
        // One that is left half made would pass for whole.
        self.make_class(class).inspect_err(|_| drop(self.remove(class)))?;
        Ok(true)
    }

    fn create(&self, task: TaskKey, size: Resources) -> Result<()> {
        self.make(Node::Job { committed: task.committed, job: task.job })?;
        self.make(Node::Task(task))?;
        self.limit_memory(Node::Task(task), size.memory)?;
        self.set_alarms(task);
        self.resize(task, size.cpu, false)
    }

    /// The mark has the kernel wake other work on the task's CPU. It is on the task's group, so that
    /// the job keeps a weight: the class weighs on each CPU what its jobs there do.
    fn resize(&self, task: TaskKey, cpu: Millicores, last: bool) -> Result<()> {
        if !task.committed {
            return Ok(());
        }
        self.set_idle(Node::Task(task), false)?;
        self.marked.lock().remove(&task);
        self.set_weight(Node::Task(task), cpu.cores())?;
        if last {
            self.marked.lock().insert(task, cpu);
            self.set_idle(Node::Task(task), true)?;
        }
        self.weigh_job(Node::Job { committed: true, job: task.job })
    }

    fn joiner(&self, task: TaskKey) -> Result<Joiner> {
        let affinity = (!self.bases.contains_key(&Controller::Cpuset)).then_some(&self.cpus);
        let mut joiner = Joiner::new(!task.committed, affinity, !self.has_idle);
        let unified = self.unified_dir(Node::Task(task));
        let open = |dir: PathBuf| {
            fs::File::open(&dir)
                .map_err(|cause| Error::new(format!("open {}", dir.display()), cause))
        };
        joiner.unified = unified.map(open).transpose()?;
        // Joining a frozen group stops the process, so the freezer comes last. The CPU controller
        // comes just before, so that the process keeps its priority for as long as it can.
        let mut dirs = Vec::from_iter(self.dirs(Node::Task(task)));
        let cpu = self.file(Controller::Cpu, Node::Task(task), "", "");
        dirs.sort_by_key(|dir| (*dir == self.members(Node::Task(task)), Some(dir) == cpu.as_ref()));
        for dir in dirs {
            joiner.cgroups.push(Joiner::open(&dir.join("cgroup.procs"))?);
        }
        Ok(joiner)
    }

    fn idle_switch(&self) -> Option<PathBuf> {
        self.file(Controller::Cpu, Node::BATCH, "cpu.idle", "cpu.idle").filter(|_| self.has_idle)
    }

    fn pids(&self, task: TaskKey) -> Result<Vec<u32>> {
        let mut pids = Vec::new();
        for dir in leaves_first(&self.members(Node::Task(task))) {
            let procs = unless_gone(read(dir.join("cgroup.procs")))?;
            pids.extend(procs.lines().filter_map(|pid| pid.parse::<u32>().ok()));
        }
        Ok(pids)
    }

    fn batch_job_of(&self, pid: u32) -> Option<JobId> {
        let groups = read(format!("/proc/{pid}/cgroup")).ok()?;
        let class = Node::BATCH.path(Path::new("/"), &self.key).join("job-");
        let (_, below) = groups.split_once(class.to_str()?)?;
        below.split(['/', '\n']).next()?.parse().ok().map(JobId)
    }

    fn kill(&self, task: TaskKey) -> Result<()> {
        let v2 = self.bases[&Controller::Members].v2;
        if v2 && write(self.members(Node::Task(task)).join("cgroup.kill"), 1).is_ok() {
            return Ok(());
        }
        signal_all(&self.pids(task)?, Signal::KILL)?;
        // The v1 freezer holds back even SIGKILL.
        if v2 || task.committed { Ok(()) } else { self.set_frozen(Some(task.job), false) }
    }

    fn remove(&self, node: Node) -> Result<()> {
        let own = self.bases.values().map(|base| base.path(node, &self.key));
        let mut dirs = Vec::from_iter(own.collect::<BTreeSet<_>>());
        // Groups are found again through the members' hierarchy, so that one goes last.
        dirs.sort_by_key(|dir| *dir == self.members(node));
        for dir in dirs.iter().flat_map(|dir| leaves_first(dir)) {
            let failed = |cause| Error::new(format!("remove {}", dir.display()), cause);
            unless_gone(fs::remove_dir(&dir).map_err(failed))?;
        }
        self.usage.close(node);
        self.alarms.forget(node);
        self.marked.lock().retain(|&task, _| Node::Task(task) != node);
        match node.parent() {
            Some(job @ Node::Job { committed: true, .. }) => unless_gone(self.weigh_job(job)),
            _ => Ok(()),
        }
    }

    fn cpu_time(&self, node: Node) -> Result<Duration> {
        self.usage.read(&self.bases[&Controller::Usage], &self.key, node)
    }

    fn memory_used(&self, task: TaskKey) -> Result<Memory> {
        let Some((dir, v2)) = self.dir(Controller::Memory, Node::Task(task)) else {
            return Ok(crate::process::resident_memory(&self.pids(task)?));
        };
        let stat = read(dir.join("memory.stat"))?;
        let keys = if v2 { ["anon", "shmem"] } else { ["total_rss", "total_shmem"] };
        Ok(Memory(keys.iter().filter_map(|key| field(&stat, key)).sum()))
    }

    fn memory_limit(&self) -> Option<Memory> {
        let base = self.bases.get(&Controller::Memory)?;
        let file = if base.v2 { "memory.max" } else { "memory.limit_in_bytes" };
        let limit = |dir: &Path| read(dir.join(file)).ok()?.trim().parse().ok();
        base.dir.ancestors().filter_map(limit).min().map(Memory)
    }

    fn cpu_limit(&self) -> Option<Millicores> {
        let base = &self.bases[&Controller::Cpu];
        base.dir.ancestors().filter_map(|dir| cpu_quota(dir, base.v2)).min()
    }

    fn oom_kills(&self, task: TaskKey) -> u64 {
        let events =
            self.file(Controller::Memory, Node::Task(task), "memory.oom_control", "memory.events");
        events.and_then(|file| field(&read(file).ok()?, "oom_kill")).unwrap_or(0)
    }

    fn ran_out_of_own_memory(&self, task: TaskKey) -> Option<bool> {
        self.has_run_out(task)
    }

    fn close_counters(&self) {
        self.usage.close_all();
    }

    fn left_in_memory(&self) -> Memory {
        self.shared_by_ended_tasks()
    }

    fn limit_processes(&self, task: TaskKey, limit: u32) -> Result<()> {
        let most = if task.committed { u64::MAX } else { self.limit_batch_processes()? };
        let limit = most.min(limit.into());
        let file = self.file(Controller::Pids, Node::Task(task), "pids.max", "pids.max");
        file.map_or(Ok(()), |file| write(file, limit))
    }

    fn refused_forks(&self, task: TaskKey) -> u64 {
        let events = self.file(Controller::Pids, Node::Task(task), "pids.events", "pids.events");
        events.and_then(|file| field(&read(file).ok()?, "max")).unwrap_or(0)
    }

    fn set_frozen(&self, job: Option<JobId>, frozen: bool) -> Result<()> {
        let dir = self.members(job.map_or(Node::BATCH, batch_job));
        if self.bases[&Controller::Members].v2 {
            ensure(dir.join("cgroup.freeze"), u8::from(frozen))
        } else {
            write(dir.join("freezer.state"), if frozen { "FROZEN" } else { "THAWED" })
        }
    }

    fn set_cpus(&self, job: Node, cpus: &CpuSet) -> Result<()> {
        match self.dir(Controller::Cpuset, job) {
            Some((dir, _)) => ensure(dir.join("cpuset.cpus"), cpus),
            None => self.tasks(job).into_iter().try_for_each(|task| {
                self.pids(task).map(|pids| crate::process::set_affinity(&pids, cpus))
            }),
        }
    }

    fn weigh_batch_job(&self, job: JobId, cpu: Millicores) -> Result<()> {
        self.set_weight(batch_job(job), cpu.cores())
    }

    fn use_lowest_weight(&self) -> Result<()> {
        self.idle_switch().map_or(Ok(()), |idle| write(idle, 0))?;
        self.set_weight(Node::BATCH, 0.0)
    }

    fn set_cpu_quota(
        &self,
        job: Option<JobId>,
        quota: Option<Millicores>,
        period: Duration,
    ) -> Result<()> {
        let base = &self.bases[&Controller::Cpu];
        let dir = base.path(job.map_or(Node::BATCH, batch_job), &self.key);
        let millicores = u64::from(quota.map_or(1000, |quota| quota.0.max(1)));
        let period =
            (MIN_QUOTA_US * 1000 / millicores).clamp(period.as_micros() as u64, MAX_PERIOD_US);
        let quota = quota.map(|_| (millicores * period / 1000).max(MIN_QUOTA_US).to_string());
        if base.v2 {
            write(dir.join("cpu.max"), format!("{} {period}", quota.as_deref().unwrap_or("max")))
        } else {
            // The old quota over the new period could exceed a parent's, which v1 refuses.
            if read(dir.join("cpu.cfs_period_us"))?.trim() != period.to_string() {
                write(dir.join("cpu.cfs_quota_us"), -1)?;
                write(dir.join("cpu.cfs_period_us"), period)?;
            }
            write(dir.join("cpu.cfs_quota_us"), quota.as_deref().unwrap_or("-1"))
        }
    }

    fn set_disk_rate(&self, job: JobId, bytes_per_second: Option<u64>) -> Result<()> {
        let Some((dir, v2)) = self.dir(Controller::Disk, batch_job(job)) else { return Ok(()) };
        let unlimited = if v2 { "max" } else { "0" };
        let rate = bytes_per_second.map_or(unlimited.to_owned(), |rate| rate.max(2).to_string());
        let cap = |disk: String| {
            if v2 {
                return write(dir.join("io.max"), format!("{disk} rbps={rate} wbps={rate}"));
            }
            write(dir.join("blkio.throttle.read_bps_device"), format!("{disk} {rate}"))?;
            write(dir.join("blkio.throttle.write_bps_device"), format!("{disk} {rate}"))
        };
        try_all(disks().into_iter().map(cap))
    }

    fn unified_dir(&self, node: Node) -> Option<PathBuf> {
        self.bases[&Controller::Members].v2.then(|| self.members(node))
    }
}

/// The CPU quota of one cgroup, if it has one.
fn cpu_quota(dir: &Path, v2: bool) -> Option<Millicores> {
    let files: &[_] = if v2 { &["cpu.max"] } else { &["cpu.cfs_quota_us", "cpu.cfs_period_us"] };
    let text: String = files.iter().filter_map(|file| read(dir.join(file)).ok()).collect();
    // No quota reads as "max" or "-1".
    let mut numbers = text.split_whitespace().map(|number| number.parse::<u64>().ok());
    Some(Millicores::from_cores(numbers.next()?? as f64 / numbers.next()?? as f64))
}

/// `dir` and the cgroups beneath it, which a container runtime may have made.
fn leaves_first(dir: &Path) -> Vec<PathBuf> {
    // Two links mean no subfolders. A listing would wait for whoever is changing the cgroup tree.
    if fs::metadata(dir).is_ok_and(|folder| folder.nlink() == 2) {
        return vec![dir.to_owned()];
    }
    let entries = fs::read_dir(dir).into_iter().flatten().flatten();
    let children = entries.filter(|entry| entry.file_type().is_ok_and(|kind| kind.is_dir()));
    children.flat_map(|child| leaves_first(&child.path())).chain([dir.to_owned()]).collect()
}

/// The `MAJOR:MINOR` of each disk, and of each array or volume that is built on disks. Caps on an
/// array's members alone would add up, and miss what its own thread writes to them.
fn disks() -> Vec<String> {
    let devices = fs::read_dir("/sys/block").into_iter().flatten().flatten();
    let is_stacked =
        |dir: &Path| fs::read_dir(dir.join("slaves")).is_ok_and(|mut it| it.next().is_some());
    let disks = devices
        .map(|entry| entry.path())
        .filter(|dir| dir.join("device").exists() || is_stacked(dir));
    disks.filter_map(|dir| Some(read(dir.join("dev")).ok()?.trim().to_owned())).collect()
}
