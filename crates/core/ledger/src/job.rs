//! A job across its versions.

use std::{collections::BTreeMap, sync::Arc};

use imbl::OrdMap;
use serde::{Deserialize, Serialize};
use tailbound_model::{
    Class, JobId, JobKey, JobSpec, Millicores, Origin, Profile, Resource, Resources, Shape, TaskId,
    Template, UnixMillis,
};

use crate::{
    Exposure, Forecast, HostId, Lengths, PerResource, Queued, Run, Steady, Task, Ties,
    history::Chains, queue::Queue,
};

/// A job that is running, or ended recently.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Job {
    /// The job.
    pub id: JobId,
    /// Its present version.
    pub current: Release,
    /// The last good version of each of its latest programs, oldest first. See [`Job::stable`].
    pub good: Vec<Release>,
    /// The log index that declared the present version.
    pub declared_index: u64,
    /// When that was.
    pub declared: Steady,
    /// How far the present version has come.
    pub rollout: Rollout,
    /// The latest version whose rollout failed.
    pub failed_version: Option<Box<FailedVersion>>,
    /// Whether a client has stopped it.
    pub stopped: bool,
    /// Why it cannot have the room that it needs.
    pub blocked: Option<String>,
    /// When that reason was last written.
    pub blocked_at: Steady,
    /// When a replica was last granted so that another could leave its host.
    pub moved: Option<Steady>,
    /// The hosts of its placed tasks.
    pub live: OrdMap<TaskId, HostId>,
    /// When its queue last became non-empty.
    pub queued_since: Steady,
    /// Tasks that succeeded since it last had nothing to do.
    pub succeeded: u64,
    /// Tasks that failed, with no retry left, in the same time.
    pub failed: u64,
    /// Which those were, and where its tasks ran.
    pub run: Arc<Run>,
    /// When its schedule last came due, or was set.
    pub scheduled: UnixMillis,
    /// The services that it was shown to hurt.
    pub harms: BTreeMap<JobId, KnownHarm>,
    /// The latest version whose measurements have supported its promise. A job that has one never
    /// gives its room to another.
    pub vouched: Option<u32>,
    /// How it has fared beside best-effort work, if it has a promise.
    pub exposure: Option<Box<PerResource<Exposure>>>,
    /// Whom it calls and which promise waits for it, if either is known.
    pub ties: Option<Box<Ties>>,
    /// What its tasks are expected to do, if it is best-effort and its program is known.
    pub forecast: Option<Box<Forecast>>,
    /// How long the present version's tasks took to succeed.
    pub lengths: Lengths,
    pub(crate) templates: BTreeMap<u32, Arc<Template>>,
    pub(crate) queue: Queue,
    pub(crate) finished: Chains,
    /// When it ran out of tasks for good.
    pub(crate) ended: Option<Steady>,
    /// The spells of its present version before the one that its counters are of, oldest first.
    #[serde(default)]
    pub(crate) past_runs: Arc<[crate::PastRun]>,
    /// When it had more queued and was last left with no task on a host.
    #[serde(default)]
    pub(crate) emptied: Steady,
    /// Its last tasks that failed or were stopped, oldest first, so that other jobs' tasks cannot
    /// crowd out the way to their logs.
    #[serde(default)]
    pub(crate) mishaps: Arc<[(TaskId, HostId, Steady)]>,
    /// Whether a new version cut its scheduled run short. That starts again once its tasks have gone.
    #[serde(default)]
    pub(crate) run_cut_short: bool,
    /// Its part of what its team's best-effort tasks hold.
    #[serde(default)]
    pub(crate) held: Resources,
    /// When replicas that were added may go.
    #[serde(default)]
    pub(crate) scaling: Option<Box<crate::Scaling>>,
    /// The log index at which it last changed, or one of its replicas did, or the standing of their hosts.
    #[serde(default)]
    pub modified_index: u64,
    /// Present until the present version is promoted, if it began as a canary.
    pub canary: Option<Box<crate::CanaryStage>>,
    /// Its latest versions, oldest first.
    #[serde(default)]
    pub notes: Arc<[crate::VersionNote]>,
    /// See [`Job::runs`].
    #[serde(default)]
    pub(crate) runs: Arc<[crate::BatchRun]>,
    /// The hosts of its standbys.
    #[serde(default)]
    pub(crate) standby: OrdMap<TaskId, HostId>,
    /// Its best-effort tasks that are on hosts.
    #[serde(default)]
    pub(crate) placed: crate::usage::Placed,
    /// What its latest load test owed to live requests.
    #[serde(default)]
    pub(crate) shared_limit: Option<tailbound_wire::SharedLimit>,
    /// See [`Job::last_runs`].
    #[serde(default)]
    pub(crate) last_runs: Option<Box<crate::LastRuns>>,
    /// See [`Job::hearing`].
    #[serde(default)]
    pub(crate) hearing: Option<Arc<crate::Hearing>>,
    /// See [`Job::waits`].
    #[serde(default)]
    pub(crate) waits: Arc<[crate::Waited]>,
    /// The revision whose replicas were seen to last, if it has no `ready` check and a job followed it.
    #[serde(default)]
    pub(crate) lasted: Option<u32>,
    /// See [`Job::file`].
    #[serde(default)]
    pub(crate) file: Option<Box<Release>>,
    /// The log index at which a deploy failed without a version of its own.
    #[serde(default)]
    pub(crate) failed_apply: Option<u64>,
}

/// One version of a job, with what has been learned about its size.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Release {
    /// Counts from 1.
    pub version: u32,
    /// Tasks of one revision are interchangeable. A new template or a restart makes a new one.
    pub revision: u32,
    /// As declared.
    pub spec: Arc<JobSpec>,
    /// What a new replica reserves.
    pub cpu: Millicores,
    /// How many replicas there should be.
    pub replicas: u32,
    /// What is known of its program's capacity, against its targets.
    pub profile: Option<Arc<Profile>>,
    /// Whether its replicas wait for a load test.
    pub untested: bool,
    /// The `max_replicas` that its file gave, if a `scale` has made it equal to `replicas`.
    #[serde(default)]
    pub ceiling: Option<u32>,
    /// Whether its count comes from a `scale` since its file was applied.
    #[serde(default)]
    pub scaled: bool,
    /// Whether it is a batch version whose runs had failed when the next came. A rollback must name it.
    #[serde(default)]
    pub ran_badly: bool,
    /// See [`Release::watch`].
    #[serde(default)]
    pub watch: Option<Arc<crate::Watch>>,
    /// Whether a rollback has left it, and nothing has rolled out since. A rollback must name it.
    #[serde(default)]
    pub is_left: bool,
    /// Whether it is what a run was asked for with, and not a file that was applied. See [`Job::file`].
    #[serde(default)]
    pub is_of_a_run: bool,
}

impl Release {
    /// What a new task of it gets.
    pub fn size(&self) -> Resources {
        Resources { cpu: self.cpu, memory: self.spec.template.memory }
    }

    /// Whether going from `other` to this one replaces replicas: by other ones, or on other hosts.
    pub fn runs_otherwise_than(&self, other: &Self) -> bool {
        self.revision != other.revision || self.spec.require != other.spec.require
    }
}

/// How far a version has come.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Rollout {
    /// Its tasks are starting, or older ones remain.
    Rolling,
    /// As `Rolling`, for a version that undoes another. It is never undone in turn.
    RollingBack,
    /// Its tasks have all been ready, and no others run.
    Complete,
    /// Its tasks did not become ready and healthy.
    Failed,
}

/// A version whose rollout failed.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct FailedVersion {
    /// The version.
    pub version: u32,
    /// The evidence.
    pub reason: String,
}

/// What a best-effort job does to one service.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct KnownHarm {
    /// What they contend for.
    pub resource: Resource,
    /// The share of its use that the job keeps beside that service.
    pub kept: f32,
    /// When a host last showed it.
    pub seen: Steady,
}

/// A job's state in one word.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum JobState {
    /// All its tasks wait for a host, or its only version for other jobs.
    Queued,
    /// A version is rolling out.
    Deploying,
    /// It has tasks on hosts.
    Running,
    /// It waits for its next scheduled run.
    Scheduled,
    /// Every task of its run succeeded.
    Succeeded,
    /// Its run is over and a task failed, or its rollout failed with nothing to go back to.
    Failed,
    /// It was stopped, and some tasks are still ending.
    Stopping,
    /// It was stopped.
    Stopped,
}

impl Job {
    /// What its automatic scaling remembers.
    pub fn scaling(&self) -> crate::Scaling {
        self.scaling.as_deref().copied().unwrap_or_default()
    }

    /// Its name.
    pub fn name(&self) -> &JobKey {
        &self.current.spec.name
    }

    /// Its present specification.
    pub fn spec(&self) -> &JobSpec {
        &self.current.spec
    }

    /// Its present class.
    pub fn class(&self) -> Class {
        self.spec().template.class
    }

    /// What a new task of it gets.
    pub fn size(&self) -> Resources {
        self.current.size()
    }

    /// Whether it runs, and has measurements of its own.
    pub fn is_profiled(&self) -> bool {
        let mut points = self.current.profile.iter().flat_map(|profile| &profile.points);
        !self.stopped && points.any(|point| point.origin != Origin::Guess)
    }

    /// The template that one of its live tasks runs.
    pub fn template_of(&self, task: &Task) -> &Arc<Template> {
        &self.templates[&task.revision]
    }

    /// Whether its first version is still rolling out.
    pub fn is_starting(&self) -> bool {
        self.stable().is_none() && self.rollout == Rollout::Rolling
    }

    /// Its cron expression.
    pub fn schedule(&self) -> Option<&str> {
        match &self.spec().shape {
            Shape::Batch { schedule, .. } => schedule.as_deref(),
            Shape::Service { .. } => None,
        }
    }

    /// How many of its tasks wait for a host.
    pub fn queued(&self) -> u64 {
        self.queue.len()
    }

    /// How many of them its `max_running` lets start now.
    pub fn startable(&self) -> u64 {
        let most = self.spec().max_running.map_or(u64::MAX, u64::from);
        self.queued().min(most.saturating_sub(self.live.len() as u64))
    }

    /// What one of its best-effort tasks counts against its team's share. Once its program has been
    /// measured, declaring less CPU does not lower that.
    pub fn share_per_task(&self) -> Resources {
        let cpu = self.forecast.as_ref().map(|it| Millicores::from_cores(it.cores.into()));
        Resources { cpu: cpu.unwrap_or(self.current.cpu), ..self.size() }
    }

    /// Its queued tasks, in the order of dispatch.
    pub fn queue(&self) -> impl Iterator<Item = Queued> {
        self.queue.iter(TaskId(0), usize::MAX)
    }

    /// Whether it has no task, placed or queued, and no run that waits.
    pub fn is_idle(&self) -> bool {
        self.live.is_empty() && self.queued() == 0 && !self.awaits_others()
    }

    /// Whether `task` fills one of the present version's places.
    pub fn is_current(&self, task: &Task) -> bool {
        task.revision == self.release_at(task.index).revision
            && task.index < self.current.replicas
            && !task.is_stopping()
            && !task.leaving
    }

    /// Whether it is on its way back from a version that failed.
    pub fn is_undoing_a_failure(&self) -> bool {
        let failed = self.failed_version.as_ref();
        self.rollout == Rollout::RollingBack
            && failed
                .is_some_and(|failed| failed.version == self.version_before(self.current.version))
    }

    /// Its state in one word.
    pub fn state(&self) -> JobState {
        match self.rollout {
            _ if self.stopped && self.is_idle() && self.waiting().is_some() => JobState::Queued,
            _ if self.stopped && self.is_idle() => JobState::Stopped,
            _ if self.stopped => JobState::Stopping,
            _ if self.live.is_empty() && !self.is_idle() => JobState::Queued,
            Rollout::Rolling | Rollout::RollingBack => JobState::Deploying,
            Rollout::Failed => JobState::Failed,
            _ if !self.is_idle() || !self.spec().shape.is_batch() => JobState::Running,
            _ if self.schedule().is_some() => JobState::Scheduled,
            _ if self.counts_a_failure() => JobState::Failed,
            _ => JobState::Succeeded,
        }
    }
}
