//! Versions of services that wait for the jobs in their `after`.
//!
//! Such a version is only a request that the ledger keeps. The planner submits it when its turn comes, so
//! until then the service is replaced, drained and scaled exactly as before.

use std::{collections::BTreeSet, sync::Arc};

use serde::{Deserialize, Serialize};
use tailbound_model::{JobId, JobKey, JobSpec, RunState};

use crate::{
    Cause, Conflict, Declaration, Event, EventKind, FINISHED_RETENTION, Job, Ledger, Receipt,
    Refusal, Rollout, RunTerms, Steady, events::bounded, outcome::Rejection,
};

/// Of one team's services, those that may wait at once. The leader looks at each twice a second.
const MAX_WAITING: usize = 200;

/// A service's latest version that had to wait.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Deferred {
    /// Names it to the reconciler, since its job may not exist yet. No job has this id.
    pub id: JobId,
    /// The log index at which it was accepted, by which clients name it.
    pub index: u64,
    /// The name of the token that asked for it.
    pub by: Option<Arc<str>>,
    /// How far it has come.
    pub state: DeferredState,
    /// The log index at which that last changed, and the time.
    changed: (u64, Steady),
}

/// How far a deferred version has come.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum DeferredState {
    /// It waits: for room if it has an obstacle, and otherwise for other jobs.
    Waiting(Arc<JobSpec>, Option<String>),
    /// It has become this version.
    Started(u32),
    /// It will never start, for this reason.
    Dropped(String),
}

/// A change to a deferred version.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum DeferralChange {
    /// Keeps this version for later, in place of any other that waits.
    Defer(Arc<JobSpec>),
    /// Records why a version whose turn has come cannot start.
    Block(JobKey, String),
    /// Gives a version up, for this reason.
    Drop(JobKey, String),
}

/// Whether the jobs in a service's `after` let a version start.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Turn {
    /// They do.
    Come,
    /// Not yet, with what it waits for.
    Later(String),
    /// They never will, with the reason.
    Never(String),
}

impl Deferred {
    /// The version, while it waits.
    pub fn spec(&self) -> Option<&Arc<JobSpec>> {
        match &self.state {
            DeferredState::Waiting(spec, _) => Some(spec),
            _ => None,
        }
    }
}

impl DeferralChange {
    pub(crate) fn apply(
        &self,
        ledger: &mut Ledger,
        receipt: &mut Receipt,
    ) -> Result<(), Rejection> {
        match self {
            Self::Defer(spec) => {
                receipt.deferred = Some(ledger.defer(spec)?);
                let job = ledger.job_named(spec.name.as_str());
                receipt.version = job.map_or(0, |job| job.current.version);
            }
            Self::Block(name, reason) => {
                let spec = ledger.waiting_version(name).ok_or(Conflict::Job)?.clone();
                ledger.record(Event::new(EventKind::Blocked).job(name).because(&**reason));
                ledger
                    .set_deferred(name, DeferredState::Waiting(spec, Some(bounded(reason).into())));
            }
            Self::Drop(name, reason) => {
                ledger.waiting_version(name).ok_or(Conflict::Job)?;
                ledger.drop_deferred(name, reason);
            }
        }
        Ok(())
    }
}

impl Ledger {
    /// The service's latest version that had to wait. One that no longer waits is kept for an hour or more.
    pub fn deferred(&self, name: &JobKey) -> Option<&Deferred> {
        self.deferred.get(name)
    }

    /// The service's version that waits, if it has one.
    pub fn waiting_version(&self, name: &JobKey) -> Option<&Arc<JobSpec>> {
        self.deferred(name)?.spec()
    }

    /// Every version that waits, in order of name.
    pub fn waiting_versions(&self) -> impl Iterator<Item = (&Deferred, &Arc<JobSpec>)> {
        self.deferred.values().filter_map(|it| Some((it, it.spec()?)))
    }

    /// What the service's waiting version waits for, in words.
    pub fn explain_deferred(&self, name: &JobKey) -> Option<String> {
        let deferred = self.deferred(name)?;
        let DeferredState::Waiting(spec, obstacle) = &deferred.state else { return None };
        Some(match (self.turn_of(spec, deferred.index), obstacle) {
            (Turn::Later(awaited), _) => format!("waits for {awaited}"),
            (Turn::Never(reason), _) => format!("will not start, since {reason}"),
            (Turn::Come, Some(obstacle)) => format!("waits for room: {obstacle}"),
            (Turn::Come, None) => "is about to start".into(),
        })
    }

    /// Whether `spec` may start. A service that it follows counts as failed if a version of that has
    /// failed from log index `since` on.
    pub fn turn_of(&self, spec: &JobSpec, since: u64) -> Turn {
        let mut awaited = Vec::new();
        for run in self.runs_to_follow(spec, &RunTerms::default()) {
            if let Some(reason) = self.dead_end_since(&run, since) {
                return Turn::Never(reason);
            }
            if self.state_of_run(&run) != Some(RunState::Succeeded) {
                awaited.push(self.describe_awaited(&run));
            }
        }
        if awaited.is_empty() { Turn::Come } else { Turn::Later(awaited.join(" and for ")) }
    }

    /// How a service stands for the jobs that follow it, as if its rollout were a run. `None` for any other job.
    pub(crate) fn state_of_service(&self, name: &JobKey, since: u64) -> Option<RunState> {
        let of_job = |job: &Job| {
            (!job.spec().shape.is_batch()).then(|| match job.rollout {
                _ if job.stopped => RunState::Stopped,
                _ if job.undone_version().is_some() && job.declared_index >= since => {
                    RunState::Failed
                }
                Rollout::Failed => RunState::Failed,
                Rollout::Complete => RunState::Succeeded,
                // The old version serves for as long as a canary is held.
                _ if job.canary.is_some() => RunState::Succeeded,
                Rollout::Rolling | Rollout::RollingBack => RunState::Running,
            })
        };
        if self.cluster_version() < 3 {
            return None;
        }
        let present = self.with_job(name, of_job);
        match self.deferred(name).map(|it| (&it.state, it.changed.0)) {
            Some((DeferredState::Waiting(..), _)) => Some(RunState::Waiting),
            Some((DeferredState::Dropped(_), at)) if at >= since && present != Some(None) => {
                Some(RunState::Skipped)
            }
            _ => present.flatten(),
        }
    }

    fn defer(&mut self, spec: &Arc<JobSpec>) -> Result<u64, Refusal> {
        let name = &spec.name;
        // One that is about to be dropped must not take this request with it.
        if let Some(same) = self.deferred(name).filter(|it| it.spec() == Some(spec))
            && !matches!(self.turn_of(spec, same.index), Turn::Never(_))
        {
            return Ok(same.index);
        }
        let of_team = self.waiting_versions().filter(|(_, it)| it.name.team() == name.team());
        if of_team.filter(|(_, it)| it.name != *name).count() >= MAX_WAITING {
            return Err(Refusal::Limit(format!(
                "the team has its limit of {MAX_WAITING} services that wait for other jobs; try again later"
            )));
        }
        let changed = (self.version.index, self.stamp.steady);
        let is_kept = |it: &Deferred| {
            it.spec().is_some() || changed.1.since(it.changed.1) <= FINISHED_RETENTION
        };
        self.deferred = self.deferred.clone().into_iter().filter(|(_, it)| is_kept(it)).collect();
        self.last_job += 1;
        let (id, state) = (JobId(self.last_job), DeferredState::Waiting(spec.clone(), None));
        let (index, by) = (changed.0, self.events.by.clone());
        self.deferred.insert(name.clone(), Deferred { id, index, by, state, changed });
        let reason = format!("a version that {}", self.explain_deferred(name).unwrap_or_default());
        self.record(Event::new(EventKind::Submitted).job(name).because(&*reason));
        Ok(changed.0)
    }

    /// A client's file ends the wait, whether it is the one that waited or another.
    pub(crate) fn end_deferral(&mut self, Declaration { spec, parent, cause, .. }: &Declaration) {
        let waiting = self.waiting_version(&spec.name).filter(|_| *cause == Cause::Submit);
        let (Some(waiting), version) = (waiting, parent + 1) else { return };
        let state = match waiting == spec {
            true => DeferredState::Started(version),
            false => DeferredState::Dropped(format!("version {version} was applied in its place")),
        };
        self.set_deferred(&spec.name, state);
    }

    fn drop_deferred(&mut self, name: &JobKey, reason: &str) {
        let told = format!("the version that waited was not started: {reason}");
        self.record(Event::new(EventKind::RolloutFailed).job(name).because(&*told));
        self.set_deferred(name, DeferredState::Dropped(bounded(reason).into()));
        for follower in BTreeSet::from_iter(self.followers_of(name).map(|it| it.0)) {
            self.review_waits(follower);
            self.index_job(follower);
        }
    }

    fn set_deferred(&mut self, name: &JobKey, state: DeferredState) {
        let changed = (self.version.index, self.stamp.steady);
        if let Some(deferred) = self.deferred.get_mut(name) {
            (deferred.state, deferred.changed) = (state, changed);
        }
    }
}
