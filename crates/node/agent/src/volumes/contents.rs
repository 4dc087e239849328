//! How much a volume holds, by which a copy that broke off is told from a whole one.

use std::{fs, io, path::Path};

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

pub fn is_short_of(copy: Contents, source: Contents) -> bool {
    copy.entries < source.entries
        || copy.bytes.zip(source.bytes).is_some_and(|(copied, all)| copied < all)
}

/// Whether a moved copy is whole, by what its replica `left` and what its `source` holds now, unless
/// neither tells. A source with less than was left may have been compacted, or emptied by the copying.
pub fn is_whole(copy: Contents, left: Option<Contents>, source: Option<Contents>) -> Option<bool> {
    if source == Some(copy) {
        Some(true)
    } else if source.into_iter().chain(left).any(|it| is_short_of(copy, it)) {
        Some(false)
    } else {
        left.is_none_or(|left| left.bytes.is_some()).then_some(true)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_copy_that_took_files_off_its_source_is_not_whole_for_having_more_than_that() {
        let all = |entries| Contents { entries, bytes: Some(entries) };
        assert_eq!(is_whole(all(60), Some(all(100)), Some(all(40))), Some(false));
        assert_eq!(is_whole(all(100), Some(all(100)), Some(all(0))), Some(true));
        let many = Some(Contents { entries: QUICK, bytes: None });
        assert_eq!(is_whole(all(6000), many, Some(all(4000))), None);
    }
}
