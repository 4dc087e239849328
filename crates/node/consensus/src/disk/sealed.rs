//! Files that are replaced whole and carry a format version and a checksum.
//!
//! The layout is a magic number, the format, a body, and a CRC-32 of all that.

use std::{
    fs::File,
    io::{self, Write},
    path::Path,
};

use tempfile::NamedTempFile;

use super::{FORMAT, OLDEST_FORMAT};
use crate::StorageError;

const MAGIC: &[u8; 8] = b"TAILBND\n";
/// Starts the name of a file that is still being written.
pub(super) const STAGING_PREFIX: &str = ".staging";
/// A large file is synced in steps, or its final sync would hold up the log's behind it.
const SYNC_STEP_BYTES: usize = 4 << 20;

/// Writes `body` beside `path`, ready for [`publish`].
pub(super) fn stage(path: &Path, body: &[u8]) -> io::Result<NamedTempFile> {
    let staged = beside(path)?;
    seal(staged.as_file(), body)?;
    Ok(staged)
}

/// Writes `body` to an empty file.
pub(super) fn seal(file: &File, body: &[u8]) -> io::Result<()> {
    let mut staged = Staged::new(file);
    staged.write_all(MAGIC)?;
    staged.write_all(&FORMAT.to_le_bytes())?;
    body.chunks(SYNC_STEP_BYTES).try_for_each(|chunk| staged.write_all(chunk))?;
    staged.write_all(&staged.checksum.clone().finalize().to_le_bytes())
}

/// Like [`stage`], for the contents of a file that is sealed already.
pub(super) fn stage_copy(path: &Path, sealed: &[u8]) -> io::Result<NamedTempFile> {
    let file = beside(path)?;
    let mut staged = Staged::new(file.as_file());
    sealed.chunks(SYNC_STEP_BYTES).try_for_each(|chunk| staged.write_all(chunk))?;
    Ok(file)
}

/// Durably replaces `path`. A crash leaves the old file or the new one.
pub(super) fn publish(staged: NamedTempFile, path: &Path) -> io::Result<File> {
    staged.as_file().sync_all()?;
    let file = staged.persist(path)?;
    File::open(folder_of(path))?.sync_all()?;
    Ok(file)
}

/// Checks the contents of the file at `path`, and returns its format and its body.
pub(super) fn unseal<'a>(path: &Path, sealed: &'a [u8]) -> Result<(u32, &'a [u8]), StorageError> {
    let foreign = || StorageError::damaged(path, "it is cut short, or not a Tailbound file");
    let (covered, checksum) = sealed.split_last_chunk().ok_or_else(foreign)?;
    let rest = covered.strip_prefix(MAGIC).and_then(<[u8]>::split_first_chunk);
    let (format, body) = rest.ok_or_else(foreign)?;
    if crc32fast::hash(covered) != u32::from_le_bytes(*checksum) {
        return Err(StorageError::damaged(path, "its checksum does not match"));
    }
    let format = u32::from_le_bytes(*format);
    check_format(path, format)?;
    Ok((format, body))
}

pub(super) fn check_format(path: &Path, format: u32) -> Result<(), StorageError> {
    if (OLDEST_FORMAT..=FORMAT).contains(&format) {
        return Ok(());
    }
    let problem = format!(
        "it has format {format}, and this version reads formats {OLDEST_FORMAT} to {FORMAT}"
    );
    Err(StorageError::Unsupported { path: path.into(), problem })
}

/// The error for a body that cannot be decoded, although its checksum was right.
pub(super) fn unreadable<E: ToString>(path: &Path) -> impl FnOnce(E) -> StorageError {
    |error| StorageError::Unsupported { path: path.into(), problem: error.to_string() }
}

fn folder_of(path: &Path) -> &Path {
    path.parent().filter(|folder| !folder.as_os_str().is_empty()).unwrap_or(Path::new("."))
}

fn beside(path: &Path) -> io::Result<NamedTempFile> {
    NamedTempFile::with_prefix_in(STAGING_PREFIX, folder_of(path))
}

struct Staged<'a> {
    file: &'a File,
    checksum: crc32fast::Hasher,
    unsynced_bytes: usize,
}

impl<'a> Staged<'a> {
    fn new(file: &'a File) -> Self {
        Self { file, checksum: crc32fast::Hasher::new(), unsynced_bytes: 0 }
    }
}

impl Write for Staged<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        if self.unsynced_bytes >= SYNC_STEP_BYTES {
            self.file.sync_data()?;
            self.unsynced_bytes = 0;
        }
        let written = self.file.write(bytes)?;
        self.checksum.update(&bytes[..written]);
        self.unsynced_bytes += written;
        Ok(written)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.file.flush()
    }
}
