//! The agent's main loop. It feeds the [`Lifecycle`] with what the servers, the keeper, the guard
//! and the probes say, and carries out its actions.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use anyhow::Context;
use futures::{
    FutureExt, StreamExt,
    future::{AbortHandle, Abortable, LocalBoxFuture, abortable},
    stream::FuturesUnordered,
};
use tailbound_guard::{Eviction, Guard};
use tailbound_hierarchy::Uplink;
use tailbound_lifecycle::{Action, Answer, Conditions, Exit, Lifecycle, Process, Purpose};
use tailbound_model::{JobId, Memory, Mono, TaskId, Version};
use tailbound_transport::clock;
use tailbound_wire::CpuTime;
use tokio::{signal::unix::Signal, sync::mpsc, time::MissedTickBehavior};

use crate::{
    container,
    delivery::cache::Cache,
    disk::Culprit,
    disk_watch::DiskWatch,
    folder::Folder,
    keeper::{self, Client, Launch, Request, Run, RunState, Succession, Update},
    latest::Latest,
    launch,
    load_test::LoadTester,
    metrics::Metrics,
    probe::Prober,
    residents::Residents,
    uplink::Turns,
    volumes::{Opened, Survey},
};

/// How often the lifecycle is asked what is due, unless it is at rest.
const TICK: Duration = Duration::from_millis(100);
/// How often committed tasks' use is compared with their reservations. The other chores share these
/// wake-ups, which are most of what a quiet host costs.
const CHORE_INTERVAL: Duration = Client::HEARTBEAT.checked_div(2).unwrap();

/// The parts that the loop joins.
pub struct Parts {
    pub folder: Folder,
    pub lifecycle: Lifecycle,
    pub residents: Residents,
    pub guard: Guard,
    pub uplink: Uplink,
    pub prober: Prober,
    pub tester: LoadTester,
    pub metrics: Metrics,
    pub turns: Turns,
    pub shutdown: Signal,
}

struct Supervisor {
    parts: Parts,
    /// Dropped first, so that the end of the connection starts no keeper.
    succession: Succession,
    keeper: Client,
    chores: u64,
    /// The last assignment that the guard was told of.
    applied: Version,
    probes: FuturesUnordered<LocalBoxFuture<'static, (TaskId, u32, Answer)>>,
    steps: FuturesUnordered<Abortable<LocalBoxFuture<'static, (TaskId, u32, Step)>>>,
    /// The launches that wait for a step, and that the keeper has not heard of yet.
    pulling: BTreeMap<TaskId, AbortHandle>,
    disk: DiskWatch,
    cache: Cache,
}

/// The outcome of one of a launch's slow steps.
enum Step {
    Surveyed(anyhow::Result<Survey>),
    /// With the ports that are still to be tried.
    Opened(anyhow::Result<Opened>, Option<u16>),
    Pulled(anyhow::Result<Box<Launch>>),
    Sealed(anyhow::Result<Box<Launch>>),
}

/// The host as the lifecycle sees it.
struct Measured<'a>(&'a Guard, &'a Folder, &'a Residents);

impl Conditions for Measured<'_> {
    fn objection(&self, minds: &dyn Fn(JobId) -> bool) -> Option<String> {
        self.0.health(minds).err()
    }

    fn ports(&self, task: TaskId) -> Vec<u16> {
        let ports = self.2.ports(task).into_iter();
        ports.flat_map(|ports| ports.named.values().copied().chain([ports.main])).collect()
    }

    fn left_in_memory(&self) -> Memory {
        self.2.left_in_memory()
    }

    fn free_ports(&self, most: usize) -> usize {
        self.2.free_ports(most)
    }

    fn has_spans(&self, task: TaskId) -> bool {
        self.0.has_spans(task)
    }

    fn is_throttling(&self) -> bool {
        self.0.stats().throttle != tailbound_wire::Throttle::None
    }

    fn has_exited(&self, task: TaskId) -> bool {
        keeper::lives(self.1, task) == Some(false)
    }

    fn has_outlived_command(&self, task: TaskId) -> bool {
        container::init::has_outlived_command(self.1, task)
    }
}

/// Adopts what is running, then supervises the host for as long as it is polled, or until it has
/// shut down.
pub async fn run(parts: Parts, mut evictions: mpsc::Receiver<Eviction>) -> anyhow::Result<()> {
    let mut this = Supervisor::adopt(parts).await?;
    let mut latest = Latest::load(&this.parts.folder, this.parts.residents.memos().count() > 0)?;
    let mut assignments = this.parts.uplink.assignments();
    assignments.mark_changed();
    let mut ticks = tokio::time::interval(TICK);
    ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
    let mut chore_ticks = tokio::time::interval(CHORE_INTERVAL);
    chore_ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
    let mut is_staying = true;
    while !this.parts.lifecycle.has_shut_down() {
        // While a stray lives, no task is started or reported gone: it could be that very task.
        let clear = this.parts.residents.clear_strays();
        if clear {
            this.parts.turns.count();
        }
        tokio::select! {
            _ = ticks.tick(), if !(clear && this.parts.lifecycle.is_at_rest()) => {}
            _ = this.parts.shutdown.recv() => {
                tracing::info!("the machine is going down; stopping every task");
                this.parts.lifecycle.handle_shutdown();
                is_staying = false;
                this.parts.uplink.at_work(Mono(0));
            }
            _ = chore_ticks.tick() => this.do_chores(),
            Some(culprits) = this.disk.culprits() => for Culprit { task, reason, is_to_blame } in culprits {
                this.parts.residents.note_overflow(task);
                this.parts.lifecycle.handle_overflow(clock::now(), task, reason, is_to_blame);
            },
            update = this.keeper.next() => match update {
                Some(update) => {
                    // A start needs this loop and the keeper, which answers a heartbeat each second.
                    if clear && is_staying && this.disk.obstacle().is_none() {
                        this.parts.uplink.at_work(clock::now());
                    }
                    this.handle_update(update);
                }
                None => this.replace_keeper().await?,
            },
            Ok(()) = assignments.changed(), if clear => {
                let assignment = assignments.borrow_and_update().clone();
                if let Some(assignment) = assignment.as_deref().filter(|it| this.parts.uplink.is_dismissal(it) || latest.admits(it.version)) {
                    this.parts.residents.handle_assignment(assignment);
                    this.parts.lifecycle.handle_assignment(assignment.clone());
                }
            }
            eviction = evictions.recv() => {
                let Eviction { task, reason } = eviction.context("the guard has stopped")?;
                this.parts.lifecycle.handle_eviction(clock::now(), task, reason);
            }
            Some(step) = this.steps.next() => if let Ok((task, attempt, step)) = step {
                this.handle_step(task, attempt, step);
            },
            Some((task, attempt, answer)) = this.probes.next() => {
                this.parts.lifecycle.handle_answer(clock::now(), task, attempt, answer);
            }
        }
        this.advance();
        this.parts.uplink.watched(this.keeper.told_through, this.parts.lifecycle.unconfirmed());
        this.parts.lifecycle.handle_watched(this.keeper.told_through);
        let supervised = this.parts.lifecycle.supervised();
        this.parts
            .uplink
            .supervised(tailbound_wire::Supervised { ahead: latest.ahead(), ..supervised });
        // On a busy host the next event is always ready. Signals, timers and sockets share this thread.
        tokio::task::yield_now().await;
    }
    Ok(())
}

impl Supervisor {
    async fn adopt(mut parts: Parts) -> anyhow::Result<Self> {
        for (task, memo) in parts.residents.memos() {
            parts.lifecycle.adopt(task, memo.clone());
        }
        let mut succession = Succession::start(parts.folder.clone())?;
        let (keeper, runs) = succession.next().await?;
        let (chores, applied, probes, steps, pulling) = Default::default();
        let (disk, cache) = (DiskWatch::new(parts.folder.clone()), Cache::open(&parts.folder));
        let mut this = Self {
            parts,
            succession,
            keeper,
            chores,
            applied,
            probes,
            steps,
            pulling,
            disk,
            cache,
        };
        this.handle_update(runs);
        this.report_cpu_times();
        this.parts.guard.adopted_all();
        this.parts.uplink.alive(this.parts.lifecycle.alive());
        let has_room = this.disk.look(clock::now()).is_none();
        this.parts.uplink.at_work(if has_room { clock::now() } else { Mono(0) });
        this.parts.uplink.watched(Mono(0), Vec::new());
        Ok(this)
    }

    fn do_chores(&mut self) {
        self.parts.residents.weigh(clock::now());
        self.parts.residents.weigh_best_effort();
        self.parts.tester.tend(&self.parts.residents);
        self.parts.residents.note_cpu_times();
        self.chores += 1;
        if self.chores.is_multiple_of(CpuTime::INTERVAL.div_duration_f64(CHORE_INTERVAL) as u64) {
            self.report_cpu_times();
        }
        if self.chores.is_multiple_of(2) {
            self.keeper.send(Request::Heartbeat);
            self.parts.residents.expire_logs(clock::now());
            let Parts { lifecycle, residents, .. } = &mut self.parts;
            for (task, _) in Vec::from_iter(lifecycle.launched()) {
                lifecycle.handle_limits(clock::now(), task, residents.reached(task));
            }
        }
        self.disk.relieve(&mut self.parts.residents, &self.cache);
    }

    fn report_cpu_times(&mut self) {
        let Parts { residents, uplink, .. } = &mut self.parts;
        for task in Vec::from_iter(residents.memos().map(|(task, _)| task)) {
            residents.cpu_time(task).into_iter().for_each(|used| uplink.cpu_time(task, used));
        }
    }

    async fn replace_keeper(&mut self) -> anyhow::Result<()> {
        let (keeper, runs) = self.succession.next().await?;
        self.keeper = keeper;
        self.parts.metrics.keeper_restarts.inc();
        self.handle_update(runs);
        Ok(())
    }

    fn handle_update(&mut self, update: Update) {
        match update {
            Update::Runs(runs, aftermaths) => {
                aftermaths
                    .into_iter()
                    .for_each(|(task, seen)| self.parts.residents.note_end(task, seen));
                let mut launched: Vec<_> = self.parts.lifecycle.launched().collect();
                launched.retain(|(task, _)| !self.pulling.contains_key(task));
                for (task, attempt) in launched {
                    let run = runs.get(&task).filter(|run| run.attempt == attempt).cloned();
                    let state = RunState::Exited(Exit::Unseen);
                    self.handle_run(task, run.unwrap_or(Run { attempt, state }));
                }
                let known: BTreeSet<TaskId> =
                    self.parts.residents.memos().map(|(task, _)| task).collect();
                for task in runs.into_keys().filter(|task| !known.contains(task)) {
                    self.keeper.send(Request::Forget(task));
                }
                // An earlier keeper may have died with best-effort work frozen.
                self.parts.guard.take_over();
            }
            Update::Run(task, run) => self.handle_run(task, run),
            Update::LiftedFloor => {
                self.parts.guard.take_over();
                self.parts.metrics.keeper_floors.inc();
                tracing::warn!(
                    "the keeper held best-effort work to the floor while we were silent"
                );
            }
            Update::Ended(task, seen) => self.parts.residents.note_end(task, seen),
            Update::Alive { .. } => {}
        }
    }

    fn handle_run(&mut self, task: TaskId, Run { attempt, state }: Run) {
        let Parts { lifecycle, residents, folder, .. } = &mut self.parts;
        match state {
            RunState::Launching => residents.ensure_watched(task, clock::now()),
            RunState::Held => lifecycle.handle_held(clock::now(), task, attempt),
            RunState::Running { pid, started } => {
                residents.ensure_watched(task, started);
                residents.note_run(task);
                let ports = residents.ports(task).cloned().unwrap_or_default();
                let process = Process { pid, started, ports };
                lifecycle.handle_running(clock::now(), task, attempt, process);
            }
            RunState::Exited(exit) => {
                // What is left of it may be saving its work, and only the guard thaws a job.
                if residents.has_processes(task) {
                    residents.ensure_watched(task, clock::now());
                }
                let (now, exit) = (clock::now(), residents.explain(task, exit));
                let exit = self.disk.excuse(now, residents, task, exit);
                lifecycle.handle_limits(now, task, residents.reached(task));
                if folder.overran(task).exists() {
                    lifecycle.handle_overrun(now, task);
                }
                lifecycle.handle_exit(now, task, attempt, exit);
            }
        }
    }

    fn begin_step(
        &mut self,
        task: TaskId,
        attempt: u32,
        step: impl Future<Output = Step> + 'static,
    ) {
        let (step, handle) = abortable(async move { (task, attempt, step.await) }.boxed_local());
        self.steps.push(step);
        self.pulling.insert(task, handle);
    }

    fn handle_step(&mut self, task: TaskId, attempt: u32, step: Step) {
        self.pulling.remove(&task);
        match step {
            Step::Surveyed(survey) => drop(self.move_in(task, attempt, survey.map(Some))),
            Step::Opened(volumes, untried) => {
                self.prepare(task, attempt, volumes.map(Some), untried);
            }
            Step::Pulled(launch) => {
                match launch.is_ok().then(|| self.parts.residents.use_volumes(task)).flatten() {
                    Some(sealed) => {
                        let sealed = async { sealed.await?.and(launch) };
                        self.begin_step(task, attempt, sealed.map(Step::Sealed));
                    }
                    None => self.launch(task, attempt, launch.map(|it| *it)),
                }
            }
            Step::Sealed(launch) => {
                let launch = launch.inspect(|_| self.parts.residents.note_volumes_used(task));
                self.launch(task, attempt, launch.map(|it| *it));
            }
        }
    }

    /// Returns as [`Self::prepare`] does.
    fn move_in(
        &mut self,
        task: TaskId,
        attempt: u32,
        survey: anyhow::Result<Option<Survey>>,
    ) -> bool {
        let untried = self.parts.residents.untried_port(task);
        match survey.and_then(|survey| self.parts.residents.move_in(task, survey)) {
            Ok(Some(opened)) => {
                let opened = async { opened.await? };
                self.begin_step(task, attempt, opened.map(move |it| Step::Opened(it, untried)));
                false
            }
            done => self.prepare(task, attempt, done.map(|_| None), untried),
        }
    }

    /// Returns whether the launch went ahead at once, or failed.
    fn prepare(
        &mut self,
        task: TaskId,
        attempt: u32,
        volumes: anyhow::Result<Option<Opened>>,
        untried: Option<u16>,
    ) -> bool {
        let Parts { residents, guard, folder, prober, .. } = &mut self.parts;
        match volumes.and_then(|volumes| residents.prepare(task, volumes)) {
            Ok((launch, image))
                if image.is_some()
                    || launch.key.committed
                    || untried.is_some()
                    || launch.delivery.fetches().next().is_some() =>
            {
                let (folder, guard, cache) = (folder.clone(), guard.clone(), self.cache.clone());
                let prober = prober.clone();
                let readied = async move {
                    cache.provide(launch.job_name.team(), &launch.delivery).await?;
                    prober.ensure_unanswered(untried).await?;
                    guard.until_tapped(task).await;
                    match image {
                        Some(image) => container::prepare(&folder, &image, launch).await,
                        None => Ok(launch),
                    }
                };
                self.begin_step(task, attempt, readied.map(|it| Step::Pulled(it.map(Box::new))));
                false
            }
            prepared => {
                self.launch(task, attempt, prepared.map(|(launch, _)| launch));
                true
            }
        }
    }

    fn launch(&mut self, task: TaskId, attempt: u32, launch: anyhow::Result<Launch>) {
        match launch {
            Ok(launch) => {
                self.parts.metrics.launches.inc();
                let is_held = self.parts.residents.is_held(task);
                self.keeper.send(Request::Launch(Box::new(Launch { is_held, ..launch })));
            }
            Err(error) => {
                let exit = self.disk.excuse_launch(clock::now(), launch::failure(&error));
                self.parts.lifecycle.handle_exit(clock::now(), task, attempt, exit);
            }
        }
    }

    /// Carries out what is due, and whatever that makes due in turn.
    fn advance(&mut self) {
        let obstacle = self.disk.look(clock::now());
        if obstacle.is_some() {
            // The next digest says so, without the wait that a mere silence gets.
            self.parts.uplink.at_work(Mono(0));
        }
        self.parts.lifecycle.handle_obstacle(obstacle);
        if self.disk.has_reserve() {
            self.parts.lifecycle.handle_disk_reserve();
        }
        self.parts.lifecycle.handle_file_limit(self.keeper.file_limit);
        // These go first, so that the servers hear of no start or end before its seal.
        for (id, seal) in self.parts.residents.tend_seals(clock::now()) {
            self.parts.uplink.seal(id, seal);
        }
        let mut again = true;
        while std::mem::take(&mut again) {
            let conditions = Measured(&self.parts.guard, &self.parts.folder, &self.parts.residents);
            for (task, action) in self.parts.lifecycle.advance(clock::now(), &conditions) {
                match self.perform(task, action) {
                    Ok(changed) => again |= changed,
                    Err(error) => tracing::warn!(%task, "{error:#}"),
                }
            }
        }
        self.parts.uplink.alive(self.parts.lifecycle.alive());
        if let Some(strays) = self.parts.lifecycle.take_strays() {
            self.parts.uplink.strays(strays);
        }
        let lingering = self.parts.lifecycle.lingering();
        if let Some(notice) = self.parts.residents.tend_volumes(clock::now(), lingering) {
            self.parts.uplink.notice(notice);
        }
        if let Some(version) = self.parts.lifecycle.settled().filter(|v| *v != self.applied) {
            self.applied = version;
            self.parts.guard.applied(version, self.parts.lifecycle.freezes_batch());
        }
    }

    /// Returns whether the lifecycle was told something new.
    fn perform(&mut self, task: TaskId, action: Action) -> anyhow::Result<bool> {
        let Parts { lifecycle, residents, uplink, metrics, prober, guard, folder, .. } =
            &mut self.parts;
        match action {
            Action::Remember(memo) => residents.remember(task, *memo, uplink.clock())?,
            Action::Release { .. } => {
                residents.ensure_watched(task, clock::now());
                self.keeper.send(Request::Release(task));
            }
            Action::Launch { attempt } => {
                residents.set_held(task, lifecycle.lacks_room(task));
                let Some(survey) = residents.survey_volumes(task) else {
                    return Ok(self.move_in(task, attempt, Ok(None)));
                };
                self.begin_step(task, attempt, survey.map(Step::Surveyed));
            }
            Action::Probe { attempt, purpose, check } => {
                let ports = residents.ports(task).cloned().unwrap_or_default();
                let named = check.port.as_ref().and_then(|name| ports.named.get(name));
                let (port, prober) = (*named.unwrap_or(&ports.main), prober.clone());
                let owner = residents.owner(task).filter(|_| purpose == Purpose::Ready);
                self.probes.push(Box::pin(async move {
                    let reply = prober.ask_of(owner, port, &check).await;
                    (task, attempt, Answer { purpose, reply })
                }));
            }
            Action::Terminate { main } => {
                residents.terminate(task, main)?;
                lifecycle.handle_terminated(clock::now(), task);
                return Ok(true);
            }
            Action::Kill { attempt, main } => {
                if let Some(pull) = self.pulling.remove(&task) {
                    pull.abort();
                    lifecycle.handle_exit(clock::now(), task, attempt, Exit::Unseen);
                    return Ok(true);
                }
                if main {
                    self.keeper.send(Request::Kill(task));
                }
                residents.kill(task)?;
            }
            Action::Reap => {
                lifecycle.handle_limits(clock::now(), task, residents.reached(task));
                if let Some((out_of_memory, cpu)) = residents.reap(task) {
                    metrics.out_of_memory.inc_by(out_of_memory.into());
                    lifecycle.handle_emptied(clock::now(), task, out_of_memory);
                    if let Some(used) = residents.cpu_time(task) {
                        uplink.cpu_time(task, used);
                    }
                    if let Some((succeeded, cpu)) = lifecycle.batch_result(task).zip(cpu) {
                        guard.attempt(succeeded, cpu);
                    }
                    return Ok(true);
                }
            }
            Action::Report(status) => {
                tracing::debug!(%task, phase = ?status.phase);
                metrics.count(&status);
                if matches!(status.phase, tailbound_wire::Phase::Ended(_)) {
                    guard.forget(task);
                    keeper::keep_last_bookmark(folder, task);
                } else if matches!(status.phase, tailbound_wire::Phase::Running { ready: true, .. })
                {
                    guard.ready(task);
                }
                if status.phase != tailbound_wire::Phase::Starting && lifecycle.has_never_run(task)
                {
                    let _shows_that_it_printed_nothing = std::fs::create_dir(folder.logs(task));
                }
                uplink.status(status);
            }
            Action::Forget => {
                self.keeper.send(Request::Forget(task));
                guard.forget(task);
                residents.forget(task);
                metrics.forget(task);
                return Ok(true);
            }
        }
        Ok(false)
    }
}
