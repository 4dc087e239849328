//! A cluster that is meant to have several servers serves nothing while it has too few.
//!
//! The disk of a server that is alone names no other, so the restart gate cannot tell an old copy of
//! it from the present one. The count is on every copy, and makes both refuse. Each disk from after a
//! majority has voted names those servers, and is behind the gate.

use std::num::NonZeroU32;

use tailbound_consensus::ProposeError;
use tailbound_ledger::{AccessChange, Change, Command, Entry, Ledger};
use tokio::time::timeout;

use crate::{
    http::{ApiError, ApiResult},
    lanes::OUTCOME_TIMEOUT,
    replica::Replica,
};

/// The fewest voters with which a cluster that is meant to have `servers` serves.
pub fn needed(servers: NonZeroU32) -> usize {
    servers.get() as usize / 2 + 1
}

impl Replica {
    /// The servers that vote, as this one's log has them.
    pub fn voters(&self) -> usize {
        self.consensus.members().iter().filter(|seat| seat.voter).count()
    }

    /// Why the cluster does not serve, if too few of the servers that `ledger` expects have joined.
    pub fn forming(&self, ledger: &Ledger) -> Option<String> {
        let servers = ledger.access().servers?;
        let (voters, needed) = (self.voters(), needed(servers));
        (voters < needed).then(|| {
            format!(
                "this cluster is meant to have {servers} servers, and serves once {needed} have \
                 joined; it has {voters}. Add the others with `tailbound join-token server`. If they \
                 have joined before, this disk is an old one: start them. To serve alone, stop this \
                 server and run `tailbound server --recover --servers 1`"
            )
        })
    }

    /// Why this server does not serve `ledger`, though it has a quorum.
    pub fn hold(&self, ledger: &Ledger) -> Option<String> {
        self.forming(ledger).or_else(|| self.doubt(ledger))
    }

    /// Fails while there is such a reason.
    pub fn check_serving(&self, ledger: &Ledger) -> ApiResult<()> {
        self.hold(ledger).map_or(Ok(()), |cause| Err(ApiError::no_quorum(cause)))
    }

    /// The same for enrolling or revoking a relay, which may be what ends the wait for the witnesses.
    pub fn check_serving_relays(&self, ledger: &Ledger) -> ApiResult<()> {
        let may_pass = self.is_unproved() && self.forming(ledger).is_none();
        if may_pass { Ok(()) } else { self.check_serving(ledger) }
    }

    /// Commits what may end a hold, while no lane runs.
    pub async fn commit_while_held(&self, change: AccessChange) -> ApiResult<u64> {
        let command = Command { key: None, by: None, changes: vec![Change::Access(change)] };
        let ledger = self.applied();
        let mut entry =
            Entry { stamp: ledger.stamp(), commands: vec![command], blind: Default::default() };
        if self.forming(&ledger).is_none() {
            // The first entry of a term tells the ledger how long it had no leader.
            entry.stamp.wall = self.time();
        }
        let committed =
            timeout(OUTCOME_TIMEOUT, self.propose_in(self.raft_term().unwrap_or(0), entry));
        Ok(committed.await.unwrap_or(Err(ProposeError::Unknown))?.index)
    }
}
