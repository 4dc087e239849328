use std::{collections::BTreeMap, sync::Arc};

use crate::format3::model::{JobId, Millicores, Shape};

use crate::format3::ledger::{
    Afterwards, Cause, Conflict, Declaration, Event, EventKind, FailedVersion, Host, Intent, Job,
    Ledger, Lengths, Refusal, Release, Rollout, Standing, Task, events::bounded, history::Chains,
    outcome::Rejection, queue::Queue,
};
const MAX_JOBS: usize = 1_000_000;

impl Job {
    fn revision_for(&self, declaration: &Declaration) -> u32 {
        let runs_the_same = |release: &&Release| {
            release.spec.template == declaration.spec.template
                && release.spec.shape.is_batch() == declaration.spec.shape.is_batch()
                // A load test needs a replica that has no traffic.
                && (release.spec.load_test == declaration.spec.load_test
                    || declaration.spec.load_test.is_none() && !release.untested)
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
        let Declaration { spec, parent, cpu, replicas, profile, cause } = declaration;
        let before = self.job_named(spec.name.as_str());
        if before.map_or(0, |job| job.current.version) != *parent {
            return Err(Conflict::Job.into());
        }
        self.access.check_secrets(&spec.template)?;
        self.check_volume_room(spec)?;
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

        let is_scheduled = matches!(spec.shape, Shape::Batch { schedule: Some(_), .. });
        let going = before.filter(|job| !job.stopped && job.spec().shape.is_batch());
        let going = going.filter(|_| is_scheduled && !self.replays_format_2);
        let cuts_a_run = going.is_some_and(|job| {
            job.queued() > 0
                || self
                    .tasks_of(job)
                    .any(|(task, _)| task.intent != Intent::Stop(Afterwards::Nothing))
                || self.added.cut_runs.contains(&job.id)
        });
        let schedule = going.map(|job| (job.schedule().map(String::from), job.scheduled));

        let revision = before.map_or(1, |job| job.revision_for(declaration));
        let is_tested = before.filter(|job| !job.stopped).is_some_and(|job| {
            let mut releases = std::iter::once(&job.current).chain(&job.stable);
            releases.any(|release| release.revision == revision && !release.untested)
        });
        let release = Release {
            version: parent + 1,
            revision,
            spec: spec.clone(),
            cpu: *cpu,
            replicas: *replicas,
            profile: profile.clone(),
            untested: spec.load_test.is_some() && spec.template.promise.is_some() && !is_tested,
        };
        let id = match before {
            Some(job) => {
                let id = job.id;
                self.added.cut_runs.remove(&id);
                self.supersede(id, release, *cause)
            }
            None => self.create(release),
        };
        let (index, stamp) = (self.version.index, self.stamp);
        let job = self.job_mut(id);
        job.templates.insert(job.current.revision, spec.template.clone());
        (job.declared_index, job.declared) = (index, stamp.steady);
        // A time that has passed is still owed its run.
        let unchanged = schedule.filter(|(before, _)| before.as_deref() == job.schedule());
        job.scheduled = unchanged.map_or(stamp.wall, |(_, scheduled)| scheduled);
        job.rollout = match cause {
            _ if spec.shape.is_batch() => Rollout::Complete,
            Cause::Rollback => Rollout::RollingBack,
            Cause::Submit | Cause::Restart => Rollout::Rolling,
        };
        self.note_count(id, *cause);
        self.recount_spec_bytes(id, bytes_before);
        let note = match cause {
            Cause::Submit => "",
            Cause::Restart => ", a restart",
            Cause::Rollback => ", a rollback",
        };
        let reason = format!("version {}{note}", parent + 1);
        self.record(Event::new(EventKind::Submitted).job(&spec.name).because(&*reason));
        self.fill_queue(id);
        if cuts_a_run {
            self.added.cut_runs.insert(id);
        }
        self.list_profiled(id, true);
        self.index_job(id);
        Ok(id)
    }

    fn note_count(&mut self, id: JobId, cause: Cause) {
        match cause {
            Cause::Submit if self.jobs[&id].has_volumes() => self.added.volumes.counted.insert(id),
            Cause::Submit | Cause::Rollback => self.added.volumes.counted.remove(&id),
            Cause::Restart => None,
        };
    }

    fn recount_spec_bytes(&mut self, id: JobId, before: u64) {
        self.spec_bytes = self.spec_bytes - before + self.jobs[&id].spec_bytes();
    }

    fn create(&mut self, current: Release) -> JobId {
        self.records.remove(&current.spec.name);
        self.hold_user(&current.spec.name);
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
            run: Arc::default(),
            scheduled: self.stamp.wall,
            harms: BTreeMap::new(),
            vouched: None,
            exposure: None,
            ties: None,
            forecast: None,
            lengths: Lengths::default(),
            templates: BTreeMap::new(),
            queue: Queue::default(),
            finished: Chains::default(),
            ended: None,
        };
        self.jobs.insert(id, Arc::new(job));
        id
    }
    fn supersede(&mut self, id: JobId, release: Release, cause: Cause) -> JobId {
        let to_batch = release.spec.shape.is_batch();
        self.list_profiled(id, false);
        self.clear_queue(id);
        // A lost replica that was scaled away must not count again if its place comes back.
        let places = if self.replays_format_2 { u32::MAX } else { self.jobs[&id].current.replicas };
        self.stop_tasks(id, |task, host| {
            to_batch
                || task.batch
                || task.is_stopping()
                || matches!(task.intent, Intent::Wait(_))
                || task.index >= places && host.standing != Standing::Present
        });
        let job = self.jobs[&id].clone();
        let mut in_use: Vec<u32> = self.tasks_of(&job).map(|(task, _)| task.revision).collect();
        job.live.values().for_each(|host| self.reassign(*host));
        let good = self.is_one_to_return_to(&job, &release, cause);
        self.added.runs.forget(id);
        self.keep_fallback(&job, &release);
        if to_batch {
            self.end_course(id);
        } else {
            let course = self.course_mut(id);
            course.completed = None;
            course.bar.take_if(|_| cause == Cause::Rollback);
            if good {
                course.stable_ceiling = course.ceiling;
            }
            if job.spec().shape != release.spec.shape {
                course.ceiling = course.stable_ceiling.filter(|_| cause == Cause::Rollback);
            }
        }

        let job = self.job_mut(id);
        let before = std::mem::replace(&mut job.current, release);
        if job.stopped || before.spec.shape.is_batch() != to_batch {
            job.stable = None;
        } else if good {
            job.stable = Some(before);
        }
        in_use.extend(job.stable.as_ref().map(|stable| stable.revision));
        job.templates.retain(|revision, _| in_use.contains(revision));
        job.lengths = Lengths::default();
        (job.stopped, job.blocked, job.succeeded, job.failed) = (false, None, 0, 0);
        job.run = Arc::default();
        id
    }
    fn is_one_to_return_to(&self, job: &Job, next: &Release, cause: Cause) -> bool {
        let serving = |(task, host): (&Task, &Host)| job.is_current(task) && task.is_ready(host);
        let is_up =
            job.live.len() == job.current.replicas as usize && self.tasks_of(job).all(serving);
        if self.replays_format_2 {
            return job.rollout == Rollout::Complete || is_up;
        }
        // A client can see every replica ready before the planner has recorded the rollout's end.
        // That is better than nothing to return to, but does not displace what was proven.
        let displaces_nothing = match &job.stable {
            Some(stable) => !job.current.runs_otherwise_than(stable),
            None => next.runs_otherwise_than(&job.current),
        };
        cause != Cause::Rollback
            && (job.rollout == Rollout::Complete
                || is_up && displaces_nothing
                || self.has_taken_over(job, next))
    }

    fn stop_tasks(&mut self, id: JobId, chosen: impl Fn(&Task, &Host) -> bool) {
        let tasks = self.tasks_of(&self.jobs[&id]).filter(|(task, host)| chosen(task, host));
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
        self.added.cut_runs.remove(&id);
        self.list_profiled(id, false);
        let job = self.job_mut(id);
        (job.stopped, job.blocked) = (true, None);
        self.clear_queue(id);
        self.stop_tasks(id, |_, _| true);
        self.end_course(id);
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
        let fallback = failure.and_then(|_| self.take_fallback(id));
        let job = self.job_mut(id);
        let bytes_before = job.spec_bytes();
        let (kind, reason) = if let Some(reason) = failure {
            if let Some(fallback) = fallback {
                job.templates.insert(fallback.revision, fallback.spec.template.clone());
                job.stable = Some(fallback);
            }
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
        if failure.is_none() && !self.replays_format_2 {
            self.job_mut(id).failed_version.take_if(|failed| failed.version == version);
            let now = self.stamp.steady;
            let course = self.course_mut(id);
            (course.bar, course.completed) = (None, Some(now));
            self.release_kept_room(id);
            self.set_way(id, None);
        }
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
        let job = self.job_mut(id);
        (job.current.cpu, job.current.replicas) = (cpu, replicas);
        let (event, live) = (Event::new(EventKind::Sized).job(job.name()), job.live.clone());
        live.values().for_each(|host| self.reassign(*host));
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
