//! What a job waits for, and how those jobs and their hosts are doing.

use std::collections::BTreeSet;

use tailbound_api::{Finding, Note};
use tailbound_hierarchy::Excerpt;
use tailbound_ledger::{Host, Job, Ledger};
use tailbound_model::{Class, JobRef};
use tailbound_planner::Survey;
use tailbound_wire::Ground;

use crate::{figures, views};

/// The most dependencies that are told of, and the most cuts for each.
const MAX_TOLD: usize = 8;

pub fn findings(survey: &Survey, recent: &Excerpt, job: &Job) -> Vec<Finding> {
    let mut findings = Vec::from_iter(
        absent(survey.ledger, job)
            .map(|note| Finding { host: None, message: format!("{}: {}", note.cause, note.cure) }),
    );
    findings.extend(survey.inquiry_of(job).map(|message| Finding { host: None, message }));
    if let Some(reliance) = job.reliance()
        && let Some(dependent) = survey.ledger.job(reliance.dependent)
    {
        let (name, target) = (survey.job_name(dependent.id), reliance.target);
        let message = format!("its hosts protect it, since {name} waits for it ({target})");
        findings.push(Finding { host: None, message });
    }
    for dependency in survey.ledger.dependencies(job).into_iter().take(MAX_TOLD) {
        if dependency.name().team() != job.name().team() {
            let message = format!("it waits for {}", survey.job_name(dependency.id));
            findings.push(Finding { host: None, message });
            continue;
        }
        let (name, measured) = (dependency.name(), figures::measured(dependency, recent));
        let standing = match dependency.class() {
            Class::Guaranteed => ", which has a promise of its own",
            Class::Reserved if dependency.reliance().is_some() => ", which its hosts protect",
            Class::Reserved => "",
            Class::BestEffort => ", which is best-effort and so is not protected",
        };
        let measured = measured.map(|it| format!(": {}", it.summary)).unwrap_or_default();
        let message = format!("it waits for {name}{standing}{measured}");
        findings.push(Finding { host: None, message });
        let hosts = BTreeSet::from_iter(dependency.live.values()).into_iter();
        let cuts = hosts.flat_map(|host| cuts(survey, survey.ledger.host(*host), dependency));
        findings.extend(cuts.take(MAX_TOLD));
    }
    findings
}

/// Tells of the names in `depends_on` that have no effect, and of those in `calls` that its team lacks.
pub fn absent(ledger: &Ledger, job: &Job) -> impl Iterator<Item = Note> {
    let note = |field: &str, names: Vec<&str>| {
        (!names.is_empty() && !job.stopped).then(|| Note {
            doubt: false,
            cause: format!(
                "`{field}` names {}, but no such service is running",
                names.join(" and ")
            ),
            cure: "check the spelling, or start it".into(),
        })
    };
    let uncallable = job.spec().template.calling.calls.iter().filter(|name| {
        let callee = job.name().resolve(name);
        callee.team() == job.name().team()
            && ledger.job_named(callee.as_str()).is_none_or(|it| it.stopped)
    });
    let awaited = note("depends_on", ledger.absent_dependencies(job).map(JobRef::as_str).collect());
    awaited.into_iter().chain(note("calls", uncallable.map(JobRef::as_str).collect()))
}

/// The best-effort jobs that `host` holds back for the sake of `victim`.
fn cuts(survey: &Survey, host: &Host, victim: &Job) -> Vec<Finding> {
    let batch = views::fresh_digest(survey, host).into_iter().flat_map(|digest| &digest.batch);
    let cuts = batch.filter_map(|used| {
        let held = used.restraint.filter(|it| it.victim == victim.id)?;
        let message = format!(
            "best-effort job {} is held to {:.0}% of its use, since it is {:.0}% likely to hurt {} through the {}",
            survey.job_name(survey.ledger.job(used.job).filter(|_| !matches!(held.ground, Ground::Experiment | Ground::Budget))?.id),
            used.allowed * 100.0,
            held.confidence * 100.0,
            victim.name(),
            held.resource
        );
        Some(Finding { host: Some(host.name().clone()), message })
    });
    cuts.collect()
}
