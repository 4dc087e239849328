//! Saying why each job is held back: as values for the digest, and in words for the log.

use std::collections::BTreeMap;

use tailbound_model::{JobId, Mono, Resource, TaskId};
use tailbound_wire::{Ground, Harm, NoticeKind, Restraint};

use super::{Host, Search, model::STEPS, watch::Phase};
use crate::{job::Job, notices::Topic};

/// For each job that is capped: since when it has been, and has been frozen; and whether that was told.
pub(super) type Reports = BTreeMap<JobId, (Mono, Mono, bool)>;

impl Search {
    /// The evidence for the cap that costs a job the most, or else for a freeze.
    fn restraint(&self, host: &Host, id: JobId, job: &Job) -> Option<Restraint> {
        let Some(resource) = job.tightest() else {
            let (task, watch) = self.watches.iter().find(|(_, watch)| watch.is_freezing())?;
            let (ground, suspects) = match watch.phase {
                Phase::Parked => (Ground::SharedLock, 1.0 + host.jobs.len() as f32),
                _ => (Ground::Experiment, f32::INFINITY),
            };
            let (victim, resource) = (host.services[task].spec.job, Resource::Cpu);
            return Some(Restraint {
                ground,
                victim,
                resource,
                allowed: 0.0,
                harmful_rate: 0.0,
                confidence: 1.0 / suspects,
            });
        };
        let cap = self.caps.get(&(id, resource))?;
        // Two doublings above its cap.
        let beyond = (cap.step.unwrap_or(0) + 8).min(STEPS - 1);
        let (threshold, confidence) =
            self.victims.get(&cap.victim)?.estimate(&self.model, cap.cause, beyond);
        Some(Restraint {
            ground: cap.cause.0.map_or(Ground::TotalUse, |_| Ground::OwnUse),
            victim: cap.victim,
            resource: if cap.cause == (None, Resource::Cache) { Resource::Cpu } else { resource },
            allowed: job.caps.of(resource) as f32,
            harmful_rate: self.ladder.rate(cap.cause, Some(threshold)) as f32,
            confidence: confidence as f32,
        })
    }

    /// Brings each job's evidence up to date, tells of changes, and returns the tasks to evict.
    pub(super) fn explain(&mut self, host: &mut Host) -> Vec<(TaskId, String)> {
        let (now, policy, mut evictions) = (host.now, &self.model.policy, Vec::new());
        let restraints: Vec<_> =
            host.jobs.iter().map(|(&id, job)| self.restraint(host, id, job)).collect();
        for ((&id, job), restraint) in host.jobs.iter_mut().zip(restraints) {
            job.restraint = restraint;
            let cap = restraint.filter(|_| job.tightest().is_some());
            let victim =
                cap.and_then(|cap| host.services.values().find(|it| it.spec.job == cap.victim));
            let Some((cap, victim)) = cap.zip(victim) else {
                if self.reports.remove(&id).is_some_and(|(_, _, told)| told) {
                    let text = || "no cap holds it back any more".to_owned();
                    host.notices.post(now, (Topic::Restored, Some(id)), NoticeKind::Restored, text);
                }
                continue;
            };
            let (since, frozen_since, told) = self.reports.entry(id).or_insert((now, now, false));
            let (name, resource) = (victim.spec.name.as_str(), cap.resource);
            // A host that is too full is no one job's fault. Bytes harm alike, whoever moves them.
            let sure = f64::from(cap.confidence) >= policy.report
                && resource != Resource::Cpu
                && !victim.is_warming(now);
            if !sure || cap.allowed > 0.0 {
                *frozen_since = now;
            } else if now.since(*frozen_since).as_secs_f64() >= policy.evict_after {
                let reason = format!("it harms {name} through the {resource} at any speed");
                evictions.extend(job.tasks.keys().map(|&task| (task, reason.clone())));
                *frozen_since = now;
            }
            if now.since(*since).as_secs_f64() >= policy.patience && (sure || !*told) {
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
