//! The controller's public face: tasks come and go, readings go in, limits come out.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use tailbound_model::{JobId, MAX_MEASUREMENT_AGE, Mono, Resource, TaskId, WINDOW};
use tailbound_wire::{BatchUse, Notice, NoticeKind, Prior, Resident, Shield, Throttle};

use crate::{
    GRACE, Guaranteed, Halver, Limits, Pace, Policy, Reading, Tab,
    evidence::JUST_OVER,
    floor::{self, Floor},
    harm::{Host, Search},
    job::{Job, LIGHT},
    notices::{Notices, Topic},
    service::Service,
    spikes::{SpikeRecord, Spikes},
    windows::Grid,
};

/// A longer gap between ticks means that the agent was paused, and that spans may still be waiting.
const PAUSE: Duration = Duration::from_secs(1);

/// A freeze that the servers ordered ends after this long, even if they are no longer heard.
const LONGEST_FREEZE: Duration = Duration::from_secs(15);

/// A digest lists this many free best-effort jobs, besides the throttled ones.
const DIGEST_JOBS: usize = 16;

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
    /// The spikes of tasks that have ended, or are still to be adopted or launched again.
    spikes: BTreeMap<TaskId, Spikes>,
    /// An earlier agent's tasks that have yet to be added, each with whether it has had requests.
    served: BTreeMap<TaskId, bool>,
    /// When it took over from an earlier agent, if it did.
    adopted: Option<Mono>,
    jobs: BTreeMap<JobId, Job>,
    /// Jobs whose last task ended in debt to the floor, and until when a replacement must wait.
    debtors: BTreeMap<JobId, Mono>,
    grid: Grid,
    floor: Floor,
    /// Whether a notice has told of the floor that is in force.
    /// The services for whose sake the present floor was said to be.
    floor_announced: BTreeSet<JobId>,
    search: Search,
    notices: Notices,
    last_tick: Mono,
    /// Since when ticks have come without a pause.
    watching_since: Mono,
    closed: i64,
    /// Since when the servers have wanted all best-effort work frozen.
    freeze_ordered: Option<Mono>,
    /// The end of the latest window by which a breach would have shown.
    measured: Option<Mono>,
}

impl Controller {
    /// A controller with no tasks. If it is `adopting` those of an earlier agent, it holds the floor
    /// until it has seen two good windows.
    pub fn new(now: Mono, adopting: bool) -> Self {
        Self::with_policy(now, adopting, Policy::default())
    }

    /// The same with other tunables, for a sweep.
    pub fn with_policy(now: Mono, adopting: bool, policy: Policy) -> Self {
        let mut floor = Floor::default();
        if adopting {
            floor.hold_until_good();
        }
        Self {
            services: BTreeMap::new(),
            departed: BTreeMap::new(),
            spikes: BTreeMap::new(),
            served: BTreeMap::new(),
            adopted: adopting.then_some(now),
            jobs: BTreeMap::new(),
            debtors: BTreeMap::new(),
            grid: Grid::default(),
            floor,
            floor_announced: BTreeSet::new(),
            search: Search::new(policy),
            notices: Notices::default(),
            last_tick: now,
            // With no tasks to adopt, nothing can have been missed.
            watching_since: if adopting { now } else { now - WINDOW },
            closed: i64::MIN,
            freeze_ordered: None,
            measured: None,
        }
    }

    /// Says whether [`Limits::network_rate`] works, as it is assumed to. If not, a job that harms a
    /// service through the link is frozen.
    pub fn set_shaped(&mut self, shaped: bool) {
        self.search.shaped = shaped;
    }

    /// Starts protecting a task, or takes note of its restart or changed promise.
    pub fn add_guaranteed(&mut self, task: TaskId, spec: Guaranteed) {
        let service = self.services.entry(task).or_insert_with(|| {
            let mut service = Service::new(spec.clone());
            let is_adopted = self.adopted.is_some_and(|at| spec.started < at);
            if self.served.remove(&task).unwrap_or(is_adopted) {
                service.resume_serving(self.last_tick);
            }
            service
        });
        service.spec = spec;
        if let Some(spikes) = self.spikes.remove(&task) {
            service.spikes.absorb(spikes);
        }
    }

    /// The spikes of tasks that do not run.
    fn left_spikes(&self) -> impl Iterator<Item = (&TaskId, &Spikes)> {
        self.departed.iter().map(|(task, (_, it))| (task, &it.spikes)).chain(&self.spikes)
    }

    /// For a digest: each job whose ended tasks had spikes, with the worst. Mere errors end with their task.
    pub fn past_spikes(&self) -> Vec<(JobId, f32)> {
        let mut jobs = BTreeMap::<JobId, f32>::new();
        for (_, spikes) in self.left_spikes() {
            let Some((job, old)) = &spikes.owner else { continue };
            let newest = self.services.values().rfind(|it| it.spec.job == *job);
            let tail =
                spikes.worst_against(self.last_tick, newest.map_or(old, |it| &it.spec.targets));
            let worst = jobs.entry(*job).or_default();
            *worst = worst.max(tail as f32);
        }
        jobs.into_iter().filter(|(_, worst)| *worst > JUST_OVER as f32).collect()
    }

    /// What the next agent needs to know of spikes.
    pub fn spikes(&self) -> SpikeRecord {
        let mut record = SpikeRecord::default();
        for (&task, it) in self.services.iter().filter(|(_, it)| it.spec.promised) {
            record.spikes.extend(it.spikes.over_target(task));
            record.subjects.push((task, it.spec.job, it.spec.targets.clone(), it.has_served()));
        }
        for (&task, it) in self.left_spikes() {
            record.spikes.extend(it.over_target(task));
            record
                .subjects
                .extend(it.owner.clone().map(|(job, targets)| (task, job, targets, true)));
        }
        record
    }

    /// Takes an earlier agent's [`Controller::spikes`]. Call it before adding any task.
    pub fn recall_spikes(&mut self, SpikeRecord { spikes, subjects }: SpikeRecord) {
        // Times count from a boot, so one that is still to come is of an earlier boot.
        for (task, at, tail) in spikes.into_iter().filter(|(_, at, _)| *at <= self.last_tick) {
            self.spikes.entry(task).or_default().add(at, tail);
        }
        for (task, job, targets, has_served) in subjects {
            self.served.insert(task, has_served);
            self.spikes.entry(task).and_modify(|it| it.owner = Some((job, targets)));
        }
    }

    /// Takes what other hosts have shown of a best-effort job. Call it before adding the job's task.
    pub fn add_prior(&mut self, now: Mono, job: JobId, prior: Prior) {
        self.search.add_prior(now, job, prior);
    }

    /// Adds a best-effort task, which shares its job's limits. Returns the disk limits and the freeze
    /// that must be in force before the task starts.
    pub fn add_best_effort(&mut self, now: Mono, task: TaskId, id: JobId) -> Limits {
        let job = self.jobs.entry(id).or_insert_with(Job::new);
        let first = !job.is_present();
        job.tasks.insert(task, false);
        let floor_on = self.floor.is_on(self.last_tick);
        if let Some(until) = self.debtors.remove(&id) {
            job.wait(until.since(now));
        }
        if first {
            let Self { services, jobs, notices, .. } = self;
            self.search.set_caps(&mut Host { now, floor_on, services, jobs, notices });
        }
        // It waits for the next tick to set its other limits, by when it might have done harm, or
        // be done. The floor has no exceptions.
        let job = &self.jobs[&id];
        let frozen =
            floor_on || job.allowed() == 0.0 || (first && (job.confined || job.caps.disk < LIGHT));
        let disk_rate = job.knob(Resource::Disk).map(|rate| rate as u64);
        Limits { frozen, disk_rate, writeback: self.pace(), ..Limits::default() }
    }

    /// What each best-effort job uses when it is free, and what it owes, for whoever holds the floor after this agent.
    pub fn speeds(&self) -> BTreeMap<JobId, Tab> {
        self.jobs.iter().map(|(&id, job)| (id, job.halver.tab())).collect()
    }

    /// Takes an adopted job's entry in an earlier agent's [`Controller::speeds`], or that it has none.
    pub fn recall(&mut self, job: JobId, tab: Option<Tab>) {
        self.jobs
            .entry(job)
            .and_modify(|job| job.halver = Halver::adopted(tab.unwrap_or_default()));
    }

    /// Call it before each tick at which some task's requests cannot be seen yet. A window that could
    /// not have been seen to be bad is not one of the good ones that lift the floor.
    pub fn cannot_see(&mut self, now: Mono) {
        if self.floor.awaits_good_windows() {
            self.watching_since = now;
        }
    }

    /// Lets a best-effort task's job run, within the floor, so that the task can shut down. What a
    /// guaranteed one does to requests on its way out is no spike.
    pub fn stopping(&mut self, task: TaskId) {
        self.services.entry(task).and_modify(|it| it.stopped_launch = Some(it.spec.started));
        self.jobs.values_mut().filter_map(|job| job.tasks.get_mut(&task)).for_each(|s| *s = true);
    }

    /// Forgets a task of any class.
    pub fn remove(&mut self, now: Mono, task: TaskId) {
        if let Some(mut service) = self.services.remove(&task) {
            let Guaranteed { job, targets, promised, .. } = &service.spec;
            service.spikes.owner = promised.then(|| (*job, targets.clone()));
            self.departed.insert(task, (now, service));
        }
        let job = self.jobs.iter_mut().find(|(_, job)| job.tasks.contains_key(&task));
        let Some((&id, job)) = job else { return };
        job.tasks.remove(&task);
        if job.is_present() {
            return;
        }
        self.debtors.extend(job.halver.debt().map(|debt| (id, now + debt)));
        // Its harm says nothing about the host any more.
        if let Some((victim, at)) = job.harmed {
            let victims = self.services.values_mut().filter(|service| service.spec.job == victim);
            victims.for_each(|service| service.spikes.forget(at));
            let departed = self.departed.values_mut().map(|(_, service)| &mut service.spikes);
            let left = departed.chain(self.spikes.values_mut());
            left.filter(|it| it.owner.as_ref().is_some_and(|(job, _)| *job == victim))
                .for_each(|spikes| spikes.forget(at));
        }
        self.search.retire(id);
        self.jobs.remove(&id);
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

    /// Starts or ends a freeze of all best-effort work, by which the servers tell its harm from a sick host.
    pub fn order_freeze(&mut self, now: Mono, is_wanted: bool) {
        self.freeze_ordered = is_wanted.then(|| self.freeze_ordered.unwrap_or(now));
    }

    /// Starts, changes or ends the cap on the disk for a service on other hosts, which may share this one's disk.
    pub fn order_shield(&mut self, shield: Option<Shield>) {
        self.search.shield = shield;
    }

    /// Takes in what was measured since the last tick, and decides.
    pub fn tick(&mut self, now: Mono, mut reading: Reading) -> Decision {
        let elapsed = now.since(std::mem::replace(&mut self.last_tick, now));
        let paused = elapsed > PAUSE;
        if paused {
            self.jobs.values_mut().for_each(|job| job.halver.take_over());
            self.watching_since = now;
            self.search.disregard_until(now + WINDOW);
            if !self.services.is_empty() {
                self.floor.hold_until_good();
            }
        }
        let unused = reading.unused.filter(|_| !paused);
        self.grid.align(reading.window_start);
        let judged = self.departed.extract_if(.., |_, (at, _)| now.since(*at) > 2 * WINDOW);
        let left = judged.map(|(task, (_, service))| (task, service.spikes));
        self.spikes.extend(left.filter(|(_, spikes)| spikes.owner.is_some()));
        self.spikes.retain(|_, spikes| spikes.has_any(now));
        let departed = self.departed.iter_mut().map(|(task, (_, service))| (task, service));
        for (task, service) in self.services.iter_mut().chain(departed) {
            let reading = reading.services.remove(task).unwrap_or_default();
            service.observe(now, elapsed, self.grid, reading, unused);
        }
        for (id, job) in &mut self.jobs {
            if let Some(&used) = reading.jobs.get(id).filter(|_| !paused && !elapsed.is_zero()) {
                job.observe(now, elapsed, used, reading.paced_disk.remove(id).unwrap_or_default());
            }
            job.lock = reading.locks.get(id).copied();
            job.waiting_cpu = reading.waiting_cpu.get(id).copied().unwrap_or(job.waiting_cpu);
        }
        let is_suspended = self.freeze_ordered.is_some_and(|at| now.since(at) < LONGEST_FREEZE);
        self.jobs.values_mut().for_each(|job| job.is_suspended = is_suspended);
        let measured = self.judge(now);
        let floor_on = self.floor.is_on(now);
        self.debtors.retain(|_, until| floor_on && now < *until);
        let Self { services, jobs, notices, .. } = self;
        let host = &mut Host { now, floor_on, services, jobs, notices };
        let evictions = self.search.step(host, unused);
        if !floor_on && !std::mem::take(&mut self.floor_announced).is_empty() {
            let text = || "the latest window was within its targets, so the floor is lifted".into();
            self.notices.post(now, (Topic::FloorLifted, None), NoticeKind::Restored, text);
        }
        self.announce_shield(now);
        let pace = self.pace();
        let limits = self.jobs.iter_mut().map(|(&id, job)| (id, job.limits(floor_on, pace)));
        Decision { limits: limits.collect(), evictions, notices: self.notices.take(), measured }
    }

    /// The writeback that every service which waits for the disk can bear.
    fn pace(&self) -> Option<Pace> {
        let afar = self.search.shield.map(|it| Pace::afar(it.target));
        self.services.values().filter_map(Service::pace).chain(afar).reduce(Pace::gentler)
    }

    fn announce_shield(&mut self, now: Mono) {
        let Some(Shield { victim, .. }) = self.search.shield else { return };
        let is_held = |job: &Job| job.restraint.is_some_and(|it| it.victim == victim);
        let capped = self.jobs.iter().filter(|(_, job)| job.tightest() == Some(Resource::Disk));
        for (&id, _) in capped.filter(|(_, job)| is_held(job)) {
            let text = || "writers are capped on every host, since hosts may share a disk".into();
            self.notices.post(
                now,
                (Topic::Shield, Some(id)),
                NoticeKind::Throttled(Some(victim)),
                text,
            );
        }
    }

    /// Judges the windows, and returns the end of a newly closed one that was watched throughout.
    fn judge(&mut self, now: Mono) -> Option<Mono> {
        let closed = self.closed.max(self.grid.window(now - GRACE) - 1);
        let is_new = closed > std::mem::replace(&mut self.closed, closed);
        let mut breaches = Vec::new();
        let departed = self.departed.values_mut().map(|(_, service)| service);
        for service in self.services.values_mut().chain(departed) {
            if service.windows.judge(closed) && service.spec.promised {
                let requests = service.windows.pooled(2);
                let text = format!("over two windows in a row, {}", service.describe(&requests));
                breaches.push((service.spec.job, text));
                if service.windows.bad().trailing_ones() == 2 {
                    self.jobs.values_mut().for_each(|job| job.halver.begin_breach());
                }
            }
            if is_new {
                service.close_window(now);
            }
        }
        for (job, text) in breaches {
            self.start_floor(now, job, text);
        }
        if !is_new || self.grid.start(closed) < self.watching_since {
            return None;
        }
        self.floor.close_window(
            now,
            self.services.values().any(|s| s.spec.promised && s.windows.bad() & 1 == 1),
        );
        let end = self.grid.start(closed + 1);
        // A breach takes two windows to show, so one alone rules it out only by requests that went well.
        let went_well = |it: &Service| {
            it.windows.get(0).is_some_and(|window| !window.spans.is_empty() && !window.is_bad())
        };
        if self.grid.start(closed - 1) >= self.watching_since
            || self.services.values().filter(|it| it.spec.promised).all(went_well)
        {
            self.measured = Some(end);
        }
        Some(end)
    }

    fn start_floor(&mut self, now: Mono, victim: JobId, evidence: String) {
        self.floor.trigger(now);
        if !self.floor_announced.contains(&victim) && !self.jobs.is_empty() {
            let share = floor::SHARE * 100.0;
            let text =
                || format!("{evidence}; all best-effort work is held to {share:.0}% of its use");
            let kind = NoticeKind::Throttled(Some(victim));
            if self.notices.post(now, (Topic::Floor, Some(victim)), kind, text) {
                self.floor_announced.insert(victim);
            }
        }
    }

    /// The deepest cut in force.
    pub fn throttle(&self) -> Throttle {
        if self.floor.is_on(self.last_tick) {
            Throttle::Floor
        } else if self.jobs.values().any(|job| job.allowed() < 1.0) {
            Throttle::Selective
        } else {
            Throttle::None
        }
    }

    /// The guaranteed tasks, for a digest.
    pub fn residents(&self) -> Vec<Resident> {
        self.services
            .iter()
            .filter(|(_, service)| service.spec.promised)
            .map(|(&task, service)| service.resident(task, self.last_tick))
            .collect()
    }

    /// The capped best-effort jobs and the largest of the rest, for a digest.
    pub fn batch(&self) -> Vec<BatchUse> {
        let mut jobs: Vec<_> = self.jobs.iter().collect();
        jobs.sort_by(|(_, a), (_, b)| b.used.cpu.total_cmp(&a.used.cpu));
        let listed =
            jobs.iter().enumerate().filter(|(n, (_, j))| *n < DIGEST_JOBS || j.allowed() < 1.0);
        listed.map(|(_, (id, job))| job.batch_use(**id)).collect()
    }

    /// Tells the servers that something is wrong with a task's spans.
    pub fn complain(&mut self, now: Mono, task: TaskId, complaint: &str) {
        let job = self.services.get(&task).map(|service| service.spec.job);
        let text = || format!("task {task}: {complaint}");
        self.notices.post(now, (Topic::BadSpans, job), NoticeKind::BadSpans, text);
    }

    /// The grounds for letting guaranteed work start, as of the last tick.
    pub fn health(&self) -> Health {
        let warm =
            self.services.values().filter(|it| it.spec.promised && !it.is_warming(self.last_tick));
        let breaches = warm.filter_map(|service| {
            let (name, windows) = (&service.spec.name, service.windows.bad().trailing_ones());
            let text = || format!("{name} has been over its target for {windows} windows");
            (windows >= 2).then(|| (service.spec.job, text()))
        });
        Health { measured: self.measured, breaches: breaches.collect() }
    }
}

/// Whether guaranteed work may start on a host. A grant may have been long on its way, so the host
/// refuses on stale measurements, and on a breach, however old: the grant may be older.
#[derive(Clone, Debug, Default)]
pub struct Health {
    measured: Option<Mono>,
    breaches: Vec<(JobId, String)>,
}

impl Health {
    /// The verdict at `now`, with the reason for a refusal. Only the breaches of jobs that it `minds` count.
    pub fn at(&self, now: Mono, minds: &dyn Fn(JobId) -> bool) -> Result<(), String> {
        let age = now.since(self.measured.ok_or("the host has not measured a whole window yet")?);
        if age > MAX_MEASUREMENT_AGE {
            return Err(format!("the host's measurements are {:.1} s old", age.as_secs_f64()));
        }
        self.breaches.iter().find(|(job, _)| minds(*job)).map_or(Ok(()), |it| Err(it.1.clone()))
    }
}
