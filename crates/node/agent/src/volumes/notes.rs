//! Reads what releases up to 0.5 kept beside a replica's volumes, in place of a seal.
//!
//! ```text
//! .made/NAME       what that volume was when a task last started on it
//! .made/NAME.left  exists if that task has ended, and left files there
//! ```

use std::{collections::BTreeMap, fs, os::unix::fs::MetadataExt, path::Path, time::SystemTime};

use serde::Deserialize;
use tailbound_wire::{Holds, Trace};

pub const NOTES: &str = ".made";

/// A folder's number and birth.
type Inode = (u64, Option<SystemTime>);

#[derive(Default, Deserialize)]
struct Note {
    folder: Inode,
    volume: Inode,
    own_disk: bool,
    /// Release 0.3 had this in place of the mark.
    left: Option<Left>,
}

#[derive(Deserialize)]
struct Left {
    entries: u64,
}

/// The traces that the notes in `folder` stand for, if it has any.
pub fn read(folder: &Path) -> Option<BTreeMap<String, Trace>> {
    let inode = |path: &Path| path.metadata().ok().map(|it| (it.ino(), it.created().ok()));
    let traces = fs::read_dir(folder.join(NOTES)).ok()?.flatten().filter_map(|file| {
        // A mark, or a note whose writing was cut short, has an extension.
        let name = file.file_name().into_string().ok().filter(|it| !it.contains('.'))?;
        // One that cannot be read still says that the volume was made.
        let note: Note =
            serde_json::from_slice(&fs::read(file.path()).unwrap_or_default()).unwrap_or_default();
        let is_in_place = inode(folder) == Some(note.folder);
        let had_files = file.path().with_added_extension("left").exists()
            || note.left.is_some_and(|it| it.entries > 0)
            || is_in_place && inode(&folder.join(&name)) != Some(note.volume)
            || !is_in_place && note.own_disk;
        let holds = if had_files { Holds::Files } else { Holds::Anything };
        Some((name, Trace { holds, is_mount: note.own_disk && is_in_place, ..Trace::default() }))
    });
    Some(traces.collect())
}
