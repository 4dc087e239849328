//! The file in which the guard leaves its services' spikes, so that they outlast the agent.

use std::{fs, io, path::Path};

use tailbound_controller::Spike;

use crate::speeds::write_in_place;

const NAME: &str = "spikes";

/// Writes the file beside `speeds`.
pub(crate) fn save(speeds: &Path, spikes: &[Spike]) -> io::Result<()> {
    let bytes = postcard::to_stdvec(spikes).map_err(io::Error::other)?;
    write_in_place(&speeds.with_file_name(NAME), &bytes)
}

pub(crate) fn load(speeds: &Path) -> Vec<Spike> {
    let bytes = fs::read(speeds.with_file_name(NAME)).unwrap_or_default();
    postcard::from_bytes(&bytes).unwrap_or_default()
}
