//! `cluster.json`, which tells other programs how to reach and restart the nodes.

use std::{
    fs,
    net::SocketAddr,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use tailbound_client::Target;
use tailbound_model::Secret;

/// The contents of `cluster.json`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Manifest {
    /// An admin token.
    pub token: Secret,
    /// The cluster's CA certificate.
    pub ca_cert: PathBuf,
    /// Servers first, then relays, then gateways, then hosts.
    pub nodes: Vec<Node>,
}

/// One process of the cluster.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Node {
    /// Such as `server-1`.
    pub name: String,
    /// What it is.
    pub role: Role,
    /// Its process id, as of its last start by this library.
    pub pid: u32,
    /// Running this starts it again, even with `data_dir` emptied.
    pub argv: Vec<String>,
    /// Its keys and state.
    pub data_dir: PathBuf,
    /// Where its output goes.
    pub log: PathBuf,
    /// A server's URL.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub api: Option<String>,
    /// The URL of its Prometheus metrics.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub metrics: Option<String>,
    /// Where a gateway takes plain HTTP.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub http: Option<SocketAddr>,
    /// Where a gateway takes HTTPS.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub https: Option<SocketAddr>,
}

/// What a node is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    /// A replica of the scheduler.
    Server,
    /// A relay.
    Relay,
    /// A host's agent.
    Agent,
    /// A process that simulates hollow hosts.
    Hollow,
    /// A gateway.
    Gateway,
}

impl Manifest {
    /// The file's place in a cluster's folder.
    pub fn path(dir: &Path) -> PathBuf {
        dir.join("cluster.json")
    }

    /// Reads the manifest of the cluster in `dir`.
    pub fn read(dir: &Path) -> Result<Self> {
        let path = Self::path(dir);
        let bytes = fs::read(&path).with_context(|| format!("reading {}", path.display()))?;
        serde_json::from_slice(&bytes).with_context(|| format!("reading {}", path.display()))
    }

    pub(crate) fn write(&self, dir: &Path) -> Result<()> {
        Ok(tailbound_transport::write_private(&Self::path(dir), &serde_json::to_vec_pretty(self)?)?)
    }

    /// What a client needs.
    pub fn target(&self) -> Result<Target> {
        let ca_pem = fs::read_to_string(&self.ca_cert)
            .with_context(|| format!("reading {}", self.ca_cert.display()))?;
        Ok(Target {
            addresses: self.nodes.iter().filter_map(|node| node.api.clone()).collect(),
            token: self.token.clone(),
            ca_pem: Some(ca_pem),
        })
    }
}
