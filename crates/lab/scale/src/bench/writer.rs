//! Sends writes as a fleet's clients do, and checks each answer.

use std::time::{Duration, Instant};

use anyhow::Result;
use rand::RngExt;
use tailbound_client::{Client, Error, Target, api::Applied};
use tailbound_model::{JobSpec, MAX_MEASUREMENT_AGE};
use tokio::time::sleep;

use super::Findings;

const CLIENTS: usize = 32;
/// One write in this many is sent again after its answer, as if that had been lost.
const REPEAT_ONE_IN: u32 = 50;
/// A write that has no definite answer after this long counts as wrong.
const PATIENCE: Duration = Duration::from_secs(120);
const RETRY: Duration = Duration::from_millis(200);

pub(super) struct Writer<'a> {
    clients: Vec<Client>,
    findings: &'a Findings,
}

impl<'a> Writer<'a> {
    /// The clients differ in the server that they ask first.
    pub fn new(target: &Target, findings: &'a Findings) -> Result<Self> {
        let client = |index: usize| {
            let mut target = target.clone();
            let first = index % target.addresses.len();
            target.addresses.rotate_left(first);
            Client::new(target)
        };
        Ok(Self { clients: (0..CLIENTS).map(client).collect::<Result<_, _>>()?, findings })
    }

    /// The first four clients send about half of all requests.
    pub fn client(&self) -> &Client {
        &self.clients[(rand::rng().random::<f64>().powi(3) * CLIENTS as f64) as usize]
    }

    /// Repeats a write under one key until it is accepted or refused.
    async fn settle<T>(
        &self,
        write: impl AsyncFn(&Client) -> Result<T, Error>,
    ) -> Result<(T, Client), Error> {
        let client = self.client().with_key(format!("{:032x}", rand::random::<u128>()));
        let began = Instant::now();
        loop {
            match write(&client).await {
                Err(
                    Error::Unavailable(_)
                    | Error::Unknown { .. }
                    | Error::Rejected { status: 429, .. },
                ) if began.elapsed() < PATIENCE => {
                    self.findings.count("writes_retried", 1);
                    sleep(RETRY).await;
                }
                result => return result.map(|answer| (answer, client)),
            }
        }
    }

    /// Submits a job, and records the time to its answer under `timing`. `None` if it is refused.
    pub async fn apply(&self, timing: &'static str, spec: &JobSpec) -> Option<Applied> {
        let (findings, began) = (self.findings, Instant::now());
        let (applied, client) =
            match self.settle(async |client| client.apply(spec, None).await).await {
                Ok(answer) => answer,
                Err(error) if error.status() == Some(409) => {
                    tracing::debug!("{} was refused: {error}", spec.name);
                    findings.count("writes_refused", 1);
                    return None;
                }
                Err(error) => {
                    findings.wrong("write_failed", format_args!("{}: {error}", spec.name));
                    return None;
                }
            };
        findings.time(timing, began.elapsed());
        findings.count("writes", 1);

        let limit = MAX_MEASUREMENT_AGE.as_millis() as u64;
        let is_stale = |age: Option<u64>| age.is_none_or(|age| age > limit);
        if spec.template.promise.is_some() && applied.version == 1 {
            if applied.placements.len() != spec.shape.count() as usize {
                findings.wrong("placements_missing", &spec.name);
            }
            if let Some(stale) =
                applied.placements.iter().find(|one| is_stale(one.measurement_age_ms))
            {
                findings.wrong("stale_placement", format_args!("{stale:?}"));
            }
        }
        if rand::random_ratio(1, REPEAT_ONE_IN)
            && let Ok(again) = client.apply(spec, None).await
        {
            findings.count("writes_repeated", 1);
            if (again.index, again.version) != (applied.index, applied.version) {
                findings.wrong("repeat_applied_again", &spec.name);
            }
        }
        Some(applied)
    }

    pub async fn stop(&self, spec: &JobSpec) {
        let began = Instant::now();
        match self.settle(async |client| client.stop(spec.name.as_str()).await).await {
            Ok(_) => self.findings.time("stop", began.elapsed()),
            Err(error) => {
                self.findings.wrong("stop_failed", format_args!("{}: {error}", spec.name))
            }
        }
    }
}

/// Asks until `probe` gives something, or `patience` runs out.
pub(super) async fn wait_for<T>(
    patience: Duration,
    mut probe: impl AsyncFnMut() -> Option<T>,
) -> Option<T> {
    let began = Instant::now();
    loop {
        match probe().await {
            None if began.elapsed() < patience => sleep(RETRY).await,
            outcome => return outcome,
        }
    }
}
