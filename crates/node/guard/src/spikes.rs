//! The file in which the guard leaves its services' spikes, so that they outlast the agent.

use std::{io, path::Path};

use tailbound_controller::Spike;
use tailbound_migration::agent::File;

use crate::speeds::{read, write_in_place};

const NAME: &str = "spikes";

/// Writes the file beside `speeds`.
pub(crate) fn save(speeds: &Path, spikes: &[Spike]) -> io::Result<()> {
    let bytes = tailbound_codec::append(spikes, tailbound_codec::MARK.into());
    write_in_place(&speeds.with_file_name(NAME), &bytes)
}

pub(crate) fn load(speeds: &Path) -> Vec<Spike> {
    read(&speeds.with_file_name(NAME), File::Spikes)
}
