//! Lets some promises hold on a host that took on more than it can serve.
//!
//! Services that declared too little and have no load test are admitted in too great a number while
//! they are idle. With a fair share each, all of them break when their traffic comes. So the newest
//! of those that never held give their reservations up. They keep running, uncapped, on the CPU that
//! the others leave, and still come before best-effort work. A service that was ever shown as
//! holding, that meets its target, or that declared enough, never gives anything up.

use std::time::Duration;

use tailbound_ledger::{Change, Host, Job, JobChange, Rollout, Task, Transaction};
use tailbound_model::Millicores;

use super::wish::Wish;
use crate::{
    Survey,
    measured::{HostView, Replica},
    placement::USE_TOLERANCE,
};

/// What a task that was set aside reserves. No job can declare this, and its host then lets it come
/// last among committed work.
const ASIDE: Millicores = Millicores(0);
/// A newer service may be measured first, and take free room. It can lose that for this long.
const PROVING: Duration = Duration::from_secs(10);

/// Whether the task has given its reservation to another promise.
pub(super) fn is_set_aside(task: &Task) -> bool {
    task.size.cpu == ASIDE
}

/// Grows a replica that is missing its target with the room of others, if they have enough.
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
    // A version that is still rolling out may yet be undone.
    if job.rollout != Rollout::Complete || !survey.is_pressed(replica) {
        return None;
    }
    let resize = |task: &Task, cpu, reason| {
        Change::Job(JobChange::Resize { task: task.reference(), cpu, measurement_age_ms, reason })
    };
    let comes_after = |task: &Task| task.job > job.id || job.vouched.is_some();
    let others = host.tasks.values().filter(|task| comes_after(task) && host.can_bequeath(task));
    let mut donors: Vec<_> =
        others.filter_map(|task| Some((task, forfeit(survey, (host, view), task)?))).collect();
    donors.sort_by_key(|(task, ..)| (task.job, task.id));
    loop {
        let mut grown = trial.clone();
        if grown.push(resize(replica.task, wish.cpu, wish.reason.clone())).is_ok() {
            let host = grown.ledger().host(host.id);
            if survey.of(grown.ledger()).headroom(host) <= host.free().cpu {
                return Some(grown);
            }
        }
        let (task, (declared, cores)) = donors.pop()?;
        let reason = format!(
            "set aside: task {} declared {declared} and takes {cores:.2} at its promised rate, which \
             it has never held, and {} cannot serve all its promises. Its room goes to {}, which came \
             first and is over target. It runs on what is left until there is room for it: add a \
             host, or stop other committed work",
            task.id,
            host.name(),
            survey.job_name(job.id),
        );
        trial.push(resize(task, ASIDE, reason)).ok()?;
    }
}

/// What `task` declared and what its promised rate takes, if its reservation is of no use to it: it
/// never held, declared too little, misses its target, and has no grown size that it has had time to prove.
fn forfeit(
    survey: &Survey,
    (host, view): (&Host, &HostView),
    task: &Task,
) -> Option<(Millicores, f32)> {
    let (resident, usage) = view.resident(task.id).filter(|_| !is_set_aside(task))?;
    let declared = survey.ledger.job(task.job).filter(|job| job.vouched.is_none())?.spec().cpu;
    let cores = survey.promised_use(task)?;
    let exceeds = |size: Millicores| cores > USE_TOLERANCE * size.cores() as f32;
    // A trickle can overstate severalfold.
    let busy = usage.recent.cores >= declared.cores() as f32 / 2.0;
    let unproven =
        exceeds(task.size.cpu) || task.resized.is_some_and(|at| survey.since(at) < PROVING);
    let suffers = Replica { task, host, measured: Some((resident, usage)) }.is_suffering();
    (exceeds(declared) && busy && unproven && suffers).then_some((declared, cores))
}
