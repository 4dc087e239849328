//! The servers: who they are, how they are, removing one, and backups.

use std::sync::Arc;

use axum::{
    Extension, Json,
    body::Body,
    extract::State,
    http::header,
    response::{IntoResponse, Response},
};
use tailbound_api::{Cluster, Committed, Expectation, Health, Member};
use tailbound_consensus::BackupError;
use tailbound_ledger::{AccessChange, Refusal};
use tailbound_planner::Request;
use tailbound_transport::{NodeName, Peer, Role};
use tokio::sync::Mutex;
use tokio_util::io::ReaderStream;

use super::{access::REVOKING, write::Write};
use crate::{
    epochs, erasure, fleet, formation,
    http::{self, ApiError, ApiResult, Cleared, Input, Name, json_aside},
    replica::Replica,
    revocations, views,
};

const LOOK_AGAIN: std::time::Duration = std::time::Duration::from_secs(1);
const COPY_AWAITED: std::time::Duration = std::time::Duration::from_secs(2);
const COPYING: &str =
    "is still copying the latency history, which it asks for at its peers' feed ports";

/// Each change of the count or the members is checked against the other.
static RESIZING: Mutex<()> = Mutex::const_new(());

pub async fn read(
    State(replica): State<Arc<Replica>>,
    Extension(Cleared { ledger, scope, .. }): Extension<Cleared>,
) -> ApiResult<Json<Cluster>> {
    let members = replica.consensus.members().into_iter().map(|seat| Member {
        name: seat.member.name,
        address: seat.member.api_address,
        voter: seat.voter,
    });
    Ok(Json(Cluster {
        leader: replica.leader_name().ok_or_else(ApiError::electing)?,
        server: replica.me.name.clone(),
        index: ledger.version().index,
        cluster_version: ledger.cluster_version(),
        tasks: views::counts(ledger.counts()),
        job_records: ledger.record_count() as u64,
        job_record_bytes: ledger.record_bytes() as u64,
        members: members.collect(),
        expected_servers: ledger.access().servers,
        unerased: ledger.access().unerased.keys().cloned().collect(),
        hold: ledger.explain_hold(),
        team: scope.team().cloned(),
    }))
}

pub async fn health(State(replica): State<Arc<Replica>>) -> Json<Health> {
    let status = replica.consensus.status();
    let ledger = replica.applied();
    let (epoch, erased) = (ledger.version().epoch, erasure::is_done(replica.folder.dir.path()));
    let forks = replica.folder.forks.iter().filter(|path| path.exists());
    let history = replica.history.findings();
    Json(Health {
        server: replica.me.name.clone(),
        version: env!("CARGO_PKG_VERSION").into(),
        cluster_version: tailbound_model::cluster_version::LATEST,
        peer_address: replica.me.peer_address.clone(),
        leader: replica.leader_name(),
        index: status.applied_index,
        last_index: status.last.map_or(0, |last| last.index),
        log_end: status
            .last
            .map_or_else(String::new, |last| format!("{epoch:020}-{}", last.sortable())),
        behind: (status.behind.map(|behind| behind.to_string()))
            .or_else(|| replica.is_copying_history().then(|| format!("it {COPYING}"))),
        forks: forks.map(|path| path.display().to_string()).collect(),
        later_epoch: epochs::followed_instead(&replica),
        hold: status.hold.map(|hold| hold.to_string()).or_else(|| replica.hold(&ledger)),
        erased,
        history_unwritten: replica.history.folder().trouble().is_some(),
        history_faults: history.faults.clone(),
        history_leftovers: history.leftovers.clone(),
    })
}

pub async fn fleet(
    State(replica): State<Arc<Replica>>,
    Extension(Cleared { ledger, scope, .. }): Extension<Cleared>,
) -> ApiResult<Response> {
    json_aside(move || {
        Ok(replica
            .measurements
            .survey(&ledger, |survey| fleet::summarise(&replica, &survey, &scope)))
    })
    .await
}

pub async fn remove_member(
    State(replica): State<Arc<Replica>>,
    write: Write,
    Name(name): Name<NodeName>,
) -> ApiResult<Json<Committed>> {
    let one_at_a_time = RESIZING.lock().await;
    let members = replica.consensus.members();
    let Some(leaving) = members.iter().find(|seat| seat.member.name == name.as_str()) else {
        let message = format!(
            "there is no server named {name}; `tailbound cluster members` lists them. If its \
             removal was cut short, finish with `tailbound revoke server {name}`"
        );
        return Err(ApiError::not_found(message));
    };
    let left = replica.voters() - usize::from(leaving.voter);
    if let Some(servers) = replica.applied().access().servers
        && (1..formation::needed(servers)).contains(&left)
    {
        let message = format!(
            "this cluster is meant to have {servers} servers, and would stop serving with {left}; add \
             another first, or run `tailbound cluster expect {left}`"
        );
        return Err(Refusal::InUse(message).into());
    }
    // Only a leader can write the revocation, so the preflight must take this request to the next one.
    if replica.me.name == name.as_str() && members.iter().filter(|seat| seat.voter).count() > 1 {
        tokio::spawn(async move { replica.consensus.hand_over().await });
        return Err(ApiError::no_quorum(format!("{name} is handing over the lead")));
    }
    // It goes on if the client leaves.
    let leaving = leaving.member.clone();
    let removal = async move {
        check_history(&replica, &leaving).await?;
        remove_and_revoke(replica, write, name, leaving.api_address).await
    };
    tokio::spawn(async move { (removal.await, one_at_a_time).0 })
        .await
        .map_err(ApiError::internal)?
}

/// The one that leaves may have the only copy. If it is down too, waiting would keep it for ever.
async fn check_history(replica: &Replica, leaving: &tailbound_consensus::Member) -> ApiResult<()> {
    let name = &leaving.name;
    let is_up = async {
        let dial = tailbound_transport::names::connect(&leaving.peer_address);
        matches!(tokio::time::timeout(COPY_AWAITED, dial).await, Ok(Ok(_)))
    };
    let (is_lacking, is_needed) =
        tokio::join!(replica.lacks_history_without(name), replica.needs_history_of(name));
    let is_up = (is_lacking || is_needed) && is_up.await;
    if is_up && is_lacking {
        return Err(ApiError::no_quorum(format!(
            "without {name}, too few servers have all of the latency history. `tailbound cluster \
             members` shows which cannot write it, or {COPYING}"
        )));
    }
    if is_up && is_needed {
        let message = format!(
            "{name} may have the only copy of an earlier latency history, which is not imported \
             yet; remove it after that. Or stop it first, and carry that history to another server"
        );
        return Err(Refusal::InUse(message).into());
    }
    Ok(())
}

async fn remove_and_revoke(
    replica: Arc<Replica>,
    mut write: Write,
    name: NodeName,
    address: String,
) -> ApiResult<Json<Committed>> {
    // The token is checked once more, and not after that: a removal that has begun must be finished.
    let (token, mut tokens_stay) = (write.cleared.token.take(), None);
    let consent = async {
        tokens_stay = Some(REVOKING.write().await);
        match token.is_none_or(|it| replica.applied().access().tokens.contains_key(&it)) {
            true => Ok(()),
            false => Err(ApiError::from(Refusal::Revoked)),
        }
    };
    replica.consensus.remove_with(name.as_str(), consent).await?;
    drop(tokens_stay);
    write.cleared.deadline = http::deadline(&Default::default());
    let awaited = Request::Access(AccessChange::AwaitErasure { server: name.to_string(), address });
    let noted = replica.submit(awaited, None, None, None, write.cleared.deadline);
    let node = Peer { role: Role::Server, name };
    let revoked =
        tokio::try_join!(noted, write.simply(Request::Access(revocations::of(&node)), ()));
    let (_, committed) = revoked.map_err(|_| {
        ApiError::unknown(format!("{node} is removed; finish with `tailbound revoke {node}`"))
    })?;
    keep_out(&replica, &node).await?;
    Ok(revocations::until_stored(&replica, committed.index).await)
}

/// While this server leads, revokes the servers whose removal was cut short before that.
pub async fn finish_removals(replica: Arc<Replica>) {
    loop {
        tokio::time::sleep(LOOK_AGAIN).await;
        let Some(_one_at_a_time) = RESIZING.try_lock().ok().filter(|_| replica.is_established())
        else {
            continue;
        };
        for (member, removed) in replica.consensus.departed() {
            let Ok(name) = member.name.parse() else { continue };
            let node = Peer { role: Role::Server, name };
            let revocation = replica.applied().access().node_revocation(&node.path());
            if revocation.is_none_or(|it| it.at < removed) {
                let _tried_again = finish_removal(&replica, &node, member.api_address).await;
            }
        }
    }
}

async fn finish_removal(replica: &Replica, node: &Peer, address: String) -> ApiResult<()> {
    let awaited = AccessChange::AwaitErasure { server: node.name.to_string(), address };
    for change in [awaited, revocations::of(node)] {
        revocations::submit(replica, change, http::deadline(&Default::default())).await?;
    }
    keep_out(replica, node).await
}

/// The last step of a removal, once `node` is revoked.
async fn keep_out(replica: &Replica, node: &Peer) -> ApiResult<()> {
    replica.identity.revoke(replica.applied().access().revoked_since(&Default::default()));
    replica.consensus.keep_out(node.name.as_str()).await.map_err(|_| {
        ApiError::unknown(format!("{node} is revoked; remove it again if it is still a member"))
    })
}

pub async fn expect(
    State(replica): State<Arc<Replica>>,
    write: Write,
    Input(expected): Input<Expectation>,
) -> ApiResult<Json<Committed>> {
    let _one_at_a_time = RESIZING.lock().await;
    let (servers, voters) = (expected.servers, replica.voters());
    if voters < formation::needed(servers) {
        let fix = format!("{voters} is no majority of {servers}; add servers first");
        return Err(ApiError::invalid("servers", fix));
    }
    write.simply(Request::Access(AccessChange::ExpectServers(servers)), expected).await
}

pub async fn erased(write: Write, Name(name): Name<NodeName>) -> ApiResult<Json<Committed>> {
    write.simply(Request::Access(AccessChange::Erased(name.to_string())), ()).await
}

pub async fn snapshot(
    State(replica): State<Arc<Replica>>,
    Extension(cleared): Extension<Cleared>,
) -> ApiResult<Response> {
    static WRITING: Mutex<()> = Mutex::const_new(());
    let only_one = WRITING.try_lock().map_err(|_| ApiError::overloaded("backup in progress", 1))?;
    // The writing goes on if the client leaves.
    let written = tokio::spawn(async move {
        (replica.consensus.backup(replica.folder.dir.path()).await, only_one).0
    });
    let file = written.await.map_err(ApiError::internal)?.map_err(|error| match error {
        BackupError::Refused(refusal) => refusal.into(),
        BackupError::Storage(error) => ApiError::internal(error),
    })?;
    let file = tokio::fs::File::from_std(file);
    let length = file.metadata().await.map_err(ApiError::internal)?.len();
    tracing::info!(target: "audit", token = cleared.caller, "took a backup");
    let headers = [
        (header::CONTENT_TYPE, "application/octet-stream".to_owned()),
        (header::CONTENT_LENGTH, length.to_string()),
    ];
    Ok((headers, Body::from_stream(ReaderStream::with_capacity(file, 1 << 18))).into_response())
}
