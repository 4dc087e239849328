//! `GET /v1/jobs/NAME/capacity`: the rate that a service can be promised.

use std::sync::Arc;

use axum::{Extension, extract::State, response::Response};
use tailbound_api::{
    Capacity, CapacityPoint, CapacityQuery, CurvePoint, RateRange, ReplicasNeeded,
};
use tailbound_ledger::Job;
use tailbound_model::JobKey;
use tailbound_planner::Survey;

use super::find_job;
use crate::{
    http::{ApiResult, Cleared, Name, Query, json_aside},
    replica::Replica,
};

pub async fn read(
    State(replica): State<Arc<Replica>>,
    Extension(Cleared { ledger, .. }): Extension<Cleared>,
    Name(name): Name<JobKey>,
    Query(query): Query<CapacityQuery>,
) -> ApiResult<Response> {
    json_aside(move || {
        let job = find_job(&ledger, &name)?;
        Ok(replica.measurements.survey(&ledger, |survey| view(&survey, job, query.rate)))
    })
    .await
}

/// To three decimal places, if it is a measure of anything.
fn known(value: f32) -> Option<f64> {
    (value.is_finite() && value > 0.0).then(|| (f64::from(value) * 1e3).round() / 1e3)
}

fn view<'a>(survey: &Survey<'a>, job: &'a Job, asked: Option<u64>) -> Capacity {
    let promise = job.spec().template.promise.as_ref();
    let target = promise.and_then(|it| it.targets.iter().map(|target| target.latency).min());
    let mut view = Capacity {
        job: job.name().clone(),
        promise: promise.map(ToString::to_string),
        promised_rate: promise.map(|promise| promise.rate),
        rate: RateRange::default(),
        proven_rate: None,
        limit: None,
        replicas: job.current.replicas,
        serving: job.current.replicas,
        needed: None,
        target_ms: target.map(|target| target.as_secs_f64() * 1e3),
        points: Vec::new(),
        curve: Vec::new(),
        slowdown: None,
        widening: None,
    };
    let Some(((capacity, promise), target)) = survey.capacity(job).zip(promise).zip(target) else {
        return view;
    };
    let in_all = |each: f32| known(each * capacity.serving as f32);
    let whole = |each| in_all(each).map(f64::floor);
    let millis = |share: f32| known(share * target.as_secs_f32() * 1e3);
    let rate = asked.unwrap_or(promise.rate);
    let [least, enough] = survey.replicas_needed(job, &capacity, rate as f32);
    view.rate =
        RateRange { low: known(capacity.low).map(f64::floor), high: whole(capacity.each.high) };
    view.proven_rate = capacity.proven.and_then(known).map(f64::floor);
    view.limit = capacity.limit.map(|limit| limit.to_string());
    (view.slowdown, view.widening) =
        (capacity.slowdown.map(|it| known(it).unwrap_or(0.0)), capacity.widening.clone());
    view.serving = capacity.serving;
    view.needed = Some(ReplicasNeeded { rate, least, enough });
    view.points.extend(capacity.points.iter().map(|point| CapacityPoint {
        rate: in_all(point.rate).unwrap_or(0.0),
        tail_ms: millis(point.tail).unwrap_or(0.0),
        cpu: known(point.cores),
        held: point.held,
        origin: point.origin,
    }));
    view.curve.extend(capacity.curve.iter().map(|(rate, tail)| CurvePoint {
        rate: in_all(*rate).unwrap_or(0.0),
        low_ms: millis(tail.low),
        high_ms: millis(tail.high),
    }));
    view
}
