//! Finding the cgroup that this process was started in, for each controller.

use std::path::{Path, PathBuf};

/// Where the processes of the starting cgroup are moved on v2, which allows no controllers beneath
/// a cgroup that holds processes itself.
pub(super) const LEAF: &str = "tailbound-processes";

/// The starting cgroup in one hierarchy.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Base {
    pub dir: PathBuf,
    /// Levels below the root of the hierarchy.
    pub depth: usize,
    pub v2: bool,
}

/// Finds the starting cgroup of a v1 `controller`, or with `None`, of the v2 tree, from the text of
/// `/proc/self/mountinfo` and `/proc/self/cgroup`.
pub(super) fn find(mountinfo: &str, own: &str, controller: Option<&str>) -> Option<Base> {
    let names = |list: &str| list.split(',').any(|name| name == controller.unwrap_or(""));
    let own = own.lines().find_map(|line| {
        let (list, path) = line.split_once(':')?.1.split_once(':')?;
        names(list).then(|| Path::new(path))
    })?;
    let own = if own.ends_with(LEAF) { own.parent()? } else { own };
    mountinfo.lines().rev().find_map(|line| {
        let (mount, filesystem) = line.split_once(" - ")?;
        let [kind, _, options] = filesystem.split(' ').collect::<Vec<_>>()[..] else { return None };
        let matches = match controller {
            Some(_) => kind == "cgroup" && names(options),
            None => kind == "cgroup2",
        };
        let mut fields = mount.split(' ').skip(3);
        let (root, point) = (fields.next()?, fields.next()?);
        let below = own.strip_prefix(root).ok().filter(|_| matches)?;
        let depth = own.components().count() - 1;
        Some(Base { dir: Path::new(point).join(below), depth, v2: controller.is_none() })
    })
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
        let dir = |controller| find(MOUNTS, OWN, controller).map(|base| base.dir);
        assert_eq!(dir(Some("cpuacct")), Some("/sys/fs/cgroup/cpu,cpuacct".into()));
        assert_eq!(dir(Some("memory")), Some("/sys/fs/cgroup/memory/b".into()));
        assert_eq!(dir(None), Some("/sys/fs/cgroup/unified/a.service".into()));
        assert_eq!(dir(Some("cpuset")), None);
    }
}
