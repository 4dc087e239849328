//! The one current snapshot. A backup is a file of the same kind.

use std::{
    fs::File,
    io::{self, Seek},
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering},
    },
    time::Duration,
};

use bytes::Bytes;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tempfile::NamedTempFile;

use super::{FORMAT, sealed};
use crate::{
    StateMachine, StorageError,
    raft_types::SnapshotMeta,
    removals::{Departures, Removals},
};

/// A snapshot is due when the log has grown by this, or by a share of the last snapshot if that is
/// more. So snapshots multiply the writing by a bounded factor, and a restart has a bounded amount to replay.
pub(super) const DUE_AFTER_BYTES: u64 = 40 << 20;
/// With a quarter, the log of 4,000 busy hosts does not grow along with their keys and job records.
const DUE_DIVISOR: u64 = 4;
/// A small entry can be slow to apply, so one is also due after this much applying, which a restart would repeat.
const DUE_AFTER_WORK: Duration = Duration::from_secs(3);
/// A large snapshot is put off until there has been a second of applying for each of these.
const BYTES_PER_WORK_SECOND: u64 = 4 << 20;

/// The body of a snapshot file.
pub(crate) struct Image<S> {
    pub epoch: u64,
    pub meta: SnapshotMeta,
    pub removals: Removals,
    pub departures: Departures,
    pub state: S,
}

impl<S> Image<S> {
    pub fn map<T>(self, convert: impl FnOnce(S) -> T) -> Image<T> {
        let Self { epoch, meta, removals, departures, state } = self;
        Image { epoch, meta, removals, departures, state: convert(state) }
    }
}

/// It comes before the state, so that it can be read alone.
#[derive(Serialize, Deserialize)]
struct Header {
    epoch: u64,
    meta: SnapshotMeta,
    #[serde(default)]
    removals: Removals,
    #[serde(default)]
    departures: Departures,
}

impl Header {
    /// Checks the contents of the file at `path`. Returns its format and its encoded state too.
    fn take<'a>(path: &Path, bytes: &'a [u8]) -> Result<(Self, u32, &'a [u8]), StorageError> {
        let (format, body) = sealed::unseal(path, bytes)?;
        let (header, state) = match format {
            FORMAT => tailbound_codec::take(body).map_err(sealed::unreadable(path))?,
            _ => tailbound_migration::server::snapshot_header(body)
                .map_err(sealed::unreadable(path))?,
        };
        Ok((header, format, state))
    }
}

impl Image<()> {
    /// Checks the contents of the file at `path`, and decodes all but the state.
    pub fn header(path: &Path, bytes: &[u8]) -> Result<Self, StorageError> {
        let (Header { epoch, meta, removals, departures }, ..) = Header::take(path, bytes)?;
        Ok(Self { epoch, meta, removals, departures, state: () })
    }
}

impl<S: StateMachine> Image<S> {
    /// Checks and decodes the contents of the file at `path`.
    pub fn decode(path: &Path, bytes: &[u8]) -> Result<Self, StorageError> {
        let (Header { epoch, meta, removals, departures }, format, state) =
            Header::take(path, bytes)?;
        let state: S = match format {
            FORMAT => tailbound_codec::decode_whole(state).map_err(sealed::unreadable(path))?,
            _ => S::decode_earlier(format, state).map_err(sealed::unreadable(path))?,
        };
        state.check_version().map_err(sealed::unreadable(path))?;
        Ok(Self { epoch, meta, removals, departures, state })
    }
}

impl<S: Serialize> Image<S> {
    fn encode(&self) -> Vec<u8> {
        let header = Header {
            epoch: self.epoch,
            meta: self.meta.clone(),
            removals: self.removals.clone(),
            departures: self.departures.clone(),
        };
        tailbound_codec::append(&self.state, tailbound_codec::encode(&header))
    }

    pub fn save(&self, path: &Path) -> Result<(), StorageError> {
        let file =
            sealed::stage(path, &self.encode()).and_then(|staged| sealed::publish(staged, path));
        file.map(drop).map_err(StorageError::io(path))
    }

    /// Writes it to a file in `folder` that has no name, and returns that, ready to be read.
    pub fn save_unnamed(&self, folder: &Path) -> Result<File, StorageError> {
        let write = || {
            let mut file = tempfile::tempfile_in(folder)?;
            sealed::seal(&file, &self.encode())?;
            file.rewind().map(|()| file)
        };
        write().map_err(StorageError::io(folder))
    }
}

/// A snapshot's contents, as openraft passes them around.
#[derive(Clone, Debug)]
pub(crate) enum SnapshotData {
    /// An open file, which stays readable after a newer snapshot takes its name.
    Stored(Arc<File>),
    Received(Bytes),
}

struct Current {
    meta: SnapshotMeta,
    file: Arc<File>,
    bytes: u64,
}

/// Opening, reading and writing block on the disk.
pub(crate) struct Snapshots {
    path: PathBuf,
    current: Mutex<Option<Current>>,
    /// Held while the file is replaced, since building and installing can overlap.
    replacing: Mutex<()>,
    rotten: AtomicBool,
    /// The size of the entries applied since the last snapshot was begun, and the time that they took.
    uncovered: Mutex<(u64, Duration)>,
    /// See [`StateMachine::erased_at`].
    erased_at: AtomicU64,
}

impl Snapshots {
    /// Opens and checks the snapshot at `path`, if there is one.
    pub(super) fn open(path: PathBuf) -> Result<Self, StorageError> {
        let file = File::open(&path);
        let snapshots = Self {
            path,
            current: Mutex::new(None),
            replacing: Mutex::new(()),
            rotten: false.into(),
            uncovered: Mutex::default(),
            erased_at: 0.into(),
        };
        let file = match file {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(snapshots),
            file => Arc::new(file.map_err(StorageError::io(&snapshots.path))?),
        };
        let bytes = snapshots.read(&SnapshotData::Stored(file.clone()))?;
        let Image { meta, .. } = Image::header(&snapshots.path, &bytes)?;
        *snapshots.current.lock() = Some(Current { meta, file, bytes: bytes.len() as u64 });
        Ok(snapshots)
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    pub fn current(&self) -> Option<(SnapshotMeta, SnapshotData)> {
        let current = self.current.lock();
        current.as_ref().map(|held| (held.meta.clone(), SnapshotData::Stored(held.file.clone())))
    }

    pub fn size_bytes(&self) -> u64 {
        self.current.lock().as_ref().map_or(0, |held| held.bytes)
    }

    pub fn note_applied(&self, bytes: usize, took: Duration) {
        let mut uncovered = self.uncovered.lock();
        *uncovered = (uncovered.0 + bytes as u64, uncovered.1 + took);
    }

    pub fn note_covered(&self) {
        *self.uncovered.lock() = Default::default();
    }

    pub fn note_erased(&self, index: u64) {
        self.erased_at.store(index, Ordering::Relaxed);
    }

    pub fn erased_at(&self) -> u64 {
        self.erased_at.load(Ordering::Relaxed)
    }

    /// Whether the log has outgrown the snapshot, or the file has failed its checksum.
    pub fn is_due(&self) -> bool {
        let size = self.size_bytes();
        let (bytes, work) = *self.uncovered.lock();
        bytes >= DUE_AFTER_BYTES.max(size / DUE_DIVISOR)
            || work >= DUE_AFTER_WORK.max(Duration::from_secs(size / BYTES_PER_WORK_SECOND))
            || self.rotten.load(Ordering::Relaxed)
    }

    /// Reads a snapshot into memory, and checks it.
    pub fn read(&self, data: &SnapshotData) -> Result<Bytes, StorageError> {
        let bytes = match data {
            SnapshotData::Stored(file) => read_all(file).map_err(StorageError::io(&self.path))?,
            SnapshotData::Received(bytes) => bytes.clone(),
        };
        sealed::unseal(&self.path, &bytes).inspect_err(|_| {
            self.rotten.fetch_or(matches!(data, SnapshotData::Stored(_)), Ordering::Relaxed);
        })?;
        Ok(bytes)
    }

    pub fn write(&self, image: &Image<impl Serialize>) -> io::Result<SnapshotData> {
        self.replace(&image.meta, sealed::stage(&self.path, &image.encode())?)
    }

    pub fn write_copy(&self, meta: &SnapshotMeta, bytes: &[u8]) -> io::Result<SnapshotData> {
        self.replace(meta, sealed::stage_copy(&self.path, bytes)?)
    }

    /// Makes `staged` the current snapshot, unless a newer one got there first.
    fn replace(&self, meta: &SnapshotMeta, staged: NamedTempFile) -> io::Result<SnapshotData> {
        let _replacing = self.replacing.lock();
        if self.current().is_some_and(|(held, _)| held.last_log_id > meta.last_log_id) {
            return Ok(SnapshotData::Stored(Arc::new(staged.into_file())));
        }
        let file = Arc::new(sealed::publish(staged, &self.path)?);
        let bytes = file.metadata()?.len();
        // Closing the old file frees its blocks, which is too slow to do under the lock.
        let _old =
            self.current.lock().replace(Current { meta: meta.clone(), file: file.clone(), bytes });
        self.rotten.store(false, Ordering::Relaxed);
        Ok(SnapshotData::Stored(file))
    }
}

fn read_all(file: &File) -> io::Result<Bytes> {
    let mut bytes = vec![0; file.metadata()?.len() as usize];
    file.read_exact_at(&mut bytes, 0)?;
    Ok(bytes.into())
}
