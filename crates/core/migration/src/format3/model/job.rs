use std::{collections::BTreeMap, fmt, sync::Arc, time::Duration};

use serde::{Deserialize, Serialize};

use crate::format3::model::{JobName, Memory, Millicores, Promise, state::named};

named! {
    Class {
        Guaranteed = "guaranteed",
        Reserved = "reserved",
        BestEffort = "best-effort",
    }
}

impl Class {
    pub fn is_committed(self) -> bool {
        self != Class::BestEffort
    }
}
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct JobSpec {
    pub name: JobName,
    pub shape: Shape,
    pub cpu: Millicores,
    pub require: BTreeMap<String, String>,
    pub spread: Option<String>,
    pub replace: Option<Replace>,
    #[serde(default)]
    pub depends_on: Vec<JobName>,
    pub load_test: Option<LoadTest>,
    #[serde(default)]
    pub priority: i32,
    pub timeout: Option<Duration>,
    pub template: Arc<Template>,
}

named! {
    Replace {
        StopFirst = "stop-first",
        StartFirst = "start-first",
    }
}
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LoadTest {
    pub http: String,
}
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Shape {
    Service { replicas: u32, max_replicas: u32 },
    Batch { tasks: u32, retries: u32, schedule: Option<String> },
}

impl Shape {
    pub fn count(&self) -> u32 {
        match *self {
            Shape::Service { replicas: count, .. } | Shape::Batch { tasks: count, .. } => count,
        }
    }
    pub fn is_batch(&self) -> bool {
        matches!(self, Shape::Batch { .. })
    }
}
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Template {
    pub class: Class,
    pub promise: Option<Promise>,
    pub spans: SpanFilter,
    pub command: Vec<String>,
    pub image: Option<String>,
    pub memory: Memory,
    pub env: BTreeMap<String, String>,
    pub secrets: BTreeMap<String, String>,
    pub ports: BTreeMap<String, u16>,
    pub ready: Option<Check>,
    pub live: Option<Check>,
    pub warmup: Duration,
    pub stop_timeout: Duration,
    #[serde(default)]
    pub volumes: Vec<String>,
    #[serde(default = "default_max_processes")]
    pub max_processes: u32,
}

fn default_max_processes() -> u32 {
    Template::DEFAULT_MAX_PROCESSES
}

impl Template {
    pub const DEFAULT_MAX_PROCESSES: u32 = 16_384;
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
            stop_timeout: Duration::from_secs(10),
            volumes: Vec::new(),
            max_processes: Self::DEFAULT_MAX_PROCESSES,
        }
    }
    pub fn default_replace(&self) -> Replace {
        match self.class == Class::Reserved || !self.volumes.is_empty() {
            true => Replace::StopFirst,
            false => Replace::StartFirst,
        }
    }
}
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Check {
    pub probe: Probe,
    pub port: Option<String>,
    pub interval: Duration,
    pub timeout: Duration,
    pub failures: u32,
}
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Probe {
    Http(String),
    Tcp,
}
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SpanFilter {
    pub kinds: Vec<SpanKind>,
    pub include: Vec<String>,
    pub exclude: Vec<String>,
}

impl Default for SpanFilter {
    fn default() -> Self {
        Self { kinds: vec![SpanKind::Server], include: Vec::new(), exclude: Vec::new() }
    }
}

named! {
    SpanKind {
        Internal = "internal",
        Server = "server",
        Client = "client",
        Producer = "producer",
        Consumer = "consumer",
    }
}
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Secret(Arc<str>);

impl Secret {
    pub fn expose(&self) -> &str {
        &self.0
    }
}

impl fmt::Debug for Secret {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("<secret>")
    }
}
