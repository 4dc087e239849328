//! Moves best-effort work that stays throttled to a host whose services tolerate it.
//!
//! A host's own controller can only choose between a promise and the job that hurts it. Most of
//! the work that throttling gives up is won back here.

use std::time::Duration;

use rand::rngs::SmallRng;
use tailbound_ledger::{Afterwards, Change, HostId, Job, Task};
use tailbound_wire::Throttle;

use super::{
    harm::{expected_kept, known_harm},
    room::Room,
};
use crate::{Survey, placement::eligible_hosts};

/// A task is moved after being held back for this long.
const MIN_HELD: Duration = Duration::from_secs(2);
/// A move restarts a batch task, so it must also have been held for a tenth of its life.
const LIFE_DIVISOR: u32 = 10;
/// An innocent batch task older than this has too much progress to lose in a swap.
const MAX_SWAP_AGE: Duration = Duration::from_secs(300);
/// The least gain, as a share of one task's unthrottled progress, that is worth a restart.
const MIN_GAIN: f32 = 0.15;
/// Destinations compared for one task.
const SAMPLE: usize = 64;
/// Tasks considered in one patrol.
const MAX_SEARCHES: usize = 32;

struct Destination<'a> {
    host: HostId,
    kept: f32,
    gain: f32,
    /// A task there that takes the mover's place.
    swap: Option<&'a Task>,
}

/// The evictions that start this patrol's moves. Each host takes part in one move at a time.
pub(super) fn relocate(survey: &Survey, rng: &mut SmallRng) -> Vec<Change> {
    let throttling = eligible_hosts(survey.ledger, &Default::default(), rng).filter(|host| {
        survey.fresh(host).is_some_and(|(view, _)| view.digest.throttle != Throttle::None)
    });
    let rooms = throttling.map(|host| Room::measure(survey, host));
    let movers =
        rooms.flat_map(|room| held_back(survey, &room).into_iter().map(move |mover| (room, mover)));
    let (mut changes, mut busy) = (Vec::new(), Vec::new());
    for (source, Mover { task, job, allowed, evidence }) in movers.take(MAX_SEARCHES) {
        let hosts = eligible_hosts(survey.ledger, &job.spec().require, rng).filter(|host| {
            host.id != task.host
                && !busy.contains(&host.id)
                && survey.suits(host, job).and_then(|()| survey.port_room(host, job, None)).is_ok()
        });
        let destinations = hosts.take(SAMPLE).filter_map(|host| {
            destination(survey, job, allowed, &source, &Room::measure(survey, host))
        });
        let best = destinations.max_by(|a, b| a.gain.total_cmp(&b.gain));
        let Some(best) = best.filter(|best| best.gain >= MIN_GAIN && !busy.contains(&task.host))
        else {
            continue;
        };
        let target = survey.ledger.host(best.host).name();
        let reason = format!(
            "{evidence}; moving to {target}, where it should keep {:.0}%",
            best.kept * 100.0
        );
        changes.push(evict(task, best.host, reason));
        changes.extend(best.swap.map(|other| {
            let reason = format!(
                "changes places with task {} of {}, which does harm on {} and none here",
                task.id,
                job.name(),
                source.host.name()
            );
            evict(other, task.host, reason)
        }));
        busy.extend([task.host, best.host]);
    }
    changes
}

fn evict(task: &Task, to: HostId, reason: String) -> Change {
    Change::StopTask { task: task.reference(), afterwards: Afterwards::Requeue(Some(to)), reason }
}

struct Mover<'a> {
    task: &'a Task,
    job: &'a Job,
    allowed: f32,
    evidence: String,
}

/// For each job that the host holds back for proven harm, its newest task. A job that is only under
/// the floor, as when a dependency is slow, is not to blame and stays.
fn held_back<'a>(survey: &Survey<'a>, room: &Room<'a>) -> Vec<Mover<'a>> {
    let Some(view) = room.view else { return Vec::new() };
    let tasks = || room.host.tasks.values().map(|task| &**task);
    let movers = view.allowances.iter().filter_map(|allowance| {
        let held = survey.now.since(allowance.held_since?);
        let job = survey.ledger.job(allowance.job)?;
        let (victim, harm) =
            tasks().find_map(|task| Some((task.job, known_harm(survey, job, task.job)?)))?;
        let task = tasks().rfind(|task| task.job == job.id)?;
        let age = survey.since(task.assigned);
        let patience = if task.batch { MIN_HELD.max(age / LIFE_DIVISOR) } else { MIN_HELD };
        let moving = tasks().any(|task| task.job == job.id && task.is_stopping());
        let evidence = format!(
            "held to {:.0}% of its use for {} s, because it hurts {} through the {}",
            allowance.share * 100.0,
            held.as_secs(),
            survey.job_name(victim),
            harm.resource
        );
        (held.min(age) >= patience && !moving).then_some(Mover {
            task,
            job,
            allowed: allowance.share,
            evidence,
        })
    });
    movers.collect()
}

/// What moving one task of `job` from `source` to `target` would gain, with or without a swap.
fn destination<'a>(
    survey: &Survey<'a>,
    job: &Job,
    allowed: f32,
    source: &Room<'a>,
    target: &Room<'a>,
) -> Option<Destination<'a>> {
    target.view?;
    let kept = expected_kept(survey, job, target);
    // Where CPU is short, what the newcomer lacks of a full share its neighbours lose as well.
    let share = target.share(job.size());
    let plain = (job.size().memory <= target.memory)
        .then_some((kept * share - (1.0 - share) - allowed, None));
    let swaps = target.host.tasks.values().filter_map(|other| {
        let owner = survey.ledger.job(other.job).filter(|_| !other.class.is_committed())?;
        let movable = other.job != job.id
            && !other.is_stopping()
            && (!other.batch || survey.since(other.assigned) < MAX_SWAP_AGE)
            && survey.suits(source.host, owner).is_ok()
            && job.size().memory <= target.memory + other.size.memory
            && other.size.memory <= source.memory + job.size().memory;
        let loss = || expected_kept(survey, owner, target) - expected_kept(survey, owner, source);
        movable.then(|| (kept - allowed - loss() - MIN_GAIN, Some(&**other)))
    });
    let (gain, swap) = plain.into_iter().chain(swaps).max_by(|a, b| a.0.total_cmp(&b.0))?;
    Some(Destination { host: target.host.id, kept, gain, swap })
}
