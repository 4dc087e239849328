//! Errors that name the file or command that failed, and the file access that makes them.

use std::{fmt::Display, fs, io, io::Write, path::Path};

/// A kernel interface refused or failed.
#[derive(Debug, thiserror::Error)]
#[error("cannot {action}: {cause}")]
pub struct Error {
    action: String,
    cause: io::Error,
}

/// The result of any call in this crate.
pub type Result<T> = std::result::Result<T, Error>;

impl Error {
    pub(crate) fn new(action: impl Display, cause: impl Into<io::Error>) -> Self {
        Self { action: action.to_string(), cause: cause.into() }
    }

    pub(crate) fn other(action: impl Display, cause: impl Display) -> Self {
        Self::new(action, io::Error::other(cause.to_string()))
    }

    /// The system's error number, if there is one.
    pub fn os_error(&self) -> Option<i32> {
        self.cause.raw_os_error()
    }

    /// Whether the group or process had already gone.
    pub fn is_gone(&self) -> bool {
        self.cause.kind() == io::ErrorKind::NotFound
            || matches!(self.cause.raw_os_error(), Some(libc::ESRCH | libc::ENODEV))
    }
}

/// Treats "already gone" as an empty success.
pub(crate) fn unless_gone<T: Default>(result: Result<T>) -> Result<T> {
    result.or_else(|error| if error.is_gone() { Ok(T::default()) } else { Err(error) })
}

/// Takes every step, whichever fail, and gives the first failure that is not "already gone".
pub(crate) fn try_all(steps: impl IntoIterator<Item = Result<()>>) -> Result<()> {
    steps.into_iter().map(unless_gone).fold(Ok(()), Result::and)
}

pub(crate) fn read(path: impl AsRef<Path>) -> Result<String> {
    let path = path.as_ref();
    fs::read_to_string(path).map_err(|cause| Error::new(format!("read {}", path.display()), cause))
}

/// Writes to an existing control file in one system call, as the kernel requires.
pub(crate) fn write(path: impl AsRef<Path>, value: impl Display) -> Result<()> {
    let (path, value) = (path.as_ref(), value.to_string());
    fs::OpenOptions::new()
        .write(true)
        .open(path)
        .and_then(|mut file| file.write_all(value.as_bytes()))
        .map_err(|cause| Error::new(format!("write {value:?} to {}", path.display()), cause))
}

/// Writes a control file unless it holds the value already. Unlike a write, a read waits for no lock
/// that a starved process could hold.
pub(crate) fn ensure(path: impl AsRef<Path>, value: impl Display) -> Result<()> {
    if read(&path)?.trim() == value.to_string() { Ok(()) } else { write(path, value) }
}

/// Also looks the folder up. The first to do so needs its parent's lock, which the `mkdir` of a
/// sibling holds while it waits for the lock on all cgroups. That must not fall to the guard.
pub(crate) fn make_dir(path: &Path) -> Result<()> {
    fs::create_dir_all(path)
        .and_then(|()| fs::metadata(path).map(drop))
        .map_err(|cause| Error::new(format!("create {}", path.display()), cause))
}

/// The number after `key` in a file of "key value" lines.
pub(crate) fn field(text: &str, key: &str) -> Option<u64> {
    text.lines().find_map(|line| line.strip_prefix(key)?.strip_prefix(' ')?.trim().parse().ok())
}

/// The numbers `N` of the entries of `dir` that are named `{prefix}N`. An error hides them all.
pub(crate) fn numbered(dir: impl AsRef<Path>, prefix: &str) -> Vec<u64> {
    try_numbered(dir, prefix).unwrap_or_default()
}

pub(crate) fn try_numbered(dir: impl AsRef<Path>, prefix: &str) -> Result<Vec<u64>> {
    let names = list(dir.as_ref())?;
    Ok(names.iter().filter_map(|name| name.strip_prefix(prefix)?.parse().ok()).collect())
}

/// The names in `dir`; none if it has gone.
pub(crate) fn list(dir: &Path) -> Result<Vec<String>> {
    let name = |entry: fs::DirEntry| entry.file_name().to_string_lossy().into_owned();
    let names = fs::read_dir(dir).and_then(|all| all.map(|entry| entry.map(name)).collect());
    unless_gone(names.map_err(|cause| Error::new(format!("list {}", dir.display()), cause)))
}
