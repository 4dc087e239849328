//! A validated job: what to run, how many, and where.

use std::{collections::BTreeMap, fmt, sync::Arc, time::Duration};

use serde::{Deserialize, Serialize};

use crate::{JobKey, JobRef, Memory, Millicores, Promise, Resources, state::named};

named! {
    /// How a job is treated when a host is short of something.
    Class {
        /// Has a promise: committed CPU and memory, measured and protected.
        Guaranteed = "guaranteed",
        /// The same commitment, with no promise and no spans.
        Reserved = "reserved",
        /// Leftover room; may be throttled, frozen or moved.
        BestEffort = "best-effort",
    }
}

impl Class {
    /// Whether tasks of this class count against their host's budget.
    pub fn is_committed(self) -> bool {
        self != Class::BestEffort
    }
}

/// A job as its owner declared it, with defaults filled in.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct JobSpec {
    /// Unique in the cluster.
    pub name: JobKey,
    /// Replicas that keep running, or tasks that finish.
    pub shape: Shape,
    /// CPU per task: a first guess for guaranteed work, a placement hint for best-effort work.
    pub cpu: Millicores,
    /// Labels that a host must have.
    pub require: BTreeMap<String, String>,
    /// The host label, such as `zone`, whose values the replicas are spread over.
    pub spread: Option<String>,
    /// How a service's replicas are replaced, if not as [`JobSpec::stops_first`] has it by default.
    pub replace: Option<Replace>,
    /// The jobs that a service's requests wait for, in order of name. They need not exist.
    #[serde(default)]
    pub depends_on: Vec<JobRef>,
    /// A request that may be sent to a service at any rate, to prove a new version.
    pub load_test: Option<LoadTest>,
    /// Of a team's batch jobs, those with a higher one are placed first.
    #[serde(default)]
    pub priority: i32,
    /// How long each attempt of a batch task may run.
    pub timeout: Option<Duration>,
    /// Whether a version may replace another though none of its answers was seen to succeed.
    #[serde(default)]
    pub allow_unverified: bool,
    /// What each task runs. Changing it replaces the tasks; changing the rest does not.
    pub template: Arc<Template>,
    /// Its routes on the gateways, in order.
    #[serde(default)]
    pub expose: Box<[crate::Route]>,
    /// The most tasks of a batch job that may be on hosts at once.
    pub max_running: Option<u32>,
    /// How a new program is tried before it replaces the old one.
    pub canary: Option<Canary>,
    /// The jobs of its team that must succeed or roll out before a run or version of this one starts, in order of name.
    #[serde(default)]
    pub after: Box<[crate::Name]>,
    /// Whether its file gave a `max_replicas` equal to `replicas`, which a scale down then keeps.
    #[serde(default)]
    pub keeps_max: bool,
    /// Whether proxies pass on all of a surge, though the service is then late.
    #[serde(default)]
    pub never_sheds: bool,
    /// The IANA name of the time zone in which its schedule is read, unless that is UTC.
    #[serde(default)]
    pub time_zone: Option<Box<str>>,
}

impl JobSpec {
    /// A job with every other field at its default.
    pub fn new(name: JobKey, shape: Shape, template: Arc<Template>) -> Self {
        Self {
            name,
            shape,
            keeps_max: false,
            cpu: Millicores(1_000),
            require: BTreeMap::new(),
            spread: None,
            replace: None,
            depends_on: Vec::new(),
            load_test: None,
            priority: 0,
            timeout: None,
            allow_unverified: false,
            expose: Box::default(),
            template,
            max_running: None,
            after: Box::default(),
            canary: None,
            never_sheds: false,
            time_zone: None,
        }
    }

    /// Whether a replica must have ended before its successor starts.
    pub fn stops_first(&self) -> bool {
        self.replace.unwrap_or(self.template.default_replace()) == Replace::StopFirst
    }

    /// Its cron expression and the time zone of that, if it has a schedule.
    pub fn timing(&self) -> Option<(&str, Option<&str>)> {
        let Shape::Batch { schedule, .. } = &self.shape else { return None };
        Some((schedule.as_deref()?, self.time_zone.as_deref()))
    }

    /// What one task was declared to need.
    pub fn size(&self) -> Resources {
        Resources { cpu: self.cpu, memory: self.template.memory }
    }
}

named! {
    /// The order in which a replica gives way to its successor.
    Replace {
        /// The two never run together, so the replica is down in between.
        StopFirst = "stop-first",
        /// The old one is stopped once the new one is ready, if there is room for both.
        StartFirst = "start-first",
    }
}

/// A new program runs on a few replicas first, and is compared with the old one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Canary {
    /// How many replicas run it.
    pub replicas: u32,
    /// For how long they must do as well as the old ones. Without it, only a client promotes them.
    pub hold: Option<Duration>,
}

/// A request that is safe to repeat.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LoadTest {
    /// The path of a GET to `PORT`.
    pub http: String,
}

/// How many tasks a job has, and whether they end.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Shape {
    /// Replicas that are restarted when they exit.
    Service {
        /// The declared number.
        replicas: u32,
        /// The scheduler may add replicas up to this number.
        max_replicas: u32,
    },
    /// Independent best-effort tasks that run to completion.
    Batch {
        /// Tasks in one run.
        tasks: u32,
        /// How often a failed task is run again. Evictions use none.
        retries: u32,
        /// A cron expression; each time that it names starts a run.
        schedule: Option<String>,
    },
}

impl Shape {
    /// The declared number of replicas or tasks.
    pub fn count(&self) -> u32 {
        match *self {
            Shape::Service { replicas: count, .. } | Shape::Batch { tasks: count, .. } => count,
        }
    }

    /// The most replicas or tasks that the scheduler may give it.
    pub fn most(&self) -> u32 {
        match *self {
            Shape::Service { max_replicas: most, .. } | Shape::Batch { tasks: most, .. } => most,
        }
    }

    /// Whether the tasks run to completion.
    pub fn is_batch(&self) -> bool {
        matches!(self, Shape::Batch { .. })
    }
}

/// Everything that a host needs to run and measure one task.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Template {
    /// Guaranteed exactly when there is a promise.
    pub class: Class,
    /// The tail bounds of a guaranteed job.
    pub promise: Option<Promise>,
    /// Which spans the promise measures.
    pub spans: SpanFilter,
    /// The program and its arguments. May be empty with an `image`, which then supplies them.
    pub command: Vec<String>,
    /// An OCI image to run the command in.
    pub image: Option<String>,
    /// A hard limit.
    pub memory: Memory,
    /// Environment variables.
    pub env: BTreeMap<String, String>,
    /// Environment variables filled from the cluster's secrets: variable to secret name.
    pub secrets: BTreeMap<String, String>,
    /// Ports besides `PORT`, by name; 0 picks a free one.
    pub ports: BTreeMap<String, u16>,
    /// Decides whether the task gets traffic.
    pub ready: Option<Box<Check>>,
    /// Decides whether the task is restarted.
    pub live: Option<Box<Check>>,
    /// Windows this soon after a start still throttle, but teach and decide nothing else.
    pub warmup: Duration,
    /// The time between SIGTERM and SIGKILL.
    pub stop_timeout: Duration,
    /// The names of each replica's lasting folders, in order.
    #[serde(default)]
    pub volumes: Vec<String>,
    /// A hard limit on processes and threads together.
    #[serde(default = "default_max_processes")]
    pub max_processes: u32,
    /// What the promise's durations cover.
    #[serde(default)]
    pub measure: Measure,
    /// Whom it calls, and how it may be called.
    #[serde(default)]
    pub calling: crate::Calling,
    /// The files of its working folder, by path.
    #[serde(default)]
    pub files: BTreeMap<String, crate::Contents>,
    /// What is downloaded into that folder first, in order.
    #[serde(default)]
    pub fetch: Vec<crate::Fetch>,
    /// Whether it has one replica on each host that suits it.
    #[serde(default)]
    pub every_host: bool,
    /// Whether `command` only gives arguments to the image's entry point.
    #[serde(default)]
    pub args: bool,
    /// What its container sees at other paths, by absolute path.
    #[serde(default)]
    pub mounts: BTreeMap<String, crate::Mount>,
    /// Whether it uses a variable with a dot, such as `${ADDRESS_DB.port}` or `${secret.PASSWORD}`.
    #[serde(default)]
    pub dotted_variables: bool,
}

fn default_max_processes() -> u32 {
    Template::DEFAULT_MAX_PROCESSES
}

impl Template {
    /// The `stop_timeout` of a job that names none.
    pub const STOP_TIMEOUT: Duration = Duration::from_secs(10);

    /// Far more than servers with a thread or process for each connection are run with, and half of
    /// the smallest `kernel.pid_max` that Linux defaults to.
    pub const DEFAULT_MAX_PROCESSES: u32 = 16_384;

    /// A best-effort task that runs `command`, with every other field at its default.
    pub fn new(command: Vec<String>) -> Self {
        Self {
            class: Class::BestEffort,
            promise: None,
            spans: SpanFilter::default(),
            command,
            image: None,
            memory: Memory::mib(512),
            env: BTreeMap::new(),
            secrets: BTreeMap::new(),
            ports: BTreeMap::new(),
            ready: None,
            live: None,
            warmup: Duration::ZERO,
            stop_timeout: Self::STOP_TIMEOUT,
            volumes: Vec::new(),
            calling: crate::Calling::default(),
            max_processes: Self::DEFAULT_MAX_PROCESSES,
            measure: Measure::default(),
            files: BTreeMap::new(),
            fetch: Vec::new(),
            every_host: false,
            args: false,
            mounts: BTreeMap::new(),
            dotted_variables: false,
        }
    }

    /// Databases, caches and whatever keeps files are not safe to run twice.
    pub fn default_replace(&self) -> Replace {
        match self.class == Class::Reserved || !self.volumes.is_empty() {
            true => Replace::StopFirst,
            false => Replace::StartFirst,
        }
    }
}

/// A periodic health check.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Check {
    /// What is asked.
    pub probe: Probe,
    /// The named port to ask; `PORT` if absent.
    pub port: Option<String>,
    /// The time between probes.
    pub interval: Duration,
    /// How long one probe may take.
    pub timeout: Duration,
    /// How many failures in a row fail the check.
    pub failures: u32,
    /// Whether a program outside the task may answer at its fixed port.
    #[serde(default)]
    pub external: bool,
}

/// How a health check asks.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Probe {
    /// A GET of this path must answer 2xx or 3xx.
    Http(String),
    /// A TCP connection must be accepted.
    Tcp,
    /// As `Http`, over TLS with any certificate.
    Https(String),
    /// The standard gRPC health service must answer `SERVING`.
    Grpc {
        /// The service to ask about; empty for the server as a whole.
        service: String,
        /// Whether to use TLS, with any certificate.
        tls: bool,
    },
}

/// Which of a task's spans count as requests.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SpanFilter {
    /// The kinds that count.
    pub kinds: Vec<SpanKind>,
    /// If not empty, only these names count. A final `*` matches any ending.
    pub include: Vec<String>,
    /// Names that never count, written as in `include`.
    pub exclude: Vec<String>,
}

impl Default for SpanFilter {
    fn default() -> Self {
        Self { kinds: vec![SpanKind::Server], include: Vec::new(), exclude: Vec::new() }
    }
}

named! {
    /// What a promise's durations cover.
    #[derive(Default)]
    Measure {
        /// Each request from its arrival at the host to its answer.
        #[default]
        Requests = "requests",
        /// The handler's time alone.
        Spans = "spans",
    }
}

named! {
    /// OpenTelemetry's span kinds.
    SpanKind {
        /// Work inside one process.
        Internal = "internal",
        /// The handling of a request.
        Server = "server",
        /// A request to another service.
        Client = "client",
        /// The sending of a message.
        Producer = "producer",
        /// The handling of a message.
        Consumer = "consumer",
    }
}

/// Text that must stay out of logs and API answers; `Debug` hides it. Its clones share the text.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Secret(Arc<str>);

impl Secret {
    /// Wraps `text`.
    pub fn new(text: impl Into<String>) -> Self {
        Self(text.into().into())
    }

    /// The text itself.
    pub fn expose(&self) -> &str {
        &self.0
    }
}

impl fmt::Debug for Secret {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("<secret>")
    }
}
