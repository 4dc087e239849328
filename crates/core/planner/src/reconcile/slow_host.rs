//! Replaces a replica whose host has turned slow for reasons that the cluster does not control.

use tailbound_ledger::{Job, Transaction};
use tailbound_wire::{BudgetState, Ground};

use super::{roster::Roster, separate::MOVE_INTERVAL};
use crate::{
    Planner, Survey,
    assess::describe,
    measured::{Breach, Replica},
    placement::{Opening, Urgency, grant_openings},
};

/// A breach of this many windows has outlasted its host's controller, and is no hiccup.
const SLOW_WINDOWS: u8 = 10;
/// Stalls that come and go often end by themselves, and are told of after this many.
const FITFUL_WINDOWS: u8 = 40;
/// After this many they are the host's, if the replica once held there without them.
const LASTING_FITS: u8 = 60;
/// A replica with this many times any traffic that has held may be slow on any host.
const UNEVEN: f32 = 1.5;
/// A host that is this sure of a best-effort culprit gets this many windows to deal with it. It has
/// frozen every job by then, and the cap may be one from an earlier quarrel.
const SUSPECT: f32 = 0.5;
const SUSPECT_WINDOWS: u8 = 16;

impl Planner {
    /// Moves one replica that stays in breach while its peers are well, replacement first, or says
    /// why it stays.
    pub(super) fn leave_slow_host(
        &mut self,
        survey: &Survey,
        transaction: &mut Transaction,
        roster: &Roster,
    ) -> Result<(), String> {
        let job = roster.job;
        let slow =
            roster.filled().filter(|it| is_slow_by_itself(survey, it)).filter_map(|replica| {
                Some((replica, bar_to_a_move(survey, job, replica, peers_rate(roster, replica)?)))
            });
        let Some((replica, bar)) = slow.min_by_key(|(_, bar)| bar.is_some()) else { return Ok(()) };
        let evidence = format!("while the replicas elsewhere are well: {}", describe(replica));
        if let Some(bar) = bar {
            return Err(format!("a replica is slow {evidence}; it stays, since {bar}"));
        }
        let reason =
            format!("{} has turned slow, which no throttle cures, {evidence}", replica.host.name());
        let opening = Opening::moving(replica.task, reason.clone());
        grant_openings(survey, &mut self.rng, transaction, (job, Urgency::Owed), &[opening])
            .map_err(|no_room| format!("{reason}; no room for a replacement: {no_room}"))
    }
}

fn is_slow_by_itself(survey: &Survey, replica: &Replica) -> bool {
    let breach = replica.measured.map(|(_, usage)| usage.breach).unwrap_or_default();
    let is_slow = match is_steady(breach) {
        true => breach.lasted >= SUSPECT_WINDOWS || !has_suspect(survey, replica),
        false => breach.fitful_for() >= FITFUL_WINDOWS,
    };
    is_slow && !survey.is_pressed(replica)
}

fn is_steady(breach: Breach) -> bool {
    breach.lasted >= SLOW_WINDOWS && !breach.is_fitful()
}

fn has_suspect(survey: &Survey, replica: &Replica) -> bool {
    let batch = survey.digest(replica.host).into_iter().flat_map(|digest| &digest.batch);
    batch.filter_map(|job| job.restraint).any(|it| {
        it.victim == replica.task.job && it.ground != Ground::Experiment && it.confidence >= SUSPECT
    })
}

/// Why a slow replica should not move, if its busiest peer that holds has `peers_rate`.
fn bar_to_a_move(
    survey: &Survey,
    job: &Job,
    replica: &Replica,
    peers_rate: f32,
) -> Option<&'static str> {
    let breach = replica.measured.map(|(_, usage)| usage.breach).unwrap_or_default();
    let rested = job.moved.is_none_or(|moved| survey.since(moved) >= MOVE_INTERVAL);
    let proof = survey.model(job).and_then(|model| model.proof(f32::INFINITY));
    let held = peers_rate.max(breach.held_rate).max(proof.map_or(0.0, |point| point.rate));
    if replica.task.volume.is_some() || job.spec().stops_first() {
        Some("it cannot be replaced while it runs")
    } else if !is_steady(breach) && !breach.has_held {
        Some("it stalls now and then, and always has, which a move seldom mends")
    } else if !is_steady(breach)
        && (breach.fitful_for() < LASTING_FITS || !rested || has_suspect(survey, replica))
    {
        Some("it only stalls now and then, which may yet end without a move")
    } else if rate(replica) > UNEVEN * held {
        Some("it gets far more traffic than any replica has held; spread the traffic evenly")
    } else if !breach.has_held && !rested {
        Some("it has just moved, and may have brought its trouble along")
    } else {
        None
    }
}

fn rate(replica: &Replica) -> f32 {
    replica.measured.map_or(0.0, |(_, usage)| usage.recent.rate)
}

/// The traffic of the busiest peer that holds, if most do. A slow dependency or too much traffic shows
/// on most replicas, and no move would mend it.
fn peers_rate(roster: &Roster, replica: &Replica) -> Option<f32> {
    let peers = roster.filled().filter(|peer| peer.host.id != replica.host.id);
    let (well, ill): (Vec<&Replica>, Vec<_>) = peers
        .filter(|peer| peer.tail().is_some())
        .partition(|peer| peer.budget() != BudgetState::Breached && peer.tail() < Some(1.0));
    (well.len() > ill.len()).then(|| well.into_iter().map(rate).fold(0.0, f32::max))
}
