//! A leader and obedient hosts on a virtual clock. Every entry is audited.

use std::{
    cell::RefCell,
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use tailbound_ledger::{
    Change, Command, Draft, Host, HostChange, Job, Ledger, NoRoom, Outcome, Receipt, Refusal, Task,
};
use tailbound_model::{
    Class, Incarnation, Memory, Millicores, Mono, Origin, Point, Profile, Resource, Resources,
    TaskId, UnixMillis,
};
use tailbound_planner::{Dispatcher, Fleet, Overruns, Planner, Request, Survey, Tenure};
use tailbound_sketch::{Recorder, Series};
use tailbound_wire::{
    Absence, Alive, BatchUse, BudgetState, Desired, Digest, Doubt, Ending, ErrorBudget, Ground,
    Hello, Notice, NoticeKind, Phase, Report, Resident, Restraint, Strays, Tail, TaskAssignment,
    TaskStatus, TestEnd, TestResult, Throttle, Totals, Work,
};

const STEP: Duration = Duration::from_millis(250);

/// How a program behaves. It is looked up by its job's name, and then by its first argument.
#[derive(Clone, Copy)]
pub struct Program {
    pub cores: f64,
    pub requests: u32,
    /// The part of `cores` that its spans cover. Above 1, they also wait.
    pub in_spans: f64,
    /// The requests of each window that fail, and those that are answered late.
    pub failed: u32,
    pub late: u32,
    pub reply_bytes: u64,
    pub tail: f32,
    pub worst: f32,
    /// What each core of batch work on its host adds to `tail`.
    pub slowed: f32,
    /// Its error budget, if it is not over target or failing now.
    pub budget: ErrorBudget,
    pub doubt: Option<Doubt>,
    pub workers: Option<u16>,
    /// What its load test finds, if that ends: the CPU time of a request, and the most that hold.
    pub tested: Option<(f32, f32)>,
    /// Whether that test runs out of room before it misses.
    pub cramped: bool,
    pub syncs: bool,
    /// Bytes a second, if it is best-effort.
    pub disk: u64,
    pub starts: bool,
    /// Whether it opens its port.
    pub listens: bool,
    /// Whether its host can read any of its answers.
    pub readable: bool,
    /// Whether its host ever reports it running.
    pub heard: bool,
    pub exit: Option<bool>,
    /// The seconds after which a task succeeds: the first, and up to the second more.
    pub lasts: Option<(u64, u64)>,
}

pub const IDLE: Program = Program {
    cores: 0.0,
    requests: 0,
    in_spans: 1.0,
    failed: 0,
    late: 0,
    reply_bytes: 0,
    tail: 0.0,
    worst: 0.0,
    slowed: 0.0,
    budget: ErrorBudget::UNSPENT,
    doubt: None,
    workers: None,
    tested: None,
    cramped: false,
    syncs: false,
    disk: 0,
    starts: true,
    listens: true,
    readable: true,
    heard: true,
    exit: None,
    lasts: None,
};
pub const HEALTHY: Program = Program { cores: 0.75, requests: 100, tail: 0.4, worst: 0.5, ..IDLE };

pub const BREACHED: ErrorBudget = ErrorBudget {
    state: BudgetState::Breached,
    bad_share: 1.0,
    bad_for: 60,
    good_for: 0,
    late_share: 0.3,
    seconds: 8,
};
/// Misses keep coming, though not in the latest window.
pub const SHAKY: ErrorBudget =
    ErrorBudget { state: BudgetState::AtRisk, bad_share: 0.3, bad_for: 0, good_for: 1, ..BREACHED };

pub struct World {
    pub ledger: Ledger,
    pub fleet: Fleet,
    pub now: Mono,
    /// How many seconds the leader's wall clock is ahead.
    pub clock_ahead: u64,
    pub programs: BTreeMap<&'static str, Program>,
    /// How every program behaves on these hosts instead.
    pub on_host: BTreeMap<String, Program>,
    /// Replicas that do not listen, whatever their program.
    pub standbys: BTreeSet<tailbound_model::TaskId>,
    /// Replicas that have not listened since their last restart.
    pub unopened: Vec<TaskId>,
    pub silent: BTreeSet<String>,
    /// Hosts whose agents measure nothing while they are silent.
    pub paused: BTreeSet<String>,
    /// How these hosts' replies fare on the network.
    pub delivery: BTreeMap<String, tailbound_wire::Delivery>,
    /// Whose fault the server takes their silence for. By default it is theirs if they are a minority.
    pub absence: Option<Absence>,
    /// Hosts whose digests say that their agent is blocked.
    pub blocked: BTreeSet<String>,
    /// Hosts on which no program starts.
    pub crashing: BTreeSet<String>,
    /// The share that a host allows a best-effort job, by their names.
    pub allowed: BTreeMap<(String, String), f32>,
    /// Bytes a second, on every host.
    pub link_rate: Option<u64>,
    /// What each host's router uses.
    pub router_cpu: Millicores,
    /// Hosts that hold each best-effort job to this many cores, as part of a cap on all of them.
    pub capped: BTreeMap<String, f32>,
    /// How sure they are that this is needed.
    pub cap_confidence: f32,
    /// What they give as its ground.
    pub cap_ground: Ground,
    /// Whether hosts that register are virtual machines.
    pub virtio: bool,
    /// Whether digests tell of a report that has not come.
    pub report_lost: bool,
    /// Whether tasks that are told to stop run on.
    pub lingering: bool,
    /// How many tasks each host runs that its assignment does not name.
    pub strays: u32,
    /// What every digest says of its host's processes.
    pub supervised: tailbound_wire::Supervised,
    /// What these hosts remember of ended tasks.
    pub past_spikes: BTreeMap<String, Vec<(tailbound_model::JobId, f32)>>,
    /// Of the hosts that register from now on.
    pub threads_per_core: Option<f32>,
    /// What every task is given as its `PORT`.
    pub port: u16,
    overruns: Overruns,
    /// What each start of an agent has counted.
    totals: RefCell<BTreeMap<(TaskId, Incarnation), Totals>>,
    planner: Planner,
    dispatcher: Dispatcher,
    tenure: Tenure,
}

impl World {
    /// `count` hosts of `cores` cores and 8 GiB, named h1, h2... and alternately in zones a and b.
    pub fn new(count: u32, cores: f64) -> Self {
        Self::at_version(tailbound_model::cluster_version::LATEST, count, cores)
    }

    /// The same, under the rules of this cluster version.
    pub fn at_version(version: u32, count: u32, cores: f64) -> Self {
        let (ledger, now) = (Ledger::default(), Mono(1_000_000_000));
        let mut world = Self {
            tenure: Tenure::begin(&ledger, now),
            planner: Planner::new(1),
            dispatcher: Dispatcher::new(2, now),
            fleet: Fleet::default(),
            programs: BTreeMap::new(),
            on_host: BTreeMap::new(),
            standbys: BTreeSet::new(),
            unopened: Vec::new(),
            silent: BTreeSet::new(),
            paused: BTreeSet::new(),
            delivery: BTreeMap::new(),
            absence: None,
            blocked: BTreeSet::new(),
            crashing: BTreeSet::new(),
            allowed: BTreeMap::new(),
            link_rate: None,
            router_cpu: Millicores(0),
            capped: BTreeMap::new(),
            cap_confidence: 0.9,
            cap_ground: Ground::TotalUse,
            virtio: false,
            port: 80,
            overruns: Overruns::default(),
            totals: RefCell::default(),
            clock_ahead: 0,
            report_lost: false,
            lingering: false,
            strays: 0,
            supervised: Default::default(),
            past_spikes: BTreeMap::new(),
            threads_per_core: None,
            ledger,
            now,
        };
        world.raise(version);
        for number in 1..=count {
            world.register(number, cores, 1);
        }
        world.run(1);
        world
    }

    pub fn raise(&mut self, version: u32) {
        self.commit(Change::Cluster(tailbound_ledger::ClusterChange::Raise(version)));
    }

    /// A new start of an agent, which finds no task alive.
    pub fn register(&mut self, number: u32, cores: f64, incarnation: u64) -> Outcome {
        self.adopt(number, cores, incarnation, &[])
    }

    /// A new start of an agent, which finds these tasks alive and ready.
    pub fn adopt(
        &mut self,
        number: u32,
        cores: f64,
        incarnation: u64,
        alive: &[TaskId],
    ) -> Outcome {
        let alive = alive.iter().map(|id| (*id, Alive { pid: None, ready: true }));
        self.commit(Change::Host(HostChange::Register(Hello {
            host: format!("h{number}").parse().unwrap(),
            incarnation: Incarnation(incarnation),
            address: "127.0.0.1".into(),
            capacity: Resources { cpu: Millicores::from_cores(cores), memory: Memory::mib(8192) },
            labels: [("zone".into(), ["b", "a"][number as usize % 2].into())].into(),
            threads_per_core: self.threads_per_core,
            missing_controls: Vec::new(),
            virtio: self.virtio,
            version: tailbound_model::cluster_version::LATEST,
            router_port: 0,
            may_be_copy: false,
            alive: Some(alive.collect()),
        })))
    }

    pub fn survey(&self) -> Survey<'_> {
        Survey { ledger: &self.ledger, fleet: &self.fleet, now: self.now }
    }

    pub fn draft(&self) -> Draft {
        let wall = UnixMillis((1_800_000_000 + self.clock_ahead) * 1000 + self.now.0 / 1_000_000);
        self.tenure.draft(self.ledger.clone(), self.now, wall)
    }

    pub fn propose(&mut self, draft: Draft) -> Vec<Outcome> {
        let outcomes = self.ledger.apply(self.ledger.version().index + 1, &draft.finish());
        self.ledger.audit().unwrap();
        outcomes
    }

    pub fn commit(&mut self, command: impl Into<Command>) -> Outcome {
        let mut draft = self.draft();
        draft.push(command);
        self.propose(draft).remove(0)
    }

    pub fn plan(&mut self, request: &Request) -> Command {
        let survey = Survey { ledger: &self.ledger, fleet: &self.fleet, now: self.now };
        self.planner.admit(survey, request, None, None)
    }

    /// One entry in which each request is planned on what those before it should leave.
    pub fn plan_together(&mut self, requests: &[Request]) -> Draft {
        let mut draft = self.draft();
        for request in requests {
            let survey = Survey { ledger: draft.ledger(), fleet: &self.fleet, now: self.now };
            let command = self.planner.admit(survey, request, None, None);
            draft.push(command);
        }
        draft
    }

    pub fn request(&mut self, request: Request) -> Outcome {
        let command = self.plan(&request);
        self.commit(command)
    }

    #[track_caller]
    pub fn accept(&mut self, job: &str) -> Receipt {
        match self.request(submit(job)) {
            Outcome::Accepted(receipt) => receipt,
            other => panic!("{other:?}"),
        }
    }

    #[track_caller]
    pub fn refuse(&mut self, job: &str) -> NoRoom {
        match self.request(submit(job)) {
            Outcome::Refused(Refusal::NoRoom(no_room)) => *no_room,
            other => panic!("{other:?}"),
        }
    }

    pub fn job(&self, name: &str) -> &Job {
        self.ledger.job_named(name).unwrap()
    }

    pub fn host(&self, name: &str) -> &Host {
        self.ledger.host_named(name).unwrap()
    }

    pub fn tasks(&self, job: &str) -> Vec<Task> {
        self.ledger.tasks_of(self.job(job)).map(|(task, _)| task.clone()).collect()
    }

    /// The names of the hosts of the job's ready tasks, sorted.
    pub fn ready(&self, job: &str) -> Vec<String> {
        let ready = self.ledger.tasks_of(self.job(job)).filter(|(task, host)| task.is_ready(host));
        let mut hosts: Vec<_> = ready.map(|(_, host)| host.name().to_string()).collect();
        hosts.sort();
        hosts
    }

    /// Commits the host's report, and gives the planner no turn.
    pub fn hear_from(&mut self, host: &str) {
        self.commit(Change::Host(HostChange::Report(self.report(self.host(host)))));
    }

    /// Takes a digest of the host, with no report.
    pub fn measure(&mut self, host: &str) {
        self.fleet.observe(Arc::new(self.digest(self.host(host))), self.now);
    }

    pub fn notice(&mut self, host: &str, notice: Notice) {
        let mut report = blank_report(self.host(host));
        report.notices.push((report.sequence, notice));
        self.commit(Change::Host(HostChange::Report(report)));
    }

    /// Lets a long time pass in which nothing happens.
    pub fn skip(&mut self, seconds: u64) {
        self.now = self.now + Duration::from_secs(seconds);
        self.run(2);
    }

    pub fn run(&mut self, seconds: u32) {
        self.run_checking(seconds, |_| {});
    }

    pub fn run_checking(&mut self, seconds: u32, mut check: impl FnMut(&World)) {
        for step in 0..seconds * 4 {
            self.take_step(step);
            check(self);
        }
    }

    /// Stops right after the first step at which `is_done`, which must come within `seconds`.
    pub fn run_until(&mut self, seconds: u32, is_done: impl Fn(&World) -> bool) {
        let came = (0..seconds * 4).any(|step| {
            self.take_step(step);
            is_done(self)
        });
        assert!(came, "it did not happen in {seconds} s");
    }

    fn take_step(&mut self, step: u32) {
        self.now = self.now + STEP;
        if step % 4 == 3 {
            let digests: Vec<_> = self.heard().map(|host| self.digest(host)).collect();
            digests.into_iter().for_each(|it| self.fleet.observe(Arc::new(it), self.now));
            self.note_overruns();
        }
        self.run_batch_lane();
        let mut draft = self.draft();
        self.planner.reconcile(&mut draft, &self.fleet, self.now);
        self.propose(draft);
    }

    /// The silent hosts are heard again, and the reconciler runs before the batch lane does.
    pub fn return_between_patrols(&mut self) {
        self.silent.clear();
        self.now = self.now + Duration::from_secs(1);
        let digests: Vec<_> = self.heard().map(|host| self.digest(host)).collect();
        digests.into_iter().for_each(|it| self.fleet.observe(Arc::new(it), self.now));
        let mut draft = self.draft();
        self.planner.reconcile(&mut draft, &self.fleet, self.now);
        self.propose(draft);
    }

    /// A new leader's planner knows only the log.
    pub fn replace_planner(&mut self) {
        self.planner = Planner::new(1);
    }

    /// Another server leads for `seconds`, in which this one only measures. Then it takes over.
    pub fn follow_and_take_over(&mut self, seconds: u32) {
        for _ in 0..seconds {
            self.now = self.now + Duration::from_secs(1);
            let digests: Vec<_> = self.heard().map(|host| self.digest(host)).collect();
            digests.into_iter().for_each(|it| self.fleet.observe(Arc::new(it), self.now));
        }
        self.dispatcher = Dispatcher::new(2, self.now);
    }

    /// Commits the reports of all hosts that are heard, and whatever the dispatcher then decides.
    pub fn run_batch_lane(&mut self) {
        let is_minority = 2 * self.silent.len() < (self.ledger.host_slots() as usize).max(3);
        let absence =
            self.absence.unwrap_or(if is_minority { Absence::Own } else { Absence::Unclear });
        let absences = self.silent.iter().map(|name| (name.parse().unwrap(), absence));
        Arc::make_mut(&mut self.fleet.silences).absences = absences.collect();
        let mut draft = self.draft();
        for host in self.heard() {
            draft.push(Change::Host(HostChange::Report(self.report(host))));
        }
        self.dispatcher.dispatch(&mut draft, &self.fleet, self.now);
        self.propose(draft);
    }

    pub fn heard(&self) -> impl Iterator<Item = &Host> {
        self.ledger.hosts_after("").filter(|host| !self.silent.contains(host.name().as_str()))
    }

    fn program(&self, task: &TaskAssignment) -> Program {
        let names = [task.job_name.as_str(), &task.template.command[0]];
        let program = names.into_iter().find_map(|name| self.programs.get(name));
        program.copied().unwrap_or(IDLE)
    }

    fn report(&self, host: &Host) -> Report {
        let placed = self.ledger.assignment(host).tasks.into_iter();
        let statuses =
            placed.filter(|(_, task)| task.desired != Desired::Standby).map(|(id, task)| {
                let mut program = self.program(&task);
                program.starts &= !self.crashing.contains(host.name().as_str());
                let held = host.tasks.get(&id).unwrap_or_else(|| &host.standby[&id]);
                let age = self.ledger.stamp().steady.since(held.assigned).as_secs();
                if program.lasts.is_some_and(|(least, more)| age >= least + id.0 * 7 % (more + 1)) {
                    program.exit = Some(true);
                }
                let phase = match (task.desired, program.exit) {
                    (Desired::Stop | Desired::Recalled, _) => Phase::Ended(Ending::Stopped),
                    _ if !program.starts => Phase::Backoff { reason: "exit code 1".into() },
                    (_, Some(true)) => Phase::Ended(Ending::Succeeded),
                    (_, Some(false)) => Phase::Ended(Ending::Failed("exit code 1".into())),
                    _ => Phase::Running {
                        pid: None,
                        port: self.port,
                        ports: BTreeMap::new(),
                        ready: true,
                        trouble: None,
                    },
                };
                TaskStatus { task: id, phase, restarts: if program.starts { 0 } else { 3 } }
            });
        let tasks = self.ledger.assignment(host).tasks;
        let heard = |status: &TaskStatus| {
            let task = &tasks[&status.task];
            if task.desired == Desired::Stop { !self.lingering } else { self.program(task).heard }
        };
        let results = tasks.iter().filter(|(_, task)| task.load_test.is_some());
        let results = results.filter_map(|(id, task)| test_result(*id, self.program(task)));
        let notices = results.map(|notice| (host.report_sequence + 1, notice)).collect();
        let under = self.ledger.assignment(host).version;
        let strays = Some(Strays { under, count: self.strays });
        Report { tasks: statuses.filter(heard).collect(), notices, strays, ..blank_report(host) }
    }

    fn add_batch_use(&self, digest: &mut Digest, task: &TaskAssignment) {
        let (job, cpu) = (task.job, Millicores::from_cores(self.program(task).cores));
        let names = (digest.host.to_string(), task.job_name.to_string());
        let cap = self.capped.get(&names.0).copied();
        let allowed = self.allowed.get(&names).copied().or(cap).unwrap_or(1.0);
        let cpu = cap.map_or(cpu, |cores| Millicores::from_cores(cores.into()));
        let restraint = cap.map(|allowed| Restraint {
            ground: self.cap_ground,
            victim: job,
            resource: Resource::Cpu,
            allowed,
            harmful_rate: allowed,
            confidence: self.cap_confidence,
        });
        digest.throttle = if allowed < 1.0 { Throttle::Selective } else { digest.throttle };
        digest.best_effort_cpu += cpu;
        digest.batch.push(BatchUse {
            restraint,
            allowed,
            disk_bytes: self.program(task).disk,
            ..BatchUse::computing(job, cpu)
        });
    }

    /// Enters a second in which every request took as long as its replica's tail.
    fn note_overruns(&mut self) {
        let mut merged = BTreeMap::new();
        let survey = Survey { ledger: &self.ledger, fleet: &self.fleet, now: self.now };
        let digests = self.heard().filter_map(|host| survey.digest(host));
        for replica in digests.flat_map(|digest| &digest.residents) {
            let job = self.ledger.job(replica.job);
            if let Some(promise) = job.and_then(|job| job.spec().template.promise.as_ref())
                && let Tail::Measured { recent, .. } = replica.tail
            {
                let targets = &promise.targets;
                let all = merged.entry(replica.job).or_insert_with(|| Recorder::new(targets));
                all.record_many(targets[0].latency.mul_f32(recent), false, replica.requests.into());
            }
        }
        let requests =
            |job| merged.get(&job).map(|it| Series::of_spans(it.summary())).unwrap_or_default();
        self.overruns.enter(&survey, requests);
        self.fleet.in_breach = self.overruns.in_breach().into();
    }

    fn slowed(&self, task: &TaskAssignment, host: &Host) -> f32 {
        let each = self.program(task).slowed;
        if each == 0.0 {
            return 0.0;
        }
        let tasks = self.ledger.assignment(host).tasks.into_iter();
        let batch = tasks.filter(|(_, it)| it.template.class == Class::BestEffort);
        batch.map(|(_, it)| self.program(&it)).map(|it| each * it.cores as f32).sum()
    }

    /// What a digest says of the host itself.
    fn bare_digest(&self, host: &Host, version: tailbound_model::Version) -> Digest {
        let mut digest = Digest::idle(host.name().clone(), host.hello.incarnation, version);
        (digest.link_rate, digest.router_cpu) = (self.link_rate, self.router_cpu);
        digest.delivery = self.delivery.get(host.name().as_str()).copied();
        let is_paused = self.paused.contains(host.name().as_str());
        digest.number = if is_paused { 0 } else { self.now.since(Mono(0)).as_secs() as u32 };
        digest.blocked = self.blocked.contains(host.name().as_str());
        digest.awaited_report = if self.report_lost { u64::MAX } else { 0 };
        digest.past_spikes =
            self.past_spikes.get(host.name().as_str()).cloned().unwrap_or_default();
        (digest.supervised, digest.unopened) = (self.supervised.clone(), self.unopened.clone());
        digest
    }

    fn count(
        &self,
        (id, host): (TaskId, &Host),
        task: &TaskAssignment,
        counts: [u32; 3],
    ) -> Option<Totals> {
        let quantile =
            task.template.promise.as_ref()?.targets.iter().map(|it| it.quantile).max()?;
        let [requests, failed, missed] = counts.map(u64::from);
        let mut all = self.totals.borrow_mut();
        let totals = all.entry((id, host.hello.incarnation)).or_default();
        *totals = totals.then(Totals::of_second(requests, failed, missed, quantile));
        Some(*totals)
    }

    fn digest(&self, host: &Host) -> Digest {
        let assignment = self.ledger.assignment(host);
        let mut digest = self.bare_digest(host, assignment.version);
        for (id, task) in assignment.tasks.into_iter().filter(|it| host.tasks.contains_key(&it.0)) {
            let Program {
                budget,
                workers,
                cores,
                requests,
                in_spans,
                failed,
                late,
                reply_bytes,
                tail,
                worst,
                syncs,
                ..
            } = self.on_host.get(host.name().as_str()).copied().unwrap_or(self.program(&task));
            let slowed = self.slowed(&task, host);
            let (tail, cores) = (tail + slowed, cores * f64::from(1.0 + slowed));
            let (job, cpu) = (task.job, Millicores::from_cores(cores));
            let listens = self.program(&task).listens && !self.standbys.contains(&id);
            if listens { &mut digest.listening } else { &mut digest.closed }.push(id);
            if task.template.class == Class::BestEffort {
                self.add_batch_use(&mut digest, &task);
                continue;
            }
            digest.committed_cpu += cpu;
            digest.reserved.extend((task.template.class == Class::Reserved).then_some((id, cpu)));
            let budget = if tail > 1.0 || failed > 0 && budget == ErrorBudget::UNSPENT {
                BREACHED
            } else {
                budget
            };
            let mean_span_us = (1e6 * cores * in_spans / f64::from(requests.max(1))) as u32;
            let has_succeeded = self.program(&task).readable && requests > failed;
            digest.unverified.extend((!has_succeeded).then_some(id));
            digest.workers.extend(workers.map(|count| (id, count)));
            let tail = match requests {
                0 if cores > 0.5 => Tail::Unmeasured,
                0 => Tail::Idle,
                _ => Tail::Measured { recent: tail, worst },
            };
            let resident = Resident {
                task: id,
                job,
                warming: false,
                cpu,
                requests,
                work: Some(Work {
                    requests,
                    failed,
                    missed: failed + late,
                    p50_us: mean_span_us,
                    p90_us: mean_span_us,
                    cpu,
                    mean_span_us,
                    sent_bytes: reply_bytes * u64::from(requests),
                }),
                budget,
                tail,
                doubt: self.program(&task).doubt,
                waits_for_disk: syncs,
                totals: self.count((id, host), &task, [requests, failed, failed + late]),
            };
            digest.residents.extend((task.template.class == Class::Guaranteed).then_some(resident));
        }
        digest.batch.iter_mut().filter(|_| assignment.freeze_batch).for_each(|it| it.allowed = 0.0);
        let supply = host.budget.cpu - digest.committed_cpu;
        if digest.best_effort_cpu > supply {
            let share = supply.cores() / digest.best_effort_cpu.cores();
            for job in &mut digest.batch {
                let cpu = Millicores::from_cores(job.cpu.cores() * share);
                (job.cpu, job.waiting_cpu) = (cpu, job.cpu - cpu);
            }
            digest.best_effort_cpu = supply;
        }
        digest
    }
}

fn test_result(task: TaskId, program: Program) -> Option<Notice> {
    let (cost, most) = program.tested?;
    let point = |(share, tail): (f32, f32)| Point {
        rate: most * share,
        cores: most * share * cost,
        mean: cost,
        p50: cost,
        p90: 2.0 * cost,
        tail,
        held: tail <= 1.0,
        seconds: 3.0,
        cold: 1.0,
        origin: Origin::LoadTest,
        at: 0,
        total: 0.0,
        pressure: 0.0,
    };
    let points = [(0.2, 0.1), (0.9, 0.7), (1.06, 2.0)].map(point);
    let points = points.into_iter().filter(|point| point.held || !program.cramped).collect();
    let result = TestResult {
        task,
        profile: Profile { points, workers: program.workers, ..Profile::default() },
        end: if program.cramped { TestEnd::Room } else { TestEnd::Target },
    };
    let kind = NoticeKind::LoadTested(Box::new(result));
    Some(Notice { kind, job: None, evidence: String::new() })
}

pub fn blank_report(host: &Host) -> Report {
    Report {
        host: host.name().clone(),
        incarnation: host.hello.incarnation,
        sequence: host.report_sequence + 1,
        tasks: Vec::new(),
        notices: Vec::new(),
        strays: None,
        cpu_times: Vec::new(),
        seals: Vec::new(),
    }
}

/// A request from "name program; key = value; ...". A field `promise` alone is a usual promise.
pub fn submit(job: &str) -> Request {
    let mut fields = job.split(';').map(str::trim);
    let (name, program) = fields.next().unwrap().split_once(' ').unwrap();
    let fields = fields.map(|field| match field {
        "promise" => "promise = 'p99 under 25 ms at 100 rps'",
        other => other,
    });
    let text = format!(
        "name = '{name}'\ncommand = ['{program}']\n{}",
        fields.collect::<Vec<_>>().join("\n")
    );
    Request::Submit { spec: Arc::new(tailbound_jobfile::from_toml(&text).unwrap()) }
}
