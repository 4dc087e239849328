//! The chores of a running replica: publishing what Raft knows, snapshots and disk space.

use std::{convert::Infallible, io, time::Duration};

use openraft::{ServerState, async_runtime::WatchReceiver};
use tokio::time::{Instant, sleep, timeout};

use crate::{
    Leader,
    peers::{self, Request, Response},
    raft_types::Raft,
    replica::Replica,
    session::Session,
};

const TICK: Duration = Duration::from_millis(100);
const FULL_DISK_PAUSE: Duration = Duration::from_millis(500);
/// The rest after a scrub, as a multiple of the time that it took. A script that changes secrets
/// without a pause then takes a twentieth of one thread.
const SCRUB_REST: u32 = 20;
const LONGEST_SCRUB_REST: Duration = Duration::from_secs(30);

/// Returns the storage failure that stopped it.
pub(crate) async fn run(replica: &Replica, session: &Session, raft: &Raft) -> io::Error {
    tokio::select! {
        error = follow_raft(replica, session, raft) => error,
        Err(error) = tend_disk(replica, session, raft) => error,
        Err(error) = scrub(session, raft) => error,
        never = step_aside_when_full(replica, session, raft) => match never {},
    }
}

async fn follow_raft(replica: &Replica, session: &Session, raft: &Raft) -> io::Error {
    let mut changes = raft.server_metrics();
    loop {
        let view = changes.borrow_and_update().clone();
        let membership = view.membership_config.membership();
        // Raft's first report, before it has read its log, is empty.
        if membership.nodes().next().is_some() {
            replica.set_membership(&view.membership_config);
            session.log.set_only_copy(membership.voter_ids().count() == 1);
            let others = membership.nodes().filter(|(id, _)| **id != view.id);
            let peers: Vec<_> = others.map(|(_, member)| member.clone()).collect();
            // A server that catches up may pass through a time when it was alone.
            if !peers.is_empty() || view.state == ServerState::Leader {
                replica.record.send_modify(|record| record.peers = peers);
            }
        }
        let is_me = view.state == ServerState::Leader;
        let leader = view.current_leader.filter(|&id| is_me == (id == view.id));
        replica.set_leader(leader.and_then(|id| {
            let member = if is_me { replica.me.clone() } else { replica.locate(id)? };
            Some(Leader { member, term: view.vote.leader_id.term, is_me })
        }));
        if changes.changed().await.is_err() {
            let stopped = raft.metrics().borrow_watched().running_state.clone();
            return stopped
                .err()
                .map_or_else(|| io::Error::other("Raft stopped"), io::Error::other);
        }
    }
}

async fn tend_disk(replica: &Replica, session: &Session, raft: &Raft) -> io::Result<Infallible> {
    let mut record = replica.record.subscribe();
    loop {
        session.measure_room();
        // The record holds nothing here that cannot wait for room.
        if session.check_room().is_ok() {
            session.save_record(replica).await?;
            if session.snapshots.is_due() {
                raft.trigger().snapshot().await.map_err(io::Error::other)?;
            }
        }
        let _ = timeout(TICK, record.changed()).await;
    }
}

/// Takes what the state has erased off the disk: out of the snapshot, and then out of the log.
async fn scrub(session: &Session, raft: &Raft) -> io::Result<Infallible> {
    let mut traces_from = session.log.traces_from().await?;
    loop {
        let (erased_at, began) = (session.snapshots.erased_at(), Instant::now());
        if erased_at >= traces_from.max(1) && session.check_room().is_ok() {
            compact(raft, erased_at).await?;
            // Raft tells of a purge before it has asked the log for it.
            while session.log.marks().held().start <= erased_at {
                sleep(TICK).await;
            }
            session.log.scrub().await?;
            traces_from = session.log.traces_from().await?;
        }
        sleep((began.elapsed() * SCRUB_REST).clamp(TICK, LONGEST_SCRUB_REST)).await;
    }
}

/// Moves the leadership from a full disk to a voter that has room.
async fn step_aside_when_full(replica: &Replica, session: &Session, raft: &Raft) -> Infallible {
    loop {
        sleep(FULL_DISK_PAUSE).await;
        if !raft.is_leader() || session.check_room().is_ok() {
            continue;
        }
        let others = raft.voter_ids().filter(|&id| id != replica.me.id());
        for voter in others.filter_map(|id| replica.locate(id)).collect::<Vec<_>>() {
            let response = peers::call(replica, &voter.peer_address, &Request::RollCall).await;
            if matches!(response, Ok(Response::Present(reply)) if reply.could_lead) {
                tracing::warn!("the disk is nearly full; asking {} to lead", voter.name);
                let _ = raft.trigger().transfer_leader(voter.id()).await;
                break;
            }
        }
    }
}

/// Snapshots the entries up to `index`, and drops them.
pub(crate) async fn compact(raft: &Raft, index: u64) -> io::Result<()> {
    let mut metrics = raft.metrics();
    loop {
        let (snapshot, purged) = {
            let now = metrics.borrow_and_update();
            (now.snapshot.map(|last| last.index), now.purged.map(|last| last.index))
        };
        let asked = if snapshot < Some(index) {
            raft.trigger().snapshot().await
        } else if purged < Some(index) {
            raft.trigger().purge_log(index).await
        } else {
            return Ok(());
        };
        asked.map_err(io::Error::other)?;
        sleep(TICK).await;
    }
}
