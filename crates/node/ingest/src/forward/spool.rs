//! The exports that wait for the collector, as the next agent finds them: a file each, named for its kind.
//!
//! A file outlives a crash of the agent with no sync.

use std::{
    fs::{self, DirBuilder, File},
    io::{self, Write},
    os::unix::fs::{DirBuilderExt, OpenOptionsExt},
    path::{Path, PathBuf},
};

use super::Export;
use crate::request::{Encoding, Signal};

/// The extension of a file until all of it has been written.
const PARTIAL: &str = "partial";

/// Where exports are kept until the collector has them.
#[derive(Clone, Debug)]
pub struct Spool {
    /// It is made when it is needed, for this user alone.
    pub folder: PathBuf,
    /// Whether the room that is left on the disk of this path is needed for other things.
    pub is_full: fn(&Path) -> bool,
}

fn extension(signal: Signal, encoding: Encoding) -> String {
    format!("{signal:?}-{encoding:?}").to_lowercase()
}

impl Spool {
    /// Gives the export's file.
    pub(super) fn write(&self, export: &Export) -> io::Result<PathBuf> {
        DirBuilder::new().recursive(true).mode(0o700).create(&self.folder)?;
        if (self.is_full)(&self.folder) {
            return Err(io::ErrorKind::StorageFull.into());
        }
        let partial = self.folder.join(format!("{:016x}.{PARTIAL}", rand::random::<u64>()));
        let whole = partial.with_extension(extension(export.signal, export.encoding));
        let mut file = File::options().write(true).create_new(true).mode(0o600).open(&partial)?;
        let written = file.write_all(&export.body).and_then(|()| fs::rename(&partial, &whole));
        written.map(|()| whole).inspect_err(|_| drop(fs::remove_file(&partial)))
    }

    /// Each export, with its file. One that cannot be read stays for a later start.
    pub(super) fn read(&self) -> impl Iterator<Item = (PathBuf, Export)> {
        let entries = fs::read_dir(&self.folder).into_iter().flatten().flatten();
        entries.map(|entry| entry.path()).filter_map(|file| {
            let found = file.extension()?;
            if found == PARTIAL {
                let _never_acknowledged = fs::remove_file(&file);
            }
            let kinds =
                Signal::ALL.map(|signal| [(signal, Encoding::Protobuf), (signal, Encoding::Json)]);
            let is_named = |&(signal, encoding): &_| *found == *extension(signal, encoding);
            let (signal, encoding) = kinds.into_iter().flatten().find(is_named)?;
            let body = fs::read(&file).ok()?.into();
            Some((file, Export { signal, encoding, body }))
        })
    }
}
