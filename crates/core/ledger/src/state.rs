//! The ledger's contents, and the ways to read them.

use std::{ops::Range, sync::Arc};

use imbl::{OrdMap, OrdSet, Vector};
use serde::{Deserialize, Serialize};
use tailbound_model::{HostName, JobId, JobKey, Secret, Version};

use crate::{
    Access, Event, EventRef, Host, HostId, Job, Outcome, Programs, RequestKey, Stamp, Standing,
    Steady, Task, TaskRef, Topic,
    credentials::Credentials,
    events::{Bystanders, EventLog, Numbering},
    history::History,
    keys::Keys,
    labels::Vouched,
    progress::Progress,
    records::Records,
    recovery::Recovery,
    teams::Teams,
    users::Users,
    volumes::Volumes,
};

/// An epoch is named by the Unix millisecond of its restore, and numbers jobs and tasks from this
/// multiple of it. That is past the ids of every earlier epoch, also of those that the backup never
/// saw, and below the 2^53 that JSON readers keep exact.
const IDS_PER_EPOCH_MILLISECOND: u64 = 1000;

/// The cluster's replicated state. Cloning it is O(1).
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Ledger {
    pub(crate) version: Version,
    pub(crate) stamp: Stamp,
    pub(crate) last_job: u64,
    pub(crate) last_task: u64,
    pub(crate) counts: TaskCounts,
    pub(crate) jobs: OrdMap<JobId, Arc<Job>>,
    pub(crate) job_ids: OrdMap<JobKey, JobId>,
    /// Jobs that the planner keeps an eye on: services and schedules.
    pub(crate) tended: OrdSet<JobId>,
    /// Running jobs that have measurements of their own, under their command.
    pub(crate) profiled: OrdMap<Vec<String>, OrdSet<JobId>>,
    /// Jobs with queued tasks that may start.
    pub(crate) waiting: OrdSet<JobId>,
    /// Jobs that ran out of tasks, oldest first.
    pub(crate) ended: Vector<(Steady, JobId)>,
    pub(crate) hosts: Vector<Arc<Host>>,
    pub(crate) host_ids: OrdMap<HostName, HostId>,
    /// Every host, under the index of its latest assignment.
    pub(crate) assignment_order: OrdSet<(u64, HostId)>,
    pub(crate) history: History,
    pub(crate) events: EventLog,
    pub(crate) keys: Keys,
    pub(crate) access: Access,
    /// The index of the last entry after which some secret's value was no longer held, or that raised the version.
    pub(crate) erased_at: u64,
    pub(crate) records: Records,
    pub(crate) volumes: Volumes,
    pub(crate) recovery: Recovery,
    /// The jobs that format 1 held. Their user ids were made from their ids, and stay as they were.
    pub(crate) first_ids: OrdMap<JobKey, JobId>,
    pub(crate) programs: Programs,
    /// The sum of every job's [`Job::spec_bytes`].
    pub(crate) spec_bytes: u64,
    pub(crate) credentials: Credentials,
    pub(crate) users: Users,
    pub(crate) vouched: Vouched,
    pub(crate) event_numbers: Numbering,
    pub(crate) bystanders: Bystanders,
    pub(crate) progress: Progress,
    /// See [`Self::cluster_version`].
    #[serde(default)]
    pub(crate) cluster_version: u32,
    #[serde(default)]
    pub(crate) routes: crate::routes::Routes,
    #[serde(default)]
    pub(crate) teams: Teams,
    /// The hosts that have a health record.
    #[serde(default)]
    pub(crate) ailing: OrdSet<HostId>,
    /// The milliseconds between leaders, in which tasks ran but the cluster's clock stood still.
    #[serde(default)]
    pub(crate) leaderless_ms: u64,
    /// The name of each job that a run waits for, with that run's job and id.
    #[serde(default)]
    pub(crate) followers: OrdSet<(JobKey, JobId, u32)>,
    /// The jobs of which the command being applied has ended a run.
    #[serde(default)]
    pub(crate) ended_runs: std::collections::BTreeSet<JobId>,
    /// The runs that wait only for room in a queue.
    #[serde(default)]
    pub(crate) held_runs: OrdSet<crate::pipeline::HeldRun>,
    /// The last task of a release that still placed secrets on hosts without root.
    #[serde(default)]
    pub(crate) last_task_of_format_3: u64,
    #[serde(default)]
    pub(crate) timeline: tailbound_gate::Timeline,
    #[serde(default)]
    pub(crate) latency: crate::latency::Latency,
    /// Empty from cluster version 4 on.
    #[serde(default)]
    pub(crate) deferred: OrdMap<JobKey, crate::Deferred>,
    /// Oldest first.
    #[serde(default)]
    pub(crate) cell_use: Arc<[crate::CellUse]>,
    /// The fleet seconds in which each gateway has been in service. They end at `u64::MAX` while it is.
    #[serde(default)]
    pub(crate) gateways: OrdMap<HostName, (u64, u64)>,
    /// Jobs with a version that waits.
    #[serde(default)]
    pub(crate) pending: OrdSet<JobId>,
    /// For each token, the log index of its last failed `apply` whose jobs are not known.
    #[serde(default)]
    pub(crate) failed_applies: OrdMap<Arc<str>, u64>,
}

/// Tasks by state. The last two count from the cluster's start.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "the fields are task states")]
pub struct TaskCounts {
    pub queued: u64,
    pub placed: u64,
    pub running: u64,
    pub succeeded: u64,
    pub failed: u64,
}

impl Ledger {
    /// The epoch, and the index of the last entry applied.
    pub fn version(&self) -> Version {
        self.version
    }

    /// Who wrote the entries of this epoch.
    pub fn timeline(&self) -> &tailbound_gate::Timeline {
        &self.timeline
    }

    /// Whether `writer`'s next entry must begin with [`crate::ClusterChange::Write`].
    pub fn is_new_writer(&self, writer: u64) -> bool {
        self.cluster_version() >= 3 && self.timeline.writer() != Some(writer)
    }

    /// The time of the last entry applied.
    pub fn stamp(&self) -> Stamp {
        self.stamp
    }

    /// Makes a restored backup the start of a new history, whose log indexes go on from its own.
    pub fn begin_epoch(&mut self, epoch: u64) {
        self.open_gap();
        self.version.epoch = epoch;
        self.timeline = Default::default();
        // The old cluster may have handed out ids after the backup, and hosts may still hold them.
        let first = epoch.saturating_mul(IDS_PER_EPOCH_MILLISECOND);
        self.last_job = self.last_job.max(first);
        self.last_task = self.last_task.max(first);
        self.begin_volume_search();
        self.event_numbers.leap(self.events.kept().end, first);
    }

    /// Whether `task` was granted before the last restore.
    pub(crate) fn predates_epoch(&self, task: tailbound_model::TaskId) -> bool {
        task.0 <= self.version.epoch.saturating_mul(IDS_PER_EPOCH_MILLISECOND)
    }

    /// Gives a restored backup another certificate authority, under which every name is free again.
    pub fn replace_authority(&mut self, authority: Secret) {
        self.access.authority = Some(authority);
        self.access.enrolled.clear();
        self.access.unerased.clear();
    }

    /// The index of the last entry up to which the log must not be kept.
    pub fn erased_at(&self) -> u64 {
        self.erased_at
    }

    /// Tasks by state.
    pub fn counts(&self) -> TaskCounts {
        self.counts
    }

    /// Tokens, secrets and the certificate authority.
    pub fn access(&self) -> &Access {
        &self.access
    }

    /// What is known of best-effort programs.
    pub fn programs(&self) -> &Programs {
        &self.programs
    }

    /// The outcome already recorded under `key`.
    pub fn recall(&self, key: RequestKey) -> Option<Outcome> {
        self.keys.recall(key)
    }

    /// A job by id.
    pub fn job(&self, id: JobId) -> Option<&Job> {
        self.jobs.get(&id).map(|job| &**job)
    }

    /// A job by name, even one that was stopped recently.
    pub fn job_named(&self, name: &str) -> Option<&Job> {
        self.job(*self.job_ids.get(name)?)
    }

    /// The id that the next new job gets.
    pub fn next_job_id(&self) -> JobId {
        JobId(self.last_job + 1)
    }

    /// How many jobs are kept, ended ones included.
    pub fn job_count(&self) -> usize {
        self.jobs.len()
    }

    /// The bytes of their specifications, as counted against the limit.
    pub fn spec_bytes(&self) -> u64 {
        self.spec_bytes
    }

    /// The jobs whose names sort after `name`, in that order. Pass `""` for all.
    pub fn jobs_after<'a>(&'a self, name: &'a str) -> impl Iterator<Item = &'a Job> {
        let range = (std::ops::Bound::Excluded(name), std::ops::Bound::Unbounded);
        self.job_ids.range::<_, str>(range).map(|(_, id)| &*self.jobs[id])
    }

    /// The services and schedules that are not stopped, from `first` on, in order of id.
    pub fn tended_from(&self, first: JobId) -> impl DoubleEndedIterator<Item = &Job> {
        self.tended.range(first..).map(|id| &*self.jobs[id])
    }

    /// The running jobs with this command that have measurements of their own, oldest first.
    pub fn profiled<'a>(&'a self, command: &[String]) -> impl Iterator<Item = &'a Job> + use<'a> {
        self.profiled.get(command).into_iter().flatten().map(|id| &*self.jobs[id])
    }

    /// The jobs that have queued tasks, and are below their `max_running`.
    pub fn waiting(&self) -> &OrdSet<JobId> {
        &self.waiting
    }

    /// A host by an id that this ledger gave out.
    pub fn host(&self, id: HostId) -> &Host {
        &self.hosts[id.0 as usize]
    }

    /// A host by name, unless it was forgotten.
    pub fn host_named(&self, name: &str) -> Option<&Host> {
        Some(self.host(*self.host_ids.get(name)?))
            .filter(|host| host.standing != Standing::Forgotten)
    }

    /// How many host ids have been given out.
    pub fn host_slots(&self) -> u32 {
        self.hosts.len() as u32
    }

    /// The hosts whose names sort after `name`, in that order, without forgotten ones.
    pub fn hosts_after<'a>(&'a self, name: &'a str) -> impl Iterator<Item = &'a Host> {
        let range = (std::ops::Bound::Excluded(name), std::ops::Bound::Unbounded);
        let hosts = self.host_ids.range::<_, str>(range).map(|(_, id)| self.host(*id));
        hosts.filter(|host| host.standing != Standing::Forgotten)
    }

    /// A live task.
    pub fn task(&self, task: TaskRef) -> Option<&Task> {
        self.hosts.get(task.host.0 as usize)?.tasks.get(&task.task).map(|task| &**task)
    }

    /// A job's live tasks with their hosts, oldest first.
    pub fn tasks_of<'a>(&'a self, job: &'a Job) -> impl Iterator<Item = (&'a Task, &'a Host)> {
        job.live.iter().map(|(task, host)| {
            let host = self.host(*host);
            (&*host.tasks[task], host)
        })
    }

    /// The sequence numbers of the events that are kept, with a gap for each restore.
    pub fn kept_events(&self) -> Range<u64> {
        let (kept, numbers) = (self.events.kept(), &self.event_numbers);
        numbers.sequence(kept.start - 1) + 1..numbers.sequence(kept.end - 1) + 1
    }

    /// The first and last sequence number of each run of events that a read has had to skip.
    pub fn unreadable_events(&self) -> impl Iterator<Item = [u64; 2]> {
        self.events.unreadable().map(|ends| ends.map(|end| self.event_numbers.sequence(end)))
    }

    /// Whether an event of this history had the number `sequence`, or that is 0.
    pub fn has_had_event(&self, sequence: u64) -> bool {
        let position = self.event_numbers.position(sequence);
        position < self.events.kept().end && self.event_numbers.sequence(position) == sequence
    }

    /// The kept events from sequence number `first` on that are `wanted`, oldest first.
    pub fn events_from(
        &self,
        first: u64,
        wanted: impl Fn(&EventRef) -> bool + Copy,
    ) -> impl DoubleEndedIterator<Item = Event> {
        self.events_about(&[], first, wanted)
    }

    /// As [`Self::events_from`], and far quicker, if each wanted event has one of the `topics`.
    /// An empty list rules nothing out.
    pub fn events_about(
        &self,
        topics: &[Topic],
        first: u64,
        wanted: impl Fn(&EventRef) -> bool + Copy,
    ) -> impl DoubleEndedIterator<Item = Event> {
        let numbers = &self.event_numbers;
        let wanted = move |event: &EventRef| {
            wanted(&EventRef { sequence: numbers.sequence(event.sequence), ..*event })
        };
        let events = self.events.read(topics, numbers.position(first), wanted);
        events.map(|event| Event { sequence: numbers.sequence(event.sequence), ..event })
    }
}
