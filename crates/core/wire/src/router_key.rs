//! The key by which routers know each other's datagrams from a task's.

use std::fmt;

use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};
use tailbound_model::Secret;

/// One for the whole cluster. Hosts and gateways are given it, and tasks are not.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct RouterKey(pub [u8; 32]);

impl RouterKey {
    /// That of the cluster with this certificate authority, whose private key it does not give away.
    pub fn of(authority: &Secret) -> Self {
        Self(
            Sha256::new_with_prefix("router key")
                .chain_update(authority.expose())
                .finalize()
                .into(),
        )
    }
}

impl fmt::Debug for RouterKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("<secret>")
    }
}
