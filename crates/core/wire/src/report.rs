//! Facts from a host that are committed to the log.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tailbound_model::{HostName, Incarnation, JobId, Resource, Resources, TaskId, Version};

/// The entry of [`Hello::missing_controls`] for an agent without root.
pub const NO_USERS: &str = "a user for each job (tasks can read the agent's keys)";

/// The label by which a join token lets such a host have secrets.
pub const SECRETS_WITHOUT_ROOT: (&str, &str) = ("secrets", "without-root");

/// An agent's introduction, repeated until an assignment names its incarnation.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Hello {
    /// The name in its certificate.
    pub host: HostName,
    /// This start of the agent.
    pub incarnation: Incarnation,
    /// The IP address or DNS name at which its tasks are reached.
    pub address: String,
    /// What tasks may use in all.
    pub capacity: Resources,
    /// How many of its CPUs share a core, on average, if more than one.
    pub threads_per_core: Option<f32>,
    /// For `require` and `spread`.
    pub labels: BTreeMap<String, String>,
    /// Controls that the host lacks, each as a phrase for users.
    pub missing_controls: Vec<String>,
    /// Whether a hypervisor's own threads serve its disk, and so may keep its network waiting.
    #[serde(default)]
    pub virtio: bool,
    /// The replicas whose main processes live. A hello is held back until its agent knows them.
    #[serde(default)]
    pub alive: Option<BTreeMap<TaskId, Alive>>,
    /// The latest cluster version that its agent knows.
    #[serde(default)]
    pub version: u32,
    /// The UDP port at which its router says whose a task's port is.
    #[serde(default)]
    pub router_port: u16,
    /// Whether another agent with its key may be running, on another machine. It never enters the log.
    #[serde(default)]
    pub may_be_copy: bool,
}

/// A replica's main process, as an agent finds it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Alive {
    /// As in [`Phase::Running`].
    pub pid: Option<u32>,
    /// Whether it may get traffic.
    pub ready: bool,
}

/// The tasks that still have a process on a host, though its assignment does not name them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Strays {
    /// That assignment.
    pub under: Version,
    /// How many they are.
    pub count: u32,
}

/// Changes on a host that the servers have not confirmed yet.
///
/// The ledger skips a report whose `sequence` is not above the last one that it applied, so each
/// report repeats everything still unconfirmed.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Report {
    /// The sender.
    pub host: HostName,
    /// Reports from any but the host's registered incarnation are skipped.
    pub incarnation: Incarnation,
    /// Rises with each report of this incarnation, from 1.
    pub sequence: u64,
    /// The newest status of each changed task.
    pub tasks: Vec<TaskStatus>,
    /// Each with the `sequence` of the first report that carried it, so that it is logged once.
    pub notices: Vec<(u64, Notice)>,
    /// Present after a roll call, and when their number has changed.
    #[serde(default)]
    pub strays: Option<Strays>,
    /// In order of task and launch.
    #[serde(default)]
    pub cpu_times: Vec<CpuTime>,
    /// The newest seal of each folder that has been given one.
    #[serde(default)]
    pub seals: Vec<(crate::VolumeId, crate::Seal)>,
}

/// All the CPU time that a best-effort task has used from one launch on. The ledger counts only what is more
/// than it has heard before, so neither a repeat nor a new start of the agent counts anything twice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CpuTime {
    /// The task.
    pub task: TaskId,
    /// The launch with which the sum begins. A later one begins a new sum.
    pub launch: u32,
    /// By the kernel's counter.
    pub micros: u64,
}

impl CpuTime {
    /// A host tells of a launch when it ends, and this often while it runs.
    pub const INTERVAL: std::time::Duration = std::time::Duration::from_secs(60);
}

/// What a host knows of one task.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct TaskStatus {
    /// The task.
    pub task: TaskId,
    /// What it is doing.
    pub phase: Phase,
    /// How often its host has restarted it.
    pub restarts: u32,
}

/// A task's condition on its host.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Phase {
    /// Its process is alive.
    Running {
        /// The process id; absent on a hollow host.
        pid: Option<u32>,
        /// The value of `PORT`.
        port: u16,
        /// Its named ports.
        ports: BTreeMap<String, u16>,
        /// Whether it may get traffic.
        ready: bool,
        /// What is wrong although it runs, for users: a failing `ready` check, or a limit reached.
        trouble: Option<String>,
    },
    /// A replica that exited or could not start, and waits for its next try.
    Backoff {
        /// What happened, for users.
        reason: String,
    },
    /// Committed work that the host has not started, because its own measurements are stale or
    /// unhealthy. It starts when they recover, unless it has been replaced by then.
    Declined {
        /// The measurements, for users.
        reason: String,
    },
    /// Final: nothing of the task is left on the host.
    Ended(Ending),
    /// It has no process, whatever was said of it before, and its host is about to start one.
    Starting,
}

impl Phase {
    /// The reason of a backoff that does not end by itself. The servers know it by this text, and stop the task.
    pub const MAY_RUN_ELSEWHERE: &str =
        "it is not started, since its replica may run on another host";
}

/// Why a task ended.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Ending {
    /// A batch task exited with 0.
    Succeeded,
    /// A batch task exited otherwise, or could not start. Uses up a retry.
    Failed(String),
    /// The servers asked for it.
    Stopped,
    /// The host removed best-effort work, or lost track of it. It is queued again at no cost.
    Evicted(String),
}

impl Ending {
    /// Whether a standby may start in the task's room. Otherwise that room is wanted back.
    pub fn passes_room_on(&self) -> bool {
        matches!(self, Self::Succeeded | Self::Failed(_))
    }
}

/// Something that a host did or saw, kept for `tailbound why`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Notice {
    /// What happened.
    pub kind: NoticeKind,
    /// The job that it concerns, if it concerns just one.
    pub job: Option<JobId>,
    /// The measurements behind it, as a sentence for users.
    pub evidence: String,
}

/// The kinds of [`Notice`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum NoticeKind {
    /// Best-effort work was cut, for the sake of this service.
    Throttled(Option<JobId>),
    /// A cut was lifted.
    Restored,
    /// Freezing best-effort work did not help, so it is not the cause.
    NotBatch,
    /// A cut confirmed a culprit.
    Harm(Harm),
    /// A task's spans were rejected, or look sampled.
    BadSpans,
    /// The shaping of the host's link was undone, or cannot be changed.
    Shaping,
    /// A load test ended.
    LoadTested(Box<crate::TestResult>),
    /// These are the volumes on its disk now.
    Holdings(Box<crate::Holdings>),
    /// It has read this folder, which was moved off it.
    SourceRead(Box<(crate::ReadOrder, crate::Source)>),
}

/// A best-effort job was shown to hurt a service.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Harm {
    /// The best-effort job.
    pub culprit: JobId,
    /// The service.
    pub victim: JobId,
    /// What they contend for.
    pub resource: Resource,
    /// The share of its unthrottled use that the culprit keeps once the victim is safe.
    pub kept: f32,
}
