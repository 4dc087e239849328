//! `GET /v1/jobs/NAME/why`: a job's standing, with the measurements and decisions behind it.

pub(super) mod dependencies;
mod findings;
mod history;
mod restraints;

use std::sync::Arc;

use axum::{Extension, extract::State, response::Response};
use tailbound_api::{Why, WhyQuery};
use tailbound_hierarchy::Excerpt;
use tailbound_ledger::{EventKind, Refusal};
use tailbound_model::{HostName, JobName};
use tailbound_planner::Survey;

use crate::{
    figures,
    http::{ApiResult, Cleared, Name, Query, json_aside},
    replica::Replica,
};

pub async fn explain(
    State(replica): State<Arc<Replica>>,
    Extension(Cleared { ledger, .. }): Extension<Cleared>,
    Name(name): Name<JobName>,
    Query(query): Query<WhyQuery>,
) -> ApiResult<Response> {
    json_aside(move || {
        let ledger = super::with_record(ledger, &name);
        let recent = figures::recent(&replica);
        replica
            .measurements
            .survey(&ledger, |survey| why(&survey, &recent, name, query.host.as_ref()))
    })
    .await
}

fn why(
    survey: &Survey,
    recent: &Excerpt,
    name: JobName,
    only: Option<&HostName>,
) -> ApiResult<Why> {
    if let Some(host) = only.filter(|host| survey.ledger.host_named(host.as_str()).is_none()) {
        return Err(Refusal::UnknownHost(host.clone()).into());
    }
    let job = survey.ledger.job_named(name.as_str());
    let events = history::decisions(survey.ledger, &name, only);
    // Events may outlast a job's record, and one that ran was not refused, whatever a deploy of it was.
    let refusal = events.last().filter(|event| event.kind == EventKind::Refused.name());
    let summary = match (job, refusal.and_then(|event| event.reason.as_ref())) {
        (Some(job), _) => findings::summary(survey, job),
        (None, Some(reason)) => format!("{name} was refused: {reason}"),
        (None, None) => return Err(Refusal::UnknownJob(name).into()),
    };
    let mut findings = job.map(|job| findings::of(survey, recent, job, only)).unwrap_or_default();
    let ties = job.into_iter().flat_map(|job| dependencies::findings(survey, recent, job));
    findings.extend(ties.filter(|it| it.host.as_ref().zip(only).is_none_or(|(a, b)| a == b)));
    let restraints = job.map(|job| restraints::of(survey, job, only)).unwrap_or_default();
    findings.extend(job.and_then(|job| restraints::finding(job, &restraints)));
    Ok(Why { job: name, summary, findings, restraints, events })
}
