//! How much a volume holds, by which a copy that broke off is told from a whole one.

use std::{fs, io, os::unix::fs::MetadataExt, path::Path};

use tailbound_wire::Contents;

/// A count that the agent waits for stops here. A new PostgreSQL has a fifth of it.
pub const QUICK: u64 = 5000;

/// Counts up to `most` entries.
pub fn count(volume: &Path, most: u64) -> io::Result<Contents> {
    let (mut entries, mut bytes, mut folders) = (0, 0u64, vec![volume.to_owned()]);
    while let Some(folder) = folders.pop() {
        for entry in fs::read_dir(folder)? {
            let entry = entry?;
            match entry.metadata()? {
                found if found.is_file() => bytes = bytes.saturating_add(found.len()),
                found if found.is_dir() && entry.file_name() != "lost+found" => {
                    folders.push(entry.path());
                }
                _ => continue,
            }
            entries += 1;
            if entries == most {
                return Ok(Contents { entries, bytes: None });
            }
        }
    }
    Ok(Contents { entries, bytes: Some(bytes) })
}

/// Whether a quick look shows that nothing in the volume has changed since `note` was written. It goes
/// by the times that no copying can set.
pub fn is_older_than(volume: &Path, note: &Path) -> io::Result<bool> {
    let changed = |found: &fs::Metadata| (found.ctime(), found.ctime_nsec());
    let noted = changed(&note.metadata()?);
    let (mut entries, mut folders) = (0, vec![volume.to_owned()]);
    while let Some(folder) = folders.pop() {
        for entry in fs::read_dir(folder)? {
            let entry = entry?;
            let found = entry.metadata()?;
            entries += 1;
            if entries == QUICK || changed(&found) >= noted {
                return Ok(false);
            }
            if found.is_dir() && entry.file_name() != "lost+found" {
                folders.push(entry.path());
            }
        }
    }
    Ok(changed(&volume.metadata()?) < noted)
}

pub fn is_short_of(copy: Contents, source: Contents) -> bool {
    copy.entries < source.entries
        || copy.bytes.zip(source.bytes).is_some_and(|(copied, all)| copied < all)
}
