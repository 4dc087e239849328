//! What a server remembers about itself outside the Raft log.

use std::{fs, io, path::Path};

use serde::{Deserialize, Serialize};

use super::sealed;
use crate::{Member, StorageError, member::ClusterId};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Record {
    /// The server whose folder this is.
    pub owner: String,
    /// Unknown until an empty replica passes the gate.
    pub cluster: Option<ClusterId>,
    /// Whether it has been a voter. If so, and it no longer is, it was removed and must stay out.
    pub joined: bool,
    /// Whether it has met a server of a later epoch.
    pub superseded: bool,
    /// The other members, to turn to if the log is found damaged.
    pub peers: Vec<Member>,
    /// The servers of the cluster that a restore replaced, until each has been told so.
    pub predecessors: Vec<Member>,
}

impl Record {
    pub(super) fn load(path: &Path) -> Result<Self, StorageError> {
        match fs::read(path) {
            Ok(bytes) => sealed::decode(path, sealed::unseal(path, &bytes)?.1),
            Err(error) if error.kind() == io::ErrorKind::NotFound => {
                Err(StorageError::damaged(path, "it is missing"))
            }
            Err(error) => Err(StorageError::io(path)(error)),
        }
    }

    pub(super) fn save(&self, path: &Path) -> Result<(), StorageError> {
        let file = sealed::stage(path, self).and_then(|staged| sealed::publish(staged, path));
        file.map(drop).map_err(StorageError::io(path))
    }
}
