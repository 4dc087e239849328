//! The log's layout in redb. Every call blocks on the disk.
//!
//! redb verifies its own checksums only when it opens a file, so each value carries one too.
//!
//! The table is a ring: a purged entry is deleted only to make way for a new one, which then takes
//! its page. If many pages were freed at once, redb would move on to parts of its sparse file that
//! it had never used, and the same log would take more and more of the disk.

use std::{
    fs::{self, File},
    io,
    ops::Range,
    panic,
    path::{Path, PathBuf},
    sync::atomic::{AtomicU64, Ordering},
};

use redb::{ReadableDatabase, ReadableTable, TableDefinition};
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use super::{
    FORMAT,
    sealed::{STAGING_PREFIX, check_format, unreadable},
    snapshot::DUE_AFTER_BYTES,
};
use crate::{
    StorageError,
    raft_types::{Entry, LogId, Vote, entry_bytes},
};

const ENTRIES: TableDefinition<u64, &[u8]> = TableDefinition::new("entries");
const MARKS: TableDefinition<(), &[u8]> = TableDefinition::new("marks");
/// The first index of which the file may hold any trace. Without the table, that is 0.
const TRACES_FROM: TableDefinition<(), u64> = TableDefinition::new("traces_from");
/// Leads each row. It is the format as an overlong varint, which no earlier format began a row with.
const ROW_MARK: [u8; 2] = [0x80 + FORMAT as u8, 0];
/// Recent entries are served from the log's own cache, so redb needs little.
const PAGE_CACHE_BYTES: usize = 4 << 20;
/// Room for the entries between two snapshots, those kept behind the first, and those that come
/// while the second is written. The table is larger while it needs to be.
const RING_BYTES: u64 = DUE_AFTER_BYTES + (8 << 20);
/// An oversized table shrinks by a few entries in each transaction, so that no append waits long.
const DELETIONS_PER_WRITE: usize = 128;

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
    /// The size of the entries in the table, purged or not.
    stored_bytes: AtomicU64,
    ring_bytes: u64,
}

impl Database {
    fn new(path: &Path, redb: redb::Database) -> Self {
        Self { path: path.into(), redb, stored_bytes: 0.into(), ring_bytes: RING_BYTES }
    }

    pub fn create(path: &Path, marks: &Marks) -> Result<(), StorageError> {
        let redb = redb::Database::create(path).map_err(|error| classify(path, error))?;
        Self::new(path, redb).write(&[], marks, true)
    }

    /// Opens the log and checks every entry in it.
    pub fn open(path: &Path) -> Result<(Self, Marks), StorageError> {
        // redb trusts parts of its file before it has verified them, and may panic on damage.
        panic::catch_unwind(|| {
            let mut builder = redb::Builder::new();
            builder.set_cache_size(PAGE_CACHE_BYTES).set_check_integrity_on_open(true);
            let redb = builder.open(path).map_err(|error| classify(path, error))?;
            let mut database = Self::new(path, redb);
            let marks = database.read_marks()?;
            database.stored_bytes = database.measure()?.into();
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

    /// Replaces the file with one that never held the purged entries. Deleting them would not do:
    /// redb leaves a freed page as it is.
    pub fn rewrite(&mut self) -> Result<(), StorageError> {
        let marks = self.read_marks()?;
        let staged = self.path.with_file_name(format!("{STAGING_PREFIX}-log"));
        let mut unread = marks.held();
        let redb = redb::Builder::new().set_cache_size(PAGE_CACHE_BYTES).create(&staged);
        let copy = Self::new(&staged, redb.map_err(|error| classify(&staged, error))?);
        copy.attempt(|redb| {
            let transaction = redb.begin_write()?;
            transaction.open_table(TRACES_FROM)?.insert((), unread.start)?;
            Ok(transaction.commit()?)
        })?;
        loop {
            let entries = self.read(unread.clone(), PAGE_CACHE_BYTES)?;
            let count = entries.len() as u64;
            copy.write(&[Edit::Append(entries)], &marks, true)?;
            unread.start += count;
            if count == 0 || unread.is_empty() {
                break;
            }
        }
        fs::rename(&staged, &self.path)
            .and_then(|()| File::open(self.path.with_file_name(""))?.sync_all())
            .map_err(StorageError::io(&self.path))?;
        (self.redb, self.stored_bytes) = (copy.redb, copy.stored_bytes);
        Ok(())
    }

    pub fn traces_from(&self) -> Result<u64, StorageError> {
        self.attempt(|redb| match redb.begin_read()?.open_table(TRACES_FROM) {
            Err(redb::TableError::TableDoesNotExist(_)) => Ok(0),
            table => Ok(table?.get(())?.map_or(0, |index| index.value())),
        })
    }

    fn read_marks(&self) -> Result<Marks, StorageError> {
        let value = self.attempt(|redb| {
            let table = redb.begin_read()?.open_table(MARKS)?;
            Ok(table.get(())?.map(|value| value.value().to_vec()))
        })?;
        let value = value.unwrap_or_default();
        self.decode(&value, tailbound_migration::server::log_marks)
    }

    fn measure(&self) -> Result<u64, StorageError> {
        self.attempt(|redb| {
            let table = redb.begin_read()?.open_table(ENTRIES)?;
            table.iter()?.map(|row| Ok(size(row?.1.value()))).sum()
        })
    }

    /// Reads consecutive entries in `range`, stopping once they exceed `limit_bytes`.
    pub fn read(&self, range: Range<u64>, limit_bytes: usize) -> Result<Vec<Entry>, StorageError> {
        let table = self.attempt(|redb| Ok(redb.begin_read()?.open_table(ENTRIES)?))?;
        let mut entries = Vec::<Entry>::new();
        let mut bytes = 0;
        for row in table.range(range).map_err(|error| classify(&self.path, error))? {
            let (key, value) = row.map_err(|error| classify(&self.path, error))?;
            let entry: Entry =
                self.decode(value.value(), tailbound_migration::server::log_entry)?;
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
            transaction.open_table(MARKS)?.insert((), encode(marks).as_slice())?;
            let mut table = transaction.open_table(ENTRIES)?;
            let mut stored = self.stored_bytes.load(Ordering::Relaxed);
            let mut deletions = DELETIONS_PER_WRITE;
            for edit in edits {
                match edit {
                    Edit::Append(entries) => {
                        for entry in entries {
                            let value = encode(entry);
                            let old = table.insert(entry.log_id.index, value.as_slice())?;
                            stored += size(&value);
                            stored -= old.map_or(0, |old| size(old.value()));
                        }
                        deletions += entries.len();
                    }
                    Edit::DeleteFrom(index) => table.retain_in(*index.., |_, value| {
                        stored -= size(value);
                        false
                    })?,
                }
            }
            let mut purged = table.extract_if(..marks.held().start, |_, _| true)?.take(deletions);
            while stored > self.ring_bytes
                && let Some(row) = purged.next()
            {
                stored -= size(row?.1.value());
            }
            drop(purged);
            drop(table);
            transaction.commit()?;
            self.stored_bytes.store(stored, Ordering::Relaxed);
            Ok(())
        })
    }

    fn attempt<T>(
        &self,
        work: impl FnOnce(&redb::Database) -> Result<T, redb::Error>,
    ) -> Result<T, StorageError> {
        work(&self.redb).map_err(|error| classify(&self.path, error))
    }

    fn decode<T: DeserializeOwned>(
        &self,
        value: &[u8],
        earlier: fn(&[u8]) -> Result<T, tailbound_migration::Error>,
    ) -> Result<T, StorageError> {
        let body = value
            .split_last_chunk()
            .filter(|(body, checksum)| crc32fast::hash(body) == u32::from_le_bytes(**checksum))
            .ok_or_else(|| StorageError::damaged(&self.path, "a checksum does not match"))?;
        match body.0 {
            [format @ 0x80..=0xff, 0, body @ ..] => {
                check_format(&self.path, u32::from(format - 0x80))?;
                tailbound_codec::decode(body).map_err(unreadable(&self.path))
            }
            body => earlier(body).map_err(unreadable(&self.path)),
        }
    }
}

fn size(value: &[u8]) -> u64 {
    value.len() as u64
}

fn encode(value: &impl Serialize) -> Vec<u8> {
    let mut bytes = tailbound_codec::append(value, ROW_MARK.to_vec());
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

#[cfg(test)]
mod tests {
    use std::{fs, os::unix::fs::MetadataExt};

    use tempfile::TempDir;

    use super::*;
    use crate::disk::tests::entry;

    const RING: u64 = 2 << 20;

    /// A log with a small ring.
    struct Rig {
        dir: TempDir,
        database: Database,
        marks: Marks,
    }

    impl Rig {
        fn new() -> Self {
            let dir = TempDir::new().unwrap();
            Database::create(&dir.path().join("log"), &Marks::default()).unwrap();
            Self::open(dir)
        }

        fn open(dir: TempDir) -> Self {
            let (database, marks) = Database::open(&dir.path().join("log")).unwrap();
            Self { dir, database: Database { ring_bytes: RING, ..database }, marks }
        }

        fn reopen(self) -> Self {
            drop(self.database);
            Self::open(self.dir)
        }

        /// Appends about `bytes` in entries of uneven sizes.
        fn append(&mut self, bytes: u64) {
            for _ in 0..bytes / 20_000 {
                let first = self.marks.held().end;
                let sizes =
                    (first..first + 16).map(|i| (i, (i.pow(3) % 97).pow(2) as usize * 2 / 5));
                let entries: Vec<_> = sizes.map(|(index, bytes)| entry(1, index, bytes)).collect();
                self.marks.last = Some(entries[15].log_id);
                self.database.write(&[Edit::Append(entries)], &self.marks, false).unwrap();
            }
        }

        fn purge(&mut self) {
            self.marks.purged = self.marks.last;
        }

        fn stored(&self) -> u64 {
            let counted = self.database.stored_bytes.load(Ordering::Relaxed);
            assert_eq!(counted, self.database.measure().unwrap());
            counted
        }

        fn disk_bytes(&self) -> u64 {
            fs::metadata(&self.database.path).unwrap().blocks() * 512
        }
    }

    #[test]
    fn a_steady_load_takes_no_more_disk_once_the_ring_is_full() {
        let (mut rig, mut disk) = (Rig::new(), Vec::new());
        for round in 0..12 {
            rig.append(RING * 3 / 4);
            rig.purge();
            if round > 1 {
                assert!((RING - 4096..=RING).contains(&rig.stored()));
                disk.push(rig.disk_bytes());
            }
        }
        assert!(disk[disk.len() - 1] < disk[0] + RING / 8, "{disk:?}");
    }

    #[test]
    fn a_rewrite_keeps_the_held_entries_and_no_trace_of_the_others() {
        let mut rig = Rig::new();
        let holds = |rig: &Rig, index: u8| {
            let file = fs::read(&rig.database.path).unwrap();
            file.chunks(500).any(|chunk| chunk == [index; 500])
        };
        let entries: Vec<_> = (0..100).map(|index| entry(1, index, 100_000)).collect();
        (rig.marks.purged, rig.marks.last) = (Some(entries[9].log_id), Some(entries[99].log_id));
        rig.database.ring_bytes = u64::MAX;
        rig.database.write(&[Edit::Append(entries)], &rig.marks, false).unwrap();
        assert!(holds(&rig, 9) && rig.database.traces_from().unwrap() == 0);

        rig.database.rewrite().unwrap();
        rig.append(20_000);
        let rig = rig.reopen();
        assert!(!holds(&rig, 9) && holds(&rig, 10) && rig.database.traces_from().unwrap() == 10);
        assert_eq!(rig.database.read(rig.marks.held(), usize::MAX).unwrap().len(), 90 + 16);
    }

    #[test]
    fn entries_beyond_the_ring_stay_until_they_are_purged() {
        let mut rig = Rig::new();
        rig.append(RING * 3);
        let cut = rig.marks.held().end - 100;
        rig.marks.last = Some(entry(1, cut - 1, 0).log_id);
        rig.database.write(&[Edit::DeleteFrom(cut)], &rig.marks, false).unwrap();
        assert!(rig.stored() > RING * 2);

        let mut rig = rig.reopen();
        assert_eq!(rig.database.read(0..cut, usize::MAX).unwrap().len() as u64, cut);
        rig.purge();
        rig.append(RING / 2);
        assert!(rig.stored() <= RING);
        let rig = rig.reopen();
        let held = rig.database.read(rig.marks.held(), usize::MAX).unwrap();
        assert!(held.iter().map(|entry| entry.log_id.index).eq(cut..rig.marks.held().end));
    }
}
