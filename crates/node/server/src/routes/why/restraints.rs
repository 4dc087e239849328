//! The hosts' evidence for each throttle that concerns a job, as values.

use std::collections::BTreeSet;

use tailbound_api::{Finding, Restraint};
use tailbound_ledger::Job;
use tailbound_model::{Class, HostName};
use tailbound_planner::Survey;
use tailbound_wire::{BatchUse, Ground};

/// A large service on crowded hosts could have far more than anyone reads. Ask for one host then.
const MAX_RESTRAINTS: usize = 1000;

/// Those on the job itself, or if it is committed, those for its sake and the floor on its hosts.
pub fn of(survey: &Survey, job: &Job, only: Option<&HostName>) -> Vec<Restraint> {
    let name = |id| Some(survey.ledger.job(id)?.name().clone());
    let concerns = |it: &&BatchUse| match job.spec().template.class {
        Class::BestEffort => it.job == job.id,
        _ => it.restraint.is_none_or(|restraint| restraint.victim == job.id),
    };
    let hosts =
        BTreeSet::from_iter(job.live.values()).into_iter().map(|id| survey.ledger.host(*id));
    let hosts = hosts.filter(|host| only.is_none_or(|only| only == host.name()));
    let held = hosts.flat_map(|host| {
        let batch =
            crate::views::fresh_digest(survey, host).into_iter().flat_map(|digest| &digest.batch);
        batch.filter(|it| it.allowed < 1.0).filter(concerns).map(move |it| (host, it))
    });
    let restraints = held.filter_map(|(host, held)| {
        let cap =
            held.restraint.filter(|it| matches!(it.ground, Ground::OwnUse | Ground::TotalUse));
        let ground = held.restraint.map_or("floor", |it| match it.ground {
            Ground::OwnUse => "own_use",
            Ground::TotalUse => "total_use",
            Ground::Experiment => "experiment",
            Ground::SharedLock => "shared_lock",
            Ground::Budget => "budget",
        });
        Some(Restraint {
            host: host.name().clone(),
            job: name(held.job)?,
            share: held.allowed,
            ground: ground.into(),
            protects: held.restraint.and_then(|it| name(it.victim)),
            resource: cap.map(|it| it.resource.to_string()),
            allowed: cap.map(|it| it.allowed),
            harmful_rate: cap.map(|it| it.harmful_rate),
            confidence: held.restraint.map(|it| it.confidence),
        })
    });
    restraints.take(MAX_RESTRAINTS).collect()
}

/// Names the other jobs among `restraints`.
pub fn finding(survey: &Survey, job: &Job, restraints: &[Restraint]) -> Option<Finding> {
    let others = restraints
        .iter()
        .filter(|it| it.job != *job.name())
        .map(|it| survey.ledger.mention(&it.job));
    let names = Vec::from_iter(BTreeSet::from_iter(others)).join(", ");
    (!names.is_empty())
        .then(|| Finding { host: None, message: format!("held back for its sake: {names}") })
}
