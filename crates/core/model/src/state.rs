//! The states and kinds that users see by name.

use std::fmt;

use serde::{Deserialize, Serialize};

macro_rules! named {
    ($(#[$doc:meta])* $name:ident { $($(#[$variant_doc:meta])* $variant:ident = $text:literal,)* }) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
        #[derive(schemars::JsonSchema)]
        pub enum $name {
            $($(#[$variant_doc])* #[serde(rename = $text)] $variant,)*
        }

        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                f.pad(match self {
                    $(Self::$variant => $text,)*
                })
            }
        }
    };
}
pub(crate) use named;

named! {
    /// Where a task is in its life.
    TaskState {
        /// Waiting for a host.
        Queued = "queued",
        /// Committed to a host that has not confirmed it yet.
        Placed = "placed",
        /// Its host has confirmed it.
        Running = "running",
        /// A batch task that exited with 0.
        Succeeded = "succeeded",
        /// A batch task that exited otherwise, or could not start.
        Failed = "failed",
        /// Ended on request, or evicted.
        Stopped = "stopped",
        /// Its host went silent.
        Lost = "lost",
    }
}

named! {
    /// How a promise is doing.
    PromiseState {
        /// Too new to judge.
        Probation = "probation",
        /// Measured and within its targets.
        Holding = "holding",
        /// Close to a target, or briefly over it.
        AtRisk = "at_risk",
        /// Over a target for a sustained time.
        Broken = "broken",
        /// Getting more traffic than it was promised for.
        OverRate = "over_rate",
        /// Too little of it is measured to tell.
        Unmeasured = "unmeasured",
    }
}

named! {
    /// Something that tasks on one host share, and so can hurt each other through.
    Resource {
        /// Processor time.
        Cpu = "cpu",
        /// Processor caches and memory bandwidth.
        Cache = "cache",
        /// The disk.
        Disk = "disk",
        /// The network link.
        Network = "network",
    }
}
