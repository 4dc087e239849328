//! Measures and deletes folders that tasks have filled, however deep they are.
//!
//! A walk holds one folder open and uses no recursion and no long path, so neither the stack, the
//! limit on open files nor `PATH_MAX` bounds it. It follows no link and enters no other file system.

use std::{
    ffi::{CStr, CString},
    io,
    os::fd::{AsFd, BorrowedFd, OwnedFd},
    path::Path,
};

use rustix::{
    fs::{AtFlags, CWD, Dir, FileType, Mode, OFlags, Stat},
    io::Errno,
};

const FOLDER: OFlags = OFlags::DIRECTORY.union(OFlags::NOFOLLOW).union(OFlags::CLOEXEC);

/// Calls `visit` for everything beneath `root` that can be reached.
pub fn survey(root: &Path, mut visit: impl FnMut(&Stat)) {
    let open =
        |parent: BorrowedFd, name: &CStr| rustix::fs::openat(parent, name, FOLDER, Mode::empty());
    let _changed_meanwhile = walk(root, open, |_, _, found| visit(found));
}

/// Deletes a folder and all in it, read-only folders too. One that is already gone is no error.
pub fn remove(root: &Path) -> io::Result<()> {
    let is_root = rustix::process::geteuid().is_root();
    let open = |parent: BorrowedFd, name: &CStr| {
        if !is_root {
            rustix::fs::chmodat(parent, name, Mode::RWXU, AtFlags::empty())?;
        }
        rustix::fs::openat(parent, name, FOLDER, Mode::empty())
    };
    let mut first_failure = Ok(());
    let walked = walk(root, open, |parent, name, found| {
        let flags = if is_folder(found) { AtFlags::REMOVEDIR } else { AtFlags::empty() };
        let removed = rustix::fs::unlinkat(parent, name, flags);
        first_failure =
            first_failure.and(if removed == Err(Errno::NOENT) { Ok(()) } else { removed });
    });
    let is_gone = || root.symlink_metadata().is_err_and(|it| it.kind() == io::ErrorKind::NotFound);
    match walked.and(Ok(first_failure?)).and_then(|()| std::fs::remove_dir(root)) {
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

/// Visits each entry with the folder that holds it, and a folder after all that is in it.
fn walk(
    root: &Path,
    open: impl Fn(BorrowedFd, &CStr) -> rustix::io::Result<OwnedFd>,
    mut visit: impl FnMut(BorrowedFd, &CStr, &Stat),
) -> io::Result<()> {
    let mut here = open(CWD, &CString::new(root.as_os_str().as_encoded_bytes())?)?;
    let mut levels = vec![enter(&here, CString::default(), &mut visit)?];
    while let Some(level) = levels.last_mut() {
        if let Some(name) = level.unvisited.pop() {
            // One that cannot be entered again from below would strand the walk.
            let Ok(below) = open(here.as_fd(), &name) else { continue };
            if rustix::fs::accessat(&below, c".", rustix::fs::Access::EXEC_OK, AtFlags::empty())
                .is_ok()
            {
                levels.push(enter(&below, name, &mut visit)?);
                here = below;
            }
        } else if let (Some(done), Some(parent)) = (levels.pop(), levels.last()) {
            here = rustix::fs::openat(&here, c"..", FOLDER, Mode::empty())?;
            let found = rustix::fs::fstat(&here)?;
            if (found.st_dev, found.st_ino) != (parent.found.st_dev, parent.found.st_ino) {
                return Err(io::Error::other("a folder was moved meanwhile"));
            }
            visit(here.as_fd(), &done.name, &done.found);
        }
    }
    Ok(())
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
            Ok(found) if found.st_dev == level.found.st_dev && name != c"." && name != c".." => {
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
}
