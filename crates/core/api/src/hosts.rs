//! Hosts.

use std::collections::BTreeMap;

use tailbound_model::{Class, HostName, JobKey, TaskId, TaskState};

use crate::Amount;

bodies! {
    /// The answer to `GET /v1/hosts`, in order of name.
    pub struct HostList {
        /// The log position that the list reflects.
        pub index: u64,
        /// One page of hosts.
        pub hosts: Vec<Host>,
        /// Pass this as `page` for the rest.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub next: Option<String>,
    }

    /// One host; also the answer to `GET /v1/hosts/NAME`.
    pub struct Host {
        /// Its name.
        pub name: HostName,
        /// Whether it takes work.
        pub state: HostState,
        /// Where its tasks are reached.
        pub address: String,
        /// For `require` and `spread`.
        pub labels: BTreeMap<String, String>,
        /// The most that may be committed.
        pub budget: Amount,
        /// What it has, if it came back with less than is committed. Its replicas then move until they fit.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub shrunk_to: Option<Amount>,
        /// What guaranteed and reserved tasks hold.
        pub committed: Amount,
        /// The tasks that it holds.
        pub tasks: u32,
        /// An upper bound on the age of its measurements; absent if this server has none.
        pub measurement_age_ms: Option<u64>,
        /// Whether best-effort work is being held back.
        pub throttled: bool,
        /// Whether it starts no new task, because its disk is full or its agent is held up.
        #[serde(default)]
        pub blocked: bool,
        /// Its latest measurements.
        pub usage: Option<Usage>,
        /// Controls that it lacks.
        pub missing_controls: Vec<String>,
        /// The services that could not be replaced elsewhere now, or whose replacements fail, and why.
        /// Only `GET /v1/hosts/NAME` fills it.
        #[serde(default, skip_serializing_if = "Vec::is_empty")]
        pub drain_blockers: Vec<String>,
        /// Present from when it is found sick until it has shown that it is well.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub health: Option<HostHealth>,
    }

    /// What is held against a host.
    pub struct HostHealth {
        /// Whether it takes no new promise and gives up those that it has. Otherwise it is on probation.
        pub sick: bool,
        /// The evidence.
        pub reason: String,
        /// How many seconds ago it was found sick.
        pub seconds: u64,
    }

    /// The answer to `GET /v1/hosts/NAME/usage`.
    pub struct HostUsage {
        /// When it was taken.
        pub time: f64,
        /// Its tasks, in order of id.
        pub tasks: Vec<HostTask>,
        /// The last quarter of an hour, oldest first, as far as the answering server has seen it.
        pub windows: Vec<UsageWindow>,
        /// How many tasks are left out, because they are other teams'.
        #[serde(default)]
        pub left_out: usize,
    }

    /// One task on a host. Measurements are absent unless they are fresh.
    pub struct HostTask {
        /// The task.
        pub id: TaskId,
        /// Its job.
        pub job: JobKey,
        /// How it is treated when the host is short of something.
        pub class: Class,
        /// Where it is in its life.
        pub state: TaskState,
        /// The cores that it has reserved or declared.
        pub cpu: f64,
        /// The cores that it uses. A best-effort task has its share of what its job uses here.
        pub cpu_used: Option<f64>,
        /// A guaranteed task's tail as a share of its target.
        pub tail: Option<f32>,
        /// The share of its unthrottled use that it is allowed, while it is held back.
        pub allowed: Option<f32>,
    }

    /// A host's highest readings in a few seconds.
    #[derive(Copy)]
    pub struct UsageWindow {
        /// Its first second.
        pub start: u64,
        /// Its length.
        pub seconds: u64,
        /// Cores used by guaranteed and reserved tasks.
        pub committed_cpu: f32,
        /// Cores used by best-effort tasks.
        pub best_effort_cpu: f32,
        /// The worst guaranteed task's tail as a share of its target.
        pub worst_tail: Option<f32>,
        /// Whether best-effort work was held back.
        pub throttled: bool,
    }

    /// Whether a host takes work.
    #[derive(Copy, Eq)]
    #[serde(rename_all = "snake_case")]
    pub enum HostState {
        /// It takes work, if its measurements allow.
        Ready,
        /// Its tasks are being moved away, or their replacements are not ready yet.
        Draining,
        /// It is empty and takes no work, and the replacements of its replicas are ready.
        Drained,
        /// It has been silent for so long that its tasks are replaced.
        Lost,
    }

    /// What a host used in its latest window.
    #[derive(Copy)]
    pub struct Usage {
        /// Cores used by guaranteed and reserved tasks.
        pub committed_cpu: f64,
        /// Cores used by best-effort tasks.
        pub best_effort_cpu: f64,
        /// Cores used by anything that is not a task, the agent included.
        #[serde(default)]
        pub other_cpu: f64,
        /// Bytes used by all tasks.
        pub memory: u64,
        /// The worst guaranteed task's tail as a share of its target; above 1 is a breach.
        pub worst_tail: Option<f32>,
    }
}
