//! The dry run of submitting one job, or several in a row.

use std::sync::Arc;

use axum::{Extension, extract::State, response::Response};
use schemars::JsonSchema;
use serde::Deserialize;
use serde_json::Value;
use tailbound_api::{Displaced, FieldChange, Plan, Plans};
use tailbound_ledger::{Draft, Ledger, Outcome, Receipt};
use tailbound_model::JobSpec;
use tailbound_planner::{Planner, Request, Tenure};
use tailbound_transport::clock;

use super::{
    JobFile,
    changes::{JobBody, read_job},
    gateways::check_new_routes,
};
use crate::{
    http::{ApiError, ApiResult, Cleared, Input, Scope, json_aside},
    replica::Replica,
    views,
};

/// The body of `POST /v1/plan`.
#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct JobFiles {
    /// In the order in which they would be submitted. Each needs its `name`.
    #[schemars(with = "Vec<JobFile>")]
    jobs: Vec<Value>,
}

pub async fn one(
    State(replica): State<Arc<Replica>>,
    Extension(Cleared { ledger, scope, .. }): Extension<Cleared>,
    JobBody(spec): JobBody,
) -> ApiResult<Response> {
    json_aside(move || rehearse(&replica, &scope, &mut throwaway(&ledger), spec)).await
}

pub async fn several(
    State(replica): State<Arc<Replica>>,
    Extension(Cleared { ledger, scope, deadline, .. }): Extension<Cleared>,
    Input(JobFiles { jobs }): Input<JobFiles>,
) -> ApiResult<Response> {
    json_aside(move || {
        let mut draft = throwaway(&ledger);
        let plans = jobs.iter().map(|job| {
            // A small body can name many huge jobs, and this work would outlast its client.
            if !deadline.elapsed().is_zero() {
                return Err(ApiError::busy("these jobs took too long to plan; send fewer at once"));
            }
            let name = job["name"].as_str().unwrap_or_default().parse();
            let name = name.map_err(|cause| ApiError::invalid("name", cause))?;
            rehearse(
                &replica,
                &scope,
                &mut draft,
                read_job(&scope, &name, job.to_string().as_bytes())?,
            )
        });
        Ok(Plans { plans: plans.collect::<ApiResult<_>>()? })
    })
    .await
}

fn throwaway(ledger: &Ledger) -> Draft {
    Tenure::begin(ledger, clock::now()).draft(ledger.clone(), clock::now(), clock::wall())
}

/// Admits the job on `draft`, where it then holds its room, its quota and its routes.
fn rehearse(
    replica: &Replica,
    scope: &Scope,
    draft: &mut Draft,
    spec: Arc<JobSpec>,
) -> ApiResult<Plan> {
    let before = super::with_record(draft.ledger().clone().into(), &spec.name);
    check_new_routes(&before, &spec)?;
    let present = before.job_named(spec.name.as_str()).filter(|job| job.is_kept_by(&spec));
    let in_force = present.map(|job| before.spec_in_force(job));
    let diff = tailbound_jobfile::diff(in_force.as_ref(), &spec).into_iter();
    let mut plan = Plan {
        version: before.version_to_match(&spec.name).into(),
        diff: diff.map(|it| FieldChange { field: it.field, from: it.old, to: it.new }).collect(),
        placements: Vec::new(),
        displaced: Vec::new(),
        refusal: None,
        run: None,
        calls: Vec::new(),
    };
    let command = replica.measurements.survey(draft.ledger(), |survey| {
        plan.calls = super::causes::calls(&survey, scope, &spec);
        Planner::new(rand::random()).without_waiting().admit(
            survey,
            &Request::Submit { spec },
            None,
            None,
        )
    });
    match draft.push(command) {
        Outcome::Accepted(Receipt { mut placements, displaced, run, .. }) => {
            plan.run = run;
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
