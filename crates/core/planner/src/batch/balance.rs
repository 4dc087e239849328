//! Moves young batch tasks off hosts where they wait for a CPU, to hosts that have more to spare.
//!
//! A task is placed on its declared `cpu`, before anyone knows what it wants. Hosts then measure both
//! what each job gets and what it waits for, which tells a starved task from a sleeping one.

use std::time::Duration;

use rand::rngs::SmallRng;
use tailbound_ledger::{HostId, Job, Task};

use super::{
    harm::expected_kept,
    moves::{Moves, backed_off, destinations, is_settled},
    room::Room,
};
use crate::{Survey, placement::eligible_hosts};

/// A job must have been starved for this long.
const MIN_STARVED: Duration = Duration::from_secs(8);
/// A move restarts the task, and one older than this has too much progress to lose.
const MAX_AGE: Duration = Duration::from_secs(120);
/// A task that has moved this often stays, or it would follow a neighbour's phases from host to host.
const MAX_MOVES: u8 = 2;
/// The least that the moved task's own speed must be multiplied by.
const MIN_SPEEDUP: f32 = 1.3;
/// The same for the product of the speeds of all jobs on both hosts. A product, unlike a sum, also
/// rises when two full hosts are evened out.
const MIN_JOINT_SPEEDUP: f32 = 1.35;
/// A job that wants fewer cores than this neither gains nor loses.
const LEAST_WANT: f32 = 0.05;
/// Hosts relieved, or tried, in one patrol.
const MAX_SOURCES: usize = 16;

/// The CPU that a host's best-effort jobs share, and what each of them wants, in cores.
#[derive(Clone, Debug)]
struct Demand {
    supply: f32,
    wants: Vec<f32>,
}

impl Demand {
    fn on(room: &Room) -> Option<Self> {
        let wants = room.view?.allowances.iter().map(|job| job.wanted_cores);
        Some(Self { supply: room.supply(), wants: wants.collect() })
    }

    /// The most that any one job gets. The kernel gives equal parts to all that want more.
    fn fair_share(&self) -> f32 {
        let mut wants = self.wants.clone();
        wants.sort_by(f32::total_cmp);
        let mut left = self.supply;
        for (served, want) in wants.iter().enumerate() {
            let share = left / (wants.len() - served) as f32;
            if *want > share {
                return share;
            }
            left -= want;
        }
        f32::INFINITY
    }

    /// The product of the shares that the jobs get of what they want.
    fn joint_speed(&self) -> f32 {
        let share = self.fair_share();
        let notable = self.wants.iter().filter(|&&want| want >= LEAST_WANT);
        notable.map(|want| (share / want).min(1.0)).product()
    }

    /// With the job at `index`, or a new one past the end, wanting `cores` more.
    fn with(&self, index: usize, cores: f32) -> Self {
        let mut changed = self.clone();
        changed.wants.resize(self.wants.len().max(index + 1), 0.0);
        changed.wants[index] = (changed.wants[index] + cores).max(0.0);
        changed
    }
}

/// One task of a starved job.
struct Starved<'a> {
    task: &'a Task,
    job: &'a Job,
    /// The cores that the task wants, and the share of them that it gets.
    want: f32,
    speed: f32,
    /// What its leaving multiplies its host's joint speed by.
    relief: f32,
    lasted: Duration,
}

/// Adds this patrol's moves. While tasks are queued, they have the first claim on idle CPU.
pub(super) fn balance(survey: &Survey, rng: &mut SmallRng, moves: &mut Moves) {
    if !survey.ledger.waiting().is_empty() {
        return;
    }
    let crowded = eligible_hosts(survey.ledger, &Default::default(), rng).filter(|host| {
        let view = survey.fresh(host);
        view.is_some_and(|(view, _)| view.allowances.iter().any(|job| job.starved_since.is_some()))
    });
    let rooms = crowded.map(|host| Room::measure(survey, host));
    let sources = rooms.map(|room| starved_on(survey, &room)).filter(|tasks| !tasks.is_empty());
    for tasks in sources.take(MAX_SOURCES).collect::<Vec<_>>() {
        let mut best: Option<(f32, f32, HostId, &Starved)> = None;
        for starved in &tasks {
            for target in destinations(survey, starved.task, starved.job, moves, rng) {
                let Some((joint, speed)) = outcome(survey, starved, &target) else { continue };
                if best.is_none_or(|(most, ..)| joint > most) {
                    best = Some((joint, speed, target.host.id, starved));
                }
            }
        }
        let Some((_, speed, host, starved)) = best else { continue };
        let reason = format!(
            "for {} s it has got {:.0}% of the {:.1} cores that it wants; moving to {}, where it should get {:.0}%",
            starved.lasted.as_secs(),
            starved.speed * 100.0,
            starved.want,
            survey.ledger.host(host).name(),
            speed * 100.0
        );
        moves.start(starved.task, host, reason, None);
    }
}

/// The newest task of each starved job, on a host whose best-effort tasks crowd each other.
fn starved_on<'a>(survey: &Survey<'a>, room: &Room<'a>) -> Vec<Starved<'a>> {
    let tasks = || room.host.tasks.values().filter(|task| !task.class.is_committed());
    let shared = tasks().count() > 1 && is_settled(survey, room);
    let Some((view, demand)) = room.view.zip(Demand::on(room)).filter(|_| shared) else {
        return Vec::new();
    };
    let starved = view.allowances.iter().enumerate().filter_map(|(index, allowance)| {
        let own = || tasks().filter(|task| task.job == allowance.job);
        let task = &**own().next_back()?;
        let age = survey.since(task.assigned);
        let lasted = survey.now.since(allowance.starved_since?).min(age);
        let movable = task.batch && age < MAX_AGE && task.moves < MAX_MOVES;
        let due = movable && lasted >= backed_off(MIN_STARVED, task);
        let job = survey.ledger.job(task.job).filter(|_| due && allowance.device.is_none())?;
        let want = allowance.wanted_cores / own().count() as f32;
        let speed = (demand.fair_share() / allowance.wanted_cores).min(1.0);
        let relief = demand.with(index, -want).joint_speed() / demand.joint_speed();
        Some(Starved { task, job, want, speed, relief, lasted })
    });
    starved.collect()
}

/// If the move is worth making: what it multiplies the joint speed by, and the task's speed there.
fn outcome(survey: &Survey, starved: &Starved, target: &Room) -> Option<(f32, f32)> {
    let Starved { job, want, .. } = *starved;
    let open = job.size().memory <= target.memory && target.is_open() && is_settled(survey, target);
    let (before, jobs) = (Demand::on(target).filter(|_| open)?, &target.view?.allowances);
    let index = jobs.iter().position(|other| other.job == job.id).unwrap_or(jobs.len());
    let (after, kept) = (before.with(index, want), expected_kept(survey, job, None, target));
    let speed = (after.fair_share() / after.wants[index]).min(1.0) * kept;
    let joint = starved.relief * after.joint_speed() / before.joint_speed() * kept;
    (speed >= starved.speed * MIN_SPEEDUP && joint >= MIN_JOINT_SPEEDUP).then_some((joint, speed))
}
