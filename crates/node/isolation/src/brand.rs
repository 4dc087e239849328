//! Tells whose task a process belongs to, where no cgroup holds it.
//!
//! A daemon has a new session and a new parent, and may have written its title over its environment.
//! But it keeps its resource limits. Linux has ignored the limit on file locks since 2.4.25, so the hard
//! limit names the host, and the soft limit names the task.

use std::{fs, io};

use rustix::process::{Pid, Resource, Rlimit};
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};
use tailbound_model::TaskId;

/// What every process of one host's tasks inherits, on a host without cgroups.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Brand(u64);

impl Brand {
    /// That of the host with this key. It is above every task id.
    pub fn named(key: &str) -> Self {
        let digest = Sha256::digest(key);
        Self(digest[..7].iter().fold(1, |number, byte| number << 8 | u64::from(*byte)))
    }

    /// Puts it on a process, or on the caller. This fails under a lower hard limit on locks.
    pub fn put_on(self, process: Option<Pid>, task: TaskId) -> io::Result<()> {
        let limit = Rlimit { current: Some(task.0), maximum: Some(self.0) };
        Ok(rustix::process::prlimit(process, Resource::Locks, limit).map(drop)?)
    }

    pub(crate) fn can_be_put_on(self) -> bool {
        rustix::process::getrlimit(Resource::Locks).maximum.is_none_or(|most| most >= self.0)
    }

    /// The task of a process that has this brand. Another user's process that we may not kill has none.
    pub fn task_of(self, pid: u32) -> Option<TaskId> {
        let mut limit = libc::rlimit64 { rlim_cur: 0, rlim_max: 0 };
        // SAFETY: with a null pointer for the new limit, it only fills in the old one.
        if unsafe { libc::prlimit64(pid as i32, libc::RLIMIT_LOCKS, std::ptr::null(), &mut limit) }
            != 0
        {
            // That call is refused for a process of another user or group.
            rustix::process::test_kill_process(Pid::from_raw(pid as i32)?).ok()?;
            let limits = fs::read_to_string(format!("/proc/{pid}/limits")).ok()?;
            let mut locks = limits.split_once("Max file locks")?.1.split_whitespace();
            (limit.rlim_cur, limit.rlim_max) =
                (locks.next()?.parse().ok()?, locks.next()?.parse().ok()?);
        }
        (limit.rlim_max == self.0).then_some(TaskId(limit.rlim_cur))
    }
}
