//! The rules of cluster version 3, in which a version that waits has no number and lies beside its job.
//!
//! A cluster keeps them only while it has a server of release 0.6. The entry that raises its version
//! hands every such version to its job, and nothing here is used again.

use std::{collections::BTreeSet, sync::Arc};

use serde::{Deserialize, Serialize};
use tailbound_model::{JobId, JobKey, JobSpec, RunState};

use crate::{
    Cause, Conflict, Declaration, DeferralChange, Event, EventKind, FINISHED_RETENTION, Job,
    Ledger, Pending, Receipt, Refusal, Rollout, RunTerms, Steady, Turn, WaitState, Waiting,
    events::bounded,
    outcome::Rejection,
    waiting::{ACCEPTED, DROPPED},
};

/// The reasons with which release 0.6 dropped a version at a client's request.
const WITHDRAWALS: [&str; 3] =
    ["the running version was applied", "the job was stopped", "the job was rolled back"];

/// A service's latest version that had to wait.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Deferred {
    /// Names it to the reconciler. No job has this id.
    pub(crate) id: JobId,
    /// The log index at which it was accepted, by which clients name it.
    index: u64,
    by: Option<Arc<str>>,
    state: DeferredState,
    /// The log index at which that last changed, and the time.
    changed: (u64, Steady),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
enum DeferredState {
    /// For room if it has an obstacle, and otherwise for other jobs.
    Waiting(Arc<JobSpec>, Option<String>),
    /// It has become this version.
    Started(u32),
    Dropped(String),
}

impl Deferred {
    pub(crate) fn spec(&self) -> Option<&Arc<JobSpec>> {
        match &self.state {
            DeferredState::Waiting(spec, _) => Some(spec),
            _ => None,
        }
    }
}

impl DeferralChange {
    pub(crate) fn apply_in_version_3(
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
            Self::Wait(..) | Self::Withdraw(..) | Self::Scale(..) => Err(Conflict::Premise)?,
        }
        Ok(())
    }
}

impl Ledger {
    /// A copy to read from, in which each version that waits belongs to its job, unless it does already.
    pub fn with_waiting_versions(&self) -> Option<Self> {
        let mut copy = (!self.deferred.is_empty()).then(|| self.clone())?;
        copy.number_waiting_versions();
        copy.events.clone_from(&self.events);
        Some(copy)
    }

    /// Takes the ledger from cluster version 3 to 4.
    pub(crate) fn number_waiting_versions(&mut self) {
        // A team could be removed while its version waited.
        let owned =
            self.deferred.clone().into_iter().filter(|(it, _)| self.team(it.team()).is_ok());
        self.deferred = owned.collect();
        let turns = self.still_deferred().map(|(it, spec)| self.turn_since(spec, it.index));
        let mut turns = Vec::from_iter(turns).into_iter();
        self.cluster_version = 4;
        let (mut waiting, by) = (Vec::new(), self.events.by.take());
        for (name, deferred) in std::mem::take(&mut self.deferred) {
            let _or_it_has_no_record = self.revive(name.as_str());
            let DeferredState::Waiting(spec, obstacle) = &deferred.state else {
                self.keep_outcome(&name, deferred);
                continue;
            };
            let id = self.add_waiting_version(spec, "".into());
            let waited = self.job_mut(id).newest_wait_mut();
            (waited.index, waited.by) = (deferred.index, deferred.by.clone());
            self.job_mut(id).waiting_mut().obstacle.clone_from(obstacle);
            waiting.push((id, spec.clone(), turns.next()));
        }
        // One may follow another, so all have their numbers first.
        self.tie_runs_to_versions();
        for (id, spec, _) in &waiting {
            self.tie_waiting_version(*id, self.runs_to_follow(spec, &RunTerms::default()));
        }
        for (id, _, turn) in waiting {
            match turn {
                Some(Turn::Never(reason)) => self.end_wait(id, WaitState::Dropped(reason)),
                _ => self.review_waiting_version(id),
            }
            self.index_job(id);
        }
        self.pass_on_ends();
        self.events.by = by;
    }

    /// Keeps what came of a version that no longer waits, unless another has come since.
    fn keep_outcome(&mut self, name: &JobKey, Deferred { index, by, state, .. }: Deferred) {
        let Some(job) = self.job_named(name.as_str()) else { return };
        let (id, next) = (job.id, job.current.version + 1);
        let (version, state) = match state {
            DeferredState::Started(version) if version < next => (version, WaitState::Started),
            DeferredState::Dropped(reason) if job.declared_index < index => {
                let is_withdrawn = WITHDRAWALS.contains(&&*reason);
                (next, if is_withdrawn { WaitState::Withdrawn } else { WaitState::Dropped }(reason))
            }
            _ => return,
        };
        let (first, time, changes) = (version, self.stamp.wall, "".into());
        self.job_mut(id).waits =
            [crate::Waited { version, first, index, time, by, changes, state }].into();
        self.index_job(id);
    }

    /// The log index of the service's last version that had to wait and why it was dropped, if it was.
    pub fn dropped_in_version_3(&self, name: &JobKey) -> Option<(u64, &str)> {
        match self.deferred.get(name)? {
            Deferred { index, state: DeferredState::Dropped(reason), .. } => Some((*index, reason)),
            _ => None,
        }
    }

    pub(crate) fn still_deferred(&self) -> impl Iterator<Item = (&Deferred, &Arc<JobSpec>)> {
        self.deferred.values().filter_map(|it| Some((it, it.spec()?)))
    }

    pub(crate) fn pending_in_version_3(&self, id: JobId) -> Option<Pending> {
        let deferred = self.deferred.values().find(|it| it.id == id)?;
        let DeferredState::Waiting(spec, obstacle) = deferred.state.clone() else { return None };
        let turn = self.turn_since(&spec, deferred.index);
        let waiting = Waiting { spec, awaits: Box::default(), count: None, obstacle };
        Some(Pending { waiting, by: deferred.by.clone(), turn })
    }

    fn turn_since(&self, spec: &JobSpec, since: u64) -> Turn {
        self.turn_after(&self.runs_to_follow(spec, &RunTerms::default()), since)
    }

    /// How a service stands for the jobs that follow it, as if its rollout were a run. It counts as failed
    /// if a version has failed from log index `since` on. `None` for any other job or cluster version.
    pub(crate) fn state_of_service(&self, name: &JobKey, since: u64) -> Option<RunState> {
        let of_job = |job: &Job| {
            (!job.spec().shape.is_batch()).then(|| match job.rollout {
                _ if job.stopped => RunState::Stopped,
                _ if job.undone_version().is_some() && job.declared_index >= since => {
                    RunState::Failed
                }
                Rollout::Failed => RunState::Failed,
                Rollout::Complete => RunState::Succeeded,
                _ if job.canary.is_some() => RunState::Succeeded,
                Rollout::Rolling | Rollout::RollingBack => RunState::Running,
            })
        };
        if self.cluster_version() != 3 {
            return None;
        }
        let present = self.with_job(name, of_job);
        match self.deferred.get(name).map(|it| (&it.state, it.changed.0)) {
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
        if let Some(same) = self.deferred.get(name).filter(|it| it.spec() == Some(spec))
            && !matches!(self.turn_since(spec, same.index), Turn::Never(_))
        {
            return Ok(same.index);
        }
        Self::check_room_to_wait(name, self.still_deferred().map(|(_, it)| &it.name))?;
        let changed = (self.version.index, self.stamp.steady);
        let is_kept = |it: &Deferred| {
            it.spec().is_some() || changed.1.since(it.changed.1) <= FINISHED_RETENTION
        };
        self.deferred = self.deferred.clone().into_iter().filter(|(_, it)| is_kept(it)).collect();
        self.last_job += 1;
        let (id, state) = (JobId(self.last_job), DeferredState::Waiting(spec.clone(), None));
        let (index, by) = (changed.0, self.events.by.clone());
        self.deferred.insert(name.clone(), Deferred { id, index, by, state, changed });
        let reason = format!("{ACCEPTED}{}", self.explain_turn(self.turn_since(spec, index), None));
        self.record(Event::new(EventKind::Submitted).job(name).because(&*reason));
        Ok(changed.0)
    }

    /// A client's file ends the wait, whether it is the one that waited or another.
    pub(crate) fn end_deferral(&mut self, Declaration { spec, parent, cause, .. }: &Declaration) {
        let waiting = self.deferred.get(&spec.name).and_then(Deferred::spec);
        let Some(waiting) = waiting.filter(|_| *cause == Cause::Submit) else { return };
        let version = parent + 1;
        let state = match waiting == spec {
            true => DeferredState::Started(version),
            false => DeferredState::Dropped(format!("version {version} was applied in its place")),
        };
        self.set_deferred(&spec.name, state);
    }

    fn drop_deferred(&mut self, name: &JobKey, reason: &str) {
        let told = format!("{DROPPED}{reason}");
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
