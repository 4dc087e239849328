//! A host's measurements, sent every second and never logged.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use serde::{Deserialize, Serialize};
use tailbound_model::{HostName, Incarnation, JobId, JobKey, Memory, Millicores, TaskId, Version};

use crate::{Calls, Doubt, ErrorBudget, Remark, Restraint};

/// The state of one host over its latest complete window.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Digest {
    /// The sender.
    pub host: HostName,
    /// The agent start that measured it.
    pub incarnation: Incarnation,
    /// The assignment that the host held throughout the window.
    pub reflects: Version,
    /// For at least how long the host has followed that assignment's epoch.
    pub epoch_age_seconds: u32,
    /// The number of the report that holds the latest unconfirmed status of a replica, or 0. The feed sets it.
    pub awaited_report: u64,
    /// Whether its agent has been unable to start tasks or report exits for 3 s. The feed sets it.
    pub blocked: bool,
    /// For how long before it was measured a task may have gone wrong unnoticed. The feed sets it.
    pub unwatched: Unwatched,
    /// CPU used by guaranteed and reserved tasks.
    pub committed_cpu: Millicores,
    /// CPU used by best-effort tasks.
    pub best_effort_cpu: Millicores,
    /// CPU used, on the host's cores, by anything that is not a task.
    pub other_cpu: Millicores,
    /// Memory used by all tasks.
    pub memory_used: Memory,
    /// The bytes a second that reserved tasks have steadily read from and written to the disk.
    pub reserved_disk: u64,
    /// The CPU that each reserved task used, but for those that were all but idle.
    pub reserved: Vec<(TaskId, Millicores)>,
    /// The bytes a second that its link can send, if the agent shapes it.
    pub link_rate: Option<u64>,
    /// How far best-effort work is held back.
    pub throttle: Throttle,
    /// The guaranteed tasks.
    pub residents: Vec<Resident>,
    /// Those whose work is done by processes of one thread each, with how many they have.
    pub workers: Vec<(TaskId, u16)>,
    /// The replicas, of any class, that are to serve requests at the ports that they were given, and have yet to listen on one.
    pub closed: Vec<TaskId>,
    /// The guaranteed tasks of which no answer has been seen to succeed, at a port or by a span.
    #[serde(default)]
    pub unverified: Vec<TaskId>,
    /// The best-effort jobs that use the most, and any that are throttled.
    pub batch: Vec<BatchUse>,
    /// What to know about its jobs' figures. Each is repeated for as long as it is true.
    pub remarks: Vec<Remark>,
    /// Whom its committed tasks call. Only one digest in ten or so has them, and the rest none.
    pub calls: Vec<Calls>,
    /// Counts the digests of this agent start, so that a gap shows whether the host was measuring meanwhile.
    #[serde(default)]
    pub number: u32,
    /// How its services' replies have fared on the network, if enough were sent to other machines.
    #[serde(default)]
    pub delivery: Option<Delivery>,
    /// The part of `other_cpu` that its router has lately used. The feed sets it.
    #[serde(default)]
    pub router_cpu: Millicores,
    /// The replicas, of any class, that have been seen to listen on a port that they were given.
    #[serde(default)]
    pub listening: Vec<TaskId>,
    /// What only its supervisor knows. The feed sets it.
    #[serde(default)]
    pub supervised: Supervised,
    /// The jobs whose ended tasks were over target in the last quarter of an hour, each with the worst tail.
    #[serde(default)]
    pub past_spikes: Vec<(JobId, f32)>,
    /// Those among `listening` that have not listened since their last restart.
    #[serde(default)]
    pub unopened: Vec<TaskId>,
}

/// A replica that is restarted after a longer life than this has done some work in it.
pub const USEFUL_LIFE: Duration = Duration::from_secs(10);

/// What a host has seen of its tasks' processes. The default claims nothing.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Supervised {
    /// The replicas that have exited, the last time after a [`USEFUL_LIFE`].
    pub lasted: Vec<TaskId>,
    /// An assignment, and the job of every task that has a process though it is not in that. Absent if
    /// there is no such task.
    pub strays: Option<(Version, BTreeSet<JobKey>)>,
    /// The most best-effort tasks that it has open files for, those that it runs included.
    pub most_best_effort: Option<u32>,
    /// The best-effort jobs, each with a revision, whose tasks it would only end again, until its disk has more room.
    pub too_large: BTreeSet<(JobId, u32)>,
    /// The replicas whose useful lives have ended in a failure, and how many have since one ended well.
    #[serde(default)]
    pub crashes: BTreeMap<TaskId, u8>,
    /// The version under which its tasks run, if it ignores its assignment for being older.
    #[serde(default)]
    pub ahead: Option<Version>,
}

/// What a host's kernel had to send again to its services' clients, in the last few seconds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Delivery {
    /// The client machines that were sent enough to tell.
    pub clients: u16,
    /// Those of them on whose connections packets are being lost.
    pub lossy: u16,
    /// How many of every thousand packets were sent again.
    pub resent_per_mille: u16,
    /// Stands for the address of the client that was sent the most.
    pub busiest: u32,
}

/// How far a host's knowledge of its tasks lags behind its measurements.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Unwatched {
    /// Any task may have exited within this time.
    pub exits: std::time::Duration,
    /// The ready tasks whose checks are unanswered or failing, each with for how long.
    pub checks: Vec<(TaskId, std::time::Duration)>,
}

impl Unwatched {
    /// The longer of the two, for one task.
    pub fn of(&self, task: TaskId) -> std::time::Duration {
        self.checks
            .iter()
            .filter(|(id, _)| *id == task)
            .map(|(_, time)| *time)
            .fold(self.exits, Ord::max)
    }
}

impl Digest {
    /// The digest of a host on which nothing runs.
    pub fn idle(host: HostName, incarnation: Incarnation, reflects: Version) -> Self {
        Self {
            host,
            incarnation,
            reflects,
            epoch_age_seconds: 0,
            awaited_report: 0,
            blocked: false,
            unwatched: Default::default(),
            committed_cpu: Millicores(0),
            best_effort_cpu: Millicores(0),
            other_cpu: Millicores(0),
            memory_used: Memory(0),
            reserved_disk: 0,
            reserved: Vec::new(),
            link_rate: None,
            throttle: Throttle::None,
            residents: Vec::new(),
            workers: Vec::new(),
            closed: Vec::new(),
            unverified: Vec::new(),
            batch: Vec::new(),
            remarks: Vec::new(),
            calls: Vec::new(),
            number: 0,
            delivery: None,
            router_cpu: Millicores(0),
            listening: Vec::new(),
            supervised: Default::default(),
            past_spikes: Vec::new(),
            unopened: Vec::new(),
        }
    }
}

/// The deepest cut in force on a host.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Throttle {
    /// Only the static priorities apply.
    #[default]
    None,
    /// Some best-effort jobs are capped.
    Selective,
    /// All best-effort work is held to half of its unthrottled use, or less.
    Floor,
}

/// One guaranteed task.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Resident {
    /// The task.
    pub task: TaskId,
    /// Its job.
    pub job: JobId,
    /// Whether it is still in its warm-up.
    pub warming: bool,
    /// CPU used in the window.
    pub cpu: Millicores,
    /// Requests in the window.
    pub requests: u32,
    /// The latest window whose spans have all come, unless it is old or was sent before.
    pub work: Option<Work>,
    /// How it is doing against its promise.
    pub budget: ErrorBudget,
    /// Its recent tail.
    pub tail: Tail,
    /// Present while its host cannot tell whether more requests are late or failed.
    pub doubt: Option<Doubt>,
    /// Whether most of its requests go to the disk.
    pub waits_for_disk: bool,
    /// Its requests after its warm-up, since this agent began to watch it. Agents before 0.6 give none.
    #[serde(default)]
    pub totals: Option<crate::Totals>,
}

/// What a task did in one window, and what that took.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Work {
    /// Requests that ended, failed ones included.
    pub requests: u32,
    /// Those that failed.
    pub failed: u32,
    /// Those that failed or were late, for the target that most missed.
    pub missed: u32,
    /// Their median, in microseconds.
    pub p50_us: u32,
    /// Their 90th percentile.
    pub p90_us: u32,
    /// CPU used.
    pub cpu: Millicores,
    /// The mean span, in microseconds.
    pub mean_span_us: u32,
    /// Bytes sent from its port.
    pub sent_bytes: u64,
}

/// A task's tail as a share of its tightest target: above 1 is a breach.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Tail {
    /// Spans arrive on time.
    Measured {
        /// Over the last few seconds, with the queueing that spans miss.
        recent: f32,
        /// The worst significant window of the last quarter of an hour, after warm-up.
        worst: f32,
    },
    /// No spans, and nothing suggests that there should be any.
    Idle,
    /// Busy, yet its spans are missing or late.
    Unmeasured,
}

/// One best-effort job's share of a host.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct BatchUse {
    /// The job.
    pub job: JobId,
    /// CPU used in the window.
    pub cpu: Millicores,
    /// CPU that a sample of its threads was ready to use, and waited for.
    pub waiting_cpu: Millicores,
    /// Bytes written to and read from disk in the window.
    pub disk_bytes: u64,
    /// Bytes sent in the window.
    pub network_bytes: u64,
    /// The share of its unthrottled use that it is allowed: 1 if free, 0 if frozen.
    pub allowed: f32,
    /// Why that is less than all, unless it is only the floor.
    pub restraint: Option<Restraint>,
    /// How many of its tasks ran, averaged as its use is.
    pub tasks: f32,
}

impl BatchUse {
    /// A free job that uses only CPU, and gets all that it wants.
    pub fn computing(job: JobId, cpu: Millicores) -> Self {
        let waiting_cpu = Millicores(0);
        Self {
            job,
            cpu,
            waiting_cpu,
            disk_bytes: 0,
            network_bytes: 0,
            allowed: 1.0,
            restraint: None,
            tasks: 1.0,
        }
    }
}
