//! What servers say to each other.

use bytes::Bytes;
use openraft::raft::{
    AppendEntriesRequest, AppendError, AppendResult, ConflictHint, SnapshotResponse,
    TransferLeaderRequest, TransferLeaderResponse, VoteRequest, VoteResponse,
};
use serde::{Deserialize, Serialize};
use tailbound_gate::{Answer, Position};

use crate::{
    Hold, Member, ProposeError,
    lineage::Lineage,
    member::ClusterId,
    membership::Standing,
    raft_types::{LogId, Types, Vote},
};

/// A request and its sender's cluster.
pub(super) type Stamped<T> = (Option<ClusterId>, T);

#[derive(Serialize, Deserialize)]
pub(crate) enum Request {
    RollCall,
    /// Names the cluster, which an empty replica has not yet adopted.
    Rejoin(ClusterId),
    /// From here on, the connection carries only these, pipelined.
    Append(AppendEntriesRequest<Types>),
    PreVote(VoteRequest<Types>),
    Vote(VoteRequest<Types>),
    TransferLeader(TransferLeaderRequest<Types>),
    /// The next piece of a snapshot file.
    SnapshotPiece(Bytes),
    /// Installs the pieces sent so far.
    InstallSnapshot(Vote),
    /// Carries the caller's vote, as read after its readers arrived.
    ReadIndex(Option<Vote>),
    Seat {
        /// Where the log ended when the caller applied. `None` once it has had a seat.
        applied_at: Option<Position>,
    },
    Remove(String),
    /// An operator's order that a server of an earlier epoch stop for good.
    Supersede,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Response {
    Present(Box<Present>),
    Rejoined(Position),
    Append(Appended),
    Vote(VoteResponse<Types>),
    TransferLeader(TransferLeaderResponse<Types>),
    PieceAccepted,
    Installed(SnapshotResponse<Types>),
    ReadIndex(Option<u64>),
    Standing(Standing),
    Removal(Result<(), ProposeError>),
    /// It is not, or no longer, of an earlier epoch. With the members that it had, the first time.
    Superseded(Vec<Member>),
    Held(Hold),
    Declined(String),
    /// The caller's name belongs to the process at this address.
    NameInUse(String),
    /// The caller must take no further part until it is restarted.
    StandAside(Hold),
}

/// A server's answer to a roll call.
#[derive(Serialize, Deserialize)]
pub(crate) struct Present {
    pub member: Member,
    pub cluster: Option<ClusterId>,
    pub lineage: Option<Lineage>,
    pub answer: Answer,
    pub acquaintances: Vec<Member>,
    pub leads: bool,
    /// Whether it has caught up, and has room on its disk.
    pub could_lead: bool,
    /// The latest cluster version that its program has.
    pub version: u32,
    /// Whether its relays and hosts have borne its history out.
    pub is_trusted: bool,
    pub recall: tailbound_gate::Recall,
}

/// [`AppendResult`], which has no serde of its own.
#[derive(Serialize, Deserialize)]
pub(crate) enum Appended {
    Upto(Option<LogId>),
    Conflict { at: LogId, hint: Option<Vec<LogId>> },
    HigherVote(Vote),
}

impl From<AppendResult<Types>> for Appended {
    fn from(result: AppendResult<Types>) -> Self {
        match result {
            Ok(last) => Self::Upto(last),
            Err(AppendError::Conflict { log_id, hint }) => {
                Self::Conflict { at: log_id, hint: hint.map(|hint| hint.log_ids) }
            }
            Err(AppendError::HigherVote(vote)) => Self::HigherVote(vote),
        }
    }
}

impl From<Appended> for AppendResult<Types> {
    fn from(appended: Appended) -> Self {
        match appended {
            Appended::Upto(last) => Ok(last),
            Appended::Conflict { at, hint } => {
                Err(AppendError::Conflict { log_id: at, hint: hint.map(ConflictHint::new) })
            }
            Appended::HigherVote(vote) => Err(AppendError::HigherVote(vote)),
        }
    }
}

impl Response {
    pub fn accepted(self) -> std::io::Result<()> {
        if matches!(self, Self::PieceAccepted) { Ok(()) } else { Err(self.unexpected()) }
    }

    /// The error for a caller that expected something else.
    pub fn unexpected(self) -> std::io::Error {
        std::io::Error::other(match self {
            Self::Held(hold) | Self::StandAside(hold) => hold.to_string(),
            Self::Declined(reason) => reason,
            Self::NameInUse(address) => Hold::NameInUse(address).to_string(),
            _ => "the response does not match the request".into(),
        })
    }
}
