//! The servers, and the fleet as a whole.

use tailbound_model::{JobKey, PromiseState, TeamName};

use crate::{Amount, Event, Measured, Note, TaskCounts, Throttled};

bodies! {
    /// The answer to `GET /v1/cluster`.
    pub struct Cluster {
        /// The leading server's name.
        pub leader: String,
        /// The server that answered.
        pub server: String,
        /// The log position that the answer reflects.
        pub index: u64,
        /// The version that every server is known to have. What later releases add waits for it to rise.
        #[serde(default)]
        pub cluster_version: u32,
        /// `succeeded` and `failed` count since the cluster began.
        pub tasks: TaskCounts,
        /// The records that are kept of ended jobs.
        #[serde(default)]
        pub job_records: u64,
        /// Their size as they are stored.
        #[serde(default)]
        pub job_record_bytes: u64,
        /// The servers.
        pub members: Vec<Member>,
        /// How many servers it is meant to have, if that was said. It serves only with a majority of them.
        #[serde(default)]
        pub expected_servers: Option<std::num::NonZeroU32>,
        /// Removed servers that may still have the cluster's keys and secrets on their disks.
        #[serde(default)]
        pub unerased: Vec<String>,
        /// While a restored cluster waits for its relays: what is held up, and the ways out.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub hold: Option<String>,
        /// The one team whose jobs the caller is shown, by its token or at its request.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub team: Option<TeamName>,
    }

    /// The body of `POST /v1/cluster/expect`.
    pub struct Expectation {
        /// How many servers the cluster is meant to have.
        pub servers: std::num::NonZeroU32,
    }

    /// One server.
    pub struct Member {
        /// Its name.
        pub name: String,
        /// The URL of its API.
        pub address: String,
        /// False while a new server catches up.
        pub voter: bool,
    }

    /// The answer to `GET /v1/health`, which needs no token and no quorum.
    pub struct Health {
        /// The server that answered.
        pub server: String,
        /// The version of its program.
        pub version: String,
        /// The latest cluster version that its program has.
        #[serde(default)]
        pub cluster_version: u32,
        /// Where other servers reach it.
        pub peer_address: String,
        /// The leader that it last heard from.
        pub leader: Option<String>,
        /// The last log position that it has applied.
        pub index: u64,
        /// The index of the last entry in its log.
        pub last_index: u64,
        /// That entry's epoch, term, leader and index. The log whose `log_end` sorts last is the most complete.
        #[serde(default)]
        pub log_end: String,
        /// Why it stands aside, and what an operator can do.
        pub hold: Option<String>,
        /// Why the others cannot count on it, though it takes part.
        #[serde(default)]
        pub behind: Option<String>,
        /// An epoch after its own that hosts follow. They ignore this cluster.
        #[serde(default)]
        pub later_epoch: Option<u64>,
        /// Folders on its machine with what it held, and may have acknowledged, on an old disk.
        #[serde(default)]
        pub forks: Vec<String>,
        /// Whether it was removed, and has erased its keys and its copy of the cluster's state.
        #[serde(default)]
        pub erased: bool,
        /// Whether its last write of the latency history failed. It still votes and serves.
        #[serde(default)]
        pub history_unwritten: bool,
        /// What of the latency history is being dropped, has been given up, or is not imported yet.
        #[serde(default)]
        pub history_faults: Vec<String>,
        /// Files on its disk that the latency history does without.
        #[serde(default)]
        pub history_leftovers: Vec<String>,
    }

    /// The answer to `GET /v1/fleet`: one screen's worth of the whole cluster.
    pub struct Fleet {
        /// When it was taken.
        pub time: f64,
        /// The leading server's name.
        pub leader: String,
        /// Hosts by condition.
        pub hosts: HostCounts,
        /// Tasks by state.
        pub tasks: TaskCounts,
        /// The sum of the hosts' budgets.
        pub budget: Amount,
        /// What guaranteed and reserved tasks hold.
        pub committed: Amount,
        /// How much of the leftover CPU best-effort work uses.
        pub harvest: Harvest,
        /// Every promise, worst first.
        pub promises: Vec<PromiseStatus>,
        /// The best-effort jobs that any host holds back.
        #[serde(default)]
        pub throttled: Vec<Throttled>,
        /// The latest refusals, newest first.
        pub refusals: Vec<Event>,
        /// Which events could not be searched for those, if any.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub skipped_events: Option<String>,
    }

    /// Hosts by condition. A host may be in several.
    #[derive(Copy, Default)]
    pub struct HostCounts {
        /// All registered hosts.
        pub total: u32,
        /// Those whose measurements are too old for guaranteed work.
        pub stale: u32,
        /// Those whose tasks are being replaced elsewhere.
        pub lost: u32,
        /// Those that are draining or drained.
        pub draining: u32,
        /// Those that hold best-effort work back.
        pub throttled: u32,
    }

    /// CPU use over the hosts with fresh measurements, in cores.
    #[derive(Copy, Default)]
    pub struct Harvest {
        /// Used by guaranteed and reserved tasks.
        pub committed_cpu: f64,
        /// What those, and anything that is not a task, leave.
        pub leftover_cpu: f64,
        /// Used by best-effort tasks.
        pub best_effort_cpu: f64,
    }

    /// How one promise is doing.
    pub struct PromiseStatus {
        /// The job.
        pub job: JobKey,
        /// The promise, as a sentence.
        pub promise: String,
        /// The verdict.
        pub state: PromiseState,
        /// The measurements behind the verdict.
        pub reason: String,
        /// The quantile that is closest to its target, or furthest over it.
        pub quantile: f64,
        /// That quantile's target.
        pub target_ms: f64,
        /// That quantile over the last ten seconds' requests; absent if there were none.
        pub tail_ms: Option<f64>,
        /// Requests per second over the last ten seconds.
        pub rate: f64,
        /// Those requests in full, if there were any.
        pub measured: Option<Measured>,
        /// Whether `measured` is absent because the last ten seconds were not all measured. If so,
        /// it is unknown whether there were requests.
        #[serde(default)]
        pub unheard: bool,
        /// What its hosts cannot know of them, and the like.
        #[serde(default)]
        pub notes: Vec<Note>,
        /// The promised rate.
        pub promised_rate: u64,
        /// The replicas that may get traffic.
        pub ready: u32,
        /// The replicas wanted.
        pub wanted: u32,
    }
}
