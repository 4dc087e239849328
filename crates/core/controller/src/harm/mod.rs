//! Finding which job harms a service, through what, and how much of it is safe.
//!
//! ```text
//! requests -> sample -> watch --observation--> belief --risks--> caps -> each job's limits
//!                         \-- on an alarm, freeze everything until the task recovers
//! ```
//!
//! A freeze is the control experiment: it stops harm through any resource, and if it does not help,
//! batch work is not the cause. Everything else is inference, and `policy` has its numbers.

mod belief;
mod caps;
mod explain;
mod model;
mod policy;
mod sample;
mod victim;
mod watch;

use std::{collections::BTreeMap, time::Duration};

pub use policy::Policy;
use tailbound_model::{JobId, Mono, Resource, TaskId};
use tailbound_wire::Prior;

use self::{
    caps::Cap,
    model::{Cause, Ladder, Model},
    victim::{Record, Victim},
    watch::{Observation, Phase, Watch},
};
use crate::{
    TICK, Use,
    history::History,
    job::{Hold, Job, KNOBS},
    notices::Notices,
    service::Service,
};

/// The search's view of the host at one tick.
pub(crate) struct Host<'a> {
    pub now: Mono,
    pub floor_on: bool,
    pub services: &'a BTreeMap<TaskId, Service>,
    pub jobs: &'a mut BTreeMap<JobId, Job>,
    pub notices: &'a mut Notices,
}

#[derive(Debug)]
pub(crate) struct Search {
    /// Whether the kernel can hold a job to a network rate.
    pub shaped: bool,
    model: Model,
    ladder: Ladder,
    /// The cores that best-effort work used or could have.
    spare: History,
    watches: BTreeMap<TaskId, Watch>,
    victims: BTreeMap<JobId, Victim>,
    caps: BTreeMap<(JobId, Resource), Cap>,
    reports: explain::Reports,
}

impl Search {
    pub fn new(policy: Policy) -> Self {
        let (ladder, spare, watches, victims, caps, reports) = Default::default();
        Self {
            shaped: true,
            model: Model::new(policy),
            ladder,
            spare,
            watches,
            victims,
            caps,
            reports,
        }
    }

    /// Leaves out the requests that end before `time`.
    pub fn disregard_until(&mut self, time: Mono) {
        self.watches.values_mut().for_each(|watch| watch.since = time);
    }

    pub fn add_prior(&mut self, now: Mono, job: JobId, prior: Prior) {
        let resource =
            if prior.resource == Resource::Cpu { Resource::Cache } else { prior.resource };
        let (cause, harmful) =
            ((Some(job), resource), f64::from(prior.safe_rate) * self.model.policy.growth);
        let threshold = self.ladder.step(cause, harmful).unwrap_or(0);
        let record = Record {
            cause,
            threshold,
            confidence: prior.confidence.clamp(0.0, 1.0).into(),
            at: now,
        };
        self.victims.entry(prior.victim).or_default().remember(record, false);
    }

    /// Keeps only a record of the jobs that have no task left.
    pub fn retire(&mut self, now: Mono, jobs: &BTreeMap<JobId, Job>) {
        for (&id, job) in jobs.iter().filter(|(_, job)| !job.is_present()) {
            self.victims
                .values_mut()
                .for_each(|it| it.retire(&self.model, self.ladder, now, (id, job)));
            self.reports.remove(&id);
        }
    }

    /// Advances by one tick, and returns the tasks to evict.
    pub fn step(&mut self, host: &mut Host, idle_cores: Option<f64>) -> Vec<(TaskId, String)> {
        let now = host.now;
        if let Some(idle) = idle_cores {
            let used = host.jobs.values().map(|job| job.history.mean(now - TICK / 2, now).cpu);
            self.spare.add(now, Use { cpu: idle + used.sum::<f64>(), ..Use::default() });
            self.ladder =
                Ladder(Some(self.spare.mean(now - 3 * TICK, now).cpu.max(Use::NOTABLE.cpu)));
        }
        self.watches.retain(|task, _| host.services.contains_key(task));
        self.victims.retain(|id, _| host.services.values().any(|it| it.spec.job == *id));
        let excused = self.watches.values().any(|it| matches!(it.phase, Phase::NotBatch(_)));
        for (&task, service) in host.services {
            let watch = self.watches.entry(task).or_default();
            let Some(sample) = watch.step(&self.model.policy, host, service, excused) else {
                continue;
            };
            let steps = self.steps(host, &sample);
            let victim = self.victims.entry(service.spec.job).or_default();
            victim.meet(&self.model, host, service);
            victim.learn(&self.model, now, &sample, steps);
            self.watches.entry(task).or_default().lenient = victim.pauses;
        }
        self.set_caps(host);
        self.explain(host)
    }

    /// The step of the ladder at which each cause was during an observation. For an alarm it is the
    /// highest, since the harm may have begun at the very end.
    fn steps(&self, host: &Host, seen: &Observation) -> BTreeMap<Cause, usize> {
        let Some((first, last)) = seen.span else { return BTreeMap::new() };
        let lag = Duration::from_secs_f64(self.model.policy.disk_lag);
        let over = if seen.alarm { History::surge } else { History::mean };
        let mut rates = BTreeMap::<Cause, f64>::new();
        for (&id, job) in host.jobs.iter() {
            let mut used = over(&job.history, first - TICK / 2, last);
            let earlier = job.history.mean(first - lag, first).disk;
            used.disk = if seen.alarm && earlier > self.model.policy.growth * used.disk {
                earlier
            } else {
                used.disk
            };
            for cause in KNOBS.into_iter().flat_map(|it| [(Some(id), it), (None, it)]) {
                *rates.entry(cause).or_default() += used.of(cause.1);
            }
        }
        let ladder = Ladder(self.ladder.0.map(|_| self.spare.mean(first - TICK / 2, last).cpu));
        rates
            .into_iter()
            .filter_map(|(cause, rate)| Some((cause, ladder.step(cause, rate)?)))
            .collect()
    }

    /// Sets every job's caps, as at each tick. Call it too when a job arrives.
    pub fn set_caps(&mut self, host: &mut Host) {
        for service in host.services.values() {
            self.victims.entry(service.spec.job).or_default().meet(&self.model, host, service);
        }
        let policy = &self.model.policy;
        let is_busy = |it: &Victim| host.now.since(it.observed).as_secs_f64() < policy.retry;
        let victims: Vec<_> = self.victims.iter().filter(|(_, it)| is_busy(it)).collect();
        self.caps = caps::decide(policy, self.ladder, host, &victims);
        let freezing = || self.watches.values().filter(|watch| watch.is_freezing());
        let hold = match freezing().next() {
            None => Hold::None,
            Some(_) if freezing().any(|watch| watch.nudges) => Hold::Nudged,
            Some(_) => Hold::Frozen,
        };
        for (&id, job) in host.jobs.iter_mut() {
            let caps = KNOBS.map(|resource| self.caps.get(&(id, resource)));
            let [cpu, disk, network] = caps.map(|cap| cap.map_or(f64::INFINITY, |cap| cap.rate));
            // A sender that is paced by freezing fills the link's queue at each run.
            let unpaceable = !self.shaped && network < job.wants.network;
            job.set_caps(Use { cpu, disk, network: if unpaceable { 0.0 } else { network } }, hold);
            job.confined = caps[0].is_some_and(|cap| cap.confines);
        }
    }
}
