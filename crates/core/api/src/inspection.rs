//! What a job's hosts say when they are asked: its requests by route, and what each task uses.

use tailbound_model::{HostName, JobKey, TaskId, TaskState};

inputs! {
    /// The query of `GET /v1/jobs/NAME/routes`.
    #[derive(Default)]
    pub struct RouteQuery {
        /// How many seconds to look back: 60 by default, and at most 900.
        pub seconds: Option<u64>,
        /// Only this replica's requests.
        pub task: Option<TaskId>,
        /// Only those of the replicas that run this version.
        pub version: Option<u32>,
    }
}

bodies! {
    /// The answer to `GET /v1/jobs/NAME/routes`. It leaves out replicas that have ended.
    pub struct RouteList {
        /// The job.
        pub job: JobKey,
        /// The seconds that it covers, on the replica with the longest record.
        pub seconds: f64,
        /// The replicas that the query names.
        pub replicas: u32,
        /// Those that were asked, which in a large job are a sample.
        pub asked: u32,
        /// Those whose hosts answered.
        pub answered: u32,
        /// `answered` as a share of `replicas`. The others' requests are unknown.
        pub coverage: f64,
        /// At most 64 routes, with the most misses first, and then the busiest.
        pub routes: Vec<RouteFigures>,
        /// Present if a replica is younger than the period. The rates then add up to that of these last
        /// seconds, in which all the replicas ran.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub rate_seconds: Option<f64>,
    }

    /// One route's requests, on the replicas that answered.
    pub struct RouteFigures {
        /// Such as `GET /users/:id`. Whoever calls the service can choose this text.
        pub route: String,
        /// Requests a second. That of a sample is scaled up to all replicas.
        pub rate: f64,
        /// Requests that ended.
        pub count: u64,
        /// Those that failed.
        pub failed: u64,
        /// Those that were answered later than the target.
        pub late: u64,
        /// Its share of the late and failed requests of all routes. Absent if there were none.
        pub share_of_misses: Option<f64>,
        /// The median.
        pub p50_ms: Option<f64>,
        /// The 99th percentile.
        pub p99_ms: Option<f64>,
    }

    /// The answer to `GET /v1/jobs/NAME/usage`.
    pub struct JobUsage {
        /// The job.
        pub job: JobKey,
        /// One page of its tasks that have a host, in order of id.
        pub tasks: Vec<TaskUsage>,
        /// Pass this as `page` for the rest.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub next: Option<String>,
    }

    /// What one task uses.
    pub struct TaskUsage {
        /// The task.
        pub id: TaskId,
        /// Its position in the job.
        pub index: u32,
        /// The version that it runs.
        pub version: u64,
        /// Its host.
        pub host: HostName,
        /// Where it is in its life.
        pub state: TaskState,
        /// Its reservation, in cores.
        pub cpu: f64,
        /// The cores that it uses now. Absent if it has no process, or its host did not answer.
        pub cpu_used: Option<f64>,
        /// Its memory limit, in bytes.
        pub memory: u64,
        /// The bytes that it holds, without cache that could be dropped. Absent like `cpu_used`.
        pub memory_used: Option<u64>,
        /// How often its host has restarted it.
        pub restarts: u32,
        /// Its requests in the latest second, if it has a promise and they are measured.
        pub rate: Option<u32>,
        /// Its recent tail, as a share of its target.
        pub tail: Option<f32>,
    }
}
