//! Finding by experiment which job harms a service, and how much of it is safe.
//!
//! ```text
//! alarm -> check: does a freeze help? -> trials of room, from below -----> caps, tried again later
//! budget overspent -> survey: are more requests late while jobs run? -> trials of stalls -^
//! ```
//!
//! No job is held for long on a suspicion. Experiments that find nothing may cost a few percent of
//! batch work, and become rare beyond that. `policy` has the numbers.

mod caps;
mod check;
mod explain;
mod policy;
mod search;
mod trial;
mod watch;

use std::{collections::BTreeMap, time::Duration};

pub use policy::Policy;
use tailbound_model::{JobId, Mono, Resource, TaskId};
use tailbound_wire::{Ground, Prior};

use self::{
    caps::{Cap, Caps, Proof},
    check::Check,
    trial::{Question, Trial},
    watch::Watch,
};
use crate::{
    TICK, Use,
    headroom::Share,
    job::{Hold, Job, KNOBS},
    notices::Notices,
    service::Service,
};

/// The search's view of the host at one tick.
pub(crate) struct Host<'a> {
    pub now: Mono,
    pub floor_on: bool,
    pub share: Option<Share>,
    pub services: &'a BTreeMap<TaskId, Service>,
    pub jobs: &'a mut BTreeMap<JobId, Job>,
    pub notices: &'a mut Notices,
}

#[derive(Debug, Default)]
pub(crate) struct Search {
    /// Whether the kernel can hold a job to a network rate.
    pub shaped: bool,
    policy: Policy,
    watches: BTreeMap<TaskId, Watch>,
    caps: Caps,
    /// A check interrupts a trial.
    check: Option<Check>,
    trial: Option<Trial>,
    /// The seconds of batch work that experiments have cost, beyond their share.
    cost: f64,
    /// When batch work last used anything.
    busy: Mono,
    reports: explain::Reports,
}

fn seconds(from: Mono, to: Mono) -> f64 {
    to.since(from).as_secs_f64()
}

fn after(time: Mono, seconds: f64) -> Mono {
    time + Duration::from_secs_f64(seconds)
}

impl Search {
    pub fn new(policy: Policy) -> Self {
        Self { shaped: true, policy, ..Self::default() }
    }

    /// Leaves out the requests that end before `time`.
    pub fn disregard_until(&mut self, time: Mono) {
        self.watches.values_mut().for_each(|watch| watch.restart(time));
    }

    pub fn add_prior(&mut self, now: Mono, job: JobId, prior: Prior) {
        let resource =
            if prior.resource == Resource::Cpu { Resource::Cache } else { prior.resource };
        let (rate, confidence, ground) =
            (f64::from(prior.safe_rate), prior.confidence.into(), Ground::OwnUse);
        let mut cap = Cap::new(prior.victim, resource, 0.0);
        cap.proof = Some(Proof {
            ground,
            confidence,
            harmful_rate: 2.0 * rate,
            is_grave: true,
            lowered: now,
        });
        cap.hold(&self.policy, now, rate);
        cap.due = if cap.rate > 0.0 { now } else { cap.due };
        self.caps.all.entry(job).or_insert(cap);
    }

    /// Takes note that a job has no task left. A proven cap waits for its next.
    pub fn retire(&mut self, id: JobId) {
        self.caps.all.retain(|job, cap| *job != id || cap.proof.is_some());
        self.reports.remove(&id);
    }

    /// Advances by one tick, and returns the tasks to evict.
    pub fn step(&mut self, host: &mut Host) -> Vec<(TaskId, String)> {
        let (now, policy) = (host.now, self.policy);
        let used =
            host.jobs.values().fold(Use::default(), |sum, it| sum.zip(it.latest, |a, b| a + b));
        self.busy = if KNOBS.iter().any(|&it| used.is_notable(it)) { now } else { self.busy };
        let is_alone = host.jobs.is_empty()
            || (self.check.is_none() && seconds(self.busy, now) > policy.patience);
        let (steady, mut alarms) = (self.check.is_none() && self.trial.is_none(), Vec::new());
        self.watches.retain(|task, _| host.services.contains_key(task));
        for (&task, service) in host.services {
            let watch = self.watches.entry(task).or_default();
            watch.spending.add(&policy, service, is_alone);
            alarms.extend(watch.step(&policy, host, service, steady).map(|alarm| (task, alarm)));
        }
        self.forget(host);
        if let Some(check) = &mut self.check {
            if let Some(recovered) = check.step(&policy, host, self.busy)
                && let Some(check) = self.check.take()
            {
                self.on_check(host, &check, recovered);
            }
        } else if !is_alone {
            self.check =
                alarms.into_iter().find_map(|(task, alarm)| self.on_alarm(host, task, alarm));
        }
        if self.check.is_none() {
            if let Some(trial) = &mut self.trial
                && let Some(verdict) =
                    trial.step(&policy, host, &self.watches[&trial.task], &mut self.caps)
                && let Some(trial) = self.trial.take()
            {
                self.on_verdict(host, &trial, verdict);
            }
            self.review(host);
            self.watches.values_mut().for_each(|watch| watch.spending.latest = Default::default());
        }
        self.set_caps(host);
        let tried = host
            .jobs
            .values()
            .filter(|job| job.restraint.is_some_and(|it| it.ground == Ground::Experiment));
        let lost = tried.map(|job| if job.hold == Hold::None { 1.0 - job.level() } else { 1.0 });
        let lost = lost.sum::<f64>() / host.jobs.len().max(1) as f64 - policy.trial_share;
        self.cost = (self.cost + lost * TICK.as_secs_f64()).clamp(0.0, policy.longest_wait);
        self.explain(host)
    }

    /// The replica of a service that is nearest its target, of those that have had requests lately.
    fn nearest(&self, host: &Host, service: JobId) -> Option<(&TaskId, &Watch)> {
        let busy =
            self.watches.iter().filter(|(_, it)| seconds(it.heard, host.now) < self.policy.retry);
        let replicas = busy.filter(|(task, _)| host.services[task].spec.job == service);
        replicas.max_by(|a, b| a.1.tail.total_cmp(&b.1.tail))
    }

    /// Drops whatever is for a service that has left or fallen silent, or a job that has left.
    fn forget(&mut self, host: &Host) {
        let mut caps = std::mem::take(&mut self.caps);
        caps.forget(&self.policy, host, |service| self.nearest(host, service).is_some());
        self.check.take_if(|it| !host.services.contains_key(&it.task));
        self.trial.take_if(|trial| {
            let may_run = |cap: &Cap| !host.floor_on || cap.proof.is_none();
            trial
                .jobs
                .retain(|it| host.jobs.contains_key(it) && caps.all.get(it).is_some_and(may_run));
            let is_busy = self
                .watches
                .get(&trial.task)
                .is_some_and(|it| seconds(it.heard, host.now) < self.policy.retry);
            !is_busy || (trial.jobs.is_empty() && trial.question != Question::Survey)
        });
        self.caps = caps;
    }

    /// Sets every job's caps, as at each tick. Call it too when a job arrives.
    pub fn set_caps(&mut self, host: &mut Host) {
        let (first, trial) = (self.caps.meet(&self.policy, host), self.trial.as_ref());
        let is_off = self.check.is_some() || trial.is_some_and(|it| !it.is_on);
        let is_wide = self.check.as_ref().is_some_and(|it| !it.is_narrow);
        // A stopped job may hold a lock, so it runs for a moment now and then while a task is stuck.
        let is_stuck = self.check.as_ref().is_some_and(|it| it.is_stuck(&self.policy, host.now))
            || self.watches.values().any(|it| it.not_batch.is_some() && it.ill.is_some());
        let nudges = is_stuck && (host.now.0 / TICK.as_nanos() as u64).is_multiple_of(5);
        for (id, job) in host.jobs.iter_mut() {
            let (cap, is_tried) =
                (self.caps.all.get(id), trial.is_some_and(|it| it.jobs.contains(id)));
            let is_proven = cap.is_some_and(|it| it.proof.is_some());
            let is_surveyed = !is_proven && trial.is_some_and(|it| it.question == Question::Survey);
            let [cpu, disk, network] =
                KNOBS.map(|resource| match cap.filter(|it| it.resource == resource) {
                    Some(cap) if is_tried => cap.next,
                    // A sender that is paced by freezing fills the link's queue at each run.
                    Some(_) if is_proven && resource == Resource::Network && !self.shaped => 0.0,
                    cap => cap.map_or(first.of(resource), |cap| cap.rate),
                });
            let hold = match is_wide
                || (is_off && (is_tried || is_surveyed))
                || cpu.min(disk).min(network) == 0.0
            {
                true if nudges && disk.min(network) > 0.0 => Hold::Nudged,
                true => Hold::Frozen,
                false => Hold::None,
            };
            // Jobs that are confined share the same cores, so a group would never reach its rates.
            job.confined =
                cpu.is_finite() && !(is_tried && trial.is_some_and(|it| it.jobs.len() > 1));
            job.set_caps(
                Use { cpu: host.share.map_or(cpu, |it| cpu.min(it.cores)), disk, network },
                hold,
            );
        }
    }
}
