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

mod aimd;
mod check;
mod probe;
mod suspects;
mod trial;
mod verdict;

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use tailbound_model::{JobId, Mono, Resource, TaskId};

use self::{check::Check, suspects::Suspect, trial::Trial};
use crate::{
    cap::Cap,
    job::Job,
    notices::Notices,
    service::{Service, View},
};

/// The tail, as a share of the target, up to which batch work may push a service.
const COMFORT: f64 = 0.75;
/// The same for a job whose cap is meagre anyway, and whose harm tends to come in bursts.
const CAUTIOUS_COMFORT: f64 = 0.55;
/// Repeated spikes lower a service's comfort, but not below this: a tail so far under its target
/// does not explain them.
const LEAST_COMFORT: f64 = 0.3;
/// Comfort returns by this much a window: a tenth in ten minutes.
const COMFORT_RECOVERY: f64 = 0.1 / 600.0;
/// A tail this high in most windows is an alarm even though none has broken yet.
const STRAIN: f64 = 0.92;
/// A tail within this factor of another is the same, as far as noise lets us tell.
const SAME: f64 = 1.2;
/// How long a tail that was measured with batch work frozen stays a fair comparison.
const QUIET_LIFE: Duration = Duration::from_secs(300);

/// The search's view of the host at one tick.
pub(crate) struct Host<'a> {
    pub now: Mono,
    pub floor_on: bool,
    pub new_window: bool,
    pub services: &'a BTreeMap<TaskId, Service>,
    pub jobs: &'a mut BTreeMap<JobId, Job>,
    pub notices: &'a mut Notices,
}

#[derive(Debug, Default)]
enum Phase {
    #[default]
    Calm,
    Checking(Box<Check>),
    Trying(Trial),
}

/// What the search has learned about one service.
#[derive(Debug)]
struct Lessons {
    comfort: f64,
    /// How it did when the suspects were last frozen.
    quiet: Option<(Mono, View)>,
    /// Its latest alarms.
    incidents: VecDeque<Mono>,
    /// Set while it is harmed by something that freezing did not cure.
    excuse: Option<Excuse>,
    /// Its median span when freezing last did not help, by which the same trouble is known again.
    familiar: f64,
    /// The caps that it has needed on a culprit's disk or network use.
    precautions: BTreeMap<Resource, Cap>,
}

#[derive(Clone, Copy, Debug)]
struct Excuse {
    /// Its tail with all batch work frozen.
    tail: f64,
    since: Mono,
    /// How long until freezing is tried again.
    lasts: Duration,
}

impl Default for Lessons {
    fn default() -> Self {
        Self {
            comfort: COMFORT,
            quiet: None,
            incidents: VecDeque::new(),
            excuse: None,
            familiar: 0.0,
            precautions: BTreeMap::new(),
        }
    }
}

impl Lessons {
    fn quiet(&self, now: Mono) -> Option<View> {
        self.quiet.filter(|(at, _)| now.since(*at) < QUIET_LIFE).map(|(_, view)| view)
    }

    /// The highest tail that is no reason to hold batch work back.
    fn tolerable(&self, now: Mono, cautious: bool) -> f64 {
        let comfort = if cautious { self.comfort.min(CAUTIOUS_COMFORT) } else { self.comfort };
        comfort.max(self.quiet(now).map_or(0.0, |quiet| quiet.tail * SAME))
    }
}

#[derive(Debug, Default)]
pub(crate) struct Search {
    pub aimd: bool,
    phase: Phase,
    /// Frozen jobs that wait for their turn, least suspicious first.
    waiting: VecDeque<Suspect>,
    lessons: BTreeMap<TaskId, Lessons>,
    /// Evidence from before this has been acted on.
    since: Mono,
    /// No level that has hurt is tried again before this, unless the circumstances have changed.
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
        for (&task, service) in host.services {
            let lessons = self.lessons.entry(task).or_default();
            if host.new_window {
                lessons.comfort = COMFORT.min(lessons.comfort + COMFORT_RECOVERY);
                let recovered = service.windows.bad() & 0b111 == 0;
                lessons.excuse.take_if(|e| recovered && host.now.since(e.since).as_secs() >= 3);
            }
        }
        if self.aimd {
            return self.step_aimd(host);
        }
        self.phase = match std::mem::take(&mut self.phase) {
            Phase::Checking(check) => self.check(host, check),
            Phase::Trying(trial) => match self.alarm(host) {
                Some((victim, alarm)) => self.cut(host, victim, alarm, Some(trial)),
                None => self.try_further(host, trial),
            },
            Phase::Calm => match self.alarm(host).or_else(|| self.strain(host)) {
                Some((victim, alarm)) => self.cut(host, victim, alarm, None),
                None if host.new_window => self.probe(host),
                None => Phase::Calm,
            },
        };
        if matches!(self.phase, Phase::Calm) {
            self.take_precautions(host);
        }
        if host.new_window { self.review_caps(host) } else { Vec::new() }
    }

    /// The worst alarm that nothing excuses.
    fn alarm(&self, host: &Host) -> Option<(TaskId, View)> {
        let alarms = host.services.iter().filter_map(|(&task, service)| {
            let alarm = service.alarm(host.now, self.since)?;
            let excuses = |excuse: Excuse| {
                host.now < excuse.since + excuse.lasts && alarm.tail < 3.0 * excuse.tail
            };
            (!self.lessons[&task].excuse.is_some_and(excuses)).then_some((task, alarm))
        });
        alarms.max_by(|(_, a), (_, b)| a.tail.total_cmp(&b.tail))
    }

    /// A service whose slack has all but gone, and which had more when batch work was frozen.
    fn strain(&self, host: &Host) -> Option<(TaskId, View)> {
        const HORIZON: Duration = Duration::from_secs(3);
        if !host.new_window || host.now.since(self.since) < HORIZON {
            return None;
        }
        host.services.iter().find_map(|(&task, service)| {
            let lessons = &self.lessons[&task];
            let limit = STRAIN.max(lessons.tolerable(host.now, false));
            let view = (service.usual_tail() > limit && lessons.excuse.is_none())
                .then(|| service.view(host.now - HORIZON, host.now))?;
            (view.tail > limit).then_some((task, view))
        })
    }

    /// Starts the next suspect's trial, or ends the search.
    fn next(&mut self, host: &mut Host) -> Phase {
        while let Some(suspect) = self.waiting.pop_front() {
            if let Some(trial) = Trial::start(host, suspect) {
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
