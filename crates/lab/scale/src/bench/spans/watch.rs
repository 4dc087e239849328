//! Watches the cluster's promises while the spans flow and faults are injected from outside.

use std::{cell::RefCell, collections::BTreeMap, ops::Range, path::Path, time::Duration};

use futures::StreamExt;
use tailbound_client::{
    Client,
    api::{HostState, LatencyQuery},
};
use tailbound_model::{HostName, JobSpec, Millicores};
use tailbound_transport::clock;
use tokio::time::sleep;

use super::{CUT_OFF_LABEL, SMALL, Service, spans_command, truth::Kind};
use crate::bench::{
    Findings,
    findings::round,
    hosts::Servers,
    mix,
    writer::{Writer, wait_for},
};

/// A host whose data is older is out of touch. It counts as cut off once the cluster calls it lost.
const SILENT_MILLIS: u64 = 8000;
const REPLACEMENT_SECONDS: f64 = 30.0;
pub(super) const RECOVERY_SECONDS: f64 = 60.0;
const THROTTLE_DEADLINE: Duration = Duration::from_secs(5);
const BREACH_SECONDS: u64 = 10;

/// The hosts that have been cut off.
#[derive(Default)]
pub(super) struct Outage {
    /// With the Unix second of each one's last measurement.
    hosts: BTreeMap<HostName, f64>,
    replaced_after: Option<f64>,
    healed: Option<f64>,
    covered_after: Option<f64>,
}

impl Outage {
    /// When it began, and when the last of its hosts was heard again.
    pub fn extent(&self) -> Option<(f64, f64)> {
        self.began().zip(self.healed)
    }

    fn began(&self) -> Option<f64> {
        self.hosts.values().copied().reduce(f64::min)
    }

    /// If hosts were meant to be cut off, all of them were, their tasks soon ran elsewhere, and their
    /// measurements soon followed their return.
    pub fn conclude(&self, meant: usize, findings: &Findings) {
        if self.hosts.len() < meant {
            findings.wrong("hosts_not_cut_off", meant - self.hosts.len());
        }
        for (kind, after, limit) in [
            ("replaced_late", self.replaced_after, REPLACEMENT_SECONDS),
            ("covered_late", self.covered_after, RECOVERY_SECONDS),
        ] {
            if meant > 0 && after.is_none_or(|after| after > limit) {
                findings.wrong(kind, format_args!("{after:?} s"));
            }
        }
    }
}

/// Samples ages and budgets, and times the way back from the loss of the hosts that are cut off.
pub(super) async fn hosts(
    servers: &Servers,
    (client, services): (&Client, &[Service]),
    outage: &RefCell<Outage>,
    findings: &Findings,
) {
    loop {
        sleep(Duration::from_millis(rand::random_range(300..1300))).await;
        let Some(hosts) = servers.sample_hosts("age", findings).await else { continue };
        let (now, mut silent) = (clock::wall().seconds(), Vec::new());
        for host in hosts.into_iter().filter(|host| host.labels.contains_key(CUT_OFF_LABEL)) {
            // A new leader may never have heard from it.
            if host.measurement_age_ms.is_none_or(|age| age > SILENT_MILLIS) {
                silent.push(host.state);
            }
            if let (HostState::Lost, Some(age)) = (host.state, host.measurement_age_ms) {
                outage.borrow_mut().hosts.entry(host.name).or_insert(now - age as f64 / 1000.0);
            }
        }
        let Some(began) = outage.borrow().began() else {
            continue;
        };
        findings.figure("hosts_cut_off", outage.borrow().hosts.len());
        findings.figure("cut_off_at", round(began));
        let all_lost = !silent.is_empty() && silent.iter().all(|state| *state == HostState::Lost);
        if all_lost && outage.borrow().replaced_after.is_none() && all_run(client).await {
            let after = round(clock::wall().seconds() - began);
            outage.borrow_mut().replaced_after = Some(after);
            findings.figure("replaced_after_s", after);
        }
        if silent.is_empty() && outage.borrow().covered_after.is_none() {
            let healed = *outage.borrow_mut().healed.get_or_insert(now);
            findings.figure("heard_again_at", round(healed));
            if is_covered(servers, services, began as u64..healed as u64).await {
                outage.borrow_mut().covered_after = Some(clock::wall().seconds() - healed);
                findings.figure("covered_again_at", round(clock::wall().seconds()));
            }
        }
    }
}

async fn all_run(client: &Client) -> bool {
    let Ok(jobs) = client.jobs().await else { return false };
    let mut services = jobs.iter().filter(|job| job.name.as_str().starts_with("spans-"));
    services.all(|job| job.counts.running >= job.wanted.into())
}

/// Whether every server has all measurements of every service in these seconds.
async fn is_covered(servers: &Servers, services: &[Service], seconds: Range<u64>) -> bool {
    let (from, to) = (Some(seconds.start as f64), Some(seconds.end as f64));
    for Service { spec, .. } in services {
        for server in &servers.0 {
            let query = LatencyQuery { from, to, step: Some(1), ..Default::default() };
            let windows = server.latency(spec.name.as_str(), query).await.unwrap_or_default();
            let whole = windows.iter().filter(|window| window.coverage >= 1.0);
            if !whole.map(|window| window.start).eq(seconds.clone()) {
                return false;
            }
        }
    }
    true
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
