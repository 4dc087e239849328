//! Files that the history does not name, and that are never deleted. Every call blocks on the disk.
//!
//! Each lot is a folder in `history/aside`, with the manifest that named its files if there was one. So what can be
//! read of it is an earlier history like any other, and is imported where the cluster's has a place for it.

use std::{
    fs, io,
    ops::Range,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
};

use bytes::Bytes;
use tailbound_history::{File, Files, Manifest, Unreadable};

use crate::folder::{Folder, MANIFEST};

const ASIDE: &str = "aside";
const LOST: &str = "lost";

/// One lot.
pub(crate) struct Lot<'a>(pub &'a Path);

impl Lot<'_> {
    /// Its manifest, without the files that are not sound.
    pub fn manifest(&self) -> io::Result<Manifest> {
        let manifest = match fs::read(self.0.join(MANIFEST)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => None,
            content => Manifest::from_bytes(&content?),
        };
        let manifest = manifest.unwrap_or_default();
        let is_sound =
            |file: &File| fs::read(self.0.join(file.to_string())).is_ok_and(|it| file.is(&it));
        Ok(manifest.within(&manifest.files().filter(is_sound).collect()))
    }
}

impl Files for Lot<'_> {
    fn read(&self, file: File, bytes: Range<u64>) -> Result<Bytes, Unreadable> {
        let mut part = vec![0; bytes.end.min(file.bytes).saturating_sub(bytes.start) as usize];
        let opened = fs::File::open(self.0.join(file.to_string()));
        let read = opened.and_then(|it| it.read_exact_at(&mut part, bytes.start));
        read.map(|()| part.into()).map_err(|_| Unreadable::Absent(file))
    }
}

impl Folder {
    /// Moves `files` to a lot, which is named after the `manifest` so that a second try finds it.
    pub(crate) fn set_aside(&self, files: &[File], manifest: &Manifest) -> io::Result<()> {
        let name = manifest.settled_until().to_string();
        let lot = self.path().join(ASIDE).join(&name);
        fs::create_dir_all(&lot)?;
        self.put(&format!("{ASIDE}/{name}/{MANIFEST}"), &manifest.to_bytes())?;
        for shared in manifest.undated().filter(|it| !files.contains(it)) {
            // Without it, the lot's seconds only lack coverage.
            let name = shared.to_string();
            drop(fs::copy(self.path().join(&name), lot.join(name)));
        }
        self.move_to_lot(&name, files.iter().map(File::to_string))?;
        files.iter().for_each(|file| self.forget(*file));
        Ok(())
    }

    pub(crate) fn move_to_lot(
        &self,
        lot: &str,
        names: impl Iterator<Item = String>,
    ) -> io::Result<()> {
        let aside = self.path().join(ASIDE);
        let lot = aside.join(lot);
        fs::create_dir_all(&lot)?;
        for name in names {
            match fs::rename(self.path().join(&name), lot.join(name)) {
                Err(error) if error.kind() != io::ErrorKind::NotFound => return Err(error),
                _ => {}
            }
        }
        tracing::warn!("set files that the latency history cannot use aside, in {}", lot.display());
        [&lot, &aside, self.path()].into_iter().try_for_each(|it| fs::File::open(it)?.sync_all())
    }

    /// The lots, oldest first.
    pub(crate) fn lots(&self) -> Vec<PathBuf> {
        let entries = fs::read_dir(self.path().join(ASIDE)).into_iter().flatten().flatten();
        let mut lots = Vec::from_iter(entries.map(|it| it.path()).filter(|it| it.is_dir()));
        lots.sort_unstable();
        lots
    }

    /// The note that files have been given up. It stays until an operator deletes it.
    pub(crate) fn note_of_loss(&self) -> PathBuf {
        self.path().join(LOST)
    }

    pub(crate) fn note_loss(&self, files: &[File]) -> io::Result<()> {
        let names = String::from_iter(files.iter().flat_map(|it| [it.to_string(), "\n".into()]));
        self.put(LOST, names.as_bytes())
    }
}
