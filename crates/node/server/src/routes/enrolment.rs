//! Join tokens, the certificates that nodes get for them, and revoking both.

use std::sync::Arc;

use axum::{
    Json,
    extract::{Request as HttpRequest, State},
    http::StatusCode,
    response::{IntoResponse, Response},
};
use futures::future::try_join_all;
use tailbound_api::{Committed, IssuedToken, NewJoinToken, NewRevocation, NodeRole};
use tailbound_consensus::Seat;
use tailbound_ledger::{AccessChange, Ledger, Refusal};
use tailbound_model::Version;
use tailbound_planner::Request;
use tailbound_transport::{
    Labels, Peer, Role, clock,
    enrol::{Basis, Claim, JoinRequest, Names},
    parse_label, revocation,
};
use tailbound_wire::SECRETS_WITHOUT_ROOT;
use tokio::{task::spawn_blocking, time::Instant};

use super::{access::expiry, write::Write};
use crate::{
    http::{self, ApiError, ApiResult, Cleared, Input},
    replica::Replica,
    revocations,
};

const DEFAULT_TTL_SECONDS: u64 = 3600;
/// They go into a token and a certificate.
const MAX_LABEL_BYTES: usize = 2048;

pub async fn create_token(
    State(replica): State<Arc<Replica>>,
    write: Write,
    Input(new): Input<NewJoinToken>,
) -> ApiResult<Json<IssuedToken>> {
    let Cleared { confirmed, token, .. } = write.cleared;
    let role = role_of(new.role);
    // The quorum may be waiting for this very server. Any but a rescue token may have been revoked.
    let is_member =
        |seat: &Seat| role == Role::Server && Some(&seat.member.name) == new.name.as_ref();
    let is_rescue = token.is_none() && replica.consensus.members().iter().any(is_member);
    if !confirmed && !is_rescue {
        return Err(ApiError::no_quorum(
            "this server cannot reach a majority of the servers. Until it can, it issues only a \
             member server's own token, and only to a token from `tailbound server --rescue-token`",
        ));
    }
    let names = match new.name.as_deref().map(|name| (name, name.strip_suffix('*'))) {
        None => Ok(Names::Unused),
        Some((_, Some(start))) => start.parse().map(Names::StartingWith),
        Some((name, None)) => name.parse().map(Names::Exactly),
    };
    let names = names.map_err(|error| ApiError::invalid("name", error))?;
    let expires = expiry(replica.time(), new.ttl_seconds.unwrap_or(DEFAULT_TTL_SECONDS))?;
    let (authority, labels) =
        (replica.folder.authority.get()?, labels_of(role, new.labels.clone())?);
    let (issued, expires) = if write.has_key() && write.cleared.can_keep_a_key(&replica) {
        let request = Request::Access(AccessChange::MakeJoinToken(expires));
        let first = write.commit(request, &new).await?.join_token;
        first.ok_or_else(|| ApiError::unknown("the key stands for no join token"))?
    } else {
        (write.cleared.ledger.version(), expires)
    };
    let token = authority.join_token(role, names, expires, issued);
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
        NodeRole::Gateway => Role::Gateway,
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
    if node.role == Role::Relay && replica.is_unproved() {
        let index = replica.commit_while_held(revocations::of(&node)).await?;
        tracing::info!(target: "audit", token = write.cleared.caller, index, "revoked {node}");
        return Ok(revocations::until_stored(&replica, index).await);
    }
    replica.check_serving(&write.cleared.ledger)?;
    let request = if is_in_use(&replica, &write.cleared.ledger, &node) {
        let command = if node.role == Role::Server { "cluster remove" } else { "host forget" };
        let message =
            format!("{node} is in use; `tailbound {command} {}` revokes it too", node.name);
        Request::Refused(Refusal::InUse(message))
    } else {
        Request::Access(revocations::of(&node))
    };
    let named =
        |error: ApiError| if error.error.code == "in_use" { error.at("name") } else { error };
    let committed = write.simply(request, new).await.map_err(named)?;
    Ok(revocations::until_stored(&replica, committed.index).await)
}

fn is_in_use(replica: &Replica, ledger: &Ledger, node: &Peer) -> bool {
    let name = node.name.as_str();
    match node.role {
        Role::Server => replica.consensus.members().iter().any(|seat| seat.member.name == name),
        Role::Agent => ledger.host_named(name).is_some(),
        Role::Relay | Role::Gateway => false,
    }
}

/// A renewal needs no quorum, nor does a server with a token for its own name. One that lost its
/// disk can therefore come back while the restart gate is waiting for it.
pub async fn join(
    State(replica): State<Arc<Replica>>,
    request: HttpRequest,
) -> ApiResult<Response> {
    let deadline = http::deadline(request.headers());
    let (parts, body) = request.into_parts();
    let body = http::read_body(body).await?;
    let request: JoinRequest = http::parse_json(&body)?;
    replica.hub.consult_clocks().await;
    let mut claim =
        replica.folder.authority.get()?.check(request, replica.time()).map_err(|refusal| {
            let status = StatusCode::from_u16(refusal.status()).unwrap_or(StatusCode::BAD_REQUEST);
            ApiError::new(status, "join_refused", refusal)
        })?;
    let ledger = replica.applied();
    if claim.role == Role::Agent && claim.generation > ledger.version() {
        return Err(ApiError::no_quorum("this server has not caught up with the join token"));
    }
    check_revocations(&ledger, &claim)?;
    // An old disk does not know what has been revoked since. A renewal keeps its generation.
    if claim.basis != Basis::Renewal && replica.is_refuted() {
        replica.check_serving(&ledger)?;
    }
    let (takes_any_name, is_host) = (claim.basis == Basis::OpenToken, claim.role == Role::Agent);
    if claim.basis != Basis::Renewal
        && let Some(hold) = ledger.holds_enrolment(claim.generation.epoch, takes_any_name, is_host)
    {
        return Err(ApiError::no_quorum(hold));
    }
    if claim.basis == Basis::OpenToken
        || claim.basis == Basis::BoundToken && claim.role != Role::Server
    {
        let ledger = replica.confirmed().await?;
        match claim.role {
            Role::Server if replica.forming(&ledger).is_some() => {}
            Role::Relay => replica.check_serving_relays(&ledger)?,
            _ => replica.check_serving(&ledger)?,
        }
        if let Some(leaders_answer) = replica.forward(&parts, &body).await {
            return Ok(leaders_answer);
        }
        if claim.is_named && claim.labels.is_empty() {
            claim.labels = earlier_labels(&ledger, &claim);
        }
        claim.generation = enrol(&replica, &ledger, &claim, deadline).await?;
    }
    if claim.role == Role::Server && ledger.access().servers.is_none() && replica.voters() == 1 {
        tracing::warn!(
            "a server is joining one that has served alone, whose disk from until now must never be \
             put back. Once it has joined, run `tailbound cluster expect COUNT`"
        );
    }
    // It is a permission, which the ledger now has, and fixes none of the host's labels.
    claim.labels.retain(|key, value| (key.as_str(), value.as_str()) != SECRETS_WITHOUT_ROOT);
    let issue = move || {
        let issued = replica.folder.authority.get()?.issue(&claim, clock::wall());
        Ok(Json(issued.map_err(ApiError::internal)?).into_response())
    };
    spawn_blocking(issue).await.map_err(ApiError::internal)?
}

fn nodes(claim: &Claim) -> impl Iterator<Item = Peer> {
    claim.names.iter().map(|name| Peer { role: claim.role, name: name.clone() })
}

/// The labels that an earlier token gave the claim's one name. Those of format 2, which include
/// `host`, may have been the host's own, and must stay its to change.
fn earlier_labels(ledger: &Ledger, claim: &Claim) -> Labels {
    let had = nodes(claim).find_map(|node| ledger.lasting_labels(&node.path()));
    had.filter(|labels| !labels.contains_key("host")).cloned().unwrap_or_default()
}

/// Commits the names as this key's. Returns a generation for its certificates that is clear of what
/// voided their earlier keys, and that whatever takes a name from it will void.
async fn enrol(
    replica: &Replica,
    ledger: &Ledger,
    claim: &Claim,
    deadline: Instant,
) -> ApiResult<Version> {
    check_revocations(ledger, claim)?;
    let is_its = |ledger: &Ledger, node: &Peer| {
        ledger.access().enrolled.get(&node.path()) == Some(&claim.key_id)
    };
    let (mut writes, unrecorded) = (Vec::new(), revocations::unrecorded_nodes(replica, ledger));
    for peer in nodes(claim).filter(|node| !is_its(ledger, node)) {
        let (node, key) = (peer.path(), claim.key_id.clone());
        let recorded = ledger.access().enrolled.contains_key(&node);
        let in_use = is_in_use(replica, ledger, &peer) || unrecorded.contains(&node);
        let change = match claim.basis {
            Basis::BoundToken if recorded || in_use || ledger.may_have_missed(&node) => {
                AccessChange::Rekey { node, key }
            }
            _ if in_use => return Err(name_taken(&peer)),
            _ => AccessChange::Enrol { node, key },
        };
        // They go first, since a repeat of this request would take them for the new key's.
        let doubtful = ledger
            .unvouch(&peer.path(), |_, _| true)
            .filter(|_| ledger.lasting_labels(&peer.path()).is_none());
        writes.push(async move {
            for change in doubtful.into_iter().chain([change]) {
                revocations::submit(replica, change, deadline).await?;
            }
            ApiResult::Ok(())
        });
    }
    try_join_all(writes).await?;
    // A token that was made for one host, and gives no labels, leaves it those that it had.
    let lacks_labels = |node: &String| {
        let had = replica.applied().vouched_labels(node).cloned().unwrap_or_default();
        let keeps =
            claim.is_named && claim.labels.is_empty() && ledger.lasting_labels(node).is_some();
        had != claim.labels && !keeps
    };
    let vouch = |node| {
        let (key, labels) = (claim.key_id.clone(), claim.labels.clone());
        let request = Request::Access(AccessChange::Vouch { node, key, labels });
        replica.submit(request, None, None, None, deadline)
    };
    try_join_all(nodes(claim).map(|node| node.path()).filter(lacks_labels).map(vouch)).await?;
    let ledger = replica.applied();
    check_revocations(&ledger, claim)?;
    match nodes(claim).find(|node| !is_its(&ledger, node)) {
        Some(node) => Err(name_taken(&node)),
        None => Ok(ledger.version()),
    }
}

fn name_taken(node: &Peer) -> ApiError {
    let message = format!(
        "the cluster already has {node}; choose another --name, or use a join token made for that name"
    );
    ApiError::new(StatusCode::CONFLICT, "name_taken", message).at("names")
}

/// Fails if the claim's token or certificate is void for one of its names.
fn check_revocations(ledger: &Ledger, claim: &Claim) -> ApiResult<()> {
    for node in nodes(claim) {
        let is_void = |at| claim.generation < at;
        let message = if claim.basis == Basis::Renewal {
            let revocation = ledger.access().node_revocation(&node.path());
            revocation.is_some_and(|it| is_void(it.at)).then(|| revocation::advice(&node))
        } else {
            is_void(ledger.join_tokens_void_before(&node.path())).then(|| {
                format!(
                    "{node} was revoked, and with it the join tokens made until then; make a new \
                     one with `tailbound join-token {} --name {}`",
                    node.role, node.name
                )
            })
        };
        if let Some(message) = message {
            return Err(ApiError::new(StatusCode::FORBIDDEN, "join_refused", message));
        }
    }
    Ok(())
}
