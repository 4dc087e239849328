//! Finding the best-effort jobs that take a file lock which a service needs.
//!
//! Reading `/proc/locks` waits for the kernel, so it has a thread of its own.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs, io,
    os::unix::fs::MetadataExt,
    sync::{Arc, Weak},
    thread,
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use tailbound_controller::SharedLock;
use tailbound_isolation::{Isolation, TaskKey};
use tailbound_model::{JobId, TaskId};

/// How often the locks are listed: usually, and while a job that shares one is frozen.
const EVERY: [Duration; 2] = [Duration::from_millis(250), Duration::from_millis(20)];
/// How long it is believed that no service has a locked file open.
const UNSHARED_FOR: Duration = Duration::from_secs(10);

/// A device's major and minor numbers, and an inode.
type File = (u32, u32, u64);

#[derive(Default)]
struct Shared {
    tasks: BTreeMap<TaskId, TaskKey>,
    found: BTreeMap<JobId, SharedLock>,
    urgent: bool,
}

pub(crate) struct Locks(Arc<Mutex<Shared>>);

impl Locks {
    pub fn start(isolation: Isolation) -> io::Result<Self> {
        let shared = Arc::default();
        let weak = Arc::downgrade(&shared);
        thread::Builder::new().name("locks".into()).spawn(move || follow(&isolation, &weak))?;
        Ok(Self(shared))
    }

    pub fn watch(&self, key: TaskKey) {
        self.0.lock().tasks.insert(key.task, key);
    }

    pub fn forget(&self, task: TaskId) {
        self.0.lock().tasks.remove(&task);
    }

    /// What has been found. It is brought up to date more often if that is `urgent`.
    pub fn found(&self, urgent: bool) -> BTreeMap<JobId, SharedLock> {
        let mut shared = self.0.lock();
        shared.urgent = urgent && !shared.found.is_empty();
        shared.found.clone()
    }
}

fn follow(isolation: &Isolation, shared: &Weak<Mutex<Shared>>) {
    let (mut files, mut unshared) =
        (BTreeMap::<File, JobId>::new(), BTreeMap::<File, Instant>::new());
    while let Some(shared) = shared.upgrade() {
        let tasks: Vec<TaskKey> = shared.lock().tasks.values().copied().collect();
        let has = |committed| tasks.iter().any(|key| key.committed == committed);
        let text = (has(true) && has(false)).then(|| fs::read_to_string("/proc/locks").ok());
        let locks: Vec<_> = text.flatten().unwrap_or_default().lines().filter_map(parse).collect();
        let listed = tasks.iter().filter(|_| !locks.is_empty());
        let pids = |key: &TaskKey| {
            isolation.task(*key).recent_pids().into_iter().zip(std::iter::repeat(*key))
        };
        let owners: BTreeMap<u32, TaskKey> = listed.flat_map(pids).collect();
        let locks = || {
            locks.iter().filter_map(|&(pid, file, waits)| Some((*owners.get(&pid)?, file, waits)))
        };
        let is_present = |job: &JobId| tasks.iter().any(|key| key.job == *job);
        files.retain(|_, service| is_present(service));
        unshared.retain(|_, at| at.elapsed() < UNSHARED_FOR);
        let mut held = BTreeMap::new();
        for (key, file, waits) in locks().filter(|(key, ..)| !key.committed) {
            // A service may open the file only to take the lock.
            let mut user = locks().find(|it| it.0.committed && it.1 == file).map(|it| it.0.job);
            if !files.contains_key(&file)
                && unshared.insert(file, *unshared.get(&file).unwrap_or(&Instant::now())).is_none()
            {
                let mut services = owners.iter().filter(|(_, key)| key.committed);
                user = user.or_else(|| {
                    Some(services.find(|(pid, _)| open_files(**pid).contains(&file))?.1.job)
                });
            }
            files.extend(user.map(|service| (file, service)));
            if let Some(&victim) = files.get(&file) {
                held.entry(key.job).or_insert(SharedLock { victim, held: false }).held |= !waits;
            }
        }
        let mut state = shared.lock();
        state.found.retain(|job, lock| is_present(job) && is_present(&lock.victim));
        state.found.values_mut().for_each(|lock| lock.held = false);
        state.found.extend(held);
        let pause = EVERY[usize::from(state.urgent)];
        drop(state);
        drop(shared);
        thread::sleep(pause);
    }
}

/// A line's process and file, and whether the process only waits for the lock.
fn parse(line: &str) -> Option<(u32, File, bool)> {
    let mut words = line.split_whitespace().skip(1).filter(|word| *word != "->").skip(3);
    let (pid, mut file) = (words.next()?.parse().ok()?, words.next()?.split(':'));
    let mut hex = || u32::from_str_radix(file.next()?, 16).ok();
    let (major, minor) = (hex()?, hex()?);
    Some((pid, (major, minor, file.next()?.parse().ok()?), line.contains("->")))
}

fn open_files(pid: u32) -> BTreeSet<File> {
    let entries = fs::read_dir(format!("/proc/{pid}/fd")).into_iter().flatten().flatten();
    let files = entries.filter_map(|entry| fs::metadata(entry.path()).ok());
    files.map(|it| (rustix::fs::major(it.dev()), rustix::fs::minor(it.dev()), it.ino())).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_lock_that_this_process_holds_is_listed_and_its_file_is_open() {
        let file = fs::File::open(std::env::current_exe().unwrap()).unwrap();
        file.lock_shared().unwrap();
        let (pid, text) = (std::process::id(), fs::read_to_string("/proc/locks").unwrap());
        let (_, locked, waits) = text.lines().filter_map(parse).find(|it| it.0 == pid).unwrap();
        assert!(!waits && locked.2 == file.metadata().unwrap().ino());
        assert!(open_files(pid).iter().any(|open| open.2 == locked.2));
        let waiter = "1: -> FLOCK  ADVISORY  READ 77 fe:0a:1234 0 EOF";
        assert_eq!(parse(waiter), Some((77, (254, 10, 1234), true)));
    }
}
