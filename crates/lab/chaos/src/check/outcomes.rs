//! A finished job's record is true, is kept, and keeps the job from running again.
//!
//! The half-failing jobs have no retries, so one that a fault used up shows as a failed first task.

use std::collections::BTreeMap;

use serde_json::json;

use super::{Finding, facts::Facts};
use crate::history::Method;

/// After this long, only a job's record is left of it.
const TASKS_KEPT_SECONDS: f64 = 600.0;

pub fn check(facts: &Facts, finding: &mut Finding) {
    if facts.settled.is_infinite() {
        finding.evidence = "the run ended before the records were read".to_owned();
        return;
    }
    let last = facts.exchanges.iter().filter(|(_, it)| it.sent > facts.settled);
    let answers: BTreeMap<_, _> = last
        .filter_map(|(_, it)| Some(((&*it.request.path, it.request.method), it.outcome.success()?)))
        .collect();
    let (mut jobs, mut old) = (0, 0);
    for (name, job) in &facts.jobs {
        if !job.is_half_failing() || job.submit.index().is_none() {
            continue;
        }
        let (at, path) = (job.submit.during.end, format!("/v1/jobs/{name}"));
        jobs += 1;
        old += usize::from(facts.settled - at > TASKS_KEPT_SECONDS);
        let Some(record) = answers.get(&(&path, Method::Get)) else {
            finding.fail(at, format!("{name} has no record"));
            continue;
        };
        let shown = json!([
            record["state"],
            record["failed_indexes"],
            record["counts"]["succeeded"],
            record["hosts"],
            record["spec"]["command"],
        ]);
        if shown != json!(["failed", "1", 1, [job.host()], job.spec["command"]]) {
            finding.fail(at, format!("{name} is recorded as {shown}, with {}", record["tasks"]));
        }
        let again = answers.get(&(&path, Method::Put));
        if again.is_none_or(|answer| answer["changed"] != false) {
            finding.fail(at, format!("applying the finished {name} again gave {again:?}"));
        }
    }
    finding.evidence = format!("{jobs} records read and applied again; {old} over 10 minutes old");
}
