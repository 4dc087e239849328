//! Finds a process that writes to a volume though no task of this agent has it.
//!
//! An operator may run the program by hand. And an agent can lose track of a task: its records are deleted,
//! it changes its user, or a daemon sheds its brand. The kernel still knows who has a file open.

use std::{
    fs,
    os::unix::fs::{MetadataExt, PermissionsExt},
    path::{Path, PathBuf},
};

use anyhow::bail;

use crate::folder;

/// Fails, and names the process, if one has a file in these volumes of `replica` open for writing.
pub fn check_none(replica: &Path, names: &[String]) -> anyhow::Result<()> {
    let volumes =
        Vec::from_iter(names.iter().filter_map(|it| replica.join(it).canonicalize().ok()));
    if volumes.is_empty() {
        return Ok(());
    }
    for pid in folder::numbered(Path::new("/proc")) {
        for entry in fs::read_dir(format!("/proc/{pid}/fd")).into_iter().flatten().flatten() {
            let Ok(named) = fs::read_link(entry.path()) else { continue };
            // A descriptor's link has the permissions with which it was opened.
            if named.is_absolute()
                && entry.metadata().is_ok_and(|it| it.permissions().mode() & 0o200 != 0)
                && let Some(file) = volumes.iter().find_map(|it| find(it, &entry.path(), &named))
            {
                bail!(
                    "process {pid} has {} open for writing, and may be an earlier copy of this \
                     replica; end it",
                    file.display()
                );
            }
        }
    }
    Ok(())
}

/// The file in `volume` that `descriptor` has open. Through another mount, as in a container, only the end
/// of the path that it is `named` by is the same. No other disk is asked unless that matches, since it may hang.
fn find(volume: &Path, descriptor: &Path, named: &Path) -> Option<PathBuf> {
    let inode = |it: fs::Metadata| (it.dev(), it.ino());
    let ends = named.ancestors().skip(1).filter_map(|it| named.strip_prefix(it).ok());
    ends.map(|end| volume.join(end)).find(|file| {
        let Ok(found) = file.symlink_metadata().map(inode) else { return false };
        descriptor.metadata().is_ok_and(|it| inode(it) == found)
    })
}

#[test]
fn a_writer_by_any_path_holds_a_replica_up_and_a_reader_or_another_folders_writer_does_not() {
    use std::process::Command;
    let scratch = tempfile::tempdir().unwrap();
    let (replica, names) = (scratch.path(), ["data".to_owned()]);
    for name in ["data", "data2"] {
        fs::create_dir(replica.join(name)).unwrap();
    }
    fs::write(replica.join("data/log"), "").unwrap();
    fs::hard_link(replica.join("data/log"), replica.join("data2/log")).unwrap();
    for (redirect, is_found) in [
        (">> data/rows", true),
        ("< data/rows", false),
        ("> data2/rows", false),
        (">> data2/log", true),
    ] {
        let mut parent = Command::new("sh");
        let script = format!("exec 3{redirect}; setsid sleep 600 >&- 2>&- & echo $!");
        let output = parent.args(["-c", &script]).current_dir(replica).output().unwrap();
        let pid = String::from_utf8(output.stdout).unwrap().trim().parse().unwrap();
        let refusal = check_none(replica, &names).err().map(|it| it.to_string());
        let daemon = rustix::process::Pid::from_raw(pid).unwrap();
        let daemon = crate::keeper::Identity::of(daemon).unwrap();
        daemon.kill();
        while !daemon.has_ended() {
            std::thread::yield_now();
        }
        assert_eq!(refusal.is_some_and(|it| it.contains(&format!("process {pid} "))), is_found);
    }
}
