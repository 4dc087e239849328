//! Ends the wait for a rollout that cannot go on. The version is not at fault, and goes on once it can.

use std::time::Duration;

use tailbound_ledger::{Job, Rollout, Steady};

use super::{
    roster::Roster,
    verdict::{is_heard, stays_down},
};
use crate::{Survey, measured::Replica};

/// How long a rollout may stand still before an obstacle. It allows for a host's reboot.
const PATIENCE: Duration = Duration::from_secs(300);

impl<'a> Survey<'a> {
    /// What has kept the job's rollout from taking a step for too long, as a clause.
    pub(crate) fn stall(&self, job: &'a Job) -> Option<String> {
        let is_rolling = job.rollout != Rollout::Complete && job.canary.is_none();
        let tasks = self.ledger.tasks_of(job).map(|(task, _)| task);
        let steps = tasks.filter(|it| it.revision == job.current.revision).map(|it| it.assigned);
        let moved = steps.fold(job.declared.max(self.ledger.course(job).vacated), Steady::max);
        let patience = PATIENCE + job.spec().template.warmup;
        (is_rolling && self.since(moved) > patience).then_some(())?;
        let obstacle = Roster::new(self, job).obstacle(self, |_| true)?;
        Some(format!("it has been blocked for {} s: {obstacle}", patience.as_secs()))
    }
}

impl Roster<'_> {
    /// An empty place, or a replica that `matters` and is down, and so uses up the job's turns.
    pub(super) fn obstacle(
        &self,
        survey: &Survey,
        matters: impl Fn(&Replica) -> bool,
    ) -> Option<String> {
        let is_empty = self.holders.iter().any(Option::is_none);
        let queued =
            self.job.queue().next().map(|it| format!("replica {} waits for a host", it.index));
        let outgoing = self.outgoing().map(|(it, _)| it);
        let down = self.filled().chain(outgoing).filter(|it| matters(it)).find_map(|replica| {
            let Replica { task, host, .. } = replica;
            let (id, name) = (task.id, host.name());
            if host.missed.is_some() && !is_heard(survey, replica) {
                return Some(format!("task {id} is on {name}, which is silent"));
            }
            let cause = task.trouble().map(|it| format!(": {it}")).unwrap_or_default();
            stays_down(survey, replica).then(|| format!("task {id} on {name} is down{cause}"))
        });
        queued.or(self.job.blocked.clone().filter(|_| is_empty)).or(down)
    }
}
