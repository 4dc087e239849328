//! The record of what was changed in other programs' cgroups, by which any process can put it back.
//!
//! A setting is recorded before it is changed. Each record has a folder, which its owner keeps locked, so
//! one that can be locked was left by a process that has died.

use std::{
    collections::{BTreeMap, btree_map::Entry},
    fs::{self, File, TryLockError},
    io,
    os::unix::fs::{DirBuilderExt, MetadataExt},
    path::{Path, PathBuf},
    thread,
    time::Duration,
};

use parking_lot::{Mutex, RwLock};
use serde::{Deserialize, Serialize};

use super::{edits::Edits, leaves_first, named::members};
use crate::{
    Error, Result, Signal,
    error::{list, make_dir, read, try_all, unless_gone, write},
    group::signal_all,
};

const RECORD: &str = "record.json";
/// The processes of a cgroup that was made have so many polls to end after SIGTERM, and after SIGKILL.
const POLLS: u32 = 500;
const POLL: Duration = Duration::from_millis(20);

/// Control files, and what to write to each, in order.
pub(super) type Writes = Vec<(PathBuf, String)>;

#[derive(Debug, Default, Serialize, Deserialize)]
struct Record {
    /// The cgroups that nobody else may limit, since they would take these limits for the owner's.
    claimed: Vec<PathBuf>,
    made: Vec<PathBuf>,
    /// By the main file of each setting.
    changed: BTreeMap<PathBuf, Saved>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Saved {
    /// Tells the cgroup from a later one of the same name.
    inode: u64,
    writes: Writes,
}

impl Saved {
    fn is_of(&self, file: &Path) -> bool {
        fs::metadata(file).is_ok_and(|it| it.ino() == self.inode)
    }

    fn put_back(&self, file: &Path) -> Result<()> {
        let writes = self.writes.iter().filter(|_| self.is_of(file));
        try_all(writes.map(|(file, value)| write(file, value)))
    }
}

impl Record {
    /// A folder with no record has had nothing changed.
    fn load(dir: &Path) -> Result<Self> {
        let file = dir.join(RECORD);
        unless_gone(read(&file).and_then(|text| {
            let failed = |cause| Error::other(format!("read {}", file.display()), cause);
            serde_json::from_str(&text).map_err(failed)
        }))
    }

    fn save(&self, dir: &Path) -> Result<()> {
        let (draft, file) = (dir.join("draft"), dir.join(RECORD));
        let attempt = || {
            fs::write(&draft, serde_json::to_vec(self)?)?;
            fs::rename(&draft, &file)
        };
        // Never "already gone", which would pass for success.
        attempt().map_err(|cause| Error::other(format!("write {}", file.display()), cause))
    }

    fn put_back(&self) -> Result<()> {
        try_all(self.changed.iter().map(|(file, saved)| saved.put_back(file)))
    }

    /// The record stays if anything cannot be undone, for a later try.
    fn finish(&self, dir: &Path) -> Result<()> {
        self.put_back().and(self.remove_made())?;
        let failed = |cause| Error::new(format!("remove {}", dir.display()), cause);
        unless_gone(fs::remove_dir_all(dir).map_err(failed))
    }

    fn remove_made(&self) -> Result<()> {
        let pids = || {
            let all = self.made.iter().flat_map(|dir| members(dir));
            Vec::from_iter(std::collections::BTreeSet::from_iter(all))
        };
        let remove = |dir: PathBuf| {
            fs::remove_dir(&dir).map_err(|it| Error::new(format!("remove {}", dir.display()), it))
        };
        let remove_all = || try_all(self.made.iter().flat_map(|dir| leaves_first(dir)).map(remove));
        signal_all(&pids(), Signal::TERM)?;
        for poll in 0..2 * POLLS {
            if remove_all().is_ok() {
                return Ok(());
            } else if poll >= POLLS {
                signal_all(&pids(), Signal::KILL)?;
            }
            thread::sleep(POLL);
        }
        remove_all()
    }
}

/// One process's record.
#[derive(Debug)]
pub struct Undo {
    dir: PathBuf,
    lock: File,
    record: Mutex<Record>,
    /// What tells of other programs' writes to a switch, by its file.
    switches: Mutex<BTreeMap<PathBuf, Edits>>,
    /// Each change holds this for reading, so that none can follow the end.
    has_ended: RwLock<bool>,
}

impl Undo {
    /// Begins a record beneath `root`, for these folders of cgroups. It first undoes what the dead have left.
    pub fn begin(root: &Path, claimed: Vec<PathBuf>) -> Result<Self> {
        let _turn = take_turn(root)?;
        let (_, alive) = sweep(root)?;
        let mut taken = alive.iter().flat_map(|record| record.claimed.iter().chain(&record.made));
        let overlap = |other: &PathBuf| {
            let dir =
                claimed.iter().find(|dir| dir.starts_with(other) || other.starts_with(dir))?;
            Some((dir, other.clone()))
        };
        if let Some((dir, other)) = taken.find_map(overlap) {
            let other = if other == *dir { "it".into() } else { other.display().to_string() };
            let cause = format!("another `tailbound watch` limits {other}. Stop that one first");
            return Err(Error::other(format!("limit {}", dir.display()), cause));
        }
        let free = (1..).map(|number: u64| root.join(number.to_string())).find(|it| !it.exists());
        let dir = free.expect("there are numbers enough");
        make_dir(&dir)?;
        let (lock, record) = (locked(&dir)?, Record { claimed, ..Record::default() });
        record.save(&dir)?;
        Ok(Self {
            dir,
            lock,
            record: record.into(),
            switches: Mutex::default(),
            has_ended: false.into(),
        })
    }

    /// Undoes what the dead have left beneath `root`, and says how many had left anything.
    pub fn sweep(root: &Path) -> Result<usize> {
        if !root.exists() {
            return Ok(0);
        }
        let _turn = take_turn(root)?;
        Ok(sweep(root)?.0)
    }

    /// Puts back the settings of the record in `dir`, whose owner may yet go on.
    pub fn lift(dir: &Path) -> Result<()> {
        Record::load(dir)?.put_back()
    }

    /// Undoes all of the record in `dir`, whose owner has died. The caller must share its lock.
    pub fn finish(dir: &Path) -> Result<()> {
        Record::load(dir)?.finish(dir)
    }

    /// Its folder, and a share in its lock, for a process that is to outlive this one.
    pub fn share(&self) -> io::Result<(&Path, File)> {
        Ok((&self.dir, self.lock.try_clone()?))
    }

    /// Undoes everything. Later changes do nothing.
    pub fn end(&self) -> Result<()> {
        let switches = self.switches.lock();
        if std::mem::replace(&mut *self.has_ended.write(), true) {
            return Ok(());
        }
        let mut record = self.record.lock();
        record.changed.retain(|file, _| !switches.get(file).is_some_and(Edits::take));
        record.finish(&self.dir)
    }

    pub(super) fn make(&self, cgroup: &Path) -> Result<()> {
        let mut record = self.record.lock();
        record.made.push(cgroup.into());
        record.save(&self.dir)?;
        make_dir(cgroup).inspect_err(|_| drop(record.made.pop()))
    }

    /// Whether the setting in this file is not its owner's.
    pub(super) fn has_changed(&self, file: &Path) -> bool {
        self.record.lock().changed.get(file).is_some_and(|saved| saved.is_of(file))
    }

    /// Records the writes that would `restore` the setting in `file`, unless it has them, and makes the `change`.
    pub(super) fn change(
        &self,
        file: &Path,
        restore: impl FnOnce() -> Result<Writes>,
        change: impl FnOnce() -> Result<()>,
    ) -> Result<()> {
        let has_ended = self.has_ended.read();
        if *has_ended {
            return Ok(());
        }
        if !self.has_changed(file) {
            let failed = |cause| Error::new(format!("find {}", file.display()), cause);
            let saved =
                Saved { inode: fs::metadata(file).map_err(failed)?.ino(), writes: restore()? };
            let mut record = self.record.lock();
            record.changed.insert(file.into(), saved);
            record.save(&self.dir).inspect_err(|_| drop(record.changed.remove(file)))?;
        }
        change()
    }

    /// Turns a switch on with `turn_on`, or back to `off`. Its owner writes the same two values, so the
    /// switch is left as it is if the owner has written it since, or if `is_on` by the owner's hand.
    pub(super) fn switch(
        &self,
        (file, off): (&Path, &str),
        is_on: impl FnOnce() -> Result<bool>,
        turn_on: Option<impl FnOnce() -> Result<()>>,
    ) -> Result<()> {
        let mut switches = self.switches.lock();
        if *self.has_ended.read() {
            return Ok(());
        }
        let edits = match switches.entry(file.into()) {
            Entry::Occupied(known) => known.into_mut(),
            Entry::Vacant(new) => new.insert(Edits::new()?),
        };
        edits.follow(file)?;
        if edits.take() && self.has_changed(file) {
            let mut record = self.record.lock();
            record.changed.remove(file);
            record.save(&self.dir)?;
        }
        let done = match turn_on {
            None => self.put_back(file),
            Some(_) if !self.has_changed(file) && is_on()? => Ok(()),
            Some(turn_on) => self.change(file, || Ok(vec![(file.into(), off.into())]), turn_on),
        };
        edits.take();
        done
    }

    /// Undoes a change that the kernel has taken only in part. It stays on record.
    pub(super) fn write_back(&self, file: &Path) -> Result<()> {
        let saved = self.record.lock().changed.get(file).cloned();
        saved.map_or(Ok(()), |saved| saved.put_back(file))
    }

    /// Puts the setting in `file` back, if it was changed.
    pub(super) fn put_back(&self, file: &Path) -> Result<()> {
        let has_ended = self.has_ended.read();
        if *has_ended || !self.record.lock().changed.contains_key(file) {
            return Ok(());
        }
        self.write_back(file)?;
        let mut record = self.record.lock();
        record.changed.remove(file);
        record.save(&self.dir)
    }
}

fn locked(dir: &Path) -> Result<File> {
    let lock = File::open(dir).and_then(|it| it.lock().map(|()| it));
    lock.map_err(|cause| Error::new(format!("lock {}", dir.display()), cause))
}

fn take_turn(root: &Path) -> Result<File> {
    let made = fs::DirBuilder::new().recursive(true).mode(0o700).create(root);
    made.map_err(|cause| Error::new(format!("create {}", root.display()), cause))?;
    locked(root)
}

/// Gives the number of records that it has undone, and those of the living.
fn sweep(root: &Path) -> Result<(usize, Vec<Record>)> {
    let (mut undone, mut alive) = (Vec::new(), Vec::new());
    for name in list(root)?.into_iter().filter(|name| name.parse::<u64>().is_ok()) {
        let dir = root.join(name);
        let Some(lock) = dir.join(RECORD).exists().then(|| File::open(&dir).ok()).flatten() else {
            continue;
        };
        match lock.try_lock() {
            Ok(()) => undone.push(Undo::finish(&dir)),
            Err(TryLockError::WouldBlock) => alive.push(Record::load(&dir)?),
            Err(TryLockError::Error(cause)) => {
                return Err(Error::new(format!("lock {}", dir.display()), cause));
            }
        }
    }
    let count = undone.len();
    try_all(undone).map(|()| (count, alive))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn set(undo: &Undo, file: &Path, value: &str) {
        let restore = || Ok(vec![(file.to_owned(), read(file)?)]);
        undo.change(file, restore, || write(file, value)).unwrap();
    }

    #[test]
    fn no_cgroup_above_or_beneath_one_that_is_limited_can_be_claimed() {
        let dir = tempfile::tempdir().unwrap();
        let begin = |name: &str| Undo::begin(&dir.path().join("root"), vec![dir.path().join(name)]);
        let first = begin("slice/batch").unwrap();
        first.make(&dir.path().join("command")).unwrap();
        for name in ["slice/batch", "slice/batch/pod", "slice", "command"] {
            let refusal = begin(name).unwrap_err().to_string();
            assert!(refusal.contains("another `tailbound watch`"), "{refusal}");
        }
        begin("slice/batch2").unwrap();
    }

    #[test]
    fn the_next_owner_puts_back_the_first_value_unless_the_cgroup_is_a_new_one() {
        let dir = tempfile::tempdir().unwrap();
        let [root, kept, renewed, new] = ["root", "a", "b", "c"].map(|it| dir.path().join(it));
        [&kept, &renewed].iter().for_each(|file| fs::write(file, "1").unwrap());
        let undo = Undo::begin(&root, vec![dir.path().into()]).unwrap();
        [(&kept, "2"), (&kept, "3"), (&renewed, "2")].iter().for_each(|it| set(&undo, it.0, it.1));
        fs::write(&new, "7").and_then(|()| fs::rename(&new, &renewed)).unwrap();

        let refusal = Undo::begin(&root, vec![dir.path().into()]).unwrap_err();
        assert!(refusal.to_string().contains("another `tailbound watch`"), "{refusal}");
        assert_eq!(read(&kept).unwrap(), "3");
        // A process that another test is forking may share the descriptor.
        undo.lock.unlock().unwrap();
        let next = Undo::begin(&root, vec![dir.path().into()]).unwrap();
        assert_eq!([&kept, &renewed].map(|it| read(it).unwrap()), ["1", "7"]);

        next.end().unwrap();
        set(&next, &kept, "4");
        assert_eq!((read(&kept).unwrap(), list(&root).unwrap()), ("1".into(), Vec::new()));
    }
}
