//! Watches the cluster's promises while the spans flow and faults are injected from outside.

use std::{
    cell::RefCell,
    collections::{BTreeMap, BTreeSet},
    path::Path,
    time::Duration,
};

use anyhow::Result;
use futures::StreamExt;
use serde_json::json;
use tailbound_client::{Client, api::HostState};
use tailbound_model::{HostName, JobSpec, Millicores, TaskState};
use tailbound_transport::clock;
use tokio::time::sleep;

use super::{SMALL, Service, spans_command, truth::Kind};
use crate::bench::{
    Findings,
    findings::round,
    hosts::Servers,
    mix,
    writer::{Writer, wait_for},
};

/// A host whose data is older is out of touch. It counts as cut off once the cluster calls it lost.
const SILENT_MILLIS: u64 = 8000;
const THROTTLE_DEADLINE: Duration = Duration::from_secs(5);
const BREACH_SECONDS: u64 = 10;

/// The hosts that have been cut off.
#[derive(Default)]
pub(super) struct Outage {
    /// With the Unix second of each one's last measurement.
    pub hosts: BTreeMap<HostName, f64>,
    replaced: bool,
    healed: bool,
}

impl Outage {
    /// How many of a service's first tasks were on hosts that had been cut off by `second`.
    pub fn doubled(&self, service: &Service, second: u64) -> u64 {
        let was_cut = |host| self.hosts.get(host).is_some_and(|since| *since <= second as f64);
        service.placed.values().filter(|host| was_cut(*host)).count() as u64
    }
}

/// Samples ages and budgets, and times the replacement of the tasks of hosts that fall silent.
pub(super) async fn hosts(
    servers: &Servers,
    client: &Client,
    outage: &RefCell<Outage>,
    findings: &Findings,
) {
    loop {
        sleep(Duration::from_millis(rand::random_range(300..1300))).await;
        let Some(hosts) = servers.sample_hosts("age", findings).await else { continue };
        let (now, mut silent) = (clock::wall().seconds(), Vec::new());
        for host in hosts {
            if let Some(age) = host.measurement_age_ms.filter(|age| *age > SILENT_MILLIS) {
                if host.state == HostState::Lost {
                    outage.borrow_mut().hosts.entry(host.name).or_insert(now - age as f64 / 1000.0);
                }
                silent.push(host.state);
            }
        }
        let Some(began) = outage.borrow().hosts.values().copied().reduce(f64::min) else {
            continue;
        };
        findings.figure("hosts_cut_off", outage.borrow().hosts.len());
        findings.figure("cut_off_at", round(began));
        if silent.is_empty() && !std::mem::replace(&mut outage.borrow_mut().healed, true) {
            findings.figure("heard_again_at", round(now));
        }
        let all_lost = !silent.is_empty() && silent.iter().all(|state| *state == HostState::Lost);
        if all_lost
            && !outage.borrow().replaced
            && let Ok(jobs) = client.jobs().await
        {
            let services = jobs.iter().filter(|job| job.name.as_str().starts_with("spans-"));
            let missing: u64 =
                services.map(|job| u64::from(job.wanted).saturating_sub(job.counts.running)).sum();
            println!("{}", json!({"since_cut_off": round(now - began), "tasks_missing": missing}));
            if missing == 0 {
                outage.borrow_mut().replaced = true;
                findings.figure("replaced_after_s", round(clock::wall().seconds() - began));
            }
        }
    }
}

/// Admits a small guaranteed job every second, and notes those that are acknowledged.
pub(super) async fn admissions(writer: &Writer<'_>, acknowledged: &RefCell<Vec<JobSpec>>) {
    for number in 0u64.. {
        sleep(Duration::from_secs(1)).await;
        let idle = vec!["sleep".into(), "1000000".into()];
        let spec =
            mix::service(format!("probe-{number}"), (1, 1), SMALL, Duration::from_secs(1), idle);
        if writer.apply("admit_under_load", &spec).await.is_some() {
            acknowledged.borrow_mut().push(spec);
        }
    }
}

/// Every 20 seconds, has a new service breach its promise beside a batch task, and times how long
/// after its second bad window the servers show that host as throttled.
pub(super) async fn throttles(
    writer: &Writer<'_>,
    program: &Path,
    outage: &RefCell<Outage>,
    findings: &Findings,
) {
    let late = RefCell::new(Vec::new());
    let turns = futures::stream::iter(0u64..).then(async |turn| {
        sleep(Duration::from_secs(20)).await;
        // A host that is cut off throttles too, but the servers cannot show it.
        for (host, job) in late.borrow_mut().drain(..) {
            match outage.borrow().hosts.contains_key(&host) {
                true => findings.count("breaches_on_hosts_cut_off", 1),
                false => findings.wrong("throttle_late", format_args!("{job} on {host}")),
            }
        }
        turn
    });
    let trial = async |turn| {
        if let Some(host) = breach(writer, program, turn, findings).await {
            late.borrow_mut().push((host, format!("breach-{turn}")));
        }
    };
    turns.for_each_concurrent(None, trial).await;
}

/// Gives the host if it was not seen to be throttled in time.
async fn breach(
    writer: &Writer<'_>,
    program: &Path,
    turn: u64,
    findings: &Findings,
) -> Option<HostName> {
    let (from, target) = (clock::wall().0 / 1000 + 10, Duration::from_millis(100));
    let mut command = spans_command(program, Kind { rate: 200, typical: target * 2, target });
    command.extend(["--from".into(), from.to_string()]);
    let service = mix::service(format!("breach-{turn}"), (1, 200), SMALL, target, command);
    let host = writer.apply("admit_under_load", &service).await?.placements.pop()?.host;
    let mut batch = mix::batch(format!("beside-{turn}"), 1, 60.0, Millicores(1));
    batch.require.insert("host".into(), host.to_string());
    writer.apply("submit_batch", &batch).await;

    let until =
        |second: u64| sleep(Duration::from_millis((second * 1000).saturating_sub(clock::wall().0)));
    until(from).await;
    if writer.client().host(host.as_str()).await.is_ok_and(|host| host.throttled) {
        findings.wrong("throttled_without_a_breach", &host);
    }
    until(from + 2).await;
    let since_second_window =
        || Duration::from_millis(clock::wall().0.saturating_sub((from + 2) * 1000));
    let throttled = async || {
        writer.client().host(host.as_str()).await.ok()?.throttled.then(since_second_window)
    };
    let after = wait_for(Duration::from_secs(BREACH_SECONDS), throttled).await;
    after.into_iter().for_each(|after| findings.time("throttle_shown", after));
    writer.stop(&service).await;
    writer.stop(&batch).await;
    after.is_none_or(|after| after > THROTTLE_DEADLINE).then_some(host)
}

/// Each service has its replicas, and no task on a host that stayed in touch was stopped or restarted.
pub(super) async fn check_tasks(
    client: &Client,
    services: &[Service],
    outage: &Outage,
    findings: &Findings,
) -> Result<()> {
    for Service { spec, placed, .. } in services {
        let job = client.job(spec.name.as_str()).await?;
        let running =
            job.tasks.iter().filter(|task| task.state == TaskState::Running && task.restarts == 0);
        let running: BTreeSet<_> = running.map(|task| task.id).collect();
        if running.len() != placed.len() {
            findings.wrong("replica_count", format_args!("{:?}", job.summary));
        }
        for (task, host) in placed {
            if !running.contains(task) && !outage.hosts.contains_key(host) {
                findings.wrong(
                    "task_disturbed",
                    format_args!("task {task} of {} on {host}", spec.name),
                );
            }
        }
    }
    Ok(())
}
