//! The reaper holds best-effort tasks' mount namespaces, so that no task is the last to let go of its own.
//!
//! Whoever frees one takes a kernel lock that every exit and unmount on the machine may need. A task that
//! starves at idle priority has kept it for 6 s, and no replica could end meanwhile. The keeper must not
//! wait for that lock either: killed there, it would neither die nor make way for a successor.

use std::{
    collections::BTreeMap,
    fs::{self, File},
    io,
    os::unix::fs::MetadataExt,
    sync::mpsc,
    time::Duration,
};

use tailbound_transport::vital;

use crate::folder;

/// A process that has left its namespace may still be letting go of it for this long.
const LAST_STEPS: Duration = Duration::from_millis(250);

pub fn path(process: u32) -> String {
    format!("/proc/{process}/ns/mnt")
}

/// One namespace, which is kept until two looks in a row find no process in it.
pub struct Held {
    _namespace: File,
    inode: u64,
    /// A process that was in it at the last look.
    member: Option<u32>,
}

impl Held {
    pub fn new(namespace: File, member: u32) -> io::Result<Self> {
        Ok(Self { inode: namespace.metadata()?.ino(), _namespace: namespace, member: Some(member) })
    }
}

/// Starts the thread that holds whatever is sent to it, also after the sender has gone.
pub fn start() -> io::Result<mpsc::Sender<Held>> {
    let (sender, arrivals) = mpsc::channel();
    vital::thread("mounts", move || {
        while let Ok(first) = arrivals.recv() {
            let mut held = vec![first];
            while !held.is_empty() {
                std::thread::sleep(LAST_STEPS);
                held.extend(arrivals.try_iter());
                free_unused(&mut held);
            }
        }
    })?;
    Ok(sender)
}

fn free_unused(held: &mut Vec<Held>) {
    let namespace_of = |process| Some(fs::metadata(path(process)).ok()?.ino());
    let members = std::cell::LazyCell::new(|| {
        let all = folder::numbered("/proc".as_ref()).into_iter().map(|process| process as u32);
        BTreeMap::from_iter(all.filter_map(|process| Some((namespace_of(process)?, process))))
    });
    held.retain_mut(|held| {
        let last = held.member;
        let stayed = last.filter(|process| namespace_of(*process) == Some(held.inode));
        held.member = stayed.or_else(|| members.get(&held.inode).copied());
        last.or(held.member).is_some()
    });
}
