//! Removes a host from its machine: tasks, keeper, groups, working folders and logs.

use std::{
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
};

use anyhow::{Context, ensure};
use serde::{Deserialize, Serialize};
use tailbound_isolation::{Config, Home, Isolation};
use tailbound_model::{HostName, TaskId};
use tailbound_transport::{DataDir, enrol::NodeArgs};

use crate::{
    container, delivery,
    folder::{self, Folder, Setup},
    groups::{self, has_cgroups},
    keeper, volumes,
};

const STILL_RUNNING: &str = "this host's agent is still running; stop it first";

/// Enough to find a host's cgroups without its task folder.
#[derive(Serialize, Deserialize)]
pub struct Groups {
    pub key: String,
    pub home: Home,
}

impl Groups {
    /// Kills their tasks, with or without cgroups, for a host that has lost its records of them.
    pub fn end_tasks(self) -> anyhow::Result<()> {
        (crate::groups::kill_branded(&self.key).and_then(|()| self.remove()))
            .context("cannot end the tasks that last used this host's volumes")
    }

    /// Kills their tasks, and returns once all have ended.
    pub fn remove(self) -> anyhow::Result<()> {
        if self.home.is_in_use(&self.key) {
            let config = Config { key: self.key, cpus: None, link: None };
            Isolation::open_at(&config, &self.home)?.teardown()?;
        }
        Ok(())
    }
}

/// The command. It works with the data folder emptied or deleted, leaves that folder alone, and may
/// be repeated.
pub fn run(
    name: Option<HostName>,
    data_dir: PathBuf,
    task_dir: Option<&Path>,
    with_volumes: bool,
) -> anyhow::Result<()> {
    let node = NodeArgs { name, data_dir, join: Vec::new(), join_token_file: None };
    let name = node.name_or_host_name()?;
    let named = Folder::locate(task_dir, &name, &node.data_dir)?;
    let folder = match folder::load_if_any::<Setup>(&named.setup()) {
        Ok(_) => Folder::find(task_dir, &name, &node.data_dir, None)?,
        // `remove_host` gives this error, once it has ended the tasks.
        Err(_) => named.clone(),
    };
    let found = folder.root().exists();
    // The cgroups and the default volumes are the same under any --task-dir.
    ensure!(!DataDir::is_in_use(&node.data_dir), STILL_RUNNING);
    let noted = volumes::default_parent(&name, &folder, Some(&node.data_dir));
    // A copy of a data folder has the original's note, so the volumes must name this host in turn.
    let is_own = |it: &PathBuf| volumes::last_user(it).is_some_and(|it| it.key() == folder.key());
    let default_volumes =
        noted.clone().filter(is_own).or_else(|| volumes::default_parent(&name, &folder, None));
    default_volumes.iter().try_for_each(|parent| volumes::check_unused(parent, &folder))?;
    // Its cgroups or its processes may have outlived the folder.
    let had_groups =
        Home::own().is_in_use(&folder.key()) || !groups::branded(&folder.key()).is_empty();
    let mut owners = [folder.private(), node.data_dir.join("tls")].into_iter();
    let user = owners.find_map(|it| Some(it.metadata().ok()?.uid()));
    let other_user = user.filter(|it| *it != rustix::process::geteuid().as_raw());
    remove_host(&folder)?;
    default_volumes.iter().for_each(|parent| volumes::pass_claim(parent, &folder, &named));
    if with_volumes {
        // The default place of volumes goes by the user.
        if let Some(user) = other_user.filter(|_| !default_volumes.iter().any(|it| it.exists())) {
            anyhow::bail!(
                "the volumes of {name} stay, since its agent ran as user {user}; repeat this as that \
                 user to delete them"
            );
        }
        let former = folder.former_volumes();
        let _only_a_link = std::fs::remove_file(&former);
        for parent in default_volumes.iter().chain([&former]) {
            crate::tree::remove(parent).context("deleting the volumes")?;
        }
        // Its parent may be empty only now.
        folder.delete()?;
        if let Some(left) = noted.filter(|it| default_volumes.as_ref() != Some(it) && it.exists()) {
            anyhow::bail!(
                "the volumes in {} stay, since the agent that last used them had another \
                 --data-dir; give that one to delete them",
                left.display()
            );
        }
    }
    match found {
        true => println!("removed {name} and its tasks"),
        false if had_groups => println!(
            "ended the tasks of {name}, but found no task folder at {}; if it has one, give the \
             agent's own --task-dir",
            folder.root().display()
        ),
        false => println!(
            "found no host {name} at {}; if it still has tasks, give the agent's own --name, \
             --data-dir and --task-dir",
            folder.root().display()
        ),
    }
    Ok(())
}

pub fn remove_host(folder: &Folder) -> anyhow::Result<()> {
    let (mut _agent, mut _keeper) = (None, None);
    if folder.private().exists() {
        let lock = folder::try_lock(&folder.agent_lock())?;
        _agent = Some(lock.context(STILL_RUNNING)?);
        _keeper = Some(lock_keeper_out(folder)?);
    }
    let groups = groups_of(folder).or_else(|error| {
        // The tasks are ended as far as they can be found. The folder stays, since it may name other cgroups.
        keeper::kill_stored(folder);
        Groups { key: folder.key(), home: Home::own() }.remove()?;
        let setup = folder.setup();
        Err(error.context(format!("mend or delete {}, and repeat this", setup.display())))
    })?;
    clear(folder, &groups)
}

/// A keeper that is only just starting finds this lock taken, and leaves without having made anything.
fn lock_keeper_out(folder: &Folder) -> anyhow::Result<std::fs::File> {
    loop {
        keeper::dismiss(folder)?;
        if let Some(lock) = folder::try_lock(&folder.keeper_lock())? {
            return Ok(lock);
        }
    }
}

/// Whether the host has an agent, or a task with a live process.
pub fn is_at_work(folder: &Folder) -> anyhow::Result<bool> {
    if !folder.private().try_exists()? {
        return Ok(false);
    }
    if folder::is_locked(&folder.agent_lock())? {
        return Ok(true);
    }
    let tasks = folder::try_numbered(&folder.tasks())?;
    if tasks.is_empty() || has_live_task(folder)? {
        return Ok(!tasks.is_empty());
    }
    let groups = groups_of(folder)?;
    Ok(groups.try_tasks()?.into_iter().any(|key| !groups.task(key).is_empty().unwrap_or(false)))
}

pub fn has_live_task(folder: &Folder) -> std::io::Result<bool> {
    let mut tasks = folder::try_numbered(&folder.tasks())?.into_iter();
    Ok(tasks.any(|task| keeper::lives(folder, TaskId(task)) == Some(true)))
}

pub fn groups_of(folder: &Folder) -> anyhow::Result<Isolation> {
    let (config, home) = match folder::load_if_any::<Setup>(&folder.setup())? {
        Some(setup) => (setup.isolation, setup.home),
        None => (Config { key: folder.key(), cpus: None, link: None }, Home::own()),
    };
    // The interface may have gone with its namespace.
    groups::open(folder, &config, &home)
        .or_else(|_| groups::open(folder, &Config { link: None, ..config }, &home))
}

/// Removes everything but the keeper.
pub fn clear(folder: &Folder, isolation: &Isolation) -> anyhow::Result<()> {
    keeper::kill_stored(folder);
    crate::router::dismiss(folder).context("ending the router")?;
    isolation.teardown()?;
    // Root has cgroups where the host's own user may have had none.
    let user = rustix::process::geteuid().as_raw();
    if !has_cgroups(isolation) || folder.root().metadata().is_ok_and(|it| it.uid() != user) {
        groups::kill_branded(&folder.key())?;
    }
    for task in folder::numbered(&folder.tasks()) {
        delivery::secrets::remove(folder, TaskId(task));
    }
    container::remove_all(folder)?;
    keeper::end_helpers(folder)?;
    folder.delete().with_context(|| format!("deleting {}", folder.root().display()))
}
