//! Writes to jobs.

use std::sync::Arc;

use axum::{
    Json,
    extract::{FromRequest, FromRequestParts, Request as HttpRequest},
    http::StatusCode,
};
use serde::{Serialize, Serializer};
use tailbound_api::{Applied, Committed, FailedApply, RollbackQuery, RunQuery, Scale};
use tailbound_jobfile::limits::MAX_REPLICAS;
use tailbound_ledger::{Attempt, Receipt, RunTerms};
use tailbound_model::{JobKey, JobRef, JobSpec};
use tailbound_planner::Request;

use super::write::Write;
use crate::{
    http::{ApiError, ApiResult, Input, Name, Query, Scope, read_body},
    views,
};

/// A body that holds a job file's fields, for the job named in the path.
pub struct JobBody(pub Arc<JobSpec>);

impl<S: Send + Sync> FromRequest<S> for JobBody {
    type Rejection = ApiError;

    async fn from_request(request: HttpRequest, state: &S) -> ApiResult<Self> {
        let (mut parts, body) = request.into_parts();
        let Name(name) = Name::from_request_parts(&mut parts, state).await?;
        let scope = Scope::of_cleared(&parts).expect("a job's routes need a token");
        read_job(scope, &name, &read_body(body).await?).map(Self)
    }
}

/// Reads a job that is of the team in its `body`, or else of the request's team.
pub fn read_job(scope: &Scope, name: &JobRef, body: &[u8]) -> ApiResult<Arc<JobSpec>> {
    let mut read = tailbound_jobfile::from_json(body, Some(&scope.resolve(name)?));
    if read.is_err()
        && let Some(team) = tailbound_jobfile::team_in(body)
    {
        read = tailbound_jobfile::from_json(body, Some(&scope.naming(team)?.resolve(name)?));
    }
    read.map(Arc::new).map_err(|error| {
        let field = if error.field.is_empty() { "body" } else { &error.field };
        ApiError::new(StatusCode::BAD_REQUEST, "invalid_job", &error).at(field)
    })
}

/// A job as an idempotency key stands for it. Keys outlive an upgrade, so this form must too.
struct Meaning(Arc<JobSpec>);

impl Serialize for Meaning {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match tailbound_migration::job_of_format_1(&self.0) {
            Some(then) => then.serialize(serializer),
            None => tailbound_jobfile::to_json(&self.0).serialize(serializer),
        }
    }
}

fn applied(receipt: Receipt) -> Json<Applied> {
    Json(Applied {
        index: receipt.index,
        version: receipt.version.into(),
        changed: !receipt.unchanged,
        run: receipt.run,
        deferred: receipt.deferred,
        withdrawn: receipt.withdrawn.map(Into::into),
        placements: receipt.placements.into_iter().map(views::placement).collect(),
    })
}

pub async fn submit(write: Write, JobBody(spec): JobBody) -> ApiResult<Json<Applied>> {
    super::gateways::check_new_routes(&write.cleared.ledger, &spec)?;
    write.commit(Request::Submit { spec: spec.clone() }, Meaning(spec)).await.map(applied)
}

pub async fn run(
    write: Write,
    Query(query): Query<RunQuery>,
    JobBody(spec): JobBody,
) -> ApiResult<Json<Applied>> {
    let awaited = |text: &str| {
        let (name, run) = text.trim().split_once(':')?;
        Some((
            spec.predecessors().find(|job| job.name() == name)?,
            run.parse().ok().filter(|run| *run > 0)?,
        ))
    };
    let after =
        query.after.iter().flat_map(|list| list.split(',')).map(awaited).collect::<Option<_>>();
    let fix = "give JOB:RUN for jobs in the body's `after`, such as extract:3,clean:7";
    let after = after.ok_or_else(|| ApiError::invalid("after", fix))?;
    let terms = RunTerms { alongside: query.alongside == Some(true), after };
    let request = Request::Run { spec: spec.clone(), terms: terms.clone() };
    match terms == RunTerms::default() {
        true => write.commit(request, Meaning(spec)).await.map(applied),
        false => write.commit(request, (Meaning(spec), terms)).await.map(applied),
    }
}

pub async fn scale(
    write: Write,
    Name(job): Name<JobKey>,
    Input(Scale { replicas }): Input<Scale>,
) -> ApiResult<Json<Applied>> {
    if !(1..=MAX_REPLICAS).contains(&replicas) {
        let fix = format!("give 1 to {MAX_REPLICAS}; to run none, stop the job");
        return Err(ApiError::invalid("replicas", fix));
    }
    write.commit(Request::Scale { job, replicas }, replicas).await.map(applied)
}

pub async fn restart(write: Write, Name(job): Name<JobKey>) -> ApiResult<Json<Applied>> {
    write.commit(Request::Restart { job }, ()).await.map(applied)
}

pub async fn roll_back(
    write: Write,
    Name(job): Name<JobKey>,
    Query(RollbackQuery { to }): Query<RollbackQuery>,
) -> ApiResult<Json<Applied>> {
    write.commit(Request::Rollback { job, to }, to).await.map(applied)
}

pub async fn note_failed_apply(
    write: Write,
    Input(failed): Input<FailedApply>,
) -> ApiResult<Json<Committed>> {
    let scope = &write.cleared.scope;
    let attempts = failed.jobs.iter().map(|it| {
        Ok(Attempt { job: scope.resolve(&it.name)?, version: it.version, changed: it.changed })
    });
    let attempts = attempts.collect::<ApiResult<_>>()?;
    let request = Request::FailedApply { team: scope.own().cloned(), attempts };
    write.simply(request, failed).await
}

pub async fn promote(write: Write, Name(job): Name<JobKey>) -> ApiResult<Json<Applied>> {
    write.commit(Request::Promote { job }, ()).await.map(applied)
}

pub async fn stop(write: Write, Name(job): Name<JobKey>) -> ApiResult<Json<Committed>> {
    write.simply(Request::Stop { job }, ()).await
}
