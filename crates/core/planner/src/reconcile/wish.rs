//! The reservation that one replica should have, from the CPU that its requests take and from its tail.

use std::time::Duration;

use tailbound_ledger::Job;
use tailbound_model::Millicores;
use tailbound_wire::{Tail, Throttle};

use super::separate::{JUDGED_WINDOWS, LASTING_WINDOWS, MOVE_INTERVAL};
use crate::{
    Survey,
    measured::{Replica, bad_of_last},
    placement::TARGET_USE,
};

/// A reservation grows when it would be fuller than this at the promised rate, and shrinks when
/// emptier than the next. The gap keeps noise from resizing it.
const GROW_ABOVE: f32 = 0.92;
const SHRINK_BELOW: f32 = 0.7;
/// A declared size is only a guess, and is corrected for less.
const SHRINK_GUESS_BELOW: f32 = 0.82;
/// A measured size does not follow the drift of CPU per request down by fewer cores than this.
const SMALLEST_SHRINK: f32 = 0.15;
/// A replica that misses its target at the usual fullness is sized to be this full instead. After a
/// breach, a move or a resize, any replica shrinks only below the next.
const ROOMY_USE: f32 = 0.62;
const SHRINK_ROOMY_BELOW: f32 = 0.57;
/// So many bad windows among those judged are more than chance.
const SHAKY_WINDOWS: u32 = 4;
/// How long that lasts: as long as a host remembers a replica's worst window.
const TROUBLE_MEMORY: Duration = Duration::from_secs(900);
/// Too little room breaks a promise and too much only wastes it, so shrinking takes more evidence.
const GROW_WINDOWS: u32 = 8;
const SHRINK_WINDOWS: u32 = 45;
/// A resize stands for this long unless the reservation is overrun. CPU per request drifts with
/// the neighbours' use of the caches, and the means take a while to follow.
const RESIZE_INTERVAL: Duration = Duration::from_secs(60);
/// Below this, a task's scheduling weight is too small to wake it promptly on a full host.
const SMALLEST: Millicores = Millicores(250);

/// A size that differs enough from the one that the replica has.
pub(super) struct Wish<'a> {
    pub(super) replica: &'a Replica<'a>,
    pub(super) cpu: Millicores,
    pub(super) reason: String,
    /// Whether to look elsewhere if its host cannot give that much.
    pub(super) worth_a_move: bool,
}

/// What `replica` should reserve to serve `rate`.
pub(super) fn wish<'a>(
    survey: &Survey,
    job: &Job,
    replica: &'a Replica<'a>,
    rate: f32,
) -> Option<Wish<'a>> {
    let (resident, usage) = replica.measured.filter(|_| replica.is_ready())?;
    let (task, digest) = (replica.task, survey.digest(replica.host)?);
    let held = task.size.cpu;
    let Some(cores) = usage.at(rate) else { return wish_untried(job, replica) };
    let fullness = cores / held.cores() as f32;
    let resized_within = |time| task.resized.is_some_and(|at| survey.since(at) < time);
    if fullness <= 1.0 && resized_within(RESIZE_INTERVAL) {
        return None;
    }
    let moved_within = |time| job.moved.is_some_and(|moved| survey.since(moved) < time);
    let unsettled = moved_within(TROUBLE_MEMORY)
        || resized_within(TROUBLE_MEMORY)
        || matches!(resident.tail, Tail::Measured { worst, .. } if worst > 1.0);
    let is_guess = task.resized.is_none() && held == job.spec().cpu;
    let shrink_below = match (unsettled, is_guess) {
        (true, _) => SHRINK_ROOMY_BELOW,
        (false, true) => SHRINK_GUESS_BELOW,
        (false, false) => SHRINK_BELOW,
    };
    let spare = held.cores() as f32 - cores / TARGET_USE;
    let oversized = fullness < shrink_below && (is_guess || spare >= SMALLEST_SHRINK);
    let calm = bad_of_last(resident, SHRINK_WINDOWS) <= 2 && digest.throttle != Throttle::Floor;
    let bad = bad_of_last(resident, JUDGED_WINDOWS);
    // More room helps only against committed neighbours, and only if it uses the room that it has.
    let cramped = usage.windows >= JUDGED_WINDOWS
        && bad >= SHAKY_WINDOWS
        && replica.is_crowded(digest)
        && fullness.min(usage.cores / held.cores() as f32) > SHRINK_BELOW;
    let outgrown = usage.windows >= GROW_WINDOWS && fullness > GROW_ABOVE;
    let (target, finding) = if outgrown {
        (TARGET_USE, String::new())
    } else if cramped {
        (
            ROOMY_USE,
            format!(", and {bad} of its last {JUDGED_WINDOWS} were over target on a crowded host"),
        )
    } else if usage.windows >= SHRINK_WINDOWS && oversized && calm {
        (TARGET_USE, String::new())
    } else {
        return None;
    };
    let cpu = Millicores(((cores / target * 100.0).round() as u32).saturating_mul(10));
    let cpu = cpu.max(SMALLEST.min(job.spec().cpu));
    (cpu != held).then(|| Wish {
        replica,
        cpu,
        reason: format!(
            "task {} used {:.2} cores for {:.0} requests a second over {} windows{finding}; its \
             {rate:.0} promised take {cores:.2}, so it needs {cpu} in place of {held}",
            task.id, usage.cores, usage.rate, usage.windows
        ),
        // In a lasting breach it is the host's newest task that moves.
        worth_a_move: outgrown || bad < LASTING_WINDOWS && !moved_within(MOVE_INTERVAL),
    })
}

/// A replica that still has its declared size, and too little traffic to tell by, follows its job.
fn wish_untried<'a>(job: &Job, replica: &'a Replica<'a>) -> Option<Wish<'a>> {
    let (task, cpu) = (replica.task, job.current.cpu);
    (task.size.cpu == job.spec().cpu && task.size.cpu != cpu).then(|| Wish {
        replica,
        cpu,
        reason: format!(
            "task {} has had too little traffic to be sized, and measured replicas of its program \
             need {cpu} in place of {}",
            task.id, task.size.cpu
        ),
        worth_a_move: true,
    })
}
