//! Tells a replica's own listener from another program's, which would pass its check and get its traffic.

use tailbound_isolation::{Sockets, TaskGroup, socket_inodes};
use tailbound_lifecycle::Reply;

use crate::ports::Answered;

/// How a replica's sockets are known.
pub enum Owner {
    /// No other job has this user, and no other replica has the port.
    User(u32),
    /// Its processes hold them.
    Group(TaskGroup),
}

impl Owner {
    /// What a good answer from `port` is worth.
    pub(super) fn vouch(&self, port: u16) -> Reply {
        match self.has_stranger(port) {
            Ok(false) => Reply::Passed,
            Ok(true) => Reply::Failed(format!(
                "{}; if it does so for the job, add `external = true` to `ready`",
                Answered(port)
            )),
            Err(error) => Reply::Unasked(format!("its host cannot tell who listens: {error}")),
        }
    }

    /// No listener at all means that a firewall rule leads to the replica.
    fn has_stranger(&self, port: u16) -> tailbound_isolation::Result<bool> {
        let listeners = Sockets::open()?.listeners(&[port])?;
        let is_own = match self {
            Self::User(user) => listeners.iter().any(|it| it.user == *user),
            Self::Group(group) => {
                let held = socket_inodes(&group.pids()?, usize::MAX);
                listeners.iter().any(|it| held.binary_search(&it.inode).is_ok())
            }
        };
        Ok(!is_own && !listeners.is_empty())
    }
}
