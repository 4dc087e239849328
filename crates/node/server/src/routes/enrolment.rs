//! Join tokens, the certificates that nodes get for them, and revoking both.

use std::sync::Arc;

use axum::{
    Extension, Json,
    extract::{Request as HttpRequest, State},
    http::StatusCode,
    response::{IntoResponse, Response},
};
use tailbound_api::{Committed, IssuedToken, NewJoinToken, NewRevocation, NodeRole};
use tailbound_ledger::{AccessChange, Ledger};
use tailbound_planner::Request;
use tailbound_transport::{
    Labels, NodeName, Peer, Role, clock,
    enrol::{Basis, Claim, JoinRequest, Names},
    parse_label,
};
use tokio::task::spawn_blocking;

use super::{access::expiry, write::Write};
use crate::{
    http::{self, ApiError, ApiResult, Cleared, Input},
    replica::Replica,
};

const DEFAULT_TTL_SECONDS: u64 = 3600;
/// They go into a token and a certificate.
const MAX_LABEL_BYTES: usize = 2048;

pub async fn create_token(
    State(replica): State<Arc<Replica>>,
    Extension(Cleared { ledger, .. }): Extension<Cleared>,
    Input(new): Input<NewJoinToken>,
) -> ApiResult<Json<IssuedToken>> {
    let role = role_of(new.role);
    let names = match new.name.as_deref().map(|name| (name, name.strip_suffix('*'))) {
        None => Ok(Names::Unused),
        Some((_, Some(start))) => start.parse().map(Names::StartingWith),
        Some((name, None)) => name.parse().map(Names::Exactly),
    };
    let names = names.map_err(|error| ApiError::invalid("name", error))?;
    let expires = expiry(new.ttl_seconds.unwrap_or(DEFAULT_TTL_SECONDS))?;
    let (authority, labels) = (replica.folder.authority.get()?, labels_of(role, new.labels)?);
    let token = authority.join_token(role, names, expires, ledger.version());
    let token = authority.fix_labels(token, labels);
    Ok(Json(IssuedToken { token: token.to_string(), expires: Some(expires.seconds()) }))
}

fn labels_of(role: Role, given: Labels) -> ApiResult<Labels> {
    let invalid = |reason| ApiError::invalid("labels", reason);
    if role != Role::Agent && !given.is_empty() {
        return Err(invalid("only an agent has labels".into()));
    }
    let texts = Vec::from_iter(given.iter().map(|(key, value)| format!("{key}={value}")));
    if texts.concat().len() > MAX_LABEL_BYTES {
        return Err(invalid(format!("give at most {MAX_LABEL_BYTES} bytes in all")));
    }
    texts.iter().map(|text| parse_label(text).map_err(invalid)).collect()
}

fn role_of(role: NodeRole) -> Role {
    match role {
        NodeRole::Server => Role::Server,
        NodeRole::Relay => Role::Relay,
        NodeRole::Agent => Role::Agent,
    }
}

/// Servers and hosts that the cluster still counts on must leave it in their own ways.
pub async fn revoke(
    State(replica): State<Arc<Replica>>,
    write: Write,
    Input(new): Input<NewRevocation>,
) -> ApiResult<Json<Committed>> {
    let name = new.name.parse().map_err(|error| ApiError::invalid("name", error))?;
    let node = Peer { role: role_of(new.role), name };
    if is_in_use(&replica, &write.cleared.ledger, &node) {
        let command = if node.role == Role::Server { "cluster remove" } else { "host forget" };
        let message =
            format!("{node} is in use; `tailbound {command} {}` revokes it too", node.name);
        return Err(ApiError::new(StatusCode::CONFLICT, "in_use", message).at("name"));
    }
    write.simply(Request::Access(AccessChange::RevokeNode(node.path())), new).await
}

fn is_in_use(replica: &Replica, ledger: &Ledger, node: &Peer) -> bool {
    let name = node.name.as_str();
    match node.role {
        Role::Server => replica.consensus.members().iter().any(|seat| seat.member.name == name),
        Role::Agent => ledger.host_named(name).is_some(),
        Role::Relay => false,
    }
}

/// A token for the node's own name needs no quorum, unless that host was forgotten. A server that
/// lost its disk can therefore come back while the restart gate is waiting for it.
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
    if !names_to_enrol(&replica.applied(), &claim)?.is_empty() {
        let ledger = replica.confirmed().await?;
        if let Some(leaders_answer) = replica.forward(&parts, &body).await {
            return Ok(leaders_answer);
        }
        for name in names_to_enrol(&ledger, &claim)? {
            let node = unused_name(&replica, &Peer { role: claim.role, name: name.clone() })?;
            let enrol = AccessChange::Enrol { node, key: claim.key_id.clone() };
            replica.submit(Request::Access(enrol), None, None, None, deadline).await?;
        }
    }
    let issue = move || {
        let issued = replica.folder.authority.get()?.issue(&claim, clock::wall());
        Ok(Json(issued.map_err(ApiError::internal)?).into_response())
    };
    spawn_blocking(issue).await.map_err(ApiError::internal)?
}

/// The name under which the ledger records a node, unless a node that joined in another way has it.
fn unused_name(replica: &Replica, peer: &Peer) -> ApiResult<String> {
    let (ledger, node) = (replica.applied(), peer.path());
    if is_in_use(replica, &ledger, peer) && !ledger.access().enrolled.contains_key(&node) {
        let message = format!(
            "the cluster already has {peer}; choose another --name, or use a join token \
             made for that name"
        );
        return Err(ApiError::new(StatusCode::CONFLICT, "name_taken", message).at("names"));
    }
    Ok(node)
}

/// The names that must be committed as this key's before it is certified: all of an open token's,
/// and those of forgotten hosts, for which only a token made since then counts.
fn names_to_enrol<'a>(ledger: &Ledger, claim: &'a Claim) -> ApiResult<Vec<&'a NodeName>> {
    let is_host = claim.role == Role::Agent;
    if is_host && claim.generation > ledger.version() {
        return Err(ApiError::no_quorum("this server has not caught up with the join token"));
    }
    let mut names = Vec::new();
    for name in &claim.names {
        let node = Peer { role: claim.role, name: name.clone() };
        let revocation = ledger.access().node_revocation(&node.path());
        if revocation.is_some_and(|revocation| claim.generation < revocation.at) {
            let message = format!(
                "{node} was revoked, and with it the join tokens made until then; make a new one \
                 with `tailbound join-token {} --name {name}`",
                node.role
            );
            return Err(ApiError::new(StatusCode::FORBIDDEN, "join_refused", message));
        }
        if claim.basis == Basis::OpenToken || revocation.is_some_and(|it| is_host && it.barred) {
            names.push(name);
        }
    }
    Ok(names)
}
