//! `GET /v1/jobs/NAME/outcome`.

use std::sync::Arc;

use axum::{Extension, extract::State, response::Response};
use tailbound_api::{JobOutcome, OutcomeQuery, OutcomeState};
use tailbound_ledger::Job;
use tailbound_model::JobKey;
use tailbound_planner::{Awaited, Fate, Survey};

use super::{find_job, jobs::notes, with_record};
use crate::{
    http::{ApiError, ApiResult, Cleared, Name, Query, json_aside},
    replica::Replica,
    views,
};

pub async fn read(
    State(replica): State<Arc<Replica>>,
    Extension(Cleared { ledger, .. }): Extension<Cleared>,
    Name(name): Name<JobKey>,
    Query(query): Query<OutcomeQuery>,
) -> ApiResult<Response> {
    json_aside(move || {
        let dropped = ledger.dropped_in_version_3(&name).filter(|(index, _)| {
            query.deferred == Some(*index)
                || query.stop == Some(true) && ledger.job_named(name.as_str()).is_none()
        });
        if let Some((_, reason)) = dropped {
            let state = query.deferred.map_or(OutcomeState::Succeeded, |_| OutcomeState::Failed);
            let message = format!("the new version of {name} was not started: {reason}");
            return Ok(unnumbered(state, message, query));
        }
        let is_numbered = ledger.numbers_waiting_versions();
        let ledger = with_record(ledger, &name);
        let job = find_job(&ledger, &name)?;
        let version =
            match query.deferred.map(|index| job.waits().iter().rfind(|it| it.index == index)) {
                Some(Some(waited)) => Some(waited.version.into()),
                Some(None) => {
                    let message = format!("{name} has been applied again since");
                    return Ok(unnumbered(OutcomeState::Unknown, message, query));
                }
                None => query.version,
            };
        let awaited = awaited(job, OutcomeQuery { version, ..query })?;
        let answer = replica.measurements.survey(&ledger, |survey| answer(&survey, job, awaited));
        // Until the cluster's version is raised, another version may yet take that number.
        Ok(
            match job
                .unstarted()
                .filter(|it| !is_numbered && awaited == Awaited::Version(it.version))
            {
                Some(it) => JobOutcome { version: None, deferred: Some(it.index), ..answer },
                None => answer,
            },
        )
    })
    .await
}

fn unnumbered(state: OutcomeState, message: String, query: OutcomeQuery) -> JobOutcome {
    let OutcomeQuery { stop, deferred, .. } = query;
    JobOutcome { state, message, version: None, run: None, overlapping: None, stop, deferred }
}

fn awaited(job: &Job, query: OutcomeQuery) -> ApiResult<Awaited> {
    let (name, overlapping) = (job.name(), query.overlapping == Some(true));
    match (query.version, query.run, query.stop == Some(true)) {
        (_, None, _) if overlapping => Err(ApiError::invalid("overlapping", "give `run` too")),
        (None, None, false) => Ok(Awaited::latest(job)),
        (None, None, true) => Ok(Awaited::Stop),
        (Some(version), None, false) => match u32::try_from(version) {
            Ok(it) if (1..=job.latest_version()).contains(&it) => Ok(Awaited::of_version(job, it)),
            _ => Err(ApiError::invalid("version", format!("{name} has no version {version}"))),
        },
        (None, Some(id), false)
            if job.runs().last().is_some_and(|it| (1..=it.id).contains(&id)) =>
        {
            Ok(if overlapping { Awaited::overlapping(job, id) } else { Awaited::Run(id) })
        }
        (None, Some(id), false) => Err(ApiError::invalid(
            "run",
            format!("{name} has no run {id}; `tailbound status {name} --all` lists its runs"),
        )),
        _ => Err(ApiError::invalid("query", "give only one of `version`, `run` and `stop`")),
    }
}

fn answer<'a>(survey: &Survey<'a>, job: &'a Job, awaited: Awaited) -> JobOutcome {
    let summary = views::job_summary(survey, job);
    let (state, mut message) = match survey.outcome(job, awaited, &summary.progress()) {
        Fate::Going(text) => (OutcomeState::InProgress, text),
        Fate::Done(text) => (OutcomeState::Succeeded, text),
        Fate::Failed(text) => (OutcomeState::Failed, text),
        Fate::Unknown(text) => (OutcomeState::Unknown, text),
    };
    if (state, awaited) == (OutcomeState::Succeeded, Awaited::Version(job.current.version))
        && !summary.batch
        && let Some(doubt) = notes(survey, job).iter().find(|note| note.doubt)
    {
        message += &format!("; it is not known to be healthy, since {}", doubt.cause);
    }
    let (version, run, overlapping, stop, deferred) = Default::default();
    let plain = JobOutcome { state, message, version, run, overlapping, stop, deferred };
    match awaited {
        Awaited::Version(version) => JobOutcome { version: Some(version.into()), ..plain },
        Awaited::Run(id) => JobOutcome { run: Some(id), ..plain },
        Awaited::Overlapping(id) => JobOutcome { run: Some(id), overlapping: Some(true), ..plain },
        Awaited::Stop => JobOutcome { stop: Some(true), ..plain },
    }
}
