//! Samples hosts' tasks from `/proc` and the cgroup files, asking the product nothing.

use std::{
    collections::BTreeMap,
    fs,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    sync::mpsc::{self, RecvTimeoutError},
    thread::{self, JoinHandle},
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};

use crate::history::{Entry, Journal, LAST_OF_ITS_CLASS, Process};

const INTERVAL: Duration = Duration::from_millis(100);
/// A scan that a kernel lock held up shows no one moment. It could miss both a replica and its
/// successor, which overlap for 2 s.
const LONGEST_SCAN: Duration = Duration::from_secs(2);
/// A root agent runs each job as this user plus the job's id.
const FIRST_TASK_UID: u32 = 1_879_048_192;
const CGROUPS: &str = "/sys/fs/cgroup";
const SCHED_IDLE: &str = "5";

/// Each cgroup file that can hold a task back, and how it starts when it does not.
const UNRESTRAINED: [(&str, Option<&str>); 8] = [
    ("cpu.cfs_quota_us", Some("-1")),
    ("cpu.max", Some("max")),
    ("cpu.idle", Some("0")),
    ("cgroup.freeze", Some("0")),
    ("freezer.state", Some("THAWED")),
    ("blkio.throttle.read_bps_device", None),
    ("blkio.throttle.write_bps_device", None),
    ("io.max", None),
];

/// Samples until it is dropped.
pub struct Witness {
    stop: mpsc::Sender<()>,
    thread: Option<JoinHandle<()>>,
}

impl Witness {
    /// Watches the tasks of each host, which is given with the file of its network namespace.
    pub fn start<'a>(
        hosts: impl IntoIterator<Item = (&'a String, impl AsRef<Path>)>,
        journal: Journal,
    ) -> Result<Self> {
        ensure!(rustix::process::geteuid().is_root(), "only root can look into tasks");
        let by_network = hosts.into_iter().map(|(host, namespace)| {
            let network = fs::metadata(namespace).context("finding the host's network")?;
            Ok((network.ino(), host.clone()))
        });
        let hosts: BTreeMap<u64, String> = by_network.collect::<Result<_>>()?;
        let (stop, stopped) = mpsc::channel();
        let thread = thread::spawn(move || {
            while stopped.recv_timeout(INTERVAL) == Err(RecvTimeoutError::Timeout) {
                sample(&hosts, &journal);
            }
        });
        Ok(Self { stop, thread: Some(thread) })
    }
}

impl Drop for Witness {
    fn drop(&mut self) {
        // Either fails only if the thread has panicked, which the missing samples will show.
        let _ = self.stop.send(());
        let _ = self.thread.take().map(JoinHandle::join);
    }
}

/// All processes are listed before any is examined. Otherwise one sample could hold a task, and the
/// successor that started after its end.
fn sample(hosts: &BTreeMap<u64, String>, journal: &Journal) {
    let began = Instant::now();
    let entries = Vec::from_iter(fs::read_dir("/proc").into_iter().flatten().flatten());
    let is_task =
        |entry: &&fs::DirEntry| entry.metadata().is_ok_and(|it| it.uid() >= FIRST_TASK_UID);
    let tasks = Vec::from_iter(entries.iter().filter(is_task).filter_map(|entry| {
        Some((fs::metadata(entry.path().join("ns/net")).ok()?.ino(), entry.path()))
    }));
    for (network, host) in hosts {
        let mut groups = Groups::default();
        let ours = tasks.iter().filter(|(its, _)| its == network);
        let tasks = ours.filter_map(|(_, folder)| examine(folder, &mut groups)).collect();
        if began.elapsed() < LONGEST_SCAN {
            journal.log(Entry::Sample { host: host.clone(), tasks });
        }
    }
}

/// `None` if the process is no task, or has just ended.
fn examine(folder: &Path, groups: &mut Groups) -> Option<Process> {
    let environment = fs::read_to_string(folder.join("environ")).ok()?;
    let variables: BTreeMap<_, _> =
        environment.split('\0').filter_map(|pair| pair.split_once('=')).collect();
    let stat = fs::read_to_string(folder.join("stat")).ok()?;
    let fields: Vec<&str> = stat.rsplit_once(") ")?.1.split(' ').collect();
    // The numbers are those of proc_pid_stat(5).
    let field = |number: usize| fields.get(number - 3).copied();
    let ticks = field(14)?.parse::<f64>().ok()? + field(15)?.parse::<f64>().ok()?;
    let restraint = match (field(3)?, field(41)?) {
        ("T", _) => Some("SIGSTOP".to_owned()),
        (_, SCHED_IDLE) => Some("SCHED_IDLE".to_owned()),
        _ => groups.restraint(&fs::read_to_string(folder.join("cgroup")).ok()?),
    };
    let io = fs::read_to_string(folder.join("io")).ok()?;
    Some(Process {
        job: (*variables.get("TAILBOUND_JOB")?).to_owned(),
        task: variables.get("TAILBOUND_TASK_ID")?.parse().ok()?,
        pid: stat.split_once(' ')?.0.parse().ok()?,
        used: ticks / rustix::param::clock_ticks_per_second() as f64,
        written: io.lines().find_map(|line| line.strip_prefix("wchar: "))?.parse().ok()?,
        restraint,
    })
}

/// What holds back each cgroup that this sample has read. Tasks share most of their ancestors.
#[derive(Default)]
struct Groups(BTreeMap<PathBuf, Vec<String>>);

impl Groups {
    /// Looks at the task's groups and their parents, as far up as the product made them.
    fn restraint(&mut self, memberships: &str) -> Option<String> {
        let groups: Vec<PathBuf> = memberships.lines().filter_map(group_folder).collect();
        let made = groups.iter().flat_map(|group| group.ancestors()).filter(|group| {
            group.iter().any(|part| part.to_string_lossy().starts_with("tailbound-"))
        });
        let restraints = made.flat_map(|group| {
            self.0.entry(group.to_owned()).or_insert_with(|| restraints(group)).clone()
        });
        // That one may be excused, so it must hide no other.
        restraints.min_by_key(|restraint| restraint == LAST_OF_ITS_CLASS)
    }
}

fn restraints(group: &Path) -> Vec<String> {
    let restraints = UNRESTRAINED.into_iter().filter_map(|(name, free)| {
        let setting = fs::read_to_string(group.join(name)).ok()?;
        let is_task = group.file_name()?.to_str()?.starts_with("task-");
        (setting.split_whitespace().next() != free).then(|| match name {
            "cpu.idle" if is_task => LAST_OF_ITS_CLASS.to_owned(),
            _ => format!("{name}={}", setting.trim()),
        })
    });
    restraints.collect()
}

fn group_folder(membership: &str) -> Option<PathBuf> {
    let (controllers, path) = membership.split_once(':')?.1.split_once(":/")?;
    let unified = Path::new(CGROUPS).join("unified");
    let is_hybrid = controllers.is_empty() && unified.exists();
    Some(if is_hybrid { unified } else { Path::new(CGROUPS).join(controllers) }.join(path))
}
