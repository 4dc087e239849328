//! The room that the history leaves on its disk for the Raft log.

use std::{io, path::Path};

/// The history leaves at least this much of the disk to the log, or a twentieth of a small disk.
const SHARE_BYTES: u64 = 1 << 30;

/// Gives the bytes that are free on a folder's disk, and that disk's size.
pub type Gauge = fn(&Path) -> io::Result<(u64, u64)>;

pub(crate) fn ask_kernel(folder: &Path) -> io::Result<(u64, u64)> {
    let disk = rustix::fs::statvfs(folder)?;
    Ok((disk.f_bavail * disk.f_frsize, disk.f_blocks * disk.f_frsize))
}

/// A disk at one moment. Other programs write to it too.
pub(crate) struct Room {
    free: u64,
    share: u64,
    log_needs: u64,
}

impl Room {
    pub fn of((free, size): (u64, u64), log_needs: u64) -> Self {
        Self { free, share: SHARE_BYTES.min(size / 20), log_needs }
    }

    /// The most that a history which takes `bytes` now should take. It stops short of what it may, so that it is
    /// still written while other files grow.
    pub fn limit(&self, bytes: u64) -> u64 {
        let most = (self.free + bytes).saturating_sub(self.share.max(self.log_needs));
        most - (2 * self.share).min(most / 2)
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

#[test]
fn the_limit_follows_the_room_and_not_the_size_that_the_history_happens_to_have() {
    let limit = |free: u64, bytes: u64| {
        Room { free: free << 20, share: 50 << 20, log_needs: 0 }.limit(bytes << 20) >> 20
    };
    assert_eq!([limit(140, 0), limit(100, 40), limit(40, 100)], [45; 3]);
    assert_eq!([limit(500, 0), limit(30, 10)], [350, 0]);
}
