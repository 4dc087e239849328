//! Decides what to do about each task on a host. It takes the time as an argument and returns
//! [`Action`]s for the agent's supervisor to carry out.
//!
//! Feed it with the `handle_*` methods, then call [`Lifecycle::advance`].

mod address;
mod copies;
mod exiting;
mod files;
mod health;
mod limits;
mod load_limit;
mod load_queue;
mod load_search;
mod removals;
mod room;
mod seals;
mod standby;
mod task;
#[cfg(test)]
mod tests;
mod weight;

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt,
    time::Duration,
};

use serde::{Deserialize, Serialize};
use tailbound_model::{Check, Class, JobId, Memory, Mono, TaskId, Version};
use tailbound_wire::{
    Alive, Assignment, Desired, Ending, Strays, Supervised, TaskAssignment, TaskStatus, VolumeId,
};

pub use crate::copies::{CopyCheck, check_copy};
use files::Files;
pub use health::{Answer, Purpose, Reply, port_check};
pub use limits::{Lack, Reached};
pub use load_queue::QueueWatch;
pub use load_search::{LoadSearch, Step, StepOutcome};
pub use removals::{RemovalStep, Removals};
pub use seals::{Doubt, Known, Sight, Sights, find_doubt};
use task::Task;
pub use weight::{Company, Overrun, job_weights};

/// Launches in flight, for committed and for best-effort work each. A launch takes a few
/// milliseconds, so this paces a burst at the speed of the host, and frozen best-effort launches
/// cannot hold up committed ones.
const MAX_LAUNCHES: usize = 4;
/// An exit is dated by its news only if all earlier ones were known this recently. The keeper vouches
/// for that once a second.
const PROMPT_NEWS: Duration = Duration::from_millis(1250);
/// The most jobs that a digest names as too large for the disk.
const MAX_TOO_LARGE: usize = 256;
const NO_FILES: &str = "the host's agent has too few open files left; raise its limit";
/// How long a host that has stopped everything waits for the servers to take its tasks away. They give
/// up on a replica after 5 s, and its successor may then need to hear of its end.
const HANDOVER: Duration = Duration::from_secs(8);

/// What must be remembered of a task for the next agent to carry on with it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Memo {
    /// The servers' latest word on it.
    pub assignment: TaskAssignment,
    /// How often it has been launched.
    pub attempt: u32,
    /// Whether it may get traffic.
    pub ready: bool,
    /// How it ends, once that is decided. Set before any signal is sent, so that a task which
    /// exits with 0 when told to stop is never taken for a success.
    pub verdict: Option<Ending>,
    /// The latest SIGTERM to its present launch. Set after the signal: an agent that dies in between
    /// leaves the next to repeat it, which is better than never sending it.
    pub asked: Option<Asked>,
    /// Whether its present launch has passed its `live` check, which ends the grace of a start-up.
    #[serde(default)]
    pub was_live: bool,
}

impl Memo {
    /// Whether the next agent needs it, if it has `stored`. That one learns again by itself that a batch
    /// task is ready, has been given its room, or has exited with 0.
    pub fn adds_to(&self, stored: &Self) -> bool {
        let essence = |memo: &Self| Self {
            assignment: TaskAssignment {
                desired: Desired::Run,
                share: stored.assignment.share,
                ..memo.assignment.clone()
            },
            ready: false,
            verdict: memo.verdict.clone().filter(|verdict| *verdict != Ending::Succeeded),
            ..*memo
        };
        let template = &self.assignment.template;
        let has_checks = template.ready.is_some() || template.live.is_some();
        !self.assignment.batch || has_checks || essence(self) != essence(stored)
    }
}

/// A request to stop. The job's `stop_timeout` runs from it.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Asked {
    /// When it was sent.
    pub at: Mono,
    /// Whether it went to the processes that the main one left behind, and not to that one.
    pub rest: bool,
    /// When the main process was asked, if that was by an earlier request.
    pub first: Option<Mono>,
}

/// A task's main process.
#[derive(Clone, Debug, PartialEq)]
pub struct Process {
    /// Its process id.
    pub pid: u32,
    /// When it was launched.
    pub started: Mono,
    /// Where it should listen.
    pub ports: Ports,
}

/// The ports that a task was given.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Ports {
    /// The value of `PORT`.
    pub main: u16,
    /// The others, by the names that the job gave them.
    pub named: BTreeMap<String, u16>,
}

/// How a launch came to an end.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Exit {
    /// It exited with this code.
    Code(i32),
    /// This signal killed it.
    Signal(i32),
    /// The command never ran, for this reason.
    NotStarted(String),
    /// The process is gone and nobody saw it go: the host rebooted, or its keeper was killed.
    Unseen,
    /// It could not start, or failed, for want of something that the host should have had.
    Hindered(String),
}

impl fmt::Display for Exit {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Code(code) => write!(f, "exited with code {code}"),
            Self::Signal(signal) => write!(f, "killed by signal {signal}"),
            Self::NotStarted(reason) | Self::Hindered(reason) => f.write_str(reason),
            Self::Unseen => {
                f.write_str("ended unseen: the host rebooted, or its keeper was killed")
            }
        }
    }
}

/// Something for the supervisor to do, in the order given.
#[derive(Clone, Debug, PartialEq)]
#[expect(missing_docs, reason = "each variant describes its fields")]
pub enum Action {
    /// Store the memo.
    Remember(Box<Memo>),
    /// Start its `attempt`th process; answer with `handle_running` or `handle_exit`. If it
    /// [lacks room](Lifecycle::lacks_room), hold the process before its command, and answer with `handle_held`.
    Launch { attempt: u32 },
    /// Let that held process run its command; answer as for a launch.
    Release { attempt: u32 },
    /// Run `check` once against that `attempt`, for this `purpose`; answer with `handle_answer`.
    Probe { attempt: u32, purpose: Purpose, check: Check },
    /// Ask its `main` process to stop, or with that gone, every process that it has left behind; answer
    /// with `handle_terminated`.
    Terminate { main: Option<u32> },
    /// Send SIGKILL to all its processes. Repeated until they are gone. `main` is set while the
    /// main process lives, which may not have reached the task's group yet.
    Kill { attempt: u32, main: bool },
    /// If no process is left, remove its group and call `handle_emptied`. Repeated until then.
    Reap,
    /// Tell the servers.
    Report(TaskStatus),
    /// Delete all but its logs.
    Forget,
}

/// What can be seen of the host.
pub trait Conditions {
    /// Why the host's own measurements forbid new guaranteed work, if they do. Only the breaches of
    /// jobs that it `minds` count.
    fn objection(&self, minds: &dyn Fn(JobId) -> bool) -> Option<String>;
    /// The ports that the task has been given, which it keeps until it is forgotten.
    fn ports(&self, task: TaskId) -> Vec<u16>;
    /// How many ports are left to give, up to `most`.
    fn free_ports(&self, most: usize) -> usize;
    /// What ended tasks have left in file systems that are kept in memory.
    fn left_in_memory(&self) -> Memory {
        Memory(0)
    }
    /// Whether the task has sent spans.
    fn has_spans(&self, task: TaskId) -> bool;
    /// Whether best-effort work is being held back.
    fn is_throttling(&self) -> bool;
    /// Whether the task's main process has ended by now, told or not.
    fn has_exited(&self, task: TaskId) -> bool;
    /// Whether its container goes on after its command has exited. Process 1 then signals what is left.
    fn has_outlived_command(&self, _task: TaskId) -> bool {
        false
    }
}

/// All the tasks of one host.
pub struct Lifecycle {
    memory: Memory,
    drain_delay: Duration,
    /// Absent until the first one arrives. Until then nothing is launched, stopped or reported.
    assignment: Option<Assignment>,
    tasks: BTreeMap<TaskId, Task>,
    /// What the first assignment stops. An earlier agent may have run it, and its record be lost.
    stopped_before: Vec<TaskId>,
    /// Why the host can take no new task, if it cannot.
    obstacle: Option<String>,
    /// How many files the agent and the keeper may each have open, once that is known.
    file_limit: Option<u64>,
    /// The jobs' revisions that have had a task sent back for room since the disk last had its reserve.
    too_large: BTreeSet<(JobId, u32)>,
    shutting_down: bool,
    /// In a shutdown: since when no process has been left, and the latest time at which that was so.
    emptied: Option<(Mono, Mono)>,
    /// Whether every task is yet to be reported again.
    owes_roll_call: bool,
    /// How many strays the servers have been told of since the last roll call.
    strays_told: Option<u32>,
    /// Every exit before this has been told.
    watched: Mono,
}

impl Lifecycle {
    /// For a host that offers `memory`, whose routers notice a withdrawal within `drain_delay`.
    pub fn new(memory: Memory, drain_delay: Duration) -> Self {
        Self {
            memory,
            drain_delay,
            assignment: None,
            tasks: BTreeMap::new(),
            stopped_before: Vec::new(),
            obstacle: None,
            file_limit: None,
            too_large: BTreeSet::new(),
            shutting_down: false,
            emptied: None,
            owes_roll_call: false,
            strays_told: None,
            watched: Mono(0),
        }
    }

    /// Takes over a task from an earlier agent, as a launch whose outcome is still to be told.
    pub fn adopt(&mut self, id: TaskId, memo: Memo) {
        self.tasks.insert(id, Task::adopted(id, memo));
    }

    /// The version of the assignment that the host holds, unless committed work in it is still to be
    /// launched, in which case measurements of the host do not reflect it yet.
    pub fn settled(&self) -> Option<Version> {
        let pending = |task: &Task| task.class().is_committed() && task.is_unlaunched();
        Some(self.assignment.as_ref()?.version).filter(|_| !self.tasks.values().any(pending))
    }

    /// Whether the servers want all best-effort work frozen.
    pub fn freezes_batch(&self) -> bool {
        self.assignment.as_ref().is_some_and(|it| it.freeze_batch)
    }

    /// The tasks whose latest launch has not been seen to end, each with its attempt.
    pub fn launched(&self) -> impl Iterator<Item = (TaskId, u32)> {
        let launched = self.tasks.iter().filter(|(_, task)| task.awaits_exit());
        launched.map(|(id, task)| (*id, task.memo.attempt))
    }

    /// Takes the host's whole desired state, unless it already holds a newer one.
    pub fn handle_assignment(&mut self, assignment: Assignment) {
        if self.assignment.as_ref().is_some_and(|held| held.version > assignment.version) {
            return;
        }
        // Servers that were restored from a backup have lost what they confirmed after it.
        let call = |it: &Assignment| (it.version.epoch, it.roll_call);
        if self.assignment.as_ref().is_some_and(|held| call(held) != call(&assignment)) {
            (self.owes_roll_call, self.strays_told) = (true, None);
        }
        if self.assignment.is_none() {
            let stopped = assignment.tasks.iter().filter(|(_, it)| it.desired == Desired::Stop);
            self.stopped_before = stopped.map(|(id, _)| *id).collect();
        }
        self.tasks.iter_mut().for_each(|(id, task)| task.assign(assignment.tasks.get(id)));
        self.assignment = Some(assignment);
    }

    /// The launch succeeded.
    pub fn handle_running(&mut self, now: Mono, id: TaskId, attempt: u32, process: Process) {
        let drain_delay = self.drain_delay;
        if let Some(task) = self.launch(id, attempt) {
            task.handle_running(now, process, drain_delay);
        }
    }

    /// Whether the task is a standby whose turn has not come.
    pub fn lacks_room(&self, id: TaskId) -> bool {
        self.tasks.get(&id).is_some_and(|task| task.lacks_room)
    }

    /// The launch's process waits for [`Action::Release`].
    pub fn handle_held(&mut self, now: Mono, id: TaskId, attempt: u32) {
        if let Some(task) = self.launch(id, attempt) {
            task.handle_held(now);
        }
    }

    /// The launch failed, or its main process ended.
    pub fn handle_exit(&mut self, now: Mono, id: TaskId, attempt: u32, exit: Exit) {
        let ended = if now.since(self.watched) <= PROMPT_NEWS { now } else { self.watched };
        if let Some(task) = self.launch(id, attempt) {
            task.note_life(ended);
            task.handle_exit(now, exit);
        }
    }

    /// Every exit before `through` has been told.
    pub fn handle_watched(&mut self, through: Mono) {
        self.watched = through;
    }

    /// SIGTERM was sent, which may be long after it was due. Call [`advance`](Self::advance) next.
    pub fn handle_terminated(&mut self, now: Mono, id: TaskId) {
        if let Some(asked) = self.tasks.get_mut(&id).and_then(|task| task.memo.asked.as_mut()) {
            asked.at = now;
        }
    }

    /// The task was seen alive after its `timeout`. Give it before its exit.
    pub fn handle_overrun(&mut self, now: Mono, id: TaskId) {
        if let Some(task) = self.tasks.get_mut(&id) {
            task.handle_overrun(now);
        }
    }

    /// The machine is going down. Every task is stopped, and none is launched any more.
    pub fn handle_shutdown(&mut self) {
        self.shutting_down = true;
    }

    /// Committed work may be waiting for the shutdown, so best-effort tasks have only the time that they
    /// then get. Call it before each [`advance`](Self::advance).
    pub fn press_best_effort(&mut self, now: Mono) {
        let tasks = self.tasks.values_mut().filter(|task| !task.class().is_committed());
        tasks.for_each(|task| task.give_way(now, room::SAVING_TIME));
    }

    /// Whether the machine is going down, no process is left, and the servers have taken back every
    /// task that can run elsewhere, or have had the time to.
    pub fn has_shut_down(&self) -> bool {
        let may_move = |task: &Task| task.listed && task.memo.assignment.volume.is_none();
        self.emptied.is_some_and(|(since, now)| {
            now.since(since) >= HANDOVER || !self.tasks.values().any(may_move)
        })
    }

    /// A probe finished.
    pub fn handle_answer(&mut self, now: Mono, id: TaskId, attempt: u32, answer: Answer) {
        if let Some(task) = self.launch(id, attempt) {
            task.handle_answer(now, answer);
        }
    }

    /// The tasks that count as ready though they may be failing their checks, each with since when.
    pub fn unconfirmed(&self) -> Vec<(TaskId, Mono)> {
        self.tasks.iter().filter_map(|(id, task)| Some((*id, task.unconfirmed_since()?))).collect()
    }

    /// No process of the task is left. `out_of_memory` tells if the kernel killed any for memory.
    pub fn handle_emptied(&mut self, now: Mono, id: TaskId, out_of_memory: bool) {
        if let Some(task) = self.tasks.get_mut(&id) {
            task.handle_emptied(now, out_of_memory);
        }
    }

    /// Whether the task is known to have had no launch on this host.
    pub fn has_never_run(&self, id: TaskId) -> bool {
        self.tasks.get(&id).is_some_and(|task| task.memo.attempt == 0)
            && !self.stopped_before.contains(&id)
    }

    /// Whether a batch task has succeeded, once its end is decided.
    pub fn batch_result(&self, id: TaskId) -> Option<bool> {
        let memo = &self.tasks.get(&id).filter(|task| task.memo.assignment.batch)?.memo;
        Some(*memo.verdict.as_ref()? == Ending::Succeeded)
    }

    /// The kernel's counts for the task's present launch. Give them before its exit too, so that a
    /// failure is remembered before the group that proves it is removed.
    pub fn handle_limits(&mut self, now: Mono, id: TaskId, reached: Reached) {
        if let Some(task) = self.tasks.get_mut(&id) {
            task.handle_limits(now, reached);
        }
    }

    /// The host can take no new task, for this reason, or can again. Restarts go on.
    pub fn handle_obstacle(&mut self, obstacle: Option<String>) {
        self.obstacle = obstacle;
    }

    /// The host wants a task gone. Ignored for committed work, which is never evicted.
    pub fn handle_eviction(&mut self, now: Mono, id: TaskId, reason: String) {
        if let Some(task) = self.best_effort(id) {
            task.end(now, Ending::Evicted(reason), Duration::ZERO);
            task.skip_drain(now);
        }
    }

    /// A best-effort task is filling the disk. A batch task fails if its job `is_to_blame` for the
    /// shortage, since it would then cause one anywhere.
    pub fn handle_overflow(&mut self, now: Mono, id: TaskId, reason: String, is_to_blame: bool) {
        if let Some(task) = self.best_effort(id) {
            let fails = task.memo.assignment.batch && is_to_blame;
            let verdict = if fails { Ending::Failed } else { Ending::Evicted };
            task.end(now, verdict(reason), Duration::ZERO);
            task.hurry(now);
            let TaskAssignment { job, revision, .. } = task.memo.assignment;
            self.too_large.extend((!is_to_blame).then_some((job, revision)));
            if self.too_large.len() > MAX_TOO_LARGE {
                self.too_large.pop_first();
            }
        }
    }

    /// The disk has its reserve, so any job may try it again.
    pub fn handle_disk_reserve(&mut self) {
        self.too_large.clear();
    }

    /// The agent and the keeper may each have this many files open.
    pub fn handle_file_limit(&mut self, limit: u64) {
        self.file_limit = Some(limit);
    }

    fn files(&self) -> Files {
        Files::count(self.file_limit.unwrap_or(u64::MAX), &self.tasks)
    }

    fn best_effort(&mut self, id: TaskId) -> Option<&mut Task> {
        self.tasks.get_mut(&id).filter(|task| !task.class().is_committed())
    }

    /// The volumes of tasks that still have a process though the servers do not know of them, as
    /// after a restore.
    pub fn lingering(&self) -> Vec<VolumeId> {
        self.strays()
            .filter_map(|task| Some(task.memo.assignment.volume.as_ref()?.id.clone()))
            .collect()
    }

    /// How many tasks that the servers do not know of still have a process, unless they have been told.
    pub fn take_strays(&mut self) -> Option<Strays> {
        let under = self.assignment.as_ref()?.version;
        let count = self.strays().count() as u32;
        (self.strays_told.replace(count) != Some(count)).then_some(Strays { under, count })
    }

    fn strays(&self) -> impl Iterator<Item = &Task> {
        self.tasks.values().filter(|task| !task.listed && task.has_processes())
    }

    /// What a digest is to say of the tasks' processes.
    pub fn supervised(&self) -> Supervised {
        let lasted = self.tasks.iter().filter(|(_, task)| task.has_lasted).map(|(id, _)| *id);
        let jobs = BTreeSet::from_iter(self.strays().map(|it| it.memo.assignment.job_name.clone()));
        let under = self.assignment.as_ref().filter(|_| !jobs.is_empty());
        let placed = self.tasks.values().filter(|it| it.listed && !it.class().is_committed());
        let running = placed.filter(|task| task.has_taken_room() && !task.has_ended());
        let most = self.file_limit.map(|_| running.count() as u64 + self.files().places());
        let crashes = self.tasks.iter().map(|(id, task)| (*id, task.late_crashes));
        Supervised {
            lasted: lasted.collect(),
            strays: under.map(|it| (it.version, jobs)),
            most_best_effort: most.and_then(|most| most.try_into().ok()),
            too_large: self.too_large.clone(),
            crashes: crashes.filter(|(_, count)| *count > 0).collect(),
            ahead: None,
        }
    }

    /// The replicas whose main processes live, for a hello.
    pub fn alive(&self) -> BTreeMap<TaskId, Alive> {
        self.tasks.iter().filter_map(|(id, task)| Some((*id, task.alive()?))).collect()
    }

    /// Whether nothing can become due before the next input.
    pub fn is_at_rest(&self) -> bool {
        !self.shutting_down && self.tasks.values().all(Task::is_at_rest)
    }

    /// Returns what is due at `now`. Call it after each input, and ten times a second unless the host
    /// [is at rest](Self::is_at_rest).
    pub fn advance(&mut self, now: Mono, host: &impl Conditions) -> Vec<(TaskId, Action)> {
        if let Some(assignment) = &self.assignment {
            for (id, assigned) in &assignment.tasks {
                if !self.tasks.contains_key(id) {
                    let mut task = Task::new(*id, assigned.clone());
                    task.is_heir = self.tasks.values().any(|it| it.leaves_room_to(assigned.job));
                    self.tasks.insert(*id, task);
                }
            }
            for task in self.tasks.values_mut() {
                let desired = task.memo.assignment.desired;
                let goes_back = desired == Desired::Recalled && task.lacks_room;
                if !task.listed || desired == Desired::Stop || goes_back {
                    task.end(now, Ending::Stopped, self.drain_delay);
                }
            }
        }
        if std::mem::take(&mut self.owes_roll_call) {
            self.tasks.values_mut().for_each(Task::report_again);
        }
        let mut launches = if self.shutting_down {
            self.tasks.values_mut().for_each(|task| task.shut_down(now, self.drain_delay));
            BTreeMap::new()
        } else {
            self.choose_launches(now, host)
        };
        let informed = self.assignment.is_some();
        let (mut actions, lingering) = (Vec::new(), self.lingering());
        self.tasks.retain(|id, task| {
            let mut due = task.advance(now, host);
            due.extend(launches.remove(id));
            let forget = informed && !task.listed && task.has_ended();
            let volume = task.memo.assignment.volume.as_ref();
            if forget {
                due.push(Action::Forget);
            } else if !(task.has_ended() && volume.is_some_and(|it| lingering.contains(&it.id))) {
                // The servers take a task's end to mean that nothing writes to its volumes.
                due.extend(task.report());
            }
            actions.extend(due.into_iter().map(|action| (*id, action)));
            !forget
        });
        if self.shutting_down && !self.tasks.values().any(Task::has_processes) {
            self.emptied.get_or_insert((now, now)).1 = now;
        }
        // A release is quick, and a CPU waits for it. Committed work has the first pick of the ports.
        actions.sort_by_key(|(id, action)| {
            let is_best_effort = self.tasks.get(id).map(|task| !task.class().is_committed());
            (!matches!(action, Action::Release { .. }), is_best_effort)
        });
        actions
    }

    fn launch(&mut self, id: TaskId, attempt: u32) -> Option<&mut Task> {
        self.tasks.get_mut(&id).filter(|task| task.memo.attempt == attempt)
    }

    fn choose_launches(&mut self, now: Mono, host: &impl Conditions) -> BTreeMap<TaskId, Action> {
        standby::pass_room_on(&mut self.tasks);
        let next_in_line = standby::next_in_line(&self.tasks);
        let rivalled = self.rivalled(now);
        self.tasks.iter_mut().for_each(|(id, task)| task.rivalled = rivalled.contains(id));
        let room = (self.memory, self.files());
        let waiting = room::make_room(&mut self.tasks, room, now, host);
        let short = room::short_of_memory(&self.tasks, self.memory, now);
        let wait_of = |id: &TaskId| waiting.get(id).or(short.get(id)).copied();
        self.tasks.iter_mut().for_each(|(id, task)| task.wait_for(now, wait_of(id)));
        let crowded_out = room::crowded_out(&self.tasks, self.memory, now, host);
        let (mut chosen, mut files) = (BTreeMap::new(), self.files());
        for (id, task) in self.tasks.iter_mut().filter(|(_, task)| task.is_held) {
            if let Some(obstacle) = self.obstacle.as_ref().or(crowded_out.get(id)) {
                task.end(now, Ending::Evicted(obstacle.clone()), Duration::ZERO);
            } else if waiting.is_empty() && task.release() {
                chosen.insert(*id, Action::Release { attempt: task.memo.attempt });
            }
        }
        for committed in [true, false] {
            let in_lane = |task: &Task| task.class().is_committed() == committed;
            let busy = self.tasks.values().filter(|task| in_lane(task) && task.holds_slot(now));
            let mut free = MAX_LAUNCHES.saturating_sub(busy.count());
            for (id, task) in &mut self.tasks {
                let must_wait = task.rivalled || task.lacks_room && !next_in_line.contains(id);
                if free == 0 || !in_lane(task) || !task.is_due(now) || must_wait {
                    continue;
                }
                // A restart is no new load on the host, so only first launches are questioned.
                if task.memo.attempt == 0 {
                    if let Some(obstacle) = self.obstacle.as_ref().or(crowded_out.get(id)).cloned()
                    {
                        task.turn_away(now, obstacle);
                        continue;
                    }
                    let guaranteed = task.class() == Class::Guaranteed;
                    // The trouble that a job has or causes must not keep it from being mended.
                    let TaskAssignment { job: own, despite, .. } = &task.memo.assignment;
                    let is_ill = || host.objection(&|job| job == *own).is_some();
                    let is_excused = !guaranteed || task.is_heir || is_ill();
                    let minds = |job| !is_excused && !despite.contains(&job);
                    if let Some(objection) = guaranteed.then(|| host.objection(&minds)).flatten() {
                        task.decline(objection);
                        continue;
                    }
                    let lacks_files = !committed && files.places() == 0;
                    if lacks_files && !task.lacks_room {
                        task.turn_away(now, NO_FILES.into());
                    }
                    if lacks_files || !committed && !waiting.is_empty() {
                        continue;
                    }
                }
                if wait_of(id).is_some() {
                    continue;
                }
                files.take(task);
                task.begin_launch(now);
                chosen.insert(*id, Action::Launch { attempt: task.memo.attempt });
                free -= 1;
            }
        }
        chosen
    }

    /// The tasks that are due while another copy of their replica is still here. The servers see to
    /// that order, except after a restore, when they know nothing of the copy.
    fn rivalled(&self, now: Mono) -> Vec<TaskId> {
        let due =
            self.tasks.iter().filter(|(_, task)| task.class().is_committed() && task.is_due(now));
        let rivalled = due.filter(|(id, task)| {
            self.tasks.iter().any(|(other_id, other)| other_id != *id && task.must_wait_for(other))
        });
        rivalled.map(|(id, _)| *id).collect()
    }
}
