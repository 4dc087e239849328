//! What happened in a run: one JSON record a line, in one or more files.

use std::{
    fs::{self, File},
    io::{self, Write},
    path::{Path, PathBuf},
    sync::Arc,
    time::{Instant, SystemTime},
};

use anyhow::{Context, Result};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use serde_json::Value;
use tailbound_workloads::numbered::Sighting;

/// Unix time in seconds, by a clock that no fault touches.
pub type Time = f64;

/// Ends the query of a read of latency as callers saw it.
pub const OF_CALLERS: &str = "&source=callers";

/// What a replica runs that is never to stay ready for the 2 s that a rollout needs.
pub const SHORT_LIVED: [&str; 2] = ["sleep", "1"];
/// The team whose jobs contend for a quota, and that quota in millicores and bytes.
pub const TEAM: &str = "tenant";
pub const QUOTA: [i64; 2] = [6, 64 << 20];

/// The restraint of a task that only has its own group marked idle. Its job keeps a weight against batch work.
pub const LAST_OF_ITS_CLASS: &str = "cpu.idle=1 on its task";

/// A batch job of two tasks. Both need room on the disk, and the second then fails.
pub const HALF_FAILING: [&str; 3] =
    ["sh", "-c", "sleep 1; echo done > result && exit $TAILBOUND_TASK_INDEX"];

/// Another. The second task's pipeline loses a stage at the memory limit, and still exits with 0.
pub const HALF_KILLED: [&str; 3] = [
    "sh",
    "-c",
    "sleep 1; head -c $((TAILBOUND_TASK_INDEX * 64))M /dev/zero | tail -c 64M | wc -c > result",
];

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Record {
    pub at: Time,
    #[serde(flatten)]
    pub entry: Entry,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(tag = "type", rename_all = "snake_case")]
pub enum Entry {
    /// The services and batch jobs run, and the clients start.
    Began(Stage),
    /// One request, logged when it ended.
    Exchange(Exchange),
    /// Every request that a service on the host starts from now until `until` misses its target.
    Breach { host: String, job: String, until: Time },
    /// The tasks that the kernel showed on a host.
    Sample { host: String, tasks: Vec<Process> },
    /// A fault is about to start.
    Fault { name: String },
    /// A node's condition is already in force, or is about to end.
    Condition { node: String, condition: Condition, active: bool },
    /// Something did not happen in time, although no fault was in force.
    Stuck { waiting_for: String },
    /// The store acknowledged an increment, with this sum. Its one client waits for each answer.
    Stored { sum: u64 },
    /// The depot's task disk has had no room since then, and is about to get some.
    FullDisk { since: Time },
    /// All that the paced job on a host has sent so far.
    Received { host: String, bytes: u64 },
    /// For each second from `from` on, the requests due at a job and those that missed its target.
    Felt { job: String, from: u64, seconds: Vec<[u64; 2]> },
    /// Requests that were due at a job in this second failed. It is for whoever looks into that.
    Unserved { job: String, second: u64, requests: u64, slowest_ms: Option<u64> },
    /// From now on this host is slow or loses packets, though it is heard.
    Impaired { host: String },
    /// A service that may grow and move has so many replicas, and must keep them.
    Elastic { job: String, replicas: usize },
    /// A task of the routed job has sent or received a request.
    Routed { sighting: Sighting },
    /// Every write has a definite outcome. What follows is the last look at the cluster.
    Settled { requests_served: u64, requests_failed: u64 },
}

/// What the checks must know about the workload.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Stage {
    pub servers: Vec<String>,
    pub hosts: Vec<String>,
    /// The best-effort job that computes without pause wherever breaches are staged.
    pub hog_prefix: String,
    /// The job that two clients write at once, many times.
    pub shared_job: String,
    /// What a breach adds to each request, in seconds.
    pub breach_delay: f64,
    /// The hosts whose tasks send the counted spans.
    pub counted_hosts: Vec<String>,
    /// How many of those spans end in each second.
    pub spans_per_second: u64,
    /// A job that makes as many, but drops those that it cannot export in time.
    pub lossy_counter: String,
    /// The services whose windows are compared with what their clients felt.
    pub compared: Vec<String>,
    /// The bytes a second that each paced job sends when it is free.
    pub pace: f64,
    /// The best-effort job that writes to the disk at a fixed rate beside each hog.
    pub writer_prefix: String,
    /// Its bytes a second when it is free.
    pub write_pace: f64,
    /// A job with a replica on each host, whose endpoints are read.
    pub listed_job: String,
    /// A reserved job that is deployed again and again, and so is replaced stop-first.
    pub turning_job: String,
    /// A further host, whose disks may fill and lose power. Without one, the store does not run.
    pub depot: Option<String>,
    /// The job with a volume.
    pub store: String,
    /// The job that calls itself through the routers.
    pub routed_job: String,
    pub workload: Workload,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Workload {
    /// All clients, with hogs, staged breaches and counted spans.
    #[default]
    Full,
    /// Only those that leave room for other services to grow and move.
    Bystanders,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Exchange {
    pub sent: Time,
    pub server: String,
    #[serde(flatten)]
    pub request: Request,
    pub outcome: Outcome,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Request {
    pub method: Method,
    pub path: String,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub key: Option<String>,
    #[serde(default, skip_serializing_if = "Value::is_null")]
    pub body: Value,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "UPPERCASE")]
pub enum Method {
    Get,
    Put,
    Post,
    Delete,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Outcome {
    Answered {
        status: u16,
        body: Value,
    },
    /// No connection was made.
    NotSent,
    /// The connection broke, or the wait ran out.
    Unanswered,
}

impl Request {
    /// Whether it reads latency as callers saw it.
    pub fn is_of_callers(&self) -> bool {
        self.path.ends_with(OF_CALLERS)
    }
}

impl Outcome {
    pub fn status(&self) -> Option<u16> {
        match self {
            Self::Answered { status, .. } => Some(*status),
            Self::NotSent | Self::Unanswered => None,
        }
    }

    /// The body of a 200.
    pub fn success(&self) -> Option<&Value> {
        match self {
            Self::Answered { status: 200, body } => Some(body),
            _ => None,
        }
    }

    /// Whether this attempt may have been applied, or may still be, without our being told.
    pub fn is_unknown(&self) -> bool {
        matches!(self, Self::Unanswered | Self::Answered { status: 504, .. })
    }

    /// Whether this is the cluster's last word on the request's idempotency key.
    pub fn is_final(&self) -> bool {
        matches!(self.status(), Some(200 | 404 | 409))
    }
}

/// A task's main process.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Process {
    pub job: String,
    pub task: u64,
    pub pid: u32,
    /// The CPU time that it has used, in seconds.
    pub used: f64,
    /// The bytes that it has written.
    pub written: u64,
    /// The kernel setting that holds it back, if any does.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub restraint: Option<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Condition {
    /// The node's process is dead.
    Down,
    /// It has ended in good order, after SIGTERM.
    Stopped,
    /// It is frozen with SIGSTOP.
    Paused,
    /// It runs, but has no round trip to a majority of the servers.
    CutOff,
}

/// Writes records to a file. Its clock is set once, so stepping the machine's clock later is safe.
#[derive(Clone)]
pub struct Journal {
    file: Arc<Mutex<io::Result<File>>>,
    started: (Time, Instant),
}

impl Journal {
    pub fn create(path: &Path) -> Result<Self> {
        let file = File::create(path).with_context(|| format!("creating {}", path.display()))?;
        let started = (SystemTime::UNIX_EPOCH.elapsed()?.as_secs_f64(), Instant::now());
        Ok(Self { file: Arc::new(Mutex::new(Ok(file))), started })
    }

    pub fn now(&self) -> Time {
        self.started.0 + self.started.1.elapsed().as_secs_f64()
    }

    /// A failure to write is kept for [`Self::close`].
    pub fn log(&self, entry: Entry) {
        let mut line = serde_json::to_vec(&Record { at: self.now(), entry }).expect("it is data");
        line.push(b'\n');
        let mut file = self.file.lock();
        if let Ok(Err(error)) = file.as_mut().map(|file| file.write_all(&line)) {
            *file = Err(error);
        }
    }

    /// Says whether every record was written. Later records are dropped.
    pub fn close(&self) -> Result<()> {
        let file = std::mem::replace(&mut *self.file.lock(), Err(io::Error::other("closed")));
        file.map(drop).context("writing the history")
    }
}

/// The records of several files, in order of time.
pub fn read(paths: &[PathBuf]) -> Result<Vec<Record>> {
    let mut records: Vec<Record> = Vec::new();
    for path in paths {
        let place = || format!("reading {}", path.display());
        let bytes = fs::read(path).with_context(place)?;
        for record in serde_json::Deserializer::from_slice(&bytes).into_iter() {
            records.push(record.with_context(place)?);
        }
    }
    records.sort_by(|a, b| a.at.total_cmp(&b.at));
    Ok(records)
}
