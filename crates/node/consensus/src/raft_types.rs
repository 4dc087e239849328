//! The openraft types in use, and their translation for the gate. None is public.

use std::{any::Any, fmt};

use bytes::Bytes;
use openraft::{
    EntryPayload, RaftState,
    errors::{ClientWriteError, RaftError},
    impls::leader_id_adv::LeaderId,
    type_config::alias,
};
use serde::{Deserialize, Serialize};
use tailbound_gate::{Ballot, Position, Roster};

use crate::{Member, ProposeError, Refusal, machine::Machine};

openraft::declare_raft_types!(
    pub(crate) Types: D = Command, R = Output, Node = Member
);

pub(crate) type Raft = openraft::Raft<Types, Machine>;
pub(crate) type Entry = alias::EntryOf<Types>;
pub(crate) type LogId = alias::LogIdOf<Types>;
pub(crate) type Vote = alias::VoteOf<Types>;
pub(crate) type Membership = openraft::Membership<u64, Member>;
pub(crate) type StoredMembership = alias::StoredMembershipOf<Types>;
pub(crate) type SnapshotMeta = alias::SnapshotMetaOf<Types>;

/// Leads every command, and is its format.
pub(crate) const COMMAND_MARK: u8 = crate::disk::FORMAT as u8;

/// A command, encoded once by its proposer, so that storing and sending it only copies bytes.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Command(pub Bytes);

impl fmt::Debug for Command {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} bytes", self.0.len())
    }
}

impl fmt::Display for Command {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Debug::fmt(self, f)
    }
}

/// The state machine's output. openraft asks for serde here, but it never leaves the process.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Output {
    #[serde(skip)]
    pub value: Option<Box<dyn Any + Send + Sync>>,
}

/// Roughly the memory and disk that an entry takes.
pub(crate) fn entry_bytes(entry: &Entry) -> usize {
    let payload = match &entry.payload {
        EntryPayload::Normal(command) => command.0.len(),
        _ => 0,
    };
    size_of::<Entry>() + payload
}

pub(crate) fn ballot(leader: &LeaderId<u64, u64>) -> Ballot {
    Ballot { term: leader.term, candidate: leader.node_id }
}

pub(crate) fn position(log_id: &LogId) -> Position {
    Position { ballot: ballot(&log_id.leader_id), index: log_id.index }
}

pub(crate) fn roster(state: &RaftState<Types>) -> Roster {
    let (latest, committed) =
        (state.membership_state.effective(), state.membership_state.committed());
    Roster {
        voters: latest.get_joint_config().clone(),
        members: latest.nodes().chain(committed.nodes()).map(|(&id, _)| id).collect(),
    }
}

/// Sorts a single write's failure into refused and unknown. Only one of openraft's errors promises
/// that the entry was never appended.
pub(crate) fn write_outcome<T>(
    result: Result<T, RaftError<Types, ClientWriteError<Types>>>,
) -> Result<T, ProposeError> {
    result.map_err(|error| match error {
        RaftError::APIError(ClientWriteError::ForwardToLeader(_)) => Refusal::NotLeader.into(),
        _ => ProposeError::Unknown,
    })
}
