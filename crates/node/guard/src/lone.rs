//! The guard's tap, meter, controller and knobs for one service that another program runs, with no cluster.

use std::{
    collections::BTreeMap, io, net::SocketAddr, path::PathBuf, sync::Arc, thread, time::Duration,
};

use tailbound_controller::{Controller, Guaranteed, Reading, ServiceReading, TICK, Unused, Use};
use tailbound_isolation::{Isolation, Lent, Tap, TaskGroup};
use tailbound_model::{JobId, Measure, Mono, SpanFilter, WINDOW};
use tailbound_requests::{Clocks, Limits, Meter, Patterns, Records, Traffic};
use tailbound_transport::clock;
use tailbound_wire::{Caveat, Doubt, Notice, Throttle};

use crate::{
    chores::Chores,
    flusher::Flusher,
    freezer::{Freezer, Holds},
    knobs::Enforcer,
    locks::Locks,
    meters::{Growth, UseMeter},
    timing::Timing,
};

/// What one tick found.
#[derive(Debug, Default)]
pub struct Observed {
    /// The requests. Their seconds count from [`Lone::began`].
    pub records: Records,
    /// How many wait for an answer, and are late already.
    pub overdue: u64,
    /// How many others wait, and may have missed or have been left by their clients.
    pub unsure: u64,
    /// No packet has been missed since this.
    pub whole_since: Mono,
    /// What the service, and each best-effort job, has used.
    pub used: BTreeMap<JobId, Use>,
    /// The cores of the service's CPUs that were idle, where that was read.
    pub idle: Option<f64>,
    /// What the controller has to say.
    pub notices: Vec<Notice>,
}

/// The means of limiting jobs.
struct Restraints {
    knobs: BTreeMap<JobId, Enforcer>,
    flusher: Flusher,
    locks: Locks,
}

/// It must stay on the thread that starts it, and reads the packets of that thread's network namespace.
pub struct Lone {
    /// When the first packet could be seen.
    pub began: Mono,
    /// It knows only the jobs that may be limited, since it learns from what its cuts do.
    pub controller: Controller,
    lent: Arc<Lent>,
    isolation: Isolation,
    timing: Timing,
    patterns: Arc<Patterns>,
    meter: Meter,
    meters: Vec<(TaskGroup, UseMeter)>,
    /// The service's use is read once a second, since it has no cgroup to add that up.
    service_use: Use,
    unused: [Growth; 2],
    restraints: Option<Restraints>,
    last_tick: Mono,
    last_round: Mono,
}

impl Lone {
    /// Returns once every packet at the `ports` is being read. For `bound`, see [`Self::confine`].
    pub fn start(
        (lent, isolation): (Arc<Lent>, Isolation),
        spec: Guaranteed,
        (ports, bound): (&[u16], &[SocketAddr]),
        filter: &SpanFilter,
    ) -> io::Result<Self> {
        crate::control::raise_priority();
        let (timing, patterns) = (Timing::start()?, Arc::new(Patterns::new(filter)));
        let (service, task) = (isolation.task(Lent::SERVICE), Lent::SERVICE.task);
        timing.watch(&service, ports, Limits::of(&spec.targets), &patterns, false);
        timing.confine(task, bound);
        timing.listens(task, ports);
        timing.publish(task, clock::now());
        loop {
            let is_open = !timing.is_opening();
            let traffic = timing.take().remove(&task);
            let traffic = traffic.ok_or_else(|| io::Error::other("cannot open a packet socket"))?;
            if is_open && traffic.whole_since < clock::now() {
                break;
            }
            thread::sleep(Tap::DELAY);
        }
        let began = clock::now();
        let (meter, mut controller) =
            (Meter::new(&spec.targets, Measure::Requests), Controller::new(began, false));
        controller.set_shaped(false);
        controller.add_guaranteed(task, spec);
        let groups = isolation.tasks().into_iter().map(|key| isolation.task(key));
        let mut lone = Self {
            meters: groups.map(|group| (group, UseMeter::default())).collect(),
            restraints: Restraints::start(&lent, &isolation, &mut controller)?,
            began,
            controller,
            lent,
            isolation,
            timing,
            patterns,
            meter,
            service_use: Use::default(),
            unused: Default::default(),
            last_tick: began,
            last_round: began,
        };
        lone.measure(WINDOW, Some(WINDOW));
        Ok(lone)
    }

    /// Leaves out what comes to its ports at other addresses than these, if there are any.
    pub fn confine(&self, bound: &[SocketAddr]) {
        self.timing.confine(Lent::SERVICE.task, bound);
    }

    /// The filter's patterns that have matched no request.
    pub fn unmatched(&self) -> impl Iterator<Item = &str> {
        self.patterns.unmatched()
    }

    /// Waits until then, and meanwhile freezes each job whose slice of the tick ends.
    pub fn rest(&mut self, until: Mono) {
        while clock::now() < until {
            let knobs = self.restraints.iter_mut().flat_map(|it| it.knobs.values_mut());
            let due = knobs.filter_map(|knobs| knobs.brake.tend(clock::now()));
            thread::sleep(due.fold(until, Mono::min).since(clock::now()));
        }
    }

    /// Reads, decides and acts.
    pub fn tick(&mut self) -> Observed {
        let now = clock::now();
        let elapsed = now.since(std::mem::replace(&mut self.last_tick, now));
        let round = Some(now.since(self.last_round)).filter(|it| *it + TICK / 2 >= WINDOW);
        if round.is_some() {
            self.last_round = now;
            self.restraints.iter_mut().for_each(|it| it.renew(&self.lent));
        }
        let mut seen = self.count(self.timing.take(), Meter::settle);
        let unused;
        (seen.used, unused) = self.measure(elapsed, round);
        seen.idle = unused.map(|it| it.idle);
        let service = ServiceReading {
            pieces: std::mem::take(&mut seen.records.verdicts),
            ended: seen.records.at_port.clone(),
            used: self.service_use,
            ..ServiceReading::default()
        };
        let mut reading = Reading {
            window_start: self.began,
            services: [(Lent::SERVICE.task, service)].into(),
            jobs: seen.used.clone(),
            unused: unused.filter(|_| self.restraints.is_some()),
            ..Reading::default()
        };
        if let Some(Restraints { knobs, flusher, locks }) = &mut self.restraints {
            let mut found = locks.found(self.controller.throttle() != Throttle::None);
            reading.locks = found.iter().map(|(&job, sharing)| (job, sharing.lock)).collect();
            knobs.iter_mut().for_each(|(job, knobs)| knobs.brake.sharing = found.remove(job));
            flusher.report(&mut reading, elapsed);
        }
        let decision = self.controller.tick(now, reading);
        if let Some(Restraints { knobs, flusher, .. }) = &mut self.restraints {
            let frozen = knobs.iter_mut().filter(|(job, _)| decision.limits[job].frozen);
            frozen.for_each(|(_, knobs)| knobs.brake.freeze());
            knobs.iter_mut().for_each(|(job, knobs)| knobs.apply(decision.limits[job]));
            flusher.follow(&decision.limits);
        }
        Observed { notices: decision.notices, ..seen }
    }

    /// Counts the last requests. The limits are for the [`tailbound_isolation::Undo`] to put back.
    pub fn finish(&mut self) -> Observed {
        // The kernel holds the last packets back for a moment.
        thread::sleep(3 * Tap::DELAY);
        self.count(self.timing.take_last(), Meter::finish)
    }

    /// What may be wrong with the count.
    pub fn review(&mut self) -> (Option<Doubt>, Vec<Caveat>) {
        self.meter.review(clock::now())
    }

    /// How many limits the kernel has refused.
    pub fn unapplied(&self) -> usize {
        self.restraints.iter().flat_map(|it| it.knobs.values()).map(Enforcer::unapplied).sum()
    }

    fn count(
        &mut self,
        mut traffic: BTreeMap<tailbound_model::TaskId, Traffic>,
        how: fn(&mut Meter, Clocks, Option<Traffic>, &[tailbound_requests::Span]) -> Records,
    ) -> Observed {
        // With no spans and no fleet, no wall clock is needed, and a step of it changes nothing.
        let now = clock::now();
        let clocks = Clocks { now, wall: now.since(self.began), fleet: now.since(self.began) };
        let unseen = || Traffic { whole_since: now, listens: true, ..Traffic::default() };
        let traffic = traffic.remove(&Lent::SERVICE.task).unwrap_or_else(unseen);
        let (overdue, whole_since) = (traffic.still_overdue, traffic.whole_since);
        self.meter.routes.learn(&self.patterns.routes);
        let unsure = traffic.still_unsure;
        let records = how(&mut self.meter, clocks, Some(traffic), &[]);
        Observed { records, overdue, unsure, whole_since, ..Observed::default() }
    }

    /// What is costly to read is read once in each `round`, unless the controller needs it.
    fn measure(
        &mut self,
        elapsed: Duration,
        round: Option<Duration>,
    ) -> (BTreeMap<JobId, Use>, Option<Unused>) {
        let mut used = BTreeMap::new();
        for (group, meter) in &mut self.meters {
            if round.is_some() {
                meter.disk.follow(&group.recent_pids());
            }
            if !group.key().committed {
                used.insert(group.key().job, meter.take(group.cpu_time(), 0, elapsed));
            } else if let Some(round) = round {
                self.service_use = meter.take(group.cpu_time(), 0, round);
            }
        }
        used.insert(Lent::SERVICE.job, self.service_use);
        let unused = self.restraints.as_ref().map(|_| elapsed).or(round).and_then(|period| {
            let times = self.isolation.idle_and_stolen_time().ok()?;
            let [idle, stolen] =
                [0, 1].map(|it| self.unused[it].take(Ok(times[it])).div_duration_f64(period));
            Some(Unused { cores: self.isolation.cpus().count() as f64, idle, stolen })
        });
        (used, unused)
    }
}

impl Restraints {
    /// `None` if no job may be limited.
    fn start(
        lent: &Lent,
        isolation: &Isolation,
        controller: &mut Controller,
    ) -> io::Result<Option<Self>> {
        let tasks = Vec::from_iter(lent.jobs().filter(|it| it.2).map(|it| it.0));
        if tasks.is_empty() {
            return Ok(None);
        }
        let holds = Holds::new(isolation.clone());
        let (freezer, _detached) = Freezer::of(holds.clone())?;
        // It is given nothing to save.
        let chores = Chores::start(isolation.clone(), PathBuf::new())?;
        let (locks, mut knobs) = (Locks::start(isolation.clone())?, BTreeMap::new());
        locks.watch(Lent::SERVICE);
        for task in tasks {
            locks.watch(task);
            controller.add_best_effort(clock::now(), task.task, task.job);
            let group = isolation.batch_job(task.job);
            knobs.insert(task.job, Enforcer::new(group, (&freezer, &chores), true));
        }
        lent.lower_priority().map_err(io::Error::other)?;
        Ok(Some(Self { knobs, flusher: Flusher::start(isolation.clone(), holds)?, locks }))
    }

    /// Has the limits set again, since a cgroup's owner may have overwritten them or made it anew.
    fn renew(&mut self, lent: &Lent) {
        let _tried_again_soon = lent.lower_priority();
        for (task, ..) in lent.jobs() {
            self.knobs.entry(task.job).and_modify(|knobs| knobs.add(task.task));
        }
    }
}
