//! The note of the last epoch in which a task ran on a replica's folder.
//!
//! After a restore a replica may go on in a folder that it had been moved off. A later restore may use
//! any backup, so only the folder itself can tell of that.

use std::{fs, io::ErrorKind, path::Path};

use super::place::write_or_warn;

const EPOCH: &str = ".epoch";

/// The epoch, unless its note cannot be read. The first epoch, 0, leaves no note.
pub fn noted(folder: &Path) -> Option<u64> {
    match fs::read_to_string(folder.join(EPOCH)) {
        Err(error) if error.kind() == ErrorKind::NotFound => Some(0),
        text => text.ok()?.parse().ok(),
    }
}

/// Notes `epoch`, and returns whether that is news.
pub fn note(folder: &Path, epoch: u64) -> bool {
    let is_news = noted(folder) != Some(epoch);
    if is_news {
        write_or_warn(&folder.join(EPOCH), epoch.to_string().as_bytes());
    }
    is_news
}
