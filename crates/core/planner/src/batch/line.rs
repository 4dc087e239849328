//! The order in which waiting jobs are served: by priority, and then so that each gets equal time.
//!
//! This is self-clocked fair queueing. A job's mark is the service that it will have had once its next
//! task ends, on a clock that follows the marks of those that are served. So a short job passes a long
//! array, nothing starves, and a job that few hosts suit falls behind and has first call on them.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet, VecDeque},
    ops::Bound,
    time::Duration,
};

use imbl::{OrdSet, ordset::DiffItem};
use tailbound_ledger::{Forecast, Job, Ledger};
use tailbound_model::{JobId, Mono};

use super::forecast::{USUAL_SECONDS, expected};

/// Jobs that join in one call. A new leader may find a million waiting.
const MAX_JOINING: usize = 500;
/// A job has a share for each waiting task, within these bounds. Equal shares for jobs would starve
/// work that comes as arrays, and equal shares for tasks whatever comes after a large one.
const SHARES: (u64, u64) = (4, 32);
/// How far a job's mark may be from the clock, unless two of its tasks take it further.
const MAX_LEAD: u64 = 25_000;
/// The clock is the mean of about this many of the latest marks served. The very latest would not do,
/// since a job far down the line is served whenever there is room that suits it alone.
const CLOCK_INERTIA: u64 = 16;
/// A job whose search was in vain rests. Such jobs search again in turn, as many in one call as
/// looked at this many hosts, so that any number of them cost the others little.
const RETRIED_LOOKS: usize = 4000;

/// A job waits this many times as long for a safer host while others use the room that it passes over.
const PATIENCE_IN_A_BACKLOG: u32 = 8;

/// A job's place. The least is served first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Place {
    priority: Reverse<i32>,
    /// In core-milliseconds.
    mark: u64,
    pub job: JobId,
}

#[derive(Clone, Copy, Debug)]
struct Waiter {
    place: Place,
    /// When it was last served, or else joined.
    served: Mono,
    /// Since when it has passed over room, to wait for a safer host, and since when that has gone unused.
    choosy: Option<Mono>,
    wasting: Option<Mono>,
}

#[derive(Clone, Debug, Default)]
pub(super) struct Line {
    /// The ledger's waiting jobs, as far as they have joined.
    joined: OrdSet<JobId>,
    waiters: BTreeMap<JobId, Waiter>,
    ready: BTreeSet<Place>,
    /// Each with the hosts that it looked at: those that no host suited, and apart from them, so as
    /// not to wait behind them, those that lacked only room.
    resting: [VecDeque<(JobId, usize)>; 2],
    /// One for each priority that is waiting.
    clocks: BTreeMap<i32, u64>,
}

fn cost(job: &Job) -> u64 {
    let shares = job.queued().clamp(SHARES.0, SHARES.1);
    let Forecast { cores, seconds, .. } = expected(job);
    (seconds.unwrap_or(USUAL_SECONDS).max(1.0) * cores.max(0.25) * 1e3) as u64 / shares
}

impl Line {
    /// Drops the jobs that no longer wait, and returns some that have yet to [`Line::join`].
    pub(super) fn follow(&mut self, ledger: &Ledger) -> Vec<JobId> {
        let (joined, mut new) = (self.joined.clone(), Vec::new());
        for difference in joined.diff(ledger.waiting()) {
            match difference {
                DiffItem::Add(_) if new.len() == MAX_JOINING => return new,
                DiffItem::Add(id) => new.push(*id),
                DiffItem::Remove(id) => self.leave(*id),
            }
        }
        // Sharing the ledger's tree makes the next comparison skip all that has not changed.
        self.joined = ledger.waiting().clone();
        if self.waiters.is_empty() {
            (self.clocks, self.resting) = Default::default();
        }
        for resting in &mut self.resting {
            let mut looks = 0;
            while looks < RETRIED_LOOKS
                && let Some((id, cost)) = resting.pop_front()
            {
                looks += cost + 1;
                self.ready.extend(self.waiters.get(&id).map(|waiter| waiter.place));
            }
        }
        new
    }

    pub(super) fn join(&mut self, job: &Job, now: Mono) {
        let priority = job.spec().priority;
        let mark = *self.clocks.entry(priority).or_default() + cost(job);
        let place = Place { priority: Reverse(priority), mark, job: job.id };
        if !self.joined.contains(&job.id) {
            self.joined.insert(job.id);
        }
        self.waiters.insert(job.id, Waiter { place, served: now, choosy: None, wasting: None });
        self.ready.insert(place);
    }

    fn leave(&mut self, id: JobId) {
        self.joined.remove(&id);
        if let Some(waiter) = self.waiters.remove(&id) {
            self.ready.remove(&waiter.place);
        }
    }

    /// Gives a job whose priority has changed its new place.
    pub(super) fn reconsider(&mut self, job: &Job, now: Mono) {
        if self.waiters.get(&job.id).is_some_and(|it| it.place.priority.0 != job.spec().priority) {
            self.leave(job.id);
            self.join(job, now);
        }
    }

    /// How many jobs are not resting.
    pub(super) fn len(&self) -> usize {
        self.ready.len()
    }

    /// The first job that is not resting, after `place`.
    pub(super) fn after(&self, place: Option<Place>) -> Option<Place> {
        self.ready
            .range((place.map_or(Bound::Unbounded, Bound::Excluded), Bound::Unbounded))
            .next()
            .copied()
    }

    /// Moves the job back by the `count` tasks that it was given.
    pub(super) fn serve(&mut self, job: &Job, count: usize, now: Mono) {
        let Some(waiter) = self.waiters.get_mut(&job.id) else { return };
        let (clock, cost) = (self.clocks.entry(waiter.place.priority.0).or_default(), cost(job));
        *clock = (*clock * (CLOCK_INERTIA - 1) + waiter.place.mark) / CLOCK_INERTIA;
        self.ready.remove(&waiter.place);
        let (mark, most) = (waiter.place.mark + cost * count as u64, MAX_LEAD.max(2 * cost));
        waiter.place.mark = mark.clamp(clock.saturating_sub(most), *clock + most);
        waiter.served = now;
        (waiter.choosy, waiter.wasting) = (None, None);
        self.ready.insert(waiter.place);
    }

    /// Lets a job rest after a search of `looks` hosts that found nothing.
    pub(super) fn rest(&mut self, place: Place, looks: usize, suited: bool) {
        self.ready.remove(&place);
        self.resting[usize::from(suited)].push_back((place.job, looks));
    }

    /// For how long the job has been given nothing.
    pub(super) fn unserved(&self, job: JobId, now: Mono) -> Duration {
        self.waiters.get(&job).map_or(Duration::ZERO, |waiter| now.since(waiter.served))
    }

    /// For how long the job has passed over room. Room that others then took was not wasted, and counts little.
    pub(super) fn choosy(&self, job: JobId, now: Mono) -> Duration {
        let Some(waiter) = self.waiters.get(&job) else { return Duration::ZERO };
        let since = |moment: Option<Mono>| moment.map_or(Duration::ZERO, |it| now.since(it));
        since(waiter.wasting).max(since(waiter.choosy) / PATIENCE_IN_A_BACKLOG)
    }

    pub(super) fn pass_over(&mut self, job: JobId, is_unused: bool, now: Mono) {
        let Some(waiter) = self.waiters.get_mut(&job) else { return };
        waiter.choosy = waiter.choosy.or(Some(now));
        waiter.wasting = waiter.wasting.or(Some(now)).filter(|_| is_unused);
    }
}
