//! Ready endpoints, in Tailbound's own form and in those of Traefik and Prometheus.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use axum::{Extension, Json, extract::State, response::Response};
use rayon::prelude::*;
use serde::Serialize;
use tailbound_api::{Endpoint, Endpoints, ServiceQuery, TargetQuery, WatchQuery};
use tailbound_ledger::{Job, Ledger};
use tailbound_model::{Class, HostName, JobName};
use tailbound_planner::Withdrawals;

use super::{
    find_job,
    watch::{Watch, patience},
};
use crate::{
    credentials,
    http::{ApiResult, Cleared, Name, Query, aside, json_aside, one_by_one},
    measurements::withdrawals,
    replica::Replica,
    views,
};

const DEFAULT_WAIT: Duration = Duration::from_secs(30);

/// Listed in a few tenths of a millisecond.
const FEW_TASKS: usize = 100;

pub async fn endpoints(
    State(replica): State<Arc<Replica>>,
    Extension(cleared): Extension<Cleared>,
    Name(name): Name<JobName>,
    Query(query): Query<WatchQuery>,
) -> ApiResult<Json<Endpoints>> {
    let mut watch = Watch::new(&replica, patience(query.wait, DEFAULT_WAIT)?);
    let mut withdrawals = withdrawals::subscribe(&replica, &cleared.ledger).await;
    let mut ledger = Ledger::clone(&cleared.ledger);
    drop(cleared);
    loop {
        let withdrawn = withdrawals.borrow_and_update().clone();
        let answer = look(ledger, withdrawn, &name).await?;
        if query.tag.as_ref() != Some(&answer.tag) {
            return Ok(Json(answer));
        }
        let next = tokio::select! {
            biased;
            next = watch.next() => next?,
            Ok(()) = withdrawals.changed() => Some(replica.applied()),
        };
        let Some(next) = next else { return Ok(Json(answer)) };
        ledger = next;
    }
}

/// A small job's endpoints wait for no reader, and a large one's hold up no write.
async fn look(ledger: Ledger, withdrawn: Arc<Withdrawals>, name: &JobName) -> ApiResult<Endpoints> {
    if find_job(&ledger, name)?.live.len() <= FEW_TASKS {
        return tagged(&ledger, &withdrawn, name);
    }
    let name = name.clone();
    aside(move || tagged(&ledger, &withdrawn, &name)).await
}

fn tagged(ledger: &Ledger, withdrawn: &Withdrawals, name: &JobName) -> ApiResult<Endpoints> {
    let endpoints: Vec<Endpoint> =
        views::endpoints(ledger, withdrawn, find_job(ledger, name)?).collect();
    let json = serde_json::to_vec(&endpoints).expect("endpoints are plain data");
    Ok(Endpoints { job: name.clone(), tag: hex::encode(&credentials::hash(json)[..8]), endpoints })
}

/// Traefik's dynamic configuration. It holds services only: which of them face the world is for
/// the proxy's own routers to say.
#[derive(Serialize)]
struct Traefik {
    #[serde(skip_serializing_if = "Option::is_none")]
    http: Option<TraefikHttp>,
}

#[derive(Serialize)]
struct TraefikHttp {
    services: BTreeMap<JobName, TraefikService>,
}

#[derive(Serialize)]
#[serde(rename_all = "camelCase")]
struct TraefikService {
    load_balancer: TraefikBalancer,
}

#[derive(Serialize)]
struct TraefikBalancer {
    servers: Vec<TraefikServer>,
}

#[derive(Serialize)]
struct TraefikServer {
    url: String,
}

pub async fn traefik(
    State(replica): State<Arc<Replica>>,
    Extension(Cleared { ledger, .. }): Extension<Cleared>,
    Query(query): Query<ServiceQuery>,
) -> ApiResult<Response> {
    let withdrawn = withdrawals::subscribe(&replica, &ledger).await.borrow().clone();
    json_aside(move || {
        let service = |job: &Job| {
            let servers = views::endpoints(&ledger, &withdrawn, job)
                .map(|endpoint| TraefikServer { url: format!("http://{}", endpoint.address) });
            let load_balancer = TraefikBalancer { servers: servers.collect() };
            (job.name().clone(), TraefikService { load_balancer })
        };
        let services: BTreeMap<_, _> =
            chosen(&ledger, query.jobs.as_deref()).map(service).collect();
        Ok(Traefik { http: (!services.is_empty()).then_some(TraefikHttp { services }) })
    })
    .await
}

/// The running services that the `jobs` parameter names, or else all of them.
fn chosen<'a>(ledger: &'a Ledger, jobs: Option<&'a str>) -> impl ParallelIterator<Item = &'a Job> {
    let names: Option<BTreeSet<_>> = jobs.map(|list| list.split(',').map(str::trim).collect());
    let is_named =
        |job: &&Job| names.as_ref().is_none_or(|names| names.contains(job.name().as_str()));
    one_by_one(views::services(ledger).filter(is_named).collect())
}

/// One entry of Prometheus's `http_sd`.
#[derive(Serialize)]
struct TargetGroup {
    targets: [String; 1],
    labels: TargetLabels,
}

#[derive(Serialize)]
struct TargetLabels {
    tailbound_job: JobName,
    tailbound_host: HostName,
    #[serde(rename = "__meta_tailbound_task")]
    task: String,
    #[serde(rename = "__meta_tailbound_class")]
    class: Class,
}

pub async fn prometheus(
    State(replica): State<Arc<Replica>>,
    Extension(Cleared { ledger, .. }): Extension<Cleared>,
    Query(query): Query<TargetQuery>,
) -> ApiResult<Response> {
    let withdrawn = withdrawals::subscribe(&replica, &ledger).await.borrow().clone();
    json_aside(move || {
        let groups = chosen(&ledger, query.jobs.as_deref()).flat_map_iter(|job| {
            views::endpoints(&ledger, &withdrawn, job)
                .filter_map(|at| target_group(job, at, query.port.as_deref()))
        });
        Ok(groups.collect::<Vec<_>>())
    })
    .await
}

fn target_group(job: &Job, endpoint: Endpoint, port: Option<&str>) -> Option<TargetGroup> {
    let address = match port {
        Some(port) => {
            let (host, _) = endpoint.address.rsplit_once(':')?;
            format!("{host}:{}", endpoint.ports.get(port)?)
        }
        None => endpoint.address,
    };
    let labels = TargetLabels {
        tailbound_job: job.name().clone(),
        tailbound_host: endpoint.host,
        task: endpoint.task.to_string(),
        class: job.class(),
    };
    Some(TargetGroup { targets: [address], labels })
}
