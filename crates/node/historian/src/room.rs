//! The room that the history leaves on its disk for the Raft log.

use std::{io, path::Path};

/// The history leaves at least this much of the disk to the log, or a twentieth of a small disk.
const SHARE_BYTES: u64 = 1 << 30;

/// A disk at one moment. Other programs write to it too.
pub(crate) struct Room {
    free: u64,
    share: u64,
    log_needs: u64,
}

impl Room {
    pub fn of(folder: &Path, log_needs: u64) -> io::Result<Self> {
        let disk = rustix::fs::statvfs(folder)?;
        let share = SHARE_BYTES.min(disk.f_blocks * disk.f_frsize / 20);
        Ok(Self { free: disk.f_bavail * disk.f_frsize, share, log_needs })
    }

    /// Whether the disk is so short that the history must stop growing, or it would soon stop being written.
    pub fn is_cramped(&self) -> bool {
        self.take(2 * self.share).is_err()
    }

    /// Fails unless `bytes` more can be stored.
    pub fn take(&self, bytes: u64) -> io::Result<()> {
        if self.free < self.share.max(self.log_needs) + bytes {
            let free = self.free >> 20;
            return Err(io::Error::other(format!(
                "its disk has only {free} MiB free, which is left to the log"
            )));
        }
        Ok(())
    }
}
