//! The place of the file in which the guard keeps its latest counts through a crash.
//!
//! It is in `/dev/shm`, under a name that nobody could guess and take first. A link in the task folder leads there.

use std::{
    fs,
    os::unix::fs::{MetadataExt, symlink},
    path::{Path, PathBuf},
};

use crate::{folder::Folder, keeper::SHARED_MEMORY};

/// It names the folder, since a copy of that has the same link, and must not send the same counts.
fn prefix(folder: &Folder) -> Option<String> {
    let own = folder.root().metadata().ok()?;
    Some(format!("{SHARED_MEMORY}/tailbound-counts-{:x}-{:x}-", own.dev(), own.ino()))
}

fn linked(folder: &Folder) -> Option<PathBuf> {
    let (place, prefix) = (fs::read_link(folder.stash()).ok()?, prefix(folder)?);
    let random = place.to_str()?.strip_prefix(&prefix)?;
    random.bytes().all(|it| it.is_ascii_hexdigit()).then_some(place)
}

/// The last agent's place, or a new one. `None` if there is none in memory, since a disk may stall.
pub fn place(folder: &Folder) -> Option<PathBuf> {
    let is_memory =
        rustix::fs::statfs(SHARED_MEMORY).is_ok_and(|it| it.f_type == libc::TMPFS_MAGIC);
    let is_own = |place: &PathBuf| {
        place.symlink_metadata().is_ok_and(|it| it.uid() == rustix::process::geteuid().as_raw())
    };
    let new = || {
        let place = format!("{}{:032x}", prefix(folder)?, rand::random::<u128>());
        let _mostly_absent = fs::remove_file(folder.stash());
        symlink(&place, folder.stash()).ok().map(|()| Path::new(&place).to_owned())
    };
    let place = is_memory.then(|| linked(folder).filter(is_own).or_else(new)).flatten();
    if place.is_none() {
        tracing::warn!(
            "cannot keep the latest counts in {SHARED_MEMORY}, so a crash would lose them"
        );
    }
    place
}

pub fn remove(folder: &Folder) {
    linked(folder).iter().for_each(|place| tailbound_guard::remove_stash(place));
}

#[test]
fn the_next_agent_finds_the_same_place_and_one_on_a_copied_folder_does_not() {
    let scratch = tempfile::tempdir().unwrap();
    let [folder, copy] = ["own", "copy"].map(|name| Folder::at(scratch.path().join(name)));
    [&folder, &copy].into_iter().for_each(|it| it.create().unwrap());
    let own = place(&folder).unwrap();
    fs::write(&own, "counts").unwrap();
    symlink(&own, copy.stash()).unwrap();
    assert_ne!(place(&copy).unwrap(), own);
    copy.delete().unwrap();
    assert_eq!(place(&folder).unwrap(), own);
    folder.delete().unwrap();
    assert!(!own.exists());
}
