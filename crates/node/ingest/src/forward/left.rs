//! The exports that a stopping agent leaves for the next one: a file each, named for its kind.

use std::{
    fs, io,
    path::{Path, PathBuf},
};

use super::Export;
use crate::request::{Encoding, Signal};

fn extension(signal: Signal, encoding: Encoding) -> String {
    format!("{signal:?}-{encoding:?}").to_lowercase()
}

pub fn write(folder: &Path, export: &Export) -> io::Result<()> {
    fs::create_dir_all(folder)?;
    let name = format!("{:016x}", rand::random::<u64>());
    let file = folder.join(name).with_extension(extension(export.signal, export.encoding));
    fs::write(file, &export.body)
}

/// Each export in `folder`, with its file. One that cannot be read stays for a later start.
pub fn read(folder: &Path) -> impl Iterator<Item = (PathBuf, Export)> {
    let files = fs::read_dir(folder).into_iter().flatten().flatten().map(|entry| entry.path());
    files.filter_map(|file| {
        let kinds =
            Signal::ALL.map(|signal| [(signal, Encoding::Protobuf), (signal, Encoding::Json)]);
        let is_named = |&(signal, encoding): &_| {
            file.extension().is_some_and(|found| *found == *extension(signal, encoding))
        };
        let (signal, encoding) = kinds.into_iter().flatten().find(is_named)?;
        let body = fs::read(&file).ok()?.into();
        Some((file, Export { signal, encoding, body }))
    })
}
