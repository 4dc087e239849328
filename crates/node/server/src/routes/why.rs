//! `GET /v1/jobs/NAME/why`: a job's standing, with the measurements and decisions behind it.

use std::{collections::BTreeSet, sync::Arc};

use axum::{Extension, extract::State, response::Response};
use tailbound_api::{Event, Finding, Why, WhyQuery};
use tailbound_ledger::{EventKind, EventRef, Host, Job, Refusal, Task};
use tailbound_model::{Class, HostName, JobName, MAX_MEASUREMENT_AGE, counted};
use tailbound_planner::Survey;
use tailbound_wire::{Tail, Throttle};

use crate::{
    http::{ApiResult, Cleared, Name, Query, json_aside},
    replica::Replica,
    views,
};

/// About a screen of each.
const MAX_EVENTS: usize = 30;
const MAX_FINDINGS: usize = 20;

pub async fn explain(
    State(replica): State<Arc<Replica>>,
    Extension(Cleared { ledger, .. }): Extension<Cleared>,
    Name(name): Name<JobName>,
    Query(query): Query<WhyQuery>,
) -> ApiResult<Response> {
    json_aside(move || {
        replica.measurements.survey(&ledger, |survey| why(&survey, name, query.host))
    })
    .await
}

fn why(survey: &Survey, name: JobName, only: Option<HostName>) -> ApiResult<Why> {
    if let Some(host) =
        only.as_ref().filter(|host| survey.ledger.host_named(host.as_str()).is_none())
    {
        return Err(Refusal::UnknownHost(host.clone()).into());
    }
    let job = survey.ledger.job_named(name.as_str());
    let wanted = |host: Option<&str>| {
        host.zip(only.as_ref()).is_none_or(|(host, only)| host == only.as_str())
    };
    let mut events = decisions(survey, &name, job, wanted);
    events.reverse();
    let refusal = events.iter().rfind(|event| event.kind == EventKind::Refused.name());
    let summary = match (job, refusal.and_then(|event| event.reason.as_ref())) {
        (Some(job), _) => summary(survey, job),
        (None, Some(reason)) => format!("{name} was refused: {reason}"),
        (None, None) => return Err(Refusal::UnknownJob(name).into()),
    };
    let findings = job.into_iter().flat_map(|job| findings(survey, job, only.is_some()));
    let findings = findings
        .filter(|finding| wanted(finding.host.as_ref().map(HostName::as_str)))
        .take(MAX_FINDINGS);
    Ok(Why { job: name, summary, findings: findings.collect(), events })
}

/// The job's own events, newest first, and the cuts on its hosts that name no one job.
fn decisions(
    survey: &Survey,
    name: &JobName,
    job: Option<&Job>,
    wanted_host: impl Fn(Option<&str>) -> bool,
) -> Vec<Event> {
    let best_effort = job.is_some_and(|job| job.class() == Class::BestEffort);
    let tasks = job.into_iter().flat_map(|job| survey.ledger.tasks_of(job));
    let hosts: BTreeSet<&str> = tasks.map(|(_, host)| host.name().as_str()).collect();
    let on_its_host = |event: &EventRef| event.host.is_some_and(|host| hosts.contains(host));
    let concerns_it = |event: &EventRef| match (event.kind, event.job) {
        (EventKind::Reserved | EventKind::Released, _) if event.reason.is_none() => false,
        (_, Some(job)) => job == name.as_str(),
        (EventKind::Throttled | EventKind::Restored, None) => best_effort && on_its_host(event),
        (EventKind::NotBatch, None) => on_its_host(event),
        _ => false,
    };
    let events =
        survey.ledger.events_from(0, |event| concerns_it(event) && wanted_host(event.host));
    events.rev().take(MAX_EVENTS).map(views::event).collect()
}

fn summary(survey: &Survey, job: &Job) -> String {
    let (name, assessment) = (job.name(), survey.assess(job));
    let standing = views::job_summary(survey, job);
    let tailbound_api::TaskCounts { queued, running, succeeded, failed, .. } = standing.counts;
    match assessment.state {
        Some(state) => format!("{name}'s promise is {state}: {}", assessment.reason),
        None if job.stopped => format!("{name} was stopped"),
        None if standing.batch => format!(
            "{name} has {} running, {queued} queued, {succeeded} succeeded and {failed} failed",
            counted(running, "task")
        ),
        None => format!(
            "{name} has {} of {} ready",
            standing.ready,
            counted(standing.wanted, "replica")
        ),
    }
}

fn findings<'a>(
    survey: &'a Survey<'a>,
    job: &'a Job,
    in_full: bool,
) -> impl Iterator<Item = Finding> + 'a {
    let (declared, learned) = (job.spec(), &job.current);
    let sized = (declared.cpu, declared.shape.count()) != (learned.cpu, learned.replicas);
    let rollout = views::rollout(job);
    let general = [
        survey.explain_queue(job),
        job.blocked
            .as_ref()
            .map(|reason| format!("it cannot have the room that it needs: {reason}")),
        rollout
            .reason
            .filter(|_| rollout.state == tailbound_api::RolloutState::Failed)
            .map(|reason| format!("the rollout of version {} failed: {reason}", rollout.version)),
        sized.then(|| {
            format!(
                "measurements size it at {} of {}; it declares {} of {}",
                counted(learned.replicas, "replica"),
                learned.cpu,
                declared.shape.count(),
                declared.cpu
            )
        }),
    ];
    let harms = job.harms.iter().filter_map(|(victim, harm)| {
        Some(format!(
            "it hurts {} through the {}, and keeps {:.0}% of its use beside it",
            survey.ledger.job(*victim)?.name(),
            harm.resource,
            harm.kept * 100.0
        ))
    });
    let general = general.into_iter().flatten().chain(harms);
    let mut said = BTreeSet::new();
    let by_task = survey.ledger.tasks_of(job).filter_map(move |(task, host)| {
        let message =
            task_finding(survey, task, host, in_full || job.live.len() <= MAX_FINDINGS / 2)?;
        let host_name = Some(host.name().clone());
        said.insert((host.id, message.clone())).then_some(Finding { host: host_name, message })
    });
    general.map(|message| Finding { host: None, message }).chain(by_task)
}

/// What is wrong with a task; with `in_full`, also how a healthy one measures.
fn task_finding(survey: &Survey, task: &Task, host: &Host, in_full: bool) -> Option<String> {
    let id = task.id;
    if let Some(trouble) = task.trouble() {
        return Some(format!("task {id} is not running: {trouble}"));
    }
    let (age, digest) = survey.age(host).zip(survey.digest(host))?;
    if age > MAX_MEASUREMENT_AGE {
        return Some(format!("the host's measurements are {:.1} s old", age.as_secs_f64()));
    }
    if task.class == Class::BestEffort {
        let held =
            digest.batch.iter().find(|batch| batch.job == task.job && batch.allowed < 1.0)?;
        let cause = match digest.throttle {
            Throttle::Floor => "a service on the host was over its target",
            _ => "it narrows a service's slack",
        };
        return Some(format!("held to {:.0}% of its use, since {cause}", held.allowed * 100.0));
    }
    let resident = digest.residents.iter().find(|resident| resident.task == id)?;
    match resident.tail {
        Tail::Unmeasured => Some(format!("task {id} is busy, yet its spans are missing or late")),
        Tail::Idle => in_full.then(|| format!("task {id} gets no requests")),
        Tail::Measured { recent, worst } => (in_full || recent > 1.0).then(|| {
            let spike = (worst > recent)
                .then(|| format!(" ({:.0}% in its worst recent window)", worst * 100.0));
            format!(
                "task {id} has its tail at {:.0}% of its target{}, \
                 at {} requests a second on {} of the {} reserved",
                recent * 100.0,
                spike.unwrap_or_default(),
                resident.requests,
                resident.cpu.cores(),
                task.size.cpu
            )
        }),
    }
}
