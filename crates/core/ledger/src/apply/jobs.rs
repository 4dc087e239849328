//! Versions of jobs, and their ends.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use tailbound_model::{JobId, JobSpec, Millicores, Shape, Template};

use crate::{
    Afterwards, Cause, Conflict, Declaration, Event, EventKind, FailedVersion, Host, Intent, Job,
    Ledger, Lengths, Proof, Refusal, Release, Rollout, Standing, Task, VersionNote, Watch,
    events::bounded, history::Chains, outcome::Rejection, pipeline::Occasion, queue::Queue,
};

/// Ended jobs count until they expire, so this also allows 1,500 short jobs a second.
const MAX_JOBS: usize = 1_000_000;

impl Job {
    /// Whether it has unfinished runs, and `declaration` leaves them to go on.
    fn is_joined_by(&self, declaration: &Declaration) -> bool {
        declaration.terms.alongside
            && self.spec().shape.is_batch()
            && !self.stopped
            && !self.is_idle()
    }

    /// The revision that `declaration` runs: an existing one if its tasks can be kept.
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
            Cause::Submit | Cause::Scale => {
                let present = Some(&self.current).filter(|_| self.has_started());
                present.into_iter().chain(self.stable()).find(runs_the_same)
            }
            Cause::Rollback => self.good.iter().rfind(runs_the_same),
        };
        kept.map_or(self.number_for(declaration), |release| release.revision)
    }
}

/// The version that `declaration` makes of the job as it was `before`.
fn release_of(before: Option<&Job>, declaration: &Declaration) -> Release {
    let Declaration { spec, cpu, replicas, profile, cause, .. } = declaration;
    let revision = before.map_or(1, |job| job.revision_for(declaration));
    let running = before.filter(|job| !job.stopped);
    let is_tested = running.is_some_and(|job| {
        let mut releases = std::iter::once(&job.current).chain(&job.good);
        releases.any(|release| release.revision == revision && !release.untested)
    });
    let has_its_count = |release: &&Release| release.spec.shape == spec.shape;
    let target = running.filter(|_| *cause == Cause::Rollback);
    let target = target.and_then(|job| job.good_version_of(spec)).filter(has_its_count);
    let current = running.map(|job| &job.current).filter(has_its_count);
    Release {
        version: before.map_or(1, |job| job.number_for(declaration)),
        revision,
        spec: spec.clone(),
        cpu: *cpu,
        replicas: *replicas,
        profile: profile.clone(),
        untested: spec.load_test.is_some() && spec.template.promise.is_some() && !is_tested,
        ceiling: target.or(current).and_then(|it| it.ceiling),
        ran_badly: false,
        watch: None,
        is_left: false,
        is_of_a_run: false,
        scaled: *cause == Cause::Scale
            || *cause != Cause::Submit && current.is_some_and(|it| it.scaled),
    }
}

/// A clause on why there is a version, unless a client simply asked for it.
fn origin(cause: Cause, restores: Option<u32>) -> String {
    match (cause, restores) {
        (Cause::Submit | Cause::Scale, _) => String::new(),
        (Cause::Restart, _) => ", a restart".into(),
        (Cause::Rollback, Some(it)) => format!(", a rollback to version {it}"),
        (Cause::Rollback, None) => ", a rollback".into(),
    }
}

impl Ledger {
    fn check_limits(&self, declaration: &Declaration, before: Option<&Job>) -> Result<(), Refusal> {
        let Declaration { spec, replicas, cause, .. } = declaration;
        self.team(spec.name.team())?;
        self.access.check_secrets(&spec.name, &spec.template)?;
        self.check_volume_room(spec)?;
        self.check_order(spec)?;
        if let Some(job) = before.filter(|job| job.is_joined_by(declaration)) {
            job.check_alongside(spec).and(self.check_open_runs(job))?;
        }
        // Budgets bound committed work, which a flood of best-effort work must not shut out.
        if !spec.template.class.is_committed() {
            if before.is_none() && self.jobs.len() >= MAX_JOBS {
                let text =
                    format!("the cluster holds its limit of {MAX_JOBS} jobs; try again later");
                return Err(Refusal::Limit(text));
            }
            self.check_queue_room(*replicas)?;
            // What a service queues is known once it is declared: see `check_versions`.
            let queues_them_all = match self.counts_teams_tasks() {
                true => spec.shape.is_batch(),
                false => *cause != Cause::Rollback,
            };
            if queues_them_all {
                let replaced = before.filter(|job| !job.is_joined_by(declaration));
                self.check_requeue(spec.name.team(), *replicas, replaced.map_or(0, Job::queued))?;
            }
        }
        // A rollback returns to a version that is kept already.
        if *cause != Cause::Rollback {
            self.check_spec_room(spec)?;
        }
        Ok(())
    }

    fn is_in_a_run(&self, job: &Job) -> bool {
        job.queued() > 0
            || job.awaits_others()
            || self.tasks_of(job).any(|(task, _)| task.intent != Intent::Stop(Afterwards::Nothing))
            || job.run_cut_short
    }

    /// Makes `release` the current version of the job, which is created if there was none `before`.
    fn take_release(
        &mut self,
        before: Option<JobId>,
        release: Release,
        declaration: &Declaration,
    ) -> JobId {
        match before {
            Some(id) if self.jobs[&id].is_joined_by(declaration) => self.join_runs(id, release),
            Some(id) => {
                self.job_mut(id).run_cut_short = false;
                self.supersede(id, release, declaration.cause)
            }
            None => self.create(release),
        }
    }

    pub(crate) fn declare(&mut self, declaration: &Declaration) -> Result<JobId, Rejection> {
        let Declaration { spec, parent, cause, .. } = declaration;
        let before = self.job_named(spec.name.as_str());
        if before.map_or(0, |job| job.current.version) != *parent {
            return Err(Conflict::Job.into());
        }
        self.check_limits(declaration, before)?;
        let is_running = |job: &&Job| job.spec().shape.is_batch() && !job.stopped;
        if let Some(job) = before.filter(is_running).filter(|_| self.has_own_values(declaration)) {
            let id = job.id;
            self.run_with_values(id, declaration);
            return Ok(id);
        }
        // A route that has gone to another job since must not hold up a rollback.
        let unrouted = match self.check_routes(spec) {
            Err(refusal) if *cause == Cause::Submit => return Err(refusal.into()),
            checked => checked.err().map(|it| it.to_string()).or(declaration.unroutable.clone()),
        };
        if let Some(id) = before.map(|job| job.id) {
            self.put_file_back(id);
        }
        Ok(self.start_version(declaration, unrouted))
    }

    /// Declares a version that has passed its checks. `unrouted` says why its routes stay as they are.
    fn start_version(&mut self, declaration: &Declaration, unrouted: Option<String>) -> JobId {
        let Declaration { spec, parent, cause, .. } = declaration;
        let before = self.job_named(spec.name.as_str());
        let with_volumes =
            before.filter(|job| job.has_volumes() && matches!(cause, Cause::Submit | Cause::Scale));
        let lowered_from = with_volumes.map_or(0, |job| job.spec().shape.count());

        let is_scheduled = matches!(spec.shape, Shape::Batch { schedule: Some(_), .. });
        let going = before.filter(|job| !job.stopped && job.spec().shape.is_batch());
        let going = going.filter(|_| is_scheduled);
        let cuts_a_run =
            going.is_some_and(|job| !job.is_joined_by(declaration) && self.is_in_a_run(job));
        let cut = going.and_then(Job::run_to_repeat);
        let schedule = going.map(|job| (job.current.spec.clone(), job.scheduled));

        let mut release = release_of(before, declaration);
        release.watch = self.watch_for(before, &release, *cause);
        let restored = before.filter(|_| *cause == Cause::Rollback);
        let restores = restored.and_then(|job| job.good_version_of(spec)).map(|it| it.version);
        release.is_of_a_run = self.has_own_values(declaration) && !is_scheduled;
        let (before, version) = (before.map(|job| job.id), release.version);
        if let Some(id) = before {
            self.pass_waiting_version(id, declaration, &mut release);
        }
        let bytes_before = before.map_or(0, |id| self.jobs[&id].spec_bytes());
        let id = self.take_release(before, release, declaration);
        let (index, stamp, by) = (self.version.index, self.stamp, self.events.by.clone());
        let job = self.job_mut(id);
        job.templates.insert(job.current.revision, spec.template.clone());
        (job.declared_index, job.declared) = (index, stamp.steady);
        // A time that has passed is still owed its run.
        let unchanged = schedule.filter(|(before, _)| before.timing() == spec.timing());
        job.scheduled = unchanged.map_or(stamp.wall, |(_, scheduled)| scheduled);
        job.rollout = match cause {
            _ if spec.shape.is_batch() => Rollout::Complete,
            Cause::Rollback => Rollout::RollingBack,
            Cause::Submit | Cause::Scale | Cause::Restart => Rollout::Rolling,
        };
        job.add_note(VersionNote {
            version,
            time: stamp.wall,
            by,
            cause: *cause,
            restores,
            changes: declaration.changes.clone(),
            rollout: job.rollout,
            failure: None,
            promoted: false,
            passed_over: version - parent - 1,
            has_served: false,
        });
        let stage = if job.canary.is_some() { ", as a canary" } else { "" };
        if unrouted.is_some() && self.cluster_version() >= 3 {
            self.adopt_present_routes(id, spec);
        }
        self.note_replica_count(id, lowered_from);
        self.recount_spec_bytes(id, bytes_before);
        self.forget_versions_without_secrets(id);
        let mut reason = format!("version {version}{}{stage}", origin(*cause, restores));
        match unrouted {
            Some(cause) => reason += &format!("; its routes stay as they were ({cause})"),
            None => self.set_routes(&spec.name, &spec.expose),
        }
        self.record(Event::new(EventKind::Submitted).job(&spec.name).because(&*reason));
        self.end_deferral(declaration);
        self.fit_places_to_hosts(id);
        self.fill_queue(id);
        if !is_scheduled {
            self.open_run(id, Occasion::Request, &declaration.terms);
        }
        if cuts_a_run {
            self.cut_run_short(id, cut);
        }
        self.list_profiled(id, true);
        self.index_job(id);
        self.recount_claim(id);
        id
    }

    /// The routes of `spec` were held back. No scale, restart or return to it may install them later.
    fn adopt_present_routes(&mut self, id: JobId, spec: &JobSpec) {
        let routes = Box::from(self.routes_of(&spec.name));
        let job = self.job_mut(id);
        let releases = job.good.iter_mut().chain([&mut job.current]);
        for release in releases.filter(|it| it.is_same_program(spec)) {
            Arc::make_mut(&mut release.spec).expose.clone_from(&routes);
        }
    }

    /// A finished job's secrets can be deleted, so the version that another has just followed may lack one.
    fn forget_versions_without_secrets(&mut self, id: JobId) {
        let (job, secrets) = (self.jobs[&id].clone(), self.access.secrets.clone());
        let lacks_one = |it: &Template| {
            it.secret_names().any(|name| !secrets.contains_key(&job.name().secret(name)))
        };
        if self.cluster_version() >= 3 && job.good.iter().any(|it| lacks_one(&it.spec.template)) {
            self.forget_versions_through(id, lacks_one);
        }
    }

    /// See [`Job::forget_versions_through`].
    pub(crate) fn forget_versions_through(
        &mut self,
        id: JobId,
        cannot_run: impl Fn(&Template) -> bool,
    ) {
        let job = self.job_mut(id);
        let bytes_before = job.spec_bytes();
        job.forget_versions_through(cannot_run);
        self.recount_spec_bytes(id, bytes_before);
        self.recount_claim(id);
    }

    pub(crate) fn recount_spec_bytes(&mut self, id: JobId, before: u64) {
        self.spec_bytes = self.spec_bytes - before + self.jobs[&id].spec_bytes();
    }

    pub(crate) fn create(&mut self, current: Release) -> JobId {
        self.hold_user(&current.spec.name, !current.spec.template.volumes.is_empty());
        self.records.remove(&current.spec.name);
        self.last_job += 1;
        let id = JobId(self.last_job);
        self.job_ids.insert(current.spec.name.clone(), id);
        let job = Job {
            id,
            current,
            good: Vec::new(),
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
            shared_limit: None,
            last_runs: None,
            hearing: None,
            waits: Arc::default(),
            lasted: None,
            file: None,
            failed_apply: None,
            forecast: None,
            lengths: Lengths::default(),
            templates: BTreeMap::new(),
            queue: Queue::default(),
            finished: Chains::default(),
            ended: None,
            past_runs: Arc::default(),
            emptied: crate::Steady::default(),
            mishaps: Arc::default(),
            run_cut_short: false,
            held: Default::default(),
            scaling: Default::default(),
            modified_index: 0,
            runs: Arc::default(),
            canary: None,
            notes: Arc::default(),
            standby: Default::default(),
            placed: Default::default(),
        };
        self.jobs.insert(id, Arc::new(job));
        id
    }

    /// Makes `release` a batch job's present version, while its unfinished runs go on with theirs.
    fn join_runs(&mut self, id: JobId, release: Release) -> JobId {
        self.open_repeat(id);
        let before = std::mem::replace(&mut self.job_mut(id).current, release);
        let cluster_version = self.cluster_version();
        if cluster_version >= 2 {
            self.job_mut(id).keep_as_good(before, cluster_version);
        }
        self.keep_templates_in_use(id);
        id
    }

    /// Forgets the templates that none of a batch job's tasks, runs or kept versions has.
    pub(crate) fn keep_templates_in_use(&mut self, id: JobId) {
        let job = &self.jobs[&id];
        let kept = job.good.iter().chain(job.file.as_deref());
        let in_use =
            self.tasks_of(job).map(|(task, _)| task.revision).chain(job.revisions_to_run());
        let in_use = BTreeSet::from_iter(in_use.chain(kept.map(|it| it.revision)));
        self.job_mut(id).templates.retain(|revision, _| in_use.contains(revision));
    }

    /// Makes `release` the job's present version. Outdated replicas run on until the planner has
    /// replaced them; outdated batch tasks, and heirs that never started, end now.
    fn supersede(&mut self, id: JobId, release: Release, cause: Cause) -> JobId {
        let to_batch = release.spec.shape.is_batch();
        let ran_badly = to_batch && self.cluster_version() >= 2 && self.runs_badly(&self.jobs[&id]);
        self.list_profiled(id, false);
        self.clear_queue(id);
        let (name, version) = (&release.spec.name, release.version);
        self.stop_runs(id, |run| {
            format!("version {version} of {name} has replaced version {}", run.version)
        });
        // A lost replica that was scaled away must not count again if its place comes back.
        let places = self.jobs[&id].current.replicas;
        // A control stays for as long as the program that it is compared with.
        let is_same = release.spec.template == self.jobs[&id].spec().template;
        let control = self.course(&self.jobs[&id]).control.filter(|_| !is_same);
        // Its trial ends here, and must not end as if it had passed.
        let is_suspect =
            !is_same && cause != Cause::Rollback && self.is_losing_to_control(&self.jobs[&id]);
        if is_suspect {
            self.job_mut(id).drop_template();
        }
        self.stop_tasks(id, |task, host| {
            to_batch
                || Some(task.id) == control && task.revision != release.revision
                || task.batch
                || task.is_stopping()
                || matches!(task.intent, Intent::Wait(_))
                || task.index >= places && host.standing != Standing::Present
        });
        let job = self.job_mut(id);
        (job.past_runs, job.emptied) = Default::default();
        let job = self.jobs[&id].clone();
        let mut in_use: Vec<u32> = self.tasks_of(&job).map(|(task, _)| task.revision).collect();
        job.live.values().for_each(|host| self.reassign(*host));
        let good = !is_suspect && self.is_one_to_return_to(&job, &release, cause);
        if good && release.spec.template != job.spec().template {
            self.hand_down_crashes(&job);
            self.note_way_back(&job, &release);
        }
        if !good && cause == Cause::Submit && self.has_taken_places(&job) {
            self.job_mut(id).edit_note(|note| note.has_served = true);
        }
        self.prolong_watch(&job, &release);
        if to_batch {
            self.end_course(id);
        } else {
            let course = self.course_mut(id);
            course.completed = None;
            course.control.take_if(|_| !is_same);
            course.bar.take_if(|_| cause == Cause::Rollback);
            if cause == Cause::Rollback && release.spec.template != job.spec().template {
                course.habits = Default::default();
            }
        }

        let cluster_version = self.cluster_version();
        let (earlier, job) = (job, self.job_mut(id));
        let before = std::mem::replace(&mut job.current, release);
        if job.stopped || before.spec.shape.is_batch() != to_batch {
            job.good.clear();
        } else if good {
            // A restart that fails says no more of its program than a further run would.
            let is_sound = |it: &Release| !job.ran_badly(it.version);
            let has_run_well = job.good_version_of(&before.spec).is_some_and(is_sound);
            if !(ran_badly && has_run_well && cluster_version >= 3) {
                job.keep_as_good(
                    Release { ran_badly, is_of_a_run: false, ..before },
                    cluster_version,
                );
            }
        } else if cause == Cause::Rollback {
            job.note_rollback(&earlier, cluster_version);
        }
        job.stage_canary(&earlier, cause);
        // A committed job's places need room, so the planner keeps those.
        if let Some(stage) = job.canary.as_ref().filter(|_| cluster_version >= 3)
            && !job.class().is_committed()
        {
            job.current.replicas = job.current.replicas.max(stage.kept);
        }
        // Each good version's template is among them, so that its bytes are counted.
        in_use.extend(job.good.iter().map(|it| it.revision));
        job.templates.retain(|revision, _| in_use.contains(revision));
        job.lasted.take_if(|_| job.stopped);
        job.hearing.take_if(|_| !is_same || job.stopped);
        job.lengths = Lengths::default();
        (job.stopped, job.blocked, job.succeeded, job.failed) = (false, None, 0, 0);
        job.run = Arc::default();
        id
    }

    /// Whether the rollout under way has given a place to a replica that has passed its checks.
    fn has_taken_places(&self, job: &Job) -> bool {
        let is_proven = |(task, _): (&Task, _)| job.is_current(task) && self.track(task).proven;
        self.cluster_version() >= 4
            && (job.rollout, job.stopped) == (Rollout::Rolling, false)
            && job.canary.is_none()
            && job.stable().is_some_and(|it| !it.is_same_program(job.spec()))
            && self.tasks_of(job).any(is_proven)
    }

    /// Whether the present version of `job` becomes its last good one, as `next` follows it.
    fn is_one_to_return_to(&self, job: &Job, next: &Release, cause: Cause) -> bool {
        let serving = |(task, host): (&Task, &Host)| job.is_current(task) && task.is_ready(host);
        let is_up =
            job.live.len() == job.current.replicas as usize && self.tasks_of(job).all(serving);
        // A client can see every replica ready before the planner has recorded the rollout's end.
        // That is better than nothing to return to, but does not displace what was proven.
        let displaces_nothing = match job.stable() {
            Some(stable) => !job.current.runs_otherwise_than(stable),
            None => next.runs_otherwise_than(&job.current),
        };
        // Fewer replicas of a good program need no proof, and their room may have been sold.
        let only_has_fewer = job.stable().is_some_and(|stable| {
            displaces_nothing
                && stable.is_same_program(job.spec())
                && job.current.replicas < stable.replicas
        });
        cause != Cause::Rollback
            && job.canary.is_none()
            && (job.rollout == Rollout::Complete
                || is_up && displaces_nothing
                || only_has_fewer && self.cluster_version() >= 2
                || self.is_only_baseline(job, &next.spec)
                || self.has_taken_over(job, next))
    }

    pub(crate) fn stop_tasks(&mut self, id: JobId, chosen: impl Fn(&Task, &Host) -> bool) {
        let tasks = self.tasks_of(&self.jobs[&id]).filter(|(task, host)| chosen(task, host));
        for task in tasks.map(|(task, _)| task.reference()).collect::<Vec<_>>() {
            self.stop_task(task, Afterwards::Nothing, None);
        }
    }

    /// Returns whether the job was still running.
    pub(crate) fn stop_job(&mut self, id: JobId) -> Result<bool, Conflict> {
        let job = self.job(id).ok_or(Conflict::Job)?;
        if job.stopped {
            return Ok(false);
        }
        let name = job.name().clone();
        self.record(Event::new(EventKind::JobStopped).job(&name));
        self.set_routes(&name, &[]);
        self.job_mut(id).run_cut_short = false;
        self.list_profiled(id, false);
        let job = self.job_mut(id);
        (job.stopped, job.blocked, job.canary) = (true, None, None);
        self.clear_queue(id);
        self.stop_runs(id, |_| format!("{name} was stopped"));
        self.stop_tasks(id, |_, _| true);
        self.end_course(id);
        self.index_job(id);
        self.recount_claim(id);
        Ok(true)
    }

    pub(crate) fn settle(
        &mut self,
        id: JobId,
        version: u32,
        failure: Option<&str>,
        blames_program: bool,
    ) -> Result<(), Conflict> {
        if self.active_job(id)?.current.version != version {
            return Err(Conflict::Job);
        }
        let was_never_good = failure.is_some() && self.end_watch(id, blames_program);
        let cluster_version = self.cluster_version();
        let job = self.job_mut(id);
        let bytes_before = job.spec_bytes();
        let (kind, reason) = if let Some(reason) = failure {
            if was_never_good {
                job.blame_first_version(reason);
                job.drop_program(&job.current.spec.clone());
                if cluster_version >= 2 {
                    job.drop_template();
                }
                if (2..4).contains(&cluster_version) {
                    job.end_earlier_trials();
                }
            }
            job.rollout = Rollout::Failed;
            job.failed_version =
                Some(Box::new(FailedVersion { version, reason: bounded(reason).into() }));
            (EventKind::RolloutFailed, format!("version {version}: {reason}"))
        } else {
            job.rollout = Rollout::Complete;
            job.drop_left_versions();
            (EventKind::RolledOut, format!("version {version}"))
        };
        let outcome = (job.rollout, failure.map(|reason| bounded(reason).into()));
        job.edit_note(|note| (note.rollout, note.failure) = outcome);
        let event = Event::new(kind).job(job.name()).because(&*reason);
        self.record(event);
        if cluster_version >= 3 {
            self.ended_runs.insert(id);
        }
        self.recount_spec_bytes(id, bytes_before);
        self.recount_claim(id);
        if failure.is_none() {
            self.job_mut(id).failed_version.take_if(|failed| failed.version == version);
            let now = self.stamp.steady;
            if let Some(watch) = &mut self.job_mut(id).current.watch {
                Arc::make_mut(watch).since.get_or_insert(now);
            }
            let course = self.course_mut(id);
            (course.bar, course.completed) = (None, Some(now));
            self.release_kept_room(id);
            self.set_way(id, None);
        }
        Ok(())
    }

    pub(crate) fn condemn(
        &mut self,
        id: JobId,
        version: u32,
        reason: &str,
    ) -> Result<(), Conflict> {
        if self.active_job(id)?.current.version != version {
            return Err(Conflict::Job);
        }
        let job = self.job_mut(id);
        job.blame_first_version(reason);
        // It stays the version to put back if a later one fails, for the same reason that it runs on.
        let template = job.spec().template.clone();
        for release in job.good.iter_mut().chain([&mut job.current]) {
            if release.spec.template == template {
                release.watch = Some(Arc::new(Watch { proof: Proof::Worse, ..Watch::default() }));
            }
        }
        job.failed_version =
            Some(Box::new(FailedVersion { version, reason: bounded(reason).into() }));
        job.edit_note(|note| note.failure = Some(bounded(reason).into()));
        let event = Event::new(EventKind::RolloutFailed).job(job.name());
        self.record(event.because(&*format!("version {version}: {reason}")));
        Ok(())
    }

    pub(crate) fn size(
        &mut self,
        id: JobId,
        cpu: Millicores,
        replicas: u32,
        reason: &str,
    ) -> Result<(), Conflict> {
        if !self.active_job(id)?.class().is_committed() {
            return Err(Conflict::Job);
        }
        self.check_size(&self.jobs[&id], cpu, replicas).map_err(|_| Conflict::OverQuota)?;
        let job = self.job_mut(id);
        (job.current.cpu, job.current.replicas) = (cpu, replicas);
        let (event, live) = (Event::new(EventKind::Sized).job(job.name()), job.live.clone());
        live.values().for_each(|host| self.reassign(*host));
        self.record(event.because(reason));
        self.recount_claim(id);
        Ok(())
    }

    pub(crate) fn block(&mut self, id: JobId, reason: Option<&str>) -> Result<(), Conflict> {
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
