//! Linearizable reads. All that are waiting share one quorum check, made after they arrived.

use std::{sync::Arc, time::Duration};

use openraft::ReadPolicy;
use tokio::{
    sync::{mpsc, oneshot},
    time::sleep,
};

use crate::{
    Hold, Refusal,
    peers::{Link, Request, Response},
    raft_types::Raft,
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
                (None, Some(hold @ (Hold::Removed | Hold::Superseded))) => Err(hold.into()),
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
    let (_, raft) = replica.running().ok()?;
    let leader = replica.leader.borrow().clone()?;
    if leader.is_me {
        return confirm_as_leader(&raft).await;
    }
    let id = leader.member.id();
    let mut open = match link.take().filter(|open| open.server() == id) {
        Some(open) => open,
        None => Link::to_member(replica, id).await.ok()?,
    };
    let response = open.call(replica, &Request::ReadIndex).await.ok()?;
    *link = Some(open);
    match response {
        Response::ReadIndex(index) => index,
        _ => None,
    }
}

/// Hears from a quorum, rather than trusting a lease, which would depend on the clocks.
pub(crate) async fn confirm_as_leader(raft: &Raft) -> Option<u64> {
    let linearizer = raft.get_read_linearizer(ReadPolicy::ReadIndex).await.ok()?;
    Some(linearizer.read_log_id().index())
}
