//! Stops surplus replicas. One that has served goes only for a proven successor, or in a counted turn.

use std::{collections::BTreeSet, time::Duration};

use tailbound_ledger::{Afterwards, Change, Intent, Rollout, Transaction};

use super::{
    rollout::is_to_be_undone,
    roster::{Roster, Surplus},
    step,
    verdict::{SETTLE, is_heard, stays_down},
};
use crate::{Survey, measured::Replica};

/// How long a best-effort replacement may queue before an old replica makes way for it.
const QUEUE_PATIENCE: Duration = Duration::from_secs(10);
/// Of replicas that stop before their successors start, one in this many is down at a time, and at
/// least one. A group of up to 15 that needs a quorum thus keeps it.
const DOWN_DIVISOR: usize = 8;

/// How many more replicas may be stopped before their successors start.
struct Turns {
    /// Every place that is down counts against those that serve.
    serving: usize,
    /// Only the replacements under way count against those that do not, or none could be mended.
    ailing: usize,
}

impl Turns {
    fn take(&mut self, is_serving: bool) -> bool {
        let left = if is_serving { self.serving } else { self.ailing };
        if left > 0 {
            self.serving -= usize::from(is_serving);
            self.ailing = self.ailing.saturating_sub(1);
        }
        left > 0
    }
}

impl Roster<'_> {
    fn is_serving(&self, survey: &Survey, replica: &Replica) -> bool {
        replica.is_ready()
            && is_heard(survey, replica)
            && !(self.job.is_undoing_a_failure() && replica.is_breaching())
    }

    fn turns(&self, survey: &Survey) -> Turns {
        let (mut served, mut occupied) = (BTreeSet::new(), BTreeSet::new());
        for (replica, _) in self.outgoing() {
            occupied.insert(replica.task.index);
            // One that has only just turned ready may be about to exit, and has no traffic yet.
            let is_up =
                self.is_serving(survey, replica) && survey.since(replica.task.since) >= SETTLE;
            served.extend(is_up.then_some(replica.task.index));
        }
        let (mut down, mut under_way, mut vacant) = (0, 0, 0);
        for (index, holder) in (0..).zip(&self.holders) {
            let is_up = |it: Replica| is_heard(survey, &it) && self.is_proven(survey, &it);
            if !served.contains(&index) && !holder.is_some_and(is_up) {
                down += 1;
                let is_coming = holder.is_some() || !self.job.class().is_committed();
                under_way += usize::from(is_coming && !occupied.contains(&index));
                vacant += usize::from(!is_coming && !occupied.contains(&index));
            }
        }
        let most = match self.job.rollout {
            Rollout::Failed => 1,
            _ => (self.holders.len() / DOWN_DIVISOR).max(1),
        };
        // A bad version must not stay for as long as a host is lost, if a majority can do without one more.
        let is_urgent = self.job.rollout == Rollout::RollingBack
            && down == vacant
            && 2 * (down + 1) < self.holders.len();
        let serving = most.saturating_sub(down).max(is_urgent.into());
        Turns { serving, ailing: most.saturating_sub(under_way) }
    }

    /// Whether nothing is lost with it: it is down, and has never served, is of a failed version, or
    /// would hold up a drain for as long as its job is broken.
    fn is_useless(&self, survey: &Survey, replica: &Replica, cause: Surplus) -> bool {
        let has_failed = cause == Surplus::Outdated && self.job.is_undoing_a_failure();
        let is_broken = cause == Surplus::Draining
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

    /// Lets drains end without the best-effort replicas that no host takes, since those hold no room.
    pub(super) fn forgo_unplaced(&self, survey: &Survey, transaction: &mut Transaction) {
        let (job, ledger) = (self.job, survey.ledger);
        for (index, _) in ledger.owed_by(job) {
            if survey.since(job.queued_since.max(ledger.course(job).vacated)) >= QUEUE_PATIENCE
                && job.queue().any(|it| it.index == index)
            {
                step(transaction, Change::Forgo { job: job.id, index });
            }
        }
    }

    /// Whether a queued replica has waited long enough, and would fit where `replica` is.
    fn is_in_the_way(&self, survey: &Survey, Replica { task, host, .. }: &Replica) -> bool {
        let (job, spec) = (self.job, self.job.spec());
        survey.since(job.queued_since) >= QUEUE_PATIENCE
            && host.is_open()
            && survey.ledger.missing_label(host, spec).is_none()
            && survey.port_room(host, job, Some(task.id)).is_ok()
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

    /// Whether load balancers may still be backing off from an outage, and would miss a withdrawal.
    fn may_go_unnoticed(survey: &Survey) -> bool {
        let (ended, backoff) = survey.ledger.last_outage();
        survey.since(ended) < backoff
    }

    /// Stops each surplus replica whose place is safely taken, or whose turn has come.
    pub(super) fn trim(&self, survey: &Survey, transaction: &mut Transaction) {
        if self.surplus.is_empty() {
            return;
        }
        let job = self.job;
        let proven = |holder: &Option<Replica>| holder.is_some_and(|k| self.is_proven(survey, &k));
        let all_proven = self.holders.iter().all(proven);
        let stand_ins = self.stand_ins().filter(|it| self.is_proven(survey, it));
        let stood_in: BTreeSet<_> = stand_ins.map(|it| it.task.index).collect();
        let queued: BTreeSet<_> = job.queue().map(|it| it.index).collect();
        let rolled_out = job.rollout == Rollout::Complete && self.is_staffed();
        let mut make_way =
            !self.awaits_an_end(survey) && self.filled().all(|it| self.is_proven(survey, it));
        let mut turns = self.turns(survey);
        let mut unserved = self.unserved(survey);
        let is_halted = is_to_be_undone(survey, job);
        for (replica, cause) in &self.surplus {
            let Replica { task, .. } = replica;
            if is_halted && cause.is_superseded()
                || replica.is_ready() && Self::may_go_unnoticed(survey)
            {
                continue;
            }
            let is_useless = self.is_useless(survey, replica, *cause);
            let mut take_turn =
                || is_heard(survey, replica) && turns.take(self.is_serving(survey, replica));
            let mut afterwards = Afterwards::Nothing;
            let stop = match (cause, self.holders.get(task.index as usize)) {
                // It may be serving, and so runs on for as long as its place needs it.
                (Surplus::Lost, place) => place.is_none_or(proven),
                (Surplus::ScaledDown, _)
                    if replica.is_ready() && unserved > 0 && !replica.host.draining =>
                {
                    unserved -= usize::from(is_heard(survey, replica));
                    false
                }
                (Surplus::ScaledDown, _) => true,
                // Its host missed the rollout, which is past failing, so no proof would undo it.
                (Surplus::Outdated, _) if rolled_out => true,
                (_, None) => all_proven || is_useless,
                (Surplus::Outdated, Some(None)) if stood_in.contains(&task.index) => true,
                (_, Some(None)) if queued.contains(&task.index) => {
                    let goes = make_way
                        && self.is_in_the_way(survey, replica)
                        && (take_turn() || is_heard(survey, replica) && self.has_refilled(survey));
                    make_way &= !goes;
                    if goes {
                        step(transaction, Change::MakeWay { job: job.id, host: task.host });
                    }
                    goes
                }
                (Surplus::Labels | Surplus::Draining, Some(None)) if !task.class.is_committed() => {
                    afterwards = Afterwards::Requeue(None);
                    is_useless || take_turn()
                }
                (_, Some(None)) => false,
                (_, Some(Some(next))) if next.task.intent == Intent::Wait(task.id) => {
                    is_useless || self.is_long_down(survey, replica) || take_turn()
                }
                (_, Some(holder)) => proven(holder) || is_useless,
            };
            if stop {
                let (task, reason) = (task.reference(), cause.explain(replica));
                step(transaction, Change::StopTask { task, afterwards, reason });
            }
        }
    }
}
