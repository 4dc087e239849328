//! The jobs that stay for the whole run, their load, and the breaches staged in them.

use std::{collections::BTreeMap, net::SocketAddr, thread, time::Duration};

use anyhow::{Context, Result, ensure};
use serde_json::{Value, json};
use tailbound_model::{Quantile, Target};
use tailbound_workloads::{load, service::set_delay};
use tokio::net::lookup_host;
use tokio_util::sync::CancellationToken;

use super::{
    Api, Options, paced, routed,
    store::{DEPOT, Store},
};
use crate::{
    history::{Entry, Stage, Workload},
    sleep,
};

/// The label of the hosts that run the counter. Their clocks must not be stepped, because a source
/// of so many spans a second would then repeat or skip seconds.
pub const STEADY_CLOCK: (&str, &str) = ("clock", "steady");

/// So loose that only a staged breach misses it, even on a busy machine.
const PROMISE: &str = "p99 under 250 ms at 200 requests per second";
const TARGET: Duration = Duration::from_millis(250);
const REQUESTS_PER_SECOND: f64 = 200.0;
const BREACH_DELAY: Duration = Duration::from_millis(300);
/// Two windows, the 5 s allowed, and over 2 s in which to see the throttle.
const BREACH_LENGTH: Duration = Duration::from_secs(10);
const BREACH_GAP_SECONDS: f64 = 1.0;
const SPANS_PER_SECOND: u64 = 500;
/// Nothing listens on it. It keeps a lost host's counter from being replaced beside another one.
const COUNTER_PORT: u16 = 7499;
/// It overflows in most pauses of an agent, even those that an exporter outwaits.
const LOSSY_QUEUE: u64 = 2 * SPANS_PER_SECOND;

pub struct Residents {
    pub jobs: Vec<String>,
    pub counter: String,
    /// The first version of the job that is deployed again and again.
    pub shared: Value,
    /// The same of the job that stops first.
    pub turning: Value,
    pub stage: Stage,
    /// For each host that has a hog, its service with spans and the one without.
    pub breached: Vec<[Service; 2]>,
    /// The other hosts. Admission bars new promises from a host after a breach, so clients need these.
    pub contested: Vec<String>,
    pub load: Vec<Load>,
    pub store: Option<Store>,
}

#[derive(Clone)]
pub struct Service {
    job: String,
    host: String,
    address: SocketAddr,
}

/// The client of one service.
pub struct Load {
    pub job: String,
    /// The second at whose start it began.
    pub from: u64,
    pub client: load::Client,
}

impl Residents {
    /// Starts each host's own jobs, two counters and the listed job across hosts, the shared job,
    /// and the store on the depot.
    pub async fn admit(api: &Api, run: &str, options: &Options) -> Result<Self> {
        let is_depot = |host: &Value| host["labels"][DEPOT.0] == DEPOT.1;
        let (depots, hosts): (Vec<_>, Vec<_>) = api.hosts().await?.into_iter().partition(is_depot);
        let (label, steady) = STEADY_CLOCK;
        let counted_hosts: Vec<String> =
            hosts.iter().filter(|host| host["labels"][label] == steady).map(name).collect();
        ensure!(counted_hosts.len() >= 2, "give two or more agents --label {label}={steady}");
        let stage = Stage {
            servers: api.servers(),
            hosts: hosts.iter().map(name).collect(),
            hog_prefix: format!("{run}-hog-"),
            shared_job: format!("{run}-shared"),
            breach_delay: BREACH_DELAY.as_secs_f64(),
            spans_per_second: SPANS_PER_SECOND * counted_hosts.len() as u64,
            counted_hosts,
            lossy_counter: format!("{run}-lossy"),
            compared: Vec::new(),
            pace: paced::BYTES_PER_SECOND,
            writer_prefix: format!("{run}-writer-"),
            write_pace: paced::WRITTEN_PER_SECOND,
            turning_job: format!("{run}-turning"),
            listed_job: format!("{run}-listed"),
            depot: depots.first().map(name),
            store: format!("{run}-store"),
            workload: Workload::Full,
            routed_job: format!("{run}-routed"),
        };
        let counter = json!({
            "name": format!("{run}-counter"), "replicas": stage.counted_hosts.len(),
            "command": ["tailbound", "lab", "spans", "--rate", SPANS_PER_SECOND.to_string()],
            "promise": "p99 under 10 s at 100 requests per second",
            "cpu": 0.05, "memory": "64MiB", "require": { label: steady },
            "ports": { "only": COUNTER_PORT },
        });
        let mut lossy = counter.clone();
        lossy["name"] = stage.lossy_counter.clone().into();
        lossy["command"].as_array_mut().expect("it is a list").push("--lossy".into());
        lossy["env"] = json!({ "OTEL_BSP_MAX_QUEUE_SIZE": LOSSY_QUEUE.to_string() });
        lossy["ports"]["only"] = (COUNTER_PORT - 1).into();
        let (jobs, shared, turning, breached, contested, load) = Default::default();
        let store = stage.depot.as_ref().map(|host| Store::new(&stage.store, host));
        let mut residents = Self {
            jobs,
            counter: name(&counter),
            shared,
            turning,
            stage,
            breached,
            contested,
            load,
            store,
        };
        for (position, host) in hosts.iter().enumerate() {
            residents.occupy(api, run, options, (position, host)).await?;
        }
        residents.start(api, counter).await?;
        residents.start(api, lossy).await?;
        residents.start_calls(api).await?;
        residents.shared = json!({
            "name": residents.stage.shared_job, "command": ["sleep", "100000"], "replicas": 2,
            "class": "reserved", "replace": "start-first", "cpu": 0.001, "memory": "16MiB",
            "require": { "host": residents.contested.last() },
        });
        residents.start(api, residents.shared.clone()).await?;
        residents.turning = json!({
            "name": residents.stage.turning_job, "command": ["sleep", "100000"], "replicas": 3,
            "class": "reserved", "cpu": 0.001, "memory": "16MiB",
            "require": { "host": residents.contested.first() },
        });
        residents.start(api, residents.turning.clone()).await?;
        let listed = listed_job(&residents.stage.listed_job, hosts.len() + depots.len());
        residents.start(api, listed).await?;
        if let Some(spec) = residents.store.as_ref().map(|store| store.spec.clone()) {
            residents.start(api, spec).await?;
        }
        Ok(residents)
    }

    async fn start_calls(&mut self, api: &Api) -> Result<()> {
        let (replicas, neighbour) = (self.stage.counted_hosts.len(), self.breached[0][0].address);
        let mut spec =
            routed::job(&self.stage.routed_job, replicas, neighbour, api.journal.clone()).await?;
        spec["require"] = json!({ STEADY_CLOCK.0: STEADY_CLOCK.1 });
        self.start(api, spec).await.map(drop)
    }

    /// Starts one host's service. Every other host also gets one with no spans, and batch work.
    async fn occupy(
        &mut self,
        api: &Api,
        run: &str,
        options: &Options,
        (position, host): (usize, &Value),
    ) -> Result<()> {
        let cores = host["budget"]["cpu"].as_f64().unwrap_or(1.0).ceil();
        let host = name(host);
        let mut env = options.task_env.get(&host).cloned().unwrap_or_default();
        let job = format!("{run}-service-{host}");
        let traced = self.serve(api, options, job, &host, &env).await?;
        if position % 2 == 1 {
            self.contested.push(host);
            return Ok(());
        }
        env.insert("OTEL_SDK_DISABLED".into(), "true".into());
        let untraced = self.serve(api, options, format!("{run}-untraced-{host}"), &host, &env);
        let untraced = untraced.await?;
        let hog = json!({
            "name": format!("{}{host}", self.stage.hog_prefix),
            "command": ["tailbound", "lab", "batch", "--threads", cores.to_string()],
            "cpu": 0.1, "memory": "64MiB", "require": { "host": host },
        });
        self.start(api, hog).await?;
        let (job, journal) = (format!("{run}-paced-{host}"), api.journal.clone());
        self.start(api, paced::sender(job, &host, traced.address, journal).await?).await?;
        self.start(api, paced::writer(format!("{}{host}", self.stage.writer_prefix), &host))
            .await?;
        self.breached.push([traced, untraced]);
        Ok(())
    }

    /// Starts a service and its client.
    async fn serve(
        &mut self,
        api: &Api,
        options: &Options,
        job: String,
        host: &String,
        env: &BTreeMap<String, String>,
    ) -> Result<Service> {
        let spec = json!({
            "name": job, "command": ["tailbound", "lab", "service"], "env": env,
            "promise": PROMISE, "cpu": 0.25, "memory": "256MiB", "require": { "host": host },
        });
        let task = self.start(api, spec).await?;
        let address = task["address"].as_str().context("a ready task has no address")?;
        let address = lookup_host(address).await?.next().context("its host has no address")?;
        let targets = vec![Target { quantile: Quantile::P99, latency: TARGET }];
        let plan = load::Plan {
            seed: options.seed + self.load.len() as u64,
            ..load::Plan::steady(REQUESTS_PER_SECOND, targets)
        };
        // Seconds can be compared only where the host's clock is left alone.
        if self.stage.counted_hosts.contains(host) {
            self.stage.compared.push(job.clone());
            sleep(1.0 - api.journal.now().fract()).await;
        }
        let from = api.journal.now().round() as u64;
        let client = load::Client::start(plan, vec![address]);
        self.load.push(Load { job: job.clone(), from, client });
        Ok(Service { job, host: host.clone(), address })
    }

    async fn start(&mut self, api: &Api, spec: Value) -> Result<Value> {
        self.jobs.push(name(&spec));
        api.start_job(spec).await
    }
}

/// A job that does nothing, with a replica on each of so many hosts.
pub fn listed_job(name: &str, hosts: usize) -> Value {
    json!({
        "name": name, "command": ["sleep", "100000"], "replicas": hosts, "spread": "host",
        "class": "reserved", "cpu": 0.001, "memory": "16MiB",
    })
}

pub fn name(of: &Value) -> String {
    of["name"].as_str().unwrap_or_default().to_owned()
}

/// Slows a service on each host in turn, as a slow dependency would, until `stop`.
///
/// Each kind has two turns in a row, so that the other has time to be `holding` again.
pub async fn stage_breaches(api: Api, hosts: Vec<[Service; 2]>, stop: CancellationToken) {
    let turns = [0, 0, 1, 1].into_iter().flat_map(|kind| hosts.iter().map(move |it| &it[kind]));
    for Service { job, host, address } in Vec::from_iter(turns.cloned()).into_iter().cycle() {
        if stop.run_until_cancelled(sleep(BREACH_GAP_SECONDS)).await.is_none() {
            return;
        }
        let (journal, breached) = (api.journal.clone(), host.clone());
        // We end it ourselves, since the service would time it by a clock that may be stepped.
        let breach = move || {
            set_delay(address, BREACH_DELAY, None)?;
            let until = journal.now() + BREACH_LENGTH.as_secs_f64();
            journal.log(Entry::Breach { host: breached, job, until });
            thread::sleep(BREACH_LENGTH);
            set_delay(address, Duration::ZERO, None)
        };
        if !matches!(tokio::task::spawn_blocking(breach).await, Ok(Ok(()))) {
            let waiting_for = format!("the service on {host} to answer");
            api.journal.log(Entry::Stuck { waiting_for });
        }
    }
}
