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

/// A number that any change in the volume changes, if a quick look sees all of it. It adds up the
/// times that no copying can set.
pub fn stamp(volume: &Path) -> Option<i64> {
    let changed = |it: &fs::Metadata| it.ctime() << 30 | it.ctime_nsec();
    let (mut sum, mut entries) = (changed(&volume.metadata().ok()?), 0);
    let mut folders = vec![volume.to_owned()];
    while let Some(folder) = folders.pop() {
        for entry in fs::read_dir(folder).ok()? {
            let entry = entry.ok()?;
            let found = entry.metadata().ok()?;
            (sum, entries) = (sum.wrapping_add(changed(&found)), entries + 1);
            if entries == QUICK {
                return None;
            }
            if found.is_dir() && entry.file_name() != "lost+found" {
                folders.push(entry.path());
            }
        }
    }
    Some(sum)
}

pub fn is_short_of(copy: Contents, source: Contents) -> bool {
    copy.entries < source.entries
        || copy.bytes.zip(source.bytes).is_some_and(|(copied, all)| copied < all)
}
