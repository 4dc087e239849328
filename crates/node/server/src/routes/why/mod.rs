//! `GET /v1/jobs/NAME/why`: a job's standing, with the measurements and decisions behind it.

mod callers;
mod culprits;
pub(super) mod dependencies;
mod findings;
pub(super) mod history;
mod restraints;

use std::sync::Arc;

use axum::{Extension, extract::State, response::Response};
use tailbound_api::{Finding, Why, WhyQuery};
use tailbound_hierarchy::Excerpt;
use tailbound_ledger::{EventKind, Refusal};
use tailbound_model::{HostName, JobKey};
use tailbound_planner::Survey;

use super::inspection::{DEFAULT_PERIOD, ask_for_routes};
use crate::{
    figures,
    http::{ApiResult, Cleared, Name, Query, aside, json_aside},
    replica::Replica,
};

pub async fn explain(
    State(replica): State<Arc<Replica>>,
    Extension(Cleared { ledger, .. }): Extension<Cleared>,
    Name(name): Name<JobKey>,
    Query(query): Query<WhyQuery>,
) -> ApiResult<Response> {
    let ledger = super::with_record(ledger, &name);
    let (server, known) = (replica.clone(), ledger.clone());
    let (mut why, mut suspects) = aside(move || {
        let recent = figures::recent(&server, None);
        let incident = super::report::latest_incident(&server, &known, &name);
        server.measurements.survey(&known, |survey| {
            let job = known.job_named(name.as_str()).filter(|_| query.host.is_none());
            let suspects = job.map(|job| culprits::suspects(&survey, &recent, job));
            let why = Why { incident, ..why(&survey, &recent, name, query.host.as_ref())? };
            Ok((why, suspects.unwrap_or_default()))
        })
    })
    .await?;
    let asked = Vec::from_iter(suspects.iter().take(culprits::MAX_ASKED).map(|it| [it.task]));
    let asks = asked.iter().map(|task| ask_for_routes(&replica, &ledger, task, DEFAULT_PERIOD));
    let reports = Vec::from_iter(futures::future::join_all(asks).await.into_iter().flatten());
    json_aside(move || {
        culprits::recount(&mut suspects, &reports);
        why.findings.splice(..0, culprits::among_replicas(&ledger, &suspects));
        why.findings.splice(..0, culprits::among_routes(reports.into_iter().sum()));
        Ok(why)
    })
    .await
}

fn why(survey: &Survey, recent: &Excerpt, name: JobKey, only: Option<&HostName>) -> ApiResult<Why> {
    if let Some(host) = only.filter(|host| survey.ledger.host_named(host.as_str()).is_none()) {
        return Err(Refusal::UnknownHost(host.clone()).into());
    }
    let job = survey.ledger.job_named(name.as_str());
    let events = history::decisions(survey.ledger, &name, only);
    // Events may outlast a job's record, and one that ran was not refused, whatever a deploy of it was.
    let refusal = events.last().filter(|event| event.kind == EventKind::Refused.name());
    let summary = match (job, refusal.and_then(|event| event.reason.as_ref())) {
        (Some(job), _) => {
            let refusal = history::standing_refusal(survey.ledger, job).and_then(|it| it.reason);
            let refusal =
                refusal.map(|reason| format!(". Its latest change was refused: {reason}"));
            let waiting = super::versions::unstarted(survey.ledger, job).map(|it| it.reason);
            let summary = match waiting {
                Some(waiting) if job.stopped => format!("{name} has not started: {waiting}"),
                Some(waiting) => format!("{}; {waiting}", findings::summary(survey, job)),
                None => findings::summary(survey, job),
            };
            summary + &refusal.unwrap_or_default()
        }
        (None, Some(reason)) => format!("{name} was refused: {reason}"),
        (None, None) => return Err(Refusal::UnknownJob(name).into()),
    };
    let mut findings = job.map(|job| findings::of(survey, recent, job, only)).unwrap_or_default();
    findings.extend(job.into_iter().flat_map(|job| callers::findings(survey, recent, job, only)));
    let ties = job.into_iter().flat_map(|job| dependencies::findings(survey, recent, job));
    findings.extend(ties.filter(|it| it.host.as_ref().zip(only).is_none_or(|(a, b)| a == b)));
    let restraints = job.map(|job| restraints::of(survey, job, only)).unwrap_or_default();
    findings.extend(job.and_then(|job| restraints::finding(survey, job, &restraints)));
    let skipped = crate::views::skipped_events(survey.ledger, 0);
    findings.extend(skipped.map(|message| Finding { host: None, message }));
    Ok(Why { job: name, summary, incident: None, findings, restraints, events })
}

#[test]
fn events_that_cannot_be_read_are_named() {
    use serde_json::json;
    let mut stored = json!(tailbound_ledger::Ledger::default());
    stored["events"]["blocks"] = json!([{"deflated": [255, 255]}]);
    stored["events"]["newest"] = json!([{
        "sequence": 513, "index": 1, "time": 0, "kind": EventKind::Refused, "job": "web", "reason": "no room"
    }]);
    let ledger = &serde_json::from_value(stored).unwrap();
    let survey = Survey { ledger, fleet: &Default::default(), now: Default::default() };
    let why = why(&survey, &Excerpt::default(), "web".parse().unwrap(), None).ok().unwrap();
    let findings = Vec::from_iter(why.findings.iter().map(|it| &it.message));
    assert_eq!(findings, ["events 1 to 512 cannot be read, and are left out"]);
    assert_eq!(crate::views::skipped_events(ledger, 513), None);
}
