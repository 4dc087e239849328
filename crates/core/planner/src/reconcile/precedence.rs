//! Lets older promises hold on a host that took on more than it can serve.
//!
//! Services that declared too little are admitted in too great a number while they are idle. With a
//! fair share each, all of them break when their traffic comes. So the newest give their reservations
//! to the older ones. They keep running, uncapped, on the CPU that those leave, and still come before
//! best-effort work. A service that meets its target, or that declared enough, never gives anything up.

use std::time::Duration;

use tailbound_ledger::{Change, Job, Rollout, Task, Transaction};
use tailbound_model::Millicores;
use tailbound_wire::Resident;

use super::{
    separate::JUDGED_WINDOWS,
    wish::{SHAKY_WINDOWS, Wish},
};
use crate::{
    Survey,
    measured::{HostView, bad_of_last},
    placement::USE_TOLERANCE,
};

/// What a task that was set aside reserves. No job can declare this, and its host then lets it come
/// last among committed work.
const ASIDE: Millicores = Millicores(0);
/// A replica takes or gives room only if it was over target within this many windows.
pub(super) const SUFFERING_WINDOWS: u32 = 4;
/// A newer service may be measured first, and take free room. It can lose that for this long.
const PROVING: Duration = Duration::from_secs(10);

/// Whether the task has given its reservation to an older promise.
pub(super) fn is_set_aside(task: &Task) -> bool {
    task.size.cpu == ASIDE
}

/// Grows a replica that is missing its target with the room of newer services, if they have enough.
pub(super) fn take_precedence(
    survey: &Survey,
    transaction: &mut Transaction,
    job: &Job,
    wish: &Wish,
) -> bool {
    let trial = with_precedence(survey, transaction.clone(), job, wish);
    trial.map(|trial| *transaction = trial).is_some()
}

fn with_precedence(
    survey: &Survey,
    mut trial: Transaction,
    job: &Job,
    wish: &Wish,
) -> Option<Transaction> {
    let (replica, host) = (wish.replica, wish.replica.host);
    let (view, measurement_age_ms) = survey.fresh(host)?;
    let resident = replica.measured?.0;
    let bad = bad_of_last(resident, JUDGED_WINDOWS);
    // A version that is still rolling out may yet be undone.
    if job.rollout != Rollout::Complete
        || !is_suffering(resident)
        || !replica.is_crowded(&view.digest)
    {
        return None;
    }
    let resize = |task: &Task, cpu, reason| Change::Resize {
        task: task.reference(),
        cpu,
        measurement_age_ms,
        reason,
    };
    let newer = host.tasks.values().filter(|task| task.job > job.id && host.can_bequeath(task));
    let mut donors: Vec<_> =
        newer.filter_map(|task| Some((task, forfeit(survey, view, task)?))).collect();
    donors.sort_by_key(|(task, ..)| (task.job, task.id));
    loop {
        let mut grown = trial.clone();
        if grown.push(resize(replica.task, wish.cpu, wish.reason.clone())).is_ok() {
            let host = grown.ledger().host(host.id);
            if survey.of(grown.ledger()).headroom(host, view) <= host.free().cpu {
                return Some(grown);
            }
        }
        let (task, (declared, cores)) = donors.pop()?;
        let reason = format!(
            "set aside: task {} declared {declared} and takes {cores:.2} at its promised rate, and {} \
             cannot serve all its promises. Its room goes to the older {}, which was over target in \
             {bad} of its last {JUDGED_WINDOWS} windows. It runs on what is left until there is \
             room for it: add a host, or stop other committed work",
            task.id,
            host.name(),
            job.name(),
        );
        trial.push(resize(task, ASIDE, reason)).ok()?;
    }
}

/// What `task` declared and what its promised rate takes, if its reservation is of no use to it: it
/// declared too little, misses its target, and has no grown size that it has had time to prove.
fn forfeit(survey: &Survey, view: &HostView, task: &Task) -> Option<(Millicores, f32)> {
    let (resident, usage) = view.resident(task.id).filter(|_| !is_set_aside(task))?;
    let declared = survey.ledger.job(task.job)?.spec().cpu;
    let cores = survey.use_at_promised_rate(task, usage)?;
    let exceeds = |size: Millicores| cores > USE_TOLERANCE * size.cores() as f32;
    // A trickle can overstate severalfold.
    let busy = usage.recent.cores >= declared.cores() as f32 / 2.0;
    let unproven =
        exceeds(task.size.cpu) || task.resized.is_some_and(|at| survey.since(at) < PROVING);
    (exceeds(declared) && busy && unproven && is_suffering(resident)).then_some((declared, cores))
}

/// A host that is far too full shows it in nearly every window, and one a little too full in some.
fn is_suffering(resident: &Resident) -> bool {
    let lately = bad_of_last(resident, SUFFERING_WINDOWS);
    lately + 1 >= SUFFERING_WINDOWS
        || lately > 0 && bad_of_last(resident, JUDGED_WINDOWS) >= SHAKY_WINDOWS
}
