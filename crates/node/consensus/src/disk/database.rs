//! The log's layout in redb. Every call blocks on the disk.
//!
//! redb verifies its own checksums only when it opens a file, so each value carries one too.

use std::{
    io,
    ops::Range,
    panic,
    path::{Path, PathBuf},
};

use redb::{ReadableDatabase, ReadableTable, TableDefinition};
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use super::{FORMAT, sealed::check_format};
use crate::{
    StorageError,
    raft_types::{Entry, LogId, Vote, entry_bytes},
};

const ENTRIES: TableDefinition<u64, &[u8]> = TableDefinition::new("entries");
const MARKS: TableDefinition<(), &[u8]> = TableDefinition::new("marks");
/// Recent entries are served from the log's own cache, so redb needs little.
const PAGE_CACHE_BYTES: usize = 4 << 20;
/// Purged entries are deleted a few to a transaction, so that no append waits long behind them.
const DELETIONS_PER_WRITE: u64 = 128;

/// Everything that Raft persists besides entries. It is rewritten by every transaction.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Marks {
    pub vote: Option<Vote>,
    pub committed: Option<LogId>,
    pub purged: Option<LogId>,
    /// The last entry, or `purged` if none is left. It exposes a lost tail.
    pub last: Option<LogId>,
}

impl Marks {
    /// The indexes of the entries in the log.
    pub fn held(&self) -> Range<u64> {
        next_index(self.purged)..next_index(self.last)
    }
}

pub(super) fn next_index(log_id: Option<LogId>) -> u64 {
    log_id.map_or(0, |log_id| log_id.index + 1)
}

/// A change to the entries.
pub(super) enum Edit {
    Append(Vec<Entry>),
    DeleteFrom(u64),
}

pub(super) struct Database {
    path: PathBuf,
    redb: redb::Database,
}

impl Database {
    pub fn create(path: &Path, marks: &Marks) -> Result<(), StorageError> {
        let redb = redb::Database::create(path).map_err(|error| classify(path, error))?;
        Self { path: path.into(), redb }.write(&[], marks, true)
    }

    /// Opens the log and checks every entry in it.
    pub fn open(path: &Path) -> Result<(Self, Marks), StorageError> {
        // redb trusts parts of its file before it has verified them, and may panic on damage.
        panic::catch_unwind(|| {
            let mut builder = redb::Builder::new();
            builder.set_cache_size(PAGE_CACHE_BYTES).set_check_integrity_on_open(true);
            let redb = builder.open(path).map_err(|error| classify(path, error))?;
            let database = Self { path: path.into(), redb };
            let marks = database.read_marks()?;
            let mut unread = marks.held();
            while !unread.is_empty() {
                let entries = database.read(unread.clone(), PAGE_CACHE_BYTES)?;
                if entries.first().is_none_or(|entry| entry.log_id.index != unread.start) {
                    let problem = format!("entry {} is missing", unread.start);
                    return Err(StorageError::damaged(path, problem));
                }
                unread.start += entries.len() as u64;
            }
            Ok((database, marks))
        })
        .unwrap_or_else(|_| Err(StorageError::damaged(path, "its structure is unreadable")))
    }

    fn read_marks(&self) -> Result<Marks, StorageError> {
        let value = self.attempt(|redb| {
            let table = redb.begin_read()?.open_table(MARKS)?;
            Ok(table.get(())?.map(|value| value.value().to_vec()))
        })?;
        let value = value.unwrap_or_default();
        check_format(&self.path, self.decode(&value)?)?;
        self.decode::<(u32, Marks)>(&value).map(|(_, marks)| marks)
    }

    /// Reads consecutive entries in `range`, stopping once they exceed `limit_bytes`.
    pub fn read(&self, range: Range<u64>, limit_bytes: usize) -> Result<Vec<Entry>, StorageError> {
        let table = self.attempt(|redb| Ok(redb.begin_read()?.open_table(ENTRIES)?))?;
        let mut entries = Vec::<Entry>::new();
        let mut bytes = 0;
        for row in table.range(range).map_err(|error| classify(&self.path, error))? {
            let (key, value) = row.map_err(|error| classify(&self.path, error))?;
            let entry: Entry = self.decode(value.value())?;
            let expected = entries.last().map_or(key.value(), |last| last.log_id.index + 1);
            if entry.log_id.index != expected {
                let problem = format!("entry {expected} is missing");
                return Err(StorageError::damaged(&self.path, problem));
            }
            bytes += entry_bytes(&entry);
            entries.push(entry);
            if bytes >= limit_bytes {
                break;
            }
        }
        Ok(entries)
    }

    /// Makes `edits` and `marks` durable together.
    ///
    /// redb normally syncs once, and takes a damaged last commit for a torn one, which it undoes.
    /// The gate covers that as it covers any rollback. The `only_copy` of a log pays for a second
    /// sync, so that such damage is reported instead.
    pub fn write(
        &self,
        edits: &[Edit],
        marks: &Marks,
        only_copy: bool,
    ) -> Result<(), StorageError> {
        self.attempt(|redb| {
            let mut transaction = redb.begin_write()?;
            transaction.set_two_phase_commit(only_copy);
            transaction.open_table(MARKS)?.insert((), encode(&(FORMAT, marks)).as_slice())?;
            let mut table = transaction.open_table(ENTRIES)?;
            let mut deletions = DELETIONS_PER_WRITE;
            for edit in edits {
                match edit {
                    Edit::Append(entries) => {
                        for entry in entries {
                            table.insert(entry.log_id.index, encode(entry).as_slice())?;
                        }
                        deletions += entries.len() as u64;
                    }
                    Edit::DeleteFrom(index) => table.retain_in(*index.., |_, _| false)?,
                }
            }
            let first = table.first()?.map(|(key, _)| key.value());
            if let Some(first) = first.filter(|&first| first < marks.held().start) {
                table.retain_in(first..marks.held().start.min(first + deletions), |_, _| false)?;
            }
            drop(table);
            Ok(transaction.commit()?)
        })
    }

    fn attempt<T>(
        &self,
        work: impl FnOnce(&redb::Database) -> Result<T, redb::Error>,
    ) -> Result<T, StorageError> {
        work(&self.redb).map_err(|error| classify(&self.path, error))
    }

    fn decode<T: DeserializeOwned>(&self, value: &[u8]) -> Result<T, StorageError> {
        let body = value
            .split_last_chunk()
            .filter(|(body, checksum)| crc32fast::hash(body) == u32::from_le_bytes(**checksum))
            .ok_or_else(|| StorageError::damaged(&self.path, "a checksum does not match"))?;
        super::sealed::decode(&self.path, body.0)
    }
}

fn encode(value: &impl Serialize) -> Vec<u8> {
    let mut bytes = postcard::to_stdvec(value).expect("Raft's types always encode");
    bytes.extend(crc32fast::hash(&bytes).to_le_bytes());
    bytes
}

/// Tells damage, which sets the data aside, from trouble that may pass.
fn classify(path: &Path, error: impl Into<redb::Error>) -> StorageError {
    use io::ErrorKind::{InvalidData, NotFound, UnexpectedEof};
    match error.into() {
        redb::Error::Io(error)
            if !matches!(error.kind(), InvalidData | NotFound | UnexpectedEof) =>
        {
            StorageError::io(path)(error)
        }
        redb::Error::DatabaseAlreadyOpen => StorageError::Locked(path.into()),
        error @ redb::Error::PreviousIo => StorageError::io(path)(io::Error::other(error)),
        error => StorageError::damaged(path, error),
    }
}
