//! Remembers what the program that a rollout replaces did. Its replicas, and the leader that saw them,
//! may be gone before a new one is judged.

use std::collections::BTreeMap;

use tailbound_ledger::{Change, Habits, Job, RolloutChange, Task, Transaction};
use tailbound_model::JobId;
use tailbound_wire::{Digest, USEFUL_LIFE};

use super::verdict::{SETTLE, must_prove_itself};
use crate::Survey;

/// What this leader has seen in each rollout. From cluster version 2 on, the log has the habits too.
#[derive(Clone, Debug, Default)]
pub(crate) struct SeenHabits(BTreeMap<JobId, Habits>);

impl SeenHabits {
    /// Looks at the job's old replicas, if another program is replacing them.
    pub(super) fn observe(&mut self, survey: &Survey, job: &Job) -> Option<Habits> {
        // Replicas of one program may differ, as an active one and its standby do.
        let old = job.stable().filter(|old| old.spec.template != job.spec().template);
        let Some(old) = old.filter(|_| must_prove_itself(job)) else {
            self.0.remove(&job.id);
            return None;
        };
        let any = |shows: &dyn Fn(&Task, &Digest) -> bool| {
            survey.ledger.tasks_of(job).any(|(task, host)| {
                job.is_stable(task) && survey.digest(host).is_some_and(|it| shows(task, it))
            })
        };
        let listens = any(&|task, digest| digest.listening.contains(&task.id));
        let is_active = |task: &Task, digest: &Digest| {
            digest.listening.contains(&task.id) && !digest.unopened.contains(&task.id)
        };
        let stands_by = |task: &Task, digest: &Digest| {
            let (closed, needed) = match digest.listening.contains(&task.id) {
                true => (&digest.unopened, USEFUL_LIFE + job.template_of(task).warmup),
                false => (&digest.closed, SETTLE),
            };
            task.was_ready() && closed.contains(&task.id) && survey.since(task.since) >= needed
        };
        let seen = self.0.get(&job.id).copied();
        let mut known = [survey.ledger.course(job).habits].into_iter().chain(seen);
        let mut habits = known.find(|it| it.revision == old.revision).unwrap_or_default();
        habits.revision = old.revision;
        habits.listened |= listens;
        habits.had_standby |= any(&is_active) && any(&stands_by);
        if self.0.insert(job.id, habits).is_none() {
            self.0.retain(|id, _| survey.ledger.job(*id).is_some_and(|it| !it.stopped));
        }
        Some(habits)
    }
}

/// Logs `habits` for the next leader, if they are news.
pub(super) fn record(transaction: &mut Transaction, job: &Job, habits: Option<Habits>) {
    let ledger = transaction.ledger();
    if let Some(habits) = habits
        && ledger.cluster_version() >= 2
        && ledger.job(job.id).is_some_and(|it| it.current.version == job.current.version)
        && ledger.course(job).habits != habits
    {
        super::step(
            transaction,
            Change::Rollout(RolloutChange::NoteHabits { job: job.id, habits }),
        );
    }
}
