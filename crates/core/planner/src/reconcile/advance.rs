//! Chooses the next step of each of a service's replacements. The ledger has the state machine.
//!
//! A replica that has served is stopped only for a proven successor, or in a counted turn.

use std::{collections::BTreeSet, time::Duration};

use tailbound_ledger::{
    Cause, Change, Intent, Outgoing, Reason, Replacement, Rollout, RolloutChange, Stage, Step,
    Transaction,
};

use super::{
    canary::may_stay,
    rollout::is_to_be_undone,
    roster::{Roster, explain},
    turns::Turns,
    verdict::{Verdict, deadline, is_heard, stays_down},
};
use crate::{Survey, measured::Replica};

/// How long a best-effort successor may queue before an old replica makes way for it, or stays.
pub(super) const QUEUE_PATIENCE: Duration = Duration::from_secs(10);

/// What the stops of one visit may still use up, and what they share.
struct Allowance {
    turns: Turns,
    /// Places that a replica which was scaled away has to serve.
    unserved: usize,
    /// Whether an old best-effort replica may give its room to a queued one.
    may_make_way: bool,
    all_proven: bool,
    is_rolled_out: bool,
    /// Whether every place has a proven replica, but for those that a rollback adds.
    is_put_back: bool,
    /// Places that a proven replica serves from a host that it has to leave.
    lingering: BTreeSet<u32>,
    queued: BTreeSet<u32>,
    /// Places that the last good version serves until the present one takes over.
    fallbacks: BTreeSet<u32>,
}

fn advance(transaction: &mut Transaction, old: Outgoing, reason: Reason, step: Step) {
    super::step(transaction, Change::Rollout(RolloutChange::Advance { old, reason, step }));
}

impl Roster<'_> {
    /// Stops each surplus replica whose place is safely taken, or whose turn has come.
    pub(super) fn stop_surplus(&self, survey: &Survey, transaction: &mut Transaction) {
        if self.surplus.is_empty() {
            return;
        }
        let (mut allowance, is_halted) =
            (self.allowance(survey), is_to_be_undone(survey, self.job));
        let is_held = self.is_held_for_callers();
        for (replica, reason) in &self.surplus {
            let must_wait = is_halted && reason.is_superseded()
                || replica.is_ready() && survey.ledger.polls_may_lag()
                || replica.is_ready() && *reason == Reason::Outdated && is_held;
            if !must_wait && let Some(step) = self.stop(survey, replica, *reason, &mut allowance) {
                advance(
                    transaction,
                    replica.task.outgoing(),
                    *reason,
                    step(explain(*reason, replica)),
                );
            }
        }
    }

    /// The step that stops `replica` now, if any may.
    fn stop(
        &self,
        survey: &Survey,
        replica: &Replica,
        reason: Reason,
        allowance: &mut Allowance,
    ) -> Option<fn(String) -> Step> {
        let (task, is_useless) = (replica.task, self.is_useless(survey, replica, reason));
        let proven =
            |holder: &Option<Replica>| holder.is_some_and(|it| self.is_proven(survey, &it));
        let is_waiting =
            |next: &Option<Replica>| next.is_some_and(|it| it.task.intent == Intent::Wait(task.id));
        let mut take_turn =
            || is_heard(survey, replica) && allowance.turns.take(self.is_serving(survey, replica));
        match (reason, self.holders.get(task.index as usize)) {
            (Reason::Silent, _) => None,
            (Reason::Lost, None) if self.job.awaits_promotion(task) => None,
            // It may be serving, and so runs on for as long as its place needs it.
            (Reason::Lost, place) => place.is_none_or(proven).then_some(Step::Retire),
            (Reason::Outdated | Reason::ScaledDown, place)
                if (self.job.awaits_promotion(task) || self.job.has_lent_place_of(task))
                    && (may_stay(replica) || task.volume.is_some())
                    && !place.is_some_and(is_waiting) =>
            {
                None
            }
            // The replica that it was to replace still serves, so it need not wait for the next version.
            (Reason::Outdated, place)
                if self.job.has_given_up(task)
                    && allowance.fallbacks.contains(&task.index)
                    && !place.is_some_and(is_waiting) =>
            {
                Some(Step::Retire)
            }
            (Reason::ScaledDown, _)
                if replica.is_ready() && allowance.unserved > 0 && !replica.host.draining =>
            {
                allowance.unserved -= usize::from(is_heard(survey, replica));
                None
            }
            (Reason::ScaledDown, _) => Some(Step::Retire),
            // Its host missed the rollout, which is past failing, so no proof would undo it.
            (Reason::Outdated, _) if allowance.is_rolled_out => Some(Step::Retire),
            (Reason::Outdated, _)
                if self.is_given_up(survey, task.index) && allowance.is_put_back =>
            {
                Some(Step::Retire)
            }
            (_, None) => (allowance.all_proven || is_useless).then_some(Step::Retire),
            (Reason::Outdated, Some(None)) if allowance.lingering.contains(&task.index) => {
                Some(Step::Retire)
            }
            // The version that is put back may need its room.
            (Reason::Outdated, Some(None)) if is_useless && self.job.is_undoing_a_failure() => {
                Some(Step::Retire)
            }
            // No drain waits for a best-effort successor that finds no host.
            (_, Some(None)) if replica.host.draining && !task.class.is_committed() => {
                let waited = survey.ledger.replacement(task).map(|it| survey.since(it.since));
                let is_alone = reason == Reason::Draining && self.predecessor(replica).is_none();
                match is_alone && survey.ledger.starts_successor_first(task) {
                    true if !allowance.queued.contains(&task.index) => Some(|_| Step::Begin),
                    true if waited.is_some_and(|it| it < QUEUE_PATIENCE) => None,
                    _ => Some(Step::Requeue),
                }
            }
            (Reason::Moved, Some(None)) => None,
            (_, Some(None)) if allowance.queued.contains(&task.index) => {
                let goes = allowance.may_make_way
                    && self.is_in_the_way(survey, replica)
                    && (take_turn() || is_heard(survey, replica) && self.has_refilled(survey));
                allowance.may_make_way &= !goes;
                goes.then_some(Step::MakeWay)
            }
            (Reason::Labels, Some(None)) if !task.class.is_committed() => {
                (is_useless || take_turn()).then_some(Step::Requeue)
            }
            (_, Some(None)) => None,
            (_, Some(next)) if is_waiting(next) => {
                // No drain is to wait for the successor of one that was down already.
                let step = if replica.is_ready() { Step::Vacate } else { Step::Retire };
                (is_useless || self.is_long_down(survey, replica) || take_turn()).then_some(step)
            }
            (_, Some(holder)) => {
                // A best-effort successor may be waiting for a lock that this one holds.
                let has_waited = reason == Reason::Draining
                    && !task.class.is_committed()
                    && survey
                        .ledger
                        .replacement(task)
                        .is_some_and(|it| survey.since(it.since) > deadline(self.job));
                (proven(holder) || is_useless || has_waited).then_some(Step::Retire)
            }
        }
    }

    fn allowance(&self, survey: &Survey) -> Allowance {
        let are_proven = self.filled().all(|it| self.is_proven(survey, it));
        let lingering = self.lingering().filter(|it| self.is_proven(survey, it));
        let fallbacks = self.outgoing().filter(|(it, reason)| {
            *reason == Reason::Outdated
                && self.job.is_stable(it.task)
                && is_heard(survey, it)
                && self.stays_ready(survey, it)
        });
        Allowance {
            turns: self.turns(survey),
            unserved: self.unserved(survey),
            may_make_way: are_proven && !self.awaits_an_end(survey),
            all_proven: are_proven && self.holders.iter().all(Option::is_some),
            is_rolled_out: self.job.rollout == Rollout::Complete && self.is_staffed(),
            is_put_back: self.job.cause() == Some(Cause::Rollback)
                && (0..).zip(&self.holders).all(|(index, holder)| {
                    self.is_added(index) || holder.is_some_and(|it| self.is_proven(survey, &it))
                }),
            lingering: lingering.map(|it| it.task.index).collect(),
            queued: self.job.queue().map(|it| it.index).collect(),
            fallbacks: fallbacks.map(|(it, _)| it.task.index).collect(),
        }
    }

    /// Takes the steps that stop nothing: begins the replacements that are due, and ends those that
    /// are no longer needed.
    pub(super) fn track_replacements(&self, survey: &Survey, transaction: &mut Transaction) {
        let mut steps = Vec::new();
        for (replica, reason) in &self.surplus {
            let step = match survey.ledger.replacement(replica.task) {
                Some(it) if (it.reason, it.stage) == (*reason, Stage::Serving) => {
                    self.is_futile(survey, replica, it).then_some(Step::Cancel)
                }
                _ => Some(Step::Begin),
            };
            steps.extend(step.map(|step| (replica.task.outgoing(), *reason, step)));
        }
        for (old, replacement) in survey.ledger.replacements(self.job) {
            let step = self.conclude_replacement(survey, old, replacement);
            steps.extend(step.map(|step| (*old, replacement.reason, step)));
        }
        for (old, reason, step) in steps {
            // An earlier step of this visit may have stopped the task.
            let _ = transaction.push(Change::Rollout(RolloutChange::Advance { old, reason, step }));
        }
    }

    /// Whether it is the move of a best-effort replica, whose successor finds no host.
    fn is_futile(&self, survey: &Survey, replica: &Replica, replacement: &Replacement) -> bool {
        replacement.reason == Reason::Moved
            && !replica.task.class.is_committed()
            && self.holders[replica.task.index as usize].is_none()
            && survey.since(replacement.since) >= QUEUE_PATIENCE
    }

    /// The step for a replacement whose old replica has gone, or fills its place again.
    fn conclude_replacement(
        &self,
        survey: &Survey,
        old: &Outgoing,
        it: &Replacement,
    ) -> Option<Step> {
        let job = self.job;
        if it.stage == Stage::Vacated {
            // A best-effort replica that no host takes holds no room, so no drain waits for it.
            let queued = survey.since(job.queued_since.max(survey.ledger.course(job).vacated));
            let is_unplaced =
                queued >= QUEUE_PATIENCE && job.queue().any(|it| it.index == old.index);
            // By now its place is simply down, and a drain that begins later does not wait for that.
            let is_down = !survey.ledger.host(old.host).draining
                && self.filled().any(|next| {
                    next.task.index == old.index
                        && matches!(self.verdict(survey, next), Verdict::Failed(_))
                });
            // A newer version may have outdated the successor, which then fills no place, yet serves.
            let is_served = self.outgoing().any(|(next, reason)| {
                (next.task.index, *reason) == (old.index, Reason::Outdated)
                    && next.task.id > old.task
                    && !next.host.draining
                    && !job.has_given_up(next.task)
                    && self.is_serving(survey, next)
                    && self.is_proven(survey, next)
            });
            return (is_unplaced || is_down || is_served || old.index >= job.current.replicas)
                .then_some(Step::Abandon);
        }
        self.holders.get(old.index as usize)?.filter(|holder| holder.task.id == old.task)?;
        let has_stand_in = it.reason == Reason::Silent
            && self.outgoing().any(|(other, _)| other.task.index == old.index);
        match it.stage {
            Stage::Serving if has_stand_in => Some(Step::Return),
            // One that cannot prove itself again loses its claim, and the stand-in stays.
            _ => (!has_stand_in || survey.since(it.since) > deadline(job)).then_some(Step::Cancel),
        }
    }

    /// Whether nothing is lost with it: it is down, and has never served, is of a failed version, or
    /// would hold up a drain for as long as its job is broken.
    fn is_useless(&self, survey: &Survey, replica: &Replica, cause: Reason) -> bool {
        let has_failed = cause == Reason::Outdated && self.job.is_undoing_a_failure();
        let is_broken = cause == Reason::Draining
            && (stays_down(survey, replica) || self.cannot_stay_up(survey, replica));
        !replica.is_ready()
            && (has_failed || is_broken || survey.ledger.track(replica.task).last_ready.is_none())
    }

    /// Whether it was down before this version came, and for longer than a blip. A group that has
    /// lost its quorum needs several new replicas before the first can be ready.
    fn is_long_down(&self, survey: &Survey, replica: &Replica) -> bool {
        let last = survey.ledger.track(replica.task).last_ready;
        stays_down(survey, replica) && last.is_some_and(|last| last <= self.job.declared)
    }

    /// Whether the room that was last freed for this version has been taken. If so, the places
    /// that are still empty were not emptied by it, and waiting will not fill them.
    fn has_refilled(&self, survey: &Survey) -> bool {
        survey.ledger.ways().all(|(job, _)| job.id != self.job.id)
    }

    /// Whether a queued replica has waited long enough, and would fit where `replica` is.
    fn is_in_the_way(&self, survey: &Survey, Replica { task, host, .. }: &Replica) -> bool {
        let (job, spec) = (self.job, &*self.job.release_at(task.index).spec);
        survey.since(job.queued_since) >= QUEUE_PATIENCE
            && host.is_open()
            && survey.ledger.missing_label(host, spec).is_none()
            && survey.port_room_of(host, job, spec, Some(task.id)).is_ok()
            && spec.template.memory <= host.spare_memory() + task.size.memory
    }

    /// How many places have no ready replica, so that one which was scaled away must serve for each.
    /// A place that has found no room is left out, since it may need the room of that very replica.
    fn unserved(&self, survey: &Survey) -> usize {
        let job = self.job;
        let replicas = self.filled().chain(self.outgoing().map(|(it, _)| it));
        let serving = replicas.filter(|it| it.is_ready() && is_heard(survey, it));
        let served: BTreeSet<_> = serving.map(|it| it.task.index).collect();
        let has_queued = job.queued() > 0 && survey.since(job.queued_since) >= QUEUE_PATIENCE;
        let lacks_room = !job.has_volumes() && (job.blocked.is_some() || has_queued);
        let places = (0..).zip(&self.holders).filter(|(index, _)| !served.contains(index));
        places.filter(|(_, holder)| holder.is_some() || !lacks_room).count()
    }
}
