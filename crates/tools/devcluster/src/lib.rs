//! A whole cluster of real processes on one machine, for `tailbound dev`, the demo, the tests and
//! the lab.
//!
//! A [`Config`] becomes a `layout` of nodes with their ports and command lines, and [`Cluster`]
//! starts them. A separate `janitor` process removes them again, so that nothing is left behind
//! even if the program that started them is killed.

mod cluster;
mod config;
mod janitor;
mod layout;
mod manifest;
mod ports;
mod process;
pub mod registry;
mod signals;
mod startup;

pub use cluster::Cluster;
pub use config::{Config, NodeOptions};
pub use janitor::{Command, run};
pub use manifest::{Manifest, Node, Role};
pub use signals::StopSignals;
