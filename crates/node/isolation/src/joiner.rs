//! Entering a task's group between `fork` and `exec`.

use std::{
    fs::File,
    io::{self, Write},
    os::fd::AsFd,
    path::{Path, PathBuf},
};

use rustix::{
    fs::{Mode, OFlags},
    process, thread, time,
};

use crate::{CpuSet, Error, Result};

/// Puts the calling process into one task's group. Everything is opened beforehand, so
/// [`Joiner::join`] neither allocates nor locks.
#[derive(Debug)]
pub struct Joiner {
    /// The `cgroup.procs` file of each hierarchy.
    pub(crate) cgroups: Vec<File>,
    /// Without cgroups: where the session's id and start are recorded.
    pub(crate) session_record: Option<File>,
    /// Set where no cpuset cgroup does the job.
    pub(crate) affinity: Option<thread::CpuSet>,
    /// Set where no `cpu.idle` does the job.
    pub(crate) idle_policy: bool,
    pub(crate) best_effort: bool,
    /// The `cpu.idle` file of the host's best-effort class, if it has one.
    pub(crate) idle_switch: Option<PathBuf>,
}

impl Joiner {
    pub(crate) fn new(best_effort: bool, affinity: Option<&CpuSet>, idle_policy: bool) -> Self {
        Self {
            cgroups: Vec::new(),
            session_record: None,
            affinity: affinity.map(CpuSet::mask),
            idle_policy: best_effort && idle_policy,
            best_effort,
            idle_switch: None,
        }
    }

    pub(crate) fn open(path: &Path) -> Result<File> {
        let file = File::options().write(true).open(path);
        file.map_err(|cause| Error::new(format!("open {}", path.display()), cause))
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

    /// Lends the host's best-effort work normal priority, or takes it back.
    ///
    /// A move waits for every process that is in the middle of a fork, an `exec` or an exit, and
    /// every later fork on the machine waits for the move. If that process is starved at idle
    /// priority, nothing can start a thread for minutes. This switch takes no cgroup lock.
    pub fn lend_priority(&self, lent: bool) -> io::Result<()> {
        self.idle_switch
            .iter()
            .try_for_each(|file| std::fs::write(file, if lent { "0" } else { "1" }))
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
        let session = process::setsid()?;
        if let Some(record) = &self.session_record {
            let now = time::clock_gettime(time::ClockId::Boottime);
            let mut bytes = [0; 12];
            bytes[..4].copy_from_slice(&session.as_raw_nonzero().get().to_le_bytes());
            bytes[4..].copy_from_slice(&now.tv_sec.to_le_bytes());
            rustix::io::pwrite(record, &bytes, 0)?;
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
