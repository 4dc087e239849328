//! Where a host keeps its volumes, and whether it may use that place now.

use std::{
    fs::{self, File},
    io::ErrorKind,
    os::unix::{ffi::OsStrExt, fs::MetadataExt},
    path::{Path, PathBuf},
};

use anyhow::{Context, bail, ensure};
use parking_lot::Mutex;
use rustix::fs::{CWD, RenameFlags};
use tailbound_model::HostName;
use tailbound_transport::write_private;
use tailbound_wire::VolumeDisk;

use super::disks::{Mounts, make};
use crate::{
    folder::Folder,
    teardown::{self, Groups},
    volumes::markers::{DISK, LastSeen, MISSING, Markers},
};

/// Names the task folder whose tasks may be using these volumes.
const TASKS: &str = ".tasks";
/// Says where those tasks' cgroups are.
const GROUPS: &str = ".groups";
/// A machine has one agent with this data folder, so its name alone sets its volumes apart.
const USUAL_DATA_DIR: &str = "/var/lib/tailbound-agent";

/// The folder that holds a folder for each replica.
pub struct Place {
    /// Absent for a user who has no home folder and names no other.
    parent: Option<PathBuf>,
    tasks: Folder,
    /// The files that hold a [`LastSeen`].
    notes: [PathBuf; 2],
    data_dir: PathBuf,
    /// What [`GROUPS`] should hold, once the agent has opened its groups.
    groups: Option<Vec<u8>>,
    /// Two claims at once would write the same drafts.
    claiming: Mutex<()>,
    /// systemd-tmpfiles does not clean a folder that is locked.
    _lock: Option<File>,
}

impl Place {
    /// Fails if tasks that this agent cannot adopt may be using the volumes.
    pub fn open(
        given: Option<&Path>,
        host: &HostName,
        tasks: &Folder,
        (data_dir, has_new_key): (&Path, bool),
    ) -> anyhow::Result<Self> {
        let parent = match given {
            Some(given) => {
                Some(given_or_former(std::path::absolute(given.join(host.as_str()))?, tasks))
            }
            None => {
                leave_task_dir(&tasks.former_volumes(), default_parent(host, tasks, Some(data_dir)))
            }
        };
        let lock = parent.iter().find_map(|it| File::open(it).ok());
        let _lock = lock.filter(|it| it.try_lock_shared().is_ok());
        let notes = [tasks.volume_disk(), data_dir.join(DISK)];
        if let Some(parent) = parent.as_ref().filter(|_| !notes.iter().any(|it| it.exists())) {
            inherit_markers(parent, host, tasks, data_dir)?;
        }
        if let Some(parent) =
            parent.clone().filter(|_| has_new_key && !notes.iter().any(|it| it.exists()))
        {
            // The data folder may be new because it was on that disk too.
            let unknown = LastSeen { parent, mount_point: PathBuf::new() };
            write_or_warn(&notes[1], &serde_json::to_vec(&unknown)?);
        }
        let this = Self {
            parent,
            tasks: tasks.clone(),
            notes,
            data_dir: data_dir.into(),
            groups: None,
            claiming: Mutex::new(()),
            _lock,
        };
        match this.mounted() {
            Ok(parent) => {
                // A replica's folder can then be copied here before the host has run any.
                if given.is_none() && parent.ends_with(host.as_str()) {
                    let _tried_again_at_a_launch = make(parent, 0o711);
                }
                this.claim()?;
            }
            Err(error) => tracing::warn!("{error:#}"),
        }
        Ok(this)
    }

    /// The folders in which release 0.5 had a file for each replica whose data it had found missing.
    pub fn former_waits(&self) -> [PathBuf; 2] {
        [self.tasks.private().join(MISSING), self.data_dir.join(MISSING)]
    }

    /// Takes the servers' word for where the disk was, if the host has enrolled afresh and has none of its own.
    pub fn recall_disk(&self, told: Option<&VolumeDisk>) {
        let _alone = self.claiming.lock();
        let [_, note] = &self.notes;
        let Some(unknown) = LastSeen::read(note).filter(LastSeen::is_unknown) else { return };
        let told = told.filter(|it| unknown.parent == Path::new(&it.parent));
        let mount_point = told.map_or("/", |it| &it.mount_point).into();
        let recalled = serde_json::to_vec(&LastSeen { mount_point, ..unknown });
        write_or_warn(note, &recalled.unwrap_or_default());
    }

    /// Where the disk was mounted at the last claim.
    pub fn mount_point(&self) -> Option<PathBuf> {
        self.notes.iter().find_map(|it| Some(LastSeen::read(it)?.mount_point))
    }

    /// The folder, whether or not it may be used.
    pub fn parent(&self) -> Option<&Path> {
        self.parent.as_deref()
    }

    /// The path that an earlier release gave a volume, which a program may have stored, if a link keeps it.
    pub fn former_path(&self, volume: &Path) -> Option<PathBuf> {
        let former = self.tasks.former_volumes();
        let path = former.join(volume.strip_prefix(fs::read_link(&former).ok()?).ok()?);
        path.is_dir().then_some(path)
    }

    /// Whether the host can have no volumes at all.
    pub fn is_nowhere(&self) -> bool {
        self.parent.is_none()
    }

    /// The folder, which may not exist yet, unless the disk that held it is not mounted.
    fn mounted(&self) -> anyhow::Result<&Path> {
        let parent = (self.parent.as_deref())
            .context("the agent's user has no home folder for volumes; give it --volume-dir")?;
        let mounts = Mounts::read()?;
        let last = self.notes.each_ref().map(|note| (note, LastSeen::read(note)));
        let away = Vec::from_iter(last.iter().filter_map(|(note, last)| {
            let last =
                last.as_ref().filter(|it| it.parent == parent && !mounts.has(&it.mount_point))?;
            Some((note.display().to_string(), &last.mount_point))
        }));
        if let Some((_, mount_point)) = away.first() {
            bail!(
                "the disk of this host's volumes is not mounted at {}; mount it, or if it is gone \
                 for good, delete {}",
                mount_point.display(),
                Vec::from_iter(away.iter().map(|it| it.0.as_str())).join(" and ")
            );
        }
        // Before the first volume, it is the disk that the folder would be made on.
        if let Some(mount_point) = parent.ancestors().find_map(|it| mounts.holding(it).ok())
            && !last.iter().any(|(_, last)| last.as_ref().is_some_and(LastSeen::is_unknown))
        {
            let seen = Some(LastSeen { parent: parent.into(), mount_point });
            for (note, last) in last {
                // A keeper acts on a folder that was deleted, so none may be made again.
                if last != seen && note.parent().is_some_and(Path::is_dir) {
                    write_or_warn(note, &serde_json::to_vec(&seen)?);
                }
            }
        }
        Ok(parent)
    }

    /// The folder, which may not exist yet, if it is mounted and no other agent's tasks use it.
    pub fn claim(&self) -> anyhow::Result<&Path> {
        let _alone = self.claiming.lock();
        let parent = self.mounted()?;
        check_unused(parent, &self.tasks)?;
        // The disk may have come after the agent's start, and so after its own look for such tasks.
        let is_anothers = |it: &Groups| self.groups.is_some() && it.key != self.tasks.key();
        groups_in(parent).filter(is_anothers).map_or(Ok(()), Groups::end_tasks)?;
        let tasks = (TASKS, self.tasks.root().as_os_str().as_bytes());
        for (name, own) in self.groups.as_deref().map(|it| (GROUPS, it)).into_iter().chain([tasks])
        {
            if parent.is_dir() && !fs::read(parent.join(name)).is_ok_and(|it| it == own) {
                write_or_warn(&parent.join(name), own);
            }
        }
        Ok(parent)
    }

    /// The groups of the tasks that last used these volumes.
    pub fn last_groups(&self) -> Option<Groups> {
        groups_in(self.mounted().ok()?)
    }

    /// Notes where this agent's tasks are, for a successor that has lost the task folder.
    pub fn note_groups(&mut self, groups: &Groups) {
        self.groups = serde_json::to_vec(groups).ok();
        let _tried_again_at_a_launch = self.claim();
    }
}

fn groups_in(parent: &Path) -> Option<Groups> {
    serde_json::from_slice(&fs::read(parent.join(GROUPS)).ok()?).ok()
}

/// Fails if the tasks of another task folder than `own` may be using the volumes in `parent`.
pub fn check_unused(parent: &Path, own: &Folder) -> anyhow::Result<()> {
    if let Some(other) = last_user(parent) {
        ensure!(
            other.is_same_as(own) || !teardown::is_at_work(&other)?,
            "the volumes in {} are in use by the tasks of {}; start the agent with the \
             --task-dir and --data-dir that it had, or first end those tasks by giving \
             the same to `tailbound agent-teardown`",
            parent.display(),
            other.root().display()
        );
    }
    Ok(())
}

/// The task folder of the agent that last claimed the volumes in `parent`.
pub fn last_user(parent: &Path) -> Option<Folder> {
    let mark = parent.join(TASKS);
    let named = fs::read(&mark).inspect_err(|error| {
        if error.kind() != ErrorKind::NotFound {
            tracing::warn!("cannot read {}: {error}", mark.display());
        }
    });
    Some(Folder::at(std::ffi::OsStr::from_bytes(&named.ok()?).into()))
}

/// Passes the claim of a task folder that has gone, if it had one, to the folder that succeeds it.
pub fn pass_claim(parent: &Path, from: &Folder, to: &Folder) {
    if !from.is_same_as(to) && last_user(parent).is_some_and(|it| it.is_same_as(from)) {
        write_or_warn(&parent.join(TASKS), to.root().as_os_str().as_bytes());
    }
}

/// A replica must be able to start again on a full disk. The next use of the file tries again.
pub fn write_or_warn(path: &Path, contents: &[u8]) {
    if let Err(error) = write_private(path, contents) {
        tracing::warn!("cannot write {}: {error}", path.display());
    }
}

/// A host that enrols under a new authority with another data folder gets another task folder too.
fn inherit_markers(
    parent: &Path,
    host: &HostName,
    tasks: &Folder,
    data_dir: &Path,
) -> anyhow::Result<()> {
    let beside = fs::read_dir(tasks.root().with_file_name("")).into_iter().flatten().flatten();
    let own = beside
        .filter(|it| it.metadata().is_ok_and(|it| it.uid() == rustix::process::geteuid().as_raw()));
    own.map(|it| Folder::at(it.path()))
        .filter(|it| {
            it.is_named(host)
                && LastSeen::read(&it.volume_disk()).is_some_and(|it| it.parent == parent)
        })
        .try_for_each(|earlier| {
            let markers = Markers::read(&earlier)?;
            markers.add_to(data_dir)?;
            markers.add_to(&tasks.private())?;
            // Otherwise they would come back once an operator had deleted them.
            fs::remove_file(earlier.volume_disk())
        })
        .context("cannot take over the markers of this host's volumes")
}

/// Where a host's volumes are without `--volume-dir`. Neither the system nor a teardown clears it.
pub fn default_parent(host: &HostName, tasks: &Folder, data_dir: Option<&Path>) -> Option<PathBuf> {
    let base = match rustix::process::geteuid().is_root() {
        true => PathBuf::from("/var/lib"),
        false => std::env::home_dir().filter(|home| home.is_absolute())?.join(".local/share"),
    };
    let usual = Folder::locate(None, host, Path::new(USUAL_DATA_DIR)).ok()?;
    let [plain, suffixed] =
        [host.to_string(), tasks.key()].map(|name| base.join("tailbound-volumes").join(name));
    // A link or a move can change the data folder's key, so the first choice stands.
    let notes = [tasks.volume_disk()].into_iter().chain(data_dir.map(|it| it.join(DISK)));
    let mut last = notes.filter_map(|note| Some(LastSeen::read(&note)?.parent));
    let is_suffixed =
        |it: &PathBuf| it.parent() == plain.parent() && Folder::at(it.clone()).has_key_of(host);
    let chosen = last.find(|it| *it == plain || is_suffixed(it));
    chosen.or(Some(if usual.key() == tasks.key() { plain } else { suffixed }))
}

/// Volumes that an earlier release kept in the task folder stay in use until they are moved to `given`.
fn given_or_former(given: PathBuf, tasks: &Folder) -> PathBuf {
    let has_volumes = |parent: &Path| {
        fs::read_dir(parent).into_iter().flatten().flatten().any(|it| it.path().is_dir())
    };
    let former = tasks.former_volumes();
    let has_moved = has_volumes(&given)
        || LastSeen::read(&tasks.volume_disk()).is_some_and(|it| it.parent == given);
    if has_moved || former.is_symlink() || !has_volumes(&former) {
        return given;
    }
    tracing::warn!(
        "the volumes stay in {}, which must not be emptied; to use --volume-dir, stop their jobs, \
         move them into {}, and restart the agent",
        former.display(),
        given.display()
    );
    former
}

/// Moves the volumes that an earlier release kept at `former`, if it can, and says where they are.
fn leave_task_dir(former: &Path, default: Option<PathBuf>) -> Option<PathBuf> {
    let is_absent = former.symlink_metadata().is_err_and(|it| it.kind() == ErrorKind::NotFound);
    if is_absent || fs::read_link(former).is_ok_and(|to| Some(to) == default) {
        return default;
    }
    let default = default.filter(|_| !former.is_symlink());
    match default.as_deref().map(|default| swap_for_link(former, default)) {
        Some(Ok(())) => return default,
        Some(Err(error)) => tracing::warn!(
            "the volumes stay in {}, which must not be emptied, since they cannot be moved \
             ({error}); stop their jobs, move them into a --volume-dir, and start the agent with it",
            former.display()
        ),
        None => {}
    }
    Some(former.into())
}

/// Moves a folder, and leaves a link in the same step, since running tasks know it by that path.
fn swap_for_link(from: &Path, to: &Path) -> std::io::Result<()> {
    let [from_parent, to_parent] = [from, to].map(|path| path.parent().unwrap_or(path));
    make(to_parent, 0o711)?;
    let remove_link = || fs::read_link(to).map(|link| link == to && fs::remove_file(to).is_ok());
    let _left_by_a_crash_or_empty = (remove_link(), fs::remove_dir(to));
    std::os::unix::fs::symlink(to, to)?;
    rustix::fs::renameat_with(CWD, from, CWD, to, RenameFlags::EXCHANGE)
        .inspect_err(|_| drop(remove_link()))?;
    for parent in [from_parent, to_parent] {
        crate::folder::sync_or_warn(parent);
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_usual_agent_has_its_volumes_under_its_name_and_none_has_them_in_the_task_dir() {
        let host: HostName = "host-2".parse().unwrap();
        let parent = |data_dir: &str| {
            let tasks = Folder::locate(None, &host, Path::new(data_dir)).unwrap();
            let parent = default_parent(&host, &tasks, None).unwrap();
            assert!(!parent.starts_with(tasks.root().parent().unwrap()));
            assert!(!parent.starts_with("/var/tmp"));
            parent
        };
        assert!(parent(USUAL_DATA_DIR).ends_with("tailbound-volumes/host-2"));
        assert_ne!(parent("/srv/one"), parent("/srv/two"));
    }

    #[test]
    fn default_volumes_stay_where_they_were_when_the_usual_data_folder_leads_elsewhere() {
        let (scratch, host) = (tempfile::tempdir().unwrap(), "host".parse().unwrap());
        let tasks = Folder::locate(Some(scratch.path()), &host, scratch.path()).unwrap();
        let parent = || default_parent(&host, &tasks, Some(scratch.path())).unwrap();
        let (suffixed, plain) = (parent(), parent().with_file_name("host"));
        for note in [tasks.volume_disk(), scratch.path().join(DISK)] {
            let before_a_move = plain.with_file_name("host-0123456789ab");
            for (last, expected) in [
                (plain.clone(), &plain),
                (before_a_move.clone(), &before_a_move),
                (plain.with_file_name("host-12"), &suffixed),
                (plain.with_file_name("host-2-0123456789ab"), &suffixed),
                ("/given/host-0123456789ab".into(), &suffixed),
                ("/given/host".into(), &suffixed),
            ] {
                let seen = LastSeen { parent: last, mount_point: "/".into() };
                write_private(&note, &serde_json::to_vec(&seen).unwrap()).unwrap();
                assert_eq!(parent(), *expected);
            }
        }
    }

    #[test]
    fn inherited_notes_of_a_disk_that_is_gone_stay_deleted() {
        let (scratch, host) = (tempfile::tempdir().unwrap(), "host".parse().unwrap());
        let [task_dir, disk, old, new] =
            ["tasks", "disk", "old", "new"].map(|name| scratch.path().join(name));
        let [earlier, tasks] =
            [&old, &new].map(|data| Folder::locate(Some(&task_dir), &host, data).unwrap());
        let seen = LastSeen { parent: disk.join("host"), mount_point: disk.clone() };
        write_private(&earlier.volume_disk(), &serde_json::to_vec(&seen).unwrap()).unwrap();
        let open = || Place::open(Some(&disk), &host, &tasks, (&new, false)).unwrap();
        let advice = open().mounted().unwrap_err().to_string();
        for note in advice.rsplit_once("delete ").unwrap().1.split(" and ") {
            assert!(open().mounted().is_err());
            fs::remove_file(note).unwrap();
        }
        open().mounted().unwrap();
    }

    #[test]
    fn a_disk_that_comes_late_ends_the_tasks_that_last_used_it() {
        let (scratch, host) = (tempfile::tempdir().unwrap(), "host".parse().unwrap());
        let (data, disk) = (scratch.path(), scratch.path().join("disk"));
        let tasks = Folder::locate(Some(data), &host, data).unwrap();
        let groups = |key| Groups { key, home: tailbound_isolation::Home::own() };
        let mut place = Place::open(Some(&disk), &host, &tasks, (data, false)).unwrap();
        place.note_groups(&groups(tasks.key()));
        let last = groups(rand::random::<u64>().to_string());
        let daemon = crate::groups::tests::daemon(&last.key);
        write_private(&disk.join("host").join(GROUPS), &serde_json::to_vec(&last).unwrap())
            .unwrap();
        place.claim().unwrap();
        assert!(daemon.has_ended());
    }

    #[test]
    fn only_a_host_that_enrols_afresh_takes_the_servers_word_for_its_disk() {
        for (has_new_key, told, is_away) in
            [(true, "host", true), (true, "elsewhere", false), (false, "host", false)]
        {
            let (scratch, host) = (tempfile::tempdir().unwrap(), "host".parse().unwrap());
            let (data, disk) = (scratch.path(), scratch.path().join("disk"));
            let tasks = Folder::locate(Some(data), &host, data).unwrap();
            let open = |is_new| Place::open(Some(&disk), &host, &tasks, (data, is_new)).unwrap();
            // Its first agent hears nothing.
            drop(open(has_new_key));
            let [parent, mount_point] =
                [&disk.join(told), &disk].map(|it| it.display().to_string());
            open(false).recall_disk(Some(&VolumeDisk { parent, mount_point }));
            assert_eq!(open(false).claim().is_err(), is_away, "{has_new_key} {told}");
        }
    }

    #[test]
    fn volumes_leave_the_task_dir_and_keep_their_old_path_or_stay_if_the_place_is_taken() {
        let scratch = tempfile::tempdir().unwrap();
        let [former, other, default] =
            ["a.volumes", "b.volumes", "new/a"].map(|name| scratch.path().join(name));
        assert_eq!(leave_task_dir(&former, Some(default.clone())).unwrap(), default);
        for folder in [&former, &other] {
            fs::create_dir_all(folder.join("db.0.1")).unwrap();
        }
        for _start in 0..2 {
            assert_eq!(leave_task_dir(&former, Some(default.clone())).unwrap(), default);
            assert!(former.is_symlink() && former.join("db.0.1").is_dir());
        }
        assert_eq!(leave_task_dir(&other, Some(default.clone())).unwrap(), other);
        fs::remove_file(former).unwrap();
        assert!(default.join("db.0.1").is_dir() && other.join("db.0.1").is_dir());
    }

    #[test]
    fn a_volume_dir_that_is_given_at_the_upgrade_strands_no_volume() {
        let (scratch, host) = (tempfile::tempdir().unwrap(), "host".parse().unwrap());
        let (task_dir, given) = (scratch.path().join("tasks"), scratch.path().join("disk"));
        let tasks = Folder::locate(Some(&task_dir), &host, scratch.path()).unwrap();
        let parent = || {
            Place::open(Some(&given), &host, &tasks, (scratch.path(), false))
                .unwrap()
                .parent
                .unwrap()
        };
        fs::create_dir_all(tasks.former_volumes().join("db.0.1")).unwrap();
        assert_eq!(parent(), tasks.former_volumes());
        fs::create_dir_all(given.join("host/db.0.1")).unwrap();
        assert_eq!(parent(), given.join("host"));
    }
}
