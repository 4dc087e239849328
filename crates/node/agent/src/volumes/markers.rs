//! Hands on the files that guard a host's volumes, when the folder that holds them goes.
//!
//! They have the same names in a data folder as in the private part of a task folder.

use std::{
    fs, io,
    path::{Path, PathBuf},
};

use serde::{Deserialize, Serialize};
use tailbound_transport::write_private;

use super::disks::Mounts;
use crate::folder::Folder;

/// Has a file for each replica whose data release 0.5 found missing.
pub const MISSING: &str = "missing";
/// Holds a [`LastSeen`].
pub const DISK: &str = "volume-disk";

/// Needed when the volumes' disk is away. It is kept in both the task folder and the data folder, since
/// either may be on that disk, or be emptied.
#[derive(PartialEq, Serialize, Deserialize)]
pub struct LastSeen {
    pub parent: PathBuf,
    /// Empty until the servers have said, on a host that has enrolled afresh.
    pub mount_point: PathBuf,
}

impl LastSeen {
    pub fn is_unknown(&self) -> bool {
        self.mount_point.as_os_str().is_empty()
    }

    pub fn read(note: &Path) -> Option<Self> {
        serde_json::from_slice(&fs::read(note).ok()?).ok()
    }
}

/// Each file's name and contents.
pub struct Markers(Vec<(PathBuf, Vec<u8>)>);

impl Markers {
    pub fn read(tasks: &Folder) -> io::Result<Self> {
        let disk = if_any(fs::read(tasks.volume_disk()))?;
        let mut files = Vec::from_iter(disk.map(|note| (DISK.into(), note)));
        for wait in if_any(fs::read_dir(tasks.private().join(MISSING)))?.into_iter().flatten() {
            files.push((Path::new(MISSING).join(wait?.file_name()), Vec::new()));
        }
        Ok(Self(files))
    }

    /// Writes those that `folder` lacks.
    pub fn add_to(&self, folder: &Path) -> io::Result<()> {
        let mut lacking = self.0.iter().filter(|(name, _)| !folder.join(name).exists());
        lacking.try_for_each(|(name, contents)| write_private(&folder.join(name), contents))
    }

    /// Runs `delete` on a task folder that has no data folder left. The markers are put back if a
    /// replica waits, or if the volumes' disk can be away while the task folder is there.
    pub fn outlast(
        tasks: &Folder,
        delete: impl FnOnce() -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        let (this, own_disk) = (Self::read(tasks)?, Mounts::read()?.holding(tasks.root())?);
        let are_needed = this.0.iter().any(|(name, _)| name.starts_with(MISSING))
            || LastSeen::read(&tasks.volume_disk())
                .is_some_and(|it| !own_disk.starts_with(it.mount_point));
        delete()?;
        if are_needed {
            tasks.create()?;
            this.add_to(&tasks.private())?;
        }
        Ok(())
    }
}

fn if_any<T>(read: io::Result<T>) -> io::Result<Option<T>> {
    match read {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        read => read.map(Some),
    }
}

#[test]
fn an_abandoned_task_folder_keeps_only_markers_that_guard_something() {
    let note = |point| format!(r#"{{"parent":"/mnt/disk/host","mount_point":"{point}"}}"#);
    for (name, contents, is_kept) in [
        (DISK, note("/"), false),
        (DISK, note("/mnt/disk"), true),
        ("missing/db.0.1", String::new(), true),
    ] {
        let scratch = tempfile::tempdir().unwrap();
        let tasks = Folder::at(scratch.path().join("host"));
        let file = tasks.private().join(name);
        write_private(&file, contents.as_bytes()).unwrap();
        Markers::outlast(&tasks, || Ok(tasks.delete()?)).unwrap();
        assert_eq!(fs::read_to_string(file).ok(), is_kept.then_some(contents));
        assert_eq!(tasks.root().exists(), is_kept);
    }
}
