//! Cuts off the NULs that a power cut leaves where a file's size had reached the disk and its bytes had not.
//!
//! A task may print NULs too, and a reader's offset may lie beyond those. So only a log that is marked
//! as having none is cut. The mark goes before the first is written, and is synced with what a reader gets.

use std::{
    fs::{self, File},
    io,
    os::unix::fs::FileExt,
    path::Path,
};

use tailbound_model::TaskId;

use crate::folder::{Folder, numbered};

const MARK: &str = "no-nuls";

/// Call it while the log is empty.
pub(super) fn mark(folder: &Path) {
    let _then_it_is_never_cut = File::create(folder.join(MARK));
}

pub(super) fn unmark(folder: &Path) -> io::Result<()> {
    match fs::remove_file(folder.join(MARK)) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        removed => removed,
    }
}

/// Mends every log that a keeper may add to. The others are many, and are mended as they are read.
pub fn mend_all(folder: &Folder) {
    numbered(&folder.tasks()).into_iter().for_each(|task| mend(&folder.logs(TaskId(task))));
}

/// Call it before the log is first read or written after a boot. Later it finds nothing to do.
pub(super) fn mend(folder: &Path) {
    for start in numbered(folder) {
        let segment = folder.join(start.to_string());
        if let Err(error) = trim(&segment, &folder.join(MARK)) {
            tracing::debug!(path = %segment.display(), %error, "cannot mend a log");
        }
    }
}

fn trim(segment: &Path, mark: &Path) -> io::Result<()> {
    let (file, mut block) = (File::open(segment)?, [0; 4096]);
    let length = file.metadata()?.len();
    let mut end = length;
    while end > 0 && mark.exists() {
        let from = end.saturating_sub(block.len() as u64);
        let block = &mut block[..(end - from) as usize];
        file.read_exact_at(block, from)?;
        let last = block.iter().rposition(|byte| *byte != 0);
        end = from + last.map_or(0, |last| last as u64 + 1);
        if last.is_some() {
            break;
        }
    }
    // The mark is looked at last, since a keeper may be writing the task's first NUL.
    if end < length && mark.exists() {
        File::options().write(true).open(segment)?.set_len(end)?;
    }
    Ok(())
}
