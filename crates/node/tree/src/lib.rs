//! Measures and deletes folders, however deep they are.
//!
//! A walk holds one folder open and uses no recursion and no long path, so neither the stack, the
//! limit on open files nor `PATH_MAX` bounds it. It follows no link, and enters no mount, even one of
//! the same file system.

use std::{
    ffi::{CStr, CString},
    io,
    os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd},
    path::Path,
};

use rustix::{
    fs::{AtFlags, CWD, Dir, FileType, Mode, OFlags, Stat, StatxFlags},
    io::Errno,
};

const FOLDER: OFlags = OFlags::DIRECTORY.union(OFlags::NOFOLLOW).union(OFlags::CLOEXEC);

/// Calls `visit` for everything beneath `root` that can be reached.
pub fn survey(root: &Path, mut visit: impl FnMut(&Stat)) {
    let _changed_meanwhile = walk(root, |_, _| (), |_, _, found| visit(found));
}

/// Deletes a file, a link or a folder.
pub fn remove_entry(path: &Path) -> io::Result<()> {
    if path.symlink_metadata()?.is_dir() { remove(path) } else { std::fs::remove_file(path) }
}

/// Deletes a folder and all in it, read-only folders too. One that is already gone is no error.
///
/// A mount beneath it stays whole, and is an error. If `root` itself is a mount point, it is emptied.
pub fn remove(root: &Path) -> io::Result<()> {
    let is_root = rustix::process::geteuid().is_root();
    let unlock = |parent: BorrowedFd, name: &CStr| {
        if !is_root {
            let _may_be_open_anyway =
                rustix::fs::chmodat(parent, name, Mode::RWXU, AtFlags::empty());
        }
    };
    let mut first_failure = Ok(());
    let walked = walk(root, unlock, |parent, name, found| {
        let flags = if is_folder(found) { AtFlags::REMOVEDIR } else { AtFlags::empty() };
        let removed = rustix::fs::unlinkat(parent, name, flags);
        first_failure =
            first_failure.and(if removed == Err(Errno::NOENT) { Ok(()) } else { removed });
    });
    let is_gone = || root.symlink_metadata().is_err_and(|it| it.kind() == io::ErrorKind::NotFound);
    match walked
        .and(first_failure.map_err(io::Error::from))
        .and_then(|()| std::fs::remove_dir(root))
    {
        Err(_) if is_gone() => Ok(()),
        outcome => outcome,
    }
}

/// A folder on the way down.
struct Level {
    name: CString,
    found: Stat,
    unvisited: Vec<CString>,
}

/// Visits each entry with the folder that holds it, and a folder after all that is in it. A mount is
/// passed over, and makes the walk end in an error.
fn walk(
    root: &Path,
    unlock: impl Fn(BorrowedFd, &CStr),
    mut visit: impl FnMut(BorrowedFd, &CStr, &Stat),
) -> io::Result<()> {
    let root = CString::new(root.as_os_str().as_encoded_bytes())?;
    // This fails for a folder that could not be entered again from below, and would strand the walk.
    let open = |place: OwnedFd| rustix::fs::openat(place, c".", FOLDER, Mode::empty());
    let (place, own_mount) = locate(CWD, &root)?;
    unlock(CWD, &root);
    let mut here = open(place)?;
    let mut levels = vec![enter(&here, CString::default(), &mut visit)?];
    let mut outcome = Ok(());
    while let Some(level) = levels.last_mut() {
        if let Some(name) = level.unvisited.pop() {
            let Ok((place, mount)) = locate(here.as_fd(), &name) else { continue };
            if mount != own_mount {
                let said = format!("something is mounted at its folder {name:?}; unmount that");
                outcome = Err(io::Error::other(said));
                continue;
            }
            unlock(here.as_fd(), &name);
            let Ok(below) = open(place) else { continue };
            levels.push(enter(&below, name, &mut visit)?);
            here = below;
        } else if let (Some(done), Some(parent)) = (levels.pop(), levels.last()) {
            here = rustix::fs::openat(&here, c"..", FOLDER, Mode::empty())?;
            let found = rustix::fs::fstat(&here)?;
            if (found.st_dev, found.st_ino) != (parent.found.st_dev, parent.found.st_ino) {
                return Err(io::Error::other("a folder was moved meanwhile"));
            }
            visit(here.as_fd(), &done.name, &done.found);
        }
    }
    outcome
}

/// A bind mount has the device of its source, and a btrfs subvolume the number of its parent.
#[derive(PartialEq)]
struct Mount {
    number: u64,
    device: u64,
}

/// A handle that only names a folder, and the mount that it is on.
fn locate(parent: BorrowedFd, name: &CStr) -> io::Result<(OwnedFd, Mount)> {
    let place = rustix::fs::openat(parent, name, FOLDER | OFlags::PATH, Mode::empty())?;
    let number = match rustix::fs::statx(&place, c"", AtFlags::EMPTY_PATH, StatxFlags::MNT_ID) {
        Ok(found) if found.stx_mask & StatxFlags::MNT_ID.bits() != 0 => found.stx_mnt_id,
        _before_linux_5_8 => number_in_proc(&place)?,
    };
    let device = rustix::fs::fstat(&place)?.st_dev;
    Ok((place, Mount { number, device }))
}

fn number_in_proc(place: &OwnedFd) -> io::Result<u64> {
    let path = format!("/proc/self/fdinfo/{}", place.as_raw_fd());
    // A caller would take `NotFound` to mean that the folder has gone.
    let facts = std::fs::read_to_string(path).map_err(io::Error::other)?;
    let number = facts.lines().find_map(|line| line.strip_prefix("mnt_id:")?.trim().parse().ok());
    Ok(number.ok_or(io::ErrorKind::InvalidData)?)
}

/// Visits a folder's files, and lists its folders.
fn enter(
    folder: &OwnedFd,
    name: CString,
    visit: &mut impl FnMut(BorrowedFd, &CStr, &Stat),
) -> io::Result<Level> {
    let mut level = Level { name, found: rustix::fs::fstat(folder)?, unvisited: Vec::new() };
    for entry in Dir::new(folder.try_clone()?)?.map_while(Result::ok) {
        let name = entry.file_name();
        match rustix::fs::statat(folder, name, AtFlags::SYMLINK_NOFOLLOW) {
            Ok(found) if !is_folder(&found) => visit(folder.as_fd(), name, &found),
            Ok(_) if name != c"." && name != c".." => {
                level.unvisited.push(name.into());
            }
            _ => {}
        }
    }
    Ok(level)
}

fn is_folder(found: &Stat) -> bool {
    FileType::from_raw_mode(found.st_mode) == FileType::Directory
}

#[cfg(test)]
mod tests {
    use std::{fs, os::unix::fs::PermissionsExt};

    use super::*;

    #[test]
    fn a_very_deep_folder_is_measured_and_deleted_and_what_it_links_to_is_not() {
        const DEPTH: usize = 20_000;
        let scratch = tempfile::tempdir().unwrap();
        let (root, outside) = (scratch.path().join("root"), scratch.path().join("outside"));
        for folder in [root.join("read-only/inner"), outside.join("kept")] {
            fs::create_dir_all(folder).unwrap();
        }
        fs::set_permissions(root.join("read-only"), fs::Permissions::from_mode(0o500)).unwrap();
        let mut here = rustix::fs::open(&root, FOLDER, Mode::empty()).unwrap();
        for _ in 0..DEPTH {
            rustix::fs::mkdirat(&here, "d", Mode::RWXU).unwrap();
            here = rustix::fs::openat(&here, "d", FOLDER, Mode::empty()).unwrap();
        }
        rustix::fs::symlinkat(&outside, here, "link").unwrap();

        let mut entries = 0;
        survey(&root, |_| entries += 1);
        assert_eq!(entries, DEPTH + 3);
        remove(&root).unwrap();
        assert!(!root.exists() && outside.join("kept").exists());
        remove(&root).unwrap();
    }

    #[test]
    fn a_folder_that_is_bound_beneath_from_the_same_disk_stays_whole() {
        use rustix::mount::{self, MountPropagationFlags};
        // SAFETY: only this thread's mount namespace is unshared, not the table of descriptors.
        if unsafe { rustix::thread::unshare_unsafe(rustix::thread::UnshareFlags::NEWNS) }.is_err() {
            return eprintln!("skipped: mounting needs root");
        }
        mount::mount_change("/", MountPropagationFlags::DOWNSTREAM | MountPropagationFlags::REC)
            .unwrap();
        let scratch = tempfile::tempdir().unwrap();
        let [root, outside] = ["root", "outside"].map(|name| scratch.path().join(name));
        let (point, kept) = (root.join("in/point"), outside.join("kept"));
        for folder in [&point, &kept, &root.join("own")] {
            fs::create_dir_all(folder).unwrap();
        }
        mount::mount_bind(&outside, &point).unwrap();
        let number = |path| number_in_proc(&fs::File::open(path).unwrap().into()).unwrap();
        assert!(number(&root) == number(&outside) && number(&root) != number(&point));

        let error = remove_entry(&root).unwrap_err().to_string();
        assert!(kept.exists() && !root.join("own").exists());
        assert!(error.contains("mounted") && error.contains("point"), "{error}");
        mount::unmount(&point, mount::UnmountFlags::DETACH).unwrap();
        remove_entry(&root).unwrap();
        assert!(kept.exists() && !root.exists());
    }
}
