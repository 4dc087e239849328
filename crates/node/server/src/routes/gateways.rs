//! The gateways' routes, and the checks on their certificates.

use std::{sync::Arc, time::Duration};

use axum::{
    extract::State,
    http::StatusCode,
    response::{IntoResponse, Response},
};
use serde::Deserialize;
use tailbound_hierarchy::RouteRequest;
use tailbound_ledger::Ledger;
use tailbound_model::{JobSpec, Secret, SecretKey};
use tailbound_transport::{SiteCertificate, clock, revocation};
use tailbound_wire::RouteTable;

use super::watch::Watch;
use crate::{
    http::{ApiError, ApiResult, Input, aside},
    replica::Replica,
};

/// A gateway whose server hangs learns of it only after this time.
const WAIT: Duration = Duration::from_secs(3);

#[derive(Deserialize, schemars::JsonSchema)]
pub struct GatewayRequest {
    /// What the gateway has signed, in hex.
    signed: String,
}

/// Answers once the routes differ from those that the gateway holds, or else with 204.
pub async fn routes(
    State(replica): State<Arc<Replica>>,
    Input(GatewayRequest { signed }): Input<GatewayRequest>,
) -> ApiResult<Response> {
    let forbidden = |why: String| ApiError::new(StatusCode::FORBIDDEN, "forbidden", why);
    let request = RouteRequest::check(&replica.identity, &hex::decode(signed).unwrap_or_default())
        .map_err(|_| forbidden("only a gateway of this cluster gets its routes".into()))?;
    let (mut watch, mut ledger) = (Watch::new(&replica, WAIT), replica.confirmed().await?);
    replica.check_serving(&ledger)?;
    if let Some(missing) = ledger.missing_lists().filter(|_| ledger.withholds_orders()) {
        return Err(ApiError::no_quorum(format!("the cluster was restored, and {missing}")));
    }
    let servers = |replica: &Replica| {
        let urls = replica.consensus.members().into_iter().map(|seat| seat.member.api_address);
        [(RouteTable::SERVERS_HEADER, Vec::from_iter(urls).join(" "))]
    };
    loop {
        let revocation = ledger.access().node_revocation(&request.gateway.path());
        if revocation.is_some_and(|it| request.generation < it.at) {
            return Err(forbidden(revocation::advice(&request.gateway)));
        }
        if request.held != Some(ledger.routes_version()) {
            let servers = servers(&replica);
            let seal = move || {
                request.answer(&replica.identity, &ledger.route_table()).map_err(ApiError::internal)
            };
            return Ok((servers, aside(seal).await?).into_response());
        }
        drop(ledger);
        let Some(next) = watch.next().await? else {
            return Ok((StatusCode::NO_CONTENT, servers(&replica)).into_response());
        };
        ledger = next;
    }
}

/// Checks the certificates of the routes that a job gains.
pub fn check_new_routes(ledger: &Ledger, spec: &JobSpec) -> ApiResult<()> {
    let check = |secret: &Secret, host: &str| SiteCertificate::serves(secret, host, clock::wall());
    let cause = ledger.unusable_certificate(spec, check);
    cause.map_or(Ok(()), |cause| Err(ApiError::invalid("expose.tls", cause)))
}

/// Checks that a secret's new value serves every route that names it.
pub fn check_new_secret(ledger: &Ledger, name: &SecretKey, value: &Secret) -> ApiResult<()> {
    let mut hosts = ledger.routes_with(name).map(|(_, route)| &route.host).peekable();
    let Some(first) = hosts.peek().copied() else { return Ok(()) };
    let checked = SiteCertificate::read(value)
        .and_then(|new| hosts.try_for_each(|host| new.check(host, clock::wall())));
    checked.map_err(|cause| ApiError::invalid("value", format!("{name} holds the certificate of {first}, and the new value cannot replace it: {cause}")))
}
