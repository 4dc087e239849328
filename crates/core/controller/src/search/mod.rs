//! Finding which job harms a service, through what, and how much of it is safe.
//!
//! ```text
//!            alarm                    it helped
//!   Calm ------------> Checking ------------------> Trying (one suspect, rising step by step)
//!    ^                  |  ^   \_ no help: freeze      |  |
//!    |    still no help |  |      everything else      |  | every suspect is back or capped
//!    +------------------+  +------------- alarm -------+  |
//!    +----------------------------------------------------+
//! ```
//!
//! Freezing first is what keeps windows whole: it is certain to stop harm from any resource, and the
//! way back then approaches the harmful level from below, where slack shrinks before a window breaks.

mod appeal;
mod check;
mod lessons;
mod precautions;
mod probe;
mod review;
mod step;
mod suspects;
mod trial;
mod verdict;

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use tailbound_model::{JobId, Mono, Resource, TaskId};
use tailbound_wire::NoticeKind;

use self::{
    check::Check,
    lessons::Lessons,
    precautions::Precautions,
    suspects::Suspect,
    trial::{Purpose, Trial},
};
use crate::{
    cap::Cap,
    job::Job,
    notices::{Notices, Topic, notice},
    service::{Service, View},
};

/// A tail this high in most windows is an alarm even though none has broken yet.
const STRAIN: f64 = 0.92;
const STRAIN_SECONDS: f64 = 3.0;
/// The same over about this many requests together, beside a job that shares the service's disk.
const POOLED_STRAIN: f64 = 0.8;
const POOLED_REQUESTS: f64 = 500.0;

/// A service's own latency is taken from this long without batch work.
const UNDISTURBED: Duration = Duration::from_secs(5);

/// The search's view of the host at one tick.
pub(crate) struct Host<'a> {
    pub now: Mono,
    pub floor_on: bool,
    /// Whether the kernel can hold a job to a network rate.
    pub shaped: bool,
    pub new_window: bool,
    pub services: &'a BTreeMap<TaskId, Service>,
    pub jobs: &'a mut BTreeMap<JobId, Job>,
    pub notices: &'a mut Notices,
}

impl Host<'_> {
    /// The cap that a suspect is tried under, unless the job has been forgotten.
    fn cap(&mut self, suspect: Suspect) -> Option<&mut Cap> {
        self.jobs.get_mut(&suspect.job)?.caps.get_mut(&suspect.resource)
    }

    /// Whether a job can only have all of the resource or none. A sender that is paced by freezing
    /// fills the link's queue at each run, in bursts that are too short to be seen.
    fn is_all_or_nothing(&self, resource: Resource) -> bool {
        resource == Resource::Network && !self.shaped
    }

    /// How each service that had requests has done.
    fn views_since(&self, from: Mono) -> BTreeMap<TaskId, View> {
        let views = self.services.iter().map(|(&task, it)| (task, it.view(from, self.now)));
        views.filter(|(_, view)| view.requests > 0).collect()
    }

    fn hold(&mut self, job: JobId, held: bool) {
        self.jobs.entry(job).and_modify(|job| job.held = held);
    }

    fn post(&mut self, topic: Topic, kind: NoticeKind, job: JobId, evidence: String) {
        self.notices.post(self.now, topic, notice(kind, Some(job), evidence));
    }
}

#[derive(Debug, Default)]
enum Phase {
    #[default]
    Calm,
    Checking(Box<Check>),
    Trying(Trial),
}

#[derive(Debug, Default)]
pub(crate) struct Search {
    phase: Phase,
    /// Frozen jobs that wait for their turn, least suspicious first.
    waiting: VecDeque<Suspect>,
    lessons: BTreeMap<TaskId, Lessons>,
    precautions: Precautions,
    /// When best-effort work last used enough of anything to matter.
    batch_seen: Mono,
    /// Evidence from before this has been acted on.
    since: Mono,
    /// No level that has broken a window is tried again before this.
    next_retry: Mono,
    /// When the servers were last reminded of the standing caps.
    reminded: Mono,
}

impl Search {
    pub fn disregard_until(&mut self, time: Mono) {
        self.since = self.since.max(time);
    }

    /// Advances by one tick, and returns the tasks to evict.
    pub fn step(&mut self, host: &mut Host) -> Vec<(TaskId, String)> {
        self.lessons.retain(|task, _| host.services.contains_key(task));
        if host.jobs.values().any(|job| job.is_present() && job.is_active()) {
            self.batch_seen = host.now;
        }
        let alone = host.now.since(self.batch_seen) >= UNDISTURBED;
        for (&task, service) in host.services {
            let lessons = self.lessons.entry(task).or_default();
            if host.new_window {
                lessons.close_window(host.now, service);
            }
            if host.new_window && alone && service.windows.bad() & 0b11111 == 0 {
                lessons.set_quiet(host.now, service.view(host.now - UNDISTURBED, host.now));
            }
        }
        self.phase = match std::mem::take(&mut self.phase) {
            Phase::Checking(check) => self.check(host, check),
            Phase::Trying(trial) => match self.alarm(host) {
                Some((victim, alarm)) => self.cut(host, victim, alarm, Some(trial)),
                None => self.try_further(host, trial),
            },
            Phase::Calm => match self.alarm(host).or_else(|| self.strain(host)) {
                Some((victim, alarm)) => self.cut(host, victim, alarm, None),
                None => self.probe(host).map_or(Phase::Calm, Phase::Trying),
            },
        };
        let waits_for_disk = host.services.values().any(Service::waits_for_disk);
        self.precautions.update(host.now, !host.services.is_empty(), waits_for_disk);
        host.jobs.iter_mut().for_each(|(&id, job)| self.take_precautions(id, job));
        if host.new_window { self.review_caps(host) } else { Vec::new() }
    }

    /// Caps what a job that is about to start a task could harm a service with.
    pub fn admit(&self, id: JobId, job: &mut Job) {
        if !job.is_present() {
            self.precautions.meet(job);
        }
        self.take_precautions(id, job);
    }

    /// Caps what the job may turn to, if that could harm a service here.
    fn take_precautions(&self, id: JobId, job: &mut Job) {
        let returning = matches!(&self.phase, Phase::Trying(trial)
            if trial.suspect.job == id && trial.purpose == Purpose::Return);
        if !job.held && !returning {
            self.precautions.apply(job);
        }
    }

    /// The worst alarm that nothing excuses.
    fn alarm(&self, host: &Host) -> Option<(TaskId, View)> {
        let alarms = host.services.iter().filter_map(|(&task, service)| {
            let alarm = service.alarm(host.now, self.since)?;
            (!self.lessons[&task].excuses(host.now, &alarm)).then_some((task, alarm))
        });
        alarms.max_by(|(_, a), (_, b)| a.tail.total_cmp(&b.tail))
    }

    /// A service whose slack has all but gone, and which had more when batch work was frozen.
    fn strain(&self, host: &Host) -> Option<(TaskId, View)> {
        let writes = |job: &Job| job.level() >= 1.0 && job.used.is_notable(Resource::Disk);
        let mut services = host.services.iter().filter(|_| host.new_window);
        services.find_map(|(&task, service)| {
            let lessons = &self.lessons[&task];
            // A quiet service's windows say little one by one. Pooling them is less sure, so that
            // is done only when there is an obvious suspect.
            let pooled = service.is_disk_bound() && host.jobs.values().any(writes);
            let (strain, seconds) = if pooled {
                (
                    POOLED_STRAIN,
                    (POOLED_REQUESTS / service.rate().max(1.0)).clamp(STRAIN_SECONDS, 10.0),
                )
            } else {
                (STRAIN, STRAIN_SECONDS)
            };
            let from = host.now - Duration::from_secs_f64(seconds);
            let limit = strain.max(lessons.tolerable(host.now, false));
            let due = from >= self.since && !lessons.is_excused();
            let view = (due && (pooled || service.usual_tail() > limit))
                .then(|| service.view(from, host.now))?;
            (view.tail > limit).then_some((task, view))
        })
    }

    fn lessons(&mut self, service: TaskId) -> &mut Lessons {
        self.lessons.entry(service).or_default()
    }

    /// Starts the next suspect's trial, or ends the search.
    fn next(&mut self, host: &mut Host) -> Phase {
        while let Some(suspect) = self.waiting.pop_front() {
            if let Some(trial) = Trial::returning(suspect).apply(host) {
                return Phase::Trying(trial);
            }
        }
        self.release(host)
    }

    /// Thaws every job, leaving the standing caps.
    fn release(&mut self, host: &mut Host) -> Phase {
        self.waiting.clear();
        host.jobs.values_mut().for_each(|job| job.held = false);
        Phase::Calm
    }
}
