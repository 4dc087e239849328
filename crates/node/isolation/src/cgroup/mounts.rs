//! Finding the cgroup that this process was started in, for each controller.

use std::path::{Path, PathBuf};

use crate::{
    Home,
    backend::Node,
    mount_table::{Mount, mounts},
};

/// Where the processes of the starting cgroup are moved on v2, which allows no controllers beneath
/// a cgroup that holds processes itself.
pub(super) const LEAF: &str = "tailbound-processes";

/// What a host's groups go beneath in one hierarchy.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Base {
    /// The starting cgroup, unless the operator has named another.
    pub dir: PathBuf,
    /// What best-effort work goes beneath: `dir`, unless the operator has named another cgroup.
    pub batch: PathBuf,
    pub v2: bool,
    /// Whether `dir` is one cgroup of another program's, which stands for every node.
    pub is_whole: bool,
}

impl Base {
    pub fn above(&self, node: Node) -> &Path {
        let class = std::iter::successors(Some(node), |node| node.parent()).last();
        if class == Some(Node::BATCH) { &self.batch } else { &self.dir }
    }

    pub fn path(&self, node: Node, key: &str) -> PathBuf {
        if self.is_whole { self.dir.clone() } else { node.path(self.above(node), key) }
    }
}

/// Finds the starting cgroup of a v1 `controller`, or with `None`, of the v2 tree, from the text of
/// `/proc/self/mountinfo` and `/proc/self/cgroup`.
///
/// The cgroups that `home` names are used in the v2 tree, and in a v1 hierarchy that had them when
/// they were named. But a class stays where the host with this `key` has it, since tasks or a keeper
/// may be using it.
pub(super) fn find(
    mountinfo: &str,
    own: &str,
    (home, key): (&Home, &str),
    controller: Option<&str>,
) -> Option<Base> {
    let names = |list: &str| list.split(',').any(|name| name == controller.unwrap_or(""));
    let own = own.lines().find_map(|line| {
        let (list, path) = line.split_once(':')?.1.split_once(':')?;
        names(list).then(|| Path::new(path))
    })?;
    let own = if own.ends_with(LEAF) { own.parent()? } else { own };
    mounts(mountinfo).find_map(|Mount { kind, options, root, point, .. }| {
        let matches = match controller {
            Some(_) => kind == "cgroup" && names(options),
            None => kind == "cgroup2",
        };
        let below = own.strip_prefix(root).ok().filter(|_| matches)?;
        let v2 = controller.is_none();
        let choose = |class: Node, usual: PathBuf| {
            let named = home.named(class).and_then(|it| it.strip_prefix(root).ok());
            let named = named.map(|it| Path::new(point).join(it)).filter(|it| v2 || home.had(it));
            named.filter(|_| !class.path(&usual, key).exists()).unwrap_or(usual)
        };
        let dir = choose(Node::COMMITTED, Path::new(point).join(below));
        Some(Base { batch: choose(Node::BATCH, dir.clone()), dir, v2, is_whole: false })
    })
}

/// Where a cgroup is, or would be, in each v1 hierarchy.
pub(crate) fn in_v1(mountinfo: &str, cgroup: &Path) -> Vec<PathBuf> {
    let v1 = mounts(mountinfo).filter(|it| it.kind == "cgroup");
    v1.filter_map(|it| Some(Path::new(it.point).join(cgroup.strip_prefix(it.root).ok()?))).collect()
}

/// Where each tmpfs is mounted.
pub(super) fn of_tmpfs(mountinfo: &str) -> impl Iterator<Item = PathBuf> {
    mounts(mountinfo).filter(|it| it.kind == "tmpfs").map(|it| it.path())
}

/// Where each writable file system on a block device is mounted.
pub(crate) fn on_disks(mountinfo: &str) -> impl Iterator<Item = PathBuf> {
    let is_on_disk = |it: &Mount| it.source.starts_with("/dev/") && it.options.starts_with("rw");
    mounts(mountinfo).filter(is_on_disk).map(|it| it.path())
}

#[cfg(test)]
mod tests {
    use super::*;

    const MOUNTS: &str = "\
30 25 0:26 / /sys/fs/cgroup/unified rw shared:5 - cgroup2 cgroup2 rw,nsdelegate
31 25 0:27 / /sys/fs/cgroup/cpu,cpuacct rw - cgroup cgroup rw,cpu,cpuacct
32 25 0:28 /docker/a /sys/fs/cgroup/memory rw - cgroup cgroup rw,memory";
    const OWN: &str = "3:memory:/docker/a/b\n2:cpu,cpuacct:/\n0::/a.service/tailbound-processes";

    #[test]
    fn finds_shared_mounts_bind_mounts_and_the_parent_of_its_own_leaf() {
        let home = Home(OWN.into());
        let dir = |controller| find(MOUNTS, OWN, (&home, "k"), controller).map(|base| base.dir);
        assert_eq!(dir(Some("cpuacct")), Some("/sys/fs/cgroup/cpu,cpuacct".into()));
        assert_eq!(dir(Some("memory")), Some("/sys/fs/cgroup/memory/b".into()));
        assert_eq!(dir(None), Some("/sys/fs/cgroup/unified/a.service".into()));
        assert_eq!(dir(Some("cpuset")), None);
    }
}
