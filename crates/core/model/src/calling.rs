//! How jobs call each other.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::{JobRef, Probe, Template, state::named};

named! {
    /// What a job's replicas speak, and so what a router balances.
    Protocol {
        /// Anything. Each connection goes to one replica.
        Tcp = "tcp",
        /// The version of HTTP that the caller speaks. Each request goes to one replica.
        Http = "http",
        /// HTTP/2. Each call goes to one replica.
        Grpc = "grpc",
    }
}

/// Whom a task calls through its host's router, and how it may be called.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Calling {
    /// The jobs that it gets an address for, in order of name. They need not exist.
    pub calls: Vec<JobRef>,
    /// Absent if it is that of the `ready` check.
    pub protocol: Option<Protocol>,
    /// Patterns of the requests that it may be sent twice.
    pub idempotent: Vec<String>,
}

impl Template {
    /// What it speaks at its address.
    pub fn protocol(&self) -> Protocol {
        // A check on another port says nothing of this one.
        let check = self.ready.as_ref().filter(|check| check.port.is_none());
        self.calling.protocol.unwrap_or(match check.map(|check| &check.probe) {
            Some(Probe::Http(_)) => Protocol::Http,
            Some(Probe::Grpc { tls: false, .. }) => Protocol::Grpc,
            _ => Protocol::Tcp,
        })
    }
}

/// Requests from outside that the gateways send to a job.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Route {
    /// In lower case and ASCII, with no port or final dot.
    pub host: String,
    /// A prefix of whole segments, without percent-escapes. Only the root ends in `/`.
    pub path: String,
    /// The name of the secret that holds the host's certificate and key.
    pub tls: Option<String>,
}

impl fmt::Display for Route {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}{}", self.host, self.path)
    }
}
