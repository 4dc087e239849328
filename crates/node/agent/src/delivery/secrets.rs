//! Keeps a task's secret files in memory.
//!
//! Each launch gets a folder in `/dev/shm` with a name that nobody could guess and take first. A link in
//! the task's private folder leads there, so that a later agent or keeper finds it.

use std::{
    collections::BTreeMap,
    fs::{self, DirBuilder, File, Permissions},
    io::{self, Read, Write},
    os::unix::fs::{DirBuilderExt, OpenOptionsExt, PermissionsExt, chown, fchown, symlink},
    path::{Path, PathBuf},
};

use tailbound_jobfile::limits::MAX_FILE_BYTES;
use tailbound_model::{Secret, TaskId};

use crate::{folder::Folder, keeper::SHARED_MEMORY, tree};

/// Replaces the task's secret files, which only `user` can read.
pub fn store(
    (folder, task): (&Folder, TaskId),
    values: &BTreeMap<String, Secret>,
    user: Option<u32>,
) -> io::Result<()> {
    if values.is_empty() {
        return Ok(());
    }
    if rustix::fs::statfs(SHARED_MEMORY)?.f_type != libc::TMPFS_MAGIC {
        return Err(io::Error::other(format!("{SHARED_MEMORY} is not kept in memory")));
    }
    remove(folder, task);
    let name = format!("tailbound-secrets-{:032x}", rand::random::<u128>());
    let place = Path::new(SHARED_MEMORY).join(name);
    symlink(&place, folder.secrets(task))?;
    DirBuilder::new().mode(0o700).create(&place)?;
    for (path, value) in files_in(&place).zip(values.values()) {
        let mut file = File::options().write(true).create_new(true).mode(0o400).open(path)?;
        file.write_all(value.expose().as_bytes())?;
        fchown(&file, user, user)?;
    }
    // The folder stays the agent's, so that the task cannot put a link where the keeper reads.
    chown(&place, None, user)?;
    fs::set_permissions(&place, Permissions::from_mode(if user.is_some() { 0o750 } else { 0o700 }))
}

/// The folder of the task's secret files, if it has any.
pub fn place(folder: &Folder, task: TaskId) -> Option<PathBuf> {
    fs::read_link(folder.secrets(task)).ok()
}

/// The paths that its files have, in order and without end.
pub fn files_in(place: &Path) -> impl Iterator<Item = PathBuf> {
    (0u32..).map(|number| place.join(number.to_string()))
}

/// What the task's secret files hold, to be masked in its log.
pub fn values(folder: &Folder, task: TaskId) -> Vec<Secret> {
    // The task owns the files, and may have made one longer than any secret.
    let read = |path| io::read_to_string(File::open(path).ok()?.take(MAX_FILE_BYTES as u64)).ok();
    let values = |place: PathBuf| files_in(&place).map_while(read).map(Secret::new).collect();
    place(folder, task).map(values).unwrap_or_default()
}

pub fn remove(folder: &Folder, task: TaskId) {
    let Some(place) = place(folder, task) else { return };
    if let Err(error) = tree::remove(&place).and_then(|()| fs::remove_file(folder.secrets(task))) {
        tracing::warn!(%task, %error, "cannot remove its secret files");
    }
}
