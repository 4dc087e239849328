//! Remembers what the program that a rollout replaces did. Its replicas, and the leader that saw them,
//! may be gone before a new one is judged.

use std::collections::BTreeMap;

use tailbound_ledger::{Change, Habits, Job, Release, RolloutChange, Task, Transaction};
use tailbound_model::JobId;
use tailbound_wire::{Digest, USEFUL_LIFE};

use super::{
    roster::Roster,
    verdict::{DEADLINE, SETTLE, must_prove_itself},
};
use crate::Survey;

/// One crash may be a mishap.
const MAX_CRASHES: u8 = 2;

/// What this leader has seen in each rollout. From cluster version 2 on, the log has the habits too.
#[derive(Clone, Debug, Default)]
pub(crate) struct SeenHabits(BTreeMap<JobId, Seen>);

#[derive(Clone, Copy, Debug)]
struct Seen {
    habits: Habits,
    excuse: Option<f32>,
}

impl SeenHabits {
    /// The share of misses that the job's old replicas excused in a successor, when last measured.
    pub(super) fn excuse(&self, job: &Job) -> Option<f32> {
        self.0.get(&job.id)?.excuse
    }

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
        let mut known =
            [survey.ledger.course(job).habits].into_iter().chain(seen.map(|it| it.habits));
        let mut habits = known.find(|it| it.revision == old.revision).unwrap_or_default();
        habits.revision = old.revision;
        habits.listened |= listens;
        habits.had_standby |= any(&is_active) && any(&stands_by);
        habits.crashed |= any(&|task, digest| {
            digest.supervised.crashes.contains_key(&task.id) && survey.since(task.since) < DEADLINE
        });
        let excuse = job.spec().template.promise.as_ref().and_then(|promise| {
            let replicas = survey.replicas(job).into_iter();
            let old = replicas.filter(|it| job.is_stable(it.task) && it.measured.is_some());
            old.map(|it| it.lapses().excuse(promise)).reduce(f32::max).or_else(|| seen?.excuse)
        });
        if self.0.insert(job.id, Seen { habits, excuse }).is_none() {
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

impl Roster<'_> {
    /// Whether it runs a new program whose spells of work keep ending in a failure, as the old one's did not.
    pub(super) fn has_begun_to_crash(&self, survey: &Survey, task: &Task) -> bool {
        let (job, ledger) = (self.job, survey.ledger);
        let old = ledger.course(job).habits;
        let is_replaced = |it: &Release| it.revision == old.revision;
        let earlier = || job.previous_program().into_iter().chain(job.previous_template());
        let is_on_trial = must_prove_itself(job) && job.stable().is_some_and(is_replaced)
            || (ledger.is_watched(job) || ledger.is_prolonged(job)) && earlier().any(is_replaced);
        let digest = survey.digest(ledger.host(task.host));
        is_on_trial
            && !old.crashed
            && task.revision == job.current.revision
            && ledger.keeps_exiting(task)
            && digest.and_then(|it| it.supervised.crashes.get(&task.id)) >= Some(&MAX_CRASHES)
    }
}
