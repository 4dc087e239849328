//! Entering a task's group between `fork` and `exec`.

use std::{
    fs::File,
    io::{self, Write},
    os::fd::{AsFd, AsRawFd},
    path::{Path, PathBuf},
};

use rustix::{
    fs::{Mode, OFlags},
    process, thread, time,
};
use tailbound_model::TaskId;

use crate::{Brand, CpuSet, Error, Result};

/// The C library's constant is too narrow to hold it.
const CLONE_INTO_CGROUP: u64 = 1 << 33;

/// Puts the calling process into one task's group. Everything is opened beforehand, so
/// [`Joiner::join`] neither allocates nor locks.
#[derive(Debug)]
pub struct Joiner {
    /// The `cgroup.procs` file of each hierarchy.
    pub(crate) cgroups: Vec<File>,
    /// Without cgroups: where the session's id and start are recorded.
    pub(crate) session_record: Option<File>,
    /// Without cgroups: what the process and all its descendants are known by.
    pub(crate) brand: Option<(Brand, TaskId)>,
    /// Set where no cpuset cgroup does the job.
    pub(crate) affinity: Option<thread::CpuSet>,
    /// Set where no `cpu.idle` does the job.
    pub(crate) idle_policy: bool,
    pub(crate) best_effort: bool,
    /// The folder of the last of `cgroups`, if that one is in the v2 tree.
    pub(crate) unified: Option<File>,
}

/// A [`Joiner`] that can be sent to another program, for a process that joins a task which is running.
#[derive(Debug, serde::Serialize, serde::Deserialize)]
pub struct Invitation {
    cgroups: Vec<PathBuf>,
    affinity: Option<Vec<usize>>,
    idle_policy: bool,
    best_effort: bool,
    brand: Option<(Brand, TaskId)>,
}

impl Invitation {
    /// Opens the task's group again.
    pub fn accept(&self) -> Result<Joiner> {
        let mask = |cpus: &Vec<usize>| {
            let mut mask = thread::CpuSet::new();
            cpus.iter().for_each(|cpu| mask.set(*cpu));
            mask
        };
        Ok(Joiner {
            cgroups: self.cgroups.iter().map(|path| Joiner::open(path)).collect::<Result<_>>()?,
            affinity: self.affinity.as_ref().map(mask),
            brand: self.brand,
            ..Joiner::new(self.best_effort, None, self.idle_policy)
        })
    }
}

impl Joiner {
    pub(crate) fn new(best_effort: bool, affinity: Option<&CpuSet>, idle_policy: bool) -> Self {
        Self {
            cgroups: Vec::new(),
            session_record: None,
            brand: None,
            affinity: affinity.map(CpuSet::mask),
            idle_policy: best_effort && idle_policy,
            best_effort,
            unified: None,
        }
    }

    pub(crate) fn open(path: &Path) -> Result<File> {
        let file = File::options().write(true).open(path);
        file.map_err(|cause| Error::new(format!("open {}", path.display()), cause))
    }

    /// Describes it for another program.
    pub fn invitation(&self) -> io::Result<Invitation> {
        let path = |file: &File| std::fs::read_link(format!("/proc/self/fd/{}", file.as_raw_fd()));
        let cpus = |mask: thread::CpuSet| {
            (0..thread::CpuSet::MAX_CPU).filter(|cpu| mask.is_set(*cpu)).collect()
        };
        Ok(Invitation {
            cgroups: self.cgroups.iter().map(path).collect::<io::Result<_>>()?,
            affinity: self.affinity.map(cpus),
            idle_policy: self.idle_policy,
            best_effort: self.best_effort,
            brand: self.brand,
        })
    }

    /// Forks a process whose parent is the caller's parent. Returns its id, and `None` in the process.
    ///
    /// It is born in its v2 cgroup, which unlike a move holds up no other fork. It may be born
    /// frozen, so the caller should hold no file that others wait for. [`Joiner::move_in`] does the
    /// rest: v1 hierarchies, and v2 where `clone3` is missing or filtered out.
    ///
    /// # Safety
    ///
    /// The caller must have only one thread.
    pub unsafe fn fork_sibling(&mut self) -> io::Result<Option<process::Pid>> {
        let born_inside = self.unified.as_ref().map(|folder| {
            // The kernel's `clone_args`, which begins with the flags and ends with the cgroup.
            let mut arguments = [0u64; 11];
            arguments[0] = libc::CLONE_PARENT as u64 | CLONE_INTO_CGROUP;
            arguments[10] = folder.as_raw_fd() as u64;
            // SAFETY: it shares no memory, so this is a `fork`, and no other thread holds a lock.
            unsafe { libc::syscall(libc::SYS_clone3, &arguments, size_of_val(&arguments)) }
        });
        let id = match born_inside.filter(|id| *id >= 0) {
            Some(id) => {
                self.cgroups.pop();
                id
            }
            // SAFETY: as above.
            None => unsafe { libc::syscall(libc::SYS_clone, libc::CLONE_PARENT, 0, 0, 0, 0) },
        };
        if id < 0 { Err(io::Error::last_os_error()) } else { Ok(process::Pid::from_raw(id as i32)) }
    }

    /// Moves another process into the cgroups, where [`Joiner::join`] would have it move itself.
    ///
    /// The kernel holds one lock for all cgroups while it moves a process. A best-effort process that
    /// moves itself holds that lock at idle priority, so on a busy host every other user of cgroups
    /// waits for seconds. The moved process must then call [`Joiner::settle`].
    pub fn move_in(&self, process: process::Pid) -> io::Result<()> {
        let id = process.as_raw_nonzero().to_string();
        self.cgroups.iter().try_for_each(|mut procs| procs.write_all(id.as_bytes()))
    }

    /// Starts a new session, joins the group and takes on its class's priorities.
    ///
    /// This is async-signal-safe: call it in `pre_exec`, before dropping privileges.
    pub fn join(&self) -> io::Result<()> {
        for procs in &self.cgroups {
            rustix::io::write(procs, b"0")?;
        }
        self.settle()
    }

    /// Starts a new session and takes on the class's priorities, in a process that is in its cgroups.
    pub fn settle(&self) -> io::Result<()> {
        process::setsid()?;
        let is_branded = self.brand.is_some_and(|(brand, task)| brand.put_on(None, task).is_ok());
        if let Some(record) = &self.session_record {
            let written = write_session(record, id_on_host()?);
            // The brand is enough to find it by, so a replica can restart on a full disk.
            if !is_branded {
                written?;
            }
        }
        if let Some(mask) = &self.affinity {
            thread::sched_setaffinity(None, mask)?;
        }
        if self.best_effort {
            write_own(c"/proc/self/oom_score_adj", b"1000")?;
        }
        if self.idle_policy {
            take_idle_policy()?;
        }
        Ok(())
    }
}

/// Records the session that `leader` has begun by now.
pub(crate) fn write_session(record: &File, leader: u32) -> io::Result<()> {
    let now = time::clock_gettime(time::ClockId::Boottime);
    let mut bytes = [0; 12];
    bytes[..4].copy_from_slice(&leader.to_le_bytes());
    bytes[4..].copy_from_slice(&now.tv_sec.to_le_bytes());
    Ok(rustix::io::pwrite(record, &bytes, 0).map(drop)?)
}

/// This process's id as `/proc` has it. A container's runtime knows itself as process 1.
fn id_on_host() -> io::Result<u32> {
    let mut link = [0; 16];
    let length = rustix::fs::readlinkat_raw(rustix::fs::CWD, c"/proc/self", &mut link[..])?;
    let id = str::from_utf8(&link[..length]).ok().and_then(|id| id.parse().ok());
    Ok(id.ok_or(io::ErrorKind::InvalidData)?)
}

fn write_own(path: &std::ffi::CStr, value: &[u8]) -> rustix::io::Result<usize> {
    let file = rustix::fs::open(path, OFlags::WRONLY | OFlags::CLOEXEC, Mode::empty())?;
    rustix::io::write(file.as_fd(), value)
}

fn take_idle_policy() -> io::Result<()> {
    // A new session gets its own autogroup, which would take half of a contended core whatever the
    // policy inside it. The kernel lets ordinary users renice one autogroup every 100 ms, machine-wide.
    for _ in 0..20 {
        if write_own(c"/proc/self/autogroup", b"19") != Err(rustix::io::Errno::AGAIN) {
            break;
        }
        let _interrupted = thread::nanosleep(&time::Timespec { tv_sec: 0, tv_nsec: 50_000_000 });
    }
    // SAFETY: `sched_param` is plain data, for which zeroes are valid, and it outlives the call.
    let result = unsafe { libc::sched_setscheduler(0, libc::SCHED_IDLE, &std::mem::zeroed()) };
    if result == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
}
