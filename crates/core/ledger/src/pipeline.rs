//! The numbered runs of batch jobs, and the order that `after` puts them in.
//!
//! A run is tied to particular runs of the jobs before it when it is asked for, so that two days of one
//! pipeline can be under way at once. It has no tasks until all of those have succeeded.

mod last_runs;
mod resume;
mod rollouts;
mod scheduled;
mod values;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use serde::{Deserialize, Serialize};
use tailbound_model::{JobId, JobKey, JobSpec, RunState, Shape, TaskState, UnixMillis};

use crate::{Event, EventKind, Job, JobState, Ledger, Queued, Refusal, Task, events::bounded};
pub use last_runs::LastRuns;

/// Of one job's runs, those that may wait or run at once.
const MAX_OPEN_RUNS: usize = 100;
/// Those that are listed, ended ones included.
const MAX_RUNS: usize = MAX_OPEN_RUNS + RUNS_IN_A_RECORD;
pub(crate) const RUNS_IN_A_RECORD: usize = 16;

/// A job, and the run or the version of it that something waits for.
pub type Tie = (JobKey, u32);

/// One request to run all of a batch job's tasks.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct BatchRun {
    /// Counts the job's runs from 1. A task of a release that had no such ids is of run 0.
    pub id: u32,
    /// The version that it runs.
    pub version: u32,
    /// How far it has come.
    pub state: RunState,
    /// Its number of tasks.
    pub tasks: u32,
    /// Those that succeeded.
    pub succeeded: u32,
    /// Those that failed with no retry left.
    pub failed: u32,
    /// The runs and rollouts that it still waits for.
    pub awaits: Box<[(JobKey, u32)]>,
    /// Why it did not succeed, or will not.
    pub reason: Option<Arc<str>>,
    /// The revision of its tasks.
    pub revision: u32,
    pub(crate) retries: u32,
    pub(crate) timeout: Option<Duration>,
    /// Whether an earlier run was unfinished when it was asked for. The job's counters then cover both.
    #[serde(default)]
    pub overlaps: bool,
    /// When the schedule started it, or the run that it repeats.
    #[serde(default)]
    pub(crate) scheduled: Option<UnixMillis>,
    /// Whether a client asked for it, of a job with a schedule.
    #[serde(default)]
    pub(crate) extra: bool,
    /// The runs to which it is tied, if its job has a schedule.
    #[serde(default)]
    pub(crate) follows: BTreeMap<JobKey, u32>,
    /// The run that repeats it, since a new version cut it short.
    #[serde(default)]
    pub(crate) repeated_as: Option<u32>,
    /// Whether it is such a repeat, and tasks that the new version stopped have yet to end.
    #[serde(default)]
    pub(crate) awaits_cut_tasks: bool,
    /// Whether it is an extra run of a version that `run --set` made, as it did before cluster version 4.
    #[serde(default)]
    pub(crate) has_own_values: bool,
    /// Unused. Cluster versions 2 and 3 set it in an extra run that was asked for with `--set`.
    #[serde(default)]
    pub(crate) has_variables: bool,
    /// Whether it has values of its own, and so says nothing of its version.
    #[serde(default)]
    pub is_apart: bool,
}

/// Why there is a run.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Occasion {
    Request,
    Schedule,
    /// A new version cut a run short.
    Repeat,
}

/// What a client may say of a run besides its job's file.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct RunTerms {
    /// Whether the job's unfinished runs go on though this one is of another version.
    pub alongside: bool,
    /// The run to wait for, of each job in `after` for which that is not simply the latest.
    pub after: BTreeMap<JobKey, u32>,
}

/// A run whose turn has come while its tasks could not be queued. Each team's smallest sorts first.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct HeldRun {
    team: String,
    tasks: u32,
    job: JobId,
    run: u32,
}

impl HeldRun {
    fn of(job: &Job, run: &BatchRun) -> Self {
        Self { team: job.name().team().into(), tasks: run.tasks, job: job.id, run: run.id }
    }

    /// Sorts after every run of its team.
    fn end_of_team(&self) -> Self {
        Self { team: self.team.clone(), tasks: u32::MAX, job: JobId(u64::MAX), run: u32::MAX }
    }
}

impl BatchRun {
    /// Whether it runs the file of `version`.
    pub fn is_of(&self, version: u32) -> bool {
        self.version == version && !self.is_apart
    }

    /// Whether it waits or runs.
    pub fn is_open(&self) -> bool {
        matches!(self.state, RunState::Waiting | RunState::Running)
    }
}

impl Job {
    /// Its latest runs, oldest first.
    ///
    /// Most jobs run once and succeed, and a cluster may keep a million. So such a run is not stored:
    /// the job's own counters imply it.
    pub fn runs(&self) -> Arc<[BatchRun]> {
        let is_implied = self.runs.is_empty() && self.is_idle() && self.has_succeeded();
        let (state, succeeded) = (RunState::Succeeded, self.current.replicas);
        match self.next_run().filter(|_| is_implied) {
            Some(first) => [BatchRun { state, succeeded, ..first }].into(),
            None => self.runs.clone(),
        }
    }

    /// How many tasks the runs that its counters cover have, including those that will never start.
    pub fn counted_tasks(&self) -> u64 {
        let is_counted = self.run_of_version().is_some();
        let first = self.runs.iter().rposition(|run| !run.overlaps).unwrap_or(0);
        let runs = self.runs[first..].iter().filter(|_| is_counted);
        // The counters also cover ended runs that are no longer listed.
        let left = runs.map(|run| u64::from(run.tasks.saturating_sub(run.succeeded + run.failed)));
        let least = self.runs.last().filter(|run| run.is_apart).map(|run| run.tasks);
        let least = least.unwrap_or(self.current.replicas);
        (self.succeeded + self.failed + left.sum::<u64>()).max(least.into())
    }

    /// Whether a task failed or a run was skipped, since it last had nothing to do.
    pub fn counts_a_failure(&self) -> bool {
        self.failed > 0 || self.run.skipped
    }

    /// Whether an earlier batch version counts as failed. Its runs speak for one that release 0.4 kept,
    /// or that failed after the next had come.
    pub fn ran_badly(&self, version: u32) -> bool {
        self.good.iter().any(|it| it.version == version && it.ran_badly)
            || version != self.current.version && self.has_only_failed(version)
    }

    /// Whether a task failed in one of a batch version's listed runs, and none of them succeeded.
    fn has_only_failed(&self, version: u32) -> bool {
        let runs = || self.runs.iter().filter(|run| run.is_of(version));
        runs().any(|run| run.failed > 0) && runs().all(|run| run.state != RunState::Succeeded)
    }

    fn has_succeeded(&self) -> bool {
        self.failed == 0 && self.succeeded >= self.current.replicas.into()
    }

    /// Drops what an ended job's other fields imply: its only template, and its only run.
    pub(crate) fn shrink(&mut self) {
        if self.templates.keys().eq([&self.current.revision]) && self.good.is_empty() {
            self.templates = BTreeMap::new();
        }
        if matches!(&self.runs[..], [only] if only.version == self.current.version && only.state == RunState::Succeeded)
            && self.runs[0].is_plain()
            && self.file.is_none()
            && self.has_succeeded()
        {
            self.runs = Arc::default();
        }
    }

    /// Undoes that, before its counters or its version change.
    pub(crate) fn unshrink(&mut self) {
        self.templates.insert(self.current.revision, self.spec().template.clone());
        self.runs = self.runs();
    }

    /// A new run of its present version, if that is a batch job's.
    fn next_run(&self) -> Option<BatchRun> {
        let Shape::Batch { retries, .. } = self.spec().shape else { return None };
        Some(BatchRun {
            id: self.runs.last().map_or(1, |last| last.id + 1),
            version: self.current.version,
            state: RunState::Waiting,
            tasks: self.current.replicas,
            succeeded: 0,
            failed: 0,
            awaits: Box::default(),
            reason: None,
            revision: self.current.revision,
            retries,
            timeout: self.spec().timeout,
            overlaps: self.runs.iter().any(BatchRun::is_open),
            scheduled: None,
            extra: false,
            follows: BTreeMap::new(),
            repeated_as: None,
            awaits_cut_tasks: false,
            has_own_values: false,
            has_variables: false,
            is_apart: self.current.is_of_a_run,
        })
    }

    /// Whether one of them waits for another job.
    pub fn awaits_others(&self) -> bool {
        self.runs.iter().any(|run| run.state == RunState::Waiting)
    }

    /// The id of its present version's latest run.
    pub(crate) fn run_of_version(&self) -> Option<u32> {
        self.runs.last().filter(|run| run.version == self.current.version).map(|run| run.id)
    }

    pub(crate) fn run_numbered(&self, id: u32) -> Option<&BatchRun> {
        self.runs.iter().rfind(|run| run.id == id)
    }

    /// The revisions of which it may yet start tasks for a run.
    pub(crate) fn revisions_to_run(&self) -> impl Iterator<Item = u32> {
        self.runs.iter().filter(|run| run.is_open()).map(|run| run.revision)
    }

    /// The run that a job which comes after this one would wait for.
    fn run_to_follow(&self) -> u32 {
        let latest = self.runs().last().map_or(self.has_no_run().into(), |run| run.id);
        self.restarted_run().unwrap_or(latest)
    }

    /// The id that a run which was cut short will have, once its tasks have gone and it starts again.
    fn restarted_run(&self) -> Option<u32> {
        self.runs.last().filter(|_| self.run_cut_short).map(|cut| cut.id + 1)
    }

    fn has_no_run(&self) -> bool {
        !self.spec().shape.is_batch() || self.schedule().is_some()
    }

    /// `None` if that run is no longer known.
    fn state_of_run(&self, id: u32) -> Option<RunState> {
        match (id, self.state()) {
            (0, JobState::Succeeded) if self.runs.is_empty() => Some(RunState::Succeeded),
            (0, JobState::Queued | JobState::Running) if self.runs.is_empty() => {
                Some(RunState::Running)
            }
            (0, JobState::Failed) => Some(RunState::Failed),
            (0, _) => Some(RunState::Stopped),
            (1, _) if self.runs.is_empty() => {
                Some(self.runs().first().map_or(RunState::Waiting, |run| run.state))
            }
            _ if self.restarted_run() == Some(id) => Some(RunState::Waiting),
            _ => self.run_numbered(id).map(|run| run.state),
        }
    }

    /// Refuses a version whose tasks could not share a queue with those of the unfinished runs.
    pub(crate) fn check_alongside(&self, spec: &JobSpec) -> Result<(), Refusal> {
        if self
            .runs
            .first()
            .is_none_or(|first| first.id == 1 && self.queue().next().is_some_and(|it| it.run == 0))
        {
            let text = format!(
                "{} has a run from before the upgrade; wait until that has ended",
                spec.name
            );
            return Err(Refusal::Invalid(text));
        }
        let (ours, theirs) = (&self.spec().template, &spec.template);
        let differences = [
            ("require", self.spec().require != spec.require),
            ("memory", ours.memory != theirs.memory),
            ("ports", ours.ports != theirs.ports),
            ("secrets", ours.has_secrets() != theirs.has_secrets()),
        ];
        differences.iter().find(|(_, differs)| *differs).map_or(Ok(()), |(field, _)| {
            Err(Refusal::Invalid(format!(
                "{field}: runs that overlap must agree on it, and {0} has a run under way; wait for \
                 that, or give this run a job of its own, as with name = \"{0}-${{VARIABLE}}\"",
                spec.name.name()
            )))
        })
    }
}

impl Ledger {
    /// Looks at the job with this name, even if it has only a record.
    pub(crate) fn with_job<T>(&self, name: &JobKey, look: impl FnOnce(&Job) -> T) -> Option<T> {
        match self.job_named(name.as_str()) {
            Some(job) => Some(look(job)),
            None => self.recorded(name).map(|job| look(&job)),
        }
    }

    pub(crate) fn state_of_run(&self, (job, run): &(JobKey, u32)) -> Option<RunState> {
        let is_to_come = (*run == 1).then_some(RunState::Waiting);
        let state = |job: &Job| match self.awaited_version(job, *run) {
            Some((_, state)) => Some(state),
            None => job.state_of_run(*run),
        };
        let of_job = || self.with_job(job, state).unwrap_or(is_to_come);
        self.state_of_service(job, self.version.index).or_else(of_job)
    }

    /// Why a run that awaits `run` can never start, if that is so.
    fn dead_end(&self, run: &(JobKey, u32)) -> Option<String> {
        self.dead_end_since(run, self.version.index)
    }

    /// The same for what has waited since that log index, and may have missed a rollout's failure.
    pub(crate) fn dead_end_since(&self, run: &(JobKey, u32), since: u64) -> Option<String> {
        let of_version = || {
            let (version, state) =
                self.with_job(&run.0, |it| self.awaited_version(it, run.1))??;
            Some((format!("{} version {version}", run.0), state))
        };
        let of_service = self.state_of_service(&run.0, since).map(|it| (run.0.to_string(), it));
        if let Some((awaited, state)) = of_service.or_else(of_version) {
            return match state {
                RunState::Waiting | RunState::Running | RunState::Succeeded => None,
                RunState::Stopped => Some(format!("{} is stopped", run.0)),
                RunState::Failed | RunState::Skipped => {
                    Some(format!("{awaited} was not rolled out"))
                }
            };
        }
        let is_missed = |job: &Job| job.stopped && run.1 > job.run_to_follow();
        let fate = match self.state_of_run(run) {
            Some(RunState::Waiting | RunState::Running | RunState::Succeeded) => return None,
            Some(RunState::Failed) => "failed",
            Some(RunState::Stopped) => "was stopped",
            Some(RunState::Skipped) => "was skipped",
            None if self.records_occasions() && self.with_job(&run.0, is_missed) == Some(true) => {
                "never began, as that job is stopped"
            }
            None => "is not known",
        };
        Some(format!("run {} of {} {fate}", run.1, run.0))
    }

    pub(crate) fn runs_to_follow(&self, spec: &JobSpec, terms: &RunTerms) -> Box<[(JobKey, u32)]> {
        let ties = |name: JobKey| {
            let named = terms.after.get(&name).copied();
            let numbers = self.with_job(&name, |job| self.numbers_to_follow(job, named, terms));
            let numbers = numbers.unwrap_or_else(|| vec![named.unwrap_or(1)]);
            numbers.into_iter().map(move |number| (name.clone(), number))
        };
        let mut runs = Vec::from_iter(spec.predecessors().flat_map(ties));
        if self.cluster_version() < 3
            || matches!(spec.shape, Shape::Batch { schedule: Some(_), .. })
        {
            return runs.into();
        }
        // A stage that does not run again cannot wait for a later run of those before it, so this one does.
        let mut seen = BTreeSet::from_iter(spec.predecessors().chain([spec.name.clone()]));
        let mut stages = runs.clone();
        stages.retain(|(job, _)| !terms.after.contains_key(job));
        while let Some(stage) = stages.pop() {
            for job in self.stages_before(&stage) {
                let goes_on = self.with_job(&job, |it| !it.stopped || it.waiting().is_some());
                if goes_on == Some(true) && seen.insert(job.clone()) {
                    stages.extend(ties(job.clone()));
                    runs.extend(ties(job));
                }
            }
        }
        runs.into()
    }

    /// The version or the runs of `job` that a follower with these `terms` waits for.
    fn numbers_to_follow(&self, job: &Job, named: Option<u32>, terms: &RunTerms) -> Vec<u32> {
        if let Some(number) = self.version_to_follow(job).or(named) {
            return vec![number];
        }
        let latest = job.run_to_follow();
        // A run with values of its own cannot stand for the file's, though it may be what is meant.
        match job.run_of_file().filter(|_| !terms.alongside) {
            Some(own) if job.run_numbered(latest).is_some_and(BatchRun::is_open) => {
                vec![latest, own]
            }
            own => vec![own.unwrap_or(latest)],
        }
    }

    /// The jobs in the `after` of a job with no schedule, once `run` has ceased to wait for them.
    fn stages_before(&self, run: &(JobKey, u32)) -> Vec<JobKey> {
        let named =
            |job: &Job| job.schedule().is_none().then(|| job.spec().predecessors().collect());
        match self.state_of_run(run) {
            Some(RunState::Running | RunState::Succeeded) => {
                self.with_job(&run.0, named).flatten().unwrap_or_default()
            }
            _ => Vec::new(),
        }
    }

    /// Whether the present batch version has only failed, or is being retried with no success so far.
    pub(crate) fn runs_badly(&self, job: &Job) -> bool {
        let version = job.current.version;
        let is_retry = |failures, run| {
            failures > 0 && job.run_numbered(run).is_some_and(|it| it.is_of(version))
        };
        job.has_only_failed(version)
            || job.runs.iter().all(|run| !run.is_of(version) || run.succeeded == 0)
                && (self.tasks_of(job).any(|(task, _)| is_retry(task.failures, task.run))
                    || job.queue().any(|it| is_retry(it.failures, it.run)))
    }

    pub(crate) fn describe_all(&self, ties: &[Tie]) -> String {
        Vec::from_iter(ties.iter().map(|it| self.describe_awaited(it))).join(" and for ")
    }

    fn describe_awaited(&self, (job, run): &Tie) -> String {
        if let Some((version, _)) =
            self.with_job(job, |it| self.awaited_version(it, *run)).flatten()
        {
            return format!("{job} version {version} to roll out");
        }
        match self.with_job(job, |it| it.spec().shape.is_batch()) {
            _ if self.state_of_service(job, self.version.index).is_some() => {
                format!("{job} to roll out")
            }
            Some(true) => format!("run {run} of {job}"),
            Some(false) => format!("{job}, which is a service and never finishes"),
            None => format!("{job}, which has not been submitted"),
        }
    }

    /// What `run` waits for, in words.
    pub fn explain_wait(&self, run: &BatchRun) -> Option<String> {
        let awaited = self.describe_all(&run.awaits);
        let awaited = match &*awaited {
            "" if run.awaits_cut_tasks => "the tasks of the run that it repeats to end",
            "" => "room in the queue",
            runs => runs,
        };
        (run.state == RunState::Waiting).then(|| format!("waits for {awaited}"))
    }

    /// Refuses an `after` that leads back to the job itself.
    pub(crate) fn check_order(&self, spec: &JobSpec) -> Result<(), Refusal> {
        let refuse = |text| Err(Refusal::Invalid(format!("after: {text}")));
        let mut named = spec.predecessors().filter_map(|job| self.job_named(job.as_str()));
        if self.cluster_version() < 3
            && let Some(service) = named.find(|job| !job.spec().shape.is_batch() && !job.stopped)
        {
            return refuse(format!("{} is a service, so it never finishes", service.name()));
        }
        let unless_stopped = |job: &Job| (!job.stopped).then(|| job.file().spec.clone());
        let other = |name: &JobKey| {
            let counts = self.cluster_version() >= 2 || !self.has_only_record(name.as_str());
            let present = || self.with_job(name, unless_stopped).flatten().filter(|_| counts);
            self.waiting_version(name).cloned().or_else(present)
        };
        spec.cycle(other).map_or(Ok(()), refuse)
    }

    /// Adds a run of the job's present version, and queues its tasks unless it has to wait.
    pub(crate) fn open_run(&mut self, id: JobId, occasion: Occasion, terms: &RunTerms) {
        let job = &self.jobs[&id];
        let Some(run) = job.next_run() else { return };
        let mut run = BatchRun { awaits: self.runs_to_follow(job.spec(), terms), ..run };
        self.note_occasion(job, &mut run, occasion);
        if !self.keeps_values_in_runs() {
            let is_alike = |it: &BatchRun| it.version == run.version && it.has_own_values;
            let made_its_version = terms.alongside && self.is_just_declared(job);
            run.has_variables = run.extra && terms.alongside;
            run.has_own_values =
                run.extra && (made_its_version || job.runs.last().is_some_and(is_alike));
        }
        // The file's latest run is what `apply --wait` reports, and what followers go by.
        let of_file = job.runs.iter().rfind(|it| !it.is_apart).filter(|_| run.is_apart);
        let may_go = |it: &&BatchRun| !it.is_open() && Some(*it) != of_file;
        let dropped = job.runs.iter().find(|it| job.runs.len() >= MAX_RUNS && may_go(it));
        let kept = job.runs.iter().filter(|it| dropped.is_none_or(|dropped| dropped.id != it.id));
        let runs = kept.cloned().chain([run]).collect();
        self.job_mut(id).runs = runs;
        self.review_waits(id);
    }

    pub(crate) fn check_open_runs(&self, job: &Job) -> Result<(), Refusal> {
        if job.revisions_to_run().count() < MAX_OPEN_RUNS {
            return Ok(());
        }
        let name = job.name();
        Err(Refusal::Limit(format!(
            "{name} has its limit of {MAX_OPEN_RUNS} unfinished runs; try again later"
        )))
    }

    fn run_mut(&mut self, job: JobId, run: u32) -> Option<&mut BatchRun> {
        Arc::make_mut(&mut self.job_mut(job).runs).iter_mut().rfind(|it| it.id == run)
    }

    /// Counts a task that has succeeded, or has failed with no retry left.
    pub(crate) fn count_in_run(&mut self, task: &Task, state: TaskState, reason: Option<&str>) {
        let Some(run) = self.run_mut(task.job, task.run) else { return };
        match state {
            TaskState::Succeeded => run.succeeded += 1,
            _ => run.failed += 1,
        }
        if let Some(reason) = reason.filter(|_| run.reason.is_none()) {
            run.reason = Some(format!("task {}: {}", task.index, bounded(reason)).into());
        }
        if run.succeeded + run.failed == run.tasks {
            run.state = if run.failed == 0 { RunState::Succeeded } else { RunState::Failed };
            let version = run.version;
            self.ended_runs.insert(task.job);
            self.note_late_verdict(task.job, version);
            self.note_end_of_run(task.job, task.run);
        }
    }

    /// Keeps the verdict on a version whose run has ended beside a later one's, for when it is no longer listed.
    fn note_late_verdict(&mut self, id: JobId, version: u32) {
        let job = &self.jobs[&id];
        let position = job.good.iter().position(|it| it.version == version);
        if let Some(position) = position.filter(|_| self.cluster_version() >= 3) {
            let ran_badly = job.has_only_failed(version);
            self.job_mut(id).good[position].ran_badly = ran_badly;
        }
    }

    /// Ends the job's unfinished runs, whose tasks the caller stops.
    pub(crate) fn stop_runs(&mut self, id: JobId, reason: impl Fn(&BatchRun) -> String) {
        self.job_mut(id).unshrink();
        for run in self.jobs[&id].runs.clone().iter().filter(|run| run.is_open()) {
            self.close(id, run.id, RunState::Stopped, &reason(run));
        }
        self.cancel_repeat(id);
        // Others may wait for a run that was to start again.
        self.ended_runs.insert(id);
    }

    /// The runs that wait for some run of this job, each with its own job.
    pub(crate) fn followers_of(&self, name: &JobKey) -> impl Iterator<Item = (JobId, u32)> {
        let followers = self.followers.range((name.clone(), JobId(0), 0)..);
        followers.take_while(move |it| it.0 == *name).map(|it| (it.1, it.2))
    }

    fn close(&mut self, id: JobId, run: u32, state: RunState, reason: &str) {
        self.set_awaited(id, run, Box::default());
        if let Some(run) = self.run_mut(id, run) {
            (run.state, run.reason) = (state, Some(reason.into()));
        }
        self.note_end_of_run(id, run);
        self.ended_runs.insert(id);
    }

    fn skip(&mut self, id: JobId, run: u32, reason: &str) {
        self.close(id, run, RunState::Skipped, reason);
        Arc::make_mut(&mut self.job_mut(id).run).skipped = true;
        let event = Event::new(EventKind::RunSkipped).job(self.jobs[&id].name());
        self.record(event.because(&*format!("run {run}, since {reason}")));
    }

    /// Also keeps the indexes of followers and of held runs in step.
    fn set_awaited(&mut self, id: JobId, run: u32, awaits: Box<[(JobKey, u32)]>) {
        let Some(listed) = self.run_mut(id, run) else { return };
        for (job, _) in std::mem::replace(&mut listed.awaits, awaits.clone()) {
            self.followers.remove(&(job, id, run));
        }
        self.followers.extend(awaits.into_iter().map(|(job, _)| (job, id, run)));
        let job = &self.jobs[&id];
        if let Some(run) = job.run_numbered(run).filter(|_| !self.held_runs.is_empty()) {
            self.held_runs.remove(&HeldRun::of(job, run));
        }
    }

    /// Starts or skips each of the job's waiting runs whose turn is decided, and reviews a version that waits.
    pub(crate) fn review_waits(&mut self, id: JobId) {
        self.review_waiting_version(id);
        let job = self.jobs[&id].clone();
        for run in job.runs.iter().filter(|run| run.state == RunState::Waiting) {
            let is_pending = |it: &&_| self.state_of_run(it) != Some(RunState::Succeeded);
            let awaits: Box<[_]> = run.awaits.iter().filter(is_pending).cloned().collect();
            // A run that waits for nothing was checked with its request.
            let held = HeldRun::of(&job, run);
            let is_released =
                awaits.is_empty() && (!run.awaits.is_empty() || self.held_runs.contains(&held));
            if let Some(reason) = awaits.iter().find_map(|it| self.dead_end(it)) {
                self.skip(id, run.id, &reason);
            } else if run.awaits_cut_tasks || !awaits.is_empty() {
                self.set_awaited(id, run.id, awaits);
            } else if is_released && self.check_room_for_run(&job, run.tasks).is_err() {
                self.set_awaited(id, run.id, awaits);
                self.held_runs.insert(held);
            } else {
                self.set_awaited(id, run.id, awaits);
                self.run_mut(id, run.id).into_iter().for_each(|it| it.state = RunState::Running);
                self.enqueue(id, Queued { run: run.id, ..Queued::at(0) }, run.tasks);
            }
        }
    }

    /// Starts the held runs for which a command has made room.
    pub(crate) fn release_held_runs(&mut self) {
        let fits = |held: &&HeldRun| {
            self.job(held.job).is_some_and(|job| self.check_room_for_run(job, held.tasks).is_ok())
        };
        let (mut jobs, mut next) = (BTreeSet::new(), self.held_runs.get_min());
        while let Some(first) = next {
            let end = first.end_of_team();
            let of_team = self.held_runs.range(first.clone()..end.clone());
            jobs.extend(of_team.take_while(fits).map(|held| held.job));
            next = self.held_runs.range(end..).next();
        }
        for job in jobs {
            self.review_waits(job);
            self.index_job(job);
        }
    }

    /// Tells the runs that wait of those that a command has ended. A loop, since a pipeline may be long.
    pub(crate) fn pass_on_ends(&mut self) {
        while let Some(ended) = self.ended_runs.pop_first() {
            let Some(name) = self.job(ended).map(|job| job.name().clone()) else { continue };
            for follower in BTreeSet::from_iter(self.followers_of(&name).map(|it| it.0)) {
                self.review_waits(follower);
                self.index_job(follower);
            }
        }
    }
}
