//! Deletes tasks' copies of their images.

use std::{collections::BTreeSet, fs, io::ErrorKind};

use tailbound_model::TaskId;

use super::{answer, command, name, podman};
use crate::folder::{self, Folder};

/// Deletes the task's copy, in the background.
pub fn remove(folder: &Folder, task: TaskId) {
    let (name, note) = (name(folder, task), folder.container(task));
    tokio::spawn(async move {
        match podman(&["rm", "--force", "--ignore", &name]).await {
            Ok(_) => drop(fs::remove_file(note)),
            Err(error) => tracing::warn!(%task, "cannot remove its container: {error:#}"),
        }
    });
}

/// Deletes all that this host has had podman make, but for images.
pub fn remove_all(folder: &Folder) -> anyhow::Result<()> {
    if has_used_podman(folder)? {
        sweep(folder, |_| true)?;
        // Release 0.6 kept its containers in this.
        let pod = format!("tailbound-{}-tasks", folder.key());
        answer(command(&["pod", "rm", "--force", "--ignore", &pod]).output())?;
    }
    Ok(())
}

/// Deletes, in the background, the copies that an earlier agent did not live to delete.
pub fn remove_strays(folder: Folder) {
    tokio::task::spawn_blocking(move || {
        // A task's record is stored before its container is made.
        let is_over = |task| matches!(folder.record(task).try_exists(), Ok(false));
        let swept = has_used_podman(&folder)
            .and_then(|has| if has { sweep(&folder, is_over) } else { Ok(()) });
        if let Err(error) = swept {
            tracing::warn!("cannot remove the containers of ended tasks: {error:#}");
        }
    });
}

/// A host from which podman has been removed counts as one that never had it.
fn has_used_podman(folder: &Folder) -> anyhow::Result<bool> {
    let is_gone =
        || command(&["--version"]).output().is_err_and(|it| it.kind() == ErrorKind::NotFound);
    Ok(folder.uses_podman().try_exists()? && !is_gone())
}

/// Deletes the copies of the tasks that `is_over`, half-deleted ones too.
fn sweep(folder: &Folder, is_over: impl Fn(TaskId) -> bool) -> anyhow::Result<()> {
    let mut tasks = listed(folder)?;
    tasks.extend(folder::try_numbered(&folder.containers())?.into_iter().map(TaskId));
    let removed = tasks.into_iter().filter(|task| is_over(*task)).map(|task| {
        answer(command(&["rm", "--force", "--ignore", &name(folder, task)]).output())?;
        let _if_it_has_one = fs::remove_file(folder.container(task));
        Ok(())
    });
    // One that fails does not keep the rest.
    Vec::from_iter(removed).into_iter().collect()
}

/// The tasks whose copies podman lists. Earlier releases kept no notes, and a power cut can lose one.
fn listed(folder: &Folder) -> anyhow::Result<BTreeSet<TaskId>> {
    let list = |more: &[&str]| {
        answer(command(&["ps", "--all", "--format={{.Names}}"]).args(more).output())
    };
    // The whole list fails if any container at all is removed meanwhile. The other has earlier releases'.
    let names = list(&["--external"]).or_else(|_| list(&[]))?;
    let task_of = |found: &str| {
        let task = TaskId(found.rsplit_once('-')?.1.parse().ok()?);
        (name(folder, task) == found).then_some(task)
    };
    Ok(names.lines().filter_map(task_of).collect())
}
