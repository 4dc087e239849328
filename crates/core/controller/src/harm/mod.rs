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
mod victim;
mod watch;

use std::{collections::BTreeMap, time::Duration};

pub use policy::Policy;
use tailbound_model::{JobId, Mono, Resource, TaskId};
use tailbound_wire::Prior;

use self::{
    caps::Cap,
    model::{Cause, Ladder},
    victim::{Loads, Record, Victim},
    watch::{Observation, Phase, Watch},
};
use crate::{
    TICK, Unused, Use,
    history::History,
    job::{Hold, Job, KNOBS},
    notices::Notices,
    service::Service,
};

/// The search's view of the host at one tick.
pub(crate) struct Host<'a> {
    pub now: Mono,
    pub floor_on: bool,
    /// Whether some task is ill by itself, so that the floor will not lift soon. The search sets it.
    pub excused: bool,
    pub services: &'a BTreeMap<TaskId, Service>,
    pub jobs: &'a mut BTreeMap<JobId, Job>,
    pub notices: &'a mut Notices,
}

#[derive(Debug)]
pub(crate) struct Search {
    /// Whether the kernel can hold a job to a network rate.
    pub shaped: bool,
    policy: Policy,
    ladder: Ladder,
    cores: f64,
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
        Self { shaped: true, cores: 0.0, policy, ladder, spare, watches, victims, caps, reports }
    }

    /// Leaves out the requests that end before `time`.
    pub fn disregard_until(&mut self, time: Mono) {
        self.watches.values_mut().for_each(|watch| watch.since = time);
    }

    pub fn add_prior(&mut self, now: Mono, job: JobId, prior: Prior) {
        let cause = (
            Some(job),
            if prior.resource == Resource::Cpu { Resource::Cache } else { prior.resource },
        );
        let step = model::step(2.0 * self.ladder.load(cause, prior.safe_rate.into())).unwrap_or(0);
        let records = &mut self.victims.entry(prior.victim).or_default().records;
        if records.iter().all(|it| it.cause != cause) {
            records.push_back(Record {
                cause,
                step,
                confidence: prior.confidence.clamp(0.0, 1.0),
                at: now,
            });
        }
    }

    /// Keeps only a record of a job that has no task left.
    pub fn retire(&mut self, now: Mono, id: JobId, job: &Job) {
        for cause in KNOBS.map(|resource| (Some(id), resource)) {
            let wanted =
                model::step(self.ladder.load(cause, job.unthrottled(cause.1))).unwrap_or(0);
            self.victims.values_mut().for_each(|it| it.retire(now, cause, wanted));
        }
        self.reports.remove(&id);
    }

    /// Advances by one tick, and returns the tasks to evict.
    pub fn step(&mut self, host: &mut Host, unused: Option<Unused>) -> Vec<(TaskId, String)> {
        let now = host.now;
        if let Some(Unused { idle, .. }) = unused {
            let used = host.jobs.values().map(|job| job.history.mean(now - TICK / 2, now).cpu);
            self.spare.add(now, Use { cpu: idle + used.sum::<f64>(), ..Use::default() });
            self.ladder =
                Ladder(Some(self.spare.mean(now - 3 * TICK, now).cpu.max(Use::NOTABLE.cpu)));
        }
        self.cores = unused.map_or(self.cores, |it| it.cores);
        self.watches.retain(|task, _| host.services.contains_key(task));
        self.victims.retain(|id, _| host.services.values().any(|it| it.spec.job == *id));
        host.excused = self.watches.values().any(|it| matches!(it.phase, Phase::NotBatch { .. }));
        for (&task, service) in host.services {
            let victim = self.victims.entry(service.spec.job).or_default();
            for seen in
                self.watches.entry(task).or_default().step(&self.policy, host, service, victim)
            {
                let loads = self.loads(host, &seen);
                let victim = self.victims.entry(service.spec.job).or_default();
                victim.meet(&self.policy, host, service);
                victim.learn(&self.policy, now, seen, loads);
            }
        }
        self.set_caps(host);
        self.explain(host)
    }

    /// What ran during an observation. An alarm may come of its very end, or of earlier writes.
    fn loads(&self, host: &Host, seen: &Observation) -> Loads {
        let Some((first, last)) = seen.span else { return Loads::new() };
        let (lag, mut rates) =
            (Duration::from_secs_f64(self.policy.disk_lag), BTreeMap::<Cause, f64>::new());
        for (&id, job) in host.jobs.iter() {
            let used = match seen.tail > 1.0 {
                true => job.history.surge(first - TICK / 2, last, lag),
                false => job.history.mean(first - TICK / 2, last),
            };
            for cause in KNOBS.into_iter().flat_map(|it| [(Some(id), it), (None, it)]) {
                *rates.entry(cause).or_default() += used.of(cause.1);
            }
        }
        let ladder = Ladder(
            self.ladder
                .0
                .map(|_| self.spare.mean(first - TICK / 2, last).cpu.max(Use::NOTABLE.cpu)),
        );
        rates.into_iter().map(|(cause, rate)| (cause, ladder.load(cause, rate))).collect()
    }

    /// Sets every job's caps, as at each tick. Call it too when a job arrives.
    pub fn set_caps(&mut self, host: &mut Host) {
        for service in host.services.values() {
            self.victims.entry(service.spec.job).or_default().meet(&self.policy, host, service);
        }
        let policy = &self.policy;
        let is_busy = |it: &Victim| host.now.since(it.observed.0).as_secs_f64() < policy.retry;
        let victims: Vec<_> = self.victims.iter().filter(|(_, it)| is_busy(it)).collect();
        self.caps = caps::decide(policy, (self.ladder, self.cores), host, &victims);
        let freezing = || self.watches.values().filter(|watch| watch.is_freezing());
        let hold = match freezing().next() {
            None => Hold::None,
            Some(_) if freezing().any(|watch| watch.nudged == host.now) => Hold::Nudged,
            Some(_) => Hold::Frozen,
        };
        for (&id, job) in host.jobs.iter_mut() {
            let caps = KNOBS.map(|resource| self.caps.get(&(id, resource)));
            let [cpu, disk, network] = caps.map(|cap| cap.map_or(f64::INFINITY, |cap| cap.rate));
            // A sender that is paced by freezing fills the link's queue at each run.
            let unpaceable = !self.shaped && network.max(Use::NOTABLE.network) < job.wants.network;
            job.set_caps(Use { cpu, disk, network: if unpaceable { 0.0 } else { network } }, hold);
            job.confined = caps[0].is_some_and(|cap| cap.confines);
        }
    }
}
