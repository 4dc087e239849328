//! Tells the NULs that a task printed from those that a power cut leaves, where a file's size had reached
//! the disk and its bytes had not.
//!
//! A power cut's NULs run to the end of a sector or of the file. So the writer lists a task's own NULs
//! that stand in such a place, in a file beside the segment and before it writes them. The list is synced with
//! what a reader gets. A segment is cut at the first such NUL that is not listed, which no reader has passed.

use std::{
    fs::{self, File},
    io::{self, Write},
    ops::Range,
    path::{Path, PathBuf},
};

use tailbound_model::TaskId;

use crate::{
    folder::{Folder, numbered},
    keeper,
};

const SECTOR_BYTES: usize = 512;
/// A listed range is its start and its end, in four bytes each.
const ENTRY_BYTES: usize = 8;

pub(super) fn list_of(segment: &Path) -> PathBuf {
    segment.with_extension("nuls")
}

/// The list of a segment that is being written.
pub(super) struct List(File);

impl List {
    /// Call it before a new segment is made. What an earlier release wrote to one stands as it is.
    pub fn open(segment: &Path) -> io::Result<Self> {
        let path = list_of(segment);
        let unlisted = if path.exists() { 0 } else { segment.metadata().map_or(0, |it| it.len()) };
        let mut list = Self(File::options().create(true).append(true).open(&path)?);
        let written = list.write((unlisted > 0).then_some(0..unlisted as usize));
        written.map(|()| list).inspect_err(|_| drop(fs::remove_file(path)))
    }

    /// Call it before `bytes` are written at `offset`.
    pub fn add(&mut self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.write(doubtful(offset as usize, bytes))
    }

    fn write(&mut self, ranges: impl IntoIterator<Item = Range<usize>>) -> io::Result<()> {
        let ends = ranges.into_iter().flat_map(|range| [range.start, range.end]);
        self.0.write_all(&Vec::from_iter(ends.flat_map(|end| (end as u32).to_le_bytes())))
    }
}

/// The NULs at the end of each sector, and of the whole, among `bytes` that stand at `offset`.
fn doubtful(offset: usize, bytes: &[u8]) -> Vec<Range<usize>> {
    let (first, rest) = bytes.split_at(bytes.len().min(SECTOR_BYTES - offset % SECTOR_BYTES));
    let (mut runs, mut end) = (Vec::<Range<usize>>::new(), offset);
    for sector in [first].into_iter().chain(rest.chunks(SECTOR_BYTES)) {
        end += sector.len();
        let start = end - sector.iter().rev().take_while(|byte| **byte == 0).count();
        match runs.last_mut() {
            _ if start == end => {}
            Some(last) if last.end == start => last.end = end,
            _ => runs.push(start..end),
        }
    }
    runs
}

/// Mends every log that a keeper may add to, but for those whose tasks have lived on. The others are many,
/// and are mended as they are read.
pub fn mend_all(folder: &Folder) {
    let tasks = numbered(&folder.tasks()).into_iter().map(TaskId);
    let ended = tasks.filter(|task| keeper::lives(folder, *task) != Some(true));
    ended.for_each(|task| mend(&folder.logs(task)));
}

/// Call it before the log is first read or written after a boot. Later it finds nothing to do.
pub(super) fn mend(folder: &Path) {
    for start in numbered(folder) {
        let segment = folder.join(start.to_string());
        if let Err(error) = trim(&segment) {
            tracing::debug!(path = %segment.display(), %error, "cannot mend a log");
        }
    }
}

fn trim(segment: &Path) -> io::Result<()> {
    // The list is read last, since a keeper may be writing.
    let bytes = fs::read(segment)?;
    let list = fs::read(list_of(segment))?;
    let listed = Vec::from_iter(list.as_chunks::<ENTRY_BYTES>().0.iter().map(|entry| {
        let entry = u64::from_le_bytes(*entry);
        entry as u32 as usize..(entry >> 32) as usize
    }));
    let mut is_own = vec![false; bytes.len()];
    for range in &listed {
        let end = range.end.min(bytes.len());
        is_own[range.start.min(end)..end].fill(true);
    }
    if let Some(cut) = doubtful(0, &bytes).into_iter().flatten().find(|at| !is_own[*at]) {
        let kept = listed.iter().rposition(|range| range.start < cut && !range.is_empty());
        let cut_to = |path: &Path, length: usize| {
            File::options().write(true).open(path)?.set_len(length as u64)
        };
        cut_to(segment, cut)?;
        cut_to(&list_of(segment), kept.map_or(0, |last| last + 1) * ENTRY_BYTES)?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::FileExt;

    use super::*;
    use crate::logs::Writer;

    #[test]
    fn a_log_is_cut_at_the_first_nul_that_its_task_did_not_print() {
        let printed = [&b"text\0"[..], &[0; 700], b"\0a\0b", &b"c\0".repeat(600), b"end\0\0"];
        let whole = printed.concat();
        for lost in (0..=whole.len()).step_by(7).chain([whole.len()]) {
            let scratch = tempfile::tempdir().unwrap();
            let (mut log, segment) = (Writer::new(scratch.path().into()), scratch.path().join("0"));
            printed.iter().for_each(|bytes| log.append(bytes).unwrap());
            // The rest of one sector never reached the disk, though the later ones did.
            let hole = vec![0; (lost + 1).next_multiple_of(SECTOR_BYTES).min(whole.len()) - lost];
            let file = File::options().write(true).open(&segment).unwrap();
            file.write_all_at(&hole, lost as u64).unwrap();
            let is_harmed = fs::read(&segment).unwrap() != whole;
            mend(scratch.path());
            let kept = fs::read(&segment).unwrap();
            assert!(whole.starts_with(&kept) && (is_harmed || kept == whole), "{lost}");
            assert!(whole[kept.len().min(lost)..lost].iter().all(|byte| *byte == 0), "{lost}");
        }
    }

    #[test]
    fn the_nuls_in_a_log_of_an_earlier_release_stay_and_later_false_ones_go() {
        let scratch = tempfile::tempdir().unwrap();
        let segment = scratch.path().join("0");
        fs::write(&segment, "old\0\0").unwrap();
        mend(scratch.path());
        Writer::new(scratch.path().into()).append(b"new").unwrap();
        File::options().write(true).open(&segment).unwrap().set_len(900).unwrap();
        mend(scratch.path());
        assert_eq!(fs::read(&segment).unwrap(), b"old\0\0new");
    }
}
