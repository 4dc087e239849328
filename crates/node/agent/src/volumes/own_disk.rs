//! Whether a replica's folder that is a mount point may be emptied.
//!
//! A bound folder or a network share can also be reached from elsewhere, perhaps by the very replica after a move.

use std::{fs, io, os::unix::fs::MetadataExt, path::Path};

use crate::tree;

/// File systems that only one machine can have mounted.
const LOCAL: [&str; 7] = ["ext2", "ext3", "ext4", "f2fs", "tmpfs", "xfs", "zfs"];

/// Fails if `folder` is a mount point of anything but a whole local disk that is mounted nowhere else.
pub fn check(folder: &Path) -> io::Result<()> {
    if !tree::is_mount_point(folder)? {
        return Ok(());
    }
    let device = folder.symlink_metadata()?.dev();
    let device = format!("{}:{}", rustix::fs::major(device), rustix::fs::minor(device));
    let mountinfo = fs::read("/proc/self/mountinfo")?;
    if !is_mounted_whole_and_once(&device, &String::from_utf8_lossy(&mountinfo)) {
        return Err(io::Error::other("what is mounted there can be in use elsewhere; unmount it"));
    }
    Ok(())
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
