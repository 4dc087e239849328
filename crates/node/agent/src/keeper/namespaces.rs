//! The namespaces that a task gets. The kernel frees all that is in them with the task's last
//! process, whatever has become of the agent and the keeper by then.

use std::{fs, io, os::unix::fs::PermissionsExt, path::Path};

use rustix::{
    mount::{self, MountFlags, MountPropagationFlags},
    thread::UnshareFlags,
};

use super::{processes, protocol::Launch, scratch};
use crate::accounts;

pub const SHARED_MEMORY: &str = "/dev/shm";
pub(super) const HARMLESS: MountFlags = MountFlags::NOSUID.union(MountFlags::NODEV);

/// Whether this process may make them. Root may not in most containers.
pub fn are_available() -> bool {
    let trial = || leave_host(UnshareFlags::NEWIPC | UnshareFlags::FS).is_ok();
    Path::new(SHARED_MEMORY).is_dir() && std::thread::spawn(trial).join().unwrap_or(false)
}

/// Whether a bare command can also be kept from seeing other users' processes.
pub fn can_hide_processes() -> bool {
    let trial = || leave_host(UnshareFlags::FS).and_then(|()| processes::hide_others()).is_ok();
    std::thread::spawn(trial).join().unwrap_or(false)
}

/// Gives this process's next child a bare command's view of the host: folders in memory of its own,
/// a name for its user, and only that user's processes.
pub fn prepare_command(launch: &Launch, user: u32, work: &Path) -> io::Result<()> {
    leave_host(UnshareFlags::NEWIPC)?;
    let shared = Path::new(SHARED_MEMORY);
    // A host that is kept in memory has its task folder, or the program, beneath the new mounts.
    let mut needed = vec![work, Path::new(&launch.command[0])];
    needed.extend(launch.delivery.secrets.as_deref());
    let others = scratch::open_to_all()?.into_iter().filter(|(folder, _)| folder != shared);
    for (folder, kind) in others {
        scratch::make_private(&folder, kind, &needed, Some(user))?;
    }
    scratch::make_private(shared, scratch::Kind::Files, &needed, None)?;
    for (name, entry) in accounts::entries(launch, user) {
        // In memory, so that a replica can restart on a full disk.
        let (draft, file) = (shared.join(".tailbound-accounts"), Path::new("/etc").join(name));
        let Ok(others) = fs::read(&file) else { continue };
        fs::write(&draft, [entry.as_bytes(), &others].concat())?;
        fs::set_permissions(&draft, fs::Permissions::from_mode(0o644))?;
        mount::mount_bind(&draft, file)?;
        fs::remove_file(draft)?;
    }
    if launch.hides_processes { processes::hide_others() } else { Ok(()) }
}

/// Makes this process's next child, which starts a container runtime, process 1 of its container, where it reaps
/// orphans. The cgroup file systems turn read-only, so that it cannot leave the task's group.
///
/// The runtime then has no cgroup in which to filter devices, so the image at `root` gets a mount on
/// which no device node works.
pub fn prepare_runtime(root: &Path) -> io::Result<()> {
    leave_host(UnshareFlags::NEWPID)?;
    mount::mount_bind(root, root)?;
    mount::mount_remount(root, MountFlags::BIND | HARMLESS, "")?;
    for (point, kind) in tailbound_isolation::mount_points()? {
        if matches!(&*kind, "cgroup" | "cgroup2") {
            mount::mount_remount(point, MountFlags::BIND | MountFlags::RDONLY, "")?;
        }
    }
    Ok(())
}

/// Has `/proc` number processes as the runtime does. Call it in that child.
pub fn mount_own_processes() -> io::Result<()> {
    Ok(mount::mount("proc", "/proc", "proc", HARMLESS | MountFlags::NOEXEC, None)?)
}

/// Has a later unmount reach the tasks' copies of a mount, which would else keep its disk in use.
///
/// systemd sees to that for a whole machine, whose own setting is left alone. `unshare` undoes it.
fn share_own_mounts() {
    // The kernel gives the machine's own mount namespace this number at most, and others higher ones.
    const FIRST_NAMESPACE: u64 = 0xF000_0001;
    if rustix::fs::stat("/proc/self/ns/mnt").is_ok_and(|own| own.st_ino > FIRST_NAMESPACE) {
        let shared = MountPropagationFlags::SHARED | MountPropagationFlags::REC;
        let _not_permitted = mount::mount_change("/", shared);
    }
}

fn leave_host(also: UnshareFlags) -> io::Result<()> {
    share_own_mounts();
    // SAFETY: no caller unshares the table of descriptors.
    unsafe { rustix::thread::unshare_unsafe(UnshareFlags::NEWNS | also) }?;
    Ok(mount::mount_change("/", MountPropagationFlags::DOWNSTREAM | MountPropagationFlags::REC)?)
}
