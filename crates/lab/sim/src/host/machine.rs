//! What outlives an agent: processes, their limits, the keeper and the agent's folder.
//!
//! A task's command names its behaviour. `serve` answers requests, and `fragile` does too, but
//! slowly beside a `hog` that is let run. `work N` and `hog N` finish after N ticks of CPU time.
//! `queue` has workers that wait, and serves the requests that it is sent. `queue slow` serves them late.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use rand::RngExt;
use tailbound_controller::{Limits, TICK};
use tailbound_lifecycle::{Exit, Memo};
use tailbound_model::{Class, JobId, Memory, Millicores, Resources, TaskId};
use tailbound_wire::{Delivery, TaskAssignment};

use crate::{
    network::{Clock, Io, Time, millis},
    oracle::ThrottleWatch,
};

/// The keeper holds best-effort work to `KEEPER_SHARE` after this much silence from the agent.
const KEEPER_PATIENCE: Duration = millis(2000);
const KEEPER_SHARE: f64 = 0.4;
const REQUESTS_PER_TICK: usize = 5;
/// An SDK queues this many ticks' spans for an agent that is not taking them.
const QUEUED_TICKS: usize = 100;
const SERVICE_CORES: f64 = 0.6;
const WAITING_CORES: f64 = 0.01;
/// The cores of `hog` that `fragile` cannot bear.
const HARMFUL_CORES: f64 = 0.6;

pub struct Process {
    pub assignment: TaskAssignment,
    pub attempt: u32,
    pub started: Time,
    pub exit: Option<Exit>,
    /// When a process that was asked to stop will have done so.
    pub stops_at: Option<Time>,
    /// Core-ticks used since the agent last looked.
    pub used: f64,
    /// The end, on the wall clock, and the duration of each request not yet exported.
    pub spans: Vec<(Duration, Duration)>,
    /// Present if its program is `queue`.
    pub queue: Option<crate::traffic::Queue>,
    work_left: f64,
}

impl Process {
    pub fn class(&self) -> Class {
        self.assignment.template.class
    }

    fn is_hog(&self) -> bool {
        self.program() == "hog"
    }

    fn program(&self) -> &str {
        &self.assignment.template.command[0]
    }
}

pub struct Machine {
    pub index: usize,
    pub clock: Clock,
    pub capacity: Resources,
    pub processes: BTreeMap<TaskId, Process>,
    pub memos: BTreeMap<TaskId, Memo>,
    /// Present in the scenario with volumes.
    pub disk: Option<super::volumes::Disk>,
    pub limits: BTreeMap<JobId, Limits>,
    pub agent_seen: Time,
    /// Until when a slow dependency delays every service here.
    pub slow_until: Time,
    /// What its kernel says of its services' packets.
    pub delivery: Option<Delivery>,
    launched: BTreeSet<TaskId>,
    watch: ThrottleWatch,
}

impl Machine {
    pub fn new(io: &mut Io, index: usize) -> Self {
        Self {
            index,
            clock: Clock::new(io),
            capacity: Resources {
                cpu: Millicores(1000 * io.random.random_range(4..=12)),
                memory: Memory::mib(8192),
            },
            processes: BTreeMap::new(),
            memos: BTreeMap::new(),
            disk: None,
            limits: BTreeMap::new(),
            agent_seen: io.now,
            slow_until: Time::ZERO,
            delivery: None,
            launched: BTreeSet::new(),
            watch: ThrottleWatch::default(),
        }
    }

    /// Loses every process, and the agent's folder too if `wiped`.
    pub fn reboot(&mut self, io: &mut Io, wiped: bool) {
        let memos = if wiped { BTreeMap::new() } else { std::mem::take(&mut self.memos) };
        *self = Self {
            memos,
            disk: self.disk.take(),
            capacity: self.capacity,
            ..Self::new(io, self.index)
        };
    }

    pub fn launch(&mut self, io: &mut Io, id: TaskId, attempt: u32, assignment: TaskAssignment) {
        // No program here crashes, so only a reboot or a restore is a reason to start one again.
        let first = self.launched.insert(id) || io.oracle.was_restored();
        io.oracle.require(first, || format!("task {id} was restarted needlessly"));
        if let ["brief", _, most] =
            Vec::from_iter(assignment.template.command.iter().map(String::as_str))[..]
        {
            let own = self
                .living()
                .filter(|(_, it)| it.assignment.job == assignment.job && it.stops_at.is_none());
            let has_room = own.count() < most.parse().expect("it is a number");
            io.oracle.require(has_room, || format!("task {id} passes its job's `max_running`"));
        }
        let length = assignment.template.command.get(1).and_then(|ticks| ticks.parse().ok());
        let process = Process {
            queue: (assignment.template.command[0] == "queue").then(Default::default),
            assignment,
            attempt,
            started: io.now,
            exit: None,
            stops_at: None,
            used: 0.0,
            spans: Vec::new(),
            work_left: length.unwrap_or(f64::INFINITY),
        };
        self.processes.insert(id, process);
    }

    /// Has a process end within `grace`.
    pub fn signal(&mut self, io: &mut Io, id: TaskId, grace: Duration) {
        let Some(process) = self.processes.get_mut(&id).filter(|process| process.exit.is_none())
        else {
            return;
        };
        if process.class().is_committed() {
            io.oracle.check_stop(self.index, id);
        }
        process.stops_at = Some(process.stops_at.unwrap_or(Time::MAX).min(io.now + grace));
    }

    pub fn living(&self) -> impl Iterator<Item = (&TaskId, &Process)> {
        self.processes.iter().filter(|(_, process)| process.exit.is_none())
    }

    /// Whether `task` runs here, and is of the kind that can do harm.
    pub fn runs_hog(&self, task: &TaskId) -> bool {
        self.living().any(|(id, process)| id == task && process.is_hog())
    }

    /// Whether `task` runs here, and would hurt a guaranteed neighbour if it were let run.
    pub fn does_harm(&self, task: &TaskId) -> bool {
        let is_victim = |process: &Process| {
            process.class() == Class::Guaranteed && process.program() == "fragile"
        };
        self.runs_hog(task) && self.living().any(|(_, process)| is_victim(process))
    }

    /// The cores that each task of a best-effort job gets, of the one that it wants.
    fn share(&self, now: Time, job: JobId) -> f64 {
        let limits = self.limits.get(&job).copied().unwrap_or_default();
        let tasks = self.living().filter(|(_, process)| process.assignment.job == job).count();
        let quota = limits.cpu_quota.map_or(1.0, |quota| quota.cores() / tasks as f64);
        let keeper = if now > self.agent_seen + KEEPER_PATIENCE { KEEPER_SHARE } else { 1.0 };
        let running = limits.run_for.map_or(1.0, |slice| slice.div_duration_f64(TICK));
        if limits.frozen { 0.0 } else { quota.min(running) * keeper }
    }

    /// Runs every process for one tick.
    pub fn work(&mut self, io: &mut Io) {
        let best_effort = self.living().filter(|(_, process)| !process.class().is_committed());
        let shares: BTreeMap<_, _> = best_effort
            .map(|(&id, process)| (id, self.share(io.now, process.assignment.job)))
            .collect();
        let hogs = shares.iter().filter(|(id, _)| self.processes[id].is_hog());
        let crowded = hogs.map(|(_, share)| share).sum::<f64>() > HARMFUL_CORES;
        let ended = Duration::from_millis(self.clock.wall(io.now).0) - TICK / 2;
        let mut breaching = Vec::new();
        for (id, process) in self.processes.iter_mut().filter(|(_, process)| process.exit.is_none())
        {
            let cores = shares.get(id).copied().unwrap_or(if process.queue.is_some() {
                WAITING_CORES
            } else {
                SERVICE_CORES
            });
            process.used += cores;
            process.work_left -= cores;
            if process.class() == Class::Guaranteed
                && process.spans.len() < QUEUED_TICKS * REQUESTS_PER_TICK
            {
                let slow = io.now < self.slow_until || (crowded && process.program() == "fragile");
                breaching.extend(slow.then_some(*id));
                let slow = slow
                    || process.assignment.template.command.last().is_some_and(|it| it == "slow");
                let (requests, took) = match process.queue.as_mut().map(|queue| queue.serve()) {
                    Some((served, wait)) => (served, wait + millis(if slow { 400 } else { 40 })),
                    None => (REQUESTS_PER_TICK, millis(if slow { 80 } else { 5 })),
                };
                process.spans.extend(std::iter::repeat_n((ended, took), requests));
                *io.oracle.requests.entry(process.assignment.job).or_default() += requests as u64;
            }
            if process.stops_at.is_some_and(|at| at <= io.now) {
                process.exit = Some(Exit::Signal(15));
            } else if process.work_left <= 0.0 {
                process.exit = Some(Exit::Code(0));
            }
        }
        let use_and_demand = (shares.values().sum(), shares.len() as f64);
        self.watch.observe(
            io,
            self.index,
            &breaching,
            use_and_demand,
            io.now <= self.agent_seen + TICK,
        );

        let committed = self.living().filter(|(_, process)| process.class().is_committed());
        let size =
            |task: &TaskAssignment| Resources { cpu: task.cpu, memory: task.template.memory };
        let held: Resources = committed.map(|(_, process)| size(&process.assignment)).sum();
        io.oracle.require(held.fits(self.capacity), || {
            format!("promise 2: host {} runs committed tasks of {held}", self.index)
        });
    }
}
