//! Moves a committed replica away from a service that it keeps in breach.

use std::time::Duration;

use tailbound_ledger::Transaction;
use tailbound_model::{Class, Millicores};
use tailbound_wire::{BudgetState, Resident, Throttle};

use super::roster::Roster;
use crate::{
    Planner, Survey,
    assess::describe,
    measured::Replica,
    placement::{Opening, Urgency, grant_openings},
};

/// A host's committed tasks must have been the same for this many windows.
const JUDGED_WINDOWS: u32 = 15;
/// A breach of this many windows in a row, or this share of a minute, has outlasted the host's own controller.
const LASTING_WINDOWS: u8 = 12;
const LASTING_SHARE: f32 = 0.5;
/// One job moves at most this often, in case moving does not help.
pub(super) const MOVE_INTERVAL: Duration = Duration::from_secs(300);
/// A neighbour that uses less than this is not to blame.
const BUSY: Millicores = Millicores(100);

impl Planner {
    /// Of the tasks on a host with a lasting breach that may move, the newest does, replacement first.
    pub(super) fn separate(
        &mut self,
        survey: &Survey,
        transaction: &mut Transaction,
        roster: &Roster,
    ) {
        let job = roster.job;
        if job.moved.is_some_and(|moved| survey.since(moved) < MOVE_INTERVAL) {
            return;
        }
        let found =
            roster.filled().find_map(|replica| Some((replica, victim_beside(survey, replica)?)));
        if let Some((replica, victim)) = found {
            let reason = format!(
                "task {} is the newest task that can leave a host where {} stays in breach with no batch work to blame: {}",
                replica.task.id,
                survey.job_name(victim.task.job),
                describe(&victim)
            );
            let opening = Opening::moving(replica.task, reason);
            // With no better host it stays, and its promise shows as broken.
            let _ =
                grant_openings(survey, &mut self.rng, transaction, (job, Urgency::New), &[opening]);
        }
    }
}

/// A replica in lasting breach that the departure of `replica` should relieve: itself or a neighbour.
fn victim_beside<'a>(survey: &Survey<'a>, replica: &Replica<'a>) -> Option<Replica<'a>> {
    let host = replica.host;
    let settled = survey.since(host.rearranged).as_secs() >= JUDGED_WINDOWS.into();
    let (view, _) = survey.fresh(host).filter(|_| settled)?;
    let digest = &view.digest;
    let lasting = |resident: &Resident| {
        let budget = resident.budget;
        !resident.warming
            && budget.state == BudgetState::Breached
            && (budget.bad_for >= LASTING_WINDOWS || budget.bad_share >= LASTING_SHARE)
    };
    let measured = view.residents().find(|(resident, _)| lasting(resident))?;
    let victim =
        Replica { task: host.tasks.get(&measured.0.task)?, host, measured: Some(measured) };

    // A guaranteed task never moves for the sake of batch work, so that must be out of the picture.
    let batch_is_clear = digest.best_effort_cpu < BUSY && digest.throttle != Throttle::Selective;
    // Reserved work keeps things in its memory and its folder that a move would lose.
    let newest = host.tasks.values().rfind(|task| {
        task.class == Class::Guaranteed
            && survey.ledger.job(task.job).is_some_and(|job| !job.spec().stops_first())
    })?;
    let neighbours = digest.committed_cpu - measured.0.cpu;
    let crowded = replica.is_crowded(digest);
    if newest.id != replica.task.id || neighbours < BUSY || !(batch_is_clear || crowded) {
        return None;
    }
    // A slow dependency shows on every replica, and no move would mend it.
    let siblings = survey.replicas(survey.ledger.job(victim.task.job)?);
    let fine_elsewhere =
        siblings.iter().any(|sibling| sibling.tail().is_some_and(|tail| tail < 1.0));
    (crowded || fine_elsewhere).then_some(victim)
}
