//! Reads a volume whole: to list it, to checksum it, or to sync it.

use std::{
    fs::{self, File},
    io::{self, ErrorKind, Read},
    os::unix::{
        ffi::OsStrExt,
        fs::{MetadataExt, OpenOptionsExt},
    },
    path::Path,
    time::UNIX_EPOCH,
};

use ring::digest::{Context, SHA256};
use tailbound_wire::{Checksum, FolderId, Listing};
use tokio_util::sync::CancellationToken;
use walkdir::{DirEntry, FilterEntry, WalkDir};

/// Each file's sync may flush the disk's cache, so past this many one sync of the disk is quicker.
/// A new PostgreSQL has half as many.
const MOST_SYNCED_SINGLY: usize = 2000;

/// The volume's root and all that lies in it, but for the folder that every new file system has.
fn walk(tree: WalkDir) -> FilterEntry<walkdir::IntoIter, fn(&DirEntry) -> bool> {
    tree.into_iter().filter_entry(|it| it.depth() != 1 || it.file_name() != "lost+found")
}

/// The job's user owns the path, and may have put a link or a pipe there.
fn open(path: &Path) -> io::Result<File> {
    let file =
        File::options().read(true).custom_flags(libc::O_NOFOLLOW | libc::O_NONBLOCK).open(path);
    file.map_err(|error| io::Error::new(error.kind(), format!("{}: {error}", path.display())))
}

pub fn folder_id(folder: &Path) -> io::Result<FolderId> {
    /// The types of overlay and FUSE, which may number their folders anew at each mount.
    const RENUMBERING: [rustix::fs::FsWord; 2] = [0x794c_7630, 0x6573_5546];
    let (facts, disk) = (folder.metadata()?, rustix::fs::statfs(folder)?);
    let born = facts.created().ok().and_then(|it| it.duration_since(UNIX_EPOCH).ok());
    let inode = (!RENUMBERING.contains(&disk.f_type)).then_some(facts.ino());
    // Its id comes from its UUID. That of XFS, for one, changes with the device's name.
    let is_ext4 = disk.f_type == libc::EXT4_SUPER_MAGIC;
    let disk = is_ext4.then(|| rustix::fs::statvfs(folder)).transpose()?.map(|it| it.f_fsid);
    Ok(FolderId { born: born.filter(|it| !it.is_zero()), inode, disk })
}

/// Lists a volume, unless it has more than `most` entries or its disk fails. This opens no file, and
/// takes no more memory for a larger volume.
///
/// Of a mount inside the volume only its presence counts: it may be a share that others write to. So it is
/// with a folder that is [out of reach](in_reach).
pub fn list(volume: &Path, most: usize) -> Option<Listing> {
    let (mut listing, mut left) = (Listing::default(), most.checked_sub(1)?);
    let mut entries = walk(WalkDir::new(volume).min_depth(1));
    while let Some(entry) = entries.next() {
        left = left.checked_sub(1)?;
        let Some(entry) = in_reach(entry).ok()? else { continue };
        let (kind, mut facts) = (entry.file_type(), Context::new(&SHA256));
        let is_mount = kind.is_dir()
            && in_reach(crate::tree::is_mount_point(entry.path())).ok()? == Some(true);
        facts.update(entry.path().strip_prefix(volume).ok()?.as_os_str().as_bytes());
        facts.update(&[0, kind.is_dir().into(), is_mount.into()]);
        if is_mount {
            entries.skip_current_dir();
        } else if kind.is_file() {
            let Some(found) = in_reach(entry.metadata()).ok()? else { continue };
            for number in [found.len(), found.mtime() as u64, found.mtime_nsec() as u64] {
                facts.update(&number.to_be_bytes());
            }
            listing.files += 1;
            listing.bytes = listing.bytes.saturating_add(found.len());
        } else if !(kind.is_dir() || kind.is_symlink()) {
            continue;
        }
        // A sum needs no order.
        let digest = u64::from_be_bytes(*facts.finish().as_ref().first_chunk()?);
        listing.digest = listing.digest.wrapping_add(digest);
    }
    Some(listing)
}

/// `None` if the task has closed the entry to the agent, or nested it deeper than a path can name.
fn in_reach<T>(read: Result<T, impl Into<io::Error>>) -> io::Result<Option<T>> {
    match read.map_err(Into::into) {
        Err(it)
            if matches!(it.kind(), ErrorKind::PermissionDenied | ErrorKind::InvalidFilename) =>
        {
            Ok(None)
        }
        read => read.map(Some),
    }
}

/// The SHA-256 of every path, type, permission, link target and byte in a volume.
///
/// It leaves out what a faithful copy may change: owners, times, hard links, the permissions of the
/// root, and sockets, pipes and devices, which hold no data.
pub fn checksum(volume: &Path, cancel: &CancellationToken) -> io::Result<Checksum> {
    let (mut all, mut files, mut bytes) = (Context::new(&SHA256), 0, 0);
    let mut buffer = vec![0; 1 << 20];
    for entry in walk(WalkDir::new(volume).sort_by_file_name()).skip_while(is_root) {
        let entry = entry?;
        let (found, mut contents) = (entry.metadata()?, Context::new(&SHA256));
        if found.is_symlink() {
            contents.update(fs::read_link(entry.path())?.as_os_str().as_bytes());
        } else if found.is_file() {
            let mut file = open(entry.path())?;
            files += 1;
            loop {
                if cancel.is_cancelled() {
                    return Err(io::Error::other("it is no longer wanted"));
                }
                let length = file.read(&mut buffer)?;
                if length == 0 {
                    break;
                }
                contents.update(&buffer[..length]);
                bytes += length as u64;
            }
        } else if !found.is_dir() {
            continue;
        }
        // No path holds a NUL, and the rest has a fixed length, so two trees never give the same input.
        all.update(
            entry.path().strip_prefix(volume).map_err(io::Error::other)?.as_os_str().as_bytes(),
        );
        all.update(&[0]);
        all.update(&(found.mode() & (libc::S_IFMT | 0o777)).to_be_bytes());
        all.update(contents.finish().as_ref());
    }
    Ok(Checksum { sha256: hex::encode(all.finish()), files, bytes })
}

fn is_root(entry: &walkdir::Result<DirEntry>) -> bool {
    entry.as_ref().is_ok_and(|it| it.depth() == 0)
}

/// Puts a volume on its disk. A program syncs only what it writes, and whoever copied files in has not.
///
/// A sync of the whole disk also waits for neighbours' writes, so a small volume is synced file by file.
pub fn sync(volume: &Path) -> io::Result<()> {
    let entries = walk(WalkDir::new(volume)).take(MOST_SYNCED_SINGLY + 1);
    let entries = entries.collect::<Result<Vec<_>, _>>().ok();
    let root = File::open(volume)?;
    let Some(entries) = entries.filter(|all| all.len() <= MOST_SYNCED_SINGLY) else {
        return Ok(rustix::fs::syncfs(root)?);
    };
    let has_data = |it: &&DirEntry| it.file_type().is_file() || it.file_type().is_dir();
    for entry in entries.iter().skip(1).filter(has_data) {
        match open(entry.path()) {
            Ok(file) => file.sync_all()?,
            // Without root, the agent cannot open what a task has closed to its own user.
            Err(_) => return Ok(rustix::fs::syncfs(root)?),
        }
    }
    root.sync_all()
}

#[cfg(test)]
mod tests {
    use std::process::Command;

    use super::*;

    /// Whether a copy has its source's checksum after `change` was run in it.
    fn is_equal_after(change: &str) -> bool {
        let scratch = tempfile::tempdir().unwrap();
        let script = format!(
            "mkdir -p source/table source/empty && cd source && printf 100 > table/a && \
             printf 250 > table/b && ln -s table/a link && cp -a . ../copy && cd ../copy && {change}"
        );
        let mut shell = Command::new("sh");
        assert!(shell.args(["-c", &script]).current_dir(&scratch).status().unwrap().success());
        let of = |name| checksum(&scratch.path().join(name), &CancellationToken::new()).unwrap();
        sync(&scratch.path().join("copy")).unwrap();
        of("source") == of("copy")
    }

    #[test]
    fn any_change_of_data_changes_the_checksum_even_if_sizes_and_times_stay() {
        for change in [
            "printf 250 > table/a && touch -r ../source/table/a table/a",
            "mv table/a swap && mv table/b table/a && mv swap table/b",
            "printf 1002 > table/a && printf 50 > table/b",
            "mv table/a empty/",
            "rmdir empty",
            "rmdir empty && touch empty",
            "ln -sfn table/b link",
            "rm link && cp table/a link",
            "chmod u+x table/a",
            "mkdir table/lost+found",
            "touch .hidden",
        ] {
            assert!(!is_equal_after(change), "{change}");
        }
    }

    #[test]
    fn what_a_faithful_copy_may_change_does_not() {
        for change in [
            "touch table/a",
            "mkdir lost+found",
            "mkfifo pipe",
            "chmod 711 .",
            "ln table/a ../hard",
        ] {
            assert!(is_equal_after(change), "{change}");
        }
    }

    #[test]
    fn a_volume_that_is_absent_has_no_checksum() {
        let scratch = tempfile::tempdir().unwrap();
        checksum(&scratch.path().join("absent"), &CancellationToken::new()).unwrap_err();
    }
}
