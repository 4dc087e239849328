//! The reservation that one replica should have, by its program's model and its own tail.

use std::time::Duration;

use tailbound_ledger::Job;
use tailbound_model::Millicores;
use tailbound_wire::{Tail, Throttle};

use super::{precedence::is_set_aside, separate::MOVE_INTERVAL};
use crate::{
    Survey,
    capacity::{FULLNESS, Model, Range, reservation},
    measured::Replica,
};

/// A reservation follows a need that is this many times larger, or the next smaller. The gap keeps
/// noise from resizing it. A declared size is only a guess, and shrinks for as little as it grows.
const GROWTH: f32 = 1.05;
const SHRINKAGE: f32 = 1.25;
/// A replica that misses its target on a crowded host gets this many times its need. After a breach
/// or a move, any replica keeps that much.
const ROOMY: f32 = 1.4;
/// How long that lasts: as long as a host remembers a replica's worst window.
const TROUBLE_MEMORY: Duration = Duration::from_secs(900);
/// Too little room breaks a promise and too much only wastes it, so a replica shrinks only after this
/// many windows at its level of traffic, with none bad.
const CALM_WINDOWS: u8 = 15;

/// A size that differs enough from the one that the replica has.
pub(super) struct Wish<'a> {
    pub(super) replica: &'a Replica<'a>,
    pub(super) cpu: Millicores,
    pub(super) reason: String,
    /// Whether its promised rate takes more than its reservation is meant to give.
    pub(super) outgrown: bool,
    /// Whether to look elsewhere if its host cannot give that much.
    pub(super) worth_a_move: bool,
}

/// What `replica` should reserve to serve `rate`, which takes `cores` on an idle host.
pub(super) fn wish<'a>(
    survey: &Survey,
    (job, model): (&Job, Model),
    replica: &'a Replica<'a>,
    (rate, cores): (f32, Range),
) -> Option<Wish<'a>> {
    let (resident, usage) = replica.measured.filter(|_| replica.is_ready())?;
    let (task, digest, basis) = (replica.task, survey.digest(replica.host)?, model.basis(rate)?);
    let (held, worth) = (task.size.cpu.cores() as f32, Survey::worth(replica.host));
    let (least, most) = (cores.low / worth, cores.high / worth);
    // A cold start does not set its size: it gets only what it is sure to need once warm. But one
    // that held on a host of its own must reserve what it takes when a neighbour comes.
    let is_owed =
        job.vouched == Some(job.current.version) && replica.has_neighbours() && most > held;
    let (due, step) =
        if basis.cold > 1.0 && !is_owed { (least, SHRINKAGE) } else { (most, GROWTH) };
    let outgrown = due > held * FULLNESS * step;
    let is_within_rate = usage.recent.rate < rate * SHRINKAGE;
    let cramped = is_within_rate
        && survey.is_pressed(replica)
        && usage.recent.cores.min(most) * SHRINKAGE > held * FULLNESS;

    let moved_within = |time| job.moved.is_some_and(|moved| survey.since(moved) < time);
    let unsettled = moved_within(TROUBLE_MEMORY)
        || matches!(resident.tail, Tail::Measured { worst, .. } if worst > 1.0);
    let awaited = replica.host.tasks.values().any(|task| is_set_aside(task));
    let gap = match task.resized {
        _ if unsettled && !awaited => ROOMY * GROWTH,
        None => GROWTH,
        Some(_) => SHRINKAGE,
    };
    let calm = resident.budget.good_for >= CALM_WINDOWS
        && usage.totals.failing_seconds == 0
        && digest.throttle != Throttle::Floor;
    let settled = calm && usage.samples >= CALM_WINDOWS.into() && usage.cold() <= 1.0;
    // A size that was set during an overload is corrected at once if others wait for the room.
    let hoarding = awaited
        && task.size.cpu > job.spec().cpu
        && !survey.is_pressed(replica)
        && usage.samples > 3;
    // Shrinking to less than it needed a while ago would only be undone.
    let peak = || {
        let now = model.cores(usage.recent.rate).map_or(f32::INFINITY, |cores| cores.high);
        most * (usage.peak_cores() * survey.present_worth(replica.host) / now).max(1.0)
    };

    let (need, finding) = if is_set_aside(task) {
        (most, "")
    } else if outgrown {
        (due, "")
    } else if cramped && usage.windows >= CALM_WINDOWS.into() {
        (most * ROOMY, ", and misses its target on a crowded host")
    } else if (settled || hoarding) && peak() * gap < held * FULLNESS {
        (peak(), "")
    } else if usage.windows == 0 && task.resized.is_none() && job.current.cpu < task.size.cpu {
        (job.current.cpu.cores() as f32 * FULLNESS, "")
    } else {
        return None;
    };
    let cpu = reservation(job.spec(), need);
    (cpu != task.size.cpu).then(|| Wish {
        replica,
        cpu,
        outgrown: outgrown || is_set_aside(task),
        reason: format!(
            "a replica used {:.2} cores for {:.0} requests a second{finding}; the {rate:.0} that \
             task {} may have to serve would take {due:.2} cores, so it needs {cpu} in place of {}",
            basis.cores, basis.rate, task.id, task.size.cpu
        ),
        // In a lasting breach it is the host's newest task that moves.
        worth_a_move: least > held * FULLNESS
            || outgrown && job.vouched != Some(job.current.version)
            || cramped && !replica.is_breaching() && !moved_within(MOVE_INTERVAL),
    })
}
