//! A cluster that is meant to have several servers serves nothing while it has too few.
//!
//! The disk of a server that is alone names no other, so the restart gate cannot tell an old copy of
//! it from the present one. The count is on every copy, and makes both refuse. Each disk from after a
//! majority has voted names those servers, and is behind the gate.

use std::num::NonZeroU32;

use tailbound_ledger::{AccessChange, Change, Command, Entry, Ledger};

use crate::{
    http::{ApiError, ApiResult},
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

    /// Fails while the cluster is forming.
    pub fn check_formed(&self, ledger: &Ledger) -> ApiResult<()> {
        self.forming(ledger).map_or(Ok(()), |cause| Err(ApiError::no_quorum(cause)))
    }

    /// Commits a server's enrolment, or a restore's news, while no lane runs. It leaves the ledger's time as it is.
    pub async fn commit_while_forming(&self, change: AccessChange) -> ApiResult<()> {
        let command = Command { key: None, by: None, changes: vec![Change::Access(change)] };
        let entry = Entry { stamp: self.applied().stamp(), commands: vec![command] };
        Ok(self.consensus.propose(&entry).await.map(drop)?)
    }
}
