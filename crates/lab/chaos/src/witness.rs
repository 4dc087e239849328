//! Samples hosts' tasks from `/proc` and the cgroup files, asking the product nothing.

use std::{
    collections::{BTreeMap, HashMap},
    fs::{self, File},
    os::unix::{
        ffi::OsStrExt,
        fs::{FileExt, MetadataExt},
    },
    path::{Path, PathBuf},
    sync::{
        LazyLock,
        mpsc::{self, RecvTimeoutError},
    },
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

/// Each cgroup file that can hold a task back: its controller of cgroup v1 (none for v2), its name,
/// and how it starts when it does not.
const UNRESTRAINED: [(&str, &str, Option<&str>); 9] = [
    ("cpu", "cpu.cfs_quota_us", Some("-1")),
    ("cpu", "cpu.idle", Some("0")),
    ("freezer", "freezer.state", Some("THAWED")),
    ("blkio", "blkio.throttle.read_bps_device", None),
    ("blkio", "blkio.throttle.write_bps_device", None),
    ("", "cpu.max", Some("max")),
    ("", "cpu.idle", Some("0")),
    ("", "cgroup.freeze", Some("0")),
    ("", "io.max", None),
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
        tailbound_transport::daemon::raise_file_limit()?;
        let by_network = hosts.into_iter().map(|(host, namespace)| {
            let network = fs::metadata(namespace).context("finding the host's network")?;
            Ok((network.ino(), host.clone()))
        });
        let hosts: BTreeMap<u64, String> = by_network.collect::<Result<_>>()?;
        let (stop, stopped) = mpsc::channel();
        let thread = thread::spawn(move || {
            let mut groups = Groups::default();
            while stopped.recv_timeout(INTERVAL) == Err(RecvTimeoutError::Timeout) {
                sample(&hosts, &mut groups, &journal);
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
fn sample(hosts: &BTreeMap<u64, String>, groups: &mut Groups, journal: &Journal) {
    let began = Instant::now();
    let entries = Vec::from_iter(fs::read_dir("/proc").into_iter().flatten().flatten());
    let is_task =
        |entry: &&fs::DirEntry| entry.metadata().is_ok_and(|it| it.uid() >= FIRST_TASK_UID);
    let tasks = Vec::from_iter(entries.iter().filter(is_task).filter_map(|entry| {
        Some((fs::metadata(entry.path().join("ns/net")).ok()?.ino(), entry.path()))
    }));
    for (network, host) in hosts {
        let ours = tasks.iter().filter(|(its, _)| its == network);
        let tasks = ours.filter_map(|(_, folder)| examine(folder, groups)).collect();
        if began.elapsed() < LONGEST_SCAN {
            journal.log(Entry::Sample { host: host.clone(), tasks });
        }
    }
    groups.end_sample();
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

/// The cgroups' settings. Their files stay open between samples, since finding a file costs far more than reading it.
#[derive(Default)]
struct Groups {
    files: HashMap<PathBuf, File>,
    /// What this sample has found in each file. Tasks share most of their ancestors.
    read: HashMap<PathBuf, Option<String>>,
}

impl Groups {
    /// Looks at the task's groups and their parents, as far up as the product made them.
    fn restraint(&mut self, memberships: &str) -> Option<String> {
        let mut restraints = Vec::new();
        for (controllers, folder) in memberships.lines().filter_map(group_folder) {
            let own = UNRESTRAINED.iter().filter(|it| controllers.split(',').any(|of| of == it.0));
            let made = folder.ancestors().take_while(|group| {
                group.iter().any(|part| part.as_bytes().starts_with(b"tailbound-"))
            });
            for group in made {
                let is_task = group.file_name()?.as_bytes().starts_with(b"task-");
                for &(_, name, free) in own.clone() {
                    let Some(setting) = self.setting(group.join(name)) else { continue };
                    if setting.split_whitespace().next() != free {
                        restraints.push(match name {
                            "cpu.idle" if is_task => LAST_OF_ITS_CLASS.to_owned(),
                            _ => format!("{name}={}", setting.trim()),
                        });
                    }
                }
            }
        }
        // That one may be excused, so it must hide no other.
        restraints.into_iter().min_by_key(|restraint| restraint == LAST_OF_ITS_CLASS)
    }

    fn setting(&mut self, path: PathBuf) -> Option<&str> {
        let setting = self.read.entry(path).or_insert_with_key(|path| {
            // The file of a group that was removed fails to read, even if a new group has its name.
            self.files.get(path).and_then(contents).or_else(|| {
                let file = File::open(path).ok()?;
                let setting = contents(&file);
                self.files.insert(path.clone(), file);
                setting
            })
        });
        setting.as_deref()
    }

    fn end_sample(&mut self) {
        self.files.retain(|path, _| self.read.contains_key(path));
        self.read.clear();
    }
}

fn contents(file: &File) -> Option<String> {
    let mut bytes = [0; 256];
    let length = file.read_at(&mut bytes, 0).ok()?;
    Some(String::from_utf8_lossy(&bytes[..length]).into_owned())
}

/// The controllers and the folder that a line of `/proc/PID/cgroup` names.
fn group_folder(membership: &str) -> Option<(&str, PathBuf)> {
    static IS_HYBRID: LazyLock<bool> =
        LazyLock::new(|| Path::new(CGROUPS).join("unified").exists());
    let (controllers, path) = membership.split_once(':')?.1.split_once(":/")?;
    let hierarchy = if controllers.is_empty() && *IS_HYBRID { "unified" } else { controllers };
    Some((controllers, Path::new(CGROUPS).join(hierarchy).join(path)))
}
