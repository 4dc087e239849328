//! How client commands find the `dev` cluster that their user is running.
//!
//! Each `dev` holds a lock on a file in the user's state folder. The file names the cluster's
//! folder, and the lock shows that it is still running.

use std::{
    env,
    fs::{self, File},
    io::Write,
    os::unix::ffi::OsStrExt,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result};
use tempfile::NamedTempFile;

/// Keeps a cluster listed until it is dropped.
pub struct Registration {
    _file: NamedTempFile,
}

fn folder() -> Option<PathBuf> {
    let chosen = env::var_os("XDG_STATE_HOME").map(PathBuf::from).filter(|path| path.is_absolute());
    Some(chosen.or_else(|| Some(env::home_dir()?.join(".local/state")))?.join("tailbound/dev"))
}

/// Lists the cluster in `dir` as running.
pub fn register(dir: &Path) -> Result<Registration> {
    let folder = folder().context("there is no home folder")?;
    fs::create_dir_all(&folder).with_context(|| format!("creating {}", folder.display()))?;
    let mut file = NamedTempFile::new_in(folder)?;
    file.as_file().lock()?;
    file.write_all(dir.as_os_str().as_bytes())?;
    Ok(Registration { _file: file })
}

/// The folders of the running clusters, the newest first.
pub fn running() -> Vec<PathBuf> {
    let entries = folder().and_then(|folder| fs::read_dir(folder).ok()).into_iter().flatten();
    let mut clusters: Vec<_> = entries
        .filter_map(|entry| {
            let file = File::open(entry.ok()?.path()).ok()?;
            file.try_lock_shared().err()?;
            let started = file.metadata().ok()?.modified().ok()?;
            let dir = PathBuf::from(std::io::read_to_string(file).ok()?);
            crate::Manifest::path(&dir).exists().then_some((started, dir))
        })
        .collect();
    clusters.sort();
    clusters.into_iter().rev().map(|(_, dir)| dir).collect()
}
