//! What a waiting job may do when no idle room is going to come: share busy CPU, or reserve a host.

use std::time::Duration;

use tailbound_ledger::{Host, HostId, Job, RESOURCES, Task};

use super::{
    dispatch::{SAMPLE, least_welcome},
    forecast::expected,
    harm::proof,
    line::Line,
    reserve::reserve,
    room::{Need, Room},
    round::Round,
};
use crate::{Survey, placement::eligible_hosts};

/// A job that has been given nothing for this long may share, unless room is about to come.
const SHARE_AFTER: Duration = Duration::from_secs(2);
/// Room is about to come if some task should end within this many seconds.
const SOON: f32 = 8.0;
/// Among this many young tasks of unknown length, one should. A few may well be endless.
const MANY: f32 = 16.0;
const YOUNG: f32 = 60.0;
/// A task that has run this many times its forecast is not expected to end.
const OVERDUE: f32 = 10.0;
/// The most that a host's best-effort tasks may declare, as a multiple of its cores: for a job that
/// has tasks running, and for one that has none.
const EVEN: f32 = 1.0;
const STARVED: f32 = 2.0;
/// The same for tasks this brief, which lose more by waiting for longer ones than those do by sharing.
const BRIEF: f32 = 1.25;
const BRIEF_SECONDS: f32 = 3.0;
/// Tasks that wait for a device join a full host while all there still get this share of the CPU that they want.
const LEAST_SHARE: f32 = 0.75;
/// The most hosts that are looked at for one job, and for all.
const LOOKS: (usize, usize) = (2000, 40_000);

pub(super) fn best_effort<'a>(
    survey: &Survey<'a>,
    host: &'a Host,
) -> impl Iterator<Item = (&'a Task, &'a Job)> {
    let tasks = host.tasks.values().filter(|task| !task.class.is_committed());
    tasks.filter_map(|task| Some((&**task, survey.ledger.job(task.job)?)))
}

/// Whether `job` goes before `other`. Priority counts only within a team.
pub(super) fn outranks(job: &Job, other: &Job) -> bool {
    job.spec().priority > other.spec().priority && job.name().team() == other.name().team()
}

/// How many times a second a task like this one ends.
fn end_rate(survey: &Survey, task: &Task, job: &Job) -> f32 {
    let age = survey.since(task.assigned).as_secs_f32();
    match expected(job).seconds {
        Some(seconds) if age < OVERDUE * seconds => 1.0 / seconds.max(age),
        None if task.batch && age < YOUNG => 1.0 / (SOON * MANY),
        _ => 0.0,
    }
}

/// Gives the job a share of busy hosts, or a reservation of one, if it has no better prospect.
pub(super) fn overfill<'a>(round: &mut Round<'a>, line: &mut Line, job: &'a Job, most: usize) {
    let (survey, need) = (round.survey, Need::of(job));
    let count = round.left(job).min(most.saturating_sub(round.placed));
    if count == 0 || round.looks >= LOOKS.1 {
        return;
    }
    let waited = line.unserved(job.id, survey.now);
    let hosts =
        eligible_hosts(survey.ledger, &job.next_release().spec.require, round.rng).take(LOOKS.0);
    let hosts: Vec<_> = hosts.filter(|host| round.suits(host, job)).take(SAMPLE).collect();
    let least = least_welcome(round, job, &need, waited);
    let hosts = hosts.iter().filter(|host| round.room(host.id).welcome(&need) >= least);
    let safe: Vec<_> = hosts.map(|host| host.id).collect();
    let tasks = safe.iter().flat_map(|id| best_effort(&survey, survey.ledger.host(*id)));
    let ends: f32 = tasks.map(|(task, owner)| end_rate(&survey, task, owner)).sum();
    let most_welcome = least_welcome(round, job, &need, Duration::ZERO);
    let safest: Vec<_> =
        safe.iter().copied().filter(|it| round.room(*it).welcome(&need) >= most_welcome).collect();
    // Sharing slows the tasks that are there, so beyond its share a team may do that only to itself.
    let (team, own) = (job.name().team(), line.shares.id(job.name().team()));
    let owed = line.shares.owed(own, job);
    let shareable = |hosts: &[HostId]| {
        let is_own = |id: &&HostId| {
            best_effort(&survey, survey.ledger.host(**id)).all(|(_, it)| it.name().team() == team)
        };
        Vec::from_iter(hosts.iter().filter(|id| owed > 0 || is_own(id)).copied())
    };
    let (hosts, most) =
        ([&safe, &safest].map(|it| shareable(it)), if owed > 0 { owed } else { count });
    // Room that other teams' tasks may free is no prospect for a team that has had none.
    let position = line.shares.position(own, 0.0);
    let has_nothing =
        line.shares.is_contested() && position.fill == 0.0 && position.handicap <= 1.0;
    let is_stuck =
        waited >= SHARE_AFTER && (ends * SOON < 1.0 || has_nothing || !job.spec().shape.is_batch());
    let mut placed = share(round, (job, need), (&hosts[0], &hosts[1]), count.min(most), is_stuck);
    // A task too small to be worth a search of its own goes into the crumbs of hosts that count as full.
    placed += round.place(job, &need, (&safest, count - placed), |room: &Room| room.takes(&need));
    if placed > 0 {
        line.serve(job, placed, survey.now);
    } else {
        reserve(round, job, safe, waited, owed > 0);
    }
}

/// Places up to `count` of the job's tasks on busy CPU, and returns how many.
fn share<'a>(
    round: &mut Round<'a>,
    (job, need): (&'a Job, Need),
    (safe, safest): (&[HostId], &[HostId]),
    count: usize,
    is_stuck: bool,
) -> usize {
    let survey = round.survey;
    // Less urgent work is not killed, but it shares its CPU at once.
    let mut placed = round.place(job, &need, (safe, count), |room| {
        let lower = best_effort(&survey, room.host).filter(|it| outranks(job, it.1));
        let yielding = lower
            .map(|(task, _)| task.size.cpu.cores() / room.host.hello.capacity.cpu.cores())
            .sum::<f64>();
        yielding > 0.0 && room.shares(&need, EVEN + yielding as f32)
    });
    if is_stuck {
        placed += round.place(job, &need, (safe, count - placed), |room| room.shares(&need, EVEN));
        if job.live.is_empty() && round.given(job) == 0 {
            placed += round.place(job, &need, (safe, 1), |room| room.shares(&need, STARVED));
        }
    }
    if need.forecast.seconds.is_some_and(|seconds| seconds < BRIEF_SECONDS) {
        placed += round.place(job, &need, (safe, count - placed), |room| room.shares(&need, BRIEF));
    }
    // A task that mostly waits for a device takes little from the others, and few hosts may suit it.
    if RESOURCES
        .into_iter()
        .any(|it| need.forecast.occupies[it] * proof(need.forecast.presses[it]) >= 0.3)
    {
        let fits = |room: &Room| {
            room.has_devices(&need)
                && room.share(&need, 1.0) >= LEAST_SHARE
                && room.shares(&need, STARVED)
        };
        placed += round.place(job, &need, (safest, count - placed), fits);
    }
    placed
}
