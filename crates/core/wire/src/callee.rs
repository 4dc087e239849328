//! What a router knows of a job that its host's tasks call.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tailbound_model::{HostName, JobId, Protocol, SpanFilter, Target, TaskId};

/// How to call a job, and where.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Callee {
    /// What its replicas speak.
    pub protocol: Protocol,
    /// Patterns of the requests that may be sent twice.
    pub idempotent: Vec<String>,
    /// Its promise's tightest target.
    pub target: Option<Duration>,
    /// Its promised requests a second.
    pub rate: Option<u64>,
    /// How long a new replica takes to get its whole share.
    pub slow_start: Duration,
    /// In rising order of task.
    pub endpoints: Vec<Endpoint>,
    /// The number under which its requests are counted.
    pub job: Option<JobId>,
    /// Its promise's targets. A new job has none until a replica is ready.
    #[serde(default)]
    pub targets: Vec<Target>,
    /// Which requests count, if not all do.
    pub counted: Option<SpanFilter>,
    /// The endpoints on hosts that the servers do not hear. Every router reports whether it reaches them.
    #[serde(default)]
    pub watched: Vec<TaskId>,
    /// The endpoints that run a version which has yet to be promoted. Every router gives them their share.
    #[serde(default)]
    pub canaries: Vec<TaskId>,
    /// The endpoints of a new version that have yet to prove themselves. A hedge cuts no attempt at them short.
    #[serde(default)]
    pub on_trial: Vec<TaskId>,
    /// Whether proxies may refuse traffic above `rate`. Servers of 0.5.0 never say so.
    #[serde(default)]
    pub sheds: bool,
    /// What a caller signs its words to the routers on the replicas' hosts with.
    #[serde(default)]
    pub router_key: Option<crate::RouterKey>,
}

impl Default for Callee {
    /// That of a job which does not exist.
    fn default() -> Self {
        let (idempotent, target, rate, slow_start, endpoints) = Default::default();
        let (protocol, (job, targets, counted, watched)) = (Protocol::Tcp, Default::default());
        Self {
            protocol,
            idempotent,
            target,
            rate,
            slow_start,
            endpoints,
            job,
            targets,
            counted,
            watched,
            canaries: Vec::new(),
            on_trial: Vec::new(),
            sheds: false,
            router_key: None,
        }
    }
}

/// A replica that takes requests.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Endpoint {
    /// Which it is.
    pub task: TaskId,
    /// Where it runs.
    pub host: HostName,
    /// That host's IP address or DNS name.
    pub address: String,
    /// Where it listens.
    pub port: u16,
    /// Where that host's router says whose the port is.
    pub router_port: u16,
}
