//! Linearizable reads. All that are waiting share one quorum check, made after they arrived.

use std::{sync::Arc, time::Duration};

use openraft::ReadPolicy;
use tailbound_gate::ServerId;
use tokio::{
    sync::{mpsc, oneshot},
    time::sleep,
};

use crate::{
    Hold, Refusal,
    peers::{Link, Request, Response},
    raft_types::{Raft, Vote},
    replica::Replica,
};

/// Further readers wait for a place, within their own time limit.
const QUEUE_LENGTH: usize = 16_384;
const RETRY_PAUSE: Duration = Duration::from_millis(20);

type Reader = oneshot::Sender<Result<u64, Refusal>>;

pub(crate) struct Reads(mpsc::Sender<Reader>);

pub(crate) struct ReadQueue(mpsc::Receiver<Reader>);

impl Reads {
    pub fn new() -> (Self, ReadQueue) {
        let (sender, receiver) = mpsc::channel(QUEUE_LENGTH);
        (Self(sender), ReadQueue(receiver))
    }

    /// An index at or above that of every write committed before the call. It waits for a quorum
    /// for as long as the caller does.
    pub async fn confirmed_index(&self) -> Result<u64, Refusal> {
        let (reader, index) = oneshot::channel();
        self.0.send(reader).await.map_err(|_| Hold::Stopped)?;
        index.await.map_err(|_| Hold::Stopped)?
    }
}

impl ReadQueue {
    pub async fn serve(mut self, replica: Arc<Replica>) {
        let mut readers = Vec::new();
        let mut link = None;
        let mut leader = replica.leader.subscribe();
        loop {
            if (readers.is_empty() || !self.0.is_empty())
                && self.0.recv_many(&mut readers, QUEUE_LENGTH).await == 0
            {
                return;
            }
            leader.mark_unchanged();
            // A leader that was paused or cut off does not answer, so do not wait past its successor.
            let confirmed = tokio::select! {
                index = confirm(&replica, &mut link) => index,
                _ = leader.changed() => continue,
            };
            let outcome = match (confirmed, replica.hold()) {
                (Some(index), _) => Ok(index),
                (None, Some(hold)) if hold.is_final() => Err(hold.into()),
                (None, _) => {
                    tokio::select! {
                        () = sleep(RETRY_PAUSE) => {}
                        _ = leader.changed() => {}
                    }
                    readers.retain(|reader| !reader.is_closed());
                    continue;
                }
            };
            for reader in readers.drain(..) {
                let _ = reader.send(outcome.clone());
            }
        }
    }
}

/// Asks the leader, over `link` if that is still open to it.
async fn confirm(replica: &Replica, link: &mut Option<Link>) -> Option<u64> {
    let (session, raft) = replica.running().ok()?;
    let leader = replica.leader.borrow().clone()?;
    if leader.is_me {
        return confirm_as_leader(&raft).await;
    }
    let id = leader.member.id();
    let mut open = match link.take().filter(|open| open.server() == id) {
        Some(open) => open,
        None => Link::to_member(replica, id).await.ok()?,
    };
    let response = open.call(replica, &Request::ReadIndex(session.log.marks().vote)).await.ok()?;
    *link = Some(open);
    match response {
        Response::ReadIndex(index) => index,
        _ => None,
    }
}

/// As [`confirm_as_leader`], for a follower that has just held `vote`. If that is this leader's,
/// it says as much as the answer to a heartbeat would, and two of three servers need no third.
pub(crate) async fn confirm_for(raft: &Raft, caller: ServerId, vote: Option<Vote>) -> Option<u64> {
    let pair = [*raft.node_id(), caller];
    let agreed = raft.with_raft_state(move |state| {
        let ours = state.vote_ref();
        let mut configs = state.membership_state.effective().get_joint_config().iter();
        let is_quorum = configs
            .all(|voters| 2 * voters.iter().filter(|id| pair.contains(id)).count() > voters.len());
        // Until an entry of its own term has committed, a leader's commit index may be behind.
        let committed = state.local_committed().filter(|last| last.leader_id == ours.leader_id)?;
        (state.server_state.is_leader() && vote == Some(*ours) && is_quorum)
            .then_some(committed.index)
    });
    match agreed.await.ok()? {
        Some(index) => Some(index),
        None => confirm_as_leader(raft).await,
    }
}

/// Hears from a quorum, rather than trusting a lease, which would depend on the clocks.
pub(crate) async fn confirm_as_leader(raft: &Raft) -> Option<u64> {
    let linearizer = raft.get_read_linearizer(ReadPolicy::ReadIndex).await.ok()?;
    Some(linearizer.read_log_id().index())
}
