//! A server's latency history on its disk: seconds for an hour, minutes for two days and hours for five weeks.
//!
//! It is one redb file beside the Raft log, and shares nothing with that. A server works without it: what
//! cannot be written waits in memory and at the hosts, and what cannot be read is fetched from a peer.
//! Every call blocks on the disk.

mod catalogue;
mod room;
mod tables;
mod upkeep;
mod view;

use std::{
    fs, io,
    panic::{AssertUnwindSafe, catch_unwind},
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use parking_lot::Mutex;
use redb::{Database, ReadableDatabase};
use tailbound_feed::{Checkpoint, Slice, Snapshot, Tier};

pub use catalogue::Catalogue;
use room::Room;
use tables::Tables;
pub use view::View;

/// The kernel's cache serves the rest.
const PAGE_CACHE_BYTES: usize = 4 << 20;

/// Why the history could not be read or written.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// Nothing was changed.
    #[error("its disk has only {0} MiB free, which is left to the log")]
    NoRoom(u64),
    /// The file is of no more use, and has been replaced by an empty one.
    #[error("its file is damaged ({0}), and was quarantined")]
    Damaged(String),
    /// Trying again may help.
    #[error("{0}")]
    Failed(String),
}

impl<E: Into<redb::Error>> From<E> for Error {
    fn from(error: E) -> Self {
        use io::ErrorKind::{InvalidData, UnexpectedEof};
        use redb::Error::{DatabaseAlreadyOpen, DatabaseClosed, Io, LockPoisoned, PreviousIo};
        match error.into() {
            Io(error) if matches!(error.kind(), InvalidData | UnexpectedEof) => {
                Self::Damaged(error.to_string())
            }
            error @ (Io(_) | PreviousIo | DatabaseAlreadyOpen | DatabaseClosed
            | LockPoisoned(_)) => Self::Failed(error.to_string()),
            error => Self::Damaged(error.to_string()),
        }
    }
}

/// The file.
#[derive(Debug)]
pub struct Archive {
    folder: PathBuf,
    max_bytes: u64,
    /// `None` until it is opened, and again after a failure, which leaves redb unable to go on.
    database: Mutex<Option<Arc<Database>>>,
    bytes: AtomicU64,
    log_needs: AtomicU64,
    /// Slices that a reader found damaged, which the next write deletes so that a peer's take their place.
    damaged: Mutex<Vec<(Tier, u64)>>,
}

impl Archive {
    /// The history in `folder`, whose slices may take `max_bytes`. It is opened or made when it is first used.
    pub fn new(folder: &Path, max_bytes: u64) -> Self {
        let (database, bytes, log_needs, damaged) = Default::default();
        Self { folder: folder.into(), max_bytes, database, bytes, log_needs, damaged }
    }

    fn path(&self) -> PathBuf {
        self.folder.join("history.redb")
    }

    /// The size of its slices, as of the last write.
    pub fn bytes(&self) -> u64 {
        self.bytes.load(Relaxed)
    }

    /// Whether it is deleting slices, or soon will be, to stay within its size.
    pub fn is_full(&self) -> bool {
        self.bytes() >= self.max_bytes / 10 * 9 || self.room().is_cramped()
    }

    /// What was in memory at the last checkpoint, if there was one. After [`Error::Failed`] nothing may
    /// be written until this has succeeded, or an empty history would take the place of that one.
    pub fn load(&self) -> Result<Option<Snapshot>, Error> {
        if !self.path().try_exists()? {
            return Ok(None);
        }
        self.attempt(|database| View::new(self, database.begin_read()?)?.load())
    }

    fn quarantine(&self) -> Result<(), Error> {
        Ok(fs::rename(self.path(), self.path().with_extension("damaged"))?)
    }

    /// The slices as they are now. It holds none if the file cannot be read.
    pub fn view(&self) -> View<'_> {
        let database = self.database.lock().clone();
        let open = |database: Arc<Database>| View::new(self, database.begin_read().ok()?).ok();
        database.and_then(open).unwrap_or_else(|| View::empty(self))
    }

    /// Makes a checkpoint durable, and then some of the rollups and deletions that are due.
    pub fn write(&self, checkpoint: &Checkpoint) -> Result<(), Error> {
        self.change(|tables| {
            for (tier, start) in std::mem::take(&mut *self.damaged.lock()) {
                tables.remove(tier, start)?;
            }
            let most = if self.room().is_cramped() { upkeep::size(tables)? } else { u64::MAX };
            tables.apply(checkpoint)?;
            upkeep::roll_up_an_hour(tables, &checkpoint.header)?;
            let bytes = upkeep::prune(tables, &checkpoint.header, self.max_bytes.min(most))?;
            self.bytes.store(bytes, Relaxed);
            Ok(())
        })
    }

    /// Stores slices of a peer's that [`Catalogue::wanted`] named.
    pub fn adopt(&self, slices: &[(Tier, u64, Slice)]) -> Result<(), Error> {
        self.change(|tables| {
            let Some(header) = tables.header()? else { return Ok(()) };
            // A copy may have brought them back into memory meanwhile.
            let shelved =
                slices.iter().filter(|(tier, start, _)| upkeep::is_shelved(&header, *tier, *start));
            shelved
                .into_iter()
                .try_for_each(|(tier, start, slice)| tables.adopt(*tier, *start, slice))
        })
    }

    /// From now on it leaves at least this much of the disk free, however small the disk is.
    pub fn leave_to_log(&self, bytes: u64) {
        self.log_needs.store(bytes, Relaxed);
    }

    fn room(&self) -> Room<'_> {
        Room::new(&self.folder, self.log_needs.load(Relaxed))
    }

    fn change(&self, change: impl FnOnce(&mut Tables) -> Result<(), Error>) -> Result<(), Error> {
        self.room().take(0)?;
        self.attempt(|database| {
            let mut transaction = database.begin_write()?;
            // Or a start after a crash would have to read the whole file.
            transaction.set_quick_repair(true);
            change(&mut Tables::open(&transaction, self.room())?)?;
            Ok(transaction.commit()?)
        })
    }

    fn attempt<T>(&self, work: impl FnOnce(&Database) -> Result<T, Error>) -> Result<T, Error> {
        let result = unless_it_panics(|| {
            let open = self.database.lock().clone();
            let database = match open {
                Some(database) => database,
                None => {
                    let database =
                        Database::builder().set_cache_size(PAGE_CACHE_BYTES).create(self.path())?;
                    fs::File::open(&self.folder)?.sync_all()?;
                    self.database.lock().insert(Arc::new(database)).clone()
                }
            };
            work(&database)
        });
        if let Err(error @ (Error::Damaged(_) | Error::Failed(_))) = &result {
            let database = self.database.lock().take();
            drop(catch_unwind(AssertUnwindSafe(|| drop(database))));
            if let Error::Damaged(_) = error {
                self.quarantine()?;
            }
        }
        result
    }
}

/// Fails unless the disk of `folder` can take `bytes` more, and still leave the log its share and what that `needs`.
pub fn take_room(folder: &Path, needs: u64, bytes: u64) -> Result<(), Error> {
    Room::new(folder, needs).take(bytes)
}

/// redb trusts its file, and may panic on damage.
fn unless_it_panics<T>(work: impl FnOnce() -> Result<T, Error>) -> Result<T, Error> {
    catch_unwind(AssertUnwindSafe(work))
        .unwrap_or_else(|_| Err(Error::Damaged("its structure is unreadable".into())))
}
