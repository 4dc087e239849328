//! The data folder.
//!
//! ```text
//! lock                held by the running server
//! state/record        which server and cluster this is
//! state/log.redb      the vote and the log
//! state/snapshot      the state machine up to some entry
//! damaged/            a `state` that failed its checks; later ones are `damaged-2/` and so on
//! replaced/           a `state` that a restore replaced, or whose join was cut short; likewise
//! forked/             a `state` that proved older than its cluster; likewise
//! ```

mod database;
mod folder;
mod log;
mod record;
mod sealed;
mod snapshot;
#[cfg(test)]
pub(crate) mod tests;

pub use folder::forks_kept_in;
pub(crate) use folder::{Disk, Folder, open_state};
pub(crate) use log::Log;
pub(crate) use record::{End, Record};
pub(crate) use snapshot::{Image, SnapshotData, Snapshots};

/// The layout of every file. Their fields are numbered, so adding one does not change it.
pub(crate) const FORMAT: u32 = 4;
/// The migration crate reads the earlier ones.
const OLDEST_FORMAT: u32 = 1;
