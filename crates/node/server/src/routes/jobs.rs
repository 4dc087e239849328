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

use super::find_job;
use crate::{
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
        let jobs = ledger.jobs_after(after.as_ref().map_or("", JobName::as_str));
        let jobs = jobs.filter(|job| !job.stopped || query.all == Some(true));
        let (jobs, next) = paging::cut(jobs, size, |job| job.name().clone());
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
        let job = find_job(&ledger, &name)?;
        let tasks = ledger.list_tasks(job, after, size + 1).into_iter();
        let tasks = tasks.map(|task| views::task(&ledger, job, task));
        let (tasks, next) = paging::cut(tasks, size, |task| task.id);
        let etag = [(header::ETAG, format!("\"{}\"", job.current.version))];
        let body = Job {
            summary: replica
                .measurements
                .survey(&ledger, |survey| views::job_summary(&survey, job)),
            spec: tailbound_jobfile::to_json(job.spec()),
            rollout: (!job.spec().shape.is_batch()).then(|| views::rollout(job)),
            tasks,
            next,
        };
        Ok((etag, Json(body)).into_response())
    })
    .await
}
