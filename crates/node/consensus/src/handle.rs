//! The interface that a server uses.

use std::{
    fs::File,
    net::SocketAddr,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use futures::{Stream, StreamExt, stream::FuturesUnordered};
use openraft::{
    errors::RaftError,
    impls::{ProgressResponder, leader_id_adv::LeaderId},
};
use tailbound_transport::{Identity, MAX_FRAME_BYTES};
use tokio::{
    sync::{Semaphore, watch},
    task::spawn_blocking,
    time::timeout,
};

use crate::{
    Applied, BackupError, Committed, Hold, Leader, Member, ProposeError, Refusal, Seat, Seeds,
    StartError, StateMachine, Status, history,
    lifecycle::{self, Running},
    machine, membership,
    peers::{self, Request, Response},
    raft_types::{COMMAND_MARK, Command, write_outcome},
    reads::Reads,
    replica::Replica,
};

/// Spans several elections, and leaves the API time to refuse within its five seconds.
const READ_TIMEOUT: Duration = Duration::from_secs(3);
const COMMIT_TIMEOUT: Duration = Duration::from_secs(5);
/// A leader that is asked to remove itself hands over, and its successor must be asked.
const REMOVAL_ATTEMPTS: usize = 3;
const MAX_PENDING_WRITES: usize = 4096;
/// Leaves room in a frame for the rest of a batch.
const MAX_COMMAND_BYTES: usize = MAX_FRAME_BYTES / 2;

/// How to run a replica.
#[derive(Clone)]
pub struct Config {
    /// A folder for this crate alone.
    pub dir: PathBuf,
    /// This server. Its name must be the one in `identity`.
    pub me: Member,
    /// Where to listen for other servers.
    pub listen: SocketAddr,
    /// This server's certificate.
    pub identity: Identity,
    /// Where to look for other servers, besides the addresses in the log.
    pub seeds: watch::Receiver<Seeds>,
    /// Starts a new cluster of one, if `dir` has never been part of a cluster.
    pub init: bool,
}

/// One replica of `S`. Clones are cheap, and the replica stops when the last is dropped.
pub struct Consensus<S>(Arc<Shared<S>>);

struct Shared<S> {
    replica: Arc<Replica>,
    applied: watch::Receiver<Applied<S>>,
    reads: Reads,
    pending_writes: Semaphore,
    running: Running,
}

impl<S> Clone for Consensus<S> {
    fn clone(&self) -> Self {
        Self(self.0.clone())
    }
}

impl<S: StateMachine> Consensus<S> {
    /// Loads the data folder and returns. Passing the restart gate and joining the cluster go on
    /// in the background, and requests are refused meanwhile.
    pub async fn start(config: Config) -> Result<Self, StartError> {
        let (empty, applied) = machine::watched::<S>();
        let replica = Arc::new(Replica::new(&config));
        let (reads, read_queue) = Reads::new();
        let running = lifecycle::spawn::<S>(config, replica.clone(), empty, read_queue).await?;
        let pending_writes = Semaphore::new(MAX_PENDING_WRITES);
        Ok(Self(Arc::new(Shared { replica, applied, reads, pending_writes, running })))
    }

    /// As [`Self::propose_in`] the present term, but gives up on a slow commit, which may still
    /// follow. So it suits only a command that does not depend on the state.
    pub async fn propose(
        &self,
        command: &S::Command,
    ) -> Result<Committed<S::Output>, ProposeError> {
        let term = self.0.replica.leader.borrow().as_ref().map_or(0, |leader| leader.term);
        let outcome = timeout(COMMIT_TIMEOUT, self.propose_in(term, command)).await;
        outcome.unwrap_or(Err(ProposeError::Unknown))
    }

    /// Replicates `command` and applies it, if this replica still leads in `term`. It waits for as
    /// long as that lasts, so after [`ProposeError::Unknown`] the term takes no further command.
    /// Dropping the future leaves the outcome unknown.
    pub async fn propose_in(
        &self,
        term: u64,
        command: &S::Command,
    ) -> Result<Committed<S::Output>, ProposeError> {
        let encoded = tailbound_codec::append(command, vec![COMMAND_MARK]);
        if encoded.len() > MAX_COMMAND_BYTES {
            let (size, most) = (encoded.len() >> 20, MAX_COMMAND_BYTES >> 20);
            let reason = format!("the write takes {size} MiB, and the limit is {most} MiB");
            return Err(Refusal::Invalid(reason).into());
        }
        let _permit = self.0.pending_writes.try_acquire().map_err(|_| Refusal::Overloaded)?;
        let (session, raft) = self.0.replica.running().map_err(Refusal::Held)?;
        let leads =
            |now: &Option<Leader>| now.as_ref().is_some_and(|it| it.is_me && it.term == term);
        let mut leaders = self.leader();
        if !leads(&leaders.borrow()) {
            return Err(Refusal::NotLeader.into());
        }
        session.check_room()?;
        // A copy has no spare capacity, which the log's cache would hold without counting it.
        let command = Command(Bytes::copy_from_slice(&encoded));
        let (responder, outcome) = ProgressResponder::complete_only();
        let write = async {
            let me = LeaderId { term, node_id: self.0.replica.me.id() };
            let sent = raft.write(command).with_leader(me).responder(responder).await;
            sent.map_err(|_| ProposeError::Unknown)?;
            let outcome = outcome.await.map_err(|_| ProposeError::Unknown)?;
            write_outcome(outcome.map_err(RaftError::APIError))
        };
        let response = tokio::select! {
            biased;
            response = write => response?,
            _ = leaders.wait_for(|now| !leads(now)) => return Err(ProposeError::Unknown),
        };
        let output = response.data.value.and_then(|output| output.downcast().ok());
        let output = *output.expect("a command's output has the state machine's type");
        Ok(Committed { index: response.log_id.index, output })
    }

    /// Confirms that a leader has a quorum now, and returns a state that includes every write
    /// committed before the call. It works on any replica, and waits through an election.
    pub async fn read(&self) -> Result<Applied<S>, Refusal> {
        let read = async {
            let index = self.0.reads.confirmed_index().await?;
            let mut applied = self.applied();
            let state = applied.wait_for(|applied| applied.version.index >= index).await;
            Ok(state.map_err(|_| Hold::Stopped)?.clone())
        };
        self.in_time(read).await
    }

    /// Confirms that a leader has a quorum now, as [`Self::read`] does, without waiting for this
    /// replica to catch up with it.
    pub async fn confirm_quorum(&self) -> Result<(), Refusal> {
        self.in_time(self.0.reads.confirmed_index()).await.map(drop)
    }

    async fn in_time<T>(
        &self,
        read: impl Future<Output = Result<T, Refusal>>,
    ) -> Result<T, Refusal> {
        let refusal = || self.0.replica.hold().map_or(Refusal::NoQuorum, Refusal::Held);
        timeout(READ_TIMEOUT, read).await.unwrap_or_else(|_| Err(refusal()))
    }

    /// This replica's own state, which is committed but may be old. It is there with no quorum.
    pub fn applied(&self) -> watch::Receiver<Applied<S>> {
        self.0.applied.clone()
    }

    /// The leader, as far as this replica knows.
    pub fn leader(&self) -> watch::Receiver<Option<Leader>> {
        self.0.replica.leader.subscribe()
    }

    /// The members in this replica's log, by name. They are no older than any state that it has shown.
    pub fn members(&self) -> Vec<Seat> {
        self.0.replica.seats()
    }

    /// The names of the voters. While the membership changes there are two sets, and a write needs a majority of each.
    pub fn voter_sets(&self) -> Vec<Vec<String>> {
        let stored = self.0.replica.latest_membership();
        let name = |id| Some(stored.get_node(id)?.name.clone());
        let sets = stored.membership().get_joint_config().iter();
        sets.map(|set| set.iter().filter_map(name).collect()).collect()
    }

    /// The servers that have lost their seats to a removal, and when that was ordered.
    pub fn departed(&self) -> Vec<(crate::Member, tailbound_model::Version)> {
        let Ok((session, _)) = self.0.replica.running() else { return Vec::new() };
        let epoch = self.0.applied.borrow().version.epoch;
        let seating = session.seating.borrow();
        let gone =
            seating.departures.iter().filter(|(id, _)| seating.membership.get_node(id).is_none());
        gone.map(|(_, (member, index))| {
            (member.clone(), tailbound_model::Version { epoch, index: *index })
        })
        .collect()
    }

    /// This replica's view of itself.
    pub fn status(&self) -> Status {
        let replica = &self.0.replica;
        let version = self.0.applied.borrow().version;
        Status {
            hold: replica.hold(),
            is_leader: replica.leader.borrow().as_ref().is_some_and(|leader| leader.is_me),
            epoch: version.epoch,
            last: replica.log_end(),
            applied_index: version.index,
            elections: replica.elections(),
            ..replica.session().map(|session| session.status()).unwrap_or_default()
        }
    }

    /// The latest cluster version that a member has, if it answers.
    pub async fn version_of(&self, seat: &Seat) -> Option<u32> {
        match peers::call(&self.0.replica, &seat.member.peer_address, &Request::RollCall).await {
            Ok(Response::Present(it)) if it.member.name == seat.member.name => Some(it.version),
            _ => None,
        }
    }

    /// The latest cluster version that every member has, if all of them answer.
    pub async fn common_version(&self) -> Option<u32> {
        let members = self.members();
        let others = members.iter().filter(|it| it.member.name != self.0.replica.me.name);
        let versions = futures::future::join_all(others.map(|it| self.version_of(it))).await;
        versions.into_iter().chain([Some(tailbound_model::cluster_version::LATEST)]).min()?
    }

    /// Sets what this replica tells the other members of its history.
    pub fn give_word(&self, word: Word) {
        *self.0.replica.word.lock() = word;
    }

    /// Each other member's word as it comes, and whether that member votes. There is none until this
    /// replica is past its gate.
    pub fn words(&self) -> impl Stream<Item = (Word, bool)> {
        let replica = &self.0.replica;
        let ask = |seat: Seat| async move {
            match peers::call(replica, &seat.member.peer_address, &Request::RollCall).await {
                Ok(Response::Present(it))
                    if it.cluster == replica.cluster() && it.member.name == seat.member.name =>
                {
                    let word = Word { is_trusted: it.is_trusted, recall: it.recall };
                    Some((word, seat.voter))
                }
                _ => None,
            }
        };
        let others = self.members().into_iter().filter(|it| it.member.name != replica.me.name);
        let others = others.filter(|_| replica.running().is_ok());
        FuturesUnordered::from_iter(others.map(ask)).filter_map(std::future::ready)
    }

    /// Removes a server from the cluster. It works on any replica.
    pub async fn remove(&self, name: &str) -> Result<(), ProposeError> {
        let mut outcome = Ok(());
        for _ in 0..REMOVAL_ATTEMPTS {
            self.read().await?;
            outcome = membership::ask_to_remove(&self.0.replica, name).await;
            if outcome != Err(Refusal::NotLeader.into()) {
                break;
            }
        }
        outcome
    }

    /// The same on the leader alone. It awaits `consent` once nothing else holds the removal up.
    pub async fn remove_with<E: From<ProposeError> + From<Refusal>>(
        &self,
        name: &str,
        consent: impl Future<Output = Result<(), E>>,
    ) -> Result<(), E> {
        let (session, raft) = self.0.replica.running().map_err(Refusal::Held)?;
        membership::remove(&session, &raft, name, consent).await
    }

    /// Finishes a removal once that server can no longer call this one, which must lead. A server that
    /// started empty during its removal applied after it, and may even have got its seat back.
    pub async fn keep_out(&self, name: &str) -> Result<(), ProposeError> {
        let (session, raft) = self.0.replica.running().map_err(Refusal::Held)?;
        let has_seat = membership::turn_away(&session, &raft, name).await?;
        if has_seat { self.remove(name).await } else { Ok(()) }
    }

    /// Writes a backup, for [`crate::restore`], that includes every write committed before the call.
    /// It is a file in `folder` with no name, so nothing of it outlives its reader, even in a crash.
    pub async fn backup(&self, folder: &Path) -> Result<File, BackupError> {
        let Applied { version, state } = self.read().await?;
        let members = self.members().into_iter().map(|seat| seat.member).collect();
        let (image, folder) = (history::image(version, members, state), folder.to_owned());
        let saved = spawn_blocking(move || image.save_unnamed(&folder)).await;
        Ok(saved.map_err(|_| Refusal::Held(Hold::Stopped))??)
    }

    /// Takes a snapshot now, and drops the log that it covers. This also happens unasked.
    pub async fn compact(&self) -> Result<(), Refusal> {
        let (_, raft) = self.0.replica.running()?;
        let index = self.0.applied.borrow().version.index;
        crate::upkeep::compact(&raft, index).await.map_err(|_| Hold::Stopped.into())
    }

    /// Passes the leadership to another voter, if it leads and one is in touch.
    pub async fn hand_over(&self) {
        if let Ok((_, raft)) = self.0.replica.running() {
            membership::hand_over(&raft).await;
        }
    }

    /// Hands over the leadership, if it can, then stops and releases the port and the folder.
    pub async fn shutdown(&self) {
        self.hand_over().await;
        self.0.running.stop().await;
    }
}

/// What a member knows of its own history.
#[derive(Clone, Copy, Debug, Default)]
pub struct Word {
    /// It is the cluster's.
    pub is_trusted: bool,
    /// How it compares with what the member's machine remembers.
    pub recall: tailbound_gate::Recall,
}
