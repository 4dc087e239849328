//! The floor as the keeper holds it, while there is no guard.

use std::{
    collections::BTreeMap,
    io,
    path::{Path, PathBuf},
    time::Duration,
};

use tailbound_controller::{Halver, Tab};
use tailbound_isolation::{Isolation, JobGroup, TaskGroup, TaskKey};
use tailbound_model::{JobId, Mono, TaskId};
use tailbound_transport::clock;

use crate::{
    brake::Brake,
    freezer::{Freezer, Holds},
    locks::Finder,
    meters::UseMeter,
    speeds::{self, Speeds},
};

/// The most that a job runs. It has to halve even a sender whose socket buffers keep the link busy for
/// 100 ms after it is frozen.
const FROZEN: Duration = Duration::from_millis(440);
const THAWED: Duration = Duration::from_millis(60);
/// A job with a task that is stopping has the share of each cycle that the guard would give it.
const THAWED_TO_SAVE: Duration = Duration::from_millis(220);

/// Freezes and thaws the jobs in turn, for as long as the floor `stands`. That waits for the given time
/// before it says so. A job that makes up for lost time when it is thawed stays frozen until it has paid
/// for that, unless a task of it `is_stopping`. `speeds` is the guard's [`crate::Config::speeds`].
///
/// It leaves no thread behind. A job that is frozen at the end is the guard's to thaw: a moment's thaw
/// would be enough for it to catch up.
pub fn stand_by(
    isolation: &Isolation,
    speeds: &Path,
    is_stopping: impl Fn(TaskId) -> bool,
    stands: impl Fn(Duration) -> bool,
) -> io::Result<()> {
    let (freezer, thread) = Freezer::of(Holds::new(isolation.clone()))?;
    let mut standby = Standby::new(isolation, speeds, is_stopping, freezer);
    while standby.rest(&stands) && standby.run(&stands) {}
    drop(standby);
    thread.join().map_err(|_| io::Error::other("the freezer's thread panicked"))
}

struct Standby {
    jobs: BTreeMap<JobId, Job>,
    tasks: Vec<TaskKey>,
    finder: Finder,
    /// The file of speeds, and what it holds.
    saved: (PathBuf, Speeds),
    /// When the jobs were last charged.
    charged: Mono,
}

struct Job {
    brake: Brake,
    tasks: Vec<TaskGroup>,
    meter: UseMeter,
    halver: Halver,
    /// For how long it has been let run since it was last charged.
    ran: Duration,
    /// Its tasks that have been asked to stop, until they have gone.
    stopping: Vec<TaskGroup>,
}

/// A task must run to save its work, and the guard may have died before it had lifted these.
fn lift_caps(group: &JobGroup) {
    let lifted = [
        group.set_cpu_quota(None),
        group.set_cores(None),
        group.set_disk_rate(None),
        group.set_network_rate(None),
    ];
    for error in lifted.into_iter().filter_map(Result::err).filter(|it| !it.is_gone()) {
        tracing::warn!(%error, "a task that is stopping may keep a cap");
    }
}

impl Standby {
    fn new(
        isolation: &Isolation,
        speeds: &Path,
        is_stopping: impl Fn(TaskId) -> bool,
        freezer: Freezer,
    ) -> Self {
        // This is in force while the speeds are read from a disk that may be busy.
        let is_frozen = freezer.set(None, true);
        let (tasks, mut jobs) = (isolation.tasks(), BTreeMap::new());
        for &task in tasks.iter().filter(|task| !task.committed) {
            let job = jobs.entry(task.job).or_insert_with(|| Job {
                brake: Brake::new(isolation.batch_job(task.job), &freezer),
                tasks: Vec::new(),
                meter: UseMeter::default(),
                halver: Halver::default(),
                ran: Duration::ZERO,
                stopping: Vec::new(),
            });
            job.brake.tasks.insert(task.task);
            job.tasks.push(isolation.task(task));
        }
        for job in jobs.values_mut() {
            job.brake.take_over();
            if !is_frozen {
                job.brake.set_stopped(true);
            }
        }
        let mut saved = (speeds.to_owned(), speeds::load(speeds));
        for (id, job) in &mut jobs {
            job.halver = Halver::adopted(saved.1.get(id).copied().unwrap_or_default());
            job.halver.set(true);
            // Any holder begins with this wait, so it need not be written.
            saved.1.entry(*id).or_default().debt = job.halver.tab().debt;
            let own = tasks.iter().filter(|it| job.brake.tasks.contains(&it.task));
            job.stopping =
                own.filter(|it| is_stopping(it.task)).map(|&it| isolation.task(it)).collect();
            job.brake.freeze();
            if !job.stopping.is_empty() {
                lift_caps(&job.brake.group);
            }
        }
        freezer.set(None, false);
        Self { jobs, tasks, saved, finder: Finder::new(isolation.clone()), charged: clock::now() }
    }

    /// Keeps every job frozen, but for one that is saving its work or must let go of a lock.
    fn rest(&mut self, stands: impl Fn(Duration) -> bool) -> bool {
        let end = clock::now() + FROZEN;
        let mut look_at = Mono(0);
        let spent = self.jobs.values_mut().filter(|job| job.brake.freeze_at.is_none());
        spent.for_each(|job| job.brake.freeze());
        self.save_debts();
        while clock::now() < end {
            if clock::now() >= look_at {
                let (mut found, pause) = self.finder.look(&self.tasks, true);
                look_at = clock::now() + pause;
                for (id, job) in &mut self.jobs {
                    job.brake.sharing = found.remove(id);
                    if job.brake.sharing.as_ref().is_some_and(|it| it.lock.held) {
                        job.brake.freeze();
                    }
                }
            }
            let due = self.jobs.values_mut().filter_map(|job| job.brake.tend(clock::now()));
            if !stands(due.fold(end.min(look_at), Mono::min).since(clock::now())) {
                return false;
            }
        }
        true
    }

    /// Charges each job for the last cycle, and lets those run that owe nothing or hold a lock.
    fn run(&mut self, stands: impl Fn(Duration) -> bool) -> bool {
        let now = clock::now();
        let cycle = now.since(std::mem::replace(&mut self.charged, now));
        for Job { brake, tasks, meter, halver, ran, stopping } in self.jobs.values_mut() {
            stopping.retain(|task| !task.is_empty().unwrap_or(false));
            halver.set_stopping(!stopping.is_empty());
            tasks.iter().for_each(|task| meter.disk.follow(&task.recent_pids()));
            let sent = meter.sent(&brake.group).unwrap_or(0);
            let used = meter.take(brake.group.cpu_time(), sent, cycle);
            halver.observe_briefly(cycle.as_secs_f64(), ran.div_duration_f64(cycle), used);
            // The keeper cannot see whether a service is stuck, so it gives no reprieve.
            let is_spared = halver.is_overdue() && self.finder.keeps_a_lock(brake.group.job());
            *ran = Duration::ZERO;
            if is_spared || halver.turn(brake.sharing.as_ref().map(|it| it.lock)) > 0.0 {
                brake.thaw();
                *ran = if stopping.is_empty() { THAWED } else { THAWED_TO_SAVE };
                brake.freeze_at = (*ran > THAWED).then(|| now + *ran);
            }
        }
        stands(THAWED)
    }

    /// Leaves new debts for the next agent. The keeper's runs are too brief to tell it a speed.
    fn save_debts(&mut self) {
        let (file, saved) = &mut self.saved;
        let tab = |(&id, job): (&JobId, &Job)| {
            (id, Tab { debt: job.halver.tab().debt, ..saved.get(&id).copied().unwrap_or_default() })
        };
        let tabs = self.jobs.iter().map(tab).collect();
        if speeds::outdate(&tabs, saved) && speeds::save(file, &tabs).is_ok() {
            *saved = tabs;
        }
    }
}
