//! Sketches on their way up, with the names of the deltas that they were merged from.

use std::{
    collections::{BTreeMap, btree_map::Entry},
    ops::Range,
    time::Duration,
};

use serde::{Deserialize, Serialize};
use tailbound_model::{HostName, Incarnation, JobId};
use tailbound_sketch::{Series, Summary, Tally};

/// Requests of one job that ended in one fleet second on one host, and were not handed over before.
#[derive(Clone, Debug, PartialEq)]
pub struct JobWindow {
    /// The job.
    pub job: JobId,
    /// The fleet second.
    pub second: u64,
    /// The requests and the spans.
    pub series: Series,
    /// How many of the job's tasks the host ran in that second; 0 if it was closed before.
    pub tasks: u32,
    /// The tasks that the host now vouches for, each as the share of its requests that was seen.
    pub measured: f32,
    /// The same for their spans, which may come later than the port's timings, or never.
    pub spans_measured: f32,
}

impl JobWindow {
    /// A window that says nothing yet.
    pub fn empty(job: JobId, second: u64) -> Self {
        let series = Series::default();
        Self { job, second, series, tasks: 0, measured: 0.0, spans_measured: 0.0 }
    }

    /// All of one task's second, timed by its spans.
    pub fn of_spans(job: JobId, second: u64, spans: Summary) -> Self {
        let series = Series::of_spans(spans);
        Self { job, second, series, tasks: 1, measured: 1.0, spans_measured: 1.0 }
    }
}

/// A delta has no second that lies further ahead of its making.
pub(crate) const MAX_AHEAD_SECONDS: u64 = 30;

/// No job has this number. Its cell adds up all batch jobs, of which thousands may end in a second.
pub const ALL_BATCH: JobId = JobId(0);

/// No job's number has this bit.
const CALLED: u64 = 1 << 62;

/// The number of the cells that hold a job's requests as its callers' routers saw them.
pub fn called(job: JobId) -> JobId {
    JobId(job.0 | CALLED)
}

/// The job behind a number that [`called`] gave.
pub fn callee_of(number: JobId) -> Option<JobId> {
    (number.0 & CALLED != 0).then_some(JobId(number.0 & !CALLED))
}

/// Attempts at batch tasks that have ended, and the CPU time that they took.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Attempts {
    /// Those that succeeded.
    pub finished: u64,
    /// Their CPU time, in microseconds.
    pub finished_cpu_us: u64,
    /// Those that failed, or were evicted, moved or stopped.
    pub lost: u64,
    /// Their CPU time, in microseconds.
    pub lost_cpu_us: u64,
}

impl Attempts {
    /// One attempt.
    pub fn one(succeeded: bool, cpu: Duration) -> Self {
        let micros = cpu.as_micros().try_into().unwrap_or(u64::MAX);
        match succeeded {
            true => Self { finished: 1, finished_cpu_us: micros, ..Self::default() },
            false => Self { lost: 1, lost_cpu_us: micros, ..Self::default() },
        }
    }

    /// How many there were.
    pub fn count(&self) -> u64 {
        self.finished.saturating_add(self.lost)
    }

    pub(crate) fn merge(&mut self, other: Self) {
        self.finished = self.finished.saturating_add(other.finished);
        self.finished_cpu_us = self.finished_cpu_us.saturating_add(other.finished_cpu_us);
        self.lost = self.lost.saturating_add(other.lost);
        self.lost_cpu_us = self.lost_cpu_us.saturating_add(other.lost_cpu_us);
    }
}

/// The requests of one job in one window, over any number of hosts.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Cell {
    /// The requests and the spans.
    pub series: Series,
    /// The tasks that have reported.
    pub tasks: u64,
    /// How much of them was measured, in thousandths of a task, so that sums are exact.
    pub measured: u64,
    /// The same for the spans.
    pub spans_measured: u64,
    /// Only in the cell of [`ALL_BATCH`].
    pub attempts: Attempts,
    /// Only in one second of a [`called`] job: the counts of the caller with the most misses.
    #[serde(default)]
    pub worst_caller: Box<[Tally]>,
    /// Only in one second: the most requests for each task that any one host had. If it is 0, one task
    /// may have had them all.
    #[serde(default)]
    pub busiest: u64,
}

impl Cell {
    /// Whether these requests, as one window, are over a target.
    pub(crate) fn is_bad(&self) -> bool {
        let (requests, unread) = (self.series.requests(), self.series.unread());
        let breaks =
            |it: &Tally| it.target.quantile.breaks_window(it.missed, requests.promised(it, unread));
        requests.tallies().iter().any(breaks)
    }

    /// The worst caller's counts, for each target on which the other callers contradict it.
    pub(crate) fn disputed(&self) -> impl Iterator<Item = &Tally> {
        self.worst_caller.iter().filter(|own| {
            self.series.requests().tally(own.target).is_some_and(|all| {
                own.target.quantile.is_outlier((own.missed, own.judged), (all.missed, all.judged))
            })
        })
    }

    /// Whether they are that, or would be if there were more of their like.
    pub(crate) fn is_over_target(&self) -> bool {
        self.is_bad() || self.series.requests().is_breach()
    }

    /// The most requests that one task can be taken to have had.
    pub(crate) fn busiest(&self) -> u64 {
        if self.busiest > 0 { self.busiest } else { self.series.requests().count() }
    }

    /// The thousandths of a task that [`Cell::measured`] lacks only since the outcomes of some counted requests
    /// are unknown. Those requests are in no gap.
    pub fn unsure(&self) -> u64 {
        if self.series.unread() == 0 {
            return 0;
        }
        let requests = self.series.requests();
        let judged =
            requests.tallies().iter().map(|it| requests.tally_of_quantile(it.target).judged);
        let unjudged = requests.count().saturating_sub(judged.max().unwrap_or(u64::MAX));
        let share = unjudged.min(self.series.unread()) as f64 / requests.count().max(1) as f64;
        (share * self.tasks as f64 * 1000.0).ceil() as u64
    }

    pub(crate) fn merge(&mut self, other: &Cell) {
        self.merge_all_but_series(other);
        self.series.merge(&other.series);
    }

    /// Call it while its series is still its own.
    pub(crate) fn merge_all_but_series(&mut self, other: &Cell) {
        self.busiest = self.busiest().max(other.busiest());
        let misses = |it: &[Tally]| it.iter().map(|it| (it.missed, it.judged)).max();
        if misses(&other.worst_caller) > misses(&self.worst_caller) {
            self.worst_caller.clone_from(&other.worst_caller);
        }
        self.add_counts(other);
    }

    /// Adds everything of `other` but its series, and what is only in one second.
    pub(crate) fn add_counts(&mut self, other: &Cell) {
        self.attempts.merge(other.attempts);
        self.spans_measured = self.spans_measured.saturating_add(other.spans_measured);
        self.tasks = self.tasks.saturating_add(other.tasks);
        self.measured = self.measured.saturating_add(other.measured);
    }
}

/// More of a second that an earlier delta closed is now known to be measured.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Vouch {
    /// The fleet second.
    pub second: u64,
    /// The job.
    pub job: JobId,
    /// As in [`Cell::measured`].
    pub measured: u64,
    /// As in [`Cell::spans_measured`].
    pub spans_measured: u64,
}

/// The name of one immutable delta, and what must be known of it after it is merged.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Contributor {
    /// The host.
    pub host: HostName,
    /// The start of its agent.
    pub incarnation: Incarnation,
    /// Rises with each delta of that start, from 1.
    pub sequence: u64,
    /// The host can resend no delta before this one.
    pub kept_from: u64,
    /// The fleet second in which the delta was made.
    pub made: u64,
    /// The fleet second that the delta closes, and the job of each task that ran in it.
    pub closes: Option<(u64, Vec<JobId>)>,
    /// The windows, by second and job, in which the host is now known to have been over a target.
    pub bad: Vec<(u64, JobId)>,
    /// They are not merged, since they hold only where the host's earlier deltas are counted too.
    pub vouches: Vec<Vouch>,
    /// The earlier starts of which the host still holds deltas. It is `None` if the host or a relay is of
    /// release 0.5, which takes a receipt from each server.
    #[serde(default)]
    pub holds: Option<Vec<Incarnation>>,
}

/// One or more deltas, merged. It is counted whole or not at all.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Bundle {
    /// The deltas.
    pub contributors: Vec<Contributor>,
    /// Their requests, by fleet second and job.
    pub cells: BTreeMap<(u64, JobId), Cell>,
    /// The latest second in which one of them was made by a host that had learned fleet time, or 0.
    pub dated: u64,
    /// Only release 0.5 uses this.
    pub resending: Vec<(Incarnation, Range<u64>)>,
}

impl Bundle {
    /// Gives every second in it the date that `date` says.
    pub(crate) fn redate(&mut self, date: impl Fn(u64) -> u64) {
        for ((second, job), cell) in std::mem::take(&mut self.cells) {
            self.add((date(second), job), cell);
        }
        for one in &mut self.contributors {
            let closed = one.closes.iter_mut().map(|(second, _)| second);
            let bad = one.bad.iter_mut().map(|(second, _)| second);
            let vouched = one.vouches.iter_mut().map(|vouch| &mut vouch.second);
            for second in closed.chain(bad).chain(vouched).chain([&mut one.made]) {
                *second = date(*second);
            }
        }
    }

    pub(crate) fn add(&mut self, key: (u64, JobId), cell: Cell) {
        match self.cells.entry(key) {
            Entry::Occupied(ours) => ours.into_mut().merge(&cell),
            Entry::Vacant(slot) => drop(slot.insert(cell)),
        }
    }
}
