//! Saying why each job is held back: as values for the digest, and in words for the log.

use std::{collections::BTreeMap, time::Duration};

use tailbound_model::{JobId, Mono, Resource, TaskId};
use tailbound_sketch::Summary;
use tailbound_wire::{Ground, Harm, NoticeKind, Restraint};

use super::{Host, Search, seconds};
use crate::{
    job::{Hold, Job},
    notices::Topic,
    service::Service,
};

/// A job is reported as harmful from this confidence up.
const SURE: f32 = 0.7;

/// One that is held for this long is named, if only as a suspect. Most freezes end sooner.
const NAMED_AFTER: Duration = Duration::from_millis(1800);

/// For each job that is capped: since when it has been so, and stopped; and whether it was told.
pub(super) type Reports = BTreeMap<JobId, (Mono, Mono, bool)>;

impl Host<'_> {
    /// Tells how a freeze ended, which followed an alarm in these `requests`.
    pub(super) fn tell(&mut self, topic: Topic, service: &Service, requests: &Summary) {
        let (id, (kind, outcome)) = (
            service.spec.job,
            match topic {
                Topic::NotBatch => (
                    NoticeKind::NotBatch,
                    "freezing best-effort work did not help, so its load is not the cause",
                ),
                _ => (
                    NoticeKind::Throttled(Some(service.spec.job)),
                    "best-effort work was frozen until it recovered",
                ),
            },
        );
        if !self.jobs.is_empty() {
            self.notices.post(self.now, (topic, Some(id)), kind, || {
                format!("{}; {outcome}", service.describe(requests))
            });
        }
    }
}

impl Search {
    fn restraint(&self, host: &Host, id: JobId, job: &Job) -> Option<Restraint> {
        let (cap, tightest, is_stopped) =
            (self.caps.all.get(&id), job.tightest(), job.hold != Hold::None);
        let restraint =
            |ground, victim, resource, [allowed, harmful_rate, confidence]: [f64; 3]| {
                let [allowed, harmful_rate, confidence] =
                    [allowed, harmful_rate, confidence].map(|it| it as f32);
                Some(Restraint { ground, victim, resource, allowed, harmful_rate, confidence })
            };
        if let Some(lock) = job.lock.filter(|_| host.floor_on) {
            return restraint(Ground::SharedLock, lock.victim, Resource::Cpu, [0.0, 0.0, 1.0]);
        }
        let cap = cap.filter(|it| {
            tightest == Some(it.resource) || it.rate < job.wants.of(it.resource) || it.rate == 0.0
        });
        if let Some((cap, proof)) = cap.and_then(|cap| Some((cap, cap.proof?))) {
            let allowed = if job.caps.network == 0.0 { 0.0 } else { cap.rate };
            return restraint(
                proof.ground,
                cap.victim,
                cap.resource,
                [allowed, proof.harmful_rate, proof.confidence],
            );
        }
        if let Some(it) =
            host.share.filter(|it| !is_stopped && tightest.is_some() && it.cores == job.caps.cpu)
        {
            return restraint(
                Ground::TotalUse,
                it.victim,
                Resource::Cpu,
                [it.cores, it.full, SURE.into()],
            );
        }
        let task = self.check.as_ref().map(|it| it.task).or(self.trial.as_ref().map(|it| it.task));
        let is_tried = self.trial.as_ref().is_some_and(|it| it.jobs.contains(&id));
        let cap = self.caps.all.get(&id).filter(|it| is_tried || it.rate == 0.0).or(cap);
        let victim = cap.map(|it| it.victim).or(task.map(|it| host.services[&it].spec.job))?;
        let is_held = is_stopped || is_tried || cap.is_some_and(|it| it.rate == 0.0);
        let resource = tightest.or(is_held.then_some(Resource::Cpu))?;
        restraint(
            Ground::Experiment,
            victim,
            resource,
            [
                if is_stopped { 0.0 } else { job.caps.of(resource).min(job.unthrottled(resource)) },
                0.0,
                0.0,
            ],
        )
    }

    /// Brings each job's evidence up to date, tells of changes, and returns the tasks to evict.
    pub(super) fn explain(&mut self, host: &mut Host) -> Vec<(TaskId, String)> {
        let (now, policy, mut evictions) = (host.now, &self.policy, Vec::new());
        let restraints: Vec<_> =
            host.jobs.iter().map(|(&id, job)| self.restraint(host, id, job)).collect();
        for ((&id, job), restraint) in host.jobs.iter_mut().zip(restraints) {
            job.restraint = restraint;
            let is_victim = |it: &Service| restraint.is_some_and(|cap| it.spec.job == cap.victim);
            let victim = host.services.iter().find(|(_, it)| is_victim(it));
            let Some((cap, (task, victim))) = restraint.zip(victim) else {
                if self.reports.remove(&id).is_some_and(|(.., told)| told) {
                    let text = || "no cap holds it back any more".to_owned();
                    host.notices.post(now, (Topic::Restored, Some(id)), NoticeKind::Restored, text);
                }
                continue;
            };
            let (since, stopped, told) = self.reports.entry(id).or_insert((now, now, false));
            let (name, resource) = (victim.spec.name.as_str(), cap.resource);
            let sure =
                cap.ground == Ground::OwnUse && cap.confidence >= SURE && !victim.is_warming(now);
            if cap.allowed > 0.0 || cap.ground != Ground::OwnUse {
                *stopped = now;
            } else if seconds(*stopped, now) >= policy.evict_after {
                let reason = format!("it harms {name} through the {resource} at any speed");
                evictions.extend(job.tasks.keys().map(|&task| (task, reason.clone())));
                *stopped = now;
            }
            // A cap is told of once the victim has been well under it for a while.
            let watch = &self.watches[task];
            let is_well = seconds(watch.since.max(*since), now) >= policy.longest_sample
                && watch.spending.recent.share() < 1.0 - f64::from(SURE);
            let kept = (f64::from(cap.allowed) / job.unthrottled(resource)).min(1.0) as f32;
            let (topic, kind) = match cap.ground {
                Ground::SharedLock => (Topic::Lock, NoticeKind::Throttled(Some(cap.victim))),
                _ if sure && is_well => {
                    job.harmed = job.harmed.or(Some((cap.victim, *since)));
                    (
                        Topic::Harm,
                        NoticeKind::Harm(Harm { culprit: id, victim: cap.victim, resource, kept }),
                    )
                }
                _ if !*told && now.since(*since) > NAMED_AFTER => {
                    (Topic::Capped, NoticeKind::Throttled(Some(cap.victim)))
                }
                _ => continue,
            };
            *told |= host.notices.post(now, (topic, Some(id)), kind, || match cap.ground {
                Ground::Experiment => {
                    format!("held back as a suspect, while trials show whether it harms {name}")
                }
                _ => cap.describe(name),
            });
        }
        evictions
    }
}
