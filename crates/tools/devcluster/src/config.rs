//! What a local cluster is made of.

use std::{collections::BTreeMap, net::IpAddr, path::PathBuf};

/// What a local cluster is made of.
#[derive(Clone, Debug)]
pub struct Config {
    /// The `tailbound` program.
    pub program: PathBuf,
    /// Where the cluster keeps its state, to be started again later. By default, a temporary folder.
    pub dir: Option<PathBuf>,
    /// Named `server-1` and so on.
    pub servers: usize,
    /// The relays that hosts connect to, named `relay-1` and so on.
    pub relays: usize,
    /// A second level, between those and the servers, named `top-relay-1` and so on.
    pub top_relays: usize,
    /// Named `host-1` and so on.
    pub hosts: usize,
    /// Named `gateway-1` and so on.
    pub gateways: usize,
    /// The CPUs of the first hosts, such as `0-3`. The other hosts share out what is left.
    pub host_cpus: Vec<String>,
    /// Simulated hosts, 5,000 to a process. The processes are `hollow`, `hollow-b` and so on.
    pub hollow: usize,
    /// If any, the hollow hosts share so many processes, each of which is its hosts' top relay too.
    pub synthetic_relays: usize,
    /// More flags for every agent.
    pub agent_args: Vec<String>,
    /// Changes to single nodes, by name.
    pub nodes: BTreeMap<String, NodeOptions>,
}

/// Changes to one node.
#[derive(Clone, Debug, Default)]
pub struct NodeOptions {
    /// A command that executes the node's, such as `nsenter --net=FILE`.
    pub prefix: Vec<String>,
    /// Another build than the cluster's.
    pub program: Option<PathBuf>,
    /// More flags.
    pub args: Vec<String>,
    /// The address that it listens on and is reached at, in place of loopback.
    pub ip: Option<IpAddr>,
    /// A name for that address, which it advertises in its place.
    pub advertise: Option<String>,
}

impl Config {
    /// Three servers, two relays and three hosts.
    pub fn new(program: impl Into<PathBuf>) -> Self {
        Self {
            program: program.into(),
            dir: None,
            servers: 3,
            relays: 2,
            top_relays: 0,
            hosts: 3,
            gateways: 0,
            host_cpus: Vec::new(),
            hollow: 0,
            synthetic_relays: 0,
            agent_args: Vec::new(),
            nodes: BTreeMap::new(),
        }
    }

    /// Refuses a cluster that this machine cannot run.
    pub fn check(&self) -> anyhow::Result<()> {
        crate::layout::check(self)
    }
}
