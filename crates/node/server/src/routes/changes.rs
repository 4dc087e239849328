//! Writes to jobs, and their dry run.

use std::sync::Arc;

use axum::{
    Extension, Json,
    extract::{FromRequest, FromRequestParts, Request as HttpRequest, State},
    http::StatusCode,
    response::Response,
};
use serde::{Serialize, Serializer};
use tailbound_api::{Applied, Committed, Displaced, FieldChange, Plan, Scale};
use tailbound_format1::carry_over;
use tailbound_jobfile::limits::MAX_REPLICAS;
use tailbound_ledger::{Ledger, Outcome, Receipt};
use tailbound_model::{JobName, JobSpec};
use tailbound_planner::{Planner, Request, Tenure};
use tailbound_transport::clock;

use super::write::Write;
use crate::{
    http::{ApiError, ApiResult, Cleared, Input, Name, json_aside, read_body},
    replica::Replica,
    views,
};

/// A body that holds a job file's fields, for the job named in the path.
pub struct JobBody(Arc<JobSpec>);

impl<S: Send + Sync> FromRequest<S> for JobBody {
    type Rejection = ApiError;

    async fn from_request(request: HttpRequest, state: &S) -> ApiResult<Self> {
        let (mut parts, body) = request.into_parts();
        let Name(name) = Name::from_request_parts(&mut parts, state).await?;
        match tailbound_jobfile::from_json(&read_body(body).await?, Some(&name)) {
            Ok(spec) => Ok(Self(Arc::new(spec))),
            Err(error) => {
                let field = if error.field.is_empty() { "body" } else { &error.field };
                Err(ApiError::new(StatusCode::BAD_REQUEST, "invalid_job", &error).at(field))
            }
        }
    }
}

/// A job as an idempotency key stands for it. Keys outlive an upgrade, so this form must too.
struct Meaning(Arc<JobSpec>);

impl Serialize for Meaning {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let then: tailbound_format1::model::JobSpec = carry_over(&self.0);
        match carry_over::<JobSpec>(&then) == *self.0 {
            true => then.serialize(serializer),
            false => tailbound_jobfile::to_json(&self.0).serialize(serializer),
        }
    }
}

fn applied(receipt: Receipt) -> Json<Applied> {
    Json(Applied {
        index: receipt.index,
        version: receipt.version.into(),
        changed: !receipt.unchanged,
        placements: receipt.placements.into_iter().map(views::placement).collect(),
    })
}

pub async fn submit(write: Write, JobBody(spec): JobBody) -> ApiResult<Json<Applied>> {
    write.commit(Request::Submit { spec: spec.clone() }, Meaning(spec)).await.map(applied)
}

pub async fn run(write: Write, JobBody(spec): JobBody) -> ApiResult<Json<Applied>> {
    write.commit(Request::Run { spec: spec.clone() }, Meaning(spec)).await.map(applied)
}

pub async fn scale(
    write: Write,
    Name(job): Name<JobName>,
    Input(Scale { replicas }): Input<Scale>,
) -> ApiResult<Json<Applied>> {
    if !(1..=MAX_REPLICAS).contains(&replicas) {
        let fix = format!("give 1 to {MAX_REPLICAS}; to run none, stop the job");
        return Err(ApiError::invalid("replicas", fix));
    }
    write.commit(Request::Scale { job, replicas }, replicas).await.map(applied)
}

pub async fn restart(write: Write, Name(job): Name<JobName>) -> ApiResult<Json<Applied>> {
    write.commit(Request::Restart { job }, ()).await.map(applied)
}

pub async fn roll_back(write: Write, Name(job): Name<JobName>) -> ApiResult<Json<Applied>> {
    write.commit(Request::Rollback { job }, ()).await.map(applied)
}

pub async fn stop(write: Write, Name(job): Name<JobName>) -> ApiResult<Json<Committed>> {
    write.simply(Request::Stop { job }, ()).await
}

pub async fn plan(
    State(replica): State<Arc<Replica>>,
    Extension(Cleared { ledger, .. }): Extension<Cleared>,
    JobBody(spec): JobBody,
) -> ApiResult<Response> {
    json_aside(move || rehearse(&replica, &super::with_record(ledger, &spec.name), spec)).await
}

/// Admits the job on a draft that is thrown away.
fn rehearse(replica: &Replica, ledger: &Ledger, spec: Arc<JobSpec>) -> ApiResult<Plan> {
    let present = ledger.job_named(spec.name.as_str()).filter(|job| job.is_kept_by(&spec));
    let diff = tailbound_jobfile::diff(present.map(|job| job.spec()), &spec).into_iter();
    let mut plan = Plan {
        version: present.filter(|job| !job.stopped).map_or(0, |job| job.current.version.into()),
        diff: diff.map(|it| FieldChange { field: it.field, from: it.old, to: it.new }).collect(),
        placements: Vec::new(),
        displaced: Vec::new(),
        refusal: None,
    };
    let mut draft =
        Tenure::begin(ledger, clock::now()).draft(ledger.clone(), clock::now(), clock::wall());
    let command = replica.measurements.survey(draft.ledger(), |survey| {
        Planner::new(rand::random()).admit(survey, &Request::Submit { spec }, None, None)
    });
    match draft.push(command) {
        Outcome::Accepted(Receipt { mut placements, displaced, .. }) => {
            placements
                .retain(|placed| present.is_none_or(|job| !job.live.contains_key(&placed.task)));
            plan.placements = placements.into_iter().map(views::placement).collect();
            let displaced = displaced.into_iter();
            plan.displaced = displaced
                .map(|it| Displaced { job: it.job, task: it.task, host: it.host })
                .collect();
        }
        Outcome::Refused(refusal) => plan.refusal = Some(*ApiError::from(refusal).error),
        Outcome::Conflict(conflict) => return Err(ApiError::internal(conflict)),
    }
    Ok(plan)
}
