//! One replica's folder, and the checks that it holds that replica's data.
//!
//! No mark can lie inside a volume, since programs such as `initdb` want it empty. Nor does an empty
//! volume prove a loss: a spool may have been drained. So each has a note beside it, which tells the
//! folder that was last used from another at the same path.

use std::{
    collections::BTreeSet,
    fs::{self, Metadata},
    io::{self, ErrorKind},
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    time::SystemTime,
};

use anyhow::{Context, bail};
use serde::{Deserialize, Serialize};
use tailbound_wire::{Contents, Count};

use super::{
    contents::{QUICK, count, is_short_of, stamp},
    disks::{Mounts, make},
    place::write_or_warn,
};

const NOTES: &str = ".made";

/// A volume as it was when a task last started on it.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
struct Note {
    /// Of the replica's folder. It differs in a copy.
    folder: Inode,
    volume: Inode,
    /// Whether it was on another mount than the replica's folder.
    own_disk: bool,
    /// What it held when that task's last process had ended.
    left: Option<Contents>,
    /// Its [`stamp`] at that time.
    stamp: Option<i64>,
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
    /// The note that says so.
    pub note: Option<PathBuf>,
}

/// Both ends of a move, counted in full.
pub struct Moved<'a> {
    pub copy: &'a Count,
    pub source: &'a Count,
}

impl Moved<'_> {
    /// Whether the source of this volume was counted, and the copy holds something else.
    pub fn differs(&self, name: &str) -> bool {
        self.source.get(name).is_some_and(|source| self.copy.get(name) != Some(source))
    }

    /// Says how the copy differs from its source. One with more is as wrong: it may be from before the stop.
    pub fn difference(&self) -> Option<String> {
        let told = |it: Option<&Contents>| {
            let (entries, bytes) = it.map_or((0, None), |it| (it.entries, it.bytes));
            format!("{entries} files and folders of {} bytes", bytes.unwrap_or(0))
        };
        let differing = self.source.iter().filter(|(name, _)| self.differs(name));
        // An operator's word covers them all, so each is named.
        let each = differing.map(|(name, source)| match source.bytes {
            None => format!("on its old host {name} has lost its note, and perhaps files"),
            Some(_) => {
                let (here, there) = (told(self.copy.get(name)), told(Some(source)));
                format!("{name} holds {here} here, and {there} on its old host")
            }
        });
        each.reduce(|all, next| format!("{all}; {next}"))
    }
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
        moved: Option<Moved>,
    ) -> anyhow::Result<Option<Loss>> {
        // An empty one is a mount point without its disk.
        if must_exist && !entries(&self.0)?.iter().any(|it| is_volume(it)) {
            return Ok(Some(Loss { path: self.0.clone(), note: None }));
        }
        for name in names {
            let (path, last) = (self.0.join(name), self.noted(name));
            let now = match self.look(name) {
                Err(error) if error.kind() == ErrorKind::NotFound => None,
                now => Some(now.with_context(|| format!("cannot look at {}", path.display()))?),
            };
            let is_empty = entries(&path)?.is_empty();
            let is_lost = match (last, now) {
                (Some(last), Some(now)) => {
                    has_lost_its_data(last, now, is_empty)
                        || last.folder != now.folder
                            && self.broke_off(name, last, moved.as_ref())?
                }
                (Some(_), None) => true,
                // Last used by a release that kept no notes, and which gave each volume to the job.
                (None, Some(now)) if must_exist && !self.0.join(NOTES).exists() => {
                    is_empty && !now.own_disk && user.is_some() && path.metadata()?.uid() == 0
                }
                (None, _) => false,
            };
            if is_lost {
                return Ok(Some(Loss { path, note: last.map(|_| self.0.join(NOTES).join(name)) }));
            }
        }
        Ok(None)
    }

    /// Whether a copy of a volume lacks files that its replica left. A count of its source overrules that.
    fn broke_off(&self, name: &str, last: Note, moved: Option<&Moved>) -> anyhow::Result<bool> {
        let path = self.0.join(name);
        // A disk that was taken along is no copy.
        let is_copy = last.volume.1.is_none() || Inode::of(&path)? != last.volume;
        let Some(Moved { copy, source }) = moved.filter(|_| is_copy) else {
            let is_short = |left| count(&path, QUICK).is_ok_and(|it| is_short_of(it, left));
            return Ok(last.left.is_some_and(is_short));
        };
        let Some(left) = last.left.filter(|_| !source.contains_key(name)) else { return Ok(false) };
        let is_short = copy.get(name).map(|it| is_short_of(*it, left));
        is_short.filter(|is_short| *is_short || left.bytes.is_some()).with_context(|| {
            format!(
                "the copy in {} cannot be compared with its source; once you are sure that it is \
                 whole, delete {}",
                path.display(),
                self.0.join(NOTES).join(name).display()
            )
        })
    }

    /// Counts each volume, however long that takes.
    pub fn count(&self) -> Count {
        self.count_where(|_| true)
    }

    /// The same, but for those that are known not to be where a task last started on them, and may be half a copy.
    /// One whose note was taken away may be what a copy left behind, so its size is not known.
    pub fn count_as_source(&self) -> Count {
        let mut count = self.count_where(|name| {
            self.noted(name).is_none_or(|last| {
                self.look(name)
                    .is_ok_and(|now| (last.folder, last.own_disk) == (now.folder, now.own_disk))
            })
        });
        for (name, contents) in &mut count {
            if self.0.join(NOTES).exists() && self.noted(name).is_none() {
                contents.bytes = None;
            }
        }
        count
    }

    fn count_where(&self, is_wanted: impl Fn(&str) -> bool) -> Count {
        let volumes = entries(&self.0).unwrap_or_default().into_iter().filter(|it| is_volume(it));
        let names = volumes
            .filter_map(|it| Some(it.file_name()?.to_str()?.to_owned()))
            .filter(|it| is_wanted(it));
        names
            .filter_map(|name| count(&self.0.join(&name), u64::MAX).ok().map(|it| (name, it)))
            .collect()
    }

    /// Whether it exists and is known to hold nothing.
    pub fn is_bare(&self) -> bool {
        self.0.is_dir() && entries(&self.0).is_ok_and(|held| held.is_empty())
    }

    /// Whether the volume is the very folder that a task last started on.
    pub fn is_as_noted(&self, name: &str) -> bool {
        let last = self.noted(name).map(|last| Note { left: None, stamp: None, ..last });
        self.look(name).is_ok_and(|now| Some(now) == last)
    }

    /// Whether it exists, and no task has started on it as it is.
    pub fn is_new(&self, names: &[String]) -> bool {
        self.0.is_dir() && !names.iter().all(|name| self.is_as_noted(name))
    }

    /// Whether it is new, or somebody may have put files into it since its last process ended.
    pub fn needs_sync(&self, names: &[String]) -> bool {
        let is_as_left = |name: &String| {
            let left = self.noted(name).and_then(|last| last.stamp);
            left.is_some() && left == stamp(&self.0.join(name))
        };
        self.is_new(names) || self.0.is_dir() && !names.iter().all(is_as_left)
    }

    /// Syncs the disks that hold it. Whoever copied it has not, and a program syncs only what it writes.
    pub fn sync(&self, names: &[String]) -> io::Result<()> {
        let mut synced = BTreeSet::new();
        for path in names.iter().map(|name| self.0.join(name)).chain([self.0.clone()]) {
            let folder = match fs::File::open(path) {
                Err(error) if error.kind() == ErrorKind::NotFound => continue,
                folder => folder?,
            };
            if synced.insert(folder.metadata()?.dev()) {
                rustix::fs::syncfs(folder)?;
            }
        }
        Ok(())
    }

    /// Notes what the volumes hold, now that no process writes to them.
    pub fn note_left(&self, names: &[String]) {
        for name in names.iter().filter(|name| self.is_as_noted(name)) {
            let Ok(now) = self.look(name) else { continue };
            let path = self.0.join(name);
            let now = Note { left: count(&path, QUICK).ok(), stamp: stamp(&path), ..now };
            let text = serde_json::to_vec(&now).unwrap_or_default();
            write_or_warn(&self.0.join(NOTES).join(name), &text);
        }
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
        }
        Ok(())
    }

    /// Notes volumes that a task is about to use. `first` leaves an earlier note as it is.
    pub fn note(&self, names: &[String], first: bool) {
        for name in names {
            let (notes, Ok(now)) = (self.0.join(NOTES), self.look(name)) else { continue };
            let now = serde_json::to_vec(&now).unwrap_or_default();
            if !fs::read(notes.join(name)).is_ok_and(|last| first || last == now) {
                let _told_below = make(&notes, 0o700);
                write_or_warn(&notes.join(name), &now);
            }
        }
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
        Ok(Note { folder, volume, own_disk, left: None, stamp: None })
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
        (false, true) => false,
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

    #[test]
    fn every_volume_that_differs_is_named() {
        let count = |entries: [u64; 3]| {
            let each = entries.map(|entries| Contents { entries, bytes: Some(9) });
            Count::from_iter(["cache", "data", "logs"].map(String::from).into_iter().zip(each))
        };
        let (copy, source) = (&count([0, 4, 1]), &count([1, 8, 1]));
        let told = Moved { copy, source }.difference().unwrap();
        assert_eq!(["cache", "data", "logs"].map(|name| told.contains(name)), [true, true, false]);
    }

    fn loss(replica: &Replica, names: &[String]) -> Option<PathBuf> {
        replica.find_loss(true, names, None, None).unwrap().map(|loss| loss.path)
    }

    #[test]
    fn a_volume_of_the_last_release_is_used_and_from_then_on_missed() {
        let (scratch, names) = (tempfile::tempdir().unwrap(), ["data".into(), "new".into()]);
        let stored = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/format-2/volumes");
        let stored = stored.join("db.0.1799324649351");
        let replica = copy(&stored, &scratch.path().join("kept"));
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
    fn a_copy_with_less_than_its_replica_left_is_not_used() {
        let (scratch, names) = (tempfile::tempdir().unwrap(), ["data".into()]);
        let replica = Replica(scratch.path().join("first"));
        replica.make(&names, None).unwrap();
        replica.note(&names, false);
        fs::create_dir(replica.0.join("data/table")).unwrap();
        fs::write(replica.0.join("data/table/rows"), "one two").unwrap();
        replica.note_left(&names);
        assert!(replica.is_as_noted("data") && !replica.needs_sync(&names));

        let copied = copy(&replica.0, &scratch.path().join("copy"));
        assert_eq!(loss(&copied, &names), None);
        fs::write(copied.0.join("data/table/rows"), "one").unwrap();
        assert_eq!(loss(&copied, &names), Some(copied.0.join("data")));

        // A backup of a running replica may hold anything.
        replica.note(&names, false);
        fs::remove_dir_all(replica.0.join("data/table")).unwrap();
        assert_eq!(loss(&copy(&replica.0, &scratch.path().join("backup")), &names), None);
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
