//! The file in which the guard leaves what each best-effort job uses when it is free.
//!
//! That cannot be measured on a job that is already held back, and the floor needs it. So the keeper
//! and the next agent read it here.

use std::{collections::BTreeMap, fs, io, os::unix::fs::FileExt, path::Path};

use tailbound_controller::Use;
use tailbound_model::JobId;

pub(crate) type Speeds = BTreeMap<JobId, Use>;

pub(crate) fn save(file: &Path, speeds: &Speeds) -> io::Result<()> {
    let rows = speeds.iter().map(|(&job, used)| (job, [used.cpu, used.disk, used.network]));
    let bytes = postcard::to_stdvec(&Vec::from_iter(rows)).map_err(io::Error::other)?;
    write_in_place(file, &bytes)
}

/// This needs no free room on the disk. What lies beyond the new end is never read.
pub(crate) fn write_in_place(file: &Path, bytes: &[u8]) -> io::Result<()> {
    fs::File::options().write(true).create(true).truncate(false).open(file)?.write_all_at(bytes, 0)
}

/// Nothing is known of a job that is left out.
pub(crate) fn load(file: &Path) -> Speeds {
    let rows = postcard::from_bytes(&fs::read(file).unwrap_or_default());
    let rows: Vec<(JobId, [f64; 3])> = rows.unwrap_or_default();
    rows.into_iter().map(|(job, [cpu, disk, network])| (job, Use { cpu, disk, network })).collect()
}
