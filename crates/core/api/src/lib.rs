//! Request and response bodies of the HTTP API, shared by the server and its clients.
//!
//! CPU is in cores, memory in bytes and times in Unix seconds. Each type names the routes that use
//! it, and its comments become the OpenAPI document's descriptions.

/// Declares bodies. Readers ignore unknown fields, so an old client works with a new server.
macro_rules! bodies {
    ($($item:item)*) => {
        $(
            #[derive(Clone, Debug, PartialEq, serde::Serialize, serde::Deserialize)]
            #[derive(schemars::JsonSchema)]
            $item
        )*
    };
}

/// Declares queries and request bodies. A misspelt field is refused rather than ignored.
macro_rules! inputs {
    ($($item:item)*) => {
        bodies! { $(#[serde(deny_unknown_fields)] $item)* }
    };
}

mod access;
mod capacity;
mod chains;
mod cluster;
mod error;
mod events;
mod exec;
mod forecast;
mod hosts;
mod inspection;
mod jobs;
mod measured;
mod observe;
mod outcome;
mod report;
mod savings;
mod teams;
mod versions;
mod volumes;

pub use access::*;
pub use capacity::*;
pub use chains::*;
pub use cluster::*;
pub use error::*;
pub use events::*;
pub use exec::*;
pub use forecast::*;
pub use hosts::*;
pub use inspection::*;
pub use jobs::*;
pub use measured::*;
pub use observe::*;
pub use outcome::*;
pub use report::*;
pub use savings::*;
pub use teams::*;
pub use versions::*;
pub use volumes::*;

/// The header that makes a write safe to repeat.
pub const IDEMPOTENCY_KEY: &str = "idempotency-key";

/// The header of an answer that gives the cluster's epoch, which each restore or recovery changes.
pub const EPOCH: &str = "tailbound-epoch";

/// The most tasks whose output one answer holds.
pub const MAX_LOG_TASKS: usize = 32;

inputs! {
    /// The query of a paged list.
    #[derive(Default)]
    pub struct PageQuery {
        /// The `next` of the previous answer.
        pub page: Option<String>,
        /// The most items to return.
        pub limit: Option<usize>,
    }

    /// The query of `GET /v1/jobs/NAME`.
    #[derive(Default)]
    pub struct TaskQuery {
        /// The `next` of the previous answer.
        pub page: Option<String>,
        /// The most tasks to return.
        pub limit: Option<usize>,
        /// Leave out the tasks of a batch job's earlier runs.
        pub current_run: Option<bool>,
    }
}

bodies! {
    /// The answer to a write that has nothing else to say.
    pub struct Committed {
        /// The write's position in the log.
        pub index: u64,
        /// It is a revocation that no relay has stored, which restoring an earlier backup could undo.
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        pub needs_backup: bool,
    }

    /// CPU and memory.
    #[derive(Copy, Default)]
    pub struct Amount {
        /// Cores.
        pub cpu: f64,
        /// Bytes.
        pub memory: u64,
    }
}

impl From<tailbound_model::Resources> for Amount {
    fn from(resources: tailbound_model::Resources) -> Self {
        Self { cpu: resources.cpu.cores(), memory: resources.memory.0 }
    }
}
