//! The machine's processes, by their network namespaces.

use std::{
    collections::BTreeMap,
    fs::{self, File},
    io,
    os::{fd::AsFd, unix::fs::MetadataExt},
    thread,
};

use anyhow::Context;
use rustix::thread::{LinkNameSpaceType, move_into_link_name_space};
use tailbound_isolation::{Socket, Sockets, with_descendants};

/// Every process that this one can see.
pub(crate) fn all_processes() -> Vec<u32> {
    let entries = fs::read_dir("/proc").into_iter().flatten().flatten();
    entries.filter_map(|entry| entry.file_name().to_str()?.parse().ok()).collect()
}

fn id_of(process: impl std::fmt::Display) -> io::Result<u64> {
    Ok(fs::metadata(format!("/proc/{process}/ns/net"))?.ino())
}

/// A network namespace, which this keeps in being.
#[derive(Debug)]
pub(crate) struct Namespace {
    id: u64,
    /// Absent for this process's own.
    file: Option<File>,
}

impl Namespace {
    pub fn own() -> io::Result<Self> {
        Ok(Self { id: id_of("thread-self")?, file: None })
    }

    /// Those of these processes, each with the processes in it. One that may not be inspected is left out.
    pub fn of(pids: &[u32]) -> io::Result<Vec<(Self, Vec<u32>)>> {
        let (own, mut all) = (Self::own()?.id, BTreeMap::<u64, Vec<u32>>::new());
        for (id, pid) in pids.iter().filter_map(|&pid| Some((id_of(pid).ok()?, pid))) {
            all.entry(id).or_default().push(pid);
        }
        let open = |(id, pids): (u64, Vec<u32>)| {
            let file =
                pids.iter().find_map(|pid| File::open(format!("/proc/{pid}/ns/net")).ok())?;
            Some((Self { id, file: (id != own).then_some(file) }, pids))
        };
        Ok(all.into_iter().filter_map(open).collect())
    }

    pub fn is_own(&self) -> bool {
        self.file.is_none()
    }

    /// But for this process's children, which may have been started from a thread that is in it.
    pub fn processes(&self) -> Vec<u32> {
        let own = with_descendants(vec![std::process::id()]);
        let is_in = |pid: &u32| !own.contains(pid) && id_of(pid).is_ok_and(|it| it == self.id);
        all_processes().into_iter().filter(is_in).collect()
    }

    /// Moves the calling thread there.
    pub fn enter(&self) -> anyhow::Result<()> {
        let Some(file) = &self.file else { return Ok(()) };
        move_into_link_name_space(file.as_fd(), Some(LinkNameSpaceType::Network)).context(
            "cannot enter a container's network namespace: run this as root, or with CAP_SYS_ADMIN",
        )
    }

    pub fn listeners(&self) -> anyhow::Result<Vec<Socket>> {
        let list = || self.enter().and_then(|()| Ok(Sockets::open()?.all_listeners()?));
        thread::scope(|scope| scope.spawn(list).join().expect("listing does not panic"))
    }
}
