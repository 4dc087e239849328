//! Hides other users' processes from a task, since their arguments may hold secrets.

use std::{
    collections::BTreeSet,
    fs::File,
    io,
    os::fd::AsRawFd,
    path::{Path, PathBuf},
};

use rustix::mount::{self, MountFlags};

use super::namespaces::HARMLESS;

/// Covers every mount that lists processes. Call it in a mount namespace of the task's own.
pub fn hide_others() -> io::Result<()> {
    let all = tailbound_isolation::mount_points()?;
    let lists =
        all.iter().filter(|(point, kind)| kind == "proc" && point.join("self").is_symlink());
    // Another mount on `/proc`, as a container's manager makes, hides or corrects something there.
    let kept = all.iter().filter(|(_, kind)| !matches!(&**kind, "autofs" | "binfmt_misc"));
    let kept = BTreeSet::from_iter(kept.map(|it| &it.0));
    BTreeSet::from_iter(lists.map(|it| &it.0)).into_iter().try_for_each(|it| cover(it, &kept))
}

fn cover(point: &Path, kept: &BTreeSet<&PathBuf>) -> io::Result<()> {
    let of_host = File::open(point)?;
    // Before Linux 5.8 a number here would change the host's own mount. This word is refused there.
    mount::mount("proc", point, "proc", HARMLESS | MountFlags::NOEXEC, c"hidepid=invisible")?;
    let beneath = Path::new("/proc/self/fd").join(of_host.as_raw_fd().to_string());
    for inner in kept.iter().filter_map(|it| it.strip_prefix(point).ok()) {
        if !inner.as_os_str().is_empty() && point.join(inner).exists() {
            mount::mount_bind(beneath.join(inner), point.join(inner))?;
        }
    }
    Ok(())
}
