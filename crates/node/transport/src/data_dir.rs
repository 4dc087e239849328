//! A node's folder, which one process holds at a time.

use std::{
    fs::{self, DirBuilder, File, OpenOptions, Permissions, TryLockError},
    io::{self, Write},
    os::unix::fs::{DirBuilderExt, OpenOptionsExt, PermissionsExt},
    path::{Path, PathBuf},
    sync::Arc,
    thread,
    time::Duration,
};

use anyhow::{Context, Result, bail};

use crate::{Identity, Role, clock};

const LOCK_FILE: &str = "lock";

/// A process that was just killed holds its lock until the kernel has torn it down.
const LOCK_PATIENCE: Duration = Duration::from_secs(2);

/// A node's folder, locked until the last clone is dropped or the process ends.
#[derive(Clone, Debug)]
pub struct DataDir {
    path: PathBuf,
    _lock: Arc<File>,
}

impl DataDir {
    /// Creates the folder if need be, closes it to other users, and locks it. An agent's folder
    /// can still be passed through, since its tasks work beneath it under other user IDs.
    pub fn lock(path: &Path, role: Role) -> Result<Self> {
        let shown = path.display();
        let mode = if role == Role::Agent { 0o711 } else { 0o700 };
        fs::create_dir_all(path).with_context(|| format!("creating the data folder {shown}"))?;
        if is_shared(path).with_context(|| format!("reading the data folder {shown}"))? {
            bail!("{shown} has other uses; give --data-dir a new or empty folder");
        }
        let lock_path = path.join(LOCK_FILE);
        let mut lock = private_file()
            .open(&lock_path)
            .with_context(|| format!("opening {}", lock_path.display()))?;
        let deadline = clock::now() + LOCK_PATIENCE;
        loop {
            match lock.try_lock() {
                Ok(()) => break,
                Err(TryLockError::WouldBlock) if clock::now() < deadline => {
                    thread::sleep(Duration::from_millis(20));
                }
                Err(TryLockError::WouldBlock) => bail!(
                    "process {} already uses the data folder {shown}; stop it, or give this node \
                     its own --data-dir",
                    fs::read_to_string(&lock_path).unwrap_or_default().trim()
                ),
                Err(error) => return Err(error).context(format!("locking {shown}")),
            }
        }
        // The number only improves the message above, so a full disk must not stop the node here.
        let _ = lock.set_len(0).and_then(|()| writeln!(lock, "{}", std::process::id()));
        fs::set_permissions(path, Permissions::from_mode(mode))
            .with_context(|| format!("closing {shown} to other users"))?;
        Ok(Self { path: fs::canonicalize(path)?, _lock: Arc::new(lock) })
    }

    /// Whether a running node has locked the folder. This makes and writes nothing.
    pub fn is_in_use(path: &Path) -> bool {
        File::open(path.join(LOCK_FILE))
            .is_ok_and(|lock| matches!(lock.try_lock_shared(), Err(TryLockError::WouldBlock)))
    }

    /// The folder's absolute path.
    pub fn path(&self) -> &Path {
        &self.path
    }
}

/// Whether `path` is a folder such as `/tmp` or `/var/lib`, which closing would take from others.
fn is_shared(path: &Path) -> io::Result<bool> {
    const STICKY: u32 = 0o1000;
    let (mut locked_before, mut has_folders) = (false, false);
    for entry in fs::read_dir(path)? {
        let entry = entry?;
        locked_before |= entry.file_name() == LOCK_FILE && entry.file_type()?.is_file();
        // A server's latency history may be carried to a new folder.
        let is_expected = entry.file_name() == "lost+found"
            || entry.file_name() == "history" && entry.path().join("manifest").exists();
        has_folders |= !is_expected && entry.file_type()?.is_dir();
    }
    let is_a_nodes = locked_before || Identity::authority_path(path).exists();
    Ok(fs::metadata(path)?.permissions().mode() & STICKY != 0 || (has_folders && !is_a_nodes))
}

pub(crate) fn private_file() -> OpenOptions {
    let mut options = OpenOptions::new();
    options.write(true).create(true).mode(0o600);
    options
}

/// Replaces the file at `path`, all at once and durably, with one that only this user can read.
pub fn write_private(path: &Path, contents: &[u8]) -> io::Result<()> {
    let folder = path.parent().filter(|folder| *folder != Path::new("")).unwrap_or(Path::new("."));
    let is_new = !folder.exists();
    DirBuilder::new().recursive(true).mode(0o700).create(folder)?;
    let draft = path.with_added_extension("new");
    let mut file = private_file().truncate(true).open(&draft)?;
    file.write_all(contents)?;
    file.sync_all()?;
    fs::rename(draft, path)?;
    File::open(folder)?.sync_all()?;
    if is_new { File::open(folder.join(".."))?.sync_all() } else { Ok(()) }
}
