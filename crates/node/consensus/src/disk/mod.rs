//! The data folder.
//!
//! ```text
//! lock                held by the running server
//! state/record        which server and cluster this is
//! state/log.redb      the vote and the log
//! state/snapshot      the state machine up to some entry
//! damaged/            the last `state` that failed its checks
//! replaced/           the last `state` that a restore replaced
//! ```

mod database;
mod folder;
mod log;
mod record;
mod sealed;
mod snapshot;
#[cfg(test)]
mod tests;

pub(crate) use folder::{Disk, Folder};
pub(crate) use log::Log;
pub(crate) use record::Record;
pub(crate) use snapshot::{Image, SnapshotData, Snapshots};

/// The version of every file's layout, and of the state and the commands in them.
pub(crate) const FORMAT: u32 = 3;
/// The earlier ones differ only in the state and the commands, which the state machine still reads.
const OLDEST_FORMAT: u32 = 1;
