//! openraft's storage suite, and damage to every part of every file.

use std::{fs, sync::Arc, time::Duration};

use openraft::{
    EntryPayload, RaftLogReader,
    storage::{RaftLogStorage, RaftLogStorageExt},
    testing::log::{StoreBuilder, Suite},
};
use serde::{Deserialize, Serialize};
use tempfile::TempDir;

use super::{Disk, Folder, Log, sealed};
use crate::{
    Member, StateMachine, StorageError, history,
    machine::{self, Machine},
    raft_types::{Command, Entry, LogId, Types, Vote},
};

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Sum(u64);

impl StateMachine for Sum {
    type Command = u64;
    type Output = ();

    fn apply(&mut self, _: u64, term: &u64) {
        self.0 += term;
    }

    fn begin_epoch(&mut self, _: u64) {}
}

struct Fresh;

impl StoreBuilder<Types, Log, Machine, TempDir> for Fresh {
    async fn build(&self) -> Result<(TempDir, Log, Machine), openraft::StorageError<Types>> {
        let dir = TempDir::new().unwrap();
        let disk = Folder::lock(dir.path()).unwrap().open_or_start_empty("a").unwrap();
        Ok((dir, disk.log, Machine::new(machine::watched::<Sum>().0, disk.snapshots)))
    }
}

#[tokio::test]
async fn passes_the_storage_suite_of_openraft() {
    Suite::test_all(Fresh).await.unwrap();
}

#[test]
fn a_snapshot_is_due_at_40_mib_of_entries_that_took_no_time_and_not_before() {
    let (_dir, folder) = founded();
    let snapshots = folder.open_or_start_empty("a").unwrap().snapshots;
    snapshots.note_applied((40 << 20) - 1, Duration::ZERO);
    assert!(!snapshots.is_due());
    snapshots.note_applied(1, Duration::ZERO);
    assert!(snapshots.is_due());
    snapshots.note_covered();
    assert!(!snapshots.is_due());
}

pub(crate) fn entry(term: u64, index: u64, bytes: usize) -> Entry {
    let payload = EntryPayload::Normal(Command(vec![index as u8; bytes].into()));
    Entry { log_id: LogId::new(Vote::new(term, 1).leader_id, index), payload }
}

/// A new cluster's folder, whose log begins at index 2.
fn founded() -> (TempDir, Arc<Folder>) {
    let dir = TempDir::new().unwrap();
    let folder = Folder::lock(dir.path()).unwrap();
    history::init::<Sum>(&folder, &Member { name: "a".into(), ..Member::default() }).unwrap();
    (dir, Arc::new(folder))
}

/// Everything in the folder, as bytes to compare.
async fn contents(Disk { record, mut log, snapshots }: Disk) -> Vec<u8> {
    let entries = log.try_get_log_entries(..).await.unwrap();
    log.close();
    let snapshot = snapshots.read(&snapshots.current().unwrap().1).unwrap();
    tailbound_codec::encode(&(record, log.marks(), entries, snapshot))
}

#[tokio::test]
async fn reads_join_the_disk_to_the_cache() {
    let (_dir, folder) = founded();
    let mut log = folder.open().unwrap().log;
    log.blocking_append((2..10).map(|index| entry(1, index, 400_000))).await.unwrap();
    log.close();
    let mut log = folder.open().unwrap().log;
    log.truncate_after(Some(entry(1, 7, 0).log_id)).await.unwrap();
    log.blocking_append((8..12).map(|index| entry(2, index, 10))).await.unwrap();

    let ids = |entries: Vec<Entry>| -> Vec<_> {
        entries.iter().map(|entry| (entry.log_id.leader_id.term, entry.log_id.index)).collect()
    };
    assert_eq!(
        ids(log.try_get_log_entries(6..10).await.unwrap()),
        [(1, 6), (1, 7), (2, 8), (2, 9)]
    );
    assert_eq!(ids(log.limited_get_log_entries(2, 12).await.unwrap()), [(1, 2), (1, 3), (1, 4)]);
}

#[tokio::test]
async fn a_commit_whose_entry_never_arrived_is_forgotten() {
    let dir = TempDir::new().unwrap();
    let folder = Folder::lock(dir.path()).unwrap();
    let mut log = folder.open_or_start_empty("a").unwrap().log;
    log.save_committed(Some(entry(1, 9, 0).log_id)).await.unwrap();
    log.save_vote(&Vote::new(2, 1)).await.unwrap();
    log.close();
    assert_eq!(folder.open().unwrap().log.read_committed().await.unwrap(), None);
}

#[tokio::test]
async fn no_flipped_bit_or_truncation_goes_unnoticed() {
    let (dir, folder) = founded();
    let mut log = folder.open().unwrap().log;
    for batch in 0..4 {
        log.blocking_append((2..22).map(|index| entry(1, batch * 20 + index, 100))).await.unwrap();
    }
    // Taken while the log is open, as a crash would leave it.
    let files = ["record", "snapshot", "log.redb"]
        .map(|name| dir.path().join("state").join(name))
        .map(|path| (fs::read(&path).unwrap(), path));
    log.close();
    let intact = contents(folder.open().unwrap()).await;

    for (original, path) in &files {
        let used: Vec<_> = (0..original.len()).filter(|&at| original[at] != 0).collect();
        let header = used.iter().take(60);
        let flips = header.chain(used.iter().step_by(used.len() / 150 + 1)).map(|&at| {
            let mut bytes = original.clone();
            bytes[at] ^= 1 << (at % 8);
            (format!("a flip at {at}"), bytes)
        });
        let cuts = [0, 9, original.len() / 2, original.len() - 1]
            .map(|length| (format!("a cut at {length}"), original[..length].to_vec()));
        let mut noticed = 0;
        for (harm, bytes) in flips.chain(cuts) {
            files.iter().for_each(|(original, path)| fs::write(path, original).unwrap());
            fs::write(path, bytes).unwrap();
            match folder.open() {
                Ok(disk) => assert!(contents(disk).await == intact, "{harm} in {path:?}"),
                Err(StorageError::Damaged { .. }) => noticed += 1,
                Err(other) => panic!("{harm} in {path:?} was taken for: {other}"),
            }
        }
        assert!(noticed > 20, "{path:?}");
    }
}

#[test]
fn a_newer_format_is_refused_and_not_quarantined() {
    let (dir, folder) = founded();
    let path = dir.path().join("state/snapshot");
    let mut bytes = fs::read(&path).unwrap();
    bytes.truncate(bytes.len() - 4);
    bytes[8] += 1;
    bytes.extend(crc32fast::hash(&bytes).to_le_bytes());
    assert!(matches!(sealed::unseal(&path, &bytes), Err(StorageError::Unsupported { .. })));
    fs::write(&path, bytes).unwrap();
    assert!(matches!(folder.open_or_start_empty("a"), Err(StorageError::Unsupported { .. })));
    assert!(path.exists());
}
