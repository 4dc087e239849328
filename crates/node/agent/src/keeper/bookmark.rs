//! Where the copying of a task's output stands, for its next launch and for the next keeper.
//!
//! The file is overwritten in place, which a full disk allows. Its first byte says whether the held
//! bytes can be trusted, and is set only once they are whole.

use std::{
    fs::{self, File},
    io::Read,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
};

use tailbound_model::TaskId;

use crate::folder::Folder;

pub fn beside(fifo: &Path) -> PathBuf {
    fifo.with_extension("bookmark")
}

/// The bytes that were dropped, and that the log does not mention.
pub fn lost_output(bookmark: &Path) -> u64 {
    let bytes = fs::read(bookmark).unwrap_or_default();
    postcard::from_bytes::<(bool, u64)>(&bytes).map_or(0, |(_, lost)| lost)
}

/// Moves such a count of an ended task to its log, which needs no room.
pub fn keep_last(folder: &Folder, task: TaskId) {
    let bookmark = beside(&folder.output(task));
    if lost_output(&bookmark) > 0
        && let Err(error) = fs::rename(bookmark, folder.last_bookmark(task))
    {
        tracing::warn!(%task, %error, "cannot note that output was dropped");
    }
}

/// A bookmark that cannot be written reads as one that says nothing.
pub struct Bookmark(Option<File>);

impl Bookmark {
    /// Also returns the bytes of output that were lost, and those that were held back, if that is known.
    pub fn open(path: &Path) -> (Self, u64, Option<Vec<u8>>) {
        let file = File::options().create(true).truncate(false).read(true).write(true).open(path);
        let (mut file, mut bytes) = (file.ok(), Vec::new());
        let _ = file.as_mut().map(|file| file.read_to_end(&mut bytes));
        let (is_whole, lost, held): (bool, u64, Vec<u8>) =
            postcard::from_bytes(&bytes).unwrap_or_default();
        (Self(file), lost, is_whole.then_some(held))
    }

    /// Says that more is about to be taken out of the FIFO.
    pub fn spoil(&self) {
        self.write(&[0]);
    }

    pub fn set(&self, lost: u64, held: Option<&[u8]>) {
        let bytes = postcard::to_stdvec(&(false, lost, held.unwrap_or_default()));
        if bytes.is_ok_and(|bytes| self.write(&bytes)) && held.is_some() {
            self.write(&[1]);
        }
    }

    fn write(&self, bytes: &[u8]) -> bool {
        self.0.as_ref().is_some_and(|file| file.write_all_at(bytes, 0).is_ok())
    }
}
