//! Finding the best-effort jobs that take a file lock which a service needs.
//!
//! Reading `/proc/locks` stops every file lock on the machine for milliseconds, and SQLite takes several
//! for each commit. So it is read only once a job holds a lock on a file that a service has open. The
//! reader waits too, so it has a thread of its own.

#[cfg(test)]
mod tests;

use std::{
    cell::LazyCell,
    collections::{BTreeMap, BTreeSet},
    fs, io, iter,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    sync::Arc,
    thread,
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use tailbound_controller::SharedLock;
use tailbound_isolation::{Isolation, TaskGroup, TaskKey};
use tailbound_model::{JobId, TaskId};
use tailbound_transport::{clock, vital};

/// How often it looks: usually, and while a job that shares one is held back.
const EVERY: [Duration; 2] = [Duration::from_millis(250), Duration::from_millis(20)];
/// How long it is believed that a locked file is none of the tasks' business: usually, and while
/// batch work is held back. One that somebody waits for is looked into at once.
const UNSHARED_FOR: [Duration; 2] = [Duration::from_secs(10), Duration::from_secs(1)];

/// A search of the tasks' descriptors may take one part in this many of the time: usually, and while
/// batch work is held back.
const THRIFT: [u32; 2] = [100, 10];

/// A shared lock, and an exclusive one, that a job has held for this long is not about to be let go.
/// The second is long enough for a service that polls for the lock to have started a throttle.
const KEPT_AFTER: [Duration; 2] = [Duration::from_secs(1), Duration::from_secs(5)];

/// A device's major and minor numbers, and an inode.
type File = (u32, u32, u64);

/// One line of `/proc/locks`, or of a descriptor's `fdinfo`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Lock {
    /// An open file description's lock has none. That of `flock` is whoever took it, and may be gone.
    pid: Option<u32>,
    file: File,
    is_exclusive: bool,
    /// Whether it is only asked for.
    waits: bool,
}

/// What is known of a job that takes a lock which a service needs.
#[derive(Clone, Debug)]
pub(crate) struct Sharing {
    pub lock: SharedLock,
    tasks: Vec<TaskGroup>,
    /// The files that services use, and whether somebody else waits for this job's lock on each.
    files: BTreeMap<File, bool>,
}

impl Sharing {
    /// Whether it holds a lock, at this very moment, that is waited for. If `exclusive_too`, one that
    /// would stop anybody who came counts as well.
    pub fn is_in_the_way(&self, exclusive_too: bool) -> bool {
        let matters = |lock: Lock| {
            self.files.get(&lock.file).is_some_and(|&it| it || (exclusive_too && lock.is_exclusive))
        };
        (exclusive_too || self.files.values().any(|&awaited| awaited))
            && self.tasks.iter().flat_map(TaskGroup::recent_pids).flat_map(held_by).any(matters)
    }
}

#[derive(Default)]
struct Shared {
    tasks: BTreeMap<TaskId, TaskKey>,
    found: BTreeMap<JobId, Sharing>,
    urgent: bool,
}

/// A [`Finder`] on a thread of its own.
pub(crate) struct Locks(Arc<Mutex<Shared>>);

impl Locks {
    pub fn start(isolation: Isolation) -> io::Result<Self> {
        let shared = Arc::<Mutex<Shared>>::default();
        let (weak, mut finder) = (Arc::downgrade(&shared), Finder::new(isolation));
        vital::thread("locks", move || {
            while let Some(shared) = weak.upgrade() {
                let tasks = Vec::from_iter(shared.lock().tasks.values().copied());
                let urgent = shared.lock().urgent;
                let (found, pause) = finder.look(&tasks, urgent);
                shared.lock().found = found;
                drop(shared);
                thread::sleep(pause);
            }
        })?;
        Ok(Self(shared))
    }

    pub fn watch(&self, key: TaskKey) {
        self.0.lock().tasks.insert(key.task, key);
    }

    pub fn forget(&self, task: TaskId) {
        self.0.lock().tasks.remove(&task);
    }

    /// What has been found. It is brought up to date more often if that is `urgent`.
    pub fn found(&self, urgent: bool) -> BTreeMap<JobId, Sharing> {
        let mut shared = self.0.lock();
        shared.urgent = urgent;
        shared.found.clone()
    }
}

pub(crate) struct Finder {
    isolation: Isolation,
    /// The files that a job has locked and a service uses, with that service.
    files: BTreeMap<File, JobId>,
    /// Other locked files: when they were looked into, and whether somebody waited for them then.
    unshared: BTreeMap<File, (Instant, bool)>,
    /// Those of `files` on which a service has been seen to hold or ask for a lock.
    contested: BTreeSet<File>,
    /// The jobs that have locked one of `files`.
    holdings: BTreeMap<(JobId, File), Holding>,
}

#[derive(Clone, Copy, PartialEq)]
enum Holding {
    LetGo,
    Since(Instant),
    /// For good, and in no service's way. Such a job is throttled like any other.
    Kept,
}

impl Finder {
    pub fn new(isolation: Isolation) -> Self {
        let (files, unshared, contested, holdings) = Default::default();
        Self { isolation, files, unshared, contested, holdings }
    }

    /// Returns the jobs among `tasks` that share a lock, and how soon to look again. It is `urgent`
    /// while batch work is held back.
    pub fn look(
        &mut self,
        tasks: &[TaskKey],
        urgent: bool,
    ) -> (BTreeMap<JobId, Sharing>, Duration) {
        let began = clock::thread_cpu();
        let text = self.needs_the_list(tasks).then(|| fs::read_to_string("/proc/locks").ok());
        let rest = (clock::thread_cpu() - began) * THRIFT[usize::from(urgent)];
        let rest = if text.is_some() { Duration::ZERO } else { rest };
        let locks: Vec<_> = text.flatten().unwrap_or_default().lines().filter_map(parse).collect();
        let pids = |key: &TaskKey| {
            self.isolation.task(*key).recent_pids().into_iter().zip(iter::repeat(*key))
        };
        let owners: BTreeMap<u32, TaskKey> =
            tasks.iter().filter(|_| !locks.is_empty()).flat_map(pids).collect();
        let owner = |lock: &Lock| owners.get(&lock.pid?).copied();
        let awaited = |file| locks.iter().any(|it| it.waits && it.file == file);

        let is_present = |job: &JobId| tasks.iter().any(|key| key.job == *job);
        self.files.retain(|_, service| is_present(service));
        self.contested.retain(|file| self.files.contains_key(file));
        self.holdings.retain(|(job, file), _| is_present(job) && self.files.contains_key(file));
        self.unshared.retain(|&file, (at, was_awaited)| {
            at.elapsed() < UNSHARED_FOR[usize::from(urgent)] && (*was_awaited || !awaited(file))
        });
        let open = Vec::from_iter(locks.iter().filter(|it| !self.unshared.contains_key(&it.file)));

        let named = open.iter().filter_map(|&lock| Some((owner(lock)?, *lock)));
        let mut taken = Vec::from_iter(named.filter(|(key, _)| !key.committed));
        let is_alive = |pid| Path::new(&format!("/proc/{pid}")).exists();
        let nameless = open.iter().filter(|lock| !lock.pid.is_some_and(is_alive));
        // The kernel's list skips a lock if others come and go while it is read.
        let unlisted = self.holdings.iter().filter(|&(&held, holding)| {
            *holding == Holding::Kept && taken.iter().all(|(key, it)| (key.job, it.file) != held)
        });
        let unlisted = unlisted.map(|((_, file), _)| *file);
        let nameless = BTreeSet::from_iter(nameless.map(|lock| lock.file).chain(unlisted));
        for (&pid, &key) in owners.iter().filter(|(_, key)| !key.committed && !nameless.is_empty())
        {
            taken.extend(held_by(pid).filter(|it| nameless.contains(&it.file)).map(|it| (key, it)));
        }

        let used = LazyCell::new(|| {
            let services = owners.iter().filter(|(_, key)| key.committed);
            let files = |(&pid, key): (_, &TaskKey)| open_files(pid).zip(iter::repeat(key.job));
            BTreeMap::from_iter(services.flat_map(files))
        });
        for &(key, Lock { file, .. }) in &taken {
            // A service may open the file only to take the lock.
            let mut users = locks.iter().filter(|it| it.file == file).filter_map(owner);
            let user = users.find(|key| key.committed).map(|key| key.job);
            let known = self.files.get(&file).copied();
            if let Some(service) = user.or(known).or_else(|| used.get(&file).copied()) {
                self.files.insert(file, service);
                self.holdings.entry((key.job, file)).or_insert(Holding::LetGo);
            }
        }
        let seen = nameless.into_iter().chain(taken.iter().map(|(_, lock)| lock.file));
        let unshared = seen.filter(|file| !self.files.contains_key(file));
        self.unshared.extend(unshared.map(|file| (file, (Instant::now(), awaited(file)))));

        let asked = locks.iter().filter(|it| owner(it).map_or(it.waits, |key| key.committed));
        self.contested.extend(asked.map(|it| it.file).filter(|it| self.files.contains_key(it)));
        self.follow_holdings(&taken, urgent);
        let passing = self.holdings.iter().filter(|(_, it)| **it != Holding::Kept);
        let victims = BTreeMap::from_iter(passing.map(|((job, file), _)| (*job, self.files[file])));

        let sharing = |(&job, &victim): (&JobId, &JobId)| {
            let holds = |file| {
                taken.iter().any(|(key, it)| (key.job, it.file, it.waits) == (job, file, false))
            };
            // A job's own processes may queue for it too.
            let is_wanted = |file| {
                let mut waiters = locks.iter().filter(|it| it.waits && it.file == file);
                holds(file) && waiters.any(|it| owner(it).is_none_or(|key| key.committed))
            };
            let own = tasks.iter().filter(|key| key.job == job && !key.committed);
            let sharing = Sharing {
                lock: SharedLock { victim, held: self.files.keys().any(|&file| holds(file)) },
                tasks: own.map(|&key| self.isolation.task(key)).collect(),
                files: self.files.keys().map(|&file| (file, is_wanted(file))).collect(),
            };
            (job, sharing)
        };
        let pause = EVERY[usize::from(urgent && !self.holdings.is_empty())];
        (victims.iter().map(sharing).collect(), pause.max(rest))
    }

    /// Whether a job may be sharing a lock with a service, going by what stops nobody.
    fn needs_the_list(&self, tasks: &[TaskKey]) -> bool {
        let of_class = |committed| tasks.iter().filter(move |key| key.committed == committed);
        let pids =
            |committed| of_class(committed).flat_map(|key| self.isolation.task(*key).recent_pids());
        if of_class(true).next().is_none() || !self.holdings.is_empty() {
            return !self.holdings.is_empty();
        }
        let held = BTreeSet::from_iter(pids(false).flat_map(held_by).map(|lock| lock.file));
        let mut used = self.files.keys().copied().chain(pids(true).flat_map(open_files));
        !held.is_empty() && used.any(|file| held.contains(&file))
    }

    /// Whether the job keeps a lock on a service's file, for which that service may yet poll.
    pub fn keeps_a_lock(&self, job: JobId) -> bool {
        self.holdings.iter().any(|((holder, _), it)| (*holder, *it) == (job, Holding::Kept))
    }

    fn follow_holdings(&mut self, taken: &[(TaskKey, Lock)], urgent: bool) {
        for (&(job, file), holding) in &mut self.holdings {
            let held =
                taken.iter().filter(|(key, it)| (key.job, it.file, it.waits) == (job, file, false));
            *holding = match (held.map(|(_, it)| it.is_exclusive).max(), *holding) {
                (None, _) => Holding::LetGo,
                (_, was) if was == Holding::LetGo || self.contested.contains(&file) => {
                    Holding::Since(Instant::now())
                }
                // An exclusive lock may be the cause of a throttle.
                (Some(is_exclusive), Holding::Since(at))
                    if at.elapsed() >= KEPT_AFTER[usize::from(is_exclusive)]
                        && !(is_exclusive && urgent) =>
                {
                    Holding::Kept
                }
                (_, was) => was,
            };
        }
    }
}

fn parse(line: &str) -> Option<Lock> {
    let mut words = line.split_whitespace().skip(1).filter(|word| *word != "->").skip(2);
    let (is_exclusive, pid) = (words.next()? == "WRITE", words.next()?.parse().ok());
    let mut file = words.next()?.split(':');
    let mut hex = || u32::from_str_radix(file.next()?, 16).ok();
    let (major, minor) = (hex()?, hex()?);
    let file = (major, minor, file.next()?.parse().ok()?);
    Some(Lock { pid, file, is_exclusive, waits: line.contains("->") })
}

fn entries(pid: u32, folder: &str) -> impl Iterator<Item = PathBuf> + use<> {
    let entries = fs::read_dir(format!("/proc/{pid}/{folder}")).into_iter().flatten().flatten();
    entries.map(|entry| entry.path())
}

/// The locks on a process's descriptors, whoever took them. Unlike `/proc/locks`, this does not wait.
fn held_by(pid: u32) -> impl Iterator<Item = Lock> {
    entries(pid, "fdinfo").flat_map(|path| {
        let text = fs::read_to_string(path).unwrap_or_default();
        Vec::from_iter(text.lines().filter_map(|line| parse(line.strip_prefix("lock:")?)))
    })
}

fn open_files(pid: u32) -> impl Iterator<Item = File> {
    let files = entries(pid, "fd").filter_map(|path| fs::metadata(path).ok());
    files.map(|it| (rustix::fs::major(it.dev()), rustix::fs::minor(it.dev()), it.ino()))
}
