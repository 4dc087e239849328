//! Keeps best-effort tasks from filling the disk that committed tasks also work on.

use std::{
    fs,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
};

use tailbound_model::{Memory, TaskId};

/// The disk is nearly full with less than a twentieth of it free, up to this much.
const MAX_RESERVE: u64 = 4 << 30;
/// Ending a task with a smaller folder would not help.
const MIN_CULPRIT: u64 = 64 << 20;

/// The free space on the disk that holds `path`, if it is nearly full.
pub fn shortage(path: &Path) -> Option<Memory> {
    let disk = rustix::fs::statvfs(path).ok()?;
    let free = disk.f_bavail * disk.f_frsize;
    (free < (disk.f_blocks * disk.f_frsize / 20).min(MAX_RESERVE)).then_some(Memory(free))
}

/// The task with the largest of these working folders, and why it must end. This may take long.
pub fn culprit(folders: Vec<(TaskId, PathBuf)>, free: Memory) -> Option<(TaskId, String)> {
    let (bytes, task) = folders.into_iter().map(|(task, folder)| (usage(folder), task)).max()?;
    let used = Memory(bytes);
    let reason = format!("its working folder held {used} when the host's disk had {free} left");
    (bytes >= MIN_CULPRIT).then_some((task, reason))
}

/// Links are not followed.
fn usage(folder: PathBuf) -> u64 {
    let (mut bytes, mut folders) = (0, vec![folder]);
    while let Some(folder) = folders.pop() {
        for entry in fs::read_dir(folder).into_iter().flatten().flatten() {
            let Ok(metadata) = entry.metadata() else { continue };
            bytes += metadata.blocks() * 512;
            folders.extend(metadata.is_dir().then(|| entry.path()));
        }
    }
    bytes
}

#[cfg(test)]
mod tests {
    use rustix::fs::FallocateFlags;

    use super::*;

    #[test]
    fn only_a_task_that_really_holds_much_is_blamed() {
        let scratch = tempfile::tempdir().unwrap();
        let folders = [1, 2].map(|task| (TaskId(task), scratch.path().join(task.to_string())));
        let files = folders.clone().map(|(_, folder)| {
            fs::create_dir_all(folder.join("deep")).unwrap();
            fs::File::create(folder.join("deep/file")).unwrap()
        });
        files[0].set_len(1 << 30).unwrap();
        std::os::unix::fs::symlink(&folders[1].1, folders[0].1.join("link")).unwrap();
        assert_eq!(culprit(folders.to_vec(), Memory(0)), None);

        rustix::fs::fallocate(&files[1], FallocateFlags::empty(), 0, MIN_CULPRIT).unwrap();
        assert_eq!(culprit(folders[..1].to_vec(), Memory(0)), None);
        assert_eq!(culprit(folders.to_vec(), Memory(0)).unwrap().0, TaskId(2));
    }
}
