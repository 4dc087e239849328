//! Reading jobs.

use std::sync::Arc;

use axum::{
    Extension, Json,
    extract::State,
    http::header,
    response::{IntoResponse, Response},
};
use rayon::prelude::*;
use tailbound_api::{Job, JobList, JobQuery, PageQuery};
use tailbound_model::{JobName, TaskId};

use super::{find_job, with_record};
use crate::{
    figures::{self, Hearsay},
    http::{ApiResult, Cleared, Name, Query, aside, json_aside, one_by_one, paging},
    replica::Replica,
    views,
};

pub async fn list(
    State(replica): State<Arc<Replica>>,
    Extension(Cleared { ledger, .. }): Extension<Cleared>,
    Query(query): Query<JobQuery>,
) -> ApiResult<Response> {
    let size = paging::size("limit", query.limit)?;
    let after: Option<JobName> = paging::after(query.page.as_deref())?;
    json_aside(move || {
        let (after, all) = (after.as_ref().map_or("", JobName::as_str), query.all == Some(true));
        let recorded: Vec<_> =
            ledger.recorded_after(after).take(if all { size + 1 } else { 0 }).collect();
        let kept = ledger.jobs_after(after).filter(|job| !job.stopped || all).take(size + 1);
        let mut jobs: Vec<_> = kept.chain(&recorded).collect();
        jobs.sort_by(|a, b| a.name().cmp(b.name()));
        let (jobs, next) = paging::cut(jobs.into_iter(), size, |job| job.name().clone());
        let jobs = replica.measurements.survey(&ledger, |survey| {
            one_by_one(jobs).map(|job| views::job_summary(&survey, job)).collect()
        });
        Ok(JobList { jobs, next })
    })
    .await
}

pub async fn read(
    State(replica): State<Arc<Replica>>,
    Extension(Cleared { ledger, .. }): Extension<Cleared>,
    Name(name): Name<JobName>,
    Query(query): Query<PageQuery>,
) -> ApiResult<Response> {
    let size = paging::size("limit", query.limit)?;
    let after = TaskId(paging::after(query.page.as_deref())?.unwrap_or(0));
    aside(move || {
        let ledger = with_record(ledger, &name);
        let job = find_job(&ledger, &name)?;
        let tasks = ledger.list_tasks(job, after, size + 1).into_iter();
        let tasks = tasks.map(|task| views::task(&ledger, job, task));
        let (tasks, next) = paging::cut(tasks, size, |task| task.id);
        let to_match = if job.stopped { 0 } else { job.current.version };
        let etag = [(header::ETAG, format!("\"{to_match}\""))];
        let (summary, promise_reason, notes) = replica.measurements.survey(&ledger, |survey| {
            let assessment = survey.assess(job);
            let mut notes = Hearsay::about(&survey, job).notes(job);
            notes.extend(super::why::dependencies::absent(&ledger, job));
            let summary = views::assessed_summary(&survey, job, &assessment);
            (summary, assessment.state.map(|_| assessment.reason), notes)
        });
        let body = Job {
            summary,
            promise_reason,
            measured: figures::measured(job, &figures::recent(&replica)),
            notes,
            waits_for: ledger.dependencies(job).iter().map(|it| it.name().clone()).collect(),
            spec: tailbound_jobfile::to_json(job.spec()),
            rollout: (!job.spec().shape.is_batch()).then(|| views::rollout(job)),
            ended: job.run.ended.map(|at| at.seconds()),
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
