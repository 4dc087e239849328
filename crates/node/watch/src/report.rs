//! What a watch tells, each second and at its end. This is also its JSON.

use std::fmt;

use serde::Serialize;

/// Everything that is known at one moment.
#[derive(Clone, Debug, Serialize)]
pub struct Report {
    /// Whether it is the last.
    #[serde(rename = "final")]
    pub is_final: bool,
    /// What is watched.
    pub service: Subject,
    /// The promise, as a sentence.
    pub promise: String,
    /// The last five seconds.
    pub recent: Period,
    /// The whole watch.
    pub total: Period,
    /// The most requests in any second.
    pub peak_rate: u64,
    /// The seconds that had more requests than were promised.
    pub seconds_over_rate: u64,
    /// The misses in those seconds.
    pub missed_over_rate: u64,
    /// Those with the most misses first, and then the slowest. They cover the last minute, or in the last
    /// report, the whole watch.
    pub routes: Vec<Route>,
    /// The CPUs that the service may run on.
    pub cpus: usize,
    /// What may be wrong with the service or the count, and what to do.
    pub notes: Vec<String>,
    /// What has happened since the last report.
    pub events: Vec<String>,
    /// Each cgroup of batch work.
    pub batch: Vec<Batch>,
}

/// A service.
#[derive(Clone, Debug, Serialize)]
pub struct Subject {
    /// Its program's name.
    pub name: String,
    /// Its oldest listening process when the watch began.
    pub pid: Option<u32>,
    /// The ports that are timed.
    pub ports: Vec<u16>,
    /// Whether it has a network namespace of its own.
    pub own_network: bool,
}

impl fmt::Display for Subject {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let ports = Vec::from_iter(self.ports.iter().map(u16::to_string)).join(", ");
        let pid = self.pid.map(|pid| format!("process {pid}, ")).unwrap_or_default();
        let noun = if self.ports.len() > 1 { "ports" } else { "port" };
        let place = if self.own_network { " of its own network" } else { "" };
        write!(f, "{} ({pid}{noun} {ports}{place})", self.name)
    }
}

/// Whether a promise held.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum Verdict {
    /// Even if every request that could not be judged missed.
    Kept,
    /// Even if none of those did.
    Missed,
    /// It depends on those, or there were no requests.
    Unknown,
}

/// The requests of some time.
#[derive(Clone, Debug, Serialize)]
pub struct Period {
    /// Its length.
    pub seconds: f64,
    /// Whether the promise held over it.
    pub verdict: Verdict,
    /// Those that ended, and those that still wait and are late already.
    pub requests: u64,
    /// The same for each second.
    pub rate: f64,
    /// Those that got an error, a refusal, a reset or no answer.
    pub failed: u64,
    /// Those that failed, or were late for any target.
    pub missed: u64,
    /// Those that are among the missed because they still wait.
    pub waiting: u64,
    /// Those that may have missed unseen.
    pub unknown: u64,
    /// The seconds in which packets were lost.
    pub unmeasured_seconds: u64,
    /// One for each target.
    pub tails: Vec<Tail>,
    /// The cores that the service used.
    pub service_cores: f64,
    /// The cores that batch work could have had: those that were idle or that it had, in the seconds in which
    /// the service was within its targets.
    pub room_cores: f64,
}

/// One target.
#[derive(Clone, Debug, Serialize)]
pub struct Tail {
    /// Such as 0.99.
    pub quantile: f64,
    /// What was promised there.
    pub target_ms: f64,
    /// What was measured there, within 1.1%.
    pub latency_ms: Option<f64>,
    /// The requests that took longer than the target.
    pub late: u64,
}

/// One route's requests.
#[derive(Clone, Debug, Serialize)]
pub struct Route {
    /// Such as `GET /users/:id`. It is the clients' text.
    pub route: String,
    /// How many ended.
    pub requests: u64,
    /// Those that failed.
    pub failed: u64,
    /// Those that failed or were late.
    pub missed: u64,
    /// Their median.
    pub p50_ms: f64,
    /// Their 99th percentile.
    pub p99_ms: f64,
}

/// One cgroup of batch work.
#[derive(Clone, Debug, Serialize)]
pub struct Batch {
    /// Its name.
    pub cgroup: String,
    /// Whether it is really limited.
    pub enforced: bool,
    /// What it used in the last second.
    pub cores: f64,
    /// What it has used in all.
    pub cpu_seconds: f64,
    /// Whether it is held back now, or would be.
    pub throttled: bool,
    /// The share of its unthrottled use that it is allowed, if it is really limited.
    pub allowed: Option<f32>,
    /// For how long it has been held back, or would have been.
    pub throttled_seconds: f64,
}
