//! Keeps a host for a large task as room comes free there. Otherwise smaller tasks would always take it.
//!
//! The task reserves the host that should clear first. Others may still start there if they will have
//! ended by then, or fit in what the large one leaves. This is backfilling.

use std::time::Duration;

use tailbound_ledger::{HostId, Job, Steady};
use tailbound_model::{JobId, Memory, Mono};

use super::{
    dispatch::SAMPLE,
    forecast::{expected, remaining},
    overfill::{best_effort, outranks},
    room::{Need, Room},
    round::Round,
};
use crate::Survey;

/// A job reserves once it has been given nothing for this long, or at once against lower priorities.
const RESERVE_AFTER: Duration = Duration::from_secs(10);
/// A reservation is renewed at each review of its job, and lapses after this long without one.
const LASTS: Duration = Duration::from_secs(30);
/// One host in this many may be closed to any one job.
const RESERVED_DIVISOR: usize = 16;
/// The most reservations of all teams and priorities. Each placement looks through them.
const MAX_RESERVATIONS: usize = 4 * SAMPLE;
/// A task is wide if it wants this many times the CPU of each that it waits for.
const WIDE: f32 = 2.0;

#[derive(Clone, Copy, Debug)]
pub(super) struct Reservation {
    pub job: JobId,
    pub host: HostId,
    /// Whether the job's team is below its share. If not, other teams ignore the reservation.
    binds_all: bool,
    since: Steady,
    renewed: Mono,
    /// The seconds from then until the tasks that it waits for should have ended.
    clears_in: f32,
    /// The memory that the host will then have beyond the large task's.
    spare: Memory,
}

impl Reservation {
    pub(super) fn stands(&self, survey: &Survey) -> bool {
        survey.ledger.waiting().contains(&self.job) && survey.now.since(self.renewed) < LASTS
    }

    fn binds(&self, survey: &Survey, job: &Job) -> bool {
        survey.ledger.job(self.job).is_some_and(|owner| {
            let is_subject = self.binds_all || job.name().team() == owner.name().team();
            job.id != owner.id && is_subject && !outranks(job, owner)
        })
    }

    /// Whether a task of `job` may start in the host's `room`. If so, it is counted.
    pub(super) fn lets_in(&mut self, survey: &Survey, job: &Job, room: &Room) -> bool {
        let Some(owner) = survey.ledger.job(self.job).filter(|_| self.binds(survey, job)) else {
            return true;
        };
        let timeout = job.spec().timeout.map(|it| it.as_secs_f32());
        let left = self.clears_in - survey.now.since(self.renewed).as_secs_f32();
        if timeout.into_iter().chain(expected(job).seconds).any(|length| length <= left) {
            return true;
        }
        let (large, mut room) = (Need::of(owner), *room);
        // While it waits for memory, the CPU need not idle: if that is taken by then, it can be shared.
        if large.memory <= room.memory {
            room.charge(&Need::of(job));
        }
        let fits_beside =
            job.next_release().size().memory <= self.spare && room.has_idle(large.cores);
        if fits_beside {
            self.spare -= job.next_release().size().memory;
        }
        fits_beside
    }
}

/// Reserves whichever of `hosts` should first have room for the job, or renews its reservation.
pub(super) fn reserve<'a>(
    round: &mut Round<'a>,
    job: &'a Job,
    mut hosts: Vec<HostId>,
    waited: Duration,
    binds_all: bool,
) {
    let (survey, need) = (round.survey, Need::of(job));
    let held = round.reservations.extract_if(.., |it| it.job == job.id).next();
    let held = held.filter(|it| round.suits(survey.ledger.host(it.host), job));
    hosts.splice(..0, held.map(|it| it.host));
    let most = (survey.ledger.host_slots() as usize).div_ceil(RESERVED_DIVISOR).min(SAMPLE);
    let binding = round.reservations.iter().filter(|it| it.binds(&survey, job));
    let taken = Vec::from_iter(binding.map(|it| it.host));
    if taken.len() >= most
        || round.reservations.len() >= MAX_RESERVATIONS
        || hosts.iter().any(|host| round.room(*host).takes(&need))
    {
        return;
    }
    let plans = hosts.into_iter().filter(|host| !taken.contains(host)).filter_map(|host| {
        let mut residents = best_effort(&survey, survey.ledger.host(host));
        if waited < RESERVE_AFTER && !residents.any(|(_, owner)| outranks(job, owner)) {
            return None;
        }
        let since = held.filter(|it| it.host == host).map(|it| it.since);
        let since = since.unwrap_or(survey.ledger.stamp().steady);
        let (clears_in, spare) = clearing(&survey, *round.room(host), &need, since)?;
        let renewed = survey.now;
        Some(Reservation { job: job.id, host, binds_all, since, renewed, clears_in, spare })
    });
    if let Some(best) = plans.min_by(|a, b| a.clears_in.total_cmp(&b.clears_in)) {
        round.reservations.retain(|it| it.host != best.host);
        round.reservations.push(best);
    }
}

/// In how many seconds `room` should take `need`, and the memory that is then left over. `None` if it
/// never will, or if the task is no larger than the others, and so gets its turn without help.
fn clearing(survey: &Survey, mut room: Room, need: &Need, since: Steady) -> Option<(f32, Memory)> {
    let tasks = best_effort(survey, room.host).filter(|(task, _)| task.batch);
    let mut ends = Vec::from_iter(tasks.map(|(task, job)| {
        // Tasks that were let in since must not make time for more of their kind.
        let left = (task.assigned <= since).then(|| remaining(job, survey.since(task.assigned)));
        (left, Need::of(job))
    }));
    ends.sort_by(|a, b| a.0.unwrap_or(0.0).total_cmp(&b.0.unwrap_or(0.0)));
    let lacks_memory = need.memory > room.memory;
    let (mut seconds, mut widest, mut let_in) = (0.0, 0.0_f32, Memory(0));
    for (left, leaving) in ends {
        if room.takes(need) {
            break;
        }
        room.release(&leaving);
        widest = widest.max(leaving.forecast.cores);
        match left {
            Some(left) => seconds = left,
            None => let_in += leaving.memory,
        }
    }
    let is_large = lacks_memory || need.cores >= WIDE * widest;
    (is_large && room.takes(need)).then_some((seconds, room.memory - need.memory - let_in))
}
