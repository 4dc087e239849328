//! The crate's interface, used as a server uses it.

mod bad_disks;
mod forks;
mod harness;
mod members;
mod namesakes;
mod replication;
mod restores;
mod slow_links;
mod storm;
