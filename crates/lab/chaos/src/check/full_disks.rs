//! A host whose disk is full starts no new task, and says so.
//!
//! The fault itself waits for an exit and a restart there, and `outcomes` looks after the retries.

use std::collections::BTreeSet;

use super::{
    CLOCK_SLACK, Finding,
    facts::{Facts, list},
};
use crate::history::Time;

/// "Within 4 s it is given none, and `hosts` shows it as `blocked`."
const NOTICE_SECONDS: f64 = 4.0;

pub fn check(facts: &Facts, finding: &mut Finding) {
    let depot = facts.stage.depot.as_deref().unwrap_or_default();
    let is_known_full = |at: Time| {
        facts.full_disks.iter().any(|full| (full.start + NOTICE_SECONDS..full.end).contains(&at))
    };
    let mut seen = BTreeSet::new();
    for (at, tasks) in facts.samples.get(depot).into_iter().flatten() {
        for process in *tasks {
            if seen.insert(process.task) && is_known_full(*at) {
                finding.fail(*at, format!("{process:?} was started on a full disk"));
            }
        }
    }
    let mut reads = 0;
    for (during, exchange, answer) in facts.answers("/v1/hosts") {
        let Some(host) = list(&answer["hosts"]).iter().find(|it| it["name"] == depot) else {
            continue;
        };
        // A server can tell only from measurements that were taken on the full disk.
        let age = host["measurement_age_ms"].as_f64().map_or(Time::INFINITY, |ms| ms / 1e3);
        if is_known_full(during.start - age) && is_known_full(during.end + CLOCK_SLACK) {
            reads += 1;
            if host["blocked"] != true {
                finding
                    .fail(during.end, format!("{} does not show it as blocked", exchange.server));
            }
        }
    }
    finding.evidence =
        format!("{} full disks, and {reads} reads of their host", facts.full_disks.len());
}
