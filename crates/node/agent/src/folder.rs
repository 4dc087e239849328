//! The folder that holds all that a host knows of its tasks.
//!
//! It is apart from the data folder for two reasons: tasks run as other users, who may be unable to
//! reach the data folder, and an agent whose data folder was emptied must still find its tasks.
//!
//! ```text
//! cluster                      the cluster's certificate, for an agent of another user
//! work/TASK/                   a task's working folder, which it owns
//! private/setup                how the host was set up
//! private/counted{,.older}     fingerprints of the latest exports of spans
//! private/unforwarded/         exports that the collector has not taken yet
//! private/unforwarded.lost     when each job last lost one
//! private/sessions/            without cgroups, the session of each task
//! private/speeds               what best-effort jobs use when they are free
//! private/volume-disk          where the volumes' disk was mounted
//! private/learned              what the next agent could not learn again at tasks' ports
//! private/unsent/START         measurements that a server lacks, by the agent's start
//! private/unsent.spare-N       room for them on a full disk
//! private/stash                a link to the latest counts, which are in memory
//! private/downloads/           the cache of what jobs `fetch`
//! private/containers/TASK      exists until podman has removed the task's container
//! private/keeper.{sock,lock,log}
//! private/lease.sock           where the keeper hears that the guard is at work
//! private/tasks/TASK/record    written by the agent
//! private/tasks/TASK/spent     the CPU time of a best-effort task's launches
//! private/tasks/TASK/run       written by the keeper
//! private/tasks/TASK/exit      filled in if the task outlived its keeper, or ended on a full disk
//! private/tasks/TASK/overran   left by the keeper or its reaper if the task outlived its `timeout`
//! private/tasks/TASK/*.spare   room for the next of each, on a full disk
//! private/tasks/TASK/output    the FIFO behind the task's stdout and stderr
//! private/tasks/TASK/output.stage     a FIFO for what is on its way from there to the log
//! private/tasks/TASK/output.bookmark  how far that has been copied
//! private/tasks/TASK/fetched-DIGEST   a hard link to each of its downloads
//! private/tasks/TASK/secrets   a link to its secret files, which are in memory
//! private/tasks/TASK/bundle/   its container's configuration
//! private/logs/TASK/OFFSET     its output from that byte on
//! private/logs/TASK/OFFSET.nuls  which NULs in there the task printed itself
//! private/logs/TASK/id         a link to a random number, which readers' cursors name
//! private/logs/TASK/bookmark   moved here at its end, if it counts output that was dropped
//! ```

use std::{
    fs::{self, DirBuilder, File, Permissions},
    io::{self, Write},
    os::{
        fd::AsRawFd,
        unix::{
            ffi::OsStrExt,
            fs::{DirBuilderExt, MetadataExt, PermissionsExt},
        },
    },
    path::{Path, PathBuf},
};

use anyhow::Context;
use rustix::{
    fs::{CWD, RenameFlags},
    process::geteuid,
};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
pub use tailbound_migration::agent::File as Earlier;
use tailbound_model::{HostName, TaskId};

use crate::disk::Shortage;

/// Leads every stored value. Fields are numbered, so adding one does not change it.
const FORMAT: u8 = 2;
const BLOCK_BYTES: usize = 4096;
/// How much of the digest of the data folder's path follows the host's name in a key.
const KEY_BYTES: usize = 6;
const ROOTS_PARENT: &str = "/var/lib/tailbound-tasks";
/// The user's number follows.
const USERS_PARENT: &str = "/var/tmp/tailbound-tasks-";

/// What the keeper and a teardown need to know of the host.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Setup {
    pub data_dir: PathBuf,
    pub isolation: tailbound_isolation::Config,
    pub home: tailbound_isolation::Home,
    /// The certificate of the cluster that the tasks belong to.
    pub cluster: String,
    /// Where running tasks send their spans.
    pub otlp_port: u16,
}

/// The paths of one host's task folder.
#[derive(Clone, Debug)]
pub struct Folder(PathBuf);

impl Folder {
    /// Where the host called `name` starts out, if its agent keeps its keys in `data_dir`.
    pub fn locate(parent: Option<&Path>, name: &HostName, data_dir: &Path) -> io::Result<Self> {
        let parent = parent.map_or_else(|| Ok(default_parent()), std::path::absolute)?;
        let data_dir = resolve(&std::path::absolute(data_dir)?);
        let digest = ring::digest::digest(&ring::digest::SHA256, data_dir.as_os_str().as_bytes());
        Ok(Self(parent.join(format!("{name}-{}", hex::encode(&digest.as_ref()[..KEY_BYTES])))))
    }

    /// The folder that this host already has, which stays when its data folder moves, or else a new one.
    /// A host is known by its name in its `cluster`, or by the data folder that it last had.
    pub fn find(
        parent: Option<&Path>,
        name: &HostName,
        data_dir: &Path,
        cluster: Option<&str>,
    ) -> io::Result<Self> {
        let (new, data_dir) =
            (Self::locate(parent, name, data_dir)?, std::path::absolute(data_dir)?);
        let known = new.namesakes(name, |it| Some(it) == cluster)?;
        let by_cluster = known.iter().find(|(setup, _)| Some(setup.cluster.as_str()) == cluster);
        let by_data =
            || known.iter().find(|(setup, _)| resolve(&setup.data_dir) == resolve(&data_dir));
        Ok(by_cluster.or_else(by_data).map_or(new, |(_, folder)| folder.clone()))
    }

    /// This folder and those beside it that a host called `name` has set up, in any cluster. If this
    /// one is of the host's own cluster, the others are not the host's, and are not read.
    pub fn namesakes(
        &self,
        name: &HostName,
        is_own_cluster: impl Fn(&str) -> bool,
    ) -> io::Result<Vec<(Setup, Self)>> {
        let own = load_if_any::<Setup>(&self.setup())?.map(|setup| (setup, self.clone()));
        let mut known = Vec::from_iter(own);
        if known.iter().any(|(setup, _)| is_own_cluster(&setup.cluster)) {
            return Ok(known);
        }
        let is_namesake = |entry: &fs::DirEntry| {
            Self(entry.path()).is_named(name)
                && entry.metadata().is_ok_and(|it| it.is_dir() && it.uid() == geteuid().as_raw())
        };
        let (parent, mut folders) = (self.0.with_file_name(""), Vec::new());
        match fs::read_dir(&parent).and_then(Iterator::collect::<io::Result<Vec<_>>>) {
            Ok(beside) => {
                folders.extend(beside.into_iter().filter(is_namesake).map(|it| Self(it.path())))
            }
            // Another user's folder may be open only to pass through.
            Err(error) if is_absent(&error) || error.kind() == io::ErrorKind::PermissionDenied => {}
            Err(error) => return Err(unreadable(&parent, error)),
        }
        for folder in folders {
            known.extend(load_if_any(&folder.setup())?.map(|setup| (setup, folder)));
        }
        Ok(known)
    }

    pub fn is_named(&self, name: &HostName) -> bool {
        self.key().rsplit_once('-').is_some_and(|(owner, _)| owner == name.as_str())
    }

    /// Whether some data folder would give this key to a host called `name`.
    pub fn has_key_of(&self, name: &HostName) -> bool {
        let digest = self.key().strip_prefix(&format!("{name}-")).map(hex::decode);
        matches!(digest, Some(Ok(digest)) if digest.len() == KEY_BYTES)
    }

    pub fn is_same_as(&self, other: &Self) -> bool {
        resolve(&self.0) == resolve(&other.0)
    }

    pub fn at(root: PathBuf) -> Self {
        Self(root)
    }

    /// Makes whatever is missing.
    pub fn create(&self) -> anyhow::Result<()> {
        let parent = self.0.parent().context("the task folder has no parent")?;
        let attempt = || {
            let missing: Vec<_> = parent.ancestors().take_while(|path| !path.exists()).collect();
            missing.into_iter().rev().try_for_each(|path| make_folder(path, 0o711))?;
            let owner = fs::symlink_metadata(parent)?.uid();
            if owner != geteuid().as_raw() && owner != 0 {
                return Err(io::Error::other(format!("its parent belongs to user {owner}")));
            }
            make_folder(&self.0, 0o711)
        };
        // Another host's teardown may remove the parent in between, while it is empty.
        attempt().or_else(|_| attempt())?;
        make_folder(&self.all_work(), 0o711)?;
        for path in [self.private(), self.tasks(), self.all_logs()] {
            make_folder(&path, 0o700)?;
        }
        Ok(())
    }

    /// A folder above this one that the jobs' users may not pass through.
    pub fn closed_parent(&self) -> Option<PathBuf> {
        let is_closed = |path: &&Path| fs::metadata(path).is_ok_and(|it| it.mode() & 0o001 == 0);
        let resolved = resolve(&self.0);
        self.0.ancestors().chain(resolved.ancestors()).find(is_closed).map(Path::to_owned)
    }

    /// Deletes the folder, and the default parent if no other host is left in it.
    pub fn delete(&self) -> io::Result<()> {
        crate::stash::remove(self);
        crate::tree::remove(&self.0)?;
        if let Some(parent) = self.0.parent().filter(|parent| *parent == default_parent()) {
            let _still_in_use = fs::remove_dir(parent);
        }
        Ok(())
    }

    /// Unique among the hosts on this machine.
    pub fn key(&self) -> String {
        self.0.file_name().unwrap_or_default().to_string_lossy().into_owned()
    }

    pub fn root(&self) -> &Path {
        &self.0
    }

    /// Where earlier releases kept the host's volumes by default.
    pub fn former_volumes(&self) -> PathBuf {
        self.0.with_file_name(format!("{}.volumes", self.key()))
    }

    pub fn all_work(&self) -> PathBuf {
        self.0.join("work")
    }

    pub fn work(&self, task: TaskId) -> PathBuf {
        self.all_work().join(task.to_string())
    }

    pub fn private(&self) -> PathBuf {
        self.0.join("private")
    }

    pub fn setup(&self) -> PathBuf {
        self.0.join("private/setup")
    }

    pub fn cluster(&self) -> PathBuf {
        self.0.join("cluster")
    }

    pub fn sessions(&self) -> PathBuf {
        self.0.join("private/sessions")
    }

    pub fn stash(&self) -> PathBuf {
        self.0.join("private/stash")
    }

    pub fn counted(&self) -> PathBuf {
        self.0.join("private/counted")
    }

    pub fn unforwarded(&self) -> tailbound_ingest::Spool {
        // It stops short of the point at which the host would take no new task.
        let is_full = Shortage::looms_at;
        tailbound_ingest::Spool { folder: self.0.join("private/unforwarded"), is_full }
    }

    pub fn speeds(&self) -> PathBuf {
        self.0.join("private/speeds")
    }

    pub fn volume_disk(&self) -> PathBuf {
        self.0.join("private/volume-disk")
    }

    pub fn unsent(&self) -> PathBuf {
        self.0.join("private/unsent")
    }

    pub fn agent_lock(&self) -> PathBuf {
        self.0.join("private/agent.lock")
    }

    pub fn keeper_lock(&self) -> PathBuf {
        self.0.join("private/keeper.lock")
    }

    pub fn keeper_log(&self) -> PathBuf {
        self.0.join("private/keeper.log")
    }

    pub fn keeper_socket(&self) -> io::Result<(File, PathBuf)> {
        self.socket("keeper")
    }

    pub fn lease_socket(&self) -> io::Result<(File, PathBuf)> {
        self.socket("lease")
    }

    /// A socket, named through a descriptor because a socket's path holds only 107 bytes. The path
    /// is good while the file stays open.
    fn socket(&self, name: &str) -> io::Result<(File, PathBuf)> {
        let private = File::open(self.private())?;
        let path = format!("/proc/self/fd/{}/{name}.sock", private.as_raw_fd());
        Ok((private, path.into()))
    }

    pub fn tasks(&self) -> PathBuf {
        self.0.join("private/tasks")
    }

    pub fn task(&self, task: TaskId) -> PathBuf {
        self.tasks().join(task.to_string())
    }

    pub fn spent(&self, task: TaskId) -> PathBuf {
        self.task(task).join("spent")
    }

    pub fn record(&self, task: TaskId) -> PathBuf {
        self.task(task).join("record")
    }

    pub fn run(&self, task: TaskId) -> PathBuf {
        self.task(task).join("run")
    }

    pub fn exit(&self, task: TaskId) -> PathBuf {
        self.task(task).join("exit")
    }

    pub fn overran(&self, task: TaskId) -> PathBuf {
        self.task(task).join("overran")
    }

    pub fn output(&self, task: TaskId) -> PathBuf {
        self.task(task).join("output")
    }

    pub fn last_bookmark(&self, task: TaskId) -> PathBuf {
        self.logs(task).join("bookmark")
    }

    pub fn downloads(&self) -> PathBuf {
        self.0.join("private/downloads")
    }

    pub fn fetched(&self, task: TaskId, digest: &str) -> PathBuf {
        self.task(task).join(format!("fetched-{digest}"))
    }

    pub fn secrets(&self, task: TaskId) -> PathBuf {
        self.task(task).join("secrets")
    }

    pub fn bundle(&self, task: TaskId) -> PathBuf {
        self.task(task).join("bundle")
    }

    /// Exists once this host has asked podman for a container.
    pub fn uses_podman(&self) -> PathBuf {
        self.0.join("private/uses-podman")
    }

    pub fn containers(&self) -> PathBuf {
        self.0.join("private/containers")
    }

    pub fn container(&self, task: TaskId) -> PathBuf {
        self.containers().join(task.to_string())
    }

    pub fn all_logs(&self) -> PathBuf {
        self.0.join("private/logs")
    }

    pub fn logs(&self, task: TaskId) -> PathBuf {
        self.all_logs().join(task.to_string())
    }
}

fn default_parent() -> PathBuf {
    match geteuid().as_raw() {
        0 => ROOTS_PARENT.into(),
        user => format!("{USERS_PARENT}{user}").into(),
    }
}

/// The default parents of all this machine's users.
pub fn default_parents() -> impl Iterator<Item = PathBuf> {
    let beside = fs::read_dir(Path::new(USERS_PARENT).with_file_name("")).into_iter().flatten();
    let paths = beside.flatten().map(|it| it.path());
    paths.filter(|it| it.to_string_lossy().starts_with(USERS_PARENT)).chain([ROOTS_PARENT.into()])
}

fn make_folder(path: &Path, mode: u32) -> io::Result<()> {
    DirBuilder::new().recursive(true).mode(mode).create(path)?;
    // Unlike `mode` above, this is not narrowed by the umask.
    fs::set_permissions(path, Permissions::from_mode(mode))
}

/// Follows the links in the part of `path` that exists, so that the answer is the same before and
/// after the folder is deleted.
fn resolve(path: &Path) -> PathBuf {
    match (path.canonicalize(), path.parent(), path.file_name()) {
        (Ok(resolved), ..) => resolved,
        (Err(_), Some(parent), Some(name)) => resolve(parent).join(name),
        (Err(_), ..) => path.to_owned(),
    }
}

/// The entries of `folder` whose names are numbers, in order. A read error hides some or all, so
/// nothing may be deleted or killed for being absent here.
pub fn numbered(folder: &Path) -> Vec<u64> {
    numbers_of(fs::read_dir(folder).into_iter().flatten().flatten())
}

/// The same, but only a folder that does not exist passes for an empty one.
pub fn try_numbered(folder: &Path) -> io::Result<Vec<u64>> {
    match fs::read_dir(folder) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(Vec::new()),
        entries => Ok(numbers_of(entries?.collect::<io::Result<Vec<_>>>()?.into_iter())),
    }
}

fn numbers_of(entries: impl Iterator<Item = fs::DirEntry>) -> Vec<u64> {
    let mut numbers: Vec<u64> =
        entries.filter_map(|entry| entry.file_name().to_str()?.parse().ok()).collect();
    numbers.sort_unstable();
    numbers
}

pub fn encode(value: &impl Serialize) -> Vec<u8> {
    encode_as(FORMAT, value)
}

pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> io::Result<T> {
    decode_as(FORMAT, bytes)
}

pub fn encode_as(format: u8, value: &impl Serialize) -> Vec<u8> {
    tailbound_codec::append(value, vec![format])
}

pub fn decode_as<T: DeserializeOwned>(format: u8, bytes: &[u8]) -> io::Result<T> {
    match bytes.strip_prefix(&[format]) {
        Some(rest) => Ok(tailbound_codec::decode(rest)?),
        None => Err(io::Error::other(format!("it is not in format {format}"))),
    }
}

pub fn store(path: &Path, value: &impl Serialize) -> io::Result<()> {
    replace(path, encode(value))
}

/// Replaces the file in one step. It is not synced: what a power cut loses describes processes that
/// the cut has ended anyway.
///
/// Only the first time needs room on the disk. It sets a spare file aside, which on a full disk is
/// overwritten and swapped in. Both are padded, since a later value may be a little longer. A spare that
/// a power cut has emptied is filled again.
pub fn replace(path: &Path, mut bytes: Vec<u8>) -> io::Result<()> {
    bytes.resize((bytes.len() + BLOCK_BYTES / 2).next_multiple_of(BLOCK_BYTES), 0);
    let (draft, spare) = (path.with_extension("new"), path.with_extension("spare"));
    let kept = match spare.metadata() {
        Ok(found) if found.len() >= bytes.len() as u64 => Ok(()),
        _ => overwrite(&spare, &bytes),
    };
    let replaced = fs::write(&draft, &bytes).and_then(|()| fs::rename(&draft, path));
    if replaced.is_err() && path.exists() {
        overwrite(&spare, &bytes)?;
        return Ok(rustix::fs::renameat_with(CWD, &spare, CWD, path, RenameFlags::EXCHANGE)?);
    }
    kept.and(replaced)
}

/// Writes over the start of a file, in the blocks that it already has.
pub fn overwrite(path: &Path, bytes: &[u8]) -> io::Result<()> {
    File::options().create(true).truncate(false).write(true).open(path)?.write_all(bytes)
}

/// Puts a file or a folder on its disk, if it exists, for a caller that goes on either way.
pub fn sync_or_warn(path: &Path) {
    if let Err(error) = File::open(path).and_then(|file| file.sync_all())
        && !is_absent(&error)
    {
        tracing::warn!(
            "cannot sync {}, so a power cut may undo changes to it: {error}",
            path.display()
        );
    }
}

/// The contents of one kind of file.
pub trait Kept: Serialize + DeserializeOwned {
    /// The same file as releases 0.1 to 0.3 wrote it.
    const EARLIER: Earlier;
}

impl Kept for Setup {
    const EARLIER: Earlier = Earlier::Setup;
}

pub fn load<T: Kept>(path: &Path) -> io::Result<T> {
    decode_kept(&fs::read(path)?)
}

/// The value, unless it was never written or a power cut has damaged it. A file that cannot be read
/// may hold one, and so is an error.
pub fn load_if_any<T: Kept>(path: &Path) -> io::Result<Option<T>> {
    match fs::read(path) {
        Ok(bytes) => Ok(decode_kept(&bytes).ok()),
        Err(error) if is_absent(&error) => Ok(None),
        Err(error) => Err(unreadable(path, error)),
    }
}

/// Decodes a file that this release or an earlier one wrote.
pub fn decode_kept<T: Kept>(bytes: &[u8]) -> io::Result<T> {
    match bytes.first() {
        Some(&FORMAT) => decode(bytes),
        _ => T::EARLIER.read(bytes).map_err(io::Error::other),
    }
}

fn is_absent(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::NotFound | io::ErrorKind::NotADirectory)
}

fn unreadable(path: &Path, error: io::Error) -> io::Error {
    io::Error::new(error.kind(), format!("cannot read {}: {error}", path.display()))
}

/// Takes the lock at `path` until the file is dropped, or returns `None` if another process has it.
pub fn try_lock(path: &Path) -> io::Result<Option<File>> {
    let file = File::options().create(true).truncate(false).write(true).open(path)?;
    match file.try_lock() {
        Ok(()) => Ok(Some(file)),
        Err(fs::TryLockError::WouldBlock) => Ok(None),
        Err(fs::TryLockError::Error(error)) => Err(error),
    }
}

/// Whether another process has the lock at `path`.
pub fn is_locked(path: &Path) -> io::Result<bool> {
    // Closing would not free it while a child that another thread is starting has the descriptor.
    try_lock(path)?.map_or(Ok(true), |lock| lock.unlock().map(|()| false))
}

#[test]
fn a_look_at_a_lock_leaves_it_free_though_another_thread_starts_a_process() {
    let lock = tempfile::NamedTempFile::new().unwrap();
    let start = || assert!(std::process::Command::new("true").status().unwrap().success());
    let starter = std::thread::spawn(move || (0..300).for_each(|_| start()));
    while !starter.is_finished() {
        assert!(!is_locked(lock.path()).unwrap());
    }
}
