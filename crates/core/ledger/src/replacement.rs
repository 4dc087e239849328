//! The state machine by which a replica leaves its place: in a rollout, a drain, a move or a silence.
//!
//! ```text
//!         Begin, Move           Vacate, Requeue, MakeWay             Trust, Abandon
//!   (none) --------> Serving ---------------------------> Vacated -----------------> (none)
//!                     |  ^  \--- Retire, Cancel ---> (none)
//!              Return v  | Begin
//!                   Returning --- Cancel ---> (none)
//! ```
//!
//! The planner chooses each [`Step`]. The ledger checks it, and stops or queues tasks accordingly.

use std::{ops::RangeInclusive, time::Duration};

use serde::{Deserialize, Serialize};
use tailbound_model::{JobId, TaskId};

use crate::{
    Afterwards, Conflict, EventKind, Host, HostId, Intent, Job, Ledger, Steady, Task, TaskRef,
};

/// A replica that has not been ready for this long is down, and no longer starting.
const STARTING: Duration = Duration::from_secs(60);

/// Names a replacement by the replica that leaves, which may have ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[expect(missing_docs, reason = "the fields are those of its task")]
pub struct Outgoing {
    pub job: JobId,
    pub index: u32,
    pub host: HostId,
    pub task: TaskId,
}

/// One replica on its way out.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Replacement {
    /// Why it leaves.
    pub reason: Reason,
    /// How far it has come.
    pub stage: Stage,
    /// When that stage began.
    pub since: Steady,
    /// Whether its host's drain waits for a proven successor.
    pub holds_drain: bool,
}

/// Why a replica does not fill its place.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Reason {
    /// Its host is lost.
    Lost,
    /// Its host is silent, and it may yet return. Its successor is only a stand-in.
    Silent,
    /// The job no longer has its index.
    ScaledDown,
    /// It runs another version.
    Outdated,
    /// Its host is being drained.
    Draining,
    /// Its host lacks a required label.
    Labels,
    /// Its host will not start it.
    Declined,
    /// The planner has found it a better host.
    Moved,
    /// Another task fills its place.
    Duplicate,
}

/// How far a replacement has come.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Stage {
    /// The old replica runs on, while its successor is placed and checked, or waits for its turn.
    Serving,
    /// Its silent host is back. It gets its place again, and the stand-in serves until then.
    Returning,
    /// It has gone, and no successor is proven yet.
    Vacated,
}

/// A transition. The texts say why the old replica leaves.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Step {
    /// Begins the replacement, or changes its reason. A silent best-effort replica's stand-in is queued,
    /// as is a successor that [starts first](Ledger::starts_successor_first).
    Begin,
    /// Begins the move of a best-effort replica, and queues its successor for this host.
    Move(HostId, String),
    /// The old replica's host is heard again.
    Return,
    /// The old replica stays after all.
    Cancel,
    /// Stops the old replica, whose place does not need it.
    Retire(String),
    /// Stops it so that its successor can start.
    Vacate(String),
    /// Stops a best-effort replica, and queues its successor once it has ended.
    Requeue(String),
    /// Stops a best-effort replica, and keeps its room for the successor that is queued.
    MakeWay(String),
    /// Ceases to wait for a successor.
    Abandon,
}

impl Replacement {
    /// Whether a drain of its host, begun or not, has to wait for a proven successor.
    pub fn is_owed(&self) -> bool {
        self.holds_drain || self.stage == Stage::Vacated
    }
}

impl Reason {
    /// Whether an earlier version would keep the replica.
    pub fn is_superseded(self) -> bool {
        matches!(self, Self::Outdated | Self::Labels)
    }

    /// Whether no order reaches the replica's host.
    pub fn is_unheard(self) -> bool {
        matches!(self, Self::Lost | Self::Silent)
    }
}

impl Task {
    /// Names its replacement.
    pub fn outgoing(&self) -> Outgoing {
        Outgoing { job: self.job, index: self.index, host: self.host, task: self.id }
    }
}

impl Outgoing {
    /// Names its task.
    pub fn reference(self) -> TaskRef {
        TaskRef { host: self.host, task: self.task }
    }

    fn range(job: JobId, indexes: RangeInclusive<u32>) -> RangeInclusive<Self> {
        let at = |index, host, task| Self { job, index, host: HostId(host), task: TaskId(task) };
        at(*indexes.start(), 0, 0)..=at(*indexes.end(), u32::MAX, u64::MAX)
    }
}

impl Ledger {
    /// The job's replacements, in order of index.
    pub fn replacements(&self, job: &Job) -> impl Iterator<Item = (&Outgoing, &Replacement)> {
        self.progress.replacements.range(Outgoing::range(job.id, 0..=u32::MAX))
    }

    /// The replacement of `task`, if one has begun.
    pub fn replacement(&self, task: &Task) -> Option<&Replacement> {
        self.progress.replacements.get(&task.outgoing())
    }

    /// Whether a best-effort task on a host that is being drained serves on while its successor is placed.
    pub fn starts_successor_first(&self, task: &Task) -> bool {
        let job = &self.jobs[&task.job];
        let suits = |it: &Host| it.is_open() && self.missing_label(it, job.spec()).is_none();
        self.cluster_version() >= 4
            && !task.batch
            && task.was_ready()
            && job.is_current(task)
            && !job.spec().template.every_host
            && self.hosts_after("").any(suits)
    }

    /// Whether `task` must not run twice, and a later task has been started in its place, as while its host was lost.
    pub(crate) fn is_replaced(&self, job: &Job, task: &Task) -> bool {
        let follows = |next: &Task| {
            next.index == task.index && next.id > task.id && next.intent == Intent::Run
        };
        job.spec().stops_first()
            && task.class.is_committed()
            && self.replacement(task).is_some()
            && self.tasks_of(job).any(|(next, _)| follows(next) && job.is_current(next))
    }

    /// Whether `task` must not run twice, and may have been replaced after a backup that was restored.
    /// One with volumes is held back by those.
    pub(crate) fn may_have_moved(&self, job: &Job, task: &Task) -> bool {
        self.awaits_resume()
            && job.spec().stops_first()
            && task.class.is_committed()
            && task.volume.is_none()
            && (self.track(task).first_ran.is_some() || self.predates_epoch(task.id))
    }

    /// The job's places that a drain still waits for, each with the host that it was taken from.
    pub fn owed_by(&self, job: &Job) -> impl Iterator<Item = (u32, HostId)> {
        let replicas = job.current.replicas;
        let owed =
            self.replacements(job).filter(move |(old, it)| it.holds_drain && old.index < replicas);
        owed.map(|(old, _)| (old.index, old.host))
    }

    /// The places that were taken from `host`, by its drain or just before it, and are not yet filled elsewhere.
    pub fn owed_to(&self, host: &Host) -> impl Iterator<Item = (&Job, u32)> {
        let all = host.draining.then(|| self.progress.replacements.iter()).into_iter().flatten();
        let owed = all.filter(move |(old, it)| it.is_owed() && old.host == host.id);
        let owed = owed.filter_map(|(old, _)| Some((self.job(old.job)?, old.index)));
        owed.filter(|(job, index)| *index < job.current.replicas)
    }

    pub(crate) fn advance_replacement(
        &mut self,
        old: Outgoing,
        reason: Reason,
        step: &Step,
    ) -> Result<(), Conflict> {
        self.active_job(old.job)?;
        let stage = self.progress.replacements.get(&old).map(|it| it.stage);
        if *step == Step::Abandon && stage == Some(Stage::Vacated) {
            self.progress.replacements.remove(&old);
            return Ok(());
        }
        let task = self.task(old.reference());
        let task = task.filter(|it| it.outgoing() == old && !it.batch && !it.is_stopping());
        let task = task.ok_or(Conflict::Task)?.clone();
        match (step, stage) {
            (Step::Begin, _) => {
                self.begin_replacement(old, reason);
                let is_due = || reason == Reason::Draining && self.starts_successor_first(&task);
                if !task.class.is_committed() && (reason == Reason::Silent || is_due()) {
                    self.queue_successor(&task, None);
                }
            }
            (Step::Move(to, why), None) if !task.class.is_committed() => {
                self.begin_replacement(old, reason);
                self.queue_successor(&task, Some(*to));
                self.record(self.task_event(EventKind::Evicted, &task).because(&**why));
            }
            (Step::Return, Some(Stage::Serving)) => self.enter_stage(old, reason, Stage::Returning),
            (Step::Cancel, Some(_)) => {
                self.progress.replacements.remove(&old);
                self.edit_task(old.reference(), |task| task.leaving = false);
                self.unqueue_successor(&task);
            }
            (Step::Retire(why), _) => {
                self.stop_task(old.reference(), Afterwards::Nothing, Some(why))
            }
            (Step::Vacate(why), _) => self.vacate(old, reason, Afterwards::Nothing, why),
            (Step::Requeue(why), _) => self.vacate(old, reason, Afterwards::Requeue(None), why),
            (Step::MakeWay(why), _) => {
                self.set_way(old.job, Some(old.host));
                self.vacate(old, reason, Afterwards::Nothing, why);
            }
            (Step::Move(..) | Step::Return | Step::Cancel | Step::Abandon, _) => {
                return Err(Conflict::Task);
            }
        }
        Ok(())
    }

    pub(crate) fn begin_replacement(&mut self, old: Outgoing, reason: Reason) {
        self.enter_stage(old, reason, Stage::Serving);
        if reason == Reason::Moved {
            self.edit_task(old.reference(), |task| task.leaving = true);
        }
    }

    fn vacate(&mut self, old: Outgoing, reason: Reason, afterwards: Afterwards, why: &str) {
        self.enter_stage(old, reason, Stage::Vacated);
        self.stop_task(old.reference(), afterwards, Some(why));
    }

    fn enter_stage(&mut self, old: Outgoing, reason: Reason, stage: Stage) {
        let all = &mut self.progress.replacements;
        let holds_drain = all.get(&old).is_some_and(|it| it.holds_drain);
        all.insert(old, Replacement { reason, stage, since: self.stamp.steady, holds_drain });
    }

    /// `task` is stopped or has ended. That ends its replacement, unless a drain waits for the successor.
    pub(crate) fn note_departure(&mut self, old: Outgoing) {
        match self.progress.replacements.get(&old) {
            None | Some(Replacement { stage: Stage::Vacated, .. }) => {}
            Some(&Replacement { holds_drain: true, reason, .. }) => {
                self.enter_stage(old, reason, Stage::Vacated);
            }
            Some(_) => drop(self.progress.replacements.remove(&old)),
        }
    }

    /// The place has a proven replica, so nothing waits for it any longer.
    pub(crate) fn note_successor(&mut self, job: JobId, index: u32) {
        let all = &mut self.progress.replacements;
        for (&old, &it) in all.clone().range(Outgoing::range(job, index..=index)) {
            match it.stage {
                Stage::Vacated => all.remove(&old),
                _ => all.insert(old, Replacement { holds_drain: false, ..it }),
            };
        }
    }

    /// Begins the replacements that the host's drain waits for, or lets go of them if it has ended.
    pub(crate) fn note_drain(&mut self, id: HostId) {
        let (host, since) = (self.hosts[id.0 as usize].clone(), self.stamp.steady);
        if !host.draining {
            let all = &mut self.progress.replacements;
            for (&old, &it) in
                all.clone().iter().filter(|(old, it)| old.host == id && it.holds_drain)
            {
                all.insert(old, Replacement { holds_drain: false, ..it });
            }
            return;
        }
        for task in host.tasks.values().filter(|task| !task.batch && !task.is_stopping()) {
            let is_starting = task.restarts == 0
                && self.track(task).last_ready.is_none()
                && since.since(task.since) < STARTING;
            if (task.was_ready() || is_starting) && !self.is_control(task) {
                let (reason, stage) = (Reason::Draining, Stage::Serving);
                let replacement = Replacement { reason, stage, since, holds_drain: true };
                self.progress.replacements.insert(task.outgoing(), replacement);
            }
        }
    }

    pub(crate) fn end_replacements(&mut self, job: JobId) {
        let all = &mut self.progress.replacements;
        for (old, _) in all.clone().range(Outgoing::range(job, 0..=u32::MAX)) {
            all.remove(old);
        }
    }

    /// A replacement whose stage disagrees with its task, or whose job has stopped.
    pub(crate) fn stray_replacement(&self) -> Option<&Outgoing> {
        let mut all = self.progress.replacements.iter();
        let stray = all.find(|(old, it)| {
            let runs = self.task(old.reference()).is_some_and(|task| !task.is_stopping());
            runs == (it.stage == Stage::Vacated) || self.active_job(old.job).is_err()
        });
        stray.map(|(old, _)| old)
    }
}
