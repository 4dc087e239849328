//! Replaces a replica whose host has turned slow for reasons that the cluster does not control.

use tailbound_ledger::{Job, Transaction};
use tailbound_wire::{BudgetState, Ground};

use super::{roster::Roster, separate::MOVE_INTERVAL};
use crate::{
    Planner, Survey,
    assess::describe,
    measured::Replica,
    placement::{Opening, Urgency, grant_openings},
};

/// A breach of this many windows has outlasted its host's controller, and is no hiccup.
const SLOW_WINDOWS: u8 = 10;
/// A replica with this many times the traffic of any peer that holds would be slow on any host.
const UNEVEN: f32 = 1.5;
/// A host that is this sure of a best-effort culprit gets this many windows to deal with it. It has
/// frozen every job by then, and the cap may be one from an earlier quarrel.
const SUSPECT: f32 = 0.5;
const SUSPECT_WINDOWS: u8 = 16;

impl Planner {
    /// Moves one replica that stays in breach while its peers are well, replacement first.
    pub(super) fn leave_slow_host(
        &mut self,
        survey: &Survey,
        transaction: &mut Transaction,
        roster: &Roster,
    ) {
        let job = roster.job;
        let is_slow = |replica: &&Replica| {
            is_slow_by_itself(survey, replica)
                && may_move(survey, job, replica)
                && are_peers_well(roster, replica)
        };
        let Some(replica) = roster.filled().find(is_slow) else { return };
        let reason = format!(
            "{} has turned slow, which no throttle cures, while the replicas elsewhere are well: {}",
            replica.host.name(),
            describe(replica)
        );
        let opening = Opening::moving(replica.task, reason);
        // With no better host it stays, and its promise shows as broken.
        let _ =
            grant_openings(survey, &mut self.rng, transaction, (job, Urgency::Owed), &[opening]);
    }
}

fn is_slow_by_itself(survey: &Survey, replica: &Replica) -> bool {
    let breach = replica.measured.map(|(_, usage)| usage.breach).unwrap_or_default();
    let lasted = if breach.is_fitful() { 0 } else { breach.lasted };
    let has_suspect = || {
        let batch = survey.digest(replica.host).into_iter().flat_map(|digest| &digest.batch);
        batch.filter_map(|job| job.restraint).any(|it| {
            it.victim == replica.task.job
                && it.ground != Ground::Experiment
                && it.confidence >= SUSPECT
        })
    };
    lasted >= SLOW_WINDOWS
        && (lasted >= SUSPECT_WINDOWS || !has_suspect())
        && !survey.is_pressed(replica)
}

/// A replica that has never done well may have brought its trouble from its last host.
fn may_move(survey: &Survey, job: &Job, replica: &Replica) -> bool {
    let has_held = replica.measured.is_some_and(|(_, usage)| usage.breach.has_held);
    let rested = job.moved.is_none_or(|moved| survey.since(moved) >= MOVE_INTERVAL);
    replica.task.volume.is_none() && !job.spec().stops_first() && (has_held || rested)
}

/// A slow dependency or too much traffic shows on most replicas, and no move would mend it.
fn are_peers_well(roster: &Roster, replica: &Replica) -> bool {
    let rate = |replica: &Replica| replica.measured.map_or(0.0, |(_, usage)| usage.recent.rate);
    let peers = roster.filled().filter(|peer| peer.host.id != replica.host.id);
    let (well, ill): (Vec<&Replica>, Vec<_>) = peers
        .filter(|peer| peer.tail().is_some())
        .partition(|peer| peer.budget() != BudgetState::Breached && peer.tail() < Some(1.0));
    well.len() > ill.len() && well.iter().any(|peer| rate(replica) <= UNEVEN * rate(peer))
}
