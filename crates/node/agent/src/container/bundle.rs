//! A container's OCI runtime configuration. It gets what a bare command gets, and no more: the
//! job's user, no capabilities, the host's network, its working folder and its volumes.

use std::{
    collections::BTreeMap,
    fs, io,
    os::unix::fs::PermissionsExt,
    path::{Path, PathBuf},
};

use anyhow::{Context, ensure};
use rustix::termios::Winsize;
use serde_json::{Value, json};

use super::{ImageConfig, confine, mounts::Source};
use crate::{
    accounts,
    keeper::{self, Launch},
    launch::PATH,
};

/// Where the task's working folder appears in its container.
pub const WORK: &str = "/task";

/// An image's list of users or groups that is longer than this is none.
const MAX_ACCOUNTS_BYTES: u64 = 8 << 20;

/// Writes into `bundle` the image's users and groups, and the job's.
pub fn write_accounts(bundle: &Path, root: &str, launch: &Launch, user: u32) -> io::Result<()> {
    let etc = Path::new(root).join("etc");
    for (name, entry) in accounts::entries(launch, user) {
        // A link in the image would lead to the host's files. Nothing runs there yet to swap one in.
        let is_plain = fs::symlink_metadata(&etc).is_ok_and(|etc| etc.is_dir())
            && fs::symlink_metadata(etc.join(name))
                .is_ok_and(|file| file.is_file() && file.len() <= MAX_ACCOUNTS_BYTES);
        let others = if is_plain { fs::read(etc.join(name))? } else { Vec::new() };
        fs::write(bundle.join(name), [entry.as_bytes(), &others].concat())?;
        fs::set_permissions(bundle.join(name), fs::Permissions::from_mode(0o644))?;
    }
    Ok(())
}

pub fn spec(
    bundle: &Path,
    root: &str,
    image: ImageConfig,
    launch: &Launch,
    user: u32,
    (work, volumes, chosen): (&Path, &[PathBuf], &[(String, Source)]),
) -> anyhow::Result<Value> {
    let from_image = image.entrypoint.into_iter().chain(image.cmd).flatten().collect();
    let args: &Vec<String> = if launch.command.is_empty() { &from_image } else { &launch.command };
    ensure!(!args.is_empty(), "the image names no command, so the job must give one");

    let mut environment = BTreeMap::from([("PATH", PATH)]);
    environment.extend(launch.environment.iter().map(|(name, value)| (&**name, value.expose())));
    let env: Vec<String> =
        environment.iter().map(|(name, value)| format!("{name}={value}")).collect();
    let cwd = image.working_dir.as_deref().unwrap_or(WORK);

    let mount = |destination: &str, kind: &str, options: &str| {
        let options: Vec<&str> = options.split(',').collect();
        json!({"destination": destination, "type": kind, "source": kind, "options": options})
    };
    let bind = |destination: &str, source: &Path, access: &str| {
        let options = ["bind", "nosuid", "nodev", access];
        json!({"destination": destination, "type": "bind", "source": source, "options": options})
    };
    let mut mounts = vec![
        mount("/proc", "proc", "nosuid,noexec,nodev"),
        mount("/sys", "sysfs", "nosuid,noexec,nodev,ro"),
        // Runtimes size their heaps from the limits that they find here.
        mount("/sys/fs/cgroup", "cgroup", "nosuid,noexec,nodev,ro"),
        mount("/dev", "tmpfs", "nosuid,mode=755,size=64m"),
        mount("/dev/pts", "devpts", "nosuid,noexec,newinstance,ptmxmode=0666,mode=0620"),
        // Both count against the task's memory limit.
        mount("/dev/shm", "tmpfs", "nosuid,noexec,nodev,mode=1777"),
        mount("/tmp", "tmpfs", "nosuid,nodev,mode=1777,tmpcopyup"),
        bind(WORK, work, "rw"),
        bind("/etc/passwd", &bundle.join("passwd"), "ro"),
        bind("/etc/group", &bundle.join("group"), "ro"),
    ];
    mounts.extend(chosen.iter().map(|(path, source)| match source {
        Source::Writable(folder) => bind(path, folder, "rw"),
        Source::ReadOnly(file) => bind(path, file, "ro"),
        Source::Memory => mount(path, "tmpfs", "nosuid,nodev,mode=1777"),
    }));
    mounts.extend(volumes.iter().map(|path| bind(&path.to_string_lossy(), path, "rw")));
    let resolver = ["/etc/resolv.conf", "/etc/hosts"].into_iter().filter(|f| Path::new(f).exists());
    mounts.extend(resolver.map(|file| bind(file, Path::new(file), "ro")));

    let files = keeper::open_files();
    Ok(json!({
        "ociVersion": "1.0.2",
        "root": {"path": root},
        "process": {
            // Images that are built to run as any user leave their files to group 0.
            "user": {"uid": user, "gid": user, "additionalGids": [0]},
            "args": args,
            "env": env,
            "cwd": cwd,
            "rlimits": [{"type": "RLIMIT_NOFILE", "soft": files.current, "hard": files.maximum}],
            "capabilities": {},
            "noNewPrivileges": true,
        },
        "mounts": mounts,
        "linux": {
            // The keeper makes the namespace for process ids, so that our own init is its first.
            "namespaces": [{"type": "mount"}, {"type": "ipc"}, {"type": "cgroup"}],
            "maskedPaths": confine::HIDDEN_PATHS,
            "readonlyPaths": confine::READ_ONLY_PATHS,
            "seccomp": confine::seccomp(),
        },
    }))
}

/// A process that runs `words`, and is otherwise like the one in a container's `spec`.
pub fn another_process(
    mut spec: Value,
    words: &[String],
    terminal: Option<(&str, Winsize)>,
) -> anyhow::Result<Value> {
    let mut process = spec["process"].take();
    process["args"] = json!(words);
    if let Some((kind, size)) = terminal {
        let env = process["env"].as_array_mut().context("the container has no environment")?;
        env.push(format!("TERM={kind}").into());
        process["terminal"] = json!(true);
        // runc makes a new terminal, and by itself sizes that only once the command runs.
        process["consoleSize"] = json!({"height": size.ws_row, "width": size.ws_col});
    }
    Ok(process)
}
