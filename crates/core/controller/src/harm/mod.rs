//! Finding which job harms a service, through what, and how much of it is safe.
//!
//! A `watch` cuts a task's requests into samples, and freezes every job after an alarm. Each sample
//! moves the `victim`'s `belief`, which may end in a `finding`. All `caps` follow from those.
//!
//! A cap is either an experiment or a finding. Experiments share a small credit of lost work. A
//! finding needs trouble that came and went with the cause, and lapses unless that happens again.

mod account;
mod belief;
mod caps;
mod curb;
mod explain;
mod finding;
mod lulls;
mod policy;
mod reprieve;
mod victim;
mod watch;

use std::collections::{BTreeMap, BTreeSet};

pub use policy::Policy;
use tailbound_model::{JobId, Mono, Resource, Resource::Cache, TaskId};
use tailbound_wire::{Prior, Shield};

use self::{
    belief::{ALL_CPU, Belief, Cause, Loads, of},
    caps::{Basis, Cap},
    finding::{Finding, Trouble},
    reprieve::Reprieve,
    victim::Victim,
    watch::{Observation, Watch},
};
use crate::{
    TICK, Unused, Use,
    job::{Hold, Job, KNOBS},
    notices::Notices,
    service::Service,
};

/// A job that may not have even this is frozen.
const BOTTOM: Use = Use { cpu: 0.012, disk: 2e6, network: 5e4 };

/// The search's view of the host at one tick.
pub(crate) struct Host<'a> {
    pub now: Mono,
    pub floor_on: bool,
    pub services: &'a BTreeMap<TaskId, Service>,
    pub jobs: &'a mut BTreeMap<JobId, Job>,
    pub notices: &'a mut Notices,
}

impl Host<'_> {
    /// Some rate of each job, and the totals. Light users count in those only if `all` do.
    fn loads(&self, all: bool, rate: impl Fn(&Job, Resource) -> f64) -> Loads {
        let mut loads = Loads::new();
        for ((&id, job), it) in self.jobs.iter().flat_map(|job| KNOBS.map(|it| (job, it))) {
            let load = rate(job, it) / BOTTOM.of(it);
            loads.insert((Some(id), it), load);
            *loads.entry((None, it)).or_default() += load * f64::from(all || !job.is_light(it));
        }
        loads
    }
}

#[derive(Debug)]
pub(crate) struct Search {
    /// Whether the kernel can hold a job to a network rate.
    pub shaped: bool,
    pub shield: Option<Shield>,
    /// Whether any job has written through paced writeback.
    has_paced: bool,
    policy: Policy,
    /// The seconds of all batch work that experiments may yet cost.
    credit: f64,
    /// The cores that best-effort work used or could have, and all of the host's.
    cores: (f64, f64),
    watches: BTreeMap<TaskId, Watch>,
    victims: BTreeMap<JobId, Victim>,
    caps: BTreeMap<(JobId, Resource), Cap>,
    reprieve: Reprieve,
    /// For each job that is held: since when, since when it has crawled, and whether it was told of.
    reports: BTreeMap<JobId, (Mono, Mono, bool)>,
}

impl Search {
    pub fn new(policy: Policy) -> Self {
        let (shield, cores, watches, victims, caps, reprieve, reports) = Default::default();
        let (shaped, has_paced, credit) = (true, false, policy.debt / 4.0);
        Self {
            shaped,
            shield,
            has_paced,
            credit,
            policy,
            cores,
            watches,
            victims,
            caps,
            reprieve,
            reports,
        }
    }

    /// Leaves out the requests that end before `time`.
    pub fn disregard_until(&mut self, time: Mono) {
        self.watches.values_mut().for_each(|watch| watch.since = time);
    }

    /// What other hosts have shown counts as a finding that has lapsed, so the job starts from below.
    pub fn add_prior(&mut self, now: Mono, job: JobId, prior: Prior) {
        let it = if prior.resource == Resource::Cpu { Cache } else { prior.resource };
        let (victim, cause) = (self.victims.entry(prior.victim).or_default(), (Some(job), it));
        if f64::from(prior.confidence) > self.policy.risk {
            victim.findings.entry(cause).or_insert(Finding { until: now, ..Finding::default() });
            victim.steps.entry(cause).or_insert(f64::from(prior.safe_rate) / BOTTOM.of(it));
        }
    }

    /// Forgets a job that has no task left, except for what was found.
    pub fn retire(&mut self, id: JobId) {
        for victim in self.victims.values_mut() {
            victim.belief.forget(|cause| cause.0 == Some(id));
            victim.steps.retain(|cause, _| cause.0 != Some(id));
        }
        self.reports.remove(&id);
    }

    /// Advances by one tick, and returns the tasks to evict.
    pub fn step(&mut self, host: &mut Host, unused: Option<Unused>) -> Vec<(TaskId, String)> {
        let now = host.now;
        if let Some(Unused { idle, cores, .. }) = unused {
            let used = host.jobs.values().map(|it| it.history.mean(now - TICK / 2, now).cpu);
            self.cores = (self.cores.0 + (idle + used.sum::<f64>() - self.cores.0) / 3.0, cores);
        }
        self.charge(host);
        self.watches.retain(|task, _| host.services.contains_key(task));
        self.victims.retain(|id, _| host.services.values().any(|it| it.spec.job == *id));
        let (policy, mut alarmed) = (&self.policy, BTreeSet::new());
        for (&task, service) in host.services {
            let (watch, id) = (self.watches.entry(task).or_default(), service.spec.job);
            // Replicas that suffer together are one incident.
            let seen = watch.step(policy, host, service);
            let seen = seen.filter(|it| it.tail <= 1.0 || alarmed.insert(id) || it.is_excuse);
            let victim = self.victims.entry(id).or_default();
            if service.spec.promised {
                watch.curb.account.excused |= seen.as_ref().is_some_and(|it| it.is_excuse);
                watch.curb.step(policy, host, service, victim);
            }
            let Some(seen) = seen else { continue };
            victim.meet(policy, host, service);
            let blame = victim.learn(policy, now, self.credit, &seen);
            if let Some((_, again)) = watch.alarm {
                // A second alarm in a row is worth a deeper debt, and any debt if it is severe.
                let worth = if seen.tail > policy.severe { 1.0 } else { policy.risk };
                let blame = blame.max(worth * f64::from(again));
                // Waiting for credit saves nothing while alarms keep the floor on.
                let is_stuck = again && watch.is_stuck(policy, now);
                if now >= victim.excused && (is_stuck || policy.affords(self.credit, blame)) {
                    watch.freeze(now);
                }
            } else if victim.conclude(policy, now, &host.loads(false, Job::free)).is_some() {
                self.credit = self.credit.max(policy.debt / 4.0);
            }
        }
        self.reprieve.step(host, |task| self.watches[&task].frozen.is_some());
        if self.reprieve.is_on {
            self.watches.values_mut().for_each(|watch| watch.frozen = None);
        }
        self.set_caps(host);
        self.explain(host)
    }

    /// Takes from the credit what experiments have cost in this tick.
    fn charge(&mut self, host: &Host) {
        let Policy { likely, doubt, debt, .. } = self.policy;
        let lost = host.jobs.iter().map(|(&id, job)| {
            let cap = job.tightest().and_then(|it| self.caps.get(&(id, it)));
            let kept = if job.hold == Hold::None { job.level() } else { 0.0 };
            if cap.is_some_and(|it| it.basis != Basis::Experiment || it.confidence > likely) {
                0.0
            } else {
                1.0 - kept
            }
        });
        let lost = lost.sum::<f64>() / host.jobs.len().max(1) as f64;
        self.credit = (self.credit + (doubt - lost) * TICK.as_secs_f64()).clamp(-debt, debt);
    }

    /// Sets every job's caps, as at each tick. Call it too when a job arrives.
    pub fn set_caps(&mut self, host: &mut Host) {
        let (now, policy, mut caps) = (host.now, &self.policy, Vec::new());
        for service in host.services.values() {
            let (victim, (harmful, cores)) = (service.spec.job, self.cores);
            self.victims.entry(victim).or_default().meet(policy, host, service);
            caps.extend(service.steal.headroom(now).map(|headroom| {
                let (rate, least) = ((harmful - headroom * cores).max(harmful / 2.0), BOTTOM.cpu);
                let (cause, confidence) = (ALL_CPU, policy.certain);
                Cap { rate, least, cause, victim, basis: Basis::Finding, confidence, harmful }
            }));
        }
        let free = host.loads(false, Job::free);
        self.has_paced |= host.jobs.values().any(Job::is_paced);
        for (&id, victim) in &self.victims {
            if now.since(victim.observed).as_secs_f64() < policy.spell {
                caps.extend(victim.caps(policy, id, (now, self.credit), &free));
                if self.has_paced {
                    caps.extend(victim.unpaced_steps(id, host));
                }
            }
        }
        let is_reprieved = self.reprieve.is_on;
        for (task, watch) in self.watches.iter().filter(|_| !is_reprieved) {
            let Some(id) = host.services.get(task).map(|it| it.spec.job) else { continue };
            let victim = &self.victims[&id];
            if now.since(victim.observed).as_secs_f64() < policy.spell {
                caps.extend(victim.curbs(policy, id, &watch.curb, host, self.cores.0));
            }
        }
        caps.extend(self.shield.filter(|_| !is_reprieved).map(Cap::from));
        self.caps = caps::share_out(host, caps);
        for (&(_, it), cap) in self.caps.iter_mut().filter(|_| is_reprieved) {
            cap.rate = cap.rate.max(policy.start * BOTTOM.of(it));
        }
        let freezing = || self.watches.values().filter(|watch| watch.frozen.is_some());
        let hold = match freezing().next() {
            None => Hold::None,
            Some(_) if freezing().any(|watch| watch.nudged == now) => Hold::Nudged,
            Some(_) => Hold::Frozen,
        };
        for (&id, job) in host.jobs.iter_mut() {
            let caps = KNOBS.map(|resource| self.caps.get(&(id, resource)));
            let [cpu, disk, network] = caps.map(|cap| cap.map_or(f64::INFINITY, |cap| cap.rate));
            // A sender that is paced by freezing fills the link's queue at each run.
            let unpaceable = !(self.shaped || is_reprieved)
                && network.max(Use::NOTABLE.network) < job.wants.network;
            job.set_caps(Use { cpu, disk, network: if unpaceable { 0.0 } else { network } }, hold);
            job.is_unparked = self.reprieve.unparks(id);
            // Confined jobs all get the same CPUs, so a share of a total is only a quota.
            job.confined = caps[0].is_some_and(|it| it.cause.0.is_some()) && cpu < job.free(Cache);
        }
    }
}
