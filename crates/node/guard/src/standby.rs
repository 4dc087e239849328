//! The floor as the keeper holds it, while there is no guard.

use std::{collections::BTreeMap, path::Path, time::Duration};

use tailbound_controller::Halver;
use tailbound_isolation::{Isolation, JobGroup, Result, TaskGroup};
use tailbound_model::JobId;

use crate::{meters::UseMeter, speeds};

/// Freezes and thaws the jobs in turn. One that makes up for lost time when it is thawed stays frozen
/// until it has paid for that.
pub struct Standby(BTreeMap<JobId, Job>);

struct Job {
    group: JobGroup,
    tasks: Vec<TaskGroup>,
    meter: UseMeter,
    halver: Halver,
}

impl Standby {
    /// `speeds` is the guard's [`crate::Config::speeds`].
    pub fn new(isolation: &Isolation, speeds: &Path) -> Self {
        let (speeds, mut jobs) = (speeds::load(speeds), BTreeMap::new());
        for task in isolation.tasks().into_iter().filter(|task| !task.committed) {
            let job = jobs.entry(task.job).or_insert_with(|| {
                let mut halver =
                    speeds.get(&task.job).copied().map(Halver::knowing).unwrap_or_default();
                halver.set(true);
                let (group, meter) = (isolation.batch_job(task.job), UseMeter::default());
                Job { group, tasks: Vec::new(), meter, halver }
            });
            job.tasks.push(isolation.task(task));
        }
        Self(jobs)
    }

    /// Freezes every job.
    pub fn freeze(&self) -> Result<()> {
        self.0.values().map(|job| job.group.set_frozen(true)).fold(Ok(()), Result::and)
    }

    /// Charges each job for the last `cycle`, of which it could run for a part, and thaws those that owe
    /// nothing.
    pub fn thaw(&mut self, cycle: Duration, part: Duration) -> Result<()> {
        let thaw = |job: &mut Job| {
            job.tasks.iter().for_each(|task| job.meter.disk.follow(&task.recent_pids()));
            let sent = job.meter.sent(&job.group).unwrap_or(0);
            let used = job.meter.take(job.group.cpu_time(), sent, cycle);
            job.halver.observe_briefly(cycle.as_secs_f64(), part.div_duration_f64(cycle), used);
            if job.halver.share() > 0.0 { job.group.set_frozen(false) } else { Ok(()) }
        };
        self.0.values_mut().map(thaw).fold(Ok(()), Result::and)
    }

    /// Freezes every job, in place of any signal by which the guard has stopped it.
    pub fn take_over(&self) -> Result<()> {
        let take_over = |job: &Job| {
            let tasks = job.tasks.iter().map(|task| task.key().task);
            job.group.set_stopped(tasks, false).and(job.group.set_frozen(true))
        };
        self.0.values().map(take_over).fold(Ok(()), Result::and)
    }
}
