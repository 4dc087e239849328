//! Watches the first seconds of new replicas that have no `ready` check, and so are ready once they run.

use std::{
    collections::BTreeMap,
    time::{Duration, Instant},
};

use tailbound_client::api::{Host, Job, RolloutState, Task};
use tailbound_model::{MAX_MEASUREMENT_AGE, TaskId, TaskState};

use super::wait::Step;

/// The servers fail a version whose replicas are restarted this often after shorter lives than this.
const MAX_RESTARTS: u32 = 2;
const USEFUL_LIFE: Duration = Duration::from_secs(10);

/// What has been seen of each replica.
#[derive(Default)]
pub struct Lives(BTreeMap<TaskId, Life>);

struct Life {
    first_restarts: u32,
    restarts: u32,
    since: Instant,
    has_lasted: bool,
}

impl Lives {
    /// The replica that lasted last, if any was watched. Its host's silence would have looked the same.
    pub fn youngest<'a>(&self, job: &'a Job) -> Option<&'a Task> {
        let watched = job.tasks.iter().filter(|it| it.ready && self.0.contains_key(&it.id));
        watched.max_by_key(|task| self.0[&task.id].since)
    }

    /// Begins the watch of `task` again, and says so, if `host` could not have told of its exit.
    pub fn doubt(&mut self, task: &Task, host: &Host) -> Option<Step> {
        let age = host.measurement_age_ms.map(Duration::from_millis);
        (host.blocked || age.is_none_or(|age| age > MAX_MEASUREMENT_AGE)).then(|| {
            self.0.remove(&task.id);
            Step::Going(format!("{} has not said how task {} is doing", host.name, task.id))
        })
    }

    /// Holds back the success in `step` until each replica has lasted.
    pub fn review(&mut self, now: Instant, job: &Job, step: Step) -> Step {
        if job.summary.batch || !job.spec["ready"].is_null() || matches!(step, Step::Failed(_)) {
            return step;
        }
        let is_rolled_out =
            job.rollout.as_ref().is_none_or(|it| it.state == RolloutState::Complete);
        let (name, seconds, mut is_young) = (&job.summary.name, USEFUL_LIFE.as_secs(), false);
        let live = job
            .tasks
            .iter()
            .filter(|it| matches!(it.state, TaskState::Placed | TaskState::Running));
        for task in live.filter(|task| !task.outdated) {
            let restarts = task.restarts;
            let new = Life { first_restarts: restarts, restarts, since: now, has_lasted: false };
            let life = self.0.entry(task.id).or_insert(new);
            if !task.ready || life.restarts != restarts {
                (life.restarts, life.since) = (restarts, now);
            }
            life.has_lasted |= now - life.since >= USEFUL_LIFE;
            if is_rolled_out && !life.has_lasted && restarts >= life.first_restarts + MAX_RESTARTS {
                return Step::Failed(format!(
                    "task {} of {name} keeps exiting within {seconds} s of its start; see `tailbound logs {name}`",
                    task.id
                ));
            }
            is_young |= task.ready && !life.has_lasted;
        }
        match step {
            Step::Done(_) if is_young => Step::Going(format!(
                "it has no `ready` check, so each replica must last for {seconds} s"
            )),
            step => step,
        }
    }
}
