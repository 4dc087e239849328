//! The concurrent clients. Each job has a name of its own, so every sighting of it is unambiguous.

use std::{
    collections::VecDeque,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
};

use parking_lot::Mutex;
use serde_json::json;

use super::Api;
use crate::{history::Request, sleep};

/// A host has room for this many shares, and each contender asks for one to three.
const SHARES: u64 = 5;
/// Millicores that the shares leave over, so that a 1-millicore job fits even a full host.
const SLIVER: u64 = 100;
const RECENT_JOBS: usize = 24;
const EVENTS_PER_PAGE: usize = 1000;
/// Past the longest split, whose windows are complete only after it, and may not last until the end.
const LATENCY_LOOKBACK_SECONDS: u64 = 90;

/// A host whose last headroom the clients compete for.
#[derive(Clone)]
pub struct Arena {
    host: String,
    /// In millicores.
    share: u64,
}

impl Arena {
    pub fn new(host: String, free_cores: f64) -> Self {
        Self { host, share: ((free_cores * 1e3) as u64).saturating_sub(SLIVER) / SHARES }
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
}

impl Clients {
    pub fn new(api: Api, run: String, arenas: Vec<Arena>) -> Arc<Self> {
        let (serial, recent, cursor) = Default::default();
        Arc::new(Self { api, run, arenas, serial, recent, cursor })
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
        self.borrow(&arena.host, arena.share, replicas, is_promise).await;
    }

    /// Asks for so little that only stale measurements, or the want of a leader, can refuse it.
    pub async fn probe_freshness(self: Arc<Self>) {
        self.borrow(&self.any_arena().host, 1, 1, true).await;
    }

    async fn borrow(&self, host: &str, millicores: u64, replicas: usize, is_promise: bool) {
        let name = self.new_name();
        let mut spec = json!({
            "name": name, "command": ["sleep", "1000"], "replicas": replicas,
            "cpu": millicores as f64 / 1e3, "memory": "16MiB", "require": { "host": host },
        });
        if is_promise {
            spec["promise"] = "p99 under 1 s at 1 request per second".into();
        } else {
            spec["class"] = "reserved".into();
        }
        {
            let mut recent = self.recent.lock();
            recent.push_front(name.clone());
            recent.truncate(RECENT_JOBS);
        }
        // A definite refusal is not repeated, so that the job must never be seen.
        let request = Request::submit(spec);
        let mut outcome = self.api.send(&request).await;
        if outcome.is_unknown() {
            outcome = self.api.settle(&request).await;
        }
        if outcome.success().is_some() {
            sleep(self.api.draw(800) as f64 / 1e3).await;
            self.api.settle(&Request::stop(&name)).await;
        }
    }

    /// Submits one short batch task to one server, with no key and no second attempt.
    pub async fn submit_batch(self: Arc<Self>, server: String) {
        let spec = json!({
            "name": self.new_name(), "command": ["true"], "tasks": 1,
            "cpu": 0.001, "memory": "16MiB",
        });
        self.api.send_to(&server, &Request { key: None, ..Request::submit(spec) }).await;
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

    pub async fn read_latency(self: Arc<Self>, job: String) {
        let now = self.api.journal.now() as u64;
        self.api.send(&Request::get(latency_path(&job, now - LATENCY_LOOKBACK_SECONDS, now))).await;
    }
}

/// Without `after`, the oldest events that are kept.
pub fn events_path(after: Option<u64>) -> String {
    let after = after.map(|after| format!("&after={after}")).unwrap_or_default();
    format!("/v1/events?limit={EVENTS_PER_PAGE}{after}")
}

pub fn latency_path(job: &str, from: u64, to: u64) -> String {
    format!("/v1/jobs/{job}/latency?from={from}&to={to}&step=1")
}
