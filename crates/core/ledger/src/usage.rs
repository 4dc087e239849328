//! What each team's tasks hold, and what that adds up to over time.
//!
//! A meter is touched only when its team's tasks change, so an idle team costs nothing.

use std::{ops::Range, sync::Arc};

use serde::{Deserialize, Serialize};
use tailbound_model::{DEFAULT_TEAM, JobId, Memory, Millicores, Resources, UnixMillis};
use tailbound_wire::CpuTime;

use crate::{EventKind, HostId, Job, Ledger, Stamp, Standing, Task, Team, Topic};

pub(crate) const MINUTE: u64 = 60_000;
const HOUR: u64 = 60 * MINUTE;
const DAY: u64 = 24 * HOUR;
/// Past use fades with this time constant, which is a half-life of ten minutes.
const FADING_SECONDS: f64 = 866.0;
/// Readings are kept for each minute of the last hour, for each hour of the last two days, and then for
/// each day. This many, at two for each, reach back over two whole months.
const MAX_READINGS: usize = 2 * (61 + 49 + 63);
/// A longer gap between two leaders' wall clocks is more likely a wrong clock than an outage.
const LONGEST_OUTAGE: u64 = DAY;
const GIB: f64 = (1_u64 << 30) as f64;

/// The number of the minute, the hour or the day under which `at` is kept by `now`.
pub(crate) fn period_of(at: UnixMillis, now: UnixMillis) -> u64 {
    match now.0.saturating_sub(at.0) {
        ..HOUR => at.0 / MINUTE,
        age if age < 2 * DAY => at.0 / HOUR,
        _ => at.0 / DAY,
    }
}

/// One team's use of the cell.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Meter {
    /// What its guaranteed and reserved tasks hold on hosts that are not lost.
    pub committed: Resources,
    /// The memory of its placed best-effort tasks, and their CPU as measured, or else as declared.
    pub best_effort: Resources,
    /// The fading mean of that, in cores and bytes.
    recent: [f64; 2],
    total: Usage,
    /// When those two were brought up to date, in [`Ledger::running_ms`].
    counted_at: u64,
    /// The total at earlier times, oldest first. The first and the last change of each period are
    /// kept, so the total at the end of a period can be worked out exactly.
    readings: Arc<Vec<(UnixMillis, Usage)>>,
    /// The wall time at `counted_at`.
    read_at: UnixMillis,
}

/// Core-seconds and GiB-seconds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Usage {
    /// The CPU that was reserved.
    pub committed_cpu: f64,
    /// The memory that was reserved.
    pub committed_memory: f64,
    /// The CPU time that hosts have counted.
    pub best_effort_cpu: f64,
    /// The memory that tasks were given.
    pub best_effort_memory: f64,
}

impl Usage {
    fn plus(self, other: Self, times: f64) -> Self {
        Self {
            committed_cpu: self.committed_cpu + other.committed_cpu * times,
            committed_memory: self.committed_memory + other.committed_memory * times,
            best_effort_cpu: self.best_effort_cpu + other.best_effort_cpu * times,
            best_effort_memory: self.best_effort_memory + other.best_effort_memory * times,
        }
    }
}

impl Meter {
    pub(crate) fn forget_recent_use(&mut self) {
        self.recent = [0.0; 2];
    }

    fn seconds_until(&self, now: u64) -> f64 {
        now.saturating_sub(self.counted_at) as f64 / 1e3
    }

    fn total_at(&self, now: u64) -> Usage {
        let rate = Usage {
            committed_cpu: self.committed.cpu.cores(),
            committed_memory: self.committed.memory.0 as f64 / GIB,
            best_effort_cpu: 0.0,
            best_effort_memory: self.best_effort.memory.0 as f64 / GIB,
        };
        self.total.plus(rate, self.seconds_until(now))
    }

    fn recent_at(&self, now: u64) -> [f64; 2] {
        // Every server must get the same bits, which `exp` does not promise.
        let step = 1.0 / (1.0 + self.seconds_until(now) / FADING_SECONDS / 256.0);
        let kept = (0..8).fold(step, |power, _| power * power);
        let held = [self.best_effort.cpu.cores(), self.best_effort.memory.0 as f64];
        [0, 1].map(|it| held[it] + (self.recent[it] - held[it]) * kept)
    }

    fn advance(&mut self, now: u64, wall: UnixMillis) {
        let last = (self.read_at, self.total);
        (self.recent, self.total) = (self.recent_at(now), self.total_at(now));
        (self.counted_at, self.read_at) = (now, wall);
        if wall.0 / MINUTE == last.0.0 / MINUTE {
            return;
        }
        // Readings from a clock that was ahead are dropped. Their use stays in the total.
        let mut all = Vec::from_iter(self.readings.iter().copied().chain([last]));
        all.retain(|(at, _)| *at < wall);
        all.push((wall, self.total));
        let periods = all.chunk_by(|a, b| period_of(a.0, wall) == period_of(b.0, wall));
        let ends = periods.flat_map(|it| it.first().into_iter().chain(it[1..].last()));
        let mut kept = Vec::from_iter(ends.copied());
        self.readings = Arc::new(kept.split_off(kept.len().saturating_sub(MAX_READINGS)));
    }
}

/// A job's best-effort tasks on hosts, of whatever version.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Placed {
    tasks: u32,
    /// The sum of their sizes.
    size: Resources,
}

impl Placed {
    fn with(self, task: &Task) -> Self {
        Self { tasks: self.tasks + 1, size: self.size + task.size }
    }

    fn without(self, task: &Task) -> Self {
        Self { tasks: self.tasks - 1, size: self.size - task.size }
    }
}

impl Ledger {
    /// What the team's best-effort tasks have held of late, as a fading mean.
    pub fn recent_use(&self, team: &Team) -> Resources {
        let [cores, bytes] = team.meter.recent_at(self.running_ms());
        Resources { cpu: Millicores::from_cores(cores), memory: Memory(bytes as u64) }
    }

    /// All that the team has ever used.
    pub fn total_use(&self, team: &Team) -> Usage {
        self.metered(team).plus(team.origin.used, -1.0)
    }

    /// With what earlier teams of its name have used.
    pub(crate) fn metered(&self, team: &Team) -> Usage {
        team.meter.total_at(self.running_ms())
    }

    /// The time from which the team's use is known, unless all of it is. A new meter's first reading is at time 0.
    pub fn use_known_from(&self, team: &Team) -> Option<UnixMillis> {
        team.meter
            .readings
            .first()
            .map(|(at, _)| *at)
            .filter(|at| at.0 > 0)
            .max(self.unmetered_until(team))
    }

    /// Release 0.4.0 did not date the data that it converted, all of which was the default team's. A
    /// reservation from before any meter's first reading shows that earlier use is missing.
    fn unmetered_until(&self, team: &Team) -> Option<UnixMillis> {
        self.team(DEFAULT_TEAM).ok().filter(|it| std::ptr::eq(*it, team))?;
        let first = |team: &Team| team.meter.readings.iter().map(|it| it.0).find(|at| at.0 > 0);
        let began = self.teams_ever().filter_map(|it| first(it.1)).fold(self.stamp.wall, Ord::min);
        let kind = EventKind::Reserved;
        let oldest = self.events_about(&[Topic::Kind(kind)], 0, |it| it.kind == kind).next()?;
        (oldest.time < began).then_some(began)
    }

    /// Notes that nothing is known of earlier use, in a ledger of a release that had no teams or meters.
    pub(crate) fn begin_metering(&mut self) {
        let (counted_at, read_at) = (self.running_ms(), self.stamp.wall);
        let readings = Arc::new(vec![(read_at, Usage::default())]);
        self.team_mut(DEFAULT_TEAM).meter =
            Meter { counted_at, readings, read_at, ..Meter::default() };
    }

    /// What the team used in `period`. Use between two readings is taken to have been even.
    pub fn use_in(&self, team: &Team, period: Range<UnixMillis>) -> Usage {
        let Meter { readings, read_at, total, .. } = &team.meter;
        let now = (self.stamp.wall, self.metered(team));
        let earlier = readings.iter().copied().chain([(*read_at, *total)]);
        let readings = Vec::from_iter(earlier.filter(|it| it.0 < now.0).chain([now]));
        let total_at = |time: UnixMillis| {
            let (before, after) = readings.split_at(readings.partition_point(|it| it.0 <= time));
            match (before.last(), after.first()) {
                (Some((from, then)), Some((to, later))) => {
                    let share = (time.0 - from.0) as f64 / (to.0 - from.0) as f64;
                    then.plus(later.plus(*then, -1.0), share)
                }
                (before, after) => before.or(after).map_or_else(Usage::default, |it| it.1),
            }
        };
        total_at(period.end).plus(total_at(period.start), -1.0)
    }

    /// The milliseconds for which the cluster has run, with a leader or without.
    fn running_ms(&self) -> u64 {
        self.stamp.steady.0 + self.leaderless_ms
    }

    /// Notes the time between the last entry and `next`, which is the first of its term.
    pub(crate) fn note_leaderless(&mut self, next: Stamp) {
        let led = next.steady.0.saturating_sub(self.stamp.steady.0);
        let gap = next.wall.0.saturating_sub(self.stamp.wall.0).saturating_sub(led);
        self.leaderless_ms += if gap <= LONGEST_OUTAGE { gap } else { 0 };
    }

    /// The meter of the job's team, ready for a change.
    fn meter_of(&mut self, job: JobId) -> &mut Meter {
        let (now, wall) = (self.running_ms(), self.stamp.wall);
        let meter = &mut self.owner_mut(job).meter;
        if (meter.counted_at, meter.read_at) != (now, wall) {
            meter.advance(now, wall);
        }
        meter
    }

    /// Starts or stops counting what `task` has reserved.
    pub(crate) fn meter(&mut self, task: &Task, starts: bool) {
        if task.class.is_committed() && self.host(task.host).standing == Standing::Present {
            let held = &mut self.meter_of(task.job).committed;
            *held = if starts { *held + task.charge } else { *held - task.charge };
        }
    }

    /// Charges a task's team for whatever is new in `time`.
    pub(crate) fn count_cpu_time(&mut self, host: HostId, time: &CpuTime) {
        let now = (time.launch, time.micros);
        let host = self.host_mut(host);
        let task = host.tasks.get_mut(&time.task).or(host.standby.get_mut(&time.task));
        let Some(task) = task.filter(|task| task.cpu_counted < now) else { return };
        let (launch, counted) = std::mem::replace(&mut Arc::make_mut(task).cpu_counted, now);
        let (job, new) = (task.job, time.micros - if launch == time.launch { counted } else { 0 });
        self.meter_of(job).total.best_effort_cpu += new as f64 / 1e6;
    }

    /// Notes that `task` has come to a host, or has left it. [`Self::recount_held`] must follow.
    pub(crate) fn note_placed(&mut self, task: &Task, comes: bool) {
        if self.counts_teams_tasks() && !task.class.is_committed() {
            let placed = &mut Arc::make_mut(&mut self.jobs[&task.job]).placed;
            *placed = if comes { placed.with(task) } else { placed.without(task) };
        }
    }

    pub(crate) fn count_placed(&self, job: &Job) -> Placed {
        let tasks = self.tasks_of(job).map(|(task, _)| task);
        let tasks = tasks.filter(|task| self.counts_teams_tasks() && !task.class.is_committed());
        tasks.fold(Placed::default(), Placed::with)
    }

    pub(crate) fn recount_placed(&mut self, id: JobId) {
        self.job_mut(id).placed = self.count_placed(&self.jobs[&id]);
        self.recount_held(id);
    }

    pub(crate) fn best_effort_share(&self, job: &Job) -> Resources {
        if !self.counts_teams_tasks() {
            let tasks = if job.class().is_committed() { 0 } else { job.live.len() };
            return job.share_per_task() * tasks as u32;
        }
        let Placed { tasks, size } = job.placed;
        let measured = job.forecast.as_ref().map(|_| (job.share_per_task() * tasks).cpu);
        Resources { cpu: measured.unwrap_or(size.cpu), ..size }
    }

    /// Brings the job's part of what its team's best-effort tasks hold up to date.
    pub(crate) fn recount_held(&mut self, id: JobId) {
        let job = &self.jobs[&id];
        let (before, now) = (job.held, self.best_effort_share(job));
        if before != now {
            self.job_mut(id).held = now;
            let held = &mut self.meter_of(id).best_effort;
            *held = *held - before + now;
        }
    }
}

#[test]
fn use_is_unknown_before_the_first_reading_if_a_task_was_placed_before_it() {
    let (early, first) = (UnixMillis(DAY), UnixMillis(2 * DAY));
    for (placed, known_from) in [(early, Some(first)), (first, None)] {
        let mut ledger = Ledger::default();
        ledger.stamp.wall = placed;
        ledger.record(crate::Event::new(EventKind::Reserved));
        ledger.team_mut(DEFAULT_TEAM).meter.advance(0, first);
        ledger.stamp.wall = UnixMillis(3 * DAY);
        assert_eq!(ledger.use_known_from(ledger.team(DEFAULT_TEAM).unwrap()), known_from);
    }
}
