//! Reads a host's cgroups as the kernel has them, so that every policy and every build is measured alike.

use std::{
    collections::BTreeMap,
    fs,
    path::{Path, PathBuf},
};

use tailbound_isolation::CpuSet;

/// Each limit's file in either version of cgroups, and how it starts when there is no limit.
const LIMITS: [(&str, &str); 6] = [
    ("cpu.cfs_quota_us", "-1"),
    ("cpu.max", "max"),
    ("freezer.state", "THAWED"),
    ("cgroup.freeze", "0"),
    ("blkio.throttle.write_bps_device", ""),
    ("io.max", ""),
];

/// This process's cgroup in each hierarchy. The host's groups are made beneath them.
pub(super) struct Groups(Vec<PathBuf>);

/// The groups at one moment. CPU time is in seconds.
#[derive(Default)]
pub(super) struct Reading {
    pub services: f64,
    pub batch: f64,
    pub tasks: BTreeMap<PathBuf, Task>,
}

/// A batch task that has a process.
pub(super) struct Task {
    pub cpu: f64,
    pub pid: u32,
    /// Whether it is frozen or capped, with its job or with all batch work.
    pub is_limited: bool,
}

impl Groups {
    /// Call it before the host has groups, since making them may move this process.
    pub fn own() -> Self {
        let lines = fs::read_to_string("/proc/self/cgroup").unwrap_or_default();
        let folder = |line: &str| {
            let (names, path) = line.split_once(':')?.1.split_once(":/")?;
            let mount = Path::new("/sys/fs/cgroup").join(names);
            let unified = Some(mount.join("unified")).filter(|it| it.exists());
            Some(unified.unwrap_or(mount).join(path))
        };
        Self(lines.lines().filter_map(folder).collect())
    }

    pub fn read(&self, key: &str, cpus: &CpuSet) -> Reading {
        let [services, batch] =
            ["committed", "batch"].map(|class| PathBuf::from(format!("tailbound-{key}-{class}")));
        let counts = |base: &&PathBuf| cpu(&base.join(&batch)).is_some();
        let Some(base) = self.0.iter().find(counts) else { return Reading::default() };
        let (all_limited, mut tasks) = (self.is_limited(&batch, cpus), BTreeMap::new());
        for job in children(base, &batch) {
            let is_limited = all_limited || self.is_limited(&job, cpus);
            tasks.extend(children(base, &job).filter_map(|task| {
                let folder = base.join(&task);
                let pid = text(&folder, "cgroup.procs")?.lines().next()?.parse().ok()?;
                Some((task, Task { cpu: cpu(&folder)?, pid, is_limited }))
            }));
        }
        let [services, batch] = [services, batch].map(|it| cpu(&base.join(it)).unwrap_or_default());
        Reading { services, batch, tasks }
    }

    fn is_limited(&self, group: &Path, cpus: &CpuSet) -> bool {
        let read = |file| self.0.iter().find_map(|base| text(&base.join(group), file));
        let is_set = |(file, free)| {
            read(file).is_some_and(|it| it.split_whitespace().next().unwrap_or_default() != free)
        };
        let allowed = read("cpuset.cpus").and_then(|it| it.trim().parse::<CpuSet>().ok());
        LIMITS.into_iter().any(is_set)
            || allowed.is_some_and(|it| (1..cpus.count()).contains(&it.count()))
    }
}

fn text(folder: &Path, file: &str) -> Option<String> {
    fs::read_to_string(folder.join(file)).ok()
}

fn cpu(folder: &Path) -> Option<f64> {
    let v1 = || Some(text(folder, "cpuacct.usage")?.trim().parse::<f64>().ok()? / 1e9);
    v1().or_else(|| {
        let stat = text(folder, "cpu.stat")?;
        Some(stat.lines().next()?.strip_prefix("usage_usec ")?.parse::<f64>().ok()? / 1e6)
    })
}

fn children<'a>(base: &Path, group: &'a Path) -> impl Iterator<Item = PathBuf> + use<'a> {
    let entries = fs::read_dir(base.join(group)).into_iter().flatten().flatten();
    let folders = entries.filter(|it| it.file_type().is_ok_and(|kind| kind.is_dir()));
    folders.map(|it| group.join(it.file_name()))
}

#[test]
fn a_limit_on_a_job_or_on_all_batch_work_marks_its_tasks() {
    let root = tempfile::tempdir().unwrap();
    let write = |path: &str, text: &str| {
        let file = root.path().join("tailbound-k-batch").join(path);
        fs::create_dir_all(file.parent().unwrap()).and_then(|()| fs::write(file, text)).unwrap();
    };
    write("cpu.stat", "usage_usec 2500000\nuser_usec 1\n");
    let jobs = [("cpu.max", "max 100\n"), ("cpu.max", "5 100\n"), ("io.max", "8:0 wbps=2\n")];
    for (job, (file, text)) in jobs.into_iter().chain([("cpuset.cpus", "1\n")]).enumerate() {
        write(&format!("job-{job}/{file}"), text);
        write(&format!("job-{job}/task-1/cpuacct.usage"), "500000000\n");
        write(&format!("job-{job}/task-1/cgroup.procs"), "7\n8\n");
    }
    let read = || Groups(vec![root.path().into()]).read("k", &"0-1".parse().unwrap());
    let limited = || Vec::from_iter(read().tasks.values().map(|task| task.is_limited));
    assert_eq!((read().batch, limited()), (2.5, vec![false, true, true, true]));
    write("cgroup.freeze", "1\n");
    assert_eq!(limited(), [true; 4]);
}
