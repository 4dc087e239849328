//! Drives the restart gate, which makes every decision: asks the other servers, and stores the pass.

use std::{
    collections::{BTreeMap, BTreeSet},
    convert::Infallible,
    future::pending,
    io,
    sync::Arc,
    time::Duration,
};

use futures::future::{join, join_all};
use openraft::storage::RaftLogStorage;
use tailbound_gate::{Answer, Ballot, Position, ServerId, Verdict};
use tokio::{
    task::JoinSet,
    time::{Instant, sleep, timeout},
};

use crate::{
    Hold, Member,
    history::FOUNDING,
    lineage,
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
/// A restored server would take the hosts over from a cluster that still calls its address. This
/// spans a call that was under way, and timing out, when it started.
const RESTORED_START_WAIT: Duration = Duration::from_secs(3);
/// Servers that start together are often this far apart, which is no cause for a warning.
const QUIET_WAIT: Duration = Duration::from_secs(2);
const NAMESAKE_PAUSE: Duration = Duration::from_secs(1);
const FENCING_PAUSE: Duration = Duration::from_secs(1);
/// Each request to rejoin adds an entry to the leader's log, so it waits out a slow commit. The
/// limit is only for a connection that has died unnoticed.
pub(crate) const REJOIN_TIMEOUT: Duration = Duration::from_secs(30);

/// One round of a roll call.
pub(crate) struct Round {
    /// This replica's cluster or, if it has none, the latest that answered.
    cluster: Option<ClusterId>,
    answers: BTreeMap<ServerId, Answer>,
    /// The peer addresses of those who gave them.
    answered: BTreeSet<String>,
    /// Those who answered from a later epoch.
    restored: Vec<Member>,
    /// Why the node at each of these addresses would not talk, as for its wire format.
    refusals: BTreeMap<String, String>,
    /// Whoever claimed to lead under the highest ballot.
    pub leader: Option<Member>,
}

impl Round {
    /// What is known of the `missing` members, if any of them is running after all.
    fn excuse(&self, replica: &Replica, missing: &BTreeSet<ServerId>) -> Option<Hold> {
        let restored = self.restored.iter().find(|member| missing.contains(&member.id()));
        let refusal =
            |id: &ServerId| self.refusals.get(&replica.locate(*id)?.peer_address).cloned();
        let replaced = restored.map(|member| Hold::Replaced(member.name.clone()));
        replaced.or_else(|| missing.iter().find_map(refusal).map(Hold::Rebuffed))
    }
}

/// Asks every other server that this one has heard of, and learns of more from their answers.
pub(crate) async fn call_roll(replica: &Replica) -> Round {
    let known = replica.acquaintances().into_iter().map(|member| member.peer_address);
    let addresses: BTreeSet<_> = known.chain(replica.seeds.borrow().addresses.clone()).collect();
    let calls = addresses.iter().map(|address| peers::call(replica, address, &Request::RollCall));
    let (mut present, mut refusals) = (Vec::new(), BTreeMap::new());
    for (address, response) in addresses.iter().zip(join_all(calls).await) {
        match response {
            Ok(Response::Present(reply)) if reply.member.name != replica.me.name => {
                present.push(reply)
            }
            // The other end's refusal, and not this machine's firewall.
            Err(error)
                if error.kind() == io::ErrorKind::PermissionDenied
                    && error.raw_os_error().is_none() =>
            {
                refusals.insert(address.clone(), error.to_string());
            }
            _ => {}
        }
    }
    if replica.cluster().is_none() {
        // A server that is alone names its history anew as it passes the gate.
        present.retain(|reply| reply.leads || reply.answer.roster.members.len() != 1);
    }
    // Of two histories in one epoch, the one with fewer members began on an old disk.
    let ranked = present.iter().filter_map(|reply| {
        reply.cluster.map(|cluster| (cluster.epoch, reply.answer.roster.members.len(), cluster))
    });
    let cluster = replica.cluster().or(ranked.max().map(|(.., cluster)| cluster));
    let (mut present, strangers): (Vec<_>, Vec<_>) =
        present.into_iter().partition(|reply| reply.cluster.is_none() || reply.cluster == cluster);
    let mut restored = Vec::new();
    for reply in strangers {
        lineage::compare(replica, &reply.member, reply.lineage.as_ref());
        let Some((ours, theirs)) = cluster.zip(reply.cluster) else { continue };
        if ours.epoch < theirs.epoch {
            restored.push(reply.member);
        } else if reply.leads && present.iter().all(|reply| !reply.leads) {
            lineage::follow(replica, &reply.member, theirs);
        }
    }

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
    let answered = present.iter().map(|reply| reply.member.peer_address.clone()).collect();
    let answers = present.into_iter().map(|reply| (reply.member.id(), reply.answer)).collect();
    Round { cluster, answers, answered, restored, refusals, leader }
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
    replica: &Arc<Replica>,
    session: &Session,
    founded: bool,
) -> io::Result<()> {
    let (started, me) = (Instant::now(), replica.me.id());
    let mut rejoining = Rejoining::default();
    let is_restored = replica.cluster().is_some_and(|cluster| cluster.epoch > FOUNDING.epoch);
    let is_first = is_restored && session.has_had_no_leader();
    let lone_wait = if is_first { RESTORED_START_WAIT } else { LONE_START_WAIT };
    let (pass, cluster) = loop {
        let may_be_alone = founded || started.elapsed() >= lone_wait;
        replica.namesake.send_replace(None);
        let (mut round, ()) = join(call_roll(replica), peers::check_own_address(replica)).await;
        let namesake = replica.namesake.borrow().clone();
        if let Some(address) = namesake {
            rejoining = Rejoining::default();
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
        if replica.record.borrow().end.is_some() || replica.halted.borrow().is_some() {
            return pending().await;
        }
        let longest = round.answers.values().filter_map(|answer| answer.last).max();
        let is_alone = session.is_alone_at(me, longest);
        let unheard =
            if is_alone && !founded { unheard(replica, session, &round) } else { Vec::new() };
        let names = |ids: BTreeSet<ServerId>| {
            let name =
                |id| replica.locate(id).map_or_else(|| format!("{id:x}"), |known| known.name);
            ids.into_iter().map(name).collect::<BTreeSet<_>>().into_iter().collect()
        };
        let hold = if !unheard.is_empty() {
            Hold::NotAlone(unheard)
        } else {
            match judge(replica, session, &mut round).await {
                Verdict::Passed(pass) if is_alone => {
                    break (pass, round.cluster.map(|old| ClusterId::begin(old.epoch)));
                }
                Verdict::Passed(pass) => break (pass, round.cluster),
                Verdict::AskAgain => continue,
                Verdict::Missing(ids) => {
                    round.excuse(replica, &ids).unwrap_or_else(|| Hold::WaitingFor(names(ids)))
                }
                Verdict::QuorumLost(ids) => Hold::QuorumLost(names(ids)),
                Verdict::NoCluster => Hold::NoCluster,
            }
        };
        rejoining.ask(replica, &round);
        if let Ok((entry, cluster)) = timeout(ROUND_PAUSE, rejoining.committed()).await {
            break (session.gate.lock().handle_rejoin(entry), Some(cluster));
        }
        if started.elapsed() >= QUIET_WAIT {
            replica.set_hold(Some(hold));
        }
    };

    replica.record.send_modify(|record| {
        record.cluster = cluster;
        record.applied_at = Some(record.applied_at.map_or(pass.floor, |at| at.min(pass.floor)));
    });
    if !session.is_alone_at(me, Some(pass.floor)) && replica.record.borrow().peers.is_empty() {
        replica.record.send_modify(|record| record.peers = replica.acquaintances());
    }
    session.save_record(replica).await?;
    if session.log.marks().vote.is_none_or(|vote| ballot(&vote.leader_id) < pass.vote) {
        session.log.clone().save_vote(&Vote::new(pass.vote.term, pass.vote.candidate)).await?;
    }
    Ok(())
}

/// The servers that did not answer, of those that this one's settings or record name though its log
/// does not. They count if it is a founder whom nobody has joined, or was following another when it
/// stopped. After a restore or a removal, such names are only left over.
fn unheard(replica: &Replica, session: &Session, round: &Round) -> Vec<String> {
    let (record, seeds) = (replica.record.borrow().clone(), replica.seeds.borrow().clone());
    let epoch = record.cluster.map(|cluster| cluster.epoch);
    let is_founder = (epoch, record.alone_at) == (Some(FOUNDING.epoch), Some(FOUNDING.index))
        && !record.served_despite_seeds;
    let leader = session.log.marks().vote.filter(|vote| vote.committed);
    if !is_founder && leader.is_none_or(|leader| leader.leader_id.node_id == replica.me.id()) {
        return Vec::new();
    }
    let recorded = record.peers.into_iter().map(|peer| peer.peer_address);
    let silent = recorded.chain(seeds.addresses).filter(|at| !round.answered.contains(at));
    silent.chain(seeds.unanswered).collect::<BTreeSet<_>>().into_iter().collect()
}

/// A request that the leader commit an entry without this replica. The roll call goes on beside it.
#[derive(Default)]
struct Rejoining {
    asked: Option<(ClusterId, Ballot)>,
    request: JoinSet<Option<(Position, ClusterId)>>,
}

impl Rejoining {
    /// Asks the round's leader, unless it is being asked already.
    fn ask(&mut self, replica: &Arc<Replica>, round: &Round) {
        let (Some(cluster), Some(leader)) = (round.cluster, round.leader.clone()) else { return };
        let asked = Some((cluster, round.answers[&leader.id()].vote));
        if std::mem::replace(&mut self.asked, asked) == asked && !self.request.is_empty() {
            return;
        }
        let replica = replica.clone();
        self.request = JoinSet::new();
        self.request.spawn(async move {
            let request = Request::Rejoin(cluster);
            match peers::call_within(&replica, &leader.peer_address, &request, REJOIN_TIMEOUT).await
            {
                Ok(Response::Rejoined(entry)) => Some((entry, cluster)),
                _ => None,
            }
        });
    }

    /// Never returns if the request fails.
    async fn committed(&mut self) -> (Position, ClusterId) {
        match self.request.join_next().await {
            Some(Ok(Some(committed))) => committed,
            _ => pending().await,
        }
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

/// Tells the servers that a restore was ordered to stop, until each has answered.
pub(crate) async fn fence_predecessors(replica: &Replica) -> Infallible {
    let tell = async |old: &Member| {
        let response = peers::call(replica, &old.peer_address, &Request::Supersede).await;
        if let Ok(Response::Superseded(others)) = response {
            replica.record.send_modify(|record| record.predecessors.retain(|other| other != old));
            lineage::add_predecessors(replica, others);
        }
    };
    loop {
        let predecessors = replica.record.borrow().predecessors.clone();
        join_all(predecessors.iter().map(tell)).await;
        sleep(FENCING_PAUSE).await;
    }
}
