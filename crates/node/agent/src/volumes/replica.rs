//! One replica's folder, and the checks that it holds that replica's data.
//!
//! No mark can lie inside a volume, since programs such as `initdb` want it empty. Nor does an empty
//! volume prove a loss: a spool may have been drained. So each has a note beside it, which tells the
//! folder that was last used from another at the same path, and a mark if the last task left files.

use std::{
    fs::{self, Metadata},
    io::{self, ErrorKind},
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    time::SystemTime,
};

use anyhow::{Context, bail, ensure};
use serde::{Deserialize, Serialize};
use tailbound_wire::{Checksums, VolumeId};
use tokio_util::sync::CancellationToken;

use super::{
    contents,
    disks::{Mounts, make},
    place::write_or_warn,
};

const NOTES: &str = ".made";
const ARRIVED: &str = ".arrived";

/// A volume as it was when a task last started on it.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
struct Note {
    /// Of the replica's folder. It differs in a copy.
    folder: Inode,
    volume: Inode,
    /// Whether it was on another mount than the replica's folder.
    own_disk: bool,
}

/// A number alone may be given out again.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
struct Inode(u64, Option<SystemTime>);

impl Inode {
    fn of(path: &Path) -> io::Result<Self> {
        fs::metadata(path).map(|found| Self(found.ino(), found.created().ok()))
    }
}

/// A folder that lacks the data that it should hold.
pub struct Loss {
    pub path: PathBuf,
    /// What an operator does to have it taken as it is.
    pub waiver: Option<String>,
}

/// The folder `JOB.REPLICA.SERIAL`, which may not exist.
pub struct Replica(pub PathBuf);

impl Replica {
    /// Says where the replica's data is missing from, if it is.
    pub fn find_loss(
        &self,
        must_exist: bool,
        names: &[String],
        user: Option<u32>,
    ) -> anyhow::Result<Option<Loss>> {
        // An empty one is a mount point without its disk.
        if must_exist && !entries(&self.0)?.iter().any(|it| is_volume(it)) {
            return Ok(Some(Loss { path: self.0.clone(), waiver: None }));
        }
        // Last used by a release that kept no notes, or copied without them.
        let notes = self.0.join(NOTES);
        let lacks_notes = must_exist && !notes.exists();
        for name in names {
            let (path, last) = (self.0.join(name), self.noted(name));
            let now = match self.look(name) {
                Err(error) if error.kind() == ErrorKind::NotFound => None,
                now => Some(now.with_context(|| format!("cannot look at {}", path.display()))?),
            };
            let is_empty = entries(&path)?.is_empty();
            let is_lost = match (last, now) {
                (Some(last), Some(now)) => has_lost_its_data(last, now, is_empty),
                (Some(_), None) => true,
                // Every release gave each volume to the job.
                (None, Some(now)) if lacks_notes => {
                    is_empty && !now.own_disk && user.is_some() && path.metadata()?.uid() == 0
                }
                (None, Some(_)) => false,
                // Only the notes tell a volume that is new from one that has gone.
                (None, None) => lacks_notes,
            };
            if is_lost {
                let waiver = Some(match last {
                    Some(_) => format!("delete {}", notes.join(name).display()),
                    None => format!("make the folder {}", notes.display()),
                });
                return Ok(Some(Loss { path, waiver }));
            }
        }
        Ok(None)
    }

    /// Every volume that it holds, also those that the job's present version does not name.
    fn volumes(&self) -> anyhow::Result<Vec<String>> {
        let volumes = entries(&self.0)?.into_iter().filter(|it| is_volume(it));
        Ok(volumes.filter_map(|it| Some(it.file_name()?.to_str()?.to_owned())).collect())
    }

    /// Reads each volume, however long that takes.
    pub fn checksums(&self, cancel: &CancellationToken) -> anyhow::Result<Checksums> {
        let each = self.volumes()?.into_iter().map(|name| {
            let checksum = contents::checksum(&self.0.join(&name), cancel);
            Ok((name, checksum.with_context(|| format!("cannot read {}", self.0.display()))?))
        });
        each.collect()
    }

    /// The same, if this is what the replica last ran on. A copy of a bare mount point, or of a folder
    /// that the copying has emptied, would equal its source and prove nothing.
    pub fn checksums_as_source(&self, cancel: &CancellationToken) -> anyhow::Result<Checksums> {
        let (mut names, notes) = (self.volumes()?, self.0.join(NOTES));
        ensure!(!names.is_empty(), "{} holds no volume", self.0.display());
        let noted = entries(&notes)?.into_iter();
        let noted = noted.filter_map(|it| Some(it.file_name()?.to_str()?.to_owned()));
        // A note whose writing was cut short has an extension, which no volume's name has.
        names.extend(noted.filter(|name| !name.contains('.')));
        let is_other = |name: &str| !self.is_as_noted(name) || self.was_emptied(name);
        // The first releases kept no notes.
        if let Some(name) = names.iter().find(|name| notes.exists() && is_other(name)) {
            bail!("{} is not the folder that the replica last ran on", self.0.join(name).display());
        }
        self.checksums(cancel)
    }

    /// Whether a task was let start on it since the move that gave it the name `id`.
    pub fn has_arrived(&self, id: &VolumeId) -> bool {
        fs::read_to_string(self.0.join(ARRIVED)).is_ok_and(|noted| noted == id.to_string())
    }

    /// Notes that. The folder will differ from its source from now on, and no copy of the source has this.
    pub fn note_arrival(&self, id: &VolumeId) {
        write_or_warn(&self.0.join(ARRIVED), id.to_string().as_bytes());
    }

    /// Whether it exists and is known to hold nothing.
    pub fn is_bare(&self) -> bool {
        self.0.is_dir() && entries(&self.0).is_ok_and(|held| held.is_empty())
    }

    /// Whether the volume is the very folder that a task last started on.
    pub fn is_as_noted(&self, name: &str) -> bool {
        self.look(name).is_ok_and(|now| Some(now) == self.noted(name))
    }

    /// Marks the volumes that hold files, now that no process writes to them.
    pub fn note_left(&self, names: &[String]) {
        let has_files = |name: &str| entries(&self.0.join(name)).is_ok_and(|it| !it.is_empty());
        self.mark(names.iter().filter(|name| has_files(name)));
    }

    /// Marks the volumes that have changed since their task `vacated` them. It did not leave those empty.
    pub fn note_changed_since(&self, names: &[String], vacated: SystemTime) {
        let has_changed = |name: &str| {
            let changed = self.0.join(name).metadata().and_then(|it| it.modified());
            changed.is_ok_and(|it| vacated < it && it <= SystemTime::now())
        };
        self.mark(names.iter().filter(|name| self.is_as_noted(name) && has_changed(name)));
    }

    fn mark<'a>(&self, names: impl Iterator<Item = &'a String>) {
        for name in names {
            if let Err(error) = fs::File::create(self.left_mark(name)) {
                tracing::warn!("cannot write {}: {error}", self.left_mark(name).display());
            }
        }
    }

    /// Gives a volume whose files were all deleted, and stops vouching for the folder of each such
    /// volume: what appears in it next is a copy.
    pub fn disown_emptied(&self, names: &[String]) -> Option<Loss> {
        let mut loss = None;
        for name in names.iter().filter(|name| self.was_emptied(name)) {
            let (note, Some(last)) = (self.0.join(NOTES).join(name), self.noted(name)) else {
                continue;
            };
            if self.is_as_noted(name) {
                let disowned = Note { volume: Inode::default(), ..last };
                write_or_warn(&note, &serde_json::to_vec(&disowned).unwrap_or_default());
            }
            let waiver = Some(format!("delete {}", note.display()));
            loss = Some(Loss { path: self.0.join(name), waiver });
        }
        loss
    }

    /// Whether the volume is empty, though its last task left files in it.
    fn was_emptied(&self, name: &str) -> bool {
        // Release 0.3 counted them in the note.
        let counted = || {
            let text = fs::read(self.0.join(NOTES).join(name)).ok()?;
            serde_json::from_slice::<serde_json::Value>(&text).ok()?["left"]["entries"].as_u64()
        };
        (self.left_mark(name).exists() || counted() > Some(0))
            && entries(&self.0.join(name)).is_ok_and(|held| held.is_empty())
    }

    /// An empty file, so that it can be made and deleted on a full disk.
    fn left_mark(&self, name: &str) -> PathBuf {
        self.0.join(NOTES).join(name).with_added_extension("left")
    }

    /// Puts it on its disks, with its name.
    pub fn sync(&self) -> anyhow::Result<()> {
        let (volumes, parent) = (self.volumes()?, self.0.parent().unwrap_or(&self.0));
        (volumes.iter().try_for_each(|name| contents::sync(&self.0.join(name))))
            .and_then(|()| [&self.0, parent].into_iter().try_for_each(super::sync))
            .with_context(|| format!("cannot sync {}", self.0.display()))
    }

    /// Fails, with the cure, if the files belong to another than `user`.
    pub fn check_owners(&self, names: &[String], user: Option<u32>) -> anyhow::Result<()> {
        for name in names {
            let path = self.0.join(name);
            let held = entries(&path)?;
            if !held.is_empty() {
                // What an operator has put beside a program's own files is no reason to keep it down.
                check_owners(&path, if self.is_as_noted(name) { &[] } else { &held }, user)?;
            }
        }
        Ok(())
    }

    /// Makes whichever volumes are new, and gives them to `user`.
    pub fn make(&self, names: &[String], user: Option<u32>) -> anyhow::Result<()> {
        let is_new = !self.0.exists();
        for name in names {
            let path = self.0.join(name);
            let give = || match user {
                Some(user) if path.metadata()?.uid() != user => {
                    std::os::unix::fs::chown(&path, Some(user), Some(user))?;
                    fs::File::open(&path)?.sync_all()
                }
                _ => Ok(()),
            };
            (make(&path, 0o700).and_then(|()| give()))
                .with_context(|| format!("the host cannot make the volume {name}"))?;
            if is_new {
                // If this launch gets no further, the next must still take the others for new.
                let _tried_again_with_the_notes = make(&self.0.join(NOTES), 0o700);
            }
        }
        Ok(())
    }

    /// Notes volumes that a task is about to use. `first` leaves an earlier note as it is.
    pub fn note(&self, names: &[String], first: bool) {
        for name in names {
            let (notes, Ok(now)) = (self.0.join(NOTES), self.look(name)) else { continue };
            let now = serde_json::to_vec(&now).unwrap_or_default();
            // The task may drain it.
            let _absent = fs::remove_file(self.left_mark(name));
            if !fs::read(notes.join(name)).is_ok_and(|last| first || last == now) {
                let _told_below = make(&notes, 0o700);
                write_or_warn(&notes.join(name), &now);
            }
        }
    }

    /// Notes the volumes that the job no longer names, since a move compares them too. One that has
    /// lost its data keeps the note that says so.
    pub fn note_idle(&self, named: &[String], user: Option<u32>) {
        let mut idle = self.volumes().unwrap_or_default();
        idle.retain(|name| {
            self.noted(name).is_some()
                && !(named.contains(name) || self.is_as_noted(name) || self.was_emptied(name))
                && matches!(self.find_loss(true, std::slice::from_ref(name), user), Ok(None))
        });
        self.note(&idle, false);
        self.note_left(&idle);
    }

    /// One that cannot be read still says that the volume was made.
    fn noted(&self, name: &str) -> Option<Note> {
        match fs::read(self.0.join(NOTES).join(name)) {
            Err(error) if error.kind() == ErrorKind::NotFound => None,
            text => Some(serde_json::from_slice(&text.unwrap_or_default()).unwrap_or_default()),
        }
    }

    fn look(&self, name: &str) -> io::Result<Note> {
        let (path, mounts) = (self.0.join(name), Mounts::read()?);
        let own_disk = mounts.holding(&path)? != mounts.holding(&self.0)?;
        let (folder, volume) = (Inode::of(&self.0)?, Inode::of(&path)?);
        Ok(Note { folder, volume, own_disk })
    }
}

fn is_volume(path: &Path) -> bool {
    !path.ends_with(NOTES) && path.is_dir()
}

fn has_lost_its_data(last: Note, now: Note, is_empty: bool) -> bool {
    let is_copy = last.folder != now.folder;
    match (last.own_disk, now.own_disk) {
        // What lies beneath a mount is older than what was on it.
        (true, false) => is_empty || !is_copy,
        // An operator has given it a disk.
        (false, true) => is_empty && last.volume != now.volume,
        (true, true) | (false, false) => is_empty && !is_copy && last.volume != now.volume,
    }
}

/// A program may take a file that it cannot read for a first start, and replace it.
fn check_owners(volume: &Path, held: &[PathBuf], user: Option<u32>) -> anyhow::Result<()> {
    let user = user.unwrap_or_else(|| rustix::process::geteuid().as_raw());
    let is_closed = |found: &Metadata| found.uid() != user && found.mode() & 0o004 == 0;
    let closed = held.iter().filter_map(|path| path.symlink_metadata().ok()).find(is_closed);
    let owner = closed.map_or_else(|| volume.metadata(), Ok)?.uid();
    if owner != user && user != 0 {
        bail!(
            "the files of its volume belong to user {owner}, and it runs as {user}; hand them over \
             with `chown -hR {user}:{user} {}/`",
            volume.display()
        );
    }
    Ok(())
}

/// What a folder holds beyond that which a new file system does. One that does not exist is empty.
fn entries(folder: &Path) -> anyhow::Result<Vec<PathBuf>> {
    /// Enough to judge it by, however large it is.
    const SAMPLE: usize = 1000;
    let listed = fs::read_dir(folder).and_then(|entries| {
        entries.take(SAMPLE).map(|entry| Ok(entry?.path())).collect::<io::Result<Vec<_>>>()
    });
    match listed {
        Ok(paths) => Ok(paths.into_iter().filter(|it| !it.ends_with("lost+found")).collect()),
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(Vec::new()),
        Err(error) => Err(error).with_context(|| format!("cannot read {}", folder.display())),
    }
}

#[cfg(test)]
mod tests {
    use std::process::Command;

    use super::*;

    fn copy(from: &Path, to: &Path) -> Replica {
        assert!(Command::new("cp").arg("-r").args([from, to]).status().unwrap().success());
        Replica(to.into())
    }

    fn loss(replica: &Replica, names: &[String]) -> Option<PathBuf> {
        replica.find_loss(true, names, None).unwrap().map(|loss| loss.path)
    }

    #[test]
    fn a_volume_of_the_last_release_is_used_and_from_then_on_missed() {
        let (scratch, names) = (tempfile::tempdir().unwrap(), ["data".into(), "new".into()]);
        let stored = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/format-2/volumes");
        let stored = stored.join("db.0.1799324649351");
        let replica = copy(&stored, &scratch.path().join("kept"));
        assert_eq!(loss(&replica, &names), Some(replica.0.join("new")));
        assert_eq!(loss(&replica, &names[..1]), None);
        replica.note(&names[..1], false);
        assert_eq!(loss(&replica, &names), None);
        replica.make(&names, None).unwrap();
        replica.note(&names, false);
        assert_eq!(fs::read_to_string(replica.0.join("data/rows")).unwrap(), "precious\n");
        fs::remove_dir_all(replica.0.join("data")).unwrap();
        assert_eq!(loss(&replica, &names), Some(replica.0.join(&names[0])));

        let only_its_mark = copy(&stored, &scratch.path().join("gone"));
        fs::remove_dir_all(only_its_mark.0.join("data")).unwrap();
        assert_eq!(loss(&only_its_mark, &names), Some(only_its_mark.0));
    }

    #[test]
    fn a_drained_volume_or_its_copy_is_used_and_an_empty_stand_in_is_not() {
        let (scratch, names) = (tempfile::tempdir().unwrap(), ["spool".into()]);
        let replica = Replica(scratch.path().join("first"));
        replica.make(&names, None).unwrap();
        replica.note(&names, false);
        assert_eq!(loss(&replica, &names), None);
        let copied = copy(&replica.0, &scratch.path().join("copy"));
        assert_eq!(loss(&copied, &names), None);
        assert!(replica.is_as_noted("spool") && !copied.is_as_noted("spool"));

        fs::rename(replica.0.join("spool"), scratch.path().join("away")).unwrap();
        fs::create_dir_all(replica.0.join("spool/lost+found")).unwrap();
        assert_eq!(loss(&replica, &names), Some(replica.0.join(&names[0])));
        fs::write(replica.0.join("spool/from-a-backup"), "").unwrap();
        assert_eq!(loss(&replica, &names), None);
    }

    #[test]
    fn a_volume_may_be_emptied_by_its_task_and_not_after_it() {
        let (scratch, names) = (tempfile::tempdir().unwrap(), ["spool".into()]);
        let replica = Replica(scratch.path().join("db"));
        let (file, cancel) = (replica.0.join("spool/mail"), CancellationToken::new());
        replica.make(&names, None).unwrap();
        for is_running in [true, false] {
            replica.note(&names, false);
            fs::write(&file, "").unwrap();
            replica.note_left(&names);
            if is_running {
                replica.note(&names, false);
            }
            fs::remove_file(&file).unwrap();
            assert_eq!(replica.checksums_as_source(&cancel).is_ok(), is_running);
            assert_eq!(replica.disown_emptied(&names).is_none(), is_running);
        }

        // Release 0.3 left a count, and no mark.
        replica.note(&names, false);
        let mut note = serde_json::to_value(replica.noted("spool")).unwrap();
        for entries in [0, 1] {
            note["left"] = serde_json::json!({ "entries": entries, "bytes": 0 });
            fs::write(replica.0.join(".made/spool"), note.to_string()).unwrap();
            assert_eq!(replica.disown_emptied(&names).is_some(), entries > 0);
        }
        assert_eq!(loss(&replica, &names), Some(replica.0.join("spool")));
    }

    #[test]
    fn a_volume_that_was_drained_by_its_task_is_used_and_one_emptied_since_is_not() {
        let (scratch, names) = (tempfile::tempdir().unwrap(), ["spool".into()]);
        let replica = Replica(scratch.path().join("db"));
        replica.make(&names, None).unwrap();
        replica.note(&names, false);
        let (now, hour) = (SystemTime::now(), std::time::Duration::from_secs(3600));
        // The second is from a clock that has since been set back.
        let are_missed = [now - 3 * hour, now + hour, now - hour].map(|emptied| {
            fs::File::open(replica.0.join("spool")).unwrap().set_modified(emptied).unwrap();
            replica.note_changed_since(&names, now - 2 * hour);
            replica.disown_emptied(&names).is_some()
        });
        assert_eq!(are_missed, [false, false, true]);
    }

    #[test]
    fn a_volume_that_is_no_longer_named_is_vouched_for_in_a_copy_and_its_stand_in_is_not() {
        let (scratch, names) = (tempfile::tempdir().unwrap(), ["data".into(), "cache".into()]);
        let (first, cancel) = (Replica(scratch.path().join("first")), CancellationToken::new());
        first.make(&names, None).unwrap();
        first.note(&names, false);
        let moved = copy(&first.0, &scratch.path().join("moved"));
        moved.note(&names[..1], false);
        moved.checksums_as_source(&cancel).unwrap_err();
        let leftover = moved.0.join("data-old");
        fs::create_dir(&leftover).unwrap();
        moved.note_idle(&names[..1], None);
        fs::remove_dir(leftover).unwrap();
        assert_eq!(moved.checksums_as_source(&cancel).unwrap().len(), 2);

        fs::rename(moved.0.join("cache"), scratch.path().join("away")).unwrap();
        fs::create_dir(moved.0.join("cache")).unwrap();
        moved.note_idle(&names[..1], None);
        assert_eq!(loss(&moved, &names), Some(moved.0.join("cache")));
    }

    #[test]
    fn only_the_folder_that_a_replica_last_ran_on_is_a_source() {
        let losses = [
            "mv data ../away && mkdir data",
            "rm -r data",
            "rm .made/data",
            "rm -r data cache",
            "cp -a . ../copy && rm -r data && mv ../copy/data .",
        ];
        for loss in losses {
            let (scratch, names) = (tempfile::tempdir().unwrap(), ["data".into(), "cache".into()]);
            let (replica, cancel) = (Replica(scratch.path().join("db")), CancellationToken::new());
            replica.make(&names, None).unwrap();
            replica.note(&names, false);
            assert_eq!(replica.checksums_as_source(&cancel).unwrap().len(), 2);
            let mut shell = Command::new("sh");
            assert!(shell.args(["-c", loss]).current_dir(&replica.0).status().unwrap().success());
            assert!(replica.checksums_as_source(&cancel).is_err(), "{loss}");
        }
    }

    #[test]
    fn a_note_of_the_last_release_still_names_its_folder() {
        let note = r#"{"folder":[5,null],"volume":[7,null],"own_disk":true,
            "left":{"entries":1,"bytes":2},"stamp":3}"#;
        assert!(serde_json::from_str::<Note>(note).is_ok_and(|it| it.volume.0 == 7 && it.own_disk));
    }

    #[test]
    fn the_files_beneath_a_mount_do_not_stand_in_for_those_on_it() {
        let mounted = Note { own_disk: true, ..Note::default() };
        let beneath = Note { volume: Inode(7, None), ..Note::default() };
        assert!(has_lost_its_data(mounted, beneath, false));
        let copied = Note { folder: Inode(8, None), ..beneath };
        assert!(!has_lost_its_data(mounted, copied, false));
        assert!(has_lost_its_data(mounted, copied, true));
    }
}
