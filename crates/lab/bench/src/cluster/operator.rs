//! Submits a part's services and batch jobs on time, and keeps what the cluster decided.

use std::time::Duration;

use anyhow::Result;
use tailbound_client::{Client, api::EventQuery};
use tailbound_model::JobSpec;
use tokio::{
    runtime::Runtime,
    task::{JoinHandle, JoinSet},
};

use super::sleep_until;
use crate::{
    clock::Clock,
    jobs,
    machine::Machine,
    record::{Event, Seen},
    trial::Run,
};

const RETRY: Duration = Duration::from_millis(500);
/// These only keep the hosts' books, except that a late reservation says why a replica moves.
const BOOKKEEPING: [&str; 4] = ["budget", "reserved", "released", "submitted"];

pub(super) fn start(
    machine: &Machine,
    runtime: &Runtime,
    client: &Client,
) -> Result<JoinHandle<Seen>> {
    let (run, client, mut services) = (machine.run.clone(), client.clone(), Vec::new());
    for service in 0..run.scenario.services.len() {
        for block in 0..run.part.blocks {
            services.push(machine.programs.service(&run, service, block)?);
        }
    }
    let spec = |job: &jobs::Job| {
        Ok((run.zero() + Duration::from_secs_f64(job.at), machine.programs.batch(&run, job)?))
    };
    let list = jobs::list(&run);
    let batch = list.iter().map(spec).collect::<Result<Vec<_>>>()?;

    Ok(runtime.spawn(async move {
        // A slow machine may still be preparing, and would be left without services.
        while Clock::now() < run.traffic_at() && !all_report(&client, run.hosts()).await {
            tokio::time::sleep(RETRY).await;
        }
        let (mut submissions, mut refusals) = (JoinSet::new(), Vec::new());
        let began = Some(run.now());
        for spec in services {
            refusals.extend(submit(client.clone(), spec, run.zero()).await);
        }
        for (at, spec) in batch.into_iter().filter(|(at, _)| *at < run.end()) {
            sleep_until(at).await;
            submissions.spawn(submit(client.clone(), spec, run.end()));
        }
        sleep_until(run.end()).await;
        let events = events(&client, &run).await;
        let events =
            events.inspect_err(|error| tracing::warn!("no events: {error}")).unwrap_or_default();
        refusals.extend(submissions.join_all().await.into_iter().flatten());
        Seen { refusals, events, began, ..Seen::default() }
    }))
}

async fn all_report(client: &Client, hosts: usize) -> bool {
    let listed = client.hosts().await.map(|list| list.hosts).unwrap_or_default();
    listed.iter().flat_map(|host| host.measurement_age_ms).count() >= hosts
}

/// Tries until `deadline`, and then gives the reason why not.
async fn submit(client: Client, spec: JobSpec, deadline: Duration) -> Option<String> {
    loop {
        match client.apply(&spec, None).await {
            Ok(_) => return None,
            Err(error) if Clock::now() >= deadline => {
                return Some(format!("{}: {error}", spec.name));
            }
            Err(_) => tokio::time::sleep(RETRY).await,
        }
    }
}

async fn events(client: &Client, run: &Run) -> Result<Vec<Event>> {
    let all = client.events(EventQuery { after: Some(0), ..EventQuery::default() }).await?.events;
    let telling = all.into_iter().filter(|event| {
        !BOOKKEEPING.contains(&event.kind.as_str())
            || event.kind == "reserved" && event.time > run.traffic_at().as_secs_f64()
    });
    let events = telling.map(|event| Event {
        at: event.time - run.zero().as_secs_f64(),
        kind: event.kind,
        job: event.job.map(|job| job.to_string()).unwrap_or_default(),
        host: event.host.map(|host| host.to_string()).unwrap_or_default(),
        reason: event.reason.unwrap_or_default(),
    });
    Ok(events.collect())
}
