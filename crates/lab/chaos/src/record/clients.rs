//! The concurrent clients. Each job or version has a name of its own, so no sighting is ambiguous.

use std::{
    collections::VecDeque,
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
};

use parking_lot::Mutex;
use serde_json::{Value, json};

use super::Api;
use crate::{
    history::{HALF_FAILING, HALF_KILLED, Request, SHORT_LIVED, TEAM},
    sleep,
};

/// A host has room for this many shares, and each contender asks for one to three.
const SHARES: u64 = 5;
/// Millicores that the shares leave over, so that a 1-millicore job fits even a full host.
const SLIVER: u64 = 100;
/// Two hoarders fit on a host, and leave room for the other clients.
const HOARDED_SHARE: f64 = 0.34;
/// One in so many half-failing jobs fails by its memory.
const KILLED_EVERY: usize = 4;
const RECENT_JOBS: usize = 24;
const EVENTS_PER_PAGE: usize = 1000;
const SHORT_LIVED_SECONDS: f64 = 8.0;

/// A host whose last headroom the clients compete for.
#[derive(Clone)]
pub struct Arena {
    host: String,
    /// In millicores.
    share: u64,
    /// In bytes.
    hoard: u64,
}

impl Arena {
    pub fn new(host: String, free_cores: f64, free_bytes: f64) -> Self {
        let share = ((free_cores * 1e3) as u64).saturating_sub(SLIVER) / SHARES;
        Self { host, share, hoard: (free_bytes * HOARDED_SHARE) as u64 }
    }
}

pub struct Clients {
    api: Api,
    run: String,
    arenas: Vec<Arena>,
    serial: AtomicU64,
    recent: Mutex<VecDeque<String>>,
    /// The last event that was read.
    cursor: AtomicU64,
    /// The half-failing jobs that were accepted.
    half_failing: Mutex<Vec<Value>>,
}

impl Clients {
    pub fn new(api: Api, run: String, arenas: Vec<Arena>) -> Arc<Self> {
        let (serial, recent, cursor, half_failing) = Default::default();
        Arc::new(Self { api, run, arenas, serial, recent, cursor, half_failing })
    }

    fn new_name(&self) -> String {
        format!("{}-{}", self.run, self.serial.fetch_add(1, Ordering::Relaxed))
    }

    fn any_arena(&self) -> &Arena {
        &self.arenas[self.api.draw(self.arenas.len())]
    }

    /// Asks for a large part of a host, as one to three replicas.
    pub async fn contend(self: Arc<Self>) {
        let arena = self.any_arena();
        let (replicas, is_promise) = (1 + self.api.draw(3), self.api.draw(2) == 0);
        self.borrow(self.job(Some(arena), arena.share, replicas, is_promise)).await;
    }

    /// Asks for a share or two of a host, as many small replicas.
    pub async fn contend_widely(self: Arc<Self>, replicas: usize) {
        let arena = self.any_arena();
        let millicores = (2 * arena.share / replicas as u64).max(1);
        self.borrow(self.job(Some(arena), millicores, replicas, false)).await;
    }

    /// Asks for a large part of a host's memory.
    pub async fn hoard(self: Arc<Self>) {
        let arena = self.any_arena();
        let mut spec = self.job(Some(arena), 1, 1, self.api.draw(2) == 0);
        spec["memory"] = format!("{}MiB", arena.hoard >> 20).into();
        self.borrow(spec).await;
    }

    /// Asks for so little that only stale measurements, or the want of a leader, can refuse it.
    pub async fn probe_freshness(self: Arc<Self>) {
        self.borrow(self.job(Some(self.any_arena()), 1, 1, true)).await;
    }

    /// Leaves the choice of hosts to the cluster, which must pass over the silent ones.
    pub async fn roam(self: Arc<Self>) {
        self.borrow(self.job(None, 1, 3, self.api.draw(2) == 0)).await;
    }

    /// Asks for up to all of a team's quota of CPU, and most of its memory.
    pub async fn contend_for_quota(self: Arc<Self>) {
        let mut spec = self.job(None, 1 + self.api.draw(2) as u64, 1 + self.api.draw(3), false);
        spec["name"] = format!("{TEAM}/{}", self.new_name()).into();
        self.borrow(spec).await;
    }

    /// Submits a first version that keeps exiting, and gives it time to be taken for rolled out.
    pub async fn deploy_short_lived(self: Arc<Self>) {
        let mut spec = self.job(Some(self.any_arena()), 1, 1, false);
        spec["command"] = json!(SHORT_LIVED);
        self.hold(spec, SHORT_LIVED_SECONDS).await;
    }

    /// Sends a new version of a job, marked with a name of its own.
    pub async fn deploy(self: Arc<Self>, mut spec: Value) {
        let mark = self.new_name();
        spec["env"] = json!({ "MARK": mark });
        self.submit(&Request { key: Some(mark), ..Request::submit(spec) }).await;
    }

    /// Sends two new versions of the shared job at once.
    pub async fn deploy_shared(self: Arc<Self>, first: Value) {
        tokio::join!(self.clone().deploy(first.clone()), self.deploy(first));
    }

    fn job(&self, on: Option<&Arena>, millicores: u64, replicas: usize, is_promise: bool) -> Value {
        let mut spec = json!({
            "name": self.new_name(), "command": ["sleep", "1000"], "replicas": replicas,
            "cpu": millicores as f64 / 1e3, "memory": "16MiB",
        });
        if let Some(arena) = on {
            spec["require"] = json!({ "host": arena.host });
        }
        if is_promise {
            spec["promise"] = "p99 under 1 s at 1 request per second".into();
        } else {
            spec["class"] = "reserved".into();
        }
        spec
    }

    async fn borrow(&self, spec: Value) {
        self.hold(spec, self.api.draw(800) as f64 / 1e3).await;
    }

    async fn hold(&self, spec: Value, seconds: f64) {
        let name = spec["name"].as_str().expect("a job has a name").to_owned();
        {
            let mut recent = self.recent.lock();
            recent.push_front(name.clone());
            recent.truncate(RECENT_JOBS);
        }
        if self.submit(&Request::submit(spec)).await {
            sleep(seconds).await;
            self.api.settle(&Request::stop(&name)).await;
        }
    }

    /// Whether it was accepted. A definite refusal is not repeated, so that it must never be seen.
    async fn submit(&self, request: &Request) -> bool {
        let mut outcome = self.api.send(request).await;
        if outcome.is_unknown() {
            outcome = self.api.settle(request).await;
        }
        outcome.success().is_some()
    }

    /// Submits one short batch task to one server, with no key and no second attempt.
    pub async fn submit_batch(self: Arc<Self>, server: String) {
        let spec = json!({
            "name": self.new_name(), "command": ["true"], "tasks": 1,
            "cpu": 0.001, "memory": "16MiB",
        });
        self.api.send_to(&server, &Request { key: None, ..Request::submit(spec) }).await;
    }

    pub async fn submit_half_failing(self: Arc<Self>, host: String) {
        let command = if self.api.draw(KILLED_EVERY) == 0 { HALF_KILLED } else { HALF_FAILING };
        let spec = json!({
            "name": self.new_name(), "command": command, "tasks": 2,
            "cpu": 0.001, "memory": "16MiB", "require": { "host": host },
        });
        if self.submit(&Request::submit(spec.clone())).await {
            self.half_failing.lock().push(spec);
        }
    }

    /// Reads each half-failing job's record, and applies it again, which must not run it.
    pub async fn revisit_finished_jobs(&self) {
        let specs = self.half_failing.lock().clone();
        for spec in specs {
            let again = Request { key: Some(self.new_name()), ..Request::submit(spec) };
            self.api.settle(&Request::get(&again.path)).await;
            self.api.settle(&again).await;
        }
    }

    /// Replaces the store's replica in one of the three ways that an operator has.
    pub async fn disturb_store(self: Arc<Self>, mut spec: Value) {
        let stop = Request::stop(spec["name"].as_str().expect("a job has a name"));
        // From here on only its volume keeps it on its host.
        spec["require"] = json!({});
        spec["env"] = json!({ "MARK": self.new_name() });
        let apply = || Request { key: Some(self.new_name()), ..Request::submit(spec.clone()) };
        let request = match self.api.draw(3) {
            0 => apply(),
            1 => Request::post(format!("{}/restart", stop.path), self.new_name()),
            _ => {
                self.api.settle(&Request { key: Some(self.new_name()), ..stop }).await;
                sleep(self.api.draw(8) as f64).await;
                while self.api.settle(&apply()).await.success().is_none() {
                    sleep(0.5).await;
                }
                return;
            }
        };
        self.api.settle(&request).await;
    }

    pub async fn read_endpoints(self: Arc<Self>, job: String) {
        self.api.send(&Request::get(format!("/v1/jobs/{job}/endpoints"))).await;
    }

    /// Reads the hosts, or a job that another client is working on.
    pub async fn read(self: Arc<Self>) {
        let job = self.recent.lock().get(self.api.draw(RECENT_JOBS * 5 / 4)).cloned();
        let path = job.map_or("/v1/hosts".to_owned(), |job| format!("/v1/jobs/{job}"));
        self.api.send(&Request::get(path)).await;
    }

    pub async fn follow_events(self: Arc<Self>) {
        let after = self.cursor.load(Ordering::Relaxed);
        let outcome = self.api.send(&Request::get(events_path(Some(after)))).await;
        if let Some(cursor) = outcome.success().and_then(|page| page["cursor"].as_u64()) {
            self.cursor.fetch_max(cursor, Ordering::Relaxed);
        }
    }

    /// Leaves out its hundreds of stopped tasks, which would be most of the history.
    pub async fn read_version(self: Arc<Self>, job: String) {
        self.api.send(&Request::get(format!("/v1/jobs/{job}?limit=1"))).await;
    }

    pub async fn read_latency(self: Arc<Self>, job: String, seconds: u64, step: u64) {
        let now = self.api.journal.now() as u64;
        self.api.send(&Request::get(latency_path(&job, now - seconds..now, step))).await;
    }

    /// Reads the state of one of these promises, or of all.
    pub async fn read_state(self: Arc<Self>, jobs: Vec<String>) {
        let job = jobs.get(self.api.draw(jobs.len() + 1));
        let path = job.map_or("/v1/fleet".to_owned(), |job| format!("/v1/jobs/{job}"));
        self.api.send(&Request::get(path)).await;
    }
}

/// Without `after`, the oldest events that are kept.
pub fn events_path(after: Option<u64>) -> String {
    let after = after.map(|after| format!("&after={after}")).unwrap_or_default();
    format!("/v1/events?limit={EVENTS_PER_PAGE}{after}")
}

pub fn latency_path(job: &str, Range { start, end }: Range<u64>, step: u64) -> String {
    format!("/v1/jobs/{job}/latency?from={start}&to={end}&step={step}")
}
