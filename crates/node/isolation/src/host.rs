//! One host's groups as a whole.

use std::{path::Path, sync::Arc, thread, time::Duration};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tailbound_model::{JobId, Memory, Millicores};

use crate::{
    CpuSet, Error, Home, JobGroup, Link, Result, TaskGroup, TaskKey, Writes,
    backend::{Backend, Node},
    cgroup::Cgroups,
    egress::Egress,
    error::{read, unless_gone},
    group::SMOOTH_PERIOD,
    link::Shaper,
    process::{Processes, temporary_records},
    topology::Topology,
};

/// How long [`Isolation::teardown`] waits for killed processes, which may be stuck in disk writes.
const TEARDOWN_POLLS: u32 = 1500;
const TEARDOWN_POLL: Duration = Duration::from_millis(20);

/// Which host this is, and what it may use.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Config {
    /// Unique among the hosts on this machine and the same after a restart. It becomes part of file
    /// names, so it holds only letters, digits, `-`, `_` and `.`.
    pub key: String,
    /// The CPUs for tasks; by default, all that this process may use.
    pub cpus: Option<CpuSet>,
    /// The interface to shape, if any.
    pub link: Option<Link>,
}

/// The optional knobs that work on a host. Freezing and choosing cores always do.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Knobs {
    /// [`JobGroup::set_cpu_quota`] works.
    pub cpu_quota: bool,
    /// [`JobGroup::set_disk_rate`] works, at least for direct and synchronous I/O.
    pub disk_rate: bool,
    /// [`JobGroup::set_network_rate`] works.
    pub network_rate: bool,
}

/// A handle on one host's groups. Dropping it changes nothing in the kernel.
#[derive(Clone, Debug)]
pub struct Isolation {
    pub(crate) backend: Arc<dyn Backend>,
    pub(crate) egress: Option<Arc<Egress>>,
    pub(crate) shaper: Option<Arc<Shaper>>,
    pub(crate) topology: Arc<Mutex<Topology>>,
    cpus: CpuSet,
}

impl Isolation {
    /// Sets up the host's groups, or finds them again with their tasks and limits as they were.
    pub fn open(config: &Config) -> Result<Self> {
        Self::open_at(config, &Home::own())
    }

    /// Like [`Isolation::open`], but first looks for the host's groups beneath `home`, so that a
    /// process that was started in another cgroup finds them.
    pub fn open_at(config: &Config, home: &Home) -> Result<Self> {
        Self::open_with_records(config, home, &temporary_records(config)?)
    }

    /// Like [`Isolation::open_at`], but process controls keep their records in `records`, where a
    /// cleaner of the temporary folder does not reach them.
    pub fn open_with_records(config: &Config, home: &Home, records: &Path) -> Result<Self> {
        let cpus = check(config)?;
        match Cgroups::open(&config.key, &cpus, home) {
            Ok(cgroups) => Self::with(Arc::new(cgroups), cpus, config),
            // Process controls would lose sight of those tasks, or hide a mistake in a setting.
            Err(error) if home.names_a_cgroup() || home.has_tasks(&config.key) => Err(error),
            Err(error) => {
                tracing::debug!(%error, "no cgroups, so using process controls");
                Self::with(Arc::new(Processes::open(records, &config.key, &cpus)?), cpus, config)
            }
        }
    }

    /// Like [`Isolation::open`], but uses process controls even where cgroups are writable.
    pub fn open_without_cgroups(config: &Config) -> Result<Self> {
        let cpus = check(config)?;
        let processes = Processes::open(&temporary_records(config)?, &config.key, &cpus)?;
        Self::with(Arc::new(processes), cpus, config)
    }

    /// A host of one service and some best-effort cgroups, which other programs started. This changes nothing.
    pub fn lent(groups: Arc<crate::Lent>, cpus: CpuSet) -> Self {
        let topology = Arc::new(Mutex::new(Topology::read(&cpus)));
        Self { backend: groups, egress: None, shaper: None, topology, cpus }
    }

    fn with(backend: Arc<dyn Backend>, cpus: CpuSet, config: &Config) -> Result<Self> {
        let (egress, shaper) = match (Egress::open(backend.clone()).map(Arc::new), &config.link) {
            (egress, None) => (egress.inspect_err(|error| tracing::debug!(%error)).ok(), None),
            (egress, Some(link)) => {
                let jobs = Vec::from_iter(backend.tasks(Node::BATCH).iter().map(|task| task.job));
                let egress = egress?;
                (Some(egress.clone()), Some(Arc::new(Shaper::open(link, egress, &jobs)?)))
            }
        };
        let topology = Arc::new(Mutex::new(Topology::read(&cpus)));
        Ok(Self { backend, egress, shaper, topology, cpus })
    }

    /// The back end in use, such as "cgroup v2".
    pub fn backend(&self) -> &'static str {
        self.backend.name()
    }

    /// The CPUs that tasks run on.
    pub fn cpus(&self) -> &CpuSet {
        &self.cpus
    }

    /// How many cores those are. The threads of one core count once.
    pub fn cores(&self) -> usize {
        self.topology.lock().cores()
    }

    /// Those CPUs' time, or the quota of a cgroup above the tasks if that is less.
    pub fn cpu(&self) -> Millicores {
        self.shared_quota().unwrap_or(Millicores::from_cores(self.cpus.count() as f64))
    }

    fn shared_quota(&self) -> Option<Millicores> {
        self.backend.cpu_limit().filter(|limit| limit.cores() < self.cpus.count() as f64)
    }

    /// What tasks that have ended left in file systems that are kept in memory.
    pub fn left_in_memory(&self) -> Memory {
        self.backend.left_in_memory()
    }

    /// The machine's memory, or the limit of a cgroup above the tasks if that is less.
    pub fn memory(&self) -> Memory {
        let system = rustix::system::sysinfo();
        let installed = Memory(system.totalram * u64::from(system.mem_unit));
        self.backend.memory_limit().map_or(installed, |limit| limit.min(installed))
    }

    /// The bytes a second that the shaped link can send.
    pub fn link_rate(&self) -> Option<u64> {
        self.shaper.as_ref().map(|shaper| shaper.bits_per_second / 8)
    }

    /// Shapes the link again if something else has undone that, and says whether it had.
    pub fn repair_link(&self) -> Result<bool> {
        self.shaper.as_ref().map_or(Ok(false), |shaper| shaper.repair())
    }

    /// The optional knobs that work here.
    pub fn knobs(&self) -> Knobs {
        Knobs { network_rate: self.shaper.is_some(), ..self.backend.knobs() }
    }

    /// The controls that this host lacks, each as a phrase for users.
    pub fn missing_controls(&self) -> Vec<String> {
        let mut missing = self.backend.missing_controls();
        missing.extend(self.shared_quota().map(|quota| {
            format!("CPU priority (all tasks share a quota of {quota}; give fewer `--cpus`)")
        }));
        if !Writes::can_be_paced() {
            missing.push("paced writeback (needs root and Linux 6.5)".to_owned());
        }
        if self.egress.is_none() {
            let needs = "needs root and a cgroup v2 tree";
            missing.push(format!("a count of batch work's UDP and brief connections ({needs})"));
        }
        if self.shaper.is_none() {
            missing.push("network priority (no interface was given to shape)".to_owned());
        }
        missing
    }

    /// A handle on one task's group, which need not exist yet.
    pub fn task(&self, key: TaskKey) -> TaskGroup {
        TaskGroup { host: self.clone(), key }
    }

    /// Every task that has a group, whichever process made it.
    pub fn try_tasks(&self) -> Result<Vec<TaskKey>> {
        Ok([self.backend.try_tasks(Node::COMMITTED)?, self.backend.try_tasks(Node::BATCH)?]
            .concat())
    }

    /// The same, but none of a class that cannot be listed.
    pub fn tasks(&self) -> Vec<TaskKey> {
        [Node::COMMITTED, Node::BATCH].into_iter().flat_map(|n| self.backend.tasks(n)).collect()
    }

    /// The knobs over all of one best-effort job's tasks on this host.
    pub fn batch_job(&self, job: JobId) -> JobGroup {
        JobGroup { host: self.clone(), job }
    }

    /// The best-effort job of this host that a process belongs to.
    pub fn batch_job_of(&self, pid: u32) -> Option<JobId> {
        self.backend.batch_job_of(pid)
    }

    /// The CPU time used so far by all committed tasks, or by all best-effort tasks.
    pub fn class_cpu_time(&self, committed: bool) -> Result<Duration> {
        self.backend.cpu_time(Node::Class { committed })
    }

    /// Closes the files that are kept open for reading CPU times. Removing a group closes its file only
    /// in the process that removes it.
    pub fn close_counters(&self) {
        self.backend.close_counters();
    }

    /// The time that the host's CPUs have spent idle since boot, summed over them.
    pub fn idle_time(&self) -> Result<Duration> {
        Ok(self.idle_and_stolen_time()?[0])
    }

    /// That, and the time for which a hypervisor has kept them from running.
    pub fn idle_and_stolen_time(&self) -> Result<[Duration; 2]> {
        let stat = read("/proc/stat")?;
        let ticks = |line: &str| {
            let mut fields = line.split(' ');
            let cpu: usize = fields.next()?.strip_prefix("cpu")?.parse().ok()?;
            let mut numbers = fields.map(|n| n.parse::<u64>().ok());
            let (idle, iowait, stolen) = (numbers.nth(3)??, numbers.next()??, numbers.nth(2)??);
            self.cpus.iter().any(|own| own == cpu).then_some([idle + iowait, stolen])
        };
        let sum = stat.lines().filter_map(ticks).fold([0, 0], |a, b| [a[0] + b[0], a[1] + b[1]]);
        Ok(sum.map(crate::process::from_ticks))
    }

    /// Lends best-effort work normal priority, or takes it back.
    ///
    /// A [move](crate::Joiner::move_in) waits for every process that is in the middle of a fork, an
    /// `exec` or an exit, and every later fork on the machine waits for the move. If that process is
    /// starved at idle priority, nothing can start a thread for minutes. This takes no cgroup lock.
    pub fn lend_priority(&self, lent: bool) -> Result<()> {
        self.backend.idle_switch().map_or(Ok(()), |it| crate::error::write(it, u8::from(!lent)))
    }

    /// Gives best-effort work the lowest CPU weight in place of `cpu.idle`, as Kubernetes does. This
    /// protects less, and is here to be compared with.
    pub fn use_lowest_weight(&self) -> Result<()> {
        self.backend.use_lowest_weight()
    }

    /// Caps the CPU time of all best-effort work together.
    pub fn set_batch_cpu_quota(&self, quota: Option<Millicores>) -> Result<()> {
        self.backend.set_cpu_quota(None, quota, SMOOTH_PERIOD)
    }

    /// Freezes or thaws all best-effort work. A job that was frozen by itself may stay so.
    pub fn set_batch_frozen(&self, frozen: bool) -> Result<()> {
        self.backend.set_frozen(None, frozen)
    }

    /// Kills every task, and removes the groups and the shaping.
    pub fn teardown(&self) -> Result<()> {
        let unshaped = self.shaper.as_ref().map_or(Ok(()), |shaper| shaper.remove());
        // A killed process lives on until its queued writes are done.
        for task in self.tasks().into_iter().filter(|task| !task.committed) {
            let job = self.batch_job(task.job);
            let _uncapped_or_gone = job.set_disk_rate(None).and(job.set_cpu_quota(None));
        }
        let attempt = || {
            unless_gone(self.set_batch_frozen(false))?;
            self.try_tasks()?.into_iter().try_for_each(|task| self.task(task).kill())?;
            self.backend.remove(Node::BATCH).and(self.backend.remove(Node::COMMITTED))?;
            self.backend.close()
        };
        for _ in 0..TEARDOWN_POLLS {
            if attempt().is_ok() {
                return unshaped;
            }
            thread::sleep(TEARDOWN_POLL);
        }
        attempt().and(unshaped)
    }
}

/// Whether a name is safe in a path, and in a script for `tc`.
pub(crate) fn is_plain(name: &str) -> bool {
    !name.is_empty() && name.bytes().all(|it| it.is_ascii_alphanumeric() || b"-_.".contains(&it))
}

fn check(config: &Config) -> Result<CpuSet> {
    if !is_plain(&config.key) {
        return Err(Error::other(
            format!("use {:?} as a host key", config.key),
            "it may hold only letters, digits, '-', '_' and '.'",
        ));
    }
    let Some(cpus) = &config.cpus else { return CpuSet::allowed() };
    let online = read("/sys/devices/system/cpu/online")?;
    let online: CpuSet = online.parse().map_err(|cause| Error::other("list the CPUs", cause))?;
    if cpus.iter().any(|cpu| !online.iter().any(|present| present == cpu)) {
        return Err(Error::other(format!("use CPUs {cpus}"), format!("this machine has {online}")));
    }
    Ok(cpus.clone())
}
