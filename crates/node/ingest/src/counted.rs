//! Lets the next agent recognise a retry of an export that this one has counted.
//!
//! Fingerprints are appended to a file, which outlives a crash of the agent with no sync; a crash of
//! the machine ends the tasks too. A thread of its own writes them, so a busy disk delays no span.

use std::{
    collections::HashSet,
    fs::{self, File},
    io::{self, Write},
    iter,
    path::{Path, PathBuf},
    sync::{OnceLock, mpsc},
    thread,
    time::Duration,
};

use parking_lot::Mutex;
use tailbound_transport::vital;

/// Two files of this size are kept. One holds a minute's exports of 100 tasks.
const FILE_BYTES: u64 = 512 << 10;
/// Fingerprints that may wait for the disk. Any more are not passed on.
const MAX_WAITING: usize = 8192;
/// Lets fingerprints share a write. Timely spans wait longer than this for their window to close.
const LINGER: Duration = Duration::from_millis(200);

/// The exports that earlier agents counted, and the way to add to them.
#[derive(Default)]
pub(crate) struct Counted {
    /// Sorted.
    earlier: Vec<u64>,
    recalled: OnceLock<HashSet<u64>>,
    writer: Mutex<Option<(mpsc::SyncSender<u64>, thread::JoinHandle<()>)>>,
}

impl Counted {
    pub fn open(path: PathBuf) -> io::Result<Self> {
        let mut earlier = Vec::new();
        for file in [older(&path), path.clone()] {
            let bytes = fs::read(file).unwrap_or_default();
            earlier.extend(bytes.as_chunks().0.iter().copied().map(u64::from_le_bytes));
        }
        earlier.sort_unstable();
        let (writer, waiting) = mpsc::sync_channel(MAX_WAITING);
        let thread = vital::thread("counted", move || write(&path, &waiting))?;
        Ok(Self { earlier, recalled: OnceLock::new(), writer: Mutex::new(Some((writer, thread))) })
    }

    /// Adds exports that an earlier agent counted, and that may not be in the file.
    pub fn recall(&self, exports: &[u64]) {
        let missing = exports.iter().copied().filter(|it| !self.by_earlier_agent(*it)).collect();
        self.recalled.get_or_init(|| missing).iter().for_each(|it| self.add(*it));
    }

    pub fn by_earlier_agent(&self, fingerprint: u64) -> bool {
        self.earlier.binary_search(&fingerprint).is_ok()
            || self.recalled.get().is_some_and(|it| it.contains(&fingerprint))
    }

    pub fn add(&self, fingerprint: u64) {
        if let Some((writer, _)) = &*self.writer.lock() {
            let _disk_is_stuck = writer.try_send(fingerprint);
        }
    }

    /// Returns once all that was added is in the file.
    pub fn close(&self) {
        if let Some((writer, thread)) = self.writer.lock().take() {
            drop(writer);
            let _ = thread.join();
        }
    }
}

fn older(path: &Path) -> PathBuf {
    path.with_extension("older")
}

fn write(path: &Path, waiting: &mpsc::Receiver<u64>) {
    let mut failing = false;
    while let Ok(first) = waiting.recv() {
        let bytes = iter::once(first).chain(waiting.try_iter()).flat_map(u64::to_le_bytes);
        let outcome = append(path, &bytes.collect::<Vec<_>>());
        if let (Err(error), false) = (&outcome, failing) {
            let path = path.display();
            tracing::warn!(
                "cannot write {path}, so a retry to the next agent may count twice: {error}"
            );
        }
        failing = outcome.is_err();
        thread::sleep(LINGER);
    }
}

fn append(path: &Path, bytes: &[u8]) -> io::Result<()> {
    let mut file = File::options().create(true).append(true).open(path)?;
    file.write_all(bytes)?;
    if file.metadata()?.len() >= FILE_BYTES {
        fs::rename(path, older(path))?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn closing_passes_on_what_was_added_a_moment_before() {
        let folder = tempfile::tempdir().unwrap();
        let open = || Counted::open(folder.path().join("counted")).unwrap();
        let first = open();
        (0..1000).rev().for_each(|fingerprint| first.add(fingerprint));
        first.close();
        let next = open();
        assert!(
            (0..2000).all(|fingerprint| next.by_earlier_agent(fingerprint) == (fingerprint < 1000))
        );
    }

    #[test]
    fn the_latest_fingerprints_are_passed_on_in_bounded_space() {
        let folder = tempfile::tempdir().unwrap();
        let (path, per_file) = (folder.path().join("counted"), FILE_BYTES / 8);
        let all: Vec<_> = (0..per_file * 7 / 2).flat_map(u64::to_le_bytes).collect();
        all.chunks(4096).for_each(|bytes| append(&path, bytes).unwrap());
        let kept = Counted::open(path).unwrap().earlier;
        assert!(kept.into_iter().eq(2 * per_file..per_file * 7 / 2));
    }
}
