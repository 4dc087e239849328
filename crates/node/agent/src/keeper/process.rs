//! A handle on a process that cannot be fooled by a reused process id.

use std::{
    fs, io,
    os::{
        fd::{AsFd, AsRawFd, OwnedFd},
        unix::process::ExitStatusExt,
    },
    process::ExitStatus,
    time::Duration,
};

use rustix::{
    event::{PollFd, PollFlags},
    process::{Pid, PidfdFlags, Signal, WaitId, WaitIdOptions},
};
use serde::{Deserialize, Serialize};
use tailbound_lifecycle::Exit;
use tokio::io::unix::AsyncFd;

/// An init that has not reaped an orphan after this many polls is taken never to.
pub const REAP_POLLS: u32 = 100;
pub const REAP_POLL: Duration = Duration::from_millis(30);

/// Names one process for all time.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Identity {
    pub pid: u32,
    boot: String,
    /// Clock ticks from the boot to its start.
    start: u64,
}

impl Identity {
    pub fn of(pid: Pid) -> io::Result<Self> {
        let pid = pid.as_raw_pid() as u32;
        let boot = fs::read_to_string("/proc/sys/kernel/random/boot_id")?;
        let start = Stat::of(pid)?.number(22).ok_or(io::ErrorKind::InvalidData)?;
        Ok(Self { pid, boot, start })
    }

    /// The process, if it still exists. A lack of descriptors or memory says nothing of that.
    pub fn try_open(&self) -> io::Result<Option<OwnedFd>> {
        /// The last three come if its id has gone to a thread, or to a hidden process of another user.
        const GONE: [i32; 5] = [libc::ESRCH, libc::ENOENT, libc::EINVAL, libc::EPERM, libc::EACCES];
        let Some(pid) = Pid::from_raw(self.pid as i32) else { return Ok(None) };
        let handle = rustix::process::pidfd_open(pid, PidfdFlags::empty()).map_err(io::Error::from);
        match handle.and_then(|handle| Ok((Self::of(pid)? == *self).then_some(handle))) {
            Err(error) if error.raw_os_error().is_some_and(|it| GONE.contains(&it)) => Ok(None),
            found => found,
        }
    }

    /// The process, if it is known to exist.
    pub fn open(&self) -> Option<OwnedFd> {
        self.try_open().ok()?
    }

    /// Whether it is known to have ended, reaped or not, or to have begun to.
    pub fn has_ended(&self) -> bool {
        let Ok(found) = self.try_open() else { return false };
        found.is_none_or(|handle| {
            let mut asked = [PollFd::new(&handle, PollFlags::IN)];
            rustix::event::poll(&mut asked, Some(&Default::default())) == Ok(1)
                || Stat::of(self.pid).is_ok_and(|stat| stat.is_exiting())
        })
    }

    /// Whether its first thread has ended, or has begun to.
    pub fn is_going(&self) -> bool {
        Stat::of(self.pid).is_ok_and(|stat| stat.is_flagged_as_exiting())
    }

    pub fn is_own_child(&self) -> bool {
        let parent = Stat::of(self.pid).ok().and_then(|stat| stat.number(4));
        parent == Some(std::process::id().into()) && self.open().is_some()
    }

    pub fn kill(&self) {
        if let Some(handle) = self.open() {
            let _ = rustix::process::pidfd_send_signal(handle, Signal::KILL);
        }
    }

    /// Also kills the process group that it leads.
    pub fn kill_with_group(&self) {
        if let (Some(_), Some(pid)) = (self.open(), Pid::from_raw(self.pid as i32)) {
            let _ = rustix::process::kill_process_group(pid, Signal::KILL);
        }
        self.kill();
    }
}

/// `/proc/PID/stat` from the end of the name in field 2, which may hold anything.
struct Stat(String);

impl Stat {
    fn of(pid: u32) -> io::Result<Self> {
        let stat = fs::read(format!("/proc/{pid}/stat"))?;
        Ok(Self(String::from_utf8_lossy(&stat).rsplit(')').next().unwrap_or_default().into()))
    }

    fn number(&self, field: usize) -> Option<u64> {
        self.0.split_whitespace().nth(field - 3)?.parse().ok()
    }

    /// A first thread that has ended leaves a zombie, and its process may well go on.
    fn is_exiting(&self) -> bool {
        self.is_flagged_as_exiting() && !self.0.starts_with(" Z")
    }

    fn is_flagged_as_exiting(&self) -> bool {
        self.number(9).is_some_and(|flags| flags & libc::PF_EXITING as u64 != 0)
    }
}

/// The bytes that a process and the children it has awaited wrote to anything.
pub fn written_by(pid: u32) -> Option<u64> {
    let counts = fs::read_to_string(format!("/proc/{pid}/io")).ok()?;
    counts.lines().find_map(|line| line.strip_prefix("wchar: "))?.parse().ok()
}

/// A process that has ended. If it is our child, it stays in `/proc` until this is dropped, and
/// passes to the reaper with its exit code should we die first.
pub struct Zombie(AsyncFd<OwnedFd>);

impl Drop for Zombie {
    fn drop(&mut self) {
        let options = WaitIdOptions::EXITED | WaitIdOptions::NOHANG;
        let _not_ours = rustix::process::waitid(WaitId::PidFd(self.0.as_fd()), options);
    }
}

/// Waits for the process to end, and tells how it did if that can be known. `last_look` is called
/// while it is still in `/proc`.
pub async fn wait(handle: OwnedFd, last_look: impl FnOnce()) -> io::Result<(Exit, Zombie)> {
    // SAFETY: an `OwnedFd` stays open and the same for as long as it is owned.
    let handle = unsafe { AsyncFd::register(handle) }?;
    handle.readable().await?.retain_ready();
    last_look();
    let options = WaitIdOptions::EXITED | WaitIdOptions::NOHANG | WaitIdOptions::NOWAIT;
    let (code, signal) = match rustix::process::waitid(WaitId::PidFd(handle.as_fd()), options) {
        Ok(Some(status)) => (status.exit_status(), status.terminating_signal()),
        _ => match orphan_status(handle.get_ref()).await {
            Some(status) => (status.code(), status.signal()),
            None => (None, None),
        },
    };
    Ok((code.map(Exit::Code).or(signal.map(Exit::Signal)).unwrap_or(Exit::Unseen), Zombie(handle)))
}

/// The status of an earlier keeper's child. Linux 6.15 and later tell it once it has been reaped.
async fn orphan_status(handle: &OwnedFd) -> Option<ExitStatus> {
    let wanted = u64::from(libc::PIDFD_INFO_EXIT);
    for _ in 0..REAP_POLLS {
        // SAFETY: `pidfd_info` is plain data, and the request's number encodes its size.
        let (result, info) = unsafe {
            let mut info: libc::pidfd_info = std::mem::zeroed();
            info.mask = wanted;
            (libc::ioctl(handle.as_raw_fd(), libc::PIDFD_GET_INFO, &mut info), info)
        };
        if result == 0 && info.mask & wanted != 0 {
            return Some(ExitStatus::from_raw(info.exit_code));
        }
        if result != 0 && io::Error::last_os_error().raw_os_error() != Some(libc::ESRCH) {
            return None;
        }
        tokio::time::sleep(REAP_POLL).await;
    }
    None
}
