//! Keeps a host from starting afresh beside the tasks that it ran under another user.
//!
//! Each user has a task folder of its own, and adopts no other's. Another user's folder is not trusted,
//! so it is only read, and it holds up no host that has been set up already.

use std::{
    fs::{self, File},
    io::Read,
    os::unix::fs::{MetadataExt, OpenOptionsExt, PermissionsExt},
    path::Path,
};

use anyhow::ensure;
use rustix::process::geteuid;
use tailbound_model::HostName;

use crate::{
    folder::{self, Folder, Setup},
    keeper,
};

/// A real one has a certificate and a few paths.
const MOST_SETUP_BYTES: u64 = 1 << 16;

/// Fails if the host has no task folder of this user yet, and one of another user was not torn down.
pub fn check_gone(
    own: &Folder,
    name: &HostName,
    is_own_cluster: impl Fn(&str) -> bool,
) -> anyhow::Result<()> {
    let is_anothers =
        |it: &Folder| it.private().metadata().is_ok_and(|it| it.uid() != geteuid().as_raw());
    if own
        .namesakes(name, &is_own_cluster)?
        .iter()
        .any(|(setup, it)| is_own_cluster(&setup.cluster) && !is_anothers(it))
    {
        return Ok(());
    }
    let in_parents =
        folder::default_parents().chain([own.root().with_file_name("")]).flat_map(|parent| {
            // Only root can list these. Others find a host by its name and data folder.
            let listed = fs::read_dir(&parent).into_iter().flatten().flatten().map(|it| it.path());
            listed.chain([parent.join(own.key())])
        });
    // A keeper or its reaper stays for as long as a task does, and shows anyone where its folder is.
    for other in in_parents.chain(keeper::folders_in_use()).map(Folder::at) {
        let Ok(owner) = other.private().metadata().map(|it| it.uid()) else { continue };
        let is_same_host = || match cluster_of(&other) {
            Some(cluster) => is_own_cluster(&cluster),
            None => other.key() == own.key(),
        };
        ensure!(
            owner == geteuid().as_raw() || !other.is_named(name) || !is_same_host(),
            "{name} last ran as user {owner}, and its tasks in {} would run twice. Stop that \
                 agent, and as that user run `tailbound agent-teardown` with the --name, --data-dir \
                 and --task-dir that it had. That keeps the volumes, which you then move to where \
                 this agent has them",
            other.root().display()
        );
    }
    Ok(())
}

/// Lets an agent of another user see whose tasks the folder holds.
pub fn leave_name(own: &Folder, cluster: &str) {
    let _the_disk_may_be_full = folder::overwrite(&own.cluster(), cluster.as_bytes())
        .and_then(|()| fs::set_permissions(own.cluster(), fs::Permissions::from_mode(0o644)));
}

fn cluster_of(other: &Folder) -> Option<String> {
    // Only root can read this, but release 0.5.0 wrote nothing else.
    let setup = read(&other.setup()).and_then(|it| folder::decode_kept::<Setup>(&it).ok());
    setup.map(|it| it.cluster).or_else(|| String::from_utf8(read(&other.cluster())?).ok())
}

/// Its owner may have put a link, a pipe or a huge file there.
fn read(path: &Path) -> Option<Vec<u8>> {
    let flags = libc::O_NOFOLLOW | libc::O_NONBLOCK;
    let file = File::options().read(true).custom_flags(flags).open(path).ok()?;
    let mut bytes = Vec::new();
    file.take(MOST_SETUP_BYTES).read_to_end(&mut bytes).ok()?;
    Some(bytes)
}
