//! Task output on disk. The keeper writes it, and the agent reads and expires it.
//!
//! A task's output, over all its restarts, is one stream of bytes. It is kept in segments named
//! after their first byte's offset, so a follower's offset stays good across a rotation.

mod answer;
mod nuls;
mod redact;
mod retention;

use std::{
    fs::{self, File},
    io::{self, Read, Seek, SeekFrom, Write},
    path::{Path, PathBuf},
};

pub use answer::answer;
use nuls::mend;
pub use nuls::mend_all;
pub use redact::{Held, Redactor, masked, with_quoted};
pub use retention::Retention;
use tailbound_hierarchy::LogChunk;
use tailbound_model::Memory;

use crate::{
    disk::Shortage,
    folder::{numbered, try_numbered},
};

const SEGMENT_BYTES: u64 = 2 << 20;
/// The newest segments of a task that are kept.
const SEGMENTS: usize = 5;

/// What stands in the log for output that was dropped.
pub fn note_of(lost: u64) -> String {
    format!("\n[up to {} of output did not fit on the host's disk]\n", Memory(lost))
}

/// Appends to one task's log. A task that prints nothing costs no file.
pub struct Writer {
    folder: PathBuf,
    open: Option<Segment>,
    is_committed: bool,
}

struct Segment {
    file: File,
    nuls: nuls::List,
    start: u64,
    length: u64,
}

impl Writer {
    pub fn new(folder: PathBuf) -> Self {
        Self { folder, open: None, is_committed: true }
    }

    /// Ending a task for room takes a moment and an agent, so a best-effort task's log stops short of a full disk.
    pub fn of_class(self, is_committed: bool) -> Self {
        Self { is_committed, ..self }
    }

    /// The offset that the next byte will have.
    pub fn end(&self) -> u64 {
        let on_disk = |start: u64| {
            start + self.folder.join(start.to_string()).metadata().map_or(0, |found| found.len())
        };
        match &self.open {
            Some(segment) => segment.start + segment.length,
            None => numbered(&self.folder).pop().map_or(0, on_disk),
        }
    }

    pub fn append(&mut self, bytes: &[u8]) -> io::Result<()> {
        if bytes.is_empty() {
            return Ok(());
        }
        if !self.is_committed && Shortage::is_dire_at(&self.folder) {
            return Err(io::ErrorKind::StorageFull.into());
        }
        // After a failed write the segment is opened again, which finds its true length.
        let mut segment = match self.open.take() {
            Some(segment) => segment,
            None => self.open_segment(try_numbered(&self.folder)?.pop().unwrap_or(0))?,
        };
        if segment.length >= SEGMENT_BYTES {
            for start in numbered(&self.folder).iter().rev().skip(SEGMENTS - 1) {
                let old = self.folder.join(start.to_string());
                let _if_it_has_one = fs::remove_file(nuls::list_of(&old));
                fs::remove_file(old)?;
            }
            segment = self.open_segment(segment.start + segment.length)?;
        }
        segment.nuls.add(segment.length, bytes)?;
        segment.file.write_all(bytes)?;
        segment.length += bytes.len() as u64;
        self.open = Some(segment);
        Ok(())
    }

    fn open_segment(&self, start: u64) -> io::Result<Segment> {
        if !self.folder.exists() {
            fs::create_dir(&self.folder)?;
        }
        let path = self.folder.join(start.to_string());
        let nuls = nuls::List::open(&path)?;
        let file = File::options().create(true).append(true).open(path)?;
        Ok(Segment { length: file.metadata()?.len(), file, nuls, start })
    }
}

/// Reads up to `limit` bytes from offset `from`, or the last `limit` bytes. They begin later than
/// `from` if that part has been rotated away, or a power cut took the end of a segment.
pub fn read(folder: &Path, from: Option<u64>, limit: u64) -> io::Result<LogChunk> {
    // Opened first, so that a rotation cannot take a segment away in mid-read.
    let mut segments = Vec::new();
    for start in try_numbered(folder)? {
        match File::open(folder.join(start.to_string())) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => {}
            file => segments.push((start, file?)),
        }
    }
    let (Some((oldest, _)), Some((newest, last))) = (segments.first(), segments.last()) else {
        let is_missing = !folder.try_exists()?;
        return Ok(LogChunk { from: 0, bytes: Vec::new(), end: 0, log: None, is_missing });
    };
    let end = newest + last.metadata()?.len();
    let mut gaps = Vec::new();
    for ((start, file), (next, _)) in segments.iter().zip(&segments[1..]) {
        gaps.extend(Some(start + file.metadata()?.len()..*next).filter(|gap| !gap.is_empty()));
    }
    let unbroken = gaps.iter().map(|gap| gap.end).rfind(|from| *from < end).unwrap_or(0);
    let from = from.unwrap_or(end.saturating_sub(limit).max(unbroken)).clamp(*oldest, end);
    let from = gaps.iter().fold(from, |from, gap| if gap.contains(&from) { gap.end } else { from });
    let mut bytes = Vec::new();
    for (start, mut file) in segments {
        let read = bytes.len() as u64;
        let Some(offset) = (from + read).checked_sub(start) else { break };
        file.seek(SeekFrom::Start(offset))?;
        file.take(limit - read).read_to_end(&mut bytes)?;
    }
    Ok(LogChunk { from, bytes, end, log: None, is_missing: false })
}

/// The bytes that a task's log takes on disk.
fn size(folder: &Path) -> u64 {
    let entries = fs::read_dir(folder).into_iter().flatten().flatten();
    entries.filter_map(|entry| entry.metadata().ok()).map(|metadata| metadata.len()).sum()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_reader_gets_past_a_segment_whose_end_was_lost() {
        let scratch = tempfile::tempdir().unwrap();
        fs::write(scratch.path().join("0.nuls"), "").unwrap();
        for (start, bytes) in [("0", "old\0\0"), ("10", ""), ("20", "new")] {
            fs::write(scratch.path().join(start), bytes).unwrap();
        }
        mend(scratch.path());
        let chunk = |from, text: &str| LogChunk {
            from,
            bytes: text.into(),
            end: 23,
            log: None,
            is_missing: false,
        };
        assert_eq!(read(scratch.path(), Some(0), 99).unwrap(), chunk(0, "old"));
        for from in [Some(3), Some(10), None] {
            assert_eq!(read(scratch.path(), from, 99).unwrap(), chunk(20, "new"));
        }
    }

    #[test]
    fn a_log_that_cannot_be_read_is_not_taken_for_an_empty_one() {
        let scratch = tempfile::tempdir().unwrap();
        assert_eq!(read(&scratch.path().join("none"), Some(5), 99).unwrap().end, 0);
        // A link to itself can be neither opened nor listed, even by root.
        let segment = scratch.path().join("0");
        std::os::unix::fs::symlink(&segment, &segment).unwrap();
        assert!(read(scratch.path(), Some(5), 99).is_err());
        assert!(read(&segment, Some(5), 99).is_err());
    }

    #[test]
    fn a_follower_reads_every_byte_once_across_rotations_and_writers() {
        let scratch = tempfile::tempdir().unwrap();
        let folder = scratch.path().join("7");
        let (mut written, mut followed) = (Vec::new(), Vec::new());
        for round in 0..40u8 {
            let chunk = vec![round; 400_000];
            Writer::new(folder.clone()).append(&chunk).unwrap();
            written.extend(chunk);
            while followed.len() < written.len() {
                let LogChunk { from, bytes, .. } =
                    read(&folder, Some(followed.len() as u64), 300_000).unwrap();
                assert_eq!(from, followed.len() as u64);
                followed.extend(bytes);
            }
        }
        assert!(followed == written);
        assert!(size(&folder) <= SEGMENTS as u64 * (SEGMENT_BYTES + 400_000));

        let LogChunk { from, bytes, .. } = read(&folder, Some(0), 3_000_000).unwrap();
        assert!(from > 0 && bytes == written[from as usize..][..3_000_000]);
        let end = written.len() as u64;
        assert_eq!(
            read(&folder, None, 2).unwrap(),
            LogChunk { from: end - 2, bytes: vec![39, 39], end, log: None, is_missing: false }
        );
        assert_eq!(
            read(&folder, Some(u64::MAX), 9).unwrap(),
            LogChunk { from: end, bytes: vec![], end, log: None, is_missing: false }
        );
    }
}
