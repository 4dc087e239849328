//! Tends running services: replaces, rolls out, trims, sizes, separates and spreads their replicas.
//!
//! Each step compares what a job has with what it should have, so a step that is lost to a failover
//! or a conflict is simply drafted again.

mod advance;
mod agenda;
mod autoscale;
mod bouts;
mod canary;
mod closed;
mod control;
mod crashes;
mod depend;
mod every_host;
mod habits;
mod hearing;
mod judgement;
mod lives;
mod overbooked;
mod precedence;
mod prove;
mod replace;
mod respread;
mod rollout;
mod roster;
mod schedule;
mod separate;
mod shortage;
mod sides;
mod sizing;
mod slow_host;
mod stall;
mod trial;
mod turns;
mod unverified;
mod verdict;
mod width;
mod wish;

use std::time::Duration;

use tailbound_ledger::{
    Change, Draft, Job, JobChange, Reason, Rollout, RolloutChange, Stage, Transaction,
};
use tailbound_model::{JobId, Mono};

use crate::{Fleet, Planner, Survey, measured::Replica};
pub(crate) use agenda::Agenda;
use agenda::Pace;
pub(crate) use habits::SeenHabits;
pub(crate) use hearing::Hearings;
pub(crate) use rollout::is_to_be_undone;
use roster::Roster;

/// A version that has yet to be shown to keep its promise is visited each second for this long.
const LEARNING: Duration = Duration::from_secs(120);
/// The shortest time between two rewrites of why a job is blocked, whose figures change every second.
const REASON_INTERVAL: Duration = Duration::from_secs(10);
/// Tasks looked at in one call, for each of the agenda's two lines.
const TASKS_PER_CALL: usize = 2000;
/// A visit to a job, or a drafted change, costs about as much as this many tasks.
const VISIT_COST: usize = 10;

/// One concern of a visit. It says what is in the way if it cannot do what is needed.
type Duty = fn(&mut Planner, &Survey, &mut Transaction, &Roster) -> Result<(), String>;

/// What cannot wait for a rollout or a move to end.
const URGENT: [Duty; 2] = [Planner::leave_slow_host, Planner::autoscale];

/// What a service with no replacement under way may need, most pressing first.
const UPKEEP: [Duty; 5] = [
    Planner::leave_overbooked_host,
    Planner::leave_slow_host,
    Planner::size,
    |planner, survey, transaction, roster| {
        planner.separate(survey, transaction, roster);
        Ok(())
    },
    |planner, survey, transaction, roster| {
        planner.respread(survey, transaction, roster);
        Ok(())
    },
];

impl Planner {
    /// Visits the next few jobs that are due, and adds what they need to `draft`. Call it every 10 ms
    /// or so. Returns the jobs that needed something, in the order in which they should get it.
    pub fn reconcile(&mut self, draft: &mut Draft, fleet: &Fleet, now: Mono) -> Vec<JobId> {
        self.agenda.follow(&Survey { ledger: draft.ledger(), fleet, now });
        let mut needy = self.review_waits(draft, fleet, now);
        for is_short in [true, false] {
            let mut cost = 0;
            while cost < TASKS_PER_CALL {
                let survey = Survey { ledger: draft.ledger(), fleet, now };
                let next = if is_short {
                    self.agenda.next_short()
                } else {
                    self.agenda.next_other(&survey)
                };
                let Some(id) = next else { break };
                let Some(job) = survey.ledger.job(id) else { continue };
                let searched = job.blocked.as_ref().map_or(0, |_| survey.ledger.host_slots());
                cost += job.live.len() + searched as usize;
                let (changes, pace) = self.attend(draft, fleet, now, id);
                self.agenda.note_visit(id, now, pace, changes);
                cost += VISIT_COST * (1 + changes);
                needy.extend((changes > 0).then_some(id));
            }
        }
        needy
    }

    /// Whether a job that [`Planner::reconcile`] has just named lacks replicas, or has been changed by a user.
    pub fn is_pressing(&self, job: JobId) -> bool {
        self.agenda.is_pressing(job)
    }

    /// Adds what one service or schedule needs to `draft`, and returns the number of changes.
    pub fn visit(&mut self, draft: &mut Draft, fleet: &Fleet, now: Mono, id: JobId) -> usize {
        self.attend(draft, fleet, now, id).0
    }

    fn attend(&mut self, draft: &mut Draft, fleet: &Fleet, now: Mono, id: JobId) -> (usize, Pace) {
        if self.release(draft, fleet, now, id) {
            return (1, Pace::Active);
        }
        let survey = Survey { ledger: draft.ledger(), fleet, now };
        let Some(job) = survey.ledger.tended_from(id).next().filter(|job| job.id == id) else {
            return (0, Pace::Resting);
        };
        let mut transaction = Transaction::new(survey.ledger);
        let pace = if job.spec().shape.is_batch() {
            schedule::start_due_run(&survey, &mut transaction, job);
            Pace::Active
        } else {
            let habits = self.habits.observe(&survey, job);
            let old_listened = habits.is_some_and(|it| it.listened && !it.had_standby);
            let roster = Roster { old_listened, ..Roster::new(&survey, job) };
            self.tend(&survey, &mut transaction, &roster);
            trial::record(&survey, &mut transaction, &roster);
            canary::record_evidence(&survey, &mut transaction, job);
            roster.record_bouts(&survey, &mut transaction);
            depend::note_proxies(&survey, &mut transaction, job);
            habits::record(&mut transaction, job, habits);
            pace_of(&survey, &roster)
        };
        let command = transaction.finish(None);
        let changes = command.changes.len();
        if changes == 0 {
            return (0, pace);
        }
        draft.push(command);
        // The draft may never commit.
        (changes, Pace::Active)
    }

    /// Takes the first step that has anything to do; the next visit sees its result.
    fn tend(&mut self, survey: &Survey, transaction: &mut Transaction, roster: &Roster) {
        let job = roster.job;
        replace::stop_withheld(survey, transaction, job);
        let mut stuck = every_host::follow_hosts(survey, transaction, job).err();
        if !transaction.is_empty() {
            return;
        }
        if rollout::is_to_be_undone(survey, job) {
            stuck = self.undo(survey, transaction, roster);
        } else {
            self.judge(survey, transaction, roster);
        }
        if transaction.is_empty() {
            stuck = stuck.or(self.promote_if_good(survey, transaction, roster).err());
        }
        if transaction.is_empty() {
            roster.keep_places(transaction);
            roster.lend_places(survey, transaction);
        }
        if !transaction.is_empty() {
            return;
        }
        roster.record_proofs(survey, transaction);
        roster.stop_surplus(survey, transaction);
        if transaction.is_empty() && job.class().is_committed() {
            let blocked = self.provide(survey, transaction, roster);
            depend::tie(survey, transaction, job, &mut self.fanouts);
            say_blocked(survey, transaction, job, stuck.or(blocked));
        }
        roster.track_replacements(survey, transaction);
    }

    /// Gets a committed service the room that it lacks, or says why it cannot have it.
    fn provide(
        &mut self,
        survey: &Survey,
        transaction: &mut Transaction,
        roster: &Roster,
    ) -> Option<String> {
        let job = roster.job;
        let mut blocked = self.replace_missing(survey, transaction, roster).err();
        // A replica that is missing matters more than a rollback that may never come.
        let keeps_room =
            |it: &Replica| it.task.charge != it.task.size && it.host.can_bequeath(it.task);
        if blocked.is_some()
            && transaction.is_empty()
            && job.rollout == Rollout::Rolling
            && roster.filled().any(keeps_room)
        {
            step(transaction, Change::Rollout(RolloutChange::FreeKeptRoom(job.id)));
            return job.blocked.clone();
        }
        let duties = match roster.is_settled() {
            _ if job.spec().template.every_host => &[],
            true => &UPKEEP[..],
            false if roster.only_awaits_promotion() => &canary::UPKEEP,
            false if rollout::is_to_be_undone(survey, job) => &[],
            false => &URGENT,
        };
        if blocked.is_none() {
            for duty in duties {
                if transaction.is_empty() {
                    blocked = duty(self, survey, transaction, roster).err().or(blocked);
                }
            }
        }
        if transaction.is_empty() {
            let serving: Vec<_> = roster.newest().filter(|replica| replica.is_ready()).collect();
            survey.learn(job, &serving).into_iter().for_each(|change| step(transaction, change));
        }
        blocked
    }
}

fn pace_of(survey: &Survey, roster: &Roster) -> Pace {
    let job = roster.job;
    let is_unproven =
        job.spec().template.promise.is_some() && job.vouched != Some(job.current.version);
    let mut replacements = survey.ledger.replacements(job);
    // A stand-in waits for nothing but a change in the ledger.
    let is_replacing =
        replacements.any(|(_, it)| (it.reason, it.stage) != (Reason::Silent, Stage::Serving));
    let is_ailing =
        |it: &Replica| survey.ledger.track(it.task).bouts.is_on || it.host.sickness().is_some();
    if is_replacing
        || roster.filled().any(is_ailing)
        || !roster.is_settled()
        || roster.control.is_some()
        || job.inquiry().is_some()
        || !roster.is_staffed()
        || survey.has_late_proxy(job)
    {
        Pace::Active
    } else if job.blocked.is_some()
        || (is_unproven || job.hearing().is_some()) && survey.since(job.declared) < LEARNING
    {
        Pace::Learning
    } else {
        Pace::Resting
    }
}

fn say_blocked(survey: &Survey, transaction: &mut Transaction, job: &Job, reason: Option<String>) {
    let outdated = reason != job.blocked && survey.since(job.blocked_at) >= REASON_INTERVAL;
    if outdated || reason.is_some() != job.blocked.is_some() {
        step(transaction, Change::Job(JobChange::Block { job: job.id, reason }));
    }
}

/// Adds a change that was derived from the transaction's own ledger, and so cannot conflict with it.
fn step(transaction: &mut Transaction, change: Change) {
    let pushed = transaction.push(change);
    debug_assert_eq!(pushed, Ok(()));
}
