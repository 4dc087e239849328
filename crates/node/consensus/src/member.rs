//! Who the replicas are, and which cluster they belong to.

use serde::{Deserialize, Serialize};
use tailbound_gate::ServerId;

/// A server, as it advertises itself.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    /// The name in its certificate.
    pub name: String,
    /// The `host:port` at which other servers reach its Raft listener.
    pub peer_address: String,
    /// The URL of its HTTP API.
    pub api_address: String,
    /// The `host:port` at which relays and other servers reach its feed.
    pub feed_address: String,
}

impl Member {
    pub(crate) fn id(&self) -> ServerId {
        server_id(&self.name)
    }
}

/// Derived from the name, so that a server keeps its number when it loses its disk. Stock Raft
/// forbids that; the restart gate is what makes it safe.
pub(crate) fn server_id(name: &str) -> ServerId {
    let digest = ring::digest::digest(&ring::digest::SHA256, name.as_bytes());
    u64::from_be_bytes(*digest.as_ref().first_chunk().expect("SHA-256 yields 32 bytes"))
}

/// A member and its part in the cluster.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Seat {
    /// The server.
    pub member: Member,
    /// False while it is still catching up after joining.
    pub voter: bool,
}

/// The leader, as this replica last heard. Only a read or a commit proves that it still leads.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Leader {
    /// The server.
    pub member: Member,
    /// Differs between two leaderships of the same server.
    pub term: u64,
    /// Whether it is this replica.
    pub is_me: bool,
}

/// What a server's settings say of the other servers.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Seeds {
    /// The peer addresses that they have led to.
    pub addresses: Vec<String>,
    /// The servers that they name, and whose peer addresses are not known yet.
    pub unanswered: Vec<String>,
}

/// One history. Replicas of two histories never mix their logs. A restore begins one in a new epoch,
/// and a server that passes the gate alone begins one in the same epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct ClusterId {
    pub epoch: u64,
    pub nonce: u64,
}

impl ClusterId {
    pub fn begin(epoch: u64) -> Self {
        Self { epoch, nonce: rand::random() }
    }

    pub fn is_sibling_of(self, other: Self) -> bool {
        self.epoch == other.epoch && self != other
    }
}
