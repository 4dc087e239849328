//! What a certificate says about its holder.

use std::fmt;

use serde::{Deserialize, Serialize};

/// The name in a node's certificate. An agent's name is its host's.
pub type NodeName = tailbound_model::HostName;

/// The kind of a node, which decides whom it may connect to and what it may say.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    Serialize,
    Deserialize,
    clap::ValueEnum,
)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    /// A replica of the ledger.
    Server,
    /// A step in the hierarchy between hosts and servers.
    Relay,
    /// A host that runs tasks.
    Agent,
    /// A proxy for traffic from outside.
    Gateway,
}

impl Role {
    /// The role as the command line and certificates spell it.
    pub fn as_str(self) -> &'static str {
        match self {
            Role::Server => "server",
            Role::Relay => "relay",
            Role::Agent => "agent",
            Role::Gateway => "gateway",
        }
    }

    /// Whether it is at the bottom of the hierarchy, where no node connects to it.
    pub fn is_leaf(self) -> bool {
        matches!(self, Role::Agent | Role::Gateway)
    }
}

impl fmt::Display for Role {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(self.as_str())
    }
}

/// A node, as the cluster's authority has certified it.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Peer {
    /// Its kind.
    pub role: Role,
    /// Its name, unique among nodes of that kind.
    pub name: NodeName,
}

impl Peer {
    /// The name under which it speaks to a relay, unless its own is too long or is kept for gateways.
    pub fn feed_name(&self) -> Option<NodeName> {
        match self.role {
            Role::Gateway => self.name.of_gateway().ok(),
            _ => Some(self.name.clone()).filter(|name| !name.is_gateway()),
        }
    }

    /// Its role and name as the ledger records them, such as `agent/web-1`.
    pub fn path(&self) -> String {
        format!("{}/{}", self.role, self.name)
    }
}

impl fmt::Display for Peer {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} {}", self.role, self.name)
    }
}
