//! What the planner must remember, across leaders, to judge the replacement of a replica.

use std::time::Duration;

use imbl::{OrdMap, OrdSet};
use serde::{Deserialize, Serialize};
use tailbound_model::{Incarnation, JobId, TaskId};
use tailbound_wire::Phase;

use crate::{
    Conflict, Host, HostId, Job, Ledger, Release, Rollout, Stamp, Standing, Steady, Task, TaskRef,
};

/// A longer time without a commit is an outage, and no mere election.
const OUTAGE: Duration = Duration::from_secs(5);
/// The longest that a load balancer backs off after its polls have failed.
const POLL_BACKOFF: Duration = Duration::from_secs(20);
/// A replica that has not been ready for this long is down, and no longer starting.
const STARTING: Duration = Duration::from_secs(60);
/// For this long after its rollout a new program can still fail.
const WATCH: Duration = Duration::from_secs(60);

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Progress {
    tracks: OrdMap<TaskId, Track>,
    courses: OrdMap<JobId, Course>,
    /// For a best-effort service, the host on which an old replica has gone to make way for a queued one.
    ways: OrdMap<JobId, HostId>,
    /// The version before a program that was scaled or restarted while it could still fail, and when that was.
    fallbacks: OrdMap<JobId, (Release, Steady)>,
    /// Each place that a drain took from a host, until a proven replica fills it elsewhere.
    owed: OrdSet<(JobId, u32, HostId)>,
    /// When the last outage ended, and for how long load balancers may back off from then.
    outage: (Steady, Duration),
}

/// The past of one replica of a service.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Track {
    /// When it first ran, or first after its host's reboot.
    pub first_ran: Option<Steady>,
    /// When it last ceased to be ready.
    pub last_ready: Option<Steady>,
    /// How long it had been ready by then.
    pub stint: Duration,
    /// The restarts that came with a new start of its agent, as after a reboot.
    pub excused: u32,
    /// Whether it has passed the checks of a replacement.
    pub proven: bool,
    /// Whether the planner placed it, and no client's request.
    pub unasked: bool,
    /// Whether it was placed to move another off its host.
    pub is_move: bool,
    /// The registration of the agent that last started it.
    agent: u64,
    /// The start of the agent that last said how it is.
    reporter: Option<Incarnation>,
}

/// The past of one service's rollout.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Course {
    /// How the outgoing replicas did when they last had traffic.
    pub bar: Option<Bar>,
    /// When one of its tasks last ended.
    pub vacated: Steady,
    /// When its present version was rolled out.
    pub completed: Option<Steady>,
    /// The `max_replicas` that its file gave, if a `scale` has made it equal to `replicas`.
    pub ceiling: Option<u32>,
    /// The same for its last good version.
    pub(crate) stable_ceiling: Option<u32>,
}

/// How the replicas that a version replaces did under traffic.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Bar {
    /// They kept the promise.
    Held,
    /// Most were in breach, so that new ones are no worse.
    Breached,
}

/// Whether `next` only changes how much of the job's program runs, or restarts it.
fn runs_on(job: &Job, next: &Release) -> bool {
    next.spec.template == job.spec().template && next.spec.require == job.spec().require
}

impl Ledger {
    /// What is remembered of a replica.
    pub fn track(&self, task: &Task) -> Track {
        self.added.progress.tracks.get(&task.id).copied().unwrap_or_default()
    }

    /// What is remembered of a service's rollout.
    pub fn course(&self, job: &Job) -> Course {
        self.added.progress.courses.get(&job.id).copied().unwrap_or_default()
    }

    /// The open hosts on which room has been made for a job's next replica, with that job.
    pub fn ways(&self) -> impl Iterator<Item = (&Job, &Host)> {
        let ways = self.added.progress.ways.iter();
        let ways = ways.filter_map(|(job, host)| Some((self.job(*job)?, self.host(*host))));
        ways.filter(|(job, host)| job.queued() > 0 && host.is_open())
    }

    /// Keeps the room that is coming free on `host` for the job's next replica, or with `None` ceases to.
    pub(crate) fn set_way(&mut self, job: JobId, host: Option<HostId>) {
        let ways = &mut self.added.progress.ways;
        if ways.get(&job).copied() != host {
            *ways = ways.alter(|_| host, job);
        }
    }

    /// Whether the job's program has only just replaced another, and fails if it keeps exiting.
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

    /// Keeps the way back from a watched program, if `next` only changes how much of it runs, or restarts it.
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

    /// Whether the present version alone serves, with proven replicas, and its rollout only lacks a host.
    /// If `next` runs the same program, that must be past its watch, or there would be no way back from it.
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

    /// The version to put back in place of the last good one, now that the present one has failed.
    pub(crate) fn take_fallback(&mut self, job: JobId) -> Option<Release> {
        let release = self.fallback(job).cloned();
        self.added.progress.fallbacks.remove(&job);
        release
    }

    /// The job's places that a drain still waits for, each with the host that it was taken from.
    pub fn owed_by(&self, job: &Job) -> impl Iterator<Item = (u32, HostId)> {
        let places = (job.id, 0, HostId(0))..(job.id, job.current.replicas, HostId(0));
        self.added.progress.owed.range(places).map(|&(_, index, host)| (index, host))
    }

    /// The places that were taken from `host` by its drain, and are not yet filled elsewhere.
    pub fn owed_to(&self, host: &Host) -> impl Iterator<Item = (&Job, u32)> {
        let owed = self.added.progress.owed.iter().filter(move |(.., from)| *from == host.id);
        let owed = owed.filter_map(|&(job, index, _)| Some((self.job(job)?, index)));
        owed.filter(|(job, index)| *index < job.current.replicas)
    }

    /// Whether the host is being drained, is empty, and all that it served is served elsewhere.
    pub fn is_drained(&self, host: &Host) -> bool {
        host.draining
            && host.tasks.is_empty()
            && self.owed_to(host).next().is_none()
            && self.unknown_work(host).is_none()
    }

    /// Why the host may run more than its tasks, as after a restore.
    pub fn unknown_work(&self, host: &Host) -> Option<&'static str> {
        let notes = &self.added.volumes;
        if self.awaits_resume() && !notes.reported.contains(&host.id) {
            return Some(
                "it has not said since the restore what it runs, and which volumes it has",
            );
        }
        (notes.stopping_forgotten.contains(&host.id) || notes.lingering.contains_key(&host.id))
            .then_some("it is still stopping a task that the servers do not know")
    }

    /// When the cluster last came back from a time without a commit, and for how long load balancers
    /// may back off from then.
    pub fn last_outage(&self) -> (Steady, Duration) {
        self.added.progress.outage
    }

    /// A leader with a quorum commits every second. Between terms the cluster's clock stands still, so
    /// the wall clock must tell the time that `next` came after, if it `begins_term`.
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

    /// Whether the task's phase comes from its host's present agent. If not, a reboot may have ended it.
    pub fn is_reported(&self, task: &Task) -> bool {
        self.track(task).reporter == Some(self.host(task.host).hello.incarnation)
    }

    pub(crate) fn note_reporter(&mut self, task: &Task) {
        if !task.batch {
            self.track_mut(task.id).reporter = Some(self.host(task.host).hello.incarnation);
        }
    }

    /// Notes what its host now says of `task`, which is still as it was before.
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

    /// Notes the places that the host's drain has to fill elsewhere, or drops them if it has ended.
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

    /// Drops what is remembered of a job that no longer is a service.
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
