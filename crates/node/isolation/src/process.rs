//! The back end for a user who may not make cgroups. A task is a session and whatever has its
//! [`Brand`]. It is held back with `SCHED_IDLE`, affinity, and stop and continue signals.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs,
    os::unix::fs::{DirBuilderExt, MetadataExt},
    path::{Path, PathBuf},
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use rustix::process::Pid;
use tailbound_model::{JobId, Memory, Resources, TaskId};

use crate::{
    Brand, Config, CpuSet, Error, Joiner, Knobs, Result, TaskKey,
    backend::{Backend, Node, batch_job},
    error::{list, numbered, read, try_all, unless_gone},
    group::{Signal, signal_all},
    joiner::write_session,
};

/// How long a listing of all processes serves for measuring and freezing.
const CENSUS_LIFE: Duration = Duration::from_secs(1);

/// The processes of each session, and those with each task's brand.
#[derive(Debug, Default)]
struct Census {
    sessions: BTreeMap<u32, Vec<u32>>,
    branded: BTreeMap<TaskId, Vec<u32>>,
}

#[derive(Debug)]
pub(crate) struct Processes {
    /// Holds a file for each task, with its session's id and start. It has no folders, which a full
    /// disk would refuse.
    records: PathBuf,
    /// Begins the names of this boot's records.
    boot: String,
    brand: Brand,
    cpus: CpuSet,
    /// The latest listing, with its time.
    census: Mutex<Option<(Instant, Census)>>,
}

/// The fields of `/proc/PID/stat` that matter here.
pub(crate) struct Stat {
    pub parent: u32,
    zombie: bool,
    session: u32,
    /// Its own and that of the children that it has waited for.
    pub cpu_time: Duration,
    pub started: Duration,
    resident_pages: u64,
}

impl Stat {
    pub fn of(pid: u32) -> Option<Self> {
        let text = fs::read(format!("/proc/{pid}/stat")).ok()?;
        let text = String::from_utf8_lossy(&text);
        let fields: Vec<&str> = text.rsplit_once(") ")?.1.split(' ').collect();
        // Numbered as in proc(5).
        let number = |field: usize| fields.get(field - 3)?.parse::<u64>().ok();
        Some(Self {
            zombie: fields[0] == "Z" && number(20)? <= 1,
            parent: number(4)? as u32,
            session: number(6)? as u32,
            cpu_time: from_ticks((14..=17).filter_map(number).sum()),
            started: from_ticks(number(22)?),
            resident_pages: number(24)?,
        })
    }
}

/// Where the records go if the caller names no folder.
pub(crate) fn temporary_records(Config { key, .. }: &Config) -> Result<PathBuf> {
    let user = rustix::process::geteuid().as_raw();
    let records = std::env::temp_dir().join(format!("tailbound-{user}-{key}"));
    if fs::symlink_metadata(&records).is_ok_and(|it| it.uid() != user) {
        return Err(Error::other(format!("use {}", records.display()), "another user owns it"));
    }
    Ok(records)
}

impl Processes {
    pub fn open(records: &Path, key: &str, cpus: &CpuSet) -> Result<Self> {
        let boot = format!("{:.8}-", read("/proc/sys/kernel/random/boot_id")?);
        for earlier in list(records)?.iter().filter(|name| !name.starts_with(&boot)) {
            let _it_is_never_read = fs::remove_file(records.join(earlier));
        }
        let (records, brand, cpus) = (records.to_owned(), Brand::named(key), cpus.clone());
        Ok(Self { records, boot, brand, cpus, census: Mutex::default() })
    }

    fn path(&self, TaskKey { task, job, committed }: TaskKey) -> PathBuf {
        self.records.join(format!("{}{committed}-{job}-{task}", self.boot))
    }

    fn key_of(&self, name: &str) -> Option<TaskKey> {
        let (committed, ids) = name.strip_prefix(&self.boot)?.split_once('-')?;
        let (job, task) = ids.split_once('-')?;
        let (job, task) = (JobId(job.parse().ok()?), TaskId(task.parse().ok()?));
        Some(TaskKey { task, job, committed: committed.parse().ok()? })
    }

    /// Makes the task's record unless it is there.
    fn record(&self, task: TaskKey) -> Result<fs::File> {
        let path = self.path(task);
        (fs::DirBuilder::new().recursive(true).mode(0o700).create(&self.records))
            .and_then(|()| fs::File::options().write(true).create(true).truncate(false).open(&path))
            .map_err(|cause| Error::new(format!("create {}", path.display()), cause))
    }

    /// The task's session, unless it has none yet or a stranger has since been given its number.
    fn session(&self, task: TaskKey) -> Option<u32> {
        let record = fs::read(self.path(task)).ok()?;
        let (session, joined) = record.split_first_chunk::<4>()?;
        let (session, joined) =
            (u32::from_le_bytes(*session), u64::from_le_bytes(joined.try_into().ok()?));
        Stat::of(session).is_none_or(|leader| leader.started.as_secs() <= joined).then_some(session)
    }

    fn members(&self, task: TaskKey, max_age: Duration) -> Vec<u32> {
        let (session, mut census) = (self.session(task), self.census.lock());
        census.take_if(|(taken, _)| taken.elapsed() >= max_age);
        let (_, census) = census.get_or_insert_with(|| (Instant::now(), take_census(self.brand)));
        let lists =
            [session.and_then(|it| census.sessions.get(&it)), census.branded.get(&task.task)];
        let listed =
            BTreeSet::from_iter(lists.into_iter().flatten().flatten().copied().chain(session));
        let is_member = |pid: &u32| {
            let is_branded = || self.brand.task_of(*pid) == Some(task.task);
            Stat::of(*pid)
                .is_some_and(|it| !it.zombie && (Some(it.session) == session || is_branded()))
        };
        listed.into_iter().filter(is_member).collect()
    }

    fn recent_members(&self, node: Node) -> Vec<u32> {
        self.tasks(node).into_iter().flat_map(|task| self.members(task, CENSUS_LIFE)).collect()
    }

    /// Signals the leader's process group, which has those forked since the census, and the rest.
    fn signal(&self, task: TaskKey, max_age: Duration, signal: Signal) -> Result<()> {
        if let Some(leader) = self.session(task).and_then(|pid| Pid::from_raw(pid as i32)) {
            let sent = rustix::process::kill_process_group(leader, signal);
            unless_gone(sent.map_err(|cause| Error::new(format!("signal group {leader}"), cause)))?;
        }
        signal_all(&self.members(task, max_age), signal)
    }
}

impl Backend for Processes {
    fn name(&self) -> &'static str {
        "process controls"
    }

    fn knobs(&self) -> Knobs {
        Knobs::default()
    }

    fn missing_controls(&self) -> Vec<String> {
        let mut missing =
            vec!["memory limits, CPU quotas and disk caps (no writable cgroup)".into()];
        if !self.brand.can_be_put_on() {
            missing.push(
                "an end to tasks' daemons (the agent's `ulimit -Hx` must be unlimited)".into(),
            );
        }
        missing
    }

    fn try_tasks(&self, node: Node) -> Result<Vec<TaskKey>> {
        let names = list(&self.records)?;
        Ok(names.iter().filter_map(|name| self.key_of(name)).filter(|it| node.holds(*it)).collect())
    }

    fn exists(&self, node: Node) -> bool {
        match node {
            Node::Task(task) => self.path(task).exists(),
            _ => !self.tasks(node).is_empty(),
        }
    }

    fn create(&self, task: TaskKey, _size: Resources) -> Result<()> {
        self.record(task).map(drop)
    }

    fn adopt(&self, task: TaskKey, main: u32) -> Result<()> {
        if self.session(task) == Some(main) {
            return Ok(());
        }
        let _or_its_brand_must_do = write_session(&self.record(task)?, main);
        for pid in with_descendants(self.members(task, Duration::ZERO)) {
            let _or_its_session_must_do = self.brand.put_on(Pid::from_raw(pid as i32), task.task);
        }
        Ok(())
    }

    fn joiner(&self, task: TaskKey) -> Result<Joiner> {
        let session_record = Some(Joiner::open(&self.path(task))?);
        let plain = Joiner::new(!task.committed, Some(&self.cpus), true);
        Ok(Joiner { session_record, brand: Some((self.brand, task.task)), ..plain })
    }

    fn pids(&self, task: TaskKey) -> Result<Vec<u32>> {
        Ok(self.members(task, Duration::ZERO))
    }

    fn recent_pids(&self, task: TaskKey) -> Result<Vec<u32>> {
        Ok(self.members(task, CENSUS_LIFE))
    }

    fn batch_job_of(&self, pid: u32) -> Option<JobId> {
        let (session, mut tasks) = (Stat::of(pid)?.session, self.tasks(Node::BATCH).into_iter());
        let branded = self.brand.task_of(pid);
        Some(tasks.find(|&it| branded == Some(it.task) || self.session(it) == Some(session))?.job)
    }

    fn kill(&self, task: TaskKey) -> Result<()> {
        // Those that have lost both session and brand can be found only while their parents live.
        let family = with_descendants(self.members(task, Duration::ZERO));
        self.signal(task, CENSUS_LIFE, Signal::KILL)?;
        signal_all(&family, Signal::KILL)
    }

    fn remove(&self, node: Node) -> Result<()> {
        self.try_tasks(node)?.into_iter().try_for_each(|task| {
            let action = format!("remove {}", self.path(task).display());
            if !self.members(task, Duration::ZERO).is_empty() {
                return Err(Error::other(action, "its processes are still running"));
            }
            unless_gone(fs::remove_file(self.path(task)).map_err(|cause| Error::new(action, cause)))
        })
    }

    fn close(&self) -> Result<()> {
        let failed = |cause| Error::new(format!("remove {}", self.records.display()), cause);
        unless_gone(fs::remove_dir(&self.records).map_err(failed))
    }

    fn cpu_time(&self, node: Node) -> Result<Duration> {
        let stats = self.recent_members(node).into_iter().filter_map(Stat::of);
        Ok(stats.map(|stat| stat.cpu_time).sum())
    }

    fn memory_used(&self, task: TaskKey) -> Result<Memory> {
        Ok(resident_memory(&self.members(task, CENSUS_LIFE)))
    }

    fn set_frozen(&self, job: Option<JobId>, frozen: bool) -> Result<()> {
        let signal = if frozen { Signal::STOP } else { Signal::CONT };
        let tasks = self.tasks(job.map_or(Node::BATCH, batch_job)).into_iter();
        try_all(tasks.map(|task| self.signal(task, CENSUS_LIFE, signal)))
    }

    fn set_cpus(&self, job: Node, cpus: &CpuSet) -> Result<()> {
        set_affinity(&self.recent_members(job), cpus);
        Ok(())
    }
}

fn take_census(brand: Brand) -> Census {
    let mut census = Census::default();
    for pid in numbered("/proc", "").into_iter().map(|pid| pid as u32) {
        // SAFETY: `getsid` takes no pointers. rustix's wrapper asserts on kernel threads' session 0.
        let session = unsafe { libc::getsid(pid as i32) };
        if session > 0 {
            census.sessions.entry(session as u32).or_default().push(pid);
            if let Some(task) = brand.task_of(pid) {
                census.branded.entry(task).or_default().push(pid);
            }
        }
    }
    census
}

/// When a live process started, which tells it from a later one with its id.
pub fn started(pid: u32) -> Option<Duration> {
    Stat::of(pid).filter(|stat| !stat.zombie).map(|stat| stat.started)
}

/// These processes, and all beneath them. It reads every process on the machine.
pub fn with_descendants(mut family: Vec<u32>) -> Vec<u32> {
    let all = numbered("/proc", "").into_iter().take_while(|_| !family.is_empty());
    let parents =
        Vec::from_iter(all.filter_map(|pid| Some((pid as u32, Stat::of(pid as u32)?.parent))));
    let mut next = 0;
    while let Some(&ancestor) = family.get(next) {
        for &(pid, parent) in &parents {
            if parent == ancestor && !family.contains(&pid) {
                family.push(pid);
            }
        }
        next += 1;
    }
    family
}

pub(crate) fn from_ticks(ticks: u64) -> Duration {
    Duration::from_secs(ticks) / rustix::param::clock_ticks_per_second() as u32
}

pub(crate) fn resident_memory(pids: &[u32]) -> Memory {
    let pages: u64 = pids.iter().filter_map(|&pid| Stat::of(pid)).map(|s| s.resident_pages).sum();
    Memory(pages * rustix::param::page_size() as u64)
}

pub(crate) fn threads(pid: u32) -> impl Iterator<Item = u32> {
    numbered(format!("/proc/{pid}/task"), "").into_iter().map(|thread| thread as u32)
}

pub(crate) fn set_affinity(pids: &[u32], cpus: &CpuSet) {
    let mask = cpus.mask();
    for thread in pids.iter().flat_map(|&pid| threads(pid)) {
        // The only expected failure is a thread that has just exited.
        let _exited = rustix::thread::sched_setaffinity(Pid::from_raw(thread as i32), &mask);
    }
}

#[cfg(test)]
mod tests {
    use std::{
        io::{BufRead, BufReader},
        os::unix::process::CommandExt,
        process::{Child, Command, Stdio},
    };

    use super::*;
    use crate::{Isolation, TaskGroup};

    /// It leaves its session and loses its parent before it says its id.
    const DAEMON: &str =
        "echo $(env -i setsid sh -c 'echo $$; exec sleep 600 >&-' &); exec sleep 600";
    const CHILD: &str = "setsid sh -c 'echo $$; exec sleep 600' & wait";

    /// A host with two tasks.
    fn host(name: &str) -> (Isolation, [TaskGroup; 2]) {
        let key = format!("{name}-{}", std::process::id());
        let host =
            Isolation::open_without_cgroups(&Config { key, cpus: None, link: None }).unwrap();
        let key = |task| TaskKey { task: TaskId(task), job: JobId(1), committed: true };
        let tasks = [1, 2].map(|task| host.task(key(task)));
        (host, tasks)
    }

    /// Also returns the process that the script names.
    fn start(script: &str, joiner: Joiner) -> (Child, u32) {
        let mut command = Command::new("bash");
        // SAFETY: `join` is async-signal-safe.
        unsafe { command.pre_exec(move || joiner.join()) };
        let mut main = command.args(["-c", script]).stdout(Stdio::piped()).spawn().unwrap();
        let said = BufReader::new(main.stdout.take().unwrap()).lines().next();
        (main, said.unwrap().unwrap().parse().unwrap())
    }

    fn joiner(task: &TaskGroup) -> Joiner {
        task.create(Resources::default()).and_then(|()| task.joiner()).unwrap()
    }

    fn assert_killed(task: &TaskGroup, pid: u32) {
        let handle = rustix::process::pidfd_open(
            Pid::from_raw(pid as i32).unwrap(),
            rustix::process::PidfdFlags::empty(),
        )
        .unwrap();
        task.kill().unwrap();
        let mut ended = [rustix::event::PollFd::new(&handle, rustix::event::PollFlags::IN)];
        let limit = rustix::time::Timespec { tv_sec: 30, tv_nsec: 0 };
        assert_eq!(rustix::event::poll(&mut ended, Some(&limit)), Ok(1));
    }

    #[test]
    fn a_kill_takes_a_child_in_a_session_of_its_own() {
        let (host, [task, _]) = host("session");
        let (mut main, child) = start(&format!("ulimit -x 100; {CHILD}"), joiner(&task));
        assert_killed(&task, child);
        main.wait().unwrap();
        host.teardown().unwrap();
    }

    #[test]
    fn a_daemon_belongs_to_its_own_task_alone_also_if_a_guest_started_it() {
        let (host, [first, second]) = host("daemon");
        let (mut main, own) = start(DAEMON, joiner(&first));
        let (mut guest, left) =
            start(DAEMON, joiner(&second).invitation().unwrap().accept().unwrap());
        assert_eq!(BTreeSet::from_iter(first.pids().unwrap()), [main.id(), own].into());
        assert_killed(&first, own);
        assert_eq!(BTreeSet::from_iter(second.pids().unwrap()), [guest.id(), left].into());
        assert_killed(&second, left);
        main.wait().and(guest.wait()).unwrap();
        host.teardown().unwrap();
    }

    #[test]
    fn an_adopted_task_keeps_a_child_that_loses_its_parent_later() {
        let (host, [task, _]) = host("adopted");
        let (mut main, child) = start(CHILD, Joiner::new(false, None, false));
        task.adopt(main.id()).unwrap();
        main.kill().and(main.wait()).unwrap();
        assert_eq!((host.tasks(), task.pids().unwrap()), (vec![task.key()], vec![child]));
        host.teardown().unwrap();
    }

    #[test]
    fn tasks_that_cannot_be_listed_are_not_taken_for_none() {
        let (host, _) = host("unlisted");
        let key = format!("unlisted-{}", std::process::id());
        let records = temporary_records(&Config { key, cpus: None, link: None }).unwrap();
        assert_eq!(host.try_tasks().unwrap(), []);
        fs::write(&records, "").unwrap();
        let listed = [host.try_tasks(), Node::BATCH.tasks(&records, "as-cgroups")];
        fs::remove_file(records).unwrap();
        assert!(listed.iter().all(Result::is_err));
    }
}
