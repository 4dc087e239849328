//! Versions of jobs, and their ends.

use std::{collections::BTreeMap, sync::Arc};

use crate::format1::model::{JobId, Millicores};

use crate::format1::{
    Afterwards, Cause, Conflict, Declaration, Event, EventKind, FailedVersion, Host, Intent, Job,
    Ledger, Refusal, Release, Rollout, Task, events::bounded, history::Chains, outcome::Rejection,
    queue::Queue,
};
const MAX_JOBS: usize = 1_000_000;

impl Job {
    fn revision_for(&self, declaration: &Declaration) -> u32 {
        let runs_the_same = |release: &&Release| {
            release.spec.template == declaration.spec.template
                && release.spec.shape.is_batch() == declaration.spec.shape.is_batch()
        };
        let kept = match declaration.cause {
            Cause::Restart => None,
            Cause::Submit => std::iter::once(&self.current).chain(&self.stable).find(runs_the_same),
            Cause::Rollback => self.stable.iter().find(runs_the_same),
        };
        kept.map_or(self.current.version + 1, |release| release.revision)
    }
}

impl Ledger {
    pub(super) fn declare(&mut self, declaration: &Declaration) -> Result<JobId, Rejection> {
        let Declaration { spec, parent, cpu, replicas, cause } = declaration;
        let before = self.job_named(spec.name.as_str());
        if before.map_or(0, |job| job.current.version) != *parent {
            return Err(Conflict::Job.into());
        }
        self.access.check_secrets(&spec.template)?;
        // Budgets bound committed work, which a flood of best-effort work must not shut out.
        if !spec.template.class.is_committed() {
            if before.is_none() && self.jobs.len() >= MAX_JOBS {
                let text =
                    format!("the cluster holds its limit of {MAX_JOBS} jobs; try again later");
                return Err(Refusal::Limit(text).into());
            }
            self.check_queue_room(*replicas)?;
        }
        // A rollback returns to a version that is kept already.
        if *cause != Cause::Rollback {
            self.check_spec_room(spec)?;
        }
        let bytes_before = before.map_or(0, Job::spec_bytes);

        let release = Release {
            version: parent + 1,
            revision: before.map_or(1, |job| job.revision_for(declaration)),
            spec: spec.clone(),
            cpu: *cpu,
            replicas: *replicas,
        };
        let id = match before {
            Some(job) => self.supersede(job.id, release),
            None => self.create(release),
        };
        let (index, stamp) = (self.version.index, self.stamp);
        let job = self.job_mut(id);
        job.templates.insert(job.current.revision, spec.template.clone());
        (job.declared_index, job.declared, job.scheduled) = (index, stamp.steady, stamp.wall);
        job.rollout = match cause {
            _ if spec.shape.is_batch() => Rollout::Complete,
            Cause::Rollback => Rollout::RollingBack,
            Cause::Submit | Cause::Restart => Rollout::Rolling,
        };
        self.recount_spec_bytes(id, bytes_before);
        let note = match cause {
            Cause::Submit => "",
            Cause::Restart => ", a restart",
            Cause::Rollback => ", a rollback",
        };
        let reason = format!("version {}{note}", parent + 1);
        self.record(Event::new(EventKind::Submitted).job(&spec.name).because(&*reason));
        self.fill_queue(id);
        self.list_resized(id, true);
        self.index_job(id);
        Ok(id)
    }

    fn recount_spec_bytes(&mut self, id: JobId, before: u64) {
        self.spec_bytes = self.spec_bytes - before + self.jobs[&id].spec_bytes();
    }

    fn create(&mut self, current: Release) -> JobId {
        self.last_job += 1;
        let id = JobId(self.last_job);
        self.job_ids.insert(current.spec.name.clone(), id);
        let job = Job {
            id,
            current,
            stable: None,
            declared_index: 0,
            declared: self.stamp.steady,
            rollout: Rollout::Rolling,
            failed_version: None,
            stopped: false,
            blocked: None,
            blocked_at: self.stamp.steady,
            moved: None,
            live: imbl::OrdMap::new(),
            queued_since: self.stamp.steady,
            succeeded: 0,
            failed: 0,
            scheduled: self.stamp.wall,
            harms: BTreeMap::new(),
            sensitive_to: Vec::new(),
            templates: BTreeMap::new(),
            queue: Queue::default(),
            finished: Chains::default(),
            ended: None,
        };
        self.jobs.insert(id, Arc::new(job));
        id
    }

    fn supersede(&mut self, id: JobId, release: Release) -> JobId {
        let to_batch = release.spec.shape.is_batch();
        self.list_resized(id, false);
        self.clear_queue(id);
        self.stop_tasks(id, |task| {
            to_batch || task.batch || task.is_stopping() || matches!(task.intent, Intent::Wait(_))
        });
        let job = self.jobs[&id].clone();
        let mut in_use: Vec<u32> = self.tasks_of(&job).map(|(task, _)| task.revision).collect();
        job.live.values().for_each(|host| self.reassign(*host));
        // A client can see every replica ready before the planner has recorded the rollout's end.
        let serving = |(task, host): (&Task, &Host)| job.is_current(task) && task.is_ready(host);
        let good = job.rollout == Rollout::Complete
            || job.live.len() == job.current.replicas as usize && self.tasks_of(&job).all(serving);

        let job = self.job_mut(id);
        let before = std::mem::replace(&mut job.current, release);
        if job.stopped || before.spec.shape.is_batch() != to_batch {
            job.stable = None;
        } else if good {
            job.stable = Some(before);
        }
        in_use.extend(job.stable.as_ref().map(|stable| stable.revision));
        job.templates.retain(|revision, _| in_use.contains(revision));
        (job.stopped, job.blocked, job.succeeded, job.failed) = (false, None, 0, 0);
        id
    }

    fn stop_tasks(&mut self, id: JobId, chosen: impl Fn(&Task) -> bool) {
        let tasks = self.tasks_of(&self.jobs[&id]).filter(|(task, _)| chosen(task));
        for task in tasks.map(|(task, _)| task.reference()).collect::<Vec<_>>() {
            self.stop_task(task, Afterwards::Nothing, None);
        }
    }

    pub(super) fn stop_job(&mut self, id: JobId) -> Result<bool, Conflict> {
        let job = self.job(id).ok_or(Conflict::Job)?;
        if job.stopped {
            return Ok(false);
        }
        self.record(Event::new(EventKind::JobStopped).job(job.name()));
        self.list_resized(id, false);
        let job = self.job_mut(id);
        (job.stopped, job.blocked) = (true, None);
        self.clear_queue(id);
        self.stop_tasks(id, |_| true);
        self.index_job(id);
        Ok(true)
    }

    pub(super) fn settle(
        &mut self,
        id: JobId,
        version: u32,
        failure: Option<&str>,
    ) -> Result<(), Conflict> {
        if self.active_job(id)?.current.version != version {
            return Err(Conflict::Job);
        }
        let job = self.job_mut(id);
        let bytes_before = job.spec_bytes();
        let (kind, reason) = if let Some(reason) = failure {
            if job.rollout == Rollout::RollingBack {
                // The version that it left is not one to return to.
                job.stable.take_if(|stable| stable.revision != job.current.revision);
            }
            job.rollout = Rollout::Failed;
            job.failed_version = Some(FailedVersion { version, reason: bounded(reason).into() });
            (EventKind::RolloutFailed, format!("version {version}: {reason}"))
        } else {
            job.rollout = Rollout::Complete;
            (EventKind::RolledOut, format!("version {version}"))
        };
        let event = Event::new(kind).job(job.name()).because(&*reason);
        self.record(event);
        self.recount_spec_bytes(id, bytes_before);
        Ok(())
    }

    pub(super) fn size(
        &mut self,
        id: JobId,
        cpu: Millicores,
        replicas: u32,
        reason: &str,
    ) -> Result<(), Conflict> {
        if !self.active_job(id)?.class().is_committed() {
            return Err(Conflict::Job);
        }
        self.list_resized(id, false);
        let job = self.job_mut(id);
        (job.current.cpu, job.current.replicas) = (cpu, replicas);
        let (event, live) = (Event::new(EventKind::Sized).job(job.name()), job.live.clone());
        live.values().for_each(|host| self.reassign(*host));
        self.list_resized(id, true);
        self.record(event.because(reason));
        Ok(())
    }

    pub(super) fn block(&mut self, id: JobId, reason: Option<&str>) -> Result<(), Conflict> {
        let name = self.active_job(id)?.name().clone();
        let now = self.stamp.steady;
        let job = self.job_mut(id);
        let before = std::mem::replace(&mut job.blocked, reason.map(|text| bounded(text).into()));
        job.blocked_at = now;
        if reason.is_some() && before.is_none() {
            self.record(Event::new(EventKind::Blocked).job(&name).because(reason));
        }
        Ok(())
    }
}
