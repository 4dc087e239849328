//! A replica's view of itself, for metrics and operators.

use serde::Serialize;

use crate::Hold;

/// What one replica knows, without asking the others.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Status {
    /// Why it is standing aside, if it is.
    pub hold: Option<Hold>,
    /// Whether it believes that it leads.
    pub is_leader: bool,
    /// The cluster's epoch.
    pub epoch: u64,
    /// The latest Raft term that it has seen.
    pub term: u64,
    /// The end of its log.
    pub last_index: u64,
    /// The last entry that it has applied.
    pub applied_index: u64,
    /// The size of its snapshot.
    pub snapshot_bytes: u64,
    /// The room left on its disk.
    pub free_bytes: u64,
    /// How many leaderships it has seen since it started.
    pub elections: u64,
}
