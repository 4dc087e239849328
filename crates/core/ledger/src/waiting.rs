//! Versions of services that wait for the jobs in their `after`.
//!
//! Such a version has a number and belongs to its job, which is replaced, drained and scaled meanwhile as
//! if it had none. It is tied to runs and rollouts exactly as a batch run is, and the planner declares it
//! once they have all succeeded.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tailbound_model::{JobId, JobKey, JobSpec, RunState, UnixMillis};

use crate::{
    Cause, Conflict, Declaration, Event, EventKind, Job, Ledger, Receipt, Refusal, Release,
    RunTerms, events::bounded, outcome::Rejection, pipeline::Tie, versions::LISTED,
};

/// Of one team's services, those that may wait at once. The leader looks at each twice a second.
const MAX_WAITING: usize = 200;
/// Stands for a job's waiting version in the index of followers. No run that waits has this id.
const AS_A_RUN: u32 = 0;
/// How the events of a version that has not started begin.
pub(crate) const ACCEPTED: &str = "a version that ";
pub(crate) const DROPPED: &str = "the version that waited was not started: ";

/// A version that had to wait.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Waited {
    /// Its number. Versions start in order, so it takes a new one whenever a scale, a restart or an
    /// automatic rollback goes before it.
    pub version: u32,
    /// The number with which it was accepted.
    pub(crate) first: u32,
    /// The log index at which it was accepted.
    pub index: u64,
    /// When that was.
    pub time: UnixMillis,
    /// The name of the token that asked for it.
    pub by: Option<Arc<str>>,
    /// What differs from the version that ran then.
    pub changes: Arc<str>,
    /// How far it has come.
    pub state: WaitState,
}

/// How far such a version has come.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum WaitState {
    /// Only a job's newest version waits.
    Waiting(Waiting),
    /// It became the job's present version.
    Started,
    /// It cannot start, for this reason.
    Dropped(String),
    /// A client gave it up, in this way.
    Withdrawn(String),
}

/// A version that has yet to start.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Waiting {
    /// As declared.
    pub spec: Arc<JobSpec>,
    /// The runs and rollouts that it still waits for.
    pub(crate) awaits: Box<[Tie]>,
    /// The replicas that a `scale` has asked for since.
    pub count: Option<u32>,
    /// Why it cannot start, though its turn has come.
    pub obstacle: Option<String>,
}

/// A change to a service's version that waits.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum DeferralChange {
    /// As `Wait`, in cluster version 3.
    Defer(Arc<JobSpec>),
    /// Records why a version whose turn has come cannot start.
    Block(JobKey, String),
    /// Gives up a version that cannot start, for this reason.
    Drop(JobKey, String),
    /// Accepts a version in place of any other that waits, with what it changes.
    Wait(Arc<JobSpec>, Arc<str>),
    /// Gives a version up, because a client did this.
    Withdraw(JobKey, String),
    /// Has a version start with this many replicas.
    Scale(JobKey, u32),
}

/// Whether the jobs in a service's `after` let a version start.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Turn {
    /// They do.
    Come,
    /// Not until these have succeeded.
    Later(Vec<Tie>),
    /// They never will, with the reason.
    Never(String),
}

/// What the planner needs to start a version.
#[derive(Clone, Debug)]
pub struct Pending {
    /// The version.
    pub waiting: Waiting,
    /// The name of the token that asked for it.
    pub by: Option<Arc<str>>,
    /// Whether it may start.
    pub turn: Turn,
}

impl Waited {
    /// The version, while it waits.
    pub fn waiting(&self) -> Option<&Waiting> {
        match &self.state {
            WaitState::Waiting(waiting) => Some(waiting),
            _ => None,
        }
    }

    /// Each version that went before it took one number, and it took the next.
    fn has_had(&self, number: u32) -> bool {
        (self.first..=self.version).contains(&number) && (number - self.first).is_multiple_of(2)
    }
}

impl Event {
    /// Whether it tells of a version that waits or was dropped, and so changed no replica.
    pub fn is_of_unstarted_version(&self) -> bool {
        let opening = match self.kind {
            EventKind::Submitted => ACCEPTED,
            EventKind::RolloutFailed => DROPPED,
            _ => return false,
        };
        self.reason.as_ref().is_some_and(|it| it.starts_with(opening))
    }
}

impl Job {
    /// Its latest versions that had to wait, oldest first.
    pub fn waits(&self) -> &[Waited] {
        &self.waits
    }

    /// Its version that waits.
    pub fn waiting(&self) -> Option<&Waiting> {
        self.waits.last()?.waiting()
    }

    /// Its newest version, if that waits or never started.
    pub fn unstarted(&self) -> Option<&Waited> {
        self.waits.last().filter(|it| it.version > self.current.version)
    }

    /// The number of its newest version, started or not.
    pub fn latest_version(&self) -> u32 {
        self.unstarted().map_or(self.current.version, |it| it.version)
    }

    /// The version that was accepted or known under `number`, if it had to wait.
    pub fn waited(&self, number: u32) -> Option<&Waited> {
        self.waits.iter().rfind(|it| it.has_had(number))
    }

    /// Whether any of its versions has started. Until one has, it is a stopped job of version 0.
    pub fn has_started(&self) -> bool {
        self.current.version > 0
    }

    /// The number of the version that `declaration` makes.
    pub(crate) fn number_for(&self, declaration: &Declaration) -> u32 {
        self.latest_version() + u32::from(!self.is_started_by(declaration))
    }

    fn is_started_by(&self, Declaration { spec, cause, has_waited, .. }: &Declaration) -> bool {
        *cause == Cause::Submit && self.waiting().is_some_and(|it| *has_waited || it.spec == *spec)
    }

    pub(crate) fn newest_wait_mut(&mut self) -> &mut Waited {
        Arc::make_mut(&mut self.waits).last_mut().expect("the caller has found the version")
    }

    pub(crate) fn waiting_mut(&mut self) -> &mut Waiting {
        match &mut self.newest_wait_mut().state {
            WaitState::Waiting(waiting) => waiting,
            _ => unreachable!("the caller has found the version"),
        }
    }
}

impl DeferralChange {
    pub(crate) fn apply(
        &self,
        ledger: &mut Ledger,
        receipt: &mut Receipt,
    ) -> Result<(), Rejection> {
        if !ledger.numbers_waiting_versions() {
            return self.apply_in_version_3(ledger, receipt);
        }
        let job_of = |name: &JobKey| {
            let job = ledger.job_named(name.as_str()).filter(|job| job.waiting().is_some());
            job.map(|job| job.id).ok_or(Conflict::Job)
        };
        match self {
            Self::Defer(spec) => ledger.accept_to_wait(spec, "".into(), receipt)?,
            Self::Wait(spec, changes) => ledger.accept_to_wait(spec, changes.clone(), receipt)?,
            Self::Block(name, reason) => {
                let id = job_of(name)?;
                ledger.job_mut(id).waiting_mut().obstacle = Some(bounded(reason).into());
                ledger.record(Event::new(EventKind::Blocked).job(name).because(&**reason));
            }
            Self::Drop(name, reason) => {
                let id = job_of(name)?;
                ledger.end_wait(id, WaitState::Dropped(bounded(reason).into()));
                ledger.index_job(id);
            }
            Self::Withdraw(name, reason) => {
                // The ledger may have dropped it since this was planned.
                let Ok(id) = job_of(name) else { return Ok(()) };
                ledger.end_wait(id, WaitState::Withdrawn(reason.clone()));
                ledger.index_job(id);
                (receipt.index, receipt.job) = (ledger.version.index, Some(id));
                (receipt.unchanged, receipt.withdrawn) =
                    (false, Some(ledger.jobs[&id].latest_version()));
            }
            Self::Scale(name, count) => {
                if let Ok(id) = job_of(name) {
                    ledger.job_mut(id).waiting_mut().count = Some(*count);
                }
            }
        }
        Ok(())
    }
}

impl Ledger {
    /// Whether a version that waits belongs to its job. Until then, see `deferred.rs`.
    pub fn numbers_waiting_versions(&self) -> bool {
        self.cluster_version() >= 4
    }

    /// The service's version that waits, if it has one.
    pub fn waiting_version(&self, name: &JobKey) -> Option<&Arc<JobSpec>> {
        let own = self.job_named(name.as_str()).and_then(Job::waiting).map(|it| &it.spec);
        own.or_else(|| self.deferred.get(name)?.spec())
    }

    /// The version that a conditional write must name: the one that waits, or else the one that runs, or 0.
    pub fn version_to_match(&self, name: &JobKey) -> u32 {
        let job = self.job_named(name.as_str());
        match self.waiting_version(name) {
            Some(_) => {
                let is_unnumbered = !self.numbers_waiting_versions();
                job.map_or(0, Job::latest_version) + u32::from(is_unnumbered)
            }
            None => job.filter(|job| !job.stopped).map_or(0, |job| job.current.version),
        }
    }

    /// The jobs that have a version which waits.
    pub fn pending_jobs(&self) -> impl Iterator<Item = JobId> {
        self.pending.iter().copied().chain(self.still_deferred().map(|(it, _)| it.id))
    }

    /// The version that waits in one of those.
    pub fn pending(&self, id: JobId) -> Option<Pending> {
        let Some(job) = self.job(id) else { return self.pending_in_version_3(id) };
        let (waiting, by) = (job.waiting()?.clone(), job.waits.last()?.by.clone());
        let turn = self.turn_after(&waiting.awaits, u64::MAX);
        Some(Pending { waiting, by, turn })
    }

    /// What the version waits for, in words.
    pub fn explain_waiting(&self, waiting: &Waiting) -> String {
        self.explain_turn(self.turn_after(&waiting.awaits, u64::MAX), waiting.obstacle.as_deref())
    }

    pub(crate) fn explain_turn(&self, turn: Turn, obstacle: Option<&str>) -> String {
        match (turn, obstacle) {
            (Turn::Later(ties), _) => format!("waits for {}", self.describe_all(&ties)),
            (Turn::Never(reason), _) => format!("will not start, since {reason}"),
            (Turn::Come, Some(obstacle)) => format!("waits for room: {obstacle}"),
            (Turn::Come, None) => "is about to start".into(),
        }
    }

    /// Whether `spec` may start, if it is applied now.
    pub fn turn_of(&self, spec: &JobSpec) -> Turn {
        self.turn_after(&self.runs_to_follow(spec, &RunTerms::default()), u64::MAX)
    }

    /// For `since`, see [`Self::state_of_service`].
    pub(crate) fn turn_after(&self, ties: &[Tie], since: u64) -> Turn {
        if let Some(reason) = ties.iter().find_map(|it| self.dead_end_since(it, since)) {
            return Turn::Never(reason);
        }
        let open = ties.iter().filter(|it| self.state_of_run(it) != Some(RunState::Succeeded));
        let open = Vec::from_iter(open.cloned());
        if open.is_empty() { Turn::Come } else { Turn::Later(open) }
    }

    /// `waiting` are the names of all the services that wait now.
    pub(crate) fn check_room_to_wait<'a>(
        name: &JobKey,
        waiting: impl Iterator<Item = &'a JobKey>,
    ) -> Result<(), Refusal> {
        if waiting.filter(|it| it.team() == name.team() && *it != name).count() < MAX_WAITING {
            return Ok(());
        }
        Err(Refusal::Limit(format!(
            "the team has its limit of {MAX_WAITING} services that wait for other jobs; try again later"
        )))
    }

    fn accept_to_wait(
        &mut self,
        spec: &Arc<JobSpec>,
        changes: Arc<str>,
        receipt: &mut Receipt,
    ) -> Result<(), Refusal> {
        let name = &spec.name;
        Self::check_room_to_wait(name, self.pending.iter().map(|id| self.jobs[id].name()))?;
        self.team(name.team())?;
        self.access.check_secrets(name, &spec.template)?;
        let mut ties = self.runs_to_follow(spec, &RunTerms::default()).into_vec();
        let same = self.job_named(name.as_str()).and_then(|job| Some((job.id, job.waiting()?)));
        let same = same.filter(|(_, it)| it.spec == *spec && it.count.is_none());
        receipt.unchanged = same.is_some();
        let id = match same {
            // The same command may have started further runs for it to follow.
            Some((id, waiting)) => {
                ties.extend(waiting.awaits.iter().cloned());
                ties.sort();
                ties.dedup();
                id
            }
            None => self.add_waiting_version(spec, changes),
        };
        self.tie_waiting_version(id, ties.into());
        let waited = self.jobs[&id].waits.last().cloned().expect("it has just been added");
        (receipt.version, receipt.deferred) = (waited.version, Some(waited.index));
        if let Some(waiting) = waited.waiting().filter(|_| !receipt.unchanged) {
            let told =
                format!("{ACCEPTED}{} (version {})", self.explain_waiting(waiting), waited.version);
            self.record(Event::new(EventKind::Submitted).job(name).because(&*told));
        }
        self.review_waiting_version(id);
        self.index_job(id);
        Ok(())
    }

    /// Gives the job, which is created if need be, a newest version that waits for nothing yet.
    pub(crate) fn add_waiting_version(&mut self, spec: &Arc<JobSpec>, changes: Arc<str>) -> JobId {
        let known = self.job_named(spec.name.as_str()).map(|job| job.id);
        let id = known.unwrap_or_else(|| {
            let id = self.create(Release::unstarted(spec));
            self.job_mut(id).stopped = true;
            self.spec_bytes += self.jobs[&id].spec_bytes();
            id
        });
        let version = self.jobs[&id].latest_version() + 1;
        self.give_way(id, version);
        let waiting =
            Waiting { spec: spec.clone(), awaits: Box::default(), count: None, obstacle: None };
        let (index, time, by) = (self.version.index, self.stamp.wall, self.events.by.clone());
        let state = WaitState::Waiting(waiting);
        let job = self.job_mut(id);
        let bytes_before = job.spec_bytes();
        if !job.has_started() {
            (job.current, job.templates) = (Release::unstarted(spec), Default::default());
        }
        let kept = job.waits[job.waits.len().saturating_sub(LISTED - 1)..].iter().cloned();
        let newest = Waited { version, first: version, index, time, by, changes, state };
        job.waits = kept.chain([newest]).collect();
        self.recount_spec_bytes(id, bytes_before);
        id
    }

    /// Also keeps the index of followers in step.
    pub(crate) fn tie_waiting_version(&mut self, id: JobId, ties: Box<[Tie]>) {
        let before = std::mem::replace(&mut self.job_mut(id).waiting_mut().awaits, ties.clone());
        for (job, _) in before {
            self.followers.remove(&(job, id, AS_A_RUN));
        }
        self.followers.extend(ties.into_iter().map(|(job, _)| (job, id, AS_A_RUN)));
    }

    /// Notes what has succeeded of all that the job's version waits for, or drops it if any has not.
    pub(crate) fn review_waiting_version(&mut self, id: JobId) {
        let Some(waiting) = self.jobs[&id].waiting() else { return };
        let open = match self.turn_after(&waiting.awaits, u64::MAX) {
            Turn::Never(reason) => return self.end_wait(id, WaitState::Dropped(reason)),
            Turn::Later(open) => open,
            Turn::Come => Vec::new(),
        };
        if *open != *waiting.awaits {
            self.tie_waiting_version(id, open.into());
        }
    }

    /// Starts, withdraws or renumbers the job's waiting version, as `release` is about to be declared.
    pub(crate) fn pass_waiting_version(
        &mut self,
        id: JobId,
        declaration: &Declaration,
        release: &mut Release,
    ) {
        let job = &self.jobs[&id];
        let Some(waiting) = job.waiting() else { return };
        if job.is_started_by(declaration) {
            release.scaled |= declaration.has_waited && waiting.count.is_some();
            self.end_wait(id, WaitState::Started);
        } else if declaration.cause == Cause::Submit {
            self.give_way(id, release.version);
        } else {
            self.job_mut(id).newest_wait_mut().version = release.version + 1;
        }
    }

    fn give_way(&mut self, id: JobId, version: u32) {
        if self.jobs[&id].waiting().is_some() {
            let reason = format!("version {version} was applied in its place");
            self.end_wait(id, WaitState::Withdrawn(reason));
        }
    }

    pub(crate) fn end_wait(&mut self, id: JobId, state: WaitState) {
        self.tie_waiting_version(id, Box::default());
        if let WaitState::Dropped(reason) | WaitState::Withdrawn(reason) = &state {
            let job = &self.jobs[&id];
            let told = format!("{DROPPED}{reason} (version {})", job.latest_version());
            self.record(Event::new(EventKind::RolloutFailed).job(job.name()).because(&*told));
            self.ended_runs.insert(id);
        }
        let job = self.job_mut(id);
        let bytes_before = job.spec_bytes();
        job.newest_wait_mut().state = state;
        self.recount_spec_bytes(id, bytes_before);
    }
}

impl Release {
    /// Stands for the present version of a job that has had none.
    fn unstarted(spec: &Arc<JobSpec>) -> Self {
        Self {
            version: 0,
            revision: 0,
            spec: spec.clone(),
            cpu: spec.cpu,
            replicas: spec.shape.count(),
            profile: None,
            untested: false,
            ceiling: None,
            scaled: false,
            ran_badly: false,
            watch: None,
            is_left: false,
            is_of_a_run: false,
        }
    }
}
