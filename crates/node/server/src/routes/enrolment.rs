//! Join tokens, and the certificates that nodes get for them.

use std::sync::Arc;

use axum::{
    Json,
    extract::{Request as HttpRequest, State},
    http::StatusCode,
    response::{IntoResponse, Response},
};
use tailbound_api::{IssuedToken, NewJoinToken, NodeRole};
use tailbound_ledger::AccessChange;
use tailbound_planner::Request;
use tailbound_transport::{
    Role, clock,
    enrol::{Basis, Claim, JoinRequest, Names},
};
use tokio::task::spawn_blocking;

use super::access::expiry;
use crate::{
    http::{self, ApiError, ApiResult, Input},
    replica::Replica,
};

const DEFAULT_TTL_SECONDS: u64 = 3600;

pub async fn create_token(
    State(replica): State<Arc<Replica>>,
    Input(new): Input<NewJoinToken>,
) -> ApiResult<Json<IssuedToken>> {
    let role = match new.role {
        NodeRole::Server => Role::Server,
        NodeRole::Relay => Role::Relay,
        NodeRole::Agent => Role::Agent,
    };
    let names = match new.name.as_deref().map(|name| (name, name.strip_suffix('*'))) {
        None => Ok(Names::Unused),
        Some((_, Some(start))) => start.parse().map(Names::StartingWith),
        Some((name, None)) => name.parse().map(Names::Exactly),
    };
    let names = names.map_err(|error| ApiError::invalid("name", error))?;
    let expires = expiry(new.ttl_seconds.unwrap_or(DEFAULT_TTL_SECONDS))?;
    let token = replica.folder.authority.get()?.join_token(role, names, expires);
    Ok(Json(IssuedToken { token: token.to_string(), expires: Some(expires.seconds()) }))
}

/// Only a token for any unused name needs the quorum. A node that lost its disk, and holds a token
/// for its own name, can therefore come back while the restart gate is waiting for it.
pub async fn join(
    State(replica): State<Arc<Replica>>,
    request: HttpRequest,
) -> ApiResult<Response> {
    let deadline = http::deadline(request.headers());
    let (parts, body) = request.into_parts();
    let body = http::read_body(body).await?;
    let request: JoinRequest = http::parse_json(&body)?;
    let claim =
        replica.folder.authority.get()?.check(request, clock::wall()).map_err(|refusal| {
            let status = StatusCode::from_u16(refusal.status()).unwrap_or(StatusCode::BAD_REQUEST);
            ApiError::new(status, "join_refused", refusal)
        })?;
    match claim.basis {
        Basis::BoundToken => {}
        Basis::Renewal => check_not_forgotten(&replica, &claim)?,
        Basis::OpenToken => {
            replica.confirmed().await?;
            if let Some(leaders_answer) = replica.forward(&parts, &body).await {
                return Ok(leaders_answer);
            }
            for name in &claim.names {
                let node = unused_name(&replica, claim.role, name.as_str())?;
                let enrol = AccessChange::Enrol { node, key: claim.key_id.clone() };
                replica.admission.submit(Request::Access(enrol), None, None, deadline).await?;
            }
        }
    }
    let issue = move || {
        let issued = replica.folder.authority.get()?.issue(&claim, clock::wall());
        Ok(Json(issued.map_err(ApiError::internal)?).into_response())
    };
    spawn_blocking(issue).await.map_err(ApiError::internal)?
}

/// The name under which the ledger records a node, unless a node that joined in another way has it.
fn unused_name(replica: &Replica, role: Role, name: &str) -> ApiResult<String> {
    let (ledger, node) = (replica.applied(), format!("{role}/{name}"));
    let in_use = match role {
        Role::Server => replica.consensus.members().iter().any(|seat| seat.member.name == name),
        Role::Agent => ledger.host_named(name).is_some(),
        Role::Relay => false,
    };
    if in_use && !ledger.access().enrolled.contains_key(&node) {
        let message = format!(
            "the cluster already has {role} {name}; choose another --name, or use a join token \
             made for that name"
        );
        return Err(ApiError::new(StatusCode::CONFLICT, "name_taken", message).at("names"));
    }
    Ok(node)
}

fn check_not_forgotten(replica: &Replica, claim: &Claim) -> ApiResult<()> {
    let ledger = replica.applied();
    let unknown = claim.names.iter().find(|name| ledger.host_named(name.as_str()).is_none());
    match unknown {
        Some(name) if claim.role == Role::Agent => {
            let message = format!("{name} is not a host of this cluster; join with a new token");
            Err(ApiError::new(StatusCode::FORBIDDEN, "join_refused", message))
        }
        _ => Ok(()),
    }
}
