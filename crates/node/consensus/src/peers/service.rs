//! The answering end of a connection. Nothing reaches Raft except through the gate's checks here.

use std::{io, path::Path, pin::pin, sync::Arc};

use bytes::Bytes;
use futures::{StreamExt, stream};
use openraft::{
    Snapshot,
    raft::{AppendEntriesRequest, VoteRequest},
};
use tailbound_transport::{Connection, Listener, Receiver};
use tokio::{task::spawn_blocking, time::timeout};
use tracing::Instrument;

use super::{
    Request, Response,
    message::{Present, Stamped},
    namesakes::{self, Greeting, Occupant},
};
use crate::{
    Member,
    disk::{Image, SnapshotData},
    lineage::{self, Lineage},
    member::ClusterId,
    membership,
    raft_types::{Raft, Types, Vote, position},
    reads::confirm_for,
    rejoin::REJOIN_TIMEOUT,
    replica::Replica,
    session::Session,
};

pub(crate) async fn serve(replica: Arc<Replica>, mut listener: Listener) {
    loop {
        let (replica, connection) = (replica.clone(), listener.accept().await);
        let conversation = async move {
            let peer = connection.peer.name.clone();
            if let Err(error) = converse(&replica, connection).await {
                tracing::trace!("the connection from {peer} ended: {error}");
            }
        };
        tokio::spawn(conversation.in_current_span());
    }
}

async fn converse(replica: &Replica, mut connection: Connection) -> io::Result<()> {
    let Greeting::Call(greeting) = connection.recv().await? else {
        return connection.send(&Occupant::of(replica)).await;
    };
    let caller = &greeting.member;
    if caller.name != connection.peer.name.as_str() {
        return Err(io::Error::other("it gave a name that is not in its certificate"));
    }
    lineage::compare(replica, caller, greeting.lineage.as_ref());
    let mut snapshot = Vec::new();
    loop {
        let (cluster, request): Stamped<Request> = connection.recv().await?;
        // A server of another history may share its name with one of ours, so its address is no news.
        match (replica.cluster(), cluster) {
            (Some(ours), Some(theirs)) if theirs.epoch < ours.epoch => {
                let old = (caller, greeting.lineage.as_ref());
                if let Some(hold) = lineage::meet_predecessor(replica, old, greeting.is_running()) {
                    return connection.send(&Response::StandAside(hold)).await;
                }
            }
            (Some(ours), Some(theirs)) if theirs != ours => {}
            (None, Some(_)) => replica.learn(caller.clone()),
            _ => {
                if let Err(address) = namesakes::vet(replica, &greeting).await {
                    return connection.send(&Response::NameInUse(address)).await;
                }
            }
        }
        let response = match (admit(replica, cluster, &request), request) {
            (_, Request::RollCall) => present(replica).await,
            (_, Request::Supersede) => supersede(replica, cluster).await,
            (Err(refusal), _) => *refusal,
            (Ok((_, raft)), Request::Append(first)) => {
                return append_all(replica, caller, raft, first, connection).await;
            }
            (Ok((session, raft)), request) => {
                respond(replica, &session, &raft, caller, request, &mut snapshot)
                    .await
                    .unwrap_or_else(|error| Response::Declined(error.to_string()))
            }
        };
        connection.send(&response).await?;
    }
}

/// Raft, if the gate is open and the caller is of this cluster.
fn admit(
    replica: &Replica,
    cluster: Option<ClusterId>,
    request: &Request,
) -> Result<(Arc<Session>, Raft), Box<Response>> {
    let running = replica.running().map_err(Response::Held)?;
    let cluster = if let Request::Rejoin(wanted) = request { Some(*wanted) } else { cluster };
    if cluster != replica.cluster() {
        return Err(Response::Declined("it belongs to another cluster".into()).into());
    }
    Ok(running)
}

/// Stops for good, if `by` is of a later epoch.
async fn supersede(replica: &Replica, by: Option<ClusterId>) -> Response {
    let is_later = replica.cluster().zip(by).is_some_and(|(ours, by)| ours.epoch < by.epoch);
    if !is_later || replica.record.borrow().superseded {
        return Response::Superseded(Vec::new());
    }
    replica.record.send_modify(|record| record.superseded = true);
    if let Ok(session) = replica.session()
        && let Err(error) = session.save_record(replica).await
    {
        tracing::warn!("cannot record that a restore has replaced this cluster: {error}");
    }
    Response::Superseded(replica.acquaintances())
}

async fn present(replica: &Replica) -> Response {
    let reply = async {
        let session = replica.session()?;
        let answer = session.answer().await?;
        let word = *replica.word.lock();
        Ok(Response::Present(Box::new(Present {
            member: replica.me.clone(),
            cluster: replica.cluster(),
            lineage: Lineage::of(replica),
            answer,
            acquaintances: replica.acquaintances(),
            leads: session.raft.get().is_some_and(Raft::is_leader),
            could_lead: session.check_room().is_ok() && session.gate.lock().is_caught_up(),
            version: tailbound_model::cluster_version::LATEST,
            is_trusted: word.is_trusted,
            recall: word.recall,
        })))
    };
    reply.await.unwrap_or_else(Response::Held)
}

async fn respond(
    replica: &Replica,
    session: &Session,
    raft: &Raft,
    caller: &Member,
    request: Request,
    snapshot: &mut Vec<u8>,
) -> Result<Response, Box<dyn std::error::Error>> {
    let supported = |request: &VoteRequest<Types>| {
        session.gate.lock().supports(request.last_log_id.as_ref().map(position))
    };
    Ok(match request {
        Request::PreVote(_) if session.log.is_voting() => {
            return Err("an election is under way".into());
        }
        Request::PreVote(request) if supported(&request) => {
            Response::Vote(raft.pre_vote(request).await?)
        }
        Request::Vote(request) if supported(&request) => Response::Vote(raft.vote(request).await?),
        Request::TransferLeader(request) if session.gate.lock().is_caught_up() => {
            Response::TransferLeader(raft.handle_transfer_leader(request).await?)
        }
        Request::PreVote(_) | Request::Vote(_) | Request::TransferLeader(_) => {
            return Err("it is still catching up after a restart".into());
        }
        // Whoever holds the entry that lets it in must know which process has the name.
        Request::Rejoin(_) if membership::has_moved(raft, caller) => {
            membership::seat(replica, session, raft, caller.clone(), None).await;
            return Err("its new address comes first".into());
        }
        Request::Rejoin(_) => Response::Rejoined(position(
            &timeout(REJOIN_TIMEOUT, raft.write_blank()).await??.log_id,
        )),
        Request::SnapshotPiece(piece) => {
            snapshot.extend_from_slice(&piece);
            Response::PieceAccepted
        }
        Request::InstallSnapshot(vote) => {
            install(raft, vote, std::mem::take(snapshot).into()).await?
        }
        Request::ReadIndex(vote) => Response::ReadIndex(confirm_for(raft, caller.id(), vote).await),
        Request::Seat { applied_at } => Response::Standing(
            membership::seat(replica, session, raft, caller.clone(), applied_at).await,
        ),
        Request::Remove(name) => {
            Response::Removal(membership::remove(session, raft, &name, async { Ok(()) }).await)
        }
        Request::RollCall | Request::Supersede | Request::Append(_) => {
            unreachable!("`converse` handles these")
        }
    })
}

async fn install(raft: &Raft, vote: Vote, bytes: Bytes) -> io::Result<Response> {
    let received = bytes.clone();
    let check = move || Image::header(Path::new("the leader's snapshot"), &received);
    let Image { meta, .. } = spawn_blocking(check).await??;
    let snapshot = Snapshot { meta, snapshot: SnapshotData::Received(bytes) };
    let installed = raft.install_full_snapshot(vote, snapshot).await;
    installed.map(Response::Installed).map_err(io::Error::other)
}

/// Feeds Raft each batch as it arrives, and acknowledges each once it is on the disk.
async fn append_all(
    replica: &Replica,
    caller: &Member,
    raft: Raft,
    first: AppendEntriesRequest<Types>,
    connection: Connection,
) -> io::Result<()> {
    let id = caller.id();
    let (mut sender, receiver) = connection.split();
    let rest = stream::unfold(receiver, async |mut receiver: Receiver| {
        match receiver.recv::<Stamped<Request>>().await {
            Ok((_, Request::Append(batch))) => Some((batch, receiver)),
            _ => None,
        }
    });
    let mut results = pin!(raft.stream_append(stream::iter([first]).chain(rest)));
    while let Some(result) = results.next().await {
        replica.check_address(id, &caller.peer_address)?;
        sender.send(&Response::Append(result.map_err(io::Error::other)?.into())).await?;
    }
    Ok(())
}
