//! One task's way from assignment to its end.

use std::time::Duration;

use tailbound_model::{Class, JobId, Memory, Mono, TaskId};
use tailbound_wire::{Alive, Desired, Ending, Phase, TaskAssignment, TaskStatus, USEFUL_LIFE};

use super::{
    Action, Answer, Conditions, Exit, Memo, Process, Purpose, Reached, Reply, address::PortSearch,
    exiting::Exiting, health::Health,
};

/// The wait before a replica's first restart. It doubles with each crash in a row.
const FIRST_BACKOFF: Duration = Duration::from_millis(250);
const MAX_BACKOFF: Duration = Duration::from_secs(30);
/// A replica that ran this long was not in a crash loop, so its backoff starts afresh.
const STABLE_RUN: Duration = Duration::from_secs(60);
/// A task that the host cannot serve is given back after this, since it may come straight back.
const RETURN_DELAY: Duration = Duration::from_secs(1);
/// The exit code by which a shell or a container's runtime tells of a SIGKILL.
const KILLED: i32 = 128 + 9;
/// The exit code by which `timeout` tells that a worker has had its time.
const TIMED_OUT: i32 = 124;
/// A launch that takes this long waits for an image or a thaw, so it no longer holds up others.
const SLOW_LAUNCH: Duration = Duration::from_secs(1);
/// The time between SIGTERM and SIGKILL for best-effort work that is filling the disk.
const HURRIED_STOP: Duration = Duration::from_secs(1);
/// A shorter wait for another task to end is not worth an entry in the log.
const NOTABLE_WAIT: Duration = Duration::from_secs(2);
const SHUT_DOWN: &str = "its host shut down";

pub struct Task {
    id: TaskId,
    pub memo: Memo,
    /// Whether the host's assignment names it.
    pub listed: bool,
    /// Whether it is due, but another copy of its replica is still here.
    pub rivalled: bool,
    /// Whether it takes over the room of a task that ran here, and so is no new load.
    pub is_heir: bool,
    /// Whether it is a standby whose turn has not come.
    pub lacks_room: bool,
    /// Whether it was launched ahead, and its process waits to run the command.
    pub is_held: bool,
    /// Whether it is a replica whose latest exit came after a useful life.
    pub has_lasted: bool,
    /// Whether that life was as long, if the time for which it hung is counted too.
    ran_long: bool,
    /// Since when its present launch gave no answer, if it has failed its `live` check.
    hung_since: Option<Mono>,
    /// How many long runs in a row ended in a failure.
    pub late_crashes: u8,
    /// Since when it has waited for room, and why, once that is worth telling.
    wait: Option<(Mono, Option<&'static str>)>,
    stage: Stage,
    /// Short runs in a row.
    crashes: u32,
    /// For its present launch, if it may serve on a named port.
    search: Option<PortSearch>,
    reached: Reached,
    remembered: Option<Memo>,
    reported: Option<TaskStatus>,
    /// Whether the servers may believe something of it that this agent has not told them.
    is_called: bool,
}

enum Stage {
    /// To be launched at `due`. `shown` is what the servers are told meanwhile.
    Waiting {
        due: Mono,
        shown: Option<Phase>,
    },
    Launching {
        since: Mono,
    },
    Running {
        process: Process,
        health: Box<Health>,
    },
    Exiting(Exiting),
    /// Nothing of it is left, and the servers are told so at `due`.
    Returning {
        due: Mono,
    },
    Ended,
}

impl Task {
    pub fn new(id: TaskId, assignment: TaskAssignment) -> Self {
        let lacks_room = matches!(assignment.desired, Desired::Standby | Desired::Recalled);
        let memo = Memo {
            assignment,
            attempt: 0,
            ready: false,
            verdict: None,
            asked: None,
            was_live: false,
        };
        let stage = Stage::Waiting { due: Mono(0), shown: None };
        Self { listed: true, lacks_room, stage, ..Self::adopted(id, memo) }
    }

    pub fn adopted(id: TaskId, memo: Memo) -> Self {
        let (remembered, stage) = (Some(memo.clone()), Stage::Launching { since: Mono(0) });
        let reached = Reached::default();
        Self {
            id,
            memo,
            listed: false,
            rivalled: false,
            is_heir: false,
            lacks_room: false,
            is_held: false,
            has_lasted: false,
            ran_long: false,
            hung_since: None,
            late_crashes: 0,
            wait: None,
            stage,
            crashes: 0,
            search: None,
            reached,
            remembered,
            reported: None,
            is_called: false,
        }
    }

    pub fn class(&self) -> Class {
        self.memo.assignment.template.class
    }

    pub fn memory(&self) -> Memory {
        self.memo.assignment.template.memory
    }

    pub fn fixed_ports(&self) -> impl Iterator<Item = u16> {
        self.memo.assignment.template.ports.values().copied().filter(|port| *port != 0)
    }

    /// How many of its ports the host chooses.
    pub fn chosen_ports(&self) -> usize {
        1 + self.memo.assignment.template.ports.len() - self.fixed_ports().count()
    }

    /// Whether a task of `job` that comes now has the room that this one had.
    pub fn leaves_room_to(&self, job: JobId) -> bool {
        self.memo.assignment.job == job && !self.listed && (self.memo.attempt > 0 || self.is_heir)
    }

    pub fn wait_for(&mut self, now: Mono, reason: Option<&'static str>) {
        let since = self.wait.map_or(now, |(since, _)| since);
        self.wait = reason.map(|it| (since, (now.since(since) >= NOTABLE_WAIT).then_some(it)));
    }

    pub fn is_due(&self, now: Mono) -> bool {
        let is_time = matches!(self.stage, Stage::Waiting { due, .. } if due <= now);
        self.listed && is_time && self.hold().is_none()
    }

    /// Why the servers allow no launch.
    fn hold(&self) -> Option<&'static str> {
        let TaskAssignment { is_replaced, may_have_moved, .. } = self.memo.assignment;
        if is_replaced || may_have_moved && self.memo.attempt == 0 {
            return Some(Phase::MAY_RUN_ELSEWHERE);
        }
        let volume = self.memo.assignment.volume.as_ref()?;
        let held = "the cluster was restored, and a newer copy of its volumes may exist; see \
                    `tailbound volume resume`";
        let is_reading = volume.source == Some(tailbound_wire::Source::Reading);
        volume.held.then_some(held).or(is_reading.then_some(crate::copies::AWAITS_SOURCE))
    }

    /// What keeps it from a launch for longer than a moment.
    fn hindrance(&self) -> Option<&'static str> {
        let rivalled = self.rivalled.then_some("it waits for its earlier copy to end");
        self.hold().or(rivalled).or(self.wait.and_then(|(_, reason)| reason))
    }

    /// Whether its first launch is about to come.
    pub fn is_unlaunched(&self) -> bool {
        self.memo.attempt == 0 && !self.has_ended() && self.hindrance().is_none()
    }

    /// Whether its launch makes others wait.
    pub fn holds_slot(&self, now: Mono) -> bool {
        !self.is_held
            && matches!(self.stage, Stage::Launching { since } if now.since(since) < SLOW_LAUNCH)
    }

    /// Whether the servers list it, and its end is not decided.
    pub fn is_wanted(&self) -> bool {
        self.listed && self.memo.verdict.is_none()
    }

    /// Whether it has been launched, in room of its own.
    pub fn has_taken_room(&self) -> bool {
        self.memo.attempt > 0 && !self.lacks_room && !self.is_held
    }

    pub fn handle_held(&mut self, now: Mono) {
        if matches!(self.stage, Stage::Launching { .. }) {
            (self.is_held, self.lacks_room) = (true, true);
            if self.memo.verdict.is_some() {
                // The last agent did not get as far as killing it.
                self.stop(now, Duration::ZERO);
            }
        }
    }

    /// Returns whether its process was held, and may now run the command.
    pub fn release(&mut self) -> bool {
        let may_run = !self.lacks_room && self.is_wanted();
        may_run && std::mem::take(&mut self.is_held)
    }

    pub fn awaits_exit(&self) -> bool {
        match &self.stage {
            Stage::Launching { .. } | Stage::Running { .. } => true,
            Stage::Exiting(exiting) => exiting.exit.is_none(),
            Stage::Waiting { .. } | Stage::Returning { .. } | Stage::Ended => false,
        }
    }

    pub fn unconfirmed_since(&self) -> Option<Mono> {
        let Stage::Running { health, .. } = &self.stage else { return None };
        health.unconfirmed_since()
    }

    pub fn is_at_rest(&self) -> bool {
        match &self.stage {
            Stage::Running { health, .. } => {
                !health.has_checks()
                    && self.search.as_ref().is_none_or(PortSearch::is_over)
                    && self.memo.assignment.timeout.is_none()
            }
            Stage::Ended => true,
            _ => false,
        }
    }

    pub fn is_leaving(&self) -> bool {
        self.memo.verdict.is_some() && !self.has_ended()
    }

    pub fn is_running(&self) -> bool {
        matches!(self.stage, Stage::Running { .. })
    }

    pub fn has_ended(&self) -> bool {
        matches!(self.stage, Stage::Ended)
    }

    /// Takes the task's entry in a new assignment. A cluster restored from a backup may have given
    /// the id to other work, and then this task counts as unlisted.
    pub fn assign(&mut self, entry: Option<&TaskAssignment>) {
        let held = &self.memo.assignment;
        let entry = entry.filter(|entry| {
            (entry.job, entry.index, &entry.job_name) == (held.job, held.index, &held.job_name)
                && entry.template == held.template
                && entry.volume.as_ref().map(|it| &it.id) == held.volume.as_ref().map(|it| &it.id)
        });
        self.listed = entry.is_some();
        if let Some(entry) = entry {
            let accepted = |task: &TaskAssignment| task.volume.as_ref()?.evidence.accepted;
            if let Stage::Waiting { due, .. } = &mut self.stage
                && accepted(entry) > accepted(held)
            {
                *due = Mono(0);
            }
            self.memo.assignment = entry.clone();
        }
    }

    /// Whether `other` may have a process in this task's place, and they must not run together.
    pub fn must_wait_for(&self, other: &Task) -> bool {
        let (own, theirs) = (&self.memo.assignment, &other.memo.assignment);
        let shares_volumes = own.volume.is_some() && theirs.volume.is_some();
        (own.index, &own.job_name) == (theirs.index, &theirs.job_name)
            && !matches!(other.stage, Stage::Waiting { .. } | Stage::Ended)
            && (shares_volumes || !other.listed && self.class() == Class::Reserved)
    }

    pub fn report_again(&mut self) {
        (self.reported, self.is_called) = (None, true);
    }

    /// The main process of a replica, unless that has been seen to end.
    fn replica_process(&self) -> Option<&Process> {
        match &self.stage {
            _ if self.memo.assignment.batch => None,
            Stage::Running { process, .. } => Some(process),
            Stage::Exiting(Exiting { process, exit: None, .. }) => process.as_ref(),
            _ => None,
        }
    }

    pub fn alive(&self) -> Option<Alive> {
        Some(Alive { pid: Some(self.replica_process()?.pid), ready: self.memo.ready })
    }

    /// Its launch is known to have lived until `ended`. Give it before its exit.
    pub fn note_life(&mut self, ended: Mono) {
        if self.awaits_exit() {
            // A process that hangs takes its whole `stop_timeout` to end, which is no life.
            let ended = self.memo.asked.map_or(ended, |asked| ended.min(asked.at));
            let useful = self.replica_process().map(|it| it.started + USEFUL_LIFE);
            self.ran_long = useful.is_some_and(|at| ended >= at);
            self.has_lasted = self.ran_long && self.hung_since.is_none_or(|at| Some(at) >= useful);
        }
    }

    pub fn decline(&mut self, reason: String) {
        // The first reason stands: each change would be an entry in the log.
        if let Stage::Waiting { shown, .. } = &mut self.stage {
            shown.get_or_insert(Phase::Declined { reason });
        }
    }

    /// The host cannot start it now. Committed work waits, and other work goes back to the queue.
    pub fn turn_away(&mut self, now: Mono, reason: String) {
        if self.class().is_committed() {
            return self.decline(reason);
        }
        self.memo.verdict = Some(Ending::Evicted(reason));
        self.stage = Stage::Returning { due: now + RETURN_DELAY };
    }

    pub fn begin_launch(&mut self, now: Mono) {
        self.reached = Reached::default();
        self.memo.attempt += 1;
        (self.memo.asked, self.memo.was_live, self.hung_since) = (None, false, None);
        self.stage = Stage::Launching { since: now };
    }

    /// Ends the task for good, unless its end is already decided.
    pub fn end(&mut self, now: Mono, verdict: Ending, drain_delay: Duration) {
        let batch = self.memo.assignment.batch;
        let finished = matches!(&self.stage, Stage::Exiting(Exiting { exit: Some(_), .. }));
        if self.memo.verdict.is_some() || (batch && finished) {
            return;
        }
        self.memo.verdict = Some(verdict);
        match self.stage {
            Stage::Waiting { .. } => (self.stage, self.memo.ready) = (Stage::Ended, false),
            _ => self.stop(now, drain_delay),
        }
    }

    /// Stops its processes, because the machine is going down. A replica with none left may be
    /// replaced elsewhere, and otherwise starts again after the boot.
    pub fn shut_down(&mut self, now: Mono, drain_delay: Duration) {
        if let Stage::Waiting { shown, .. } = &mut self.stage {
            *shown = None;
            return self.turn_away(now, SHUT_DOWN.into());
        }
        let is_starting = self.holds_slot(now);
        if is_starting || !matches!(self.stage, Stage::Launching { .. } | Stage::Running { .. }) {
            return;
        }
        if self.memo.assignment.batch {
            return self.end(now, Ending::Evicted(SHUT_DOWN.into()), drain_delay);
        }
        self.stop(now, drain_delay);
        if let Stage::Exiting(exiting) = &mut self.stage {
            exiting.cause = Some(SHUT_DOWN.into());
        }
    }

    pub fn has_processes(&self) -> bool {
        matches!(self.stage, Stage::Launching { .. } | Stage::Running { .. } | Stage::Exiting(_))
    }

    fn stop(&mut self, now: Mono, drain_delay: Duration) {
        self.memo.ready = false;
        match &self.stage {
            // The last agent was stopping it, and its time goes on when its launch is told.
            Stage::Launching { .. } if self.memo.asked.is_some() => {}
            Stage::Launching { .. } => {
                self.stage = Stage::Exiting(Exiting::at_once(now, None, None))
            }
            Stage::Running { process, health } => {
                let delay = if health.was_ever_ready() { drain_delay } else { Duration::ZERO };
                let exiting = Exiting::stop(now, process.clone(), &self.memo.assignment, delay);
                self.stage = Stage::Exiting(exiting);
            }
            Stage::Waiting { .. } | Stage::Exiting(_) | Stage::Returning { .. } | Stage::Ended => {}
        }
    }

    /// Has a stop that is under way wait for no router.
    pub fn skip_drain(&mut self, now: Mono) {
        if let Stage::Exiting(exiting) = &mut self.stage {
            exiting.skip_drain(now);
        }
    }

    /// Cuts short a stop that is under way.
    pub fn hurry(&mut self, now: Mono) {
        self.skip_drain(now);
        if let Stage::Exiting(exiting) = &mut self.stage {
            exiting.hurry(now, HURRIED_STOP);
        }
    }

    /// Has a stop that is under way end at most `time` after its first SIGTERM.
    pub fn give_way(&mut self, now: Mono, time: Duration) {
        self.skip_drain(now);
        if let Stage::Exiting(exiting) = &mut self.stage
            && self
                .memo
                .asked
                .is_some_and(|asked| now.since(asked.first.unwrap_or(asked.at)) >= time)
        {
            exiting.hurry(now, Duration::ZERO);
        }
    }

    pub fn handle_limits(&mut self, now: Mono, reached: Reached) {
        self.reached.update(reached);
        // Its output may lack what the killed process would have added, whatever it exits with.
        if self.memo.assignment.batch && reached.killed > 0 {
            self.end(now, reached.verdict(&self.memo.assignment.template), Duration::ZERO);
        }
    }

    /// It was seen alive after its `timeout`.
    pub fn handle_overrun(&mut self, now: Mono) {
        if let Some(limit) = self.memo.assignment.timeout {
            let reason = format!("timed out: it ran for longer than its `timeout` of {limit:?}");
            self.end(now, Ending::Failed(reason), Duration::ZERO);
        }
    }

    pub fn handle_running(&mut self, now: Mono, process: Process, drain_delay: Duration) {
        if !matches!(self.stage, Stage::Launching { .. }) {
            return;
        }
        let assignment = &self.memo.assignment;
        self.search =
            PortSearch::new(assignment, process.started).filter(|_| self.memo.verdict.is_none());
        self.stage = if self.memo.asked.is_some() {
            Stage::Exiting(Exiting::resumed(Some(process), None))
        } else if self.memo.verdict.is_some() {
            // The last agent was stopping it, and did not get as far as SIGTERM.
            Stage::Exiting(Exiting::stop(now, process, assignment, drain_delay))
        } else {
            let mut health = Health::new(&assignment.template, process.started, self.memo.ready);
            if self.memo.was_live {
                health.resume_liveness(process.started);
            }
            Stage::Running { process, health: Box::new(health) }
        };
    }

    pub fn handle_exit(&mut self, now: Mono, exit: Exit) {
        self.memo.ready = false;
        let was_stopping = self.memo.asked.is_some() || self.memo.verdict.is_some();
        let exiting = match &mut self.stage {
            Stage::Launching { .. } if was_stopping => Exiting::resumed(None, Some(exit)),
            Stage::Launching { .. } => Exiting::at_once(now, None, Some(exit)),
            Stage::Running { process, .. } => {
                Exiting::at_once(now, Some(process.clone()), Some(exit))
            }
            Stage::Exiting(exiting) => return exiting.handle_exit(now, exit),
            Stage::Waiting { .. } | Stage::Returning { .. } | Stage::Ended => return,
        };
        self.stage = Stage::Exiting(exiting);
    }

    pub fn handle_answer(&mut self, now: Mono, answer: Answer) {
        let deaf = answer.purpose == Purpose::Listening && answer.reply == Reply::Refused;
        if let Some(search) = self.search.as_mut().filter(|_| answer.purpose == Purpose::Address) {
            return search.handle_reply(now, &answer.reply);
        }
        match &mut self.stage {
            Stage::Running { health, .. } => health.handle_answer(now, answer),
            _ if deaf => self.skip_drain(now),
            _ => {}
        }
    }

    pub fn handle_emptied(&mut self, now: Mono, any_killed: bool) {
        let Stage::Exiting(Exiting { exit: Some(exit), process, cause, .. }) = &self.stage else {
            return;
        };
        let TaskAssignment { batch, template, .. } = &self.memo.assignment;
        let was_killed = matches!(exit, Exit::Signal(9) | Exit::Code(KILLED)) && cause.is_none();
        let reason = if any_killed && was_killed {
            self.reached.out_of_memory("killed", template)
        } else {
            let first = cause.clone().unwrap_or_else(|| exit.to_string());
            Vec::from_iter([first].into_iter().chain(self.reached.describe(template))).join("; ")
        };
        if *batch {
            self.memo.verdict.get_or_insert(match exit {
                _ if any_killed => self.reached.verdict(template),
                Exit::Code(0) => Ending::Succeeded,
                Exit::Unseen | Exit::Hindered(_) => Ending::Evicted(reason),
                _ => Ending::Failed(reason),
            });
            self.stage = match exit {
                Exit::Hindered(_) => Stage::Returning { due: now + RETURN_DELAY },
                _ => Stage::Ended,
            };
        } else if self.memo.verdict.is_some() {
            self.stage = Stage::Ended;
        } else {
            if process.as_ref().is_some_and(|process| now.since(process.started) >= STABLE_RUN) {
                self.crashes = 0;
            }
            self.late_crashes = match exit {
                Exit::Code(0 | TIMED_OUT) if cause.is_none() => 0,
                // Neither a host's fault nor a kill from outside says anything of the program.
                Exit::Unseen | Exit::Hindered(_) => self.late_crashes,
                _ if was_killed && !any_killed => self.late_crashes,
                _ => self.late_crashes.saturating_add(self.ran_long.into()),
            };
            let backoff = (FIRST_BACKOFF * (1 << self.crashes.min(8))).min(MAX_BACKOFF);
            self.crashes = self.crashes.saturating_add(1);
            let shown = Some(Phase::Backoff { reason });
            self.stage = Stage::Waiting { due: now + backoff, shown };
        }
    }

    /// The actions that are due, led by `Remember` if the memo has changed.
    pub fn advance(&mut self, now: Mono, host: &impl Conditions) -> Vec<Action> {
        if matches!(self.stage, Stage::Returning { due } if due <= now) {
            self.stage = Stage::Ended;
        }
        if let (Stage::Running { process, .. }, Some(limit)) =
            (&self.stage, self.memo.assignment.timeout)
            && now.since(process.started) >= limit
            // It may have ended in time, while the agent or its keeper was held up.
            && !host.has_exited(self.id)
        {
            self.handle_overrun(now);
        }
        let attempt = self.memo.attempt;
        let template = &self.memo.assignment.template;
        let mut actions = Vec::new();
        if let Stage::Running { process, health } = &mut self.stage {
            let excused = !template.class.is_committed() && host.is_throttling();
            let probes = health.advance(now, || host.has_spans(self.id), excused);
            let probe = |(purpose, check)| Action::Probe { attempt, purpose, check };
            let turned_ready = health.is_ready() && !self.memo.ready;
            self.search.iter_mut().filter(|_| turned_ready).for_each(|it| it.ask_again(now));
            let address = self.search.as_mut().and_then(|search| search.take_due(now));
            actions.extend(
                address.map(|check| (Purpose::Address, check)).into_iter().chain(probes).map(probe),
            );
            (self.memo.ready, self.memo.was_live) = (health.is_ready(), health.was_live());
            if let Some(cause) = health.death() {
                self.hung_since = health.silent_since();
                self.memo.ready = false;
                if self.memo.assignment.batch && !host.has_exited(self.id) {
                    // Its work is not done, even if it exits with 0 when asked to stop.
                    self.memo.verdict = Some(Ending::Failed(cause.clone()));
                }
                let stop =
                    Exiting::stop(now, process.clone(), &self.memo.assignment, Duration::ZERO);
                self.stage = Stage::Exiting(stop.because(cause));
            }
        }
        let mut actions = Vec::from_iter(self.remember().into_iter().chain(actions));
        if let Stage::Exiting(exiting) = &mut self.stage {
            actions.extend(exiting.advance(now, &mut self.memo, (self.id, host)));
        }
        actions
    }

    /// A signal that this call's actions send is remembered by the next.
    fn remember(&mut self) -> Option<Action> {
        let is_news = self.memo.attempt > 0 && self.remembered.as_ref() != Some(&self.memo);
        is_news.then(|| Action::Remember(self.remembered.insert(self.memo.clone()).clone().into()))
    }

    /// What is wrong with it although it runs.
    fn trouble(&self) -> Option<String> {
        let Stage::Running { health, .. } = &self.stage else { return None };
        let limits = self.reached.describe(&self.memo.assignment.template);
        let troubles = Vec::from_iter(health.trouble().into_iter().chain(limits));
        (!troubles.is_empty()).then(|| troubles.join("; "))
    }

    /// The task's status, if the servers have not been told it yet.
    pub fn report(&mut self) -> Option<Action> {
        let running = |Process { pid, ports, .. }: &Process| {
            Some(Phase::Running {
                pid: Some(*pid),
                port: self.search.as_ref().map_or(Some(ports.main), |search| search.port(ports))?,
                ports: ports.named.clone(),
                ready: self.memo.ready,
                trouble: self.trouble(),
            })
        };
        let phase = match &self.stage {
            _ if !self.listed => None,
            Stage::Waiting { shown, .. } => match self.hindrance() {
                Some(reason) => Some(Phase::Backoff { reason: reason.into() }),
                None => shown.clone(),
            },
            Stage::Running { process, .. } => running(process),
            Stage::Exiting(exiting) if !self.memo.assignment.batch => {
                exiting.process.as_ref().and_then(running)
            }
            Stage::Launching { .. } | Stage::Exiting(_) | Stage::Returning { .. } => None,
            Stage::Ended => self.memo.verdict.clone().map(Phase::Ended),
        };
        // Otherwise a restored backup would have it running for as long as its image is pulled.
        let is_down = self.listed && !self.memo.assignment.batch && self.alive().is_none();
        let is_called = std::mem::take(&mut self.is_called);
        let phase = phase.or((is_called && is_down).then_some(Phase::Starting))?;
        let restarts = self.memo.attempt.saturating_sub(1);
        let status = TaskStatus { task: self.id, phase, restarts };
        if self.reported.as_ref() == Some(&status) {
            return None;
        }
        self.reported = Some(status.clone());
        Some(Action::Report(status))
    }
}
