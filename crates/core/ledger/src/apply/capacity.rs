//! What is learned of a service's capacity, and the load tests that hold its replicas back.

use std::sync::Arc;

use tailbound_model::{JobId, Point, Profile};
use tailbound_wire::{SharedLimit, TestResult};

use crate::{Conflict, HostId, Job, Ledger, TaskRef, Trial};

impl Ledger {
    pub(crate) fn learn_profile(
        &mut self,
        id: JobId,
        version: u32,
        profile: &Arc<Profile>,
        vouch: bool,
    ) -> Result<(), Conflict> {
        if self.active_job(id)?.current.version != version {
            return Err(Conflict::Job);
        }
        self.list_profiled(id, false);
        let job = self.job_mut(id);
        job.current.profile = Some(profile.clone());
        job.vouched = vouch.then_some(version).or(job.vouched);
        self.list_profiled(id, true);
        Ok(())
    }

    pub(crate) fn drive(&mut self, task: TaskRef) -> Result<(), Conflict> {
        let id = self.task(task).filter(|task| task.trial.is_some()).ok_or(Conflict::Task)?.job;
        if self.cluster_version() >= 3 {
            self.job_mut(id).shared_limit = self.shared_limit(&self.jobs[&id]);
        }
        let now = self.stamp.steady;
        self.edit_task(task, |task| task.trial = Some(Trial::Driven(now)));
        self.reassign(task.host);
        Ok(())
    }

    /// A version that serves, and mostly waits, may depend on something that the cluster does not know.
    fn shared_limit(&self, job: &Job) -> Option<SharedLimit> {
        let dependencies = self.dependencies(job);
        let serving = job.stable().filter(|it| it.version != job.current.version);
        let waits = |profile: &Arc<Profile>| profile.points.iter().any(Point::mostly_waits);
        if dependencies.is_empty() && !serving.and_then(|it| it.profile.as_ref()).is_some_and(waits)
        {
            return None;
        }
        let theirs = dependencies.iter().filter_map(|it| it.spec().template.promise.as_ref());
        let own = serving.into_iter().chain([&job.current]);
        let promises = own.filter_map(|it| it.spec.template.promise.as_ref()).chain(theirs.clone());
        let relied_on = dependencies.iter().filter_map(|it| Some(it.reliance()?.target));
        let targets = promises.flat_map(|it| it.targets.iter().copied()).chain(relied_on);
        Some(SharedLimit {
            target: targets.map(|it| it.latency).min()?,
            rate: theirs.map(|it| it.rate).min(),
        })
    }

    /// Keeps a host's result, if that test was ordered.
    pub(super) fn tested(&mut self, host: HostId, result: &TestResult) {
        let task = TaskRef { host, task: result.task };
        if self.task(task).is_some_and(|task| matches!(task.trial, Some(Trial::Driven(_)))) {
            self.edit_task(task, |task| task.trial = Some(Trial::Done(Arc::new(result.clone()))));
            self.reassign(host);
        }
    }

    pub(crate) fn publish(&mut self, id: JobId, version: u32) -> Result<(), Conflict> {
        let job = self.active_job(id)?;
        if job.current.version != version {
            return Err(Conflict::Job);
        }
        let tasks = self.tasks_of(job).map(|(task, _)| task);
        let held =
            tasks.filter(|task| task.trial.is_some() && task.revision == job.current.revision);
        let now = (self.stamp.steady, Some(self.stamp.wall));
        for task in held.map(|task| task.reference()).collect::<Vec<_>>() {
            self.edit_task(task, |task| (task.trial, (task.since, task.since_wall)) = (None, now));
            self.reassign(task.host);
        }
        self.job_mut(id).current.untested = false;
        Ok(())
    }
}
