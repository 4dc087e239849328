//! Tends a service while its new version is a canary.

use tailbound_ledger::{
    Change, Job, JobChange, Reason, Rollout, RolloutChange, Standing, Transaction,
};
use tailbound_model::Class;

use super::{Duty, advance::QUEUE_PATIENCE, rollout::has_a_host, roster::Roster, step};
use crate::{CanaryState, Planner, Survey, canary::places_kept, measured::Replica};

/// A hold may last for hours, so replicas still leave bad hosts, and a surge still adds some. Sizes
/// wait, since they are learned for one program at a time.
pub(super) const UPKEEP: [Duty; 3] =
    [Planner::leave_overbooked_host, Planner::leave_slow_host, Planner::autoscale];

/// Whether its host can keep a replica that fills no place.
pub(super) fn may_stay(Replica { task, host, .. }: &Replica) -> bool {
    !host.draining && (task.class != Class::Guaranteed || host.sickness().is_none())
}

/// Whether an old replica's own file rules out its host, and allows another. In cluster version 1 such
/// a replica is never moved.
fn lacks_a_label(survey: &Survey, job: &Job, Replica { task, host, .. }: &Replica) -> bool {
    survey.ledger.cluster_version() >= 2
        && job.stable().is_some_and(|old| {
            survey.ledger.missing_label_for(Some(task), host, &old.spec).is_some()
                && has_a_host(survey, old)
        })
}

impl Roster<'_> {
    /// Lends the canaries' places for as long as an old replica beside one is being replaced. Otherwise
    /// the canary would get that one's traffic, which may be all there is.
    pub(super) fn lend_places(&self, survey: &Survey, transaction: &mut Transaction) {
        let (job, spec) = (self.job, self.job.spec());
        let Some(stage) = job.canary.as_ref().filter(|_| job.rollout == Rollout::Rolling) else {
            return;
        };
        let takes_the_place = spec.stops_first() || spec.template.ports.values().any(|it| *it != 0);
        let mut old = survey.replicas(job);
        old.retain(|it| job.awaits_promotion(it.task) && it.host.standing == Standing::Present);
        let is_unsettled = |index| {
            let mut beside = old.iter().filter(|it| it.task.index == index).peekable();
            beside.peek().is_none()
                || beside
                    .any(|it| it.task.leaving || !may_stay(it) || lacks_a_label(survey, job, it))
        };
        let lent = !takes_the_place && (0..stage.replicas.min(stage.kept)).any(is_unsettled);
        // The change also queues the empty places anew, the canaries' first.
        let is_held_up = job.queue().next().is_some_and(|it| job.is_held(it.index))
            && survey.since(job.queued_since) >= QUEUE_PATIENCE
            && job.queue().any(|it| !job.is_held(it.index));
        if lent != stage.lent || is_held_up {
            let (job, version) = (job.id, job.current.version);
            step(transaction, Change::Rollout(RolloutChange::Lend { job, version, lent }));
        }
    }

    /// Keeps the places that the canary's file gives up, so that their old replicas are replaced as ever.
    pub(super) fn keep_places(&self, transaction: &mut Transaction) {
        let job = self.job;
        if let Some(replicas) = places_kept(job).filter(|kept| *kept > job.current.replicas) {
            let reason = format!("it keeps {replicas} replicas until its canary is promoted");
            let size = JobChange::Size { job: job.id, cpu: job.current.cpu, replicas, reason };
            // If its quota forbids that, those replicas still run on.
            let _ = transaction.push(Change::Job(size));
        }
    }

    /// Whether it is in its canary stage, and no replica is being moved.
    pub(super) fn only_awaits_promotion(&self) -> bool {
        self.job.canary.is_some()
            && self.outgoing().all(|(_, why)| matches!(why, Reason::Outdated | Reason::ScaledDown))
    }
}

impl Planner {
    /// Promotes canaries that have done well for their `hold`, or says why the rest has no room.
    pub(super) fn promote_if_good(
        &mut self,
        survey: &Survey,
        transaction: &mut Transaction,
        roster: &Roster,
    ) -> Result<(), String> {
        let good = survey.canary_verdict(roster.job).filter(|it| it.state == CanaryState::Good);
        let has_hold = roster.job.spec().canary.is_some_and(|it| it.hold.is_some());
        if let Some(verdict) = good.filter(|_| has_hold && roster.job.inquiry().is_none()) {
            let changes = self.promote(survey, roster.job, verdict.reason);
            let changes =
                changes.map_err(|refusal| format!("the canary cannot be promoted: {refusal}"))?;
            changes.into_iter().for_each(|change| step(transaction, change));
        }
        Ok(())
    }
}

/// Logs the latest second of the canaries' and the old replicas' requests, once.
pub(super) fn record_evidence(survey: &Survey, transaction: &mut Transaction, job: &Job) {
    if let Some(evidence) = survey.more_canary_evidence(job).map(Box::new) {
        let (job, version) = (job.id, job.current.version);
        // This visit may have ended the canary stage.
        let _ =
            transaction.push(Change::Rollout(RolloutChange::Compare { job, version, evidence }));
    }
}
