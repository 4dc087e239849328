//! The removals that the log has committed.
//!
//! The membership cannot tell a server that was removed from one that has yet to be added, or that was
//! dropped for its silence. So a removal is an entry of its own, which voids every earlier application.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tailbound_gate::{Position, ServerId};

use crate::{Member, raft_types::Command};

/// Leads a removal. No format of the state machine's commands has this number.
const MARK: u8 = 0;

/// Where in the log each server was last removed.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Removals(BTreeMap<ServerId, Position>);

/// The members that removals have named, each with that entry's index.
pub(crate) type Departures = BTreeMap<ServerId, (Member, u64)>;

impl Removals {
    pub fn note(&mut self, server: ServerId, at: Position) {
        self.0.insert(server, at);
    }

    /// Whether `server` has been removed since it applied.
    pub fn voids(&self, server: ServerId, applied_at: Position) -> bool {
        self.0.get(&server).is_some_and(|&removed_at| removed_at > applied_at)
    }
}

/// The entry that removes `server`.
pub(crate) fn command(server: ServerId) -> Command {
    Command([MARK].into_iter().chain(server.to_be_bytes()).collect())
}

/// The server that this entry removes, if it is a removal.
pub(crate) fn removed_by(command: &Command) -> Option<ServerId> {
    command.0.strip_prefix(&[MARK])?.try_into().ok().map(ServerId::from_be_bytes)
}
