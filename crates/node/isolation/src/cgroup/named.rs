//! One cgroup that a user names, in whichever hierarchies have it.

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt,
    path::{Path, PathBuf},
};

use super::{Base, Cgroups, Controller, Undo, leaves_first, mounts};
use crate::{
    CpuSet, Error, Home, Joiner, Result,
    error::read,
    mount_table::{self, Mount},
};

/// A cgroup, with all beneath it.
#[derive(Debug)]
pub struct NamedCgroup {
    name: PathBuf,
    /// Its folders in the hierarchies that are read or written.
    pub(super) folders: BTreeSet<PathBuf>,
    pub(super) knobs: Cgroups,
}

impl NamedCgroup {
    /// Takes a folder beneath any mount of cgroups, or a name as `/proc/PID/cgroup` has it.
    pub fn find(path: &Path) -> Result<Self> {
        let table = mount_table::read().map_err(|cause| Error::new("list the mounts", cause))?;
        let all =
            Vec::from_iter(mount_table::mounts(&table).filter(|it| it.kind.starts_with("cgroup")));
        let real = path.canonicalize().ok();
        let beneath = |mount: &Mount| real.as_ref()?.strip_prefix(mount.path()).ok();
        let given = all.iter().filter_map(beneath).min_by_key(|it| it.as_os_str().len());
        let name = given.unwrap_or(path.strip_prefix("/").unwrap_or(path));
        let folder = |mount: &Mount| {
            let dir = mount.path().join(name).canonicalize().ok()?;
            (dir.starts_with(mount.path()) && dir.join("cgroup.procs").exists()).then_some(dir)
        };
        let Some(any) = all.iter().find_map(folder) else {
            let advice = "there is none. Give its folder beneath /sys/fs/cgroup, or its name in \
                          /proc/PID/cgroup";
            return Err(Error::other(format!("find the cgroup {}", path.display()), advice));
        };
        let mut found = Self::of(Path::new("/").join(name), |controller| {
            let has = |mount: &&Mount| match controller {
                Some(name) => mount.options.split(',').any(|it| it == name),
                None => mount.kind == "cgroup2",
            };
            all.iter().filter(has).find_map(folder)
        })?;
        found.folders.extend(given.and(real.clone()).or(found.folders.is_empty().then_some(any)));
        Ok(found)
    }

    /// Makes an empty one beneath this process's own, which `undo` removes with all that is in it.
    pub fn make(name: &str, undo: &Undo) -> Result<Self> {
        let table = mount_table::read().map_err(|cause| Error::new("list the mounts", cause))?;
        let home = Home::own();
        let folder = |it| Some(mounts::find(&table, &home.0, (&home, name), it)?.dir.join(name));
        let in_v1: &[_] = match folder(None) {
            Some(_) => &["cpu", "blkio"],
            None => &["cpu", "blkio", "cpuacct", "freezer"],
        };
        let hierarchies = in_v1.iter().copied().map(Some).chain([None]);
        hierarchies.filter_map(folder).try_for_each(|dir| undo.make(&dir))?;
        Self::of(name.into(), |it| folder(it).filter(|dir| dir.exists()))
    }

    /// `folder` gives it for a v1 controller, or with `None`, in the v2 tree.
    fn of<'a>(name: PathBuf, folder: impl Fn(Option<&'a str>) -> Option<PathBuf>) -> Result<Self> {
        let mut bases = BTreeMap::new();
        for (controller, sign) in [
            (Controller::Members, "cgroup.procs"),
            (Controller::Usage, "cpu.stat"),
            (Controller::Cpu, "cpu.weight"),
            (Controller::Disk, "io.max"),
        ] {
            let unified = folder(None).filter(|dir| dir.join(sign).exists());
            let both =
                [unified.zip(Some(true)), folder(Some(controller.v1_name())).zip(Some(false))];
            // On a hybrid machine, its processes may be in only one of the two.
            let chosen = both.into_iter().flatten().min_by_key(|(dir, _)| members(dir).is_empty());
            let base =
                |(dir, v2): (PathBuf, _)| Base { batch: dir.clone(), dir, v2, is_whole: true };
            bases.extend(chosen.map(|it| (controller, base(it))));
        }
        let folders = bases.values().map(|base| base.dir.clone()).collect();
        let knobs = Cgroups {
            key: String::new(),
            cpus: CpuSet::allowed()?,
            bases,
            has_idle: false,
            marked: Default::default(),
            usage: Default::default(),
            alarms: Default::default(),
        };
        Ok(Self { name, folders, knobs })
    }

    /// Its processes, in rising order.
    pub fn pids(&self) -> Vec<u32> {
        Vec::from_iter(BTreeSet::from_iter(self.folders.iter().flat_map(|dir| members(dir))))
    }

    /// Its folders.
    pub fn folders(&self) -> impl Iterator<Item = &Path> {
        self.folders.iter().map(PathBuf::as_path)
    }

    /// Fails unless it can be measured and frozen, which the floor needs.
    pub fn check_controls(&self) -> Result<()> {
        let needed = [Controller::Members, Controller::Usage];
        needed.iter().find(|it| !self.knobs.bases.contains_key(it)).map_or(Ok(()), |missing| {
            let cause = format!(
                "it is neither in the cgroup v2 tree nor in the {} hierarchy. Create it there too, \
                 with the same processes",
                missing.v1_name()
            );
            Err(Error::other(format!("control the cgroup {self}"), cause))
        })
    }

    /// Prepares for one process to join it, as best-effort work.
    pub fn joiner(&self) -> Result<Joiner> {
        let mut joiner = Joiner::new(true, None, true);
        let files = self.folders.iter().map(|dir| Joiner::open(&dir.join("cgroup.procs")));
        joiner.cgroups = files.collect::<Result<_>>()?;
        Ok(joiner)
    }
}

impl fmt::Display for NamedCgroup {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.name.display().fmt(f)
    }
}

/// The processes at and beneath a folder. One of another PID namespace is listed as 0, and left out.
pub(super) fn members(dir: &Path) -> Vec<u32> {
    let lists = leaves_first(dir).into_iter().filter_map(|dir| read(dir.join("cgroup.procs")).ok());
    let text = String::from_iter(lists);
    text.lines().filter_map(|pid| pid.parse().ok()).filter(|&pid| pid != 0).collect()
}
