//! `GET /metrics`: this server's own meters, and the cluster as it sees it.

mod cluster;
mod schedules;
mod services;
mod teams;
mod writer;

use std::{sync::Arc, time::Duration};

use axum::{
    Extension,
    extract::State,
    http::{HeaderMap, HeaderName, StatusCode, header},
};
use prometheus_client::{
    encoding::{prometheus_protobuf, prometheus_text},
    metrics::{
        counter::Counter,
        family::Family,
        histogram::{Histogram, exponential_buckets},
    },
    registry::Registry,
};
use tailbound_ledger::Outcome;
use tailbound_transport::daemon::PROMETHEUS_TEXT;

use crate::{
    http::{ApiError, ApiResult, Cleared, aside},
    replica::Replica,
};

/// Only this format carries native histograms.
const PROTOBUF: &str =
    "application/vnd.google.protobuf;proto=io.prometheus.client.MetricFamily;encoding=delimited";

type Labels<const N: usize> = [(&'static str, &'static str); N];

/// What this server counts as it works.
pub struct Metrics {
    requests: Family<Labels<2>, Counter>,
    request_seconds: Family<Labels<1>, Histogram>,
    commands: Family<Labels<2>, Counter>,
    commit_seconds: Family<Labels<1>, Histogram>,
}

/// Counts one route's requests.
pub struct RouteMeter {
    route: &'static str,
    requests: Family<Labels<2>, Counter>,
    seconds: Family<Labels<1>, Histogram>,
}

/// Counts one lane's entries.
pub struct LaneMeter {
    accepted: Counter,
    refused: Counter,
    conflicts: Counter,
    seconds: Histogram,
}

impl Default for Metrics {
    fn default() -> Self {
        let timer = || Histogram::new(exponential_buckets(0.000_25, 2.0, 16));
        Self {
            requests: Family::default(),
            request_seconds: Family::new_with_constructor(timer),
            commands: Family::default(),
            commit_seconds: Family::new_with_constructor(timer),
        }
    }
}

impl Metrics {
    pub fn route(&self, route: &'static str) -> RouteMeter {
        RouteMeter { route, requests: self.requests.clone(), seconds: self.request_seconds.clone() }
    }

    pub fn lane(&self, lane: &'static str) -> LaneMeter {
        let counter =
            |outcome| self.commands.get_or_create_owned(&[("lane", lane), ("outcome", outcome)]);
        LaneMeter {
            accepted: counter("accepted"),
            refused: counter("refused"),
            conflicts: counter("conflict"),
            seconds: self.commit_seconds.get_or_create_owned(&[("lane", lane)]),
        }
    }

    fn registry(&self) -> Registry {
        let mut registry = Registry::default();
        let Self { requests, request_seconds, commands, commit_seconds } = self;
        registry.register("tailbound_api_requests", "API requests answered", requests.clone());
        registry.register(
            "tailbound_api_request_seconds",
            "Time to answer",
            request_seconds.clone(),
        );
        registry.register(
            "tailbound_lane_commands",
            "Commands committed as leader",
            commands.clone(),
        );
        registry.register(
            "tailbound_lane_commit_seconds",
            "Time to commit",
            commit_seconds.clone(),
        );
        registry
    }
}

impl RouteMeter {
    pub fn record(&self, status: StatusCode, took: Duration) {
        let outcome = match status.as_u16() {
            ..400 => "done",
            409 => "refused",
            401 | 403 => "denied",
            429 => "overloaded",
            400..500 => "invalid",
            503 => "no_quorum",
            504 => "unknown",
            _ => "failed",
        };
        self.requests.get_or_create(&[("route", self.route), ("outcome", outcome)]).inc();
        self.seconds.get_or_create(&[("route", self.route)]).observe(took.as_secs_f64());
    }
}

impl LaneMeter {
    pub fn record(&self, outcomes: &[Outcome], took: Duration) {
        self.seconds.observe(took.as_secs_f64());
        for outcome in outcomes {
            match outcome {
                Outcome::Accepted(_) => self.accepted.inc(),
                Outcome::Refused(_) => self.refused.inc(),
                Outcome::Conflict(_) => self.conflicts.inc(),
            };
        }
    }
}

pub async fn scrape(
    State(replica): State<Arc<Replica>>,
    Extension(Cleared { ledger, confirmed, scope, .. }): Extension<Cleared>,
    headers: HeaderMap,
) -> ApiResult<([(HeaderName, &'static str); 1], Vec<u8>)> {
    let accept = headers.get(header::ACCEPT).and_then(|accept| accept.to_str().ok());
    let protobuf = accept.is_some_and(|accept| accept.contains("application/vnd.google.protobuf"));
    let body = aside(move || {
        let ledger = Some(ledger).filter(|it| confirmed && replica.hold(it).is_none());
        let mut registry = replica.metrics.registry();
        registry.register_collector(Box::new(cluster::Scrape { replica, ledger, scope }));
        if protobuf {
            return prometheus_protobuf::encode_to_vec(&registry).map_err(ApiError::internal);
        }
        let mut text = String::new();
        prometheus_text::encode(&mut text, &registry).map_err(ApiError::internal)?;
        Ok(text.into())
    })
    .await?;
    Ok(([(header::CONTENT_TYPE, if protobuf { PROTOBUF } else { PROMETHEUS_TEXT })], body))
}
