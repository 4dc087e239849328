//! Whose lack of memory a kill was for, and what ended tasks still hold.

use std::{
    collections::BTreeMap,
    fs::File,
    io,
    os::{
        fd::{AsRawFd, OwnedFd},
        unix::fs::MetadataExt,
    },
    path::{Path, PathBuf},
};

use parking_lot::Mutex;
use rustix::event::{EventfdFlags, eventfd};
use tailbound_model::Memory;

use super::{Cgroups, Controller, mounts};
use crate::{
    TaskKey,
    backend::{Backend, Node},
    error::{field, read},
};

/// Counts the times that a v1 cgroup, or one above it, ran out of memory.
#[derive(Debug)]
struct Alarm {
    events: OwnedFd,
    count: u64,
}

impl Alarm {
    fn set(cgroup: &Path) -> io::Result<Self> {
        let events = eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK)?;
        let control = File::open(cgroup.join("memory.oom_control"))?;
        let order = format!("{} {}", events.as_raw_fd(), control.as_raw_fd());
        std::fs::write(cgroup.join("cgroup.event_control"), order)?;
        Ok(Self { events, count: 0 })
    }

    fn count(&mut self) -> u64 {
        let mut more = [0; 8];
        if rustix::io::read(&self.events, &mut more).is_ok() {
            self.count += u64::from_ne_bytes(more);
        }
        self.count
    }
}

/// For each task, an alarm on its job's group and one on its own. Only the second sounds at its own
/// limit. Cgroup v2 keeps that count itself.
#[derive(Debug, Default)]
pub(super) struct Alarms(Mutex<BTreeMap<TaskKey, [Alarm; 2]>>);

impl Alarms {
    pub fn forget(&self, node: Node) {
        self.0.lock().retain(|&task, _| Node::Task(task) != node);
    }
}

impl Cgroups {
    pub(super) fn set_alarms(&self, task: TaskKey) {
        let Some((own, false)) = self.dir(Controller::Memory, Node::Task(task)) else { return };
        if let (Some(Ok(above)), Ok(own)) = (own.parent().map(Alarm::set), Alarm::set(&own)) {
            self.alarms.0.lock().insert(task, [above, own]);
        }
    }

    /// Unknown if no alarm was set, and its page cache may be all that has touched its limit.
    pub(super) fn has_run_out(&self, task: TaskKey) -> Option<bool> {
        let (dir, v2) = self.dir(Controller::Memory, Node::Task(task))?;
        if v2 {
            return Some(field(&read(dir.join("memory.events")).ok()?, "oom")? > 0);
        }
        match self.alarms.0.lock().get_mut(&task) {
            // The kernel sounds the upper one first.
            Some([above, own]) => Some(own.count() > above.count()),
            None => {
                // A limit on memory and swap together is met first, and has its own count.
                let files = ["memory.failcnt", "memory.memsw.failcnt"];
                let mut counts = files.iter().flat_map(|file| read(dir.join(file)));
                counts.all(|count| count.trim() == "0").then_some(false)
            }
        }
    }

    /// A removed group's pages stay charged to the groups above it. So do those in a task's own
    /// namespaces, which the kernel frees a moment after its end. Only the host's can stay.
    pub(super) fn shared_by_ended_tasks(&self) -> Memory {
        let shared = |node| {
            let (dir, v2) = self.dir(Controller::Memory, node)?;
            field(&read(dir.join("memory.stat")).ok()?, if v2 { "shmem" } else { "total_shmem" })
        };
        let left = |class| {
            let all = shared(class).filter(|bytes| *bytes > 0)?;
            let live = self.tasks(class).into_iter().filter_map(|task| shared(Node::Task(task)));
            Some(all.saturating_sub(live.sum()))
        };
        let charged: u64 = [Node::COMMITTED, Node::BATCH].into_iter().filter_map(left).sum();
        Memory(if charged == 0 { 0 } else { charged.min(shared_on_the_host()) })
    }
}

/// The bytes in the tmpfs folders and System V segments of this process's namespaces.
fn shared_on_the_host() -> u64 {
    const RSS_COLUMN: usize = 14;
    let mountinfo = crate::mount_table::read().unwrap_or_default();
    let segments = read("/proc/sysvipc/shm").unwrap_or_default();
    let used = |folder: PathBuf| {
        let found = rustix::fs::statvfs(&folder).ok()?;
        Some((folder.metadata().ok()?.dev(), (found.f_blocks - found.f_bfree) * found.f_frsize))
    };
    let by_device = BTreeMap::from_iter(mounts::of_tmpfs(&mountinfo).filter_map(used));
    let resident = |line: &str| line.split_whitespace().nth(RSS_COLUMN)?.parse::<u64>().ok();
    by_device.into_values().chain(segments.lines().filter_map(resident)).sum()
}
