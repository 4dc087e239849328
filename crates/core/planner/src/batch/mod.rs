//! The batch lane: learns what programs do, places queued best-effort work, moves what is worth
//! moving, and notices silent hosts.

mod dispatch;
mod explain;
mod forecast;
mod harm;
mod learn;
mod line;
mod moves;
mod openings;
mod overfill;
mod reclaim;
mod reserve;
mod room;
mod round;
mod shares;
mod spread;
mod standby;

use std::{collections::BTreeMap, time::Duration};

use rand::{SeedableRng, rngs::SmallRng};
use tailbound_ledger::{BatchChange, Change, Draft, HostId, Ledger, Lesson};
use tailbound_model::{JobId, Mono};

use crate::silence::Silence;
use crate::{Fleet, Survey};
pub(crate) use harm::caps_all_cpu;
use learn::Learner;
use line::Line;
use moves::Mover;
use openings::Openings;
use reclaim::{Clearing, Departures};
use reserve::Reservation;

/// The time between looks at every host.
const PATROL_INTERVAL: Duration = Duration::from_millis(500);
/// Waiting jobs that are looked at again in one patrol, in turn.
const REVIEWED: usize = 256;

/// Decides for the batch lane. Make a new one for each term as leader.
#[derive(Clone, Debug)]
pub struct Dispatcher {
    rng: SmallRng,
    called: Mono,
    patrolled: Mono,
    silence: Silence,
    learner: Learner,
    line: Line,
    openings: Openings,
    standbys: standby::Standbys,
    mover: Mover,
    health: crate::health::HealthReview,
    reservations: Vec<Reservation>,
    clearings: BTreeMap<HostId, Clearing>,
    departures: Departures,
    /// Whether hosts' reports are waiting for their turn in the log.
    congested: bool,
    /// The next review of waiting jobs starts with this one.
    next_job: JobId,
}

fn teach(draft: &mut Draft, lessons: Vec<Lesson>) {
    lessons
        .into_iter()
        .for_each(|lesson| drop(draft.push(Change::Batch(BatchChange::Teach(Box::new(lesson))))));
}

fn revise_forecasts(draft: &mut Draft, jobs: impl Iterator<Item = JobId>) {
    let ledger = draft.ledger();
    let lessons = jobs.filter_map(|id| forecast::revise(ledger, ledger.job(id)?)).collect();
    teach(draft, lessons);
}

impl Dispatcher {
    /// The same seed and inputs give the same decisions.
    pub fn new(seed: u64, now: Mono) -> Self {
        Self {
            rng: SmallRng::seed_from_u64(seed),
            called: now,
            patrolled: now,
            silence: Silence::new(now),
            learner: Learner::default(),
            line: Line::default(),
            openings: Openings::default(),
            standbys: Default::default(),
            mover: Mover::new(now),
            health: Default::default(),
            reservations: Vec::new(),
            clearings: BTreeMap::new(),
            departures: Departures::default(),
            congested: false,
            next_job: JobId(0),
        }
    }

    /// Says whether hosts' reports come faster than they are logged. Each start adds to them, so few
    /// tasks are placed meanwhile, or every job's reports would wait behind those of the largest.
    pub fn set_congested(&mut self, congested: bool) {
        self.congested = congested;
    }

    /// Adds a bounded amount of work to `draft`. Call it after each commit, and every 50 ms or so.
    pub fn dispatch(&mut self, draft: &mut Draft, fleet: &Fleet, now: Mono) {
        let joining = self.line.follow(draft.ledger());
        revise_forecasts(draft, joining.iter().copied());
        for job in joining.into_iter().filter_map(|id| draft.ledger().job(id)) {
            self.line.join(job, now);
        }
        let due = now.since(self.patrolled) >= PATROL_INTERVAL;
        let reviewed = due.then(|| self.patrol(draft, fleet, now));
        let survey = Survey { ledger: draft.ledger(), fleet, now };
        let changes = self.place_waiting(&survey, reviewed);
        // Only standbys are planned on these, and none is granted while the dispatcher is behind.
        match self.openings.behind {
            true => changes.into_iter().for_each(|change| draft.push_last(change.into())),
            false => changes.into_iter().for_each(|change| drop(draft.push(change))),
        }
        let changes = self.grant_standbys(&Survey { ledger: draft.ledger(), fleet, now });
        changes.into_iter().for_each(|change| drop(draft.push(change)));
    }

    /// Learns, moves tasks and gives up on hosts. Returns the waiting jobs that it has reviewed.
    fn patrol(&mut self, draft: &mut Draft, fleet: &Fleet, now: Mono) -> Vec<JobId> {
        self.patrolled = now;
        let survey = Survey { ledger: draft.ledger(), fleet, now };
        let lessons = self.learner.patrol(&survey, PATROL_INTERVAL.as_secs_f32());
        let mut jobs = self.next_for_review(draft.ledger(), now);
        let reviewed = jobs.len();
        jobs.extend(lessons.iter().filter_map(|lesson| match lesson {
            Lesson::Footprint(job, _) => Some(*job),
            _ => None,
        }));
        teach(draft, lessons);
        let (waiting, taught) = jobs.split_at(reviewed);
        let others = taught.iter().filter(|id| !waiting.contains(id));
        revise_forecasts(draft, waiting.iter().chain(others).copied());

        let survey = Survey { ledger: draft.ledger(), fleet, now };
        self.line.patrol(&survey);
        let mut changes = self.silence.patrol(&survey);
        changes.extend(self.standbys.patrol(&survey));
        changes.extend(self.health.review(&survey));
        changes.extend(self.mover.patrol(&survey, &mut self.rng));
        changes.into_iter().for_each(|change| drop(draft.push(change)));
        jobs.truncate(reviewed);
        jobs
    }

    fn next_for_review(&mut self, ledger: &Ledger, now: Mono) -> Vec<JobId> {
        let (waiting, first) = (ledger.waiting(), self.next_job);
        let jobs = waiting.range(first..).chain(waiting.range(..first));
        let jobs: Vec<_> = jobs.take(REVIEWED).copied().collect();
        self.next_job = jobs.last().map_or(first, |last| JobId(last.0 + 1));
        jobs.iter().filter_map(|id| ledger.job(*id)).for_each(|job| self.line.reconsider(job, now));
        jobs
    }
}
