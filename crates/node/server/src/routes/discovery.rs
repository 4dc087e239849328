//! Ready endpoints, in Tailbound's own form and in those of Traefik and Prometheus.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use axum::{Extension, Json, extract::State};
use serde::Serialize;
use tailbound_api::{Endpoint, Endpoints, TargetQuery, WatchQuery};
use tailbound_ledger::{Job, Ledger};
use tailbound_model::JobName;

use super::{
    find_job,
    watch::{Watch, patience},
};
use crate::{
    credentials,
    http::{ApiResult, Cleared, Name, Query},
    replica::Replica,
    views::{self, services},
};

const DEFAULT_WAIT: Duration = Duration::from_secs(30);

pub async fn endpoints(
    State(replica): State<Arc<Replica>>,
    Extension(cleared): Extension<Cleared>,
    Name(name): Name<JobName>,
    Query(query): Query<WatchQuery>,
) -> ApiResult<Json<Endpoints>> {
    let mut watch = Watch::new(&replica, patience(query.wait, DEFAULT_WAIT)?);
    let mut answer = tagged(&cleared.ledger, &name)?;
    drop(cleared);
    while query.tag.as_ref() == Some(&answer.tag)
        && let Some(ledger) = watch.next().await?
    {
        answer = tagged(&ledger, &name)?;
    }
    Ok(Json(answer))
}

fn tagged(ledger: &Ledger, name: &JobName) -> ApiResult<Endpoints> {
    let endpoints: Vec<Endpoint> = views::endpoints(ledger, find_job(ledger, name)?).collect();
    let json = serde_json::to_vec(&endpoints).expect("endpoints are plain data");
    Ok(Endpoints { job: name.clone(), tag: hex::encode(&credentials::hash(json)[..8]), endpoints })
}

/// Traefik's dynamic configuration. It holds services only: which of them face the world is for
/// the proxy's own routers to say.
#[derive(Serialize)]
pub struct Traefik {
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

pub async fn traefik(Extension(Cleared { ledger, .. }): Extension<Cleared>) -> Json<Traefik> {
    let service = |job: &Job| {
        let servers = views::endpoints(&ledger, job)
            .map(|endpoint| TraefikServer { url: format!("http://{}", endpoint.address) });
        let load_balancer = TraefikBalancer { servers: servers.collect() };
        (job.name().clone(), TraefikService { load_balancer })
    };
    let services: BTreeMap<_, _> = services(&ledger).map(service).collect();
    Json(Traefik { http: (!services.is_empty()).then_some(TraefikHttp { services }) })
}

/// One entry of Prometheus's `http_sd`.
#[derive(Serialize)]
pub struct TargetGroup {
    targets: [String; 1],
    labels: BTreeMap<&'static str, String>,
}

pub async fn prometheus(
    Extension(Cleared { ledger, .. }): Extension<Cleared>,
    Query(query): Query<TargetQuery>,
) -> Json<Vec<TargetGroup>> {
    let group = |job: &Job, endpoint: Endpoint| {
        let address = match &query.port {
            Some(port) => {
                let (host, _) = endpoint.address.rsplit_once(':')?;
                format!("{host}:{}", endpoint.ports.get(port)?)
            }
            None => endpoint.address,
        };
        let labels = [
            ("tailbound_job", job.name().to_string()),
            ("tailbound_host", endpoint.host.to_string()),
            ("__meta_tailbound_task", endpoint.task.to_string()),
            ("__meta_tailbound_class", job.class().to_string()),
        ];
        Some(TargetGroup { targets: [address], labels: labels.into() })
    };
    let jobs =
        services(&ledger).filter(|job| query.job.as_ref().is_none_or(|only| only == job.name()));
    let endpoints = jobs.flat_map(|job| views::endpoints(&ledger, job).map(move |at| (job, at)));
    Json(endpoints.filter_map(|(job, endpoint)| group(job, endpoint)).collect())
}
