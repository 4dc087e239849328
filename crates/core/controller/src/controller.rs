//! The controller's public face: tasks come and go, readings go in, limits come out.

use std::{collections::BTreeMap, time::Duration};

use tailbound_model::{JobId, MAX_MEASUREMENT_AGE, Mono, Resource, TaskId, WINDOW};
use tailbound_wire::{BatchUse, Notice, NoticeKind, Resident, Throttle};

use crate::{
    BRIEF_PAUSE, Flow, GRACE, Guaranteed, Halver, Limits, Reading, Use,
    cap::Hurt,
    floor::{self, Floor},
    job::Job,
    notices::{Notices, Topic, describe, notice, percent},
    search::{Host, Search},
    service::Service,
    windows::Grid,
};

/// A longer gap between ticks means that the agent was paused, and that spans may still be waiting.
const PAUSE: Duration = Duration::from_secs(1);

/// What a departed job taught is kept this long, and for this many, in case it comes back.
const JOB_MEMORY: Duration = Duration::from_secs(3600);
const MAX_DEPARTED_JOBS: usize = 256;

/// A digest lists this many free best-effort jobs, besides the throttled ones.
const DIGEST_JOBS: usize = 16;

/// A breach that has lasted longer than this many windows was known to the planner.
const UNREPORTED_WINDOWS: u32 = 6;

/// What to do until the next tick.
#[derive(Debug, Default)]
pub struct Decision {
    /// For every best-effort job on the host.
    pub limits: BTreeMap<JobId, Limits>,
    /// Best-effort tasks to remove from the host, with the reason.
    pub evictions: Vec<(TaskId, String)>,
    /// For the servers' log.
    pub notices: Vec<Notice>,
    /// The end of a window that was watched throughout and has just been judged. A digest is due,
    /// and this is when it was measured.
    pub measured: Option<Mono>,
}

/// One host's controller.
#[derive(Debug)]
pub struct Controller {
    services: BTreeMap<TaskId, Service>,
    /// Guaranteed tasks that have ended, and when, until their last windows have been judged.
    departed: BTreeMap<TaskId, (Mono, Service)>,
    jobs: BTreeMap<JobId, Job>,
    shaped: bool,
    grid: Grid,
    floor: Floor,
    /// Whether a notice has told of the floor that is in force.
    floor_announced: bool,
    search: Search,
    notices: Notices,
    last_tick: Mono,
    /// Since when ticks have come without a pause.
    watching_since: Mono,
    /// What the gap before that did to the spans.
    interruption: Flow,
    closed: i64,
    measured: Option<Mono>,
}

impl Controller {
    /// A controller with no tasks. If it is `adopting` those of an earlier agent, it holds the floor
    /// until it has seen two good windows.
    pub fn new(now: Mono, adopting: bool) -> Self {
        let mut floor = Floor::default();
        if adopting {
            floor.hold_until_good();
        }
        Self {
            services: BTreeMap::new(),
            departed: BTreeMap::new(),
            jobs: BTreeMap::new(),
            shaped: true,
            grid: Grid::default(),
            floor,
            floor_announced: false,
            search: Search::default(),
            notices: Notices::default(),
            last_tick: now,
            // With no tasks to adopt, nothing can have been missed.
            watching_since: if adopting { now } else { now - WINDOW },
            interruption: Flow::Broken,
            closed: i64::MIN,
            measured: None,
        }
    }

    /// Says whether [`Limits::network_rate`] works, as it is assumed to. If not, a job that harms a
    /// service through the link is frozen.
    pub fn set_shaped(&mut self, shaped: bool) {
        self.shaped = shaped;
    }

    /// Starts protecting a task, or takes note of its restart or changed promise.
    pub fn add_guaranteed(&mut self, task: TaskId, spec: Guaranteed) {
        let service = self.services.entry(task).or_insert_with(|| Service::new(spec.clone()));
        service.spec = spec;
    }

    /// Adds a best-effort task, which shares its job's limits. Returns the disk cap and the freeze
    /// that must be in force before the task starts.
    pub fn add_best_effort(&mut self, now: Mono, task: TaskId, id: JobId) -> Limits {
        let job = self.jobs.entry(id).or_insert_with(|| Job::new(now));
        let first = !job.is_present();
        self.search.admit(id, job);
        job.tasks.insert(task, false);
        job.changed = now;
        // It waits for the next tick to set its other limits, by when it might have done harm, or
        // be done. The floor has no exceptions.
        let frozen = self.floor.is_on(self.last_tick) || (first && job.cpu_cap().is_some());
        let disk_rate = job.allowed(Resource::Disk).map(|rate| rate as u64);
        Limits { frozen, disk_rate, ..Limits::default() }
    }

    /// What each best-effort job uses when it is free, for whoever holds the floor after this agent.
    pub fn speeds(&self) -> BTreeMap<JobId, Use> {
        let present = self.jobs.iter().filter(|(_, job)| job.is_present());
        present.filter_map(|(&id, job)| Some((id, job.halver.unthrottled()?))).collect()
    }

    /// Takes an adopted job's entry in an earlier agent's [`Controller::speeds`].
    pub fn recall(&mut self, job: JobId, speed: Use) {
        self.jobs.entry(job).and_modify(|job| job.halver = Halver::knowing(speed));
    }

    /// Lets a best-effort task's job run, within the floor, so that the task can shut down.
    pub fn stopping(&mut self, task: TaskId) {
        self.jobs.values_mut().filter_map(|job| job.tasks.get_mut(&task)).for_each(|s| *s = true);
    }

    /// Forgets a task of any class.
    pub fn remove(&mut self, now: Mono, task: TaskId) {
        self.departed.extend(self.services.remove(&task).map(|service| (task, (now, service))));
        let job = self.jobs.values_mut().find(|job| job.tasks.contains_key(&task));
        let Some(job) = job else { return };
        job.tasks.remove(&task);
        job.halver.shrink(job.tasks.len() as f64 / (job.tasks.len() + 1) as f64);
        job.changed = now;
        if !job.is_present() {
            let harms: Vec<Hurt> = job.caps.values().filter_map(|cap| cap.hurt).collect();
            harms
                .into_iter()
                .filter(|hurt| hurt.confirmed)
                .for_each(|hurt| self.culprit_left(hurt));
        }
        let mut departed = 0;
        self.jobs.retain(|_, job| {
            let taught = job.caps.values().any(|cap| cap.strikes > 0);
            let remembered = !job.is_present() && taught && now.since(job.changed) < JOB_MEMORY;
            departed += usize::from(remembered);
            job.is_present() || (remembered && departed <= MAX_DEPARTED_JOBS)
        });
    }

    /// Its harm says nothing about the host any more, and others may have been capped for it.
    fn culprit_left(&mut self, hurt: Hurt) {
        let victims = self.services.values_mut().filter(|service| service.spec.job == hurt.victim);
        victims.for_each(|service| service.spikes.forget(hurt.at));
        let others = self.jobs.values_mut().filter(|job| job.is_present());
        for cap in others.flat_map(|job| job.caps.values_mut()).filter(|cap| !cap.is_on_bytes()) {
            cap.untested |=
                cap.hurt.is_some_and(|own| own.victim == hurt.victim && own.at > hurt.at);
        }
    }

    /// Applies the floor because the service `job`, merged over all its hosts, had two bad windows.
    pub fn order_floor(&mut self, now: Mono, job: JobId) {
        let service = self.services.values().find(|service| service.spec.job == job);
        let name = service.map_or_else(|| format!("job {job}"), |s| s.spec.name.to_string());
        self.start_floor(
            now,
            job,
            format!("{name} as a whole was over its target for two windows"),
        );
    }

    /// Takes in what was measured since the last tick, and decides.
    pub fn tick(&mut self, now: Mono, mut reading: Reading) -> Decision {
        let elapsed = now.since(std::mem::replace(&mut self.last_tick, now));
        let paused = elapsed > PAUSE;
        if paused {
            self.watching_since = now;
            self.interruption = if elapsed <= BRIEF_PAUSE { Flow::Late } else { Flow::Broken };
            self.services.values_mut().for_each(|service| service.heard_again = None);
            self.search.disregard_until(now + WINDOW);
            if !self.services.is_empty() {
                self.floor.hold_until_good();
            }
        }
        self.grid.align(reading.window_start);
        self.departed.retain(|_, (at, _)| now.since(*at) <= 2 * WINDOW);
        let departed = self.departed.iter_mut().map(|(task, (_, service))| (task, service));
        for (task, service) in self.services.iter_mut().chain(departed) {
            let reading = reading.services.remove(task).unwrap_or_default();
            service.observe(now, elapsed, self.grid, reading);
        }
        for (id, job) in &mut self.jobs {
            if let Some(&used) = reading.jobs.get(id).filter(|_| !paused && !elapsed.is_zero()) {
                job.observe(elapsed, used);
            }
            job.waiting_cpu = reading.waiting_cpu.get(id).copied().unwrap_or(job.waiting_cpu);
        }
        let measured = self.judge(now);
        let floor_on = self.floor.is_on(now);
        let evictions = self.search.step(&mut Host {
            now,
            floor_on,
            shaped: self.shaped,
            new_window: measured.is_some(),
            services: &self.services,
            jobs: &mut self.jobs,
            notices: &mut self.notices,
        });
        if !floor_on && std::mem::take(&mut self.floor_announced) {
            let text = "the latest window was within its targets, so the floor is lifted".into();
            self.notices.post(now, Topic::FloorLifted, notice(NoticeKind::Restored, None, text));
        }
        let present = self.jobs.iter_mut().filter(|(_, job)| job.is_present());
        let limits = present.map(|(&id, job)| (id, job.limits(floor_on))).collect();
        Decision { limits, evictions, notices: self.notices.take(), measured }
    }

    /// Judges the windows, and returns the end of a newly closed one that was watched throughout.
    fn judge(&mut self, now: Mono) -> Option<Mono> {
        let closed = self.closed.max(self.grid.window(now - GRACE) - 1);
        let is_new = closed > std::mem::replace(&mut self.closed, closed);
        let mut breach = None;
        let departed = self.departed.values_mut().map(|(_, service)| service);
        for service in self.services.values_mut().chain(departed) {
            if service.windows.judge(closed) {
                let view = service.view(self.grid.start(closed - 1), self.grid.start(closed + 1));
                let text = format!("over two windows in a row, {}", describe(service, &view));
                breach = Some((service.spec.job, text));
            }
            if is_new {
                service.close_window(now);
            }
        }
        if let Some((job, text)) = breach {
            self.start_floor(now, job, text);
        }
        if !is_new || self.grid.start(closed) < self.watching_since {
            return None;
        }
        self.floor.close_window(now, self.services.values().any(|s| s.windows.bad() & 1 == 1));
        self.measured = Some(self.grid.start(closed + 1));
        self.measured
    }

    fn start_floor(&mut self, now: Mono, victim: JobId, evidence: String) {
        self.floor.trigger(now);
        if !self.floor_announced && self.jobs.values().any(Job::is_present) {
            let share = percent(floor::SHARE);
            let text = format!("{evidence}; all best-effort work is held to {share} of its use");
            let notice = notice(NoticeKind::Throttled(Some(victim)), None, text);
            self.floor_announced = self.notices.post(now, Topic::Floor, notice);
        }
    }

    /// The deepest cut in force.
    pub fn throttle(&self) -> Throttle {
        if self.floor.is_on(self.last_tick) {
            Throttle::Floor
        } else if self.jobs.values().any(|job| job.is_present() && (job.held || job.level() < 1.0))
        {
            Throttle::Selective
        } else {
            Throttle::None
        }
    }

    /// The guaranteed tasks, for a digest.
    pub fn residents(&self) -> Vec<Resident> {
        self.services
            .iter()
            .map(|(&task, service)| service.resident(task, self.last_tick))
            .collect()
    }

    /// The capped best-effort jobs and the largest of the rest, for a digest.
    pub fn batch(&self) -> Vec<BatchUse> {
        let mut jobs: Vec<_> = self.jobs.iter().filter(|(_, job)| job.is_present()).collect();
        jobs.sort_by(|(_, a), (_, b)| b.used.cpu.total_cmp(&a.used.cpu));
        let listed =
            jobs.iter().enumerate().filter(|(n, (_, j))| *n < DIGEST_JOBS || j.level() < 1.0);
        listed.map(|(_, (id, job))| job.batch_use(**id)).collect()
    }

    /// The tasks of which any span has arrived.
    pub fn with_spans(&self) -> impl Iterator<Item = TaskId> {
        self.services.iter().filter(|(_, service)| service.has_spans()).map(|(&task, _)| task)
    }

    /// How the task's spans are arriving.
    pub fn flow(&self, task: TaskId) -> Flow {
        let Some(service) = self.services.get(&task) else { return Flow::Broken };
        let caught_up = service.has_caught_up(self.last_tick, self.watching_since);
        service.flow(self.last_tick).max(if caught_up { Flow::Timely } else { self.interruption })
    }

    /// Tells the servers that something is wrong with a task's spans.
    pub fn complain(&mut self, now: Mono, task: TaskId, complaint: &str) {
        let job = self.services.get(&task).map(|service| service.spec.job);
        let text = format!("task {task}: {complaint}");
        self.notices.post(now, Topic::BadSpans, notice(NoticeKind::BadSpans, job, text));
    }

    /// The grounds for letting guaranteed work start, as of the last tick.
    pub fn health(&self) -> Health {
        let mut warm = self.services.values().filter(|service| !service.is_warming(self.last_tick));
        let breach = warm.find_map(|service| {
            let (name, windows) = (&service.spec.name, service.windows.bad().trailing_ones());
            let unreported = (2..=UNREPORTED_WINDOWS).contains(&windows);
            unreported.then(|| format!("{name} has been over its target for {windows} windows"))
        });
        Health { measured: self.measured, breach }
    }
}

/// Whether guaranteed work may start on a host. A grant may have been long on its way, so the host
/// refuses on stale measurements, and on a breach that is too new for the planner to have seen.
#[derive(Clone, Debug, Default)]
pub struct Health {
    measured: Option<Mono>,
    breach: Option<String>,
}

impl Health {
    /// The verdict at `now`, with the reason for a refusal.
    pub fn at(&self, now: Mono) -> Result<(), String> {
        let age = now.since(self.measured.ok_or("the host has not measured a whole window yet")?);
        if age > MAX_MEASUREMENT_AGE {
            return Err(format!("the host's measurements are {:.1} s old", age.as_secs_f64()));
        }
        self.breach.clone().map_or(Ok(()), Err)
    }
}
