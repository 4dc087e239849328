//! Removes a host from its machine: tasks, keeper, groups, working folders and logs.

use std::path::Path;

use anyhow::Context;
use tailbound_isolation::{Config, Home, Isolation};
use tailbound_model::HostName;

use crate::{
    container,
    folder::{self, Folder, Setup},
    keeper,
};

/// Tears down a host whose agent has ended and used the default `--task-dir`. It works with the data
/// folder emptied or deleted, leaves that folder alone, and may be repeated.
pub fn teardown(data_dir: &Path, name: &HostName) -> anyhow::Result<()> {
    remove_host(&Folder::locate(None, name, data_dir)?)
}

pub fn remove_host(folder: &Folder) -> anyhow::Result<()> {
    let mut _agent = None;
    if folder.private().exists() {
        let lock = folder::try_lock(&folder.agent_lock())?;
        _agent = Some(lock.context("this host's agent is still running; stop it first")?);
        keeper::dismiss(folder)?;
    }
    let (config, home) = match folder::load::<Setup>(&folder.setup()) {
        Ok(setup) => (setup.isolation, setup.home),
        Err(_) => (Config { key: folder.key(), cpus: None, link: None }, Home::own()),
    };
    // The interface may have gone with its namespace.
    let isolation = Isolation::open_at(&config, &home)
        .or_else(|_| Isolation::open_at(&Config { link: None, ..config }, &home))?;
    clear(folder, &isolation)
}

/// Removes everything but the keeper.
pub fn clear(folder: &Folder, isolation: &Isolation) -> anyhow::Result<()> {
    keeper::kill_stored(folder);
    isolation.teardown()?;
    container::remove_all(folder)?;
    folder.delete().with_context(|| format!("deleting {}", folder.root().display()))
}
