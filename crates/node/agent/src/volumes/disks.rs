//! Finds the disk that a folder is on, and makes folders that stay on it.

use std::{
    ffi::OsString,
    fs::{self, DirBuilder, File},
    io,
    os::unix::{
        ffi::OsStringExt,
        fs::{DirBuilderExt, PermissionsExt},
    },
    path::{Path, PathBuf},
};

/// The mount points that this process sees.
pub struct Mounts(Vec<PathBuf>);

impl Mounts {
    pub fn read() -> io::Result<Self> {
        Ok(Self::parse(&fs::read("/proc/self/mountinfo")?))
    }

    fn parse(mountinfo: &[u8]) -> Self {
        let lines = mountinfo.split(|byte| *byte == b'\n');
        Self(
            lines
                .filter_map(|line| line.split(|byte| *byte == b' ').nth(4))
                .map(unescape)
                .collect(),
        )
    }

    pub fn has(&self, point: &Path) -> bool {
        point.parent().is_none() || self.0.iter().any(|it| it == point)
    }

    /// The mount point of the disk that holds `path`, which must exist.
    pub fn holding(&self, path: &Path) -> io::Result<PathBuf> {
        let path = path.canonicalize()?;
        Ok(path.ancestors().find(|it| self.has(it)).unwrap_or(&path).into())
    }
}

/// The kernel writes white space and backslashes as a backslash and three octal digits.
fn unescape(field: &[u8]) -> PathBuf {
    let mut parts = field.split(|byte| *byte == b'\\');
    let mut path = parts.next().unwrap_or_default().to_vec();
    for (digits, rest) in parts.filter_map(|part| part.split_at_checked(3)) {
        path.push(digits.iter().fold(0, |byte, digit| byte << 3 | digit & 7));
        path.extend(rest);
    }
    OsString::from_vec(path).into()
}

/// Makes a folder and those above it, so that they outlast a power cut: a program that syncs its
/// files knows nothing of them.
pub fn make(folder: &Path, mode: u32) -> io::Result<()> {
    let (Some(parent), false) = (folder.parent(), folder.try_exists()?) else { return Ok(()) };
    make(parent, 0o711)?;
    DirBuilder::new().recursive(true).mode(mode).create(folder)?;
    fs::set_permissions(folder, fs::Permissions::from_mode(mode))?;
    File::open(parent)?.sync_all()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_mount_point_may_hold_spaces_and_backslashes() {
        let mounts = Mounts::parse(b"36 35 98:0 / /mnt/my\\040data\\134x rw - ext4 /dev/sdb rw\n");
        assert!(mounts.has(Path::new("/mnt/my data\\x")) && !mounts.has(Path::new("/mnt")));
    }
}
