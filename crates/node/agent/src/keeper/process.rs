//! A handle on a process that cannot be fooled by a reused process id.

use std::{
    fs, io,
    os::fd::{AsFd, OwnedFd},
};

use rustix::process::{Pid, PidfdFlags, Signal, WaitId, WaitIdOptions};
use serde::{Deserialize, Serialize};
use tokio::io::unix::AsyncFd;

use crate::lifecycle::Exit;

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
        let stat = String::from_utf8_lossy(&fs::read(format!("/proc/{pid}/stat"))?).into_owned();
        // Field 22, counted from the end of the name in field 2, which may hold anything.
        let start = stat.rsplit(')').next().and_then(|rest| rest.split_whitespace().nth(19));
        let start = start.and_then(|start| start.parse().ok()).ok_or(io::ErrorKind::InvalidData)?;
        Ok(Self { pid, boot, start })
    }

    /// The process, if it still exists.
    pub fn open(&self) -> Option<OwnedFd> {
        let pid = Pid::from_raw(self.pid as i32)?;
        let handle = rustix::process::pidfd_open(pid, PidfdFlags::empty()).ok()?;
        (Self::of(pid).ok()? == *self).then_some(handle)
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

/// Waits for the process to end. Only its parent learns how.
pub async fn wait(handle: OwnedFd) -> io::Result<Exit> {
    // SAFETY: an `OwnedFd` stays open and the same for as long as it is owned.
    let handle = unsafe { AsyncFd::register(handle) }?;
    handle.readable().await?.retain_ready();
    let options = WaitIdOptions::EXITED | WaitIdOptions::NOHANG;
    let status = rustix::process::waitid(WaitId::PidFd(handle.as_fd()), options).ok().flatten();
    let code = status.and_then(|status| status.exit_status()).map(Exit::Code);
    let signal = status.and_then(|status| status.terminating_signal()).map(Exit::Signal);
    Ok(code.or(signal).unwrap_or(Exit::Unseen))
}
