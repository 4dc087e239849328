//! Reading jobs.

use std::sync::Arc;

use axum::{
    Extension, Json,
    extract::State,
    http::header,
    response::{IntoResponse, Response},
};
use rayon::prelude::*;
use tailbound_api::{Job, JobList, JobQuery, Note, TaskQuery};
use tailbound_model::{JobKey, TaskId};
use tailbound_planner::Survey;

use super::{find_job, with_record};
use crate::{
    figures::{self, Hearsay},
    http::{ApiResult, Cleared, Name, Query, aside, json_aside, one_by_one, paging},
    replica::Replica,
    views,
};

pub async fn list(
    State(replica): State<Arc<Replica>>,
    Extension(Cleared { ledger, scope, .. }): Extension<Cleared>,
    Query(query): Query<JobQuery>,
) -> ApiResult<Response> {
    let size = paging::size("limit", query.limit)?;
    let after: Option<JobKey> = paging::after(query.page.as_deref())?;
    json_aside(move || {
        let ledger = super::with_waiting_versions(ledger);
        let (after, all) = (after.as_ref().map_or("", JobKey::as_str), query.all == Some(true));
        let recorded = ledger.recorded_after(after, |name| scope.shows(name.team()));
        let recorded: Vec<_> = recorded.take(if all { size + 1 } else { 0 }).collect();
        let kept = ledger.jobs_after(after).filter(|job| scope.shows(job.name().team()));
        let kept = kept.filter(|job| !job.stopped || job.waiting().is_some() || all);
        let mut jobs: Vec<_> = kept.take(size + 1).chain(&recorded).collect();
        jobs.sort_by_key(|job| job.name());
        let (jobs, next) = paging::cut(jobs.into_iter(), size, |job| job.name().clone());
        let jobs = replica.measurements.survey(&ledger, |survey| {
            one_by_one(jobs).map(|job| views::job_summary(&survey, job)).collect()
        });
        Ok(JobList { jobs, next })
    })
    .await
}

pub fn notes<'a>(survey: &Survey<'a>, job: &'a tailbound_ledger::Job) -> Vec<Note> {
    let mut notes = Hearsay::about(survey, job).with_losses(survey, job).notes(job);
    notes.extend(super::why::dependencies::absent(survey.ledger, job));
    notes
}

pub async fn read(
    State(replica): State<Arc<Replica>>,
    Extension(Cleared { ledger, scope, .. }): Extension<Cleared>,
    Name(name): Name<JobKey>,
    Query(query): Query<TaskQuery>,
) -> ApiResult<Response> {
    let size = paging::size("limit", query.limit)?;
    let after = TaskId(paging::after(query.page.as_deref())?.unwrap_or(0));
    aside(move || {
        let ledger = with_record(ledger, &name);
        let job = find_job(&ledger, &name)?;
        let first = job.run.first_task.filter(|_| query.current_run == Some(true));
        let after = first.map_or(after, |first| after.max(TaskId(first.0 - 1)));
        let tasks = ledger.list_tasks(job, after, size + 1).into_iter();
        let tasks = tasks.map(|task| views::task(&ledger, job, task));
        let (tasks, next) = paging::cut(tasks, size, |task| task.id);
        let etag = [(header::ETAG, format!("\"{}\"", ledger.version_to_match(&name)))];
        let (summary, promise_reason, notes, rollout) =
            replica.measurements.survey(&ledger, |survey| {
                let assessment = survey.assess(job);
                let notes = notes(&survey, job);
                let summary = views::assessed_summary(&survey, job, &assessment);
                let rollout = (!summary.batch && job.has_started())
                    .then(|| super::versions::rollout(&survey, job));
                (summary, assessment.state.map(|_| assessment.reason), notes, rollout)
            });
        let recent = figures::recent(&replica, Some(job.id));
        let measured = figures::measured(job, &recent);
        let body = Job {
            summary,
            promise_reason,
            unheard: measured.is_none() && figures::is_unheard(job, &recent),
            measured,
            refusal: super::why::history::standing_refusal(&ledger, job),
            promotion: super::why::history::promotion(&ledger, job),
            notes,
            waits_for: ledger.dependencies(job).iter().map(|it| it.name().clone()).collect(),
            calls: replica
                .measurements
                .survey(&ledger, |it| super::causes::calls(&it, &scope, job.spec())),
            spec: tailbound_jobfile::to_json(&job.file().spec),
            rollout,
            ended: job.run.ended.map(|at| at.seconds()),
            runs: job.runs().iter().map(|run| views::run(&ledger, run)).collect(),
            earlier_runs: ledger.past_runs(job).iter().map(views::earlier_run).collect(),
            failed_indexes: job.run.failed_ranges(),
            hosts: job.run.hosts.iter().map(|host| ledger.host(*host).name().clone()).collect(),
            tasks,
            next,
        };
        Ok((etag, Json(body)).into_response())
    })
    .await
}
