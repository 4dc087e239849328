//! A service's versions, as the runs and versions that follow them see them.

use std::collections::BTreeSet;

use tailbound_model::{JobId, JobKey, RunState};

use super::Tie;
use crate::{Cause, Conflict, Job, Ledger, Rollout, WaitState};

/// Set in the number of a [`Tie`] that names a version. No job has that many runs.
const VERSION: u32 = 1 << 31;

impl Job {
    fn is_service(&self) -> bool {
        !self.spec().shape.is_batch() || self.waiting().is_some()
    }

    /// Whether it has rolled out replicas with no `ready` check, which have yet to be seen to last.
    pub fn has_yet_to_last(&self) -> bool {
        (self.rollout, self.stopped) == (Rollout::Complete, false)
            && !self.spec().shape.is_batch()
            && self.spec().template.ready.is_none()
            && self.lasted != Some(self.current.revision)
    }

    /// How a version stands that had not succeeded when it was last looked at.
    fn state_of_version(&self, number: u32) -> RunState {
        let version = match self.waited(number).map(|it| (&it.state, it.version)) {
            Some((WaitState::Waiting(_), _)) => return RunState::Waiting,
            Some((WaitState::Dropped(_) | WaitState::Withdrawn(_), _)) => return RunState::Skipped,
            Some((WaitState::Started, version)) => version,
            None => number,
        };
        // A scale or a restart goes on with the rollout that it finds.
        let goes_on = |it: u32| {
            let note = self.notes.iter().find(|note| note.version == it);
            note.is_some_and(|note| matches!(note.cause, Cause::Scale | Cause::Restart))
        };
        match self.rollout {
            _ if self.stopped => RunState::Stopped,
            _ if !self.versions_since(version).all(goes_on) => RunState::Failed,
            Rollout::Failed => RunState::Failed,
            Rollout::Complete if !self.has_yet_to_last() => RunState::Succeeded,
            Rollout::Complete | Rollout::Rolling | Rollout::RollingBack => RunState::Running,
        }
    }
}

impl Ledger {
    /// What stands for the newest version of `job` in a tie, if it is a service.
    pub(super) fn version_to_follow(&self, job: &Job) -> Option<u32> {
        let version = job.waiting().map_or(job.current.version, |_| job.latest_version());
        (job.is_service() && self.numbers_waiting_versions()).then_some(VERSION | version)
    }

    /// The version of `job` that a tie's `number` names, and how it stands.
    pub(super) fn awaited_version(&self, job: &Job, number: u32) -> Option<(u32, RunState)> {
        // The tie may be older than the job, and then names whatever that does first.
        let is_first = number == 1 && job.is_service() && job.runs().is_empty();
        let version = number & !VERSION;
        (self.numbers_waiting_versions() && (number & VERSION != 0 || is_first))
            .then(|| (version, job.state_of_version(version)))
    }

    /// The service, if all that `tie` still waits for is that its replicas last.
    pub fn yet_to_last(&self, (name, number): &Tie) -> Option<&Job> {
        let job = self.job_named(name.as_str()).filter(|job| job.has_yet_to_last())?;
        (self.awaited_version(job, *number)?.1 == RunState::Running).then_some(job)
    }

    /// The jobs that some run or version waits for.
    pub fn awaited_jobs(&self) -> impl Iterator<Item = &Job> {
        let next = |(name, ..): &&(JobKey, JobId, u32)| {
            self.followers.range((name.clone(), JobId(u64::MAX), u32::MAX)..).next()
        };
        let names = std::iter::successors(self.followers.get_min(), next);
        names.filter_map(|(name, ..)| self.job_named(name.as_str()))
    }

    /// Whether something waits for the replicas of `job` to last.
    pub fn is_awaited_to_last(&self, job: &Job) -> bool {
        job.has_yet_to_last() && self.waiting_to_last(job).next().is_some()
    }

    /// The runs that do, each with its own job. `None` is that job's waiting version.
    fn waiting_to_last<'a>(&'a self, job: &'a Job) -> impl Iterator<Item = (JobId, Option<u32>)> {
        self.followers_of(job.name()).filter_map(move |(id, run)| {
            let follower = &self.jobs[&id];
            let (ties, run) = match follower.run_numbered(run) {
                Some(run) => (&run.awaits, Some(run.id)),
                None => (&follower.waiting()?.awaits, None),
            };
            let is_it = |tie: &Tie| tie.0 == *job.name() && self.yet_to_last(tie).is_some();
            ties.iter().any(is_it).then_some((id, run))
        })
    }

    /// Lets go, or gives up, what waits for the replicas of `version` to last.
    pub(crate) fn note_lives(
        &mut self,
        id: JobId,
        version: u32,
        failure: Option<&str>,
    ) -> Result<(), Conflict> {
        let job = self.active_job(id)?;
        if job.current.version != version {
            return Err(Conflict::Job);
        }
        let Some(reason) = failure.map(crate::events::bounded) else {
            self.job_mut(id).lasted = Some(job.current.revision);
            self.ended_runs.insert(id);
            return Ok(());
        };
        for (follower, run) in Vec::from_iter(self.waiting_to_last(job)) {
            match run {
                Some(run) => self.skip(follower, run, reason),
                None => self.end_wait(follower, WaitState::Dropped(reason.into())),
            }
            self.index_job(follower);
        }
        Ok(())
    }

    /// In cluster version 3 a run waited for whichever version a service had. It now keeps to the newest.
    pub(crate) fn tie_runs_to_versions(&mut self) {
        for (id, run) in BTreeSet::from_iter(self.followers.iter().map(|it| (it.1, it.2))) {
            let tie = |(name, number): &Tie| {
                let version = self.with_job(name, |job| self.version_to_follow(job)).flatten();
                (name.clone(), version.unwrap_or(*number))
            };
            if let Some(waiting) = self.jobs[&id].run_numbered(run) {
                self.set_awaited(id, run, waiting.awaits.iter().map(tie).collect());
            }
        }
    }
}
