//! Tends running services: replaces, rolls out, trims, sizes, separates and spreads their replicas.
//!
//! Each step compares what a job has with what it should have, so a step that is lost to a failover
//! or a conflict is simply drafted again.

mod depend;
mod overbooked;
mod precedence;
mod prove;
mod replace;
mod respread;
mod rollout;
mod roster;
mod schedule;
mod separate;
mod sizing;
mod slow_host;
mod trim;
mod verdict;
mod wish;

use std::time::Duration;

use tailbound_ledger::{Change, Draft, Job, Rollout, Transaction};
use tailbound_model::{JobId, Mono};

use crate::{Fleet, Planner, Survey, measured::Replica};
use roster::Roster;

/// The shortest time between two visits to one job.
const SWEEP_INTERVAL: Duration = Duration::from_millis(200);
/// The shortest time between two rewrites of why a job is blocked, whose figures change every second.
const REASON_INTERVAL: Duration = Duration::from_secs(10);
/// Tasks looked at in one call: about a millisecond.
const TASKS_PER_CALL: usize = 2000;
/// A visit to a job, or a drafted change, costs about as much as this many tasks.
const VISIT_COST: usize = 10;

/// How far the planner has come in its round of all jobs.
#[derive(Clone, Debug, Default)]
pub(crate) struct Sweep {
    next: Option<JobId>,
    began: Mono,
}

impl Planner {
    /// Visits the next few services and adds what they need to `draft`. Call it every 10 ms or so.
    /// Returns the jobs that needed something.
    pub fn reconcile(&mut self, draft: &mut Draft, fleet: &Fleet, now: Mono) -> Vec<JobId> {
        if self.sweep.next.is_none() && now.since(self.sweep.began) >= SWEEP_INTERVAL {
            self.sweep = Sweep { next: Some(JobId(0)), began: now };
        }
        let (mut cost, mut needy) = (0, Vec::new());
        while cost < TASKS_PER_CALL
            && let Some(next) = self.sweep.next
        {
            let ledger = draft.ledger();
            let Some(job) = ledger.tended_from(next).next() else {
                self.sweep.next = None;
                break;
            };
            let id = job.id;
            self.sweep.next = Some(JobId(id.0 + 1));
            cost +=
                job.live.len() + job.blocked.as_ref().map_or(0, |_| ledger.host_slots() as usize);
            let changes = self.visit(draft, fleet, now, id);
            cost += VISIT_COST * (1 + changes);
            needy.extend((changes > 0).then_some(id));
        }
        needy
    }

    /// Adds what one service or schedule needs to `draft`, and returns the number of changes.
    pub fn visit(&mut self, draft: &mut Draft, fleet: &Fleet, now: Mono, id: JobId) -> usize {
        let survey = Survey { ledger: draft.ledger(), fleet, now };
        let Some(job) = survey.ledger.tended_from(id).next().filter(|job| job.id == id) else {
            return 0;
        };
        let mut transaction = Transaction::new(survey.ledger);
        self.tend(&survey, &mut transaction, job);
        let command = transaction.finish(None);
        let changes = command.changes.len();
        if changes > 0 {
            draft.push(command);
        }
        changes
    }

    /// Takes the first step that has anything to do; the next visit sees its result.
    fn tend(&mut self, survey: &Survey, transaction: &mut Transaction, job: &Job) {
        if job.spec().shape.is_batch() {
            return schedule::start_due_run(survey, transaction, job);
        }
        let roster = Roster::new(survey, job);
        let mut no_way_back = None;
        if rollout::is_to_be_undone(survey, job) {
            no_way_back = self.undo(survey, transaction, &roster);
        } else if !self.prove(survey, transaction, &roster) {
            self.steer_rollout(survey, transaction, &roster);
        }
        if transaction.is_empty() {
            roster.record_proofs(survey, transaction);
            roster.forgo_unplaced(survey, transaction);
            roster.trim(survey, transaction);
        }
        if !transaction.is_empty() || !job.class().is_committed() {
            return;
        }
        let mut blocked = self.replace_missing(survey, transaction, &roster).err();
        // A replica that is missing matters more than a rollback that may never come.
        let keeps_room =
            |it: &Replica| it.task.charge != it.task.size && it.host.can_bequeath(it.task);
        if blocked.is_some()
            && transaction.is_empty()
            && job.rollout == Rollout::Rolling
            && roster.filled().any(keeps_room)
        {
            return step(transaction, Change::FreeKeptRoom(job.id));
        }
        if blocked.is_none() && transaction.is_empty() && roster.is_settled() {
            blocked = self.leave_overbooked_host(survey, transaction, &roster).err();
            if transaction.is_empty() {
                blocked = blocked.or(self.leave_slow_host(survey, transaction, &roster).err());
            }
            if transaction.is_empty() {
                blocked = self.size(survey, transaction, &roster).err().or(blocked);
            }
            if transaction.is_empty() {
                self.separate(survey, transaction, &roster);
            }
            if transaction.is_empty() {
                self.respread(survey, transaction, &roster);
            }
        }
        if transaction.is_empty() {
            let serving: Vec<_> = roster.filled().filter(|replica| replica.is_ready()).collect();
            survey.learn(job, &serving).into_iter().for_each(|change| step(transaction, change));
        }
        depend::tie(survey, transaction, job);
        say_blocked(survey, transaction, job, no_way_back.or(blocked));
    }
}

fn say_blocked(survey: &Survey, transaction: &mut Transaction, job: &Job, reason: Option<String>) {
    let outdated = reason != job.blocked && survey.since(job.blocked_at) >= REASON_INTERVAL;
    if outdated || reason.is_some() != job.blocked.is_some() {
        step(transaction, Change::Block { job: job.id, reason });
    }
}

/// Adds a change that was derived from the transaction's own ledger, and so cannot conflict with it.
fn step(transaction: &mut Transaction, change: Change) {
    let pushed = transaction.push(change);
    debug_assert_eq!(pushed, Ok(()));
}
