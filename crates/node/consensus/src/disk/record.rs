//! What a server remembers about itself outside the Raft log.

use std::{fs, io, path::Path};

use serde::{Deserialize, Serialize};
use tailbound_gate::Position;

use super::{FORMAT, sealed};
use crate::{Member, StorageError, member::ClusterId};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Record {
    /// The server whose folder this is.
    pub owner: String,
    /// Unknown until an empty replica passes the gate.
    pub cluster: Option<ClusterId>,
    /// Whether it has been a voter. If so, and it no longer is, it was removed and must stay out.
    pub joined: bool,
    /// Whether a restored cluster has told it to stop.
    pub superseded: bool,
    /// The other members, to turn to if the log is found damaged.
    pub peers: Vec<Member>,
    /// The servers of the cluster that a restore replaced, until each has been told so.
    pub predecessors: Vec<Member>,
    /// Whether the restore that made this folder was ordered to stop the servers of earlier epochs.
    pub stops_old_servers: bool,
    /// The index of the membership under which it last started as the only member.
    pub alone_at: Option<u64>,
    /// What it has learned that rules out going on with this log.
    pub end: Option<End>,
    /// Whether it served alone under a release that took no notice of the servers that its settings
    /// name. They may then be servers that were only planned.
    pub served_despite_seeds: bool,
    /// Where the cluster's log ended when this server first came to join. A later removal keeps it out.
    pub applied_at: Option<Position>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum End {
    /// Its cluster went on, as `cluster`, from a later state of this disk. The next start rejoins it.
    RolledBack { cluster: ClusterId, peers: Vec<Member> },
    /// The history that it was joining goes on under another id. The next start joins that.
    JoinInterrupted { leader: Member },
    /// It is a copy of a cluster's only server, which was seen running at this address.
    Copy(String),
}

impl Record {
    pub(super) fn load(path: &Path) -> Result<Self, StorageError> {
        match fs::read(path) {
            Ok(bytes) => match sealed::unseal(path, &bytes)? {
                (FORMAT, body) => tailbound_codec::decode(body).map_err(sealed::unreadable(path)),
                (_, body) => {
                    tailbound_migration::server::record(body).map_err(sealed::unreadable(path))
                }
            },
            Err(error) if error.kind() == io::ErrorKind::NotFound => {
                Err(StorageError::damaged(path, "it is missing"))
            }
            Err(error) => Err(StorageError::io(path)(error)),
        }
    }

    pub(super) fn save(&self, path: &Path) -> Result<(), StorageError> {
        let file = sealed::stage(path, &tailbound_codec::encode(self))
            .and_then(|staged| sealed::publish(staged, path));
        file.map(drop).map_err(StorageError::io(path))
    }
}
