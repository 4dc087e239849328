//! Tells of writes to a control file, also of those that leave its value as it was.

use std::{os::fd::OwnedFd, path::Path};

use rustix::fs::inotify::{self, CreateFlags, WatchFlags};

use crate::{Error, Result};

#[derive(Debug)]
pub(super) struct Edits(OwnedFd);

impl Edits {
    pub fn new() -> Result<Self> {
        let made = inotify::init(CreateFlags::CLOEXEC | CreateFlags::NONBLOCK);
        made.map(Self).map_err(|cause| Error::new("start inotify", cause))
    }

    /// Call it again if the cgroup may have been made anew.
    pub fn follow(&self, file: &Path) -> Result<()> {
        let failed =
            |cause: rustix::io::Errno| Error::new(format!("watch {}", file.display()), cause);
        inotify::add_watch(&self.0, file, WatchFlags::MODIFY).map(drop).map_err(failed)
    }

    /// Whether there has been a write since the last call.
    pub fn take(&self) -> bool {
        let mut events = [0; 256];
        std::iter::from_fn(|| rustix::io::read(&self.0, &mut events).ok()).count() > 0
    }
}
