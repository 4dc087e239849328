//! Finding the dirty pages of a job's files, and sending a few of them to the disk.

use std::{collections::BTreeMap, fs::File, io, ops::Range, os::fd::AsRawFd, sync::Arc};

use crate::FileId;

/// `cachestat`, of Linux 6.5, has this number on every architecture.
const SYS_CACHESTAT: libc::c_long = 451;
/// The page cache's largest folio. The kernel writes a folio whole, however little of it is asked for.
const FOLIO: u64 = 2 << 20;
/// A range is not split into smaller parts.
const GRAIN: u64 = 32 << 10;
/// The most files of one job that are remembered, and that one flush keeps open.
const MAX_FILES: usize = 4096;
const MAX_PARTS: usize = 64;

/// The bytes of a range that are dirty, and those that are on their way to the disk. The kernel visits
/// every cached folio of the range, so a large file is slow to ask about as a whole.
pub(crate) fn unwritten(file: &File, range: &Range<u64>) -> io::Result<[u64; 2]> {
    let (range, mut pages) = ([range.start, range.end - range.start], [0u64; 5]);
    // SAFETY: the arrays have the layouts of `struct cachestat_range` and `struct cachestat`.
    match unsafe { libc::syscall(SYS_CACHESTAT, file.as_raw_fd(), &range, &mut pages, 0) } {
        0 => Ok([pages[1], pages[2]].map(|pages| pages * rustix::param::page_size() as u64)),
        _ => Err(io::Error::last_os_error()),
    }
}

fn dirty(file: &File, range: &Range<u64>) -> u64 {
    unwritten(file, range).map_or(0, |[dirty, _]| dirty)
}

/// The files that one job has written to, each with the offset at which its last flush ended.
#[derive(Debug, Default)]
pub struct DirtyFiles(BTreeMap<FileId, u64>);

impl DirtyFiles {
    /// Takes note of a write. The file is forgotten once it is found clean.
    pub fn add(&mut self, file: FileId) {
        if self.0.len() < MAX_FILES {
            self.0.entry(file).or_default();
        }
    }

    /// Counts dirty bytes, until it has found `enough`.
    pub fn count(&mut self, enough: u64) -> u64 {
        let mut found = 0;
        self.scan(|_, _, _, bytes| {
            found += bytes;
            found >= enough
        });
        found
    }

    /// Starts writing about this many dirty bytes.
    pub fn flush(&mut self, bytes: u64) -> Flush {
        let mut flush = Flush::default();
        self.scan(|file, cursor, range, dirty| {
            *cursor = flush.start(file, range, dirty, bytes);
            flush.is_full(bytes)
        });
        flush
    }

    /// Shows `is_done` each range that has dirty bytes. Most writers go forwards, so it looks behind
    /// the cursors of large files last.
    fn scan(&mut self, mut is_done: impl FnMut(&Arc<File>, &mut u64, Range<u64>, u64) -> bool) {
        let (mut clean, mut unfinished) = (Vec::new(), Vec::new());
        // Gives `None` once it is done, and otherwise whether the span was clean.
        let mut visit = |file: &Arc<File>, cursor: &mut u64, span: Range<u64>| {
            let (mut range, mut is_clean) = (span.start..span.start + FOLIO, true);
            while range.start < span.end {
                let bytes = dirty(file, &range);
                is_clean &= bytes == 0;
                if bytes > 0 && is_done(file, cursor, range.clone(), bytes) {
                    return None;
                }
                range = range.end..span.end.min(2 * range.end - span.start);
            }
            Some(is_clean)
        };
        let mut both_passes = || {
            for (id, cursor) in &mut self.0 {
                let Ok((size, file)) = id.open().and_then(|it| Ok((it.metadata()?.len(), it)))
                else {
                    clean.push(id.clone());
                    continue;
                };
                let start = if *cursor > size { 0 } else { *cursor / FOLIO * FOLIO };
                match visit(&file.into(), cursor, start..size.next_multiple_of(FOLIO))? {
                    is_clean if start > 0 => unfinished.push((id.clone(), start, is_clean)),
                    true => clean.push(id.clone()),
                    false => {}
                }
            }
            for (id, end, was_clean) in unfinished.drain(..) {
                let Ok(file) = id.open() else { continue };
                if visit(&file.into(), self.0.get_mut(&id)?, 0..end)? && was_clean {
                    clean.push(id);
                }
            }
            Some(())
        };
        both_passes();
        clean.iter().for_each(|id| _ = self.0.remove(id));
    }
}

/// Writes that have been started.
#[derive(Debug, Default)]
pub struct Flush {
    parts: Vec<(Arc<File>, Range<u64>)>,
    /// How much they are.
    pub bytes: u64,
}

impl Flush {
    /// Whether the disk has taken them all. Waiting in the kernel would consume a write error that
    /// the job's own `fsync` has to report.
    pub fn is_done(&mut self) -> bool {
        let is_written = |(file, range): &mut (Arc<File>, _)| {
            !unwritten(file, range).is_ok_and(|[_, in_flight]| in_flight > 0)
        };
        while self.parts.pop_if(is_written).is_some() {}
        self.parts.is_empty()
    }

    fn is_full(&self, wanted: u64) -> bool {
        self.bytes + GRAIN / 2 > wanted || self.parts.len() >= MAX_PARTS
    }

    /// Writes from the start of a range that has so many dirty `bytes`, until `wanted` have been
    /// started in all. Returns how far it came.
    fn start(
        &mut self,
        file: &Arc<File>,
        mut range: Range<u64>,
        mut bytes: u64,
        wanted: u64,
    ) -> u64 {
        let (room, mut fits) = (wanted.saturating_sub(self.bytes), range.start);
        let mut taken = 0;
        while taken + bytes > room && range.end - fits > GRAIN {
            let middle = fits + ((range.end - fits) / 2).next_multiple_of(GRAIN);
            match dirty(file, &(fits..middle)) {
                lower if taken + lower >= room => (range.end, bytes) = (middle, lower),
                lower => {
                    (fits, taken, bytes) = (middle, taken + lower, bytes.saturating_sub(lower))
                }
            }
            range.start = if taken == 0 { fits } else { range.start };
        }
        let beyond = range.end..(range.end + 1).next_multiple_of(FOLIO);
        let before = dirty(file, &beyond);
        let (offset, length) = (range.start as i64, (range.end - range.start) as i64);
        // SAFETY: it takes no pointers. Pages that it fails to write stay the kernel's to write.
        unsafe {
            libc::sync_file_range(file.as_raw_fd(), offset, length, libc::SYNC_FILE_RANGE_WRITE)
        };
        self.bytes += taken + bytes + before.saturating_sub(dirty(file, &beyond));
        self.parts.push((file.clone(), range.clone()));
        range.end
    }
}
