//! Raw HTTP to one named server at a time, with every exchange logged.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use anyhow::{Context, Result, bail, ensure};
use parking_lot::Mutex;
use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus};
use serde_json::{Value, json};
use tailbound_client::{Client, Target};

use super::clients::events_path;
use crate::{
    history::{Entry, Exchange, Journal, Method, Outcome, QUOTA, Request, TEAM},
    sleep,
};

/// Well past the 5 s in which a server must answer, so that a late answer is seen as such.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(8);
/// How long a cluster with no fault in force may take over anything.
const PATIENCE: Duration = Duration::from_secs(60);
const RETRY_SECONDS: f64 = 0.1;
const FRESH_MS: u64 = 3000;

impl Request {
    pub fn get(path: impl Into<String>) -> Self {
        Self { method: Method::Get, path: path.into(), key: None, body: Value::Null }
    }

    pub fn submit(mut spec: Value) -> Self {
        let name = spec["name"].as_str().expect("a job has a name");
        let path = format!("/v1/jobs/{name}");
        spec["name"] = name.rsplit('/').next().into();
        Self { method: Method::Put, key: Some(format!("put{path}")), path, body: spec }
    }

    pub fn post(path: String, key: String) -> Self {
        Self { method: Method::Post, path, key: Some(key), body: Value::Null }
    }

    pub fn stop(job: &str) -> Self {
        let path = format!("/v1/jobs/{job}");
        Self { method: Method::Delete, key: Some(format!("stop{path}")), path, body: Value::Null }
    }
}

/// The servers of one cluster.
#[derive(Clone)]
pub struct Api {
    http: reqwest::Client,
    token: Arc<str>,
    urls: Arc<BTreeMap<String, String>>,
    random: Arc<Mutex<Xoshiro256PlusPlus>>,
    pub journal: Journal,
}

impl Api {
    pub async fn connect(target: &Target, journal: Journal, seed: u64) -> Result<Self> {
        let members = Client::new(target.clone())?.cluster().await?.members;
        let http = tailbound_transport::https::client(target.ca_pem.as_deref())?;
        Ok(Self {
            http: http.timeout(ANSWER_TIMEOUT).build()?,
            token: target.token.expose().into(),
            urls: Arc::new(members.into_iter().map(|it| (it.name, it.address)).collect()),
            random: Arc::new(Mutex::new(Xoshiro256PlusPlus::seed_from_u64(seed))),
            journal,
        })
    }

    pub fn servers(&self) -> Vec<String> {
        self.urls.keys().cloned().collect()
    }

    /// A seeded number below `bound`.
    pub fn draw(&self, bound: usize) -> usize {
        self.random.lock().random_range(0..bound)
    }

    /// One attempt at one server.
    pub async fn send_to(&self, server: &str, request: &Request) -> Outcome {
        // The history names a team's job as events do, with a plain slash.
        let path = request.path.replace(&format!("/{TEAM}/"), &format!("/{TEAM}%2F"));
        let url = format!("{}{path}", self.urls[server]);
        let mut builder = match request.method {
            Method::Get => self.http.get(url),
            Method::Put => self.http.put(url).json(&request.body),
            Method::Post => self.http.post(url),
            Method::Delete => self.http.delete(url),
        };
        if let Some(key) = &request.key {
            builder = builder.header("Idempotency-Key", key);
        }
        let sent = self.journal.now();
        let answer = async {
            let response = builder.bearer_auth(&self.token).send().await?;
            Ok::<_, reqwest::Error>((response.status().as_u16(), response.text().await?))
        };
        let outcome = match answer.await {
            Ok((status, text)) => {
                Outcome::Answered { status, body: text.parse().unwrap_or(Value::String(text)) }
            }
            Err(error) if error.is_connect() => Outcome::NotSent,
            Err(_) => Outcome::Unanswered,
        };
        let (server, request) = (server.to_owned(), request.clone());
        let exchange = Exchange { sent, server, request, outcome: outcome.clone() };
        self.journal.log(Entry::Exchange(exchange));
        outcome
    }

    /// One attempt at any server.
    pub async fn send(&self, request: &Request) -> Outcome {
        self.send_to(&self.servers()[self.draw(self.urls.len())], request).await
    }

    /// Repeats a write under its key until the cluster gives its last word.
    pub async fn settle(&self, request: &Request) -> Outcome {
        loop {
            let outcome = self.send(request).await;
            if outcome.is_final() {
                return outcome;
            }
            sleep(RETRY_SECONDS).await;
        }
    }

    /// Gives `work` the time that a healthy cluster may need, and logs it if that is not enough.
    pub async fn in_time<T>(&self, what: &str, work: impl Future<Output = T>) -> Result<T> {
        let _margin = tailbound_patience::Patience::new(what, PATIENCE);
        let Ok(done) = tokio::time::timeout(PATIENCE, work).await else {
            self.journal.log(Entry::Stuck { waiting_for: what.to_owned() });
            bail!("gave up waiting for {what}");
        };
        Ok(done)
    }

    /// Reads `path` from `server`, or from any, until `find` finds something in the answer.
    pub async fn poll<T>(
        &self,
        what: &str,
        server: Option<&str>,
        path: &str,
        find: impl Fn(&Value) -> Option<T>,
    ) -> Result<T> {
        let request = Request::get(path);
        let polling = async {
            loop {
                let outcome = match server {
                    Some(server) => self.send_to(server, &request).await,
                    None => self.send(&request).await,
                };
                if let Some(found) = outcome.success().and_then(&find) {
                    return found;
                }
                sleep(RETRY_SECONDS).await;
            }
        };
        self.in_time(what, polling).await
    }

    pub async fn leader(&self) -> Result<String> {
        let name = |cluster: &Value| cluster["leader"].as_str().map(str::to_owned);
        self.poll("a leader", None, "/v1/cluster", name).await
    }

    /// Waits until every server takes part, and has fresh measurements of every host.
    pub async fn wait_until_whole(&self) -> Result<()> {
        for server in self.urls.keys() {
            let takes_part = |health: &Value| health["hold"].is_null().then_some(());
            let what = format!("{server} to take part");
            self.poll(&what, Some(server), "/v1/health", takes_part).await?;
            let is_fresh = |host: &Value| {
                host["measurement_age_ms"].as_u64().is_some_and(|age| age <= FRESH_MS)
            };
            let all_fresh =
                |list: &Value| list["hosts"].as_array()?.iter().all(is_fresh).then_some(());
            let what = format!("{server} to hear every host");
            self.poll(&what, Some(server), "/v1/hosts", all_fresh).await?;
        }
        Ok(())
    }

    pub async fn hosts(&self) -> Result<Vec<Value>> {
        let hosts = |list: &Value| list["hosts"].as_array().cloned();
        self.poll("the hosts", None, "/v1/hosts", hosts).await.context("listing the hosts")
    }

    pub async fn set_quota(&self) -> Result<()> {
        let body = json!({ "cpu": QUOTA[0] as f64 / 1e3, "memory": QUOTA[1] });
        let request =
            Request { method: Method::Put, key: None, path: format!("/v1/teams/{TEAM}"), body };
        let outcome = self.in_time("the team's quota", self.settle(&request)).await?;
        ensure!(outcome.success().is_some(), "the quota was not set: {outcome:?}");
        Ok(())
    }

    /// Waits until all of a new job's tasks are ready, and gives the first.
    pub async fn start_job(&self, spec: Value) -> Result<Value> {
        let request = Request::submit(spec);
        let name = request.body["name"].as_str().unwrap_or_default();
        let outcome = self.in_time(name, self.settle(&request)).await?;
        ensure!(outcome.success().is_some(), "{name} was not admitted: {outcome:?}");
        let ready = |job: &Value| (job["ready"] == job["wanted"]).then(|| job["tasks"][0].clone());
        self.poll(&format!("{name} to be ready"), None, &request.path, ready).await
    }

    pub async fn wait_for_batch_jobs(&self) -> Result<()> {
        let is_done = |list: &Value| {
            let is_busy = |job: &Value| job["batch"] == true && job["state"] == "running";
            (!list["jobs"].as_array()?.iter().any(is_busy)).then_some(())
        };
        self.poll("the batch jobs to end", None, "/v1/jobs?limit=10000", is_done).await
    }

    pub async fn wait_for_batch_queue(&self) -> Result<()> {
        let is_idle = |cluster: &Value| {
            (cluster["tasks"]["queued"] == 0 && cluster["tasks"]["placed"] == 0).then_some(())
        };
        self.poll("the batch queue to empty", None, "/v1/cluster", is_idle).await
    }

    /// Reads the events afresh, so that any that changed since they were followed will show.
    pub async fn read_all_events(&self) -> Result<()> {
        let mut after = None;
        loop {
            let turn = |page: &Value| Some((page["cursor"].as_u64(), page["next"].is_null()));
            match self.poll("the events", None, &events_path(after), turn).await? {
                (_, true) => return Ok(()),
                (cursor, false) => after = cursor,
            }
        }
    }
}
