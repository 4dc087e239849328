//! Drives the restart gate, which makes every decision: asks the other servers, and stores the pass.

use std::{
    collections::{BTreeMap, BTreeSet},
    convert::Infallible,
    future::pending,
    io,
    time::Duration,
};

use futures::future::{join, join_all};
use openraft::storage::RaftLogStorage;
use tailbound_gate::{Answer, Pass, ServerId, Verdict};
use tokio::time::{Instant, sleep};

use crate::{
    Hold, Member,
    member::ClusterId,
    peers::{self, Request, Response},
    raft_types::{Raft, Vote, ballot, position},
    replica::Replica,
    session::Session,
};

const ROUND_PAUSE: Duration = Duration::from_millis(100);
/// A disk that names no other member may date from before the others joined. Their leader calls
/// several times within this, and a caller is asked in the next round.
const LONE_START_WAIT: Duration = Duration::from_secs(1);
/// Servers that start together are often this far apart, which is no cause for a warning.
const QUIET_WAIT: Duration = Duration::from_secs(2);
const NAMESAKE_PAUSE: Duration = Duration::from_secs(1);
const FENCING_PAUSE: Duration = Duration::from_secs(1);

/// One round of a roll call.
pub(crate) struct Round {
    /// This replica's cluster or, if it has none, the latest that answered.
    cluster: Option<ClusterId>,
    answers: BTreeMap<ServerId, Answer>,
    /// Whoever claimed to lead under the highest ballot.
    pub leader: Option<Member>,
}

/// Asks every other server that this one has heard of, and learns of more from their answers.
pub(crate) async fn call_roll(replica: &Replica) -> Round {
    let known = replica.acquaintances().into_iter().map(|member| member.peer_address);
    let addresses: BTreeSet<_> = known.chain(replica.seeds.iter().cloned()).collect();
    let calls = addresses.iter().map(|address| peers::call(replica, address, &Request::RollCall));
    let mut present = Vec::new();
    for response in join_all(calls).await {
        match response {
            Ok(Response::Present(reply)) if reply.member.name != replica.me.name => {
                present.push(reply)
            }
            _ => {}
        }
    }
    let cluster = replica.cluster().or(present.iter().filter_map(|reply| reply.cluster).max());
    present.retain(|reply| reply.cluster.is_none() || reply.cluster == cluster);

    // The longest log has the last word on addresses, except that a server knows its own.
    present.sort_by_key(|reply| reply.answer.last);
    let hearsay = present.last().into_iter().flat_map(|reply| &reply.acquaintances);
    // Once this one runs, a name moves only by the log or by the rules for callers.
    let gated = replica.running().is_err();
    for member in hearsay.chain(present.iter().map(|reply| &reply.member)) {
        if gated || replica.locate(member.id()).is_none() {
            replica.learn(member.clone());
        }
    }
    let leader = present.iter().filter(|reply| reply.leads).max_by_key(|reply| reply.answer.vote);
    let leader = leader.map(|reply| reply.member.clone());
    let answers = present.into_iter().map(|reply| (reply.member.id(), reply.answer)).collect();
    Round { cluster, answers, leader }
}

/// Puts one round to the gate, with this replica's own answer added.
async fn judge(replica: &Replica, session: &Session, round: &mut Round) -> Verdict {
    if let Ok(own) = session.answer().await {
        round.answers.insert(replica.me.id(), own);
    }
    session.gate.lock().handle_roll_call(&round.answers)
}

/// Returns when the gate is open and its ballot is on the disk.
pub(crate) async fn pass_gate(
    replica: &Replica,
    session: &Session,
    founded: bool,
) -> io::Result<()> {
    let started = Instant::now();
    let (pass, cluster) = loop {
        let may_be_alone = founded || started.elapsed() >= LONE_START_WAIT;
        replica.namesake.send_replace(None);
        let (mut round, ()) = join(call_roll(replica), peers::check_own_address(replica)).await;
        let namesake = replica.namesake.borrow().clone();
        if let Some(address) = namesake {
            replica.set_hold(Some(Hold::NameInUse(address)));
            sleep(NAMESAKE_PAUSE).await;
            continue;
        }
        if matches!(replica.hold(), Some(Hold::NameInUse(_))) {
            replica.set_hold(Some(Hold::Starting));
        }
        let has_company = round.answers.values().any(|answer| answer.last.is_some());
        if !has_company && !may_be_alone {
            sleep(ROUND_PAUSE).await;
            continue;
        }
        let names = |ids: BTreeSet<ServerId>| {
            let name =
                |id| replica.locate(id).map_or_else(|| format!("{id:x}"), |known| known.name);
            ids.into_iter().map(name).collect::<BTreeSet<_>>().into_iter().collect()
        };
        let hold = match judge(replica, session, &mut round).await {
            Verdict::Passed(pass) => break (pass, round.cluster),
            Verdict::AskAgain => continue,
            Verdict::Missing(ids) => Hold::WaitingFor(names(ids)),
            Verdict::QuorumLost(ids) => Hold::QuorumLost(names(ids)),
            Verdict::NoCluster => Hold::NoCluster,
        };
        if let Some(pass) = rejoin(replica, session, &round).await {
            break (pass, round.cluster);
        }
        if started.elapsed() >= QUIET_WAIT {
            replica.set_hold(Some(hold));
        }
        sleep(ROUND_PAUSE).await;
    };

    replica.record.send_modify(|record| record.cluster = cluster);
    session.save_record(replica).await?;
    if session.log.marks().vote.is_none_or(|vote| ballot(&vote.leader_id) < pass.vote) {
        session.log.clone().save_vote(&Vote::new(pass.vote.term, pass.vote.candidate)).await?;
    }
    Ok(())
}

/// Asks the leader, if there is one, to commit an entry without this replica.
async fn rejoin(replica: &Replica, session: &Session, round: &Round) -> Option<Pass> {
    let request = Request::Rejoin(round.cluster?);
    match peers::call(replica, &round.leader.as_ref()?.peer_address, &request).await {
        Ok(Response::Rejoined(entry)) => Some(session.gate.lock().handle_rejoin(entry)),
        _ => None,
    }
}

/// Lets the replica stand for election once its log has reached the gate's floor.
pub(crate) async fn catch_up(replica: &Replica, session: &Session, raft: &Raft) -> Infallible {
    let reach_floor = async {
        loop {
            session.gate.lock().handle_log(session.log.marks().last.as_ref().map(position));
            if session.gate.lock().is_caught_up() {
                return;
            }
            sleep(ROUND_PAUSE / 10).await;
        }
    };
    let renew_floor = async {
        loop {
            sleep(ROUND_PAUSE * 5).await;
            judge(replica, session, &mut call_roll(replica).await).await;
        }
    };
    tokio::select! {
        () = reach_floor => {}
        () = renew_floor => {}
    }
    raft.runtime_config().elect(true);
    if raft.voter_ids().eq([replica.me.id()]) {
        // Nobody else could win, so there is no need to wait out the election timer.
        let _ = raft.trigger().elect(false).await;
    }
    pending().await
}

/// Calls the servers of the cluster that a restore replaced until each has answered. The call
/// carries the new epoch, which stops them.
pub(crate) async fn fence_predecessors(replica: &Replica) -> Infallible {
    loop {
        let predecessors = replica.record.borrow().predecessors.clone();
        if predecessors.is_empty() {
            return pending().await;
        }
        let tell = async |old: &Member| {
            let response = peers::call(replica, &old.peer_address, &Request::RollCall).await;
            if matches!(response, Ok(Response::Present(_) | Response::Held(Hold::Superseded))) {
                replica
                    .record
                    .send_modify(|record| record.predecessors.retain(|other| other != old));
            }
        };
        join_all(predecessors.iter().map(tell)).await;
        sleep(FENCING_PAUSE).await;
    }
}
