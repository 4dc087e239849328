//! Finds the replicas that should leave their hosts: all on a sick host, and one that is slow by itself.

use tailbound_ledger::{Job, Transaction};
use tailbound_model::Class;
use tailbound_wire::Ground;

use super::{roster::Roster, separate::MOVE_INTERVAL};
use crate::{
    Planner, Survey,
    assess::describe,
    health::{is_batch_cleared, most},
    measured::{Breach, Replica},
    placement::{Opening, Urgency, grant_openings},
};

/// A breach of this many windows has outlasted its host's controller, and is no hiccup.
const SLOW_WINDOWS: u8 = 10;
/// Stalls that come and go often end by themselves, and are told of after this many.
const FITFUL_WINDOWS: u8 = 40;
/// After this many they are the host's, if the replica once held there without them.
const LASTING_FITS: u8 = 60;
/// A short freeze does not tell who causes stalls. A host that is this sure of a best-effort culprit does.
const SUSPECT: f32 = 0.5;
const IMMOVABLE: &str = "it cannot be replaced while it runs";

impl Planner {
    /// Moves the replicas that should leave their hosts, replacement first, or says why they stay.
    pub(super) fn leave_slow_host(
        &mut self,
        survey: &Survey,
        transaction: &mut Transaction,
        roster: &Roster,
    ) -> Result<(), String> {
        let leaving = leavers(survey, roster)?;
        let Some((_, reason)) = leaving.first() else { return Ok(()) };
        let openings =
            Vec::from_iter(leaving.iter().map(|(it, why)| Opening::moving(it.task, why.clone())));
        grant_openings(survey, &mut self.rng, transaction, (roster.job, Urgency::Owed), &openings)
            .map_err(|no_room| format!("{reason}; no room for a replacement: {no_room}"))
    }
}

/// The replicas that should move, each with the reason, or why one that is in trouble stays.
fn leavers<'a>(survey: &Survey, roster: &Roster<'a>) -> Result<Vec<(Replica<'a>, String)>, String> {
    let job = roster.job;
    // Reserved work keeps things in its memory and its folder that a move would lose.
    let promised = roster.filled().filter(|it| it.task.class == Class::Guaranteed);
    let on_sick_hosts = Vec::from_iter(promised.filter_map(|it| {
        Some((*it, format!("{} is sick: {}", it.host.name(), it.host.sickness()?.reason)))
    }));
    if let Some((replica, reason)) = on_sick_hosts.iter().find(|(it, _)| is_immovable(job, it)) {
        return Err(format!("{reason}; task {} stays, since {IMMOVABLE}", replica.task.id));
    }
    // During a rollout, a replica that is slow by itself may be so because of its version.
    if !on_sick_hosts.is_empty() || !(roster.is_settled() || roster.only_awaits_promotion()) {
        return Ok(on_sick_hosts);
    }
    // A slow dependency or too much traffic shows on most replicas, and no move would mend it.
    let slow = roster.filled().filter(|it| is_slow_by_itself(survey, it)).filter_map(|replica| {
        let peers = Vec::from_iter(survey.peers(replica).filter(|it| it.tail().is_some()));
        // A peer that came to relieve it has not been through what it has.
        let has_lasted =
            |it: &Replica| it.measured.is_some_and(|it| it.1.windows >= SLOW_WINDOWS.into());
        most(peers.iter().map(|it| it.is_well() && has_lasted(it)))
            .then(|| (replica, bar_to_a_move(survey, job, replica, &peers)))
    });
    let Some((replica, bar)) = slow.min_by_key(|(_, bar)| bar.is_some()) else {
        return Ok(Vec::new());
    };
    let evidence = format!("while the replicas elsewhere are well: {}", describe(replica));
    if let Some(bar) = bar {
        return Err(format!("a replica is slow {evidence}; it stays, since {bar}"));
    }
    let host = replica.host.name();
    Ok(vec![(*replica, format!("{host} has turned slow, which no throttle cures, {evidence}"))])
}

fn is_immovable(job: &Job, replica: &Replica) -> bool {
    replica.task.volume.is_some() || job.spec().stops_first()
}

fn is_slow_by_itself(survey: &Survey, replica: &Replica) -> bool {
    let breach = replica.measured.map(|(_, usage)| usage.breach).unwrap_or_default();
    (is_steady(breach) || breach.fitful_for() >= FITFUL_WINDOWS) && !survey.is_pressed(replica)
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

/// Why a replica that is slower than its `peers` should not move.
fn bar_to_a_move(
    survey: &Survey,
    job: &Job,
    replica: &Replica,
    peers: &[Replica],
) -> Option<&'static str> {
    let breach = replica.measured.map(|(_, usage)| usage.breach).unwrap_or_default();
    let rested = job.moved.is_none_or(|moved| survey.since(moved) >= MOVE_INTERVAL);
    if is_immovable(job, replica) {
        Some(IMMOVABLE)
    } else if !is_steady(breach) && !breach.has_held {
        Some("it stalls now and then, and always has, which a move seldom mends")
    } else if !is_steady(breach)
        && (breach.fitful_for() < LASTING_FITS || !rested || has_suspect(survey, replica))
    {
        Some("it only stalls now and then, which may yet end without a move")
    } else if survey.has_too_much_traffic(replica, peers) {
        Some("it gets far more traffic than any replica has held; spread the traffic evenly")
    } else if !breach.has_held && !rested {
        Some("it has just moved, and may have brought its trouble along")
    } else if is_steady(breach) && !is_batch_cleared(survey, replica.host) {
        Some("its host's best-effort work has yet to be ruled out as the cause")
    } else {
        None
    }
}
