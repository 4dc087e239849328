//! Compares every window at every server with what was sent.

use std::{collections::BTreeMap, ops::Range};

use anyhow::Result;
use futures::{StreamExt, TryStreamExt, stream};
use serde_json::json;
use tailbound_client::api::{LatencyQuery, Window};

use super::{
    Service,
    instances::Instances,
    truth::{Kind, Senders, Truth},
};
use crate::bench::{Findings, findings::round, hosts::Servers};

/// The sketch's stated error.
const TOLERANCE: f64 = 0.011;

/// The verdicts so far.
#[derive(Default)]
pub(super) struct Audit {
    worst_error: f64,
    /// What was sent, by each service's position and second.
    sent: BTreeMap<(usize, u64), Truth>,
}

/// By each service's position, and second.
async fn truths(
    (services, instances): (&[Service], &Instances),
    seconds: Range<u64>,
    findings: &Findings,
) -> Result<BTreeMap<(usize, u64), Truth>> {
    let mut work = BTreeMap::<(Kind, u64), (Vec<usize>, Vec<Senders>)>::new();
    for (position, Service { spec, kind, .. }) in services.iter().enumerate() {
        for second in seconds.clone() {
            let senders = Senders::of(&instances.seeds(&spec.name, second));
            if senders.run != u64::from(spec.shape.count()) {
                let place = format_args!("{}[{}] at {second}", spec.name, senders.run);
                findings.wrong("place_empty", place);
            }
            findings.count("seconds_with_two_in_a_place", u64::from(!senders.others.is_empty()));
            let (positions, all) = work.entry((*kind, second)).or_default();
            positions.push(position);
            all.push(senders);
        }
    }
    let compute = |((kind, second), (positions, all)): ((Kind, u64), (Vec<usize>, Vec<_>))| {
        let keys = positions.into_iter().map(move |position| (position, second));
        tokio::task::spawn_blocking(move || keys.zip(kind.truths(second, &all)))
    };
    let parts: Vec<_> = stream::iter(work).map(compute).buffer_unordered(2).try_collect().await?;
    Ok(parts.into_iter().flatten().collect())
}

impl Audit {
    /// Prints a line for every reading that differs.
    pub async fn check(
        &mut self,
        servers: &Servers,
        (services, instances): (&[Service], &Instances),
        seconds: Range<u64>,
        findings: &Findings,
    ) -> Result<()> {
        let truths = truths((services, instances), seconds.clone(), findings).await?;
        self.sent.extend(&truths);
        let (from, to) = (Some(seconds.start as f64), Some(seconds.end as f64));
        for (position, service) in services.iter().enumerate() {
            let (job, mut answered) = (&service.spec.name, false);
            for server in &servers.0 {
                let query = LatencyQuery { from, to, step: Some(1), ..Default::default() };
                let Ok(windows) = server.latency(job.as_str(), query).await else {
                    findings.count("queries_unanswered", 1);
                    continue;
                };
                answered = true;
                for second in seconds.clone() {
                    let truth = truths[&(position, second)];
                    let window = windows.iter().find(|window| window.start == second);
                    let Err(kind) = self.judge(window, truth) else {
                        findings.count("windows_exact", 1);
                        continue;
                    };
                    let reading = json!({
                        "differs": kind, "job": job, "second": second, "server": server.server(),
                        "sent": format!("{truth:?}"), "window": window,
                    });
                    println!("{reading}");
                    findings.wrong(kind, reading);
                }
            }
            if !answered {
                findings.wrong("no_server_answers", job);
            }
        }
        Ok(())
    }

    /// How many spans the service at `position` sent in a second that has been audited.
    pub fn sent(&self, position: usize, second: u64) -> Option<u64> {
        self.sent.get(&(position, second)).map(|truth| truth.count)
    }

    /// Whether `window` holds what the service at `position` sent in a second that has been audited.
    pub fn is_exact(&mut self, position: usize, window: &Window) -> bool {
        let truth = self.sent.get(&(position, window.start)).copied();
        truth.is_some_and(|truth| self.judge(Some(window), truth).is_ok())
    }

    fn judge(&mut self, window: Option<&Window>, truth: Truth) -> Result<(), &'static str> {
        let window = window.ok_or("window_missing")?;
        if window.count < truth.count {
            return Err(if window.coverage < 1.0 {
                "window_short_and_marked"
            } else {
                "window_short"
            });
        }
        let over = window.targets.first().map(|target| target.over);
        if (window.count, window.errors, over) != (truth.count, truth.errors, Some(truth.over)) {
            return Err("window_counts");
        }
        let error =
            (window.p999_ms.unwrap_or(0.0) / (truth.p999.as_secs_f64() * 1000.0) - 1.0).abs();
        self.worst_error = self.worst_error.max(error);
        if error > TOLERANCE { Err("window_p999") } else { Ok(()) }
    }

    pub fn conclude(&self, findings: &Findings) {
        let mut sent = BTreeMap::<u64, u64>::new();
        for ((_, second), truth) in &self.sent {
            *sent.entry(*second).or_default() += truth.count;
        }
        findings.figure("spans_per_s_least", sent.values().min().copied());
        findings.figure("spans_per_s_most", sent.values().max().copied());
        findings.figure("spans", sent.values().sum::<u64>());
        findings.figure("worst_p999_error_percent", round(self.worst_error * 100.0));
    }
}
