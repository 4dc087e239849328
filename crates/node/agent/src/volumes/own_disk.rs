//! The removal of a volume that is a mount point.
//!
//! Only a disk that is the volume's alone is emptied. A bound folder or a network share can also be
//! reached from elsewhere, perhaps by the very replica after a move.

use std::{
    fs, io,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
};

use super::replica::Replica;
use crate::tree;

/// File systems that only one machine can have mounted.
const LOCAL: [&str; 7] = ["ext2", "ext3", "ext4", "f2fs", "tmpfs", "xfs", "zfs"];

/// Empties the disks that the replica in `folder` last ran on. Call it while its notes still exist.
pub fn empty_all(folder: &Path) -> io::Result<()> {
    for entry in fs::read_dir(folder)? {
        let name = entry?.file_name();
        let volume = folder.join(&name);
        if Replica(folder.into()).is_as_noted(&name.to_string_lossy()) && is_own_disk(&volume)? {
            tree::remove(&volume)
                .or_else(|it| if is_emptied(&volume) { Ok(()) } else { Err(it) })?;
            super::sync(&volume)?;
        }
    }
    Ok(())
}

/// Whether all that a replica's folder holds are such disks, with nothing on them.
pub fn are_emptied(held: &[PathBuf]) -> bool {
    // A folder in use has notes. Its volumes are not looked at, since a file server may be dead.
    let is_note =
        |path: &PathBuf| path.file_name().is_some_and(|it| it.as_encoded_bytes().starts_with(b"."));
    !held.iter().any(is_note) && held.iter().all(|volume| is_emptied(volume))
}

fn is_emptied(volume: &Path) -> bool {
    is_own_disk(volume).unwrap_or(false)
        && fs::read_dir(volume).is_ok_and(|mut it| it.next().is_none())
}

fn is_own_disk(volume: &Path) -> io::Result<bool> {
    let device = volume.symlink_metadata()?.dev();
    if device == volume.with_file_name("").metadata()?.dev() {
        return Ok(false);
    }
    let device = format!("{}:{}", rustix::fs::major(device), rustix::fs::minor(device));
    Ok(is_mounted_whole_and_once(
        &device,
        &String::from_utf8_lossy(&fs::read("/proc/self/mountinfo")?),
    ))
}

fn is_mounted_whole_and_once(device: &str, mountinfo: &str) -> bool {
    let mounts = mountinfo.lines().filter(|line| line.split(' ').nth(2) == Some(device));
    let [only] = Vec::from_iter(mounts)[..] else { return false };
    let kind = only.split(' ').skip_while(|field| *field != "-").nth(1);
    only.split(' ').nth(3) == Some("/") && kind.is_some_and(|kind| LOCAL.contains(&kind))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_disk_that_can_be_reached_from_elsewhere_is_not_the_volumes_own() {
        let mountinfo = "30 1 8:16 / /v/own rw shared:3 - xfs /dev/sdb rw\n\
                         31 1 8:32 / /mnt rw - ext4 /dev/sdc rw\n\
                         32 1 8:32 / /v/twice rw - ext4 /dev/sdc rw\n\
                         33 1 8:48 /part /v/part rw - ext4 /dev/sdd rw\n\
                         34 1 0:50 / /v/share rw - nfs4 files:/db rw\n";
        let own =
            ["8:16", "8:32", "8:48", "0:50"].map(|it| is_mounted_whole_and_once(it, mountinfo));
        assert_eq!(own, [true, false, false, false]);
    }
}
