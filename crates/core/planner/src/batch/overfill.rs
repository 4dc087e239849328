//! What a waiting job may do when no idle room is going to come: share busy CPU, or gather memory.

use std::time::Duration;

use tailbound_ledger::{Host, HostId, Job, RESOURCES, Task};
use tailbound_model::{JobId, Memory, Mono};

use super::{
    dispatch::{SAMPLE, least_welcome},
    forecast::expected,
    harm::proof,
    line::Line,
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
/// A job that is short of memory this long keeps others of its priority from one host.
const CLAIM_AFTER: Duration = Duration::from_secs(30);
/// A claim is made anew at each review of its job, and lapses after this long without one.
const CLAIM_LASTS: Duration = Duration::from_secs(30);
/// One host in this many may be claimed at a time.
const CLAIMED_DIVISOR: usize = 16;
/// The most hosts that are looked at for one job, and for all.
const LOOKS: (usize, usize) = (2000, 40_000);

/// Keeps a host's memory for one job as it comes free. Otherwise smaller tasks would always take it.
#[derive(Clone, Copy, Debug)]
pub(super) struct Claim {
    pub job: JobId,
    host: HostId,
    priority: i32,
    made: Mono,
}

impl Claim {
    pub(super) fn bars(&self, host: HostId, job: &Job) -> bool {
        host == self.host && job.id != self.job && job.spec().priority <= self.priority
    }

    pub(super) fn stands(&self, survey: &Survey) -> bool {
        survey.ledger.waiting().contains(&self.job) && survey.now.since(self.made) < CLAIM_LASTS
    }
}

fn best_effort<'a>(
    survey: &Survey<'a>,
    host: &'a Host,
) -> impl Iterator<Item = (&'a Task, &'a Job)> {
    let tasks = host.tasks.values().filter(|task| !task.class.is_committed());
    tasks.filter_map(|task| Some((&**task, survey.ledger.job(task.job)?)))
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

/// Gives the job a share of busy hosts, or a claim on one, if it has no better prospect.
pub(super) fn overfill<'a>(round: &mut Round<'a>, line: &mut Line, job: &'a Job, most: usize) {
    let (survey, need, priority) = (round.survey, Need::of(job), job.spec().priority);
    let count = round.left(job).min(most.saturating_sub(round.placed));
    if count == 0 || round.looks >= LOOKS.1 {
        return;
    }
    let waited = line.unserved(job.id, survey.now);
    let hosts = eligible_hosts(survey.ledger, &job.spec().require, round.rng).take(LOOKS.0);
    let hosts: Vec<_> = hosts.filter(|host| round.suits(host, job)).take(SAMPLE).collect();
    let least = least_welcome(round, job, &need, waited);
    let hosts = hosts.iter().filter(|host| round.room(host.id).welcome(&need) >= least);
    let safe: Vec<_> = hosts.map(|host| host.id).collect();
    let tasks = safe.iter().flat_map(|id| best_effort(&survey, survey.ledger.host(*id)));
    let ends: f32 = tasks.map(|(task, owner)| end_rate(&survey, task, owner)).sum();
    let most_welcome = least_welcome(round, job, &need, Duration::ZERO);
    let safest: Vec<_> =
        safe.iter().copied().filter(|it| round.room(*it).welcome(&need) >= most_welcome).collect();
    // Less urgent work is not killed, but it shares its CPU at once.
    let mut placed = round.place(job, &need, (&safe, count), |room| {
        let lower = best_effort(&survey, room.host).filter(|it| it.1.spec().priority < priority);
        let yielding = lower
            .map(|(task, _)| task.size.cpu.cores() / room.host.hello.capacity.cpu.cores())
            .sum::<f64>();
        yielding > 0.0 && room.shares(&need, EVEN + yielding as f32)
    });
    if waited >= SHARE_AFTER && (ends * SOON < 1.0 || !job.spec().shape.is_batch()) {
        placed += round.place(job, &need, (&safe, count - placed), |room| room.shares(&need, EVEN));
        if job.live.is_empty() && round.given(job) == 0 {
            placed += round.place(job, &need, (&safe, 1), |room| room.shares(&need, STARVED));
        }
    }
    if need.forecast.seconds.is_some_and(|seconds| seconds < BRIEF_SECONDS) {
        placed +=
            round.place(job, &need, (&safe, count - placed), |room| room.shares(&need, BRIEF));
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
        placed += round.place(job, &need, (&safest, count - placed), fits);
    }
    // A task too small to be worth a search of its own goes into the crumbs of hosts that count as full.
    placed += round.place(job, &need, (&safest, count - placed), |room: &Room| room.takes(&need));
    if placed > 0 {
        line.serve(job, placed, survey.now);
    } else {
        claim(round, job, &safe, waited);
    }
}

/// Claims the host that is nearest to having the job's memory, among those whose tasks will free it.
fn claim(round: &mut Round, job: &Job, hosts: &[HostId], waited: Duration) {
    let (survey, memory, priority) = (round.survey, job.size().memory, job.spec().priority);
    let hosts = || hosts.iter().map(|id| survey.ledger.host(*id));
    let most = (survey.ledger.host_slots() as usize).div_ceil(CLAIMED_DIVISOR).min(SAMPLE);
    round.claims.retain(|claim| claim.job != job.id);
    if round.claims.iter().filter(|claim| claim.priority >= priority).count() >= most
        || hosts().any(|host| memory <= host.spare_memory())
    {
        return;
    }
    let gathers = |host: &&Host| {
        let leaving = best_effort(&survey, host).filter(|(task, owner)| {
            task.batch && owner.spec().priority < priority
                || waited >= CLAIM_AFTER && end_rate(&survey, task, owner) > 0.0
        });
        memory <= host.spare_memory() + leaving.map(|(task, _)| task.size.memory).sum::<Memory>()
            && !round.claims.iter().any(|claim| claim.bars(host.id, job))
    };
    if let Some(host) = hosts().filter(gathers).max_by_key(|host| (host.spare_memory(), host.id)) {
        round.claims.retain(|claim| claim.host != host.id);
        round.claims.push(Claim { job: job.id, host: host.id, priority, made: survey.now });
    }
}
