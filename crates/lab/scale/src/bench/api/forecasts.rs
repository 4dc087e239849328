//! Times forecasts at the leader, and admissions beside them and alone.

use std::time::{Duration, Instant};

use anyhow::Result;
use serde_json::json;
use tailbound_client::{Client, Target, api::ForecastQuery};
use tailbound_devcluster::Cluster;

use super::admission::Admissions;
use crate::bench::Findings;

const ROUNDS: usize = 3;

pub(super) async fn trials(
    cluster: &Cluster,
    (admissions, rate): (&Admissions<'_>, f64),
    length: Duration,
    findings: &Findings,
) -> Result<()> {
    let leader = cluster.client().cluster().await?.leader;
    let addresses = cluster.node(&leader).api.iter().cloned().collect();
    let client = Client::new(Target { addresses, ..cluster.target().clone() })?;
    for round in 0..ROUNDS {
        admissions.send("admit_alone", rate, length).await;
        let beside = admissions.send("admit_beside_forecasts", rate, length);
        tokio::join!(ask_for(&client, length, findings), beside).0?;
        findings.progress(json!({"round": round}));
    }
    Ok(())
}

/// Asks each question in turn, with no pause, until `length` has passed.
async fn ask_for(client: &Client, length: Duration, findings: &Findings) -> Result<()> {
    let traffic = |it: &str| ForecastQuery { traffic: Some(it.into()), ..Default::default() };
    let half = client.fleet().await?.hosts.total / 2;
    let questions = [
        ("forecast_as_it_is", ForecastQuery::default()),
        ("forecast_doubled", traffic("2x")),
        ("forecast_of_one_service", traffic("service-0=3x")),
        ("forecast_half_removed", ForecastQuery { remove: Some(half), ..Default::default() }),
    ];
    let began = Instant::now();
    while began.elapsed() < length {
        for (timing, query) in &questions {
            let asked = Instant::now();
            let forecast = client.forecast(query.clone()).await?;
            findings.time(timing, asked.elapsed());
            findings.figure(timing, json!([forecast.hosts_needed, forecast.reserved.cpu]));
        }
    }
    Ok(())
}
