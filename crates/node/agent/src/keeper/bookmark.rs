//! Where the copying of a task's output stands, for its next launch and for the next keeper.
//!
//! The file is overwritten in place, which a full disk allows, and in one short write, which a kill cannot tear.

use std::{
    fs::{self, File},
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
};

use serde::{Deserialize, Serialize};
use tailbound_model::TaskId;

use crate::{
    folder::{self, Folder},
    logs::Held,
};

/// Releases up to 0.3 began the file with 0 or 1.
const FORMAT: u8 = 2;

/// The copier's state between two batches of output.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Place {
    /// The offset in the log at which the next batch goes.
    pub offset: u64,
    /// Bytes that the disk had no room for, and that the log does not mention yet.
    pub lost: u64,
    /// What the redactor holds back, if that is known.
    pub held: Option<Held>,
}

/// The places around the batch that is being copied.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Marks {
    pub before: Place,
    /// Once the batch is in the log: the place after it, and how many bytes the stage has without it.
    pub after: Option<(Place, u64)>,
}

pub fn beside(fifo: &Path) -> PathBuf {
    fifo.with_extension("bookmark")
}

/// The bytes that were dropped, and that the log does not mention.
pub fn lost_output(bookmark: &Path) -> u64 {
    match read(bookmark) {
        Found::Marks(marks) => marks.after.map_or(marks.before, |(after, _)| after).lost,
        Found::Earlier { lost, .. } => lost,
    }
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

pub enum Found {
    Marks(Marks),
    /// From a keeper that had no stage, or from none.
    Earlier {
        lost: u64,
        held: Option<Vec<u8>>,
    },
}

pub fn read(path: &Path) -> Found {
    let bytes = fs::read(path).unwrap_or_default();
    folder::decode_as(FORMAT, &bytes).map(Found::Marks).unwrap_or_else(|_| {
        let (lost, held) = tailbound_migration::agent::bookmark(&bytes);
        Found::Earlier { lost, held }
    })
}

/// A bookmark that cannot be written reads as one that says nothing.
pub struct Bookmark(Option<File>);

impl Bookmark {
    pub fn open(path: &Path) -> Self {
        Self(File::options().create(true).truncate(false).write(true).open(path).ok())
    }

    pub fn set(&self, marks: Marks) {
        if let Some(file) = &self.0
            && file.write_all_at(&folder::encode_as(FORMAT, &marks), 0).is_err()
        {
            let _stale = file.set_len(0);
        }
    }
}
