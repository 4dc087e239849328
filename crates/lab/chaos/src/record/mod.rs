//! The workload, and the record of all that it sent and received. It knows nothing of the faults.

mod api;
mod bystanders;
mod clients;
mod crowd;
mod paced;
mod residents;
mod routed;
mod store;

use std::{collections::BTreeMap, sync::Arc};

use anyhow::Result;
pub use api::Api;
pub use bystanders::Bystanders;
use clients::{Arena, Clients, latency_path};
use crowd::Crowd;
pub use residents::STEADY_CLOCK;
use residents::{Load, Residents, stage_breaches};
use serde_json::Value;
pub use store::DEPOT;
use store::Writer;
use tailbound_client::Target;

use crate::{
    history::{Entry, Journal, OF_CALLERS, Request, Time},
    sleep,
};

/// A restarted server may take 10 s to copy the latency history of a peer.
const QUIET_SECONDS: f64 = 15.0;
/// How often the counter's windows are read, how far back and in what steps. The second goes past the
/// longest split, whose windows are complete only after it, and may not last until the end.
const LATENCY_READS: [(f64, u64, u64); 4] =
    [(1.0, 90, 1), (3.0, 480, 1), (0.3, 5, 5), (1.0, 480, 60)];
/// How often a wide job is submitted, and its replicas. Those over 256 are planned one at a time.
const WIDE_JOBS: [(f64, usize); 2] = [(7.0, 70), (17.0, 260)];
/// A replacement of the store takes most of this.
const STORE_CHANGE_SECONDS: f64 = 14.0;
/// Few enough windows that an answer has one page.
const LATENCY_PAGE_SECONDS: u64 = 100;

#[derive(Default)]
pub struct Options {
    pub seed: u64,
    /// More variables for the service on a host.
    pub task_env: BTreeMap<String, BTreeMap<String, String>>,
}

pub struct Recorder {
    pub api: Api,
    residents: Residents,
    clients: Arc<Clients>,
    writer: Option<Writer>,
    began: Time,
    crowd: Crowd,
}

impl Recorder {
    /// Returns once the resident jobs run and the clients have started.
    pub async fn start(target: &Target, journal: Journal, options: Options) -> Result<Self> {
        let run = format!("chaos{}", journal.now() as u64 % 100_000);
        let api = Api::connect(target, journal, options.seed).await?;
        api.wait_until_whole().await?;
        api.set_quota().await?;
        let residents = Residents::admit(&api, &run, &options).await?;
        let arena = |host: &Value| {
            let name = residents.contested.iter().find(|name| host["name"] == **name)?;
            let free = |of| Some(host["budget"][of].as_f64()? - host["committed"][of].as_f64()?);
            Some(Arena::new(name.clone(), free("cpu")?, free("memory")?))
        };
        let arenas = api.hosts().await?.iter().filter_map(arena).collect();
        let clients = Clients::new(api.clone(), run, arenas);
        api.journal.log(Entry::Began(residents.stage.clone()));

        let crowd = Crowd::default();
        let writer = residents.store.as_ref().map(|store| store.write(api.clone()));
        let began = api.journal.now();
        let recorder = Self { began, api, residents, clients: Arc::clone(&clients), writer, crowd };
        recorder.crowd.repeat(0.04, 24, &clients, Clients::contend);
        recorder.crowd.repeat(0.15, 8, &clients, Clients::hoard);
        recorder.crowd.repeat(0.05, 64, &clients, Clients::probe_freshness);
        recorder.crowd.repeat(0.025, 64, &clients, Clients::read);
        recorder.crowd.repeat(0.5, 4, &clients, Clients::follow_events);
        for (every, replicas) in WIDE_JOBS {
            recorder
                .crowd
                .repeat(every, 2, &clients, move |clients| clients.contend_widely(replicas));
        }
        recorder.crowd.repeat(0.25, 16, &clients, Clients::roam);
        recorder.crowd.repeat(0.2, 16, &clients, Clients::contend_for_quota);
        recorder.crowd.repeat(1.0, 16, &clients, Clients::deploy_short_lived);
        let shared = recorder.residents.shared.clone();
        recorder
            .crowd
            .repeat(5.0, 4, &clients, move |clients| clients.deploy_shared(shared.clone()));
        let turning = recorder.residents.turning.clone();
        recorder.crowd.repeat(11.0, 1, &clients, move |clients| clients.deploy(turning.clone()));
        let shared = recorder.residents.stage.shared_job.clone();
        recorder
            .crowd
            .repeat(0.1, 16, &clients, move |clients| clients.read_version(shared.clone()));
        let reads = LATENCY_READS.map(|read| (&recorder.residents.counter, read));
        let lossy = (&recorder.residents.stage.lossy_counter, LATENCY_READS[0]);
        for (counter, (every, seconds, step)) in reads.into_iter().chain([lossy]) {
            let counter = counter.clone();
            recorder.crowd.repeat(every, 8, &clients, move |it| {
                it.read_latency(counter.clone(), seconds, step)
            });
        }
        for job in recorder.residents.stage.compared.clone() {
            recorder.crowd.repeat(1.0, 8, &clients, move |it| it.read_latency(job.clone(), 20, 1));
        }
        let services = Vec::from_iter(recorder.residents.load.iter().map(|it| it.job.clone()));
        recorder.crowd.repeat(0.05, 64, &clients, move |it| it.read_state(services.clone()));
        let listed = recorder.residents.stage.listed_job.clone();
        recorder.crowd.repeat(0.1, 64, &clients, move |it| it.read_endpoints(listed.clone()));
        if let Some(store) = &recorder.residents.store {
            let (spec, depot) = (store.spec.clone(), recorder.residents.stage.depot.clone());
            let depot = depot.expect("the store runs on it");
            recorder
                .crowd
                .repeat(1.5, 8, &clients, move |it| it.submit_half_failing(depot.clone()));
            recorder.crowd.repeat(STORE_CHANGE_SECONDS, 1, &clients, move |it| {
                it.disturb_store(spec.clone())
            });
        }
        for server in recorder.api.servers() {
            recorder
                .crowd
                .repeat(0.5, 16, &clients, move |clients| clients.submit_batch(server.clone()));
        }
        let (api, services) = (recorder.api.clone(), recorder.residents.breached.clone());
        recorder.crowd.running.spawn(stage_breaches(api, services, recorder.crowd.stop.clone()));
        Ok(recorder)
    }

    /// Settles every open write, takes a last look at the cluster, and stops the resident jobs.
    /// No fault may be in force.
    pub async fn finish(mut self) -> Result<()> {
        if let Err(error) = self.wind_down().await {
            // The history says so too, and what it holds can still be checked.
            eprintln!("{error:#}");
        }
        self.api.journal.close()
    }

    async fn wind_down(&mut self) -> Result<()> {
        let api = &self.api;
        self.crowd.disperse(api).await?;
        let ended = api.journal.now() as u64;
        sleep(QUIET_SECONDS).await;
        if api.wait_for_batch_queue().await.is_err() {
            self.ask_after_unfinished_jobs().await?;
        }

        for job in [&self.residents.stage.shared_job, &self.residents.stage.turning_job] {
            let is_deployed = |job: &Value| (job["state"] == "running").then_some(());
            // Giving up is logged, and the rest can still be read.
            let path = format!("/v1/jobs/{job}");
            let _ = api.poll("the last deploy to end", None, &path, is_deployed).await;
        }

        if let Some(writer) = &self.writer {
            let _ = api.in_time("the store to take a write", writer.next_write()).await;
        }
        let _ = api.wait_for_batch_jobs().await;

        let period = format!("from={}&to={ended}", self.began as u64);

        let mut measured = vec![self.residents.counter.clone()];
        let (mut requests_served, mut requests_failed) = (0, 0);
        for Load { job, from, client } in self.residents.load.drain(..) {
            let mut seconds = Vec::new();
            for (second, window) in (from..).zip(client.finish()) {
                if let requests @ 1.. = window.errors() {
                    let (job, slowest_ms) =
                        (job.clone(), window.max().map(|it| it.as_millis() as u64));
                    api.journal.log(Entry::Unserved { job, second, requests, slowest_ms });
                }
                requests_served += window.count() - window.errors();
                requests_failed += window.errors();
                seconds.push([window.count(), window.tallies().iter().map(|it| it.missed).sum()]);
            }
            if self.residents.stage.compared.contains(&job) {
                measured.push(job.clone());
                api.journal.log(Entry::Felt { job, from, seconds });
            }
        }
        api.journal.log(Entry::Settled { requests_served, requests_failed });
        api.in_time("the finished jobs", self.clients.revisit_finished_jobs()).await?;

        for server in api.servers() {
            let windows = (self.began as u64..ended)
                .step_by(LATENCY_PAGE_SECONDS as usize)
                .flat_map(|from| {
                    let to = ended.min(from + LATENCY_PAGE_SECONDS);
                    let path = move |job: &String| latency_path(job, from..to, 1);
                    let called = path(&self.residents.stage.routed_job) + OF_CALLERS;
                    measured.iter().map(path).chain([called])
                });
            let reports = measured.iter().map(|job| format!("/v1/report?job={job}&{period}"));
            let books = ["/v1/cluster", "/v1/hosts"].map(str::to_owned);
            for path in books.into_iter().chain(windows).chain(reports) {
                api.poll(&path, Some(&server), &path, |_| Some(())).await?;
            }
        }
        api.read_all_events().await?;
        for job in &self.residents.jobs {
            api.in_time(job, api.settle(&Request::stop(job))).await?;
        }
        Ok(())
    }

    /// Puts the cluster's own explanations in the history, for whoever looks into the failure.
    async fn ask_after_unfinished_jobs(&self) -> Result<()> {
        let unfinished = |list: &Value| {
            let jobs = list["jobs"].as_array()?.iter().filter(|job| job["counts"]["placed"] != 0);
            Some(jobs.map(|job| job["name"].clone()).take(3).collect::<Vec<_>>())
        };
        for job in self.api.poll("the jobs", None, "/v1/jobs", unfinished).await? {
            let path = format!("/v1/jobs/{}", job.as_str().unwrap_or_default());
            self.api.send(&Request::get(format!("{path}/why"))).await;
            self.api.send(&Request::get(path)).await;
        }
        Ok(())
    }
}
