//! The reservation that one replica should have, from the CPU that its requests take and from its tail.

use std::time::Duration;

use tailbound_ledger::Job;
use tailbound_model::{Millicores, WINDOW};
use tailbound_wire::{Tail, Throttle};

use super::{
    precedence::{SUFFERING_WINDOWS, is_set_aside},
    separate::{JUDGED_WINDOWS, LASTING_WINDOWS, MOVE_INTERVAL},
};
use crate::{
    Survey,
    measured::{Replica, WARMED_WINDOWS, bad_of_last},
    placement::TARGET_USE,
    twins,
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
pub(super) const SHAKY_WINDOWS: u32 = 4;
/// How long that lasts: as long as a host remembers a replica's worst window.
const TROUBLE_MEMORY: Duration = Duration::from_secs(900);
/// Too little room breaks a promise and too much only wastes it, so shrinking takes more evidence.
const GROW_WINDOWS: u32 = 8;
const SHRINK_WINDOWS: u32 = 45;
/// A size that has stood for this many windows of its traffic is no longer a guess.
const CONFIRMED_WINDOWS: u32 = 180;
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
    /// Whether its promised rate takes more than its reservation is meant to give.
    pub(super) outgrown: bool,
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
    let is_guess = match task.resized {
        None => held == job.spec().cpu,
        // A size is as rough if it was set before the task had warmed to its present traffic.
        Some(_) => {
            (WARMED_WINDOWS..CONFIRMED_WINDOWS).contains(&usage.level_windows)
                && !resized_within(WINDOW * (usage.level_windows - WARMED_WINDOWS))
        }
    };
    let may_shrink = usage.windows.min(usage.level_windows) >= SHRINK_WINDOWS;
    // A size that was set during an overload is corrected at once if others wait for the room.
    let hoarding = fullness < SHRINK_GUESS_BELOW
        && (SUFFERING_WINDOWS..WARMED_WINDOWS).contains(&usage.samples)
        && bad_of_last(resident, SUFFERING_WINDOWS) == 0
        && held > job.spec().cpu
        && replica.host.tasks.values().any(|task| is_set_aside(task));
    if fullness <= 1.0 && resized_within(RESIZE_INTERVAL) && !(hoarding || is_guess && may_shrink) {
        return None;
    }
    let moved_within = |time| job.moved.is_some_and(|moved| survey.since(moved) < time);
    let unsettled = moved_within(TROUBLE_MEMORY)
        || !is_guess && resized_within(TROUBLE_MEMORY)
        || matches!(resident.tail, Tail::Measured { worst, .. } if worst > 1.0);
    let shrink_below = match (unsettled, is_guess) {
        (true, _) => SHRINK_ROOMY_BELOW,
        (false, true) => SHRINK_GUESS_BELOW,
        (false, false) => SHRINK_BELOW,
    };
    // Shrinking to less than it needed a while ago would only be undone.
    let most = cores * usage.peak();
    let spare = held.cores() as f32 - most / TARGET_USE;
    let oversized =
        most / (held.cores() as f32) < shrink_below && (is_guess || spare >= SMALLEST_SHRINK);
    let calm = bad_of_last(resident, SHRINK_WINDOWS) <= 2 && digest.throttle != Throttle::Floor;
    let bad = bad_of_last(resident, JUDGED_WINDOWS);
    // More room helps only against committed neighbours, and only if it uses the room that it has.
    let cramped = usage.windows >= JUDGED_WINDOWS
        && bad >= SHAKY_WINDOWS
        && replica.is_crowded(digest)
        && fullness.min(usage.recent.cores / held.cores() as f32) > SHRINK_BELOW;
    let patience = if bad >= SUFFERING_WINDOWS { SUFFERING_WINDOWS } else { GROW_WINDOWS };
    // A task that was set aside may starve before it has given that many.
    let outgrown = is_set_aside(task) || usage.samples >= patience && fullness > GROW_ABOVE;
    let (need, finding) = if outgrown {
        (cores / TARGET_USE, String::new())
    } else if cramped {
        (
            cores / ROOMY_USE,
            format!(", and {bad} of its last {JUDGED_WINDOWS} were over target on a crowded host"),
        )
    } else if hoarding || may_shrink && oversized && calm {
        (most / TARGET_USE, String::new())
    } else {
        return None;
    };
    let cpu = Millicores(((need * 100.0).round() as u32).saturating_mul(10));
    let mut cpu = cpu.max(SMALLEST.min(job.spec().cpu));
    // One that was set aside has only been seen overloaded, when its requests look dearer than they are.
    let lesson = is_set_aside(task).then(|| twins::lesson(survey, job.spec())).flatten();
    let mut or_less = String::new();
    if let Some(lesson) = lesson.filter(|lesson| (job.spec().cpu..cpu).contains(&lesson.cpu)) {
        (cpu, or_less) = (lesson.cpu, format!(", but {lesson}"));
    }
    let basis = usage.basis(rate);
    (cpu != held).then(|| Wish {
        replica,
        cpu,
        outgrown,
        reason: format!(
            "task {} used {:.2} cores for {:.0} requests a second over {} windows{finding}; the \
             {rate:.0} promised to it would take {cores:.2} cores{or_less}, so it needs {cpu} in place of {held}",
            task.id, basis.cores, basis.rate, usage.samples
        ),
        // In a lasting breach it is the host's newest task that moves.
        worth_a_move: outgrown || bad < LASTING_WINDOWS && !moved_within(MOVE_INTERVAL),
    })
}

/// A replica that has its declared size or was set aside, and has too little traffic to tell by, follows its job.
fn wish_untried<'a>(job: &Job, replica: &'a Replica<'a>) -> Option<Wish<'a>> {
    let (task, cpu) = (replica.task, job.current.cpu);
    let follows = task.size.cpu == job.spec().cpu || is_set_aside(task);
    (follows && task.size.cpu != cpu).then(|| Wish {
        replica,
        cpu,
        outgrown: false,
        reason: format!(
            "task {} has had too little traffic to be sized, and measured replicas of its program \
             need {cpu} in place of {}",
            task.id, task.size.cpu
        ),
        worth_a_move: true,
    })
}
