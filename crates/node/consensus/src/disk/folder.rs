//! Opening, creating and setting aside the data folder's contents. Every call blocks on the disk.

use std::{
    fs::{self, DirBuilder, File, TryLockError},
    io,
    os::unix::fs::DirBuilderExt,
    path::{Path, PathBuf},
    sync::Arc,
};

use openraft::EntryPayload;
use serde::Serialize;

use super::{
    End, Image, Log, Record, Snapshots,
    database::{Database, Marks},
    sealed::STAGING_PREFIX,
};
use crate::{
    StorageError,
    raft_types::{Membership, Vote, ballot},
};

const STATE: &str = "state";
const DAMAGED: &str = "damaged";
const REPLACED: &str = "replaced";
const FORKED: &str = "forked";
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
        lock.try_lock().map_err(|error| match error {
            TryLockError::WouldBlock => StorageError::Locked(path.into()),
            TryLockError::Error(error) => StorageError::io(path)(error),
        })?;
        let folder = Self { path: path.into(), _lock: lock };
        let tidied =
            folder.finish_replacing().and_then(|()| remove_folder(&path.join(STAGING_PREFIX)));
        tidied.map_err(StorageError::io(path))?;
        Ok(folder)
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    /// Whether the folder shows no sign of ever having been part of a cluster.
    pub fn is_unused(&self) -> bool {
        let never_joined = || self.record().is_ok_and(|record| record.cluster.is_none());
        let exists = |name| self.path.join(name).exists();
        ![DAMAGED, REPLACED, FORKED].into_iter().any(exists) && (!exists(STATE) || never_joined())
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
        let (log, snapshots) = self.open_data()?;
        let record = self.record().inspect_err(|_| log.close())?;
        Ok(Disk { record, log, snapshots })
    }

    /// As [`Self::open`], whatever has become of the record.
    pub fn open_data(&self) -> Result<(Log, Arc<Snapshots>), StorageError> {
        let state = self.path.join(STATE);
        if !state.try_exists().map_err(StorageError::io(&state))? {
            return Err(StorageError::Empty(self.path.clone()));
        }
        remove_leftovers(&state).map_err(StorageError::io(&state))?;
        open_state(&state)
    }

    /// Opens the contents for the server named `owner`. If they are damaged and other servers may
    /// have a copy, or the record says that they are out of date, they are kept aside, and the
    /// server starts empty.
    pub fn open_or_start_empty(&self, owner: &str) -> Result<Disk, StorageError> {
        let blank = Record { owner: owner.into(), ..Record::default() };
        let record = match self.record() {
            Err(StorageError::Damaged { .. }) => None,
            record => Some(record?),
        };
        if let Some(other) = record.as_ref().filter(|record| record.owner != owner) {
            let owner = other.owner.clone();
            return Err(StorageError::WrongOwner { path: self.path.clone(), owner });
        }
        match record.as_ref().and_then(|record| record.end.clone()) {
            Some(End::RolledBack { cluster, peers }) => {
                let record = Record { cluster: Some(cluster), joined: true, peers, ..blank };
                let kept = self.start_empty(FORKED, &record)?;
                tracing::error!(
                    "this server's disk was older than its cluster, so it rejoins empty. Any write \
                     that it acknowledged alone on that disk is not in the cluster, and is kept in {}",
                    kept.display()
                );
                return self.open();
            }
            Some(End::JoinInterrupted { leader }) => {
                let applied_at = record.and_then(|record| record.applied_at);
                self.start_empty(REPLACED, &Record { peers: vec![leader], applied_at, ..blank })?;
                return self.open();
            }
            Some(End::Copy(_)) | None => {}
        }
        match self.open() {
            Err(StorageError::Empty(_)) => drop(self.start_empty(DAMAGED, &blank)?),
            Err(damage @ StorageError::Damaged { .. }) => {
                let record = record.unwrap_or_else(|| self.infer_record(blank));
                if record.joined && record.peers.is_empty() {
                    return Err(StorageError::OnlyCopyDamaged(Box::new(damage)));
                }
                let kept = self.start_empty(DAMAGED, &record)?;
                tracing::error!("{damage}; moved the data to {}, and rejoining", kept.display());
            }
            opened => return opened,
        }
        self.open()
    }

    /// Fills in `blank` from the latest membership that can still be read.
    fn infer_record(&self, blank: Record) -> Record {
        let state = self.path.join(STATE);
        let in_log = || -> Option<Membership> {
            let (database, marks) = Database::open(&state.join(LOG)).ok()?;
            let entries = database.read(marks.held(), usize::MAX).ok()?;
            entries.into_iter().rev().find_map(|entry| match entry.payload {
                EntryPayload::Membership(membership) => Some(membership),
                _ => None,
            })
        };
        let in_snapshot = || {
            let (meta, _) = Snapshots::open(state.join(SNAPSHOT)).ok()?.current()?;
            Some(meta.last_membership.membership().clone())
        };
        let membership = in_log().or_else(in_snapshot).unwrap_or_default();
        let voters = membership.voter_ids().filter_map(|id| membership.get_node(&id).cloned());
        let (me, peers): (Vec<_>, _) = voters.partition(|voter| voter.name == blank.owner);
        Record { joined: !me.is_empty(), peers, ..blank }
    }

    fn start_empty(&self, keep_as: &str, record: &Record) -> Result<PathBuf, StorageError> {
        self.replace_state(keep_as, record, |state| {
            Database::create(&state.join(LOG), &Marks::default())
        })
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
        let marks = Marks { vote, committed: last, purged: last, last };
        let fill = |state: &Path| {
            image.save(&state.join(SNAPSHOT))?;
            Database::create(&state.join(LOG), &marks)
        };
        self.replace_state(REPLACED, record, fill).map(drop)
    }

    /// Builds new contents beside the old, then moves the old ones to the first free name of the
    /// kind `keep_as`, and returns that. Nothing that was kept before is deleted.
    fn replace_state(
        &self,
        keep_as: &str,
        record: &Record,
        fill: impl FnOnce(&Path) -> Result<(), StorageError>,
    ) -> Result<PathBuf, StorageError> {
        let [state, staged] = [STATE, STAGING_PREFIX].map(|name| self.path.join(name));
        remove_folder(&staged)
            .and_then(|()| DirBuilder::new().mode(0o700).create(&staged))
            .map_err(StorageError::io(&staged))?;
        fill(&staged)?;
        record.save(&staged.join(RECORD))?;
        let swap = || {
            let mut kept = self.path.join(keep_as);
            for number in 2.. {
                if !kept.try_exists()? {
                    break;
                }
                kept = self.path.join(format!("{keep_as}-{number}"));
            }
            if state.try_exists()? {
                File::open(&self.path)?.sync_all()?;
                fs::rename(&state, &kept)?;
            }
            self.finish_replacing().map(|()| kept)
        };
        swap().map_err(StorageError::io(&state))
    }

    /// Puts new contents in place once the old are out of the way, after a crash too. The record is
    /// written last, so contents that have one are whole.
    fn finish_replacing(&self) -> io::Result<()> {
        let [state, staged] = [STATE, STAGING_PREFIX].map(|name| self.path.join(name));
        if state.try_exists()? || !staged.join(RECORD).try_exists()? {
            return Ok(());
        }
        fs::rename(&staged, &state)?;
        // The folder itself may be new too.
        File::open(self.path.join(".."))?.sync_all()?;
        File::open(&self.path)?.sync_all()
    }
}

/// Opens the log and the snapshot in `state`, which may be a folder that was kept aside.
pub(crate) fn open_state(state: &Path) -> Result<(Log, Arc<Snapshots>), StorageError> {
    let snapshots = Snapshots::open(state.join(SNAPSHOT))?;
    let log = Log::open(&state.join(LOG))?;
    let covered = snapshots.current().and_then(|(meta, _)| meta.last_log_id);
    if covered < log.marks().purged {
        log.close();
        let problem = "it is missing, or older than the start of the log";
        return Err(StorageError::damaged(snapshots.path(), problem));
    }
    Ok((log, Arc::new(snapshots)))
}

/// The states in a replica's folder `dir` that proved older than their cluster, and that an operator
/// has yet to take away.
pub fn forks_kept_in(dir: &Path) -> io::Result<Vec<PathBuf>> {
    let mut kept = Vec::new();
    for file in fs::read_dir(dir)? {
        let file = file?;
        if file.file_name().to_string_lossy().starts_with(FORKED) {
            kept.push(file.path());
        }
    }
    kept.sort();
    Ok(kept)
}

fn remove_folder(path: &Path) -> io::Result<()> {
    if path.exists() { tailbound_tree::remove_entry(path) } else { Ok(()) }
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
