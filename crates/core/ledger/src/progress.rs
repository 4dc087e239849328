//! What the planner must remember, across leaders, to judge the replacement of a replica.

use std::{collections::BTreeMap, time::Duration};

use imbl::OrdMap;
use serde::{Deserialize, Serialize};
use tailbound_model::{JobId, TaskId};
use tailbound_wire::{Phase, USEFUL_LIFE};

use crate::{
    Conflict, Host, HostId, Intent, Job, Ledger, Outgoing, Reason, Release, Replacement, Rollout,
    Stage, Stamp, Standing, Steady, Task, TaskRef, Watch,
};

/// A longer time without a commit is an outage, and no mere election.
const OUTAGE: Duration = Duration::from_secs(5);
/// A longer time without a commit has made polls fail, even if the leader stayed.
const LULL: Duration = Duration::from_secs(2);
/// A leader with a quorum commits at least this often.
const HEARTBEAT: Duration = Duration::from_secs(1);
/// Within a term, the wall clock and the cluster's advance together to within this.
const CLOCK_NOISE: Duration = Duration::from_millis(100);
/// The longest that a load balancer backs off after its polls have failed.
const POLL_BACKOFF: Duration = Duration::from_secs(20);
/// For this long after its rollout, a new program fails by short lives alone, whatever ends them.
const WATCH: Duration = Duration::from_secs(60);
/// A replica that is down for this long has had more than a blip.
const BLIP: Duration = Duration::from_secs(30);
/// A new replica that has been restarted this often has failed.
const MAX_RESTARTS: u32 = 2;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Progress {
    tracks: OrdMap<TaskId, Track>,
    courses: OrdMap<JobId, Course>,
    /// For a best-effort service, the host on which an old replica has gone to make way for a queued one.
    ways: OrdMap<JobId, HostId>,
    pub(crate) replacements: OrdMap<Outgoing, Replacement>,
    /// When the last outage ended, and for how long load balancers may back off from then.
    outage: (Steady, Duration),
    /// Until when they may back off after a shorter time without a leader.
    #[serde(default)]
    wary_until: Steady,
    #[serde(default)]
    pub(crate) scores: OrdMap<JobId, std::sync::Arc<crate::Scores>>,
    /// The last entry's [`Entry::blind`](crate::Entry::blind), unless that time has counted as an outage.
    #[serde(default)]
    blind: Duration,
    #[serde(default)]
    pub(crate) vacated: crate::way_back::Vacated,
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
    /// Its runs of bad windows.
    #[serde(default)]
    pub bouts: crate::Bouts,
    /// The registration of the agent that last started it.
    agent: u64,
    /// The `last_ready` and `stint` of its latest life that ended in a restart of its own making.
    #[serde(default)]
    pub last_life: Option<(Steady, Duration)>,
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
    /// When a version with the same template followed one that could still fail.
    #[serde(default)]
    prolonged: Option<Steady>,
    /// What was seen of the program that its present one replaces, or has replaced.
    #[serde(default)]
    pub habits: Habits,
    /// See [`Ledger::is_control`].
    #[serde(default)]
    pub(crate) control: Option<TaskId>,
}

/// What an old program's replicas did during a rollout, to which the new one's are held.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Habits {
    /// Their revision.
    pub revision: u32,
    /// Whether one had opened its port.
    pub listened: bool,
    /// Whether one did not listen while another did. Each new one may then start as a standby.
    pub had_standby: bool,
    /// Whether one had just crashed. Only release 0.5 sets it; see [`Watch::old_lives`].
    pub crashed: bool,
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
        self.progress.tracks.get(&task.id).copied().unwrap_or_default()
    }

    /// What is remembered of a service's rollout.
    pub fn course(&self, job: &Job) -> Course {
        self.progress.courses.get(&job.id).copied().unwrap_or_default()
    }

    /// The open hosts on which room has been made for a job's next replica, with that job.
    pub fn ways(&self) -> impl Iterator<Item = (&Job, &Host)> {
        let ways = self.progress.ways.iter();
        let ways = ways.filter_map(|(job, host)| Some((self.job(*job)?, self.host(*host))));
        ways.filter(|(job, host)| job.queued() > 0 && host.is_open())
    }

    /// Keeps the room that is coming free on `host` for the job's next replica, or with `None` ceases to.
    pub(crate) fn set_way(&mut self, job: JobId, host: Option<HostId>) {
        let ways = &mut self.progress.ways;
        if ways.get(&job).copied() != host {
            *ways = ways.alter(|_| host, job);
        }
    }

    /// Whether the replica counts as ready. One that has a stand-in does so again only once its host has
    /// returned and it has its place back.
    pub fn is_serving(&self, task: &Task) -> bool {
        let has_stand_in =
            |it: &Replacement| (it.reason, it.stage) == (Reason::Silent, Stage::Serving);
        task.is_ready(self.host(task.host)) && !self.replacement(task).is_some_and(has_stand_in)
    }

    /// Whether the job's program has only just replaced another, and fails if it keeps exiting.
    pub fn is_watched(&self, job: &Job) -> bool {
        self.was_watched_at(job, self.stamp.steady)
    }

    /// Whether that was so at `moment`, which is after its rollout.
    pub fn was_watched_at(&self, job: &Job, moment: Steady) -> bool {
        let is_recent = |at| moment.since(at) < WATCH;
        let Course { completed, prolonged, .. } = self.course(job);
        let is_new = job.stable().is_some_and(|stable| stable.revision != job.current.revision);
        (is_new || prolonged.is_some_and(is_recent)) && completed.is_some_and(is_recent)
    }

    /// Whether its program's watch has begun again, and goes on whatever becomes of the present version.
    pub fn is_prolonged(&self, job: &Job) -> bool {
        self.course(job).prolonged.is_some_and(|at| self.stamp.steady.since(at) < WATCH)
    }

    /// Begins the watch of a new program again, once, if `next` has the same template.
    pub(crate) fn prolong_watch(&mut self, job: &Job, next: &Release) {
        let is_same = match self.cluster_version() {
            1 => job.current.is_same_program(&next.spec),
            _ => job.spec().template == next.spec.template,
        };
        if job.spec().shape.is_batch() || is_same && self.is_prolonged(job) {
            return;
        }
        let is_new = job.stable().is_some_and(|it| it.spec.template != job.spec().template);
        // Another deploy came in that program's first minute, and is being undone.
        let Watch { counts_crashes, since, .. } = next.watch();
        let resumes =
            !is_same && counts_crashes && since.is_some_and(|it| job.declared.since(it) < WATCH);
        let begins = resumes || is_same && is_new && self.is_watched(job);
        self.course_mut(job.id).prolonged = begins.then_some(self.stamp.steady);
    }

    /// Another program follows the job's good one. If that is too young to have shown whether it crashes,
    /// it is taken to do as the one before it did.
    pub(crate) fn hand_down_crashes(&mut self, job: &Job) {
        let Course { habits, completed, .. } = self.course(job);
        let is_young = job.stable().is_some_and(|it| it.revision == habits.revision)
            && self.stamp.steady.since(completed.unwrap_or(job.declared)) < WATCH;
        if habits.crashed && (is_young || self.is_prolonged(job)) {
            self.course_mut(job.id).habits =
                Habits { revision: job.current.revision, crashed: true, ..Habits::default() };
        }
    }

    /// Its restarts, without those that its host's reboots caused.
    pub fn crashes(&self, task: &Task) -> u32 {
        task.restarts.saturating_sub(self.track(task).excused)
    }

    /// Whether those are too many for a new replica.
    pub fn keeps_exiting(&self, task: &Task) -> bool {
        self.crashes(task) >= MAX_RESTARTS
    }

    /// Whether it has served, and has since been down for longer than a blip.
    pub fn stays_down(&self, task: &Task) -> bool {
        !task.is_ready(self.host(task.host))
            && self.track(task).last_ready.is_some_and(|it| self.stamp.steady.since(it) >= BLIP)
    }

    /// Whether it keeps exiting, and not as a worker does that is restarted after a spell of work.
    pub fn cannot_stay_up(&self, task: &Task) -> bool {
        self.keeps_exiting(task) && (self.track(task).stint < USEFUL_LIFE || self.stays_down(task))
    }

    /// Whether the present version alone serves, with proven replicas, and its rollout only lacks a host.
    /// If `next` runs the same program, that must be past its watch, or there would be no way back from it.
    pub(crate) fn has_taken_over(&self, job: &Job, next: &Release) -> bool {
        let needed = if runs_on(job, next) { WATCH } else { Duration::ZERO };
        let heard = self.tasks_of(job).filter(|(_, host)| host.standing == Standing::Present);
        let heard = Vec::from_iter(heard.filter(|(task, _)| !task.is_stopping()));
        let allows_for_blips = self.cluster_version() >= 2;
        let serves = |task: &Task| {
            let Track { proven, stint, .. } = self.track(task);
            let may_return = !self.stays_down(task) && !self.cannot_stay_up(task);
            proven
                && match task.was_ready() {
                    true => self.stamp.steady.since(task.since) >= needed,
                    false => allows_for_blips && may_return && stint >= needed,
                }
        };
        // A replica that it adds has replaced none.
        let had = job.stable().map_or(u32::MAX, |it| it.replicas);
        let is_excused =
            |task: &Task| allows_for_blips && (self.track(task).proven || task.index >= had);
        job.rollout == Rollout::Rolling
            && heard.iter().any(|(task, _)| serves(task))
            && heard.iter().all(|(task, host)| {
                job.is_current(task)
                    && self.missing_label(host, job.spec()).is_none()
                    && (serves(task) || is_excused(task))
            })
    }

    /// Whether the job's program was scaled or restarted while it was watched, and cannot stay up in most
    /// of the places that it had then. Replicas that were added to sound ones do not speak against it,
    /// nor does a move to other hosts, which is undone first.
    pub fn fails_its_watch(&self, job: &Job, cannot_stay_up: impl Fn(&Task) -> bool) -> bool {
        let stable = job.stable().filter(|it| it.spec.require == job.spec().require);
        let Some(stable) = stable.filter(|_| self.is_prolonged(job)) else { return false };
        let had = stable.replicas.min(job.current.replicas);
        let mut failing = BTreeMap::new();
        for (task, _) in self.tasks_of(job) {
            if task.index < had && task.intent == Intent::Run {
                *failing.entry(task.index).or_insert(true) &= cannot_stay_up(task);
            }
        }
        2 * failing.values().filter(|it| **it).count() > had as usize
    }

    /// The present version has failed. Returns whether its program was still watched when it was
    /// scaled or restarted, and is at fault, so that the version before that is not a good one either.
    pub(crate) fn end_watch(&mut self, id: JobId, is_blamed: bool) -> bool {
        let job = &self.jobs[&id];
        // A version that was rolled out fails only by most of its replicas.
        let is_at_fault = self.cluster_version() < 2
            || job.rollout == Rollout::Complete
            || is_blamed
            || self.fails_its_watch(job, |task| self.cannot_stay_up(task));
        let was_prolonged = self.is_prolonged(job) || is_blamed && self.cluster_version() >= 3;
        self.course_mut(id).prolonged.take_if(|_| is_at_fault);
        was_prolonged && is_at_fault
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
        if self.awaits_resume() && !self.has_reported_volumes(host.id) {
            return Some(
                "it has not said since the restore what it runs, and which volumes it has",
            );
        }
        let Some(strays) = host.strays.filter(|it| it.under.epoch == self.version.epoch) else {
            return Some("it has yet to say whether it runs tasks that the servers do not know");
        };
        (strays.count > 0
            || self.volumes.reports.get(&host.id).is_some_and(|it| !it.lingering.is_empty()))
        .then_some("it is still stopping a task that the servers do not know")
    }

    /// When the cluster last came back from a time without a commit, and for how long load balancers
    /// may back off from then.
    pub fn last_outage(&self) -> (Steady, Duration) {
        self.progress.outage
    }

    /// Whether load balancers may still be backing off from failed polls, and would miss a withdrawal.
    pub fn polls_may_lag(&self) -> bool {
        let (now, (ended, backoff)) = (self.stamp.steady, self.progress.outage);
        now.since(ended) < backoff || now < self.progress.wary_until
    }

    /// Between terms the cluster's clock stands still, so the wall clock must tell the time that `next` came
    /// after, if it `begins_term`. The entry before may itself have been drafted in the outage.
    pub(crate) fn note_outage(&mut self, next: Stamp, blind: Duration, begins_term: bool) {
        let by_wall = if begins_term { next.wall.0.saturating_sub(self.stamp.wall.0) } else { 0 };
        let gap = next.steady.since(self.stamp.steady).max(Duration::from_millis(by_wall));
        let had_no_leader = gap > next.steady.since(self.stamp.steady) + CLOCK_NOISE;
        let before = std::mem::replace(&mut self.progress.blind, blind);
        // An idle leader's heartbeats must not add up to a lull.
        let (least, most) = (gap + before.saturating_sub(HEARTBEAT), gap + before);
        if least > OUTAGE && !self.jobs.is_empty() {
            self.progress.blind = Duration::ZERO;
            // What is left of the wait after the outage before is still owed.
            let (ended, backoff) = self.progress.outage;
            let left = backoff.saturating_sub(self.stamp.steady.since(ended));
            let earlier =
                if self.cluster_version() < 2 && !left.is_zero() { backoff } else { left };
            self.progress.outage = (next.steady, (earlier + most).min(POLL_BACKOFF));
        } else if (least > LULL || had_no_leader)
            && !self.jobs.is_empty()
            && self.cluster_version() >= 2
        {
            let until = Steady(next.steady.0 + most.as_millis() as u64);
            self.progress.wary_until = self.progress.wary_until.max(until);
        }
    }

    pub(crate) fn track_mut(&mut self, task: TaskId) -> &mut Track {
        self.progress.tracks.entry(task).or_default()
    }

    pub(crate) fn course_mut(&mut self, job: JobId) -> &mut Course {
        self.progress.courses.entry(job).or_default()
    }

    /// Notes what its host now says of `task`, which is still as it was before.
    pub(crate) fn note_phase(&mut self, task: &Task, phase: &Phase, restarts: u32) {
        if task.batch {
            return;
        }
        let (now, agent) = (self.stamp.steady, self.host(task.host).registered_index);
        let (restarted, knows_lives) = (restarts > task.restarts, self.cluster_version() >= 4);
        let track = self.track_mut(task.id);
        if task.was_ready() && (restarted || !matches!(phase, Phase::Running { ready: true, .. })) {
            (track.last_ready, track.stint) = (Some(now), now.since(task.since));
        }
        // A launch that has yet to run, as during a download, also ends with its agent.
        let was_launched = track.first_ran.is_some() || knows_lives && agent > task.assigned_index;
        if restarted && was_launched && track.agent != agent {
            (track.first_ran, track.excused) = (None, track.excused + 1);
        } else if restarted && knows_lives {
            track.last_life = track.last_ready.map(|end| (end, track.stint));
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
        self.progress.tracks.remove(&task.id);
        self.note_departure(task.outgoing());
        if let Some(course) = self.progress.courses.get_mut(&task.job) {
            course.vacated = self.stamp.steady;
        }
    }

    pub(crate) fn trust(&mut self, task: TaskRef) -> Result<(), Conflict> {
        let (job, index) = self.task(task).map(|it| (it.job, it.index)).ok_or(Conflict::Task)?;
        self.track_mut(task.task).proven = true;
        if !self.host(task.host).draining {
            self.note_successor(job, index);
        }
        Ok(())
    }

    /// Drops what is remembered of a job that no longer is a service.
    pub(crate) fn end_course(&mut self, job: JobId) {
        if self.progress.courses.remove(&job).is_some() {
            self.forget_way_back(job);
        }
        self.progress.scores.remove(&job);
        self.set_way(job, None);
        self.end_replacements(job);
    }
}
