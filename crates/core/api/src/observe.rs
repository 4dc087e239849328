//! Latency, logs and endpoints of a job.

use std::collections::BTreeMap;

use tailbound_model::{HostName, JobKey, TaskId};

inputs! {
    /// The query of `GET /v1/jobs/NAME/latency`.
    #[derive(Default)]
    pub struct LatencyQuery {
        /// The first window's start; by default a minute before `to`.
        pub from: Option<f64>,
        /// Windows start before this; by default now.
        pub to: Option<f64>,
        /// The length of a window in whole seconds; by default 1.
        pub step: Option<u64>,
        /// What is timed; by default `requests`.
        pub source: Option<LatencySeries>,
        /// Take figures that may be short or may fall, where the server would otherwise answer 503.
        pub provisional: Option<bool>,
        /// The `next` of the previous answer.
        pub page: Option<String>,
    }

    /// The query of `GET /v1/jobs/NAME/logs`.
    #[derive(Default)]
    pub struct LogQuery {
        /// Only this task; by default the job's newest tasks.
        pub task: Option<TaskId>,
        /// Or only these, up to 32 ids between commas. Any that the job has on no host is left out.
        pub tasks: Option<String>,
        /// The `cursor` of the previous answer, to get what follows it, or `start` for the oldest
        /// output kept. By default, the end of each task's output.
        pub cursor: Option<String>,
    }

    /// The query of `GET /v1/jobs/NAME/endpoints`.
    #[derive(Default)]
    pub struct WatchQuery {
        /// The `tag` of the previous answer: hold the answer back until the endpoints differ.
        pub tag: Option<String>,
        /// The longest time to hold it, in seconds; by default 30.
        pub wait: Option<u64>,
    }

    /// The query of `GET /v1/discovery/traefik`.
    #[derive(Default)]
    pub struct ServiceQuery {
        /// Only these jobs, separated by commas.
        pub jobs: Option<String>,
    }

    /// The query of `GET /v1/discovery/prometheus`.
    #[derive(Default)]
    pub struct TargetQuery {
        /// Only these jobs, separated by commas.
        pub jobs: Option<String>,
        /// Give this named port in place of `PORT`, and leave out tasks that lack it.
        pub port: Option<String>,
    }
}

impl Source {
    /// The source of `count` requests, of which `at_port` were timed at the port.
    pub fn of(at_port: u64, count: u64) -> Option<Self> {
        (count > 0).then_some(match at_port {
            0 => Self::Spans,
            _ if at_port == count => Self::Port,
            _ => Self::Mixed,
        })
    }

    /// As a phrase about the requests.
    pub fn phrase(self) -> &'static str {
        match self {
            Self::Port => "timed at the port",
            Self::Spans => "timed by spans",
            Self::Callers => "timed by routers",
            Self::Mixed => "timed partly at the port and partly by spans",
        }
    }
}

bodies! {
    /// Which durations are asked for.
    #[derive(Copy, Default, Eq)]
    #[serde(rename_all = "snake_case")]
    pub enum LatencySeries {
        /// Requests, from their arrival to their answer. Promises are judged by these.
        #[default]
        Requests,
        /// The durations of the job's spans.
        Spans,
        /// Requests as their callers' routers and the gateways saw them, each once however often it was sent.
        Callers,
    }

    /// What timed some requests.
    #[derive(Copy, Eq)]
    #[serde(rename_all = "snake_case")]
    pub enum Source {
        /// The host, from each one's arrival at the port to its answer.
        Port,
        /// Their spans, which leave out any wait before the handler.
        Spans,
        /// The port for some, and spans for the rest.
        Mixed,
        /// The routers that sent them, up to the start of each answer.
        Callers,
    }

    /// The answer to `GET /v1/jobs/NAME/latency`, merged over all replicas.
    pub struct Latency {
        /// Oldest first.
        pub windows: Vec<Window>,
        /// Why the figures may be short or may fall. Only if the query allowed that.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub provisional: Option<String>,
        /// Pass this as `page` for the rest.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub next: Option<String>,
    }

    /// The requests that ended in one stretch of time. Quantiles are absent if there were none.
    pub struct Window {
        /// Its first second.
        pub start: u64,
        /// Its length: `step`, unless the range ends sooner or old seconds were merged into minutes or hours.
        pub seconds: u64,
        /// All requests.
        pub count: u64,
        /// The failed ones.
        pub errors: u64,
        /// Those, and the ones that were late for the promise of their own time, also where it changed.
        /// Of a promise's several targets, the one that most missed counts.
        #[serde(default)]
        pub missed: u64,
        /// Requests that may have missed unseen: their answers could not be read, or their times
        /// or outcomes are unknown.
        #[serde(default)]
        pub unread: u64,
        /// What timed them; absent if there were none.
        pub source: Option<Source>,
        /// The median.
        pub p50_ms: Option<f64>,
        /// The 99th percentile.
        pub p99_ms: Option<f64>,
        /// The 99.9th percentile.
        pub p999_ms: Option<f64>,
        /// The slowest request.
        pub max_ms: Option<f64>,
        /// The share of the replicas' measurements that has arrived, from 0 to 1.
        pub coverage: f64,
        /// How many of its seconds were over a target.
        pub bad_seconds: u32,
        /// One for each target that was promised throughout the window.
        pub targets: Vec<TargetCount>,
    }

    /// How one target fared in a window.
    pub struct TargetCount {
        /// Such as 0.99.
        pub quantile: f64,
        /// The bound on it.
        pub target_ms: f64,
        /// The exact number of requests that took longer, whether or not they failed.
        pub over: u64,
        /// The exact number that took longer or failed. All the others were good.
        #[serde(default)]
        pub missed: u64,
        /// The measured value of the quantile.
        pub measured_ms: Option<f64>,
    }

    /// The answer to `GET /v1/jobs/NAME/logs`.
    pub struct Logs {
        /// One for each task asked.
        pub logs: Vec<TaskLog>,
        /// Pass this back to get only what is new.
        pub cursor: String,
        /// Whether the job has more tasks than one answer holds; ask for those by `task`.
        #[serde(default)]
        pub more_tasks: bool,
    }

    /// Some of one task's output.
    pub struct TaskLog {
        /// The task.
        pub task: TaskId,
        /// Its host.
        pub host: HostName,
        /// Standard output and standard error, as they were written.
        pub text: String,
        /// Why the output could not be read.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub error: Option<String>,
        /// Whether the `error` is only that too much is being read, so that asking again will do.
        #[serde(default)]
        pub busy: bool,
        /// The bytes between the cursor and `text` that the host no longer has.
        #[serde(default)]
        pub skipped: u64,
        /// The bytes that the task had written by the end of `text`.
        #[serde(default)]
        pub offset: u64,
        /// The bytes that it has written in all.
        #[serde(default)]
        pub size: u64,
        /// Whether the task has ended, and nothing follows `text`.
        #[serde(default)]
        pub complete: bool,
    }

    /// The answer to `GET /v1/jobs/NAME/endpoints`.
    pub struct Endpoints {
        /// The job.
        pub job: JobKey,
        /// Names this set of endpoints; pass it back to wait for a change.
        pub tag: String,
        /// The tasks that may get traffic.
        pub endpoints: Vec<Endpoint>,
    }

    /// A task that may get traffic.
    pub struct Endpoint {
        /// The task.
        pub task: TaskId,
        /// Its host.
        pub host: HostName,
        /// `host:port`.
        pub address: String,
        /// Its named ports.
        pub ports: BTreeMap<String, u16>,
    }
}

impl TaskLog {
    /// For a task whose output could not be read.
    pub fn unread(task: TaskId, host: HostName, error: String, busy: bool) -> Self {
        let (text, error) = (String::new(), Some(error));
        Self { task, host, text, error, busy, skipped: 0, offset: 0, size: 0, complete: false }
    }
}
