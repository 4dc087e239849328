//! Runs this host's share of the tasks in cgroups, under a rival's controller.

use std::{
    net::SocketAddr,
    os::unix::process::CommandExt,
    process::{self, Child, Command, Stdio},
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use tailbound_isolation::{Config, Isolation, TaskKey};
use tailbound_model::{JobId, JobSpec, Millicores, TaskId};
use tailbound_sketch::Summary;
use tailbound_workloads::set_huge_pages;

use super::Scheduler;
use crate::{
    record::Refusals,
    rig::{Link, Rig},
    rivals::{Controller, Limit, Rival, Second, placement::Placer},
};

/// The period over which a share of running time is dealt out.
const DUTY_CYCLE_MS: u128 = 100;

pub(crate) struct Plain<'a> {
    rig: &'a Rig,
    rival: Rival,
    placer: Placer,
    isolation: Isolation,
    controller: Option<Box<dyn Controller>>,
    tasks: Vec<(TaskKey, Child)>,
    /// How many tasks it has started.
    started: u64,
    replicas: Vec<Vec<Option<SocketAddr>>>,
    limit: Limit,
    frozen: bool,
    usage: Usage,
    /// Holds the tasks' working folders.
    dir: tempfile::TempDir,
}

struct Usage {
    at: Instant,
    services: Duration,
    batch: Duration,
    idle: Duration,
}

impl Usage {
    fn read(host: &Isolation) -> Result<Self> {
        let (services, batch) = (host.class_cpu_time(true)?, host.class_cpu_time(false)?);
        Ok(Self { at: Instant::now(), services, batch, idle: host.idle_time()? })
    }
}

impl<'a> Plain<'a> {
    pub fn new(rig: &'a Rig, rival: Rival, placer: Placer) -> Result<Self> {
        let link = tailbound_isolation::Link {
            interface: rig.link.interface.clone(),
            mbit: Some(Link::MBIT),
        };
        let isolation = Isolation::open(&Config {
            key: format!("bench-{}", process::id()),
            cpus: Some(rig.cpus.clone()),
            link: (rival != Rival::Kubernetes).then_some(link),
        })?;
        let plain = Self {
            rig,
            rival,
            placer,
            usage: Usage::read(&isolation)?,
            isolation,
            controller: rival.controller(),
            tasks: Vec::new(),
            started: 0,
            replicas: Vec::new(),
            limit: Limit::NONE,
            frozen: false,
            dir: tempfile::TempDir::new_in(&rig.scratch)?,
        };
        ensure!(plain.isolation.knobs().cpu_quota, "the benchmark needs writable cgroups");
        if rival == Rival::Kubernetes {
            plain.isolation.use_lowest_weight()?;
        }
        Ok(plain)
    }

    fn spawn(&mut self, job: JobId, spec: &JobSpec, address: Option<SocketAddr>) -> Result<()> {
        let task = TaskId(self.started);
        self.started += 1;
        let key = TaskKey { task, job, committed: spec.template.class.is_committed() };
        let group = self.isolation.task(key);
        group.create(spec.size())?;
        let joiner = group.joiner()?;
        let mut command = Command::new(&spec.template.command[0]);
        command.args(&spec.template.command[1..]).env_clear();
        command.envs(std::env::var_os("PATH").map(|path| ("PATH", path)));
        command.envs(address.map(|address| ("PORT", address.port().to_string())));
        let dir = self.dir.path().join(task.to_string());
        std::fs::create_dir(&dir)?;
        command.current_dir(dir).stdin(Stdio::null()).stdout(Stdio::null());
        // SAFETY: both calls are async-signal-safe.
        unsafe { command.pre_exec(move || set_huge_pages(true).and_then(|()| joiner.join())) };
        let child = command.spawn().with_context(|| format!("starting {}", spec.name))?;
        self.tasks.push((key, child));
        Ok(())
    }

    fn set_frozen(&mut self, frozen: bool) -> Result<()> {
        if frozen != self.frozen {
            self.isolation.set_batch_frozen(frozen)?;
            self.frozen = frozen;
        }
        Ok(())
    }
}

impl Scheduler for Plain<'_> {
    fn start_services(&mut self, services: &[JobSpec]) -> Result<Refusals> {
        let (mut refusals, mut free) = (Refusals::new(), self.rig.cpus.count() as f64);
        for (job, (spec, hosts)) in (0..).zip(services.iter().zip(self.placer.place(services))) {
            let here = hosts.iter().filter(|&&host| host == self.rig.host).count();
            free -= spec.cpu.cores() * here as f64;
            if free < -f64::from(f32::EPSILON) {
                refusals.insert(job as usize, "the host's CPUs are all reserved".to_owned());
                self.replicas.push(Vec::new());
                continue;
            }
            let mut replicas = vec![None; hosts.len()];
            for (replica, _) in replicas.iter_mut().zip(hosts).filter(|(_, h)| *h == self.rig.host)
            {
                let address = self.rig.service_address(self.tasks.len());
                self.spawn(JobId(job), spec, Some(address))?;
                *replica = Some(address);
            }
            self.replicas.push(replicas);
        }
        Ok(refusals)
    }

    fn start_batch(&mut self, jobs: &[JobSpec]) -> Result<()> {
        // A process that joins a frozen group would never get as far as starting.
        self.set_frozen(false)?;
        self.isolation.set_batch_cpu_quota(None)?;
        for (job, (spec, hosts)) in (self.started..).zip(jobs.iter().zip(self.placer.place(jobs))) {
            if !hosts.contains(&self.rig.host) {
                continue;
            }
            self.spawn(JobId(job), spec, None)?;
            if let Rival::Caps { cores, quota, disk_mib } = self.rival {
                let knobs = self.isolation.batch_job(JobId(job));
                knobs.set_cores(Some(cores))?;
                knobs.set_cpu_quota(Some(Millicores::from_cores(quota)))?;
                knobs.set_disk_rate(Some((disk_mib * f64::from(1 << 20)) as u64))?;
            }
        }
        Ok(self.isolation.set_batch_cpu_quota(self.limit.quota)?)
    }

    fn replicas(&self, service: usize) -> Vec<Option<SocketAddr>> {
        self.replicas[service].clone()
    }

    fn observe(&mut self, windows: Vec<Vec<Summary>>) -> Result<()> {
        for index in (0..self.tasks.len()).rev() {
            let (key, task) = &mut self.tasks[index];
            let Some(status) = task.try_wait()? else { continue };
            ensure!(status.success() && !key.committed, "a task ended ({status})");
            self.isolation.task(*key).remove()?;
            self.tasks.remove(index);
        }
        let Some(controller) = &mut self.controller else { return Ok(()) };
        let before = std::mem::replace(&mut self.usage, Usage::read(&self.isolation)?);
        let (after, cpus) = (&self.usage, self.rig.cpus.count() as f64);
        let cores = |time: fn(&Usage) -> Duration| {
            time(after).saturating_sub(time(&before)).div_duration_f64(after.at - before.at)
        };
        let service_cores = cores(|usage| usage.services);
        let busy_cores = (cpus - cores(|usage| usage.idle + usage.batch)).max(service_cores);
        let limit = controller.step(&Second { windows, cpus, service_cores, busy_cores });
        if limit.quota != self.limit.quota {
            self.isolation.set_batch_cpu_quota(limit.quota)?;
        }
        self.limit = limit;
        Ok(())
    }

    fn tick(&mut self, now: Duration) -> Result<()> {
        let phase = (now.as_millis() % DUTY_CYCLE_MS) as f64 / DUTY_CYCLE_MS as f64;
        self.set_frozen(phase >= self.limit.running)
    }

    fn service_cpu_time(&self) -> Result<Duration> {
        Ok(self.isolation.class_cpu_time(true)?)
    }
}

impl Drop for Plain<'_> {
    fn drop(&mut self) {
        // Without its limits a killed job ends at once, and the next segment starts on time.
        let _ = self.isolation.set_batch_cpu_quota(None);
        for task in self.isolation.tasks().into_iter().filter(|task| !task.committed) {
            let knobs = self.isolation.batch_job(task.job);
            let _ = knobs.set_cpu_quota(None).and(knobs.set_disk_rate(None));
        }
        match self.isolation.teardown() {
            Ok(()) => self.tasks.iter_mut().for_each(|(_, task)| drop(task.wait())),
            Err(error) => tracing::warn!("could not remove the tasks: {error}"),
        }
    }
}
