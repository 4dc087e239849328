//! Opening, creating and setting aside the data folder's contents. Every call blocks on the disk.

use std::{
    fs::{self, DirBuilder, File, TryLockError},
    io,
    os::unix::fs::DirBuilderExt,
    path::{Path, PathBuf},
    sync::Arc,
};

use serde::Serialize;

use super::{
    Image, Log, Record, Snapshots,
    database::{Database, Marks},
    sealed::STAGING_PREFIX,
};
use crate::{
    StorageError,
    raft_types::{Vote, ballot},
};

const STATE: &str = "state";
const DAMAGED: &str = "damaged";
const REPLACED: &str = "replaced";
const RECORD: &str = "record";
const LOG: &str = "log.redb";
const SNAPSHOT: &str = "snapshot";

/// A data folder, locked against other processes.
pub(crate) struct Folder {
    path: PathBuf,
    _lock: File,
}

/// A folder's checked contents.
pub(crate) struct Disk {
    pub record: Record,
    pub log: Log,
    pub snapshots: Arc<Snapshots>,
}

impl Folder {
    pub fn lock(path: &Path) -> Result<Self, StorageError> {
        let created = DirBuilder::new().recursive(true).mode(0o700).create(path);
        let lock = created
            .and_then(|()| File::options().create(true).append(true).open(path.join("lock")))
            .map_err(StorageError::io(path))?;
        match lock.try_lock() {
            Ok(()) => Ok(Self { path: path.into(), _lock: lock }),
            Err(TryLockError::WouldBlock) => Err(StorageError::Locked(path.into())),
            Err(TryLockError::Error(error)) => Err(StorageError::io(path)(error)),
        }
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    /// Whether the folder shows no sign of ever having been part of a cluster.
    pub fn is_unused(&self) -> bool {
        let never_joined = || self.record().is_ok_and(|record| record.cluster.is_none());
        let exists = |name| self.path.join(name).exists();
        !exists(DAMAGED) && !exists(REPLACED) && (!exists(STATE) || never_joined())
    }

    pub fn free_bytes(&self) -> io::Result<u64> {
        let stats = rustix::fs::statvfs(&self.path)?;
        Ok(stats.f_bavail.saturating_mul(stats.f_frsize))
    }

    pub fn record(&self) -> Result<Record, StorageError> {
        Record::load(&self.path.join(STATE).join(RECORD))
    }

    pub fn save_record(&self, record: &Record) -> Result<(), StorageError> {
        record.save(&self.path.join(STATE).join(RECORD))
    }

    /// Opens the contents, and fails if there are none or they are damaged.
    pub fn open(&self) -> Result<Disk, StorageError> {
        let state = self.path.join(STATE);
        if !state.exists() {
            return Err(StorageError::Empty(self.path.clone()));
        }
        remove_leftovers(&state).map_err(StorageError::io(&state))?;
        let record = self.record()?;
        let snapshots = Snapshots::open(state.join(SNAPSHOT))?;
        let log = Log::open(&state.join(LOG))?;
        let covered = snapshots.current().and_then(|(meta, _)| meta.last_log_id);
        if covered < log.marks().purged {
            log.close();
            let problem = "it is missing, or older than the start of the log";
            return Err(StorageError::damaged(snapshots.path(), problem));
        }
        Ok(Disk { record, log, snapshots: Arc::new(snapshots) })
    }

    /// Opens the contents for the server named `owner`. If they are damaged and other servers may
    /// have a copy, they are quarantined, and the server starts empty.
    pub fn open_or_start_empty(&self, owner: &str) -> Result<Disk, StorageError> {
        let blank = Record { owner: owner.into(), ..Record::default() };
        let record = self.record();
        if let Some(other) = record.as_ref().ok().filter(|record| record.owner != owner) {
            let owner = other.owner.clone();
            return Err(StorageError::WrongOwner { path: self.path.clone(), owner });
        }
        let record = match self.open() {
            Err(StorageError::Empty(_)) => blank,
            Err(damage @ StorageError::Damaged { .. }) => {
                let record = record.unwrap_or(blank);
                if record.joined && record.peers.is_empty() {
                    return Err(StorageError::OnlyCopyDamaged(Box::new(damage)));
                }
                let kept = self.path.join(DAMAGED);
                tracing::error!("{damage}; moving the data to {} and rejoining", kept.display());
                record
            }
            opened => return opened,
        };
        self.replace_state(DAMAGED, |state| {
            Database::create(&state.join(LOG), &Marks::default())?;
            record.save(&state.join(RECORD))
        })?;
        self.open()
    }

    /// Replaces the contents with a history that begins at `image`.
    pub fn begin_history(
        &self,
        record: &Record,
        image: &Image<impl Serialize>,
    ) -> Result<(), StorageError> {
        let last = image.meta.last_log_id;
        let vote = last.map(|last| ballot(&last.leader_id));
        let vote = vote.map(|vote| Vote::new(vote.term, vote.candidate));
        self.replace_state(REPLACED, |state| {
            image.save(&state.join(SNAPSHOT))?;
            Database::create(
                &state.join(LOG),
                &Marks { vote, committed: last, purged: last, last },
            )?;
            record.save(&state.join(RECORD))
        })
    }

    /// Builds new contents beside the old, then moves the old ones to `keep_as`.
    fn replace_state(
        &self,
        keep_as: &str,
        fill: impl FnOnce(&Path) -> Result<(), StorageError>,
    ) -> Result<(), StorageError> {
        let [state, staged, kept] =
            [STATE, STAGING_PREFIX, keep_as].map(|name| self.path.join(name));
        remove_folder(&staged)
            .and_then(|()| DirBuilder::new().mode(0o700).create(&staged))
            .map_err(StorageError::io(&staged))?;
        fill(&staged)?;
        let swap = || {
            if state.exists() {
                remove_folder(&kept)?;
                fs::rename(&state, &kept)?;
            }
            fs::rename(&staged, &state)?;
            // The folder itself may be new too.
            File::open(self.path.join(".."))?.sync_all()?;
            File::open(&self.path)?.sync_all()
        };
        swap().map_err(StorageError::io(&state))
    }
}

fn remove_folder(path: &Path) -> io::Result<()> {
    if path.exists() { fs::remove_dir_all(path) } else { Ok(()) }
}

/// Removes the files that a crash left half written.
fn remove_leftovers(state: &Path) -> io::Result<()> {
    for file in fs::read_dir(state)? {
        let file = file?;
        if file.file_name().to_string_lossy().starts_with(STAGING_PREFIX) {
            fs::remove_file(file.path())?;
        }
    }
    Ok(())
}
