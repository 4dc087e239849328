//! Moves best-effort work that stays throttled to a host whose services tolerate it.
//!
//! A host's own controller can only choose between a promise and the job that hurts it. Most of
//! the work that throttling gives up is won back here. Jobs that would then share one disk or link
//! are spread out too.

use std::time::Duration;

use rand::rngs::SmallRng;
use tailbound_ledger::{Afterwards, Change, HostId, Job, Task};

use super::{
    harm::{expected_kept, known_harm},
    moves::{Moves, backed_off, destinations, is_settled},
    room::Room,
};
use crate::{Survey, placement::eligible_hosts};

/// A task is moved after being held back for this long.
const MIN_HELD: Duration = Duration::from_secs(2);
/// Or after sharing a busy device for this long.
const MIN_SHARED: Duration = Duration::from_secs(8);
/// A move restarts a batch task, so either must also have lasted for a tenth of its life.
const LIFE_DIVISOR: u32 = 10;
/// An innocent batch task older than this has too much progress to lose in a swap.
const MAX_SWAP_AGE: Duration = Duration::from_secs(300);
/// The least gain, as a share of one task's unthrottled progress, that is worth a restart.
const MIN_GAIN: f32 = 0.15;
/// A task that has not started in this long may be starved.
const MAX_UNSTARTED: Duration = Duration::from_secs(5);
/// Starved tasks queued again in one patrol.
const MAX_RECALLS: usize = 200;
/// Tasks considered in one patrol.
const MAX_SEARCHES: usize = 32;

struct Destination<'a> {
    host: HostId,
    kept: f32,
    gain: f32,
    /// A task there that takes the mover's place.
    swap: Option<&'a Task>,
}

/// Adds this patrol's moves.
pub(super) fn relocate(survey: &Survey, rng: &mut SmallRng, moves: &mut Moves) {
    let troubled = eligible_hosts(survey.ledger, &Default::default(), rng).filter(|host| {
        survey.fresh(host).is_some_and(|(view, _)| {
            view.allowances.iter().any(|job| job.held_since.is_some() || job.device.is_some())
        })
    });
    let rooms = troubled.map(|host| Room::measure(survey, host));
    let movers =
        rooms.flat_map(|room| movers_on(survey, &room).into_iter().map(move |mover| (room, mover)));
    for (source, Mover { task, job, progress, evidence }) in movers.take(MAX_SEARCHES) {
        let targets = destinations(survey, task, job, moves, rng);
        let options =
            targets.iter().filter_map(|target| destination(survey, job, progress, &source, target));
        let best = options.max_by(|a, b| a.gain.total_cmp(&b.gain));
        let Some(best) = best.filter(|best| best.gain >= MIN_GAIN) else { continue };
        let target = survey.ledger.host(best.host).name();
        let reason = format!(
            "{evidence}; moving to {target}, where it should keep {:.0}%",
            best.kept * 100.0
        );
        let swap = best.swap.map(|other| {
            let reason = format!(
                "changes places with task {} of {}, which is hindered on {}",
                task.id,
                job.name(),
                source.host.name()
            );
            (other, reason)
        });
        moves.start(task, best.host, reason, swap);
    }
}

/// Queues again the tasks that cannot even start, because committed work has since taken all of
/// their host's CPU. They have no progress to lose.
pub(super) fn recall_unstarted(survey: &Survey) -> Vec<Change> {
    let hosts = (0..survey.ledger.host_slots()).map(|id| survey.ledger.host(HostId(id)));
    let saturated =
        hosts.filter(|host| host.best_effort.cpu.0 > 0 && Room::is_saturated(survey, host));
    let stuck = saturated.flat_map(|host| host.tasks.values()).filter(|task| {
        !task.class.is_committed()
            && task.phase.is_none()
            && !task.is_stopping()
            && survey.since(task.assigned) >= MAX_UNSTARTED
    });
    let recall = |task: &std::sync::Arc<Task>| Change::StopTask {
        task: task.reference(),
        afterwards: Afterwards::Requeue(None),
        reason: format!(
            "it has not started in {} s, and committed tasks use nearly all of its host's CPU",
            survey.since(task.assigned).as_secs()
        ),
    };
    stuck.take(MAX_RECALLS).map(recall).collect()
}

struct Mover<'a> {
    task: &'a Task,
    job: &'a Job,
    /// The share of its unhindered progress that it makes now.
    progress: f32,
    evidence: String,
}

/// The newest task of each job that the host holds back for proven harm, or that shares a device.
/// A job that is only under the floor, as when a dependency is slow, is not to blame and stays.
fn movers_on<'a>(survey: &Survey<'a>, room: &Room<'a>) -> Vec<Mover<'a>> {
    let Some(view) = room.view else { return Vec::new() };
    let tasks = || room.host.tasks.values().map(|task| &**task);
    let movers = view.allowances.iter().filter_map(|allowance| {
        let job = survey.ledger.job(allowance.job)?;
        let task = tasks().rfind(|task| task.job == job.id)?;
        let age = survey.since(task.assigned);
        let lasted = |since, least: Duration| {
            let least = backed_off(least, task);
            let patience = if task.batch { least.max(age / LIFE_DIVISOR) } else { least };
            Some(survey.now.since(since).min(age)).filter(|time| *time >= patience)
        };
        let device_share = room.device_share(room.device_of(job.id), Some(job.id));
        let held = || {
            let time = lasted(allowance.held_since?, MIN_HELD)?;
            let (victim, harm) =
                tasks().find_map(|task| Some((task.job, known_harm(survey, job, task.job)?)))?;
            let evidence = format!(
                "held to {:.0}% of its use for {} s, because it hurts {} through the {}",
                allowance.share * 100.0,
                time.as_secs(),
                survey.job_name(victim),
                harm.resource
            );
            // A freeze or a probe passes; what lasts is the share that the host found safe.
            Some((allowance.share.max(harm.kept) * device_share, evidence))
        };
        let sharing = || {
            let (device, since) =
                allowance.device.filter(|_| device_share < 1.0 && is_settled(survey, room))?;
            let (time, jobs) = (lasted(since, MIN_SHARED)?.as_secs(), (1.0 / device_share).round());
            Some((
                device_share,
                format!("one of {jobs} jobs that keep the {device} busy, itself for {time} s"),
            ))
        };
        let moving = tasks().any(|task| task.job == job.id && task.is_stopping());
        let (progress, evidence) = held().or_else(sharing).filter(|_| !moving)?;
        Some(Mover { task, job, progress, evidence })
    });
    movers.collect()
}

/// What moving one task of `job` from `source` to `target` would gain, with or without a swap.
fn destination<'a>(
    survey: &Survey<'a>,
    job: &Job,
    progress: f32,
    source: &Room<'a>,
    target: &Room<'a>,
) -> Option<Destination<'a>> {
    target.view?;
    let device = source.device_of(job.id);
    let kept = expected_kept(survey, job, device, target);
    // Where CPU is short, what the newcomer lacks of a full share its neighbours lose as well. A job
    // that waits for a device asks for little of it.
    let share = if device.is_some() { 1.0 } else { target.share(job.size()) };
    let alone = kept * target.device_share(device, None) * share - (1.0 - share);
    let plain = (job.size().memory <= target.memory).then_some((alone, None));
    let swaps = target.host.tasks.values().filter_map(|other| {
        let owner = survey.ledger.job(other.job).filter(|_| !other.class.is_committed())?;
        let movable = other.job != job.id
            && !other.is_stopping()
            && survey.since(other.assigned) >= backed_off(MIN_HELD, other)
            && (!other.batch || survey.since(other.assigned) < MAX_SWAP_AGE)
            && survey.suits(source.host, owner).is_ok()
            && job.size().memory <= target.memory + other.size.memory
            && other.size.memory <= source.memory + job.size().memory;
        let its_device = target.device_of(other.job);
        let on = |room: &Room, leaving| {
            expected_kept(survey, owner, its_device, room)
                * room.device_share(its_device, Some(leaving))
        };
        let gain = || {
            // What the other might gain is left to a move of its own, or two culprits would trade places for ever.
            let loss = (on(target, other.job) - on(source, job.id)).max(0.0);
            kept * target.device_share(device, Some(other.job)) - loss - MIN_GAIN
        };
        movable.then(|| (gain(), Some(&**other)))
    });
    let (there, swap) = plain.into_iter().chain(swaps).max_by(|a, b| a.0.total_cmp(&b.0))?;
    Some(Destination { host: target.host.id, kept, gain: there - progress, swap })
}
