//! Where in the cgroup trees a host's groups go.

use std::path::Path;

use serde::{Deserialize, Serialize};

use crate::{backend::Node, cgroup, error::read};

/// These start the lines of a [`Home`] that are not the kernel's.
const BATCH_LINE: &str = ":batch:";
const COMMITTED_LINE: &str = ":committed:";
/// Whether a v1 hierarchy had a named cgroup. Every process of a host must go by the same answer.
const PRESENT_LINE: &str = ":present:";
const ABSENT_LINE: &str = ":absent:";

/// The cgroups that a process was started in, as `/proc/self/cgroup` lists them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Home(pub(crate) String);

impl Home {
    /// This process's. Keep it for as long as the host has tasks.
    pub fn own() -> Self {
        Self(read("/proc/self/cgroup").unwrap_or_default())
    }

    /// Puts best-effort work beneath another cgroup, such as `/tailbound-batch.service`.
    pub fn with_batch(self, cgroup: Option<&Path>) -> Self {
        self.with(BATCH_LINE, cgroup)
    }

    /// Puts all other work beneath another cgroup, and so leaves the process's own without children.
    pub fn with_committed(self, cgroup: Option<&Path>) -> Self {
        self.with(COMMITTED_LINE, cgroup)
    }

    /// Whether the host with this key has anything here. Unlike opening, this changes no cgroup.
    pub fn is_in_use(&self, key: &str) -> bool {
        let is_set_up = |base: &cgroup::Base| base.path(Node::COMMITTED, key).exists();
        cgroup::bases_at(self, key).iter().any(is_set_up) || self.has_tasks(key)
    }

    /// Also true if they cannot be listed.
    pub(crate) fn has_tasks(&self, key: &str) -> bool {
        cgroup::bases_at(self, key).iter().any(|base| {
            [Node::COMMITTED, Node::BATCH]
                .iter()
                .any(|it| !it.tasks(base.above(*it), key).is_ok_and(|all| all.is_empty()))
        })
    }

    /// The cgroup that the operator has named for this class.
    pub(crate) fn named(&self, class: Node) -> Option<&Path> {
        let start = if class == Node::BATCH { BATCH_LINE } else { COMMITTED_LINE };
        self.0.lines().find_map(|line| line.strip_prefix(start)).map(Path::new)
    }

    pub(crate) fn names_a_cgroup(&self) -> bool {
        self.named(Node::BATCH).or(self.named(Node::COMMITTED)).is_some()
    }

    /// Whether this folder of a v1 hierarchy was there when its cgroup was named.
    pub(crate) fn had(&self, dir: &Path) -> bool {
        let says =
            |start| self.0.lines().any(|it| it.strip_prefix(start).map(Path::new) == Some(dir));
        // An earlier release noted neither.
        says(PRESENT_LINE) || (!says(ABSENT_LINE) && dir.exists())
    }

    fn with(self, start: &str, cgroup: Option<&Path>) -> Self {
        let Some(cgroup) = cgroup else { return self };
        let mut dirs = cgroup::in_v1(&crate::mount_table::read().unwrap_or_default(), cgroup);
        dirs.sort();
        let notes = dirs.iter().map(|dir| {
            format!("{}{}\n", if dir.exists() { PRESENT_LINE } else { ABSENT_LINE }, dir.display())
        });
        Self(format!("{}{start}{}\n{}", self.0, cgroup.display(), String::from_iter(notes)))
    }
}
