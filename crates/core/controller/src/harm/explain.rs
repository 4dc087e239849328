//! Saying why each job is held back: as values for the digest, and in words for the log.

use std::collections::BTreeMap;

use tailbound_model::{JobId, Mono, Resource, TaskId};
use tailbound_sketch::Summary;
use tailbound_wire::{Ground, Harm, NoticeKind, Restraint};

use super::{Host, Search};
use crate::{job::Job, notices::Topic, service::Service};

/// For each job that is capped: since when it has been so as surely as now, and has been frozen; and
/// whether it is sure, and was told.
pub(super) type Reports = BTreeMap<JobId, (Mono, Mono, bool, bool)>;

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
    /// The evidence for the cap that costs a job the most, or else for a freeze.
    fn restraint(&self, host: &Host, id: JobId, job: &Job) -> Option<Restraint> {
        let frozen = |ground, victim, confidence| Restraint {
            ground,
            victim,
            resource: Resource::Cpu,
            allowed: 0.0,
            harmful_rate: 0.0,
            confidence,
        };
        if let Some(lock) = job.lock.filter(|_| host.floor_on) {
            return Some(frozen(Ground::SharedLock, lock.victim, 1.0));
        }
        let Some(resource) = job.tightest() else {
            let (task, _) =
                self.watches.iter().find(|(_, it)| it.is_freezing() && job.lock.is_none())?;
            return Some(frozen(Ground::Experiment, host.services[task].spec.job, 0.0));
        };
        let cap = self.caps.get(&(id, resource))?;
        let victim = self.victims.get(&cap.victim)?;
        // At two doublings above its cap. Bytes harm alike whoever moves them, so their total counts too.
        let estimate = |cause| victim.estimate(cause, cap.step.unwrap_or(0) + 8);
        let (mut confidence, threshold) = estimate(cap.cause);
        if resource != Resource::Cache {
            confidence = (estimate((None, resource)).0 + estimate((Some(id), resource)).0).min(1.0);
        }
        let is_full = cap.cause == (None, Resource::Cache);
        Some(Restraint {
            ground: if is_full { Ground::TotalUse } else { Ground::OwnUse },
            victim: cap.victim,
            resource: if is_full { Resource::Cpu } else { resource },
            allowed: job.caps.of(resource) as f32,
            harmful_rate: self.ladder.rate(cap.cause, Some(threshold)) as f32,
            confidence,
        })
    }

    /// Brings each job's evidence up to date, tells of changes, and returns the tasks to evict.
    pub(super) fn explain(&mut self, host: &mut Host) -> Vec<(TaskId, String)> {
        let (now, policy, mut evictions) = (host.now, &self.policy, Vec::new());
        let restraints: Vec<_> =
            host.jobs.iter().map(|(&id, job)| self.restraint(host, id, job)).collect();
        for ((&id, job), restraint) in host.jobs.iter_mut().zip(restraints) {
            job.restraint = restraint;
            let cap = restraint.filter(|it| it.ground != Ground::Experiment);
            let victim =
                cap.and_then(|cap| host.services.values().find(|it| it.spec.job == cap.victim));
            let Some((cap, victim)) = cap.zip(victim) else {
                if self.reports.remove(&id).is_some_and(|(.., told)| told) {
                    let text = || "no cap holds it back any more".to_owned();
                    host.notices.post(now, (Topic::Restored, Some(id)), NoticeKind::Restored, text);
                }
                continue;
            };
            let (since, frozen_since, was_sure, told) =
                self.reports.entry(id).or_insert((now, now, false, false));
            let (name, resource) = (victim.spec.name.as_str(), cap.resource);
            if cap.ground == Ground::SharedLock {
                let kind = NoticeKind::Throttled(Some(cap.victim));
                host.notices.post(now, (Topic::Lock, Some(id)), kind, || cap.describe(name));
                continue;
            }
            // A host that is too full is no one job's fault.
            let sure = f64::from(cap.confidence) >= policy.report
                && resource != Resource::Cpu
                && !victim.is_warming(now);
            if std::mem::replace(was_sure, sure) != sure {
                *since = now;
            }
            if f64::from(cap.allowed) > 2.0 * self.ladder.rate((Some(id), resource), Some(0)) {
                *frozen_since = now;
            } else if cap.confidence >= 0.5
                && now.since(*frozen_since).as_secs_f64() >= policy.evict_after
            {
                let reason = format!("it harms {name} through the {resource} at any speed");
                evictions.extend(job.tasks.keys().map(|&task| (task, reason.clone())));
                *frozen_since = now;
            }
            if now.since(*since).as_secs_f64() >= policy.longest_sample && (sure || !*told) {
                let harm =
                    Harm { culprit: id, victim: cap.victim, resource, kept: job.level() as f32 };
                let (topic, kind) = match sure {
                    true => (Topic::Harm, NoticeKind::Harm(harm)),
                    false => (Topic::Capped, NoticeKind::Throttled(Some(cap.victim))),
                };
                job.harmed = job.harmed.or(sure.then_some((cap.victim, *since)));
                *told |= host.notices.post(now, (topic, Some(id)), kind, || cap.describe(name));
            }
        }
        evictions
    }
}
