//! An open-loop stream of small guaranteed jobs from many clients.

use std::{
    cell::{Cell, RefCell},
    time::Duration,
};

use anyhow::Result;
use futures::{StreamExt, stream};
use rand::{RngExt, rngs::Xoshiro256PlusPlus};
use tailbound_client::{Client, Target, api::Applied};
use tailbound_model::{JobSpec, MAX_MEASUREMENT_AGE, Memory, Millicores};
use tokio::time::{Instant, sleep, sleep_until};

use crate::bench::{Findings, mix};

/// How long each job lives, which keeps the fleet as full as it was.
const LIFETIME: Duration = Duration::from_secs(2);

pub(in crate::bench) struct Admissions<'a> {
    clients: Vec<Client>,
    random: RefCell<Xoshiro256PlusPlus>,
    sent: Cell<u64>,
    /// When the last one was admitted.
    admitted: Cell<Option<Instant>>,
    timing: Cell<&'static str>,
    findings: &'a Findings,
}

/// A guaranteed job of half a core for each replica.
pub(super) fn small_job(name: String, replicas: u32) -> JobSpec {
    let size = (Millicores(500), Memory::mib(512));
    mix::service(name, (replicas, 100), size, Duration::from_millis(25), vec!["serve".into()])
}

/// Whether every replica was placed, on fresh measurements.
pub(super) fn is_right(applied: &Applied, spec: &JobSpec) -> bool {
    let limit = MAX_MEASUREMENT_AGE.as_millis() as u64;
    let fresh = applied
        .placements
        .iter()
        .filter(|it| it.measurement_age_ms.is_some_and(|age| age <= limit));
    fresh.count() == spec.shape.count() as usize
}

impl<'a> Admissions<'a> {
    /// The clients take turns at which server they ask first, so two thirds are forwarded.
    pub fn new(
        target: &Target,
        clients: u32,
        random: Xoshiro256PlusPlus,
        findings: &'a Findings,
    ) -> Result<Self> {
        let client = |index: u32| {
            let mut target = target.clone();
            let first = index as usize % target.addresses.len();
            target.addresses.rotate_left(first);
            Client::new(target)
        };
        let clients = (0..clients).map(client).collect::<Result<_, _>>()?;
        Ok(Self {
            clients,
            random: random.into(),
            sent: Cell::new(0),
            admitted: None.into(),
            timing: "".into(),
            findings,
        })
    }

    /// Has each client find its server and connect, which its first request would otherwise do.
    pub async fn connect(&self) -> Result<()> {
        for client in &self.clients {
            client.health().await?;
        }
        Ok(())
    }

    /// Names the timing of the jobs that are sent from now on.
    pub fn time_as(&self, timing: &'static str) {
        self.timing.set(timing);
    }

    /// Sends jobs at Poisson times, whatever the answers, and times each under `timing`.
    pub async fn send(&self, timing: &'static str, rate: f64, length: Duration) {
        self.time_as(timing);
        self.admitted.take();
        let (began, mut due) = (Instant::now(), Duration::ZERO);
        let schedule = std::iter::from_fn(|| {
            let mut random = self.random.borrow_mut();
            due +=
                Duration::try_from_secs_f64(-random.random_range(1e-9..1f64).ln() / rate).ok()?;
            // A tenth of the clients send about half of the requests.
            let client = (random.random::<f64>().powi(3) * self.clients.len() as f64) as usize;
            let name = format!("small-{}", self.sent.replace(self.sent.get() + 1));
            let replicas = if random.random() { 1 } else { random.random_range(2..=5) };
            (due < length).then(|| (began + due, &self.clients[client], small_job(name, replicas)))
        });
        let timely = stream::iter(schedule).then(async |job| (sleep_until(job.0).await, job).1);
        timely
            .for_each_concurrent(None, async |(due, client, spec)| {
                self.findings.time("sender_lag", due.elapsed());
                self.admit(self.timing.get(), client, &spec).await;
            })
            .await;
    }

    async fn admit(&self, timing: &'static str, client: &Client, spec: &JobSpec) {
        let (findings, sent) = (self.findings, Instant::now());
        match client.apply(spec, None).await {
            Ok(applied) if is_right(&applied, spec) => {
                findings.time(timing, sent.elapsed());
                let last = self.admitted.replace(Some(Instant::now()));
                last.inspect(|last| findings.time("between_admissions", last.elapsed()));
            }
            Ok(applied) => findings.wrong("bad_placements", format_args!("{applied:?}")),
            Err(error) if error.status() == Some(409) => {
                return findings.count("admissions_refused", 1);
            }
            Err(error) => return findings.wrong("admission_failed", error),
        }
        sleep(LIFETIME).await;
        if let Err(error) = client.stop(spec.name.as_str()).await {
            findings.wrong("stop_failed", error);
        }
    }
}
