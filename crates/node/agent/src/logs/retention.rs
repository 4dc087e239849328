//! How long the logs of ended tasks are kept.

use std::{collections::VecDeque, path::PathBuf, time::Duration};

use tailbound_model::Mono;

const KEEP_FOR: Duration = Duration::from_secs(60 * 60);
/// On a busy host these two limits expire the oldest logs sooner.
const MAX_TASKS: usize = 10_000;
const MAX_BYTES: u64 = 512 << 20;

/// The logs of ended tasks, oldest first.
#[derive(Default)]
pub struct Retention {
    ended: VecDeque<(Mono, PathBuf, u64)>,
    bytes: u64,
}

impl Retention {
    /// Starts the clock on a task's log folder, or removes it if it is empty.
    pub fn retire(&mut self, now: Mono, folder: PathBuf) {
        if std::fs::remove_dir(&folder).is_err() && folder.exists() {
            let bytes = super::size(&folder);
            self.bytes += bytes;
            self.ended.push_back((now, folder, bytes));
        }
    }

    /// Stops the clock, because the folder is in use again.
    pub fn revive(&mut self, folder: &PathBuf) {
        self.ended.retain(|(_, retired, _)| retired != folder);
        self.bytes = self.ended.iter().map(|(.., bytes)| bytes).sum();
    }

    /// What all of them take on the disk.
    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    /// The next folder to delete, if any is due.
    pub fn pop_expired(&mut self, now: Mono) -> Option<PathBuf> {
        let full = self.ended.len() > MAX_TASKS || self.bytes > MAX_BYTES;
        let is_due = full || now.since(self.ended.front()?.0) > KEEP_FOR;
        is_due.then(|| self.pop_oldest())?
    }

    /// The oldest folder, due or not.
    pub fn pop_oldest(&mut self) -> Option<PathBuf> {
        let (_, folder, bytes) = self.ended.pop_front()?;
        self.bytes -= bytes;
        Some(folder)
    }
}

#[cfg(test)]
mod tests {
    use std::fs::{self, File};

    use super::*;

    #[test]
    fn the_oldest_logs_go_when_they_are_too_many_bytes_or_too_old() {
        let scratch = tempfile::tempdir().unwrap();
        let mut retention = Retention::default();
        let folders = ["1", "2", "3"].map(|task| scratch.path().join(task));
        for folder in &folders {
            fs::create_dir(folder).unwrap();
            File::create(folder.join("0")).unwrap().set_len(MAX_BYTES / 2).unwrap();
            retention.retire(Mono(0), folder.clone());
        }
        assert_eq!(retention.pop_expired(Mono(1)).as_ref(), Some(&folders[0]));
        assert_eq!(retention.pop_expired(Mono(0) + KEEP_FOR), None);
        retention.revive(&folders[1]);
        assert_eq!(retention.pop_expired(Mono(1) + KEEP_FOR).as_ref(), Some(&folders[2]));
        assert_eq!(retention.pop_expired(Mono(1) + KEEP_FOR), None);
    }
}
