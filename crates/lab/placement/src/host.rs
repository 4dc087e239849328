//! One host: how fast its tasks run, what they do to its services, and what its controller does.

use std::collections::{BTreeMap, BTreeSet};

use rand::{RngExt, rngs::SmallRng};
use tailbound_model::Resource;

use crate::{
    Case,
    cell::{STEP, Work},
    programs::{DISK, Service, Use},
};

/// From the start of harm until the controller holds all batch work, and until it names the culprit.
const ALARM_AFTER: f64 = 0.7;
const NAMED_AFTER: f64 = 3.0;
/// A cap leaves this share of what the victim bears.
const CAP: f64 = 0.8;
/// The chance of a bad window beside a capped culprit, since knobs leak.
const LEAK: f64 = 0.01;
/// The chance of one beside heavy disk work on a virtual machine.
const UNSEEN_STALL: f64 = 0.1;
/// Stalls from outside, for each second. One in five is blamed on a job, for half a minute.
const STALLS: f64 = 1.0 / 400.0;
/// What runs outside any task: cores, and as a share of the services' use.
const FOREIGN: (f64, f64) = (0.15, 0.25);

/// A task on a host.
#[derive(Clone, Debug)]
pub struct Running {
    /// The scheduler's own name for it.
    pub id: u64,
    pub work: Work,
    /// Seconds of its work that are done, and the core-seconds spent on them.
    pub done: f64,
    pub spent: f64,
}

impl Running {
    pub fn uses(&self) -> Use {
        self.work.program.uses_at(self.done / self.work.seconds)
    }
}

/// A job's use over about the last second.
#[derive(Clone, Copy, Debug, Default)]
pub struct Measured {
    pub tasks: f64,
    pub cores: f64,
    pub waiting: f64,
    pub disk: f64,
    pub allowed: f64,
    /// Why that is less than all, once the controller can say.
    pub blame: Option<Blame>,
}

/// A job that the controller holds to blame.
#[derive(Clone, Copy, Debug)]
pub struct Blame {
    pub job: usize,
    pub victim: usize,
    pub resource: Resource,
    pub kept: f64,
    /// The cores or the bytes a second that the victim bears.
    pub safe_rate: f64,
}

#[derive(Clone, Debug, Default)]
pub struct Host {
    pub cores: f64,
    pub virtio: bool,
    /// Tunnels and the like take CPU, a service wakes on a batch task's CPU as readily as on an idle
    /// one, and the waits of short-lived processes are often missed.
    pub true_to_life: bool,
    /// Each replica's service, by its position in the case, with the cores that it uses now.
    pub replicas: Vec<(usize, Service, f64)>,
    pub tasks: Vec<Running>,
    /// Whether it has a controller, and gives each job, not each task, an equal share.
    pub controlled: bool,
    pub measured: BTreeMap<usize, Measured>,
    /// Jobs that are capped.
    pub capped: BTreeSet<usize>,
    /// Blame that the servers have not been told of.
    pub news: Vec<Blame>,
    pub floor_until: f64,
    /// The job that a stall was blamed on, and until when.
    scapegoat: Option<(usize, f64)>,
    /// Since when a job that is not capped has done harm.
    harmed_since: Option<f64>,
    /// For each replica, the chance that this window is bad.
    pub risk: Vec<f64>,
}

fn pressure(uses: Use, resource: Resource) -> f64 {
    if resource == Resource::Cache { uses.streaming } else { uses.disk }
}

pub fn bears(service: &Service, resource: Resource) -> f64 {
    if resource == Resource::Cache { service.bears_streaming } else { service.bears_disk }
}

fn presses(uses: Use, resource: Resource) -> bool {
    pressure(uses, resource) > if resource == Resource::Cache { 0.0 } else { 10e6 }
}

const RESOURCES: [Resource; 2] = [Resource::Cache, Resource::Disk];

impl Host {
    pub fn new(case: &Case) -> Self {
        let Case { cores, virtio, true_to_life, .. } = *case;
        Self { cores, virtio, true_to_life, ..Self::default() }
    }

    pub fn service_cores(&self) -> f64 {
        self.replicas.iter().map(|replica| replica.2).sum()
    }

    pub fn foreign_cores(&self) -> f64 {
        if self.true_to_life { FOREIGN.0 + FOREIGN.1 * self.service_cores() } else { 0.0 }
    }

    /// The replica that bears the least of `resource`, and how much that is.
    pub fn weakest(&self, resource: Resource) -> (usize, f64) {
        let limits = self.replicas.iter().map(|(id, service, _)| (*id, bears(service, resource)));
        limits.min_by(|a, b| a.1.total_cmp(&b.1)).unwrap_or((0, f64::INFINITY))
    }

    /// What the tasks that press on `resource` would use of it, at these speeds.
    fn total(&self, resource: Resource, speeds: &[f64]) -> f64 {
        let uses = self.tasks.iter().map(Running::uses).zip(speeds);
        let pressing = uses.filter(|(uses, _)| presses(*uses, resource));
        pressing.map(|(uses, speed)| pressure(uses, resource) * speed).sum()
    }

    /// The share of its speed that each task is allowed.
    fn allowed(&self, now: f64) -> Vec<f64> {
        let full = vec![1.0; self.tasks.len()];
        let caps = RESOURCES.map(|it| (it, CAP * self.weakest(it).1 / self.total(it, &full)));
        let allowed = self.tasks.iter().map(|task| {
            let job = task.work.job;
            let binding = caps.iter().filter(|(resource, _)| {
                self.capped.contains(&job) && presses(task.uses(), *resource)
            });
            let wronged =
                self.scapegoat.is_some_and(|(blamed, until)| blamed == job && now < until);
            let most = if wronged {
                0.4
            } else if now < self.floor_until {
                0.3
            } else {
                1.0
            };
            binding.map(|(_, cap)| *cap).fold(most, f64::min)
        });
        allowed.collect()
    }

    /// The share of the CPU that it wants, at these speeds, which each task gets.
    fn cpu_shares(&self, speeds: &[f64]) -> Vec<f64> {
        let group = |task: &Running| if self.controlled { task.work.job as u64 } else { task.id };
        let supply = (self.cores - self.service_cores() - self.foreign_cores()).max(0.01);
        let undisturbed = if self.true_to_life { supply / self.cores } else { 1.0 };
        let mut wants = BTreeMap::<u64, f64>::new();
        for (task, speed) in self.tasks.iter().zip(speeds) {
            *wants.entry(group(task)).or_default() += task.uses().cores * speed * undisturbed;
        }
        let mut sorted: Vec<f64> = wants.values().copied().collect();
        sorted.sort_by(f64::total_cmp);
        let (mut left, mut most) = (supply, 0.0);
        for (served, want) in sorted.iter().enumerate() {
            most = want.min(left / (sorted.len() - served) as f64);
            left -= most;
        }
        let share = |task| undisturbed * (most / wants[&group(task)].max(1e-9)).min(1.0);
        self.tasks.iter().map(share).collect()
    }

    /// Runs for one step.
    pub fn step(&mut self, now: f64, rng: &mut SmallRng) {
        let allowed = self.allowed(now);
        let disk_share = (DISK / self.total(Resource::Disk, &allowed)).min(1.0);
        let on_disk = |task: &Running| presses(task.uses(), Resource::Disk);
        let wanted = self.tasks.iter().zip(&allowed);
        let wanted: Vec<f64> =
            wanted.map(|(task, it)| if on_disk(task) { it * disk_share } else { *it }).collect();
        let speeds: Vec<f64> =
            self.cpu_shares(&wanted).iter().zip(&wanted).map(|(a, b)| a * b).collect();
        self.strain_services(&speeds);
        if self.controlled {
            self.measure(&allowed, &wanted, &speeds);
            self.control(now, &speeds, rng);
        }
        for (task, speed) in self.tasks.iter_mut().zip(speeds) {
            task.spent += task.uses().cores * speed * STEP;
            task.done += speed * STEP;
        }
    }

    fn strain_services(&mut self, speeds: &[f64]) {
        self.risk.resize(self.replicas.len(), 0.0);
        for resource in RESOURCES {
            let total = self.total(resource, speeds);
            for (risk, (_, service, _)) in self.risk.iter_mut().zip(&self.replicas) {
                let chance = match total / bears(service, resource) {
                    over if over > 1.0 => (0.25 * over).min(1.0),
                    _ if self.virtio && resource == Resource::Disk && total > 50e6 => UNSEEN_STALL,
                    near if near > 0.5 => LEAK,
                    _ => 0.0,
                };
                *risk = risk.max(chance);
            }
        }
    }

    fn measure(&mut self, allowed: &[f64], wanted: &[f64], speeds: &[f64]) {
        self.measured.retain(|job, _| self.tasks.iter().any(|task| task.work.job == *job));
        for job in self.measured.values_mut() {
            for value in [&mut job.tasks, &mut job.cores, &mut job.waiting, &mut job.disk] {
                *value *= 1.0 - STEP;
            }
        }
        for (at, task) in self.tasks.iter().enumerate() {
            let (job, uses) = (self.measured.entry(task.work.job).or_default(), task.uses());
            job.tasks += STEP;
            job.cores += STEP * uses.cores * speeds[at];
            job.waiting += STEP * uses.cores * (wanted[at] - speeds[at]);
            job.disk += STEP * uses.disk * speeds[at];
            job.allowed = allowed[at];
            job.blame = job.blame.filter(|_| allowed[at] < 1.0);
        }
    }

    fn control(&mut self, now: f64, speeds: &[f64], rng: &mut SmallRng) {
        self.capped.retain(|job| self.measured.contains_key(job));
        let over = |it: &Resource| self.total(*it, speeds) > self.weakest(*it).1;
        if self.harmed_since.is_none() && RESOURCES.iter().any(over) {
            self.harmed_since = Some(now);
        }
        match self.harmed_since.map(|since| now - since) {
            Some(lasted) if lasted >= NAMED_AFTER => self.name_culprits(),
            Some(lasted) if lasted >= ALARM_AFTER => self.search(now),
            _ => {}
        }
        if let Some(replica) = self.replicas.first()
            && !self.tasks.is_empty()
            && rng.random_bool(STALLS * STEP)
        {
            self.floor_until = now + 2.0;
            if rng.random_bool(0.2) {
                let job = self.tasks[rng.random_range(0..self.tasks.len())].work.job;
                self.scapegoat = Some((job, now + 30.0));
                self.blame(Blame {
                    safe_rate: 0.4,
                    job,
                    victim: replica.0,
                    resource: Resource::Cache,
                    kept: 0.4,
                });
            }
        }
    }

    fn blame(&mut self, blame: Blame) {
        self.news.push(blame);
        self.measured.entry(blame.job).or_default().blame = Some(blame);
    }

    /// Caps a job before it starts, on the servers' word.
    pub fn forewarn(&mut self, blame: Blame) {
        self.capped.insert(blame.job);
        self.measured.entry(blame.job).or_default().blame = Some(blame);
    }

    /// Holds everything back, and those that do harm far enough to end it.
    fn search(&mut self, now: f64) {
        self.floor_until = now + 2.0 * STEP;
        let pressing = |task: &&Running| RESOURCES.iter().any(|it| presses(task.uses(), *it));
        self.capped.extend(self.tasks.iter().filter(pressing).map(|task| task.work.job));
    }

    fn name_culprits(&mut self) {
        self.harmed_since = None;
        let full = vec![1.0; self.tasks.len()];
        for resource in RESOURCES {
            let (victim, most) = self.weakest(resource);
            let kept = CAP * most / self.total(resource, &full);
            let culprits = self.tasks.iter().filter(|task| presses(task.uses(), resource));
            let mut jobs: Vec<_> = culprits.map(|task| task.work.job).collect();
            jobs.dedup();
            for job in jobs.into_iter().filter(|_| kept < 1.0) {
                self.capped.insert(job);
                self.blame(Blame { job, victim, resource, kept, safe_rate: CAP * most });
            }
        }
    }
}
