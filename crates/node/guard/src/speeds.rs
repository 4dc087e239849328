//! The file in which the guard leaves what each best-effort job uses when it is free.
//!
//! That cannot be measured on a job that is already held back, and the floor needs it. So the keeper
//! and the next agent read it here.

use std::{collections::BTreeMap, fs, io, os::unix::fs::FileExt, path::Path};

use serde::{Serialize, de::DeserializeOwned};
use tailbound_codec::MARK;
use tailbound_controller::Use;
use tailbound_migration::agent::File;
use tailbound_model::JobId;

pub(crate) type Speeds = BTreeMap<JobId, Use>;

pub(crate) fn save(file: &Path, speeds: &Speeds) -> io::Result<()> {
    let rows = speeds.iter().map(|(&job, used)| (job, [used.cpu, used.disk, used.network]));
    write_in_place(file, &tailbound_codec::append(&Vec::from_iter(rows), MARK.into()))
}

/// This needs no free room on the disk. What lies beyond the new end is never read.
pub(crate) fn write_in_place(file: &Path, bytes: &[u8]) -> io::Result<()> {
    fs::File::options().write(true).create(true).truncate(false).open(file)?.write_all_at(bytes, 0)
}

/// What `file` holds, or the default if it cannot be read.
pub(crate) fn read<T: Default + Serialize + DeserializeOwned>(file: &Path, kind: File) -> T {
    let bytes = fs::read(file).unwrap_or_default();
    match bytes.strip_prefix(MARK) {
        Some(bytes) => tailbound_codec::decode(bytes).unwrap_or_default(),
        None => kind.read(&bytes).unwrap_or_default(),
    }
}

/// Nothing is known of a job that is left out.
pub(crate) fn load(file: &Path) -> Speeds {
    let rows: Vec<(JobId, [f64; 3])> = read(file, File::Speeds);
    rows.into_iter().map(|(job, [cpu, disk, network])| (job, Use { cpu, disk, network })).collect()
}
