//! Compares every window at every server with what was sent.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

use anyhow::Result;
use futures::{StreamExt, TryStreamExt, stream};
use serde_json::json;
use tailbound_client::api::{LatencyQuery, Window};

use super::{
    Service,
    truth::{Kind, Truth},
};
use crate::bench::{Findings, findings::round, hosts::Servers};

/// The sketch's stated error.
const TOLERANCE: f64 = 0.011;

/// The verdicts so far.
#[derive(Default)]
pub(super) struct Audit {
    worst_error: f64,
    /// By second: requests sent by one task of each index, and those that the first server counted.
    totals: BTreeMap<u64, (u64, u64)>,
    inexact: BTreeSet<u64>,
}

async fn truths(
    services: &[Service],
    seconds: Range<u64>,
) -> Result<BTreeMap<(Kind, u64), BTreeMap<u32, Truth>>> {
    let mut sizes: BTreeMap<Kind, BTreeSet<u32>> = BTreeMap::new();
    for service in services {
        sizes.entry(service.kind).or_default().insert(service.spec.shape.count());
    }
    let work = seconds.flat_map(|second| sizes.clone().into_iter().map(move |kind| (kind, second)));
    let compute = |((kind, sizes), second): ((Kind, BTreeSet<u32>), u64)| {
        tokio::task::spawn_blocking(move || ((kind, second), kind.truths(second, &sizes)))
    };
    Ok(stream::iter(work).map(compute).buffer_unordered(2).try_collect().await?)
}

impl Audit {
    /// `doubled` gives, for a service and a second, how many of its tasks may have run twice: once
    /// on a host that was cut off, and once as its replacement.
    pub async fn check(
        &mut self,
        (servers, services): (&Servers, &[Service]),
        seconds: Range<u64>,
        doubled: impl Fn(&Service, u64) -> u64,
        findings: &Findings,
    ) -> Result<()> {
        let truths = truths(services, seconds.clone()).await?;
        let (from, to) = (Some(seconds.start as f64), Some(seconds.end as f64));
        for service in services {
            let mut first = true;
            for server in &servers.0 {
                let query = LatencyQuery { from, to, step: Some(1), page: None };
                let Ok(windows) = server.latency(service.spec.name.as_str(), query).await else {
                    findings.count("queries_unanswered", 1);
                    continue;
                };
                for second in seconds.clone() {
                    let truth = truths[&(service.kind, second)][&service.spec.shape.count()];
                    let window = windows.iter().find(|window| window.start == second);
                    if first {
                        let (sent, counted) = self.totals.entry(second).or_default();
                        *sent += truth.count;
                        *counted += window.map_or(0, |window| window.count);
                    }
                    let extra = doubled(service, second) * u64::from(service.kind.rate);
                    if let Err(kind) = self.judge(window, truth, extra, findings) {
                        self.inexact.insert(second);
                        let (job, server) = (&service.spec.name, server.server());
                        findings
                            .wrong(kind, format_args!("{job} at {server}: {truth:?}, {window:?}"));
                    }
                }
                first = false;
            }
            if first {
                findings.wrong("no_server_answers", &service.spec.name);
            }
        }
        Ok(())
    }

    fn judge(
        &mut self,
        window: Option<&Window>,
        truth: Truth,
        extra: u64,
        findings: &Findings,
    ) -> Result<(), &'static str> {
        let window = window.ok_or("window_missing")?;
        if window.count < truth.count {
            return Err(if window.coverage < 1.0 {
                "window_short_and_marked"
            } else {
                "window_short"
            });
        }
        if (truth.count + 1..=truth.count + extra).contains(&window.count) {
            self.inexact.insert(window.start);
            findings.count("windows_with_replacements", 1);
            return Ok(());
        }
        let over = window.targets.first().map(|target| target.over);
        if (window.count, window.errors, over) != (truth.count, truth.errors, Some(truth.over)) {
            return Err("window_counts");
        }
        let error =
            (window.p999_ms.unwrap_or(0.0) / (truth.p999.as_secs_f64() * 1000.0) - 1.0).abs();
        self.worst_error = self.worst_error.max(error);
        findings.count("windows_exact", 1);
        if error > TOLERANCE { Err("window_p999") } else { Ok(()) }
    }

    pub fn conclude(&self, findings: &Findings) {
        // Runs of seconds in which the fleet's count differed from one task of each index by the same.
        let mut runs: Vec<(u64, u64, i64)> = Vec::new();
        for (&second, &(sent, counted)) in &self.totals {
            let surplus = counted as i64 - sent as i64;
            match runs.last_mut() {
                Some((_, last, same)) if *same == surplus => *last = second,
                _ => runs.push((second, second, surplus)),
            }
        }
        let sent: u64 = self.totals.values().map(|(sent, _)| sent).sum();
        findings.figure("spans_per_s", sent / self.totals.len().max(1) as u64);
        findings.figure("surplus_from_to", json!(runs));
        findings.figure("last_inexact_second", self.inexact.last().copied());
        findings.figure("worst_p999_error_percent", round(self.worst_error * 100.0));
    }
}
