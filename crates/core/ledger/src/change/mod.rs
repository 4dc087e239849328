//! What the log holds.

mod batch;
mod hosts;
mod jobs;
mod rollouts;
mod volumes;

use std::sync::Arc;

pub use batch::BatchChange;
pub use hosts::HostChange;
pub use jobs::{Cause, Declaration, Foreseen, Grant, JobChange};
pub use rollouts::RolloutChange;
use serde::{Deserialize, Serialize};
use tailbound_model::{JobId, TaskId};
pub use volumes::VolumeChange;

use crate::{
    AccessChange, HostId, Ledger, Receipt, RequestKey, Stamp, TeamChange, outcome::Rejection,
};

/// One log entry. Its commands succeed or fail one by one, but after a conflict only
/// those that rest on no plan are applied. An empty entry only advances the clock.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Entry {
    /// When it was drafted.
    pub stamp: Stamp,
    /// Applied in order.
    pub commands: Vec<Command>,
    /// How much older the last entry is that its leader had seen commit. A leader that has lost its
    /// quorum goes on drafting, so an outage may have begun this long before `stamp`.
    #[serde(default)]
    pub blind: std::time::Duration,
}

/// Changes that are applied all together or not at all.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Command {
    /// Makes a repeat return the first outcome.
    pub key: Option<RequestKey>,
    /// The name of the API token that asked for it.
    pub by: Option<Arc<str>>,
    /// Applied in order.
    pub changes: Vec<Change>,
}

impl Command {
    /// Whether all that it does is to refuse a client's request.
    pub fn is_refusal(&self) -> bool {
        use JobChange::{Refuse, RefuseQuota, RefuseRoom};
        matches!(
            self.changes[..],
            [Change::Job(Refuse { .. } | RefuseRoom { .. } | RefuseQuota { .. })]
        )
    }
}

impl From<Change> for Command {
    fn from(change: Change) -> Self {
        Self { key: None, by: None, changes: vec![change] }
    }
}

/// Names a live task.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TaskRef {
    /// Where it is.
    pub host: HostId,
    /// Which it is.
    pub task: TaskId,
}

/// One step of a [`Command`], under the part of the state that it is about.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "each variant's type explains it")]
pub enum Change {
    Job(JobChange),
    Rollout(RolloutChange),
    Batch(BatchChange),
    Host(HostChange),
    Volume(VolumeChange),
    Access(AccessChange),
    Cluster(ClusterChange),
    Team(TeamChange),
}

/// A change to how the servers work together.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ClusterChange {
    /// Commits a cluster version that every server has.
    Raise(u32),
    /// This entry and the next come from the server process that drew this number.
    Write(u64),
    /// Changes which files make up the latency history. One that is stale does nothing.
    Latency(tailbound_history::Change),
    /// Adds the latest seconds to the record of how busy the hosts were.
    NoteUse(Box<crate::CellUse>),
    /// A gateway has come into service, or else has stopped in good order after its clients had left it.
    NoteGateway(tailbound_model::HostName, bool),
}

/// The job and the tasks that a change names by id.
type Named = (Option<JobId>, [Option<TaskRef>; 2]);

impl Change {
    pub(crate) fn names(&self) -> Named {
        match self {
            Self::Job(change) => change.names(),
            Self::Rollout(change) => change.names(),
            Self::Batch(change) => change.names(),
            Self::Host(_)
            | Self::Volume(_)
            | Self::Access(_)
            | Self::Cluster(_)
            | Self::Team(_) => (None, [None; 2]),
        }
    }
}

impl Ledger {
    pub(crate) fn apply_change(
        &mut self,
        change: &Change,
        receipt: &mut Receipt,
    ) -> Result<(), Rejection> {
        match change {
            Change::Job(change) => change.apply(self, receipt),
            Change::Rollout(change) => change.apply(self),
            Change::Batch(change) => change.apply(self, receipt),
            Change::Host(change) => change.apply(self),
            Change::Volume(change) => Ok(change.apply(self)?),
            Change::Cluster(ClusterChange::Raise(version)) => {
                self.raise_version(*version);
                Ok(())
            }
            Change::Cluster(ClusterChange::Write(writer)) => {
                self.timeline.begin(*writer, self.version.index);
                Ok(())
            }
            Change::Cluster(ClusterChange::Latency(change)) => {
                self.change_latency(change);
                Ok(())
            }
            Change::Cluster(ClusterChange::NoteUse(used)) => {
                self.note_cell_use(**used);
                Ok(())
            }
            Change::Cluster(ClusterChange::NoteGateway(name, is_serving)) => {
                self.note_gateway(name, *is_serving);
                Ok(())
            }
            Change::Team(change) => Ok(self.change_team(change)?),
            Change::Access(change) => {
                if let AccessChange::MakeJoinToken(expires) = change {
                    receipt.join_token = Some((self.version, *expires));
                }
                self.apply_access(change)?;
                self.end_revoked_gateways();
                Ok(())
            }
        }
    }
}
