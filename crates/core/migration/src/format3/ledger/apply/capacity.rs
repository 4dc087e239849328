use std::sync::Arc;

use crate::format3::model::{JobId, Profile};
use crate::format3::wire::TestResult;

use crate::format3::ledger::{Conflict, HostId, Ledger, TaskRef, Trial};

impl Ledger {
    pub(super) fn learn_profile(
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

    pub(super) fn drive(&mut self, task: TaskRef) -> Result<(), Conflict> {
        self.task(task).filter(|task| task.trial.is_some()).ok_or(Conflict::Task)?;
        let now = self.stamp.steady;
        self.edit_task(task, |task| task.trial = Some(Trial::Driven(now)));
        self.reassign(task.host);
        Ok(())
    }
    pub(super) fn tested(&mut self, host: HostId, result: &TestResult) {
        let task = TaskRef { host, task: result.task };
        if self.task(task).is_some_and(|task| matches!(task.trial, Some(Trial::Driven(_)))) {
            self.edit_task(task, |task| task.trial = Some(Trial::Done(Arc::new(result.clone()))));
            self.reassign(host);
        }
    }

    pub(super) fn publish(&mut self, id: JobId, version: u32) -> Result<(), Conflict> {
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
