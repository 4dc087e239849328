//! The version of the last assignment, kept across an agent's restarts.
//!
//! Whatever an assignment does not list is stopped. Without this, a server on an old disk, or of an
//! epoch that a restore has ended, could empty any host whose agent had restarted.

use std::path::PathBuf;

use tailbound_model::Version;

use crate::folder::{self, Folder};

pub struct Latest {
    path: PathBuf,
    version: Version,
    is_ahead: bool,
}

impl folder::Kept for Version {
    const EARLIER: folder::Earlier = folder::Earlier::Latest;
}

impl Latest {
    /// A host that has adopted no task has nothing to lose, and follows whoever it reaches.
    pub fn load(folder: &Folder, has_tasks: bool) -> std::io::Result<Self> {
        let path = folder.private().join("latest");
        let version = if has_tasks { folder::load_if_any(&path)? } else { None };
        Ok(Self { path, version: version.unwrap_or_default(), is_ahead: false })
    }

    /// Its version, if the last assignment was refused for being older.
    pub fn ahead(&self) -> Option<Version> {
        self.is_ahead.then_some(self.version)
    }

    /// Whether an assignment of this version may be carried out, which it then is.
    pub fn admits(&mut self, version: Version) -> bool {
        self.is_ahead = version < self.version;
        if self.is_ahead {
            tracing::warn!(
                "ignoring an assignment that is older than the one that this host's tasks run \
                 under. If the servers' disks were put back on purpose, run `tailbound server \
                 --recover --after-epoch {}` on one. If this host took its orders from a copy of the \
                 cluster, stop the agent and run `tailbound agent-teardown`",
                self.version.epoch
            );
            return false;
        }
        self.version = version;
        // One short write cannot be torn, and a busy host gets two assignments for each batch task.
        if let Err(error) = folder::overwrite(&self.path, &folder::encode(&version)) {
            tracing::debug!("cannot note the assignment's version: {error}");
        }
        true
    }
}
