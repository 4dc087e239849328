//! The history's files on one disk. Every call blocks on it.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs::{self, DirBuilder},
    io::{self, Write},
    ops::Range,
    os::unix::fs::{DirBuilderExt, FileExt},
    path::{Path, PathBuf},
    sync::atomic::{AtomicU64, Ordering::Relaxed},
};

use bytes::Bytes;
use parking_lot::Mutex;
use tailbound_history::{File, Files, Manifest, Unreadable};
use tailbound_transport::clock;
use tokio::time::Instant;

use crate::room::{self, Gauge, Room};

pub(crate) const MANIFEST: &str = "manifest";

/// A folder of immutable files. One appears under its name only when it is whole and synced.
#[derive(Debug)]
pub struct Folder {
    path: PathBuf,
    held: Mutex<BTreeSet<File>>,
    /// Files that were held until a read failed, and when that was. They stay, since the next read may succeed.
    unreadable: Mutex<BTreeMap<File, Instant>>,
    /// The files that were here at the start, or that this process has begun to write, and its last manifest.
    own: Mutex<BTreeSet<File>>,
    own_manifest: Mutex<Option<Vec<u8>>>,
    /// The name of the lot for whatever else turns up.
    lot: String,
    gauge: Gauge,
    log_needs: AtomicU64,
    drafts: AtomicU64,
    /// Why the last write failed, if it did.
    trouble: Mutex<Option<String>>,
}

/// A crash may have left names that are not synced, and this start will say that they are.
fn create(path: &Path) -> io::Result<()> {
    DirBuilder::new().recursive(true).mode(0o700).create(path)?;
    [path, &path.join("..")].into_iter().try_for_each(|it| fs::File::open(it)?.sync_all())
}

impl Folder {
    /// The one in a server's `data` folder.
    pub fn open(data: &Path) -> io::Result<Self> {
        let path = data.join("history");
        create(&path)?;
        let mut held = BTreeSet::new();
        for entry in fs::read_dir(&path)? {
            let path = entry?.path();
            if path.extension().is_some_and(|it| it == "new") {
                fs::remove_file(path)?;
            } else {
                held.extend(path.file_name().and_then(|name| name.to_str()?.parse::<File>().ok()));
            }
        }
        let (unreadable, log_needs, drafts, trouble) = Default::default();
        Ok(Self {
            own: Mutex::new(held.clone()),
            own_manifest: Mutex::new(fs::read(path.join(MANIFEST)).ok()),
            lot: format!("copied-{}", clock::wall().0 / 1000),
            path,
            gauge: room::ask_kernel,
            held: Mutex::new(held),
            unreadable,
            log_needs,
            drafts,
            trouble,
        })
    }

    /// The same folder on a disk that only the `gauge` knows, such as a test's.
    pub fn measured_by(self, gauge: Gauge) -> Self {
        Self { gauge, ..self }
    }

    fn room(&self) -> io::Result<Room> {
        Ok(Room::of((self.gauge)(&self.path)?, self.log_needs.load(Relaxed)))
    }

    pub(crate) fn path(&self) -> &Path {
        &self.path
    }

    /// From now on it leaves at least this much of the disk free, however small the disk is.
    pub fn leave_to_log(&self, bytes: u64) {
        self.log_needs.store(bytes, Relaxed);
    }

    /// Why the last write failed, if it did.
    pub fn trouble(&self) -> Option<String> {
        self.trouble.lock().clone()
    }

    /// The files that it has.
    pub fn held(&self) -> BTreeSet<File> {
        self.held.lock().clone()
    }

    /// Those, and the ones that it could not read.
    pub(crate) fn on_disk(&self) -> BTreeSet<File> {
        let mut all = self.held();
        all.extend(self.unreadable.lock().keys());
        all
    }

    /// The files that it could not read, each with when that first failed.
    pub(crate) fn unreadable(&self) -> BTreeMap<File, Instant> {
        self.unreadable.lock().clone()
    }

    /// Notices what somebody else has done to it. It forgets files that have gone, makes the folder again if that
    /// has, and sets aside what has been copied in, unless the `manifest` names it.
    pub(crate) fn take_stock(&self, manifest: &Manifest) -> io::Result<()> {
        let (mut gone, own) = (self.held(), self.own.lock().clone());
        let entries = match fs::read_dir(&self.path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => {
                create(&self.path).map(|()| None)
            }
            entries => entries.map(Some),
        };
        let mut new = BTreeSet::new();
        for entry in entries?.into_iter().flatten() {
            let Some(Ok(file)) = entry?.file_name().to_str().map(str::parse) else { continue };
            gone.remove(&file);
            new.extend((!own.contains(&file)).then_some(file));
        }
        // A listing may miss a file that is being replaced, and have one that has been written and deleted meanwhile.
        let exists = |file: &File| self.path.join(file.to_string()).try_exists();
        gone.iter().filter(|it| matches!(exists(it), Ok(false))).for_each(|it| self.forget(*it));
        new.retain(|it| !self.own.lock().contains(it) && matches!(exists(it), Ok(true)));
        manifest.files().for_each(|file| _ = new.remove(&file));
        if !new.is_empty() {
            self.move_to_lot(&self.lot, new.iter().map(File::to_string))?;
        }
        self.set_other_manifest_aside(&self.own_manifest.lock())
    }

    fn set_other_manifest_aside(&self, own: &Option<Vec<u8>>) -> io::Result<()> {
        match fs::read(self.path.join(MANIFEST)) {
            Ok(found) if own.as_ref() != Some(&found) => {
                self.move_to_lot(&self.lot, [MANIFEST.into()].into_iter())
            }
            _ => Ok(()),
        }
    }

    /// Returns once the files would outlast a power cut.
    pub(crate) fn store(&self, files: &[(File, Bytes)]) -> io::Result<()> {
        let result = self.write(files);
        let trouble = result.as_ref().err().map(io::Error::to_string);
        match (std::mem::replace(&mut *self.trouble.lock(), trouble), &result) {
            (None, Err(error)) => tracing::warn!("cannot write the latency history: {error}"),
            (Some(_), Ok(())) => tracing::info!("the latency history is written again"),
            _ => {}
        }
        result
    }

    fn write(&self, files: &[(File, Bytes)]) -> io::Result<()> {
        let new = Vec::from_iter(files.iter().filter(|(file, _)| !self.held.lock().contains(file)));
        if new.is_empty() {
            return Ok(());
        }
        let bytes = new.iter().map(|(file, _)| file.room()).sum();
        self.room()?.take(bytes)?;
        self.own.lock().extend(new.iter().map(|(file, _)| file));
        for (file, content) in &new {
            self.put(&file.to_string(), content)?;
        }
        fs::File::open(&self.path)?.sync_all()?;
        self.held.lock().extend(new.iter().map(|(file, _)| file));
        new.iter().for_each(|(file, _)| _ = self.unreadable.lock().remove(file));
        Ok(())
    }

    pub(crate) fn put(&self, name: &str, content: &[u8]) -> io::Result<()> {
        let draft = self.path.join(format!("{}.new", self.drafts.fetch_add(1, Relaxed)));
        let written = fs::File::create(&draft).and_then(|mut it| {
            it.write_all(content)?;
            it.sync_all()?;
            fs::rename(&draft, self.path.join(name))
        });
        written.inspect_err(|_| drop(fs::remove_file(&draft)))
    }

    /// The room that its files take.
    pub fn bytes(&self) -> u64 {
        self.held.lock().iter().map(File::room).sum()
    }

    /// The most that the history should take of this disk. It is 0 if no drop would make room.
    pub(crate) fn limit(&self) -> u64 {
        self.room().map_or(u64::MAX, |it| it.limit(self.bytes()))
    }

    /// Keeps a copy of a manifest beside its files, since a backup's names files that are long gone.
    pub(crate) fn save(&self, manifest: &Manifest) -> io::Result<()> {
        let (mut own, content) = (self.own_manifest.lock(), manifest.to_bytes());
        self.set_other_manifest_aside(&own)?;
        self.put(MANIFEST, &content)?;
        *own = Some(content);
        fs::File::open(&self.path)?.sync_all()
    }

    /// The last manifest that was saved, if any. One that is damaged is an error.
    pub fn saved(&self) -> io::Result<Option<Manifest>> {
        match fs::read(self.path.join(MANIFEST)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
            content => {
                Manifest::from_bytes(&content?).map(Some).ok_or(io::ErrorKind::InvalidData.into())
            }
        }
    }

    /// One that cannot be deleted is found again later.
    pub(crate) fn remove(&self, files: &[File]) {
        for file in files {
            self.held.lock().remove(file);
            drop(fs::remove_file(self.path.join(file.to_string())));
            self.own.lock().remove(file);
            self.unreadable.lock().remove(file);
        }
    }

    pub(crate) fn forget(&self, file: File) {
        self.own.lock().remove(&file);
        self.held.lock().remove(&file);
        self.unreadable.lock().remove(&file);
    }

    /// All of a file, or `None` if this disk surely has no sound copy.
    pub(crate) fn load(&self, file: File) -> io::Result<Option<Bytes>> {
        let content = match fs::read(self.path.join(file.to_string())) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => {
                self.forget(file);
                return Ok(None);
            }
            content => content.inspect_err(|error| self.note_unreadable(file, error))?,
        };
        if !file.is(&content) {
            tracing::warn!("{}, and will be copied from a peer", Unreadable::Damaged(file));
            self.remove(&[file]);
            return Ok(None);
        }
        if self.unreadable.lock().remove(&file).is_some() {
            self.held.lock().insert(file);
        }
        Ok(Some(content.into()))
    }

    /// It is no longer held, so that a peer's copy takes its place.
    fn note_unreadable(&self, file: File, error: &io::Error) {
        if self.held.lock().remove(&file) {
            tracing::warn!(
                "cannot read the history's file {file}, which will be copied from a peer: {error}"
            );
            self.unreadable.lock().insert(file, Instant::now());
        }
    }
}

impl Files for Folder {
    fn read(&self, file: File, bytes: Range<u64>) -> Result<Bytes, Unreadable> {
        let mut part = vec![0; bytes.end.min(file.bytes).saturating_sub(bytes.start) as usize];
        let was_held = self.held.lock().contains(&file);
        let opened = fs::File::open(self.path.join(file.to_string()));
        let Err(error) = opened.and_then(|it| it.read_exact_at(&mut part, bytes.start)) else {
            return Ok(part.into());
        };
        match error.kind() {
            io::ErrorKind::UnexpectedEof => return Err(Unreadable::Damaged(file)),
            io::ErrorKind::NotFound if was_held => return Err(Unreadable::Damaged(file)),
            io::ErrorKind::NotFound => {}
            _ => self.note_unreadable(file, &error),
        }
        Err(Unreadable::Absent(file))
    }
}
