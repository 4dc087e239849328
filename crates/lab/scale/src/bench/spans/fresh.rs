//! Checks that no window claims more coverage than it holds while its spans are still arriving.
//!
//! What was sent is known only later. So each distinct reading is kept, and judged at the end.

use std::{cell::RefCell, collections::BTreeMap, time::Duration};

use futures::future::join_all;
use serde_json::json;
use tailbound_client::{Client, api::LatencyQuery};
use tailbound_transport::clock;
use tokio::time::sleep;

use super::{Service, audit::Audit, instances::Instances};
use crate::bench::{Findings, findings::round, hosts::Servers};

/// So many services are read, from the largest to the smallest.
const SERVICES: usize = 16;
const READ_INTERVAL: Duration = Duration::from_millis(400);
/// The seconds that are read each time. They reach back into an outage while its backlog arrives.
const SECONDS: u64 = 30;

/// The highest coverage at which each count was read, and the server that gave it, by the service's
/// position, the second and the count.
#[derive(Default)]
pub(super) struct Readings(BTreeMap<(usize, u64, u64), (f64, usize)>);

pub(super) async fn watch(servers: &Servers, services: &[Service], readings: &RefCell<Readings>) {
    let read = async |(server, client): (usize, &Client)| loop {
        sleep(READ_INTERVAL).await;
        let some = services.iter().enumerate().step_by(services.len().div_ceil(SERVICES));
        for (position, Service { spec, .. }) in some {
            let from = Some((clock::wall().0 / 1000 - SECONDS) as f64);
            let query = LatencyQuery { from, step: Some(1), ..Default::default() };
            for window in client.latency(spec.name.as_str(), query).await.unwrap_or_default() {
                let Readings(all) = &mut *readings.borrow_mut();
                let highest = all.entry((position, window.start, window.count)).or_default();
                if window.coverage > highest.0 {
                    *highest = (window.coverage, server);
                }
            }
        }
    };
    join_all(servers.0.iter().enumerate().map(read)).await;
}

/// By how much `coverage` is too high, if at most `tasks` ran and the spans of `missing` ones had not come.
fn excess(coverage: f64, missing: f64, tasks: usize) -> Option<f64> {
    Some(coverage - (1.0 - missing / tasks as f64)).filter(|excess| *excess > 1e-6)
}

impl Readings {
    pub fn conclude(
        &self,
        (services, instances): (&[Service], &Instances),
        audit: &Audit,
        findings: &Findings,
    ) {
        let mut worst = 0f64;
        for (&(position, second, count), &(coverage, server)) in &self.0 {
            let Some(sent) = audit.sent(position, second) else { continue };
            let Service { spec, kind, .. } = &services[position];
            let missing = sent.saturating_sub(count) as f64 / f64::from(kind.rate);
            let tasks = instances.most_running(&spec.name, second);
            findings.count("fresh_readings", 1);
            findings.count("fresh_readings_partial", u64::from(count < sent));
            if let Some(excess) = excess(coverage, missing, tasks) {
                worst = worst.max(excess);
                let reading = json!({
                    "job": spec.name, "second": second, "server": server,
                    "count": count, "sent": sent, "tasks": tasks, "coverage": coverage,
                });
                findings.wrong("coverage_overstated", reading);
            }
        }
        findings.figure("worst_overstatement_points", round(worst * 100.0));
    }
}

#[test]
fn coverage_may_count_a_task_that_has_sent_nothing_yet_but_none_whose_spans_are_missing() {
    assert_eq!(excess(59.0 / 66.0, 7.0, 66), None);
    assert_eq!(excess(60.0 / 67.0, 7.0, 67), None);
    assert!(excess(59.0 / 61.0, 7.0, 66).is_some_and(|excess| excess > 0.07));
    assert!(excess(1.0, 0.01, 3700).is_some());
}
