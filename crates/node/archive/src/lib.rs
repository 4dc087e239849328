//! Reads `history.redb`, in which releases up to 0.5 kept the latency history, so that it can be imported.
//!
//! Every call blocks on the disk.

mod expected;
mod export;
mod header;
mod overlay;
mod tables;

use std::{
    io,
    panic::{AssertUnwindSafe, catch_unwind},
    path::{Path, PathBuf},
};

use redb::{Database, ReadableDatabase};

use self::{header::Header, overlay::Overlay, tables::Tables};

/// The kernel's cache serves the rest.
const PAGE_CACHE_BYTES: usize = 4 << 20;

/// Why the history could not be read.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The file, or this part of it, is of no more use.
    #[error("its file is damaged ({0})")]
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

/// The file, as its last checkpoint left it. It is only read.
pub struct Archive {
    tables: Tables,
    header: Header,
    _database: Guarded,
}

/// redb writes as it closes a file, and may panic on damage then too.
struct Guarded(Option<Database>);

impl Drop for Guarded {
    fn drop(&mut self) {
        drop(catch_unwind(AssertUnwindSafe(|| drop(self.0.take()))));
    }
}

impl Archive {
    /// Where a server's data `folder` has it.
    pub fn path(folder: &Path) -> PathBuf {
        folder.join("history.redb")
    }

    /// `None` if the folder has no history.
    pub fn open(folder: &Path) -> Result<Option<Self>, Error> {
        let file = match Overlay::open(&Self::path(folder)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
            file => file?,
        };
        unless_it_panics(|| {
            let database =
                Database::builder().set_cache_size(PAGE_CACHE_BYTES).create_with_backend(file)?;
            let found = Tables::open(&database.begin_read()?)?;
            Ok(found.map(|(tables, header)| Self {
                tables,
                header,
                _database: Guarded(Some(database)),
            }))
        })
    }

    /// Of two servers' histories, the one with the higher weight is the fuller.
    pub fn weight(&self) -> u64 {
        self.header.books.dedup.admitted.saturating_add(1)
    }
}

/// redb trusts its file, and may panic on damage.
fn unless_it_panics<T>(work: impl FnOnce() -> Result<T, Error>) -> Result<T, Error> {
    catch_unwind(AssertUnwindSafe(work))
        .unwrap_or_else(|_| Err(Error::Damaged("its structure is unreadable".into())))
}
