use std::time::Duration;

use crate::format3::model::{Incarnation, JobId, TaskId};
use crate::format3::wire::Phase;
use imbl::{OrdMap, OrdSet};
use serde::{Deserialize, Serialize};

use crate::format3::ledger::{
    Conflict, HostId, Job, Ledger, Release, Rollout, Stamp, Standing, Steady, Task, TaskRef,
};
const OUTAGE: Duration = Duration::from_secs(5);
const POLL_BACKOFF: Duration = Duration::from_secs(20);
const STARTING: Duration = Duration::from_secs(60);
const WATCH: Duration = Duration::from_secs(60);

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Progress {
    tracks: OrdMap<TaskId, Track>,
    courses: OrdMap<JobId, Course>,
    ways: OrdMap<JobId, HostId>,
    fallbacks: OrdMap<JobId, (Release, Steady)>,
    owed: OrdSet<(JobId, u32, HostId)>,
    outage: (Steady, Duration),
}
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Track {
    pub first_ran: Option<Steady>,
    pub last_ready: Option<Steady>,
    pub stint: Duration,
    pub excused: u32,
    pub proven: bool,
    pub unasked: bool,
    pub is_move: bool,
    agent: u64,
    reporter: Option<Incarnation>,
}
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Course {
    pub bar: Option<Bar>,
    pub vacated: Steady,
    pub completed: Option<Steady>,
    pub ceiling: Option<u32>,
    pub(crate) stable_ceiling: Option<u32>,
}
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Bar {
    Held,
    Breached,
}
fn runs_on(job: &Job, next: &Release) -> bool {
    next.spec.template == job.spec().template && next.spec.require == job.spec().require
}

impl Ledger {
    pub fn track(&self, task: &Task) -> Track {
        self.added.progress.tracks.get(&task.id).copied().unwrap_or_default()
    }
    pub fn course(&self, job: &Job) -> Course {
        self.added.progress.courses.get(&job.id).copied().unwrap_or_default()
    }
    pub(crate) fn set_way(&mut self, job: JobId, host: Option<HostId>) {
        let ways = &mut self.added.progress.ways;
        if ways.get(&job).copied() != host {
            *ways = ways.alter(|_| host, job);
        }
    }
    pub fn is_watched(&self, job: &Job) -> bool {
        let is_recent = |at| self.stamp.steady.since(at) < WATCH;
        let earlier = self.fallback(job.id).or(job.stable.as_ref());
        earlier.is_some_and(|earlier| earlier.revision != job.current.revision)
            && self.course(job).completed.is_some_and(is_recent)
    }

    fn fallback(&self, job: JobId) -> Option<&Release> {
        let (release, kept) = self.added.progress.fallbacks.get(&job)?;
        (self.stamp.steady.since(*kept) < WATCH).then_some(release)
    }
    pub(crate) fn keep_fallback(&mut self, job: &Job, next: &Release) {
        let runs_on = runs_on(job, next);
        if runs_on && self.fallback(job.id).is_some() {
            return;
        }
        let earlier = job.stable.clone().filter(|it| {
            runs_on
                && self.is_watched(job)
                && it.spec.template != job.spec().template
                && !self.replays_format_2
        });
        let (fallbacks, now) = (&mut self.added.progress.fallbacks, self.stamp.steady);
        *fallbacks = fallbacks.alter(|_| Some((earlier?, now)), job.id);
    }
    pub(crate) fn has_taken_over(&self, job: &Job, next: &Release) -> bool {
        let needed = if runs_on(job, next) { WATCH } else { Duration::ZERO };
        let heard = self.tasks_of(job).filter(|(_, host)| host.standing == Standing::Present);
        let mut heard = heard.filter(|(task, _)| !task.is_stopping()).peekable();
        job.rollout == Rollout::Rolling
            && heard.peek().is_some()
            && heard.all(|(task, host)| {
                job.is_current(task)
                    && self.missing_label(host, job.spec()).is_none()
                    && task.is_ready(host)
                    && self.track(task).proven
                    && self.stamp.steady.since(task.since) >= needed
            })
    }
    pub(crate) fn take_fallback(&mut self, job: JobId) -> Option<Release> {
        let release = self.fallback(job).cloned();
        self.added.progress.fallbacks.remove(&job);
        release
    }
    pub(crate) fn note_outage(&mut self, next: Stamp, begins_term: bool) {
        let by_wall = if begins_term { next.wall.0.saturating_sub(self.stamp.wall.0) } else { 0 };
        let gap = next.steady.since(self.stamp.steady).max(Duration::from_millis(by_wall));
        if gap > OUTAGE && !self.jobs.is_empty() {
            // One that was still backing off from the outage before has seen a single long one.
            let (ended, backoff) = self.added.progress.outage;
            let earlier =
                if self.stamp.steady.since(ended) < backoff { backoff } else { Duration::ZERO };
            self.added.progress.outage = (next.steady, (earlier + gap).min(POLL_BACKOFF));
        }
    }

    pub(crate) fn track_mut(&mut self, task: TaskId) -> &mut Track {
        self.added.progress.tracks.entry(task).or_default()
    }

    pub(crate) fn course_mut(&mut self, job: JobId) -> &mut Course {
        self.added.progress.courses.entry(job).or_default()
    }

    pub(crate) fn note_reporter(&mut self, task: &Task) {
        if !task.batch {
            self.track_mut(task.id).reporter = Some(self.host(task.host).hello.incarnation);
        }
    }
    pub(crate) fn note_phase(&mut self, task: &Task, phase: &Phase, restarts: u32) {
        if task.batch {
            return;
        }
        let (now, agent) = (self.stamp.steady, self.host(task.host).registered_index);
        let restarted = restarts > task.restarts;
        let track = self.track_mut(task.id);
        if task.was_ready() && (restarted || !matches!(phase, Phase::Running { ready: true, .. })) {
            (track.last_ready, track.stint) = (Some(now), now.since(task.since));
        }
        if restarted && track.first_ran.is_some() && track.agent != agent {
            (track.first_ran, track.excused) = (None, track.excused + 1);
        }
        if restarted || track.first_ran.is_none() {
            track.agent = agent;
        }
        if matches!(phase, Phase::Running { .. }) {
            track.first_ran.get_or_insert(now);
        }
    }

    pub(crate) fn note_end(&mut self, task: &Task) {
        if task.batch {
            return;
        }
        self.added.progress.tracks.remove(&task.id);
        if let Some(course) = self.added.progress.courses.get_mut(&task.job) {
            course.vacated = self.stamp.steady;
        }
    }

    pub(crate) fn trust(&mut self, task: TaskRef) -> Result<(), Conflict> {
        let (job, index) = self.task(task).map(|it| (it.job, it.index)).ok_or(Conflict::Task)?;
        self.track_mut(task.task).proven = true;
        if !self.host(task.host).draining {
            self.forgive_place(job, index);
        }
        Ok(())
    }

    pub(crate) fn forgive_place(&mut self, job: JobId, index: u32) {
        self.forgive((job, index, HostId(0))..=(job, index, HostId(u32::MAX)));
    }
    pub(crate) fn note_drain(&mut self, id: HostId) {
        let host = self.hosts[id.0 as usize].clone();
        let (Progress { owed, tracks, .. }, now) = (&mut self.added.progress, self.stamp.steady);
        if host.draining {
            let has_served =
                |task: &Task| tracks.get(&task.id).is_some_and(|it| it.last_ready.is_some());
            let is_starting = |task: &Task| {
                task.restarts == 0 && !has_served(task) && now.since(task.since) < STARTING
            };
            let served = host.tasks.values().filter(|task| !task.batch && !task.is_stopping());
            let served = served.filter(|task| task.was_ready() || is_starting(task));
            owed.extend(served.map(|task| (task.job, task.index, id)));
        } else {
            *owed = owed.iter().copied().filter(|(.., from)| *from != id).collect();
        }
    }
    pub(crate) fn end_course(&mut self, job: JobId) {
        self.added.progress.courses.remove(&job);
        self.set_way(job, None);
        self.added.progress.fallbacks.remove(&job);
        self.forgive((job, 0, HostId(0))..=(job, u32::MAX, HostId(u32::MAX)));
    }

    fn forgive(&mut self, places: std::ops::RangeInclusive<(JobId, u32, HostId)>) {
        let owed = &mut self.added.progress.owed;
        for place in owed.range(places).copied().collect::<Vec<_>>() {
            owed.remove(&place);
        }
    }
}
