//! The files through which an agent tells its router what to do.
//!
//! - `services/ADDRESS` says which job a loopback address leads to, and that job's endpoints.
//! - `ports/PORT` is a symbolic link whose text names the task that has the port.
//! - `key` is what other routers sign their words with, once the servers have said.

use std::{
    collections::BTreeMap,
    fs, io,
    net::Ipv4Addr,
    os::{fd::AsRawFd, unix::fs::symlink},
    path::{Path, PathBuf},
};

use serde::{Deserialize, Serialize};
use tailbound_model::{JobKey, TaskId};
use tailbound_wire::{Callee, RouterKey};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::Unwritten;

/// A job, as one class of caller reaches it. Each has an address and connections of its own.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Destination {
    /// The called job.
    pub job: JobKey,
    /// The `SO_PRIORITY` that puts packets in a best-effort caller's class, on a shaped link.
    pub priority: Option<u32>,
    /// Whether its callers are best-effort, and so may not take all of the router's connections.
    #[serde(default)]
    pub is_best_effort: bool,
}

impl From<JobKey> for Destination {
    fn from(job: JobKey) -> Self {
        Self { job, priority: None, is_best_effort: false }
    }
}

/// What a loopback address leads to.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Entry {
    #[serde(flatten)]
    pub to: Destination,
    /// Absent until a server has described the job.
    pub callee: Option<Callee>,
}

/// A router's folder. Only its agent writes to it.
#[derive(Clone, Debug)]
pub struct Folder {
    path: PathBuf,
    pub(crate) unwritten: Unwritten,
}

impl Folder {
    /// The folder at `path`, which is made if need be.
    pub fn open(path: &Path) -> io::Result<Self> {
        Self::open_with(path, Unwritten::default())
    }

    /// The same, for a writer that opens it more than once.
    pub fn open_with(path: &Path, unwritten: Unwritten) -> io::Result<Self> {
        let folder = Self { path: path.into(), unwritten };
        fs::create_dir_all(folder.services())?;
        fs::create_dir_all(folder.ports())?;
        Ok(folder)
    }

    /// Where it is.
    pub fn path(&self) -> &Path {
        &self.path
    }

    /// The path of a socket in it, which is good while the file stays open. A path to a socket holds
    /// only 107 bytes.
    pub(crate) fn socket_path(&self, name: &str) -> io::Result<(fs::File, PathBuf)> {
        let open = fs::File::open(&self.path)?;
        let path = format!("/proc/self/fd/{}/{name}", open.as_raw_fd());
        Ok((open, path.into()))
    }

    pub(crate) fn services(&self) -> PathBuf {
        self.path.join("services")
    }

    fn ports(&self) -> PathBuf {
        self.path.join("ports")
    }

    fn entry_path(&self, address: Ipv4Addr) -> PathBuf {
        self.services().join(address.to_string())
    }

    pub(crate) fn addresses(&self) -> io::Result<Vec<Ipv4Addr>> {
        numbered(&self.services())
    }

    pub(crate) fn entry(&self, address: Ipv4Addr) -> io::Result<Entry> {
        let file = self.entry_path(address);
        match self.unwritten.get(address, &file) {
            Some(entry) => Ok(entry),
            None => Ok(serde_json::from_slice(&fs::read(file)?)?),
        }
    }

    /// The address of each job that has one.
    pub fn jobs(&self) -> io::Result<BTreeMap<Destination, Ipv4Addr>> {
        let read = |address| Some((self.entry(address).ok()?.to, address));
        Ok(self.addresses()?.into_iter().filter_map(read).collect())
    }

    /// Gives a job an address. It is the same on every host, unless another job's got there first.
    pub fn add_job(&self, to: &Destination) -> Ipv4Addr {
        let mut choices = (u64::from(to.priority.unwrap_or(0)) << 16..).map(|seed| {
            let [b, c, d, ..] = xxh3_64_with_seed(to.job.as_str().as_bytes(), seed).to_le_bytes();
            // 127.0.x.x is in common use, and some programs refuse an address that ends in 0 or 255.
            Ipv4Addr::new(127, 1 + b % 254, c, 1 + d % 254)
        });
        let is_free = |address: &Ipv4Addr| {
            let file = self.entry_path(*address);
            !file.exists() && self.unwritten.get(*address, &file).is_none()
        };
        let address = choices.find(is_free).expect("it is endless");
        let _written_with_its_endpoints = self.describe(address, to, None);
        address
    }

    /// Replaces what is known of the job at `address`. If the write fails, only a running router
    /// learns of it, so call this again.
    pub fn describe(
        &self,
        address: Ipv4Addr,
        to: &Destination,
        callee: Option<&Callee>,
    ) -> io::Result<()> {
        let (entry, draft) =
            (Entry { to: to.clone(), callee: callee.cloned() }, self.path.join("draft"));
        let (file, text) = (self.entry_path(address), serde_json::to_vec(&entry)?);
        let written = fs::write(&draft, text).and_then(|()| fs::rename(draft, &file));
        match written {
            Ok(()) => self.unwritten.remove(address),
            Err(_) => self.unwritten.insert(address, &file, entry),
        }
        written
    }

    /// Frees an address that no task calls any more.
    pub fn remove_job(&self, address: Ipv4Addr) -> io::Result<()> {
        remove_if_any(&self.entry_path(address)).map(|()| self.unwritten.remove(address))
    }

    /// Has the router heed only those who sign with `key`, or with none, everyone.
    pub fn set_key(&self, key: Option<RouterKey>) -> io::Result<()> {
        let file = self.path.join("key");
        key.map_or_else(
            || remove_if_any(&file),
            |it| tailbound_transport::write_private(&file, &it.0),
        )
    }

    pub(crate) fn key(&self) -> io::Result<Option<RouterKey>> {
        match fs::read(self.path.join("key")) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
            read => Ok(Some(RouterKey(read?[..].try_into().map_err(io::Error::other)?))),
        }
    }

    /// Records whose a port is. Call it before the task starts.
    pub fn hold_port(&self, port: u16, job: &JobKey, task: TaskId) -> io::Result<()> {
        let owner = owner(job, task);
        if self.is_held_by(port, &owner) {
            return Ok(());
        }
        self.release_port(port)?;
        symlink(owner, self.ports().join(port.to_string()))
    }

    /// Records that a port is nobody's. Call it before another task can get the port.
    pub fn release_port(&self, port: u16) -> io::Result<()> {
        remove_if_any(&self.ports().join(port.to_string()))
    }

    /// The ports that are recorded as somebody's.
    pub fn held_ports(&self) -> io::Result<Vec<u16>> {
        numbered(&self.ports())
    }

    pub(crate) fn is_held_by(&self, port: u16, owner: &str) -> bool {
        fs::read_link(self.ports().join(port.to_string())).is_ok_and(|it| it.as_os_str() == owner)
    }
}

/// A restored cluster gives task ids out again, so the job is part of the name.
pub(crate) fn owner(job: &JobKey, task: TaskId) -> String {
    format!("{task} {job}")
}

fn remove_if_any(file: &Path) -> io::Result<()> {
    match fs::remove_file(file) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        removed => removed,
    }
}

fn numbered<T: std::str::FromStr>(folder: &Path) -> io::Result<Vec<T>> {
    let names = fs::read_dir(folder)?.map(|entry| Ok(entry?.file_name()));
    let names: Vec<_> = names.collect::<io::Result<_>>()?;
    Ok(names.iter().filter_map(|name| name.to_str()?.parse().ok()).collect())
}
