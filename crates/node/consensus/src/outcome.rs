//! How reads, writes and starts can end.

use std::{io, path::PathBuf};

use serde::{Deserialize, Serialize};

/// A command that a quorum has stored and this replica has applied.
#[derive(Debug)]
pub struct Committed<T> {
    /// Its place in the log.
    pub index: u64,
    /// What the state machine made of it.
    pub output: T,
}

/// Why a write is not known to have committed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum ProposeError {
    /// It never entered any log, and will never take effect.
    #[error(transparent)]
    Refused(#[from] Refusal),
    /// It entered the log, and may or may not take effect.
    #[error("the leader lost its quorum during the write, which may or may not take effect")]
    Unknown,
}

/// Why a request was turned away untried.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Refusal {
    /// Only the leader takes writes.
    #[error("this server is not the leader, or has lost touch with its followers")]
    NotLeader,
    /// No leader could confirm its majority in time.
    #[error("this server cannot reach a majority of the servers")]
    NoQuorum,
    /// This replica is not taking part in the cluster at present.
    #[error(transparent)]
    Held(#[from] Hold),
    /// The leader's disk is nearly full.
    #[error(
        "the leader's disk has only {} MiB free; writes resume when it has {} MiB",
        free_bytes >> 20,
        needed_bytes >> 20
    )]
    DiskFull {
        /// The space left.
        free_bytes: u64,
        /// The least at which writes are taken.
        needed_bytes: u64,
    },
    /// Too many writes are waiting to commit.
    #[error("too many writes are waiting to commit; try again shortly")]
    Overloaded,
    /// The request can never succeed as it stands.
    #[error("{0}")]
    Invalid(String),
}

/// Why a replica is standing aside. Each message says what an operator can do about it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Hold {
    /// It has only just started.
    #[error("this server is starting")]
    Starting,
    /// It cannot rule out that its disk is out of date.
    #[error(
        "this server has restarted and must hear from {} before it can trust its disk; start \
         them, or {RECOVER}",
        .0.join(", ")
    )]
    WaitingFor(Vec<String>),
    /// A member that it waits for is running, and will not talk to it.
    #[error("this server has restarted and cannot talk to a member that is running: {0}")]
    Rebuffed(String),
    /// Its disk knows of no other server, but its settings or its record do.
    #[error(
        "this server's disk knows of no other server, yet it has been told of {}. If they have yet to \
         join, take --join (TAILBOUND_JOIN) away from this server until one has, and restart it. If \
         they have joined, this disk is an old one: start them",
        .0.join(", ")
    )]
    NotAlone(Vec<String>),
    /// One of its members now belongs to a later epoch.
    #[error(
        "this server's cluster was replaced by a restore on {0}; to join the new one, {START_EMPTY}. \
         To undo the restore instead, stop every server, and run `tailbound server --recover` on \
         one of the old ones, as for a lost quorum. Hosts that have met the restore follow no other way back"
    )]
    Replaced(String),
    /// It has no data and has found nobody who does.
    #[error(
        "this server has no data and has not reached a server that does; check its --join \
         address, or run `tailbound server --restore FILE` if every server has lost its data"
    )]
    NoCluster,
    /// A majority of the voters have empty disks.
    #[error(
        "a majority of the servers ({}) have lost their data, so acknowledged writes may be \
         missing; put their folders back, or {RECOVER}",
        .0.join(", ")
    )]
    QuorumLost(Vec<String>),
    /// An operator removed it.
    #[error("this server was removed from the cluster; to add it again, {START_EMPTY}")]
    Removed,
    /// A restored cluster has told it to stop.
    #[error("this server's cluster was replaced by a restore; to join the new one, {START_EMPTY}")]
    Superseded,
    /// It was restored, and has not served yet, while this server of the old cluster runs.
    #[error(
        "this server was restored, but {0} of the cluster that it would replace is running; to \
         rejoin that cluster, {START_EMPTY}. To replace it, stop its servers and restart this one"
    )]
    OldServerRuns(String),
    /// Its log is not its cluster's. The next start keeps it aside and rejoins empty.
    #[error("this server's data is not its cluster's; it keeps it aside and starts again")]
    Outdated,
    /// Two clusters of several servers have grown from its disk. This server is of the other.
    #[error(
        "this server once started on an old disk, and it and {0} now belong to two clusters with \
         different data; save a backup of each. Then stop the servers of {0}'s and restart this \
         one, or stop those of this one's, {START_EMPTY}"
    )]
    Forked(String),
    /// It is a copy of a cluster's only server, which was running at this address.
    #[error(
        "another server already runs under this one's name, at {0}, and this folder is a copy that \
         lacks its later writes; stop this one. To use the copy instead, stop both and run \
         `tailbound server --recover` here"
    )]
    Copy(String),
    /// Another process has its name, at this address. It keeps retrying.
    #[error(
        "another server already runs under this one's name, at {0}; stop one of them, or move \
         this one's data folder aside and start it with a --name and address of its own"
    )]
    NameInUse(String),
    /// Its disk failed or filled. It keeps retrying.
    #[error("this server cannot use its data folder, and will rejoin when it can: {0}")]
    Storage(String),
    /// It was shut down.
    #[error("this server is shutting down")]
    Stopped,
}

impl Hold {
    /// Whether waiting cannot end it.
    pub(crate) fn is_final(&self) -> bool {
        use Hold::{Copy, Forked, OldServerRuns, Outdated, Removed, Superseded};
        matches!(self, Removed | Superseded | OldServerRuns(_) | Outdated | Forked(_) | Copy(_))
    }
}

const START_EMPTY: &str = "move this server's data folder aside and start it with --join";
const RECOVER: &str = "if they are gone for good, find the surviving server whose `log_end` in \
    /v1/health sorts last, stop them all, run `tailbound server --recover \
    --stop-old-servers` on that one, start it, \
    and join the others to it with their data folders moved aside";

/// Why a data folder or a backup cannot be used.
#[derive(Debug, thiserror::Error)]
pub enum StorageError {
    /// A checksum or a consistency check failed.
    #[error("{} is damaged: {problem}", path.display())]
    Damaged {
        /// The file.
        path: PathBuf,
        /// What is wrong with it.
        problem: String,
    },
    /// The only copy of the data is damaged.
    #[error(
        "{0}, and no other server has a copy; if only the record is damaged, `tailbound server \
         --recover` loses nothing. Otherwise restore a backup with `tailbound server --restore FILE`"
    )]
    OnlyCopyDamaged(Box<StorageError>),
    /// The file is intact, but this build does not understand it.
    #[error("{} was written by another version of Tailbound: {problem}", path.display())]
    Unsupported {
        /// The file.
        path: PathBuf,
        /// What was not understood.
        problem: String,
    },
    /// Another process has the folder open.
    #[error("{} is in use by a running server; stop that first", .0.display())]
    Locked(PathBuf),
    /// A restore would take over from a cluster that may be alive.
    #[error(
        "{0} is still running, and this server would take its hosts over; stop the old servers \
         first, or give --stop-old-servers. To try a backup out, give --rehearse"
    )]
    OldServerRuns(String),
    /// The folder holds another server's votes and log.
    #[error("{} belongs to the server named {owner}", path.display())]
    WrongOwner {
        /// The folder.
        path: PathBuf,
        /// The name that it was created under.
        owner: String,
    },
    /// There is nothing to recover from.
    #[error("{} holds no cluster data", .0.display())]
    Empty(PathBuf),
    /// The operating system refused.
    #[error("{}: {error}", path.display())]
    Io {
        /// The file or folder.
        path: PathBuf,
        /// The system's reason.
        error: io::Error,
    },
}

impl StorageError {
    pub(crate) fn damaged(path: impl Into<PathBuf>, problem: impl ToString) -> Self {
        Self::Damaged { path: path.into(), problem: problem.to_string() }
    }

    pub(crate) fn io(path: impl Into<PathBuf>) -> impl FnOnce(io::Error) -> Self {
        |error| Self::Io { path: path.into(), error }
    }
}

impl From<StorageError> for io::Error {
    fn from(error: StorageError) -> Self {
        io::Error::other(error)
    }
}

/// Why a replica could not start.
#[derive(Debug, thiserror::Error)]
pub enum StartError {
    /// Its data folder is unusable.
    #[error(transparent)]
    Storage(#[from] StorageError),
    /// It could not have its port or its threads.
    #[error(transparent)]
    System(#[from] io::Error),
}

/// Why no backup was written.
#[derive(Debug, thiserror::Error)]
pub enum BackupError {
    /// The state could not be read.
    #[error(transparent)]
    Refused(#[from] Refusal),
    /// The file could not be written.
    #[error(transparent)]
    Storage(#[from] StorageError),
}
