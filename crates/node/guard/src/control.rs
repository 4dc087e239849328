//! The control thread: read, decide, act, report.

use std::{
    collections::BTreeMap,
    io,
    path::PathBuf,
    sync::{Arc, mpsc},
    time::Duration,
};

use parking_lot::Mutex;
use tailbound_controller::{Controller, Guaranteed, Limits, TICK, Unused};
use tailbound_hierarchy::{FloorOrder, Uplink};
use tailbound_isolation::{Isolation, Tap};
use tailbound_model::{HostName, Incarnation, JobId, Mono, TaskId};
use tailbound_requests::Clocks;
use tailbound_transport::clock;
use tailbound_wire::{Notice, NoticeKind, Throttle};
use tokio::sync::broadcast::{self, error::TryRecvError};

use crate::{
    Eviction, Stats, Ticked, Watched,
    chores::Chores,
    dependencies::Dependencies,
    flusher::Flusher,
    freezer::{Freezer, Holds},
    handle::{Command, Published},
    handover::{Handover, SAVE_EVERY},
    knobs::Enforcer,
    locks::Locks,
    reporter::Reporter,
    sensors::Sensors,
    spans::clocks,
    speeds::{self, Speeds},
    stash::Stash,
};

/// Ahead of the receiver's thread, where the agent is allowed to ask for that.
const NICE: i32 = -10;

pub(crate) fn raise_priority() {
    let _unprivileged = rustix::process::setpriority_process(Some(rustix::thread::gettid()), NICE);
}

pub(crate) struct Control {
    isolation: Isolation,
    uplink: Uplink,
    controller: Controller,
    sensors: Sensors,
    /// Each committed task, and whether it is on trial.
    committed: BTreeMap<TaskId, (Option<Watched>, bool)>,
    /// When those ended whose last packets are still to be read.
    ended: BTreeMap<TaskId, Mono>,
    dependencies: Dependencies,
    reporter: Reporter,
    knobs: BTreeMap<JobId, Enforcer>,
    freezer: Freezer,
    flusher: Flusher,
    chores: Chores,
    locks: Locks,
    handover: Handover,
    /// When that is next saved, unless the agent is stopping.
    next_save: Option<Mono>,
    /// What an earlier agent measured of the jobs that are still to be adopted.
    earlier_speeds: Speeds,
    /// Whether tasks of an earlier agent are still to be watched.
    adopting: bool,
    floors: broadcast::Receiver<FloorOrder>,
    evict: tokio::sync::mpsc::Sender<Eviction>,
    published: Arc<Mutex<Published>>,
    last_tick: Mono,
    /// The idle and the stolen time at that tick.
    unused: Option<[Duration; 2]>,
}

impl Control {
    pub fn new(
        (host, incarnation): (HostName, Incarnation),
        isolation: Isolation,
        (uplink, stash): (Uplink, Stash),
        adopting: bool,
        speeds: PathBuf,
        evict: tokio::sync::mpsc::Sender<Eviction>,
        published: Arc<Mutex<Published>>,
    ) -> io::Result<Self> {
        let holds = Holds::new(isolation.clone());
        let (freezer, _detached) = Freezer::of(holds.clone())?;
        let handover = Handover::start(speeds.with_file_name("learned"), adopting)?;
        let now = clock::now();
        let mut controller = Controller::new(now, adopting);
        let way_up = (uplink.clone(), stash);
        let mut reporter = Reporter::new(host, incarnation, isolation.clone(), way_up, now);
        if adopting {
            reporter.windows.follow_another(handover.absence);
        }
        controller.recall_spikes(crate::spikes::load(&speeds));
        controller.set_shaped(isolation.knobs().network_rate);
        Ok(Self {
            controller,
            freezer,
            flusher: Flusher::start(isolation.clone(), holds)?,
            earlier_speeds: if adopting { speeds::load(&speeds) } else { Speeds::new() },
            chores: Chores::start(isolation.clone(), speeds)?,
            locks: Locks::start(isolation.clone())?,
            handover,
            next_save: Some(now),
            sensors: Sensors::new(isolation.clone())?,
            committed: BTreeMap::new(),
            ended: BTreeMap::new(),
            dependencies: Dependencies::new(uplink.assignments()),
            reporter,
            knobs: BTreeMap::new(),
            adopting,
            floors: uplink.floors(),
            evict,
            published,
            last_tick: now,
            unused: None,
            isolation,
            uplink,
        })
    }

    /// With the windows that the last agent left open.
    pub fn reopening(mut self, windows: &[tailbound_coverage::Open]) -> Self {
        self.reporter.windows.reopen(windows);
        self
    }

    pub fn telling_of(mut self, losses: tailbound_ingest::Losses) -> Self {
        self.reporter.losses = losses;
        self
    }

    /// Runs until every handle has been dropped.
    pub fn run(mut self, inbox: &mpsc::Receiver<Command>, ticked: &Ticked) {
        raise_priority();
        loop {
            let (now, tick) = (clock::now(), self.next_tick());
            if now >= tick {
                self.tick();
                if !self.adopting {
                    ticked(self.controller.throttle());
                }
                continue;
            }
            let wake = self.knobs.values_mut().filter_map(|knobs| knobs.brake.tend(now));
            let wake = wake.fold(tick, Mono::min);
            match inbox.recv_timeout(wake.since(clock::now())) {
                Ok(command) => self.handle(command),
                Err(mpsc::RecvTimeoutError::Timeout) => {}
                Err(mpsc::RecvTimeoutError::Disconnected) => return,
            }
        }
    }

    /// Ticks fall midway between tenths of a fleet second, so that one comes right as a window is
    /// due. A late tick is followed by at least half a tick for commands.
    fn next_tick(&self) -> Mono {
        let earliest = self.last_tick + TICK / 2;
        let into = self.uplink.clock().millis(earliest + TICK / 2).0 % TICK.as_millis() as u64;
        earliest + TICK - Duration::from_millis(into)
    }

    fn renew_handover(&mut self, now: Mono) {
        match self.next_save {
            Some(due) if now >= due => {
                self.next_save = Some(now + SAVE_EVERY);
                self.handover.save(self.sensors.timing.legacies(), None);
            }
            Some(_) => self.handover.touch(),
            None => {}
        }
    }

    fn handle(&mut self, command: Command) {
        let clocks = clocks(self.uplink.clock());
        let now = clocks.now;
        match command {
            Command::Watch(task, spans) => {
                if self.ended.contains_key(&task.key.task) {
                    self.forget(clocks, task.key.task);
                }
                let on_trial = self.committed.get(&task.key.task).is_some_and(|(_, on)| *on);
                if !on_trial {
                    self.watch(now, &task);
                }
                self.locks.watch(task.key);
                self.sensors.is_adopting = self.adopting;
                self.sensors.add(clocks, &task, *spans, on_trial);
                if let Some(legacy) = self.handover.legacies.remove(&task.key.task) {
                    self.sensors.timing.inherit(task.key.task, legacy);
                }
                if task.key.committed {
                    self.committed.insert(task.key.task, (Some(task), on_trial));
                }
            }
            Command::OnTrial(task, on) => self.set_on_trial(clocks, task, on),
            Command::AdoptedAll => (self.adopting, self.earlier_speeds) = (false, Speeds::new()),
            Command::TakeOver => self.undo_keeper(),
            Command::Stopping(task) => self.controller.stopping(task),
            Command::Ready(task) => self.sensors.timing.publish(task, now),
            Command::WhenTapped(task, done) => self.sensors.timing.when_tapped(task, done),
            Command::Exited(task) if self.committed.contains_key(&task) => {
                self.locks.forget(task);
                self.sensors.exited(task);
            }
            Command::Forget(task) if self.sensors.timing.end(task, now) => {
                self.ended.entry(task).or_insert(now);
            }
            Command::Exited(task) | Command::Forget(task) => self.forget(clocks, task),
            Command::SendLastSpans(done) => {
                // The kernel holds the last packets back for a moment.
                std::thread::sleep(2 * Tap::DELAY);
                let seen = |task, records: &_| self.reporter.add(task, records, false);
                self.sensors.finish(self.uplink.clock(), seen);
                self.reporter.send_last_spans(&self.sensors);
                let mut legacies = self.sensors.timing.legacies();
                legacies.append(&mut self.handover.legacies);
                self.handover.save(legacies, Some(done));
                self.next_save = None;
            }
            Command::Applied { version, freeze_batch } => {
                self.reporter.windows.applied(now, version);
                self.controller.order_freeze(now, freeze_batch);
            }
        }
    }

    fn forget(&mut self, clocks: Clocks, task: TaskId) {
        self.controller.remove(clocks.now, task);
        self.locks.forget(task);
        self.sensors.remove(clocks, task);
        self.reporter.windows.forget(task);
        self.committed.remove(&task);
        self.ended.remove(&task);
        self.knobs.values_mut().for_each(|knobs| knobs.remove(task));
    }

    fn set_on_trial(&mut self, clocks: Clocks, task: TaskId, on: bool) {
        let (watched, on_trial) = self.committed.entry(task).or_default();
        let changed = std::mem::replace(on_trial, on) != on;
        match watched.clone().filter(|_| changed) {
            Some(_) if on => {
                self.controller.remove(clocks.now, task);
                self.sensors.ignore(clocks, task);
                self.reporter.windows.forget(task);
            }
            Some(watched) => {
                self.watch(clocks.now, &watched);
                self.sensors.measure(clocks.now, &watched, None, true);
            }
            None => {}
        }
    }

    fn watch(&mut self, now: Mono, watched: &Watched) {
        let Watched { key, job_name, template, started, job_is_new, .. } = watched;
        if key.committed {
            self.reporter.windows.watch(key.task, *started);
        }
        if let Some(promise) = &template.promise {
            let targets = promise.targets.clone();
            let spec = Guaranteed {
                job: key.job,
                name: job_name.clone(),
                targets,
                started: *started,
                warmup: template.warmup,
                promised: true,
            };
            self.controller.add_guaranteed(key.task, spec);
        } else if !key.committed {
            watched.priors.iter().for_each(|&prior| self.controller.add_prior(now, key.job, prior));
            let limits = self.controller.add_best_effort(now, key.task, key.job);
            if self.adopting {
                self.controller.recall(key.job, self.earlier_speeds.get(&key.job).copied());
            }
            let (group, helpers) =
                (self.isolation.batch_job(key.job), (&self.freezer, &self.chores));
            let fresh = || Enforcer::new(group, helpers, *job_is_new);
            let knobs = self.knobs.entry(key.job).or_insert_with(fresh);
            knobs.add(key.task);
            knobs.cap_disk(limits.disk_rate);
            self.flusher.add(key.job, limits);
            if limits.frozen {
                knobs.brake.freeze();
            }
        }
    }

    fn tick(&mut self) {
        let now = clock::now();
        let elapsed = now.since(std::mem::replace(&mut self.last_tick, now));
        loop {
            match self.floors.try_recv() {
                Ok(order) => self.controller.order_floor(now, order.job),
                Err(TryRecvError::Lagged(_)) => {}
                Err(TryRecvError::Empty | TryRecvError::Closed) => break,
            }
        }
        self.controller.order_shield(self.uplink.shield());
        let fleet = self.uplink.clock();
        self.reporter.windows.tick(now);
        let read = self.ended.extract_if(.., |_, at| self.sensors.timing.has_seen(*at));
        Vec::from_iter(read).into_iter().for_each(|(task, _)| self.forget(clocks(fleet), task));
        if self.adopting || self.sensors.timing.is_opening() {
            self.controller.cannot_see(now);
        }
        let mut reading = self.sensors.read(fleet, (now, elapsed), |task, records, busy| {
            self.reporter.add(task, records, busy)
        });
        self.reporter.mark_unmeasured(&mut reading);
        let committed = self.committed.values().filter_map(|(watched, _)| watched.as_ref());
        self.dependencies.prepare(now, committed, &mut reading, &mut self.controller);
        reading.window_start = fleet.start_of(fleet.second(now));
        let mut locks = self.locks.found(self.controller.throttle() != Throttle::None);
        reading.locks = locks.iter().map(|(&job, sharing)| (job, sharing.lock)).collect();
        self.knobs.iter_mut().for_each(|(job, knobs)| knobs.brake.sharing = locks.remove(job));
        self.flusher.report(&mut reading, elapsed);
        reading.unused = self.unused_cores(elapsed);
        let decision = self.controller.tick(now, reading);
        self.actuate(&decision.limits);
        if !self.adopting && self.controller.throttle() == Throttle::Floor {
            self.chores.save_debts(self.controller.speeds());
        }

        for (task, reason) in decision.evictions.into_iter().chain(self.sensors.hoarders.drain(..))
        {
            let _decided_again_later = self.evict.try_send(Eviction { task, reason });
        }
        for notice in decision.notices {
            tracing::info!(job = ?notice.job.map(|job| job.0), "{}", notice.evidence);
            self.uplink.notice(notice);
        }
        if let Some(evidence) = self.chores.take_news() {
            tracing::warn!("{evidence}");
            self.uplink.notice(Notice { kind: NoticeKind::Shaping, job: None, evidence });
        }
        // A window that left out a task still to be adopted would not show that it lacks its spans.
        if self.adopting {
            self.reporter.send(Vec::new(), &self.sensors);
        } else {
            self.renew_handover(now);
            self.reporter.close_windows(now, fleet, &mut self.controller, &mut self.sensors);
        }
        if let Some(measured) = decision.measured {
            if !self.adopting {
                self.chores.save(self.controller.speeds(), self.controller.spikes());
            }
            self.reporter.send_digest(now, measured, &self.controller, &mut self.sensors);
        }
        let with_spans =
            self.committed.keys().filter(|&&task| self.reporter.windows.has_spans(task));
        let (health, with_spans) = (self.controller.health(), with_spans.copied().collect());
        let unapplied_limits = self.knobs.values().map(Enforcer::unapplied).sum::<usize>()
            + self.freezer.unapplied()
            + usize::from(self.chores.is_link_failing());
        let mut published = self.published.lock();
        (published.last_tick, published.health, published.with_spans) = (now, health, with_spans);
        let busy = published.stats.busy + clock::now().since(now);
        published.stats = Stats {
            throttle: self.controller.throttle(),
            unapplied_limits,
            busy,
            ..self.reporter.totals
        };
    }

    /// It is read only while there is best-effort work to hold back.
    fn unused_cores(&mut self, elapsed: Duration) -> Option<Unused> {
        let times = (!self.knobs.is_empty()).then(|| self.isolation.idle_and_stolen_time().ok());
        let (before, after) =
            std::mem::replace(&mut self.unused, times.flatten()).zip(self.unused)?;
        let cores = |it: usize| {
            after[it].saturating_sub(before[it]).div_duration_f64(elapsed.max(TICK / 2))
        };
        Some(Unused {
            cores: self.isolation.cpus().count() as f64,
            idle: cores(0),
            stolen: cores(1),
        })
    }

    fn actuate(&mut self, limits: &BTreeMap<JobId, Limits>) {
        self.knobs.retain(|job, _| limits.contains_key(job));
        // Freezing is quick and urgent, so it is done for all jobs first.
        let frozen = self.knobs.iter_mut().filter(|(job, _)| limits[job].frozen);
        frozen.for_each(|(_, knobs)| knobs.brake.freeze());
        self.knobs.iter_mut().for_each(|(job, knobs)| knobs.apply(limits[job]));
        self.flusher.follow(limits);
    }

    /// The keeper freezes best-effort work as a whole, and may have been killed before thawing it.
    fn undo_keeper(&mut self) {
        self.freezer.set(None, false);
        self.knobs.values_mut().for_each(|knobs| knobs.brake.take_over());
    }
}
