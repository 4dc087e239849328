//! How much a volume holds, by which a copy that broke off is told from a whole one.

use std::{fs, io, path::Path};

use serde::{Deserialize, Serialize};

/// The agent waits for the count, so it stops here. A new PostgreSQL has a fifth of it.
const MAX_ENTRIES: u32 = 5000;

/// Its folders and plain files, which any way of copying keeps.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Contents {
    entries: u32,
    /// Unknown if there were too many entries.
    bytes: Option<u64>,
}

impl Contents {
    pub fn of(volume: &Path) -> io::Result<Self> {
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
                if entries == MAX_ENTRIES {
                    return Ok(Self { entries, bytes: None });
                }
            }
        }
        Ok(Self { entries, bytes: Some(bytes) })
    }

    pub fn is_short_of(self, source: Self) -> bool {
        self.entries < source.entries
            || self.bytes.zip(source.bytes).is_some_and(|(copied, all)| copied < all)
    }
}
