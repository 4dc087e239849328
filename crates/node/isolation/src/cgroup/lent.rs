//! The back end for work that other programs started: one service, and cgroups of best-effort work.
//!
//! It creates, moves, signals and kills nothing, and only tightens a limit that a cgroup has. Every change
//! goes through an [`Undo`]. CPU sets are left alone: v1 cannot shrink one above its children, and v2 may
//! refuse to empty one again.

use std::{
    collections::BTreeMap,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use parking_lot::Mutex;
use tailbound_model::{JobId, Memory, Millicores, Resources, TaskId};

use super::{Controller, NamedCgroup, Undo, cpu_quota, disks, undo::Writes};
use crate::{
    CpuSet, Error, Joiner, Knobs, Result, TaskKey,
    backend::{Backend, Node},
    error::{ensure, read, try_all},
    process::Stat,
};

/// A service's processes, and the best-effort jobs beside it. Jobs are numbered from 1, and have one task each.
#[derive(Debug)]
pub struct Lent {
    service: Mutex<Vec<u32>>,
    jobs: BTreeMap<JobId, Job>,
    undo: Option<Arc<Undo>>,
}

#[derive(Debug)]
struct Job {
    cgroup: NamedCgroup,
    is_enforced: bool,
    pids: Mutex<Vec<u32>>,
    /// The quota that its owner had set, when this back end last took that over.
    own_quota: Mutex<Option<Millicores>>,
}

impl Lent {
    /// The service.
    pub const SERVICE: TaskKey = TaskKey { task: TaskId(0), job: JobId(0), committed: true };

    /// Each job comes with whether it may be limited. With no `undo`, none is.
    pub fn new(service: Vec<u32>, jobs: Vec<(NamedCgroup, bool)>, undo: Option<Arc<Undo>>) -> Self {
        let job = |(cgroup, may): (NamedCgroup, bool)| Job {
            is_enforced: may && undo.is_some(),
            pids: cgroup.pids().into(),
            own_quota: None.into(),
            cgroup,
        };
        let jobs = (1..).map(JobId).zip(jobs.into_iter().map(job)).collect();
        Self { service: service.into(), jobs, undo }
    }

    /// The service's processes.
    pub fn service(&self) -> Vec<u32> {
        self.service.lock().clone()
    }

    /// Takes the service's processes as they now are, and lists the jobs' again.
    pub fn relist(&self, service: Vec<u32>) {
        *self.service.lock() = service;
        for job in self.jobs.values() {
            let pids = job.cgroup.pids();
            *job.pids.lock() = pids;
        }
    }

    /// Each job's task and cgroup, and whether it may be limited.
    pub fn jobs(&self) -> impl Iterator<Item = (TaskKey, &NamedCgroup, bool)> {
        let key = |job: JobId| TaskKey { task: TaskId(job.0), job, committed: false };
        self.jobs.iter().map(move |(&id, job)| (key(id), &job.cgroup, job.is_enforced))
    }

    /// A job that held one of these processes when it was last listed, with that process.
    pub fn job_with(&self, pids: &[u32]) -> Option<(&NamedCgroup, u32)> {
        self.jobs.values().find_map(|job| {
            let own = job.pids.lock();
            pids.iter().find(|pid| own.binary_search(pid).is_ok()).map(|&pid| (&job.cgroup, pid))
        })
    }

    /// Fails unless each job that is to be limited can be frozen.
    pub fn check_access(&self) -> Result<()> {
        let files = self.jobs.keys().filter_map(|&id| self.freezer(id));
        files.map(|(.., file)| Joiner::open(&file)).try_for_each(|opened| opened.map(drop))
    }

    /// Has each job yield the CPU to the cgroups beside it, where the kernel can.
    pub fn lower_priority(&self) -> Result<()> {
        let switches = self.jobs.keys().map(|&id| self.knob(id, Controller::Cpu, ["cpu.idle"; 2]));
        try_all(switches.flatten().map(|(_, undo, file)| {
            if read(&file)?.trim() == "1" {
                return Ok(());
            }
            // A cgroup that stops being idle gets the default weight.
            let restore = || as_they_are(&file, &["cpu.idle", "cpu.weight", "cpu.shares"]);
            undo.change(&file, restore, || ensure(&file, 1))
        }))
    }

    /// The file of a setting in v1 or v2, if the job has it and may be limited.
    fn knob(
        &self,
        job: JobId,
        controller: Controller,
        [v1, v2]: [&str; 2],
    ) -> Option<(&Job, &Undo, PathBuf)> {
        let job = self.jobs.get(&job).filter(|job| job.is_enforced)?;
        let file = job.cgroup.knobs.file(controller, Node::BATCH, v1, v2)?;
        file.exists().then_some((job, self.undo.as_deref()?, file))
    }

    fn freezer(&self, job: JobId) -> Option<(&Job, &Undo, PathBuf)> {
        self.knob(job, Controller::Members, ["freezer.state", "cgroup.freeze"])
    }

    fn job(&self, id: JobId) -> Result<&Job> {
        self.jobs.get(&id).ok_or_else(|| refusal("find a job"))
    }
}

/// The writes that would give these files beside `file` their present values, for those that exist.
fn as_they_are(file: &Path, names: &[&str]) -> Result<Writes> {
    let files = names.iter().map(|name| file.with_file_name(name)).filter(|it| it.exists());
    files.map(|file| read(&file).map(|value| (file, value.trim().to_owned()))).collect()
}

fn refusal(action: &str) -> Error {
    Error::other(action, "the work belongs to another program")
}

impl Backend for Lent {
    fn name(&self) -> &'static str {
        "lent cgroups"
    }

    fn knobs(&self) -> Knobs {
        Knobs::default()
    }

    fn missing_controls(&self) -> Vec<String> {
        Vec::new()
    }

    fn may_signal(&self) -> bool {
        false
    }

    fn try_tasks(&self, node: Node) -> Result<Vec<TaskKey>> {
        let all = self.jobs().map(|(key, ..)| key).chain([Self::SERVICE]);
        Ok(all.filter(|&key| node.holds(key)).collect())
    }

    fn exists(&self, node: Node) -> bool {
        !self.tasks(node).is_empty()
    }

    fn create(&self, _task: TaskKey, _size: Resources) -> Result<()> {
        Err(refusal("create a task"))
    }

    fn joiner(&self, task: TaskKey) -> Result<Joiner> {
        self.job(task.job)?.cgroup.joiner()
    }

    fn adopt(&self, _task: TaskKey, _main: u32) -> Result<()> {
        Err(refusal("adopt a task"))
    }

    fn kill(&self, _task: TaskKey) -> Result<()> {
        Err(refusal("kill a task"))
    }

    fn remove(&self, _node: Node) -> Result<()> {
        Err(refusal("remove a cgroup"))
    }

    fn pids(&self, task: TaskKey) -> Result<Vec<u32>> {
        Ok(if task.committed { self.service() } else { self.job(task.job)?.cgroup.pids() })
    }

    fn recent_pids(&self, task: TaskKey) -> Result<Vec<u32>> {
        Ok(if task.committed { self.service() } else { self.job(task.job)?.pids.lock().clone() })
    }

    fn batch_job_of(&self, pid: u32) -> Option<JobId> {
        let holds = |job: &Job| job.is_enforced && job.cgroup.pids().contains(&pid);
        self.jobs.iter().find(|(_, job)| holds(job)).map(|(&id, _)| id)
    }

    fn cpu_time(&self, node: Node) -> Result<Duration> {
        let of_task = |task: TaskKey| match task.committed {
            true => Ok(self.service().into_iter().filter_map(Stat::of).map(|it| it.cpu_time).sum()),
            false => self.job(task.job)?.cgroup.knobs.cpu_time(Node::BATCH),
        };
        self.tasks(node).into_iter().map(of_task).sum()
    }

    fn memory_used(&self, task: TaskKey) -> Result<Memory> {
        Ok(crate::process::resident_memory(&self.pids(task)?))
    }

    fn set_cpus(&self, _job: Node, _cpus: &CpuSet) -> Result<()> {
        Ok(())
    }

    fn set_frozen(&self, job: Option<JobId>, frozen: bool) -> Result<()> {
        let ids = self.jobs.keys().filter(|&&id| job.is_none_or(|only| only == id));
        try_all(ids.filter_map(|&id| self.freezer(id)).map(|(job, undo, file)| {
            // On v1 the state shows a parent's freeze too.
            let (own, off) = match file.ends_with("freezer.state") {
                true => (file.with_file_name("freezer.self_freezing"), "THAWED"),
                false => (file.clone(), "0"),
            };
            let freeze = frozen.then_some(|| job.cgroup.knobs.set_frozen(None, true));
            undo.switch((&file, off), || Ok(read(&own)?.trim() == "1"), freeze)
        }))
    }

    fn set_cpu_quota(
        &self,
        job: Option<JobId>,
        quota: Option<Millicores>,
        period: Duration,
    ) -> Result<()> {
        let files = ["cpu.cfs_quota_us", "cpu.max"];
        let knob = job.and_then(|job| self.knob(job, Controller::Cpu, files));
        let Some((job, undo, file)) = knob else { return Ok(()) };
        let (base, mut own) = (&job.cgroup.knobs.bases[&Controller::Cpu], job.own_quota.lock());
        if !undo.has_changed(&file) {
            *own = cpu_quota(&base.dir, base.v2);
        }
        if quota.is_none_or(|quota| own.is_some_and(|own| own <= quota)) {
            return undo.put_back(&file);
        }
        // The quota over the wrong period could exceed a parent's, which v1 refuses.
        let lifted = (!base.v2).then(|| (file.clone(), "-1".to_owned()));
        let restore = || {
            let own = as_they_are(&file, &["cpu.cfs_period_us", "cpu.cfs_quota_us", "cpu.max"])?;
            Ok(lifted.into_iter().chain(own).collect())
        };
        undo.change(&file, restore, || {
            // v1 refuses a quota that is under a child's. The controller then paces the job by freezing.
            let set = job.cgroup.knobs.set_cpu_quota(None, quota, period);
            match set.as_ref().map_err(Error::os_error) {
                Err(Some(libc::EINVAL)) => undo.write_back(&file),
                _ => set,
            }
        })
    }

    /// A cgroup that has disk caps of its own keeps them, and is paced by freezing.
    fn set_disk_rate(&self, id: JobId, bytes_per_second: Option<u64>) -> Result<()> {
        let [writes, reads] = ["blkio.throttle.write_bps_device", "blkio.throttle.read_bps_device"];
        let knob = self.knob(id, Controller::Disk, [writes, "io.max"]);
        let Some((job, undo, file)) = knob else { return Ok(()) };
        let own = as_they_are(&file, &[writes, reads, "io.max"])?;
        let has_caps = own.iter().any(|(_, caps)| !caps.is_empty());
        if bytes_per_second.is_none() || has_caps && !undo.has_changed(&file) {
            return undo.put_back(&file);
        }
        let free = if file.ends_with("io.max") { "rbps=max wbps=max" } else { "0" };
        let lift = |(file, _): (PathBuf, _)| {
            disks().into_iter().map(move |disk| (file.clone(), format!("{disk} {free}")))
        };
        let restore = || Ok(own.into_iter().flat_map(lift).collect());
        undo.change(&file, restore, || job.cgroup.knobs.set_disk_rate(id, bytes_per_second))
    }
}
