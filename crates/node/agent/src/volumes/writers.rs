//! Finds a process that writes to a volume though no task of this agent has it.
//!
//! An agent can lose track of a task: its records are deleted, it changes its user, or a daemon sheds its
//! brand. The kernel still knows who has a file open.

use std::{fs, os::unix::fs::PermissionsExt, path::Path};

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
            let Ok(file) = fs::read_link(entry.path()) else { continue };
            // A descriptor's link has the permissions with which it was opened.
            if volumes.iter().any(|it| file.starts_with(it))
                && entry.metadata().is_ok_and(|it| it.permissions().mode() & 0o200 != 0)
                && file.exists()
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

#[test]
fn a_writer_holds_a_replica_up_and_a_reader_or_another_folders_writer_does_not() {
    use std::process::Command;
    let scratch = tempfile::tempdir().unwrap();
    let (replica, names) = (scratch.path(), ["data".to_owned()]);
    for name in ["data", "data2"] {
        fs::create_dir(replica.join(name)).unwrap();
    }
    for (redirect, is_found) in
        [(">> data/rows", true), ("< data/rows", false), ("> data2/x", false)]
    {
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
